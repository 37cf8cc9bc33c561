//! The terms on which a session hands its edits to the pipeline.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use super::*;
use crate::Client;
use crate::clock::{Clock, Moment};

/// A session of a new client, and the terms of each edit that it sends. Every answer's token is `answered`.
fn process(token: &str) -> (Session, Receiver<Terms>) {
    let (log, sent) = channel();
    let client = Client::scripted(move |terms, call| {
        let _ = log.send(terms);
        Answer::Edited(Edited { id: call.id().unwrap().into(), token: "answered".into() })
    });
    (client.session("home").resume(token), sent)
}

fn id_aged(seconds: u64) -> String {
    Clock::default().new_id_for(Duration::from_secs(seconds))
}

#[tokio::test]
async fn the_error_of_a_decrease_that_was_not_sent_has_no_token_to_widen_its_repeat() {
    let (ann, sent) = process("");
    ann.add("tea", 1).await.unwrap();
    let error = ann.change("milk", -1).id(id_aged(3)).await.unwrap_err();
    assert!(matches!(&error, Error::Unknown { token, .. } if token.is_empty()), "{error:?}");
    assert_eq!(sent.try_iter().count(), 1);
}

#[tokio::test]
async fn a_remove_whose_first_terms_name_no_list_is_not_repeated_with_the_sessions_token() {
    let id = id_aged(3);
    let (ann, sent) = process(&format!("present,edit.{id}.first.2"));
    ann.remove("milk").id(id).await.unwrap();
    assert_eq!(sent.try_recv().unwrap().seen.as_deref(), Some(""));
}

#[tokio::test]
async fn no_older_remove_is_sent_on_what_a_settled_edit_has_brought() {
    let (add, remove) = (id_aged(30), id_aged(30));
    let (ann, sent) = process(&format!("stored,edit.{add}.first.1"));
    ann.add("tea", 1).id(add).await.unwrap();
    assert_eq!(ann.remove("milk").id(remove).await.unwrap_err().last().message, AFTER_REPLAY);
    assert_eq!(sent.try_iter().count(), 1);
}

#[tokio::test]
#[should_panic(expected = "a late copy would have no limit")]
async fn known_issue_a_late_decrease_under_a_fresh_id_has_no_limit_though_its_session_had_a_token() {
    let (ann, _) = process("");
    let terms = Terms {
        is_given: true,
        made: Moment::ever_fresh(),
        ..Terms::verbatim(Instant::now(), Duration::ZERO)
    };
    let limit = seen_before(&ann, Takes::Part, past::Shown::Nothing, "added", &terms).await.unwrap();
    assert!(limit.is_some(), "a late copy would have no limit");
}

/// Whether a decrease under an id from a device that is 4 s fast would leave as a late one. `token` gets the id and its time.
async fn is_late_from_a_fast_device(token: impl Fn(&str, u64) -> String) -> bool {
    loop {
        let began = Moment::at(Instant::now());
        let millis = began.unix_millis() + 4000;
        let id = uuid::Builder::from_unix_timestamp_millis(millis, &[0; 10]).into_uuid().to_string();
        let (ann, sent) = process(&token(&id, millis));
        ann.change("milk", -1).id(id).await.unwrap();
        let is_late = sent.try_recv().unwrap().made.age(Instant::now()) > LATE_AFTER;
        // A stall would make any call late.
        if began.age(Instant::now()) < LATE_AFTER / 2 {
            return is_late;
        }
    }
}

#[tokio::test]
async fn a_decrease_that_is_handed_over_is_late_whatever_a_fast_device_has_said() {
    assert!(
        is_late_from_a_fast_device(|id, millis| format!("stored,edit.{id}.first.1-{millis}.shown")).await
    );
}

/// See journal/bug-fast-id-hid-a-late-decrease.md.
#[tokio::test]
#[should_panic(expected = "it leaves with no limit")]
async fn known_issue_a_decrease_under_a_stored_id_from_a_fast_device_passes_for_prompt() {
    assert!(is_late_from_a_fast_device(|_, _| "stored".into()).await, "it leaves with no limit");
}
