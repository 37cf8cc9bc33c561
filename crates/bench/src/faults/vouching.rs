//! The operator who is on call during random faults.
//!
//! A disk that has been spoiled may meet two other restarts before it has rejoined. Its shards then wait until somebody
//! vouches for those others. No word is given at any other time, since it would hide a node that fails to rejoin.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use trellis_api::Member;
use trellis_demo::Node;

use super::Saboteur;
use super::saboteur::lock;
use crate::nodes;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Returns when the sender of `end` is dropped. `spoiled` names the node whose disk was spoiled last.
pub fn vouch_beside(saboteur: &Saboteur, spoiled: &Mutex<Option<String>>, end: Receiver<()>) {
    let http = &saboteur.scene.http;
    let status =
        |node: &Node| nodes::status(http, &Member { http: node.http.to_string(), ..Member::default() });
    let is_spoiled = |node: &Node| lock(spoiled).as_ref() == Some(&node.name);
    let regions = saboteur.scene.plan.scenario.region_names().count();
    let mut was_stopped = false;
    while end.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
        let all = saboteur.nodes_in_use();
        let is_forgetful = all.iter().any(|it| is_spoiled(it) && status(it).is_ok_and(|it| it.forgetful > 0));
        let regions_that_do_not_count = || {
            let nodes = all.iter().filter(|it| is_spoiled(it) || status(it).is_ok_and(|it| it.unsettled > 0));
            BTreeSet::from_iter(nodes.map(|it| &it.region)).len()
        };
        let is_stopped = is_forgetful && 2 * regions_that_do_not_count() >= regions;
        if std::mem::replace(&mut was_stopped, is_stopped) && is_stopped {
            for node in
                all.iter().filter(|it| status(it).is_ok_and(|it| it.awaiting_word > 0) && !is_spoiled(it))
            {
                eprintln!("--   {} is vouched for", node.name);
                // It may have been killed meanwhile, and then gets the next word.
                _ = http.post(&node.http.to_string(), "/v1/admin/vouch").send_empty();
            }
        }
    }
}
