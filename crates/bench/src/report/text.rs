//! The figures for a person: a line each second, and a table at the end.

use std::fmt::{self, Display, Write};

use super::summary::{Figures, Generator};
use super::waits::ENDLESS_MS;
use super::{Op, Second, Summary};

pub const LIVE_HEADING: &str = "second   edits/s   p50 ms   p99 ms   reads/s   p50 ms   p99 ms  claims/s   p50 ms   p99 ms    failed  late p99";

/// One line under [`LIVE_HEADING`], of the calls that ended in the last second.
pub fn live_line(second: i64, ended: &Second) -> String {
    let mut line = format!("{second:>6}");
    for op in [Op::Edit, Op::Read, Op::Claim] {
        let Figures { per_s, p50_ms, p99_ms, .. } = Figures::of(ended.op(op), 1);
        let _ = write!(line, " {per_s:>9.0} {} {}", Ms(p50_ms), Ms(p99_ms));
    }
    let failed: u64 = ended.ops.iter().map(|waits| waits.failed).sum();
    let _ = write!(line, " {failed:>9}  {}", Ms(ended.lateness.quantile_ms(0.99)));
    for (name, waits) in &ended.groups {
        let _ = write!(
            line,
            "  {name} {}/s, p99 {}",
            waits.answered(),
            Ms(waits.quantile_ms(0.99)).to_string().trim()
        );
    }
    line
}

struct Ms(f64);

impl Display for Ms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 >= ENDLESS_MS { write!(f, " endless") } else { write!(f, "{:>8.1}", self.0) }
    }
}

impl Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, scale, seed, duration_s, generator, checked, .. } = self;
        writeln!(f, "\n{scenario} at scale {scale}, seed {seed}, {duration_s} s")?;
        if self.share_of_traffic < 1.0 {
            writeln!(
                f,
                "This is only {:.1}% of its traffic; merge all parts for the whole.",
                self.share_of_traffic * 100.0
            )?;
        }
        writeln!(f, "\n                  per s    failed   p50 ms   p99 ms p99.9 ms  worst 10 s p99")?;
        let row = |name: &str, Figures { per_s, failed, p50_ms, p99_ms }: &Figures| {
            format!("{name:<12} {per_s:>10.0} {failed:>9} {} {}", Ms(*p50_ms), Ms(*p99_ms))
        };
        for (op, summary) in &self.ops {
            let start = row(&format!("{op:?}").to_lowercase(), &summary.figures);
            writeln!(f, "{start} {}        {}", Ms(summary.p999_ms), Ms(summary.worst_10s_p99_ms))?;
            for (region, figures) in self.claims_by_region.iter().filter(|_| *op == Op::Claim) {
                writeln!(f, "{}", row(&format!("  {region}"), figures))?;
            }
        }
        let (won, unheard) = (self.claims_won_share * 100.0, self.claims_unheard_share * 100.0);
        writeln!(f, "\nclaims       {won:.1}% won, {unheard:.2}% left a region unheard")?;
        let visible =
            [self.visible_p50_ms, self.visible_p99_ms].map(|ms| Ms(ms).to_string().trim().to_owned());
        writeln!(f, "visible      in every region after {} ms at p50, {} ms at p99", visible[0], visible[1])?;
        if let (Some(per_op), Some(cores), Some(bytes)) =
            (self.server_cpu_us_per_op, self.server_cores, self.wan_bytes_per_s)
        {
            let megabytes = bytes / 1e6;
            writeln!(
                f,
                "servers      {per_op:.1} µs of CPU an operation, {cores:.2} cores, {megabytes:.2} MB/s between regions"
            )?;
        }
        if let Some(count) = self.origin.cores_per_node {
            writeln!(f, "placement    each node had {count} of this machine's cores to itself")?;
        }
        for (failures, which) in [
            (&self.demanded_failures, "that the faults demand"),
            (&self.other_failures, "with no such excuse"),
        ] {
            let counts: Vec<_> = failures.iter().map(|(code, count)| format!("{count} {code}")).collect();
            if !counts.is_empty() {
                writeln!(f, "failures     {} {which}, the warm-up included", counts.join(", "))?;
            }
        }
        if self.stranded_calls > 0 {
            writeln!(f, "rescues      {} of {} stranded calls", self.rescued_calls, self.stranded_calls)?;
        }
        let (late, busiest) = (generator.late_p99_ms, generator.busiest_thread * 100.0);
        writeln!(
            f,
            "generator    calls left {late:.1} ms late at p99; its busiest thread used {busiest:.0}% of a core"
        )?;
        let Generator { cpu_us_per_call, threads, connections, calls_per_message, .. } = generator;
        writeln!(
            f,
            "             {cpu_us_per_call:.1} µs a call on {threads} threads, {connections} connections, {calls_per_message:.1} calls in a message"
        )?;
        if generator.was_the_limit {
            writeln!(f, "             THE GENERATOR WAS A LIMIT, and its delays are in the waits above.")?;
            writeln!(f, "             Give it more --threads, idle cores, or machines of its own.")?;
        }
        let (exact, races, lists) =
            (checked.exact_share * 100.0, checked.races, checked.lists_at_all_replicas);
        writeln!(
            f,
            "checked      every answer ({exact:.1}% of items exactly), {races} races, {lists} lists at all replicas"
        )?;
        if let Some(history) = &self.history {
            writeln!(f, "history      {} attempts on {} lists", history["attempts"], history["lists"])?;
        }
        let width = self.stretches.iter().map(|it| it.fault.len()).fold(22, usize::max);
        if !self.stretches.is_empty() {
            writeln!(
                f,
                "\n{:<width$}  worst 10 s  from 3 s on   elsewhere     visible   unheard    failed  unreachable",
                "claims after"
            )?;
        }
        for it in &self.stretches {
            let waits = [it.worst_10s_p99_ms, it.settled_p99_ms, it.others_p99_ms, it.visible_p99_ms]
                .map(|ms| format!("    {}", Ms(ms)));
            writeln!(
                f,
                "{:<width$}{} {:>9} {:>9} {:>12}",
                it.fault,
                waits.concat(),
                it.unheard,
                it.failed,
                it.session_unreachable
            )?;
        }
        writeln!(f)?;
        self.figures.iter().try_for_each(|(name, value)| writeln!(f, "{name:<42} {value:>12.2}"))?;
        if self.collection_stalled {
            writeln!(
                f,
                "\nGARBAGE COLLECTION HAS STALLED: the remembered bytes kept rising, so this load cannot last."
            )?;
        }
        write!(f, "\nviolations   {}", self.violations)?;
        self.violation_examples.iter().try_for_each(|example| write!(f, "\n  {example}"))
    }
}
