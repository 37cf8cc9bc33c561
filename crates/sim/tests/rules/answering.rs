//! What a claim is told, and what replicas that missed it are.

use trellis_sim::tell;

/// `repeat-as-if-all-were-heard`: the claim lacks cat's edit, and the repeat names no region unheard.
/// Catches `forget-an-id`.
/// Catches `step-on-merged`.
#[test]
fn a_repeat_that_the_leader_answers_still_names_the_region_that_the_claim_did_not_hear() {
    tell(
        "
        ann@east add milk 1   -> ok
        wait 500
        cut south
        cat@south add milk 5  -> ok
        wait 3000
        drop Any to east                         # east never learns of the claim
        pass Probe Probed
        ann@west claim milk
        wait 1500
        reconnect
        wait 3000
        pass Verdict Report to east
        ann@east again
        ann -> won 1, unheard south east
    ",
    );
}

/// Catches `ignore-a-token`.
#[test]
fn a_turn_that_was_stored_before_raft_recorded_it_reaches_a_replica_that_was_away() {
    tell(
        "
        with no cache
        with checkpoints every 100
        ann@east add milk 1  -> ok
        ann@east claim tea   -> absent
        wait 2000
        crash north
        wait 3000
        hold Raft.AppendResponse
        ann@east claim milk session  -> won 1
        ann@west read     -> milk 1, ann has milk  # each fetches the turn from east
        ann@central read  -> milk 1, ann has milk
        ann@south read    -> milk 1, ann has milk
        wait 1200                                # each of them stores the list, with the index of the entry before
        pass Raft
        wait 20000                               # the log is trimmed, so north must go by the stores
        drop Progress Rejoined from east to north  # east has stored the right index
        mend north
        settle
        wait 3000
        drop Fetched to north
        pass Progress Rejoined
        rest
        bob@north read  -> milk 1, ann has milk
    ",
    );
}

/// `trust-a-witness-of-other-lives`: north leaves the edit to south, which has lost it.
/// Catches `keep-the-origin`.
#[test]
fn a_witness_that_has_not_heard_of_a_restart_reports_the_edits_of_the_life_that_ended() {
    tell(
        "
        ann@east add milk 1   -> ok
        wait 500
        drop Change from south to west central east
        drop Any to north
        drop Listed Fetched from north
        pass Change Poll Probe Probed to north
        cat@south add milk 5  -> ok              # only north gets it
        await Change from south to north
        crash south
        wipe south
        mend south
        await south rejoined
        wait 2000
        pass Fetch Fetched
        ann@east claim milk  -> won 6
    ",
    );
}

/// `report-no-unsalvaged-edit`: bob is told that every region was heard, though ann's eggs are missing.
/// Catches `drop-changes-without-catching-up`.
/// Catches `skip-the-gather`.
#[test]
fn a_witness_reports_an_edit_that_is_in_its_log_and_not_yet_back_in_its_list() {
    tell(
        "
        with log holes
        bob@east add milk 1   -> ok
        wait 500
        drop Change from north
        ann@north add eggs 6  -> ok              # it builds on the milk, which north will lack
        crash north
        erase milk north
        unstore north
        drop Change Listed Fetched to north
        mend north
        await north rejoined
        wait 2000
        bob@east claim eggs  -> absent, unheard north
    ",
    );
}

/// `expire-what-was-offered`: ann is told that her claim never took effect, though she has won.
#[test]
fn a_claim_whose_id_grows_too_old_after_it_was_offered_is_not_called_expired() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft Report Verdict to east         # it is decided, and east does not hear so
        ann@east claim milk aged 3599
        wait 3000
        pass Any
        ann -> unknown
        bob@west claim milk  -> lost to ann
    ",
    );
}

/// `count-answers-from-before-a-move`: bob is told `absent` under `sync: all`.
#[test]
fn sync_all_asks_the_seats_again_once_an_old_tenant_has_been_let_go() {
    let story = "
        with two nodes a region
        cut west-1
        ann@west-1 add milk 2  -> ok             # only west-1 has it
        crash west-1
        reconnect
        lose west-1
        await west-2 settled
        elect east                               # any other leader would put the milk in the entry
        hold Change Fetched from west-1
        drop Change Listed to east
        drop Fetched from west-1 to east
        mend west-1
        wait 5000
        bob@east claim milk all
        await Fetched from west-2 central north south to east
        pass Change Fetched from west-1 to west-2 central north south
        drop Raft                                # or another would lead before the pause ends
        pause east                               # so it hears of the last map as soon as of the crash
        destroy west-1                           # which ends east's wait for it
        wait 250
        pass Raft
        mend east
        bob -> won 2 | not_all_heard
    ";
    tell(story);
    tell(&story.replace("drop Raft", ""));
}

