//! From a data folder to a place in a cluster, before the log is opened or a frame is sent.
//!
//! A folder with a history only makes sure that it is where it belongs, and that no copy of it is running; if nobody
//! answers, it starts. One without a history waits until it meets its cluster, or until an operator founds one.
//! The decisions are `trellis_map`'s. This asks the questions, and saves the result.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use futures_util::StreamExt;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::timeout;
use trellis_format::Formats;
use trellis_map::{
    BackupId, Change, ClusterId, DiskId, Entry, Folder, History, Intent, Introduction, Member, Obstacle,
    Place, Refusal, Role, Strangers, Unfit, Way, prevailing_cluster,
};
use trellis_mesh::NodeId;
use trellis_storage::{DataFolder, FolderError};

use super::disk;
use super::reception::{Answer, Contact, NoAnswer, Plea, Reception, who_answered};
use crate::Config;
use crate::map::ClusterMap;

/// Enough for a dial, TLS and an answer across the world. A start behind a cut takes this long.
pub const ASK_PATIENCE: Duration = Duration::from_secs(1);
/// For those who can do nothing without an answer.
pub const SURVEY_PATIENCE: Duration = Duration::from_secs(3);
const JOIN_PATIENCE: Duration = Duration::from_secs(120);
/// A steward keeps a wish for two seconds, and may take five to write the map.
const PLEA_LIFE: Duration = Duration::from_secs(8);
const BETWEEN_ROUNDS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
const MAX_CONTACTS: usize = 8;
/// Between two rounds of questions, for each member of the cluster, up to 300.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(40);

const AWAITING_INIT: &str =
    "this node has yet to meet its cluster; if that is a new one, found it with `trellis init`";
const AWAITING_FOUNDERS: &str =
    "this node is restored, and waits for the other founders; `trellis init` tells what is lacking";

const AWAITING_MAP: &str = "the cluster's map has yet to name this node, which takes a majority of the regions \
                            without it; if this lasts, `trellis status` tells what they lack";

const AWAITING_ADDRESSES: &str = "the cluster is moving to new addresses, and this node's own folder may be on its way; \
                                  if this machine was left behind, stop it, and if not, see `trellis status`";

const AWAITING_NAME: &str = "this folder has moved, and its old machine runs under its name on an empty one; it is taking \
                             the name back. If this lasts, stop the old machine, and do not run `trellis accept-loss`";

const AWAITING_ROOM: &str = "this node's disk is full; it goes on as soon as there is room";

fn awaiting_twin(name: &str) -> String {
    format!(
        "another process runs as {name}; ask that one. Once it has rejoined, this one hands over its edits. If it \
         cannot rejoin and this folder is the one to keep, stop that one and start this one again"
    )
}

fn awaiting_old_founder(restored: &str, old: &str) -> String {
    format!(
        "{restored} was restored, but {old} is still part of a cluster. To restore, stop {old} and move its folder \
         aside; to go on with its cluster, stop {restored}"
    )
}

fn awaiting_founder(Member { name, .. }: &Member) -> String {
    format!(
        "few founders answer as part of a cluster, and {name} may have been restored from a backup. Start {name}; or, to \
         enter that cluster without it, give this node `region`, and `join` with the address of a running member"
    )
}

fn awaiting_configured(Member { name, http, .. }: &Member) -> String {
    format!(
        "{name} takes this node for a member, but no node that this one's config names is of its cluster. In a restore, \
         stop {name}; to enter its cluster, start one of those, or give this node `region` and `join` {http}"
    )
}

pub struct Arrival<'a> {
    pub reception: &'a Reception,
    pub data: &'a DataFolder,
    pub intent: Intent,
    /// Why it is still waiting, once it has had to.
    pub obstacle: watch::Sender<Option<String>>,
    /// When this empty folder last asked for a number.
    pub pleaded_at: Cell<Option<Instant>>,
}

/// One round's outcome.
enum Step {
    Arrive(Box<Place>),
    Wait(String),
}

/// What a folder with no history has heard in one round.
#[derive(Default)]
struct Canvass {
    /// How many of the configured contacts were asked.
    asked: usize,
    /// The members of any cluster whose word counts, and what each answered.
    met: Vec<Contact>,
    answers: Vec<Answer>,
    /// The name of a founder that waits on a restored folder.
    restored: Option<String>,
    obstacle: Option<String>,
}

