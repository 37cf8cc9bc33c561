//! One short story for each promise. The language is explained in `src/story.rs`.

use trellis_sim::tell;

#[test]
fn a_claim_sees_an_edit_made_a_moment_ago_on_the_far_side_of_the_world() {
    tell(
        "
        ann@west add milk 2  -> ok
        bob@east claim milk  -> won 2
        ann@west claim milk  -> lost to bob
    ",
    );
}

#[test]
fn a_minority_takes_edits_and_refuses_claims() {
    tell(
        "
        ann@west add milk 2  -> ok
        wait 500
        cut west
        wait 3000
        ann@west add milk 1  -> ok
        ann@west claim milk  -> no_majority
        bob@east claim milk all  -> not_all_heard
        bob@east claim milk  -> won 2, unheard west
        heal
        wait 4000
        cat@north read       -> milk 3, bob has milk
    ",
    );
}

/// The benchmark's ledger allows for this: `Item::may_miss_checkout`.
#[test]
fn a_decrease_dies_with_a_checkout_that_others_have_shown_and_its_replica_lacks() {
    tell(
        "
        ann@west set milk 1     -> ok
        wait 500
        cut west
        wait 3000
        cat@east checkout 0     -> won, milk 1, unheard west
        drop Any to west
        reconnect
        wait 2000
        bob@west add milk 5     -> ok
        wait 500
        bob@east read           -> milk 5
        ann@west change milk -1 -> ok
        heal
        wait 4000
        ann@east read           -> milk 5
    ",
    );
}

#[test]
fn a_late_edit_goes_to_the_next_round() {
    tell(
        "
        ann@west add milk 5     -> ok
        wait 500
        cut west
        wait 3000
        ann@west change milk 1  -> ok
        bob@east checkout 0     -> won, milk 5, unheard west
        heal
        wait 4000
        bob@east read           -> milk 1
    ",
    );
}

#[test]
fn a_decrease_that_saw_nothing_takes_nothing() {
    tell(
        "
        cut west
        wait 3000
        ann@central add milk 1  -> ok
        ann@north change milk 4 -> ok
        bob@west change milk -3 -> ok
        bob@west change milk 7  -> ok
        bob@west read           -> milk 7
        heal
        wait 4000
        cat@east read           -> milk 12
    ",
    );
}

#[test]
fn a_session_that_has_seen_the_item_elsewhere_does_not_start_it_afresh() {
    tell(
        "
        cut west
        wait 3000
        ann@central add milk 5  -> ok
        ann@west change milk -3 -> ok
        ann@west change milk 7  -> ok
        heal
        wait 4000
        cat@east read           -> milk 9
    ",
    );
}

#[test]
fn a_decrease_that_saw_nothing_hides_no_add_that_it_meets() {
    tell(
        "
        mute west
        mute central
        ann@west add milk 3      -> ok
        bob@central add milk 2   -> ok
        cat@north change milk -3 -> ok
        wait 200
        ann@west read            -> milk 3
        bob@central read         -> milk 2
        ann@west add milk 1      -> ok
        bob@central add milk 1   -> ok
        heal
        wait 4000
        cat@east read            -> milk 7
    ",
    );
}

#[test]
fn a_session_whose_edits_are_cut_off_is_told_so_and_others_carry_on() {
    tell(
        "
        cut west
        wait 3000
        ann@west add milk 1   -> ok
        ann@east read         -> behind
        ann@east claim milk   -> session_unreachable
        bob@east claim milk   -> absent, unheard west
        ann@east remove milk  -> ok
        heal
        wait 4000
        cat@west read         -> empty
    ",
    );
}

#[test]
fn a_claim_sent_again_to_another_node_gets_the_same_outcome() {
    tell(
        "
        ann@west add milk 1  -> ok
        ann@west claim milk  -> won 1
        ann@east again       -> won 1
        ann@east claim milk  -> lost to ann
    ",
    );
}

