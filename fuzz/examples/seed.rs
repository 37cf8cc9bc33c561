//! Fills `corpus/` with real inputs for each target to start from.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use prost::Message;
use trellis_api::{Request, Requests};
use trellis_fuzz::cluster::{Cluster, Machine, SHARD, UNIX_MILLIS};
use trellis_fuzz::{door, story};
use trellis_lattice::{Dot, EditRequest, Epoch, Frontier, Key, Token};
use trellis_map::Change;
use trellis_mesh::{Mesh, NodeId, Now, Region, Settings};
use trellis_replica::backup::{Item, export};
use trellis_replica::store::{Store, Table};
use trellis_replica::{Action, Answer};

const PATHS: &str = r#"/v1/lists/h%C3%B6me/add {"item":"milk"}
/v1/counters/stock/take {"amount":1}
/v1/lists/home?ordered=true&token=
/v1/lists/home/receipts/0
/v1/lists/home/watch
/v1/counters/stock/outcomes/01a3185c-5000-7000-8000-000000000000"#;

fn keep(target: &str, input: impl AsRef<[u8]>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(input.as_ref()))), input).unwrap();
}

/// The story loses nothing, so none of its own tokens has an epoch.
fn with_each_part_of_format_6(token: &Token) -> [Token; 4] {
    let [mut after_a_loss, mut partly_spread, mut all_spread] = [(); 3].map(|()| token.clone());
    let next = Frontier { turn: token.frontier.turn + 1, ..token.frontier.clone() };
    after_a_loss.frontier.turn = 0;
    after_a_loss.note_epoch(Epoch { of_shard: 1_800_000_000_000, of_object: 1 << 19 }, &next);
    after_a_loss.cover(&next, 0);
    partly_spread.note_spread(&next.seen.iter().map(|last| Dot { number: 1, ..last }).collect());
    all_spread.note_spread(&next.seen);
    [token.clone(), after_a_loss, partly_spread, all_spread]
}

