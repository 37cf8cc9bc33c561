//! A flood of every kind of call, from one household on a gateway's connection, which no pace slows.
//!
//! [`fill`] matches on the kinds of call, so a new one does not compile without its flood.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use prost::Message;
use prost::encoding::{WireType, encode_key};
use trellis_api::request::Call;
use trellis_api::{BatchEdit, Expected, Item, Op, ReadRequest, Request, Requests};
use trellis_lattice::list::{MAX_BATCH, MAX_CLAIMED, MAX_NAME, MAX_TEXT};

use super::plans::{Attacker, FULL_LIST, item_name};
use super::siege::{self, MEMORY_MIB, Siege};
use super::wire::{OPEN_WINDOW, Port, discard, framed, send};
use crate::harness::*;

/// A household's saved-up allowance is spent well within this.
const LASTS: Duration = Duration::from_secs(1);
const BEAT: Duration = Duration::from_millis(20);
const MAX_BATCH_BYTES: usize = 1 << 20;
const MAX_CALLS_A_BEAT: usize = 200;
const NEIGHBOUR_REQUESTS: usize = 40;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Size {
    Shortest,
    Longest,
}

/// An empty call of each kind. Those that empty the long list come last.
fn kinds() -> Vec<Call> {
    let of_field = |number| {
        let mut bytes = Vec::new();
        encode_key(number, WireType::LengthDelimited, &mut bytes);
        Request::decode(&[&bytes[..], &[0]].concat()[..]).ok()?.call
    };
    let mut kinds = Vec::from_iter((1..1000).filter_map(of_field));
    kinds.sort_by_key(|kind| matches!(kind, Call::Checkout(_) | Call::Erase(_)));
    kinds
}

/// A valid call. Three in four go to the long list, and the others to lists that are new.
fn fill(mut call: Call, size: Size, number: usize) -> Call {
    let most = |count| if size == Size::Longest { count } else { 1 };
    let name = |number: usize| format!("{number:0width$}", width = most(MAX_NAME));
    let list = if number % 4 < 3 { FULL_LIST.into() } else { format!("mallory.{}", uuid::Uuid::now_v7()) };
    let (item, shopper, text) = (item_name(number % 1000), name(0), "x".repeat(most(MAX_TEXT)));
    let items = || Vec::from_iter((0..most(MAX_CLAIMED)).map(|nth| item_name(number % 1000 + nth)));
    let (id, copies, brief) =
        (uuid::Uuid::now_v7().to_string(), Some(most(2) as u32), !number.is_multiple_of(16));
    match &mut call {
        Call::Add(it) => (it.list, it.item, it.copies) = (list, item, copies),
        Call::Change(it) => (it.list, it.item, it.by, it.copies) = (list, item, 1, copies),
        Call::Set(it) => (it.list, it.item, it.quantity, it.copies) = (list, item, 1, copies),
        Call::Remove(it) => (it.list, it.item, it.copies) = (list, name(number), copies),
        Call::Put(it) => (it.list, it.field, it.text, it.copies) = (list, name(number % 100), text, copies),
        Call::Unset(it) => (it.list, it.field, it.copies) = (list, name(number % 100), copies),
        Call::Batch(it) => {
            let put = |nth| BatchEdit {
                op: Op::Put.into(),
                field: Some(name(nth)),
                text: Some(text.clone()),
                ..Default::default()
            };
            (it.list, it.edits) = (list, (0..most(MAX_BATCH)).map(put).collect());
        }
        Call::Claim(it) => (it.list, it.items, it.shopper, it.brief) = (list, items(), shopper, brief),
        Call::Keep(it) => (it.list, it.items, it.shopper, it.brief) = (list, items(), shopper, brief),
        Call::Release(it) => (it.list, it.item, it.shopper, it.brief) = (list, item, shopper, brief),
        Call::Checkout(it) => {
            (it.list, it.shopper, it.round, it.brief) = (list, shopper, number as u64, brief)
        }
        Call::CheckoutExpecting(it) => {
            let items = (0..most(3000)).map(|nth| Item { name: name(nth), quantity: 1 }).collect();
            (it.list, it.shopper, it.expect, it.brief) = (list, shopper, Some(Expected { items }), brief);
        }
        Call::Erase(it) => (it.list, it.brief) = (list, brief),
        Call::Read(it) => (it.list, it.ordered) = (list, size == Size::Longest),
        Call::Outcome(it) => (it.list, it.id) = (list, id),
        Call::Receipt(it) => (it.list, it.round) = (list, number as u64),
        Call::Join(it) => it.list = list,
        Call::CounterAdd(it) => (it.counter, it.copies) = (list, copies),
        Call::CounterTake(it) => (it.counter, it.amount) = (list, 1),
        Call::CounterTakeExactly(it) => (it.counter, it.amount, it.exact) = (list, 1, true),
        Call::CounterReset(it) => it.counter = list,
        Call::CounterRead(it) => (it.counter, it.ordered) = (list, size == Size::Longest),
        Call::CounterOutcome(it) => (it.counter, it.id) = (list, id),
        Call::CounterJoin(it) => it.counter = list,
    }
    call
}

