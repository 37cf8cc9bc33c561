//! The feed gives every receipt once, in order for each list, whichever replicas serve its pages and whatever befalls them.

use std::collections::BTreeMap;

use trellis_format::FORMAT_5;
use trellis_lattice::{Key, list, round_of_receipt};
use trellis_mesh::NodeId;
use trellis_replica::{Action, Answer, FeedCursor, FeedFrom, NamesFrom, Outcome, Seats, ShardId};

use super::{LOOK_EVERY, TIME_TO_RECOVER};
use crate::dice::ms;
use crate::failure::{Checked, demand};
use crate::world::World;

#[derive(Default)]
pub struct Reader {
    cursors: BTreeMap<ShardId, FeedCursor>,
    receipts: BTreeMap<Key, Vec<Outcome>>,
}

fn all_lists() -> Key {
    Key::new(list::KIND, "")
}

impl World {
    pub fn read_through_the_storm(&mut self, reader: &mut Reader) -> Checked {
        let (end, shards) = (self.now() + self.shape.storm, Vec::from_iter(self.map.shard_ids()));
        while self.now() < end {
            let shard = self.dice.one_of(&shards);
            self.read_feed(reader, shard)?;
            self.read_names(shard)?;
            let node = self.dice.one_of(self.map.tenants(shard)).node;
            if self.dice.chance(0.1) {
                self.renew_log(node)?;
            }
            let rest = self.dice.up_to(ms(400));
            self.run_for(rest)?;
        }
        Ok(())
    }

    fn read_feed(&mut self, reader: &mut Reader, shard: ShardId) -> Checked<bool> {
        let node = self.dice.one_of(self.map.tenants(shard)).node;
        self.read_feed_at(node, reader, shard)
    }

    /// Says whether the page was the last. The reader must then have every receipt that was answered before it asked.
    pub fn read_feed_at(&mut self, node: NodeId, reader: &mut Reader, shard: ShardId) -> Checked<bool> {
        let mut due = self.clients.last_receipts.clone();
        // Replicas of format 4 have no way to prove that they are current.
        let can_prove = self.machine(node).process().is_some_and(|it| it.map.format.written >= FORMAT_5);
        due.retain(|key, _| can_prove && self.shard_of(key) == shard);
        let after = *reader.cursors.entry(shard).or_insert(FeedCursor::at_oldest(self.unix_micros() / 1000));
        let ticket = self.ask(
            node,
            &all_lists(),
            Action::Feed(FeedFrom { shard, after, prefixes: vec![all_lists()] }.into()),
        );
        let Answer::Feed(page) = self.await_for_a_while(ticket)? else { return Ok(false) };
        reader.cursors.insert(shard, page.next);
        for (key, outcome) in page.receipts {
            let earlier = reader.receipts.entry(key.clone()).or_default();
            let is_next = earlier.last().is_none_or(|last| last.position < outcome.position);
            demand!(is_next, "the feed is out of order", "{key:?}: {outcome:?} after {:?}", earlier.last());
            earlier.push(Outcome { unheard: Seats::NONE, ..outcome });
        }
        for (key, position) in due.into_iter().filter(|_| !page.has_more) {
            let last = reader.receipts.get(&key).and_then(|it| it.last()).map(|it| it.position);
            demand!(last >= Some(position), "the feed ends too soon", "{key:?}: {last:?} of {position}");
        }
        Ok(!page.has_more)
    }

    /// A replica that lists its shard must name a list that it shows with one content both before and after.
    fn read_names(&mut self, shard: ShardId) -> Checked {
        let (node, key) = (
            self.dice.one_of(self.map.tenants(shard)).node,
            self.dice.one_of(&Vec::from_iter(0..self.shape.lists)),
        );
        let key = self.clients.keys[key].clone();
        let actions = [Action::Read, Action::Names(NamesFrom { shard, key: key.clone() }), Action::Read];
        let (mut answers, life) = (Vec::new(), self.machine(node).life);
        for action in actions.into_iter().filter(|_| self.shard_of(&key) == shard).collect::<Vec<_>>() {
            let ticket = self.ask(node, &key, action);
            answers.push(self.await_for_a_while(ticket)?);
        }
        if let [before @ Answer::Shown { view, .. }, Answer::Names { keys, .. }, after] = &answers[..]
            && before == after
            && life == self.machine(node).life
        {
            let is_named = keys.contains(&key);
            demand!(
                is_named == super::names::has_contents(view),
                "a listing is wrong",
                "{keys:?}\n{before:?}"
            );
            self.trace.counts.add("demand: names listed in a storm", 1);
        }
        Ok(())
    }

    /// Both for the reader of the storm, and for one that begins now.
    pub fn demand_a_whole_feed(&mut self, mut reader: Reader) -> Checked {
        let mut newcomer = Reader::default();
        for shard in self.map.shard_ids() {
            let stored = self.stored(self.map.tenants(shard)[0].node, shard)?.outcomes;
            let mut due: Vec<_> = stored
                .iter()
                .filter(|((key, _), it)| round_of_receipt(key, &it.bytes).is_some())
                .map(|((key, _), it)| (key, it))
                .collect();
            due.sort_by_key(|(key, it)| (*key, it.position));
            for reader in [&mut reader, &mut newcomer] {
                let deadline = self.now() + TIME_TO_RECOVER;
                while !self.read_feed(reader, shard)? {
                    demand!(
                        self.now() < deadline,
                        "a healed cluster did not give its feed",
                        "{}",
                        self.describe_nodes()
                    );
                    self.run_for(LOOK_EVERY / 10)?;
                }
                let of_shard = reader.receipts.iter().filter(|(key, _)| self.shard_of(key) == shard);
                let given: Vec<_> =
                    of_shard.flat_map(|(key, all)| all.iter().map(move |it| (key, it))).collect();
                let is_same = |(given, due): (&(&Key, &Outcome), &(&Key, &Outcome))| {
                    let since_erased =
                        Outcome { bytes: list::Outcome::redacted(&given.1.bytes).into(), ..given.1.clone() };
                    given.0 == due.0 && (given.1 == due.1 || since_erased == *due.1)
                };
                let is_whole = given.len() == due.len() && given.iter().zip(&due).all(is_same);
                demand!(is_whole, "the feed is not the receipts", "{given:?}\n{due:?}");
            }
            self.trace.counts.add("demand: receipts fed", due.len() as u64);
        }
        Ok(())
    }
}
