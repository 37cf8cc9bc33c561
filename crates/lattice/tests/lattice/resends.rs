//! A session resends an add whose only copy is lost, and then a later edit that is already collected.
//! That one knows the add only by its lost dot, since its token had no room for the name.

use trellis_lattice::list::{Edit, Operation};
use trellis_lattice::{Cut, EditRequest, Garbage, Object, Rejected, Seen, Token, Writer};

use crate::carried::{change, send};
use crate::replica::{Entry, Replica, sealed};

const DECREASE: Edit = Edit::Change { item: "milk", by: -3 };
const REMOVE: Edit = Edit::Remove { item: "milk" };
const TEA: Edit = Edit::Add { item: "tea", quantity: 7 };
/// Each with what it leaves of milk 5.
const TAKERS: [(Edit, i64); 3] = [(DECREASE, 2), (REMOVE, 0), (Edit::Set { item: "milk", quantity: 1 }, 1)];

/// What a collection keeps of the later edit's id.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kept {
    Whole,
    Mark,
    Watermark,
}

struct Rescue {
    west: Replica,
    /// Has the add's first copy.
    lost: Replica,
    add: EditRequest,
    later: EditRequest,
    token_of_later: Token,
}

impl Rescue {
    fn new(edits: &[Edit], kept: Kept) -> Self {
        Self::with_edits_between(38, edits, kept)
    }

    fn with_edits_between(count: u8, edits: &[Edit], kept: Kept) -> Self {
        let ([mut west, mut lost], mut token) = ([1, 2].map(Replica::list_of_format_6), Token::default());
        let (mut add, mut later) = (change(1, 5), sealed(99, edits));
        match kept {
            Kept::Whole => later.writer = Some(Writer(1)),
            Kept::Mark => {}
            Kept::Watermark => {
                (later.id, later.is_first_copy) = (later.id.map(|it| it.made_by_a_node()), true);
            }
        }
        send(&mut lost, &add, &mut token);
        add.answered = Some(token.clone().into());
        for serial in (2..).take(count.into()) {
            send(&mut lost, &sealed(serial, &[Edit::Add { item: "eggs", quantity: 1 }]), &mut token);
        }
        let token_of_later = token.clone();
        send(&mut west, &later, &mut token);
        let (answered, after) = (Some(token.into()), Vec::from_iter(add.id));
        let later = EditRequest { answered, after, is_first_copy: false, ..later };
        west.old_ids_before = 200;
        let mut rescue = Self { west, lost, add, later, token_of_later };
        rescue.collect(256, Seen::NONE);
        rescue
    }

    /// The shard has passed the `retired` dots, as it does those in a hole of a log.
    fn collect(&mut self, unsummed: u32, retired: Seen) {
        self.west.take(&self.collection(unsummed, retired));
    }

    fn collection(&self, unsummed: u32, retired: Seen) -> Entry {
        let (seen, turn, unsummed) = (self.west.have.clone(), self.west.turn, Some(unsummed));
        let cut = Cut { seen, turn, ids_before: 200, unsummed, retired, ..Cut::default() };
        Entry { cut: Some(cut), ..self.west.entry() }
    }

    /// Says whether the later edit has got a new copy.
    fn resend(&mut self) -> Result<bool, Rejected> {
        self.west.submit(&self.add, &Token::default()).unwrap();
        self.west.submit(&self.later, &self.token_of_later).map(|it| it.1.is_some())
    }

    fn milk_and_tea(&mut self) -> (i64, i64) {
        assert!(!self.west.object.is_in_doubt(&self.west.have, None));
        (self.west.shown().quantity("milk"), self.west.shown().quantity("tea"))
    }
}

