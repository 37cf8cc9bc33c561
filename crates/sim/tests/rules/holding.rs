//! When a witness may hold an offer, and when it may let go.

use trellis_sim::tell;

#[test]
fn a_claim_is_answered_only_when_its_last_witness_has_reported() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft
        hold Report from north to east
        ann@east claim milk
        await Report from west central north south to east
        ann -> waiting
        deliver Report
        ann -> won 1
    ",
    );
}

/// `hold-without-the-parent`: bob and cat both win.
#[test]
fn a_witness_does_not_hold_an_offer_whose_parent_it_never_saw() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Confirmed
        drop Offer from east to north
        ann@east claim eggs session
        await Offer from east to south
        bob@south claim milk session             # builds on ann's
        await Report from west north east to south
        hold Offer from south
        crash west east
        elect north                              # it lacks ann's, so neither claim is recovered
        cat@north claim milk session  -> won 1
        pass Offer
        bob -> lost to cat
    ",
    );
}

/// `hold-on-an-amended-parent`: bob is told that he lost to ann, though the milk is his.
#[test]
fn a_witness_does_not_hold_an_offer_whose_parent_the_leader_has_amended() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Change from north
        cat@north add eggs 5  -> ok
        hold Report from north to west
        hold Offer from south to north
        hold Raft to south
        ann@east claim milk                      # north refuses it, since it lacks cat's edit
        await Offer from east to south
        bob@south claim milk session             # builds on ann's as it was offered
        await Offer from south to west
        hold Fetched to west
        pass Report                              # the leader gives turn 1 to bob, while ann's waits for the edit
        wait 200
        cat@north read  -> eggs 5, milk 1, bob has milk
        deliver Offer
        await Report from north to south
        pass Any
        bob -> won 1
        ann -> lost to bob
    ",
    );
}

/// `build-on-an-inherited-hold`: bob is told that he won 1, and the record says 6.
#[test]
fn a_witness_does_not_build_on_a_hold_that_it_has_only_inherited() {
    tell(
        "
        ann@east add milk 1  -> ok
        ann@east add eggs 1  -> ok
        wait 500
        hold Rejoin Lives from north
        crash north
        mend north
        wait 3000                                # the others still take it for its earlier incarnation
        drop Change from west
        cat@west add eggs 5  -> ok
        hold Report from north to west south
        hold Raft to east
        hold Rejoined from east
        ann@south claim milk session             # north refuses it
        await Offer from south to west north east
        pass Rejoin Lives
        await north rejoined                     # and adopts it, since all the others hold it
        wait 80                                  # until east has heard so
        bob@east claim eggs session              # builds on ann's as it was offered
        await Offer from east to west
        deliver first Report from north to west  # the refusal lets the leader add cat's edit to ann's claim
        await Report from west to east
        pass Any
        bob -> won 6
    ",
    );
}

/// `release-before-raft`: ann and bob both win.
#[test]
fn a_leader_does_not_release_a_hold_that_raft_has_not_recorded() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft from west
        drop Confirmed to central north south
        ann@east claim milk  -> won 1
        await Stale from north to west           # west has taken the claim, but on east's word alone
        wait 200
        crash west east
        elect north
        bob@north claim milk session  -> lost to ann
    ",
    );
}

/// `release-later-terms`: ann and bob both win.
#[test]
fn a_deposed_leader_does_not_release_a_hold_of_a_later_term() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Offer from north
        hold Stale
        cat@north claim eggs session             # only north holds it
        await Stale from north to west
        drop Raft Recall to west                 # west never hears that it is deposed
        elect south
        wait 500
        drop Raft from south
        drop Confirmed
        ann@east claim milk session  -> won 1    # takes the turn that cat had bid for
        ann@west read  -> milk 1, ann has milk   # west fetches that turn
        deliver Stale from north to west
        await Released from west to north
        crash south east
        pass Raft Recall
        elect central
        bob@central claim milk session  -> lost to ann
    ",
    );
}

#[test]
fn claims_build_on_each_other_without_raft_and_a_new_leader_recovers_them_all() {
    tell(
        "
        ann@east add milk 1  -> ok
        ann@east add eggs 6  -> ok
        ann@east claim tea   -> absent
        wait 1000
        drop Raft from west
        drop Confirmed
        ann@east claim milk session   -> won 1
        bob@south claim eggs session  -> won 6
        cat@north claim milk session  -> lost to ann
        crash west east
        elect central
        dan@central read ordered  -> eggs 6, milk 1, bob has eggs, ann has milk, unheard west east
    ",
    );
}

#[test]
fn a_hold_that_nobody_comes_back_for_is_ended_by_using_up_its_turn() {
    tell(
        "
        drop Offer from east to west
        drop Released                            # the leader could yet hold the offer, so its word is not enough
        ann@east claim milk
        await Offer from east to central north south
        crash east
        wait 100
        mend east
        rest
    ",
    );
}
