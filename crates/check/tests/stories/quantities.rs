//! The cases of the guarantees in which a decrease meets other edits. A cut keeps the two sides from seeing each other.

use trellis_check::Promise::*;

use crate::judge;

/// Everyone has seen it, and then the west is cut off.
fn milk(quantity: i64) -> String {
    format!("ann west add milk {quantity} -> ok\nbob east read -> milk={quantity}\ncut west")
}

#[test]
fn no_increase_clears_a_decrease() {
    judge(
        "ann west add milk 5 -> ok\nann west change milk -1 -> ok",
        &[
            ("final -> milk=4", None),
            ("final -> milk=5", Some(EditsSurvive)),
            ("bob east add milk 10 -> ok; final -> milk=14", None),
            ("bob east add milk 10 -> ok; final -> milk=15", Some(EditsSurvive)),
            ("bob east add milk 10 -> ok; final -> milk=10", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_decrease_that_saw_nothing_counts_for_nothing() {
    let changes = "bob east change milk -3 -> ok\nbob east change milk 7 -> ok";
    for beginning in [
        format!("cut west\nann west add milk 5 -> ok\n{changes}"),
        format!("{changes}\nann west add milk 5 -> ok"),
    ] {
        judge(
            &beginning,
            &[
                ("final -> milk=12", None),
                ("final -> milk=9", Some(EditsSurvive)),
                ("final -> milk=7", Some(EditsSurvive)),
                ("final -> milk=2", Some(EditsSurvive)),
            ],
        );
    }
}

#[test]
fn changes_add_up_if_what_the_decreases_saw_covers_them() {
    judge(
        &format!("{}\nbob east change milk -1 -> ok", milk(1)),
        &[
            ("ann west add milk 101 -> ok; ann west change milk -1 -> ok; final -> milk=100", None),
            (
                "ann west add milk 101 -> ok; ann west change milk -1 -> ok; final -> milk=101",
                Some(EditsSurvive),
            ),
            ("ann west change milk -1 -> ok; ann west add milk 1 -> ok; final ->", None),
            ("ann west change milk -1 -> ok; ann west add milk 1 -> ok; final -> milk=1", None),
            ("ann west change milk -1 -> ok; ann west add milk 1 -> ok; final -> milk=2", Some(EditsSurvive)),
            ("ann west change milk -1 -> ok; ann west add milk 2 -> ok; final ->", Some(EditsSurvive)),
        ],
    );
    judge(
        "cut west\nann west set milk 3 -> ok\nann west change milk -1 -> ok\nbob east set milk 50 -> ok",
        &[("final -> milk=49", None), ("final -> milk=50", Some(EditsSurvive))],
    );
}

#[test]
fn in_format_6_an_add_that_no_decrease_saw_shows_in_full() {
    let beginning =
        format!("{}\ncut east\nbob east change milk -3 -> ok\nann west add milk 10 -> ok", milk(1));
    for (shown, in_format_5, in_format_6) in [(10, true, true), (8, true, false), (11, false, false)] {
        let mut history = crate::script::history(&format!("{beginning}\nfinal -> milk={shown}"));
        assert_eq!(trellis_check::check(&history).is_clean(), in_format_5, "{shown}");
        history.setup.decreases_take_only_seen = true;
        assert_eq!(trellis_check::check(&history).is_clean(), in_format_6, "{shown}");
    }
}

#[test]
fn a_decrease_dies_with_what_it_decreased() {
    judge(
        &format!("{}\nann west change milk -1 -> ok", milk(5)),
        &[
            ("bob east remove milk -> ok; bob east add milk 1 -> ok; final -> milk=1", None),
            ("bob east remove milk -> ok; bob east add milk 1 -> ok; final ->", Some(EditsSurvive)),
            (
                "bob east checkout 0 -> won milk=5 unheard=west; bob east set milk 3 -> ok; final -> milk=3",
                None,
            ),
            (
                "bob east checkout 0 -> won milk=5 unheard=west; bob east set milk 3 -> ok; final -> milk=2",
                Some(EditsSurvive),
            ),
        ],
    );
    // Only the session has seen the 5.
    judge(
        "ann east add milk 5 -> ok\nann west change milk -1 -> ok\nbob east remove milk -> ok\nbob east add milk 1 -> ok",
        &[("final -> milk=1", None), ("final ->", Some(EditsSurvive))],
    );
}

#[test]
fn a_decrease_may_outlast_a_checkout_only_for_an_add_which_that_lacked() {
    let decreased = "ann east add milk 5 -> ok\nann west change milk -2 -> ok";
    judge(
        decreased,
        &[
            ("bob west checkout 0 -> won unheard=east; final -> milk=3", None),
            ("bob west checkout 0 -> won unheard=east; final -> milk=2", Some(NothingInvented)),
            ("bob west checkout 0 -> won milk=3; bob west add milk 9 -> ok; final -> milk=9", None),
            (
                "bob west checkout 0 -> won milk=3; bob west add milk 9 -> ok; final -> milk=7",
                Some(EditsCountOnce),
            ),
        ],
    );
}

/// Seed 8631925 of 0a842926.
#[test]
fn a_decrease_that_names_an_add_may_take_from_another_under_its_number_and_from_no_other() {
    let decreased = "ann east add milk 50 n=1 -> ok\nwipe east\nann west change milk -2 n=2 -> ok";
    judge(
        decreased,
        &[
            ("ann west add milk 7 n=1 token=none -> ok; final -> milk=5", None),
            ("ann west add milk 7 n=3 token=none -> ok; final -> milk=5", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn an_add_shows_whatever_decreases_it_came_after() {
    judge(
        "ann west add milk 1 -> ok\nann west change milk -1 -> ok\nbob east change milk -1 -> ok",
        &[
            ("bob west read ->; bob north add milk 1 -> ok; final -> milk=1", None),
            ("bob west read ->; bob north add milk 1 -> ok; final ->", Some(EditsSurvive)),
            ("cat north add milk 1 -> ok; final ->", None),
        ],
    );
}

#[test]
fn a_decrease_goes_by_its_session_at_a_replica_that_is_behind() {
    judge(
        "ann west add milk 1 -> ok\nann east set milk 5 -> ok\nann west change milk -1 -> ok",
        &[("final -> milk=4", None), ("final -> milk=5", Some(EditsSurvive))],
    );
}

#[test]
fn an_overdraft_may_take_a_concurrent_add_and_never_a_later_one() {
    let (add, overdraft) = ("bob west add milk 10 -> ok", "ann west change milk -5 only_seen -> ok");
    judge(
        "ann west add milk 2 -> ok",
        &[
            (&format!("{add}; {overdraft}; final -> milk=7"), None),
            (&format!("{add}; {overdraft}; final -> milk=10"), None),
            (&format!("{add}; {overdraft}; final -> milk=12"), Some(EditsSurvive)),
            (&format!("{add}; ann west change milk -5 -> ok; final -> milk=10"), Some(EditsSurvive)),
            (&format!("{add}; cat west change milk -5 only_seen -> ok; final -> milk=7"), Some(EditsSurvive)),
            (&format!("{overdraft}; {add}; final -> milk=10"), None),
            (&format!("{overdraft}; {add}; final -> milk=7"), Some(EditsSurvive)),
            (
                &format!("{overdraft}; {add}; bob west add milk 20 -> ok; final -> milk=27"),
                Some(EditsSurvive),
            ),
        ],
    );
}

#[test]
fn a_checkout_carries_just_what_a_decrease_has_not_taken() {
    judge(
        "ann west add milk 10 -> ok
         cut east
         ann east add milk 500 -> ok
         ann west change milk -30 -> ok
         bob west checkout 0 -> won unheard=east
         wait 2",
        &[
            ("final -> milk=480 round=1", None),
            ("final -> milk=500 round=1", Some(EditsSurvive)),
            ("final -> milk=470 round=1", Some(EditsSurvive)),
        ],
    );
}
