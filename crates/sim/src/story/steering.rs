//! The lines of a story that steer a race by its messages, and not by the clock.
//!
//! ```text
//! drop Raft Confirmed to north
//! hold Report from north to east
//! ann@east claim milk
//! await Report from north to east
//! ann -> waiting
//! deliver Report
//! ann -> won 1
//! ```
//!
//! `MESSAGES` is `NAME… [from NODE…] [to NODE…] [of SHARD]`. A name is a variant of the replica's `Message`, such as `Offer`,
//! or `Any`. `Raft` has the kinds `Raft.Append`, `Raft.AppendResponse`, `Raft.RequestVote` and so on.
//!
//! | Line | Meaning |
//! |---|---|
//! | `hold MESSAGES` | from now on they wait at their receiver |
//! | `drop MESSAGES`, `pass MESSAGES` | from now on they are lost, or arrive; so do those that are held |
//! | `deliver [first\|last\|copies] MESSAGES` | awaits them, and hands over those held, or one, or copies; later ones are still held |
//! | `await MESSAGES` | lets time pass until one of each name, on each link named, is held or has newly come |
//! | `forge OLD as NEW in MESSAGES` | in those held, replaces a word with another as long: their sender lies |
//! | `expect no MESSAGES` | none is held |
//! | `await NODE leads\|rejoined\|settled\|stalled\|behind\|lacking\|damaged\|lost\|vouchable [of SHARD]`, `expect NODE [not] leads\|…` | lets time pass until so; demands it now |
//! | `campaign NODE`, `elect NODE` | it stands for election now, whoever leads; and time passes until it has won |
//!
//! Of two rules for one message the later counts. `heal` passes everything.

use std::time::Duration;

use trellis_mesh::NodeId;
use trellis_replica::ShardId;

use super::{Teller, nonsense, number};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::intercept::{Fate, Pattern, Which};
use crate::world::{Input, Step, World};

/// How long a story waits for something that it says will happen.
const TIMEOUT: Duration = ms(20_000);

impl Teller {
    /// None if the line is not one of these.
    pub(super) fn steer(&mut self, words: &[&str]) -> Option<Checked> {
        let is_name = |word: &str| word.starts_with(char::is_uppercase);
        Some(match *words {
            ["hold", ..] => self.rule(&words[1..], Fate::Hold),
            ["pass", ..] => self.rule(&words[1..], Fate::Pass),
            ["drop", name, ..] if is_name(name) => self.rule(&words[1..], Fate::Drop),
            ["deliver", "first", ..] => self.deliver(&words[2..], Which::First),
            ["deliver", "last", ..] => self.deliver(&words[2..], Which::Last),
            ["deliver", "copies", ..] => self.deliver(&words[2..], Which::Copies),
            ["deliver", ..] => self.deliver(&words[1..], Which::All),
            ["await", name, ..] if is_name(name) => self.await_messages(&words[1..]),
            ["await", node, state] => self.await_state(node, state, true, TIMEOUT),
            ["await", node, state, "of", shard] => number(shard)
                .and_then(|shard| self.await_shard_state(ShardId(shard), node, state, true, TIMEOUT)),
            ["forge", old, "as", new, "in", ..] if old.len() == new.len() => {
                let pattern = self.pattern(&words[5..]);
                pattern.map(|it| self.world.interceptor.forge(&it, old.as_bytes(), new.as_bytes()))
            }
            ["expect", "no", ..] => self.expect_none(&words[2..]),
            ["expect", node, state] => self.await_state(node, state, true, Duration::ZERO),
            ["expect", node, "not", state] => self.await_state(node, state, false, Duration::ZERO),
            ["campaign", node] => self.campaign(node),
            ["elect", node] => self.elect(node),
            _ => return None,
        })
    }

    pub(super) fn pass_everything(&mut self) -> Checked {
        if self.world.interceptor.is_idle() { Ok(()) } else { self.rule(&["Any"], Fate::Pass) }
    }

    /// It stands once. A story in which others might stand too must drop their `Raft.RequestPreVote`.
    fn elect(&mut self, name: &str) -> Checked {
        self.campaign(name)?;
        self.await_state(name, "leads", true, ms(1000))
    }

    fn campaign(&mut self, name: &str) -> Checked {
        self.world.plan(self.node(name)?, Duration::ZERO, Step::Input(Input::Campaign));
        self.world.run_for(ms(1))
    }

