//! Every answer names the cluster, and a call that names another has no effect.

use serde_json::json;
use trellis_api::cluster_client::ClusterClient;
use trellis_api::lists_client::ListsClient;
use trellis_api::request::Call;
use trellis_api::{AddRequest, Error, ErrorCode, MapRequest, Request, Requests, WatchRequest};

use crate::harness::*;

const HEADER: &str = "trellis-cluster";
const OTHER: &str = "0123456789abcdef0123456789abcdef";

fn id_of(cluster: &Cluster) -> String {
    block_on(async {
        let mut east = ClusterClient::connect(format!("http://{}", cluster.grpc(EAST))).await.unwrap();
        east.get_map(MapRequest {}).await.unwrap().into_inner().cluster
    })
}

fn naming<M>(id: &str, message: M) -> tonic::Request<M> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert(HEADER, id.parse().unwrap());
    request
}

#[test]
fn over_http() {
    let cluster = Cluster::healthy();
    let (list, id) = (cluster.list(), id_of(&cluster));
    let send = |verb: &str, headers: &[(&str, &str)]| {
        let response = post_with(&list.url(WEST, verb), headers, r#"{"item": "milk"}"#);
        assert_eq!(response.headers()[HEADER], id);
        reply(response)
    };
    send("/add", &[]).expect_ok();
    send("/add", &[(HEADER, &id)]).expect_ok();
    send("/steal", &[]).expect_error("invalid");
    for other in [OTHER, "nonsense"] {
        let refused = send("/add", &[(HEADER, other)]);
        refused.expect_error("no_replica");
        assert!(refused.text.contains(&id), "{refused:?}");
    }
    list.settles_on(json!({"milk": 2}));
}

#[test]
fn over_grpc() {
    let cluster = Cluster::healthy();
    let (list, id) = (cluster.list(), id_of(&cluster));
    let add = || AddRequest { list: list.name.clone(), item: "milk".into(), ..Default::default() };
    let watch = || WatchRequest { list: list.name.clone(), token: String::new() };
    let stream =
        || tokio_stream::once(Requests { requests: vec![Request { tag: 1, call: Some(Call::Add(add())) }] });
    block_on(async {
        let mut west = ListsClient::connect(format!("http://{}", cluster.grpc(WEST))).await.unwrap();
        for status in [
            west.add(naming(OTHER, add())).await.unwrap_err(),
            west.watch(naming(OTHER, watch())).await.unwrap_err(),
            west.pipeline(naming(OTHER, stream())).await.unwrap_err(),
        ] {
            assert_eq!(status.metadata().get(HEADER).unwrap(), &id);
            assert_eq!(Error::from(status).code(), ErrorCode::NoReplica);
        }
        let mut pipeline = west.pipeline(naming(&id, stream())).await.unwrap();
        pipeline.get_mut().message().await.unwrap().unwrap();
        for head in [
            pipeline.metadata(),
            west.add(naming(&id, add())).await.unwrap().metadata(),
            west.watch(watch()).await.unwrap().metadata(),
        ] {
            assert_eq!(head.get(HEADER).unwrap(), &id);
        }
    });
    list.settles_on(json!({"milk": 2}));
}
