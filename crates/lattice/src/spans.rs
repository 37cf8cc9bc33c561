//! Sets of dots that no version vector can name, since they leave out some of an origin's earlier ones.

use crate::wire::{Origins, Put, Reader};
use crate::{Dot, Malformed, Origin, Seen};

/// An origin's dots above `after`, up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub origin: Origin,
    pub after: u64,
    pub last: u64,
}

impl Span {
    pub fn of(dot: Dot) -> Self {
        Self { origin: dot.origin, after: dot.number.saturating_sub(1), last: dot.number }
    }

    pub fn last_dot(self) -> Dot {
        Dot { origin: self.origin, number: self.last }
    }

    /// Whoever has seen a dot has seen its [shadow](Dot::shadow).
    #[inline]
    pub fn has(self, dot: Dot) -> bool {
        self.origin.stands_for(dot.origin) && (self.after + 1..=self.last).contains(&dot.number)
    }

    /// Itself, and the spans of its dots' shadows.
    pub(crate) fn with_shadows(self) -> impl Iterator<Item = Self> {
        let shadows = self.last_dot().shadows().filter(move |it| it.origin != self.origin);
        [self].into_iter().chain(shadows.map(move |it| Self { origin: it.origin, ..self }))
    }

    /// The same for the runs that `seen` names. There is nearly always none.
    pub(crate) fn with_shadows_in(self, seen: &Seen) -> impl Iterator<Item = Self> {
        let shadows =
            seen.iter().filter(move |it| it.origin != self.origin && self.origin.stands_for(it.origin));
        [self].into_iter().chain(shadows.map(move |it| Self { origin: it.origin, ..self }))
    }
}

/// Writes spans that are in order and apart. Each but an origin's first takes two short numbers.
pub(crate) fn write_spans(out: &mut impl Put, origins: Origins, spans: impl Iterator<Item = Span>) {
    let mut before = None::<Span>;
    for span in spans {
        match before.replace(span).filter(|it| it.origin == span.origin && it.last < span.after) {
            Some(before) => out.put_number(span.after - before.last),
            None => {
                out.put_byte(0);
                origins.put_dot(out, Dot { origin: span.origin, number: span.after });
            }
        }
        out.put_number(span.last - span.after);
    }
}

/// Ends with its first error.
pub(crate) fn read_spans(bytes: &[u8], origins: Origins) -> impl Iterator<Item = Result<Span, Malformed>> {
    let (mut reader, mut before) = (Reader(bytes), None::<Span>);
    let mut read = move |reader: &mut Reader| {
        let Dot { origin, number: after } = match (reader.number()?, before) {
            (0, _) => origins.read_dot(reader)?,
            (gap, Some(it)) => Dot { number: it.last.checked_add(gap).ok_or(Malformed)?, ..it.last_dot() },
            (_, None) => return Err(Malformed),
        };
        let last = after.checked_add(reader.number()?).filter(|it| *it > after && origin != Origin::RETIRED);
        Ok(*before.insert(Span { origin, after, last: last.ok_or(Malformed)? }))
    };
    std::iter::from_fn(move || {
        (!reader.0.is_empty()).then(|| read(&mut reader).inspect_err(|_| reader.0 = &[]))
    })
}

/// In order, and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    pub fn iter(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps its memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Adds those that [`write_spans`] wrote.
    pub fn read(&mut self, bytes: &[u8], origins: Origins) -> Result<(), Malformed> {
        let read = read_spans(bytes, origins).try_for_each(|span| span.map(|it| self.0.push(it)));
        self.extend([]);
        read
    }

    pub fn around(&self, dot: Dot) -> Option<Span> {
        let find = |origin| self.0.get(self.0.partition_point(|it| it.last_dot() < Dot { origin, ..dot }));
        dot.origin.with_originals().filter_map(find).find(|it| it.has(dot)).copied()
    }

    pub fn extend(&mut self, spans: impl IntoIterator<Item = Span>) {
        self.0.extend(spans.into_iter().filter(|it| it.after < it.last));
        self.0.sort();
        self.0.dedup_by(|next, kept| {
            let touches = next.origin == kept.origin && next.after <= kept.last;
            kept.last = if touches { kept.last.max(next.last) } else { kept.last };
            touches
        });
    }

    pub fn retain(&mut self, keeps: impl Fn(&Span) -> bool) {
        self.0.retain(keeps);
    }

    /// Takes out the dot, and its origin's later ones.
    pub fn drop_from(&mut self, dot: Dot) {
        for span in self.0.iter_mut().filter(|it| it.origin == dot.origin) {
            span.last = span.last.min(dot.number.saturating_sub(1));
        }
        self.0.retain(|it| it.after < it.last);
    }

    /// Moves those into the vector that leave no gap there.
    pub fn move_into(&mut self, seen: &mut Seen) {
        self.0.retain(|span| {
            let follows = span.after <= seen.get(span.origin);
            if follows {
                seen.add(span.last_dot());
            }
            !follows
        });
    }

    /// Drops each origin's oldest until `most` are left. Gives a vector that covers what it has dropped.
    #[must_use]
    pub fn keep_newest(&mut self, most: usize) -> Seen {
        if self.0.len() <= most {
            return Seen::NONE;
        }
        let by_origin = || self.0.chunk_by(|a, b| a.origin == b.origin);
        let fits = |share: &usize| by_origin().map(|it| it.len().min(*share)).sum::<usize>() <= most;
        let share = (0..=most).rfind(fits).unwrap_or(0);
        let dropped = by_origin().filter_map(|it| it.iter().nth_back(share)).map(|it| it.last_dot());
        let dropped = Seen::from_iter(dropped);
        self.0.retain(|it| !dropped.has(it.last_dot()));
        dropped
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn spans() -> impl Strategy<Value = Vec<Span>> {
        let span = |(origin, after, more)| Span { origin: Origin(origin), after, last: after + more };
        prop::collection::vec((1..4u64, 0..40u64, 0..4u64).prop_map(span), 0..20)
    }

    proptest! {
        #[test]
        fn a_dot_is_in_the_set_in_the_vector_or_among_those_dropped(given in spans(), most in 0..20usize) {
            let (mut spans, mut seen, mut bytes) = (Spans::default(), Seen::NONE, Vec::new());
            spans.extend(given.iter().copied());
            spans.move_into(&mut seen);
            let dropped = spans.keep_newest(most);
            prop_assert!(spans.0.len() <= most);
            for dot in (1..4).flat_map(|it| (1..45).map(move |number| Dot { origin: Origin(it), number })) {
                let (is_due, is_had) = (given.iter().any(|it| it.has(dot)), seen.has(dot) || spans.around(dot).is_some());
                prop_assert!(is_due == is_had || is_due && dropped.has(dot));
            }
            write_spans(&mut bytes, Origins(&[Origin(2)]), spans.iter());
            prop_assert_eq!(read_spans(&bytes, Origins(&[Origin(2)])).collect::<Result<Vec<_>, _>>(), Ok(spans.0));
        }
    }
}