#[test]
fn a_collected_edit_takes_its_resent_add_and_counts_once() {
    for kept in [Kept::Whole, Kept::Mark, Kept::Watermark] {
        for (taker, milk) in TAKERS {
            for (edits, tea) in [(&[taker][..], 0), (&[TEA, taker], 7)] {
                let mut rescue = Rescue::new(edits, kept);
                let mut peer = rescue.west.clone();
                assert_eq!(rescue.resend(), Ok(true), "{edits:?}, {kept:?}");
                assert_eq!(rescue.resend(), Ok(false), "one new copy will do");
                peer.merge(&rescue.west);
                assert_eq!(peer.shown(), rescue.west.shown());
                for unsummed in [256, 0, 0, 0] {
                    assert_eq!(rescue.milk_and_tea(), (milk, tea), "{edits:?}, {kept:?}");
                    rescue.collect(unsummed, Seen::NONE);
                }
                assert_eq!(rescue.milk_and_tea(), (milk, tea), "{edits:?}, {kept:?}");
            }
        }
    }
}

#[test]
fn an_add_counts_once_beside_a_new_copy_if_its_first_turns_up() {
    for (taker, milk) in TAKERS {
        let mut rescue = Rescue::new(&[taker], Kept::Mark);
        assert_eq!(rescue.resend(), Ok(true));
        rescue.west.merge(&rescue.lost);
        assert_eq!(rescue.milk_and_tea(), (milk, 0), "{taker:?}");
    }
}

/// A watermark cannot say that the tea has counted, so there the new copy leaves it out.
#[test]
fn the_bought_part_of_a_collected_batch_does_not_count_again() {
    for kept in [Kept::Whole, Kept::Mark, Kept::Watermark] {
        let mut rescue = Rescue::new(&[TEA, DECREASE], kept);
        let checkout = Operation::Checkout { shopper: "ann", round: 0 }.encode();
        rescue.west.take(&Entry { operation: Some(checkout), ..rescue.west.entry() });
        rescue.collect(256, Seen::NONE);
        let mut peer = rescue.west.clone();
        assert_eq!((rescue.resend(), rescue.milk_and_tea()), (Ok(true), (2, 0)), "{kept:?}");
        peer.merge(&rescue.west);
        assert_eq!(peer.shown(), rescue.west.shown());
        rescue.collect(256, Seen::NONE);
        assert_eq!((rescue.resend(), rescue.milk_and_tea()), (Ok(false), (2, 0)), "{kept:?}");
    }
}

#[test]
fn a_collected_edit_that_has_taken_its_add_is_acknowledged() {
    for (taker, milk) in TAKERS {
        let mut rescue = Rescue::new(&[taker], Kept::Whole);
        rescue.west.merge(&rescue.lost);
        for unsummed in [256, 0, 0, 0] {
            rescue.collect(unsummed, Seen::NONE);
            let resent = rescue.west.submit(&rescue.later, &rescue.token_of_later);
            assert_eq!(resent.map(|it| it.1.is_some()), Ok(false), "{taker:?}");
            assert_eq!(rescue.milk_and_tea(), (milk, 0));
        }
    }
}

#[test]
fn a_collected_edit_takes_its_resent_add_under_that_adds_new_token() {
    for (taker, milk) in TAKERS {
        let (mut rescue, mut token) = (Rescue::new(&[taker], Kept::Mark), Token::default());
        send(&mut rescue.west, &rescue.add, &mut token);
        assert!(send(&mut rescue.west, &rescue.later, &mut token).is_some(), "{taker:?}");
        assert_eq!(rescue.milk_and_tea(), (milk, 0), "{taker:?}");
    }
}

#[test]
fn a_collected_edit_takes_its_resent_add_after_the_shard_has_passed_the_lost_one() {
    for (edits_between, kept) in [(38, Kept::Whole), (38, Kept::Mark), (38, Kept::Watermark), (0, Kept::Mark)]
    {
        for (taker, milk) in TAKERS {
            let mut rescue = Rescue::with_edits_between(edits_between, &[taker], kept);
            rescue.collect(256, rescue.lost.have.clone());
            // A first copy that names the add needs no other.
            assert_eq!(rescue.resend(), Ok(edits_between > 0), "{taker:?}, {kept:?}");
            assert_eq!(rescue.milk_and_tea(), (milk, 0), "{taker:?}, {kept:?}");
        }
    }
}

