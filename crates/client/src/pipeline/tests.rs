//! Which cluster a client keeps to. No test here awaits anything, so no dial ever runs: each tells the news itself.

use tonic::transport::Endpoint;
use trellis_api::{ClaimRequest, Response};

use super::*;
use crate::call::CallExt;
use crate::dial::Headers;
use crate::link::Stream;

const WEST: usize = 0;
const NORTH: usize = 1;
const EAST: usize = 2;

fn map_of(cluster: &str) -> Map {
    let member = |name: &str| Member { name: name.into(), region: name.into(), ..Member::default() };
    Map { cluster: cluster.into(), members: ["west", "north", "east"].map(member).into(), ..Map::default() }
}

fn client_of(cluster: &str) -> Pipeline<()> {
    Pipeline::new(Map { epoch: 9, ..map_of(cluster) }, Options::default())
}

impl Pipeline<()> {
    fn hears(&mut self, link: usize, news: News) {
        self.handle(Event::Link { link, dial: self.router.links[link].dial, news });
    }

    fn reaches(&mut self, link: usize) {
        let channel = Endpoint::from_static("http://127.0.0.1:1").connect_lazy();
        let channel = crate::dial::Channel::new(channel, Headers::default());
        let member = self.router.links[link].member.clone();
        let to = crate::carrier::Destination { member, access: self.access(), cluster: String::new() };
        self.hears(
            link,
            News::Connected(Stream {
                others: crate::streams::Streams::new(channel, to),
                batches: mpsc::channel(1).0,
            }),
        );
        self.hears(link, News::Answers(vec![Response { tag: PING_TAG, ..Response::default() }].into()));
    }

    fn meets(&mut self, link: usize, cluster: &str) {
        let status = trellis_api::Error::new(ErrorCode::NoReplica, "another cluster").into();
        self.hears(
            link,
            News::Broken { status, foreign: Some(map_of(cluster)), has_refused_the_rest: false },
        );
    }

    fn claims(&mut self) {
        self.submit(
            Submission { call: Call::Claim(ClaimRequest::default()), route: Route::Nearest, session: 0 },
            (),
        );
    }
}

#[tokio::test]
async fn a_client_keeps_to_its_cluster_while_a_node_of_it_answers() {
    let mut client = client_of("ours");
    client.reaches(NORTH);
    client.reaches(WEST);
    client.handle(Event::Map(Map { epoch: 10, ..map_of("rehearsal") }));
    client.meets(WEST, "rehearsal");
    client.meets(EAST, "another rehearsal");
    assert_eq!(client.map().cluster, "ours", "the client has moved to another cluster");
}

#[tokio::test]
async fn a_client_follows_a_restore_whatever_its_epoch_though_a_forgotten_node_answers() {
    let mut client = client_of("old");
    client.reaches(NORTH);
    client.meets(WEST, "restored");
    client.meets(EAST, "restored");
    assert_eq!(client.map().cluster, "restored");
    assert_eq!(client.router.links[NORTH].state(), State::Down);
}

#[tokio::test]
async fn a_rehearsal_that_has_ended_has_no_vote() {
    let mut client = client_of("ours");
    client.meets(WEST, "rehearsal");
    client.reaches(WEST);
    client.meets(EAST, "rehearsal");
    assert_eq!(client.map().cluster, "ours");
}

#[tokio::test]
async fn only_a_later_epoch_of_the_same_cluster_is_taken() {
    let mut client = client_of("ours");
    for (epoch, kept) in [(8, 9), (10, 10)] {
        client.handle(Event::Map(Map { epoch, ..map_of("ours") }));
        assert_eq!(client.map().epoch, kept);
    }
}

#[tokio::test]
async fn a_call_in_doubt_does_not_follow_a_restore_and_one_that_was_never_sent_does() {
    let mut client = client_of("old");
    client.reaches(WEST);
    client.claims();
    client.meets(WEST, "restored");
    client.claims();
    client.meets(EAST, "restored");
    let restored_west = EAST + 1;
    client.reaches(restored_west);
    client.resume_waiting(Instant::now() + Duration::from_secs(1));
    assert!(matches!(&client.finished[..], [Finished { result: Err(Error::Unknown { .. }), .. }]));
    assert_eq!(client.router.links[restored_west].in_flight, 1);
}

