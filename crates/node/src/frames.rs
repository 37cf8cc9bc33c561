//! What nodes say to each other over the transport, and how it reaches the right worker.

use bytes::Bytes;
use smallvec::SmallVec;
use trellis_lattice::Malformed;
use trellis_mesh::{Lane, NodeId};
use trellis_replica::{Output, ShardId, is_urgent, split};
use trellis_transport::{Channel, EDIT_STREAMS, Flow, Frame, Writes};

use crate::admission::HouseholdId;
use crate::call::Call;
use crate::node::{Node, Phase};
use crate::worker::{Asker, Event, Inboxes, Sorter, uptime};

/// From host to host.
pub const CORE: Channel = Channel(0);
/// Calls that are passed on, each with its ticket and household; then the asking worker's number. None at all is a ping.
pub const CALLS: Channel = Channel(1);
/// A `Responses` message whose tags are those tickets; then that number again.
pub const ANSWERS: Channel = Channel(2);
/// About the cluster map. These never reach a worker.
pub const MEMBERSHIP: Channel = Channel(3);
/// Empty. Its sender is about to stop, so calls had better be passed on to other replicas.
const STOPPING: Channel = Channel(4);

/// Urgent messages share a frame while it fits one datagram, so that none waits for a packet that it is not in.
const URGENT_FRAME_BYTES: usize = 1100;

/// Each worker that a frame concerns looks through all of it.
const MAX_JOINED_BYTES: usize = 32 << 10;

/// Takes the hosts' frames. Short ones to the same peer are joined first, since a frame costs as much as many messages.
pub fn queue<'a>(node: &Node, mut outputs: impl Iterator<Item = &'a mut Output>, writes: &mut Writes) {
    let Some(Output { frames, .. }) = outputs.next() else { return };
    for (to, lane, frame) in outputs.flat_map(|output| output.frames.drain(..)) {
        match frames.iter_mut().rfind(|last| (last.0, last.1) == (to, lane)) {
            Some((.., last)) if last.len() + frame.len() <= MAX_JOINED_BYTES => {
                last.extend_from_slice(&frame)
            }
            _ => frames.push((to, lane, frame)),
        }
    }
    for (to, lane, frame) in frames.drain(..) {
        split_by_flow(lane, frame, |flow, part| _ = node.transport.queue(to, flow, CORE, part, writes));
    }
}

/// Cuts a host's frame into frames that need not wait for each other when a packet is lost.
fn split_by_flow(lane: Lane, frame: Vec<u8>, mut send: impl FnMut(Flow, Vec<u8>)) {
    match lane {
        Lane::Bulk => send(lane.into(), frame),
        Lane::Live => {
            let stream_of = |shard: ShardId| shard.0 as usize % EDIT_STREAMS;
            let mut lengths = [0; EDIT_STREAMS];
            split(&frame).flatten().for_each(|(shard, piece)| lengths[stream_of(shard)] += piece.len());
            let mut parts = lengths.map(Vec::with_capacity);
            split(&frame)
                .flatten()
                .for_each(|(shard, piece)| parts[stream_of(shard)].extend_from_slice(piece));
            let parts = parts.into_iter().enumerate().filter(|(_, part)| !part.is_empty());
            parts.for_each(|(stream, part)| send(Flow::Edits(stream), part));
        }
        Lane::Order => {
            let (mut urgent, mut rest) = (Vec::new(), Vec::new());
            for (_, piece) in split(&frame).flatten() {
                if !is_urgent(piece) {
                    rest.extend_from_slice(piece);
                    continue;
                }
                if !urgent.is_empty() && urgent.len() + piece.len() > URGENT_FRAME_BYTES {
                    send(Flow::Urgent, std::mem::take(&mut urgent));
                }
                urgent.extend_from_slice(piece);
            }
            let parts = [(Flow::Urgent, urgent), (lane.into(), rest)];
            parts.into_iter().filter(|(_, part)| !part.is_empty()).for_each(|(flow, part)| send(flow, part));
        }
    }
}

