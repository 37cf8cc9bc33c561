//! `trellis status --verify`: compares the replicas of every list, while they serve.
//!
//! Replicas that take edits are seldom equal at one moment, so a difference alone proves nothing. Two things
//! do: replicas that have the same edits or turns and show different contents; and a replica that still lacks,
//! seconds later, what another had at the first look. Contents include the outcomes that a retry would be
//! answered from. A replica that knows itself damaged is not compared, which fails the check. Looking repairs nothing.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use trellis_client::api::Member;
use trellis_lattice::{Key, counter, list};
use trellis_node::{DigestQuery, DigestScope, Digests};
use trellis_replica::{Digest, Frontier, ShardId};

use crate::admin::{Admin, AskError, in_parallel};

const SHARDS_AT_ONCE: usize = 8;
const NODES_AT_ONCE: usize = 64;
const LOOK_AGAIN_AFTER: [Duration; 4] =
    [Duration::from_millis(500), Duration::from_secs(1), Duration::from_secs(3), Duration::from_secs(6)];
/// Outcomes are kept for an hour, and the rest is for the time that this takes and for clocks that differ.
const OUTCOMES_COMPARED: Duration = Duration::from_secs(50 * 60);
/// Only if a replica has dropped outcomes from the future, under clocks that were ahead. Otherwise all later ones are compared.
const OUTCOMES_COMPARED_AHEAD: Duration = Duration::from_secs(60);

#[derive(Default, Serialize)]
pub struct Verdict {
    objects: usize,
    differences: Vec<Difference>,
    /// For each node, in how many shards it could not be compared, and why not.
    not_compared: BTreeMap<String, (usize, String)>,
    /// The shards that no replica has in full, so that their replicas may agree only in lacking everything.
    unfilled_shards: Vec<ShardId>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Difference {
    shard: ShardId,
    kind: &'static str,
    name: String,
    /// These have the same edits or turns as another replica, and other contents.
    contradicting: Vec<String>,
    /// These lack what another replica has had for some time.
    behind: Vec<String>,
}

/// One shard, as far as it has been examined.
struct Inquiry<'a> {
    shard: ShardId,
    replicas: Vec<&'a Member>,
    oldest_id_millis: u64,
    end_id_millis: Option<u64>,
    /// The nodes that have not answered in some shard, and why. Waiting for them in every other would take hours.
    silent: &'a Mutex<BTreeMap<String, String>>,
    /// The objects still in doubt: all that any replica had at the first look, and how things stood at the last.
    doubts: BTreeMap<Key, (Frontier, Difference)>,
    verdict: Verdict,
}

pub fn verify(admin: &Admin) -> Verdict {
    verify_with(admin, &LOOK_AGAIN_AFTER)
}

/// The replicas that differ from the others. It hardly waits, so it also names those that are only slow.
pub fn doubtful_replicas(admin: &Admin) -> BTreeSet<(ShardId, String)> {
    let differences = verify_with(admin, &LOOK_AGAIN_AFTER[..1]).differences.into_iter();
    differences
        .flat_map(|it| it.contradicting.into_iter().chain(it.behind).map(move |node| (it.shard, node)))
        .collect()
}

