//! The short ways to a token's bytes agree with `Token::read`, for the tokens of real histories and for damaged ones.

use rand::prelude::*;
use trellis_lattice::{Dot, Frontier, Object, Origin, Seen, Token};

use crate::hostile::damaged;
use crate::replica::{Replica, written};
use crate::search::history;
use crate::world::Step;

/// Gives a replica, and the bytes of a session's token, after each edit.
fn for_each_token(histories: u64, mut visit: impl FnMut(Replica, Vec<u8>, &mut SmallRng)) {
    for seed in 0..histories {
        let ((world, steps), r) = (history(seed), &mut SmallRng::seed_from_u64(seed));
        let mut world = if seed % 4 == 0 { world } else { world.in_format_6() };
        for step in steps {
            world.step(&step).unwrap();
            if let Step::Edit { session, .. } = step {
                let bytes = written(|out| world.token(session).write(out));
                visit(world.replicas.choose(r).unwrap().clone(), bytes, r);
            }
        }
    }
}

/// As a read in format 6 makes it.
fn shown(mut token: Token, replica: &mut Replica, frontier: &Frontier, everywhere: &Seen) -> Token {
    token.extend();
    token.show(frontier, replica.object.clock(), &replica.object.unreplicated_edits(everywhere));
    token.note_spread(everywhere);
    token
}

#[test]
fn a_token_that_is_read_again_keeps_nothing_of_what_it_was() {
    let mut reused = Token::default();
    for_each_token(300, |mut replica, bytes, r| {
        let (token, frontier) = (Token::read(&bytes).unwrap(), replica.frontier());
        let mut enclosing = shown(token.clone(), &mut replica, &frontier, &frontier.seen);
        enclosing.enclose(token);
        let mut all = [damaged(&bytes, r), damaged(&bytes, r), written(|out| enclosing.write(out)), bytes];
        all.shuffle(r);
        for bytes in all {
            assert_eq!(reused.reread(&bytes).map(|()| reused.clone()), Token::read(&bytes));
        }
    });
}

#[test]
fn a_token_is_up_to_date_just_if_a_read_of_a_quiet_object_would_leave_it_so() {
    let mut found = [0; 2];
    for_each_token(300, |mut replica, bytes, r| {
        let (mut frontier, clock) = (replica.frontier(), replica.object.clock());
        if r.random() {
            frontier.seen.add(Dot { origin: Origin::RETIRED, number: 1 });
        }
        let all: Seen = frontier.seen.iter().filter(Dot::is_edit).collect();
        let some = all.iter().map(|dot| Dot { number: dot.number - r.random_range(0..2), ..dot }).collect();
        let token = Token::read(&bytes).unwrap();
        let is_covered = frontier.covers(&token.frontier);
        let [quiet, busy] = [&all, &some].map(|it| shown(token.clone(), &mut replica, &frontier, it));
        let [quiet, busy] = [quiet, busy].map(|token| written(|out| token.write(out)));
        let is_up_to_date = |bytes: &[u8], everywhere: &Seen| {
            Token::is_up_to_date(bytes, frontier.turn, &frontier.seen, clock, everywhere)
        };
        // Unlike a shard, these histories count retirements as spread. A token with only some of them is unusual.
        assert!(!is_covered || frontier.seen.retirements() > 1 || is_up_to_date(&quiet, &all));
        assert!(!Token::is_up_to_date(&quiet, frontier.turn, &frontier.seen, u64::MAX, &all));
        let damage = Vec::from_iter((0..8).map(|_| damaged(&quiet, r)));
        for bytes in [&bytes, &quiet, &busy].into_iter().chain(&damage) {
            for everywhere in [&all, &some] {
                found[usize::from(is_up_to_date(bytes, everywhere))] += 1;
                if is_up_to_date(bytes, everywhere) {
                    let token = Token::read(bytes).unwrap();
                    assert_eq!(shown(token.clone(), &mut replica, &frontier, everywhere), token);
                }
            }
        }
    });
    assert!(found.iter().all(|count| *count > 1000), "{found:?}");
}
