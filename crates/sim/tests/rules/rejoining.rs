//! What a replica must take over from its peers after a start, before it counts again.

use trellis_sim::tell;

/// `adopt-without-the-fourth-answer`: south gives up ann's hold for bob's, and both win.
#[test]
fn rivals_from_different_incarnations_are_told_apart_by_the_fourth_answer() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Confirmed Stale
        copy north
        drop Offer from east to west south
        bob@east claim milk session              # only east and north hold it
        await Report from north to east
        drop Offer from east
        crash north
        rollback north                           # north forgets it
        mend north
        await north rejoined
        wait 1500
        ann@central claim milk session  -> won 1 # for the same turn, and east is no witness
        crash north
        rollforward north                        # now north holds bob's again, and lacks ann's
        hold Rejoined to north
        mend north
        wait 1500
        hold Rejoined from west to south
        crash south
        mend south
        await Rejoined from central north east to south
        deliver Rejoined from west to south
        crash west north
        wait 1500
        elect central
        cat@central claim milk session  -> lost to ann
    ",
    );
}
