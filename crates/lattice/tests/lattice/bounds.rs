//! Objects at their [bounds](trellis_lattice::bounds). The searches cross those only in a build with `--cfg trellis_tiny`.

use rand::prelude::*;
use trellis_lattice::{counter, list};

use crate::search::{Formats, Mix, search};
use crate::world::{Manner, Step, Way, World};

/// No disk is harmed. Ids share their milliseconds, edits come late and out of order, and collections race with them.
fn late_edits(seed: u64) -> (World, Vec<Step>) {
    use Manner::*;
    let r = &mut SmallRng::seed_from_u64(seed);
    let mix = Mix {
        kind: if r.random_ratio(1, 8) { counter::KIND } else { list::KIND },
        items: if r.random() { &["milk"] } else { &["milk", "eggs"] },
        removals: *[2, 30].choose(r).unwrap(),
        has_fields: r.random(),
    };
    let (sessions, parts) =
        (r.random_range(1..8), if mix.kind == list::KIND { r.random_range(1..4) } else { 1 });
    let world = World::new(mix.kind, 3, sessions, *[0, 1, 256, 256].choose(r).unwrap());
    let manners = [&[Numbered][..], &[Sealed, Prompt], &[Queued], &[Plain, Prompt, Sealed, Queued, Numbered]];
    let (manners, span, late) = (*manners.choose(r).unwrap(), r.random_range(1..20), r.random_range(0..6));
    let rare = [(); 7].map(|()| r.random_range(0..3));
    let weights: Vec<u32> = [16, 10, 4, 4, 4].into_iter().chain(rare).collect();
    let (mut steps, mut made) = (vec![Step::Age(r.random_range(0..2) * 100)], 0);
    for _ in 0..r.random_range(20..70) {
        let (at, other, session) = (r.random_range(0..3), r.random_range(0..3), r.random_range(0..sessions));
        match *Vec::from_iter(0..weights.len()).choose_weighted(r, |it| weights[*it]).unwrap() {
            1 if made > 0 => {
                let request = r.random_range(0..made);
                steps.push(Step::Copy { request, at, heard: r.random(), newer_token: r.random_ratio(1, 10) })
            }
            0 | 1 => {
                let (manner, parts) = (
                    *manners.choose(r).unwrap(),
                    (0..r.random_range(1..=parts)).map(|_| mix.part(r)).collect(),
                );
                let millis = 50 + if manner == Plain { made as u64 } else { 2 * r.random_range(0..span) };
                let at = (manner == Plain || !r.random_ratio(late, 10)).then_some(at);
                steps.push(Step::Edit { session, parts, millis, manner, at, heard: r.random_ratio(3, 4) });
                made += 1;
            }
            2 => steps.push(Step::Heal),
            3 => steps.push(Step::Collect { at }),
            4 => steps.push(Step::Pass {
                from: other,
                to: at,
                way: *[Way::Changes(2), Way::Fetch].choose(r).unwrap(),
            }),
            5 => {
                let [a, b] = [(other + 1) % 3, (other + 2) % 3];
                let passes = [(a, b), (b, a)].map(|(from, to)| Step::Pass { from, to, way: Way::Fetch });
                steps.extend(passes.into_iter().chain([a, b].map(|at| Step::Report { at })));
                steps.push(Step::CollectWithout { at: a, away: other });
            }
            6 => steps.push(Step::Restart { at }),
            7 => steps.push(Step::Read { session, at }),
            8 if r.random_ratio(1, 3) => steps.push(Step::Erase { at }),
            8 => steps.push(Step::Agree { at, checkout: r.random() }),
            9 => steps.push(Step::Resend { session, at }),
            10 => steps.push(Step::Learn { at }),
            _ => steps.push(Step::Age(48 + 2 * made as u64)),
        }
    }
    (world, steps)
}

#[test]
fn late_edits_show_what_the_oracle_says() {
    search(late_edits, Formats::Seven, 5000);
}

#[test]
#[cfg(trellis_tiny)]
fn no_bound_changes_a_count_or_disputes_an_item() {
    use crate::search::{history, rebound_batches, script, unread_runs};
    for history in [late_edits, history, script, unread_runs, rebound_batches] {
        search(history, Formats::Seven, 4000);
    }
    let crossings = trellis_lattice::bounds::crossings();
    assert!(crossings.iter().all(|it| it.1 > 0), "some bound was never crossed: {crossings:#?}");
    println!("{crossings:?}");
}

