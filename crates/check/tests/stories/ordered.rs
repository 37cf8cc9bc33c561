use trellis_check::Promise::*;

use crate::judge;

const MILK: &str = "ann west add milk 5 -> ok";

#[test]
fn rivals_have_exactly_one_winner() {
    judge(
        MILK,
        &[
            ("ann west claim milk -> won 5; & bob east claim milk -> lost ann", None),
            ("ann west claim milk -> lost bob @2; & bob east claim milk -> won 5 @1", None),
            ("ann west claim milk -> won 5; & bob east claim milk -> won 5", Some(OneWinner)),
            ("ann west claim milk -> lost bob; & bob east claim milk -> lost bob", Some(OneWinner)),
            ("bob west claim milk -> absent", Some(ClaimsSeeSynced)),
        ],
    );
}

#[test]
fn only_a_release_or_a_checkout_ends_a_claim() {
    judge(
        &format!("{MILK}\nann west claim milk -> won 5"),
        &[
            ("bob east remove milk -> ok; bob east add milk 1 -> ok; bob east claim milk -> lost ann", None),
            (
                "bob east remove milk -> ok; bob east add milk 1 -> ok; bob east claim milk -> won 1",
                Some(OneWinner),
            ),
            ("ann west release milk -> released; bob east claim milk -> won 5", None),
            ("ann west release milk -> not_held", Some(OneWinner)),
            ("bob east release milk -> released", Some(OneWinner)),
            ("bob east checkout 0 -> won milk=5 milk:ann; bob east claim milk -> absent", None),
            ("bob east checkout 0 -> won milk=5", Some(OutcomesNeverChange)),
            ("bob east read -> milk=5 milk:bob", Some(OutcomesNeverChange)),
        ],
    );
}

#[test]
fn one_checkout_wins_each_round() {
    judge(
        "ann west checkout 0 -> won",
        &[
            ("& bob east checkout 0 -> lost", None),
            ("bob east checkout 1 -> won", None),
            ("& bob east checkout 0 -> won", Some(OneWinner)),
            ("& bob east checkout 0 -> won round=0", Some(OneWinner)),
            ("bob east checkout 1 -> lost", Some(OneWinner)),
        ],
    );
}

#[test]
fn the_order_is_one_and_respects_real_time() {
    judge(
        "",
        &[
            ("ann west claim a -> absent @1; & bob east claim a -> absent @1", Some(OneOrder)),
            ("ann west claim a -> absent; bob east read -> @0", None),
            ("ann west claim a -> absent; & bob east ordered-read -> @0", None),
            ("ann west claim a -> absent; bob east ordered-read -> @0", Some(OneOrder)),
            ("cat west claim a -> ?; ann west read -> @1; bob east claim a -> absent @1", Some(OneOrder)),
        ],
    );
}

#[test]
fn a_repeated_operation_runs_once_and_keeps_its_outcome() {
    judge(
        &format!("{MILK}\nann west claim milk #x -> won 5"),
        &[
            (
                "ann west add milk 1 -> ok; ann east claim milk #x -> won 5 @1; ann north outcome #x -> won 5 @1",
                None,
            ),
            ("ann east claim milk #x -> lost ann @2", Some(ExactlyOnce)),
            ("ann west add milk 1 -> ok; ann east claim milk #x -> won 6 @1", Some(OutcomesNeverChange)),
            ("ann east claim eggs #x -> won 5 @1", Some(ExactlyOnce)),
            ("ann east claim eggs #x -> id_reused", None),
            ("ann east claim milk #x -> id_reused", Some(ErrorsJustified)),
            ("ann east claim milk #x -> id_expired", Some(ErrorsJustified)),
            ("wait 3600; ann east claim milk #x -> id_expired", None),
            ("& bob east outcome #x -> not_found", None),
            ("bob east outcome #y -> not_found", None),
            ("bob east outcome #x -> not_found", Some(ErrorsJustified)),
            ("wait 3590; ann east claim milk #x -> id_expired", Some(ErrorsJustified)),
            ("ann east outcome #x -> not_found", Some(ErrorsJustified)),
            ("final -> milk=5 @0", Some(OutcomesNeverChange)),
        ],
    );
}

