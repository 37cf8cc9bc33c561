//! Nothing is forgotten or folded until every replica has passed it.

use trellis_sim::tell;

/// `collect-what-not-all-have`: the eggs come back.
#[test]
fn an_edit_that_one_replica_lacks_is_not_forgotten() {
    tell(
        "
        with tiny limits                         # so that even a little garbage is collected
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
        with tiny limits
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
