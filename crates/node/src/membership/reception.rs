//! Asking who is at an address, and answering that. It is how nodes find each other before they share a transport:
//! when one has no number yet, when addresses have changed, and when one may be of another cluster.
//!
//! Questions go to peer ports, or to the HTTP ports that `join` names. Both ends sign with the cluster's secret, and an
//! answer's signature covers the question's, so an old answer cannot be played back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use trellis_format::Formats;
use trellis_map::{BackupId, Change, ClusterId, DiskId, Introduction, Member, Role};
use trellis_mesh::NodeId;
use trellis_security::Http;
use trellis_transport::Inquirer;

use super::lock;
use crate::Config;
use crate::map::ClusterMap;
use crate::secret::Secret;
use crate::worker::uptime;

const TAG_BYTES: usize = 32;
const ASKED_AT_ONCE: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    Peer(String),
    Http(String),
}

#[derive(Debug, thiserror::Error)]
pub enum NoAnswer {
    /// One that has the secret, and only another cluster name, says who it is.
    #[error(
        "that is not this cluster's secret or name; give every node the same `secret_file` and `cluster`"
    )]
    OtherSecret(Option<Box<Introduction>>),
    #[error("{0}")]
    Silent(String),
}

/// What an asker wants done, beyond being answered. It asks again until it sees the result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Plea {
    /// Of the first founder: found the cluster, from this backup or as an empty one.
    Found(Option<BackupId>),
    /// Of every founder: note that this cluster may be founded on its answer.
    Survey(ClusterId),
    /// Of any member: take this to the map's stewards.
    Change(Change),
    /// Of any member: see whether another process answers as the asker, at the asker's own address.
    LookForTwin,
    /// The same from a folder that has stepped aside from this number. Only a twin that has settled counts.
    LookForSettledTwin(NodeId),
}

#[derive(Debug, Serialize, Deserialize)]
struct Question {
    cluster_name: String,
    from: Introduction,
    plea: Option<Plea>,
    nonce: u128,
}

#[derive(Debug, Serialize, Deserialize)]
enum Reply {
    Answer(Answer),
    /// A restore may change the name, and the nodes that it forgot must still learn that they have been displaced.
    OtherName(Introduction),
}

/// Who is at an address, even if it would answer nothing else.
pub fn who_answered(asked: &Result<Answer, NoAnswer>) -> Option<&Introduction> {
    match asked {
        Ok(answer) => Some(&answer.from),
        Err(NoAnswer::OtherSecret(stranger)) => stranger.as_deref(),
        Err(NoAnswer::Silent(_)) => None,
    }
}

/// A later format may only add fields at the end of this and of a question, since they pass between any two builds.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub from: Introduction,
    /// If the asker has none, or an older one of the same cluster.
    map: Option<Bytes>,
    /// Where the answerer has found other nodes of its cluster.
    pub found: Vec<(NodeId, String)>,
    /// The nodes that it hears, for an asker that is no member yet.
    pub in_reach: Vec<NodeId>,
    /// What came of an earlier [`Plea::LookForTwin`] from this very process.
    pub has_seen_twin: bool,
    /// How long ago the answerer's folder entered the cluster empty.
    pub since_entry: Option<Duration>,
    /// As in [`trellis_map::Place`].
    pub is_founding: bool,
    /// Since its start it has rejoined and been filled in all its seats, so no other folder of that node is needed there.
    pub has_settled: bool,
    /// The number that the asker may take without a change of the map. See [`Reception::give_up`].
    pub vacancy: Option<NodeId>,
    /// See [`Reception::probation_left`]. It follows the reply, where an older build neither writes nor reads it.
    #[serde(skip)]
    pub probation_left: Option<Duration>,
}

/// The fixtures of each format hold these words, so they have only what the reply itself encodes.
impl std::fmt::Debug for Answer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self {
            from,
            map,
            found,
            in_reach,
            has_seen_twin,
            since_entry,
            is_founding,
            has_settled,
            vacancy,
            probation_left: _,
        } = self;
        formatter
            .debug_struct("Answer")
            .field("from", from)
            .field("map", map)
            .field("found", found)
            .field("in_reach", in_reach)
            .field("has_seen_twin", has_seen_twin)
            .field("since_entry", since_entry)
            .field("is_founding", is_founding)
            .field("has_settled", has_settled)
            .field("vacancy", vacancy)
            .finish()
    }
}

