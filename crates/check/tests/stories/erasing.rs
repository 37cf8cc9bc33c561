use trellis_check::Promise::*;

use crate::judge;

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