impl Arrival<'_> {
    pub async fn run(&self, folder: Folder) -> Result<Place> {
        self.reception.set_time_since_entry(disk::time_since_entry(self.data));
        let (mut place, outranked) = match folder.history {
            History::Member(place) => self.resume(*place).await?,
            _ => {
                let place = self.acquire_history(&folder).await?;
                self.once_there_is_room(|| disk::note_entry(self.data)).await?;
                self.reception.set_time_since_entry(Some(Duration::ZERO));
                (place, None)
            }
        };
        // First, or a crash would leave the name with a number that no folder has.
        self.once_there_is_room(|| self.take(folder.disk, &mut place)).await?;
        if !self.data.has_data() {
            self.once_there_is_room(|| disk::create_store(self.data)).await?;
        }
        if let Some(node) = outranked {
            let known = place.clone();
            self.supplant(node, &mut place).await;
            check_format(&place.map)?;
            self.drop_what_was_given_up(&known, &place.map)?;
            self.take(folder.disk, &mut place)?;
        }
        Ok(place)
    }

    /// For a write without which the node cannot start. To its peers, the wait is no different from a slow disk.
    async fn once_there_is_room(&self, mut write: impl FnMut() -> Result<(), FolderError>) -> Result<()> {
        loop {
            match write() {
                Err(error) if disk::is_lack_of_room(&error) => self.wait_because(AWAITING_ROOM.into()),
                result => return Ok(result?),
            }
            tokio::time::sleep(BETWEEN_ROUNDS.1).await;
        }
    }

    fn take(&self, disk: DiskId, place: &mut Place) -> Result<(), FolderError> {
        let record = Folder::encode_member(disk, place.node, place.is_founding, &place.map.encode());
        // Writing it also mends a damaged copy. A full disk must not stop a node whose folder already has its number,
        // but it goes only by a map that is saved: see `gossip::adopt`.
        if let Err(error) = disk::save(self.data, &record) {
            match disk::load(self.data).map(|saved| saved.history) {
                Ok(History::Member(saved)) if saved.node == place.node => *place = *saved,
                _ => return Err(error),
            }
        }
        disk::note_address(self.data, &self.intent.me.peer);
        self.reception.set_map(place.map.encode().into());
        self.reception.set_founding(place.is_founding);
        self.reception.set_role(place.map.role_of(place.node));
        Ok(())
    }

    fn unfit(&self, unfit: Unfit) -> anyhow::Error {
        anyhow!("the data folder {} {unfit}", self.data.path().display())
    }

    fn wait_because(&self, obstacle: String) {
        if self.obstacle.borrow().as_ref() != Some(&obstacle) {
            tracing::info!("waiting: {obstacle}");
            self.obstacle.send_replace(Some(obstacle));
        }
    }

    /// Also gives the number of a twin whose name this folder is to take back.
    async fn resume(&self, mut place: Place) -> Result<(Place, Option<NodeId>)> {
        if place.map.regions.len() == 1 {
            // Nobody else has a say in it.
            let mut moved = place.map.draft();
            if moved.apply(&Change::Readdress { node: place.node, at: self.intent.me.clone() }) == Ok(true) {
                place.map = moved;
            }
            return Ok((place, None));
        }
        self.reception.set_map(place.map.encode().into());
        let (own, configured) = (place.map.charter.id, configured_contacts(self.reception.config()));
        let contacts = with_neighbours(&configured, &place.map, place.node);
        // Folders that missed a loss together may be nearer to each other than to any node that knows of it.
        let seeks_loss = crate::serve::has_started_after_a_loss();
        let patience = if seeks_loss { SURVEY_PATIENCE } else { ASK_PATIENCE };
        let (mut asked, mut answers) = (self.reception.ask_all(&contacts, patience), Vec::new());
        let (mut votes, mut is_suspicious) = (Vec::new(), false);
        let poll = async {
            while let Some((at, answer)) = asked.next().await {
                is_suspicious |= who_answered(&answer).is_some_and(|it| Strangers::is_suspicious(own, it));
                let Ok(answer) = answer else { continue };
                votes.extend((at < configured.len()).then(|| answer.from.clone()));
                let has_loss = |map: ClusterMap| map.charter.id == own && map.last_loss > place.map.last_loss;
                let has_found_loss = seeks_loss && answer.map().is_some_and(has_loss);
                answers.push(answer);
                // A dead machine must not hold up every start.
                let agreeing = votes.iter().filter(|it| it.cluster() == Some(own)).count();
                if has_found_loss || !seeks_loss && 2 * agreeing >= configured.len().max(1) {
                    break;
                }
            }
        };
        let (mut twin, ()) = tokio::join!(find_twin(self.reception, &place.map, place.node), poll);
        if let Some(theirs) = rival_cluster(&self.intent, &place.map, &votes) {
            return Err(self.unfit(Unfit::OtherCluster { found: own, theirs }));
        }
        if is_suspicious
            && let Some(theirs) =
                find_successor(self.reception, &place.map, place.node, &mut Strangers::default()).await
        {
            return Err(self.unfit(Unfit::Displaced { found: own, theirs }));
        }
        if let Some(map) = latest_map(&answers, own).filter(|map| map.succeeds(&place.map)) {
            check_format(&map)?;
            self.drop_what_was_given_up(&place, &map)?;
            if map.member(place.node) != place.map.member(place.node) {
                twin = find_twin(self.reception, &map, place.node).await;
            }
            place.map = map;
        }
        if twin.is_none()
            && !crate::serve::has_started_as_a_copy()
            && self.twin_left_behind(&place.map, place.node).await.is_none()
        {
            return Ok((place, None));
        }
        let (me, node) = (self.reception.introduction(), place.node);
        let outranks =
            twin.as_ref().is_some_and(|it| it.from.is_outranked_by(it.since_entry, &me, &place.map));
        let retired = self.retire(place.clone(), twin, outranks).await;
        check_format(&retired.map)?;
        self.drop_what_was_given_up(&place, &retired.map)?;
        let outranked = (outranks && retired.node != node).then_some(node);
        Ok((retired, outranked))
    }

    /// Must come before `map` is saved. Sets aside the folder's copies of the shards that were given up without it, so that
    /// its other shards can return with their edits. A folder with no other shard is refused, and left as it is.
    fn drop_what_was_given_up(&self, known: &Place, map: &ClusterMap) -> Result<()> {
        if map.disowns(known.node, &known.map) {
            return Err(self.unfit(Unfit::GivenUp));
        }
        let void = map.void_for(&known.map, disk::notices(self.data, map).in_view_through);
        if void.is_empty() {
            return Ok(());
        }
        let is_own = |shard: &_| known.map.parties(*shard).any(|it| it == known.node);
        let own = Vec::from_iter(known.map.shard_ids().filter(is_own));
        let own_void = own.iter().filter(|shard| void.binary_search(shard).is_ok()).count();
        if own_void > 0 && own_void == own.len() {
            return Err(self.unfit(Unfit::GivenUp));
        }
        // It may also hold shards in which its map no longer names it.
        let numbers = Vec::from_iter(void.iter().map(|shard| shard.0));
        if own_void > 0 || self.data.stores_any_of(&numbers)? {
            let kept = self.data.keep_copy_of(&numbers).context(
                "cannot set aside the shards that `trellis accept-loss` gave up, which may have edits that no other \
                 folder has; make room, or move the folder aside and give this node an empty one",
            )?;
            tracing::warn!(
                kept = %kept.display(),
                "setting aside the shards that `trellis accept-loss` gave up in this node's absence"
            );
        }
        disk::discard(self.data, &void)
    }

    /// A node may be copied when it has just moved, and then neither it nor the copy is at the map's address. A copy
    /// that is there must not ask: the other would step aside for it, and it for the other.
    async fn twin_left_behind(&self, map: &ClusterMap, node: NodeId) -> Option<Answer> {
        let (here, listed) = (&self.intent.me.peer, map.member(node).map(|member| &member.peer));
        let is_worth_asking = |last: &String| last != here && listed != Some(last) && listed != Some(here);
        twin_at(self.reception, disk::last_address(self.data).filter(is_worth_asking)?, map, node).await
    }

    /// For a twin that does not answer at the map's address. This machine's name may resolve to itself, so that only
    /// the neighbours can see the twin.
    async fn has_hidden_twin_settled(&self, map: &ClusterMap, node: NodeId) -> bool {
        if let Some(twin) = self.twin_left_behind(map, node).await {
            return twin.has_settled;
        }
        let (contacts, plea) = (with_neighbours(&[], map, node), Plea::LookForSettledTwin(node));
        let answers = self.reception.plead_with_all(&contacts, Some(&plea), ASK_PATIENCE);
        answers.any(async |(_, answer)| answer.is_ok_and(|it| it.has_seen_twin)).await
    }

    /// This folder may have edits that the other copy lacks. Under a number of its own it hands them over, as any
    /// removed node does.
    ///
    /// It may also have claims that the other lacks, and with its number it gives up its votes for good. If most
    /// replicas of a shard did that for empty twins, the shard could never order again. So it keeps the number until
    /// the twin has settled in every seat.
    async fn retire(&self, place: Place, mut twin: Option<Answer>, outranks_twin: bool) -> Place {
        let Place { mut map, node, is_founding } = place;
        let (cluster, me) = (map.charter.id, &self.intent.me);
        let name = me.name_with(&format!("copy-{:06x}", self.reception.process >> 40));
        self.reception.set_role(Role::Aside { cluster });
        if outranks_twin {
            self.wait_because(AWAITING_NAME.into());
        } else {
            tracing::warn!(name, "another process runs as this node; this one will only hand over its edits");
            self.wait_because(awaiting_twin(&me.name));
        }
        let change = Change::Retire(Member { name: name.clone(), ..me.clone() });
        let mut is_needed = true;
        loop {
            is_needed = match twin {
                Some(twin) => !twin.has_settled,
                None => is_needed && !self.has_hidden_twin_settled(&map, node).await,
            };
            if is_needed {
                tokio::time::sleep(BETWEEN_ROUNDS.1 / 2).await;
            } else {
                self.plead(&change, &mut map, node).await;
            }
            if let Some(node) = map.node_once_named(&name) {
                return Place { node, is_founding: false, map };
            }
            twin = find_twin(self.reception, &map, node).await;
            if outranks_twin && twin.is_none() {
                return Place { node, is_founding, map };
            }
        }
    }

    async fn supplant(&self, twin: NodeId, Place { node, map, .. }: &mut Place) {
        let change = Change::Supplant { node: twin, by: *node };
        while map.draft().apply(&change) == Ok(true) {
            self.plead(&change, map, twin).await;
        }
    }

    /// Asks the configured contacts and the neighbours of `near` for a change, until one has a later map.
    async fn plead(&self, change: &Change, map: &mut ClusterMap, near: NodeId) {
        for contact in with_neighbours(&configured_contacts(self.reception.config()), map, near) {
            let answer = self.reception.ask(&contact, Some(Plea::Change(change.clone())), ASK_PATIENCE).await;
            if let Some(latest) = answer.ok().and_then(|it| it.map()).filter(|latest| latest.succeeds(map)) {
                return *map = latest;
            }
            tokio::time::sleep(BETWEEN_ROUNDS.0).await;
        }
    }

    async fn acquire_history(&self, folder: &Folder) -> Result<Place> {
        let (deadline, mut pause) = (Instant::now() + JOIN_PATIENCE, BETWEEN_ROUNDS.0);
        loop {
            let obstacle = match self.round(folder).await? {
                Step::Arrive(place) => return Ok(*place),
                Step::Wait(obstacle) => obstacle,
            };
            if self.intent.way == Way::Joiner && Instant::now() >= deadline {
                bail!(obstacle);
            }
            self.wait_because(obstacle);
            // Nodes that were started together would otherwise ask in bursts.
            let at_least = min_pause(self.intent.members.len()).mul_f64(rand::random_range(0.25..1.0));
            let _ = timeout(pause.max(at_least), self.reception.has_news.notified()).await;
            pause = (pause * 5 / 4).min(BETWEEN_ROUNDS.1);
        }
    }

    async fn round(&self, folder: &Folder) -> Result<Step> {
        let Intent { me, members, way, .. } = &self.intent;
        let backup = if let History::Restored { backup, .. } = folder.history { Some(backup) } else { None };
        let mut obstacle = if backup.is_some() { AWAITING_FOUNDERS } else { AWAITING_INIT }.to_owned();
        // A restore is an operator's word as much as `init` is.
        let plea = self.reception.take_plea_to_found().filter(|_| backup.is_none());
        let plea = plea.or((backup.is_some() || *way == Way::Alone).then_some(backup));
        if let Some(backup) = plea.filter(|_| *way != Way::Joiner && members[0] == *me) {
            match self.found(backup).await {
                Ok(Some(map)) => return self.enter(folder, &map, &[]).await,
                Ok(None) | Err(Obstacle::Founded { .. }) => {}
                Err(other) => obstacle = other.to_string(),
            }
        } else if backup.is_some() {
            let first = Contact::Peer(members[0].peer.clone());
            let _ = self.reception.ask(&first, Some(Plea::Found(backup)), ASK_PATIENCE).await;
        }

        let Canvass { mut met, answers, asked, restored, obstacle: complaint } = self.canvass(folder).await?;
        let obstacle = complaint.unwrap_or(obstacle);
        let Some(cluster) = prevailing_cluster(None, answers.iter().map(|it| &it.from)) else {
            return Ok(Step::Wait(obstacle));
        };
        let mut is_of_it = answers.iter().map(|it| it.from.cluster() == Some(cluster));
        met.retain(|_| is_of_it.next() == Some(true));
        let Some(map) = latest_map(&answers, cluster) else { return Ok(Step::Wait(obstacle)) };
        if !map.charter.disks.contains(&folder.disk) {
            // If a founder was forgotten in a restore, the empty ones would enter its cluster, and all that they then
            // acknowledged would be thrown away. So a restored node stays to hold them back, until it is outnumbered.
            let restored = restored.or(backup.map(|_| me.name.clone()));
            let is_outnumbered = backup.is_some() && 2 * met.len() > asked + 1;
            let old = answers.iter().find(|it| it.from.cluster() == Some(cluster));
            if let Some((restored, old)) = restored.zip(old).filter(|_| !is_outnumbered) {
                return Ok(Step::Wait(awaiting_old_founder(&restored, &old.from.member.name)));
            }
            // The answers so far are only the quickest of a sample.
            let is_alive = 2 * met.len() > members.len();
            if backup.is_none()
                && *way == Way::Founder
                && !is_alive
                && let Some(founder) = self.founder_to_wait_for(&map).await
            {
                return Ok(Step::Wait(awaiting_founder(founder)));
            }
            if backup.is_none() && self.may_be_left_behind(&map, &answers).await {
                return Ok(Step::Wait(AWAITING_ADDRESSES.into()));
            }
        }
        let mut step = self.enter(folder, &map, &met).await?;
        if let Step::Arrive(place) = &mut step {
            place.is_founding &= !self.may_be_an_old_image(cluster, &answers);
        }
        Ok(step)
    }

    /// Asks every other founder. See [`ClusterMap::founder_to_wait_for`].
    async fn founder_to_wait_for(&self, map: &ClusterMap) -> Option<&Member> {
        let others = Vec::from_iter(self.intent.members.iter().filter(|it| it.name != self.intent.me.name));
        let contacts = Vec::from_iter(others.iter().map(|it| Contact::Peer(it.peer.clone())));
        let answers: BTreeMap<_, _> = self.reception.ask_all(&contacts, SURVEY_PATIENCE).collect().await;
        let members = answers.values().flatten().filter(|it| it.from.cluster() == Some(map.charter.id));
        let reached = Vec::from_iter(members.flat_map(|it| it.in_reach.iter().copied()));
        let others = Vec::from_iter(others.into_iter().zip(answers.values().map(who_answered)));
        map.founder_to_wait_for(&others, &reached)
    }

    /// Asks the configured contacts, and a member that has called here.
    async fn canvass(&self, folder: &Folder) -> Result<Canvass> {
        let mut contacts = configured_contacts(self.reception.config());
        let (mut found, mut survivor) = (Canvass { asked: contacts.len(), ..Canvass::default() }, None);
        contacts.extend(self.reception.take_visitor().map(Contact::Peer).filter(|it| !contacts.contains(it)));
        let mut asked = self.reception.ask_all(&contacts, SURVEY_PATIENCE);
        let mut until = Instant::now() + SURVEY_PATIENCE;
        while let Ok(Some((at, answer))) = tokio::time::timeout_at(until.into(), asked.next()).await {
            match (answer, &contacts[at]) {
                (Ok(answer), _) if at == found.asked && !self.may_follow(folder, &answer) => {
                    let lists_me =
                        |map: ClusterMap| map.members.values().any(|it| it.peer == self.intent.me.peer);
                    survivor = answer.map().is_some_and(lists_me).then_some(answer.from.member);
                }
                (Ok(answer), contact) if answer.from.cluster().is_some() => {
                    // The others get a moment to outvote it, or to bring a later map.
                    until = until.min(Instant::now() + ASK_PATIENCE / 3);
                    found.met.push(contact.clone());
                    found.answers.push(answer);
                }
                (Ok(Answer { from, .. }), _)
                    if matches!(from.role, Role::Founder { backup: Some(_), .. }) =>
                {
                    found.restored = Some(from.member.name)
                }
                (Err(error @ NoAnswer::OtherSecret(_)), Contact::Http(address)) => {
                    bail!("cannot join through {address}: {error}")
                }
                (Err(error), Contact::Http(address)) => {
                    found.obstacle = Some(format!("cannot join through {address}: {error}"))
                }
                (Err(error @ NoAnswer::OtherSecret(_)), Contact::Peer(_)) => {
                    found.obstacle = Some(format!("a member turns this node away: {error}"))
                }
                _ => {}
            }
        }
        if let Some(survivor) = survivor.as_ref().filter(|_| folder.history == History::Blank) {
            found.obstacle.get_or_insert_with(|| awaiting_configured(survivor));
        }
        self.reception.set_survivor(survivor);
        Ok(found)
    }

    /// Whether to go by the word of a member that has called here. See [`ClusterMap::has_outlived`].
    fn may_follow(&self, folder: &Folder, visitor: &Answer) -> bool {
        let (config, Some(map)) = (self.reception.config(), visitor.map()) else { return false };
        let (peers, joins) =
            (Vec::from_iter(configured_peers(config)), Vec::from_iter(configured_joins(config)));
        peers.iter().any(|it| it.peer == visitor.from.member.peer)
            || map.charter.disks.contains(&folder.disk)
            || folder.history == History::Blank && map.has_outlived(&self.intent.me, &peers, &joins)
    }

    /// An image of a founder's disk from before `init` has the id that `init` surveyed. As a founder it would tell its
    /// peers that its seat has promised nothing, so it counts as one only while the founding is unfinished.
    fn may_be_an_old_image(&self, cluster: ClusterId, answers: &[Answer]) -> bool {
        !self.reception.was_surveyed_for(cluster)
            && answers.iter().any(|it| it.from.cluster() == Some(cluster) && !it.is_founding)
    }

    /// When folders are moved to new machines, the old ones may boot with empty disks, at the addresses that the map
    /// still has. If they took their numbers back, every real disk would step aside for an empty one.
    async fn may_be_left_behind(&self, map: &ClusterMap, answers: &[Answer]) -> bool {
        let Some(node) = map.number_at_address(&self.intent.me) else { return false };
        if !answers.iter().any(|it| it.from.is_at_its_address_in(map)) {
            return true;
        }
        let elsewhere = answers.iter().flat_map(|it| it.sightings_of(node));
        let elsewhere: BTreeSet<&String> = elsewhere.filter(|it| **it != self.intent.me.peer).collect();
        let asked = elsewhere.into_iter().map(|it| twin_at(self.reception, it.clone(), map, node));
        futures_util::future::join_all(asked).await.iter().any(Option::is_some)
    }

    /// `None` if the folders no longer are what the plea was about.
    async fn found(&self, backup: Option<BackupId>) -> Result<Option<ClusterMap>, Obstacle> {
        let id = ClusterId(rand::random());
        let map = survey(self.reception, id, Some(&Plea::Survey(id))).await.0?;
        if map.charter.backup != backup {
            return Ok(None);
        }
        tracing::info!(id = %map.charter.id, restored = backup.is_some(), "founding the cluster");
        Ok(Some(map))
    }

    /// One that has only just been given the number does not know it yet, and must not be replaced for that.
    async fn has_namesake(&self, map: &ClusterMap, node: NodeId) -> bool {
        let Some(listed) = map.member(node) else { return false };
        let answer = self.reception.ask(&Contact::Peer(listed.peer.clone()), None, ASK_PATIENCE).await;
        answer.is_ok_and(|Answer { from, .. }| {
            let is_entering = matches!(from.role, Role::Newcomer | Role::Founder { .. })
                && from.process != self.reception.process
                && from.member.name == listed.name;
            is_entering || from.is_twin_of(self.reception.process, map.charter.id, node)
        })
    }

    async fn enter(&self, folder: &Folder, map: &ClusterMap, members: &[Contact]) -> Result<Step> {
        check_format(map)?;
        let (entry, me) = (folder.enter(&self.intent, map), &self.intent.me);
        let namesake = match &entry {
            Ok(Entry::Take(place)) if map.regions.len() > 1 && !members.is_empty() => Some(place.node),
            Ok(Entry::Ask(Change::Replace { node, .. })) => Some(*node),
            _ => None,
        };
        if let Some(node) = namesake
            && self.has_namesake(map, node).await
        {
            let (name, region) = (me.name.clone(), me.region.clone());
            let refusal = format!("{}, or stop the one that is running", Refusal::NameTaken { name, region });
            // If this process left now and its plea were then granted, the name would have no machine at all.
            let may_yet_be_granted = self.pleaded_at.get().is_some_and(|at| at.elapsed() < PLEA_LIFE);
            return if may_yet_be_granted { Ok(Step::Wait(refusal)) } else { Err(anyhow!(refusal)) };
        }
        match entry {
            Ok(Entry::Take(place)) => Ok(Step::Arrive(place)),
            Ok(Entry::Ask(change)) => {
                if let Some(member) = members.iter().choose(&mut rand::rng()) {
                    let answer =
                        self.reception.ask(member, Some(Plea::Change(change)), SURVEY_PATIENCE).await;
                    self.pleaded_at.set(Some(Instant::now()));
                    if let Some(node) = answer.ok().and_then(|it| it.vacancy) {
                        return Ok(Step::Arrive(Box::new(Place {
                            node,
                            is_founding: false,
                            map: map.clone(),
                        })));
                    }
                }
                Ok(Step::Wait(AWAITING_MAP.into()))
            }
            Err(Unfit::Refused(passing @ Refusal::BeingReplaced(_))) => Ok(Step::Wait(passing.to_string())),
            Err(Unfit::Refused(refusal)) => bail!("cannot join: {refusal}"),
            Err(unfit) => Err(self.unfit(unfit)),
        }
    }
}

