//! A session makes and reads more edits behind a cut than its token can name, and then turns to the majority.

use std::collections::BTreeSet;

use rand::prelude::*;
use trellis_lattice::list::Edit;
use trellis_lattice::{Dot, EditRequest, Object, RequestId, Token, Writer};

use crate::carried::send;
use crate::replica::{Replica, id, sealed, written};
use crate::search::seeds;

const REMOVE: Edit = Edit::Remove { item: "milk" };

/// Who names an edit.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Maker {
    Library(u32),
    /// Its ids have no mark.
    Caller,
    Node,
    Numbers(u64),
}

impl Maker {
    fn request(self, serial: u64, edit: Edit) -> EditRequest {
        let (mut request, id) = (sealed(serial, &[edit]), id(serial, serial << 32));
        match self {
            Self::Library(mark) => {
                request.id = Some(RequestId(
                    (u128::from_be_bytes(id.0) | u128::from(0xb500_0100 + mark)).to_be_bytes(),
                ));
            }
            Self::Caller => request.id = Some(id),
            Self::Node => (request.id, request.is_first_copy) = (Some(id.made_by_a_node()), true),
            Self::Numbers(writer) => {
                (request.id, request.writer, request.number) = (None, Some(Writer(100 + writer)), serial);
            }
        }
        request
    }
}

fn add(item: &str, quantity: i64) -> Edit<'_> {
    Edit::Add { item, quantity }
}

/// None while it is in doubt.
fn milk(at: &mut Replica) -> Option<i64> {
    (!at.object.is_in_doubt(&Default::default(), None)).then(|| at.shown().quantity("milk"))
}

#[test]
fn no_edit_of_another_maker_is_in_doubt_however_many_the_token_covers() {
    use Maker::*;
    let pairs = [Library(1), Caller, Node, Numbers(1)]
        .map(|ann| [Library(2), Caller, Node, Numbers(2)].map(|bob| (ann, bob)));
    for (ann, bob) in pairs.concat().into_iter().filter(|it| *it != (Caller, Caller)) {
        for has_read in [false, true] {
            let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_7), Token::default());
            for serial in 1..=1000 {
                send(&mut east, &ann.request(2 * serial, add("milk", 1)), &mut token);
                send(&mut west, &bob.request(2 * serial + 1, add("milk", 1)), &mut Token::default());
            }
            if has_read {
                token = east.read(Token::default()).unwrap();
            }
            assert!(written(|out| token.write(out)).len() < 500);
            send(&mut west, &Library(1).request(3000, REMOVE), &mut token);
            assert_eq!(milk(&mut west), Some(1000), "{ann:?} and {bob:?}");
        }
    }
}

#[test]
#[should_panic(expected = "it is in doubt")]
fn known_issue_no_edit_that_was_sent_once_is_in_doubt_if_the_ids_on_both_sides_have_no_mark() {
    let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_7), Token::default());
    for serial in 1..=200 {
        send(&mut east, &Maker::Caller.request(2 * serial, add("milk", 1)), &mut token);
        send(&mut west, &Maker::Caller.request(2 * serial + 1, add("milk", 1)), &mut Token::default());
    }
    send(&mut west, &Maker::Caller.request(1000, REMOVE), &mut token);
    assert_eq!(milk(&mut west), Some(200), "it is in doubt");
}

/// Ann reads Bob's earlier adds behind the cut, and a fresh token tells her of his later ones.
#[test]
fn no_edit_is_in_doubt_that_its_maker_sent_after_moving_to_the_majority() {
    let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list_of_format_7), Token::default());
    for serial in 1..=400 {
        let (bobs_side, item) = if serial <= 200 {
            (&mut east, "milk")
        } else {
            (&mut west, ["milk", "eggs"][serial as usize % 2])
        };
        send(bobs_side, &Maker::Library(2).request(2 * serial, add(item, 1)), &mut Token::default());
        send(&mut east, &Maker::Library(1).request(2 * serial + 1, add("milk", 1)), &mut token);
        token = east.read(token).unwrap();
    }
    token = west.fresh_token(token, &sealed(0, &[Edit::Remove { item: "eggs" }]));
    send(&mut west, &Maker::Library(1).request(1000, REMOVE), &mut token);
    assert_eq!(milk(&mut west), Some(100));
}