fn main() {
    let requests = story::requests().into_iter().map(|call| Request { tag: 1, call: Some(call) }).collect();
    keep("grpc_request", Requests { requests }.encode_to_vec());
    keep("json_request", story::json());
    keep("http_path", PATHS);
    keep("credential", "{\"alg\":\"HS256\"}\n{\"rights\":\"read\",\"prefix\":\"a\",\"exp\":1,\"iat\":0}");
    for (algorithm, key) in [
        ("RS256", r#""kty":"RSA","n":"AQAB","e":"AQAB""#),
        ("ES256", r#""kty":"EC","crv":"P-256","x":"AQAB","y":"AQAB""#),
        ("EdDSA", r#""kty":"OKP","crv":"Ed25519","x":"AQAB""#),
    ] {
        keep("provider_keys", format!("{{\"keys\":[{{{key}}}]}}\n{{\"alg\":\"{algorithm}\"}}\n{{}}\nsigned"));
    }
    keep("transport_frame", [&[7][..], &[2, 0, 0, 0, 1, 0, 0, 1, 3, 0], b"hi"].concat());
    let packed = zstd::bulk::compress(&b"almond milk ".repeat(30), 1).unwrap();
    keep("transport_frame", [&[7, packed.len() as u8, 0, 1], &packed[..]].concat());
    keep("transport_frame", [&[7, packed.len() as u8, 0, 0, 0, 1, 0, 0, 0x80], &packed[..]].concat());
    let calls = story::calls();
    keep(
        "passed_on_call",
        Vec::from_iter(calls.iter().flat_map(|call| postcard::to_stdvec(&(1u64, call)).unwrap())),
    );

    let mut map = door::map(3);
    keep("cluster_map", postcard::to_stdvec(&map).unwrap());
    map.apply(&Change::Leave(NodeId(1))).unwrap();
    map.advance(&Default::default(), &mut 8);
    keep("cluster_map", postcard::to_stdvec(&map).unwrap());

    heartbeats();
    frames();
    let mut alone = Cluster::new(1);
    story::tell(&mut alone, &calls);
    alone.run(20);
    for (_, answer) in &alone.answers {
        if let Answer::Edited { token } = answer {
            for token in with_each_part_of_format_6(token) {
                keep("token", door::seal().token(&Key::new('l', "home"), &token).text());
                let mut content = Vec::new();
                token.write(&mut content);
                keep("token", content);
            }
        }
    }
    disk(&alone);
    // Before the story's checkout and erase, its list has more kinds of rows.
    for end in [9, 16] {
        let mut alone = Cluster::new(1);
        story::tell(&mut alone, &calls[..end]);
        alone.run(20);
        disk(&alone);
    }
    long_list();
}

/// One of more than 32 rows is stored as a table.
fn long_list() {
    let add = |n| door::check(&story::parse(format!("add {{\"item\":\"{n}\"}}").as_bytes())?);
    let mut alone = Cluster::new(1);
    story::tell(&mut alone, &Vec::from_iter((0..40).map(|n| add(n).unwrap())));
    alone.run(20);
    disk(&alone);
}

fn heartbeats() {
    let now = |step: u64| Now {
        uptime: Duration::from_millis(50 * step),
        system_micros: (UNIX_MILLIS + 50 * step) * 1000,
    };
    let mesh = |n: u8| {
        Mesh::new(Settings { node: NodeId(n.into()), region: Region(n), regions: 5, life: 1 }, now(0))
    };
    let (mut meshes, mut input) = ([0, 1, 2, 3, 4].map(mesh), Vec::new());
    meshes.iter_mut().for_each(|mesh| mesh.set_neighbours(&[0, 1, 2, 3, 4].map(NodeId)));
    for (step, from) in (1..12).flat_map(|step| (0..5).map(move |from| (step, from))) {
        let mut sent = Vec::new();
        meshes[usize::from(from)].tick(now(step), &mut sent);
        for (NodeId(to), heartbeat) in sent {
            meshes[usize::from(to)].receive(now(step), NodeId(from), &heartbeat).unwrap();
            if to == 0 {
                input.extend([&[heartbeat.len() as u8], &heartbeat[..]].concat());
            }
        }
    }
    keep("heartbeat", input);
}

/// Every message of a cluster in which one node starts again with an empty disk.
fn frames() {
    let mut cluster = story::under_way();
    story::tell(&mut cluster, &story::calls()[4..]);
    cluster.run(20);
    cluster.hosts[2] = Cluster::unstarted(3).hosts.remove(2);
    cluster.machines[2].store = Default::default();
    cluster = cluster.start();
    cluster.run(40);
    for (to, machine) in (0..).zip(&cluster.machines) {
        for (NodeId(from), frame) in &machine.received {
            for (_, piece) in trellis_replica::split(frame).flatten() {
                keep("host_frame", [&[to + 3 * *from as u8], piece].concat());
            }
        }
    }
}

fn piece(kind: u8, bytes: &[u8]) -> Vec<u8> {
    [&[kind][..], &(bytes.len() as u16).to_le_bytes(), bytes].concat()
}

fn disk(alone: &Cluster) {
    let Machine { store, log, .. } = &alone.machines[0];
    let Ok(_) = alone.hosts[0].visit_objects(SHARD, store, u64::MAX, |foreign| {
        for flags in [0u8, 7] {
            keep("imported_object", postcard::to_stdvec(&(flags, &foreign)).unwrap());
        }
        ControlFlow::Continue(())
    });
    let Ok(Some(base)) = store.get(Table::Bases, &SHARD.0.to_be_bytes()) else { panic!("no checkpoint") };
    keep("log_record", [&[0], &base[..]].concat());
    for (kind, batches) in
        [1, 2].into_iter().flat_map(|kind| (1..=log.len()).map(move |end| (kind, &log[..end])))
    {
        keep("log_record", [vec![kind], batches.concat()].concat());
    }
    let mut stream = Vec::new();
    let Ok(()) = export(store, SHARD, trellis_format::FORMAT_5, |item| {
        if let Item::Object(key, _, object) = &item {
            let mut input = [vec![key.as_bytes()[0]], piece(0, object)].concat();
            for call in story::calls().iter().filter(|call| call.key == *key) {
                match &call.action {
                    Action::Edit(EditRequest { edit, .. }) => input.extend(piece(6, edit)),
                    Action::Order { operation, .. } => input.extend(piece(3, operation)),
                    _ => {}
                }
            }
            keep("object", input);
        }
        let item = postcard::to_stdvec(&item).unwrap();
        stream.extend([&(item.len() as u32).to_le_bytes(), &item[..]].concat());
        ControlFlow::Continue(())
    });
    keep("backup", stream);
}
