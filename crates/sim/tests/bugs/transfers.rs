//! Claims that wait for a transfer whose frames are lost.

use trellis_sim::tell;

/// From seed 140004104. See journal/bugs/snapshot-waited-for-a-lossy-source.md.
#[test]
fn a_snapshot_is_not_awaited_from_a_peer_that_loses_its_frames() {
    let claims = "ann@west claim yak session -> absent \n".repeat(40);
    tell(&format!(
        "
        with 3 regions
        with tiny limits
        with checkpoints every 500
        ann@west add milk 1  -> ok
        rest
        cut north
        {claims}
        wait 3000
        reconnect
        drop bulk west
        wait 1500
        leak 70 west
        wait 6000
        bob@central claim milk session  -> won 1
    "
    ));
}

/// From seed 140006058. See journal/bugs/dropped-pages-widened-the-window.md.
#[test]
fn a_long_list_crosses_though_its_sender_has_room_for_few_pages() {
    let adds: String =
        (0..1200).map(|n| format!("ann@north add item-{n} 1 -> ok | overloaded \n wait 20 \n")).collect();
    tell(&format!(
        "
        with 3 regions
        with tiny limits
        with a log queue of 1500
        cut north
        {adds}
        reconnect
        wait 3000
        ann@central claim item-0 session  -> won 1
    "
    ));
}
