//! Nothing that a peer sends may stop a node.

use trellis_sim::{Detail, lie, lie_in_a_storm, tell};

/// `LIES=20000` runs more.
#[test]
fn no_forged_message_of_ordering_or_rejoining_stops_a_node() {
    let seeds = std::env::var("LIES").map_or(100, |it| it.parse().expect("LIES is a number"));
    let mut rejected = 0;
    let mut stopped = Vec::new();
    for seed in 0..seeds {
        match std::panic::catch_unwind(|| lie(seed, Detail::Silent)) {
            Ok(counts) => rejected += counts.get("replica: messages_rejected"),
            Err(_) => stopped.push(seed),
        }
    }
    assert!(stopped.is_empty(), "a node stopped in seeds {stopped:?}");
    assert!(rejected > 0, "no forgery was noticed");
}

/// These runs are longer. `STORMY_LIES=8000` makes more.
#[test]
fn no_forged_message_of_any_kind_stops_a_node_in_a_storm() {
    let seeds = std::env::var("STORMY_LIES").map_or(24, |it| it.parse().expect("STORMY_LIES is a number"));
    let stops = |seed: &u64| std::panic::catch_unwind(|| lie_in_a_storm(*seed, Detail::Silent)).is_err();
    let stopped: Vec<_> = (0..seeds).filter(stops).collect();
    assert!(stopped.is_empty(), "a node stopped in seeds {stopped:?}");
}

#[test]
fn an_entry_that_skips_a_turn_waits_for_a_fetch_of_its_list() {
    tell(
        "
        ann@east add milk 1  -> ok
        ann@east add eggs 6  -> ok
        wait 500
        drop Offer Confirmed to north
        hold Raft.Append to north
        ann@east claim milk session  -> won 1
        wait 1000
        forge llist0 as xlist0 in Raft.Append to north  # a key of no known kind, so north's log lacks the list's first turn
        pass Raft
        hold Fetched to north
        bob@east claim eggs session  -> won 6
        await Fetched to north
        cat@north read  -> eggs 6, milk 1
        pass Fetched
        wait 100
        cat@north read  -> eggs 6, milk 1, bob has eggs, ann has milk
    ",
    );
}
