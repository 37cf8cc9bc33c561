//! The attacks. Each runs until it is dropped, and starts again if the node hangs up on it.

use std::future::pending;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::future::{LocalBoxFuture, join_all, try_join_all};
use futures_util::{FutureExt, StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{interval, sleep};
use tonic_health::pb::HealthCheckRequest;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use trellis_api::request::Call;
use trellis_api::{AddRequest, ClaimRequest, OutcomeRequest, ReadRequest, Request, Requests, WatchRequest};

use super::wire::{OPEN_WINDOW, Port, discard, framed, send};

pub const FULL_LIST: &str = "mallory.full";
const PIPELINE: &str = "/trellis.v1.Lists/Pipeline";

pub struct Target {
    pub http: Port,
    pub grpc: Port,
    pub peer: Port,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Attacker {
    Stranger,
    Household,
    AllLists,
}

pub struct Attack {
    pub name: &'static str,
    pub by: Attacker,
    /// The start of the metrics that show it to have been turned away.
    pub sign: &'static str,
    pub run: fn(&Target) -> LocalBoxFuture<Result<()>>,
}

macro_rules! attacks {
    ($($name:ident by $by:ident shows $sign:expr,)*) => {
        pub const ATTACKS: &[Attack] = &[$(Attack {
            name: stringify!($name),
            by: Attacker::$by,
            sign: $sign,
            run: |target| $name(target).boxed_local(),
        },)*];
    };
}

const CLOSED: &str = "trellis_closed_connections_total";
const EVICTED: &str = "trellis_closed_connections_total{reason=\"evicted\"}";
const MEMORY: &str = "trellis_overloaded_total{reason=\"household_memory\"}";
const NODE_MEMORY: &str = "trellis_overloaded_total{reason=\"node_memory\"}";
const WORK: &str = "trellis_overloaded_total{reason=\"household_work\"}";
const HOUSEHOLD: &str = "trellis_overloaded_total{reason=\"household_";

attacks! {
    reset_probes by Stranger shows CLOSED,
    unread_reflection by Stranger shows "trellis_overloaded_total{reason=\"connection_memory\"}",
    unfinished_headers by Stranger shows EVICTED,
    bad_handshakes by Stranger shows "trellis_dropped_log_lines_total",
    unread_watches by Household shows MEMORY,
    unread_gets by Household shows MEMORY,
    unread_pipelines by Household shows MEMORY,
    unfinished_bodies by Household shows MEMORY,
    claims_at_once by Household shows HOUSEHOLD,
    every_watch by Household shows MEMORY,
    long_reads by Household shows HOUSEHOLD,
    new_lists by Household shows HOUSEHOLD,
    unknown_outcomes by Household shows WORK,
    flood_of_calls by Household shows WORK,
    every_connection by Household shows MEMORY,
    unread_gets_of_a_server by AllLists shows NODE_MEMORY,
    every_event_stream_of_a_server by AllLists shows NODE_MEMORY,
    new_lists_of_a_server by AllLists shows "trellis_overloaded_total",
}

async fn reset_probes(target: &Target) -> Result<()> {
    let mut connection = target.http.http2(OPEN_WINDOW).await?;
    let path = format!("/readyz/ordered?{}", "~".repeat(200));
    loop {
        let mut probes = Vec::new();
        for _ in 0..100 {
            probes.push(connection.get(&path).await?);
        }
        // A stream that is reset before the server has seen it costs nothing.
        sleep(Duration::from_millis(1)).await;
    }
}

async fn unread_reflection(target: &Target) -> Result<()> {
    let (mut connection, mut calls) = (target.grpc.http2(0).await?, Vec::new());
    let message_request = Some(MessageRequest::FileContainingSymbol("trellis.v1.Lists".into()));
    let question = framed(&ServerReflectionRequest { host: String::new(), message_request }).repeat(4);
    for _ in 0..10_000 {
        let mut call = connection.stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo").await?;
        call.1.send_data(question.clone().into(), false)?;
        calls.push((
            call,
            connection.call("/grpc.health.v1.Health/Watch", &HealthCheckRequest::default()).await?,
        ));
        tokio::task::yield_now().await;
    }
    pending().await
}

async fn unfinished_headers(target: &Target) -> Result<()> {
    let head = target.http.head("GET", "/livez") + "x-padding: " + &"x".repeat(400_000);
    let hold = async |length| {
        let mut stream = target.http.tls("http/1.1").await?;
        stream.write_all(&head.as_bytes()[..length]).await?;
        anyhow::Ok(stream)
    };
    // Some are too long for any server, and some just short enough for this one.
    let lengths = [400_000, 60_000].into_iter().cycle().take(2000);
    let _held: Vec<_> = stream::iter(lengths).map(hold).buffer_unordered(50).collect().await;
    pending().await
}

/// Each is a TLS alert that the library thinks worth a warning.
async fn bad_handshakes(target: &Target) -> Result<()> {
    loop {
        for port in [&target.http, &target.grpc, &target.peer] {
            let mut socket = TcpStream::connect(port.address).await?;
            socket.write_all(&[21, 3, 3, 0, 2, 1, 112, 22, 3, 3, 0, 4, 99, 0, 0, 0]).await?;
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
        sleep(Duration::from_millis(1)).await;
    }
}

/// Not among the others, since it needs a node with few descriptors.
pub async fn idle_connections(target: &Target, each: usize) -> Result<Vec<TcpStream>> {
    let ports = [&target.http, &target.grpc, &target.peer].into_iter().cycle().take(3 * each);
    Ok(try_join_all(ports.map(|port| TcpStream::connect(port.address))).await?)
}

async fn unread_watches(target: &Target) -> Result<()> {
    let (mut connection, mut watches) = (target.grpc.http2(0).await?, Vec::new());
    let request = WatchRequest { list: FULL_LIST.into(), token: String::new() };
    for _ in 0..80 {
        watches.push(connection.call("/trellis.v1.Lists/Watch", &request).await?);
    }
    pending().await
}

/// Each on a connection of its own.
async fn unread_gets(target: &Target) -> Result<()> {
    let request = target.http.head("GET", &format!("/v1/lists/{FULL_LIST}")) + "\r\n";
    let ask = async |_| {
        let mut stream = target.http.tls("http/1.1").await?;
        stream.write_all(request.as_bytes()).await?;
        anyhow::Ok(stream)
    };
    let _held = try_join_all((0..80).map(ask)).await?;
    pending().await
}

async fn unread_gets_of_a_server(target: &Target) -> Result<()> {
    unread_gets(target).await
}

async fn unread_pipelines(target: &Target) -> Result<()> {
    let reads =
        batch((0..1000).map(|_| Call::Read(ReadRequest { list: FULL_LIST.into(), ..Default::default() })));
    let flood = async |_| -> Result<()> {
        let (_unread, mut body) = target.grpc.http2(0).await?.stream(PIPELINE).await?;
        loop {
            send(&mut body, framed(&reads)).await?;
        }
    };
    join_all((0..100).map(flood)).await.into_iter().collect()
}

async fn unfinished_bodies(target: &Target) -> Result<()> {
    let mut connection = target.grpc.http2(OPEN_WINDOW).await?;
    let most_of_a_message = framed(&WatchRequest { list: "x".repeat(4_000_000), token: String::new() });
    let mut calls = Vec::new();
    for method in ["/trellis.v1.Lists/Read", PIPELINE].into_iter().cycle().take(200) {
        let mut call = connection.stream(method).await?;
        let _ = send(&mut call.1, most_of_a_message.slice(..3_900_000)).await;
        calls.push(call);
    }
    pending().await
}

async fn claims_at_once(target: &Target) -> Result<()> {
    let claim = |item| {
        let (list, item, shopper) = (FULL_LIST.into(), item_name(item), "mallory".into());
        Call::Claim(ClaimRequest { list, item, shopper, ..Default::default() })
    };
    pipeline(&target.grpc, Duration::from_secs(5), || batch((0..1000).map(claim))).await
}

async fn every_watch(target: &Target) -> Result<()> {
    let (mut connection, mut watches) = (target.grpc.http2(OPEN_WINDOW).await?, Vec::new());
    for _ in 0..1000 {
        let mut calls = Vec::new();
        for number in 0..100 {
            let request = WatchRequest { list: format!("mallory.watched-{number}"), token: String::new() };
            calls.push(connection.call("/trellis.v1.Lists/Watch", &request).await?);
        }
        watches.push(try_join_all(calls).await?);
    }
    pending().await
}

async fn every_event_stream_of_a_server(target: &Target) -> Result<()> {
    let mut watches = Vec::new();
    for _ in 0..500 {
        let (mut connection, mut calls) = (target.http.http2(OPEN_WINDOW).await?, Vec::new());
        for number in 0..200 {
            calls.push(connection.get(&format!("/v1/lists/mallory.watched-{number}/watch")).await?);
        }
        watches.push(try_join_all(calls).await?);
    }
    pending().await
}

/// Each shows the credential, and then begins a long header.
async fn every_connection(target: &Target) -> Result<()> {
    let head = target.http.head("GET", "/v1/lists/mallory.empty");
    let (requests, mut held) = (format!("{head}\r\n{head}x-padding: {}", "x".repeat(30_000)), Vec::new());
    for _ in 0..3000 {
        let mut stream = target.http.tls("http/1.1").await?;
        stream.write_all(requests.as_bytes()).await?;
        held.push(stream);
    }
    pending().await
}

async fn long_reads(target: &Target) -> Result<()> {
    let (mut connection, mut beat) =
        (target.http.http2(OPEN_WINDOW).await?, interval(Duration::from_millis(10)));
    loop {
        beat.tick().await;
        tokio::spawn(discard(connection.get(&format!("/v1/lists/{FULL_LIST}")).await?));
    }
}

async fn new_lists(target: &Target) -> Result<()> {
    let add = |_| {
        let list = format!("mallory.{}", uuid::Uuid::now_v7());
        Call::Add(AddRequest { list, item: "x".repeat(250), ..Default::default() })
    };
    pipeline(&target.grpc, Duration::from_millis(10), || batch((0..1000).map(add))).await
}

async fn new_lists_of_a_server(target: &Target) -> Result<()> {
    new_lists(target).await
}

async fn unknown_outcomes(target: &Target) -> Result<()> {
    let lookup = |number: u16| {
        let earlier = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 600_000;
        let random = number.to_be_bytes().repeat(5).try_into().unwrap();
        let id = uuid::Builder::from_unix_timestamp_millis(earlier, &random).into_uuid().to_string();
        Call::Outcome(OutcomeRequest { list: FULL_LIST.into(), id, token: String::new() })
    };
    pipeline(&target.grpc, Duration::from_secs(1), || batch((0..4000).map(lookup))).await
}

/// Edits as single calls, a hundred at a time on each of twenty connections.
async fn flood_of_calls(target: &Target) -> Result<()> {
    let add = AddRequest { list: "mallory.busy".into(), item: "milk".into(), ..Default::default() };
    let flood = async |_| -> Result<()> {
        let mut connection = target.grpc.http2(OPEN_WINDOW).await?;
        loop {
            let mut calls = Vec::new();
            for _ in 0..100 {
                calls.push(discard(connection.call("/trellis.v1.Lists/Add", &add).await?));
            }
            join_all(calls).await;
        }
    };
    try_join_all((0..20).map(flood)).await.map(drop)
}

/// Sends a batch at every beat, and reads the answers.
async fn pipeline(port: &Port, every: Duration, next: impl Fn() -> Requests) -> Result<()> {
    let (answers, mut body) = port.http2(OPEN_WINDOW).await?.stream(PIPELINE).await?;
    tokio::spawn(discard(answers));
    let mut beat = interval(every);
    loop {
        beat.tick().await;
        send(&mut body, framed(&next())).await?;
    }
}

fn batch(calls: impl Iterator<Item = Call>) -> Requests {
    Requests { requests: (1..).zip(calls).map(|(tag, call)| Request { tag, call: Some(call) }).collect() }
}

pub fn item_name(number: usize) -> String {
    format!("{number:0250}")
}
