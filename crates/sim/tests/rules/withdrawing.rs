//! A tentative entry that lacks an edit. Its operation runs once, in that entry or a later one, and the same at every replica.

use trellis_sim::tell;

/// Ann's entry is committed without cat's edit. East has withdrawn it, and west has yet to hear so.
fn about_to_withdraw(opening: &str, then: &str) {
    tell(&format!(
        "
        {opening}
        ann@east add milk 1  -> ok
        wait 500
        hold Change from north
        cat@north add milk 5  -> ok
        hold Offer from east
        ann@east claim milk
        deliver Offer from east
        await Offer from east
        pass Change
        {then}
    "
    ));
}

/// `confirm-over-an-unseen-edit`: ann wins 1. `run-a-withdrawn-entry`: her claim takes effect twice.
#[test]
fn a_claim_that_missed_an_edit_runs_once_and_with_it() {
    about_to_withdraw(
        "",
        "
        ann -> waiting
        pass Offer
        ann -> won 6
        rest
        position south 1
    ",
    );
}

/// `pass-an-undecided-entry`: bob's entry comes before its turn.
#[test]
fn a_rival_behind_a_withdrawn_entry_waits_for_that_and_wins() {
    for sync in ["", "session"] {
        about_to_withdraw(
            "",
            &format!(
                "
            bob@central claim milk {sync}
            await Raft.Append from west to central
            wait 120
            bob -> waiting
            pass Offer
            bob -> won 6
            ann -> lost to bob
        "
            ),
        );
    }
}

/// `withdraw-a-settled-entry`: the claim takes effect twice.
#[test]
fn a_retry_at_another_node_waits_until_the_entry_is_settled_and_the_withdrawal_is_then_refused() {
    about_to_withdraw(
        "",
        "
        hold Raft.AppendResponse
        ann@central again
        await Offer from central
        await Raft.Append from west              # it has the `Settle`
        pass Offer
        wait 100
        pass Raft
        ann -> won 1, unheard central north south
        rest
        position south 1
    ",
    );
}

#[test]
fn a_retry_that_comes_after_the_withdrawal_gets_the_later_outcome() {
    about_to_withdraw(
        "",
        "
        pass Offer
        ann@central again  -> won 6
        rest
        position south 1
    ",
    );
}

/// `hear-whoever-reported`: ann is told that every region was heard.
#[test]
fn a_withdrawal_that_comes_after_the_leader_gave_up_leaves_its_witness_unheard() {
    about_to_withdraw(
        "",
        "
        hold Raft.AppendResponse
        await Undecided to west
        deliver first Offer
        wait 100
        pass Raft
        ann -> won 1, unheard north
        heal
        rest
        position south 1
    ",
    );
}

#[test]
fn a_withdrawal_holds_though_its_coordinator_dies() {
    for harm in ["", "wipe east"] {
        about_to_withdraw(
            "",
            &format!(
                "
            crash east
            {harm}
            pass Offer
            mend east
            settle
            ann@east again  -> won 6
            position east 1
        "
            ),
        );
    }
}

/// `confirm-at-a-restart`: east runs the claim in another turn than the rest.
#[test]
fn a_coordinator_that_restarts_does_not_confirm_what_it_had_withdrawn() {
    for stored in ["", "checkpoint east"] {
        about_to_withdraw(
            "",
            &format!(
                "
            wait 20
            cut east
            {stored}
            crash east
            pass Offer
            mend east
            wait 3000
            position east 0
            heal
            settle
            ann@east again  -> won 6
        "
            ),
        );
    }
}

#[test]
fn an_entry_runs_as_it_is_if_its_withdrawal_dies_with_its_coordinator() {
    about_to_withdraw(
        "",
        "
        crash east
        drop Offer from east
        bob@south claim milk session  -> lost to ann
        ann@south again               -> won 1
    ",
    );
}

#[test]
fn a_new_leader_settles_an_entry_whose_withdrawal_only_the_old_one_has() {
    about_to_withdraw(
        "",
        "
        drop Raft from west
        pass Offer
        elect central
        ann -> won 1, unheard north
        heal
        rest
        position west 1
    ",
    );
}

#[test]
fn a_new_leader_keeps_a_withdrawal_that_it_has_inherited() {
    about_to_withdraw(
        "",
        "
        drop Raft from west to north south east
        pass Offer
        await Raft.Append from west to central
        wait 50
        crash west
        elect central
        ann -> won 6
        heal
        rest
        position west 1
    ",
    );
}

#[test]
fn a_leader_that_is_elected_again_refuses_a_withdrawal_from_its_earlier_term() {
    about_to_withdraw(
        "",
        "
        crash east
        elect central
        wait 100
        elect west
        pass Offer
        wait 1000
        ann@south again  -> won 1
        position south 1
    ",
    );
}

/// `store-past-an-undecided-entry`: the entry's turn is lost.
#[test]
fn a_power_cut_between_an_entry_and_its_withdrawal_changes_nothing() {
    about_to_withdraw(
        "",
        "
        checkpoint west central north south east
        hold Raft.AppendResponse
        pass Offer
        wait 200
        crash west central north south east
        heal
        backup
        settle
        ann@south again  -> won 6
        position south 1
    ",
    );
}

/// `keep-undecided-past-a-snapshot`: south never takes another turn.
#[test]
fn a_replica_that_misses_the_withdrawal_gets_its_effect_with_a_snapshot() {
    about_to_withdraw(
        "with tiny limits",
        "
        await Raft.Heartbeat to south
        cut south
        pass Offer
        ann -> won 6
        bob@west claim tea session  -> absent
        wait 20000
        heal
        settle
        rest
        bob@south claim milk  -> lost to ann
        ann@south again       -> won 6
    ",
    );
}

#[test]
fn an_heir_that_copies_a_list_between_an_entry_and_its_withdrawal_takes_both() {
    for change in ["move south", "replace south", "move west", "move east"] {
        about_to_withdraw(
            "with two nodes a region",
            &format!(
                "
            hold Raft.AppendResponse
            pass Offer
            {change}
            wait 1500
            heal
            settle
            ann@central again  -> won 6
            position central 1
        "
            ),
        );
    }
}

#[test]
fn an_accepted_loss_waits_for_the_last_whole_row_to_hear_of_a_withdrawal() {
    about_to_withdraw(
        "with no cache \n with checkpoints every 150",
        "
        cut south
        pass Offer
        ann -> won 6
        wait 1500
        ruin west central north east
        gus@east read    -> behind
        drop Raft.Append Progress to south
        reconnect
        accept-loss west central north south east
        wait 25000
        heal
        wait 15000
        ann@south again  -> won 6
        position south 1
    ",
    );
}

/// `await-nobody-after-a-withdrawal`: ann wins 6, and is told that every region was heard.
#[test]
fn a_claim_is_withdrawn_again_for_a_second_witness() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        hold Change from north south
        cat@north add milk 5  -> ok
        dan@south add milk 2  -> ok
        hold Report from south
        hold Offer
        ann@central claim milk
        deliver Offer
        await Offer
        pass Change from north
        pass Offer
        await Raft.Append to central
        pass Report Change
        ann -> won 8
        rest
        position east 1
    ",
    );
}
