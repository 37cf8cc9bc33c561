//! One node's process, through all its lives.

use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time over all lives, so it never falls. A life that ended by itself counts up
    /// to when it was last asked about.
    pub cpu: Duration,
    /// Resident memory now; 0 while the node is down.
    pub rss_bytes: u64,
}

#[derive(Default)]
pub struct Process {
    /// Without any, it inherits those of the thread that starts it.
    pub cores: Option<Vec<usize>>,
    /// Until it is reaped, its id cannot pass to another process, so signals are safe.
    child: Option<Child>,
    meant_to_run: bool,
    last_exit: Option<ExitStatus>,
    cpu_of_earlier_lives: Duration,
    cpu_of_this_life: Duration,
}

impl Process {
    pub fn spawn(&mut self, mut command: Command) -> anyhow::Result<()> {
        self.child = Some(match &self.cores {
            Some(cores) => super::cores::spawn_on(cores, command)?,
            None => command.spawn()?,
        });
        self.meant_to_run = true;
        self.last_exit = None;
        self.cpu_of_earlier_lives += std::mem::take(&mut self.cpu_of_this_life);
        Ok(())
    }

    pub fn pid(&mut self) -> Option<u32> {
        if let Ok(Some(status)) = self.child.as_mut()?.try_wait() {
            self.last_exit = Some(status);
            self.child = None;
        }
        self.child.as_ref().map(Child::id)
    }

    pub fn is_meant_to_run(&self) -> bool {
        self.meant_to_run
    }

    /// How it ended, if it did so unasked.
    pub fn crash(&mut self) -> Option<ExitStatus> {
        self.pid();
        self.last_exit.filter(|_| self.meant_to_run)
    }

    pub fn signal(&mut self, signal: Signal) {
        if signal == Signal::KILL || signal == Signal::TERM {
            self.usage();
            self.meant_to_run = false;
        }
        if let Some(child) = &self.child {
            // It fails only if the process has just ended.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// On a busy machine some threads go on answering well after the signal, so this waits until all have stopped.
    pub fn freeze(&mut self) -> std::io::Result<()> {
        self.signal(Signal::STOP);
        if let Some(child) = &self.child {
            let stopped_or_ended = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), stopped_or_ended))?;
        }
        Ok(())
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            self.last_exit = child.wait().ok();
        }
    }

    pub fn ask_to_stop(&mut self) {
        self.signal(Signal::TERM);
        self.signal(Signal::CONT);
    }

    /// Waits for it to end, and kills it if it is still there at the deadline.
    pub fn kill_at(&mut self, deadline: Instant) {
        while self.pid().is_some() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        self.kill();
    }

    pub fn usage(&mut self) -> Usage {
        let mut rss_bytes = 0;
        if let Some(child) = &self.child {
            let pid = sysinfo::Pid::from_u32(child.id());
            let mut system = System::new();
            let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
            system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, wanted);
            if let Some(process) = system.process(pid) {
                let cpu = Duration::from_millis(process.accumulated_cpu_time());
                self.cpu_of_this_life = self.cpu_of_this_life.max(cpu);
                rss_bytes = process.memory();
            }
        }
        Usage { cpu: self.cpu_of_earlier_lives + self.cpu_of_this_life, rss_bytes }
    }
}
