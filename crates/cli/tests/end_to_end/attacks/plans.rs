//! The attacks. Each runs until it is dropped, and starts again if the node hangs up on it.

use std::future::pending;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::future::{LocalBoxFuture, join_all, try_join_all};
use futures_util::{FutureExt, StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{interval, sleep, timeout};
use tokio_rustls::client::TlsStream;
use tonic_health::pb::HealthCheckRequest;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use trellis_api::request::Call;
use trellis_api::{
    AddRequest, ClaimRequest, OutcomeRequest, ReadRequest, ReleaseRequest, RemoveRequest, Request, Requests,
    WatchRequest,
};

use super::wire::{Http2, OPEN_WINDOW, Port, discard, framed, send};

pub const FULL_LIST: &str = "mallory.full";
const PIPELINE: &str = "/trellis.v1.Lists/Pipeline";
/// A household may be out of work when a volley comes, and then none of it gets as far as taking memory.
const BETWEEN_VOLLEYS: Duration = Duration::from_secs(1);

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
    /// The start of the metrics that show it to have been turned away. If it is empty, none are fetched.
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
    reconnecting_strangers by Stranger shows CLOSED,
    peer_handshakes by Stranger shows "trellis_refused_handshakes_total",
    unread_watches by Household shows MEMORY,
    unread_gets by Household shows MEMORY,
    unread_pipelines by Household shows MEMORY,
    unfinished_bodies by Household shows MEMORY,
    claims_at_once by Household shows HOUSEHOLD,
    every_watch by Household shows MEMORY,
    long_reads by Household shows HOUSEHOLD,
    changed_long_reads by Household shows HOUSEHOLD,
    new_lists by Household shows HOUSEHOLD,
    unknown_outcomes by Household shows WORK,
    flood_of_calls by Household shows WORK,
    every_connection by Household shows MEMORY,
    unread_gets_of_a_server by AllLists shows NODE_MEMORY,
    every_event_stream_of_a_server by AllLists shows NODE_MEMORY,
    new_lists_of_a_server by AllLists shows "trellis_overloaded_total",
}

/// No attack, but twice the busiest list that the store is made for. It must show no sign.
#[allow(dead_code, reason = "only the example has the idle machine that this needs")]
pub const BUSY_FAMILY: Attack = Attack {
    name: "busy_family",
    by: Attacker::Household,
    sign: HOUSEHOLD,
    run: |target| busy_family(target).boxed_local(),
};

/// For a cluster whose links are jammed.
pub const WAITING_CLAIMS: Attack = Attack {
    name: "waiting_claims",
    by: Attacker::AllLists,
    sign: "trellis_overloaded_total",
    run: |target| waiting_claims(target).boxed_local(),
};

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

/// Each sends 5,000 probes at once, and comes back when it is cut off or has waited a second.
async fn reconnecting_strangers(target: &Target) -> Result<()> {
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let probe = |stream: u32| {
        [&b"\0\0\x0d\x01\x05"[..], &stream.to_be_bytes(), b"\x82\x87\x04\x06/livez\x01\x01x"].concat()
    };
    let probes: Vec<u8> = preface.iter().copied().chain((1..10_000).step_by(2).flat_map(probe)).collect();
    let visit = async || {
        let mut stream = target.http.tls("h2").await?;
        stream.write_all(&probes).await?;
        anyhow::Ok(timeout(Duration::from_secs(1), stream.read_to_end(&mut Vec::new())).await??)
    };
    crowd(200, async || drop(visit().await)).await
}

/// From an address that no member has.
async fn peer_handshakes(target: &Target) -> Result<()> {
    let hello = target.peer.client_hello()?;
    let visit = async || {
        let socket = TcpSocket::new_v4()?;
        socket.bind(([127, 0, 0, 2], 0).into())?;
        // Closed sockets would otherwise linger, and use up the machine's ports.
        socket.set_zero_linger()?;
        let mut stream = socket.connect(target.peer.address).await?;
        stream.write_all(&hello).await?;
        stream.read_u8().await
    };
    crowd(200, async || {
        let _ = visit().await;
        sleep(Duration::from_millis(20)).await;
    })
    .await
}

async fn crowd(size: usize, visit: impl AsyncFn()) -> Result<()> {
    let persist = async |_| loop {
        visit().await;
        tokio::task::yield_now().await;
    };
    join_all((0..size).map(persist)).await;
    Ok(())
}

