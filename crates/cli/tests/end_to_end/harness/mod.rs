//! What the tests stand on: a [`Cluster`] on loan, and a [`List`] on it that is spoken to in plain
//! HTTP and JSON, with none of the store's own code.

mod cluster;
mod command;
mod http;
mod list;
mod pool;

use std::fmt::Debug;
use std::time::{Duration, Instant};

pub use cluster::Cluster;
pub use command::{BINARY, Ended, Run, trellis};
pub use http::{Reply, get, post, post_with, reply};
pub use list::List;
pub use pool::Seat;

pub const WEST: &str = "west-1";
pub const CENTRAL: &str = "central-1";
pub const NORTH: &str = "north-1";
pub const SOUTH: &str = "south-1";
pub const EAST: &str = "east-1";
pub const EVERY_REGION: [&str; 5] = [WEST, CENTRAL, NORTH, SOUTH, EAST];

/// Far longer than anything takes, even on a slow and busy machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Tries until it succeeds, or fails the test with the last error.
#[track_caller]
pub fn eventually<T, E: Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(last) => assert!(Instant::now() < deadline, "gave up waiting until {what}; last: {last:?}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// For [`eventually`]: succeeds with the value if it passes the test, and else shows it.
pub fn when<T>(value: T, test: impl FnOnce(&T) -> bool) -> Result<T, T> {
    if test(&value) { Ok(value) } else { Err(value) }
}

/// Every answer must name these regions. A node that stalls is named too, so only one answer need name no other.
#[track_caller]
pub fn expect_unheard(regions: &[&str], first: Reply, mut another: impl FnMut() -> Reply) {
    let mut first = Some(first);
    eventually("no other region is unheard", || {
        let unheard = first.take().unwrap_or_else(&mut another)["unheard"].as_array().unwrap().clone();
        assert!(
            regions.iter().all(|&it| unheard.contains(&it.into())),
            "{unheard:?} lacks one of {regions:?}"
        );
        when(unheard, |unheard| unheard.len() == regions.len())
    });
}

/// Runs `task` for all inputs at once.
pub fn concurrently<I: Send, T: Send>(
    inputs: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let task = &task;
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(move || task(input))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

pub fn new_id() -> String {
    uuid::Uuid::now_v7().to_string()
}

/// Runs the asynchronous part of a test.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(5 * PATIENCE, future).await.expect("the test hung") })
}

/// Compiles one of these tests' C files into the folder, and gives the value for `LD_PRELOAD`.
pub fn preloadable(name: &str, folder: &std::path::Path) -> String {
    let source = format!("{}/tests/end_to_end/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = folder.join(format!("{name}.so")).display().to_string();
    let mut compiler = std::process::Command::new("cc");
    assert!(compiler.args(["-shared", "-fPIC", &source, "-o", &library]).status().unwrap().success());
    library
}
