//! An edit means what its request says, wherever and whenever it arrives.

use trellis_sim::tell;

#[test]
fn an_unseen_edit_makes_a_set_stale_and_only_a_library_goes_on_by_itself() {
    tell(
        "
        ann@west add milk 1        -> ok
        bob@west set milk 5 plain  -> ok
        ann@west set milk 2 own    -> stale_token
        ann@west set milk 2 seen   -> ok
        bob@west read              -> milk 5
        ann@west set milk 2        -> ok
        bob@west read              -> milk 2
    ",
    );
}

#[test]
fn a_late_copy_of_a_remove_takes_nothing_that_came_after_the_first() {
    tell(
        "
        ann@west add milk 1   -> ok
        wait 500
        cut west
        ann@west remove milk  -> ok
        bob@east add milk 2   -> ok
        ann@east again        -> ok
        bob@east read         -> milk 2
    ",
    );
}

#[test]
fn a_remove_takes_the_fields_of_its_item_and_a_checkout_leaves_those_of_the_list() {
    tell(
        "
        ann@west add milk 1 and put milk.note oat and put title home  -> ok
        ann@west add tea 1 and put tea.note green and set tea 2       -> ok
        ann@east remove milk  -> ok
        ann@east read         -> tea 2, title is home, tea.note is green
        ann@east checkout 0   -> won, tea 2
        ann@north read        -> title is home
        ann@west unset title  -> ok
        ann@south read        -> empty
    ",
    );
}

#[test]
fn a_node_that_lacks_an_earlier_edit_asks_for_it_first() {
    tell(
        "
        cut east
        ann@west add milk 5 queued      -> ok
        ann@east change milk -2 queued  -> behind
        ann@west again                  -> ok
        ann@west read                   -> milk 3
    ",
    );
}

#[test]
fn a_decrease_takes_from_an_add_that_its_node_could_only_name() {
    tell(
        "
        cut east
        ann@west add milk 5 queued      -> ok
        crash east
        mend east
        wait 70000
        ann@east change milk -2 queued  -> ok
        heal
        settle
        bob@west read ordered           -> milk 3
    ",
    );
}

#[test]
fn a_stranded_session_goes_on_by_resending_unless_it_has_read_what_is_out_of_reach() {
    for (read, claimed) in
        [("", "won 2, unheard west"), ("ann@west read -> milk 2, tea 1", "session_unreachable")]
    {
        tell(&format!(
            "
            cut west
            wait 5000
            bob@west add tea 1    -> ok
            ann@west add milk 2   -> ok
            {read}
            ann@east claim milk   -> session_unreachable
            ann@east resend       -> ok
            ann@east claim milk   -> {claimed}
        "
        ));
    }
}

/// Its token keeps a position that only the cut-off leader knows to be decided. The next leader will find it.
#[test]
fn a_session_that_has_resent_its_edits_waits_for_the_majority_to_learn_its_position() {
    tell(
        "
        bob@west add tea 1    -> ok
        bob@west claim tea    -> won 1
        cut west
        hold Raft
        wait 3000
        ann@west add milk 2   -> ok
        ann@east resend       -> ok
        ann@east claim milk
        wait 300
        pass Raft
        ann                   -> won 2, unheard west
    ",
    );
}