/// Must come before the folder is changed for `map`, or the cluster for this node.
pub fn check_format(map: &ClusterMap) -> Result<()> {
    map.format.admits(Formats::SUPPORTED).map_err(|it| anyhow!("the cluster {it}"))
}

/// Asks every founder. Gives the map that they could found, and the answers of those that are in a cluster already.
async fn survey(
    reception: &Reception,
    id: ClusterId,
    plea: Option<&Plea>,
) -> (Result<ClusterMap, Obstacle>, Vec<Answer>) {
    let Config { members, shards, name, .. } = reception.config();
    let others = members.iter().enumerate().filter(|(_, member)| member.name != *name);
    let (ranks, contacts): (Vec<_>, Vec<_>) =
        others.map(|(at, it)| (at, Contact::Peer(it.peer.clone()))).unzip();
    let (mut survey, mut founded) = (vec![Ok(reception.introduction()); members.len()], Vec::new());
    // One late answer among hundreds fails it.
    let mut asked = reception.plead_with_all(&contacts, plea, SURVEY_PATIENCE.max(min_pause(members.len())));
    while let Some((at, answer)) = asked.next().await {
        survey[ranks[at]] = answer.as_ref().map(|it| it.from.clone()).map_err(|error| error.to_string());
        founded.extend(answer.ok().filter(|it| it.from.cluster().is_some()));
    }
    (ClusterMap::found_by_survey(id, members, *shards, &survey), founded)
}

