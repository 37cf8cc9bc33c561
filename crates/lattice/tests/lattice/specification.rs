//! The quantities that an item may show, from nothing but what was sent and what each copy had seen.
//!
//! It shares no idea with the bag: it has no parts, no joins and no forgetting, and it tries every causal order.

use std::collections::BTreeSet;

/// A set of rows, by their places in the history.
pub type Mask = u128;

/// A writer and a number, or an id and 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub u64, pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Change,
    Set,
    /// Or a checkout.
    Remove,
}

/// One copy of an edit.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub dot: Mask,
    pub name: Name,
    pub kind: Kind,
    pub amount: i64,
    /// What its replica and its token covered.
    pub had: Mask,
    /// The same, or with `only_seen` its token alone.
    pub saw: Mask,
    pub only_seen: bool,
    /// Of a removal: the edits that its token named, each by its [bit](Name::bit).
    pub named: Mask,
    /// Its replica lacked some of what its token covered, or a lower number of its writer.
    pub lacked_past: bool,
    /// It came after another copy was collected, and changes nothing of what that one took.
    pub is_too_late: bool,
}

pub const FIRST_ID: u64 = 100;

impl Name {
    /// Ids take the even bits, and the numbers of two writers share the odd ones. Checkouts have none.
    pub fn bit(self) -> Mask {
        let place = self.0.checked_sub(FIRST_ID).map_or(4 * self.1 + 2 * (self.0 % 2) + 1, |id| 2 * id);
        Mask::unbounded_shl(1, place as u32)
    }
}

/// All the copies of one edit.
type Edit = Vec<Row>;

fn knows(row: &Row, edit: &Edit) -> bool {
    let Name(writer, number) = edit[0].name;
    let is_named = row.named & edit[0].name.bit() != 0;
    if row.name.0 == writer {
        row.name.1 > number
    } else {
        is_named || edit.iter().any(|copy| row.saw & copy.dot != 0)
    }
}

/// A removal without `only_seen` takes nothing that a copy with it did not have. That may have been added after the answer.
fn narrowed(removal: &Row, history: &[Row]) -> Row {
    let is_repeat = |row: &&Row| row.name == removal.name && row.only_seen && !row.is_too_late;
    let repeats = history.iter().filter(|row| !removal.only_seen && is_repeat(row));
    Row { saw: repeats.fold(removal.saw, |saw, repeat| saw & repeat.had), ..*removal }
}

/// The copies that a checkout of these rows takes: those of the edits that stand.
pub fn bought(history: &[Row]) -> Mask {
    standing(history).iter().flatten().map(|row| row.dot).sum()
}

/// The edits that no remove, set or checkout took.
fn standing(history: &[Row]) -> Vec<Edit> {
    let mut sorted = history.to_vec();
    sorted.sort_by_key(|row| row.name);
    let removals = history.iter().filter(|row| row.kind != Kind::Change);
    let removals: Vec<_> = removals.map(|row| narrowed(row, history)).collect();
    let stands = |edit: &Edit| !removals.iter().any(|row| knows(row, edit));
    sorted
        .chunk_by(|a, b| a.name == b.name)
        .map(<[Row]>::to_vec)
        .filter(|edit| edit[0].amount != 0 && stands(edit))
        .collect()
}

/// A replica that has all of a decrease's past judges it at once, by the copies of removals that it has. Otherwise it is
/// judged as that past arrives, and so with every repeat of those removals.
fn past_of(decrease: &Row, history: &[Row]) -> Vec<Row> {
    let is_past = |row: &&Row| {
        row.dot & decrease.had != 0 || row.name.0 == decrease.name.0 && row.name.1 < decrease.name.1
    };
    let as_judged = |row: &Row| match row.kind {
        Kind::Change => *row,
        _ if decrease.lacked_past => narrowed(row, history),
        _ => Row { only_seen: row.only_seen && row.dot & decrease.had != 0, ..*row },
    };
    history.iter().filter(is_past).map(as_judged).collect()
}

