//! Edits that are sent again, late or out of order.

use trellis_check::Promise::*;

use crate::judge;

#[test]
fn an_edit_sent_again_counts_once_whatever_became_of_the_first_copy() {
    judge(
        "ann west add milk 5 #x -> ok",
        &[
            ("ann east add milk 5 #x -> ok; final -> milk=5", None),
            ("ann east add milk 5 #x -> ok; final -> milk=10", Some(EditsCountOnce)),
            ("ann east add milk 5 #x -> ok; bob east change milk -1 -> ok; final -> milk=4", None),
            (
                "ann east add milk 5 #x -> ok; bob east change milk -1 -> ok; final -> milk=5",
                Some(EditsSurvive),
            ),
            ("bob west checkout 0 -> won milk=5; ann east add milk 5 #x -> ok; final ->", None),
            (
                "bob west checkout 0 -> won milk=5; ann east add milk 5 #x -> ok; final -> milk=5",
                Some(EditsCountOnce),
            ),
            (
                "bob west checkout 0 -> won milk=5; ann west add milk 5 #x -> ok; final -> milk=5",
                Some(EditsCountOnce),
            ),
            ("bob west remove milk -> ok; ann east add milk 5 #x -> ok; final ->", None),
            ("bob west remove milk -> ok; ann east add milk 5 #x -> ok; final -> milk=5", Some(RemovalsHold)),
            (
                "ann north remove milk -> ok; ann east add milk 5 #x -> ok; final -> milk=5",
                Some(RemovalsHold),
            ),
        ],
    );
}

#[test]
fn a_late_repeat_or_a_destroyed_disk_may_make_it_count_again() {
    judge(
        "ann west add milk 5 #x -> ok",
        &[
            ("wait 61; ann west add milk 5 #x -> ok; final -> milk=10", None),
            (
                "ann north remove milk -> ok; wipe west; ann east add milk 5 #x token=none -> ok; final -> milk=5",
                None,
            ),
        ],
    );
}

#[test]
fn a_repeated_remove_spares_a_later_add_if_it_is_only_seen() {
    judge(
        "ann west add milk 5 -> ok\nbob west read -> milk=5\nbob west remove milk #r -> ok\ncat west add milk 1 -> ok",
        &[
            ("bob east remove milk #r only_seen token=shown -> ok; final -> milk=1", None),
            ("bob east remove milk #r only_seen token=shown -> ok; final ->", Some(EditsSurvive)),
            ("bob east remove milk #r -> ok; final ->", None),
            ("bob west remove milk #r -> ok; final ->", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn what_a_late_first_copy_took_must_return_and_nothing_else_may() {
    judge(
        "ann west add milk 5 -> ok\nbob west read -> milk=5\nbob east remove milk #r only_seen token=shown -> ok\n\
         cat west add milk 2 -> ok\nbob west remove milk #r token=shown -> ok",
        &[
            ("cat west read -> ; final -> milk=2", None),
            ("cat west checkout 0 -> won; final -> milk=2 round=1", None),
            ("cat west checkout 0 -> won milk=2; final -> milk=2 round=1", Some(EditsCountOnce)),
            ("final ->", Some(EditsSurvive)),
            ("final -> milk=7", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn only_a_repeat_that_was_sent_before_the_answer_can_overtake_the_first_attempt() {
    let beginning = "ann west add milk 5 -> ok\nbob west read -> milk=5\nann west add milk 2 -> ok\n\
                     bob west remove milk #r -> ok";
    let repeat = "bob west remove milk #r only_seen token=shown -> ok";
    judge(
        &format!("{beginning}\n& {repeat}"),
        &[("final ->", None), ("final -> milk=2", None), ("final -> milk=7", Some(RemovalsHold))],
    );
    judge(&format!("{beginning}\n{repeat}"), &[("final -> milk=2", Some(RemovalsHold))]);
    judge(
        &format!("{beginning}\n& bob west remove milk #r -> ok"),
        &[("final -> milk=2", Some(RemovalsHold))],
    );
}

#[test]
fn an_only_seen_edit_takes_what_its_token_covers_and_nothing_else() {
    judge(
        "ann west add milk 5 -> ok\nbob west read -> milk=5\nann west add milk 2 -> ok",
        &[
            ("bob west remove milk only_seen -> ok; final -> milk=2", None),
            ("bob west remove milk only_seen -> ok; final ->", Some(EditsSurvive)),
            ("bob west remove milk only_seen -> ok; final -> milk=7", Some(RemovalsHold)),
            ("bob west set milk 10 only_seen -> ok; final -> milk=12", None),
            ("bob west set milk 10 only_seen -> ok; final -> milk=10", Some(EditsSurvive)),
            ("cat west remove milk only_seen -> ok; final -> milk=7", None),
            ("cat west remove milk only_seen -> ok; final -> milk=2", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_writers_edits_act_in_the_order_of_their_numbers() {
    for (first, second) in [("", ""), ("#a", "#b")] {
        judge(
            &format!(
                "ann west remove milk n=2 {first} only_seen -> ok\nann east add milk 5 n=1 {second} -> ok"
            ),
            &[("final ->", None), ("final -> milk=5", Some(RemovalsHold))],
        );
        judge(
            &format!("ann west add milk 5 n=3 {first} -> ok\nann west remove milk n=1 {second} -> ok"),
            &[("final -> milk=5", None), ("final ->", Some(EditsSurvive))],
        );
    }
    // Beside an id, a number lasts no longer than the id does.
    let late =
        |id| format!("ann west remove milk n=2 {id}r -> ok\nwait 61\nann east add milk 5 n=1 {id}a -> ok");
    judge(&late("#"), &[("final -> milk=5", None)]);
}

#[test]
fn a_number_names_one_edit_for_thirty_days() {
    judge(
        "ann west add milk 5 n=1 -> ok",
        &[
            ("wait 2000000; ann east add milk 5 n=1 -> ok; final -> milk=5", None),
            ("wait 2000000; ann east add milk 5 n=1 -> ok; final -> milk=10", Some(EditsCountOnce)),
            ("wait 2600000; ann east add milk 5 n=1 -> ok; final -> milk=10", None),
            ("bob east add milk 5 n=1 -> ok; final -> milk=10", None),
            ("ann west add milk 6 n=1 -> id_reused", None),
            ("ann east add milk 6 n=1 -> ok", None),
            ("ann west add milk 6 n=1 -> ok", Some(EditsCountOnce)),
            ("ann west add milk 5 n=1 -> id_reused", Some(ErrorsJustified)),
            ("ann west add milk 6 n=1 #y -> id_reused", Some(ErrorsJustified)),
            ("ann west add milk 6 n=0 -> ok", Some(WellFormed)),
        ],
    );
}

#[test]
fn a_token_is_too_old_only_after_a_minute_and_many_edits() {
    let edits = |count| {
        format!(
            "bob west add milk 1 -> ok\nann west read -> milk=1\n{}",
            "bob west add milk 1 -> ok\n".repeat(count)
        )
    };
    judge(
        &edits(33),
        &[
            ("wait 61; ann west remove milk only_seen -> token_too_old", None),
            ("cat west remove milk only_seen -> token_too_old", None),
            ("ann west remove milk only_seen -> token_too_old", Some(ErrorsJustified)),
            ("wait 61; ann west remove milk -> token_too_old", Some(ErrorsJustified)),
            ("wait 61; ann west add milk 1 only_seen -> token_too_old", Some(ErrorsJustified)),
        ],
    );
    judge(&edits(32), &[("wait 61; ann west remove milk only_seen -> token_too_old", Some(ErrorsJustified))]);
}
