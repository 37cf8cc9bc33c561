//! Which cluster a client keeps to. No test here awaits anything, so no dial ever runs: each tells the news itself.

use tonic::transport::Endpoint;
use trellis_api::Response;

use super::*;
use crate::dial::Bearer;
use crate::link::Stream;

const WEST: usize = 0;
const NORTH: usize = 1;

fn map_of(cluster: &str) -> Map {
    let member = |name: &str| Member { name: name.into(), region: name.into(), ..Member::default() };
    Map { cluster: cluster.into(), members: vec![member("west"), member("north")], ..Map::default() }
}

fn client_of(cluster: &str) -> Pipeline<()> {
    Pipeline::new(map_of(cluster), Options::default())
}

impl Pipeline<()> {
    fn hears(&mut self, link: usize, news: News) {
        self.handle(Event::Link { link, dial: self.router.links[link].dial, news });
    }

    fn reaches(&mut self, link: usize) {
        let channel = Endpoint::from_static("http://127.0.0.1:1").connect_lazy();
        let channel = Channel::new(channel, Bearer::default());
        self.hears(link, News::Connected(Stream { channel, batches: mpsc::channel(1).0 }));
        self.hears(link, News::Answers(vec![Response { tag: PING_TAG, ..Response::default() }]));
    }
}

/// See journal/bug-client-wandered-into-another-cluster.md.
#[tokio::test]
#[should_panic(expected = "the client has moved to another cluster")]
async fn known_issue_a_client_keeps_to_its_cluster_while_a_node_of_it_answers() {
    let mut client = client_of("ours");
    client.reaches(NORTH);
    client.reaches(WEST);
    client.handle(Event::Map(map_of("rehearsal")));
    assert_eq!(client.map().cluster, "ours", "the client has moved to another cluster");
}
