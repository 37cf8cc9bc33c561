//! The checker passes whatever a correct store does, and catches each mistake planted in it.

mod model;

use std::collections::BTreeMap;

use model::{Mistake, Run};
use trellis_check::history::History;
use trellis_check::{Promise, Report, check, check_files};

fn assert_clean(seeds: u64, run: impl Fn(Run) -> Run) -> Report {
    let mut total = Report::default();
    for seed in 0..seeds {
        let report = check(&run(Run::small(seed)).history());
        assert!(report.is_clean(), "seed {seed}:\n{report}");
        total.merge(report);
    }
    total
}

#[test]
fn a_correct_store_passes_and_the_workload_leaves_little_doubt() {
    let total = assert_clean(1000, |run| run);
    assert_eq!(total.promises.values().filter(|tally| tally.checked > 0).count(), 20, "{total}");
    assert!(total.coverage.quantities_exact > 100 * total.coverage.quantities_ambiguous, "{total}");
    assert_eq!(total.coverage.untraced_tokens + total.coverage.lists_without_final_reads, 0);
}

#[test]
fn small_amounts_raise_no_false_alarm() {
    assert_clean(1000, |run| Run { small_amounts: true, ..run });
}

#[test]
fn lost_disks_raise_no_false_alarm() {
    assert_clean(1000, |run| Run { loses_disks: true, small_amounts: run.seed % 2 == 0, ..run });
}

#[test]
fn uncertain_clocks_raise_no_false_alarm() {
    assert_clean(500, |run| Run { clock_spread_us: 10_000, loses_disks: true, ..run });
}

#[test]
fn a_hot_list_passes() {
    assert_clean(1, |run| Run { lists: 1, sessions: 30, attempts: 20_000, ..run });
}

#[test]
fn each_planted_mistake_breaks_its_promise() {
    const SEEDS: u64 = 60;
    let expected = [
        (Mistake::AnswerBeforeSync, Promise::EditsSurvive),
        (Mistake::SkipGather, Promise::ClaimsSeeSynced),
        (Mistake::ReadIgnoresToken, Promise::ReadsCoverToken),
        (Mistake::ReadIgnoresPosition, Promise::ReadsAfterResults),
        (Mistake::ClaimIgnoresToken, Promise::ClaimsSeeSession),
        (Mistake::StepForgetsAgreed, Promise::ClaimsSeeEarlier),
        (Mistake::ForgetOrderedId, Promise::ExactlyOnce),
        (Mistake::ForgetEditId, Promise::EditsCountOnce),
        (Mistake::RunRefusedClaim, Promise::RefusedMeansNever),
        (Mistake::KeepRefusedEdit, Promise::RefusedMeansNever),
        (Mistake::EditEndsClaim, Promise::OneWinner),
        (Mistake::RecomputeOutcome, Promise::OutcomesNeverChange),
        (Mistake::ReceiptLeavesItems, Promise::EditsCountOnce),
        (Mistake::RemoveIgnoresSession, Promise::RemovalsHold),
        (Mistake::RemoveTakesLaterEdits, Promise::EditsSurvive),
        (Mistake::RemoveTakesUnseenEdits, Promise::EditsSurvive),
        (Mistake::MinorityOrders, Promise::MinorityRefuses),
        (Mistake::NeverCatchUp, Promise::ReplicasConverge),
        (Mistake::LocalOrderedRead, Promise::OneOrder),
        (Mistake::StampByCounter, Promise::Stamps),
        (Mistake::IncreaseStartsAfresh, Promise::EditsSurvive),
        (Mistake::DecreaseOutlivesItem, Promise::EditsSurvive),
        (Mistake::DecreasesSwallowIncrease, Promise::EditsSurvive),
        (Mistake::CopyOutlivesEdit, Promise::EditsCountOnce),
        (Mistake::OnlySeenTakesAll, Promise::EditsSurvive),
        (Mistake::RemoveIgnoresAfter, Promise::RemovalsHold),
        (Mistake::NeverBehind, Promise::WellFormed),
        (Mistake::NeverStale, Promise::RemovalsHold),
        (Mistake::StaleWheneverTokenLags, Promise::ErrorsJustified),
        (Mistake::EditIdExpiresAtOnce, Promise::ErrorsJustified),
        (Mistake::BatchArrivesInParts, Promise::EditsSurvive),
        (Mistake::CheckoutTakesListFields, Promise::EditsSurvive),
        (Mistake::ResendForgetsWhatWasRead, Promise::ReadsCoverToken),
        (Mistake::RepeatHeardAll, Promise::ClaimsSeeSynced),
        (Mistake::CheckoutIgnoresExpect, Promise::OneWinner),
        (Mistake::FailedClaimKeepsSome, Promise::OutcomesNeverChange),
        (Mistake::ReceiptNamesAnother, Promise::OutcomesNeverChange),
        (Mistake::OnlyLastReceiptIsKept, Promise::ErrorsJustified),
        (Mistake::TokenTooOldAtOnce, Promise::ErrorsJustified),
        (Mistake::MinoritySaysNotFound, Promise::MinorityRefuses),
    ];
    for (mistake, promise) in expected {
        let (mut caught, mut broken) = (0, BTreeMap::<_, u32>::new());
        for seed in 0..SEEDS {
            let report = check(&Run { mistake: Some(mistake), ..Run::small(seed) }.history());
            caught += u32::from(!report.is_clean());
            report.broken().into_iter().for_each(|promise| *broken.entry(promise).or_default() += 1);
            assert!(report.violations.iter().all(|violation| (1..=20).contains(&violation.proof.len())));
        }
        println!("{mistake:?}: caught in {caught} of {SEEDS} runs, as {broken:?}");
        assert!(broken.contains_key(&promise), "{mistake:?} broke only {broken:?}");
    }
}

#[test]
fn files_are_judged_as_memory_is() {
    let folder = tempfile::tempdir().unwrap();
    let run = Run { lists: 300, loses_disks: true, mistake: Some(Mistake::StampByCounter), ..Run::small(1) };
    let whole = run.history();
    let (plain, packed) = (folder.path().join("a.jsonl"), folder.path().join("b.jsonl.zst"));
    let half = |odd| whole.attempts.iter().filter(|it| it.route.session % 2 == odd).cloned().collect();
    let second = History { attempts: half(1), ..whole.clone() };
    History { attempts: half(0), ..History::default() }.save(&plain).unwrap();
    second.save(&packed).unwrap();
    assert_eq!(History::load(&packed).unwrap(), second);

    let (from_files, from_memory) = (check_files(&[plain, packed], folder.path()).unwrap(), check(&whole));
    assert_eq!(from_files.broken(), [Promise::Stamps]);
    assert_eq!((from_files.attempts, from_files.lists), (from_memory.attempts, 300));
    assert_eq!((from_files.faults, from_files.coverage), (from_memory.faults, from_memory.coverage));
    assert_eq!(from_files.promises, from_memory.promises);
}

#[test]
fn a_damaged_file_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("torn.jsonl");
    std::fs::write(&file, "{\"attempt\":{\"list\":\"home\"}}\n").unwrap();
    let error = check_files(&[file], folder.path()).unwrap_err();
    assert!(format!("{error:#}").contains("not a record"), "{error:#}");
}
