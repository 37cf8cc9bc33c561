//! A replica that says it has caught up has everything, and every catch-up ends.

use trellis_sim::tell;

/// So long that no origin still has its changes to send again.
const LONG_CUT: &str = "wait 25000";

fn lines(count: usize, line: impl Fn(usize) -> String) -> String {
    (0..count).map(|n| line(n) + "\n").collect()
}

#[test]
fn a_change_merged_behind_one_that_never_is_reaches_everyone() {
    tell(
        "
        with 2 lists
        drop Any from east
        ann@east add tea 1     -> ok
        crash east
        mend east
        wait 1000
        pass Change from east to south
        bob@east add jam 1     -> ok   # South cannot merge it without the tea.
        cat@east:1 add milk 1  -> ok
        wait 200
        dan@south:1 read       -> milk 1
        crash east
        wipe east
        wait 10000
        eve@west:1 read        -> milk 1
    ",
    );
}

#[test]
fn a_list_is_not_stored_with_every_origin_of_its_shard() {
    let restart =
        |node: &str, n| format!("crash {node}\nmend {node}\nwait 30\n{node}{n}@{node}:1 add tea 1 -> ok");
    let restarts = lines(60, |n| restart(["west", "central", "north", "south"][n % 4], n) + "\nwait 300");
    tell(&format!(
        "
        with 2 lists
        with tiny limits
        with checkpoints every 200
        ann@east add milk 1  -> ok
        wait 500
        crash east
        mend east
        settle
        bob@east claim milk  -> won 1
        rest                           # The list retires the origin of the milk.
        {restarts}
        rest
        crash east
        wipe east
        mend east
        settle
        wait 2000
        weigh east under 250
    "
    ));
}

#[test]
fn a_listing_that_takes_longer_than_any_timeout_to_cross_still_counts() {
    let adds = lines(120, |n| format!("s{n}@west:{n} add milk 1 -> ok"));
    tell(&format!(
        "
        with 120 lists
        cut east
        {adds}
        {LONG_CUT}
        reconnect
        narrow 300 east
        wait 120000
        ann@east:0 read    -> milk 1
        bob@east:99 read   -> milk 1
    "
    ));
}

#[test]
fn a_long_list_that_is_in_use_arrives_over_a_narrow_link() {
    let adds = lines(600, |n| format!("ann@west add {n:0>250} 1 -> ok"));
    let claims = |count| lines(count, |_| "ann@west release tea session -> not_held\nwait 800".into());
    tell(&format!(
        "
        with 2 lists
        cut east
        {adds}
        bob@west:1 add milk 1  -> ok
        {LONG_CUT}
        crash east
        reconnect
        narrow 10000 east
        mend east
        {}
        expect east settled
    ",
        claims(32)
    ));
}

#[test]
fn a_scan_that_takes_longer_than_any_timeout_still_counts() {
    tell(&format!(
        "
        with no cache
        with checkpoints every 200
        cut east
        ann@west add milk 1  -> ok
        {LONG_CUT}
        scans 20000 west central north south
        reconnect
        wait 24000
        bob@east read        -> milk 1
    "
    ));
}

#[test]
fn a_replica_that_erases_its_shard_during_a_listing_sends_no_empty_page() {
    tell(&format!(
        "
        with two nodes a region
        with no cache
        with checkpoints every 200
        cut east
        drop Progress to west-1        # It cannot tell that it has handed over, and keeps its copy.
        ann@west add milk 1  -> ok
        {LONG_CUT}
        move west
        wait 8000
        scans 4800 west-1
        drop Progress from central north south west-2 to east
        reconnect
        await Progress from west-1 to east
        wait 900                       # East has asked it for a listing, and the scan is queued.
        pass Progress to west-1
        wait 6000
        pass Progress
        wait 4000
        bob@east read        -> milk 1
    "
    ));
}

#[test]
fn a_replica_that_has_just_copied_a_long_history_serves_all_of_it() {
    let rush = lines(80, |_| "cat@west claim milk session -> lost to ann".into());
    tell(&format!(
        "
        with tiny limits
        ann@west add milk 1           -> ok
        ann@west claim milk           -> won 1
        wait 1000
        crash east
        wait 2000
        bob@south claim milk session  -> lost to ann   # South has this outcome only in its log and its memory.
        wait 1000
        crash south
        wait 2000
        {rush}
        ann@west release milk session -> released
        mend south
        await south settled
        cut south east
        mend east
        wait 1000
        dan@east read                 -> milk 1        # It gets the list from south.
        heal
        settle
        bob@east again                -> lost to ann
    "
    ));
}

