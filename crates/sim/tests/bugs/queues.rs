//! Exchanges that a full queue or a slow link defeated in the same way at every try.

use trellis_sim::{tell, tell_times};

/// The first shards never hear an answer, so they ask for ever. Their questions, and the answers to them, fill a queue.
#[test]
fn shards_that_cannot_rejoin_do_not_keep_a_later_one_from_it() {
    for bytes in [500, 1500] {
        tell(&format!(
            "
            with 8 shards
            with a log queue of {bytes}
            crash east
            drop Rejoined to east
            pass Rejoined to east of 7
            mend east
            await east rejoined of 7
            "
        ));
    }
}

/// Each answer may be a whole log, so on a slow link the answers to one question come seconds apart.
#[test]
fn an_accepted_loss_ends_though_the_peers_never_answer_within_one_round() {
    let in_turns = "
        pass Links from west central
        hold Links
        wait 2000
        pass Links from north south east
        hold Links
        wait 2000
    ";
    tell(&format!(
        "
        with log holes
        with 2 lists
        bob@west add milk 1    -> ok
        wait 1000
        drop Raft.Append to central north
        drop Confirmed Raft.Heartbeat
        annie@west claim milk  -> won 1
        wait 300
        drop Raft.Append
        annie@west claim tea
        wait 600
        cat@west:1 add eggs 1  -> ok
        wait 300
        crash west central north south east
        erase annie west south
        heal
        hold Links
        wait 8000
        accept-loss west central north south east
        {}
        fay@east claim milk    -> lost to annie
    ",
        in_turns.repeat(8)
    ));
}

/// The peers take two questions of each burst. The others must not wait ever longer while those are being answered.
#[test]
fn a_repair_keeps_its_pace_though_the_peers_drop_most_of_each_burst() {
    let adds: String =
        (0..30).map(|list| format!("s{list}@west:{list} add milk 1 -> ok \n wait 200 \n")).collect();
    tell(&format!(
        "
        with 30 lists
        with no cache
        with checkpoints every 150
        with a store queue of 2
        {adds}
        wait 2000
        ruin east
        await east damaged
        wait 30000
        expect east not damaged
        ann@east:29 read -> milk 1
        ann@east:29 claim milk -> won 1
    "
    ));
}

/// Only two answers arrive, and no claim or election waits for the other two peers.
#[test]
fn a_restarted_replica_goes_round_the_ways_that_carry_no_answers() {
    tell(
        "
        ann@west add milk 1  -> ok
        crash east
        drop order central north from east
        start east
        wait 1500
        expect east not rejoined
        wait 3500
        expect east rejoined
        ann@east claim milk  -> won 1
    ",
    );
}

/// See journal/bugs/leader-that-loses-most-frames-stays.md.
fn claims_beside_a_leader_that_loses_frames(percent: u32) {
    let claims =
        "ann@east claim yak session -> absent \n bob@south claim yak session -> absent \n".repeat(20);
    let story = format!(
        "
        with 3 sessions
        leak {percent} west
        wait 15000
        {claims}
    "
    );
    tell_times(&story, 4);
}

#[test]
fn a_leader_that_loses_all_frames_is_replaced() {
    claims_beside_a_leader_that_loses_frames(100);
}

#[test]
fn a_leader_that_loses_most_frames_is_replaced() {
    [55, 70, 90].into_iter().for_each(claims_beside_a_leader_that_loses_frames);
}

/// A node that is short of CPU reads and sends everything late, its heartbeats too.
#[test]
fn a_starved_node_does_not_deny_its_majority() {
    for (millis, sync) in [(650, ""), (650, "session"), (1500, "session"), (2500, "session")] {
        tell(&format!(
            "
            lag 700 west
            wait {millis}
            ann@west claim milk {sync}  -> absent | overloaded
        "
        ));
    }
}

/// West hears the same as in a cut. See journal/bugs/late-heartbeats-passed-for-no-majority.md.
#[test]
#[should_panic(expected = "no_majority")]
fn known_issue_starved_peers_do_not_pass_for_a_lost_majority() {
    tell(
        "
        pause central north south
        wait 2000
        ann@west claim milk session
        wait 100
        mend central north south
        ann -> absent | overloaded
    ",
    );
}

#[test]
fn a_claim_outlasts_a_moment_without_heartbeats() {
    tell(
        "
        cut east
        wait 500
        ann@east claim milk session
        wait 100
        reconnect
        ann -> absent
    ",
    );
}

#[test]
fn a_minority_says_no_majority_however_young_its_cut_is() {
    for fault in ["cut", "mute"] {
        for millis in (600..=2400).step_by(300) {
            tell(&format!(
                "
                {fault} east
                wait {millis}
                ann@east claim milk  -> no_majority
            "
            ));
        }
    }
}

#[test]
fn a_node_that_is_not_heard_soon_says_that_it_has_no_majority() {
    for (fault, millis) in [("cut", 500), ("mute", 2500)] {
        tell(&format!(
            "
            {fault} east
            wait {millis}
            ann@east claim milk  -> no_majority
        "
        ));
    }
}

/// Its origin's progress waits in the same queue, and no other replica has the edit either.
#[test]
fn a_replica_reports_the_edits_that_wait_in_a_queue_on_their_way_to_it() {
    tell(
        "
        bob@west add eggs 1    -> ok
        wait 5000
        expect east not lacking
        hold Change Progress from west
        bob@west add milk 1    -> ok
        wait 4000
        expect east lacking
        expect east not behind
        expect west not lacking
        wait 20000
        expect east lacking
        pass Change Progress
        wait 200
        expect east not lacking
        ",
    );
}
