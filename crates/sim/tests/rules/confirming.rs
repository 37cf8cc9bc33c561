//! A tentative entry that runs its operation: by its coordinator's word, or by the leader's.

use trellis_sim::tell;

/// `confirm-before-the-reports`: north is unheard.
#[test]
fn a_claim_is_answered_only_when_its_last_witness_has_reported() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.AppendResponse
        hold Report from north to east
        ann@east claim milk
        await Acked from central north south to east
        ann -> waiting
        deliver Report
        ann -> won 1
    ",
    );
}

/// `confirm-as-if-all-were-heard`: ann is told that every region was heard.
#[test]
fn a_witness_that_misses_the_cutoff_is_unheard_and_its_late_report_withdraws_nothing() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Change from north
        drop Listed Fetched
        cat@north add milk 5  -> ok
        hold Report from north
        hold Confirmed Raft.AppendResponse
        ann@east claim milk   -> won 1, unheard north
        deliver Report
        pass Fetched
        wait 300
        heal
        ann@west again        -> won 1
        position west 1
    ",
    );
}

/// `settle-as-if-all-were-heard`: ann is told that every region was heard.
#[test]
fn a_claim_that_the_leader_settles_names_only_the_witness_that_never_reported() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Change from north
        drop Listed Fetched
        cat@north add milk 5  -> ok
        drop Poll to north
        hold Raft Verdict to east
        ann@east claim milk
        wait 1500                                # the leader gives up on east, which offers again
        pass Raft
        ann -> won 1, unheard north
    ",
    );
}

/// Ann's claim is in the logs of west, south and east. Only east knows that it is committed, and confirmed.
fn answered_in_secret(opening: &str, then: &str) {
    tell(&format!(
        "
        {opening}
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.Append to central north
        drop Raft.AppendResponse Confirmed
        ann@east claim milk  -> won 1
        {then}
    "
    ));
}

/// `never-settle`, `open-without-settling`: the list takes no more claims.
#[test]
fn a_claim_stands_if_its_coordinator_dies_with_the_only_word_of_it() {
    for harm in ["", "wipe east", "crash west", "wipe east \n crash west"] {
        answered_in_secret(
            "",
            &format!(
                "
            crash east
            {harm}
            pass Raft
            wait 3000
            bob@north claim milk session  -> lost to ann
            ann@south again               -> won 1
            wait 500
            position south 2
        "
            ),
        );
    }
}

#[test]
fn a_lost_confirmation_is_made_up_for() {
    answered_in_secret(
        "",
        "
        pass Raft
        drop Listed Fetched
        wait 2000
        position west 1
        position north 1
    ",
    );
}

/// `propose-an-id-in-flight`: the claim takes effect twice.
#[test]
fn a_retry_at_another_node_does_not_run_again() {
    answered_in_secret(
        "",
        "
        ann@north again
        await Offer from north
        wait 200
        pass Raft
        ann -> won 1, unheard central north south
        rest
        position north 1
    ",
    );
}

/// `propose-behind-inherited-entries`: the claim takes effect twice.
#[test]
fn nor_does_it_under_a_new_leader_that_has_yet_to_commit_the_first() {
    answered_in_secret(
        "",
        "
        crash east
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse
        elect south
        bob@south claim tea session
        wait 20
        ann@south again
        wait 600
        pass Raft
        ann -> won 1, unheard central north south
        wait 1000
        position south 2
    ",
    );
}

#[test]
fn a_backup_has_a_claim_that_no_living_replica_knows_to_be_confirmed() {
    answered_in_secret(
        "",
        "
        crash east
        wipe east
        heal
        backup
    ",
    );
}

#[test]
fn an_undecided_claim_stands_when_a_seat_that_has_it_changes_hands() {
    for change in ["move west", "move east", "replace south", "destroy east", "move west south east"] {
        answered_in_secret(
            "with two nodes a region",
            &format!(
                "
            {change}
            wait 2000
            heal
            settle
            bob@north claim milk session  -> lost to ann
        "
            ),
        );
    }
}

