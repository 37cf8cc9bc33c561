//! Fields and batches.

use trellis_check::Promise::*;

use crate::judge;

#[test]
fn a_field_shows_a_put_that_nothing_has_taken() {
    judge(
        "ann west put milk note skim -> ok",
        &[
            ("final -> milk/note/skim", None),
            ("final ->", Some(EditsSurvive)),
            ("ann east read ->", Some(ReadsCoverToken)),
            ("final -> milk/note/whole", Some(NothingInvented)),
            ("bob east put milk note whole -> overloaded; final -> milk/note/whole", Some(RefusedMeansNever)),
            ("bob east put milk note whole #p -> ok; final -> milk/note/skim", None),
            ("bob east put milk note whole #p -> ok; final -> milk/note/whole", None),
            ("ann east put milk note whole -> ok; final -> milk/note/skim", Some(RemovalsHold)),
            ("ann east unset milk note -> ok; final ->", None),
            ("ann east unset milk note -> ok; final -> milk/note/skim", Some(RemovalsHold)),
            ("bob west unset milk note #u only_seen -> ok; final ->", Some(EditsSurvive)),
            ("ann east remove milk -> ok; final ->", None),
            ("ann east remove milk -> ok; final -> milk/note/skim", Some(RemovalsHold)),
            ("ann east set milk 2 -> ok; final -> milk=2", Some(EditsSurvive)),
        ],
    );
}

#[test]
fn a_checkout_takes_the_fields_of_items_and_leaves_those_of_the_list() {
    judge(
        "ann west put milk note skim and put - title home -> ok\nann west checkout 0 -> won milk/note/skim -/title/home",
        &[
            ("final -> -/title/home", None),
            ("final ->", Some(EditsSurvive)),
            ("final -> milk/note/skim -/title/home", Some(RemovalsHold)),
        ],
    );
}

#[test]
fn a_batch_shows_whole_and_in_order() {
    judge(
        "ann west add tea 3 -> ok\nann west remove tea and add milk 5 and set milk 7 and change milk -1 and add tea 20 #b -> ?",
        &[
            ("bob east read -> tea=3", None),
            ("bob east read -> milk=6 tea=20", None),
            ("bob east read -> milk=6", Some(EditsSurvive)),
            ("bob east read -> milk=7 tea=20", Some(EditsSurvive)),
            ("bob east read -> milk=6 tea=23", Some(RemovalsHold)),
            ("bob east read -> milk=11 tea=20", Some(RemovalsHold)),
        ],
    );
}