/// Some edits reach both sides, there may be more makers than a token keeps, and the format may rise meanwhile.
#[test]
fn a_copy_of_an_edit_that_a_removal_has_seen_never_shows() {
    let mut endings = [0; 2];
    for seed in seeds(1500) {
        let r = &mut SmallRng::seed_from_u64(seed);
        let mut replicas =
            [1, 2, 3].map(if r.random() { Replica::list_of_format_7 } else { Replica::list_of_format_6 });
        let (libraries, steps) = (*[1, 3, 80].choose(r).unwrap(), r.random_range(10..300));
        let (mut token, mut has, mut knew) =
            (Token::default(), <[BTreeSet<u64>; 3]>::default(), BTreeSet::new());
        let reads = *[0.0, 0.02, 0.3].choose(r).unwrap();
        for serial in 1..=steps {
            replicas[r.random_range(0..3)].is_of_format_7 |= r.random_bool(0.2);
            let (first, is_own) = (r.random_range(0..3), r.random());
            // Most makers keep to one side.
            let side = u32::from(first == 0 && r.random_bool(0.97));
            let maker = match r.random_range(0..40) {
                0 => Maker::Caller,
                1..5 => Maker::Node,
                5..9 => Maker::Numbers(side.into()),
                _ => Maker::Library(2 * r.random_range(0..libraries) + side),
            };
            let mut request = maker.request(serial, add("milk", serial as i64));
            let second = r.random_bool(1.0 / steps as f64).then(|| (first + r.random_range(1..3)) % 3);
            for at in [first].into_iter().chain(second) {
                let is_heard = is_own && at != 0 && !knew.contains(&serial);
                let mut answer = if is_heard && r.random() { token.clone() } else { Token::default() };
                send(&mut replicas[at], &request, &mut answer);
                has[at].insert(serial);
                request.is_first_copy = false;
                if is_heard {
                    token.join(&if r.random_bool(0.1) { answer.edit_only() } else { answer });
                    knew.insert(serial);
                }
            }
            if r.random_bool(reads) {
                let at = r.random_range(1..3);
                let shown = replicas[at].read(token.clone()).filter(|_| knew.is_subset(&has[at]));
                match shown {
                    Some(shown) => token = shown,
                    None => token.join(&replicas[at].read(Token::default()).unwrap().sight_only()),
                }
                knew.extend(&has[at]);
            }
        }
        let [west, ..] = &mut replicas;
        send(west, &Maker::Caller.request(1000, REMOVE), &mut token);
        let due = has[0].difference(&knew).sum::<u64>() as i64;
        assert!(milk(west).is_none_or(|it| it == due), "seed {seed}: {:?}, not {due}", milk(west));
        endings[usize::from(milk(west).is_some())] += 1;
    }
    assert!(endings.iter().all(|it| *it > 100), "too tame: {endings:?}");
}

/// Edits at east, each with the token of its first answer.
struct Stranded {
    west: Replica,
    east: Replica,
    token: Token,
    resends: Vec<EditRequest>,
    serial: u64,
}

impl Stranded {
    fn new() -> Self {
        let [west, east] = [1, 2].map(Replica::list_of_format_7);
        Self { west, east, token: Token::default(), resends: Vec::new(), serial: 0 }
    }

    fn edit_under(&mut self, mut token: Token, edit: Edit) -> (EditRequest, Token) {
        self.serial += 1;
        let request = sealed(self.serial, &[edit]);
        send(&mut self.east, &request, &mut token);
        (request, token)
    }

    /// If it `is_interrupted`, another session's edit comes before each.
    fn edit(&mut self, count: usize, is_interrupted: bool) {
        for _ in 0..count {
            is_interrupted.then(|| self.edit_under(Token::default(), add("tea", 1)));
            let (request, token) = self.edit_under(self.token.clone(), add("eggs", 1));
            self.resends.push(EditRequest { answered: Some(token.clone().into()), ..request });
            self.token = token;
        }
    }

    /// Sends them again in order, and gives the last dot behind the cut that the answers need.
    fn rescue(&mut self, skipped: usize, encloses_runs: bool) -> u64 {
        let (mut runs, mut rescued) = (Token::default(), Token::default());
        runs.join_all(&Vec::from_iter(self.resends.iter().map(|it| it.answered.clone().unwrap().run_only())));
        for mut request in self.resends.drain(..).skip(skipped) {
            if let Some(answered) = request.answered.as_mut().filter(|_| encloses_runs) {
                answered.join(&self.token);
                answered.enclose(runs.clone());
            }
            let mut token = Token::default();
            send(&mut self.west, &request, &mut token);
            rescued.join(&token);
        }
        rescued.frontier.seen.get(self.east.origin)
    }
}

