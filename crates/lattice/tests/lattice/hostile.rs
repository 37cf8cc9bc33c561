//! Damaged bytes are refused and change nothing, or else leave an object that still works.

use rand::prelude::*;
use trellis_lattice::{AnyObject, Dot, EditRequest, Object, Origin, Point, Token, counter, list, register};

use crate::replica::{Entry, Replica, sealed, written};
use crate::search::history;
use crate::world::{Step, World, encode};

pub fn damaged(bytes: &[u8], r: &mut SmallRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..r.random_range(1..3) {
        let (at, byte) = (r.random_range(0..=bytes.len()), r.random::<u8>() >> r.random_range(0..4));
        match r.random_range(0..8) {
            _ if at == bytes.len() => bytes.push(byte),
            0 => bytes.truncate(at),
            1 => drop(bytes.splice(at..at, [0xff; 9])),
            2..5 => bytes[at] ^= 1 << (byte % 8),
            _ => bytes[at] = byte,
        }
    }
    bytes
}

fn still_works(mut replica: Replica, world: &World) {
    for turn in world.log.iter().rev().take(2) {
        _ = replica.object.agree(&turn.entry.delta);
        turn.entry.operation.iter().for_each(|it| replica.object.step(it, &mut Vec::new()).unwrap());
    }
    for _ in 0..2 {
        replica.reload();
        replica.have = replica.frontier().seen;
        replica.collect(1);
    }
    replica.reload();
    replica.take(&Entry { retired: Some(replica.frontier().seen), ..Entry::default() });
    replica.reload();
    replica.shown();
}

fn offer(replica: &Replica, world: &World, call: impl FnOnce(&mut AnyObject) -> bool) {
    let mut after = replica.clone();
    if call(&mut after.object) {
        still_works(after, world);
    } else {
        assert_eq!(after.bytes(), replica.bytes(), "a refusal changed something");
    }
}

fn read_as_everything(bytes: &[u8]) {
    let receipt = list::Outcome::decode(bytes).ok().and_then(|outcome| outcome.receipt);
    for view in list::View::decode(bytes).into_iter().chain(receipt) {
        assert_eq!((view.items().count(), view.claims().count()), (view.items().len(), view.claims().len()));
        assert_eq!(view.fields().count(), view.fields().len());
    }
    _ = (counter::Outcome::decode(bytes), counter::View::decode(bytes));
    _ = (register::Outcome::decode(bytes), register::View::decode(bytes));
}

#[test]
fn objects_withstand_damage() {
    damage_histories(1500, |world| world);
}

#[test]
fn so_do_those_of_format_6() {
    damage_histories(750, World::in_format_6);
}

fn damage_histories(histories: u64, in_format: fn(World) -> World) {
    for seed in 0..std::env::var("HISTORIES").map_or(histories, |it| it.parse().unwrap()) {
        let ((world, steps), r) = (history(seed), &mut SmallRng::seed_from_u64(seed));
        let mut world = in_format(world);
        for step in steps {
            world.step(&step).unwrap();
            let [replica, other] = [(); 2].map(|()| world.replicas.choose(r).unwrap());
            if let Ok(object) = AnyObject::decode(&replica.key, &damaged(&replica.bytes(), r)) {
                still_works(Replica { object, ..replica.clone() }, &world);
            }
            let (delta, retired) = (damaged(&other.delta(), r), replica.retired());
            offer(replica, &world, |object| object.merge(&delta, &retired).is_ok());
            offer(replica, &world, |object| object.agree(&delta).is_ok());
            let difference =
                written(|out| _ = other.object.difference(replica.turn, &replica.frontier().seen, out));
            offer(replica, &world, |it| {
                it.join_difference(&damaged(&difference, r), r.random(), &retired).is_ok()
            });
            if let Some(fact) = world.facts.choose(r) {
                let (dot, change) =
                    (Dot { origin: Origin(1), number: u64::MAX }, damaged(&fact.sent.change, r));
                offer(replica, &world, |object| object.apply(dot, &fact.sent.author.seen, &change).is_ok());
            }
            if let Step::Edit { parts, session, .. } = step {
                _ = replica.clone().try_plain(&damaged(&encode(&parts), r));
                if let Ok(token) = Token::read(&damaged(&written(|out| world.token(session).write(out)), r)) {
                    _ = replica
                        .clone()
                        .submit(&sealed(1 << 40, &[list::Edit::Remove { item: "milk" }]), &token);
                }
            }
            let operation =
                damaged(world.log.choose(r).unwrap().entry.operation.as_deref().unwrap_or_default(), r);
            let outcome =
                written(|out| offer(replica, &world, |object| object.step(&operation, out).is_ok()));
            read_as_everything(&damaged(&outcome, r));
            read_as_everything(&damaged(&replica.view(Point::Merged), r));
        }
    }
}

#[test]
fn registers_withstand_damage() {
    let (mut register, r) = (Replica::new(register::KIND, 1), &mut SmallRng::seed_from_u64(0));
    for expected in 0..5000 {
        let operation = register::Operation { expected, value: &vec![7; r.random_range(0..40)] }.encode();
        let mut tried = register.clone();
        if tried.object.step(&damaged(&operation, r), &mut Vec::new()).is_err() {
            assert_eq!(tried.bytes(), register.bytes(), "a refusal changed something");
        }
        _ = tried.object.merge(&damaged(&register.delta(), r), &register.retired());
        _ = tried.object.agree(&damaged(&register.delta(), r));
        let decoded = AnyObject::decode(&register.key, &damaged(&register.bytes(), r));
        for object in decoded.into_iter().chain([tried.object]) {
            let mut survivor = Replica { object, ..register.clone() };
            survivor.object.step(&operation, &mut Vec::new()).unwrap();
            survivor.reload();
            register::View::decode(&survivor.view(Point::Merged)).unwrap();
        }
        register.object.step(&operation, &mut Vec::new()).unwrap();
    }
}

/// Each replica is told another order, so the add and the decrease hold each other down.
#[test]
fn a_ring_of_after_lists_counts_the_same_in_short_and_long_items() {
    use trellis_lattice::list::Edit;

    use crate::replica::{Replica, sealed};

    for spent_rows in [0, 40] {
        let [mut west, mut east] = [1, 2].map(Replica::list);
        (0..spent_rows).for_each(|_| east.apply(&west.plain(Edit::Remove { item: "milk" })));
        (0..1000).for_each(|_| east.apply(&west.plain(Edit::Add { item: "eggs", quantity: 1 })));
        let edits =
            [(1, 2), (2, -3), (3, 4)].map(|(id, by)| sealed(id, &[Edit::Change { item: "milk", by }]));
        for (replica, order) in [(&mut west, [0, 1, 2]), (&mut east, [2, 1, 0])] {
            for (nth, at) in order.into_iter().enumerate() {
                let after = order[..nth].iter().filter_map(|it| edits[*it].id).collect();
                replica.submit(&EditRequest { after, ..edits[at].clone() }, &Token::default()).unwrap();
            }
        }
        west.merge(&east);
        east.merge(&west);
        east.reload();
        assert_eq!([west.shown().quantity("milk"), east.shown().quantity("milk")], [3, 3]);
    }
}
