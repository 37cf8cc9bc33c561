//! The bounds on what an object or a token keeps. Passing one may cost a refusal, and never a wrong count or a dispute.
//!
//! No random history comes near the real values. So under `--cfg trellis_tiny` each is tiny, and each crossing is counted.
//! The searches and the simulator then run as ever, and the searches must cross every bound. Such a build reads and writes
//! other bytes than a real one, so the `trellis` program refuses to compile with it.

/// Gives each bound its real value and its tiny one.
macro_rules! bounds {
    ($($(#[$doc:meta])* $name:ident = $real:expr, $tiny:expr;)*) => {
        $($(#[$doc])* pub const $name: usize = if cfg!(trellis_tiny) { $tiny } else { $real };)*

        /// How often this process has crossed each bound. Only a tiny build counts.
        pub fn crossings() -> Vec<(&'static str, u64)> {
            vec![$((stringify!($name), counts::$name.load(std::sync::atomic::Ordering::Relaxed))),*]
        }

        pub(crate) mod counts {
            $(pub static $name: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);)*
        }
    };
}

/// Passes on whether the bound is crossed, and counts it if so.
macro_rules! crossed {
    ($name:ident, $is_crossed:expr) => {{
        let is_crossed: bool = $is_crossed;
        if cfg!(trellis_tiny) && is_crossed {
            $crate::bounds::counts::$name.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        is_crossed
    }};
}
pub(crate) use crossed;

/// By how much the number is over the bound. It counts that as [`crossed`] does.
macro_rules! excess {
    ($name:ident, $number:expr) => {{
        let excess = usize::saturating_sub($number, $crate::bounds::$name);
        $crate::bounds::crossed!($name, excess > 0);
        excess
    }};
}
pub(crate) use excess;

bounds! {
    /// A list takes no new item or field if those that show would take more bytes. Items at zero count, and removed ones do not.
    MAX_ITEM_BYTES = 16 << 20, 500;
    /// An object that remembers this many writers takes nothing but removals from another that has only numbers.
    MAX_WRITERS = 65_536, 2;
    /// Of a writer's numbers. One that was refused or skipped ends a run, and those in the oldest gaps expire.
    MAX_RUNS = 4096, 1;
    /// Each takes about 11 bytes on disk. The oldest are cut down to marks.
    MAX_WHOLE_IDS = (1 << 18) + SPARE_WHOLE_IDS, 3;
    /// A counter keeps ids without a writer whole while it has fewer whole ones than this. From format 7 on its callers'
    /// have as much room again, which those that nodes made cannot use.
    SPARE_WHOLE_IDS = 1 << 12, 1;
    /// Each takes about 4 bytes on disk. The oldest leave only their times.
    MAX_MARKED_IDS = 1 << 20, 4;
    /// What a mark keeps of its id's hash. It counts as crossed when a new id has another's mark.
    MARK_BITS = 16, 1;
    /// Of those times. The closest melt together.
    MAX_STRETCHES = 64, 2;
    /// The edits that a list awaits. Each counts once for every request that awaits it.
    MAX_AWAITED = 4096, 2;
    /// A resend that names other edits each time makes no more copies than this. Each further one would have to read them all.
    MAX_COPIES = 16, 1;
    /// The retired origins that a seal names. It stands for any older ones by the number of their retirement.
    MAX_ELDERS = 64, 1;
    /// Of a sum, for each origin.
    MAX_SUBTOTALS = 8, 1;
    /// A sum has parts for the sets of so many past rounds. An item with more is not summed.
    MAX_PAST_ROUNDS = 12, 0;
    /// The departed origins that an object knows exactly. A retirement usually takes four or five.
    MAX_DEPARTED = 8, 2;
    /// A pile with more rows keeps a running total.
    MAX_SHORT_ROWS = 32, 4;
    /// The session's own edits that a token names. The rest leave a filter, and may put an item in doubt.
    MAX_OWN = 8, 2;
    /// The same for those that it was shown.
    MAX_SHOWN = 24, 2;
    /// Of each origin, a large object keeps so many of the newest edits at hand for a token to name.
    MAX_RECENT = 64, 2;
    /// Of the ids that a token covers: about 220 bytes. The oldest pass for anyone's.
    MAX_MAKERS = 32, 2;
    /// Of a token's own edits, and of those that were made under it: each about 1 KiB at most. The oldest are blurred.
    MAX_SPANS = 256, 2;
    /// The items that a token has seen whole, of each source, unless the last answer was about more. The oldest are blurred.
    MAX_SEEN_WHOLE = 32, 1;
    /// 1 KiB at most. A token with more may be blurred for any item.
    MAX_BLURRED_ITEMS = 256, 0;
    /// So many of an origin's rows are looked at to see whether they are a session's own. Its next request goes on from there.
    MAX_ROWS_PASSED = 256, 2;
}