/// The least and the most that a decrease may still take, since it dies with what it decreased.
fn worth(decrease: &Row, history: &[Row], alive: &[Edit]) -> (i64, i64) {
    let then = standing(&past_of(decrease, history));
    let found: Vec<Row> = then.iter().filter(|edit| knows(decrease, edit)).map(|edit| edit[0]).collect();
    let increases = |is_kept| {
        let rows = found.iter().filter(|row| alive.iter().any(|edit| edit[0].name == row.name) == is_kept);
        rows.map(|row| row.amount.max(0)).sum::<i64>()
    };
    let amounts = |kind| found.iter().filter(move |row| row.kind == kind).map(|row| row.amount);
    let there = amounts(Kind::Change).sum::<i64>() + amounts(Kind::Set).max().unwrap_or(0);
    let (asked, kept, gone) = (-decrease.amount, increases(true), increases(false));
    let backed = there.clamp(0, asked);
    match decrease.only_seen {
        true => ((backed - gone).max(0), asked.min(kept)),
        false => ((asked - gone).max(0), asked - (backed - kept).max(0)),
    }
}

/// The same. With `only_seen` it also takes no more than the edits that it knows came to, then or now.
fn bounded_worth(decrease: &Row, history: &[Row], alive: &[Edit]) -> (i64, i64) {
    let (least, most) = worth(decrease, history, alive);
    if !decrease.only_seen || least >= most {
        return (least, most);
    }
    let shown = most_shown(decrease, &past_of(decrease, history)).max(most_shown(decrease, history));
    (least, most.min(shown))
}

/// The most that the standing edits which a decrease knows can come to, in any causal order.
fn most_shown(decrease: &Row, history: &[Row]) -> i64 {
    let alive = standing(history);
    let is_earlier =
        |edit: &Edit| edit[0].amount > 0 || !edit.iter().any(|copy| knows(copy, &vec![*decrease]));
    let known: Vec<_> = alive.iter().filter(|edit| knows(decrease, edit) && is_earlier(edit)).collect();
    let amount = |edit: &&Edit| match edit[0].amount {
        ..0 => edit.iter().map(|copy| -worth(copy, history, &alive).0).max().unwrap(),
        amount => amount,
    };
    let amounts: Vec<i64> = known.iter().map(amount).collect();
    let is_after = |edit: &Edit, other: &Edit| {
        edit.iter().all(|copy| knows(copy, other)) && !other.iter().any(|copy| knows(copy, edit))
    };
    let past = |edit: &&Edit| (0..known.len()).filter(|j| is_after(edit, known[*j])).map(|j| 1 << j).sum();
    let past: Vec<u32> = known.iter().map(past).collect();
    totals(&amounts, &past).last().copied().unwrap_or(i64::MAX)
}

/// Where each causal order ends, if the total stops at zero on the way. `past` has a bit for each earlier edit.
fn totals(amounts: &[i64], past: &[u32]) -> BTreeSet<i64> {
    let mut ends = BTreeSet::from([(0_u32, 0_i64)]);
    for _ in amounts {
        let steps = ends.iter().flat_map(|end| (0..amounts.len()).map(move |i| (*end, i)));
        let possible = steps.filter(|((done, _), i)| done >> i & 1 == 0 && past[*i] & !done == 0);
        ends = possible.map(|((done, total), i)| (done | 1 << i, (total + amounts[i]).max(0))).collect();
    }
    ends.into_iter().map(|(_, total)| total).collect()
}

/// Whether a replica that had a decrease's past may still be unsure of it: if an earlier removal or decrease lacked its
/// own past, or if the decrease comes after every copy of its writer's removal, also of those that the replica lacks.
fn has_unsure_past(decrease: &Row, history: &[Row]) -> bool {
    past_of(decrease, history).iter().any(|row| match row.kind {
        Kind::Change => row.amount < 0 && row.lacked_past,
        _ => row.lacked_past || row.name.0 == decrease.name.0,
    })
}

/// Whether the item may show this where these rows are known. A decrease with an unsure past may count as if it lacked it.
pub fn allows(history: &[Row], quantity: i64) -> bool {
    let is_unsure = |row: &&Row| row.amount < 0 && !row.lacked_past && has_unsure_past(row, history);
    let unsure: Vec<Mask> = history.iter().filter(is_unsure).map(|row| row.dot).collect();
    (0..1_u64 << unsure.len()).any(|choice| {
        let chosen: Mask = (0..unsure.len()).filter(|at| choice >> at & 1 == 1).map(|at| unsure[at]).sum();
        let judged = |row: &Row| Row { lacked_past: row.lacked_past || row.dot & chosen != 0, ..*row };
        allows_as_judged(&Vec::from_iter(history.iter().map(judged)), quantity)
    })
}

