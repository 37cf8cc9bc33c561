//! Whether the readers of the feed kept up.

use super::{Found, Run};
use crate::feed::{FAILED_PAGES, FEED_LAG};
use crate::report::Second;

pub(super) fn figures(run: &Run) -> Found {
    let (all, lag) = (|| 0.0..run.end_s(), |second: &Second| second.group(FEED_LAG));
    let checked = Some(run.0.receipts.won.len()).filter(|count| *count > 0)?;
    Some(vec![
        ("feed_receipts_checked", checked as f64),
        ("feed_lag_p50_ms", run.waits(all(), lag).quantile_ms(0.5)),
        ("feed_lag_p99_ms", run.p99(all(), lag)),
        ("feed_lag_worst_10s_p99_ms", run.worst_10s_p99(all(), lag)),
        (FAILED_PAGES, run.count(all(), FAILED_PAGES)),
    ])
}
