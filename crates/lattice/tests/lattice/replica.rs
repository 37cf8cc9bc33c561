//! One object with as much of a replica around it as edits and tokens need.

use std::collections::BTreeMap;

use trellis_lattice::list::{self, Edit};
use trellis_lattice::{
    Accepted, AnyObject, Cut, Dot, EditRequest, Frontier, Key, Object, Origin, Point, Rejected, RequestId,
    ResentRuns, Seen, Span, Submission, Token, counter,
};

#[derive(Clone)]
pub struct Replica {
    pub key: Key,
    pub object: AnyObject,
    pub origin: Origin,
    pub turn: u64,
    /// Every dot that it has merged, retired ones too.
    pub have: Seen,
    /// What it knows that all replicas have.
    pub everywhere: Seen,
    /// Without it, the time is that of each request's id.
    pub unix_millis: Option<u64>,
    pub old_ids_before: u64,
    pub is_unverified: bool,
    pub is_of_format_4: bool,
    /// Its decreases take only from what they have seen.
    pub is_of_format_6: bool,
    pub is_of_format_7: bool,
    /// The dot that the last request has added, with the numbers since the one before.
    pub made: Option<Span>,
    pub resent: ResentRuns,
}

pub type NewList = fn(u64) -> Replica;
/// Formats 5 and 6, which count decreases by different rules.
pub const FORMATS: [NewList; 3] = [Replica::list, Replica::list_of_format_6, Replica::list_of_format_7];

/// A change as it travels.
#[derive(Clone, Debug)]
pub struct Sent {
    pub dot: Dot,
    pub author: Frontier,
    pub change: Vec<u8>,
}

/// A step of the agreed log.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub delta: Vec<u8>,
    pub operation: Option<Vec<u8>>,
    pub cut: Option<Cut>,
    pub retired: Option<Seen>,
    pub is_of_format_5: bool,
    pub is_of_format_6: bool,
    pub is_of_format_7: bool,
    pub masks_late_copies: bool,
}

/// A counter shows as its item `milk`. The list's own fields have the empty item.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shown {
    pub items: BTreeMap<String, i64>,
    pub fields: BTreeMap<(String, String), String>,
}

impl Shown {
    pub fn of(view: list::View) -> Self {
        let field = |(item, field, text): (Option<&str>, &str, &str)| {
            ((item.unwrap_or_default().into(), field.into()), text.into())
        };
        Self {
            items: view.items().map(|(item, quantity)| (item.into(), quantity)).collect(),
            fields: view.fields().map(field).collect(),
        }
    }

    pub fn quantity(&self, item: &str) -> i64 {
        self.items.get(item).copied().unwrap_or(0)
    }

    pub fn text(&self, item: &str, field: &str) -> Option<&str> {
        self.fields.get(&(item.into(), field.into())).map(String::as_str)
    }
}

pub fn id(unix_millis: u64, serial: u64) -> RequestId {
    RequestId((u128::from(unix_millis) << 80 | u128::from(serial)).to_be_bytes())
}

/// With an id and `only_seen`.
pub fn sealed(serial: u64, edits: &[Edit]) -> EditRequest {
    EditRequest {
        edit: Edit::encode_batch(edits),
        id: Some(id(serial, serial)),
        only_seen: true,
        ..Default::default()
    }
}

pub fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

impl Replica {
    pub fn new(kind: char, origin: u64) -> Self {
        let (key, none) = (Key::new(kind, "home"), Seen::default());
        let (object, origin) = (AnyObject::empty(&key), Origin(origin));
        Self {
            key,
            object,
            origin,
            turn: 0,
            have: none.clone(),
            everywhere: none,
            unix_millis: None,
            old_ids_before: 0,
            is_unverified: false,
            is_of_format_4: false,
            is_of_format_6: false,
            is_of_format_7: false,
            made: None,
            resent: ResentRuns::default(),
        }
    }

    pub fn list(origin: u64) -> Self {
        Self::new(list::KIND, origin)
    }

    pub fn list_of_format_6(origin: u64) -> Self {
        Self { is_of_format_6: true, ..Self::list(origin) }
    }