fn verify_with(admin: &Admin, pauses: &[Duration]) -> Verdict {
    // Otherwise one node could be compared with itself, under two names.
    let look = |member: &Member| match admin.status(member) {
        Err(error @ (AskError::AnotherNode(_) | AskError::AnotherCluster)) => {
            Some((member.name.clone(), error.to_string()))
        }
        _ => None,
    };
    let absent = in_parallel(admin.map.members.iter().collect(), NODES_AT_ONCE, look);
    let silent = &Mutex::new(absent.into_iter().flatten().collect());
    let shards: Vec<_> = (0..).map(ShardId).zip(&admin.map.shards).collect();
    let mut inquiries = in_parallel(shards, SHARDS_AT_ONCE, |(shard, placement)| {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let look = |end: Option<Duration>| {
            let mut inquiry = Inquiry {
                shard,
                replicas: placement
                    .replicas
                    .iter()
                    .filter_map(|&at| admin.map.members.get(at as usize))
                    .collect(),
                oldest_id_millis: now.saturating_sub(OUTCOMES_COMPARED).as_millis() as u64,
                end_id_millis: end.map(|end| end.as_millis() as u64),
                silent,
                doubts: BTreeMap::new(),
                verdict: Verdict::default(),
            };
            inquiry.look(admin);
            inquiry
        };
        let inquiry = look(None);
        let has_dropped =
            inquiry.verdict.not_compared.values().any(|(_, why)| why.contains(DigestQuery::HAS_DROPPED));
        if has_dropped { look(Some(now + OUTCOMES_COMPARED_AHEAD)) } else { inquiry }
    });
    for &pause in pauses {
        if inquiries.iter().any(|inquiry| !inquiry.doubts.is_empty()) {
            std::thread::sleep(pause);
            inquiries = in_parallel(inquiries, SHARDS_AT_ONCE, |mut inquiry| {
                inquiry.look_again(admin);
                inquiry
            });
        }
    }
    let mut all = Verdict::default();
    for Inquiry { verdict, doubts, .. } in inquiries {
        all.objects += verdict.objects;
        all.unfilled_shards.extend(verdict.unfilled_shards);
        all.differences.extend(verdict.differences.into_iter().chain(doubts.into_values().map(|(_, it)| it)));
        for (node, (shards, why)) in verdict.not_compared {
            all.not_compared.entry(node).or_insert((0, why)).0 += shards;
        }
    }
    all
}

impl<'a> Inquiry<'a> {
    /// Asks all replicas at the same moment. One that fails is not asked again.
    fn ask(&mut self, admin: &Admin, scope: DigestScope) -> Vec<Digests> {
        let (query, replicas) = (
            DigestQuery {
                shard: self.shard,
                scope,
                oldest_id_millis: self.oldest_id_millis,
                end_id_millis: self.end_id_millis,
            },
            std::mem::take(&mut self.replicas),
        );
        let silent = || self.silent.lock().expect("nothing panics while holding it");
        let ask = |member: &'a Member| {
            let known = silent().get(&member.name).cloned();
            let answer = known.map_or_else(
                || admin.post(member, "/v1/admin/digests", &query),
                |why| Err(AskError::Silent(why)),
            );
            if let Err(AskError::Silent(why)) = &answer {
                silent().insert(member.name.clone(), why.clone());
            }
            (member, answer)
        };
        let mut answers = Vec::new();
        for (member, answer) in in_parallel(replicas, usize::MAX, ask) {
            match answer {
                Ok(digests) => {
                    self.replicas.push(member);
                    answers.push(digests);
                }
                Err(error) => {
                    _ = self.verdict.not_compared.insert(member.name.clone(), (1, error.to_string()))
                }
            }
        }
        answers
    }

    fn look(&mut self, admin: &Admin) {
        let sums = self.ask(admin, DigestScope::Sums);
        self.verdict.objects = sums.iter().map(|digests| digests.count).max().unwrap_or(0);
        if !sums.is_empty() && sums.iter().all(|digests| digests.is_refilling) {
            self.verdict.unfilled_shards.push(self.shard);
        }
        let buckets = sums.iter().flat_map(|digests| &digests.sums);
        let uneven =
            buckets.filter(|(bucket, sum)| sums.iter().any(|other| other.sums.get(bucket) != Some(sum)));
        let uneven: BTreeSet<u64> = uneven.map(|(bucket, _)| *bucket).collect();
        if !uneven.is_empty() {
            let answers = self.ask(admin, DigestScope::Buckets(uneven));
            let mut goals = BTreeMap::<Key, Frontier>::new();
            for (key, digest) in answers.iter().flat_map(|digests| &digests.objects) {
                raise(goals.entry(key.clone()).or_default(), &digest.frontier);
            }
            self.judge(goals, &answers);
        }
    }

    fn look_again(&mut self, admin: &Admin) {
        if !self.doubts.is_empty() {
            let answers = self.ask(admin, DigestScope::Keys(self.doubts.keys().cloned().collect()));
            let goals = std::mem::take(&mut self.doubts).into_iter().map(|(key, (goal, _))| (key, goal));
            self.judge(goals.collect(), &answers);
        }
    }

    fn judge(&mut self, goals: BTreeMap<Key, Frontier>, answers: &[Digests]) {
        for (key, goal) in goals {
            let found =
                self.replicas.iter().zip(answers).map(|(member, it)| (&*member.name, it.objects.get(&key)));
            let difference = compare(self.shard, &key, &goal, &found.collect::<Vec<_>>());
            if !difference.contradicting.is_empty() {
                self.verdict.differences.push(difference);
            } else if !difference.behind.is_empty() {
                self.doubts.insert(key, (goal, difference));
            }
        }
    }
}

