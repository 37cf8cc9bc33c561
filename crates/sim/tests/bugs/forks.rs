//! Equal version vectors that stood for different edits. `journal/what-an-entry-carries.md` tells what was wrong.

use trellis_sim::tell;

/// The `author` takes three adds that only the `witness` gets. Both lose the tea in a hole, and the author the milk too.
/// The witness first runs on an old disk, and tells the author that it has nothing. The author then awaits only north's
/// answer to make a shadow of the eggs, while the witness is back on its real disk with the eggs and the milk.
fn with_two_salvagers(format: u8, [author, witness]: [&str; 2], unheard: &str, then: &str) {
    tell(&format!(
        "
        with format {format}
        with log holes
        ann@west add rice 1        -> ok
        ann@west claim rice        -> won 1
        wait 1000
        copy {witness}
        drop Any from west central to north south east
        bob@{author} add tea 1     -> ok
        wait 100
        bob@{author} add milk 1    -> ok
        wait 100
        bob@{author} add eggs 1    -> ok
        wait 100
        cat@{witness} add jam 1    -> ok
        wait 100
        crash west central
        erase tea {witness}
        erase tea,milk {author}
        rollback {witness}
        pass Any
        hold Fetched from north to {author}
        mend west central
        wait 6000
        drop Change Fetched {unheard} to {author}
        hold Fetched from north to {author}
        crash {witness}
        rollforward {witness}
        mend {witness}
        wait 8000
        deliver first Fetched from north to {author}
        wait 100
        drop Fetched from north to {author}
        heal
        {then}
    "
    ));
}

/// What would tell the author of the witness's restart.
const NEW_INCARNATION: &str = "Rejoin Lives";

/// Seed 150013968. Catches `agree-on-own-rows`: central records that the milk was absent, and gus wins it too.
#[test]
fn replicas_that_made_different_shadows_give_one_winner() {
    let claims = "
        fay@east claim milk     -> won 1
        gus@central add milk 1  -> ok
        gus@central claim milk  -> lost to fay | lost to fay, unheard west
    ";
    for format in [6, 7] {
        with_two_salvagers(format, ["central", "west"], NEW_INCARNATION, claims);
    }
}

/// Catches `make-shadows-at-once`. In format 5 no entry would repair the difference.
#[test]
fn a_seat_makes_no_shadows_while_an_earlier_one_is_about_to() {
    let claim = "given-up +milk \n settle \n fay@east claim milk -> absent";
    with_two_salvagers(5, ["west", "central"], NEW_INCARNATION, claim);
}

/// Catches `make-shadows-on-an-ended-incarnations-answer`: the shadow of the eggs covers the milk, which is then lost.
#[test]
fn a_peer_that_has_restarted_is_asked_again_before_shadows_are_made() {
    for format in [6, 7] {
        with_two_salvagers(format, ["west", "central"], "", "settle \n fay@east claim milk -> won 1");
    }
}

/// The milk is whole on central's disk. Its shadow has a lower number than that of the eggs, and must not pass for merged.
#[test]
fn an_edit_behind_a_hole_is_saved_though_its_disk_returns_after_a_later_one_was() {
    for format in [6, 7] {
        with_two_salvagers(
            format,
            ["west", "central"],
            NEW_INCARNATION,
            "settle \n fay@east claim milk -> won 1",
        );
    }
}

/// West takes the `skipped` edit and then the `saved` ones, which only central gets. Both logs have a hole before those, and
/// west's also takes the edit with the soap. West saves what it can while central runs on an old disk. Then the real one returns.
fn with_a_disk_that_returns([skipped, saved]: [&str; 2], meanwhile: &str, then: &str) {
    tell(&format!(
        "
        with log holes
        ann@west add rice 1        -> ok
        ann@west claim rice        -> won 1
        wait 1000
        copy central
        drop Any from west central to north south east
        bob@west add tea 1         -> ok
        wait 100
        bob@west {skipped}         -> ok
        wait 100
        {saved}
        wait 100
        cat@central add jam 1      -> ok
        wait 100
        crash west central
        erase tea central
        erase tea,soap west
        rollback central
        heal
        settle
        wait 3000
        {meanwhile}
        crash central
        rollforward central
        heal
        settle
        wait 3000
        {then}
    "
    ));
}

/// Time for the list to drop the rows of all that a checkout has taken, and to forget the ids that nodes made.
const BUY_AND_FORGET: &str = "
    dan@east checkout 0          -> won, eggs 1, jam 1, rice 1
    wait 200000
    dan@east add salt 1          -> ok
    dan@east claim salt          -> won 1
    wait 10000
