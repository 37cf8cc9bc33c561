//! What checkouts and collections have left behind. Only steps of `agreed` change it, so every replica has the same.

use std::ops::{Deref, DerefMut};

use super::forgotten::Forgotten;
use crate::points::Points;
use crate::wire::{Origins, Put, Reader};
use crate::{Dot, Malformed, Seen};

#[derive(Clone, Debug, Default)]
pub(super) struct Settled {
    /// What was agreed at the last checkout.
    pub bought: Seen,
    /// Of the last entry that has collected, [mended](super::mend) or [carried](super::carry) rows.
    pub turn: u64,
    /// All the cuts so far.
    pub passed: Seen,
    /// Those that left no replica out, if the last one has. Only an entry of format 5 notes that.
    pub before_absence: Option<Box<Seen>>,
    pub forgotten: Forgotten,
    /// Some item may have a [seal](super::sum).
    pub has_seal: bool,
    /// Some rows may be [masked](super::erased).
    pub is_erasing: bool,
    /// An entry of format 6 has found it so. Rows are masked as they are agreed, before the entry tells its format.
    pub is_erasing_in_format_6: bool,
    pub left: Left,
}

/// What the last collection had to leave. It only says when another is worth making.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Left {
    /// The standing rows that it passed, and those of them that a checkout has taken since.
    pub standing: u32,
    pub bought: u32,
    /// Some passed rows have ids that are still young. They get a pass once this Unix millisecond is old.
    pub young_id: Option<u64>,
    /// The turn of the earliest seal whose rows have yet to be summed.
    pub sealed_in: Option<u64>,
    /// What rows are kept for that would otherwise be gone.
    pub awaited: Seen,
    /// The first [last day](super::binding::Order::last_day) of the old rows that await an edit. They get a pass after it.
    pub last_day: Option<u64>,
    /// From format 6 on: in days since 1970, until when some of those [may be resent](super::awaited::may_await_a_resend).
    pub last_day_of_resends: Option<u64>,
    /// The retired origins that no row has any more.
    pub idle_origins: u32,
}

/// What is settled, with an outline of it. That spares an edit the waits for three more blocks of cold memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Settlement {
    whole: Option<Box<Settled>>,
    /// Whatever may change the whole drops it, and the next edit makes it again.
    outline: Option<Outline>,
}

/// All that the common edit needs to know of what is settled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Outline {
    /// At least [`Forgotten::end`].
    pub ids_end: u64,
    pub heap_bytes: u32,
    pub bought_rows: u32,
    pub has_young_id: bool,
    /// For a seal, or for masks.
    pub needs_another_pass: bool,
    pub is_erasing: bool,
    pub has_seal: bool,
    /// No mask, sum or checkout can bear on an edit that has a new dot and a new id.
    pub is_plain: bool,
}

impl Outline {
    /// It takes time in proportion to the writers.
    #[cold]
    fn exact(whole: &Option<Box<Settled>>, seen: &Points) -> Self {
        let rough = Self::rough(whole, seen);
        let ids_end = if rough.is_plain { Settled::or_nothing(whole).forgotten.end() } else { rough.ids_end };
        Self { ids_end, ..rough }
    }

    #[cold]
    fn rough(whole: &Option<Box<Settled>>, seen: &Points) -> Self {
        let settled @ &Settled { has_seal, is_erasing, ref left, .. } = Settled::or_nothing(whole);
        Self {
            ids_end: u64::MAX,
            heap_bytes: whole.as_ref().map_or(0, |it| it.heap_bytes().try_into().unwrap_or(u32::MAX)),
            bought_rows: left.bought,
            has_young_id: left.young_id.is_some(),
            needs_another_pass: left.sealed_in.is_some() || settled.keeps_masks(),
            is_erasing,
            has_seal,
            is_plain: !has_seal && !is_erasing && seen.merged.covers(&settled.bought),
        }
    }
}

impl Settlement {
    pub fn new(whole: Option<Box<Settled>>, seen: &Points) -> Self {
        Self { outline: Some(Outline::exact(&whole, seen)), whole }
    }

    #[inline]
    pub fn outline(&self, seen: &Points) -> Outline {
        self.outline.unwrap_or_else(|| Outline::rough(&self.whole, seen))
    }

    #[inline]
    pub fn refresh(&mut self, seen: &Points) -> Outline {
        *self.outline.get_or_insert_with(|| Outline::exact(&self.whole, seen))
    }
}

impl Deref for Settlement {
    type Target = Option<Box<Settled>>;

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.whole
    }
}