#[test]
fn a_rescue_lets_go_of_the_edits_that_it_sends_again_or_names_and_of_unread_ones() {
    for (count, skipped, encloses_runs) in [(1, 0, false), (200, 0, false), (200, 150, true)] {
        for is_interrupted in [false, true] {
            let mut bob = Stranded::new();
            bob.edit(count, is_interrupted);
            assert_eq!(bob.rescue(skipped, encloses_runs), 0, "{count} edits");
        }
    }
}

/// The later edits are sent first, and in the end the replica has more runs than it remembers.
#[test]
fn no_rescue_keeps_another_session_stranded() {
    let mut all = Stranded::new();
    let sessions = Vec::from_iter((0..22).map(|_| {
        all.token = Token::default();
        all.edit(200, true);
        std::mem::take(&mut all.resends)
    }));
    let tries = sessions.into_iter().rev().map(|resends| {
        (1..=2).find(|_| {
            all.resends.clone_from(&resends);
            all.rescue(0, false) == 0
        })
    });
    assert_eq!(Vec::from_iter(tries), [vec![Some(1); 20], vec![Some(2), Some(1)]].concat());
}

#[test]
#[should_panic(expected = "it stays stranded")]
fn known_issue_a_rescue_lets_go_of_edits_that_were_interrupted_over_256_times() {
    let mut bob = Stranded::new();
    bob.edit(300, true);
    assert_eq!(bob.rescue(0, true), 0, "it stays stranded");
}

#[test]
fn a_rescue_keeps_the_edits_of_a_token_that_the_session_has_joined() {
    let parts: [fn(Token) -> Token; 2] = [|it| it, Token::needs_only];
    for (before, after) in [(0, 1), (3, 3), (40, 40), (0, 300)] {
        for (part, edit) in parts.into_iter().flat_map(|part| [(part, add("milk", 1)), (part, REMOVE)]) {
            for [is_interrupted, has_read, encloses_runs] in
                (0..8).map(|it| [1, 2, 4].map(|bit| it & bit != 0))
            {
                let mut bob = Stranded::new();
                bob.edit(before, is_interrupted);
                let anns = bob.edit_under(Token::default(), edit).1;
                let Dot { number, .. } = anns.frontier.seen.iter().next().unwrap();
                bob.token.join(&part(anns));
                if has_read {
                    bob.token = bob.east.read(bob.token).unwrap();
                }
                bob.edit(after, is_interrupted);
                assert!(bob.rescue(0, encloses_runs) >= number, "{before} and {after} edits, {edit:?}");
            }
        }
    }
}

#[test]
fn a_rescue_keeps_an_edit_that_a_part_had_seen_once_a_read_has_shown_it() {
    for part in [Token::sight_only, Token::edit_only] {
        for has_read in [false, true] {
            let mut bob = Stranded::new();
            bob.edit(1, false);
            let anns = bob.edit_under(Token::default(), add("milk", 1)).1;
            let due = if has_read { anns.frontier.seen.get(bob.east.origin) } else { 0 };
            bob.token.join(&part(anns));
            if has_read {
                bob.token = bob.east.read(bob.token).unwrap();
            }
            bob.edit(1, false);
            assert_eq!(bob.rescue(0, false), due);
        }
    }
}

#[test]
fn a_read_of_only_its_own_edits_does_not_strand_a_session() {
    let mut bob = Stranded::new();
    for _ in 0..50 {
        bob.edit(3, false);
        bob.token = bob.east.read(bob.token).unwrap();
    }
    bob.edit(1, false);
    assert_eq!(bob.rescue(0, false), 0);
}

/// What the parts of format 7 add to the bytes of a token.
#[test]
fn makers_and_made_edits_take_little_room() {
    let extra = |token: &Token| {
        let mut older = token.clone();
        older.drop_parts_of_format_7();
        written(|out| token.write(out)).len() - written(|out| older.write(out)).len()
    };
    let (mut east, mut token) = (Replica::list_of_format_7(1), Token::default());
    let mut sizes = Vec::new();
    for serial in 1..=1000 {
        send(&mut east, &Maker::Library(1 << 20).request(serial, add("milk", 1)), &mut token);
        sizes.extend([1, 1000].contains(&serial).then(|| extra(&token)));
    }
    for mark in 0..100 {
        send(
            &mut east,
            &Maker::Library((1 << 20) + mark).request(2000 + u64::from(mark), add("milk", 1)),
            &mut Token::default(),
        );
    }
    token = east.read(token).unwrap();
    sizes.push(extra(&token));
    east.everywhere = east.have.clone();
    sizes.push(extra(&east.read(token).unwrap()));
    assert_eq!(sizes, [9, 16, 222, 0]);
}
