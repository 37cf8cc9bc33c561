//! One list on a cluster. Every method names the node that it asks.

use std::io::{BufRead, BufReader};
use std::sync::{Arc, Mutex};

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use super::{Cluster, Reply, eventually, http, new_id, when};

/// Sends no token of its own accord, unless it came from [`List::session`].
pub struct List<'a> {
    cluster: &'a Cluster,
    pub name: String,
    session: Option<Mutex<String>>,
    /// The token of every edit and ordered operation that was answered, in any session.
    written: Arc<Mutex<Vec<String>>>,
}

impl<'a> List<'a> {
    pub fn new(cluster: &'a Cluster, name: String) -> Self {
        Self { cluster, name, session: None, written: Arc::default() }
    }

    /// The same list, for a shopper who sends the latest token with each request.
    pub fn session(&self) -> Self {
        let (name, written) = (self.name.clone(), self.written.clone());
        Self { cluster: self.cluster, name, session: Some(Mutex::default()), written }
    }

    pub fn url(&self, node: &str, rest: &str) -> String {
        let name = utf8_percent_encode(&self.name, NON_ALPHANUMERIC);
        self.cluster.url(node, &format!("/v1/lists/{name}{rest}"))
    }

    /// One attempt, whatever comes of it.
    #[track_caller]
    pub fn post(&self, node: &str, verb: &str, mut body: Value) -> Reply {
        if let Some(token) = self.token() {
            body["token"] = token.into();
        }
        let reply = self.remember(http::post(&self.url(node, &format!("/{verb}")), body.to_string()));
        if reply.is_ok() {
            self.written.lock().unwrap().push(reply.token());
        }
        reply
    }

    /// One attempt. `rest` follows the list's name in the URL.
    #[track_caller]
    pub fn get(&self, node: &str, rest: &str) -> Reply {
        let joint = if rest.contains('?') { '&' } else { '?' };
        let token = self.token().map_or(String::new(), |token| format!("{joint}token={token}"));
        self.remember(http::get(&self.url(node, &format!("{rest}{token}"))))
    }

    /// Repeats a `GET` for as long as its refusal may pass.
    #[track_caller]
    pub fn get_patiently(&self, node: &str, rest: &str) -> Reply {
        eventually("a read is answered", || when(self.get(node, rest), |reply| !reply.may_pass()))
    }

    /// Repeats an ordered operation under one id, as a client should, until its answer is final.
    #[track_caller]
    pub fn post_patiently(&self, node: &str, verb: &str, mut body: Value) -> Reply {
        body.as_object_mut().unwrap().entry("id").or_insert_with(|| new_id().into());
        eventually("it is decided", || when(self.post(node, verb, body.clone()), |reply| !reply.may_pass()))
    }

    #[track_caller]
    pub fn decide(&self, node: &str, verb: &str, body: Value) -> Reply {
        self.post_patiently(node, verb, body).expect_ok()
    }

    #[track_caller]
    pub fn add(&self, node: &str, item: &str, quantity: i64) -> Reply {
        self.post(node, "add", json!({"item": item, "quantity": quantity})).expect_ok()
    }

    #[track_caller]
    pub fn change(&self, node: &str, item: &str, by: i64) -> Reply {
        self.post(node, "change", json!({"item": item, "by": by})).expect_ok()
    }

    #[track_caller]
    pub fn set(&self, node: &str, item: &str, quantity: i64) -> Reply {
        self.post(node, "set", json!({"item": item, "quantity": quantity})).expect_ok()
    }

    #[track_caller]
    pub fn remove(&self, node: &str, item: &str) -> Reply {
        self.post(node, "remove", json!({"item": item})).expect_ok()
    }

    #[track_caller]
    pub fn claim(&self, node: &str, item: &str, shopper: &str) -> Reply {
        self.decide(node, "claim", json!({"item": item, "shopper": shopper}))
    }

    #[track_caller]
    pub fn release(&self, node: &str, item: &str, shopper: &str) -> Reply {
        self.decide(node, "release", json!({"item": item, "shopper": shopper}))
    }

