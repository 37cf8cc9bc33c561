//! Races that take too many exact moves for the seeds. Each fails if the rule that it names is left out:
//! see `mistakes/`.

use trellis_sim::tell;

#[test]
fn an_edit_that_only_a_fetch_saved_from_its_dead_origin_reaches_everyone() {
    tell(
        "
        wait 3000
        drop live west
        drop bulk west
        ann@west add milk 2  -> ok
        ann@east read        -> milk 2
        crash west
        wait 8000
        bob@north read       -> milk 2
    ",
    );
}

#[test]
fn a_voter_that_lost_its_disk_does_not_vote_twice_in_one_term() {
    tell(
        "
        wait 3000
        fill west                                # so it stops leading
        cut west central
        election                                 # south wins, by the votes of north and east
        cut south
        wait 200
        crash north
        wipe north
        heal
        cut south
        drop order east from west central        # they must not hear of the new term
        drop order west central from east
        wait 5000
    ",
    );
}

#[test]
fn a_claim_is_not_answered_on_a_hold_that_its_witness_has_forgotten() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 3000
        lag 800 east from west north
        ann@east claim milk session
        wait 90
        crash south
        wipe south
        heal                                     # the offer is still on its way to west and north
        wait 810
        drop order west east from central north south
        wait 250
        crash west east
        wait 3000
        bob@north claim milk session
        wait 1000
    ",
    );
}
