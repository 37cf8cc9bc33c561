//! Sees to it that no node outlives the process that started it, even one that gets SIGKILL.
//!
//! A small shell leads a process group that the nodes join, and reads from a pipe that only this
//! process holds open. However this process ends, the pipe closes and the shell kills its group.
//! The group also keeps a terminal's Ctrl-C from the nodes, so that they can be stopped in order.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A group with a paused member gets SIGHUP when it is orphaned, which the shell must survive.
const SCRIPT: &str = "trap '' HUP INT TERM; read _; kill -s KILL 0";

pub struct Guardian(Child);

impl Guardian {
    pub fn spawn() -> Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SCRIPT]).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(shell.spawn().context("cannot run /bin/sh")?))
    }

    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.0.id() as i32);
    }
}

impl Drop for Guardian {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}