    #[track_caller]
    pub fn checkout(&self, node: &str, round: u64) -> Reply {
        self.decide(node, "checkout", json!({"shopper": "ann", "round": round}))
    }

    #[track_caller]
    pub fn read(&self, node: &str) -> Value {
        self.get_patiently(node, "").expect_ok()["list"].clone()
    }

    #[track_caller]
    pub fn items(&self, node: &str) -> Value {
        self.read(node)["items"].clone()
    }

    /// The data of each server-sent event.
    pub fn watch(&self, node: &str, query: &str) -> impl Iterator<Item = Value> + use<> {
        let response = http::client().get(self.url(node, &format!("/watch{query}"))).call().unwrap();
        assert_eq!(response.body().mime_type(), Some("text/event-stream"));
        let lines = BufReader::new(response.into_body().into_reader()).lines().map(Result::unwrap);
        lines.filter_map(|line| Some(serde_json::from_str(line.strip_prefix("data:")?).unwrap()))
    }

    /// Waits until a node shows these items. No token is sent, so they must spread by themselves.
    #[track_caller]
    pub fn reaches(&self, node: &str, items: &Value) {
        eventually(&format!("{node} shows {items}"), || {
            when(http::get(&self.url(node, "")), |reply| reply["list"]["items"] == *items)
        });
    }

    /// Every running node comes to show these items, and it is the end: with all that was ever
    /// written, they still show them, in the same bytes. Returns the whole list.
    #[track_caller]
    pub fn settles_on(&self, items: Value) -> Value {
        let nodes = self.cluster.running();
        for node in &nodes {
            self.reaches(node, &items);
        }
        // All the tokens may not fit in one URL. A node that has covered some goes on covering them.
        let written = self.written.lock().unwrap().clone();
        let mut queries =
            Vec::from_iter(written.chunks(100).map(|some| format!("?token={}", some.join(","))));
        let query = queries.pop().unwrap_or_default();
        let stranger = Self::new(self.cluster, self.name.clone());
        for node in &nodes {
            queries.iter().for_each(|query| drop(stranger.get_patiently(node, query).expect_ok()));
        }
        let read = |node: &&str| stranger.get_patiently(node, &query).expect_ok().bytes_of("list");
        let list = eventually("all replicas are identical", || {
            when(nodes.iter().map(read).collect::<Vec<_>>(), |lists| lists.iter().all(|l| *l == lists[0]))
        });
        let list: Value = serde_json::from_str(&list[0]).unwrap();
        assert_eq!(list["items"], items);
        list
    }

    /// Ann's `claim` of `item` still gives its outcome under a `lost` token. Nothing new runs, and the token stays lost.
    #[track_caller]
    pub fn repeats_for_a_lost_session(&self, node: &str, item: &str, claim: &Reply, lost: &str) {
        let (list, id) = (Self::new(self.cluster, self.name.clone()), claim["id"].as_str().unwrap());
        let position = || list.get_patiently(node, "?ordered=true").expect_ok()["list"]["position"].clone();
        let before = position();
        let send = |shopper: &str, id: &str| {
            list.post_patiently(
                node,
                "claim",
                json!({"item": item, "shopper": shopper, "id": id, "token": lost}),
            )
        };
        let look_up = |id: &str| list.get_patiently(node, &format!("/outcomes/{id}?token={lost}"));
        assert_eq!(send("ann", id).expect_ok()["list"]["claims"][item], "ann");
        for again in [send("ann", id), look_up(id)] {
            assert_eq!(again.bytes_of("outcome"), claim.bytes_of("outcome"));
            list.get_patiently(node, &format!("?token={}", again.token())).expect_error("session_lost");
        }
        send("bob", id).expect_error("id_reused");
        send("ann", &new_id()).expect_error("session_lost");
        assert_eq!(position(), before);
    }

    fn token(&self) -> Option<String> {
        Some(self.session.as_ref()?.lock().unwrap().clone()).filter(|token| !token.is_empty())
    }

    fn remember(&self, reply: Reply) -> Reply {
        if let Some(token) = self.session.as_ref().filter(|_| reply.is_ok()) {
            *token.lock().unwrap() = reply.token();
        }
        reply
    }
}
