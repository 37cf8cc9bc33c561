//! What an empty or damaged disk excuses, and what it does not.

use trellis_check::Promise::*;

use crate::judge;

const MILK: &str = "ann west add milk 5 -> ok";

#[test]
fn a_refilling_node_may_be_without_the_list() {
    judge(
        "wipe east\nann east add milk 5 -> ok",
        &[
            ("bob east read -> behind", None),
            ("bob east remove milk -> ok; final -> milk=5", None),
            ("ann east remove milk -> ok; final -> milk=5", Some(RemovalsHold)),
            ("bob west read -> behind", Some(ErrorsJustified)),
            ("bob east remove milk -> behind", Some(ErrorsJustified)),
            ("refilled east; bob east read -> behind", Some(ErrorsJustified)),
            ("refilled east; bob east add eggs 1 -> no_replica", Some(ErrorsJustified)),
            ("refilled east; bob east remove milk -> ok; final -> milk=5", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn damage_excuses_only_edits_that_no_other_replica_had() {
    judge(
        MILK,
        &[
            ("damage west; final ->", None),
            ("damage east; final ->", Some(EditsSurvive)),
            ("bob east read -> milk=5; damage west; final ->", Some(EditsSurvive)),
            ("bob east read -> milk=5; wipe west; final ->", Some(EditsSurvive)),
            ("bob east read -> milk=5; wipe west; wipe east; final ->", None),
        ],
    );
}

#[test]
fn an_edit_on_two_disks_may_be_lost_only_with_both() {
    judge(
        &format!("{MILK}\nbob east read -> milk=5"),
        &[
            ("damage west; damage east; final ->", None),
            ("wipe west; damage east; final ->", None),
            ("cat east read -> milk=5; damage west; damage east; final ->", None),
            ("damage east; final ->", Some(EditsSurvive)),
            ("damage west; damage north; final ->", Some(EditsSurvive)),
            ("away west; damage east; final ->", Some(EditsSurvive)),
            // It is still there after the damage.
            ("damage west; damage east; cat east read -> milk=5; final ->", Some(EditsSurvive)),
            // It has reached others, or has had time to.
            ("cat north read -> milk=5; damage west; damage east; final ->", Some(EditsSurvive)),
            (
                "cat north read -> milk=5; damage west; damage east; damage north; final ->",
                Some(EditsSurvive),
            ),
            ("healthy; wait 2; damage west; damage east; final ->", Some(EditsSurvive)),
            ("damage west; refilled west; healthy; wait 2; damage east; final ->", Some(EditsSurvive)),
            ("bob east claim eggs -> absent; damage west; damage east; final ->", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn an_edit_whose_copies_were_all_destroyed_excuses_no_other() {
    let shown = "bob east read -> eggs=1 milk=5; cat north read -> eggs=1 milk=5";
    let harm = "damage west; damage east; damage north; destroy-first-edit";
    judge(
        &format!("{MILK}\ndan west add eggs 1 -> ok"),
        &[
            (&format!("{shown}; {harm}; final -> eggs=1"), None),
            (&format!("{shown}; {harm}; final ->"), Some(EditsSurvive)),
            // It had a copy after all.
            (&format!("{harm}; {shown}; final -> eggs=1"), Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_list_that_every_replica_had_never_shows_as_untouched() {
    for harm in ["damage", "wipe"] {
        let finals = "final west -> milk=5; final east -> milk=5";
        judge(
            &format!("{MILK}\nann west read -> milk=5"),
            &[
                (&format!("{harm} west; cat west read ->; {finals}"), None),
                (&format!("bob east read -> milk=5; {harm} west; cat west read -> behind; {finals}"), None),
                (
                    &format!("bob east read -> milk=5; {harm} west; cat west read ->; {finals}"),
                    Some(EditsSurvive),
                ),
            ],
        );
    }
}

#[test]
fn only_a_summed_item_may_be_miscounted_and_only_by_an_edit_from_a_harmed_disk() {
    for (adds, harm, broken) in [
        (513, "wipe east", None),
        (512, "wipe east", Some(RemovalsHold)),
        (513, "wipe north", Some(RemovalsHold)),
    ] {
        let beginning = "ann west add milk 1 -> ok\n".repeat(adds);
        judge(&beginning, &[(&format!("{harm}; ann east remove milk -> ok; final -> milk=200"), broken)]);
    }
}

#[test]
fn a_region_that_has_lost_an_edit_is_named_beside_the_one_that_has_its_last_copy() {
    judge(
        "ann west add milk 5 -> ok\ncat central read -> milk=5\nwipe west",
        &[
            ("bob north claim milk -> absent unheard=central", Some(ClaimsSeeSynced)),
            ("bob north claim milk -> absent unheard=west,central", None),
        ],
    );
}

#[test]
fn an_answer_with_two_copies_is_excused_only_by_two_disks() {
    judge(
        "ann west add milk 5 copies=2 -> ok",
        &[
            ("wipe west; final -> milk=5", None),
            ("wipe west; final ->", Some(EditsSurvive)),
            ("damage west; final ->", Some(EditsSurvive)),
            ("wipe west; wipe west; final ->", Some(EditsSurvive)),
            ("wipe north; wipe east; final ->", Some(EditsSurvive)),
            ("wipe west; damage east; final ->", None),
        ],
    );
    judge(
        "wipe east\nann west add milk 5 copies=2 -> ok\nann west add eggs 1 copies=1 -> ok\nwipe west",
        &[("final -> milk=5", None), ("final ->", Some(EditsSurvive))],
    );
}
