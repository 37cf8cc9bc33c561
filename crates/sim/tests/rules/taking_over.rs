//! What claims wait when a leader falls silent. Each of these stories has one shard, which west leads at first.

use trellis_sim::{tell, tell_times};

fn freeze(millis: u32, limit: u32) {
    tell(&format!(
        "
        with 100 lists
        claims 200 central north south east
        pause west
        claims {millis} central north south east
        mend west
        claims 600 central north south east
        waits under {limit}
    "
    ));
}

#[test]
fn a_leader_that_wakes_at_any_moment_of_its_replacement_spoils_no_election() {
    (160..=400).step_by(40).for_each(|millis| freeze(millis, 700));
}

#[test]
fn a_leader_that_stays_silent_is_replaced_as_quickly() {
    freeze(1000, 700);
}

#[test]
fn a_short_freeze_starts_no_election() {
    freeze(100, 320);
}

#[test]
fn followers_that_lack_the_last_appends_hold_up_no_election() {
    for behind in
        ["central north", "central south", "north south", "north east", "south east", "central east"]
    {
        tell(&format!(
            "
            with 100 lists
            claims 200 central north south east
            drop Raft.Append from west to {behind}
            claims 30 central north south east
            pause west
            claims 600 central north south east
            waits under 850
        "
        ));
    }
}

/// A cut takes what is in flight. So the nearest followers have the longest logs, and one more heartbeat than the others.
/// One of them is then nominated. See journal/hot-list.md.
fn cut_off_at(moments: &[u32], limit: u32) {
    for millis in moments {
        tell_times(
            &format!(
                "
            with placed leaders
            with 100 lists
            elect north
            wait 500
            claims {millis} west central south east
            cut north
            claims 500 west central south east
            waits under {limit}
        "
            ),
            8,
        );
    }
}

#[test]
#[should_panic(expected = "these waited")]
fn known_issue_a_leader_is_replaced_quickly_at_whatever_moment_it_is_cut_off() {
    cut_off_at(&[500, 520, 540, 560, 580], 640);
}

/// It costs a round trip at most, and no timeout. At 540 ms a second nominee would split the votes.
#[test]
fn a_claim_that_went_to_a_beaten_candidate_is_offered_to_the_winner_at_once() {
    cut_off_at(&[500, 520, 540, 560, 580], 640 + 150);
}

/// Both stand in one term, and central offers its claims to itself before north has won. No offer times out within the limit.
#[test]
fn an_offer_to_a_candidate_ends_when_another_wins_its_term() {
    tell(
        "
        with 100 lists
        claims 200 central
        waits under 1000
        hold Raft.RequestVote
        campaign central
        campaign north
        claims 30 central
        drop Raft.RequestVote from central
        pass Raft.RequestVote from north
        await north leads
        waits under 400
    ",
    );
}

/// Replicas drop each other's appends until both know of the new incarnation.
#[test]
fn a_follower_that_restarts_costs_claims_about_one_round_trip() {
    for late in ["", "hold Rejoin to central south east", "hold Rejoin to west"] {
        tell(&format!(
            "
            with 100 lists
            crash north
            wait 3000
            {late}
            mend north
            claims 1200 west central south east
            waits under 400
        "
        ));
    }
}

#[test]
fn a_leader_whose_disk_fills_is_replaced_though_no_majority_is_well() {
    tell(
        "
        with 3 regions
        lag 600 north
        wait 8000
        expect west leads
        fill west
        election
    ",
    );
}

#[test]
fn a_first_leader_that_is_badly_placed_hands_over_within_seconds() {
    tell(
        "
        with placed leaders
        with no head start
        lag 100 south
        wait 3000
        expect south not leads
        reconnect
        wait 8000
        expect south leads
    ",
    );
}
