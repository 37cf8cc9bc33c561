//! One copy of an object, driven as the protocol drives it.

use std::collections::BTreeMap;

use trellis_lattice::{AnyObject, Dot, Key, Object, Origin, Point, Rejected, Seen, list};

pub type Items = BTreeMap<String, i64>;

#[derive(Clone, Debug)]
pub struct Replica {
    pub key: Key,
    pub object: AnyObject,
    pub origin: Origin,
    /// What the object has retired, which its caller has to remember.
    pub retired: Seen,
}

/// An edit on its way to the other replicas.
#[derive(Clone, Debug)]
pub struct Sent {
    pub dot: Dot,
    pub id: u64,
    pub author: Seen,
    pub change: Vec<u8>,
}

pub fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

pub fn items_of(view: list::View) -> Items {
    assert!(view.items().is_sorted_by(|a, b| a.0 < b.0));
    view.items().map(|(item, quantity)| (item.to_owned(), quantity)).collect()
}

impl Replica {
    pub fn new(kind: char, origin: u64) -> Self {
        let key = Key::new(kind, "home");
        Self { object: AnyObject::empty(&key), key, origin: Origin(origin), retired: Seen::default() }
    }

    /// The same state, under another origin.
    pub fn copy(&self, origin: u64) -> Self {
        Self { origin: Origin(origin), ..self.clone() }
    }

    pub fn seen(&self) -> &Seen {
        self.object.seen(Point::Merged)
    }

    pub fn ever_seen(&self) -> Seen {
        self.seen().iter().chain(self.retired.iter()).collect()
    }

    pub fn try_edit(&mut self, edit: &[u8], id: u64, session: &Seen, covers: bool) -> Result<Sent, Rejected> {
        let mut change = Vec::new();
        self.object.prepare(edit, session, covers, &mut change)?;
        let dot = Dot { origin: self.origin, number: self.ever_seen().get(self.origin) + 1 + id % 3 };
        let sent = Sent { dot, id, author: self.seen().clone(), change };
        self.receive(&sent);
        Ok(sent)
    }

    /// Under a fresh id, for a session that has seen nothing.
    pub fn edit(&mut self, edit: &[u8]) -> Sent {
        let id = self.origin.0 << 40 | self.ever_seen().get(self.origin);
        self.try_edit(edit, id, &Seen::default(), true).unwrap()
    }

    pub fn receive(&mut self, sent: &Sent) {
        self.object.apply(sent.dot, sent.id, &sent.author, &sent.change).unwrap();
        if sent.author.retirements() < self.seen().retirements() {
            self.merge_delta(&[]);
        }
    }

    pub fn delta(&self) -> Vec<u8> {
        written(|out| self.object.unagreed(out))
    }

    pub fn merge(&mut self, other: &Self) {
        self.merge_delta(&other.delta());
    }

    pub fn merge_delta(&mut self, delta: &[u8]) {
        self.object.merge(delta, &self.retired).unwrap();
    }

    pub fn retire(&mut self, last_dots: &Seen) {
        self.object.retire(last_dots);
        self.retired.join(last_dots);
    }

    pub fn settle(&mut self) {
        self.object.agree(&self.delta()).unwrap();
    }

    /// Takes one log entry, and returns the outcome.
    pub fn take(&mut self, delta: &[u8], operation: &[u8]) -> Vec<u8> {
        self.object.agree(delta).unwrap();
        written(|out| self.object.step(operation, out).unwrap())
    }

    pub fn order(&mut self, operation: &[u8]) -> Vec<u8> {
        self.take(&self.delta(), operation)
    }

    pub fn bytes(&self) -> Vec<u8> {
        written(|out| self.object.encode(out))
    }

    pub fn reload(&mut self) {
        self.object = AnyObject::decode(&self.key, &self.bytes()).unwrap();
    }

    pub fn view(&self, point: Point) -> Vec<u8> {
        written(|out| self.object.view(point, out))
    }

    pub fn items(&self) -> Items {
        items_of(list::View::decode(&self.view(Point::Merged)).unwrap())
    }
}
