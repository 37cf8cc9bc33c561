//! Histories as a driver above a client library writes them.

use serde_json::{Value, json};
use trellis_check::Promise::{self, *};
use trellis_check::check_files;

const ANN: u64 = 1;
const BOB: u64 = 2;

fn call(session: u64, op: &str, args: Value, result: Value) -> Value {
    json!({"session": session, "list": "home", "op": op, "args": args, "result": result})
}

fn list(milk: i64, is_claimed: bool) -> Value {
    let items = if milk > 0 { json!({"milk": milk}) } else { json!({}) };
    let claims = if is_claimed { json!({"milk": "ann"}) } else { json!({}) };
    json!({"items": items, "claims": claims, "round": 0, "position": u64::from(is_claimed)})
}

fn sees(session: u64, op: &str, milk: i64, is_claimed: bool) -> Value {
    call(session, op, json!([]), json!({"answer": {"list": list(milk, is_claimed), "unheard": []}}))
}

fn adds(session: u64, quantity: i64, result: Value) -> Value {
    call(session, "add", json!(["milk", quantity]), result)
}

fn claims(result: Value) -> Value {
    let mut claim = call(ANN, "claim", json!(["milk", "ann"]), result);
    claim["options"] = json!({"id": "c"});
    claim
}

fn won(id: &str) -> Value {
    let outcome = json!({
        "verdict": "won", "position": 1, "round": 0, "stamp": "1", "holder": "ann", "quantity": 5, "receipt": null,
    });
    json!({"answer": {"id": id, "outcome": outcome, "unheard": [], "list": null}})
}

/// Ann adds milk 5, and then come these calls, one after the other.
#[track_caller]
fn judge(calls: &[Value], broken: Option<Promise>) {
    let folder = tempfile::tempdir().unwrap();
    let first = adds(ANN, 5, json!({"answer": {"id": "a"}}));
    let line = |(at, call): (u64, &Value)| {
        let mut call = call.clone();
        (call["sent_us"], call["answered_us"]) = (json!(at * 100), json!(at * 100 + 50));
        json!({"call": call}).to_string() + "\n"
    };
    let (file, lines) = (folder.path().join("calls.jsonl"), (1..).zip([&first].into_iter().chain(calls)));
    std::fs::write(&file, lines.map(line).collect::<String>()).unwrap();
    let report = check_files(&[file], folder.path()).unwrap();
    assert_eq!(report.broken(), Vec::from_iter(broken), "\n{report}");
}

#[test]
fn a_watch_never_shows_a_list_older_than_its_sessions_latest_answer() {
    judge(&[claims(won("c")), sees(ANN, "watch", 5, true), sees(BOB, "watch", 0, false)], None);
    judge(&[claims(won("c")), sees(ANN, "watch", 5, false)], Some(ReadsAfterResults));
    judge(&[sees(ANN, "watch", 0, false)], Some(ReadsCoverToken));
    judge(&[sees(BOB, "watch", 5, false), sees(BOB, "read", 0, false)], Some(ReadsCoverToken));
}

#[test]
fn a_session_that_forgets_owes_nothing() {
    let lost = call(ANN, "forget", json!([]), json!({"answer": null}));
    judge(&[lost, sees(ANN, "read", 0, false)], None);
}

#[test]
fn refused_speaks_for_every_call_under_the_id() {
    let (unknown, refused) = (claims(json!({"unknown": "c"})), claims(json!({"refused": "no_majority"})));
    judge(&[unknown.clone(), sees(BOB, "read", 5, true)], None);
    judge(&[unknown.clone(), refused.clone(), sees(BOB, "read", 5, false)], None);
    judge(&[refused.clone(), claims(won("c"))], None);
    judge(&[claims(won("c")), refused.clone()], Some(RefusedMeansNever));
    judge(
        &[adds(BOB, 2, json!({"refused": "overloaded"})), sees(ANN, "read", 7, false)],
        Some(RefusedMeansNever),
    );
    let mut without_a_winner = sees(BOB, "read", 5, false);
    without_a_winner["result"]["answer"]["list"]["position"] = json!(1);
    judge(&[unknown.clone(), without_a_winner.clone()], None);
    judge(&[unknown, refused, without_a_winner], Some(RefusedMeansNever));
}

#[test]
fn not_found_is_never_called_refused() {
    let asks = |result| call(ANN, "outcome", json!(["c"]), result);
    judge(&[asks(json!({"not_found": "c"}))], None);
    judge(&[asks(json!({"refused": "not_found"}))], Some(RefusedMeansNever));
    judge(&[claims(won("c")), asks(json!({"not_found": "c"}))], Some(ErrorsJustified));
}

#[test]
fn an_answer_is_to_the_request_that_was_sent_and_unknown_names_its_id() {
    judge(&[claims(won("another"))], Some(WellFormed));
    judge(&[adds(BOB, 2, json!({"unknown": "b"})), sees(ANN, "read", 7, false)], None);
    judge(&[adds(BOB, 2, json!({"unknown": null}))], Some(WellFormed));
}

#[test]
fn a_call_counts_once_however_often_the_library_sent_it() {
    judge(&[sees(ANN, "read", 10, false)], Some(EditsCountOnce));
}
