//! Sessions that make many edits and do not read, while others edit too.

use rand::prelude::*;
use trellis_lattice::list::Edit;
use trellis_lattice::{EditRequest, Rejected, Token};

use crate::replica::{Replica, sealed, written};

const REMOVE: Edit = Edit::Remove { item: "milk" };

fn add(item: &str, quantity: i64) -> Edit<'_> {
    Edit::Add { item, quantity }
}

#[derive(Clone, Default)]
struct Session {
    token: Token,
    edits: u64,
}

impl Session {
    /// Gives the answer's token, and keeps its own.
    fn send(&mut self, at: &mut Replica, edit: Edit) -> Result<Token, Rejected> {
        self.edits += 1;
        let request = sealed(self.edits + 1, &[edit]);
        let (accepted, _) = at.submit(&request, &self.token)?;
        Ok(at.token_of_edit(self.token.clone(), &request, accepted))
    }

    fn edit(&mut self, at: &mut Replica, edit: Edit) -> Result<(), Rejected> {
        self.send(at, edit).map(|token| self.token = token)
    }

    fn bytes(&self) -> usize {
        written(|out| self.token.write(out)).len()
    }
}

#[test]
fn a_run_that_nobody_interrupts_takes_constant_room() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    west.plain(add("milk", 100));
    ann.edit(&mut west, add("milk", 1)).unwrap();
    (0..5000).for_each(|nth| ann.edit(&mut west, add(&format!("jar {nth}"), 1)).unwrap());
    assert!(ann.bytes() < 200, "{} bytes", ann.bytes());
    ann.edit(&mut east, REMOVE).unwrap();
    east.merge(&west);
    assert_eq!(east.shown().quantity("milk"), 100);
}

#[test]
fn a_join_of_concurrent_answers_covers_just_their_edits_in_any_order() {
    for count in [9, 40, 1000] {
        let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
        let mut answers = Vec::from_iter((0..count).map(|nth| {
            (nth % (count / 4) == 0).then(|| west.plain(add("milk", 10_000)));
            ann.send(&mut west, add("milk", 1)).unwrap()
        }));
        let due = west.shown().quantity("milk") - count;
        answers.shuffle(&mut SmallRng::seed_from_u64(1));
        ann.token.join_all(&answers);
        ann.edit(&mut east, REMOVE).unwrap();
        east.merge(&west);
        assert_eq!(east.shown().quantity("milk"), due);
    }
}

/// Ann and Bob add in turn, so that each of her edits is a span.
fn in_turn(turns: usize, bobs_item: &str) -> (Replica, Session) {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    for _ in 0..turns {
        west.plain(add(bobs_item, 1000));
        ann.edit(&mut west, add("milk", 1)).unwrap();
    }
    (west, ann)
}

#[test]
fn a_token_with_too_many_gaps_is_refused_only_for_an_item_that_both_may_have_edited() {
    let (mut west, mut ann) = in_turn(256, "milk");
    assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), (Ok(()), 256_000));

    let (mut west, mut ann) = in_turn(2000, "milk");
    assert!(ann.bytes() < 1000, "{} bytes", ann.bytes());
    for at in [&mut Replica::list(2), &mut west] {
        assert_eq!(ann.edit(at, REMOVE), Err(Rejected::TokenTooOld));
        assert_eq!(ann.clone().edit(&mut at.clone(), Edit::Remove { item: "eggs" }), Ok(()));
        let request = EditRequest { only_seen: false, ..sealed(1, &[REMOVE]) };
        assert_eq!(at.submit(&request, &ann.token).err(), Some(Rejected::StaleToken));
        let fresh = at.fresh_token(ann.token.clone());
        assert!(at.submit(&sealed(1, &[REMOVE]), &fresh).is_ok());
    }
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn a_sessions_own_edits_of_a_long_item_are_neither_blurred_nor_summed_away_from_it() {
    let (mut west, mut ann) = in_turn(2000, "eggs");
    (0..2).for_each(|_| _ = west.collect(256));
    let mut east = Replica::list(2);
    ann.edits += 1_000_000;
    assert_eq!(ann.edit(&mut west, Edit::Change { item: "milk", by: -5 }), Ok(()));
    assert_eq!(west.shown().quantity("milk"), 1995);
    let request = sealed(1 << 30, &[REMOVE]);
    west.apply(&east.submit(&request, &ann.token).unwrap().1.unwrap());
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn a_token_of_format_4_keeps_its_edits_in_format_5() {
    let (mut west, mut ann) = (Replica { is_of_format_4: true, ..Replica::list(1) }, Session::default());
    west.plain(add("milk", 100));
    (0..8).for_each(|_| ann.edit(&mut west, add("milk", 1)).unwrap());
    assert!(!ann.token.is_extended());
    west.is_of_format_4 = false;
    (0..20).for_each(|_| ann.edit(&mut west, add("milk", 1)).unwrap());
    assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), (Ok(()), 100));
}
