//! When a coordinator may call an entry committed on the acknowledgements that followers send it.

use trellis_sim::tell;

/// `commit-on-two`: ann is answered.
#[test]
fn two_logs_commit_nothing() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        hold Raft.Append to central north south
        drop Raft.AppendResponse
        ann@east claim milk session
        await Raft.Append to east
        wait 300
        ann -> waiting
        pass Raft.Append to south
        ann -> won 1
    ",
    );
}

/// `count-an-unsynced-copy`, `acknowledge-before-the-sync`: ann is answered while only two disks have her claim.
/// Catches `answer-before-the-sync`.
/// Catches `send-before-the-sync`.
#[test]
fn a_copy_that_is_not_on_disk_does_not_count() {
    for (node, sync) in [("east", ""), ("east", "session"), ("south", "session")] {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 500
            drop Raft.Append to central north
            drop Raft.AppendResponse
            hold Raft.Append to south east
            ann@east claim milk {sync}
            await Raft.Append to south east
            stall {node}
            pass Raft.Append to south east
            wait 150
            ann -> waiting
            mend {node}
            ann -> won 1
        "
        ));
    }
}

/// `count-acks-of-other-lives`, `keep-acks-of-an-earlier-life`: ann is answered while only two disks have her claim.
/// Catches `ignore-the-digest-of-lives`.
#[test]
fn an_acknowledgement_does_not_count_once_its_sender_is_known_to_have_restarted() {
    for late in ["Acked", "Raft.Append"] {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 500
            copy south
            drop Raft.RequestPreVote Raft.RequestPreVoteResponse Raft.AppendResponse
            drop Raft.Append to central north
            hold {late} to east
            ann@east claim milk session
            await Acked Raft.Append to east
            drop Raft from west to south
            drop Offer
            crash south
            rollback south
            mend south
            await south rejoined
            wait 300
            pass Raft.AppendResponse from east
            pass {late} to east
            wait 1000
            ann -> waiting
            heal
            ann -> won 1
        "
        ));
    }
}

/// `bar-by-the-leaders-commit`, `bar-without-the-coordinator`: bob wins too.
#[test]
fn an_old_disk_awaits_an_entry_that_only_a_coordinator_knows_to_be_committed() {
    for (coordinator, silent) in [("east", "east"), ("east", "north"), ("south", "east")] {
        tell(&format!(
            "
            ann@east add milk 1  -> ok
            wait 500
            copy south
            drop Raft.RequestPreVote Raft.RequestPreVoteResponse Raft.AppendResponse Listed Fetched
            drop Raft.Append to central north
            ann@{coordinator} claim milk session  -> won 1
            drop Raft from west
            crash south
            rollback south
            drop Rejoined from {silent}
            mend south
            await south rejoined
            wait 500
            crash west east
            pass Raft.Append Raft.AppendResponse from central north south
            campaign central
            wait 4000
            bob@central claim milk session  -> no_majority
            heal
            settle
            bob@central claim milk session  -> lost to ann
        "
        ));
    }
}

/// `add-up-acks-of-two-terms`: ann is answered while only two disks have her entry.
#[test]
fn acknowledgements_of_two_terms_do_not_add_up() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse
        drop Raft from west to central north east
        bob@west claim tea session               # so that south's log is the longer
        wait 20
        cat@west claim tea session
        wait 20
        dan@west claim tea session
        ann@east claim milk session
        await Acked from south to east
        drop Raft to west south
        hold Offer
        elect central
        wait 500
        drop Raft.Append to north
        pass Offer
        await Raft.Append to east
        wait 300
        ann -> waiting
        heal
        ann -> won 1
    ",
    );
}

#[test]
fn a_follower_that_has_voted_in_a_later_term_acknowledges_nothing_of_the_earlier() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.RequestPreVote Raft.RequestPreVoteResponse Listed Fetched Confirmed
        drop Raft from west to central north
        hold Raft from west to south
        drop Raft from central north south to west east
        ann@east claim milk session
        await Raft.Append to south east
        hold Raft.Append Raft.Heartbeat from central to south
        elect central
        pass Raft from west to south
        wait 200
        pass Raft from central to south
        bob@central claim milk session  -> won 1
        heal
        ann -> lost to bob
    ",
    );
}

/// The followers put their answers off only while the shard is busy.
#[test]
fn a_leader_gets_the_answers_that_were_put_off_though_nothing_follows_and_it_cannot_prod() {
    tell(
        "
        with 200 lists
        claims 1000 east
        waits under 400
        drop Raft.Heartbeat
        hold Raft.AppendResponse
        ann@east claim tea  -> absent
        deliver Raft.AppendResponse from central north south east
    ",
    );
}

#[test]
fn trial_waits() {
    let all = "west central north south east";
    let story = std::env::var("STORY").unwrap_or_default().replace("ALL", all).replace(';', "\n");
    if !story.is_empty() { tell(&story); }
}