#[test]
fn an_answered_claim_outlives_its_asker_and_the_leader() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        ann@east claim milk  -> won 1
        crash east leader
        wait 3000
        heal
        settle
        wait 2000
        bob@north claim milk -> lost to ann
    ",
    );
}

#[test]
fn a_node_restarted_behind_a_cut_shows_what_it_acknowledged() {
    tell(
        "
        cut west
        ann@west add milk 2  -> ok
        crash west
        mend west
        ann@west add milk 1  -> ok
        bob@west read        -> milk 3, unverified
    ",
    );
}

#[test]
fn the_whole_cluster_comes_back_from_a_power_loss() {
    tell(
        "
        ann@west add milk 2  -> ok
        ann@west claim milk  -> won 2
        crash west central north south east
        heal
        settle
        wait 2000
        bob@east claim milk  -> lost to ann
    ",
    );
}

#[test]
fn edits_that_only_a_replaced_disk_holds_reach_everyone_when_it_returns() {
    tell(
        "
        copy west
        cut west
        ann@west add milk 2  -> ok
        crash west
        rollback west
        heal
        settle
        bob@west add milk 5  -> ok
        wait 1000
        crash west
        rollforward west
        heal
        settle
        wait 4000
        cat@east read        -> milk 7
    ",
    );
}

#[test]
fn an_empty_disk_forgets_no_outcome() {
    tell(
        "
        ann@west add milk 2  -> ok
        ann@west claim milk  -> won 2
        crash west
        wipe west
        heal
        settle
        wait 2000
        ann@west again       -> won 2
    ",
    );
}

#[test]
fn three_regions_that_connect_only_through_one_of_them_keep_ordering() {
    tell(
        "
        ann@west add milk 2  -> ok
        crash central south
        cut west from east
        wait 3000
        bob@east claim milk  -> won 2, unheard central south
        ann@west claim milk  -> lost to bob, unheard central south
    ",
    );
}

#[test]
fn a_restart_among_three_regions_needs_an_operator() {
    tell(
        "
        crash central south west
        mend west
        wait 3000
        ann@east claim milk  -> no_majority
        vouch west
        wait 3000
        ann@east claim milk  -> absent, unheard west central south
    ",
    );
}

#[test]
fn a_full_disk_refuses_edits_serves_reads_and_recovers() {
    tell(
        "
        ann@west add milk 2  -> ok
        fill west
        wait 500
        ann@west add milk 1  -> disk_full
        ann@west read        -> milk 2
        heal
        wait 500
        ann@west add milk 1  -> ok
    ",
    );
}

#[test]
fn a_replaced_node_that_returns_hands_over_its_edits() {
    tell(
        "
        with two nodes a region
        cut west-1
        ann@west-1 add milk 2  -> ok
        replace west-1
        wait 3000
        bob@west-2 add milk 5  -> ok
        heal
        settle
        wait 3000
        cat@east read          -> milk 7
    ",
    );
}

#[test]
fn a_seat_moves_with_its_claims() {
    tell(
        "
        with two nodes a region
        ann@west-1 add milk 2  -> ok
        ann@west-1 claim milk  -> won 2
        move west
        settle
        wait 2000
        bob@west-2 claim milk  -> lost to ann
    ",
    );
}

/// The others say that they lack the edit while it is on its way. Its node is asked again, and has lost it by then.
#[test]
fn a_session_is_not_lost_by_answers_from_before_its_node_lost_its_disk() {
    tell(
        "
        hold Change from east
        drop Fetched Progress from east
        ann@east add milk 2  -> ok
        ann@west read
        await Fetched from central north south to west
        drop Change Progress List Listed Fetch from central north south
        deliver Change from east to south
        drop Change from east
        pause west
        crash east
        wipe east
        drop Fetch List from east
        mend east
        wait 400
        mend west
        pass Fetched from east
        ann                  -> milk 2 | behind
        heal
        settle
        ann@west read        -> milk 2
    ",
    );
}

