//! Bugs in electing a leader and in taking turns.

use trellis_sim::{tell, tell_times};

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
fn a_leader_whose_frames_are_lost_while_its_heartbeats_pass_is_replaced() {
    for fault in ["drop order west", "drop order central north south east from west"] {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 1000
            {fault}
            ann@east claim milk  -> unknown
            wait 5000
            ann@east again       -> won 1
            wait 30000
            bob@south claim milk -> lost to ann, unheard west
        "
        ));
    }
}

#[test]
fn a_follower_that_still_hears_a_leader_without_a_majority_votes_for_another() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 1000
        crash north
        drop Any from west to south east
        ann@east claim milk  -> unknown
        wait 8000
        ann@east again       -> won 1
    ",
    );
}

#[test]
fn a_bare_majority_goes_round_the_links_that_lose_its_leaders_frames() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 1000
        crash north
        drop order west from south east
        ann@east claim milk  -> won 1, unheard north
    ",
    );
}

#[test]
fn a_replica_orders_though_only_heartbeats_pass_between_it_and_its_leader() {
    tell(
        "
        drop order west from east
        bob@east claim milk session  -> unknown | absent
        wait 10000
        bob@east again               -> absent
    ",
    );
}

/// See journal/bugs/unheard-leader-was-never-doubted.md.
#[test]
fn a_replica_finds_a_leader_that_was_elected_while_only_heartbeats_passed_between_them() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 1000
        drop order south from east
        drop order east from south
        cut west
        election                     # south wins
        wait 8000
        bob@east claim milk session  -> won 1
    ",
    );
}

#[test]
fn a_replica_orders_though_only_heartbeats_pass_by_its_way_round_too() {
    tell(
        "
        drop order west central south from east
        bob@east claim milk session  -> unknown | absent
        wait 10000
        bob@east again               -> absent
    ",
    );
}

#[test]
fn the_search_for_a_way_round_goes_on_after_its_claim_has_ended() {
    tell(
        "
        drop order west central north from east
        bob@east claim milk session  -> unknown | absent
        wait 10000
        bob@east again               -> absent
    ",
    );
}

/// The claim is brief, since another item may be in doubt while west's edits are out of reach, and the list is then not shown.
#[test]
fn a_leader_whose_lanes_crawl_while_its_heartbeats_pass_is_replaced() {
    tell(
        "
        with 20 sessions
        choke 500 west
        wait 20000
        bob@east claim caviar session brief  -> absent, without the list
    ",
    );
}

/// Its queues are too long for a claim, and mostly too short to count as blocked. Only some tellings show it.
#[test]
#[should_panic(expected = "but it was: unknown")]
fn known_issue_a_leader_whose_lanes_are_nearly_blocked_is_replaced() {
    for bytes in [1500, 1700] {
        let story = format!(
            "
            with 5 sessions
            choke {bytes} west
            wait 12000
            bob@east claim caviar session brief  -> absent, without the list
        "
        );
        tell_times(&story, 48);
    }
}

/// West leads, and the edits that it lacks travel in pages. See journal/bugs/leader-without-its-bulk-lane-stays.md.
#[test]
#[should_panic(expected = "but it was: unknown")]
fn known_issue_a_leader_that_cannot_fetch_pages_is_replaced() {
    let edits = String::from_iter((0..60).map(|number| format!("ann@east add item{number} 1 -> ok\n")));
    tell(&format!(
        "
        with tiny limits
        drop live east central north south from west
        drop bulk east central north south from west
        {edits}
        wait 12000
        ann@east claim item59 session brief  -> won 1, without the list
    "
    ));
}