/// Not among the others, since it needs a node with few descriptors.
pub async fn idle_connections(target: &Target, each: usize) -> Result<Vec<TcpStream>> {
    let ports = [&target.http, &target.grpc, &target.peer].into_iter().cycle().take(3 * each);
    Ok(try_join_all(ports.map(|port| TcpStream::connect(port.address))).await?)
}

async fn unread_watches(target: &Target) -> Result<()> {
    let (mut connection, mut watches) = (target.grpc.http2(0).await?, Vec::new());
    let request = WatchRequest { list: FULL_LIST.into(), token: String::new() };
    loop {
        for _ in 0..80 {
            watches.push(connection.call("/trellis.v1.Lists/Watch", &request).await?);
        }
        sleep(BETWEEN_VOLLEYS).await;
    }
}

async fn unread_gets(target: &Target) -> Result<()> {
    let mut held = Vec::new();
    loop {
        held.push(volley_of_gets(target).await?);
        sleep(BETWEEN_VOLLEYS).await;
    }
}

async fn unread_gets_of_a_server(target: &Target) -> Result<()> {
    let _held = volley_of_gets(target).await?;
    pending().await
}

/// Each on a connection of its own.
async fn volley_of_gets(target: &Target) -> Result<Vec<TlsStream<TcpStream>>> {
    let request = target.http.head("GET", &format!("/v1/lists/{FULL_LIST}")) + "\r\n";
    let ask = async |_| {
        let mut stream = target.http.tls("http/1.1").await?;
        stream.write_all(request.as_bytes()).await?;
        anyhow::Ok(stream)
    };
    try_join_all((0..80).map(ask)).await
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

fn claim(item: usize) -> Call {
    let (list, item, shopper) = (FULL_LIST.into(), item_name(item), "mallory".into());
    Call::Claim(ClaimRequest { list, item, shopper, ..Default::default() })
}

async fn claims_at_once(target: &Target) -> Result<()> {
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

/// No two of its reads can share a view. They ask for no JSON, so as to get their turns sooner.
async fn changed_long_reads(target: &Target) -> Result<()> {
    let add = Call::Add(AddRequest { list: FULL_LIST.into(), item: item_name(0), ..Default::default() });
    let read = Call::Read(ReadRequest { list: FULL_LIST.into(), ..Default::default() });
    pipeline(&target.grpc, Duration::from_millis(10), || batch([add.clone(), read.clone()].into_iter())).await
}

/// Thirty members at one node make 1,000 claims a second as single calls, and release each. For every other claim
/// they add the item first, and remove it afterwards. That is `scenarios/hot-list.toml` at twice its rate.
async fn busy_family(target: &Target) -> Result<()> {
    async fn errand(mut member: Http2, number: usize) -> Result<()> {
        let (list, shopper) = (|| "mallory.family".to_owned(), || format!("member-{}", number % 30));
        let is_own = number.is_multiple_of(2);
        let item = || {
            if is_own {
                uuid::Uuid::from_u128(number as u128).to_string()
            } else {
                format!("shelf-{}", number % 100)
            }
        };
        if is_own || number < 100 {
            let add = AddRequest { list: list(), item: item(), ..Default::default() };
            discard(member.call("/trellis.v1.Lists/Add", &add).await?).await?;
        }
        let brief = !number.is_multiple_of(25);
        let claim =
            ClaimRequest { list: list(), item: item(), shopper: shopper(), brief, ..Default::default() };
        discard(member.call("/trellis.v1.Lists/Claim", &claim).await?).await?;
        if is_own {
            let remove = RemoveRequest { list: list(), item: item(), ..Default::default() };
            discard(member.call("/trellis.v1.Lists/Remove", &remove).await?).await?;
        }
        let release = ReleaseRequest {
            list: list(),
            item: item(),
            shopper: shopper(),
            brief: true,
            ..Default::default()
        };
        discard(member.call("/trellis.v1.Lists/Release", &release).await?).await
    }
    let members = try_join_all((0..30).map(|_| target.grpc.http2(OPEN_WINDOW))).await?;
    let mut beat = interval(Duration::from_millis(1));
    for (number, member) in members.iter().cycle().enumerate() {
        beat.tick().await;
        tokio::spawn(errand(member.clone(), number));
    }
    Ok(())
}

/// Each asks for the list, so memory is set aside while it waits.
async fn waiting_claims(target: &Target) -> Result<()> {
    let claims = || batch((0..20).map(claim));
    try_join_all((0..4).map(|_| pipeline(&target.grpc, Duration::from_millis(100), claims))).await.map(drop)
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