#[tokio::test]
async fn a_broken_stream_leaves_its_calls_in_doubt_unless_the_node_has_refused_them() {
    for has_refused_the_rest in [false, true] {
        let mut client = client_of("ours");
        [WEST, NORTH].into_iter().for_each(|link| client.reaches(link));
        let call = Call::Remove(trellis_api::RemoveRequest::default());
        client.submit(Submission { call, route: Route::Nearest, session: 0 }, ());
        let asked = client.router.links.iter().position(|link| link.in_flight == 1).unwrap();
        let status = tonic::Status::unavailable("stopping");
        client.hears(asked, News::Broken { status, foreign: None, has_refused_the_rest });
        let id = client.pending[0].submission.call.id().unwrap_or_default().into();
        client.end_attempt(
            0,
            Answer::Edited(trellis_api::Edited { id, token: "next".into(), copies: None }),
            Instant::now(),
        );
        assert_eq!(client.finished[0].repeated, !has_refused_the_rest);
    }
}

#[tokio::test]
async fn an_edit_that_is_shed_after_a_stale_token_keeps_that_token_and_says_so() {
    for is_shed in [false, true] {
        let mut client = client_of("ours");
        [WEST, NORTH].into_iter().for_each(|link| client.reaches(link));
        let call = Call::Remove(trellis_api::RemoveRequest::default());
        client.submit(Submission { call, route: Route::Nearest, session: 0 }, ());
        let refusal =
            |code| trellis_api::Error { token: "fresh".into(), ..trellis_api::Error::new(code, "") };
        client.end_attempt(0, Answer::Error(refusal(ErrorCode::StaleToken)), Instant::now());
        if is_shed {
            client.end_attempt(0, Answer::Error(refusal(ErrorCode::Overloaded)), Instant::now());
        }
        let id = client.pending[0].submission.call.id().unwrap_or_default().into();
        let edited = trellis_api::Edited { id, token: "next".into(), copies: None };
        client.end_attempt(0, Answer::Edited(edited), Instant::now());
        let [Finished { call, repeated: false, refreshed_by: Some(first), node: Some(last), .. }] =
            &client.finished[..]
        else {
            panic!("the edit has not ended, or is in doubt")
        };
        assert_eq!((call.token(), first.name != last.name), ("fresh", is_shed));
    }
}

#[tokio::test]
async fn lists_leave_a_node_whose_edits_stall_unless_it_answers_most_or_the_others_are_busy() {
    let lists_left = |answered_edits, are_others_busy: bool| {
        let mut client = client_of("ours");
        [WEST, NORTH, EAST].into_iter().for_each(|link| client.reaches(link));
        for _ in 0..5 {
            let call = Call::Add(trellis_api::AddRequest::default());
            client.submit(Submission { call, route: Route::Nearest, session: 0 }, ());
        }
        if are_others_busy {
            client.router.links[NORTH].ramp.note_busy();
        }
        for _ in 0..10 {
            (0..answered_edits).for_each(|_| client.router.links[WEST].ramp.note_edit(false));
            client.leave_stalled_nodes(Instant::now() + crate::ramp::SLOW_EDIT);
        }
        (0..1000)
            .filter(|list| client.router.choose(&list.to_string(), &Route::Nearest, &[]) == Some(WEST))
            .count()
    };
    assert!(lists_left(1, false) < 100);
    assert_eq!([lists_left(50, false), lists_left(1, true)], [1000; 2]);
}

#[tokio::test]
async fn slow_reads_drive_lists_from_a_node_only_if_a_busy_one_has_lost_them() {
    let lists_at_north = |is_west_busy: bool| {
        let mut client = client_of("ours");
        [WEST, NORTH, EAST].into_iter().for_each(|link| client.reaches(link));
        for _ in 0..40 {
            let west = &mut client.router.links[WEST].ramp;
            if is_west_busy {
                west.note_shed(true)
            } else {
                west.restart()
            }
            west.tick(false);
        }
        let north_admits = |client: &Pipeline<()>| {
            (0..1000).filter(|list| client.router.links[NORTH].ramp.admits(&list.to_string())).count()
        };
        let mut lists = (0..).map(|list: u32| list.to_string());
        let list = lists.find(|list| client.router.choose(list, &Route::Nearest, &[]) == Some(NORTH));
        let call = Call::Read(trellis_api::ReadRequest { list: list.unwrap(), ..Default::default() });
        client.submit(Submission { call, route: Route::Nearest, session: 0 }, ());
        client.end_attempt(0, Answer::Shown(Shown::default()), Instant::now() + Duration::from_secs(3600));
        client.router.links[NORTH].ramp.tick(false);
        north_admits(&client)
    };
    assert!(lists_at_north(true) < 1000);
    assert_eq!(lists_at_north(false), 1000);
}
