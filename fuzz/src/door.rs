//! A request's whole way through a node that runs alone, from its checks to the JSON of its answer.

use prost::Message;
use prost::encoding::decode_varint;
use trellis_api::response::Answer;
use trellis_api::{Responses, request};
use trellis_map::{ClusterMap, Member};

use crate::answers;
use crate::call::{Call, Rules};
use crate::cluster::{Cluster, UNIX_MILLIS};
use crate::render::Renderer;
use crate::token::Seal;

pub fn seal() -> Seal {
    Seal::new(&[1; 16], &Default::default())
}

pub fn check(request: &request::Call) -> Option<Call> {
    Rules { seal: &seal(), now_unix_millis: UNIX_MILLIS, format: trellis_format::FORMAT_5 }
        .check(request)
        .ok()
}

pub fn map(regions: usize) -> ClusterMap {
    let member = |n| format!("n{n},r{},h:1,h:2,h:3", n % regions).parse::<Member>().unwrap();
    ClusterMap::found(&Vec::from_iter((0..2 * regions).map(member)), 4)
}

pub fn serve(calls: &[Call]) {
    if !calls.is_empty() {
        serve_at(Cluster::new(1), calls);
    }
}

pub fn serve_at(mut cluster: Cluster, calls: &[Call]) {
    for (ticket, call) in (0..).zip(calls) {
        cluster.request(0, ticket, call.clone());
        cluster.run(1);
    }
    let (seal, map, mut bytes) = (seal(), map(1), Vec::new());
    for (ticket, answer) in &cluster.answers {
        let renderer = Renderer { seal: &seal, map: &map, call: &calls[ticket.0 as usize] };
        let _ = renderer.answer(&mut bytes, ticket.0, answer);
    }
    let responses = Responses::decode(&*bytes).expect("the node writes sound protobuf").responses;
    for answer in responses.iter().filter_map(|response| response.answer.as_ref()) {
        if let Answer::Error(error) = answer {
            answers::error(error);
            continue;
        }
        let (mut rendered, mut text) = (Rendered(Vec::new()), Vec::new());
        answer.encode(&mut rendered.0);
        if answers::write(&mut text, &rendered).is_ok() {
            serde_json::from_slice::<serde_json::Value>(&text).expect("the node writes sound JSON");
        }
    }
}

/// Stands in for the node's, which is a part of a worker's buffer. It has one encoded field of a `Response`.
pub struct Rendered(Vec<u8>);

impl Rendered {
    pub fn as_field(&self) -> (u64, &[u8]) {
        let mut message = &self.0[..];
        let [key, _length] = [(); 2].map(|()| decode_varint(&mut message).unwrap());
        (key >> 3, message)
    }
}