/// East's link to the leader is sound again, but still marked. Its only relay flaps.
#[test]
#[should_panic(expected = "but it was: unknown")]
fn known_issue_a_flapping_relay_yields_to_a_link_that_has_recovered() {
    tell_times(
        "
        drop order east
        ann@east claim tea session brief
        wait 3000
        reconnect
        cut east from north south
        flap 150 central
        wait 10000
        bob@east claim caviar session brief  -> absent, without the list
        cat@east claim caviar session brief  -> absent, without the list
        dan@east claim caviar session brief  -> absent, without the list
    ",
        32,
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

/// Catches `believe-a-crawling-relay`.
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
fn a_shard_between_leaders_is_not_stalled_but_one_without_a_majority_is() {
    tell(
        "
        hold Raft.RequestPreVote Raft.RequestPreVoteResponse
        crash west
        wait 1500
        expect north not stalled
        pass Raft.RequestPreVote Raft.RequestPreVoteResponse
        election
        cut north
        await north stalled
    ",
    );
}

#[test]
fn an_entry_that_only_one_damaged_disk_had_bars_no_election() {
    tell(
        "
        with 3 regions
        with checkpoints every 150
        ann@west add milk 1  -> ok
        ann@west add eggs 1  -> ok
        wait 1000
        ann@west claim milk  -> won 1
        drop Raft from west
        cat@west claim milk
        wait 80000                               # its entry is now in west's store, and in no log
        ann@west claim eggs
        wait 300
        crash west central north
        unstore west
        heal
        settle
        bob@north claim milk -> lost to ann
    ",
    );
}

#[test]
fn a_bar_comes_down_once_an_heir_has_found_that_the_log_behind_it_is_gone() {
    tell(
        "
        with 3 regions
        with two nodes a region
        ann@west add milk 1  -> ok
        wait 1000
        copy west-1
        drop Raft from west-1 to north-1
        ann@west claim milk  -> won 1
        wait 1000                                # only central can lead with this entry
        drop Raft from west-1
        cat@west claim eggs
        wait 500
        crash central-1
        mend central-1
        wait 1000                                # central now votes for no log that is shorter than west's
        crash west-1
        rollback west-1
        replace west-1
        wait 3000
        heal
        settle
        bob@north claim milk -> lost to ann
    ",
    );
}

#[test]
fn worse_logs_do_not_keep_the_only_one_that_can_win_from_standing() {
    tell(
        "
        ann@west add milk 1   -> ok
        wait 1000
        drop Raft from west to north south east
        ann@west claim milk
        wait 300                                 # central has the best log
        drop Raft.RequestVoteResponse Raft.RequestPreVote from south
        drop Raft.RequestPreVoteResponse to south
        crash west                               # south's pre-votes let the others start terms that they cannot win
        wait 8000
        expect central leads
    ",
    );
}

/// North has merged every edit by the time it leads, so no edit comes to remind it.
#[test]
fn a_new_leader_agrees_on_the_churn_that_the_last_one_left() {
    for (first, second) in [("add item{n} 1", "remove item{n}"), ("change milk 1", "change milk -1")] {
        let pair = format!("ann@north {first} -> ok\nann@north {second} -> ok\n");
        let churn: String = (0..100).map(|n| pair.replace("{n}", &n.to_string())).collect();
        tell(&format!(
            "
            elect west
            drop Raft from west
            {churn}
            wait 500
            crash west
            elect north
            wait 5000
            agreed north
        "
        ));
    }
}

/// East's link to its leader works, but has lately come and gone. So their frames take a steady way round, which carries only heartbeats.
#[test]
fn a_link_that_has_flapped_is_used_if_the_way_round_carries_only_heartbeats() {
    with_no_way_round(&"cut east from west\n wait 1500\n reconnect\n wait 500\n".repeat(4));
}

#[test]
fn a_link_that_has_not_flapped_is_used_if_the_way_round_carries_only_heartbeats() {
    with_no_way_round("");
}

fn with_no_way_round(flaps: &str) {
    tell(&format!(
        "
        {flaps}
        drop order central north south from east
        wait 1000
        bob@east claim milk session  -> absent
    "
    ));
}

#[test]
fn a_shard_is_led_from_a_well_placed_region_and_returns_to_one() {
    tell(
        "
        with placed leaders
        ann@east add milk 1  -> ok
        crash north south
        wait 5000
        ann@east claim milk  -> won 1, unheard north south
        mend north south
        wait 20000
        expect west not leads
        expect central not leads
        expect east not leads
        bob@west claim milk  -> lost to ann
    ",
    );
}

/// The leader answers the copy from the record, beside a list that has bob's claim too.
#[test]
fn a_repeated_offer_gives_a_first_answer_no_later_list() {
    tell(
        "
        ann@west add milk 1          -> ok
        ann@west add eggs 1          -> ok
        wait 1000
        hold Offer from east
        hold Raft Progress Fetched Acked to east
        drop Verdict
        ann@east claim milk session
        deliver copies Offer
        wait 100
        bob@west claim eggs session  -> won 1
        pass Verdict Offer
        await Verdict to east
        pass Any
        ann                          -> won 1
    ",
    );
}
