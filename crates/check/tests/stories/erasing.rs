use trellis_check::Promise::*;
use trellis_check::check;

use crate::{judge, script};

const ERASED: &str = "
    ann west add milk 5 -> ok
    ann west put - title picnic -> ok
    ann west claim milk #1 -> won 5";

#[test]
fn what_an_erase_saw_stays_away() {
    judge(
        &format!("{ERASED}\nann west erase -> erased"),
        &[
            ("ann east read -> round=1", None),
            ("ann east add milk 2 -> ok; ann east read -> milk=2 round=1", None),
            ("ann east read -> milk=5 round=1", Some(RemovalsHold)),
            ("ann east read -> -/title/picnic round=1", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn only_an_erase_takes_an_outcome() {
    judge(
        ERASED,
        &[
            ("ann west erase -> erased; ann east outcome #1 -> outcome_erased", None),
            ("ann east outcome #1 -> outcome_erased", Some(ErrorsJustified)),
        ],
    );
}

#[test]
fn what_shows_after_an_erase_stays() {
    judge(
        "bob east add tea 2 -> ok
         ann west erase -> erased unheard=east",
        &[
            ("bob east read -> round=1", None),
            ("bob east read -> tea=2 round=1; bob west read -> tea=2 round=1", None),
            ("bob east read -> tea=2 round=1; bob west read -> round=1", Some(ReadsCoverToken)),
        ],
    );
}

#[test]
fn an_erase_takes_nothing_from_across_a_cut() {
    judge(
        "cut east
         bob east add tea 2 -> ok
         ann west erase -> erased unheard=east
         wait 2",
        &[("bob east read -> tea=2 round=1", None), ("bob east read -> round=1", Some(ReadsCoverToken))],
    );
}

#[test]
fn an_erase_takes_nothing_that_was_sent_after_its_round_had_ended() {
    judge(
        "ann west erase #1 -> unknown
         bob east read -> round=1 @1
         bob east add tea 2 -> ok",
        &[
            ("bob east read -> tea=2 round=1 @1", None),
            ("ann west outcome #1 -> erased @1; bob east read -> round=1", Some(ReadsCoverToken)),
        ],
    );
}

#[test]
fn an_erase_takes_nothing_that_the_recorder_knows_it_has_not_seen() {
    let mut history = script::history(
        "bob east add tea 2 -> ok
         ann west erase sync=session -> erased
         bob east read -> round=1",
    );
    assert!(check(&history).is_clean());
    history.attempts[0].route.unagreed_until_round = 1;
    assert_eq!(check(&history).broken(), [ReadsCoverToken]);
}

#[test]
fn no_outcome_is_shown_under_the_token_of_a_later_erase() {
    judge(
        &format!("{ERASED}\nann west erase -> erased"),
        &[
            ("ann east outcome #1 token=none -> won 5 @1 round=0", None),
            ("ann east outcome #1 -> won 5 @1 round=0", Some(RemovalsHold)),
            ("ann east claim milk #1 -> won 5 @1 round=0", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn an_erase_carries_a_decrease_only_to_an_add_that_it_lacked() {
    judge(
        "ann west add milk 10 -> ok
         cut east
         ann east add milk 500 -> ok
         ann west change milk -30 -> ok
         bob west erase -> erased unheard=east
         wait 2",
        &[("final -> milk=480 round=1", None), ("final -> milk=460 round=1", Some(NothingInvented))],
    );
    judge(
        "ann west add milk 10 -> ok
         ann west change milk -30 -> ok
         ann west erase -> erased
         ann west add milk 500 -> ok",
        &[("final -> milk=500 round=1", None), ("final -> milk=480 round=1", Some(RemovalsHold))],
    );
}