    pub fn list_of_format_7(origin: u64) -> Self {
        Self { is_of_format_7: true, ..Self::list_of_format_6(origin) }
    }

    /// An entry with all that it has, in its format, which is 5 at least.
    pub fn entry(&self) -> Entry {
        let Self { is_of_format_6, is_of_format_7, .. } = *self;
        Entry {
            delta: self.delta(),
            is_of_format_5: true,
            is_of_format_6,
            is_of_format_7,
            ..Entry::default()
        }
    }

    pub fn frontier(&self) -> Frontier {
        Frontier { turn: self.turn, seen: self.object.seen(Point::Merged).clone() }
    }

    pub fn bytes(&self) -> Vec<u8> {
        written(|out| self.object.encode(out))
    }

    pub fn delta(&self) -> Vec<u8> {
        written(|out| self.object.unagreed(out))
    }

    pub fn view(&self, point: Point) -> Vec<u8> {
        written(|out| self.object.view(point, out))
    }

    pub fn shown(&self) -> Shown {
        self.shown_at(Point::Merged)
    }

    pub fn shown_at(&self, point: Point) -> Shown {
        let view = self.view(point);
        if self.key.kind() == Some(list::KIND) {
            return Shown::of(list::View::decode(&view).unwrap());
        }
        let value = counter::View::decode(&view).unwrap().value;
        Shown {
            items: (value != 0).then(|| ("milk".into(), value)).into_iter().collect(),
            ..Shown::default()
        }
    }

    pub fn reload(&mut self) {
        self.object = AnyObject::decode(&self.key, &self.bytes()).unwrap();
    }

    pub fn retired(&self) -> Seen {
        if self.have.retirements() > 0 { self.have.clone() } else { Seen::default() }
    }

    /// There is no change if it is a repeat.
    pub fn submit(
        &mut self,
        request: &EditRequest,
        token: &Token,
    ) -> Result<(Accepted, Option<Sent>), Rejected> {
        let token = &self.taken_in(request.sight(token).into_owned());
        let seen = token.dots().chain(request.answered.iter().flat_map(|it| it.dots_seen_by_its_edit()));
        let ahead = &seen.filter(|dot| !self.have.has(*dot)).collect();
        let (old_ids_before, is_unverified, mut change) =
            (self.old_ids_before, self.is_unverified, Vec::new());
        let submission = Submission {
            request,
            token,
            ahead,
            hidden: &Default::default(),
            unsalvaged: &[],
            lacks_object: false,
            unix_millis: self.unix_millis.or(request.id.map(RequestId::unix_millis)).unwrap_or(0),
            old_ids_before,
            is_unverified,
            is_of_format_6: self.is_of_format_6,
            is_of_format_7: self.is_of_format_7,
        };
        let accepted = self.object.prepare(&submission, &mut change)?;
        let dot = Dot { origin: self.origin, number: self.have.get(self.origin) + 2 };
        let sent = (!change.is_empty()).then(|| Sent { dot, author: self.frontier(), change });
        self.made = sent.as_ref().map(|_| Span { after: self.have.get(self.origin), ..Span::of(dot) });
        sent.iter().for_each(|sent| self.apply(sent));
        Ok((accepted, sent))
    }

    /// An edit whose caller gave neither id nor token.
    pub fn try_plain(&mut self, edit: &[u8]) -> Result<Sent, Rejected> {
        let serial =
            xxhash_rust::xxh3::xxh3_64_with_seed(&self.origin.0.to_le_bytes(), self.have.get(self.origin));
        let id = RequestId((1 << 80 | u128::from(serial >> 16) << 32).to_be_bytes()).made_by_a_node();
        let request =
            EditRequest { edit: edit.into(), id: Some(id), is_first_copy: true, ..Default::default() };
        self.submit(&request, &Token::default()).map(|(_, sent)| sent.unwrap())
    }

    pub fn plain(&mut self, edit: Edit) -> Sent {
        self.try_plain(&edit.encode()).unwrap()
    }

    pub fn apply(&mut self, sent: &Sent) {
        if self.have.add(sent.dot) {
            self.object.apply(sent.dot, &sent.author.seen, &sent.change).unwrap();
        }
    }