impl Answer {
    /// The peer addresses at which the answerer knows `node` to have been.
    pub fn sightings_of(&self, node: NodeId) -> impl Iterator<Item = &String> {
        let is_it = matches!(self.from.role, Role::Member { node: its, .. } if its == node);
        let found = self.found.iter().filter(move |(other, _)| *other == node);
        found.map(|(_, address)| address).chain(is_it.then_some(&self.from.member.peer))
    }

    pub fn map(&self) -> Option<ClusterMap> {
        let map = ClusterMap::decode(self.map.as_ref()?).ok()?;
        (self.from.cluster() == Some(map.charter.id)).then_some(map)
    }
}

pub struct Reception {
    config: Config,
    key: hmac::Key,
    /// Tells one secret from another, and opens nothing.
    pub secret_digest: [u8; 16],
    pub inquirer: Arc<Inquirer>,
    pub process: u64,
    disk: DiskId,
    state: Mutex<State>,
    /// Notified when a member or a plea has come to a node that is waiting for a history.
    pub has_news: Notify,
    has_suspects: Notify,
}

struct State {
    role: Role,
    encoded_map: Bytes,
    /// Addresses, as each node of this cluster has given its own.
    found: BTreeMap<NodeId, Member>,
    vacancies: BTreeMap<NodeId, Vacancy>,
    /// The peer address of the last member of any cluster that asked.
    visitor: Option<String>,
    /// Whom [`Introduction::survivor`] names.
    survivor: Option<Member>,
    asked_to_found: Option<Option<BackupId>>,
    surveyed_for: Option<ClusterId>,
    is_founding: bool,
    has_settled: bool,
    /// Those that have made a [`Plea::LookForTwin`].
    suspects: BTreeMap<NodeId, Introduction>,
    /// For each number, a process that has run under it while another answered at its address.
    copies: BTreeMap<NodeId, u64>,
    /// [`Answer::since_entry`], as it was at that moment.
    since_entry: Option<(Duration, Instant)>,
    /// An uptime.
    probation_end: Option<Duration>,
}

/// An operator's word that a node's disk is gone, which the map could not record.
struct Vacancy {
    /// Of the map at that time. A later one shows that the map can change again.
    epoch: u64,
    /// Two disks must not run under one number, so the first that asks keeps it.
    taken_by: Option<DiskId>,
}

impl State {
    fn found(&self) -> Vec<(NodeId, String)> {
        self.found.iter().map(|(node, member)| (*node, member.peer.clone())).collect()
    }

    fn fill_vacancy(&mut self, change: &Change, disk: DiskId) -> Option<NodeId> {
        let (&Change::Replace { node, .. }, Role::Member { epoch, .. }) = (change, self.role) else {
            return None;
        };
        let vacancy = self.vacancies.get_mut(&node).filter(|it| it.epoch == epoch)?;
        (*vacancy.taken_by.get_or_insert(disk) == disk).then_some(node)
    }
}