#[test]
fn claims_that_only_their_coordinators_know_of_all_stand_under_a_new_leader() {
    tell(
        "
        ann@east add milk 1  -> ok
        ann@east add eggs 6  -> ok
        ann@east claim tea   -> absent
        wait 1000
        drop Raft.AppendResponse Confirmed
        ann@east claim milk session   -> won 1
        bob@south claim eggs session  -> won 6
        cat@north claim milk          -> lost to ann
        crash west east
        pass Raft
        elect central
        dan@central read ordered  -> eggs 6, milk 1, bob has eggs, ann has milk, unheard west east
    ",
    );
}

/// `never-ask-for-a-fate`: north waits for ever.
#[test]
fn a_follower_that_alone_misses_a_confirmation_asks_for_it() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Confirmed from east to north
        drop Listed Fetched
        ann@east claim milk  -> won 1
        await Undecided from north to west
        wait 500
        position north 1
    ",
    );
}

/// `forget-an-early-confirmation`: north never takes the claim.
#[test]
fn a_confirmation_may_overtake_its_entry() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        hold Raft to north
        drop Undecided Listed Fetched
        ann@east claim milk  -> won 1
        await Confirmed to north
        pass Raft
        wait 20
        position north 1
    ",
    );
}

/// `commit-by-the-index-alone`: bob wins too.
#[test]
fn a_confirmation_commits_no_other_entry_at_its_index() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse Listed Fetched
        drop Raft from west
        drop Raft to west
        bob@west claim milk                      # three entries that only west has
        cat@west claim milk
        dan@west claim milk
        elect central                            # its term begins with two
        wait 500
        ann@east claim milk  -> won 1
        await Confirmed to west
        wait 300
        bob -> waiting
        heal
        bob -> lost to ann
    ",
    );
}

/// `log-no-confirmation`: the session is refused.
#[test]
fn a_restart_behind_a_cut_comes_to_the_confirmed_turn_on_which_its_edits_build() {
    for (node, between) in
        [("east", ""), ("north", ""), ("east", "checkpoint east"), ("west", "checkpoint west")]
    {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 500
            drop Raft.AppendResponse
            ann@east checkout 0     -> won, milk 1
            wait 100
            cut {node}
            {between}
            ann@{node} add eggs 6   -> ok
            crash {node}
            mend {node}
            wait 3000
            ann@{node} read         -> eggs 6, unverified
            heal
            settle
            ann@south read          -> eggs 6
        "
        ));
    }
}

/// `store-no-confirmation`: the session is refused.
#[test]
fn so_it_does_from_a_checkpoint_that_was_taken_before_the_entry_met_its_confirmation() {
    for late in ["Confirmed", "Raft"] {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 500
            hold {late} to north
            drop Undecided Listed Fetched
            ann@east checkout 0     -> won, milk 1
            wait 500
            checkpoint north
            pass {late}
            wait 500
            cut north
            ann@north add eggs 6    -> ok
            crash north
            mend north
            wait 3000
            ann@north read          -> eggs 6, unverified
            heal
            settle
            ann@south read          -> eggs 6
        "
        ));
    }
}

#[test]
fn an_offer_that_never_reaches_the_leader_leaves_nothing_behind() {
    tell(
        "
        drop Offer
        ann@east claim milk
        await Poll from east to central north south
        crash east
        wait 100
        mend east
        rest
    ",
    );
}

/// The leader's progress names the eggs, which are in another list of the shard.
#[test]
fn a_claim_waits_for_no_edit_of_its_coordinator_that_is_late_at_the_leader() {
    tell(
        "
        with 2 lists
        with 1 shards
        ann@east add milk 1    -> ok
        bob@east:1 add eggs 6  -> ok
        wait 2500
        drop Change Fetched Listed from east
        ann@east add milk 2    -> ok
        ann@east claim milk    -> won 3
    ",
    );
}

/// Seed 8341332 in journal/fifty-thousand-seeds.md.
#[test]
fn a_repeat_that_overtakes_the_confirmation_leaves_nobody_unheard() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        flawless
        hold Confirmed
        ann@east claim milk  -> won 1
        ann@west again
        wait 200
        pass Confirmed
        ann -> won 1
    ",
    );
}
