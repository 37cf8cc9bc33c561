//! Nothing is forgotten or folded until every replica has passed it.

use trellis_sim::tell;

/// `collect-nothing`. The stories below would pass just as well with it.
#[test]
fn removed_items_are_forgotten_though_nobody_claims_anything() {
    let churn: String =
        (0..100).map(|n| format!("ann@east add item{n} 1 -> ok\nann@east remove item{n} -> ok\n")).collect();
    tell(&format!(
        "
        with checkpoints every 2000
        {churn}
        wait 90000
        weigh north under 300
    "
    ));
}

/// `collect-what-not-all-have`: the eggs come back.
#[test]
fn an_edit_that_one_replica_lacks_is_not_forgotten() {
    tell(
        "
        with tiny limits                         # so that even a little garbage is collected
        drop Any to north
        pass Progress Probe Probed to north      # north is in touch, and says truly what it lacks
        ann@west add eggs 6   -> ok
        bob@west remove eggs  -> ok
        bob@west claim tea session  -> absent
        wait 80000
        bob@west claim tea session  -> absent    # any entry may forget
        ann@north again  -> ok
        heal
        wait 5000
        cat@west read  -> empty
    ",
    );
}

/// `collect-before-what-the-reports-name`: the eggs come back.
#[test]
fn an_edit_is_not_forgotten_while_a_second_copy_of_it_is_on_its_way() {
    tell(
        "
        with tiny limits
        drop Change Listed Fetched from north
        hold Change to north
        ann@west add eggs 6   -> ok
        ann@north again       -> ok              # a second copy, which only north has
        pass Change to north
        bob@west remove eggs  -> ok
        bob@west claim tea session  -> absent
        wait 80000
        bob@west claim tea session  -> absent
        heal
        wait 5000
        cat@west read  -> empty
    ",
    );
}

#[test]
fn an_origin_is_not_retired_until_every_replica_has_agreed_on_its_edits() {
    tell(
        "
        with tiny limits                         # so that even one ended incarnation is retired
        ann@north add eggs 6  -> ok
        wait 500
        drop Offer Confirmed Fetched Listed to east
        hold Raft to east                        # east has the edit, and never hears that it is agreed
        ann@north claim tea session  -> absent
        crash north
        mend north
        await north settled
        wait 5000
        ann@north read  -> eggs 6                # after a retirement, her token would no longer name her edit
        ann@east remove eggs seen  -> ok
        bob@east read  -> empty
    ",
    );
}

/// `follow-an-untaken-retirement`: bob is told that his own milk is absent.
#[test]
fn a_leader_proposes_nothing_behind_a_retirement_that_it_has_yet_to_take() {
    tell(
        "
        with tiny limits
        ann@north add eggs 6  -> ok
        ann@north claim tea   -> absent
        wait 1000
        crash north
        mend north
        hold Fetched to west
        await north settled
        ann@west claim tea session  -> absent    # the leader notices that the list names an ended incarnation
        await Fetched from central north south east to west
        hold Raft.AppendResponse
        pass Fetched
        await Raft.AppendResponse from central   # to the retirement
        bob@west add milk 1   -> ok
        bob@west claim milk session
        wait 100
        pass Raft
        bob -> won 1
    ",
    );
}

#[test]
fn a_long_collection_holds_up_no_other_list_and_no_edit() {
    tell(
        "
        with tiny limits
        with no cache
        with 2 lists
        ann@west add eggs 6   -> ok
        bob@west remove eggs  -> ok
        overwork west central north south east
        wait 80000
        bob@west claim eggs                      # its entry collects
        wait 500
        cat@east add milk 1   -> ok
        wait 500
        dan@north read        -> milk 1
        eve@east:1 add tea 1  -> ok
        eve@east:1 claim tea  -> won 1
        bob -> waiting
        heal
        bob -> absent
        bob@west read         -> milk 1
    ",
    );
}

/// `propose-behind-inherited-entries`: ann and bob both win.
#[test]
fn a_new_leader_that_is_still_collecting_keeps_the_claim_that_followed() {
    tell(
        "
        with tiny limits
        with no cache
        ann@west add milk 1  -> ok
        overwork central
        wait 80000
        ann@west claim tea session  -> absent    # its entry collects
        wait 1000
        drop Raft.Append to north south
        drop Raft.AppendResponse Confirmed
        ann@east claim milk session  -> won 1    # only east knows that it is committed
        crash west east
        pass Raft
        elect central
        wait 1000
        mend central
        bob@central claim milk session  -> lost to ann
    ",
    );
}

