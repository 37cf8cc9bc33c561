//! Several restarts at once: what must stay available, and what an operator's word may and may not do.

use trellis_sim::tell;

/// No disk is old, and the word is true. South has ann's committed entry and west has bob's rival, so among the two it is
/// one against one. South must not give up its own.
fn two_come_up_first(word: &str) {
    tell(&format!(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Raft Fetched to west
        bob@west claim milk session              # only west has it
        elect north
        wait 1000
        drop Raft.Append to east
        drop Raft.AppendResponse
        ann@central claim milk session  -> won 1
        crash west central north south east
        pass Any
        mend south west
        wait 6000
        {word}
        wait 1000
        mend east central north
        wait 6000
        cat@north claim milk session  -> lost to ann
    "
    ));
}

#[test]
fn a_true_word_costs_no_committed_entry() {
    two_come_up_first("vouch south west");
}

#[test]
fn nor_does_waiting() {
    two_come_up_first("");
}

/// Only north's disk is ever old. The clocks are set back between the dead entry and the committed one.
fn a_rival_comes_back(clocks: &str) {
    tell(&format!(
        "
        ann@east add milk 1  -> ok
        wait 500
        copy north
        drop Raft from west to central south east
        bob@west claim milk session              # only west and north have it
        await Raft.AppendResponse from north
        drop Raft Rejoined from west
        drop Raft Fetched to west
        {clocks}
        crash north
        rollback north
        mend north
        await north rejoined
        elect south
        wait 1500
        drop Raft.Append to east
        drop Raft.AppendResponse
        ann@central claim milk session  -> won 1
        crash west central north south east
        rollforward north                        # bob's is on two disks, and so is ann's
        pass Any
        mend west central north south east
        wait 6000
        vouch-truly
        cat@south claim milk session  -> lost to ann
    "
    ));
}

#[test]
fn no_clock_decides_between_rival_entries() {
    a_rival_comes_back("skew -3 west central north south east");
}

#[test]
fn the_committed_entry_stays_under_right_clocks() {
    a_rival_comes_back("");
}

/// East is in reach, and cannot answer.
#[test]
fn a_word_stands_in_for_a_region_whose_disk_is_full_or_has_stalled() {
    for ailment in ["fill", "stall"] {
        tell(&format!(
            "
            ann@west add milk 1  -> ok
            wait 500
            {ailment} east
            cat@east add eggs 1
            wait 1000
            crash west central north
            mend west central north
            wait 20000
            vouch west central north
            wait 9000
            bob@west claim milk session  -> won 1
        "
        ));
    }
}

/// North rejoins while only west, the leader, has an entry that it never commits. West dies for good, and south returns.
/// No three regions are ever down or rejoining at once.
fn a_bar_and_an_empty_disk(south: &str) {
    let story = |coordinator| {
        format!(
            "
        ann@west add milk 1     -> ok
        wait 2000
        crash south north
        {south}
        drop Raft.Append Offer from west
        cat@{coordinator} claim eggs
        wait 600
        mend north
        await north rejoined
        crash west
        mend south
        wait 30000
        bob@central claim milk  -> won 1, unheard west north south
    "
        )
    };
    ["west", "central"].map(story).iter().for_each(|it| tell(it));
}

/// `bar-by-the-leaders-log`: south takes north's bar, which no log meets, and the two never vote.
#[test]
fn four_regions_order_though_one_has_an_empty_disk_and_another_has_heard_the_dead_leader() {
    a_bar_and_an_empty_disk("wipe south");
}

#[test]
fn no_bar_outlives_a_leader_that_had_not_committed_it() {
    a_bar_and_an_empty_disk("");
}

/// West, central and north decide ann's claim behind a cut. West is then rolled back, to a snapshot that `copy` takes.
fn west_has_forgotten_a_claim(copy: &str, rest: &str) {
    tell(&format!(
        "
        ann@east add milk 1  -> ok
        wait 1500
        {copy}
        cut south east
        wait 3500
        ann@north claim milk session  -> won 1
        wait 1000
        crash west north
        rollback west
        {rest}
        bob@south claim milk session  -> no_majority
        heal
        settle
        wait 3000
        bob@south claim milk session  -> lost to ann
    "
    ));
}

#[test]
fn a_snapshot_and_an_empty_disk_wait_for_the_fifth_region() {
    let rest = "crash central\n wipe central\n reconnect\n mend west central\n wait 5000";
    west_has_forgotten_a_claim("copy west", rest);
}

