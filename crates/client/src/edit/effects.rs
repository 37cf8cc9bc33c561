//! What an edit does to an earlier one that it has seen.

use std::collections::BTreeSet;

use trellis_api::request::Call;
use trellis_api::{BatchEdit, Op};

use super::parts;

pub(super) fn is_replaced_by(later: &Call, part: &BatchEdit) -> bool {
    parts(later).iter().any(|removal| match removal.op() {
        _ if removal.item != part.item => false,
        Op::Remove => true,
        Op::Set | Op::Put | Op::Unset => part.op() != Op::Remove && removal.field == part.field,
        _ => false,
    })
}

fn is_decrease(part: &BatchEdit) -> bool {
    part.op() == Op::Change && part.by() < 0
}

fn is_increase(part: &BatchEdit) -> bool {
    matches!(part.op(), Op::Add | Op::Change) && part.by() >= 0
}

/// Whether it puts a quantity or a text on the list.
fn is_addition(part: &BatchEdit) -> bool {
    matches!(part.op(), Op::Set | Op::Put) || is_increase(part)
}

pub(crate) fn has_a_decrease(edit: &Call) -> bool {
    !matches!(edit, Call::CounterAdd(_)) && parts(edit).iter().any(is_decrease)
}

/// The items that these parts decrease, each once.
pub(crate) fn lowered(parts: &[BatchEdit]) -> Vec<String> {
    let items = BTreeSet::from_iter(parts.iter().filter(|it| is_decrease(it)).map(BatchEdit::item));
    items.into_iter().map(String::from).collect()
}

pub(crate) fn has_an_addition(edit: &Call) -> bool {
    parts(edit).iter().any(is_addition)
}

pub(crate) fn takes_from(later: &Call, earlier: &Call) -> bool {
    let lowers = |part: &BatchEdit| {
        part.op() != Op::Put && parts(later).iter().any(|it| is_decrease(it) && it.item == part.item)
    };
    parts(earlier).iter().any(|part| is_addition(part) && (lowers(part) || is_replaced_by(later, part)))
}

/// That raises the item, unless the later edit has also seen the adds beneath the decrease.
pub(super) fn undoes_a_decrease(later: &Call, earlier: &Call) -> bool {
    parts(earlier).iter().any(|part| is_decrease(part) && is_replaced_by(later, part))
}

/// Then it need not see the earlier edit: a decrease ends with the adds beneath it.
pub(super) fn only_undoes_a_decrease(later: &Call, earlier: &Call) -> bool {
    undoes_a_decrease(later, earlier) && !takes_from(later, earlier)
}

/// Whether it replaces what the earlier edit puts in place of something. If each had seen the other, neither would stand.
pub(super) fn overtakes(later: &Call, earlier: &Call) -> bool {
    let parts = parts(earlier);
    let is_in_place_of_any = |part: &BatchEdit| {
        parts.iter().any(|it| it.item == part.item && !is_increase(it) && !is_decrease(it))
    };
    parts.iter().any(|part| is_addition(part) && is_in_place_of_any(part) && is_replaced_by(later, part))
}