/// One copy of each edit counts, any one.
fn allows_as_judged(history: &[Row], quantity: i64) -> bool {
    let edits = standing(history);
    let largest = edits.iter().filter(|edit| edit[0].kind == Kind::Set).map(|edit| edit[0].amount).max();
    let is_winner = |at: &usize| edits[*at][0].kind == Kind::Set && Some(edits[*at][0].amount) == largest;
    let winners: Vec<_> =
        (0..edits.len()).filter(is_winner).map(Some).chain(largest.is_none().then_some(None)).collect();
    (0..edits.iter().map(Vec::len).product()).any(|mut choice: usize| {
        let mut next_copy = |edit: &Edit| (edit[choice % edit.len()], choice /= edit.len()).0;
        let rows: Vec<Row> = edits.iter().map(&mut next_copy).collect();
        winners.iter().any(|winner| allows_with(history, &edits, &rows, *winner, quantity))
    })
}

fn allows_with(history: &[Row], edits: &[Edit], rows: &[Row], winner: Option<usize>, quantity: i64) -> bool {
    let every = || 0..rows.len();
    let counts = |at: usize| rows[at].kind == Kind::Change || winner == Some(at);
    let gain: Vec<i64> = every().map(|at| if counts(at) { rows[at].amount.max(0) } else { 0 }).collect();
    let worths =
        rows.iter().map(|row| if row.amount < 0 { bounded_worth(row, history, edits) } else { (0, 0) });
    let (least, most): (Vec<i64>, Vec<i64>) = worths.unzip();
    // A repeat of a decrease may have seen an increase that came after its first copy. That does not undo their order.
    let all_know = |i: usize, j: usize| edits[i].iter().all(|copy| knows(copy, &edits[j]));
    let is_repeated_after =
        |i: usize, j: usize| rows[i].amount < 0 && gain[j] > 0 && all_know(j, i) && !all_know(i, j);
    let saw = |i: usize, j: usize| knows(&rows[i], &edits[j]) && !is_repeated_after(i, j);
    let is_after = |i: usize, j: usize| saw(i, j) && !(gain[i] > 0 && saw(j, i));
    let past: Vec<u32> = every().map(|i| every().filter(|j| is_after(i, *j)).map(|j| 1 << j).sum()).collect();

    // No increase is swallowed by decreases that it saw.
    let spared =
        every().map(|i| gain[i] - every().filter(|j| past[i] >> j & 1 == 0).map(|j| most[j]).sum::<i64>());
    let gained: i64 = gain.iter().sum();
    if quantity < spared.chain([0, gained - most.iter().sum::<i64>()]).max().unwrap_or(0) {
        return false;
    }
    let added_up = gained - least.iter().sum::<i64>();
    if quantity <= added_up.max(0) {
        return true;
    }

    // If some causal order just adds up, that is the answer.
    let totals = totals(&Vec::from_iter(every().map(|i| gain[i] - least[i])), &past);
    !totals.contains(&added_up) && quantity <= totals.last().copied().unwrap_or(gained)
}

#[test]
fn it_leaves_one_answer_for_concurrent_changes_and_for_an_overdraft() {
    let change = |at: u64, amount, saw| Row {
        dot: 1 << at,
        name: Name(at, 0),
        kind: Kind::Change,
        amount,
        had: saw,
        saw,
        only_seen: false,
        named: 0,
        lacked_past: false,
        is_too_late: false,
    };
    let allowed = |history: &[Row]| (0..20).filter(|quantity| allows(history, *quantity)).collect::<Vec<_>>();
    assert_eq!(allowed(&[change(0, 5, 0), change(1, -3, 0), change(2, 7, 0b10)]), [9]);
    assert_eq!(allowed(&[change(1, -3, 0), change(2, 7, 0b10)]), [7]);
    assert_eq!(allowed(&[change(1, -3, 0), change(2, 7, 0)]), [4]);
}
