//! A B-tree whose clones share their nodes until one of them writes, and whose nodes know the total of their entries.
//!
//! A clone costs nothing, so a long item can try an edit, keep its agreed point and be handed to another thread without
//! a pause. No operation on one key takes longer than a path from the root.

use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

const FANOUT: usize = 32;

pub(super) trait Entry: Copy {
    type Key: Ord + Copy + std::fmt::Debug;
    fn key(&self) -> Self::Key;
}

/// What entries come to, in their order.
pub(super) trait Total<T>: Copy + Default {
    fn of(entry: &T) -> Self;
    fn then(self, next: Self) -> Self;
}

impl<T> Total<T> for () {
    fn of(_: &T) {}
    fn then(self, (): ()) {}
}

/// An entry that is all key.
#[derive(Clone, Copy, Debug)]
pub(super) struct Only<K>(pub K);

impl<K: Ord + Copy + std::fmt::Debug> Entry for Only<K> {
    type Key = K;

    #[inline]
    fn key(&self) -> K {
        self.0
    }
}

#[derive(Clone, Debug)]
pub(super) struct Tree<T: Entry, S = ()> {
    root: Option<Child<T, S>>,
    len: usize,
}

#[derive(Clone, Debug)]
struct Child<T: Entry, S> {
    /// No key here is below this one, unless this is the first child.
    from: T::Key,
    total: S,
    node: Arc<Node<T, S>>,
}

/// Never empty. One that has shrunk is not merged with its neighbour, since every collection builds the tree anew.
#[derive(Clone, Debug)]
enum Node<T: Entry, S> {
    Leaf(Vec<T>),
    Branch(Vec<Child<T, S>>),
}

impl<T: Entry, S> Default for Tree<T, S> {
    fn default() -> Self {
        Self { root: None, len: 0 }
    }
}

impl<T: Entry, S: Total<T>> Tree<T, S> {
    pub fn from_sorted(entries: &[T]) -> Self {
        let leaves = entries.chunks(FANOUT).map(|it| Child::new(it[0].key(), Node::Leaf(it.to_vec())));
        let mut level = Vec::from_iter(leaves);
        while level.len() > 1 {
            level =
                level.chunks(FANOUT).map(|it| Child::new(it[0].from, Node::Branch(it.to_vec()))).collect();
        }
        Self { root: level.pop(), len: entries.len() }
    }

    /// Gives the entries in the range in their order, a leaf at a time.
    pub fn visit(&self, range: &impl RangeBounds<T::Key>, mut visit: impl FnMut(&[T])) {
        self.root.iter().for_each(|root| root.visit(range, &mut visit));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn heap_bytes(&self) -> usize {
        self.len * size_of::<T>() * 5 / 4
    }

    pub fn total(&self) -> S {
        self.root.as_ref().map(|root| root.total).unwrap_or_default()
    }

    #[inline]
    pub fn first_from(&self, key: T::Key) -> Option<T> {
        self.root.as_ref()?.first_from(key)
    }

    pub fn last_before(&self, key: T::Key) -> Option<T> {
        self.root.as_ref()?.last_before(key)
    }

    #[inline]
    pub fn get(&self, key: T::Key) -> Option<T> {
        self.first_from(key).filter(|entry| entry.key() == key)
    }

    pub fn insert(&mut self, entry: T) {
        self.update(entry.key(), |_| Some(entry));
    }

    pub fn remove(&mut self, key: T::Key) {
        self.update(key, |_| None);
    }

    /// Replaces the entry under the key, if there is one, by what `change` makes of it.
    pub fn update(&mut self, key: T::Key, change: impl FnOnce(Option<T>) -> Option<T>) {
        let root = self.root.get_or_insert_with(|| Child::new(key, Node::Leaf(Vec::new())));
        let right = root.update(key, |old| {
            let new = change(old);
            self.len = self.len + usize::from(new.is_some()) - usize::from(old.is_some());
            new
        });
        if let Some(right) = right {
            *root = Child::new(root.from, Node::Branch(vec![root.clone(), right]));
        } else if self.len == 0 {
            self.root = None;
        }
    }
}

impl<T: Entry, S: Total<T>> Child<T, S> {
    fn new(from: T::Key, node: Node<T, S>) -> Self {
        Self { from, total: node.total(), node: Arc::new(node) }
    }

    fn visit(&self, range: &impl RangeBounds<T::Key>, visit: &mut impl FnMut(&[T])) {
        match &*self.node {
            Node::Leaf(entries) => entries.split(|it| !range.contains(&it.key())).for_each(visit),
            Node::Branch(children) => {
                let at = |bound: Bound<&T::Key>, open| match bound {
                    Bound::Included(key) | Bound::Excluded(key) => child_for(children, *key),
                    Bound::Unbounded => open,
                };
                let within = at(range.start_bound(), 0)..=at(range.end_bound(), children.len() - 1);
                children[within].iter().for_each(|child| child.visit(range, visit));
            }
        }
    }

