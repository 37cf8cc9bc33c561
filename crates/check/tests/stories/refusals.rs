//! Each refusal of an edit needs its reason, and some reasons demand the refusal.

use trellis_check::Promise::*;

use crate::judge;

#[test]
fn a_token_is_stale_if_and_only_if_an_unseen_edit_changes_the_result() {
    let read = "bob west add milk 1 -> ok\nann west read -> milk=1";
    judge(
        &format!("{read}\nbob west set milk 5 -> ok"),
        &[
            ("ann west set milk 2 #s -> stale_token; final -> milk=5", None),
            ("ann west set milk 2 #s -> ok", Some(RemovalsHold)),
            ("ann west remove milk #r -> ok", Some(RemovalsHold)),
            ("cat west change milk -1 #d -> ok", Some(RemovalsHold)),
            ("ann west set milk 7 #s -> ok; final -> milk=7", None),
            ("ann east set milk 2 #s -> ok; final -> milk=5", None),
            (
                "ann west set milk 2 #s -> stale_token; ann west set milk 2 #s only_seen -> ok; final -> milk=2",
                None,
            ),
            (
                "ann west set milk 2 #s -> stale_token; ann west set milk 2 #s only_seen -> ok; final -> milk=5",
                Some(RemovalsHold),
            ),
            ("ann west set milk 2 -> stale_token", Some(ErrorsJustified)),
            ("ann west set milk 2 #s only_seen -> stale_token", Some(ErrorsJustified)),
            ("ann west add milk 2 #a -> stale_token", Some(ErrorsJustified)),
        ],
    );
    judge(
        &format!("{read}\nbob west add eggs 1 -> ok\nbob west change milk -1 -> ok"),
        &[
            ("ann west remove milk #r -> stale_token", Some(ErrorsJustified)),
            ("bob west put milk note skim -> ok; ann west remove milk #r -> stale_token", None),
            ("bob west put milk note skim -> ok; ann west remove milk #r -> ok", Some(RemovalsHold)),
            ("bob west add milk 1 and change milk -1 -> ok; ann west remove milk #r -> ok", None),
        ],
    );
}

#[test]
fn a_second_copy_makes_a_token_stale_only_once_it_is_sent_and_if_it_is_not_named() {
    let again = "bob east add milk 1 #x token=none -> ok";
    judge(
        "bob west add milk 1 #x -> ok\nann west read -> milk=1",
        &[
            (&format!("{again}; ann east remove milk #r -> stale_token"), None),
            (&format!("ann east remove milk #r -> stale_token; {again}"), Some(ErrorsJustified)),
            (&format!("{again}; ann east remove milk #r after=x -> stale_token"), Some(ErrorsJustified)),
        ],
    );
}

#[test]
fn a_blurred_token_is_refused_only_for_an_edit_of_its_item_or_one_that_the_replica_may_lack() {
    let claim =
        |again_at| format!("ann west claim milk #c brief -> ?; ann {again_at} claim milk #c brief -> won 1");
    let (repeat, eggs) = (claim("east"), "bob east add eggs 1 -> ok");
    let stale = "ann west remove milk #r token=repeat -> stale_token";
    let too_old = "ann west remove milk #r only_seen token=repeat -> token_too_old";
    let tea = "ann west add tea 1 #t token=repeat -> ok";
    let plain = "ann west remove milk #r -> stale_token";
    let needless = Some(ErrorsJustified);
    judge(
        "ann west add milk 1 #a -> ok",
        &[
            (&format!("{eggs}; {repeat}; {stale}"), None),
            (&format!("{eggs}; {repeat}; {too_old}"), None),
            (&format!("{eggs}; {repeat}; {tea}; {plain}"), None),
            (
                &format!(
                    "{}; bob west add milk 1 -> ok; ann west claim milk #c brief -> won 1 @1; {too_old}",
                    claim("west")
                ),
                None,
            ),
            (&format!("{eggs}; {repeat}; {}", stale.replace("milk", "tea")), None),
            (&format!("{eggs}; {repeat}; {}", too_old.replace("milk", "tea")), needless),
            (&format!("{repeat}; {stale}"), needless),
            (&format!("{repeat}; {too_old}"), needless),
            (&format!("{repeat}; {eggs}; {stale}"), needless),
            (&format!("{eggs}; {repeat}; {plain}"), needless),
            (&format!("{eggs}; {}; {stale}", claim("west")), needless),
            (&format!("{eggs}; {}; {stale}", repeat.replace(" brief", "")), needless),
            (&format!("bob west add eggs 1 -> ok; {repeat}; {stale}"), needless),
            (&format!("{eggs}; ann east read -> milk=1 eggs=1; {repeat}; {stale}"), needless),
            (&format!("ann east add eggs 1 #e -> ok; {repeat}; {stale}"), needless),
            (&format!("bob north add eggs 1 -> ?; {repeat}; {tea}; {plain}"), None),
            (
                &format!(
                    "bob north add eggs 1 -> ?; {repeat}; {tea}; ann west read -> milk=1 tea=1 milk:ann; {plain}"
                ),
                needless,
            ),
        ],
    );
    for (items, broken) in [(32, needless), (33, None)] {
        let claims =
            String::from_iter((0..items).map(|it| format!("ann east claim item-{it} brief -> absent\n")));
        let [oldest, kept] =
            [0, 1].map(|it| format!("ann west remove item-{it} #r only_seen -> token_too_old"));
        let endings = [(plain, broken), (&oldest, broken), (&kept, needless)];
        judge(&format!("ann west add milk 1 #a -> ok\n{eggs}\n{claims}"), &endings);
    }
}

