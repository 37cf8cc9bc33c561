//! An item whose changes never pause. Every seal then has edits that are concurrent with it, and must fold all the same.

use rand::prelude::*;
use trellis_lattice::list::{self, Edit};
use trellis_lattice::{Cut, EditName, Numbered, Object, Seen};

use crate::replica::{Manner, Replica, Sent};

const REPLICAS: usize = 5;
/// In rounds, in each of which every session makes one change.
const LAG: usize = 3;
const COLLECT_EVERY: usize = 10;
const ID_LIFE: usize = 20;
const ROUNDS: usize = 200;

#[derive(Clone, Copy, Debug)]
struct Load {
    /// Sessions take their tokens to replicas that are behind them.
    roams: bool,
    /// Each session's edits overtake each other.
    overtakes: bool,
    only_seen: bool,
}

/// The most bytes that the list took after a collection, in the second half.
fn run(load: Load) -> usize {
    let mut random = StdRng::seed_from_u64(1);
    let (mut first, mut quantity) = (Replica::new(list::KIND, 1), 1000);
    first.edit(&Edit::Add { item: "milk", quantity }.encode());
    let mut replicas: Vec<_> = (1..=REPLICAS as u64).map(|origin| first.copy(origin)).collect();
    let (mut tokens, mut most) = (vec![first.token(); REPLICAS], 0);
    let (mut sent, mut marks) = (Vec::<Sent>::new(), Vec::<(Seen, u64)>::new());
    for round in 0..ROUNDS {
        for (session, token) in tokens.iter_mut().enumerate() {
            let replica = &mut replicas[if load.roams { random.random_range(0..REPLICAS) } else { session }];
            let number = 1 + (round ^ if load.overtakes { 3 } else { 0 }) as u64;
            let name = EditName::new(
                Some(&sent.len().to_le_bytes()),
                Some(Numbered { writer: session as u64, number }),
            );
            let manner =
                Manner { name, token: token.clone(), only_seen: load.only_seen, lacks_object: false };
            let by = *[-1, 1].choose(&mut random).unwrap();
            sent.push(replica.try_edit(&Edit::Change { item: "milk", by }.encode(), &manner).unwrap());
            token.join(&replica.token());
            quantity += by;
        }
        for change in &sent[REPLICAS * round.saturating_sub(LAG)..REPLICAS * (round + 1).saturating_sub(LAG)]
        {
            replicas.iter_mut().filter(|it| !it.seen().has(change.dot)).for_each(|it| it.receive(change));
        }
        marks.push((replicas[0].seen().clone(), replicas[0].turn));
        if round % COLLECT_EVERY == 0 && round >= ID_LIFE {
            let (seen, turn) = (marks[round - ID_LIFE].0.clone(), marks[round - 3 * LAG].1);
            let (cut, delta) =
                (Cut { seen, turn, unfolded: Some(32), ..Cut::default() }, replicas[0].delta());
            for replica in &mut replicas {
                replica.agree(&delta);
                let items = replica.items();
                replica.object.collect(replica.turn, &cut);
                assert_eq!(replica.items(), items, "a collection changed the quantity");
            }
            most = most.max(if round > ROUNDS / 2 { replicas[0].bytes().len() } else { 0 });
        }
    }
    let all = replicas.iter().fold(replicas[0].clone(), |all, replica| all.join(replica));
    assert_eq!(all.items()["milk"], quantity);
    most
}

#[test]
fn an_item_does_not_grow_though_its_sessions_roam_or_their_edits_overtake_each_other() {
    // Twice the rows that cannot be folded yet, at 32 bytes each.
    const MOST_BYTES: usize = 2 * REPLICAS * (ID_LIFE + COLLECT_EVERY) * 32;
    for (roams, overtakes, only_seen) in
        [(false, false, false), (true, false, false), (false, true, false), (true, true, true)]
    {
        let load = Load { roams, overtakes, only_seen };
        let bytes = run(load);
        assert!(bytes < MOST_BYTES, "{bytes} bytes with {load:?}");
    }
}