#[test]
fn an_unknown_operation_may_take_effect_once_and_a_refused_one_never() {
    judge(
        MILK,
        &[
            ("ann west claim milk -> unknown; bob east claim milk -> won 5", None),
            ("ann west claim milk -> unknown; bob east claim milk -> lost ann @2", None),
            (
                "ann west claim milk -> ?; bob east claim eggs -> absent; wait 60; final -> milk=5 milk:ann @2",
                None,
            ),
            ("ann west claim milk -> unknown; bob east claim milk -> lost cat @2", Some(OneWinner)),
            ("ann west claim milk -> unknown; bob east claim milk -> lost ann @3", Some(ExactlyOnce)),
            ("ann west claim eggs -> no_majority; bob east claim milk -> won 5 @2", Some(RefusedMeansNever)),
            (
                "ann west claim milk #x -> unknown; ann east claim milk #x -> no_majority; ann west outcome #x -> won 5",
                None,
            ),
            ("ann west checkout 0 -> ?; bob east claim milk -> absent @2 round=1; final -> round=1", None),
            ("ann west checkout 0 -> ?; bob east claim milk -> absent @1", Some(ClaimsSeeSynced)),
        ],
    );
}

#[test]
fn a_claim_sees_what_its_sync_level_says() {
    judge(
        MILK,
        &[
            ("bob east claim milk -> absent", Some(ClaimsSeeSynced)),
            ("bob east claim milk sync=all -> absent", Some(ClaimsSeeSynced)),
            ("bob east claim milk -> absent unheard=north", Some(ClaimsSeeSynced)),
            ("bob east ordered-read ->", Some(ClaimsSeeSynced)),
            ("bob east claim milk -> absent unheard=west", None),
            ("bob east claim milk sync=session -> absent", None),
            ("& bob east claim milk sync=all -> absent", None),
            ("bob east claim milk sync=all -> won 5 unheard=north", Some(WellFormed)),
            ("ann east claim milk sync=session -> absent", Some(ClaimsSeeSession)),
            ("ann east claim milk -> absent unheard=west", Some(ClaimsSeeSession)),
            ("bob west read -> milk=5; bob east claim milk sync=session -> absent", Some(ClaimsSeeSession)),
            (
                "ann west claim eggs -> absent; bob east claim milk sync=session -> absent",
                Some(ClaimsSeeEarlier),
            ),
        ],
    );
}

#[test]
fn reads_reflect_results() {
    judge(
        &format!("{MILK}\nbob east claim milk -> won 5"),
        &[
            ("bob north read -> milk=5 milk:bob", None),
            ("cat north read -> @0", None),
            ("bob north read -> milk=5 @0", Some(ReadsAfterResults)),
            ("cat north read -> milk:bob", Some(ReadsAfterResults)),
            ("cat east read -> milk=5 milk:bob; cat north read -> milk=5 @0", Some(ReadsAfterResults)),
        ],
    );
}

#[test]
fn stamps_are_unique_and_rise() {
    judge(
        "ann west claim a -> absent stamp=b",
        &[
            ("bob east claim a -> absent stamp=c", None),
            ("& bob east claim a -> absent stamp=a", Some(Stamps)),
            ("& bob east claim a list=work -> absent @1 stamp=a", None),
            ("& bob east claim a list=work -> absent @1 stamp=b", Some(Stamps)),
        ],
    );
}

#[test]
fn a_minority_orders_nothing() {
    judge(
        "ann west claim a #x -> absent\ncut west",
        &[
            ("ann west claim a -> no_majority; bob east claim a -> absent unheard=west", None),
            ("ann west claim a #x -> absent @1", None),
            ("ann west claim a #y -> unknown; wait 2; ann west claim a #y -> absent", None),
            ("ann west claim a -> absent", Some(MinorityRefuses)),
            ("ann west ordered-read ->", Some(MinorityRefuses)),
        ],
    );
}

#[test]
fn a_majority_owns_up_to_what_it_cannot_have_heard() {
    judge(
        "bob east claim a #x -> absent\ncut west",
        &[
            ("bob east claim a -> absent unheard=west", None),
            ("bob east claim a sync=session -> absent", None),
            ("bob east claim a #x -> absent @1", None),
            ("wait 2; bob east claim a -> absent", None),
            ("bob east claim a -> absent", Some(UnheardIsTrue)),
            ("bob east claim a sync=all -> absent", Some(UnheardIsTrue)),
            ("bob east ordered-read -> unheard=north", Some(UnheardIsTrue)),
        ],
    );
}

#[test]
fn only_a_majority_can_say_that_an_id_has_not_run() {
    judge(
        "ann west claim a #x -> unknown\nwait 3600\ncut west",
        &[
            ("ann west outcome #x -> no_majority; ann east outcome #x -> not_found", None),
            ("ann east claim a #x -> id_expired", None),
            ("ann west outcome #x -> not_found", Some(MinorityRefuses)),
            ("ann west claim a #x -> id_expired", Some(MinorityRefuses)),
        ],
    );
}

