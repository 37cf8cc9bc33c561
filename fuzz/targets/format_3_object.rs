//! A list or a counter of format 3, as `trellis-migrate` reads and rebuilds it.

#![no_main]

use trellis_lattice::migrated::{self, Past};
use trellis_lattice::{Dot, Origin, Writer, counter, list};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let past = |old: &trellis_format3::Shown| Past {
        seen: [Dot { origin: Origin(1), number: 1 }].into_iter().collect(),
        turn: 1,
        ids_before: 1,
        numbers: old.numbers.iter().map(|(writer, run)| (Writer(*writer), run.clone())).collect(),
        day: 1,
    };
    if let Ok(old) = trellis_format3::list(input)
        && let Ok(view) = list::View::decode(&old.view)
    {
        let _ = migrated::list(&past(&old), view.round, view.items(), view.claims());
    }
    if let Ok(old) = trellis_format3::counter(input)
        && let Ok(view) = counter::View::decode(&old.view)
    {
        let _ = migrated::counter(&past(&old), view.value);
    }
});
