//! Bad input gets an error that says what to do. Nothing is half applied, and no node falls over.

use std::io::Write;
use std::net::TcpStream;

use serde_json::json;
use tokio::task::JoinSet;
use trellis_client::api::ErrorCode;
use trellis_client::{Client, Options, Route, Session};

use crate::harness::*;

const VERBS: [&str; 10] =
    ["batch", "add", "change", "set", "remove", "put", "unset", "claim", "release", "checkout"];

fn valid(verb: &str) -> serde_json::Value {
    match verb {
        "add" | "set" => json!({"item": "milk", "quantity": 1}),
        "change" => json!({"item": "milk", "by": 1}),
        "remove" => json!({"item": "milk"}),
        "put" => json!({"field": "title", "text": "Sunday"}),
        "unset" => json!({"field": "title"}),
        "batch" => json!({"edits": [{"op": "add", "item": "milk"}]}),
        "checkout" => json!({"shopper": "ann", "round": 0}),
        _ => json!({"item": "milk", "shopper": "ann"}),
    }
}

#[track_caller]
fn assert_untouched(list: &List) {
    let first = list.decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "sync": "all"}));
    assert_eq!(first["list"], json!({"items": {}, "claims": {}, "round": 0, "position": 1}));
}

#[test]
fn a_body_that_is_not_one_json_object_is_invalid() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let deep = "[".repeat(100_000);
    let bodies: [&[u8]; 9] = [
        b"",
        b"null",
        b"[]",
        b"[\"milk\"]",
        b"{}",
        b"{\"item\": \"milk\"",
        b"{\"item\": \"milk\"} trailing",
        b"{\"item\": \"\xff\"}",
        deep.as_bytes(),
    ];
    for verb in VERBS {
        for body in bodies {
            post(&list.url(WEST, &format!("/{verb}")), body).expect_error("invalid");
        }
    }
    assert_untouched(&list);
}

#[test]
fn a_field_that_is_unknown_missing_or_out_of_range_is_invalid() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let names = [json!(""), json!("x".repeat(257)), json!("é".repeat(129)), json!(7), json!(["milk"])];
    let amounts =
        [json!(1_000_000_001), json!(-1_000_000_001), json!(i64::MIN), json!(1e30), json!(1.5), json!("1")];
    let ids = [json!("soon"), json!("6f1c0a52-3b0e-4c1d-9a57-0d2f6e8b7c41"), json!(7)];
    let cases = [
        (&VERBS[..], "colour", &[json!("red")][..]),
        (&VERBS, "id", &ids),
        (&VERBS, "token", &[json!(7), json!("nonsense")]),
        (&VERBS[1..9], "item", &names),
        (&VERBS[7..], "shopper", &names),
        (&["add", "set"], "quantity", &amounts),
        (&["add", "set"], "quantity", &[json!(0), json!(-1)]),
        (&["change"], "by", &amounts),
        (&["change", "remove"], "quantity", &[json!(1)]),
        (&VERBS[..7], "sync", &[json!("all")]),
        (&VERBS[7..], "sync", &[json!("most"), json!(1)]),
        (&VERBS[7..], "brief", &[json!("yes")]),
        (&["put", "unset"], "field", &names),
        (&["put"], "text", &[json!("x".repeat(4097)), json!("é".repeat(2049)), json!(7), json!(null)]),
        (&["unset"], "text", &[json!("Sunday")]),
        (&VERBS[..7], "after", &[json!(new_id()), json!([""]), json!([ids[1]]), json!(vec![new_id(); 1001])]),
        (&VERBS[..7], "answered", &[json!(7), json!("nonsense")]),
        (&VERBS[..7], "writer", &[json!(""), json!("w".repeat(65))]),
        (&VERBS[..7], "number", &[json!(0), json!(1)]),
        (&VERBS[7..], "after", &[json!([])]),
        (&["checkout"], "round", &[json!(-1), json!(0.5), json!("0")]),
    ];
    for (verbs, field, values) in cases {
        for (verb, value) in verbs.iter().flat_map(|verb| values.iter().map(move |value| (verb, value))) {
            let mut body = valid(verb);
            body[field] = value.clone();
            let reply = list.post(WEST, verb, body);
            assert_eq!(reply.code(), "invalid", "{verb} with {field} = {value}: {reply:?}");
            reply.expect_error("invalid");
        }
    }
    for verb in VERBS {
        let body = valid(verb);
        for field in
            body.as_object().unwrap().keys().filter(|field| (verb, &field[..]) != ("add", "quantity"))
        {
            let mut body = body.clone();
            body.as_object_mut().unwrap().remove(field);
            assert_eq!(list.post(WEST, verb, body).code(), "invalid", "{verb} without {field}");
        }
    }
    assert_untouched(&list);
}

