//! What a new leader must find out before it proposes anything.

use trellis_sim::tell;

/// `recall-from-two`: ann and bob both win, in about half of the tellings.
#[test]
fn a_new_leader_does_not_choose_between_rivals_on_the_word_of_two() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Confirmed
        drop Offer from central
        bob@central claim milk session           # only central holds it, and east is no witness
        ann@east claim milk session  -> won 1    # central is no witness
        crash west
        hold Recalled from north south
        elect central
        await Recalled from east
        wait 1000                                # between central and east, the rivals look alike
        pass Any
        bob -> lost to ann
    ",
    );
}

/// `recall-outside-the-term`: north says that it lacks the offer and then holds it, so ann and bob both win.
#[test]
fn a_witness_does_not_answer_a_new_leader_while_it_may_still_hold_for_the_old_one() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Raft to west north                  # these two stay in the old term
        drop Confirmed
        hold Offer to north
        ann@west claim milk session
        await Report from central south to west
        elect south
        await Recall from south to north
        pass Offer
        ann -> won 1
        bob@east claim milk session  -> lost to ann
    ",
    );
}

/// `keep-recalled-answers`. No wrong answer is known to follow: journal/pinning-rules.md says why.
#[test]
fn a_new_leader_asks_again_when_a_witness_that_has_answered_restarts() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        hold Recalled
        elect south
        deliver Recalled from north
        crash north
        mend north
        await north rejoined
        drop Recalled
        await Recalled from east
        hold Recalled
        deliver Recalled from east               # with south's own and north's old one, that would be three
        ann@south claim milk session
        wait 1000
        ann -> waiting
        pass Recalled
        ann -> won 1
    ",
    );
}

/// `recover-orphans`: bob's request takes effect twice.
#[test]
fn a_new_leader_does_not_recover_a_child_whose_parent_was_amended() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Offer from north
        cat@north claim tea session              # north holds this, and so refuses the next two
        hold Report from north to west
        hold Raft.Append Raft.Heartbeat Verdict to south east
        ann@east claim eggs session
        await Offer from east to south
        bob@south release milk session           # builds on ann's
        await Offer from south to west
        drop Offer from south east
        hold Report to west
        dan@west claim milk session
        pass Report                              # the leader puts all three into one turn
        dan -> won 1
        wait 200
        drop Recalled from west north
        elect central                            # no witness, and told by two that they still hold both
        await Recalled from south east
        wait 500
        heal
        bob -> not_held
    ",
    );
}

/// `recover-for-an-earlier-term`: the new term opens before its own recovery is done.
#[test]
fn a_leader_does_not_finish_the_recovery_of_its_earlier_term_in_its_later_one() {
    tell(
        "
        with no cache
        with checkpoints every 100
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Confirmed Stale
        ann@east claim milk session  -> won 1
        wait 1000                                # south has put the list away
        drop Raft.RequestPreVote
        crawl 3000 south
        elect south
        wait 400                                 # its recovery waits for the list
        hold Recalled to north
        elect north
        wait 100
        elect south
        wait 4000
        heal
        bob@north claim milk session  -> lost to ann
    ",
    );
}

#[test]
fn a_deposed_leader_drops_the_entries_that_it_had_yet_to_propose() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft.Append Raft.Heartbeat to west
        ann@west claim milk  -> won 1            # all five hold it, so its entry is in no hurry
        elect central
        wait 500
        bob@south claim milk session  -> lost to ann
    ",
    );
}
