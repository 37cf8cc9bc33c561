//! Bugs in moving a shard from one node to another.

use trellis_sim::tell;

#[test]
fn a_successor_that_first_heard_its_peers_before_they_rejoined_still_copies_the_shard() {
    tell(
        "
        with two nodes a region
        crash west-1 central north south east
        lag 300 west-1 central north south east from west-1 central north south east
        move west
        wait 500
        mend west-1 central north south east
        settle
    ",
    );
}

#[test]
fn a_node_that_has_left_a_busy_shard_erases_it_while_the_edits_go_on() {
    tell(
        "
        with two nodes a region
        with 12 sessions
        move west
        move central
        move east
        settle
    ",
    );
}

#[test]
fn a_region_is_unheard_while_its_last_tenant_may_have_edits() {
    tell(
        "
        with two nodes a region
        cut west-1
        ann@west-1 add milk 2    -> ok
        replace west-1
        wait 5000
        bob@east claim milk      -> absent, unheard west
        bob@east claim milk all  -> not_all_heard
        heal
        settle
        bob@east claim milk all  -> won 2
    ",
    );
}

#[test]
fn a_new_tenant_takes_no_edit_before_anyone_knows_of_it() {
    tell(
        "
        with two nodes a region
        cut west-2
        replace west-1
        wait 500
        ann@west-2 add milk 2  -> no_replica
    ",
    );
}

#[test]
fn a_handover_under_load_fails_no_request_and_leaves_no_region_unheard() {
    tell(
        "
        with 4 sessions
        lag 70 west
        wait 3000
        crash west
        wait 1500
        mend west
        settle
        wait 1000
        flawless
        wait 5000
    ",
    );
}

#[test]
fn a_new_tenant_without_a_copy_or_a_peer_shows_no_empty_list() {
    tell(
        "
        with two nodes a region
        ann@west-1 add milk 2  -> ok
        cut west-2
        replace west-1
        wait 500
        bob@west-2 read        -> behind
    ",
    );
}

#[test]
fn a_session_is_lost_though_its_node_comes_back_empty_to_no_seat() {
    tell(
        "
        with two nodes a region
        cut east
        ann@east add milk 2  -> ok
        crash east
        replace east
        wait 8000
        ann@west read        -> behind
        wipe east
        heal
        settle
        ann@west read        -> behind           # which sets off the question
        wait 500
        ann@west read        -> session_lost
        ann@west claim milk  -> session_lost
    ",
    );
}