#[test]
fn amounts_at_the_very_limit_are_taken() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    list.set(WEST, "rice", 1_000_000_000);
    list.change(WEST, "rice", 1_000_000_000);
    list.change(WEST, "rice", -1_000_000_000);
    assert_eq!(list.items(WEST), json!({"rice": 1_000_000_000}));
}

#[test]
fn a_bad_url_is_invalid() {
    let cluster = Cluster::healthy();
    let too_long = List::new(&cluster, "x".repeat(257));
    too_long.get(WEST, "").expect_error("invalid");
    too_long.get(WEST, "/watch").expect_error("invalid");
    for verb in VERBS {
        too_long.post(WEST, verb, valid(verb)).expect_error("invalid");
    }
    get(&cluster.url(WEST, "/v1/lists/%FF")).expect_error("invalid");
    for rest in ["?ordered=perhaps", "?colour=red", "/outcomes/soon"] {
        cluster.list().get(WEST, rest).expect_error("invalid");
    }
    for stray in [cluster.list().post(WEST, "steal", json!({})), cluster.list().get(WEST, "/add")] {
        assert!((400..500).contains(&stray.status) && !stray.code().is_empty(), "{stray:?}");
    }
}

#[test]
fn a_body_over_one_mebibyte_is_too_large() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let padded = |length: usize| {
        let mut body = br#"{"item": "milk"}"#.to_vec();
        body.resize(length, b' ');
        post(&list.url(WEST, "/add"), body)
    };
    padded((1 << 20) + 1).expect_error("too_large");
    padded(1 << 20).expect_ok();
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn a_full_list_refuses_an_add_but_never_a_merge() {
    const FULL: usize = 50_000;
    const WRITERS: usize = 100;
    async fn fill(session: Session, items: impl Iterator<Item = usize>) {
        for item in items {
            while let Err(error) = session.add(format!("item-{item}"), 1).await {
                assert_eq!(error.code(), ErrorCode::Overloaded, "{error}");
            }
        }
    }

    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["east"]);
    list.add(EAST, "from afar", 1);
    block_on(async {
        let client = Client::connect(&[cluster.grpc(WEST)], Options::default()).await.unwrap();
        let writer = |first| {
            fill(
                client.session(list.name.as_str()).via(Route::Node(WEST.into())),
                (first..FULL).step_by(WRITERS),
            )
        };
        (0..WRITERS).map(writer).collect::<JoinSet<_>>().join_all().await;
    });
    list.post(WEST, "add", json!({"item": "one more"})).expect_error("too_large");
    cluster.heal();
    for node in [WEST, EAST] {
        eventually("both sides have merged", || {
            when(list.items(node).as_object().unwrap().len(), |count| *count == FULL + 1)
        });
    }
    list.remove(WEST, "item-0");
    list.remove(WEST, "item-1");
    list.add(WEST, "one more", 1);
}

#[test]
fn noise_on_any_port_harms_nothing() {
    let cluster = Cluster::healthy();
    let west = cluster.node(WEST).unwrap();
    let counting: Vec<u8> = (0..=255).cycle().take(10_000).collect();
    for address in [west.http, west.grpc, west.peer] {
        for noise in [&[0xff; 4096][..], &[0; 4096], &counting, b"GET / HTTP/1.1\r\n\r\n", b"x"] {
            // The node may hang up before it has all been sent.
            let _ = TcpStream::connect(address).unwrap().write_all(noise);
        }
    }
    assert_untouched(&cluster.list());
}