#[test]
fn edits_entries_receipts_and_objects_that_are_each_many_frames_long_all_arrive() {
    let items = |node: &'static str| (0..30).map(move |n| format!("{node}{n:0>240}"));
    let adds =
        |node| items(node).map(|item| format!("{node}@{node} add {item} 1 -> ok\n")).collect::<String>();
    let all: Vec<_> = items("east").chain(items("west")).map(|item| item + " 1").collect();
    let (east, west, all) = (adds("east"), adds("west"), all.join(", "));
    tell(&format!(
        "
        with tiny limits
        cut east
        {east}
        {west}
        crash south
        reconnect
        wait 8000
        ann@north read                -> {all}
        ann@north checkout 0 session  -> won, {all}
        wipe south
        mend south
        settle
        ann@south again               -> won, {all}
    "
    ));
}

#[test]
fn the_changes_of_a_busy_list_do_not_crowd_out_the_catch_up_that_brings_it() {
    let others = lines(8, |n| format!("s{n}@west:{} add milk 1 -> ok", n + 1));
    let items = lines(8, |n| format!("ann@west add {n:0>250} 1 -> ok"));
    let edits = lines(100, |n| {
        format!("e{}@{} add tea 1 -> ok\nwait 250", n % 4, ["west", "central", "north", "south"][n % 4])
    });
    tell(&format!(
        "
        with 9 lists
        {items}
        {others}
        wait 1000
        crash east
        wipe east
        narrow 600 east
        mend east
        bob@east add jam 1
        {edits}
        expect east settled
    "
    ));
}

#[test]
fn claims_that_wait_for_a_snapshot_do_not_wait_for_one_slow_source() {
    let rush = lines(80, |_| "cat@west claim milk session -> lost to ann".into());
    for (slow, quick) in [("west", "central"), ("central", "west")] {
        tell(&format!(
            "
            with tiny limits
            with no cache
            with checkpoints every 200
            cut east
            ann@west add milk 1  -> ok
            ann@west claim milk session -> won 1
            {rush}
            {LONG_CUT}
            scans 20000 {slow}
            reconnect
            cut north south
            wait 6000
            cat@{quick} claim milk session -> lost to ann
        "
        ));
    }
}

#[test]
fn entries_that_each_travel_in_pages_commit_as_fast_as_they_are_made() {
    let adds = lines(40, |list| lines(10, |n| format!("s{list}@west:{list} add {n:0>250} 1 -> ok")));
    let claims = lines(40, |list| format!("s{list}@west:{list} release tea session"));
    let answers = lines(40, |list| format!("s{list} -> not_held"));
    tell(&format!(
        "
        with 40 lists
        with tiny limits
        drop Change Progress from west   # So each claim's entry must carry its list's edits.
        elect central                    # A leader would settle them a few at a time.
        {adds}
        wait 400
        elect west
        {claims}
        {answers}
    "
    ));
}

#[test]
fn a_long_history_does_not_take_a_round_trip_for_each_page() {
    let rush = lines(600, |_| "cat@west claim milk session -> lost to ann".into());
    tell(&format!(
        "
        with tiny limits
        ann@west add milk 1   -> ok
        ann@west claim milk   -> won 1
        crash east
        {rush}
        wipe east
        lag 100 east
        mend east
        wait 14000
        expect east settled
    "
    ));
}

/// More changes, or more entries, come during every round than are kept. Each load lasts for two rounds, and not for
/// three. The edited lists soon take a scan each.
#[test]
fn a_catch_up_ends_under_a_load_that_never_falls() {
    let edit =
        |n: usize| format!("e{n}@{}:{} add tea{} 1 -> ok\nwait 100", ["west", "north"][n % 2], n % 7, n % 3);
    let claim = |n: usize| format!("e{n}@west:{} release tea session -> not_held", n % 7);
    for load in [lines(400, edit), lines(300, claim)] {
        tell(&format!(
            "
            with 7 lists
            with tiny limits
            with no cache
            with checkpoints every 200
            cut east
            {}
            {LONG_CUT}
            scans 3000 west central north south
            reconnect
            {load}
            expect east not behind
        ",
            lines(30, claim) + &lines(7, edit)
        ));
    }
}

#[test]
fn an_entry_that_overtakes_a_paged_one_need_not_be_sent_again() {
    let adds = lines(10, |n| format!("ann@west add {n:0>250} 1 -> ok"));
    tell(&format!(
        "
        with 2 lists
        with tiny limits
        drop Change Progress from west
        elect central
        {adds}
        bob@west:1 add {:0>250} 1 -> ok
        bob@west:1 add {:0>250} 1 -> ok
        wait 400
        elect west
        wait 500
        hold Paging to west
        ann@west release tea session
        await Paging from central north to west
        bob@west:1 release tea session
        wait 400
        drop Raft.Append
        pass Paging
        ann -> not_held
        bob -> not_held
    ",
        1, 2
    ));
}

