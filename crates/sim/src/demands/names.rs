//! A listing names each list that is not empty, once, whichever replicas serve its pages.

use trellis_lattice::{Key, list};
use trellis_replica::{Action, Answer, NamesFrom, Refusal, View};

use super::{LOOK_EVERY, TIME_TO_RECOVER};
use crate::failure::{Checked, demand};
use crate::world::World;

pub(super) fn has_contents(view: &View) -> bool {
    let list = list::View::decode(&view.bytes).expect("a replica has written it");
    list.items().len() + list.claims().len() + list.fields().len() > 0
}

impl World {
    /// `views` are those of the clients' keys, at every replica.
    pub(super) fn demand_true_listings(&mut self, views: &[View]) -> Checked {
        let (prefix, deadline) = (Key::new(list::KIND, ""), self.now() + TIME_TO_RECOVER);
        for shard in self.map.shard_ids() {
            let lists = self.clients.keys.iter().zip(views).filter(|(key, _)| key.kind() == Some(list::KIND));
            let lists = lists.filter(|(key, view)| self.shard_of(key) == shard && has_contents(view));
            let mut expected: Vec<_> = lists.map(|(key, _)| key.clone()).collect();
            expected.sort();
            let (mut listed, mut from) = (Vec::new(), Some(prefix.clone()));
            while let Some(key) = from.clone() {
                let node = self.dice.one_of(self.map.tenants(shard)).node;
                let ticket = self.ask(node, &prefix, Action::Names(NamesFrom { shard, key }));
                match self.await_answer(ticket)? {
                    Answer::Names { keys, next, .. } => {
                        listed.extend(keys);
                        from = next;
                    }
                    // The scan may be the first to meet a hole.
                    other => {
                        let may_pass = other == Answer::Refused(Refusal::NotHere) && self.now() < deadline;
                        demand!(may_pass, "a healed cluster did not list its names", "{other:?}");
                        self.run_for(LOOK_EVERY)?;
                    }
                }
            }
            demand!(listed == expected, "a listing is wrong", "{listed:?}\n{expected:?}");
            self.trace.counts.add("demand: names listed", listed.len() as u64);
        }
        Ok(())
    }
}
