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
fn only_a_destroyed_disk_may_make_it_count_again() {
    judge(
        "ann west add milk 5 #x -> ok",
        &[
            ("wait 61; ann west add milk 5 #x -> ok; final -> milk=10", Some(EditsCountOnce)),
            ("wait 61; ann east add milk 5 #x -> ok; final -> milk=10", Some(EditsCountOnce)),
            ("away west; ann east add milk 5 #x token=none -> ok; final -> milk=10", Some(EditsCountOnce)),
            ("away west; ann east add milk 5 #x token=none -> ok; wait 61; final -> milk=10", None),
            (
                "bob west read -> milk=5; bob north remove milk -> ok; wipe west; ann east add milk 5 #x token=none -> ok; final -> milk=5",
                None,
            ),
        ],
    );
}

#[test]
fn a_repeated_remove_spares_a_later_add_unless_its_token_is_newer() {
    judge(
        "ann west add milk 5 -> ok\nbob west read -> milk=5\nbob west remove milk #r -> ok\ncat west add milk 1 -> ok",
        &[
            ("bob east remove milk #r only_seen token=shown -> ok; final -> milk=1", None),
            ("bob east remove milk #r only_seen token=shown -> ok; final ->", Some(EditsSurvive)),
            ("bob east remove milk #r -> ok; final ->", Some(EditsSurvive)),
            ("bob west read -> milk=1; bob east remove milk #r -> ok; final ->", None),
            ("bob west read -> milk=1; bob west remove milk #r -> ok; final ->", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_late_first_copy_takes_no_more_than_its_repeat() {
    judge(
        "ann west add milk 5 -> ok\nbob west read -> milk=5\nbob east remove milk #r only_seen token=shown -> ok\n\
         cat west add milk 2 -> ok\nbob west remove milk #r token=shown -> ok",
        &[
            ("cat west read -> milk=2; final -> milk=2", None),
            ("cat west read -> ; final -> milk=2", Some(ReadsCoverToken)),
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
        &[
            ("final -> milk=2", None),
            ("final ->", Some(EditsSurvive)),
            ("final -> milk=7", Some(RemovalsHold)),
        ],
    );
    judge(&format!("{beginning}\n{repeat}"), &[("final -> milk=2", Some(RemovalsHold))]);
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
fn numbers_order_nothing() {
    judge(
        "ann west remove milk n=2 only_seen -> ok\nann east add milk 5 n=1 -> ok",
        &[("final -> milk=5", None), ("final ->", Some(EditsSurvive))],
    );
    judge(
        "ann west add milk 5 n=3 -> ok\nann west remove milk n=1 -> ok",
        &[("final ->", None), ("final -> milk=5", Some(RemovalsHold))],
    );
}

#[test]
fn an_edit_has_seen_every_copy_of_what_after_names() {
    judge(
        "ann west add milk 5 #x -> ?\nann east add milk 5 #x -> ?",
        &[
            ("ann east remove milk #r after=x -> ok; final ->", None),
            ("ann east remove milk #r after=x -> ok; bob east read -> milk=5", Some(RemovalsHold)),
            ("ann east change milk -1 #d after=x -> ok; final -> milk=4", None),
            ("ann east change milk -1 #d after=x -> ok; final -> milk=5", Some(EditsSurvive)),
            ("ann east change milk -1 #d only_seen -> ok; final -> milk=4", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_resent_edit_keeps_all_else_that_its_session_had_seen() {
    judge(
        "bob west add eggs 1 -> ok\nann west add milk 5 #x -> ok\nann west add tea 2 #y -> ok\n\
         ann west read -> eggs=1 milk=5 tea=2\nann east add milk 5 #x token=none answered -> ok",
        &[
            ("ann north read -> eggs=1 milk=5", None),
            ("ann north read -> eggs=1", Some(ReadsCoverToken)),
            ("ann north read -> milk=5", Some(ReadsCoverToken)),
            (
                "ann east add tea 2 #y token=none answered -> ok; ann north read -> eggs=1 tea=2",
                Some(ReadsCoverToken),
            ),
        ],
    );
}

#[test]
fn a_resent_edit_keeps_what_a_fresh_token_brought_only_if_it_has_been_read() {
    let resend = "ann east add tea 2 #x token=none answered -> ok; ann north read -> tea=2";
    judge(
        "ann west add tea 2 #x -> ok\nbob west add milk 5 -> ok\nann west remove milk #r -> stale_token",
        &[(resend, None), (&format!("ann west read -> milk=5 tea=2; {resend}"), Some(ReadsCoverToken))],
    );
}

/// Seed 8441040 in journal/fifty-thousand-seeds.md.
#[test]
fn a_read_between_two_resends_keeps_only_what_the_first_had_kept() {
    let resend = "add tea 2 #x token=shown answered=first -> ok";
    let story = |first, shown| {
        format!(
            "ann {first} {resend}; ann {first} read -> {shown}; ann south {resend}; ann north read -> tea=2"
        )
    };
    judge(
        "bob west add milk 5 -> ok\nann west remove milk #r -> stale_token\nann west add tea 2 #x -> ok",
        &[(&story("east", "tea=2"), None), (&story("west", "milk=5 tea=2"), Some(ReadsCoverToken))],
    );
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
fn what_a_repeated_claim_shows_stays_shown_though_no_edit_has_seen_it() {
    judge(
        "bob west add milk 5 -> ok\nann east claim tea #c sync=session -> unknown\nann east claim tea #c sync=session -> absent milk=5",
        &[
            ("ann north read -> milk=5", None),
            ("ann north read ->", Some(ReadsCoverToken)),
            ("ann north remove milk #r only_seen -> ok; final -> milk=5", None),
        ],
    );
}

#[test]
fn an_edit_that_a_resend_has_let_go_of_is_kept_once_it_is_read_at_another_node() {
    let resend = "add tea 2 #x token=shown answered=first -> ok";
    let story = |last| {
        format!(
            "ann east {resend}; ann west read -> milk=5 tea=2; ann south {resend}; ann north read -> {last}"
        )
    };
    judge(
        "bob west add milk 5 -> ok\nann west remove milk #r -> stale_token\nann west add tea 2 #x -> ok",
        &[(&story("milk=5 tea=2"), None), (&story("tea=2"), Some(ReadsCoverToken))],
    );
}

/// A token with room names the add, so the removal takes either copy.
#[test]
fn a_repeated_removal_takes_a_second_copy_also_if_its_session_has_let_go_of_the_first() {
    let story = |between| {
        format!(
            "{between}bob east add milk 5 #m -> ok; ann east read -> milk=5 tea=2; \
             ann east remove milk #r -> ok; ann east read -> milk=5 tea=2"
        )
    };
    judge(
        "bob west add milk 5 #m -> ok\nann west remove milk #r -> stale_token\nann west remove milk #r -> ok\n\
         ann west add tea 2 #x -> ok",
        &[
            (&story("ann east add tea 2 #x token=shown answered=first -> ok; "), Some(RemovalsHold)),
            (&story("ann east add tea 2 #x token=none -> ok; "), Some(RemovalsHold)),
            (&story(""), Some(RemovalsHold)),
        ],
    );
}

/// Seed 8605949 of the simulator, on 0a842926.
#[test]
fn a_number_that_two_replicas_took_with_two_bodies_may_be_repeated_with_either() {
    let again = "ann east add milk 7 n=1 token=none -> ok; ann east add milk 5 n=1 token=none -> ok";
    judge("ann west add milk 5 n=1 -> ok", &[(again, None)]);
    judge("ann west add tea 5 n=2 -> ok", &[(again, Some(EditsCountOnce))]);
}