/// Otherwise west takes central's copy of the second list for whole, and bob wins the tea too.
#[test]
fn a_list_that_rots_while_another_is_being_collected_is_not_repaired_from_a_peer_that_lacks_its_claim() {
    tell(
        "
        with tiny limits
        with no cache
        with 2 lists
        with checkpoints every 150
        ann@west add milk 1           -> ok
        overwork west
        wait 80000
        ann@east claim eggs session   -> absent    # its entry collects
        eve@north:1 add tea 1         -> ok
        wait 500
        drop Raft Offer Confirmed Listed Fetched to central
        eve@west:1 claim tea session  -> won 1
        wait 1500
        drop Repair from north south east to west
        ruin west
        cat@west:1 read
        wait 1000
        bob@west:1 claim tea session
        wait 500
        heal
        wait 5000
        dan@west:1 claim tea session  -> lost to eve
    ",
    );
}

#[test]
fn a_list_that_rots_is_repaired_while_every_peer_is_collecting_another() {
    tell(
        "
        with tiny limits
        with no cache
        with 2 lists
        with checkpoints every 150
        ann@west add milk 1           -> ok
        overwork west central north south east
        wait 80000
        ann@east claim eggs session                # its entry collects
        wait 500
        eve@north:1 add tea 1         -> ok
        wait 500
        eve@west:1 claim tea session  -> won 1
        wait 1500
        ruin west
        cat@west:1 read
        wait 8000
        expect west not lost
        hal@north:1 claim tea session -> lost to eve
        cat@west:1 read               -> tea 1, eve has tea
    ",
    );
}

#[test]
fn a_node_that_starts_again_does_not_show_a_list_from_before_its_collection() {
    tell(
        "
        with 1 regions
        with tiny limits
        with no cache
        with checkpoints every 600000
        ann@west add milk 1  -> ok
        wait 80000
        ann@west checkout 0  -> won, milk 1    # its entry collects
        crash west
        mend west
        overwork west
        wait 500
        bob@west read        -> empty
    ",
    );
}

/// Only central has got east's answer, and it is still merging that when east has lost its disk.
#[test]
fn a_session_is_not_lost_while_a_job_merges_its_edits() {
    let edits = "bob@east add milk 1 -> ok\n".repeat(12);
    tell(&format!(
        "
        with tiny limits
        with no cache
        ann@west add tea 1  -> ok
        wait 1000
        cut east
        {edits}
        wait 3000
        drop Change Resend from east
        drop Fetched from east to west north south
        overwork central
        reconnect
        wait 3000
        crash east
        wipe east
        wait 500
        mend east
        pass Fetched
        wait 3000
        bob@west read       -> behind
        heal
        wait 3000
        bob@west read       -> milk 12, tea 1
    "
    ));
}

/// Catches `report-strays-that-have-come-home`: the stable point stands still, and all 4,000 edits are remembered.
///
/// A peer's edit of a cold list waits for the store, and the edits behind it in its stream are strays until then.
#[test]
fn the_stable_point_moves_though_cold_lists_are_loaded_all_the_time() {
    tell(
        "
        with 12 lists
        with 2 sessions
        with a full cache
        crawl 30 west central north south east
        wait 30000
        remembered west under 30000
    ",
    );
}

/// Eve's edits follow one that is lost, so no progress names them, and they age only while the list has no entry.
/// The item's sum waits for them, and must not ask for one entry after another meanwhile.
#[test]
fn a_sum_that_waits_for_a_lost_nodes_edits_lets_them_age() {
    tell(
        "
        with tiny limits
        with ids for 1000
        with 2 lists
        bob@west add milk 1 -> ok
        bob@west change milk -2 -> ok
        bob@west add milk 2 -> ok
        bob@west change milk -2 -> ok
        wait 300
        drop Change Listed Progress from east
        ann@east:1 add eggs 1 -> ok
        eve@east change milk -1 plain -> ok
        eve@east change milk -1 plain -> ok
        eve@east change milk -2 plain -> ok
        eve@east add milk 1 -> ok
        eve@east add milk 1 -> ok
        bob@west claim tea all -> absent
        crash east
        wipe east
        mend east
        pass Any
        bob@west add milk 2 -> ok
        bob@west change milk -2 -> ok
        bob@west add milk 1 -> ok
        bob@west change milk -2 -> ok
        rest
    ",
    );
}