/// `trellis init`, at a node that is waiting. Success only says that the node should now meet its cluster.
pub async fn init(reception: Arc<Reception>) -> Result<(), Obstacle> {
    let (me, first) = (reception.introduction(), &reception.config().members[0]);
    let map = match survey(&reception, ClusterId(rand::random()), None).await {
        (Ok(map), _) => map,
        // An earlier `init` surveyed this very folder, and was interrupted or is still under way.
        (Err(_), founded)
            if founded.iter().filter_map(Answer::map).any(|it| it.charter.disks.contains(&me.disk)) =>
        {
            reception.has_news.notify_one();
            return Ok(());
        }
        (Err(obstacle), _) => return Err(obstacle),
    };
    let plea = Plea::Found(map.charter.backup);
    if first.name == me.member.name {
        reception.plead_to_found(map.charter.backup);
        return Ok(());
    }
    let asked = reception.ask(&Contact::Peer(first.peer.clone()), Some(plea), SURVEY_PATIENCE).await;
    let (name, address) = (first.name.clone(), first.peer.clone());
    asked.map(drop).map_err(|error| Obstacle::Silent { name, address, reason: error.to_string() })
}

/// The names of configured members that are running as part of some cluster.
pub async fn running_members(reception: &Reception) -> BTreeSet<String> {
    let contacts =
        Vec::from_iter(configured_peers(reception.config()).map(|it| Contact::Peer(it.peer.clone())));
    let answers: Vec<_> = reception.ask_all(&contacts, ASK_PATIENCE).collect().await;
    let members = answers.iter().filter_map(|(_, it)| who_answered(it)).filter(|it| it.cluster().is_some());
    members.map(|it| it.member.name.clone()).collect()
}