/// The edit leaves east only inside a claim's offer, and then waits in the leader's log.
#[test]
fn a_session_is_not_lost_while_its_edit_waits_in_the_entry_of_its_claim() {
    tell(
        "
        drop Change Resend Fetched Progress from east
        hold Raft
        ann@east add milk 2  -> ok
        ann@east claim milk
        await Raft.Append from west
        crash east
        wipe east
        mend east
        pass Fetched Progress from east
        wait 400
        ann@north read       -> behind | milk 2, ann has milk
        heal
        await Raft.Append to north
        ann@north read       -> behind | milk 2, ann has milk
        settle
        rest
        ann@north read       -> milk 2, ann has milk
    ",
    );
}

/// The edit leaves the leader only inside an entry, which the next leader commits.
#[test]
fn a_session_is_not_lost_while_its_edit_waits_in_an_uncommitted_entry() {
    tell(
        "
        drop Change Resend Fetched Progress Offer from west
        drop Raft.AppendResponse Raft.RequestPreVote Raft.RequestVote
        ann@west add milk 2  -> ok
        ann@west claim milk session
        wait 1000
        crash west
        wipe west
        mend west
        pass Fetched Progress from west
        wait 1500
        ann@north read       -> behind
        heal
        settle
        ann@north read       -> milk 2, ann has milk
    ",
    );
}

/// See docs/faults.md.
#[test]
fn limit_an_edit_that_outlasts_its_disk_on_the_wire_is_kept_though_its_session_was_called_lost() {
    tell(
        "
        hold Change from east
        drop Fetched Progress from east
        ann@east add milk 2  -> ok
        wait 200
        crash east
        wipe east
        mend east
        pass Fetched Progress from east
        wait 2000
        ann@west read        -> session_lost
        heal
        settle
        ann@west read        -> milk 2
    ",
    );
}

/// West hears the very same whether or not the disk has come back, so no store could spare Ann's first read.
/// One that is sent afterwards must find the edit, though west has noted that disk as gone.
#[test]
fn a_session_is_lost_only_to_requests_from_before_its_disk_came_back() {
    for (meanwhile, afterwards) in [("", "session_lost"), ("rollforward east", "milk 2")] {
        tell(&format!(
            "
            copy east
            cut east
            ann@east add milk 2  -> ok
            crash east
            rollback east
            heal
            settle
            ann@west read        -> session_lost
            wait 100
            hold Fetched from east to west
            ann@west read
            await Fetched from east to west
            crash east
            {meanwhile}
            mend east
            deliver Fetched
            ann                  -> session_lost
            pass Fetched
            settle
            ann@west read        -> {afterwards}
        "
        ));
    }
}

/// South has the second edit, and cannot merge it before the first, which is of another list.
#[test]
fn a_session_is_not_lost_while_its_edit_waits_behind_a_gap() {
    tell(
        "
        with 2 lists
        drop Change Progress Fetched Listed from east
        hold Change from east to south
        bob@east:1 add tea 1 -> ok
        wait 10
        ann@east add milk 2  -> ok
        wait 200
        deliver last Change from east to south
        crash east
        wipe east
        mend east
        pass Fetched from east
        wait 500
        ann@west read        -> behind
        heal
        settle
        ann@west read        -> milk 2
    ",
    );
}

#[test]
fn a_session_is_lost_only_once_its_node_is_back_without_its_edits() {
    tell(
        "
        cut east
        ann@east add milk 2  -> ok
        crash east
        wait 3000
        ann@west claim milk  -> session_unreachable
        wipe east
        heal
        settle
        ann@west read        -> session_lost
        ann@east claim milk  -> session_lost
    ",
    );
}