    fn rule(&mut self, words: &[&str], fate: Fate) -> Checked {
        let pattern = self.pattern(words)?;
        self.world.interceptor.rule(pattern.clone(), fate);
        match fate {
            Fate::Hold => {}
            Fate::Drop => drop(self.world.interceptor.take(&pattern, Which::All)),
            Fate::Pass => self.hand_over(&pattern, Which::All)?,
        }
        Ok(())
    }

    fn deliver(&mut self, words: &[&str], which: Which) -> Checked {
        let pattern = self.pattern(words)?;
        let each = pattern.each();
        let all_held = |world: &World| each.iter().all(|one| world.interceptor.holds(one));
        let came = self.world.run_until(ms(1), TIMEOUT, all_held)?;
        demand!(came, "the story went otherwise", "there was no {} to deliver", words.join(" "));
        self.hand_over(&pattern, which)
    }

    /// The receivers have acted on them by the time that this returns.
    fn hand_over(&mut self, pattern: &Pattern, which: Which) -> Checked {
        let held = self.world.interceptor.take(pattern, which);
        let wait = if held.is_empty() { Duration::ZERO } else { ms(1) };
        for (envelope, frame) in held {
            self.world.plan(envelope.to, Duration::ZERO, Step::Input(Input::Frame(envelope.from, frame)));
        }
        self.world.run_for(wait)
    }

    fn await_messages(&mut self, words: &[&str]) -> Checked {
        self.world.interceptor.observe();
        let so_far = |one: Pattern| (self.world.interceptor.arrivals(&one), one);
        let each: Vec<_> = self.pattern(words)?.each().into_iter().map(so_far).collect();
        let all_came = |World { interceptor, .. }: &World| {
            each.iter().all(|(before, one)| interceptor.holds(one) || interceptor.arrivals(one) > *before)
        };
        let came = self.world.run_until(ms(1), TIMEOUT, all_came)?;
        demand!(came, "the story went otherwise", "no {} came", words.join(" "));
        self.world.run_for(ms(1))
    }

    fn expect_none(&mut self, words: &[&str]) -> Checked {
        let is_held = self.world.interceptor.holds(&self.pattern(words)?);
        demand!(!is_held, "the story went otherwise", "there was a {}", words.join(" "));
        Ok(())
    }

    fn await_state(&mut self, name: &str, state: &str, wanted: bool, timeout: Duration) -> Checked {
        self.await_shard_state(ShardId(0), name, state, wanted, timeout)
    }

    fn await_shard_state(
        &mut self,
        shard: ShardId,
        name: &str,
        state: &str,
        wanted: bool,
        timeout: Duration,
    ) -> Checked {
        let is_so: fn(&trellis_replica::ShardStatus) -> bool = match state {
            "leads" => |status| status.seat.is_some() && status.leader == status.seat,
            "rejoined" => |status| status.rejoined,
            "damaged" => |status| status.damage.holes > 0,
            "lost" => |status| status.damage.is_lost,
            "lacking" => |status| status.edits_behind > 0,
            "settled" => |status| status.settled,
            "stalled" => |status| status.stalled,
            "vouchable" => |status| status.awaits_word && !status.has_forgotten,
            "behind" => |status| status.catching_up,
            _ => return Err(nonsense(state)),
        };
        let node = self.node(name)?;
        let is_met = |world: &World| world.shard_status(node, shard).as_ref().is_some_and(is_so) == wanted;
        let met = self.world.run_until(ms(1), timeout, is_met)?;
        demand!(
            met,
            "the story went otherwise",
            "{name} {state}: {}\n{}",
            !wanted,
            self.world.describe_nodes()
        );
        Ok(())
    }

    fn pattern(&self, words: &[&str]) -> Checked<Pattern> {
        let (words, shard) = match words {
            [words @ .., "of", shard] => (words, Some(ShardId(number(shard)?))),
            _ => (words, None),
        };
        let before =
            |word: &str, words: &[&str]| words.iter().position(|it| *it == word).unwrap_or(words.len());
        let (words, to) = words.split_at(before("to", words));
        let (names, from) = words.split_at(before("from", words));
        let nodes = |clause: &[&str]| -> Checked<Vec<NodeId>> {
            clause.iter().skip(1).map(|name| self.node(name)).collect()
        };
        // A misspelt name would match nothing, and the story would pass without its race.
        let is_known = |name: &&str| *name == "Any" || trellis_replica::is_message_name(name);
        if names.is_empty() || !names.iter().all(is_known) {
            return Err(nonsense(&names.join(" ")));
        }
        let names = names.iter().filter(|name| **name != "Any").map(|name| name.to_string()).collect();
        Ok(Pattern { names, from: nodes(from)?, to: nodes(to)?, shard })
    }
}
