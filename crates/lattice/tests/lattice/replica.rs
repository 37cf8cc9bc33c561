//! One copy of an object, driven as the protocol drives it.

use std::collections::BTreeMap;

use trellis_lattice::{
    AnyObject, Cut, Dot, EditName, Key, NamedEdits, Object, Origin, Point, Rejected, Seen, Submission, list,
};

pub type Items = BTreeMap<String, i64>;

#[derive(Clone, Debug)]
pub struct Replica {
    pub key: Key,
    pub object: AnyObject,
    pub origin: Origin,
    /// What the object has retired, which its caller has to remember.
    pub retired: Seen,
    /// How many entries it has taken.
    pub turn: u64,
}

/// An edit on its way to the other replicas.
#[derive(Clone, Debug)]
pub struct Sent {
    pub dot: Dot,
    pub author: Seen,
    pub change: Vec<u8>,
}

/// What a session has seen.
#[derive(Clone, Debug, Default)]
pub struct Token {
    pub seen: Seen,
    pub turn: u64,
    pub named_edits: NamedEdits,
}

impl Token {
    pub fn join(&mut self, other: &Self) {
        self.seen.join(&other.seen);
        self.turn = self.turn.max(other.turn);
        self.named_edits.join(&other.named_edits);
    }

    /// Takes a replica's answer, and names its newest edits as if no other replica were known to have any.
    pub fn read(&mut self, replica: &Replica) {
        self.read_beyond(replica, &Seen::default());
    }

    pub fn read_beyond(&mut self, replica: &Replica, everywhere: &Seen) {
        let covers_session = replica.ever_seen().covers(&self.seen);
        self.join(&replica.token());
        self.named_edits
            .note_seen(&replica.object.unreplicated_edits(&self.seen, everywhere), covers_session);
    }

    pub fn note_own(&mut self, edit: list::Edit, name: EditName) {
        edit.hash(name).into_iter().for_each(|hash| self.named_edits.note_own(hash));
    }
}

/// All that a request has beside its edit.
#[derive(Clone, Debug, Default)]
pub struct Manner {
    pub name: EditName,
    pub token: Token,
    pub only_seen: bool,
    pub lacks_object: bool,
}

impl Manner {
    pub fn under(id: u64) -> Self {
        Self { name: EditName::new(Some(&id.to_le_bytes()), None), ..Self::default() }
    }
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
        Self {
            object: AnyObject::empty(&key),
            key,
            origin: Origin(origin),
            retired: Seen::default(),
            turn: 0,
        }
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

    pub fn token(&self) -> Token {
        Token { seen: self.seen().clone(), turn: self.turn, named_edits: NamedEdits::NONE }
    }

    pub fn try_edit(&mut self, edit: &[u8], manner: &Manner) -> Result<Sent, Rejected> {
        let (Manner { name, only_seen, lacks_object, token }, had) = (manner.clone(), self.ever_seen());
        let ahead: Seen = token.seen.iter().filter(|dot| !had.has(*dot)).collect();
        let submission = Submission {
            edit,
            name,
            only_seen,
            token: &token.seen,
            ahead: &ahead,
            named_edits: &token.named_edits,
            turn: token.turn.max(self.turn),
            covers_session: ahead.is_empty() && self.turn >= token.turn,
            lacks_object,
            origin: self.origin,
        };
        let mut change = Vec::new();
        self.object.prepare(&submission, &mut change)?;
        // An origin's other numbers go to other objects.
        let number = had.get(self.origin).saturating_add(1 + change.len() as u64 % 3);
        let sent = Sent { dot: Dot { origin: self.origin, number }, author: self.seen().clone(), change };
        self.receive(&sent);
        Ok(sent)
    }

    /// Under a fresh id, for a session that has seen nothing.
    pub fn edit(&mut self, edit: &[u8]) -> Sent {
        self.try_edit(edit, &Manner::under(self.origin.0 << 40 | self.ever_seen().get(self.origin))).unwrap()
    }

    pub fn receive(&mut self, sent: &Sent) {
        self.object.apply(sent.dot, &sent.author, &sent.change).unwrap();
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
        self.agree(&self.delta());
    }

    /// Begins an entry.
    pub fn agree(&mut self, delta: &[u8]) {
        self.object.agree(delta).unwrap();
        self.turn += 1;
    }

    /// The cut of a cluster in which all have long been where this replica is.
    pub fn whole_cut(&self) -> Cut {
        Cut { seen: self.ever_seen(), turn: self.turn, unfolded: Some(32), ..Cut::default() }
    }

    /// Takes entries that collect up to `cut`, and says how many were worth taking.
    pub fn collect(&mut self, cut: impl Fn(&Self) -> Cut) -> usize {
        let next = || {
            let cut = self.object.cut(&cut(self), |_| false)?;
            self.settle();
            self.object.collect(self.turn, &cut);
            Some(())
        };
        std::iter::from_fn(next).take(100).count()
    }

    /// As the protocol joins whole objects: the one that is ahead merges the other's delta.
    pub fn join(&self, other: &Self) -> Self {
        let (ahead, behind) = if other.turn > self.turn { (other, self) } else { (self, other) };
        let mut replica = ahead.copy(self.origin.0);
        replica.merge(behind);
        replica
    }

    /// Takes one log entry, and returns the outcome.
    pub fn take(&mut self, delta: &[u8], operation: &[u8]) -> Vec<u8> {
        self.agree(delta);
        written(|out| self.object.step(self.turn, operation, out).unwrap())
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