/// A round opens a dozen connections, and all nodes make rounds at once when they start or are too busy to hear each
/// other. At the pace of a small cluster, a large one's questions would keep it that busy for good.
pub fn min_pause(members: usize) -> Duration {
    PAUSE_PER_MEMBER * members.min(300) as u32
}

/// Some of the addresses at which the operator says that the cluster is.
pub fn configured_contacts(config: &Config) -> Vec<Contact> {
    let peers = configured_peers(config).map(|member| Contact::Peer(member.peer.clone()));
    let joins = configured_joins(config).cloned().map(Contact::Http);
    let mut contacts = joins.choose_multiple(&mut rand::rng(), MAX_CONTACTS / 2);
    contacts.extend(peers.choose_multiple(&mut rand::rng(), MAX_CONTACTS - contacts.len()));
    contacts
}

fn configured_peers(config: &Config) -> impl Iterator<Item = &Member> {
    config.members.iter().chain(&config.others).filter(|member| member.name != config.name)
}

fn configured_joins(config: &Config) -> impl Iterator<Item = &String> {
    config.join.iter().filter(|address| **address != config.me().http)
}

/// The `configured` contacts, and then some of the node's neighbours.
pub fn with_neighbours(configured: &[Contact], map: &ClusterMap, node: NodeId) -> Vec<Contact> {
    let neighbours = map.neighbours(node).into_iter().filter_map(|other| map.member(other));
    let others = neighbours.map(|it| Contact::Peer(it.peer.clone())).filter(|it| !configured.contains(it));
    configured.iter().cloned().chain(others.choose_multiple(&mut rand::rng(), MAX_CONTACTS / 2)).collect()
}

