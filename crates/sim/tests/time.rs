//! What goes by the clock: claims that expire, and receipts that outlast their ids.

use trellis_sim::tell;

#[test]
fn a_claim_expires_with_no_request_whatever_has_become_of_its_replicas() {
    let everyone = "west central north south east";
    let restart = format!("checkpoint {everyone}\ncrash {everyone}\nheal");
    let moves = everyone.split(' ').map(|region| format!("move {region}\nsettle\n")).collect::<String>();
    for (trouble, east) in
        [("wait 1", "east"), ("crash west", "east"), (&restart, "east"), (&moves, "east-2")]
    {
        tell(&format!(
            "
            with no cache
            with two nodes a region
            ann@west add milk 2         -> ok
            ann@west claim milk for 60  -> won 2
            {trouble}
            wait 62000
            bob@{east} read               -> milk 2
            bob@{east} claim milk session -> won 2
        "
        ));
    }
}

#[test]
fn a_claim_stands_until_its_time_and_for_as_long_as_no_majority_can_end_it() {
    tell(
        "
        ann@west add milk 2         -> ok
        ann@west claim milk for 20  -> won 2
        cut west
        wait 19000
        bob@east read               -> milk 2, ann has milk
        wait 2000
        bob@east read               -> milk 2
        ann@west read               -> milk 2, ann has milk
        bob@east claim milk session -> won 2
        heal
        wait 4000
        ann@west release milk session -> not_held
    ",
    );
}

#[test]
fn a_receipt_outlasts_its_id_and_reaches_an_emptied_disk() {
    tell(
        "
        with outcomes for 20000
        ann@west add milk 2   -> ok
        ann@west checkout 0   -> won, milk 2
        wait 200000
        checkpoint west central north south east
        crash east
        wipe east
        heal
        settle
        cut east
        bob@east receipt 0    -> ok
        bob@west receipt 1    -> not_found
    ",
    );
}

/// Clocks are read only over direct links, and a pause drops the readings that it had.
#[test]
#[should_panic(expected = "claim milk for 20")]
fn known_issue_a_relayed_leader_that_has_paused_takes_timed_claims() {
    tell(
        "
        with two nodes a region
        with 1 shards
        ann@east add milk 2  -> ok
        ann@east add tea 1   -> ok
        cut west from central north south east central-2 north-2 south-2 east-2
        wait 3000
        pause west
        wait 3000
        mend west
        cut west from central north south east central-2 north-2 south-2 east-2
        wait 5000
        elect west
        wait 1000
        ann@east claim tea session  -> won 1
        ann@east claim milk for 20  -> won 2
        wait 22000
    ",
    );
}
