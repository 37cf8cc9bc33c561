//! When a node that has lost its seat may be taken to have handed over its edits.

use trellis_sim::tell;

/// `drain-by-an-earlier-word`: bob is told that every region was heard, though ann's milk is missing.
/// Catches `let-an-absent-node-go`.
#[test]
fn what_a_node_said_before_it_had_the_seat_does_not_show_that_it_has_handed_over() {
    tell(
        "
        with two nodes a region
        move west
        await Progress from west-2 to east       # it has no seat yet, and no edits of its own
        cut east-1 east-2                        # so east misses its whole tenancy
        await west-2 settled
        wait 3000
        cut west-2
        ann@west-2 add milk 2    -> ok
        crash west-2
        readmit west-1
        lose west-2
        await west-1 settled
        reconnect
        wait 8000
        bob@east claim milk      -> absent, unheard west
        bob@east claim milk all  -> not_all_heard
    ",
    );
}