/// `overrule-the-peers-on-a-word`: bob wins too.
#[test]
fn a_mistaken_word_does_not_overrule_a_peer_in_reach() {
    let rest = "
        drop Raft Listed Fetched to west
        mend west
        wait 3000
        vouch west
        await west rejoined
        crash central
        wait 2000
        pass Any
        reconnect
        wait 12000
    ";
    west_has_forgotten_a_claim("copy west", rest);
}

/// `overlook-own-edits`: bob wins too.
#[test]
fn a_word_is_refused_for_a_disk_that_lacks_its_own_edits_also_once_it_has_them_back() {
    let copy = "copy west\n cat@west add jam 1 -> ok\n wait 1000";
    let rest = "
        crash central
        mend west                                # it meets nobody in this run
        wait 1000
        crash west
        reconnect
        mend west
        wait 5000
        vouch west
        crash west
        mend west
        wait 3000
        vouch west
        wait 8000
    ";
    west_has_forgotten_a_claim(copy, rest);
}

/// Only a follower's log has the last entry, so nothing tells north that it was never committed.
fn a_bar_outlives_the_only_log_that_met_it(word: &str) {
    tell(&format!(
        "
        ann@west add milk 1     -> ok
        wait 2000
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse Offer
        drop Raft.Append from west to north south east
        cat@west claim eggs
        wait 600
        crash west north
        mend north
        await north rejoined
        crash central
        pass Any
        wait 5000
        {word}
        wait 3000
        bob@south claim milk    -> won 1, unheard west central north
    "
    ));
}

#[test]
fn a_word_lowers_a_bar_that_has_outlived_the_only_log_that_met_it() {
    a_bar_outlives_the_only_log_that_met_it("vouch north");
}

/// No three regions are down or rejoining at once. But north's disk might be an old one that had helped to commit the entry.
#[test]
fn limit_three_regions_wait_for_a_word_if_one_awaits_an_entry_that_has_died() {
    a_bar_outlives_the_only_log_that_met_it("wait 3000 \n dan@south claim tea -> no_majority \n vouch north");
}

/// North gets the same answers as in the story above, but here the entry was committed with its help. So it cannot go on by itself there.
#[test]
fn three_regions_wait_for_an_entry_that_an_old_disk_among_them_has_forgotten() {
    tell(
        "
        ann@west add milk 1     -> ok
        wait 2000
        copy north
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse Offer Confirmed
        drop Raft.Append from west to south east
        hold Raft.AppendResponse
        cat@west claim milk session
        wait 2000
        drop Raft from west
        pass Raft.AppendResponse
        cat -> won 1
        crash west north
        rollback north
        mend north
        await north rejoined
        crash central
        pass Any
        wait 8000
        bob@south claim milk session  -> no_majority
        heal
        settle
        bob@south claim milk session  -> lost to cat
    ",
    );
}

/// `count-no-founder`: the four wait for the fifth.
#[test]
fn a_cluster_is_founded_though_a_node_dies_as_it_begins() {
    tell(
        "
        with no head start
        crash east
        wait 6000
        ann@west add milk 1  -> ok
        ann@west claim milk  -> won 1, unheard east
    ",
    );
}

/// West must not take east's lack for proof that annie's claim was not decided.
#[test]
fn a_log_with_a_hole_awaits_an_entry_that_one_restarted_peer_lacks() {
    tell(
        "
        with log holes
        with 2 lists
        bob@west add milk 1    -> ok
        wait 1000
        copy east                                # as when its last write is torn
        drop Raft.Append to central south
        drop Raft.AppendResponse Confirmed
        drop Fetched
        annie@north claim milk  -> won 1
        cat@west:1 add eggs 1  -> ok
        wait 300
        crash west central north south east
        erase annie west
        rollback east
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse
        drop Rejoined from east to central south
        drop Rejoined to east
        hold Rejoined from north to west
        mend west central north south east
        wait 2000
        pass Rejoined from north to west
        await west rejoined
        pass Rejoined
        await central rejoined
        await south rejoined
        crash north east
        pass Raft Fetched
        vouch west central south
        wait 8000
        bob@south claim milk session  -> no_majority
        heal
        settle
        bob@south claim milk session  -> lost to annie
    ",
    );
}

