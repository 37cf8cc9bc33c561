//! A sound disk must not pass for a harmed one by what it has heard of others, nor a whole list for a lost one.
//! `journal/own-harm-and-others.md` tells what was wrong.

use trellis_sim::tell;

/// West's heir can neither copy the shard nor hear a leader, so it pools the entry that its last tenant has handed it.
const AN_HEIR_POOLS_A_SOUND_LOG: &str = "
    ann@west add milk 1   -> ok
    ann@west claim eggs   -> absent
    wait 2000
    drop Raft
    drop Listed Fetched to west-2
    ann@west claim tea
    wait 100
    replace west
    wait 8000
";

/// Seed 150019961. Catches `store-pooled-entries-as-an-own-hole`: the heir would refuse a word.
#[test]
fn an_heir_that_restarts_with_pooled_entries_has_no_hole() {
    tell(&format!(
        "
        with two nodes a region
        with 3 regions
        with checkpoints every 150
        {AN_HEIR_POOLS_A_SOUND_LOG}
        cat@west-2 add jam 1  -> ok
        wait 3000
        crash west-2 central-1
        mend west-2 central-1
        wait 10000
    "
    ));
}

/// Seed 150035416. Catches `take-pooled-entries-for-damage`.
#[test]
fn a_disk_that_was_refilled_beside_pooled_entries_answers_reads_behind_a_cut() {
    tell(&format!(
        "
        with two nodes a region
        {AN_HEIR_POOLS_A_SOUND_LOG}
        crash north-1
        wipe north-1
        mend north-1
        wait 8000
        cut north-1
        wait 3000
        bob@north-1 read  -> milk 1 | milk 1, unverified
    "
    ));
}

/// Seed 160000717. Catches `blame-an-heirs-disk-for-its-seat`.
///
/// West-1 has a seat of the first shard, and inherits one of the second from a founder that never had a log.
#[test]
fn an_heir_that_cannot_tell_how_far_its_seat_had_come_takes_a_word_for_its_other_shards() {
    const ALL: &str = "west-1 central-1 north-1 south-1 east-1 west-2 central-2 north-2 south-2 east-2";
    tell(&format!(
        "
        with no head start
        with two nodes a region
        with 2 shards
        cut west-2
        wait 3000
        replace west-2
        wait 200
        crash {ALL}
        wipe central-1
        heal
        wait 10000
        expect west-1 vouchable
        vouch {ALL}
    "
    ));
}

/// Seeds 150021800 and 150031723. Catches `blame-a-disk-for-a-peers-lost-list`.
#[test]
fn a_sound_disk_takes_a_word_though_a_peer_has_lost_a_list() {
    tell(
        "
        with no cache
        with checkpoints every 150
        cut west
        ann@west add milk 1  -> ok
        wait 1000
        crash west
        rot-rows milk west
        heal
        await north lost
        crash central north south east
        mend north
        wait 10000
        expect north vouchable
        heal
        given-up +milk
        accept-loss west central north south east
    ",
    );
}

/// Catches `report-a-loss-before-the-peers-rejoin`.
///
/// West has lost a row with the claim, or its outcome. The others have an older row and the claim's entry, which they cannot apply until
/// they have had a word.
#[test]
fn no_list_is_called_lost_while_the_peers_that_have_it_await_a_word() {
    // After the release, only outcomes have her name.
    let cases = [("milk", "", "lost to annie"), ("annie", "annie@west release milk -> released", "won 1")];
    for (text, release, verdict) in cases {
        let nothing_is_lost = "wait 1000 \n expect west not lost \n";
        let (before, after) = (nothing_is_lost.repeat(30), nothing_is_lost.repeat(15));
        tell(&format!(
            "
            with no cache
            ann@west add milk 1    -> ok
            ann@west claim eggs    -> absent
            wait 1000
            checkpoint central north south east
            drop Raft.Heartbeat Confirmed
            annie@west claim milk  -> won 1
            {release}
            checkpoint west
            crash west central north south east
            rot-rows {text} west
            wipe east
            heal
            wait 2000
            annie@west again       # it finds the hole
            {before}
            expect central vouchable
            vouch central north south
            {after}
            bob@west claim milk    -> {verdict}
        "
        ));
    }
}

/// West-2 has left both of its seats, and their heirs need its word. The list that rots is in only one of those shards.
#[test]
fn corruption_in_a_shard_that_a_node_has_left_does_not_make_it_refuse_a_word() {
    const ALL: &str = "west-1 central-1 north-1 south-1 east-1 west-2 central-2 north-2 south-2 east-2";
    tell(&format!(
        "
        with checkpoints every 150
        with two nodes a region
        with 4 shards
        with 2 lists
        wait 3000
        ann@west-2 add milk 1  -> ok
        wait 3000
        drop Listed Fetched
        replace west-2
        wait 200
        crash {ALL}
        wipe central-1 central-2
        rot-rows milk west-2
        start {ALL}
        wait 10000
    "
    ));
}