#[test]
fn a_collected_edit_takes_its_resent_add_though_a_collection_passes_the_lost_one_meanwhile() {
    for kept in [Kept::Whole, Kept::Mark, Kept::Watermark] {
        for (taker, milk) in TAKERS {
            let mut rescue = Rescue::new(&[taker], kept);
            let under_way = rescue.collection(256, rescue.lost.have.clone());
            assert_eq!(rescue.resend(), Ok(true));
            rescue.west.take(&under_way);
            for _ in 0..3 {
                assert_eq!(rescue.milk_and_tea(), (milk, 0), "{taker:?}, {kept:?}");
                rescue.collect(256, rescue.lost.have.clone());
            }
        }
    }
}

#[test]
fn a_resent_add_is_not_summed_before_the_edit_that_has_seen_it_is_resent() {
    for (taker, milk) in TAKERS {
        for is_passed in [false, true] {
            let mut rescue = Rescue::new(&[taker], Kept::Whole);
            rescue.west.is_of_format_7 = true;
            let passed = if is_passed { rescue.lost.have.clone() } else { Seen::NONE };
            rescue.collect(256, passed.clone());
            rescue.west.submit(&rescue.add, &Token::default()).unwrap();
            (50..54)
                .for_each(|serial| _ = send(&mut rescue.west, &change(serial, 100), &mut Token::default()));
            (0..4).for_each(|_| rescue.collect(0, passed.clone()));
            assert_eq!(rescue.resend(), Ok(true), "{taker:?}");
            assert_eq!(rescue.milk_and_tea(), (400 + milk, 0), "{taker:?}");
        }
    }
}

/// Before format 7. A sum cannot give the add back.
#[test]
fn a_collected_edit_is_not_acknowledged_if_its_resent_add_is_summed_first() {
    for (taker, _) in TAKERS {
        for is_passed in [false, true] {
            let mut rescue = Rescue::new(&[taker], Kept::Whole);
            let passed = if is_passed { rescue.lost.have.clone() } else { Seen::NONE };
            rescue.collect(256, passed.clone());
            rescue.west.submit(&rescue.add, &Token::default()).unwrap();
            (50..54)
                .for_each(|serial| _ = send(&mut rescue.west, &change(serial, 100), &mut Token::default()));
            (0..4).for_each(|_| rescue.collect(0, passed.clone()));
            let resent = rescue.west.submit(&rescue.later, &rescue.token_of_later);
            assert_eq!(resent.map(|it| it.1.is_some()), Err(Rejected::TokenTooOld), "{taker:?}");
        }
    }
}

#[test]
fn the_wait_for_a_resend_asks_for_no_collection_and_ends_once_no_node_would_take_one() {
    let mut rescue = Rescue::new(&[REMOVE], Kept::Whole);
    let cut_on = |day, rescue: &Rescue| {
        let stable = Cut { days: (day, day), ..rescue.collection(256, Seen::NONE).cut.unwrap() };
        rescue.west.object.cut(&stable, |_| true)
    };
    assert_eq!(cut_on(31, &rescue), None);
    let cut = cut_on(32, &rescue);
    rescue.west.take(&Entry { cut, ..rescue.west.entry() });
    assert_eq!(rescue.west.object.garbage(), Garbage::None);
    assert_eq!(rescue.resend(), Err(Rejected::IdExpired(100)));
}

#[test]
fn a_decrease_that_was_removed_and_collected_is_acknowledged_beside_the_add_that_it_named() {
    let (mut west, mut token) = (Replica::list_of_format_6(1), Token::default());
    let add = change(1, 5);
    send(&mut west, &add, &mut Token::default());
    let decrease = EditRequest { after: Vec::from_iter(add.id), writer: Some(Writer(1)), ..change(2, -3) };
    send(&mut west, &decrease, &mut token);
    let resent = EditRequest { answered: Some(token.clone().into()), ..decrease };
    send(&mut west, &sealed(3, &[REMOVE]), &mut token);
    let (seen, turn) = (west.have.clone(), west.turn);
    let cut = Cut { seen, turn, ids_before: 200, unsummed: Some(256), ..Cut::default() };
    west.take(&Entry { cut: Some(cut), ..west.entry() });
    assert_eq!(west.shown().quantity("milk"), 5, "the remove has not seen the add");
    assert_eq!(west.submit(&resent, &Token::default()).map(|it| it.1.is_some()), Ok(false));
}