/// Central restarts twice while only west, the leader, hears it, and the last word for it is true. It is then rolled back,
/// and rejoins through the other three under a lower number than the life that west knows.
fn a_life_that_only_the_leader_knows(before_the_restarts: &str, between_them: &str) {
    tell(&format!(
        "
        ann@west add milk 1  -> ok
        wait 500
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse
        drop Offer Raft from west
        drop Any from west central to north south east
        drop Any from north south east to west central
        {before_the_restarts}
        copy central
        crash central
        mend central
        wait 1000
        {between_them}
        crash central
        mend central
        wait 1000
        vouch central
        await central rejoined
        wait 500
        pass Raft from west to central
        ann@west claim milk session
        wait 500                                 # central must not acknowledge it
        crash central
        rollback central
        drop Any from west to central
        drop Any from central to west
        pass Any from central to north south east
        pass Any from north south east to central
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse
        mend central
        await central rejoined
        wait 200
        drop Any from north to central south east
        drop Any from central south east to north
        pass Any from west to north
        pass Any from north to west
        wait 1500                                # west must not count north as the third
        crash west north
        pass Any
        wait 1000
        elect south
        bob@south claim milk session  -> won 1
        ann -> unknown
    "
    ));
}

/// `promise-while-little-known`: ann and bob both win.
#[test]
fn two_true_words_and_then_an_old_disk_cost_no_outcome() {
    a_life_that_only_the_leader_knows("", "vouch central\n await central rejoined\n wait 500");
}

#[test]
fn nor_does_one_word_and_a_snapshot_of_a_life_that_never_rejoined() {
    a_life_that_only_the_leader_knows("crash central\n mend central\n wait 1000", "");
}

/// The word is true of north-2's disk, and nobody gives one for north-1's.
#[test]
fn a_word_for_an_heir_is_none_for_the_old_disk_of_the_last_tenant() {
    tell(
        "
        with two nodes a region
        ann@east add milk 1  -> ok
        wait 1500
        copy north-1
        drop Raft Offer Confirmed Fetched Listed Report to south-1 east-1 north-2
        ann@west claim milk session  -> won 1
        wait 500
        crash north-1
        rollback north-1
        drop Rejoined to north-2
        replace north-1
        wait 4000
        crash west-1 central-1
        pass Any
        mend north-1
        wait 5000
        vouch north-2
        wait 8000
        bob@south claim milk session  -> no_majority
    ",
    );
}

/// Two seats have heirs that are not yet full members, and nobody counts. Each heir has all that its last tenant had to give,
/// so neither need wait for the other. South's disk is destroyed, so it takes an operator.
fn all_five_restart_while_two_seats_are_changing_hands(remedy: &str) {
    tell(&format!(
        "
        with two nodes a region
        bob@west add eggs 1  -> ok
        bob@west claim eggs  -> won 1
        wait 1000
        drop Promises Rejoined to north-2 south-1 south-2
        move north
        await Rejoin from north-2 to west-1
        destroy south-1
        await Rejoin from south-2 to west-1
        drop Promises Rejoined
        join south
        wait 2000
        crash south-2
        lose south-2
        wait 3000
        mend south-2
        wait 6000
        crash west-1 central-1 east-1 north-1 south-2
        pass Any
        mend west-1 central-1 east-1 north-1 south-2
        wait 15000
        {remedy}
        wait 1000
        expect west rejoined
        wait 5000
        expect north-2 rejoined
        ann@north-2 claim eggs  -> lost to bob
    "
    ));
}

/// A word would let them rejoin without the heirs' answers, and an accepted loss does not.
#[test]
fn all_five_rejoin_though_two_seats_are_changing_hands() {
    all_five_restart_while_two_seats_are_changing_hands("accept-loss west-1 central-1 east-1");
}

#[test]
fn words_are_enough_though_two_seats_are_changing_hands() {
    all_five_restart_while_two_seats_are_changing_hands("vouch west-1 central-1 east-1");
}

/// North asks while a round trip takes six seconds, and the answers are lost. The links then mend.
#[test]
fn a_replica_soon_asks_again_to_rejoin_though_its_round_trips_were_seconds_long() {
    for lagging in [9000, 11000, 13000] {
        tell(&format!(
            "
            with 3 regions
            crash north
            lag 2900 north
            drop Rejoined to north
            mend north
            wait {lagging}
            reconnect
            wait 3500
            pass Rejoined
            wait 2000
            expect north rejoined
        "
        ));
    }
}

/// Seed 8440958 in journal/fifty-thousand-seeds.md.
#[test]
fn a_node_that_never_runs_for_a_second_frees_its_log() {
    let runs = "ann@west add milk 1 -> ok\nwait 800\ncrash west\nmend west\n".repeat(30);
    tell(&format!("with checkpoints every 400\n{runs}replayed west under 8000"));
}
