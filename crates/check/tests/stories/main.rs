//! For each promise, short histories that keep it and break it.

mod disks;
mod edits;
mod erasing;
mod fields;
mod library;
mod ordered;
mod quantities;
mod refusals;
mod repeats;
mod script;

use trellis_check::{Promise, Waits, check};

/// Tries each ending after the same beginning. `None` is a history that must pass.
#[track_caller]
fn judge(beginning: &str, endings: &[(&str, Option<Promise>)]) {
    for (ending, broken) in endings {
        let script = format!("{beginning}\n{}", ending.replace(';', "\n"));
        let report = check(&script::history(&script));
        assert_eq!(report.broken(), Vec::from_iter(*broken), "\n{script}\n{report}");
    }
}

#[test]
fn a_violation_is_shown_by_the_few_attempts_that_prove_it() {
    let noise = "cat north add eggs 1 -> ok\n".repeat(50);
    let script = format!("ann west add milk 5 -> ok\n{noise}bob east claim milk -> absent\n{noise}");
    let report = check(&script::history(&script));
    let calls: Vec<_> = report.violations[0].proof.iter().map(|attempt| attempt.call.name()).collect();
    assert_eq!(calls, ["add", "claim"]);
    assert!(report.to_string().contains("milk is absent"), "{report}");
}

#[test]
fn a_proof_names_long_tokens_and_spells_them_out_last() {
    let mut report = check(&script::history("ann west add milk 5 -> ok\nann east claim milk -> absent"));
    let (violation, given, other) = (&mut report.violations[0], "g".repeat(900), "o".repeat(900));
    violation.proof[0].answer = trellis_check::history::Answer::Edited { token: given.as_str().into() };
    violation.proof[1].token = format!("{other},{given},short").into();
    let text = violation.to_string();
    let proof = text.strip_suffix(&format!("  T1 = {given}\n  T2 = {other}\n")).expect(&text);
    assert!(proof.contains(r#"{"token":"T1"}"#) && proof.contains(" token=T2,T1,short\n"), "{proof}");
}

#[test]
fn uncertain_clocks_excuse_real_time_but_not_tokens() {
    for (claimant, passes) in [("bob", true), ("ann", false)] {
        let mut history =
            script::history(&format!("ann west add milk 5 -> ok\n{claimant} east claim milk -> absent"));
        history.setup.clock_uncertainty_us = 1000;
        assert_eq!(check(&history).is_clean(), passes);
    }
}

#[test]
fn skewed_node_clocks_excuse_the_order_of_stamps_across_lists() {
    let mut history = script::history(
        "ann west claim a -> absent stamp=b\nbob west claim a list=work -> absent @1 stamp=a",
    );
    assert_eq!(check(&history).broken(), [Promise::Stamps]);
    history.setup.node_clocks_skewed = true;
    assert!(check(&history).is_clean());
}

#[test]
fn an_inversion_is_found_however_many_operations_lie_between() {
    let mut history = script::history(&"ann west claim milk -> absent\n".repeat(1000));
    for attempt in &mut history.attempts {
        (attempt.token, attempt.sent_us, attempt.answered_us) = (Default::default(), 0, 1000);
    }
    history.setup.node_clocks_skewed = true;
    assert!(check(&history).is_clean());
    (history.attempts[3].sent_us, history.attempts[990].answered_us) = (600, 500);
    assert_eq!(check(&history).broken(), [Promise::OneOrder]);
}

#[test]
fn late_answers_are_counted_but_break_nothing() {
    let mut history =
        script::history("wait 4\nann west claim a -> no_majority\nann west claim a -> no_majority");
    let sides = [vec!["west".into()], vec!["north".into(), "east".into()]];
    history.push(trellis_check::history::Fault::Cut { sides, since_us: 0, until_us: 20_000_000 });
    history.attempts[1].answered_us += 6_000_000;
    let report = check(&history);
    assert!(report.is_clean());
    assert_eq!(report.waits, Waits { answered_too_late: 1, asked_of_a_minority: 2, not_refused_in_time: 1 });
}

#[test]
fn no_clock_excuses_an_id_that_expires_young() {
    let mut history =
        script::history("ann west claim a #x -> absent\nwait 60\nann west claim a #x -> id_expired");
    history.setup.node_clocks_skewed = true;
    assert_eq!(check(&history).broken(), [Promise::ErrorsJustified]);
}

#[test]
fn clocks_that_misled_the_nodes_excuse_an_early_expiry_only_if_the_id_never_runs() {
    let (expiry, read) = ("ann east claim a #x -> id_expired", "bob east ordered-read -> @0");
    for (before, after, broken) in [
        ("unknown", String::new(), None),
        ("absent", String::new(), Some(Promise::ErrorsJustified)),
        ("unknown", "ann west outcome #x -> absent @1".into(), Some(Promise::ErrorsJustified)),
        ("unknown", format!("{read}\nfinal -> @1"), Some(Promise::RefusedMeansNever)),
    ] {
        let mut history = script::history(&format!("ann west claim a #x -> {before}\n{expiry}\n{after}"));
        history.attempts[1].route.misled_by_clocks = true;
        assert_eq!(check(&history).broken(), Vec::from_iter(broken), "{before}, {after}");
    }
}
