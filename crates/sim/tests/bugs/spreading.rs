//! Bugs in reading, catching up and forgetting.

use trellis_sim::tell;

#[test]
fn a_pile_that_is_removed_no_longer_waits_to_be_folded() {
    let pile = "ann@north add milk 1 -> ok\n".repeat(100);
    tell(&format!(
        "
        crash west east
        {pile}
        ann@north remove milk -> ok
        wait 1000
        mend west
        wait 9000
    "
    ));
}

#[test]
fn a_request_that_waits_for_a_stalled_store_is_answered_in_time_on_a_quiet_shard() {
    tell(
        "
        with 1 regions
        stall west
        ann@west add milk 1  -> overloaded
    ",
    );
}

#[test]
fn a_replica_that_was_away_learns_that_its_peers_have_rejoined_though_the_shard_is_idle() {
    tell(
        "
        ann@east add milk 2  -> ok
        wait 3000
        cut east
        crash central north south
        wait 1000
        mend central north south
        wait 8000
        heal
        wait 8000
        ann@east claim milk  -> won 2
    ",
    );
}

#[test]
fn origins_are_retired_on_an_idle_shard_though_a_follower_was_once_out_of_reach() {
    tell(
        "
        with tiny limits
        ann@south add milk 1  -> ok
        wait 1000
        cut east
        wait 3000
        crash south
        wait 1000
        mend south
        wait 3000
        ann@west add eggs 1   -> ok
        heal
        rest
    ",
    );
}

#[test]
fn a_read_without_a_token_is_not_behind_because_slow_peers_keep_it_waiting() {
    tell(
        "
        ann@west add milk 1  -> ok
        crash west
        lag 1400 west
        drop order west
        drop bulk west
        mend west
        wait 10000
        bob@west read        -> milk 1, unverified
    ",
    );
}

#[test]
fn a_read_without_a_token_is_not_behind_because_the_order_lane_is_silent() {
    tell(
        "
        ann@west add milk 1  -> ok
        crash west
        lag 1400 west
        drop order west
        mend west
        wait 10000
        bob@west read        -> milk 1
    ",
    );
}

#[test]
fn a_catch_up_that_was_abandoned_does_not_tick_off_a_list_for_the_next() {
    tell(
        "
        with no cache
        with checkpoints every 100
        drop live west from east
        drop bulk west central north south from east
        ann@west add milk 1  -> ok
        ann@east read        -> milk 1           # so the first catch-up will list nothing that is lacking
        wait 70000
        heal
        drop live west from east
        drop bulk west from east
        crawl 40000 east
        wait 11000
        ann@west add milk 1  -> ok
        wait 40000
        heal
        wait 50000                               # a job that began just before may crawl for 40 s more
        bob@east read        -> milk 2
    ",
    );
}

/// Catches `fetch-for-the-stranded`.
#[test]
fn a_stranded_session_makes_nobody_send_the_list() {
    tell(
        "
        cut west
        ann@west add milk 1  -> ok
        wait 3000
        hold Fetch
        ann@east read        -> behind
        ann@east claim milk  -> session_unreachable
        expect no Fetch
    ",
    );
}

#[test]
fn a_stranded_session_is_served_if_any_peer_has_its_edits() {
    tell(
        "
        drop Change Progress from west to central south east
        drop Progress from north
        ann@west add milk 1  -> ok
        wait 300
        crash west
        wait 1000
        ann@east read        -> milk 1
    ",
    );
}

#[test]
fn a_replica_shows_an_edit_of_its_peer_only_once_that_is_on_its_own_disk() {
    tell(
        "
        bob@east add eggs 1  -> ok
        wait 500
        stall east
        ann@west add milk 2  -> ok
        wait 300
        bob@east read
        wait 300
        bob                  -> waiting
        mend east
        wait 100
        bob                  -> eggs 1, milk 2
    ",
    );
}

#[test]
fn a_cache_that_busy_lists_keep_full_still_catches_up() {
    tell(
        "with a full cache
        with 3 lists
        with 2 sessions
        wait 2000
        cut east
        wait 20000
        reconnect
        wait 10000
        ann@east:2 claim nothing -> absent
        settle",
    );
}

#[test]
fn a_cache_that_busy_lists_keep_full_is_still_repaired() {
    tell(
        "with a full cache
        with 3 lists
        with 2 sessions
        wait 3000
        ruin east
        wait 3000
        settle",
    );
}

/// The list is at the second node of each region. West reaches only central, and `central-1` has other shards.
fn an_edit_whose_only_way_is_through_central(mishap: &str) {
    tell(&format!(
        "
        with two nodes a region
        with 2 shards
        with 2 lists
        crash east-1 east-2
        {mishap}
        cut west-1 west-2 from north-1 north-2 south-1 south-2
        wait 5000
        ann@west-2:1 add milk 1  -> ok
        wait 30000
        bob@north-2:1 read       -> milk 1
    "
    ));
}

#[test]
fn an_edit_spreads_by_way_of_a_third_replica() {
    an_edit_whose_only_way_is_through_central("");
}

/// See journal/bugs/node-of-other-shards-relays-nothing.md.
#[test]
fn an_edit_spreads_by_way_of_a_node_that_has_only_other_shards() {
    an_edit_whose_only_way_is_through_central("crash central-2");
}

/// Seed 8635506 in journal/seeds-that-did-not-settle.md. The list has standing edits of so many lives, and goes on being edited.
fn a_refill_over_a_narrow_link_ends(lives: usize) {
    let nodes = ["west", "central", "north", "south", "east"].into_iter().cycle();
    let life = |(n, node)| {
        format!("crash {node} \n start {node} \n wait 30 \n ann{n}@{node} add milk 1 -> ok \n wait 200 \n")
    };
    let restarts = String::from_iter((0..lives).zip(nodes).map(life));
    let edits = "bob@south add milk 1 -> ok \n wait 700 \n".repeat(110);
    tell(&format!(
        "
        with tiny limits
        with ids for 2000
        {restarts}
        settle
        wait 5000
        crash central
        wipe central
        narrow 1700 central
        start central
        {edits}
        expect central settled
    "
    ));
}

#[test]
fn a_refill_over_a_narrow_link_ends_after_a_few_restarts() {
    a_refill_over_a_narrow_link_ends(5);
}

/// No origin is retired during a refill, so every entry names them all, and the entries alone are more than the link carries.
#[test]
#[should_panic(expected = "central settled: false")]
fn known_issue_a_refill_over_a_narrow_link_ends_after_hundreds_of_restarts() {
    a_refill_over_a_narrow_link_ends(250);
}
