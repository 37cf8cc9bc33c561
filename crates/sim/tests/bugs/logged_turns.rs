//! An accepted loss gives up no turn that some log still has, whatever keeps Raft from bringing it to a whole row.

use trellis_sim::tell;

const ACCEPT: &str = "accept-loss west central north south east\nwait 25000";

/// South has the only whole store, and is behind. It neither gets entries nor learns that it is owed any.
fn behind_a_cut(before: &str, meanwhile: &str, after: &str) {
    tell(&format!(
        "
        with no cache
        with checkpoints every 150
        with 2 lists
        {before}
        wait 1000
        cut south
        {meanwhile}
        wait 1500
        ruin west central north east
        gus@east read  -> behind
        drop Raft.Append Progress to south
        reconnect
        {ACCEPT}
        heal
        wait 15000
        {after}
    "
    ));
}

#[test]
fn a_list_that_only_the_logs_name_keeps_its_claims() {
    behind_a_cut(
        "annie@west add milk 1 -> ok",
        "annie@west claim milk session    -> won 1
         bobby@west:1 add eggs 2          -> ok
         bobby@west:1 claim eggs session  -> won 2",
        "eve@east claim milk    -> lost to annie
         fay@east:1 claim eggs  -> lost to bobby",
    );
}

#[test]
fn logged_turns_are_taken_in_their_order_and_keep_their_outcomes() {
    behind_a_cut(
        "annie@west add milk 1 -> ok",
        "annie@west claim milk session    -> won 1
         annie@west release milk session  -> released
         bobby@east add tea 3             -> ok
         bobby@east claim tea session     -> won 3
         cathy@north claim milk session   -> won 1",
        "cathy@south again      -> won 1
         bobby@west again       -> won 3
         position central 4
         eve@east claim milk    -> lost to cathy",
    );
}

/// No other replica has noticed its damage, so they all drop the entries that south lacks.
#[test]
fn a_damaged_replica_keeps_its_entries_for_one_that_is_away() {
    tell(&format!(
        "
        with no cache
        with checkpoints every 150
        annie@west add milk 1          -> ok
        wait 1000
        cut south
        annie@west claim milk session  -> won 1
        wait 1500
        ruin west central north east
        gus@east read                  -> behind
        wait 20000
        reconnect
        {ACCEPT}
        eve@east claim milk            -> lost to annie
    "
    ));
}

/// The entry before the claim is in no log, so Raft can never bring the claim to the two whole rows.
#[test]
fn a_claim_behind_a_lost_entry_of_another_list_is_kept() {
    tell(&format!(
        "
        with log holes
        with 2 lists
        annie@west add milk 1    -> ok
        bobby@west:1 add eggs 1  -> ok
        wait 1000
        checkpoint west central north south east
        bobby@west:1 claim eggs  -> won 1
        wait 600
        checkpoint west central north
        annie@west claim milk    -> won 1
        wait 1500
        checkpoint west central north
        wait 600
        crash west central north south east
        erase bobby south east
        rot-rows milk west central north
        heal
        wait 40000
        {ACCEPT}
        eve@west claim milk      -> lost to annie
        fay@south:1 claim eggs   -> lost to bobby
    "
    ));
}

/// Annie's claim took one round trip, and no log has an entry for it. South is behind by bobby's.
#[test]
fn a_claim_that_is_only_held_is_kept() {
    tell(&format!(
        "
        with no cache
        with checkpoints every 150
        with 2 lists
        annie@west add milk 1            -> ok
        bobby@west:1 add eggs 1          -> ok
        wait 1000
        cut south
        bobby@west:1 claim eggs session  -> won 1
        wait 5000
        drop Report Confirmed to west
        annie@east claim milk session    -> won 1
        crash west central north east
        rot-rows milk west central north east
        mend west central north east
        pass Any
        drop Raft.Append Progress to south
        reconnect
        gus@east read
        wait 1500
        {ACCEPT}
        heal
        wait 15000
        eve@east claim milk              -> lost to annie
    "
    ));
}
