//! A list that has left its old ids in the store answers as one that has them all.

use trellis_sim::tell;

const EVERYONE: &str = "west central north south east";

/// Ann's and Cat's adds are bought, and only their ids are left, in the stores alone. Only Cat's has a writer.
fn tell_of_a_thin_list(story: &str) {
    tell(&format!(
        "
        with tiny limits
        with outcomes for 4000
        ann@west add milk 1 own       -> ok
        cat@west add eggs 1 queued    -> ok
        dan@west add rice 1 own       -> ok
        wait 1000
        bob@west checkout 0           -> won, eggs 1, milk 1, rice 1
        wait 80000
        bob@west claim tea session    -> absent
        wait 80000
        bob@west claim tea session    -> absent
        wait 1000
        checkpoint {EVERYONE}
        thin {EVERYONE}
        {story}
    "
    ));
}

/// What must still hold at this node.
fn repeats_at(node: &str) -> String {
    format!(
        "
        cat@{node} again  -> ok
        ann@{node} again  -> id_expired
        eve@{node} read   -> empty
    "
    )
}

#[test]
fn new_edits_and_claims_leave_a_list_thin() {
    tell_of_a_thin_list(&format!(
        "
        dan@east add jam 2            -> ok
        bob@north claim jam           -> won 2
        wait 80000
        bob@north claim tea session   -> absent
        thin {EVERYONE}
    "
    ));
}

#[test]
fn a_list_from_before_format_6_becomes_thin_though_it_is_only_read() {
    tell(&format!(
        "
        with format 5
        with tiny limits
        with outcomes for 4000
        ann@west add milk 1 own       -> ok
        cat@west add eggs 1 queued    -> ok
        dan@west add rice 1 own       -> ok
        wait 1000
        bob@west checkout 0           -> won, eggs 1, milk 1, rice 1
        wait 80000
        bob@west claim tea session    -> absent
        wait 80000
        bob@west claim tea session    -> absent
        wait 1000
        checkpoint {EVERYONE}
        finalise
        cut north
        crash north
        start north
        wait 1000
        eve@north read                -> empty, unverified
        checkpoint north
        thin north
        heal
        settle
        {}
    ",
        repeats_at("north")
    ));
}

#[test]
fn a_late_repeat_counts_once_also_after_a_restart() {
    let (east, north) = (repeats_at("east"), repeats_at("north"));
    tell_of_a_thin_list(&format!("{east} \n crash north \n heal \n settle \n {north}"));
}

#[test]
fn a_late_first_copy_counts_at_every_replica() {
    tell_of_a_thin_list(
        "
        fay@east add jam 2 queued aged 400  -> ok
        bob@north claim jam                 -> won 2
        wait 1000
        eve@south read                      -> jam 2, bob has jam
    ",
    );
}

#[test]
fn an_empty_disk_gets_the_old_ids() {
    tell_of_a_thin_list(&format!("crash east \n wipe east \n heal \n settle \n {}", repeats_at("east")));
}

#[test]
fn a_new_tenant_gets_the_old_ids() {
    tell_of_a_thin_list(&format!(
        "join east \n move east \n wait 30000 \n settle \n {}",
        repeats_at("east-2")
    ));
}

#[test]
fn a_backup_has_the_old_ids() {
    tell_of_a_thin_list("backup \n restore");
}

#[test]
fn lost_ids_are_fetched_when_they_are_needed() {
    let loss = "crash east \n rot-ids east \n heal \n settle \n cat@east again -> ok \n wait 3000 \n settle";
    tell_of_a_thin_list(&format!("{loss} \n {}", repeats_at("east")));
}

/// Each replica loses its blocks in turn, and nothing asks for them until the end.
#[test]
fn lost_ids_are_fetched_though_nobody_needs_them() {
    let lose = |node| format!("crash {node} \n rot-ids {node} \n heal \n wait 200000 \n settle \n");
    let losses = String::from_iter(EVERYONE.split(' ').map(lose));
    tell_of_a_thin_list(&format!("{losses} {}", repeats_at("west")));
}

#[test]
fn an_edit_that_is_nowhere_else_outlasts_the_loss_of_its_lists_ids() {
    tell_of_a_thin_list(
        "
        cut east
        dan@east add jam 2  -> ok
        checkpoint east
        crash east
        rot-ids east
        start east
        wait 1000
        cat@east again
        wait 8000
        heal
        settle
        cat@east again      -> ok
        dan@west read       -> jam 2
    ",
    );
}

/// Days spent down count only once the cluster has run for 744 lives of an outcome since.
#[test]
fn old_ids_expire_in_the_store_as_they_would_in_memory() {
    let visit = format!(
        "
        dan@west add jam 1           -> ok
        dan@west remove jam          -> ok
        wait 1000
        bob@west claim tea session   -> absent
        wait 80000
        bob@west claim tea session   -> absent
        wait 1000
        checkpoint {EVERYONE}
        thin {EVERYONE}
    "
    );
    tell_of_a_thin_list(&format!(
        "
        sleep 20
        settle
        {visit}
        cat@east again   -> ok
        sleep 14
        wait 3000000
        {visit}
        cat@north again  -> id_expired
    "
    ));
}

/// The edits that wait for a peer's copy are then in no row and in no log.
#[test]
fn an_edit_that_is_nowhere_else_outlasts_a_restart_during_the_repair_of_its_lists_ids() {
    tell_of_a_thin_list(
        "
        cut east
        dan@east add jam 2  -> ok
        fay@east add oil 3  -> ok
        dan@east remove jam -> ok
        dan@east add jam 5  -> ok
        checkpoint east
        crash east
        rot-ids east
        start east
        wait 1000
        cat@east again
        wait 8000
        checkpoint east
        crash east
        black-out east
        start east
        wait 3000
        heal
        settle
        cat@east again      -> ok
        dan@west read       -> jam 5, oil 3
    ",
    );
}