pub fn append_call(calls: &mut Vec<u8>, ticket: u64, household: HouseholdId, call: &Call) {
    postcard::to_io(&(ticket, household, call), calls).expect("a call can be written to memory");
}

pub fn of_worker(mut payload: Vec<u8>, worker: u16) -> Vec<u8> {
    payload.extend_from_slice(&worker.to_le_bytes());
    payload
}

pub fn tell_of_stop(node: &Node, peer: NodeId) {
    node.transport.send(peer, Lane::Live, STOPPING, Bytes::new());
}

/// Returns answers to send back, if some calls found no room.
pub fn deliver(node: &Node, frame: &Frame) -> Result<Option<Vec<u8>>, Malformed> {
    let inboxes = &*node.inboxes;
    let Frame { from, lane, channel, ref payload } = *frame;
    if channel == CORE {
        return deliver_to_hosts(inboxes, from, lane, payload).map(|()| None);
    }
    if channel == STOPPING {
        inboxes.tell_all(|| Event::Stopping(from));
        return Ok(None);
    }
    if channel == CALLS && *node.phase.borrow() >= Phase::Leaving {
        tell_of_stop(node, from);
    }
    let (body, &worker) = payload.split_last_chunk().ok_or(Malformed)?;
    let worker = u16::from_le_bytes(worker);
    match channel {
        CALLS if body.is_empty() => Ok(Some(of_worker(Vec::new(), worker))),
        CALLS => deliver_calls(node, from, worker, body),
        ANSWERS => {
            let inbox = inboxes.all().get(usize::from(worker)).ok_or(Malformed)?;
            inbox.post(Event::Answers { from, responses: payload.slice_ref(body) });
            Ok(None)
        }
        _ => Err(Malformed),
    }
}

/// Nodes may have different numbers of workers, so one frame may concern several here. Each skips the others' parts.
fn deliver_to_hosts(inboxes: &Inboxes, from: NodeId, lane: Lane, frame: &Bytes) -> Result<(), Malformed> {
    let mut concerned = SmallVec::<[bool; 32]>::from_elem(false, inboxes.all().len());
    for piece in split(frame) {
        concerned[piece?.0.host(inboxes.all().len())] = true;
    }
    for (inbox, _) in inboxes.all().iter().zip(concerned).filter(|(_, concerned)| *concerned) {
        inbox.post(Event::Frame { from, lane, frame: frame.clone() });
    }
    Ok(())
}

fn deliver_calls(
    node: &Node,
    from: NodeId,
    worker: u16,
    mut calls: &[u8],
) -> Result<Option<Vec<u8>>, Malformed> {
    let (mut sorter, mut refusals) = (Sorter::new(&node.inboxes, calls.len()), Vec::new());
    let mut offer = |sorter: &mut Sorter, household| {
        let account = node.admission.account(household, uptime()).unpaced();
        node.refuse_all(&mut refusals, &sorter.offer(&account, || Asker::Peer { node: from, worker }));
    };
    let mut sorting = None;
    while !calls.is_empty() {
        let ((ticket, household, call), rest) = postcard::take_from_bytes(calls).map_err(|_| Malformed)?;
        if let Some(other) = sorting.replace(household).filter(|other| *other != household) {
            offer(&mut sorter, other);
        }
        sorter.push(ticket, call);
        calls = rest;
    }
    sorting.into_iter().for_each(|household: HouseholdId| offer(&mut sorter, household));
    Ok((!refusals.is_empty()).then(|| of_worker(refusals, worker)))
}

#[test]
fn calls_and_tokens_match_their_fixtures() {
    trellis_fixtures::hold_postcard!("calls", (u64, HouseholdId, Call));
    trellis_fixtures::hold(
        "tokens",
        trellis_fixtures::random_bytes().map(|it| it[1..][..usize::from(it[0])].into()),
        |bytes| {
            let (token, mut encoded_again) = (trellis_lattice::Token::read(bytes).ok()?, Vec::new());
            token.write(&mut encoded_again);
            Some(trellis_fixtures::Sample { meaning: format!("{token:?}"), encoded_again })
        },
    );
}
