//! Running the `trellis` binary as a user would.

use std::io::read_to_string;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::spawn;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::eventually;

pub const BINARY: &str = env!("CARGO_BIN_EXE_trellis");

/// A command under way. It is killed when this is dropped.
pub struct Run(pub Child);

#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    pub fn start(folder: &Path, args: &[&str]) -> Self {
        let mut command = Command::new(BINARY);
        command.current_dir(folder).args(args).env_clear();
        Self(command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    /// For a command that prints little, and may take so much longer than any other.
    pub fn allow(mut self, time: Duration) -> Self {
        let deadline = Instant::now() + time;
        while Instant::now() < deadline && self.0.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(50));
        }
        self
    }

    /// Reads its output meanwhile, since `receipts --cursor` waits until that is taken.
    #[track_caller]
    pub fn wait(mut self) -> Ended {
        let (stdout, stderr) = (self.0.stdout.take().unwrap(), self.0.stderr.take().unwrap());
        let readers = [spawn(|| read_to_string(stdout)), spawn(|| read_to_string(stderr))];
        let status = eventually("the command ends", || self.0.try_wait().unwrap().ok_or("it is running"));
        let [stdout, stderr] = readers.map(|it| it.join().unwrap().unwrap());
        Ended { code: status.code(), stdout, stderr }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Ended {
    #[track_caller]
    pub fn prints(&self, code: i32, text: &str) {
        assert!(
            self.code == Some(code) && self.stdout.contains(text),
            "expected {code} and {text:?}: {self:?}"
        );
    }

    #[track_caller]
    pub fn fails_in_one_line(&self, code: i32, text: &str) {
        assert!(
            self.code == Some(code) && self.stderr.contains(text),
            "expected {code} and {text:?}: {self:?}"
        );
        assert_eq!(self.stderr.lines().count(), 1, "{self:?}");
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|_| panic!("no JSON: {self:?}"))
    }
}

/// Runs a command line, split at its spaces, to its end.
#[track_caller]
pub fn trellis(folder: &Path, line: &str) -> Ended {
    Run::start(folder, &line.split(' ').collect::<Vec<_>>()).wait()
}
