//! One turn of a node's loop, and the disk work that it sets going.

use std::time::Duration;

use trellis_mesh::NodeId;
use trellis_replica::{Job, JobKind, Output};

use super::process::Input;
use super::store::store_failed;
use super::{Ailment, Event, World};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::storm::Moment;

/// No turn is free, so time passes even if a host keeps asking to be flushed.
const SHORTEST_TURN: Duration = Duration::from_micros(10);
const SHORTEST_DISK_WAIT: Duration = Duration::from_micros(100);
const STALL_POLL: Duration = ms(40);

/// What happens within one life of a node, and not at all if that has ended.
pub enum Step {
    Turn,
    Input(Input),
    SyncEnds,
    ReadEnds { host: usize, job: Job, began: Duration },
    WriteEnds { host: usize },
    SlowScanEnds,
}

impl World {
    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        if let Some(process) = self.machine_mut(node).process_mut() {
            process.inbox.push_back(input);
            let delay = self.dice.up_to(self.shape.turn_delay);
            self.wake(node, self.now() + delay);
        }
    }

    pub(super) fn wake(&mut self, node: NodeId, at: Duration) {
        let at = at.max(self.now() + SHORTEST_TURN);
        if let Some(process) = self.machine_mut(node).process_mut().filter(|it| at < it.next_turn) {
            process.next_turn = at;
            self.plan(node, at - self.now(), Step::Turn);
        }
    }

    pub fn plan(&mut self, node: NodeId, wait: Duration, step: Step) {
        if matches!(step, Step::Input(Input::AcceptLoss)) {
            self.note_acceptance(self.unix_micros() / 1000 + wait.as_millis() as u64);
        }
        self.agenda.after(wait, Event::Step { node, life: self.machine(node).life, step });
    }

    pub(super) fn step(&mut self, node: NodeId, step: Step) -> Checked {
        if self.troubles.ailments(node).any(|ailment| holds_up(ailment, &step)) {
            self.plan(node, STALL_POLL, step);
            return Ok(());
        }
        if self.is_running(node) && self.troubles.suffers(node, Ailment::FailingSync) {
            // The log syncs far more often, and would leave the store no turn.
            match step {
                Step::SyncEnds if self.dice.chance(0.5) => return self.fail_sync(node),
                Step::WriteEnds { .. } => return self.fail_sync(node),
                _ => {}
            }
        }
        let now = self.now();
        let Some(process) = self.machine_mut(node).process_mut() else { return Ok(()) };
        match step {
            Step::Turn if process.next_turn == now => {
                process.next_turn = Duration::MAX;
                if !self.troubles.is_paused(node) {
                    self.turn(node)?;
                }
            }
            Step::Turn => {}
            Step::Input(Input::AcceptLoss) => {
                self.note_stopped_shards(node);
                self.give(node, Input::AcceptLoss)
            }
            Step::Input(input) => self.give(node, input),
            Step::SyncEnds => {
                process.finish_sync(process.uptime.read(now))?;
                self.trace.message(now, || format!("n{} has synced", node.0));
                self.wake(node, now);
            }
            Step::ReadEnds { host, job, began } => {
                let at =
                    process.reads.iter().position(|since| *since == began && job.kind() == JobKind::Read);
                at.map(|at| process.reads.remove(at));
                self.run_job(node, host, job)?;
            }
            Step::SlowScanEnds => {
                let (waiting, overtakes) = (process.scans.len(), self.dice.chance(0.3));
                let at = if overtakes { self.dice.within(0..=waiting - 1) } else { 0 };
                let (host, job) = self.process(node).scans.remove(at);
                if waiting > 1 {
                    self.plan_slow_scan(node);
                }
                self.run_job(node, host, job)?;
            }
            Step::WriteEnds { host } => {
                let Some(job) = process.writes[host].pop_front() else { return Ok(()) };
                if !process.writes[host].is_empty() {
                    self.plan_job(node, Step::WriteEnds { host });
                }
                self.trace.message(now, || format!("n{} has written to its store", node.0));
                self.run_job(node, host, job)?;
                self.spring_ambush(node, Moment::Checkpointed);
            }
        }
        Ok(())
    }

    fn turn(&mut self, node: NodeId) -> Checked {
        let clock = self.clock_of(node);
        self.show_inbox(node);
        for (to, bytes) in self.process(node).take_inputs(clock)? {
            self.send_heartbeat(node, to, bytes);
        }
        let mut output = Output::default();
        for host in 0..self.shape.hosts {
            // Where inputs pile up, as on a busy node.
            if !self.shape.turn_delay.is_zero() {
                self.process(node).load_cached(host);
            }
            if self.process(node).flush(host, clock.uptime, &mut output) {
                self.compare_agreed_states(node, host)?;
                output.blocked.drain(..).for_each(|peer| self.process(node).mesh.note_blocked(clock, peer));
                self.carry_out(node, host, &mut output)?;
            }
        }
        if self.process(node).begin_sync(clock.uptime)? {
            let slowness = self.troubles.ailments(node).find_map(|ailment| match ailment {
                Ailment::SlowLog(wait) => Some(wait),
                _ => None,
            });
            let wait = SHORTEST_DISK_WAIT + self.dice.up_to(slowness.unwrap_or(self.shape.sync_time));
            self.plan(node, wait, Step::SyncEnds);
            self.spring_ambush(node, Moment::Syncing);
        }
        let process = self.process(node);
        let next_wake = process.uptime.when(process.next_wake());
        self.wake(node, next_wake);
        Ok(())
    }

    fn carry_out(&mut self, node: NodeId, host: usize, output: &mut Output) -> Checked {
        let now = self.now();
        for (id, batch) in output.log.drain(..) {
            self.trace.absorb(now, &batch);
            self.trace
                .message(now, || format!("n{} logs {}", node.0, trellis_replica::describe_batch(&batch)));
            self.note_logged(node, &batch);
            self.note_logged_retirements(&batch);
            self.machine_mut(node).logged_bytes += batch.len() as u64;
            self.process(node).log.append(host, id.0, &batch);
        }
        if let Some(before) = output.release.take() {
            self.process(node).log.release(host, before.0);
        }
        for (to, lane, bytes) in output.frames.drain(..) {
            self.trace.absorb(now, &bytes);
            // The transport would drop it without a word.
            demand!(
                bytes.len() <= self.longest_frame,
                "a frame is too long to send",
                "{}",
                trellis_replica::describe_frame(&bytes)
            );
            let process = self.process(node);
            // A node that is no neighbour is simply dialled.
            let relays = process.mesh.route(to).or((!process.neighbours.contains(&to)).then_some(&[]));
            let hops = relays.map(|relays| relays.iter().copied().chain([to]).rev().collect());
            let arrow = if hops.is_some() { "->" } else { "has no route to" };
            self.trace.message(now, || {
                format!("n{} {arrow} n{} {}", node.0, to.0, trellis_replica::describe_frame(&bytes))
            });
            self.last_frame_at = now;
            self.send_frame(node, hops.unwrap_or_default(), lane, bytes);
        }
        for job in output.jobs.drain(..) {
            if job.kind() == JobKind::Bulk && self.scan_time(node).is_some() {
                self.process(node).scans.push((host, job));
                if self.process(node).scans.len() == 1 {
                    self.plan_slow_scan(node);
                }
                continue;
            }
            if let Some(longest) = self.scan_time(node).filter(|_| job.kind() == JobKind::Background) {
                let (wait, began) = (self.dice.up_to(longest), self.process(node).uptime.read(now));
                self.plan(node, wait, Step::ReadEnds { host, job, began });
                continue;
            }
            if job.kind() != JobKind::Write {
                let began = self.process(node).uptime.read(now);
                self.process(node).reads.extend((job.kind() == JobKind::Read).then_some(began));
                self.plan_job(node, Step::ReadEnds { host, job, began });
                continue;
            }
            let writes = &mut self.process(node).writes[host];
            writes.push_back(job);
            if writes.len() == 1 {
                self.plan_job(node, Step::WriteEnds { host });
            }
        }
        output.changed.clear();
        let mut awaited = output.answers.drain(..).filter(|it| it.0 != trellis_replica::Ticket::UNAWAITED);
        awaited.try_for_each(|(ticket, answer)| self.take_answer(ticket, answer))
    }

    fn scan_time(&self, node: NodeId) -> Option<Duration> {
        self.troubles.ailments(node).find_map(|ailment| match ailment {
            Ailment::SlowScans(wait) => Some(wait),
            _ => None,
        })
    }

    fn plan_slow_scan(&mut self, node: NodeId) {
        let longest = self.scan_time(node).unwrap_or(self.shape.job_time);
        let wait = longest - self.dice.up_to(longest / 4);
        self.plan(node, wait, Step::SlowScanEnds);
    }

    fn plan_job(&mut self, node: NodeId, step: Step) {
        let wait = self.job_time(node);
        self.plan(node, wait, step);
    }

    fn job_time(&mut self, node: NodeId) -> Duration {
        let slowness = self.troubles.ailments(node).find_map(|ailment| match ailment {
            Ailment::SlowStore(wait) => Some(wait),
            _ => None,
        });
        SHORTEST_DISK_WAIT + self.dice.up_to(slowness.unwrap_or(self.shape.job_time) / 2)
    }

    /// A read's result takes as long again to come back, so that it may be stale by then.
    fn run_job(&mut self, node: NodeId, host: usize, job: Job) -> Checked {
        let wait = if job.kind() == JobKind::Write { Duration::ZERO } else { self.job_time(node) };
        let tidies = job.kind() == JobKind::Write && self.dice.chance(0.3);
        let store = &self.process(node).store;
        let done = job.run(store).map_err(store_failed)?;
        if tidies && store.tidy().map_err(store_failed)?.is_some() {
            self.trace.counts.add("store: shards_rewritten", 1);
        }
        let written = self.machine(node).store_disk.lock().digest();
        self.trace.absorb(self.now(), &written.to_le_bytes());
        self.plan(node, wait, Step::Input(Input::Finished { host, done: done.into() }));
        Ok(())
    }

    fn show_inbox(&self, node: NodeId) {
        for input in self.machine(node).process().into_iter().flat_map(|process| &process.inbox) {
            if let Input::Frame(from, frame) = input {
                let describe = trellis_replica::describe_frame;
                self.trace.message(self.now(), || format!("n{} <- n{} {}", node.0, from.0, describe(frame)));
            }
        }
    }
}

fn holds_up(ailment: Ailment, step: &Step) -> bool {
    match step {
        Step::Turn | Step::Input(_) => false,
        Step::SyncEnds => matches!(ailment, Ailment::StalledLog | Ailment::StalledDisk),
        Step::ReadEnds { job, .. } if job.kind() == JobKind::Compute => ailment == Ailment::Overworked,
        Step::ReadEnds { .. } | Step::SlowScanEnds => ailment == Ailment::StalledDisk,
        Step::WriteEnds { .. } => matches!(ailment, Ailment::StalledDisk | Ailment::FullDisk),
    }
}
