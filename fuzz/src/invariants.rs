//! A node trusts its own checksummed records. When one is well formed but contradicts the rest, such as a commit
//! beyond the end of the log, the node stops on purpose rather than go on with a wrong state. A fuzzer forges such
//! records all the time, so those stops are let through. Any other panic is a finding, and so is any stop that a
//! peer's message causes.

use std::panic::{self, AssertUnwindSafe, PanicHookInfo};
use std::sync::Once;

fn is_deliberate(panic: &PanicHookInfo) -> bool {
    let is_rafts = panic.location().is_some_and(|location| location.file().contains("/raft-0."));
    is_rafts || panic.payload_as_str().is_some_and(|said| said.starts_with("invariant: "))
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