impl Reception {
    pub fn new(
        config: &Config,
        secret: &Secret,
        tls: Option<&trellis_transport::Tls>,
        (disk, role): (DiskId, Role),
    ) -> Result<Self> {
        let (encoded_map, found, vacancies, suspects, copies) = Default::default();
        let inquirer = Inquirer::new(&config.name, config.peer_proxy.as_deref(), tls);
        inquirer.set_members(config.members.len());
        Ok(Self {
            config: config.clone(),
            key: hmac::Key::new(hmac::HMAC_SHA256, &secret.derive("inquiries", "")),
            secret_digest: secret.derive("recognising the secret", ""),
            inquirer: Arc::new(inquirer),
            process: rand::random(),
            disk,
            state: Mutex::new(State {
                role,
                encoded_map,
                found,
                vacancies,
                visitor: None,
                survivor: None,
                asked_to_found: None,
                surveyed_for: None,
                is_founding: false,
                has_settled: false,
                suspects,
                copies,
                since_entry: None,
                probation_end: None,
            }),
            has_news: Notify::new(),
            has_suspects: Notify::new(),
        })
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn introduction(&self) -> Introduction {
        let (member, state) = (self.config.me().clone(), lock(&self.state));
        let survivor = state.survivor.as_ref().map(|it| it.name.clone());
        Introduction {
            member,
            process: self.process,
            disk: self.disk,
            role: state.role,
            formats: Formats::SUPPORTED,
            survivor,
        }
    }

    pub fn set_role(&self, role: Role) {
        let mut state = lock(&self.state);
        (state.role, state.survivor) = (role, None);
    }

    pub fn set_time_since_entry(&self, time: Option<Duration>) {
        lock(&self.state).since_entry = time.map(|time| (time, Instant::now()));
    }

    pub fn set_probation_end(&self, uptime: Duration) {
        lock(&self.state).probation_end = Some(uptime);
    }

    /// Until this node lets the cluster finalise by itself. None if it holds that off.
    pub fn probation_left(&self) -> Option<Duration> {
        lock(&self.state).probation_end.map(|end| end.saturating_sub(uptime()))
    }

    pub fn is_founding(&self) -> bool {
        lock(&self.state).is_founding
    }

    pub fn set_founding(&self, is_founding: bool) {
        lock(&self.state).is_founding = is_founding;
    }

    pub fn note_settled(&self) {
        lock(&self.state).has_settled = true;
    }

    /// Whether that cluster was founded on an answer of this very process.
    pub fn was_surveyed_for(&self, cluster: ClusterId) -> bool {
        lock(&self.state).surveyed_for == Some(cluster)
    }

    pub fn set_map(&self, encoded: Bytes) {
        lock(&self.state).encoded_map = encoded;
    }

    pub fn encoded_map(&self) -> Bytes {
        lock(&self.state).encoded_map.clone()
    }

    pub fn found(&self) -> Vec<(NodeId, String)> {
        lock(&self.state).found()
    }

    /// Where a node has last said that it is.
    pub fn last_seen(&self, node: NodeId) -> Option<Member> {
        lock(&self.state).found.get(&node).cloned()
    }

    /// Lets one empty folder at any address take this node's number, as one at its own address always may.
    ///
    /// A new number takes a change of the map, which is impossible once most of the machines that store it are gone.
    /// Under the old number the folder is just the node on an empty disk, which has moved: it has no vote until it has
    /// rejoined, and a majority of such disks orders nothing until the loss is accepted.
    pub fn give_up(&self, node: NodeId, epoch: u64) {
        lock(&self.state).vacancies.insert(node, Vacancy { epoch, taken_by: None });
    }

    /// Takes back [`Self::give_up`], since a process runs under that number.
    pub fn note_alive(&self, node: NodeId) {
        lock(&self.state).vacancies.remove(&node);
    }

    /// The peer address of a member that has asked since the last call, or else that of the survivor.
    pub fn take_visitor(&self) -> Option<String> {
        let mut state = lock(&self.state);
        state.visitor.take().or_else(|| state.survivor.as_ref().map(|it| it.peer.clone()))
    }

    pub fn set_survivor(&self, survivor: Option<Member>) {
        lock(&self.state).survivor = survivor;
    }

    pub fn plead_to_found(&self, backup: Option<BackupId>) {
        lock(&self.state).asked_to_found = Some(backup);
        self.has_news.notify_one();
    }

    pub fn take_plea_to_found(&self) -> Option<Option<BackupId>> {
        lock(&self.state).asked_to_found.take()
    }

    /// Grants each [`Plea::LookForTwin`]. The plea comes before the look, so a restart is never taken for a copy.
    pub async fn look_for_twins(&self, patience: Duration) {
        let look = async |(node, suspect): (NodeId, Introduction)| {
            let (Role::Member { cluster, .. } | Role::Aside { cluster }) = suspect.role else { return };
            let must_have_settled = suspect.cluster().is_none();
            let answer = self.ask(&Contact::Peer(suspect.member.peer), None, patience).await;
            if answer.is_ok_and(|it| {
                it.from.is_twin_of(suspect.process, cluster, node) && (it.has_settled || !must_have_settled)
            }) {
                lock(&self.state).copies.insert(node, suspect.process);
            }
        };
        loop {
            self.has_suspects.notified().await;
            let suspects = std::mem::take(&mut lock(&self.state).suspects);
            futures_util::stream::iter(suspects).for_each_concurrent(ASKED_AT_ONCE, &look).await;
        }
    }

    /// The answer, who asked, and any change that it wants. `None` if the asker lacks the secret.
    pub fn answer(
        &self,
        bytes: &[u8],
        in_reach: impl FnOnce() -> Vec<NodeId>,
    ) -> Option<(Vec<u8>, Introduction, Option<Change>)> {
        let (tag, question) = bytes.split_at_checked(TAG_BYTES)?;
        hmac::verify(&self.key, &[b"question", question].concat(), tag).ok()?;
        let Question { cluster_name, from: asker, plea, .. } = postcard::from_bytes(question).ok()?;
        if cluster_name != self.config.cluster {
            return Some((self.sign_reply(tag, &Reply::OtherName(self.introduction())), asker, None));
        }
        self.note(&asker);
        let (from, mut state) = (self.introduction(), lock(&self.state));
        let (lacks_map, is_ours) = match (from.role, asker.role) {
            (Role::Member { cluster, epoch, .. }, Role::Member { cluster: its, epoch: had, .. }) => {
                (its == cluster && had < epoch, its == cluster)
            }
            (Role::Member { cluster, .. }, Role::Aside { cluster: its }) => (its == cluster, its == cluster),
            (Role::Member { .. }, _) => (true, true),
            _ => (false, false),
        };
        if asker.cluster().is_some() && from.cluster().is_none() {
            state.visitor = Some(asker.member.peer.clone());
            self.has_news.notify_one();
        }
        let number = match (asker.role, &plea) {
            (Role::Member { node, .. }, _) | (_, &Some(Plea::LookForSettledTwin(node))) => Some(node),
            _ => None,
        };
        let change = match plea {
            Some(Plea::Found(backup)) => {
                state.asked_to_found = Some(backup);
                self.has_news.notify_one();
                None
            }
            Some(Plea::Survey(cluster)) => {
                state.surveyed_for = Some(cluster);
                None
            }
            Some(Plea::Change(change)) if is_ours => Some(change),
            Some(Plea::LookForTwin | Plea::LookForSettledTwin(_)) if is_ours => {
                state.suspects.extend(number.map(|node| (node, asker.clone())));
                self.has_suspects.notify_one();
                None
            }
            _ => None,
        };
        let vacancy = change.as_ref().and_then(|change| state.fill_vacancy(change, asker.disk));
        let change = change.filter(|_| vacancy.is_none());
        let has_seen_twin = number.is_some_and(|node| state.copies.get(&node) == Some(&asker.process));
        let found = if is_ours { state.found() } else { Vec::new() };
        let since_entry = state.since_entry.map(|(time, noted)| time + noted.elapsed());
        let map = lacks_map.then(|| state.encoded_map.clone());
        let (is_founding, has_settled) = (state.is_founding, state.has_settled);
        drop(state);
        let map =
            map.map(|encoded| ClusterMap::encoding_for(asker.formats, &encoded).map_or(encoded, Bytes::from));
        let in_reach = if asker.cluster().is_none() { in_reach() } else { Vec::new() };
        let answer = Answer {
            from,
            map,
            found,
            in_reach,
            has_seen_twin,
            since_entry,
            is_founding,
            has_settled,
            vacancy,
            probation_left: None,
        };
        Some((self.sign_reply(tag, &Reply::Answer(answer)), asker, change))
    }

    fn sign_reply(&self, question_tag: &[u8], reply: &Reply) -> Vec<u8> {
        let reply = encode(&(reply, self.probation_left()));
        let signature = hmac::sign(&self.key, &[b"answer", question_tag, &reply].concat());
        [signature.as_ref(), &reply].concat()
    }

    fn note(&self, other: &Introduction) {
        let mut state = lock(&self.state);
        if let (Role::Member { cluster, .. }, Role::Member { cluster: its, node, .. }) =
            (state.role, other.role)
            && cluster == its
        {
            state.found.insert(node, other.member.clone());
            state.vacancies.remove(&node);
        }
    }

    pub async fn ask(
        &self,
        contact: &Contact,
        plea: Option<Plea>,
        patience: Duration,
    ) -> Result<Answer, NoAnswer> {
        let (cluster_name, from) = (self.config.cluster.clone(), self.introduction());
        let question = encode(&Question { cluster_name, from, plea, nonce: rand::random() });
        let tag = hmac::sign(&self.key, &[b"question", &question[..]].concat());
        let signed = [tag.as_ref(), &question].concat();
        let bytes = match contact {
            Contact::Peer(address) => {
                // Silence passes for absence, and a node drops the questions that reach it just as it finds its place.
                let ask = || self.inquirer.ask(address, &signed);
                let asked = tokio::time::timeout(patience, ask().or_else(|_| ask())).await;
                asked.map_err(|_| silent("it took too long"))?.map_err(silent)?
            }
            Contact::Http(address) => self.post(address.clone(), signed, patience).await?,
        };
        let is_signed = |(signature, answer): &(&[u8], &[u8])| {
            hmac::verify(&self.key, &[b"answer", tag.as_ref(), answer].concat(), signature).is_ok()
        };
        let (_, answer) =
            bytes.split_at_checked(TAG_BYTES).filter(is_signed).ok_or(NoAnswer::OtherSecret(None))?;
        let (reply, rest) = postcard::take_from_bytes(answer).map_err(|_| silent("it runs another build"))?;
        match reply {
            Reply::Answer(answer) => {
                self.note(&answer.from);
                Ok(Answer { probation_left: postcard::from_bytes(rest).unwrap_or_default(), ..answer })
            }
            Reply::OtherName(stranger) => Err(NoAnswer::OtherSecret(Some(stranger.into()))),
        }
    }

    /// The answers as they come, each with the index of its contact.
    pub fn ask_all<'a>(
        &'a self,
        contacts: &'a [Contact],
        patience: Duration,
    ) -> impl Stream<Item = (usize, Result<Answer, NoAnswer>)> + Unpin + 'a {
        self.plead_with_all(contacts, None, patience)
    }

    pub fn plead_with_all<'a>(
        &'a self,
        contacts: &'a [Contact],
        plea: Option<&'a Plea>,
        patience: Duration,
    ) -> impl Stream<Item = (usize, Result<Answer, NoAnswer>)> + Unpin + 'a {
        let ask =
            move |at: usize| async move { (at, self.ask(&contacts[at], plea.cloned(), patience).await) };
        futures_util::stream::iter(0..contacts.len()).map(ask).buffer_unordered(ASKED_AT_ONCE)
    }

    async fn post(&self, address: String, body: Vec<u8>, patience: Duration) -> Result<Vec<u8>, NoAnswer> {
        let http = self.config.access().and_then(|access| Http::new(&access, patience)).map_err(silent)?;
        let post = move || match http.post(&address, "/v1/join").send(&body).map(Http::body) {
            Ok(Ok(mut answer)) => answer.read_to_vec().map_err(silent),
            Ok(Err(refused)) if matches!(refused.status.as_u16(), 401 | 403) => {
                Err(NoAnswer::OtherSecret(None))
            }
            Ok(Err(refused)) => Err(silent(refused.message)),
            Err(error) => Err(silent(format!("{error}; is that the HTTP address of a running member?"))),
        };
        tokio::task::spawn_blocking(post).await.map_err(silent)?
    }
}

fn silent(reason: impl ToString) -> NoAnswer {
    NoAnswer::Silent(reason.to_string())
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("it can be written to memory")
}

#[test]
fn inquiries_match_their_fixtures() {
    trellis_fixtures::hold_postcard!("questions", Question);
    trellis_fixtures::hold_postcard!("replies", Reply);
}
