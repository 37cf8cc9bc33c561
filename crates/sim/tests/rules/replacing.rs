//! Who speaks for a region when its node has been replaced, and neither that node nor the coordinator knows it.
//!
//! In each story west-2 takes west-1's seat, and central-1 is the one other replica that has not heard.

use trellis_sim::tell;

const OTHERS: &str = "west-2 north-1 south-1 east-1";

/// The links stay up, so that neither of the two suspects anything.
fn keep_the_news_from_two(leader: &str) -> String {
    format!(
        "
        with two nodes a region
        elect {leader}
        wait 1000
        misses-maps west-1 central-1
        drop Raft.RequestPreVote from west-1 central-1
        drop Any from {OTHERS} to west-1
        hold Lives Rejoin Rejoined Raft from {OTHERS} to central-1
        "
    )
}

fn add_at_the_heir_alone() -> String {
    "
    lose west-1
    await west-2 settled
    drop Any from west-2
    ann@west-2 add milk 2  -> ok
    "
    .into()
}

const END: &str = "misses-maps nobody";

/// `count-a-replaced-nodes-report`: bob finds no milk, and is told that every region was heard.
#[test]
fn the_report_of_a_replaced_node_does_not_count_for_its_region() {
    let start = keep_the_news_from_two("north-1") + &add_at_the_heir_alone();
    for (request, answer) in [
        ("claim milk", "absent, unheard west"),
        ("read ordered", "empty, unheard west"),
        ("checkout 0", "won, unheard west"),
    ] {
        tell(&format!(
            "{start}
            drop Any from west-1 to {OTHERS}
            bob@central-1 {request}
            await Report from west-1 to central-1
            pass Lives Raft to central-1
            bob -> {answer}
            {END}"
        ));
    }
}

#[test]
fn the_record_names_that_region_too() {
    let start = keep_the_news_from_two("north-1") + &add_at_the_heir_alone();
    tell(&format!(
        "{start}
        bob@central-1 claim milk
        await Report from west-1 to central-1
        pass Lives Raft to central-1
        bob                 -> absent, unheard west
        wait 500
        bob@east-1 again    -> absent, unheard west
        {END}"
    ));
}

/// `amend-a-verdict-by-reports`: the coordinator takes west out of the regions that the leader has named.
#[test]
fn a_coordinator_that_has_only_the_leaders_verdict_counts_no_report() {
    let start = keep_the_news_from_two("north-1") + &add_at_the_heir_alone();
    tell(&format!(
        "{start}
        mute central-1                  # so the leader stops streaming entries to it
        wait 700
        reconnect
        wait 1000
        bob@central-1 claim milk brief  -> absent, without the list, unheard west south east
        {END}"
    ));
}

/// `hear-all-without-a-roll-call`: the claim is offered, and runs without the milk.
#[test]
fn a_fetch_from_a_replaced_node_is_not_enough_for_sync_all() {
    let start = keep_the_news_from_two("north-1") + &add_at_the_heir_alone();
    tell(&format!(
        "{start}
        bob@central-1 claim milk all  -> not_all_heard
        {END}"
    ));
}

/// A node that has left its seat still answers fetches, and its heir takes edits though nobody else knows of it.
/// Catches `call-the-roll-of-a-majority-only`.
#[test]
fn nor_is_a_fetch_from_one_that_has_left_its_seat() {
    tell(
        "
        with two nodes a region
        elect north-1
        wait 1000
        misses-maps central-1 north-1 south-1 east-1
        drop Any from west-2 to central-1 north-1 south-1 east-1
        drop Change Lives Rejoin Rejoined AskPromises Fetched from west-2
        replace west-1
        wait 2500
        ann@west-2 add milk 2         -> ok
        bob@central-1 claim milk all  -> not_all_heard
        misses-maps nobody
    ",
    );
}

/// `announce-an-heir-by-rejoining`: the heir takes the add, and central-1 appends a claim that has heard west-1. When it
/// learns of the heir it is still the leader, and commits that entry.
#[test]
fn an_heir_takes_no_edit_while_a_leader_may_still_go_by_the_last_tenant() {
    let start = keep_the_news_from_two("central-1");
    tell(&format!(
        "{start}
        pass Raft to central-1
        drop Raft.RequestPreVote
        replace west-1
        await west-2 rejoined
        ann@west-2 add milk 2  -> no_replica
        pass Lives to central-1
        {END}
        await west-2 settled
        ann@west-2 add milk 2  -> ok"
    ));
}

/// `name-no-heir-in-a-fetch`: every seat seems to lack the edit, and ann is told that her session is lost.
#[test]
fn a_session_is_not_lost_while_an_unknown_heir_has_its_edit() {
    let start = keep_the_news_from_two("north-1");
    tell(&format!(
        "{start}
        lose west-1
        await west-2 settled
        drop Fetched Listed Progress Change from west-2
        drop Fetched Listed Progress from east-1
        drop Change from east-1 to central-1 north-1 south-1
        ann@east-1 add milk 2  -> ok
        wait 300
        crash east-1
        wipe east-1
        mend east-1
        pass Fetched Listed Progress from east-1 to central-1 north-1 south-1
        wait 1500
        ann@central-1 read     -> behind
        {END}"
    ));
}
