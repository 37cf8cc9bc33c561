//! Moving a stranded session to the majority, as the libraries do.
//!
//! After `session_unreachable`, each edit that the session has made since its last ordered operation is sent again to
//! the region that refused, with `answered`. The call is then repeated under the tokens of the new copies.
//! See "Rescuing a stranded session" in docs/writing-a-client.md.

use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_client::{CallExt, Error};

/// An edit as it was last sent, and the token of its answer.
#[derive(Clone)]
pub struct Answered {
    pub edit: Call,
    pub token: String,
}

pub struct Rescue {
    edits: Vec<(Answered, Copy)>,
    /// The stranded call's token, and the parts that tell the session's own edits from others' in it.
    beside: String,
    /// What the stranded call's token has seen.
    sight: Vec<String>,
}

#[derive(PartialEq)]
enum Copy {
    Unsent,
    UnderWay,
    Taken(String),
    /// It has most likely spread. If not, its first answer keeps the session waiting for it.
    TooOld,
    Failed,
}

impl Rescue {
    /// `edits` are in the order of their answers, and `token` is that of the stranded call.
    pub fn new(edits: Vec<Answered>, token: &str) -> Self {
        let runs = edits.iter().filter_map(|it| part("maybe.run.", &it.token));
        Self {
            beside: Vec::from_iter([token.to_owned()].into_iter().chain(runs)).join(","),
            sight: token.split(',').filter_map(|token| part("saw.", token)).collect(),
            edits: edits.into_iter().map(|edit| (edit, Copy::Unsent)).collect(),
        }
    }

    /// The copies that can go now, with their numbers. Each waits for the earlier ones of its item, and names them.
    pub fn next_copies(&mut self) -> Vec<(u32, Call)> {
        let mut copies = Vec::new();
        for at in 0..self.edits.len() {
            let (earlier, rest) = self.edits.split_at_mut(at);
            let (Answered { edit, token }, state) = &mut rest[0];
            let of_item = || earlier.iter().filter(|(it, _)| item_of(&it.edit) == item_of(edit));
            if *state != Copy::Unsent || !of_item().all(|(_, it)| matches!(it, Copy::Taken(_) | Copy::TooOld))
            {
                continue;
            }
            let taken = of_item().filter(|(_, state)| matches!(state, Copy::Taken(_)));
            let after = taken.filter_map(|(it, _)| it.edit.id().map(String::from)).collect();
            copies.push((at as u32, copy_of(edit, after, format!("{token},{}", self.beside))));
            *state = Copy::UnderWay;
        }
        copies
    }

    pub fn copy_ended(&mut self, number: u32, result: Result<Answer, Error>) {
        self.edits[number as usize].1 = match result {
            Ok(Answer::Edited(edited)) => Copy::Taken(edited.token),
            Err(error) if error.last().code() == ErrorCode::IdExpired || error.last().unix_millis > 0 => {
                Copy::TooOld
            }
            _ => Copy::Failed,
        };
    }

    pub fn has_copies_under_way(&self) -> bool {
        self.edits.iter().any(|(_, state)| *state == Copy::UnderWay)
    }

    /// The token for the repeat. `None` if a copy has failed, or none was taken: only a copy's covers what the session has read.
    pub fn token(&self) -> Option<String> {
        self.edits.iter().find(|(_, state)| matches!(state, Copy::Taken(_)))?;
        let tokens = self.edits.iter().map(|(first, state)| match state {
            Copy::Taken(token) => Some(token.as_str()),
            Copy::TooOld => Some(first.token.as_str()),
            Copy::Unsent | Copy::UnderWay | Copy::Failed => None,
        });
        let sight = self.sight.iter().map(|part| Some(part.as_str()));
        Some(tokens.chain(sight).collect::<Option<Vec<_>>>()?.join(","))
    }
}

/// Tokens of format 4 take no prefix.
fn part(prefix: &str, token: &str) -> Option<String> {
    token.starts_with(['B', 'C']).then(|| [prefix, token].concat())
}

macro_rules! with_edit {
    ($call:expr, $edit:ident => $then:expr) => {
        match $call {
            Call::Add($edit) => $then,
            Call::Change($edit) => $then,
            Call::Set($edit) => $then,
            Call::Remove($edit) => $then,
            other => unreachable!("shoppers make no such edit: {other:?}"),
        }
    };
}

fn item_of(edit: &Call) -> &str {
    with_edit!(edit, edit => &edit.item)
}

fn copy_of(edit: &Call, after: Vec<String>, answered: String) -> Call {
    let mut copy = edit.clone();
    with_edit!(&mut copy, edit => (edit.after, edit.answered) = (after, answered));
    copy
}

#[cfg(test)]
mod tests {
    use trellis_api::{AddRequest, Edited};

    use super::*;

    fn rescue() -> Rescue {
        let add = |(id, item): (&str, &str)| Answered {
            edit: Call::Add(AddRequest { id: id.into(), item: item.into(), ..Default::default() }),
            token: format!("B{id}"),
        };
        Rescue::new([("1", "milk"), ("2", "eggs"), ("3", "milk")].map(add).into(), "Blatest")
    }

    fn edited(token: &str) -> Answer {
        Answer::Edited(Edited { token: token.into(), ..Default::default() })
    }

    fn refusal(code: ErrorCode) -> Error {
        Error::Refused(trellis_api::Error::new(code, ""))
    }

    #[test]
    fn a_copy_follows_and_names_the_earlier_ones_of_its_item() {
        let mut rescue = rescue();
        assert_eq!(Vec::from_iter(rescue.next_copies().iter().map(|it| it.0)), [0, 1]);
        rescue.copy_ended(1, Err(refusal(ErrorCode::IdExpired)));
        assert!(rescue.next_copies().is_empty() && rescue.has_copies_under_way());
        rescue.copy_ended(0, Ok(edited("Bnew1")));
        let [(2, Call::Add(copy))] = &rescue.next_copies()[..] else { panic!() };
        assert_eq!(copy.after, ["1"]);
        assert_eq!(copy.answered, "B3,Blatest,maybe.run.B1,maybe.run.B2,maybe.run.B3");
        rescue.copy_ended(2, Ok(edited("Bnew3")));
        assert_eq!(rescue.token().as_deref(), Some("Bnew1,B2,Bnew3,saw.Blatest"));
    }

    #[test]
    fn a_failed_copy_leaves_the_session_its_own_token() {
        let mut rescue = rescue();
        rescue.next_copies();
        rescue.copy_ended(0, Err(refusal(ErrorCode::Overloaded)));
        rescue.copy_ended(1, Ok(edited("Bnew2")));
        assert!(rescue.next_copies().is_empty() && !rescue.has_copies_under_way());
        assert_eq!(rescue.token(), None);
    }
}
