//! A sorted map from names to short byte strings, which is a single flat allocation while it is small.
//!
//! A large table is a B-tree of such flat leaves. Every subtree carries a *stamp*: a version vector that
//! covers the edits behind its rows. A walk for "whatever is newer than this" skips the subtrees whose
//! stamps are covered, so its cost follows the recent edits and not the table. A stamp may say too much,
//! which only costs time; it is no part of the table's content.

mod leaf;

use smallvec::SmallVec;

use crate::wire::Few;
use crate::{Seen, prefetch};
pub(crate) use leaf::{Row, Rows, compare, put_row};

/// A table is one leaf up to this many bytes, and again once it has shrunk to half of that.
const FLAT_BYTES: usize = 8192;
const LEAF_BYTES: usize = 256;
const FANOUT: usize = 8;

/// A name to keep. Most fit inline.
pub(crate) type Name = SmallVec<[u8; 24]>;
/// Where a row's new body is put together.
pub(crate) type Body = SmallVec<[u8; 128]>;

/// What is to become of a row.
pub(crate) enum Verdict {
    Keep,
    /// It gets the body that was just put together.
    Write,
    /// The first `front` bytes of what was put together replace the first `replaced` of its body, and the rest is appended.
    Extend {
        front: usize,
        replaced: usize,
    },
    Delete,
}

/// Why rows are being written.
#[derive(Clone, Copy)]
pub(crate) struct Stamp<'a> {
    /// Covers the edits that cause this write.
    pub news: &'a Seen,
    /// Covers the edits behind all rows. A flat table keeps no stamp, and needs this when it splits.
    pub all: &'a Seen,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    root: Node,
    bytes: usize,
}

#[derive(Clone, Debug)]
enum Node {
    Leaf(Vec<u8>),
    Branch(Vec<Child>),
}

#[derive(Clone, Debug)]
struct Child {
    /// No name here is below this one, unless this is the first child.
    from: Name,
    stamp: Seen,
    node: Node,
}

impl Table {
    /// From rows that passed [`Rows::check`].
    pub fn from_rows(rows: &[u8], stamp_of: impl FnMut(Rows) -> Seen) -> Self {
        let root = if rows.len() <= FLAT_BYTES {
            Node::Leaf(leaf::with_room(rows))
        } else {
            tree(leaves(rows, stamp_of))
        };
        Self { root, bytes: rows.len() }
    }

    /// The size of all its rows.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.root {
            Node::Leaf(leaf) => leaf.capacity(),
            Node::Branch(_) => self.bytes + self.bytes / 2,
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        if let Node::Leaf(leaf) = &self.root {
            prefetch(&leaf[..]);
        }
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        let mut node = &self.root;
        loop {
            match node {
                Node::Leaf(leaf) => return leaf::find(leaf, name).1,
                Node::Branch(children) => node = &children[child_for(children, name)].node,
            }
        }
    }

    /// Visits the leaves in order. With `since`, it may skip those that hold nothing newer.
    pub fn visit<'a>(&'a self, since: Option<&Seen>, mut visit: impl FnMut(Rows<'a>)) {
        match &self.root {
            Node::Leaf(leaf) => visit(Rows(leaf)),
            root => root.visit(since, &mut visit),
        }
    }

    /// Whether these bytes occur anywhere in a row. That is far quicker to find out than to read the rows.
    pub fn contains_bytes(&self, bytes: &[u8; 8]) -> bool {
        // A high byte is rare in names and small numbers.
        let (rare, mut is_found) = ((0..8).max_by_key(|at| bytes[*at]).unwrap_or(0), false);
        self.visit(None, |Rows(leaf)| {
            let mut starts = memchr::memchr_iter(bytes[rare], leaf).filter_map(|at| at.checked_sub(rare));
            is_found |= starts.any(|at| leaf[at..].first_chunk() == Some(bytes));
        });
        is_found
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.reserve(self.bytes);
        self.visit(None, |rows| out.extend_from_slice(rows.0));
    }

    /// Shows `decide` the body of one row, if there is such a row.
    pub fn update(
        &mut self,
        name: &[u8],
        stamp: Stamp,
        decide: impl FnOnce(Option<&[u8]>, &mut Body) -> Verdict,
    ) {
        if let Some(grown) = self.root.update(name, stamp.news, decide) {
            self.mend_root(grown, stamp.all);
        }
    }

    /// Appends `back` to a row's body, which may be new and so empty. `write_front` is shown that body, and says how many
    /// of its first bytes are to be replaced by what it wrote. False if it does not, or if the table would not be flat.
    #[inline]
    pub fn append(
        &mut self,
        name: &[u8],
        back: &[u8],
        write_front: impl FnOnce(&[u8], &mut Few) -> Option<usize>,
    ) -> bool {
        let Node::Leaf(leaf) = &mut self.root else { return false };
        let stays_flat = leaf.len() + name.len() + back.len() + size_of::<Few>() <= FLAT_BYTES;
        let is_appended = stays_flat && leaf::append(leaf, name, back, write_front).is_some();
        self.bytes = leaf.len();
        is_appended
    }

    /// Shows `decide` the rows in order. With `since`, it may skip those that are not newer.
    pub fn sweep(
        &mut self,
        since: Option<&Seen>,
        stamp: Stamp,
        mut decide: impl FnMut(Row, &mut Body) -> Verdict,
    ) {
        if let Some(grown) = self.root.sweep(since, stamp.news, &mut decide) {
            self.mend_root(grown, stamp.all);
        }
    }

    /// Takes these dots out of every stamp.
    pub fn forget_stamps(&mut self, dots: &Seen) {
        self.root.forget_stamps(dots);
    }

    fn mend_root(&mut self, grown: isize, all: &Seen) {
        self.bytes = self.bytes.wrapping_add_signed(grown);
        match &mut self.root {
            Node::Leaf(rows) if self.bytes > FLAT_BYTES => self.root = tree(leaves(rows, |_| all.clone())),
            Node::Branch(_) if self.bytes < FLAT_BYTES / 2 => {
                let mut rows = Vec::new();
                self.write(&mut rows);
                self.root = Node::Leaf(rows);
            }
            Node::Branch(children) if children.len() > FANOUT => self.root = tree(std::mem::take(children)),
            _ => {}
        }
    }
}

