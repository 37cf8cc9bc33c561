//! A request's whole way through a node that runs alone, from its checks to the JSON of its answer.

use prost::Message;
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
    Rules { seal: &seal(), now_unix_millis: UNIX_MILLIS }.check(request).ok()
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
        answers::text(answer);
    }
}
