//! The figures of a run, as `--json` prints them. All leave out the warm-up, unless they say otherwise.

use std::collections::BTreeMap;

use serde::Serialize;

use super::figures::{self, Named, Stretch};
use super::{Loaded, Measured, Op, Origin, Second, Waits};
use crate::faults::TimedFault;
use crate::traffic::judge_races;

const WINDOW_S: u32 = 10;
/// The timer's own grain makes calls up to 2 ms late.
const TOO_LATE_MS: f64 = 5.0;
const TOO_BUSY: f64 = 0.9;

#[derive(Serialize)]
pub struct Summary {
    pub scenario: String,
    pub scale: f64,
    pub seed: u64,
    pub duration_s: u32,
    pub origin: Origin,
    /// Below 1 if parts of the run are missing from this report.
    pub share_of_traffic: f64,
    /// The warm-up included.
    pub violations: u64,
    pub violation_examples: Vec<String>,
    /// The remembered bytes kept rising in a long run without faults. No answer was wrong, but the run fails.
    pub collection_stalled: bool,
    /// Absent unless all nodes were measured and all traffic was counted.
    pub server_cpu_us_per_op: Option<f64>,
    pub server_cores: Option<f64>,
    pub wan_bytes_per_s: Option<f64>,
    pub visible_p50_ms: f64,
    pub visible_p99_ms: f64,
    /// The scenario's own.
    #[serde(flatten)]
    pub figures: Named,
    pub ops: BTreeMap<Op, OpSummary>,
    pub claims_by_region: BTreeMap<String, Figures>,
    pub claims_won_share: f64,
    pub claims_unheard_share: f64,
    /// Failures by their code, the warm-up included.
    pub errors: BTreeMap<String, u64>,
    /// The same in two parts: those that the promises demand, given the faults, and the rest.
    pub demanded_failures: BTreeMap<String, u64>,
    pub other_failures: BTreeMap<String, u64>,
    /// Calls that got `session_unreachable`, and those of them that were answered after a rescue.
    pub stranded_calls: u64,
    pub rescued_calls: u64,
    pub repeated_calls: u64,
    pub checked: Checked,
    pub generator: Generator,
    pub loaded: Option<Loaded>,
    pub faults: Vec<TimedFault>,
    pub stretches: Vec<Stretch>,
    pub history: Option<serde_json::Value>,
    pub timeline: Vec<Moment>,
}