/// These have the real sizes.
#[cfg(not(trellis_tiny))]
mod in_full {
    use trellis_lattice::bounds::{MAX_RUNS, MAX_WRITERS};
    use trellis_lattice::list::Edit;
    use trellis_lattice::{Cut, EditRequest, Object, Rejected, Token, Writer, counter};

    use crate::replica::{Entry, Replica, id, sealed};

    fn add(serial: u64) -> EditRequest {
        EditRequest { id: Some(id(5, serial)), ..sealed(0, &[Edit::Add { item: "milk", quantity: 1 }]) }
    }

    fn numbered(writer: u64, number: u64) -> EditRequest {
        EditRequest { id: None, writer: Some(Writer(writer)), number, ..add(0) }
    }

    /// Whether it is taken as a new edit.
    fn send(list: &mut Replica, request: &EditRequest) -> Result<bool, Rejected> {
        list.submit(request, &Token::default()).map(|(_, change)| change.is_some())
    }

    /// West collects the `first` edits while the `late` ones are on their way from east. Says whether it then disputes the item.
    fn is_disputed(first: &[EditRequest], late: &[EditRequest], east_has_the_first: bool) -> bool {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_7);
        east.old_ids_before = 100;
        first.iter().for_each(|it| assert_eq!(send(&mut west, it), Ok(true)));
        east_has_the_first.then(|| east.merge(&west));
        late.iter().for_each(|it| assert_eq!(send(&mut east, it), Ok(true)));
        west.plain(Edit::Remove { item: "milk" });
        // The cut has yet to pass the removal.
        let entry = west.clone().collect_in(true, u32::MAX / 16);
        let cut = entry.cut.clone().filter(|_| !east_has_the_first);
        let cut = cut.or(entry.cut.clone().map(|it| Cut { seen: east.have.meet(&west.have), ..it }));
        west.take(&Entry { cut, ..entry });
        west.merge(&east);
        west.reload();
        let is_disputed = west.object.disputed_item().is_some();
        assert!(is_disputed || west.shown().quantity("milk") == late.len() as i64);
        is_disputed
    }

    #[test]
    fn a_number_that_is_on_its_way_while_its_gap_is_given_up_disputes_nothing() {
        let even = Vec::from_iter((1..MAX_RUNS as u64 + 10).map(|nth| numbered(1, 2 * nth)));
        assert!(!is_disputed(&even, &[numbered(1, 1)], true));
        assert!(is_disputed(&even, &[numbered(1, 2)], false), "a repeat from a disk that was given up");
    }

    #[test]
    fn an_id_that_is_on_its_way_while_another_leaves_its_mark_disputes_nothing() {
        let ids = Vec::from_iter((0..4000).map(add));
        assert!(!is_disputed(&ids[..3000], &ids[3000..], true));
        assert!(is_disputed(&ids[..3000], &ids[..1], false), "a repeat from a disk that was given up");
    }

    #[test]
    fn no_gap_is_given_up_while_a_replica_is_away() {
        let ([mut west, mut east], last) = ([1, 2].map(Replica::list_of_format_7), 2 * MAX_RUNS as u64 + 20);
        for number in 1..=last {
            assert_eq!(send([&mut west, &mut east][number as usize % 2], &numbered(1, number)), Ok(true));
        }
        assert_eq!(send(&mut east, &numbered(1, 2)), Ok(true), "a repeat");
        let cut = Cut { seen: west.have.clone(), ids_before: u64::MAX, unsummed: None, ..Cut::default() };
        west.take(&Entry { cut: Some(cut), ..west.entry() });
        west.reload();
        west.merge(&east);
        assert_eq!((west.object.disputed_item(), west.shown().quantity("milk")), (None, last as i64));
    }

    #[test]
    fn every_writer_that_has_counted_is_remembered() {
        let new = |origin| Replica {
            is_of_format_6: true,
            is_of_format_7: true,
            ..Replica::new(counter::KIND, origin)
        };
        let ([mut west, mut old], writers) = ([1, 2].map(new), 2 * MAX_WRITERS as u64 + 100);
        let add = |writer| EditRequest { edit: counter::Edit::Add(1).encode(), ..numbered(writer, 1) };
        (0..writers).for_each(|writer| assert_eq!(send(&mut west, &add(writer)), Ok(true)));
        west.collect_in(true, 256);
        assert_eq!([&mut west, &mut old].map(|it| send(it, &add(writers - 1))), [Ok(false), Ok(true)]);
        west.merge(&old);
        assert_eq!(west.shown().quantity("milk"), writers as i64);
        assert_eq!(send(&mut west, &add(writers)), Err(Rejected::TooLarge));
    }
}