#[test]
fn a_token_is_too_old_only_after_many_edits() {
    for (before, since, broken) in
        [(257, 256, None), (256, 256, Some(ErrorsJustified)), (258, 255, Some(ErrorsJustified))]
    {
        let adds = |count| "bob west add milk 1 -> ok\n".repeat(count);
        judge(
            &format!("{}ann west read -> milk={before}\n{}", adds(before), adds(since)),
            &[
                ("ann west remove milk #r only_seen -> token_too_old", broken),
                ("ann west remove milk #r -> token_too_old", Some(ErrorsJustified)),
                ("ann west add milk 1 #a only_seen -> token_too_old", Some(ErrorsJustified)),
            ],
        );
    }
}

#[test]
fn an_id_expires_after_a_minute_and_a_writers_after_thirty_days() {
    judge(
        "ann west add milk 5 #x -> ?\nann west add tea 1 n=2 -> ?\nbob west add eggs 1 #b n=0 -> ?",
        &[
            ("wait 50; ann east add milk 5 #x -> id_expired", Some(ErrorsJustified)),
            ("wait 61; ann east add milk 5 #x -> id_expired", None),
            ("wait 61; ann east add milk 5 -> id_expired", Some(ErrorsJustified)),
            ("wait 61; ann east add tea 1 n=2 -> id_expired", Some(ErrorsJustified)),
            ("wait 61; ann east add tea 1 n=1 -> id_expired", Some(ErrorsJustified)),
            ("wait 50; ann east add tea 1 n=1 -> id_expired", Some(ErrorsJustified)),
            ("wait 61; bob east add eggs 1 #a n=0 -> id_expired", Some(ErrorsJustified)),
            ("wait 2600000; bob east add eggs 1 #b n=0 -> id_expired", None),
            ("wait 61; bob east add eggs 1 #c n=0 -> id_expired", Some(ErrorsJustified)),
        ],
    );
}

#[test]
fn an_edit_is_behind_only_for_its_after_or_an_old_id() {
    judge(
        "ann west add milk 5 #x -> ok",
        &[
            ("ann east remove milk #r token=none after=x -> behind", None),
            ("ann west remove milk #r token=none after=x -> behind", Some(ErrorsJustified)),
            ("ann east remove milk #r -> behind", Some(ErrorsJustified)),
            ("ann east add milk 5 #x token=none -> behind", Some(ErrorsJustified)),
            ("wait 61; ann east add milk 5 #x token=none -> behind", None),
            ("wait 61; healthy; ann east add milk 5 #x token=none -> behind", Some(ErrorsJustified)),
            ("ann west add tea 1 #y -> overloaded; ann west remove tea #r after=y -> ok", Some(WellFormed)),
            ("cut west; ann west add tea 1 #y -> ?; ann east remove tea #r after=y -> ok", Some(WellFormed)),
            ("ann west add tea 1 #y -> overloaded; wait 61; ann west remove tea #r after=y -> ok", None),
        ],
    );
}

#[test]
fn an_item_is_in_doubt_only_if_a_full_token_covers_a_copy_that_the_replica_may_lack() {
    let beginning = |again: &str, filler: &str| {
        let fillers = format!("{filler} east add eggs 1 -> ok\n").repeat(9);
        format!(
            "ann west add milk 1 #1 -> ?\nann east add milk 1 #{again} -> ok\n{fillers}ann west remove milk -> ok"
        )
    };
    let refused = |call| (call, Some(ErrorsJustified));
    judge(
        &beginning("1", "ann"),
        &[
            ("bob west claim milk -> behind", None),
            ("bob west claim eggs -> behind", None),
            refused("bob west claim eggs brief -> behind"),
        ],
    );
    judge(&beginning("2", "ann"), &[refused("bob west claim milk -> behind")]);
    judge(&beginning("1", "cat"), &[refused("bob west claim milk -> behind")]);
    judge(&"ann west add milk 1 -> ok\n".repeat(70), &[refused("bob west read -> behind")]);
}