";

#[test]
fn a_disk_that_returns_brings_a_skipped_edit_once_and_no_saved_one_again() {
    for [first, second] in [["", ""], ["plain", "plain"], ["numbered 1", "numbered 2"]] {
        let skipped = format!("add milk 5 and add soap 1 {first}");
        let saved = format!("bob@west add eggs 1 {second} -> ok");
        for (meanwhile, list) in [
            ("", "eggs 1, jam 1, milk 5, rice 1, soap 1, ann has rice"),
            (BUY_AND_FORGET, "milk 5, salt 1, soap 1, dan has salt"),
        ] {
            let then = format!(
                "
                eve@east read ordered  -> {list}
                crash central
                heal
                settle
                wait 3000
                eve@central read       -> {list}
                eve@north claim milk   -> won 5
            "
            );
            with_a_disk_that_returns([&skipped, &saved], meanwhile, &then);
        }
    }
}

const FORGET: &str = "wait 200000 \n dan@east claim tea -> absent \n wait 10000";

#[test]
fn a_skipped_edit_that_takes_spares_a_later_add() {
    for skipped in ["remove rice and add soap 1 plain", "change rice -1 and add soap 1 plain"] {
        for pause in ["", FORGET] {
            with_a_disk_that_returns(
                [skipped, "bob@west add eggs 1 -> ok"],
                &format!("dan@east add rice 2 -> ok \n {pause}"),
                "eve@east read ordered -> eggs 1, jam 1, rice 2, soap 1, ann has rice",
            );
        }
    }
}

#[test]
fn a_skipped_edit_is_saved_though_the_disk_that_skipped_it_was_emptied() {
    with_a_disk_that_returns(
        ["add milk 5 and add soap 1 plain", "bob@west add eggs 1 plain -> ok"],
        &format!("{BUY_AND_FORGET} \n crash west north \n wipe west north \n heal \n settle \n {FORGET}"),
        "eve@east read ordered -> milk 5, salt 1, soap 1, dan has salt",
    );
}

#[test]
fn a_skipped_edit_is_decreased_by_one_that_a_checkout_has_passed() {
    with_a_disk_that_returns(
        ["add milk 5 and add soap 1 plain", "cy@west change milk -1 plain -> ok"],
        &format!("dan@east checkout 0 -> won, jam 1, rice 1 \n {FORGET}"),
        "eve@east read ordered -> milk 4, soap 1",
    );
}

#[test]
fn a_skipped_edit_goes_with_whatever_had_seen_it_and_with_nothing_else() {
    for (saved, meanwhile, milk) in [
        ("cy@west remove milk plain -> ok", "", ""),
        ("cy@west set milk 2 plain -> ok", "", "milk 2, "),
        ("cy@west change milk -1 plain -> ok", "", "milk 4, "),
        ("cy@west add milk 2 -> ok", "dan@east remove milk plain -> ok", "milk 5, "),
    ] {
        for pause in ["", "wait 200000"] {
            with_a_disk_that_returns(
                ["add milk 5 and add soap 1 plain", saved],
                &format!("{meanwhile} \n {pause} \n dan@east claim tea -> absent"),
                &format!("eve@east read ordered -> jam 1, {milk}rice 1, soap 1, ann has rice"),
            );
        }
    }
}

/// Seed 150037858. Catches `take-another-incarnations-answer-for-the-listers`. In format 6 the list would notice that too.
///
/// East lists the tea from an old disk. Its real disk answers the fetch, and has a retirement in place of the tea.
#[test]
fn a_checkout_does_not_miss_an_edit_that_was_listed_by_another_disk_than_has_answered() {
    for format in [5, 6, 7] {
        tell(&format!(
            "
            with format {format}
            with tiny limits             # so that one ended incarnation is retired
            ann@east add milk 1          -> ok
            wait 1000
            copy east
            crash east
            mend east
            wait 3000
            ann@west add jam 1           -> ok
            wait 10000
            crash east
            rollback east
            drop Raft Fetched Listed to east
            drop Change from east
            hold Fetch from east
            hold Fetch to east
            mend east
            bob@east add tea 1           -> ok
            await Fetch from west to east
            crash east
            drop List to east
            rollforward east
            mend east
            wait 100
            deliver Fetch from west to east
            wait 300
            bob@west checkout 0 session  -> session_unreachable
        "
        ));
    }
}