#[test]
fn what_has_not_run_when_its_id_expires_never_does() {
    judge(
        "ann west claim a #x -> unknown\nwait 3600\nann east claim a #x -> id_expired",
        &[
            ("bob east claim a -> absent @2", None),
            ("bob east claim a -> absent @2; ann west outcome #x -> absent @1", None),
            ("bob east claim a -> absent @1; ann west outcome #x -> absent @2", Some(RefusedMeansNever)),
            ("bob east claim a -> absent @1; bob east claim a -> absent @3", Some(RefusedMeansNever)),
            ("bob east ordered-read -> @0; final -> @1", Some(RefusedMeansNever)),
        ],
    );
    judge(
        "ann west claim a #x -> no_majority\nwait 3600\nann east claim a #x -> id_expired",
        &[("ann west claim a #x -> absent", Some(RefusedMeansNever))],
    );
}

#[test]
fn a_healthy_cluster_has_a_majority() {
    judge(
        "healthy",
        &[
            ("ann west claim a -> unknown; ann west claim a -> overloaded", None),
            ("wait 2; ann west claim a -> no_majority", None),
            ("ann west claim a -> no_majority", Some(ErrorsJustified)),
        ],
    );
}

#[test]
fn a_repeat_is_held_to_its_own_unheard() {
    judge(
        &format!("{MILK}\nbob east claim milk #x -> absent unheard=west"),
        &[
            ("bob north claim milk #x -> absent @1 unheard=west", None),
            ("bob north claim milk #x -> absent @1", Some(ClaimsSeeSynced)),
        ],
    );
    judge(
        "bob east claim milk #x -> unknown",
        &[(&format!("{MILK}; bob north claim milk #x -> absent"), None)],
    );
}

#[test]
fn a_claim_does_not_expire_before_its_time() {
    judge(
        &format!("{MILK}\nann west claim milk for 60 -> won 5"),
        &[
            ("bob east claim milk -> lost ann", None),
            ("bob east claim milk -> won 5", Some(OneWinner)),
            ("cy west claim tea -> unknown; bob east claim milk -> won 5 @3", Some(OneWinner)),
        ],
    );
}

#[test]
fn a_claim_expires_once_in_a_position_of_its_own() {
    judge(
        &format!("{MILK}\nann west claim milk for 60 -> won 5\nwait 70"),
        &[
            ("bob east claim milk -> won 5 @3", None),
            ("bob east claim milk -> won 5 @2", Some(OneWinner)),
            ("bob east claim milk -> won 5 @4", Some(ExactlyOnce)),
            ("final -> milk=5 @2", None),
            ("final -> milk=5 milk:ann", Some(OneWinner)),
            ("ann west claim milk -> won 5 @3; final -> milk=5 milk:ann", None),
        ],
    );
}

#[test]
fn only_the_holder_keeps_a_claim_and_it_then_ends_as_the_keep_said() {
    judge(
        &format!("{MILK}\nann west claim milk for 60 -> won 5"),
        &[
            ("bob east keep milk -> not_held", None),
            ("bob east keep milk -> kept", Some(OneWinner)),
            ("ann west keep milk -> not_held", Some(OneWinner)),
            ("ann west keep milk -> kept; wait 70; final -> milk=5 milk:ann", None),
            (
                "ann west keep milk -> kept; cy west claim tea -> ?; wait 70; final -> milk=5 @3",
                Some(OutcomesNeverChange),
            ),
            (
                "ann west keep milk for 600 -> kept; cy west claim tea -> ?; wait 70; bob east claim milk -> won 5 @4",
                Some(OneWinner),
            ),
            ("ann west keep milk for 1 -> kept; wait 9; bob east claim milk -> won 5 @4", None),
            ("ann west keep milk for 1 -> kept; wait 9; final -> milk=5 milk:ann", Some(OneWinner)),
            ("ann west keep milk -> unknown; wait 70; final -> milk=5 milk:ann @2", None),
        ],
    );
}

#[test]
fn a_checkout_is_changed_just_when_it_expects_other_items() {
    judge(
        MILK,
        &[
            ("ann west checkout 0 expect milk 5 -> won milk=5", None),
            ("ann west checkout 0 expect milk 4 -> won milk=5", Some(OneWinner)),
            ("ann west checkout 0 expect milk 4 -> changed milk=5", None),
            ("ann west checkout 0 expect milk 5 -> changed milk=5", Some(OneWinner)),
            ("ann west checkout 1 expect milk 4 -> changed milk=5", Some(OneWinner)),
            ("ann west checkout 0 -> changed milk=5", Some(WellFormed)),
        ],
    );
}