async fn flood(
    port: &Port,
    credential: String,
    kind: &Call,
    size: Size,
    has_sent: &AtomicBool,
) -> Result<()> {
    let mut gateway = port.http2(OPEN_WINDOW).await?;
    let read = ReadRequest { list: "mallory.first".into(), ..Default::default() };
    discard(gateway.call("/trellis.v1.Lists/Read", &read).await?).await?;
    gateway.credential = Some(credential);
    let (answers, mut body) = gateway.stream("/trellis.v1.Lists/Pipeline").await?;
    tokio::spawn(discard(answers));
    let request =
        |number: usize| Request { tag: number as u64 + 1, call: Some(fill(kind.clone(), size, number)) };
    let count = (MAX_BATCH_BYTES / request(0).encoded_len()).min(MAX_CALLS_A_BEAT);
    let mut beat = tokio::time::interval(BEAT);
    for first in (0..).step_by(count) {
        beat.tick().await;
        send(&mut body, framed(&Requests { requests: (first..first + count).map(request).collect() }))
            .await?;
        has_sent.store(true, Relaxed);
    }
    Ok(())
}

/// Gives the nodes' peak of memory.
fn withstand(siege: &Siege, number: usize, kind: &Call, size: Size) -> u64 {
    let port = siege.target(Attacker::Household).unwrap().grpc;
    // The first prefix pays, so each flood has a whole allowance.
    let credential =
        siege.mint(&["write", "--prefix", &format!("{number}."), "--prefix", "mallory."]).unwrap();
    let (began, has_sent, (stop, stopped)) =
        (Instant::now(), AtomicBool::new(false), tokio::sync::oneshot::channel::<()>());
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| {
            siege::runtime().block_on(async {
                let again_and_again = async {
                    loop {
                        let _ = flood(&port, credential.clone(), kind, size, &has_sent).await;
                        tokio::time::sleep(BEAT).await;
                    }
                };
                tokio::select! { () = again_and_again => {}, _ = stopped => {} }
            })
        });
        let is_over = |requests, _| {
            requests >= NEIGHBOUR_REQUESTS && has_sent.load(Relaxed) && began.elapsed() > LASTS
                || began.elapsed() > PATIENCE
        };
        let outcome = siege.suffer(None, is_over);
        drop(stop);
        outcome.unwrap()
    });
    let longest = outcome.edit_waits.iter().chain(&outcome.read_waits).max();
    let what = format!(
        "{size:?} {:.18}: {} MiB, and the neighbour waited {longest:?}",
        format!("{kind:?}"),
        outcome.peak_mib
    );
    println!("{what}");
    assert!(has_sent.load(Relaxed), "{what}");
    assert_eq!(siege.metric("trellis_errors_total{code=\"invalid\"}").unwrap(), 0.0, "{what}");
    assert_eq!(outcome.failures, [""; 0], "{what}");
    assert!(outcome.peak_mib < MEMORY_MIB, "{what}");
    outcome.peak_mib
}

/// The promise is for one household, so a flood that has left much behind gets a successor on a new cluster.
fn withstand_every_kind(size: Size, paused: Option<&str>) {
    let mut kinds = kinds().into_iter().enumerate().peekable();
    while kinds.peek().is_some() {
        let cluster = Cluster::launch(super::config(1));
        let siege = Siege { cluster: &cluster, node: WEST };
        siege.fill_list(super::ITEMS).unwrap();
        paused.inspect(|node| cluster.pause(node).unwrap());
        kinds.find(|(number, kind)| withstand(&siege, *number, kind, size) > MEMORY_MIB / 2);
    }
}

#[test]
fn the_shortest_calls_of_every_kind_harm_nobody() {
    withstand_every_kind(Size::Shortest, None);
}

#[test]
fn the_longest_calls_of_every_kind_harm_nobody() {
    withstand_every_kind(Size::Longest, None);
}

#[test]
fn the_longest_calls_of_every_kind_harm_nobody_while_a_peer_is_paused() {
    withstand_every_kind(Size::Longest, Some(NORTH));
}
