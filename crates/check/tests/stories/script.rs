//! Histories written as scripts, one attempt to a line, each sent after the one before was answered:
//!
//!     SESSION REGION CALL… [#ID] [n=NUMBER] [only_seen] [brief] [after=ID] [answered[=first]] [token=shown|none|repeat] [sync=LEVEL] [copies=N] -> ANSWER… [@POSITION]
//!
//! A session sends its latest token, or that of its last read, or none. `repeat` sends its latest, and that again behind `shown.`.
//! An edit has no id unless one is given. With a
//! number, which may be 0, the session is the writer. `and` joins the edits of a batch, and `-` is the item of the
//! list's own fields. A line that starts with `&` overlaps the one before it.
//! Lists are written `milk=5 milk:ann milk/note/skim round=1`. An outcome takes the next position and a read
//! shows the last one, unless `@` says otherwise. `final [REGION] -> LIST` is a final read. A list may follow `absent`.
//!
//! `wipe`, `away`, `damage` and `refilled`, each with a region, and `wait SECONDS` stand on lines of their own.
//! So do `cut REGION`, `stop REGION` and `healthy`, which last for a second.

use std::collections::{BTreeMap, HashMap};

use trellis_api::ErrorCode;
use trellis_check::history::*;

#[derive(Default)]
struct Script {
    history: History,
    now_us: u64,
    position: u64,
    round: u64,
    tokens: HashMap<String, Text>,
    shown_tokens: HashMap<String, Text>,
}

pub fn history(script: &str) -> History {
    let mut state = Script::default();
    script.lines().map(str::trim).filter(|line| !line.is_empty()).for_each(|line| state.line(line));
    state.history
}

/// Takes the first word with that prefix out of `words`.
fn option<'a>(words: &mut Vec<&'a str>, prefix: &str) -> Option<&'a str> {
    let at = words.iter().position(|word| word.starts_with(prefix))?;
    Some(&words.remove(at)[prefix.len()..])
}

