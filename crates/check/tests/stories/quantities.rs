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
fn changes_add_up_if_any_causal_order_stays_at_or_above_zero() {
    let changes = "bob east change milk -3 -> ok\nbob east change milk 7 -> ok";
    for beginning in [
        format!("ann west add milk 5 -> ok\n{changes}"),
        format!("cut west\n{changes}\nann west add milk 5 -> ok"),
    ] {
        judge(
            &beginning,
            &[
                ("final -> milk=9", None),
                ("final -> milk=12", Some(EditsSurvive)),
                ("final -> milk=7", Some(EditsSurvive)),
                ("final -> milk=2", Some(EditsSurvive)),
            ],
        );
    }
    // Without the cut, the add may have come after the decrease, which then found nothing to take.
    judge(&format!("{changes}\nann west add milk 5 -> ok"), &[("final -> milk=12", None)]);
    judge(
        &format!(
            "{}\nbob east change milk -1 -> ok\nann west change milk -1 -> ok\nann west add milk 1 -> ok",
            milk(1)
        ),
        &[("final ->", None), ("final -> milk=1", Some(EditsSurvive))],
    );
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
fn an_only_seen_decrease_makes_no_overdraft() {
    judge(
        "ann west add milk 2 -> ok\nbob east add milk 10 -> ok",
        &[
            ("ann west change milk -5 -> ok; final -> milk=7", None),
            ("ann west change milk -5 only_seen -> ok; final -> milk=10", None),
            ("ann west change milk -5 only_seen -> ok; final -> milk=7", Some(EditsSurvive)),
            ("ann west change milk -5 only_seen -> ok; final -> milk=12", Some(EditsSurvive)),
            ("cat west change milk -5 only_seen -> ok; final -> milk=7", Some(EditsSurvive)),
        ],
    );
}