/// The cluster that the config leads to, if that is not the one of the folder's `map`.
pub fn rival_cluster(intent: &Intent, map: &ClusterMap, votes: &[Introduction]) -> Option<ClusterId> {
    let own = map.charter.id;
    let votes = votes.iter().filter(|it| it.cluster() == Some(own) || !map.has_given_up_address_of(it));
    prevailing_cluster(Some(own).filter(|_| intent.way != Way::Joiner), votes).filter(|theirs| *theirs != own)
}

/// The cluster that has been put in the place of this one, if any. See [`Strangers`].
pub async fn find_successor(
    reception: &Reception,
    map: &ClusterMap,
    node: NodeId,
    strangers: &mut Strangers,
) -> Option<ClusterId> {
    // Folders that have been moved out of a restore's way may run as their own cluster again.
    map.member(node).filter(|listed| listed.peer == reception.config().me().peer)?;
    let addresses = Vec::from_iter(map.landmarks().map(|it| it.peer.clone()));
    let contacts = Vec::from_iter(addresses.iter().cloned().map(Contact::Peer));
    let mut asked = reception.ask_all(&contacts, ASK_PATIENCE);
    while let Some((at, answer)) = asked.next().await {
        if let Some(it) = who_answered(&answer) {
            strangers.note(map.charter.id, &addresses[at], it);
        }
    }
    strangers.successor_of(map)
}

pub fn latest_map(answers: &[Answer], cluster: ClusterId) -> Option<ClusterMap> {
    let maps = answers.iter().filter_map(Answer::map).filter(|map| map.charter.id == cluster);
    maps.max_by_key(|map| map.epoch)
}

/// Another process that answers as `node`, at the address that the map has for it.
pub async fn find_twin(reception: &Reception, map: &ClusterMap, node: NodeId) -> Option<Answer> {
    twin_at(reception, map.member(node)?.peer.clone(), map, node).await
}

async fn twin_at(reception: &Reception, address: String, map: &ClusterMap, node: NodeId) -> Option<Answer> {
    let answer = reception.ask(&Contact::Peer(address), None, ASK_PATIENCE).await;
    answer.ok().filter(|it| it.from.is_twin_of(reception.process, map.charter.id, node))
}