#[test]
fn nothing_comes_back_with_a_disk_or_a_token_from_before_a_retirement() {
    tell(
        "
        with tiny limits
        ann@south add milk 2   -> ok
        wait 500
        copy east
        bob@north remove milk  -> ok
        crash south north
        heal
        settle
        bob@north claim milk   -> absent
        wait 5000
        crash east
        rollback east
        heal
        settle
        ann@east read          -> empty
        ann@west claim milk    -> absent
    ",
    );
}

#[test]
fn a_token_that_names_no_retired_origin_still_removes_their_items_at_an_empty_disk() {
    tell(
        "
        with tiny limits
        ann@south add milk 2   -> ok
        crash south
        heal
        settle
        cat@west claim eggs all -> absent
        wait 5000
        bob@west read          -> milk 2
        cut east
        crash east
        wipe east
        mend east
        wait 500
        bob@east remove milk   -> ok
        heal
        settle
        bob@west read          -> empty
    ",
    );
}

/// In each stay a claim bears out the date, and later ones collect the list by it. The last shows that the days do count.
#[test]
fn a_numbered_edit_counts_once_for_thirty_days_and_a_gap_waits_as_long() {
    let visit = "
        wait 12000
        cat@west add figs 1    -> ok
        cat@west claim figs    -> won 1
        cat@west release figs  -> released
        cat@west remove figs   -> ok
        wait 1000
    ";
    // Days spent down count only once the cluster has run for 744 lives of an outcome since.
    let (stay, month) = (visit.repeat(3), "wait 3000000");
    tell(&format!(
        "
        with tiny limits
        with ids for 2000
        with outcomes for 4000
        ann@east add milk 2 numbered 1   -> ok
        bob@east add tea 1 numbered 2    -> ok
        ann@east remove milk             -> ok
        {stay}
        sleep 33
        {month}
        {stay}
        ann@south add milk 2 numbered 1  -> ok
        bob@south add tea 1 numbered 2   -> ok
        bob@south add tea 4 numbered 1   -> ok
        wait 1000
        ann@north read                   -> tea 5
        sleep 33
        {month}
        {stay}
        ann@south add milk 2 numbered 1  -> ok
        ann@south read                   -> milk 2, tea 5
    "
    ));
}

/// The first copy is read back from pages that never reached the disk, so the repeat finds it there.
/// Catches `trust-a-failed-sync`.
#[test]
fn a_repeat_that_is_acknowledged_after_a_failed_sync_survives_a_loss_of_power() {
    let story = "
        cut east
        wait 4000
        fail-sync east
        ann@east add milk 2  -> ok | unknown
        wait 1100
        mend east
        ann@east again       -> ok
        crash east
        black-out east
        heal
        settle
        ann@west read        -> milk 2
    ";
    // Which sync fails, and what the power takes, are drawn. Few tellings have both, so there are more than usual.
    for millis in (4000..5000).step_by(125) {
        tell(&story.replace("4000", &millis.to_string()));
    }
}

/// Bob's token names the retirement of north's first incarnation, and not its add. East's old disk has only the add.
#[test]
#[should_panic(expected = "but it was: behind")]
fn limit_an_old_disk_behind_a_cut_shows_no_list_after_an_edit_that_it_cannot_place() {
    tell(
        "
        with tiny limits
        with ids for 2000
        ann@north add milk 5        -> ok
        wait 1000
        copy east
        bob@west claim tea          -> absent
        crash north
        heal
        settle
        wait 5000
        bob@west claim tea session  -> absent
        wait 5000
        rest
        bob@west read               -> milk 5
        cut east
        crash east
        rollback east
        mend east
        wait 4000
        cat@east read               -> milk 5, unverified
        bob@east remove milk seen   -> ok
        dan@east read               -> milk 5, unverified | empty, unverified
    ",
    );
}

#[test]
fn a_leader_that_falls_silent_is_replaced_before_it_is_called_down() {
    tell(
        "
        ann@north add milk 1 -> ok
        wait 3000
        pause west
        ann@north claim milk
        wait 600
        crash central south east
        ann -> won 1, unheard west
    ",
    );
}
