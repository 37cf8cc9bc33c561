//! Where a report comes from, so that one that is kept can be made again.

use std::process::Command;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    pub command: String,
    /// Of the checkout in which the command ran, if it ran in one.
    pub commit: Option<String>,
    pub machine: String,
    /// The machine's load average at the start. If that is not near zero, the run had to share it.
    pub load_before: Option<f64>,
    /// The cores that each started node had to itself. Nodes that share theirs take more CPU for the same work.
    pub cores_per_node: Option<usize>,
}

impl Origin {
    pub fn here() -> Self {
        let quote =
            |word: String| if word.contains([' ', '"', '[', '$']) { format!("'{word}'") } else { word };
        let words: Vec<_> = std::env::args().skip(1).map(quote).collect();
        let git = Command::new("git").args(["describe", "--always", "--dirty", "--exclude=*"]).output().ok();
        let read = |path| std::fs::read_to_string(path).unwrap_or_default();
        let field = |path, name| {
            let text = read(path);
            let value =
                text.lines().find(|line| line.starts_with(name)).and_then(|line| line.split_once(':'));
            value.map_or("unknown".into(), |(_, value)| value.trim().to_owned())
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (processor, memory) = (field("/proc/cpuinfo", "model name"), field("/proc/meminfo", "MemTotal"));
        Self {
            command: format!("trellis {}", words.join(" ")),
            commit: git
                .filter(|git| git.status.success())
                .map(|git| String::from_utf8_lossy(&git.stdout).trim().into()),
            machine: format!("{cores} cores of {processor}, {memory} of memory"),
            load_before: read("/proc/loadavg").split(' ').next().and_then(|load| load.parse().ok()),
            cores_per_node: None,
        }
    }
}
