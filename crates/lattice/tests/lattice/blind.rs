//! One session decreases an item, never below zero, at replicas that may be behind it. So some of its decreases are
//! blind and some name their increases. Whatever part of the adds a concurrent removal takes, it must not raise the quantity.

use rand::prelude::*;
use trellis_lattice::Dot;
use trellis_lattice::list::{self, Edit};

use crate::replica::{Manner, Replica, Token};

fn milk(replica: &Replica) -> i64 {
    replica.items().get("milk").copied().unwrap_or(0)
}

fn try_seed(seed: u64) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut replicas = [1, 2, 3, 4].map(|origin| Replica::new(list::KIND, origin));
    let (mut token, mut amounts, mut pasts) = (Token::default(), Vec::<(Dot, i64)>::new(), Vec::new());
    for _ in 0..random.random_range(2..6) {
        let (at, by) = (random.random_range(0..4), random.random_range(1..=2));
        if random.random_bool(0.2) {
            replicas[at] = replicas[at].join(replicas.choose(random).unwrap());
        }
        amounts.push((replicas[at].edit(&Edit::Add { item: "milk", quantity: by }.encode()).dot, by));
        pasts.push(replicas[at].copy(9));
    }
    pasts.push(pasts[0].join(pasts.choose(random).unwrap()));
    for id in 0..random.random_range(2..7) {
        token.join(&replicas.choose(random).unwrap().token());
        let (at, by) = (random.random_range(0..4), *[1, 1, 2].choose(random).unwrap());
        if random.random_bool(0.15 * id as f64) {
            replicas[at] = replicas.iter().fold(replicas[at].clone(), |all, replica| all.join(replica));
        }
        token.join(&replicas[at].token());
        if amounts.iter().filter(|(dot, _)| token.seen.has(*dot)).map(|(_, by)| by).sum::<i64>() >= by {
            let manner = Manner { token: token.clone(), ..Manner::under(id) };
            let sent = replicas[at].try_edit(&Edit::Change { item: "milk", by: -by }.encode(), &manner);
            amounts.push((sent.unwrap().dot, -by));
            token.join(&replicas[at].token());
        }
    }
    let all = replicas.iter().fold(replicas[0].clone(), |all, replica| all.join(replica));
    assert_eq!(milk(&all), amounts.iter().map(|(_, by)| by).sum(), "seed {seed}");
    for mut past in pasts {
        past.edit(&Edit::Remove { item: "milk" }.encode());
        assert!(milk(&all.join(&past)) <= milk(&all), "seed {seed}, beside {:?}", past.seen());
    }
}

#[test]
fn a_removal_ends_no_more_of_one_sessions_decreases_than_it_takes() {
    let count = std::env::var("HISTORIES").map_or(2000, |count| count.parse().unwrap());
    (0..count).for_each(try_seed);
}