#[test]
fn a_refill_that_is_cut_short_by_restarts_goes_on_from_where_it_was() {
    let adds = lines(60, |n| format!("s{n}@west:{n} add milk 1 -> ok"));
    let lives = lines(8, |_| "mend east\nwait 4000\ncrash east".into());
    tell(&format!(
        "
        with 60 lists
        with tiny limits
        {adds}
        wait 1000
        crash east
        wipe east
        lag 100 east
        {lives}
        mend east
        wait 4000
        expect east settled
    "
    ));
}

#[test]
fn claims_that_come_while_a_long_entry_is_on_its_way_do_not_each_repeat_its_edits() {
    let adds = lines(10, |n| format!("ann@west add {n:0>250} 1 -> ok"));
    tell(&format!(
        "
        with tiny limits
        drop Change Progress from west
        elect central
        {adds}
        wait 400
        elect west
        wait 500
        hold Paging to west
        ann@west release tea session
        await Paging from central north south east to west
        hold Paging from west
        bob@west release tea session
        wait 300
        expect no Paging from west
        pass Paging
        ann -> not_held
        bob -> not_held
    "
    ));
}

#[test]
fn a_replica_lists_what_it_copied_before_a_restart_and_has_not_read_since() {
    let adds = lines(40, |n| format!("s{n}@west:{n} add milk 1 -> ok"));
    tell(&format!(
        "
        with 40 lists
        with tiny limits
        with checkpoints every 200
        cut south
        crash east
        {adds}
        {LONG_CUT}
        mend east
        wait 2900
        crash east
        mend east
        await east settled
        wait 1000
        reconnect
        cut south from west central north
        drop Any from west central north to south
        wait 15000
        ann@south:0 read   -> milk 1
    "
    ));
}

#[test]
fn a_refill_outlasts_restarts_that_come_before_its_source_has_named_all_that_it_has_in_memory() {
    let adds = lines(60, |n| format!("s{n}@west:{n} add milk 1 -> ok"));
    let restarts = ["west", "central", "north", "south"]
        .map(|it| format!("crash {it}\nmend {it}\nwait 3000"))
        .join("\n");
    let lives = lines(10, |_| "mend east\nwait 4000\ncrash east".into());
    tell(&format!(
        "
        with 60 lists
        with tiny limits
        ann@west:0 add tea 1 -> ok
        wait 1000
        {restarts}
        {adds}
        wait 1000
        crash east
        wipe east
        lag 100 east
        {lives}
        mend east
        wait 4000
        expect east settled
    "
    ));
}

#[test]
fn no_checkpoint_makes_a_restarted_refill_begin_again() {
    let adds = lines(60, |n| format!("s{n}@west:{n} add milk 1 -> ok"));
    let lives = lines(8, |_| "mend east\nwait 4000\ncrash east".into());
    tell(&format!(
        "
        with 60 lists
        with tiny limits
        with checkpoints every 200
        {adds}
        wait 1000
        crash east
        wipe east
        lag 100 east
        {lives}
        mend east
        wait 4000
        expect east settled
    "
    ));
}

#[test]
fn a_refill_leaves_out_no_list_that_has_only_a_claim_which_the_leader_has_not_seen_committed() {
    for cache in ["", "with no cache"] {
        tell(&format!(
            "
            {cache}
            with 2 lists
            with checkpoints every 150
            cat@west:1 add tea 1  -> ok          # so that there is something to catch up on
            drop Raft.AppendResponse
            ann@east claim milk   -> absent
            crash south
            wipe south
            wait 2000
            mend south
            wait 3000
            position south 1
        "
        ));
    }
}

#[test]
fn a_refill_does_not_end_before_the_claims_that_were_made_meanwhile_have_come() {
    tell(
        "
        ann@west add milk 1   -> ok
        wait 1000
        crash south
        wipe south
        hold Fetched to south
        mend south
        await Fetched to south
        drop Offer Confirmed Raft.Append to south
        ann@west claim milk session  -> won 1
        wait 3000
        deliver first Fetched to south           # from before the claim
        drop Fetched to south
        wait 500
        pass Fetched
        bob@south read        -> milk 1, ann has milk
    ",
    );
}

/// As a source does that has lost an outcome, and gets it back only after the next commit.
#[test]
fn claims_that_wait_for_a_snapshot_do_not_wait_for_a_source_that_answers_only_polls() {
    let rush = lines(80, |_| "cat@west claim milk session -> lost to ann".into());
    for (silent, other) in [("west", "central"), ("central", "west")] {
        tell(&format!(
            "
            with tiny limits
            with 2 lists
            with checkpoints every 200
            cut east
            bob@west:1 claim tea session -> absent
            ann@west add milk 1  -> ok
            ann@west claim milk session -> won 1
            {rush}
            {LONG_CUT}
            drop Fetched from {silent} to east
            reconnect
            cut north south
            wait 8000
            cat@{other} claim milk session -> lost to ann
        "
        ));
    }
}
