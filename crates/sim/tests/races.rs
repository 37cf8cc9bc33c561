//! Races that take too many exact moves for the seeds. Each fails if the rule that it names is left out:
//! see `mistakes/`.

use trellis_sim::tell;

/// Catches `never-touch-strays`.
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

/// Catches `vote-in-the-adopted-term`.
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
