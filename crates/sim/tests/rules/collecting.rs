//! Nothing is forgotten, folded or retired until every replica has passed it.

use trellis_sim::tell;

/// `collect-what-not-all-have`: the eggs come back.
#[test]
fn an_edit_that_one_replica_lacks_is_not_forgotten() {
    tell(
        "
        drop Any to north
        pass Progress Probe Probed to north      # north is in touch, and says truly what it lacks
        ann@west add eggs 6   -> ok
        bob@west remove eggs  -> ok
        bob@west claim tea session  -> absent
        wait 80000
        bob@west claim tea session  -> absent    # any entry may forget
        ann@north again  -> ok
        heal
        wait 5000
        cat@west read  -> empty
    ",
    );
}

/// `collect-before-what-the-reports-name`: the eggs come back.
#[test]
fn an_edit_is_not_forgotten_while_a_second_copy_of_it_is_on_its_way() {
    tell(
        "
        drop Change Listed Fetched from north
        hold Change to north
        ann@west add eggs 6   -> ok
        ann@north again       -> ok              # a second copy, which only north has
        pass Change to north
        bob@west remove eggs  -> ok
        bob@west claim tea session  -> absent
        wait 80000
        bob@west claim tea session  -> absent
        heal
        wait 5000
        cat@west read  -> empty
    ",
    );
}

/// `retire-what-not-all-have`: ann's removal misses her own milk.
#[test]
fn a_life_whose_edits_one_replica_lacks_is_not_retired() {
    tell(
        "
        with tiny limits
        drop Change Listed Fetched Offer Raft.Append Raft.Snapshot to north
        ann@east add milk 1  -> ok
        wait 500
        bob@west claim tea session  -> absent
        wait 500
        crash east
        mend east
        await east rejoined
        bob@west claim tea session  -> absent    # the leader notices that her edit's life has ended
        wait 3000
        ann@west read  -> milk 1                 # a retirement would take her edit out of her token
        ann@north remove milk  -> ok
        heal
        wait 5000
        cat@west read  -> empty
    ",
    );
}