#[test]
fn a_late_repeat_at_a_cut_replica_counts_once_while_the_others_collect() {
    tell_of_a_thin_list(&format!(
        "
        cut east
        cat@east again                     -> ok
        fay@east add jam 2 queued aged 400 -> ok
        fay@west again                     -> ok
        bob@west checkout 1                -> won, jam 2, unheard east
        wait 80000
        bob@west claim tea session         -> absent
        checkpoint {EVERYONE}
        crash east
        heal
        settle
        fay@north again                    -> ok
        {}
    ",
        repeats_at("east")
    ));
}

#[test]
fn a_late_first_copy_is_replayed_onto_a_thin_row() {
    tell_of_a_thin_list(&format!(
        "
        fay@east add jam 2 queued aged 400 -> ok
        bob@west checkout 1                -> won, jam 2
        crash {EVERYONE}
        heal
        wait 5000
        settle
        bob@south read                     -> empty
        fay@north again                    -> ok
        {}
    ",
        repeats_at("south")
    ));
}

#[test]
fn a_replica_that_has_lost_ids_spoils_no_backup() {
    tell_of_a_thin_list("crash west \n rot-ids west \n heal \n wait 200000 \n settle \n backup \n restore");
}

/// The read waits for the peers to check the disk, and meanwhile the list misses its ids.
#[test]
fn a_read_that_waits_while_its_list_loses_its_ids_is_not_shown_an_empty_one() {
    tell_of_a_thin_list(&format!(
        "
        dan@west add jam 2  -> ok
        bob@west claim jam  -> won 2
        wait 1000
        checkpoint {EVERYONE}
        crash {EVERYONE}
        rot-ids west
        heal
        cut west
        fay@west read       -> behind
    "
    ));
}

/// Every replica loses its ids, but no row. That comes between the first two parts, and the operator's word before the third.
fn tell_of_a_loss_everywhere(before: &str, meanwhile: &str, afterwards: &str) {
    let words = String::from_iter(EVERYONE.split(' ').map(|node| format!("accept-loss {node} \n")));
    tell_of_a_thin_list(&format!(
        "
        dan@west add jam 2  -> ok
        bob@west claim jam  -> won 2
        wait 1000
        {before}
        checkpoint {EVERYONE}
        crash {EVERYONE}
        rot-ids {EVERYONE}
        heal
        wait 200000
        fay@west read       -> behind
        {meanwhile}
        {words}
        wait 60000
        {afterwards}
    "
    ));
}

fn all_show(view: &str) -> String {
    String::from_iter(EVERYONE.split(' ').map(|node| format!("eve@{node} read -> {view} \n")))
}

#[test]
fn items_and_claims_outlast_the_accepted_loss_of_their_lists_ids() {
    let (kept, later) = (all_show("jam 2, bob has jam"), all_show("jam 2, oil 1, bob has jam"));
    let afterwards = format!(
        "
        {kept}
        ann@north again      -> id_expired
        dan@south add oil 1  -> ok
        gil@east claim jam   -> lost to bob
        wait 1000
        {later}
        crash {EVERYONE}
        heal
        settle
        {later}
        ann@west again       -> id_expired
        backup
        restore
    "
    );
    tell_of_a_loss_everywhere("", "", &afterwards);
}

#[test]
fn a_spare_row_outlasts_a_restart_and_keeps_the_edits_that_came_after_it() {
    let meanwhile = format!(
        "dan@east add oil 1 -> ok \n checkpoint {EVERYONE} \n crash {EVERYONE} \n heal \n wait 20000 \n hal@west add tea 1 -> ok"
    );
    tell_of_a_loss_everywhere("", &meanwhile, &all_show("jam 2, oil 1, tea 1, bob has jam"));
}

/// The first seat would otherwise begin the lineage. No log has the turns that it lacks.
#[test]
fn the_latest_spare_row_is_taken_up() {
    let before = format!(
        "
        cut west
        hal@west add tea 1           -> ok
        wait 8000
        dan@east add oil 1           -> ok
        gil@east claim oil session   -> won 1
        wait 60000
        checkpoint {EVERYONE}
    "
    );
    tell_of_a_loss_everywhere(&before, "", &all_show("jam 2, oil 1, tea 1, bob has jam, gil has oil"));
}

/// Nothing tells any more whether it is a late first copy.
#[test]
fn a_writers_repeat_that_comes_while_the_ids_are_lost_disputes_its_item() {
    let (meanwhile, rest) =
        ("cat@east again -> ok \n ann@west again -> behind", all_show("jam 2, bob has jam"));
    let afterwards = format!("eve@west read -> behind \n ida@west remove eggs -> ok \n wait 1000 \n {rest}");
    tell_of_a_loss_everywhere("", meanwhile, &afterwards);
}

/// The leader has an offer in hand while an entry waits for the ids.
#[test]
fn a_claim_has_one_winner_while_a_slow_store_reads_old_ids() {
    tell_of_a_thin_list(
        "
        dan@west add jam 2                 -> ok
        wait 500
        crawl 800 central north south east
        fay@west add oil 1 queued aged 400 -> ok
        bob@west claim jam session         -> won 2
        crash west
        election
        gil@north claim jam session        -> lost to bob
    ",
    );
}