    fn first_from(&self, key: T::Key) -> Option<T> {
        match &*self.node {
            Node::Leaf(entries) => entries.get(entries.partition_point(|it| it.key() < key)).copied(),
            Node::Branch(children) => {
                children[child_for(children, key)..].iter().find_map(|it| it.first_from(key))
            }
        }
    }

    fn last_before(&self, key: T::Key) -> Option<T> {
        match &*self.node {
            Node::Leaf(entries) => entries[..entries.partition_point(|it| it.key() < key)].last().copied(),
            Node::Branch(children) => {
                children[..=child_for(children, key)].iter().rev().find_map(|it| it.last_before(key))
            }
        }
    }

    /// Gives the new right half, if it had to split.
    fn update(&mut self, key: T::Key, change: impl FnOnce(Option<T>) -> Option<T>) -> Option<Self> {
        let node = Arc::make_mut(&mut self.node);
        let right = match node {
            Node::Leaf(entries) => {
                let at = entries.partition_point(|it| it.key() < key);
                let old = entries.get(at).copied().filter(|it| it.key() == key);
                let mut right = None;
                match (old, change(old)) {
                    (None, None) => {}
                    (None, Some(new)) => right = insert(entries, at, new),
                    (Some(_), Some(new)) => entries[at] = new,
                    (Some(_), None) => _ = entries.remove(at),
                }
                right.map(|entries| Self::new(entries[0].key(), Node::Leaf(entries)))
            }
            Node::Branch(children) => {
                let at = child_for(children, key);
                let half = children[at].update(key, change);
                if children[at].node.is_empty() {
                    children.remove(at);
                }
                let right = half.and_then(|half| insert(children, at + 1, half));
                right.map(|children| Self::new(children[0].from, Node::Branch(children)))
            }
        };
        self.total = node.total();
        right
    }
}

impl<T: Entry, S: Total<T>> Node<T, S> {
    fn is_empty(&self) -> bool {
        match self {
            Self::Leaf(entries) => entries.is_empty(),
            Self::Branch(children) => children.is_empty(),
        }
    }

    #[inline]
    fn total(&self) -> S {
        match self {
            Self::Leaf(entries) => entries.iter().map(S::of).fold(S::default(), S::then),
            Self::Branch(children) => children.iter().map(|it| it.total).fold(S::default(), S::then),
        }
    }
}

#[inline]
fn child_for<T: Entry, S>(children: &[Child<T, S>], key: T::Key) -> usize {
    match children {
        [.., last] if last.from <= key => children.len() - 1,
        _ => children[1..].partition_point(|child| child.from <= key),
    }
}

/// Gives what no longer fits. Most keys rise, so a node that overflows at its end stays full.
fn insert<E>(node: &mut Vec<E>, at: usize, new: E) -> Option<Vec<E>> {
    if at == FANOUT {
        return Some(vec![new]);
    }
    if node.len() == node.capacity() {
        node.reserve_exact((FANOUT - node.len()).clamp(1, FANOUT / 4));
    }
    node.insert(at, new);
    (node.len() > FANOUT).then(|| {
        let right = node.split_off(FANOUT / 2);
        node.shrink_to_fit();
        right
    })
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn it_is_a_sorted_set_whose_clones_keep_what_they_had(
        steps in proptest::collection::vec((0..3000u16, 0..4u8), 0..6000),
    ) {
        let (mut tree, mut set) = (Tree::<Only<u16>>::default(), std::collections::BTreeSet::new());
        let mut clones = Vec::new();
        for (step, (key, choice)) in steps.into_iter().enumerate() {
            if choice == 0 {
                (key..key + 3).for_each(|key| (tree.remove(key), _ = set.remove(&key)).0);
            } else {
                (tree.insert(Only(key)), _ = set.insert(key)).0
            }
            if step == 4000 {
                tree = Tree::from_sorted(&Vec::from_iter(set.iter().copied().map(Only)));
            }
            clones.extend((step % 1500 == 0).then(|| (tree.clone(), set.clone())));
        }
        for (tree, set) in clones.into_iter().chain([(tree, set)]) {
            assert_eq!(tree.len(), set.len());
            for key in 0..3001 {
                assert_eq!(tree.first_from(key).map(|it| it.0), set.range(key..).next().copied());
                assert_eq!(tree.last_before(key).map(|it| it.0), set.range(..key).next_back().copied());
            }
        }
    }
}