impl Script {
    fn line(&mut self, line: &str) {
        let overlaps = line.starts_with('&');
        self.now_us += if overlaps { 1 } else { 100 };
        let (request, answer) = line.trim_start_matches('&').split_once("->").unwrap_or((line, ""));
        let mut words: Vec<_> = request.split_whitespace().collect();
        let number = option(&mut words, "n=").map(|number| number.parse().unwrap());
        let made_id = if number.is_some() { String::new() } else { format!("op{}", self.now_us) };
        let given_id = option(&mut words, "#");
        let id: Text = given_id.map_or(made_id, String::from).into();
        let (after, answered) = (option(&mut words, "after="), option(&mut words, "answered"));
        let copies = option(&mut words, "copies=").map_or(0, |copies| copies.parse().unwrap());
        let brief = option(&mut words, "brief").is_some();
        let (only_seen, which_token) =
            (option(&mut words, "only_seen").is_some(), option(&mut words, "token="));
        let list = option(&mut words, "list=").unwrap_or("home").into();
        let sync = match option(&mut words, "sync=") {
            Some("all") => SyncLevel::All,
            Some("session") => SyncLevel::Session,
            _ => SyncLevel::Reachable,
        };
        let (at_us, is_final) = (self.now_us, words[0] == "final");
        let (session, region, call) = match words[..] {
            ["wait", seconds] => return self.now_us += seconds.parse::<u64>().unwrap() * 1_000_000,
            ["wipe", node] => {
                return self.history.push(Fault::DiskLost { node: node.into(), since_us: 0, at_us });
            }
            ["away", node] => {
                return self.history.push(Fault::DiskAway { node: node.into(), since_us: 0, at_us });
            }
            ["damage", node] => {
                return self.history.push(Fault::DiskDamaged { node: node.into(), since_us: 0, at_us });
            }
            ["destroy-first-edit"] => {
                let first = &self.history.attempts[0];
                let (node, made_us) = (first.route.node.clone(), first.sent_us);
                return self.history.push(Fault::CopiesDestroyed { node, made_us, at_us });
            }
            ["refilled", node] => return self.history.push(Fault::Refilled { node: node.into(), at_us }),
            ["healthy"] => {
                return self.history.push(Fault::Healthy { since_us: at_us, until_us: at_us + 1_000_000 });
            }
            ["stop", node] => {
                let (node, until_us) = (node.into(), at_us + 1_000_000);
                return self.history.push(Fault::Stopping { node, since_us: at_us, until_us });
            }
            ["cut", region] => {
                let others = ["west", "north", "south", "east"].into_iter().filter(|other| *other != region);
                let sides = [vec![region.into()], others.map(Text::from).collect()];
                return self.history.push(Fault::Cut { sides, since_us: at_us, until_us: at_us + 1_000_000 });
            }
            ["final"] => ("", "west", Call::Read),
            ["final", region] => ("", region, Call::Read),
            [session, region, ref call @ ..] => (session, region, parse_call(session.into(), call, sync)),
            _ => panic!("cannot read `{line}`"),
        };
        let answer = self.answer(session, &call, answer.split_whitespace().collect());
        let tokens = if which_token == Some("shown") { &self.shown_tokens } else { &self.tokens };
        let token = tokens.get(session).filter(|_| which_token != Some("none")).cloned().unwrap_or_default();
        let token =
            if which_token == Some("repeat") { format!("{token},shown.{token}").into() } else { token };
        let answered_token = answered.and_then(|which| match which {
            "=first" => self.history.attempts.iter().find(|it| it.id == id)?.answer.token(),
            _ => self.tokens.get(session),
        });
        let answered_token = answered_token.cloned().unwrap_or_default();
        let is_stale = answer == Answer::Error(Code(ErrorCode::StaleToken));
        let fresh_token = is_stale.then(|| Text::from(format!("t{at_us}")));
        if let Some(token) = answer.token().or(fresh_token.as_ref()).filter(|_| !is_final) {
            self.tokens.insert(session.into(), token.clone());
            if answer.list().is_some() {
                self.shown_tokens.insert(session.into(), token.clone());
            }
        }
        let numbered = number.map(|number| Numbered { writer: session.into(), number });
        let session = session.bytes().map(u64::from).sum();
        let route = Route { session, node: region.into(), region: region.into(), ..Route::default() };
        let id = if matches!(call, Call::Read | Call::OrderedRead) { Text::default() } else { id };
        self.history.push(Attempt {
            route,
            sent_us: at_us,
            answered_us: at_us + 50,
            list,
            id,
            token,
            call,
            numbered,
            id_was_made: given_id.is_none() && number.is_none(),
            only_seen,
            brief,
            after: after.into_iter().map(Text::from).collect(),
            answered_token,
            fresh_token: fresh_token.unwrap_or_default(),
            answer,
            copies,
            is_final,
        });
    }