#[derive(Serialize)]
pub struct Figures {
    /// Answers each second.
    pub per_s: f64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

#[derive(Serialize)]
pub struct OpSummary {
    #[serde(flatten)]
    pub figures: Figures,
    pub p999_ms: f64,
    pub worst_10s_p99_ms: f64,
}

#[derive(Serialize)]
pub struct Checked {
    /// Of the items that answers could have been held to, those whose exact quantity was demanded.
    pub exact_share: f64,
    pub races: u64,
    pub lists_at_all_replicas: u64,
}

#[derive(Serialize)]
pub struct Generator {
    /// Calls left late or a thread was saturated, so the waits overstate the store's.
    pub was_the_limit: bool,
    pub late_p99_ms: f64,
    pub busiest_thread: f64,
    pub cores: f64,
    pub cpu_us_per_call: f64,
    pub threads: usize,
    /// Those that carried the shoppers' calls, to all nodes together.
    pub connections: u32,
    pub calls_per_message: f64,
}

#[derive(Serialize)]
pub struct Moment {
    /// Negative during the warm-up.
    pub second: i64,
    pub ops: BTreeMap<Op, Figures>,
    /// The calls of the scenario's cast.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<String, Figures>,
    /// Like `ops.claim`, but without the demanded refusals with `session_unreachable` and, in a backlog, the cut-off region.
    pub claims_in_reach: Figures,
    pub most_memory_mib: u64,
    pub edits_behind: u64,
    pub remembered_bytes: u64,
    pub items_per_read: f64,
    pub late_p99_ms: f64,
    pub generator_cores: f64,
}

impl Figures {
    pub(super) fn of(waits: &Waits, seconds: u32) -> Self {
        let per_s = ratio(waits.answered(), seconds.into());
        Self { per_s, failed: waits.failed, p50_ms: waits.quantile_ms(0.5), p99_ms: waits.quantile_ms(0.99) }
    }
}

impl Summary {
    pub fn of(measured: Measured) -> Self {
        let (figures, stretches) = (figures::of(&measured), figures::stretches(&measured));
        let collection_stalled = figures::has_collection_stalled(&measured);
        let Measured { run, tally, mut violations, .. } = measured;
        violations.merge(measured.findings.violations);
        let in_reach = run.outage.map_or(u8::MAX, |outage| !(1 << outage.region));
        let races = judge_races(&measured.races, &mut violations);
        let has_all_parts = measured.share > 0.999;
        measured.receipts.judge(has_all_parts, &mut violations);
        let (first, seconds) = (run.warm_up_s, run.duration_s);
        let total = tally.sum_from(first);
        let summarise = |op: Op| {
            let window = |start| {
                Waits::sum(tally.seconds.range(start..start + WINDOW_S).map(|(_, second)| second.op(op)))
            };
            let windows = (first..=first + seconds.saturating_sub(WINDOW_S)).map(window);
            let worst_10s_p99_ms = windows.map(|waits| waits.quantile_ms(0.99)).fold(0.0, f64::max);
            let waits = total.op(op);
            (
                op,
                OpSummary {
                    figures: Figures::of(waits, seconds),
                    p999_ms: waits.quantile_ms(0.999),
                    worst_10s_p99_ms,
                },
            )
        };
        let by_region = (0..).zip(&run.regions).filter_map(|(region, name)| {
            Some((name.clone(), Figures::of(total.claims.get(&region)?, seconds)))
        });
        let answered: u64 = total.ops.iter().map(Waits::answered).sum();
        let spent = measured.spent.filter(|_| has_all_parts && answered > 0);
        let claims = total.op(Op::Claim).answered();
        let late_p99_ms = total.lateness.quantile_ms(0.99);
        let busiest_thread = measured.threads_busy.iter().copied().fold(0.0, f64::max);
        Self {
            scale: run.scale,
            seed: run.seed,
            duration_s: seconds,
            share_of_traffic: (measured.share * 1e6).round() / 1e6,
            violations: violations.count,
            violation_examples: violations.examples,
            collection_stalled,
            server_cpu_us_per_op: spent.map(|spent| spent.cpu_seconds * 1e6 / answered as f64),
            server_cores: spent.map(|spent| spent.cpu_seconds / f64::from(seconds)),
            wan_bytes_per_s: spent.map(|spent| spent.wan_bytes / f64::from(seconds)),
            visible_p50_ms: measured.visible.quantile_ms(0.5),
            visible_p99_ms: measured.visible.quantile_ms(0.99),
            ops: Op::ALL.map(summarise).into(),
            claims_by_region: by_region.collect(),
            claims_won_share: ratio(total.claims_won, claims),
            claims_unheard_share: ratio(total.claims_with_unheard, claims),
            other_failures: (tally.errors.iter())
                .map(|(code, count)| (code.clone(), count - tally.demanded.get(code).unwrap_or(&0)))
                .filter(|(_, count)| *count > 0)
                .collect(),
            demanded_failures: tally.demanded,
            stranded_calls: total.rescues,
            rescued_calls: total.rescued,
            repeated_calls: total.repeated,
            checked: Checked {
                exact_share: ratio(measured.items_exact, measured.items_due),
                races,
                lists_at_all_replicas: measured.lists_compared,
            },
            generator: Generator {
                was_the_limit: late_p99_ms > TOO_LATE_MS || busiest_thread > TOO_BUSY,
                late_p99_ms,
                busiest_thread,
                cores: measured.threads_busy.iter().sum(),
                cpu_us_per_call: total.generator_cpu_seconds * 1e6 / total.calls_sent.max(1) as f64,
                threads: measured.threads_busy.len(),
                connections: measured.connections,
                calls_per_message: ratio(total.calls_sent, total.messages),
            },
            loaded: measured.loaded,
            faults: measured.faults,
            figures,
            stretches,
            history: measured.history,
            origin: measured.origin,
            timeline: tally
                .seconds
                .iter()
                .map(|(at, second)| moment(i64::from(*at) - i64::from(first), second, in_reach))
                .collect(),
            errors: tally.errors,
            scenario: run.scenario,
        }
    }
}

fn moment(at: i64, second: &Second, in_reach: u8) -> Moment {
    Moment {
        second: at,
        ops: Op::ALL.map(|op| (op, Figures::of(second.op(op), 1))).into(),
        groups: second.groups.iter().map(|(name, waits)| (name.clone(), Figures::of(waits, 1))).collect(),
        claims_in_reach: Figures::of(&second.claims_in(in_reach), 1),
        most_memory_mib: second.most_memory >> 20,
        edits_behind: second.edits_behind,
        remembered_bytes: second.remembered_bytes,
        items_per_read: ratio(second.items_read, second.op(Op::Read).answered()),
        late_p99_ms: second.lateness.quantile_ms(0.99),
        generator_cores: second.generator_cpu_seconds,
    }
}

fn ratio(count: u64, of: u64) -> f64 {
    count as f64 / of.max(1) as f64
}

#[test]
fn joined_parts_show_a_bad_stretch_that_the_whole_run_hides() {
    use std::time::Duration;

    let part = |name: &str, stalls: bool| {
        let run = super::Identity { warm_up_s: 5, duration_s: 300, ..Default::default() };
        let mut part = Measured { run, parts: [name.into()].into(), share: 0.5, ..Default::default() };
        for second in 0..305 {
            let wait = if second < 5 || (stalls && second == 100) { 900 } else { 100 };
            part.tally.second(Duration::from_secs(second)).ops[Op::Claim as usize]
                .record(Duration::from_millis(wait));
        }
        part
    };
    let mut joined = part("1/2", false);
    assert!(joined.clone().merge(part("1/2", false)).is_err());
    joined.merge(part("2/2", true)).unwrap();
    let json = serde_json::to_value(Summary::of(joined)).unwrap();
    let claim = |figure: &str| json["ops"]["claim"][figure].as_f64().unwrap();
    assert_eq!(claim("per_s"), 2.0);
    assert!(claim("p99_ms") < 101.0 && claim("worst_10s_p99_ms") >= 900.0);
}