impl Default for Node {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

/// The methods that write return by how many bytes the subtree grew, if it was written to.
impl Node {
    fn forget_stamps(&mut self, dots: &Seen) {
        if let Self::Branch(children) = self {
            for child in children {
                child.stamp.retain(|dot| !dots.has(dot));
                child.node.forget_stamps(dots);
            }
        }
    }

    fn prefetch_start(&self) {
        match self {
            Self::Leaf(leaf) => prefetch(&leaf[..leaf.len().min(LEAF_BYTES / 4)]),
            Self::Branch(children) => prefetch(&children[..]),
        }
    }

    fn visit<'a>(&'a self, since: Option<&Seen>, visit: &mut impl FnMut(Rows<'a>)) {
        match self {
            Self::Leaf(leaf) => visit(Rows(leaf)),
            Self::Branch(children) => {
                if since.is_none() {
                    children.iter().for_each(|child| child.node.prefetch_start());
                }
                children
                    .iter()
                    .filter(|child| child.is_newer(since))
                    .for_each(|child| child.node.visit(since, visit));
            }
        }
    }

    fn update(
        &mut self,
        name: &[u8],
        news: &Seen,
        decide: impl FnOnce(Option<&[u8]>, &mut Body) -> Verdict,
    ) -> Option<isize> {
        match self {
            Self::Leaf(leaf) => leaf::update(leaf, name, decide),
            Self::Branch(children) => {
                let at = child_for(children, name);
                let grown = children[at].node.update(name, news, decide)?;
                mend(children, at, news);
                Some(grown)
            }
        }
    }

    fn sweep(
        &mut self,
        since: Option<&Seen>,
        news: &Seen,
        decide: &mut impl FnMut(Row, &mut Body) -> Verdict,
    ) -> Option<isize> {
        let children = match self {
            Self::Leaf(leaf) => return leaf::sweep(leaf, decide),
            Self::Branch(children) => children,
        };
        let mut total = None;
        // Counted from the end, because mending a child changes how many there are before the next.
        for from_end in (1..=children.len()).rev() {
            let at = children.len() - from_end;
            if children[at].is_newer(since)
                && let Some(grown) = children[at].node.sweep(since, news, decide)
            {
                *total.get_or_insert(0) += grown;
                mend(children, at, news);
            }
        }
        total
    }
}

impl Child {
    #[inline]
    fn is_newer(&self, since: Option<&Seen>) -> bool {
        since.is_none_or(|since| !since.covers(&self.stamp))
    }
}

fn child_for(children: &[Child], name: &[u8]) -> usize {
    children[1..].partition_point(|child| compare(&child.from, name).is_le())
}

/// Stamps a child that was written to, then drops it if it is empty or splits it if it is overfull.
#[inline]
fn mend(children: &mut Vec<Child>, at: usize, news: &Seen) {
    let child = &mut children[at];
    child.stamp.join(news);
    let mut parts = match &mut child.node {
        Node::Leaf(rows) if !(1..=LEAF_BYTES).contains(&rows.len()) => leaves(rows, |_| child.stamp.clone()),
        Node::Branch(below) if !(1..=FANOUT).contains(&below.len()) => branches(std::mem::take(below)),
        _ => return,
    };
    if let Some(first) = parts.first_mut() {
        first.from = std::mem::take(&mut child.from);
    }
    children.splice(at..=at, parts);
}

fn leaves(rows: &[u8], mut stamp_of: impl FnMut(Rows) -> Seen) -> Vec<Child> {
    let leaf = |(from, piece): (&[u8], &[u8])| Child {
        from: Name::from_slice(from),
        stamp: stamp_of(Rows(piece)),
        node: Node::Leaf(piece.to_vec()),
    };
    leaf::pieces(rows, LEAF_BYTES * 3 / 5).map(leaf).collect()
}

fn branches(children: Vec<Child>) -> Vec<Child> {
    let mut children = children.into_iter();
    let next = || {
        let below: Vec<Child> = children.by_ref().take(FANOUT * 2 / 3).collect();
        let from = below.first()?.from.clone();
        let stamp = below.iter().flat_map(|child| child.stamp.iter()).collect();
        Some(Child { from, stamp, node: Node::Branch(below) })
    };
    std::iter::from_fn(next).collect()
}

fn tree(mut children: Vec<Child>) -> Node {
    while children.len() > FANOUT {
        children = branches(children);
    }
    Node::Branch(children)
}
