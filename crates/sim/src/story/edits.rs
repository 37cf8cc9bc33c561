//! A story's edits, in each of the manners in which callers send them.
//!
//! | Words after `NAME@NODE` | Meaning |
//! |---|---|
//! | `add\|change\|set ITEM N`, `remove ITEM`, `put [ITEM.]FIELD TEXT`, `unset [ITEM.]FIELD` | as a library sends it: with an id, and once more after `stale_token` |
//! | `EDIT and EDIT…` | a batch |
//! | …then `plain`, `own`, `seen` | with no id; under the caller's own id, which is never refreshed; with `only_seen` |
//! | …then `numbered N` | named by that number of its session, and by no id |
//! | …then `queued` | from an outbox: with the token of the last list shown, and the queued edits since in `after` |
//! | `resend` | the session's last acknowledged edit again, with `answered` |

use trellis_api::{BatchEdit, BatchRequest};
use trellis_check::batch;

use super::{nonsense, number};
use crate::failure::Checked;

/// What a session remembers for its edits.
#[derive(Clone, Default)]
pub struct Edits {
    shown_token: String,
    queued: Vec<String>,
    answered: Option<BatchRequest>,
    may_refresh: bool,
}

impl Edits {
    /// Completes an edit that has its list, a new id and the session's token.
    pub fn compose(
        &mut self,
        session: &str,
        mut edit: BatchRequest,
        words: &[&str],
    ) -> Checked<BatchRequest> {
        self.may_refresh = false;
        let parts = match words {
            ["resend"] => {
                let old = self.answered.clone().ok_or_else(|| nonsense("resend"))?;
                return Ok(BatchRequest { answered: format!("{},{}", old.answered, edit.token), ..old });
            }
            [parts @ .., "own"] => parts,
            [parts @ .., "plain"] => {
                edit.id.clear();
                parts
            }
            [parts @ .., "seen"] => {
                edit.only_seen = true;
                parts
            }
            [parts @ .., "numbered", nth] => {
                (edit.id, edit.writer, edit.number) = (String::new(), session.into(), number(nth)?);
                parts
            }
            [parts @ .., "queued"] => {
                (edit.writer, edit.only_seen) = (session.into(), true);
                (edit.token, edit.after) = (self.shown_token.clone(), self.queued.clone());
                self.queued.push(edit.id.clone());
                parts
            }
            parts => {
                self.may_refresh = true;
                parts
            }
        };
        edit.edits = parts.split(|word| *word == "and").map(part).collect::<Checked<_>>()?;
        Ok(edit)
    }

    /// What a library sends after `stale_token`.
    pub fn refreshed(&mut self, edit: BatchRequest, token: &str) -> Option<BatchRequest> {
        std::mem::take(&mut self.may_refresh).then(|| BatchRequest {
            token: token.into(),
            only_seen: true,
            ..edit
        })
    }

    pub fn on_answer(&mut self, edit: BatchRequest, token: &str) {
        if self.answered.as_ref().is_none_or(|last| (&last.id, last.number) != (&edit.id, edit.number)) {
            self.answered = Some(BatchRequest { answered: token.into(), only_seen: true, ..edit });
        }
    }

    pub fn on_list_shown(&mut self, token: &str) {
        (self.shown_token, self.queued) = (token.into(), Vec::new());
    }
}

fn part(words: &[&str]) -> Checked<BatchEdit> {
    let owner = |path: &str| path.split_once('.').map(|(item, _)| item.to_owned());
    let field = |path: &str| path.split_once('.').map_or(path, |(_, field)| field).to_owned();
    Ok(match *words {
        ["add", item, quantity] => batch::add(item.into(), number(quantity)?),
        ["change", item, by] => batch::change(item.into(), number(by)?),
        ["set", item, quantity] => batch::set(item.into(), number(quantity)?),
        ["remove", item] => batch::remove(item.into()),
        ["put", path, text] => batch::put(owner(path), field(path), text.into()),
        ["unset", path] => batch::unset(owner(path), field(path)),
        _ => return Err(nonsense(&words.join(" "))),
    })
}
