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

    fn reaches(&mut self, link: usize, cluster: Option<&str>) {
        let channel = Endpoint::from_static("http://127.0.0.1:1").connect_lazy();
        let channel = Channel::new(channel, Bearer::default());
        self.hears(link, News::Connected(Stream { channel, batches: mpsc::channel(1).0 }));
        if let Some(cluster) = cluster {
            self.hears(link, News::Cluster(cluster.into()));
        }
        self.hears(link, News::Answers(vec![Response { tag: PING_TAG, ..Response::default() }]));
    }

    fn loses(&mut self, link: usize) {
        self.hears(link, News::Broken(tonic::Status::unavailable("gone")));
        self.tick(Instant::now());
    }

    fn would_call_west(&mut self) -> bool {
        self.router.choose("home", &Route::Region("west".into()), &[]).is_some()
    }
}

#[tokio::test]
async fn a_client_keeps_to_its_cluster_while_a_node_of_it_answers() {
    let mut client = client_of("ours");
    client.reaches(NORTH, Some("ours"));
    client.reaches(WEST, Some("rehearsal"));
    client.handle(Event::Map(map_of("rehearsal")));
    assert_eq!(client.map().cluster, "ours", "the client has moved to another cluster");
    assert!(!client.would_call_west(), "a call goes to another cluster");

    client.loses(WEST);
    client.reaches(WEST, Some("ours"));
    assert!(client.would_call_west(), "the member is not used when it is back");
}

#[tokio::test]
async fn another_cluster_gets_no_call_by_answering_first() {
    let mut client = client_of("ours");
    client.reaches(WEST, Some("rehearsal"));
    assert!(!client.would_call_west(), "a call goes to another cluster");
}

#[tokio::test]
async fn a_client_follows_a_cluster_that_is_restored_in_place() {
    let mut client = client_of("old");
    client.reaches(WEST, Some("old"));
    client.reaches(NORTH, Some("old"));
    client.loses(WEST);
    client.reaches(WEST, Some("restored"));
    client.loses(NORTH);
    assert!(client.would_call_west());
    client.reaches(NORTH, Some("restored"));
    client.handle(Event::Map(map_of("restored")));
    assert!(client.map().cluster == "restored" && client.would_call_west());
}

#[tokio::test]
async fn a_forgotten_node_that_turns_clients_away_holds_no_client() {
    let mut client = client_of("old");
    client.reaches(NORTH, Some("old"));
    client.reaches(WEST, Some("restored"));
    client.hears(NORTH, News::Withdrawn);
    client.tick(Instant::now());
    assert!(client.would_call_west());
}

#[tokio::test]
async fn a_node_that_names_no_cluster_is_used() {
    let mut client = client_of("ours");
    client.reaches(NORTH, Some("ours"));
    client.reaches(WEST, None);
    assert!(client.would_call_west());
}

/// To the client this looks just like a restore. See journal/bug-client-wandered-into-another-cluster.md.
#[tokio::test]
#[should_panic(expected = "a call goes to another cluster")]
async fn known_issue_a_client_that_reaches_none_of_its_nodes_keeps_out_of_another_cluster() {
    let mut client = client_of("ours");
    client.reaches(NORTH, Some("ours"));
    client.reaches(WEST, Some("rehearsal"));
    client.loses(NORTH);
    assert!(!client.would_call_west(), "a call goes to another cluster");
}