    fn answer(&mut self, shopper: &str, call: &Call, mut words: Vec<&str>) -> Answer {
        let token = Text::from(format!("t{}", self.now_us));
        let position = option(&mut words, "@").map(|position| position.parse().unwrap());
        let round = option(&mut words, "round=").map_or(self.round, |round| round.parse().unwrap());
        let stamp = option(&mut words, "stamp=");
        let unheard =
            option(&mut words, "unheard=").into_iter().flat_map(|it| it.split(',')).map(Text::from).collect();
        let unverified = option(&mut words, "unverified").is_some();
        let pairs = |separator| words.iter().filter_map(move |word| word.split_once(separator));
        let items = pairs('=').map(|(name, quantity)| (name.into(), quantity.parse().unwrap())).collect();
        let claims = pairs(':').map(|(name, shopper)| (name.into(), shopper.into())).collect();
        let mut item_fields = BTreeMap::<Text, Fields>::new();
        for (item, rest) in pairs('/') {
            let (field, text) = rest.split_once('/').unwrap();
            item_fields.entry(item.into()).or_default().insert(field.into(), text.into());
        }
        let fields = item_fields.remove("-").unwrap_or_default();
        let verdict = match words.first().copied().unwrap_or_default() {
            "ok" => return Answer::Edited { token },
            "?" => return Answer::None,
            "won" => Verdict::Won,
            "lost" => Verdict::Lost,
            "absent" => Verdict::Absent,
            "released" => Verdict::Released,
            "not_held" => Verdict::NotHeld,
            "erased" => Verdict::Erased,
            "changed" => Verdict::Changed,
            "kept" => Verdict::Kept,
            word => {
                let list = List {
                    items,
                    claims,
                    fields,
                    item_fields,
                    round,
                    position: position.unwrap_or(self.position),
                    ..List::default()
                };
                let shown = Answer::Shown { token, list, unverified, unheard };
                return ErrorCode::from_name(word).map_or(shown, |code| Answer::Error(Code(code)));
            }
        };
        let position = position.unwrap_or(self.position + 1);
        let stamp = stamp.map_or(format!("{position:06}"), String::from).into();
        let mut outcome = Box::new(Outcome {
            verdict,
            position,
            round,
            stamp,
            holder: None,
            quantity: None,
            quantities: Default::default(),
            item: None,
            receipt: None,
        });
        let mut list = None;
        match (call, verdict, words.get(1)) {
            (Call::Checkout { .. }, Verdict::Won, _) => {
                outcome.receipt = Some(Receipt { items, claims, fields, item_fields })
            }
            (_, Verdict::Won, Some(quantity)) => {
                (outcome.holder, outcome.quantity) = (Some(shopper.into()), quantity.parse().ok())
            }
            (Call::Keep { items, .. }, Verdict::NotHeld, _) => outcome.item = items.first().cloned(),
            (_, Verdict::Absent | Verdict::Changed, Some(_)) => {
                list = Some(List { items, claims, fields, item_fields, round, position, ..List::default() })
            }
            (_, Verdict::Lost, Some(&holder)) => outcome.holder = Some(holder.into()),
            _ => {}
        }
        self.position = self.position.max(position);
        self.round = self.round.max(round + u64::from(outcome.ends_round()));
        match call {
            Call::GetOutcome => Answer::Recorded { token, outcome },
            _ => Answer::Decided { token, outcome, unheard, list },
        }
    }
}

fn parse_call(shopper: Text, words: &[&str], sync: SyncLevel) -> Call {
    let owner = |item: &str| (item != "-").then(|| item.into());
    match *words {
        _ if words.contains(&"and") => Call::Batch(
            words.split(|word| *word == "and").map(|part| parse_call(shopper.clone(), part, sync)).collect(),
        ),
        ["put", item, field, text] => Call::Put { item: owner(item), field: field.into(), text: text.into() },
        ["unset", item, field] => Call::Unset { item: owner(item), field: field.into() },
        ["add", item, quantity] => Call::Add { item: item.into(), quantity: quantity.parse().unwrap() },
        ["change", item, by] => Call::Change { item: item.into(), by: by.parse().unwrap() },
        ["set", item, quantity] => Call::Set { item: item.into(), quantity: quantity.parse().unwrap() },
        ["remove", item] => Call::Remove { item: item.into() },
        ["claim", item] => Call::Claim { item: item.into(), shopper, for_s: None, sync },
        ["claim", item, "for", seconds] => {
            Call::Claim { item: item.into(), shopper, for_s: seconds.parse().ok(), sync }
        }
        ["release", item] => Call::Release { item: item.into(), shopper, sync },
        ["keep", item] | ["keep", item, "for", _] => Call::Keep {
            items: vec![item.into()],
            shopper,
            for_s: words.get(3).map(|it| it.parse().unwrap()),
            sync,
        },
        ["checkout", round] => Call::Checkout { shopper, round: round.parse().unwrap(), expect: None, sync },
        ["checkout", round, "expect", item, quantity] => {
            let expect = Some([(item.into(), quantity.parse().unwrap())].into());
            Call::Checkout { shopper, round: round.parse().unwrap(), expect, sync }
        }
        ["erase"] => Call::Erase { sync },
        ["read"] => Call::Read,
        ["ordered-read"] => Call::OrderedRead,
        ["outcome"] => Call::GetOutcome,
        _ => panic!("no such call: {words:?}"),
    }
}
