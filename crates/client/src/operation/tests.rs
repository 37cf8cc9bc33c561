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
async fn a_late_copy_of_a_decrease_under_a_fresh_id_goes_by_the_token_that_the_session_had() {
    let (ann, _) = process("");
    let terms = Terms {
        is_given: true,
        made: Moment::ever_fresh(),
        ..Terms::verbatim(Instant::now(), Duration::ZERO)
    };
    let seen = async |own| seen_before(&ann, Takes::Part, past::Shown::Nothing, own, &terms).await.unwrap();
    assert_eq!((seen("added").await, seen("").await), (Some("added".into()), None));
}
