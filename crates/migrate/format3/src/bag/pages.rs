//! The rows that a tall pile tallies, of which the older ones are kept as bytes.
//!
//! The rows of an item that is decreased and never removed all stand, so none can be [archived](super::archive). But a new
//! edit reads only a few. So the older ones are packed in *pages*, and a page is opened when one of its rows is read.
//! A tally cannot tell: every row keeps its index.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use super::archive::Run;
use super::row::{Row, Rows};

const PAGE_ROWS: usize = if cfg!(test) { 16 } else { 128 };
/// So many of the newest rows are never packed. It is more than most piles have outside their archives.
const LOOSE_ROWS: usize = 2 * PAGE_ROWS;
/// More open pages than this are closed again after each change.
const MAX_OPEN: usize = 6;

#[derive(Clone, Debug, Default)]
pub(super) struct Pages {
    pages: Vec<Page>,
    /// The rows after them.
    loose: Vec<Row>,
    packed_bytes: usize,
    open: Cell<usize>,
}

#[derive(Clone, Debug)]
struct Page {
    /// A copy of the pile shares it.
    run: Arc<Run>,
    rows: OnceCell<Vec<Row>>,
}

impl Rows for Pages {
    fn len(&self) -> usize {
        self.pages.len() * PAGE_ROWS + self.loose.len()
    }

    #[inline]
    fn row(&self, at: usize) -> &Row {
        let Some(page) = self.pages.get(at / PAGE_ROWS) else {
            return &self.loose[at - self.pages.len() * PAGE_ROWS];
        };
        let open = || {
            self.open.set(self.open.get() + 1);
            page.run.rows()
        };
        &page.rows.get_or_init(open)[at % PAGE_ROWS]
    }
}

impl From<Vec<Row>> for Pages {
    fn from(mut loose: Vec<Row>) -> Self {
        loose.shrink_to_fit();
        Self { loose, ..Self::default() }
    }
}

impl Pages {
    /// Packs the older rows, and closes the open pages if they are many.
    pub fn pack(&mut self) {
        let count = self.loose.len().saturating_sub(LOOSE_ROWS) / PAGE_ROWS * PAGE_ROWS;
        for rows in self.loose[..count].chunks(PAGE_ROWS) {
            let run = Run::of(&Vec::from_iter(rows));
            debug_assert_eq!(run.rows(), rows, "packing has changed a row");
            self.packed_bytes += size_of::<Page>() + size_of::<Run>() + run.heap_bytes();
            self.pages.push(Page { run: Arc::new(run), rows: OnceCell::new() });
        }
        if count > 0 {
            self.loose.drain(..count);
            self.loose.shrink_to(LOOSE_ROWS + PAGE_ROWS);
        }
        if self.open.get() > MAX_OPEN {
            self.pages.iter_mut().for_each(|page| drop(page.rows.take()));
            self.open.set(0);
        }
    }

    /// `row_bytes` is what one unpacked row takes.
    pub fn heap_bytes(&self, row_bytes: usize) -> usize {
        self.packed_bytes + (self.loose.len() + self.open.get() * PAGE_ROWS) * row_bytes
    }

    /// The rows in their order, but for the pages that are not wanted. It leaves no page open.
    pub fn of_pages(&self, is_wanted: impl Fn(&Run) -> bool) -> impl Iterator<Item = Cow<'_, Row>> {
        let pages = self.pages.iter().filter(move |page| is_wanted(&page.run));
        pages.flat_map(|page| page.run.rows()).map(Cow::Owned).chain(self.loose.iter().map(Cow::Borrowed))
    }

    /// It leaves no page open.
    pub fn iter(&self) -> impl Iterator<Item = Cow<'_, Row>> {
        self.of_pages(|_| true)
    }

    /// Nor does this.
    pub fn all(&self) -> Cow<'_, [Row]> {
        match self.pages.is_empty() {
            true => Cow::Borrowed(&self.loose),
            false => self.iter().map(Cow::into_owned).collect(),
        }
    }
}
