//! One story for each bug that the seeds have found. `journal/simulation.md` tells what was wrong.

use trellis_sim::tell;

#[test]
fn a_successor_that_first_heard_its_peers_before_they_rejoined_still_copies_the_shard() {
    tell(
        "
        with two nodes a region
        crash west-1 central north south east
        lag 300 west-1 central north south east from west-1 central north south east
        move west
        wait 500
        mend west-1 central north south east
        settle
    ",
    );
}

#[test]
fn a_node_that_has_left_a_busy_shard_erases_it_while_the_edits_go_on() {
    tell(
        "
        with two nodes a region
        with 12 sessions
        move west
        move central
        move east
        settle
    ",
    );
}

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
fn a_region_is_unheard_while_its_last_tenant_may_have_edits() {
    tell(
        "
        with two nodes a region
        cut west-1
        ann@west-1 add milk 2    -> ok
        replace west-1
        wait 5000
        bob@east claim milk      -> absent, unheard west
        bob@east claim milk all  -> not_all_heard
        heal
        settle
        bob@east claim milk all  -> won 2
    ",
    );
}

#[test]
fn a_new_tenant_takes_no_edit_before_anyone_knows_of_it() {
    tell(
        "
        with two nodes a region
        cut west-2
        replace west-1
        wait 500
        ann@west-2 add milk 2  -> no_replica
    ",
    );
}

#[test]
fn a_leader_with_a_full_disk_does_not_break_up_every_election() {
    tell(
        "
        with 6 sessions
        wait 3000
        fill west
        crash south
        wait 3000
        bob@central claim eggs session  -> absent
    ",
    );
}

#[test]
fn a_leader_behind_crawling_links_is_not_waited_for() {
    tell(
        "
        lag 2300 west
        wait 12000
        bob@east claim milk  -> absent, unheard west
    ",
    );
}

#[test]
fn a_handover_under_load_fails_no_request_and_leaves_no_region_unheard() {
    tell(
        "
        with 4 sessions
        lag 70 west
        wait 3000
        crash west
        wait 1500
        mend west
        settle
        wait 1000
        flawless
        wait 5000
    ",
    );
}

#[test]
fn a_fetch_does_not_carry_an_asker_past_its_own_step() {
    tell(
        "
        with 20 sessions
        wait 3000
        flawless
        wait 4000
    ",
    );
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
fn a_leader_whose_store_stalls_before_it_has_anything_to_sync_is_replaced() {
    tell(
        "
        wait 3000
        stall west
        ann@east claim milk
        wait 3000
        bob@east claim milk  -> absent, unheard west
    ",
    );
}

#[test]
fn a_leader_that_misses_half_of_what_it_is_told_is_replaced() {
    tell(
        "
        with 4 sessions
        wait 3000
        flap 70 west
        wait 5000
        bob@east claim milk session  -> absent
        bob@east claim eggs session  -> absent
    ",
    );
}

#[test]
fn a_new_tenant_without_a_copy_or_a_peer_shows_no_empty_list() {
    tell(
        "
        with two nodes a region
        ann@west-1 add milk 2  -> ok
        cut west-2
        replace west-1
        wait 500
        bob@west-2 read        -> no_replica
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
fn a_claim_that_is_taken_by_way_of_the_next_one_names_no_region_unheard() {
    tell(
        "
        wait 3000
        lag 60 east from north
        wait 3000
        flawless
        ann@east claim milk
        wait 120
        bob@south claim milk  -> absent
        ann@south again       -> absent
        ann@north again       -> absent
    ",
    );
}

#[test]
fn an_edit_from_behind_damage_does_not_escape_the_removal_that_saw_it() {
    let edits = "ann@west add milk 1 -> ok\n".repeat(200);
    tell(&format!(
        "
        cut west
        {edits}
        ann@west add eggs 6   -> ok
        ann@east remove eggs  -> ok
        crash west
        flip west
        heal
        settle
        bob@north claim eggs all  -> absent
    "
    ));
}

#[test]
fn a_minority_does_not_believe_a_relay_whose_word_is_seconds_old() {
    tell(
        "
        lag 2900 west from central
        cut west from north south east
        wait 20000
        cut central from north south east
        wait 3000
        ann@west claim milk  -> no_majority
    ",
    );
}

#[test]
fn a_session_is_lost_though_its_node_comes_back_empty_to_no_seat() {
    tell(
        "
        with two nodes a region
        cut east
        ann@east add milk 2  -> ok
        crash east
        replace east
        wait 8000
        ann@west read        -> behind
        wipe east
        heal
        settle
        ann@west read        -> behind           # which sets off the question
        wait 500
        ann@west read        -> session_lost
        ann@west claim milk  -> session_lost
    ",
    );
}

#[test]
fn a_new_leader_does_not_give_away_a_turn_that_waits_for_its_list_to_be_read() {
    tell(
        "
        with no cache
        with checkpoints every 100
        ann@west add milk 1  -> ok
        wait 3000
        drop order central north south east from west
        ann@west claim milk                      # it is in every log, and nobody knows that
        wait 400
        cut west
        election                                 # south wins
        crawl 330 south
        wait 40
        bob@east claim milk                      # for the same turn, just before south commits ann's
        drop order south from east
        wait 200
        heal
        cut west
        wait 2000
    ",
    );
}

#[test]
fn an_edit_from_behind_damage_waits_for_a_turn_that_the_peers_only_hold() {
    let edits = "ann@east add milk 1 -> ok\n".repeat(200);
    tell(&format!(
        "
        {edits}
        wait 3000
        ann@east claim milk
        wait 20
        drop order east                          # nobody hears that it was decided
        drop order central north south from west
        wait 300
        cut east
        bob@east add eggs 6   -> ok
        crash east
        flip east
        heal
        drop order central north south east from west
        wait 4000
        heal
        settle
        cat@north claim eggs all  -> won 6
    "
    ));
}

#[test]
fn a_replica_that_has_dropped_its_store_does_not_pass_for_heard_without_the_edits_in_its_log() {
    for (request, answer) in [
        ("bob@east claim eggs", "absent, unheard west"),
        ("bob@east claim eggs all", "not_all_heard"),
        ("eve@west read", "eggs 6, milk 1"),
    ] {
        tell(&format!(
            "
            bob@east add milk 1   -> ok
            wait 500
            drop live west
            drop bulk west
            drop bulk east central north south from west  # so that its catch-up never ends
            ann@west add eggs 6   -> ok
            crash west
            unstore west
            mend west
            wait 5000
            {request}  -> {answer}
        "
        ));
    }
}

#[test]
fn a_retry_is_not_acknowledged_for_a_first_copy_that_salvage_may_lose() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        cut west
        bob@west add eggs 6  -> ok               # it builds on the milk
        crash west
        unstore west
        mend west
        cat@west add tea 1   -> ok
        cat@west read        -> tea 1, unverified   # her token names nothing that may be lost
        bob@west again       -> unknown
        heal
        settle
        bob@west again       -> ok
        bob@east read        -> eggs 6, milk 1, tea 1
    ",
    );
}

#[test]
fn a_candidate_that_needs_a_crawling_vote_does_not_keep_a_better_log_from_standing() {
    tell(
        "
        ann@west add milk 1  -> ok
        lag 500 north
        wait 8000
        drop order west from south north east
        ann@west claim eggs                      # only central gets the entry
        wait 500
        cut west
        drop order central                       # so south stands first
        wait 3000
        heal
        cut west
        lag 500 north
        wait 6000
        bob@south claim milk session  -> won 1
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
        wait 10000
        bob@east read        -> milk 2
    ",
    );
}
