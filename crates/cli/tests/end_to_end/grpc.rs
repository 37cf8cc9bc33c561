//! gRPC through the generated stubs alone: single calls, and the pipelined stream.

use std::collections::BTreeMap;

use serde_json::json;
use tonic::transport::Channel;
use tonic::{Code, Status};
use trellis_api::lists_client::ListsClient;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::*;

use crate::harness::{Cluster, EAST, PATIENCE, WEST, block_on, new_id, preloadable};

async fn connect(cluster: &Cluster, node: &str) -> ListsClient<Channel> {
    ListsClient::connect(format!("http://{}", cluster.grpc(node))).await.unwrap()
}

/// Repeats a call for as long as its failure may pass.
async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<tonic::Response<T>, Status>) -> T {
    loop {
        match call().await {
            Ok(response) => return response.into_inner(),
            Err(status) => {
                assert!([Code::Unavailable, Code::DeadlineExceeded].contains(&status.code()), "{status}")
            }
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

/// Sends batches on one stream and closes it. Returns the answers by their tags, which count from 1.
async fn pipeline(lists: &mut ListsClient<Channel>, calls: Vec<Option<Call>>) -> BTreeMap<u64, Answer> {
    let requests: Vec<_> = (1..).zip(calls).map(|(tag, call)| Request { tag, call }).collect();
    let batches: Vec<_> = requests.chunks(7).map(|batch| Requests { requests: batch.to_vec() }).collect();
    let mut responses = lists.pipeline(tokio_stream::iter(batches)).await.unwrap().into_inner();
    let mut answers = BTreeMap::new();
    while let Some(batch) = responses.message().await.unwrap() {
        for response in batch.responses {
            assert_eq!(answers.insert(response.tag, response.answer.unwrap()), None, "answered twice");
        }
    }
    assert!(answers.keys().eq(requests.iter().map(|request| &request.tag)), "{answers:?}");
    answers
}

fn add(list: &str, item: &str) -> AddRequest {
    AddRequest { list: list.into(), item: item.into(), ..Default::default() }
}

fn item(name: &str, quantity: i64) -> Item {
    Item { name: name.into(), quantity }
}

#[test]
fn single_calls_do_the_whole_job_and_share_their_tokens_with_http() {
    let cluster = Cluster::healthy();
    let over_http = cluster.list();
    let list = || over_http.name.clone();
    let token = block_on(async {
        let (mut west, mut east) = (connect(&cluster, WEST).await, connect(&cluster, EAST).await);
        let (milk, ann) = (|| "milk".to_owned(), || "ann".to_owned());
        west.add(add(&list(), "milk")).await.unwrap();
        west.add(add(&list(), "tea")).await.unwrap();
        west.change(ChangeRequest { list: list(), item: milk(), by: 2, ..Default::default() }).await.unwrap();
        west.set(SetRequest { list: list(), item: "eggs".into(), quantity: 6, ..Default::default() })
            .await
            .unwrap();
        let remove = RemoveRequest { list: list(), item: "tea".into(), ..Default::default() };
        let token = west.remove(remove).await.unwrap().into_inner().token;

        let items = [item("eggs", 6), item("milk", 3)];
        let read = ReadRequest { list: list(), token: token.clone(), ordered: false };
        assert_eq!(patiently(async || east.read(read.clone()).await).await.list.unwrap().items, items);
        let watch = WatchRequest { list: list(), token: token.clone() };
        let mut states = patiently(async || east.watch(watch.clone()).await).await;
        assert_eq!(states.message().await.unwrap().unwrap().list.unwrap().items, items);

        let id = new_id();
        let claim = ClaimRequest {
            list: list(),
            id: id.clone(),
            token,
            item: milk(),
            shopper: ann(),
            ..Default::default()
        };
        let won = patiently(async || east.claim(claim.clone()).await).await;
        let outcome = won.outcome.unwrap();
        assert_eq!((outcome.verdict(), outcome.holder(), outcome.quantity()), (Verdict::Won, "ann", 3));
        let lookup = OutcomeRequest { list: list(), id, token: won.token };
        assert_eq!(patiently(async || west.get_outcome(lookup.clone()).await).await.outcome, Some(outcome));

        let release = ReleaseRequest {
            list: list(),
            id: new_id(),
            item: milk(),
            shopper: ann(),
            brief: true,
            ..Default::default()
        };
        let released = patiently(async || west.release(release.clone()).await).await;
        assert_eq!((released.outcome.unwrap().verdict(), released.list), (Verdict::Released, None));
        let checkout = CheckoutRequest { list: list(), id: new_id(), shopper: ann(), ..Default::default() };
        let bought = patiently(async || west.checkout(checkout.clone()).await).await;
        assert_eq!(bought.outcome.unwrap().receipt.unwrap().items, items);
        while states.message().await.unwrap().unwrap().list.unwrap().round == 0 {}
        bought.token
    });
    let shown = over_http.get_patiently(EAST, &format!("?token={token}"));
    assert_eq!(shown["list"], json!({"items": {}, "claims": {}, "round": 1, "position": 3}));
}

#[test]
fn a_failed_call_names_its_code_in_a_trailer() {
    let cluster = Cluster::healthy();
    let list = cluster.list().name;
    block_on(async {
        let mut west = connect(&cluster, WEST).await;
        let no_such_sync = ClaimRequest {
            list: list.clone(),
            item: "milk".into(),
            shopper: "ann".into(),
            sync: 9,
            ..Default::default()
        };
        for status in [
            west.add(add("", "milk")).await.unwrap_err(),
            west.add(add(&list, "")).await.unwrap_err(),
            west.add(AddRequest { quantity: Some(0), ..add(&list, "milk") }).await.unwrap_err(),
            west.claim(no_such_sync).await.unwrap_err(),
        ] {
            assert_eq!(status.code(), Code::InvalidArgument, "{status}");
            assert_eq!(status.metadata().get(ERROR_TRAILER).unwrap(), "invalid");
        }
    });
}

#[test]
fn fields_batches_and_stale_tokens_work_in_single_calls_and_on_a_pipeline() {
    async fn singly(lists: &mut ListsClient<Channel>, call: Call) -> Answer {
        let edited = match call {
            Call::Put(put) => lists.put(put).await,
            Call::Unset(unset) => lists.unset(unset).await,
            Call::Batch(batch) => lists.batch(batch).await,
            other => panic!("{other:?}"),
        };
        edited.map_or_else(|status| Answer::Error(status.into()), |it| Answer::Edited(it.into_inner()))
    }

    let cluster = Cluster::healthy();
    for is_pipelined in [false, true] {
        let list = cluster.list().name;
        let put = |item: Option<&str>, field: &str| PutRequest {
            list: list.clone(),
            item: item.map(Into::into),
            field: field.into(),
            text: "é".repeat(2048),
            ..Default::default()
        };
        let part =
            |op: Op, by| BatchEdit { op: op.into(), item: Some("milk".into()), by, ..Default::default() };
        let batch = |edits| Call::Batch(BatchRequest { list: list.clone(), edits, ..Default::default() });
        block_on(async {
            let mut west = connect(&cluster, WEST).await;
            let mut send = async |call| {
                let answer = match is_pipelined {
                    true => pipeline(&mut west, vec![Some(call)]).await.remove(&1).unwrap(),
                    false => singly(&mut west, call).await,
                };
                if let Answer::Error(error) = answer { Err(error) } else { Ok(()) }
            };
            for (item, field) in [(None, "title"), (None, "shop"), (Some("milk"), "note")] {
                send(Call::Put(put(item, field))).await.unwrap();
            }
            send(batch(vec![part(Op::Add, None), part(Op::Change, Some(2))])).await.unwrap();
            for bad in [
                Call::Put(put(Some(""), "note")),
                batch(Vec::new()),
                batch(vec![part(Op::Add, None), part(Op::Remove, Some(1))]),
                batch(vec![part(Op::Add, None), BatchEdit { op: 99, ..part(Op::Add, None) }]),
            ] {
                assert_eq!(send(bad).await.unwrap_err().code(), ErrorCode::Invalid);
            }
            let unset =
                UnsetRequest { list: list.clone(), id: new_id(), field: "shop".into(), ..Default::default() };
            let stale = send(Call::Unset(unset.clone())).await.unwrap_err();
            assert_eq!(stale.code(), ErrorCode::StaleToken);
            let unset = UnsetRequest { token: stale.token, ..unset };
            let early = send(Call::Unset(UnsetRequest { after: vec![new_id()], ..unset.clone() })).await;
            assert_eq!(early.unwrap_err().code(), ErrorCode::Behind);
            send(Call::Unset(unset)).await.unwrap();

            let due = List {
                items: vec![item("milk", 3)],
                fields: vec![Field { name: "title".into(), text: "é".repeat(2048) }],
                item_fields: vec![ItemField {
                    item: "milk".into(),
                    name: "note".into(),
                    text: "é".repeat(2048),
                }],
                ..Default::default()
            };
            let watch = WatchRequest { list: list.clone(), token: String::new() };
            let mut states = patiently(async || west.watch(watch.clone()).await).await;
            assert_eq!(states.message().await.unwrap().unwrap().list.unwrap(), due);
            let checkout = CheckoutRequest {
                list: list.clone(),
                id: new_id(),
                shopper: "ann".into(),
                ..Default::default()
            };
            let bought = patiently(async || west.checkout(checkout.clone()).await).await;
            let receipt = bought.outcome.unwrap().receipt.unwrap();
            assert_eq!((receipt.fields, receipt.item_fields), (due.fields, due.item_fields));
        });
    }
}

#[test]
fn a_pipeline_answers_each_request_once_and_a_bad_one_spoils_no_other() {
    let cluster = Cluster::healthy();
    let lists: Vec<_> = (0..10).map(|_| cluster.list()).collect();
    let mut calls = vec![None, Some(Call::Add(add(&lists[0].name, "")))];
    calls.extend(lists.iter().cycle().take(200).map(|list| Some(Call::Add(add(&list.name, "milk")))));
    calls.push(Some(Call::Read(ReadRequest { list: lists[0].name.clone(), ..Default::default() })));
    let answers = block_on(async { pipeline(&mut connect(&cluster, WEST).await, calls).await });
    for (tag, answer) in answers {
        match (tag, &answer) {
            (1 | 2, Answer::Error(error)) => assert_eq!(error.code(), ErrorCode::Invalid),
            (3..=202, Answer::Edited(_)) | (203, Answer::Shown(_)) => {}
            _ => panic!("request {tag} got {answer:?}"),
        }
    }
    for list in lists {
        list.settles_on(json!({"milk": 20}));
    }
}

#[test]
fn a_pipelines_tokens_are_checked_and_heeded_whether_the_door_or_a_worker_opens_them() {
    let cluster = Cluster::healthy();
    // A worker opens the short ones.
    for copies in [1, 2, 50] {
        let (list, other) = (cluster.list(), cluster.list());
        block_on(async {
            let mut west = connect(&cluster, WEST).await;
            let mut tokens = Vec::new();
            for name in [&list.name, &list.name, &other.name] {
                let added = patiently(async || west.add(add(name, "milk")).await).await;
                tokens.push(vec![added.token; copies].join(","));
            }
            let calls = [&tokens[2], &tokens[0][1..], &tokens[0]].map(|token| {
                let (list, token) = (list.name.clone(), token.to_string());
                let read = ReadRequest { list: list.clone(), token: token.clone(), ordered: false };
                let (id, item) = (new_id(), "milk".into());
                let remove = RemoveRequest { list, token, id, item, only_seen: true, ..Default::default() };
                [Some(Call::Read(read)), Some(Call::Remove(remove))]
            });
            for (tag, answer) in pipeline(&mut west, calls.concat()).await {
                match (tag, &answer) {
                    (1..=4, Answer::Error(error)) => assert_eq!(error.code(), ErrorCode::Invalid),
                    (5, Answer::Shown(_)) | (6, Answer::Edited(_)) => {}
                    _ => panic!("request {tag} got {answer:?}"),
                }
            }
        });
        list.settles_on(json!({"milk": 1}));
    }
}

#[test]
fn a_pipelined_edit_is_neither_confirmed_nor_shown_until_the_log_is_synced() {
    let folder = tempfile::TempDir::new().unwrap();
    let stall = folder.path().join("stall");
    let env = [
        ("LD_PRELOAD", preloadable("stalled_syncs", folder.path())),
        ("STALLED_SYNCS", stall.display().to_string()),
    ];
    let env = env.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
    let cluster = Cluster::of(trellis_demo::ClusterConfig { env, ..Cluster::config() }.with("shards", 1));
    let (list, id) = (cluster.list(), new_id());
    block_on(async {
        let mut west = connect(&cluster, WEST).await;
        patiently(async || west.add(AddRequest { id: id.clone(), ..add(&list.name, "milk") }).await).await;
        // By then the list is in memory, and nothing but the log holds an edit up.
        let read = ReadRequest { list: list.name.clone(), ..Default::default() };
        patiently(async || west.read(ReadRequest { ordered: true, ..read.clone() }).await).await;

        std::fs::write(&stall, "").unwrap();
        let jam = AddRequest { id: new_id(), ..add(&list.name, "jam") };
        let calls = vec![Some(Call::Add(jam.clone())), Some(Call::Read(read))];
        let answers = pipeline(&mut west, calls).await;
        std::fs::remove_file(&stall).unwrap();
        let (Answer::Error(of_edit), Answer::Error(_)) = (&answers[&1], &answers[&2]) else {
            panic!("{answers:?}")
        };
        assert_eq!((of_edit.code(), &of_edit.id), (ErrorCode::Unknown, &jam.id));
        patiently(async || west.add(jam.clone()).await).await;

        // Only an edit that has waited for a second copy is told how many there are.
        let twice = vec![Some(Call::Add(AddRequest { copies: Some(2), ..jam }))];
        let answer = pipeline(&mut west, twice).await.remove(&1).unwrap();
        assert!(!matches!(answer, Answer::Edited(Edited { copies: None, .. })), "{answer:?}");
    });
    list.settles_on(json!({"jam": 1, "milk": 1}));
}

#[test]
fn of_rival_claims_on_one_pipeline_exactly_one_wins() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let token = list.add(WEST, "milk", 1).token();
    let claim = |shopper: usize| {
        let (list, token, shopper) = (list.name.clone(), token.clone(), shopper.to_string());
        Some(Call::Claim(ClaimRequest {
            list,
            token,
            id: new_id(),
            item: "milk".into(),
            shopper,
            ..Default::default()
        }))
    };
    let calls: Vec<_> = (0..30).map(claim).collect();
    let verdicts = block_on(async {
        let mut east = connect(&cluster, EAST).await;
        loop {
            let verdict = |answer| match answer {
                Answer::Decided(decided) => Some(decided.outcome?.verdict()),
                _ => None,
            };
            let answers = pipeline(&mut east, calls.clone()).await;
            if let Some(verdicts) = answers.into_values().map(verdict).collect::<Option<Vec<_>>>() {
                break verdicts;
            }
        }
    });
    assert_eq!(verdicts.iter().filter(|verdict| **verdict == Verdict::Won).count(), 1);
    assert_eq!(list.settles_on(json!({"milk": 1}))["position"], 30);
}

/// The status in the head or the trailers of an answer. A client library would end the call by its own timer.
async fn raw_status(cluster: &Cluster, method: &str, header: (&str, &str), message: Vec<u8>) -> Status {
    let socket = tokio::net::TcpStream::connect(cluster.grpc(WEST)).await.unwrap();
    let (mut requests, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("http://{}/trellis.v1.Lists/{method}", cluster.grpc(WEST)));
    let request = request.header("content-type", "application/grpc").header(header.0, header.1);
    let (response, mut body) = requests.send_request(request.body(()).unwrap(), false).unwrap();
    let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let _ = body.send_data(framed.into(), false);
    let (head, mut answer) = response.await.unwrap().into_parts();
    if let Some(status) = Status::from_header_map(&head.headers) {
        return status;
    }
    while let Some(Ok(_)) = answer.data().await {}
    Status::from_header_map(&answer.trailers().await.unwrap().unwrap()).unwrap()
}

#[test]
fn a_call_ends_at_its_deadline_and_a_compressed_one_is_told_what_to_send() {
    use prost::Message;
    let cluster = Cluster::healthy();
    let list = cluster.list().name;
    let watch = WatchRequest { list: list.clone(), token: String::new() }.encode_to_vec();
    let add = add(&list, "milk").encode_to_vec();
    block_on(async {
        for (method, message) in [("Watch", watch), ("Pipeline", Vec::new())] {
            let status = raw_status(&cluster, method, ("grpc-timeout", "200m"), message);
            let status = tokio::time::timeout(PATIENCE, status).await.expect(method);
            assert_eq!(status.code(), Code::DeadlineExceeded, "{status}");
        }
        let status = raw_status(&cluster, "Add", ("grpc-timeout", "1M"), add.clone()).await;
        assert_eq!(status.code(), Code::Ok, "{status}");
        let status = raw_status(&cluster, "Add", ("grpc-encoding", "gzip"), add).await;
        assert_eq!(status.code(), Code::Unimplemented, "{status}");
        assert_eq!(status.metadata().get("grpc-accept-encoding").unwrap(), "identity");
    });
}

#[test]
fn an_answer_over_the_usual_limit_has_its_verdict_in_a_header() {
    let cluster = Cluster::healthy();
    let (list, mut token) = (cluster.list().session(), String::new());
    for batch in 0..11 {
        let put = |at| json!({"op": "put", "item": format!("{batch}-{at}"), "field": "note", "text": "x".repeat(4096)});
        token =
            list.post_patiently(WEST, "batch", json!({"edits": Vec::from_iter((0..100).map(put))})).token();
    }
    let (list, id, shopper) = (list.name.clone(), new_id(), "ann".into());
    let checkout = CheckoutRequest { list, id, token, shopper, ..Default::default() };
    let headers = block_on(async {
        let mut west = connect(&cluster, WEST).await.max_decoding_message_size(64 << 20);
        patiently(async || Ok(tonic::Response::new(west.checkout(checkout.clone()).await?.into_parts().0)))
            .await
    });
    assert_eq!(headers.get("trellis-verdict").unwrap(), "VERDICT_WON");
}