/// `rerun-a-forgotten-id`: ann's claim takes effect twice.
#[test]
fn an_offer_that_comes_after_its_outcome_may_have_been_dropped_is_not_proposed() {
    tell(
        "
        with checkpoints every 1000
        with outcomes for 20000
        ann@east add milk 1  -> ok
        wait 500
        drop Offer from east
        hold Offer from east to west
        ann@east claim milk session  -> unknown
        ann@north again              -> won 1
        ann@north release milk       -> released
        wait 90000
        cat@west add eggs 1  -> ok               # the next checkpoint drops both outcomes
        wait 5000
        deliver last Offer from east to west
        wait 1000
        drop Offer from east
        bob@west claim milk  -> won 1
    ",
    );
}

/// Seeds 8304885 and 8316257 in journal/fifty-thousand-seeds.md.
#[test]
fn a_brief_claim_that_was_offered_twice_has_seen_its_item() {
    tell(
        "
        bob@west add milk 1  -> ok
        wait 500
        drop Raft.Append Verdict to east
        ann@east claim milk session brief
        await Offer from east
        wait 500
        pass Verdict
        ann -> won 1, without the list
        ann@east remove milk own  -> ok
        heal
        ann@west read  -> ann has milk
    ",
    );
}

#[test]
fn an_id_is_called_expired_only_once_that_is_on_the_disk() {
    tell(
        "
        with 1 regions
        ann@west add milk 1  -> ok
        wait 500
        stall west
        ann@west claim milk aged 7200  -> unknown
        mend west
        ann@west again       -> id_expired
    ",
    );
}

#[test]
fn a_repeat_names_a_harmed_region_beside_one_whose_report_was_late() {
    tell(
        "
        ann@north add tea 1   -> ok
        wait 500
        drop Change from west to north south east
        drop Fetched Listed Progress Rejoined from central
        bob@west add milk 1   -> ok                # only central copies it
        wait 200
        crash west
        wipe west
        mend west
        await west rejoined
        wait 3000
        hold Report from central
        ann@north claim milk  -> absent, unheard west central
        ann@north again       -> absent, unheard west central
        wait 1000
        ann@east again        -> absent, unheard west central
    ",
    );
}

#[test]
fn a_slow_minority_of_clocks_ends_no_claim_early_at_a_node_that_cannot_tell_which_are_right() {
    for leader in ["west", "north"] {
        tell(&format!(
            "
            ann@north add milk 1  -> ok
            skew -3600 west central
            crash east west
            wait 2000
            start west
            await west rejoined
            wait 3000
            elect {leader}
            wait 1000
            ann@west claim milk for 30 session  -> won 1
            elect north
            wait 8000
            bob@north claim milk session  -> lost to ann
        "
        ));
    }
}

#[test]
fn a_suspension_shortens_no_claim_that_follows_it() {
    tell(
        "
        ann@west add milk 1          -> ok
        wait 2000
        suspend west central north south east
        wait 20000
        mend west central north south east
        ann@west claim milk for 10 session -> won 1
        wait 8000
        bob@west claim milk session  -> lost to ann
        wait 4000
        bob@west claim milk session  -> won 1
    ",
    );
}

#[test]
fn a_leap_of_every_uptime_ends_no_claim_early() {
    tell(
        "
        ann@west add milk 1          -> ok
        ann@west claim milk for 10   -> won 1
        wait 500
        leap west central north south east
        wait 8000
        bob@west claim milk session  -> lost to ann
        wait 3000
        bob@west claim milk session  -> won 1
    ",
    );
}

#[test]
fn a_replica_that_is_behind_never_says_that_the_feed_has_ended() {
    for (fault, end) in [
        ("cut east", "reconnect"),
        ("pause east", "mend east"),
        ("fill east", "wait 0"),
        ("drop Raft Progress Confirmed to east", "wait 0"),
    ] {
        tell(&format!(
            "
            {fault}
            wait 3000
            ann@west add milk 1          -> ok
            ann@west checkout 0 session  -> won, milk 1
            feed north ends
            {end}
            {}
            heal
            settle
            wait 2000
            feed east ends
        ",
            "feed east ends-or-fails\nwait 20\n".repeat(20)
        ));
    }
}