impl DerefMut for Settlement {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.outline = None;
        &mut self.whole
    }
}

impl Settled {
    #[inline]
    pub fn or_nothing(settled: &Option<Box<Self>>) -> &Self {
        static NOTHING: Settled = Settled {
            bought: Seen::NONE,
            turn: 0,
            passed: Seen::NONE,
            before_absence: None,
            forgotten: Forgotten::NONE,
            has_seal: false,
            is_erasing: false,
            is_erasing_in_format_6: false,
            left: Left {
                standing: 0,
                bought: 0,
                young_id: None,
                sealed_in: None,
                awaited: Seen::NONE,
                last_day: None,
                last_day_of_resends: None,
                idle_origins: 0,
            },
        };
        settled.as_deref().unwrap_or(&NOTHING)
    }

    pub fn heap_bytes(&self) -> usize {
        let vectors = [&self.bought, &self.passed, &self.left.awaited].map(|seen| seen.iter().len());
        let dots: usize = vectors.into_iter().filter(|dots| *dots > 2).sum();
        size_of::<Self>() + dots * size_of::<Dot>() + self.forgotten.heap_bytes()
    }

    /// Every replica has had these edits, so none has a copy that is yet to come.
    pub fn everywhere(&self) -> &Seen {
        self.before_absence.as_deref().unwrap_or(&self.passed)
    }

    /// Whether [masks](super::erased) are kept for a replica that was left out.
    pub fn keeps_masks(&self) -> bool {
        self.is_erasing && self.before_absence.is_some()
    }

    pub fn note_checkout(&mut self, bought: &Seen) {
        self.bought.join(bought);
        self.left.bought = self.left.standing;
    }

    pub fn write(settled: Option<&Self>, origins: Origins, out: &mut Vec<u8>) {
        let Some(Self {
            bought,
            turn,
            passed,
            before_absence,
            forgotten,
            has_seal,
            is_erasing,
            is_erasing_in_format_6,
            left,
        }) = settled
        else {
            return out.put_byte(0);
        };
        let flags = [
            *has_seal,
            *is_erasing,
            !forgotten.ids.is_empty(),
            before_absence.is_some(),
            *is_erasing_in_format_6,
            left.last_day.is_some(),
            left.last_day_of_resends.is_some(),
        ];
        out.put_byte(1 + flags.iter().rev().fold(0, |bits, flag| bits << 1 | u8::from(*flag)));
        before_absence.iter().for_each(|seen| origins.put_seen(out, seen));
        [bought, passed, &left.awaited].into_iter().for_each(|seen| origins.put_seen(out, seen));
        out.put_number(*turn);
        [left.standing, left.bought, left.idle_origins].into_iter().for_each(|it| out.put_number(it.into()));
        for number in [left.young_id, left.sealed_in] {
            out.put_number(number.map_or(0, |it| it.saturating_add(1)));
        }
        left.last_day.into_iter().for_each(|day| out.put_number(day));
        left.last_day_of_resends.into_iter().for_each(|day| out.put_number(day));
        forgotten.write(out);
    }

    pub fn read(reader: &mut Reader, origins: Origins) -> Result<Option<Box<Self>>, Malformed> {
        let [
            has_seal,
            is_erasing,
            has_ids,
            has_absence,
            is_erasing_in_format_6,
            has_last_day,
            expects_resends,
        ] = match reader.byte()? {
            0 => return Ok(None),
            tag => [1, 2, 4, 8, 16, 32, 64].map(|bit| (tag - 1) & bit != 0),
        };
        let mut seen = || origins.read_seen(reader);
        let before_absence = has_absence.then(|| seen().map(Box::new)).transpose()?;
        let (bought, passed, awaited, turn) = (seen()?, seen()?, seen()?, reader.number()?);
        let mut count = || reader.number_up_to(u32::MAX.into()).map(|it| it as u32);
        let left = Left {
            standing: count()?,
            bought: count()?,
            idle_origins: count()?,
            young_id: reader.number()?.checked_sub(1),
            sealed_in: reader.number()?.checked_sub(1),
            last_day: has_last_day.then(|| reader.number()).transpose()?,
            last_day_of_resends: expects_resends.then(|| reader.number()).transpose()?,
            awaited,
        };
        Ok(Some(Box::new(Self {
            bought,
            turn,
            passed,
            before_absence,
            forgotten: Forgotten::read(reader, has_ids)?,
            has_seal,
            is_erasing,
            is_erasing_in_format_6,
            left,
        })))
    }
}