/// Frontiers from either side of a retirement name different origins, so no replica would ever cover their join.
fn raise(goal: &mut Frontier, to: &Frontier) {
    match to.seen.retirements().cmp(&goal.seen.retirements()) {
        Ordering::Less => {}
        Ordering::Equal => goal.join(to),
        Ordering::Greater => goal.clone_from(to),
    }
}

fn has_reached(frontier: &Frontier, goal: &Frontier) -> bool {
    frontier.covers(goal) || frontier.seen.retirements() > goal.seen.retirements()
}

fn compare(shard: ShardId, key: &Key, goal: &Frontier, found: &[(&str, Option<&Digest>)]) -> Difference {
    let nodes = |test: &dyn Fn(Option<&Digest>) -> bool| {
        found.iter().filter(|(_, digest)| test(*digest)).map(|(node, _)| (*node).to_owned()).collect()
    };
    let contradicted =
        |digest: &Digest| found.iter().flat_map(|it| it.1).filter(|it| it.contradicts(digest)).count();
    // Where one replica is at odds with all the others, only that one is named.
    let most = found.iter().flat_map(|it| it.1).map(contradicted).max().unwrap_or(0);
    Difference {
        shard,
        kind: match key.kind() {
            Some(list::KIND) => "list",
            Some(counter::KIND) => "counter",
            _ => "register",
        },
        name: key.name().to_owned(),
        contradicting: nodes(&|digest| most > 0 && digest.map(contradicted) == Some(most)),
        behind: nodes(&|digest| digest.is_none_or(|digest| !has_reached(&digest.frontier, goal))),
    }
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.differences.is_empty() && self.not_compared.is_empty() && self.unfilled_shards.is_empty()
    }

    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        for Difference { kind, name, contradicting, behind, .. } in &self.differences {
            if contradicting.is_empty() {
                writeln!(out, "{kind} {name:?} is behind at {}", behind.join(", "))?;
            } else {
                writeln!(
                    out,
                    "{kind} {name:?} has the same edits but other contents or outcomes at {}",
                    contradicting.join(", ")
                )?;
            }
        }
        for (node, (shards, why)) in &self.not_compared {
            writeln!(out, "{node} was not compared in {shards} shards: {why}")?;
        }
        if !self.unfilled_shards.is_empty() {
            writeln!(
                out,
                "In {} shards every replica began with an empty disk, and none has been filled.",
                self.unfilled_shards.len()
            )?;
        }
        writeln!(out, "Compared the replicas of {} objects: {} differ.", self.objects, self.differences.len())
    }
}

#[test]
fn other_contents_are_a_contradiction_only_at_the_same_point() {
    let digest = |turn, contents| Digest {
        frontier: Frontier { turn, ..Frontier::default() },
        agreed: contents,
        merged: contents,
        outcomes: 0,
    };
    let (usual, odd, later) = (digest(1, 10), digest(1, 11), digest(2, 12));
    let found =
        [("a", Some(&usual)), ("b", Some(&usual)), ("c", Some(&odd)), ("d", Some(&later)), ("e", None)];
    let difference = compare(ShardId(0), &Key::new(list::KIND, "home"), &usual.frontier, &found);
    assert_eq!((difference.contradicting, difference.behind), (vec!["c".to_owned()], vec!["e".to_owned()]));
}
