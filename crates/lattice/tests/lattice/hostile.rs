//! Damaged bytes are refused and change nothing, or else leave an object that still works.

use proptest::prelude::*;
use trellis_lattice::{AnyObject, Cut, Dot, Object, Origin, Point, counter, list, register};

use crate::laws::{counter_scripts, list_scripts, register_scripts};
use crate::replica::{Manner, Replica};
use crate::world::{Script, World};

/// Where, how, and with which byte.
type Damage = Vec<(usize, u8, u8)>;

fn damages() -> impl Strategy<Value = Vec<Damage>> {
    let byte = prop_oneof![0..48_u8, any::<u8>()];
    prop::collection::vec(prop::collection::vec((0..100_000_usize, 0..8_u8, byte), 1..3), 24)
}

fn damaged(bytes: &[u8], damage: &Damage) -> Vec<u8> {
    // Long names are runs of dashes, and there is little to learn from changing those.
    let mut bytes = bytes.to_vec();
    for &(choice, how, byte) in damage {
        let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != b'-').collect();
        match (places.get(choice % places.len().max(1)).copied(), how) {
            (None, _) => bytes.push(byte),
            (Some(at), 0) => bytes.truncate(at),
            (Some(at), 1) => drop(bytes.splice(at..at, [0xff; 9])),
            (Some(at), 2..5) => bytes[at] ^= 1 << (byte % 8),
            (Some(at), _) => bytes[at] = byte,
        }
    }
    bytes
}

fn still_works(mut replica: Replica, world: &World) {
    replica.reload();
    for entry in world.log.iter().rev().take(2) {
        for delta in &entry.deltas {
            let _ = replica.object.agree(&delta.bytes);
        }
        entry.operation.iter().for_each(|operation| drop(replica.take(&[], operation)));
    }
    replica.settle();
    replica.collect(|replica| Cut { unfolded: Some(1), ..replica.whole_cut() });
    replica.reload();
    replica.retire(&replica.seen().clone());
    replica.reload();
    let view = replica.view(Point::Merged);
    assert!(replica.key.kind() != Some(list::KIND) || list::View::decode(&view).is_ok());
}

fn offer(replica: &Replica, world: &World, call: impl FnOnce(&mut AnyObject) -> bool) {
    let mut after = replica.clone();
    if call(&mut after.object) {
        still_works(after, world);
    } else {
        assert_eq!(after.bytes(), replica.bytes(), "a refusal changed something");
    }
}

fn attack(kind: char, script: &Script, damages: &[Damage]) {
    let mut past = Vec::new();
    let world = World::run(kind, script, |_, member| past.push(member.replica.clone()));
    for damage in damages {
        let choice = damage[0].0;
        let replica = &past[choice % past.len()];
        if let Ok(object) = AnyObject::decode(&replica.key, &damaged(&replica.bytes(), damage)) {
            still_works(Replica { object, ..replica.clone() }, &world);
        }

        let delta = damaged(&past[(choice + choice % 3) % past.len()].delta(), damage);
        offer(replica, &world, |object| object.merge(&delta, &replica.retired).is_ok());
        offer(replica, &world, |object| object.agree(&delta).is_ok());

        let (mut difference, later) = (Vec::new(), &past[(choice + 9) % past.len()]);
        later.object.difference(replica.turn, replica.seen(), &mut difference);
        let difference = damaged(&difference, damage);
        offer(replica, &world, |object| {
            object.join_difference(&difference, choice.is_multiple_of(2), &replica.retired).is_ok()
        });

        if let Some(made) = world.edits.get(choice % world.edits.len().max(1)) {
            let (dot, change) =
                (Dot { origin: Origin(1), number: u64::MAX }, damaged(&made.sent.change, damage));
            offer(replica, &world, |object| object.apply(dot, &made.sent.author, &change).is_ok());
            let _ = replica.clone().try_edit(&damaged(&made.edit, damage), &Manner::under(0));
        }
        if let Some(entry) = world.log.get(choice % world.log.len().max(1)) {
            let operation = damaged(entry.operation.as_deref().unwrap_or_default(), damage);
            offer(replica, &world, |object| {
                object.step(replica.turn + 1, &operation, &mut Vec::new()).is_ok()
            });
            read_as_everything(&damaged(&entry.outcome, damage));
        }
        read_as_everything(&damaged(&replica.view(Point::Merged), damage));
    }
}

fn read_as_everything(bytes: &[u8]) {
    let receipt = list::Outcome::decode(bytes).ok().and_then(|outcome| outcome.receipt);
    for view in list::View::decode(bytes).into_iter().chain(receipt) {
        assert_eq!((view.items().count(), view.claims().count()), (view.items().len(), view.claims().len()));
    }
    let _ = (counter::Outcome::decode(bytes), counter::View::decode(bytes));
    let _ = (register::Outcome::decode(bytes), register::View::decode(bytes));
}

#[test]
fn an_item_that_both_shows_and_does_not_is_refused() {
    let mut list = Replica::new(list::KIND, 1);
    for (item, by) in [("eggs", 1), ("jam", -1), ("milk", 1), ("silk", -1), ("tea", 1)] {
        list.edit(&list::Edit::Change { item, by }.encode());
    }
    list.reload();
    let mut bytes = list.bytes();
    let at = bytes.windows(4).position(|name| name == b"silk").unwrap();
    bytes[at] = b'm';
    assert!(AnyObject::decode(&list.key, &bytes).is_err());
}

proptest! {
    #[test]
    fn lists_withstand_damage(script in list_scripts(), damages in damages()) {
        attack(list::KIND, &script, &damages);
    }

    #[test]
    fn counters_withstand_damage(script in counter_scripts(), damages in damages()) {
        attack(counter::KIND, &script, &damages);
    }

    #[test]
    fn registers_withstand_damage(script in register_scripts(), damages in damages()) {
        attack(register::KIND, &script, &damages);
    }
}
