//! An erase waits for no replica, and nothing that comes late undoes it.

use trellis_sim::tell;

#[test]
fn erased_text_leaves_the_connected_disks_while_a_region_is_away() {
    tell(
        "
        ann@west add milk 1      -> ok
        ann@west claim milk      -> won 1
        ann@west checkout 0      -> won, milk 1
        ann@west add milk 2      -> ok
        wait 500
        cut east
        wait 3000
        ann@west erase session   -> erased
        ann@north read           -> empty
        ann@north receipt 0      -> outcome_erased
        gone milk west central north south
        heal
        gone milk east
        ann@east read            -> empty
    ",
    );
}

#[test]
fn a_copy_of_an_erased_add_from_a_replica_that_was_away_stays_erased() {
    tell(
        "
        cut east
        wait 3000
        ann@west add milk 1      -> ok
        ann@east again           -> ok
        bob@east add eggs 1      -> ok
        cy@west erase session    -> erased
        heal
        wait 3000
        cy@west read             -> eggs 1
        gone milk west central north south east
    ",
    );
}

#[test]
fn an_erased_remove_still_takes_the_add_that_it_saw_behind_a_cut() {
    tell(
        "
        cut east
        wait 3000
        ann@east add milk 1      -> ok
        ann@west remove milk     -> ok
        cy@west erase session    -> erased
        gone milk west central north south
        heal
        wait 3000
        cy@east read             -> empty
        gone milk west central north south east
    ",
    );
}

#[test]
fn a_replica_that_lacks_an_erase_shows_no_earlier_outcome_to_its_token() {
    tell(
        "
        ann@west add milk 1      -> ok
        ann@west checkout 0      -> won, milk 1
        wait 1000
        cut east
        wait 3000
        bob@east receipt 0       -> ok
        bob@west erase session   -> erased
        bob@east outcome ann     -> no_majority
        bob@east receipt 0       -> no_majority
        heal
        bob@east receipt 0       -> outcome_erased | no_majority
    ",
    );
}

#[test]
#[should_panic(expected = "erased text stays on a disk")]
fn limit_an_erase_leaves_the_name_of_its_list_on_the_disks() {
    tell("ann@west add milk 1 -> ok\n ann@west erase -> erased\n sleep 2\n gone list0 west");
}
