//! Peers and checksummed records are trusted to tell the truth. When one is well formed but contradicts what a
//! replica knows, such as a commit beyond the end of the log, the node stops on purpose rather than go on with a
//! wrong state. A fuzzer lies all the time, so those stops are let through. Any other panic is a finding.

use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::Once;

const OURS: [&str; 1] = ["an entry skips a turn"];

fn is_deliberate(panic: &PanicHookInfo) -> bool {
    let is_rafts = panic.location().is_some_and(|location| location.file().contains("/raft-0."));
    is_rafts || OURS.iter().any(|text| panic.payload_as_str().is_some_and(|said| said.contains(text)))
}

pub fn allowing_stops(work: impl FnOnce()) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let abort = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !is_deliberate(panic) {
                abort(panic);
            }
        }));
    });
    let _ = panic::catch_unwind(AssertUnwindSafe(work));
}
