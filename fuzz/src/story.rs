//! Some shopping, which leaves real bytes of every kind for the fuzzer to start from.

use trellis_api::request;
use trellis_api::{CounterReadRequest, OutcomeRequest, ReadRequest, ReceiptRequest};
use trellis_lattice::{Key, Token};
use trellis_replica::{Action, FeedCursor, FeedFrom, NamesFrom};
use uuid::Builder;

use crate::call::Call;
use crate::cluster::{Cluster, SHARD, UNIX_MILLIS};
use crate::{door, requests};

/// A verb and the fields of its body. A verb in capitals is the counter's.
const LINES: [(&str, &str); 21] = [
    ("add", r#""item":"milk","quantity":2"#),
    ("add", r#""item":"eggs""#),
    ("ADD", r#""amount":7"#),
    ("claim", r#""item":"milk","shopper":"ann""#),
    ("change", r#""item":"milk","by":-1"#),
    ("set", r#""item":"eggs","quantity":12"#),
    ("release", r#""item":"milk","shopper":"ann","sync":"all""#),
    ("TAKE", r#""amount":3"#),
    ("remove", r#""item":"milk""#),
    ("checkout", r#""shopper":"bob","round":0,"brief":true"#),
    ("add", r#""item":"tea""#),
    ("put", r#""item":"tea","field":"note","text":"green""#),
    ("batch", r#""edits":[{"op":"add","item":"jam"},{"op":"put","field":"title","text":"Home"}]"#),
    ("unset", r#""field":"title""#),
    ("add", r#""item":"rye","writer":"phone","number":1"#),
    ("claim", r#""items":["jam","rye"],"shopper":"ann","for_s":1"#),
    ("ADD", r#""amount":2,"writer":"till","number":3"#),
    ("RESET", r#""sync":"session""#),
    ("erase", r#""brief":true"#),
    ("batch", r#""edits":[{"op":"add","item":"jam"},{"op":"put","item":"jam","field":"note","text":"red"}]"#),
    ("claim", r#""item":"jam","shopper":"bob","for_s":600"#),
];

fn id(number: usize) -> String {
    Builder::from_unix_timestamp_millis(UNIX_MILLIS + number as u64, &[0; 10]).into_uuid().to_string()
}

/// One request to a line: a verb, a space, and a body.
pub fn json() -> String {
    let line = |(number, (verb, fields))| match verb {
        // The story has no tokens, so with an id these would be refused as stale.
        "change" | "set" | "remove" | "unset" => format!("{verb} {{{fields}}}\n"),
        _ => format!("{verb} {{\"id\":\"{}\",{fields}}}\n", id(number)),
    };
    LINES.into_iter().enumerate().map(line).collect()
}

pub fn parse(line: &[u8]) -> Option<request::Call> {
    let (verb, body) = line.split_at(line.iter().position(|byte| *byte == b' ')?);
    match str::from_utf8(verb).ok()? {
        verb if verb.starts_with(char::is_uppercase) => {
            requests::counter_request("stock".into(), &verb.to_lowercase(), body).ok()
        }
        verb => requests::request("home".into(), verb, body).ok(),
    }
}

pub fn requests() -> Vec<request::Call> {
    let read =
        |ordered| request::Call::Read(ReadRequest { list: "home".into(), ordered, ..Default::default() });
    let reads = [
        read(false),
        read(true),
        request::Call::Outcome(OutcomeRequest { list: "home".into(), id: id(3), token: String::new() }),
        request::Call::Receipt(ReceiptRequest { list: "home".into(), ..Default::default() }),
        request::Call::CounterRead(CounterReadRequest { counter: "stock".into(), ..Default::default() }),
    ];
    json().lines().map(|line| parse(line.as_bytes()).expect(line)).chain(reads).collect()
}

pub fn calls() -> Vec<Call> {
    let (all, after) = (Key::new('l', ""), FeedCursor::at_oldest(UNIX_MILLIS));
    let scans = [
        Action::Names(NamesFrom { shard: SHARD, key: all.clone() }),
        Action::Feed(Box::new(FeedFrom { shard: SHARD, after, prefixes: vec![all.clone()] })),
    ];
    let scans = scans.map(|action| Call::new(all.clone(), Token::default(), action));
    requests().iter().map(|request| door::check(request).expect("the story is valid")).chain(scans).collect()
}

/// Sends these of the story's calls to each node in turn, two at a time so that they race.
pub fn tell(cluster: &mut Cluster, calls: &[Call]) {
    for (number, call) in calls.iter().enumerate() {
        cluster.request(number % cluster.hosts.len(), number as u64, call.clone());
        cluster.run(number % 2);
    }
    cluster.run(1);
}

/// Three regions, four calls into the story.
pub fn under_way() -> Cluster {
    let mut cluster = Cluster::new(3);
    tell(&mut cluster, &calls()[..4]);
    cluster
}
