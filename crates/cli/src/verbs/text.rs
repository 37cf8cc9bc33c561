//! Answers for people: a headline that says what happened, then any items as a table.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use anstyle::{AnsiColor, Style};
use trellis_client::api::response::Answer;
use trellis_client::api::{Claim, ClaimEnd, CounterOutcome, Field, Item, ItemField, Outcome, Shown, Verdict};

use super::Verb;
use super::counter::CounterVerb;
use super::json::verdict_name;

const BOLD: Style = Style::new().bold();
const DIM: Style = Style::new().dimmed();
const GOOD: Style = AnsiColor::Green.on_default().bold();
const BEWARE: Style = AnsiColor::Yellow.on_default().bold();

pub struct Served {
    pub node: String,
    pub wait: Duration,
}

pub fn write(out: &mut impl Write, verb: &Verb, answer: &Answer, served: Option<Served>) -> io::Result<()> {
    let served = served.map_or(String::new(), |Served { node, wait }| {
        format!("  {DIM}({node}, {:.1} ms){DIM:#}", wait.as_secs_f64() * 1e3)
    });
    match answer {
        Answer::Edited(edited) => {
            let copies = match edited.copies {
                None => String::new(),
                Some(1) => format!(", {BEWARE}so far in one region only{BEWARE:#}"),
                Some(copies) => format!(", in {copies} regions"),
            };
            writeln!(out, "{}{copies}{served}", edit_summary(verb))
        }
        Answer::Shown(shown) => {
            write_list(out, &verb.on().name, shown, &served)?;
            if matches!(verb, Verb::Watch { .. }) { writeln!(out) } else { Ok(()) }
        }
        Answer::Decided(decided) => {
            decided.outcome.iter().try_for_each(|outcome| write_outcome(out, verb, outcome, &served))?;
            write_unheard(out, &decided.unheard)?;
            writeln!(out, "  {DIM}id {}{DIM:#}", decided.id)
        }
        Answer::Recorded(recorded) => {
            recorded.outcome.iter().try_for_each(|outcome| write_outcome(out, verb, outcome, &served))?;
            recorded
                .shopper
                .iter()
                .try_for_each(|it| writeln!(out, "  {DIM}checked out by{DIM:#} {}", printable(it)))
        }
        Answer::CounterShown(shown) => {
            let (name, counter) = (printable(&verb.on().name), shown.counter.unwrap_or_default());
            writeln!(out, "{BOLD}{name}{BOLD:#}: {}, position {}{served}", counter.value, counter.position)?;
            write_doubts(out, shown.unverified, &shown.unheard)
        }
        Answer::CounterDecided(decided) => {
            decided.outcome.iter().try_for_each(|outcome| write_taking(out, outcome, &served))?;
            write_unheard(out, &decided.unheard)?;
            writeln!(out, "  {DIM}id {}{DIM:#}", decided.id)
        }
        Answer::CounterRecorded(recorded) => {
            recorded.outcome.iter().try_for_each(|outcome| write_taking(out, outcome, &served))
        }
        Answer::Joined(joined) => writeln!(out, "{}", joined.token),
        Answer::Error(error) => writeln!(out, "{error}"),
    }
}

fn edit_summary(verb: &Verb) -> String {
    match verb {
        Verb::Add { item, quantity, .. } => format!("added {quantity} {}", printable(item)),
        Verb::Change { item, by, .. } => format!("changed {} by {by:+}", printable(item)),
        Verb::Set { item, quantity, .. } => format!("set {} to {quantity}", printable(item)),
        Verb::Remove { item, .. } => format!("removed {}", printable(item)),
        Verb::Put { field, .. } => format!("put {}", field_name(field)),
        Verb::Unset { field, .. } => format!("unset {}", field_name(field)),
        Verb::Batch { edits, .. } => format!("made a batch of {}", edits.0.len()),
        Verb::Counter(CounterVerb::Add { amount, .. }) => format!("added {amount}"),
        _ => "done".to_owned(),
    }
}

fn field_name(super::Field { field, item }: &super::Field) -> String {
    format!("{} of {}", printable(field), item.as_deref().map_or("the list".into(), printable))
}

pub fn write_list(out: &mut impl Write, name: &str, shown: &Shown, served: &str) -> io::Result<()> {
    let Some(list) = &shown.list else { return Ok(()) };
    let name = printable(name);
    writeln!(out, "{BOLD}{name}{BOLD:#}: round {}, position {}{served}", list.round, list.position)?;
    write_table(out, &list.items, &list.claims, &list.claim_ends, &list.fields, &list.item_fields)?;
    write_doubts(out, shown.unverified, &shown.unheard)
}

fn write_doubts(out: &mut impl Write, unverified: bool, unheard: &[String]) -> io::Result<()> {
    if unverified {
        writeln!(out, "  {BEWARE}unverified:{BEWARE:#} this node has reached no peer since it restarted")?;
    }
    write_unheard(out, unheard)
}

fn write_taking(out: &mut impl Write, outcome: &CounterOutcome, served: &str) -> io::Result<()> {
    let CounterOutcome { taken, left, position, .. } = outcome;
    writeln!(out, "{GOOD}took {taken}{GOOD:#} at position {position}: {left} left{served}")
}

