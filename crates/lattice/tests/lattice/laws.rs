//! The laws that the protocol relies on, checked in one way for every type.

use proptest::prelude::*;
use trellis_lattice::{Object, Point, counter, list, register};

use crate::world::{Member, Move, Script, World, scripts};

fn check_laws(kind: char, script: &Script) {
    let mut past = Vec::new();
    World::run(kind, script, |world, member| {
        let replica = &member.replica;
        let (bytes, delta) = (replica.bytes(), replica.delta());
        let agreed = world.agreed_at(member.turn);

        assert_eq!(replica.view(Point::Agreed), agreed.view(Point::Merged), "agreed follows the log alone");
        assert_eq!(replica.object.seen(Point::Agreed), agreed.seen());
        assert!(replica.seen().covers(agreed.seen()));

        let mut rebuilt = agreed.clone();
        rebuilt.merge_delta(&delta);
        assert_eq!(rebuilt.bytes(), bytes, "agreed ⊔ (merged − agreed) = merged");

        // No log has an edit before the retirement that its token names, so those entries are taken first.
        let mut replica_in_time = replica.clone();
        let needed = world.edits.iter().filter(|it| replica.ever_seen().has(it.sent.dot));
        let needed = needed.map(|it| it.manner.token.seen.retirements()).max().unwrap_or(0);
        if let Some(later) = (needed > agreed.seen().retirements()).then(|| world.agreed_at(world.log.len()))
        {
            replica_in_time = replica.join(later);
            rebuilt = rebuilt.join(later);
        }
        rebuilt.object.agree(&replica_in_time.delta()).unwrap();
        assert_eq!(
            rebuilt.view(Point::Agreed),
            replica_in_time.view(Point::Merged),
            "an agreed delta leaves no difference"
        );
        assert_eq!(rebuilt.object.unagreed_edits(), 0);

        let mut reloaded = replica.clone();
        reloaded.reload();
        assert_eq!(reloaded.bytes(), bytes, "decoding undoes encoding");
        assert_eq!(reloaded.delta(), delta);
        assert_eq!(reloaded.object.unagreed_edits(), replica.object.unagreed_edits());

        for entry in world.log[..member.turn].iter().rev().take(3) {
            for old in &entry.deltas {
                let is_current = old.seen.retirements() == replica.seen().retirements();
                assert_eq!(reloaded.object.agree(&old.bytes).is_ok(), is_current);
                reloaded.merge_delta(&old.bytes);
            }
        }
        assert_eq!(reloaded.bytes(), bytes, "a step only moves up, so no old delta undoes it");
        past.push(member.clone());
    });

    let same = |a: Member, b: Member| a.turn == b.turn && a.replica.bytes() == b.replica.bytes();
    for at in (0..past.len()).step_by(7) {
        let [a, b, c] = [at, at + 1, at * 5 + 3].map(|at| &past[at % past.len()]);
        assert!(same(a.join(a), a.clone()), "join is idempotent");
        check_difference(a, b, c);
        assert!(same(a.join(b), b.join(a)), "join is commutative");
        assert!(same(a.join(b).join(c), a.join(&b.join(c))), "join is associative");
    }
}

/// What `server` sends `asker` does what the whole would, also if the asker has heard from `other` meanwhile.
fn check_difference(asker: &Member, server: &Member, other: &Member) {
    let (had, object, mut bytes) =
        (asker.replica.seen().meet(server.replica.seen()), &server.replica.object, Vec::new());
    if asker.turn >= server.turn {
        object.unagreed_beyond(&had, &mut bytes);
    } else if !object.difference(asker.replica.turn, &had, &mut bytes) {
        return;
    }
    for later in [asker.clone(), asker.join(other)] {
        let mut joined = later.replica.clone();
        match asker.turn < server.turn {
            true => joined.object.join_difference(&bytes, later.turn < server.turn, &joined.retired).unwrap(),
            false => joined.merge_delta(&bytes),
        }
        assert_eq!(
            joined.bytes(),
            later.join(server).replica.bytes(),
            "a difference is as good as the whole"
        );
    }
}

/// A few items that everyone fights over, and many with long names that make the list a tree.
pub fn list_scripts() -> impl Strategy<Value = Script> {
    let item = || {
        prop_oneof![
            4 => Just("milk".to_owned()),
            1 => Just("crème fraîche".to_owned()),
            4 => (0..4_usize).prop_map(long_name),
            2 => (0..48_usize).prop_map(long_name),
        ]
    };
    let edits = (item(), 0..12, 1..100_i64).prop_map(|(item, kind, amount)| {
        let item = &item;
        let edit = match kind {
            0..6 => list::Edit::Add { item, quantity: amount % 3 + 1 },
            6..9 => list::Edit::Change { item, by: amount % 6 - 3 },
            9 => list::Edit::Set { item, quantity: amount },
            _ => list::Edit::Remove { item },
        };
        edit.encode().to_vec()
    });
    let operations = (item(), "ann|bob", 0..10, 0..3_u64).prop_map(|(item, shopper, kind, round)| {
        let (item, shopper) = (&item, &shopper);
        match kind {
            0..6 => list::Operation::Claim { item, shopper },
            6..8 => list::Operation::Release { item, shopper },
            _ => list::Operation::Checkout { shopper, round },
        }
        .encode()
    });
    (prop_oneof![Just(0), 28..48_usize], scripts(edits, operations)).prop_map(|(stocked, script)| {
        let stock = |number| {
            let edit = list::Edit::Add { item: &long_name(number), quantity: 1 }.encode().to_vec();
            (0, Move::Edit { edit, session: 0, times: 1 })
        };
        let spread = (1..3).map(|at| (at, Move::JoinWhole(0)));
        (0..stocked).map(stock).chain(spread).chain(script).collect()
    })
}

fn long_name(number: usize) -> String {
    format!("{number:-<250}")
}

pub fn counter_scripts() -> impl Strategy<Value = Script> {
    let operations = prop_oneof![1 => Just(counter::Operation::Reset), 6 => (0..40_u64).prop_map(counter::Operation::Take)];
    scripts(
        (-3..9_i64).prop_map(|amount| counter::Edit::Add(amount).encode().to_vec()),
        operations.prop_map(counter::Operation::encode),
    )
}

pub fn register_scripts() -> impl Strategy<Value = Script> {
    let operations = (0..4_u64, any::<Vec<u8>>())
        .prop_map(|(expected, value)| register::Operation { expected, value: &value }.encode());
    scripts(Just(Vec::new()), operations)
}

proptest! {
    #[test]
    fn lists_keep_the_laws(script in list_scripts()) {
        check_laws(list::KIND, &script);
    }

    #[test]
    fn counters_keep_the_laws(script in counter_scripts()) {
        check_laws(counter::KIND, &script);
    }

    #[test]
    fn registers_keep_the_laws(script in register_scripts()) {
        check_laws(register::KIND, &script);
    }
}