    /// Takes the delta of a replica that is at no later turn.
    pub fn merge(&mut self, from: &Self) {
        self.object.merge(&from.delta(), &self.retired()).unwrap();
        self.have.join(&from.have);
    }

    /// Gives the outcome.
    pub fn take(&mut self, entry: &Entry) -> Vec<u8> {
        self.turn += 1;
        self.object.agree(&entry.delta).unwrap();
        if entry.is_of_format_5 || entry.is_of_format_6 {
            self.object.mend(self.turn);
        }
        if entry.is_of_format_6 {
            self.object.use_format_6();
        }
        if entry.is_of_format_7 {
            self.object.use_format_7();
        }
        if entry.masks_late_copies {
            self.object.mask_late_copies();
        }
        self.have.join(self.object.seen(Point::Merged));
        let outcome = written(|out| entry.operation.iter().for_each(|it| self.object.step(it, out).unwrap()));
        entry.cut.iter().for_each(|cut| self.object.collect(self.turn, cut));
        entry.retired.iter().for_each(|dots| self.object.retire(dots, true));
        self.have.join(self.object.seen(Point::Merged));
        outcome
    }

    /// Collects as if it were the only replica, and every id were old.
    pub fn collect(&mut self, unsummed: u32) -> Entry {
        self.collect_in(false, unsummed)
    }

    pub fn collect_in(&mut self, is_of_format_5: bool, unsummed: u32) -> Entry {
        let (seen, turn) = (self.have.clone(), self.turn);
        let cut = Cut { seen, turn, ids_before: u64::MAX, unsummed: Some(unsummed), ..Cut::default() };
        let entry = Entry { cut: Some(cut), is_of_format_5, ..self.entry() };
        self.take(&entry);
        entry
    }

    fn taken_in(&self, mut token: Token) -> Token {
        if !self.is_of_format_4 {
            token.extend();
        }
        token
    }

    /// For the last request.
    pub fn token_of_edit(&mut self, token: Token, request: &EditRequest, accepted: Accepted) -> Token {
        let mut token = self.taken_in(token);
        if let Some(answered) = &request.answered {
            token.let_go_of_copies(answered, &mut self.resent);
            self.shorten(&mut token);
        }
        let (frontier, clock) = (self.frontier(), self.object.clock());
        token.note_edit(accepted, self.made, &frontier, clock, || {
            self.object.unreplicated_edits(&self.everywhere)
        });
        token.forget_unnamed(&self.everywhere);
        self.answer_with(token)
    }

    fn answer_with(&self, mut token: Token) -> Token {
        token.note_spread(&self.everywhere);
        if !self.is_of_format_7 {
            token.drop_parts_of_format_7();
        }
        travelled(&token)
    }

    pub fn fresh_token(&mut self, token: Token, request: &EditRequest) -> Token {
        let mut token = self.taken_in(token);
        if self.is_of_format_6 {
            token.list_blurred_items();
        }
        token.refresh(
            &self.object.taken_items(&request.edit),
            &self.frontier(),
            self.object.clock(),
            &self.object.unreplicated_edits(&self.everywhere),
        );
        self.answer_with(token)
    }

    /// None if the replica is behind the token.
    pub fn read(&mut self, token: Token) -> Option<Token> {
        let mut token = self.taken_in(token);
        (self.turn >= token.frontier.turn && self.have.covers(&token.frontier.seen)).then(|| {
            self.shorten(&mut token);
            token.show(
                &self.frontier(),
                self.object.clock(),
                &self.object.unreplicated_edits(&self.everywhere),
            );
            self.answer_with(token)
        })
    }

    fn shorten(&self, token: &mut Token) {
        let seen = self.object.seen(Point::Merged);
        token.frontier.seen.retain(|dot| seen.has(dot) || !self.have.has(dot));
    }
}

fn travelled(token: &Token) -> Token {
    let back = Token::read(&written(|out| token.write(out))).unwrap();
    assert_eq!(back, *token);
    assert_eq!(postcard::from_bytes(&postcard::to_extend(token, Vec::new()).unwrap()).as_ref(), Ok(token));
    back
}