fn write_outcome(out: &mut impl Write, verb: &Verb, outcome: &Outcome, served: &str) -> io::Result<()> {
    let (item, shopper) = match verb {
        Verb::Claim { item, shopper, .. }
        | Verb::Keep { item, shopper, .. }
        | Verb::Release { item, shopper, .. } => (printable(item), printable(shopper)),
        _ => ("the item".to_owned(), "the shopper".to_owned()),
    };
    let (item, round) = (outcome.item.as_deref().map_or(item, printable), outcome.round);
    let (style, story) = match (outcome.verdict(), outcome.holder.as_deref().map(printable)) {
        (Verdict::Won, Some(holder)) if !outcome.quantities.is_empty() => {
            let each =
                outcome.quantities.iter().map(|it| format!("{} ({})", printable(&it.name), it.quantity));
            (GOOD, format!("{holder} holds {}", each.collect::<Vec<_>>().join(", ")))
        }
        (Verdict::Won, Some(holder)) => (GOOD, format!("{holder} holds {item} ({})", outcome.quantity())),
        (Verdict::Won, None) => (GOOD, format!("round {round} is bought")),
        (Verdict::Lost, Some(holder)) if holder.is_empty() => {
            (BEWARE, format!("an accepted loss has left it unknown who holds {item}; anybody may release it"))
        }
        (Verdict::Lost, Some(holder)) => (BEWARE, format!("{holder} already holds {item}")),
        (Verdict::Lost, None) => (BEWARE, format!("the list is in round {round}")),
        (Verdict::Absent, _) => (BEWARE, format!("{item} is not on the list")),
        (Verdict::Released, _) => (GOOD, format!("{item} is free again")),
        (Verdict::NotHeld, _) => (BEWARE, format!("{shopper} does not hold {item}")),
        (Verdict::Kept, _) => (GOOD, format!("{shopper} still holds {item}")),
        (Verdict::Changed, _) => {
            (BEWARE, "the list has other items than expected, so nothing is bought".to_owned())
        }
        (Verdict::Erased, _) => (GOOD, format!("all up to round {round} is gone")),
        (Verdict::Unspecified, _) => (BEWARE, "this program is too old to know the verdict".to_owned()),
    };
    let verdict = verdict_name(outcome.verdict()).replace('_', " ");
    writeln!(out, "{style}{verdict}{style:#} at position {}: {story}{served}", outcome.position)?;
    outcome
        .receipt
        .iter()
        .try_for_each(|it| write_table(out, &it.items, &it.claims, &[], &it.fields, &it.item_fields))
}

/// A claim outlives the removal of its item, and a field needs none, so a row may have no quantity.
fn write_table(
    out: &mut impl Write,
    items: &[Item],
    claims: &[Claim],
    claim_ends: &[ClaimEnd],
    fields: &[Field],
    item_fields: &[ItemField],
) -> io::Result<()> {
    for Field { name, text } in fields {
        writeln!(out, "  {DIM}{}:{DIM:#} {}", printable(name), printable(text))?;
    }
    let mut rows: BTreeMap<&str, (String, String)> = BTreeMap::new();
    for claim in claims {
        let holder = if claim.shopper.is_empty() { "somebody unknown" } else { &claim.shopper };
        rows.insert(&claim.item, ("-".to_owned(), format!("  claimed by {}", printable(holder))));
    }
    for end in claim_ends {
        rows.entry(&end.item).or_default().1 += &format!(" until {}", time_of(end.unix_millis));
    }
    for item in items {
        rows.entry(&item.name).or_default().0 = item.quantity.to_string();
    }
    for field in item_fields {
        rows.entry(&field.item).or_insert_with(|| ("-".to_owned(), String::new()));
    }
    if rows.is_empty() {
        return writeln!(out, "  {DIM}no items{DIM:#}");
    }
    let names = rows.keys().map(|name| printable(name).chars().count()).max().unwrap_or(0);
    let digits = rows.values().map(|(quantity, _)| quantity.len()).max().unwrap_or(0);
    let mut item_fields = item_fields.iter().peekable();
    for (name, (quantity, holder)) in rows {
        writeln!(out, "  {:<names$}  {quantity:>digits$}{holder}", printable(name))?;
        while let Some(field) = item_fields.next_if(|field| field.item == name) {
            writeln!(out, "    {DIM}{}:{DIM:#} {}", printable(&field.name), printable(&field.text))?;
        }
    }
    Ok(())
}

pub fn time_of(unix_millis: i64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(
        std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_millis as u64),
    )
}

fn write_unheard(out: &mut impl Write, regions: &[String]) -> io::Result<()> {
    if regions.is_empty() {
        return Ok(());
    }
    writeln!(out, "  {BEWARE}unheard:{BEWARE:#} it may have missed edits made in {}", regions.join(", "))
}

/// Names and texts come from other users, who must not be able to send commands to this terminal, or reverse its text.
pub fn printable(name: &str) -> String {
    let is_command =
        |c: char| c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    name.chars().map(|c| if is_command(c) { c.escape_default().to_string() } else { c.into() }).collect()
}

#[test]
fn a_name_cannot_reverse_the_rest_of_its_line() {
    assert_eq!(printable("חלב\u{202e}"), "חלב\\u{202e}");
}
