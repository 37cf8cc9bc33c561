use trellis_check::Promise::*;

use crate::judge;

const MILK: &str = "ann west add milk 5 -> ok";

#[test]
fn concurrent_adds_sum() {
    judge(
        "ann west add milk 1 -> ok\n& bob east add milk 2 -> ok",
        &[
            ("final -> milk=3; final -> milk=3", None),
            ("final -> milk=2", Some(EditsSurvive)),
            ("final -> milk=5", Some(EditsCountOnce)),
            ("final -> milk=9", Some(NothingInvented)),
            ("final -> milk=3 eggs=1", Some(NothingInvented)),
        ],
    );
}

#[test]
fn a_remove_takes_what_it_has_seen_and_nothing_later() {
    judge(
        MILK,
        &[
            ("ann west remove milk -> ok; & bob east change milk 1 -> ok; final -> milk=1", None),
            ("ann east remove milk -> ok; final ->", None),
            ("bob east remove milk -> ok; final -> milk=5", None),
            ("ann east remove milk -> ok; final -> milk=5", Some(RemovalsHold)),
            ("ann east remove milk -> ok; ann west read -> milk=5", Some(RemovalsHold)),
            ("bob west remove milk -> ok; final -> milk=5", Some(RemovalsHold)),
            ("bob north read -> milk=5; bob east remove milk -> ok; final -> milk=5", Some(RemovalsHold)),
            ("ann west remove milk -> ok; bob east add milk 1 -> ok; final ->", Some(EditsSurvive)),
            ("bob east remove milk -> overloaded; final ->", Some(EditsSurvive)),
            ("bob east remove milk -> ?; ann west read -> milk=5; ann west read ->", None),
            ("bob east remove milk -> ?; ann west read ->; ann north read -> milk=5", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn the_largest_concurrent_set_counts() {
    let beginning = "
        ann west add milk 1 -> ok
        ann west set milk 30 -> ok
        bob east set milk 50 -> ok
        cat north change milk 2 -> ok";
    judge(
        beginning,
        &[
            ("final -> milk=52", None),
            ("final -> milk=32", Some(EditsSurvive)),
            ("final -> milk=53", Some(RemovalsHold)),
            ("final -> milk=82", Some(NothingInvented)),
            ("dan south read -> milk=31", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn an_edit_ends_in_one_receipt_or_in_the_next_round() {
    judge(
        &format!("{MILK}\nann west checkout 0 -> won milk=5"),
        &[
            ("& bob east change milk 1 -> ok; final -> milk=1", None),
            ("& bob east change milk 1 -> ok; final ->", Some(EditsSurvive)),
            ("& bob east change milk 1 -> ok; final -> milk=6", Some(EditsCountOnce)),
            ("& bob east change milk -1 -> ok; cat north add milk 1 -> ok; final -> milk=1", None),
            ("& bob east remove milk -> ok; final ->", None),
            ("bob east checkout 1 -> won milk=5", Some(EditsCountOnce)),
            ("bob east read -> milk=5 @0 round=0", None),
        ],
    );
}

#[test]
fn a_read_shows_its_token_and_its_own_replica() {
    judge(
        MILK,
        &[
            ("bob east read ->", None),
            ("ann east read -> behind", None),
            ("ann east read ->", Some(ReadsCoverToken)),
            ("ann north add eggs 1 -> ok; ann east read -> eggs=1", Some(ReadsCoverToken)),
            ("bob north read -> milk=5; bob east read ->", Some(ReadsCoverToken)),
            ("bob west read -> unverified", Some(EditsSurvive)),
            ("away west; bob west read -> unverified", None),
            ("away west; ann west read -> unverified", Some(ReadsCoverToken)),
            ("away west; ann west read ->", Some(ReadsCoverToken)),
        ],
    );
}

#[test]
fn an_unknown_edit_may_count_and_a_refused_one_never() {
    judge(
        "",
        &[
            ("ann west add milk 5 -> unknown; final ->", None),
            ("ann west add milk 5 -> ?; final -> milk=5", None),
            ("ann west add milk 5 -> ?; final -> milk=5; final ->", Some(ReplicasConverge)),
            ("ann west add milk 5 -> disk_full; final -> milk=5", Some(RefusedMeansNever)),
            ("bob east read -> milk=5; ann west add milk 5 -> ok", Some(NothingInvented)),
        ],
    );
}

#[test]
fn only_a_disk_lost_for_good_excuses_a_lost_edit() {
    judge(
        MILK,
        &[
            (
                "wipe west; ann east read -> session_lost; bob east claim milk sync=all -> absent; final ->",
                None,
            ),
            ("wipe east; final ->", Some(EditsSurvive)),
            ("wipe west; bob west add eggs 1 -> ok; final ->", Some(EditsSurvive)),
            ("bob east claim eggs -> absent; wipe west; final ->", Some(EditsSurvive)),
            ("away west; bob east claim milk sync=all -> absent; final -> milk=5", None),
            ("away west; final ->", Some(EditsSurvive)),
            ("ann east read -> session_lost", Some(ErrorsJustified)),
        ],
    );
}

#[test]
fn errors_need_a_cause_and_answers_a_shape() {
    judge(
        MILK,
        &[
            ("ann east add milk 0 -> invalid", None),
            ("ann east add milk 0 -> ok", Some(WellFormed)),
            ("ann east read -> invalid", Some(ErrorsJustified)),
            ("ann east add milk 1 -> no_majority", Some(ErrorsJustified)),
            ("ann east add milk 1 -> behind", Some(ErrorsJustified)),
            ("cat east read -> behind", Some(ErrorsJustified)),
            ("cat east claim milk -> session_unreachable", Some(ErrorsJustified)),
            ("ann east add milk 1 -> no_replica", Some(ErrorsJustified)),
            ("stop east; ann east add milk 1 -> no_replica", None),
            ("stop west; ann east add milk 1 -> no_replica", Some(ErrorsJustified)),
            ("stop east; wait 2; ann east add milk 1 -> no_replica", Some(ErrorsJustified)),
            ("ann east read -> disk_full", Some(ErrorsJustified)),
            ("ann east add milk 1 -> disk_full", None),
            ("ann east add eggs 1 -> too_large", Some(ErrorsJustified)),
            ("ann east claim milk -> not_all_heard", Some(ErrorsJustified)),
            ("bob east read -> milk=0", Some(WellFormed)),
        ],
    );
    let full: String = (0..50_000).map(|item| format!("ann west add item{item} 1 -> ok\n")).collect();
    judge(&full, &[("ann west add milk 1 -> too_large", None)]);
}

#[test]
fn a_remove_cannot_see_across_a_cut_except_through_its_token() {
    judge(
        &format!("cut west\n{MILK}"),
        &[
            ("bob east remove milk -> ok; wait 2; final -> milk=5", None),
            ("bob east remove milk -> ok; wait 2; final ->", Some(EditsSurvive)),
            ("bob east remove milk -> ?; wait 2; final ->", None),
            ("bob east remove milk #r -> ?; wait 2; final ->", Some(EditsSurvive)),
            ("wait 2; bob east remove milk -> ok; final ->", None),
            ("ann east remove milk -> ok; wait 2; final ->", None),
            (
                "bob west add eggs 1 -> ok; bob east add eggs 2 -> ok; bob east remove milk -> ok; wait 2; final -> eggs=3",
                None,
            ),
        ],
    );
}

#[test]
fn a_remove_that_found_nothing_left_outlives_the_one_that_was_lost() {
    judge(
        &format!("{MILK}\nann east remove milk -> ok\nbob west remove milk -> ok"),
        &[("wipe east; final ->", None), ("wipe east; final -> milk=5", Some(RemovalsHold))],
    );
}

#[test]
fn an_edits_answer_tells_its_session_of_no_other_edit() {
    judge(
        "ann west read ->\nbob west add milk 5 -> ok",
        &[
            (
                "ann west add tea 1 #t -> ok; ann west remove milk #r only_seen -> ok; final -> tea=1",
                Some(EditsSurvive),
            ),
            (
                "ann west add tea 1 #t -> ok; ann west remove milk #r only_seen -> ok; final -> milk=5 tea=1",
                None,
            ),
            ("ann west add milk 1 #t -> ok; ann west remove milk #r only_seen -> ok; final -> milk=5", None),
            ("ann west add tea 1 -> ok; ann west remove milk #r only_seen -> ok; final -> tea=1", None),
        ],
    );
}
