//! A secured cluster serves those whom a credential allows, and no stranger: as a client or as a peer.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use trellis_api::ErrorCode;
use trellis_client::{Access, Client, Options};
use trellis_demo::{ClusterConfig, LocalCluster};
use trellis_security::{Grant, Http, Rights, Secret, Signer};

use crate::harness::*;

fn config() -> ClusterConfig {
    ClusterConfig { secured: true, ..Cluster::config() }
}

/// Minted as an operator would.
fn mint(cluster: &LocalCluster, what: &str) -> String {
    let ended = trellis(cluster.dir(), &format!("credential {what} --secret-file secret"));
    assert_eq!(ended.code, Some(0), "{ended:?}");
    ended.stdout
}

fn showing(cluster: &LocalCluster, credential: &str) -> Access {
    Access::secured(cluster.access().authority_pem().unwrap(), credential)
}

/// HTTPS to one node, under one credential.
struct Caller {
    http: Http,
    address: String,
}

impl Caller {
    fn new(cluster: &LocalCluster, node: &str, access: &Access) -> Self {
        let address = cluster.node(node).unwrap().http.to_string();
        Self { http: Http::new(access, PATIENCE).unwrap(), address }
    }

    fn get(&self, path: &str) -> Reply {
        reply(self.http.get(&self.address, path).call().unwrap())
    }

    fn post(&self, path: &str, body: serde_json::Value) -> Reply {
        reply(self.http.post(&self.address, path).send_json(body).unwrap())
    }
}

async fn connect(cluster: &Cluster, access: Access) -> Result<Client, trellis_client::Error> {
    Client::connect(&[cluster.grpc(WEST)], Options { access, deadline: PATIENCE, ..Options::default() }).await
}

#[test]
fn a_credential_allows_what_it_says_and_no_more() {
    let cluster = Cluster::launch(config());
    let caller = |what| Caller::new(&cluster, WEST, &showing(&cluster, &mint(&cluster, what)));
    let (writer, reader) = (caller("write --prefix smiths."), caller("read --prefix smiths."));
    let (monitor, admin) = (caller("monitor"), caller("admin"));
    let (milk, claim) = (json!({"item": "milk"}), json!({"item": "milk", "shopper": "ann"}));

    writer.post("/v1/lists/smiths.weekly/add", milk.clone()).expect_ok();
    assert_eq!(reader.get("/v1/lists/smiths.weekly").expect_ok()["list"]["items"], json!({"milk": 1}));
    reader.post("/v1/lists/smiths.weekly/add", milk.clone()).expect_error("forbidden");
    reader.post("/v1/lists/smiths.weekly/claim", claim.clone()).expect_error("forbidden");
    reader.post("/v1/lists/smiths.weekly/put", json!({"field": "a", "text": "b"})).expect_error("forbidden");
    reader.post("/v1/lists/smiths.weekly/unset", json!({"field": "a"})).expect_error("forbidden");
    let batch = json!({"edits": [{"op": "remove", "item": "milk"}]});
    reader.post("/v1/lists/smiths.weekly/batch", batch).expect_error("forbidden");
    // Another cluster's client has another cluster's credential, and must be sent on rather than told to give up.
    let Caller { http, address } =
        Caller::new(&cluster, WEST, &showing(&cluster, "another.clusters.credential"));
    let stray = http.get(&address, "/v1/lists/smiths.weekly").header("trellis-cluster", "another");
    reply(stray.call().unwrap()).expect_error("no_replica");
    monitor.get("/v1/lists/smiths.weekly").expect_error("forbidden");
    writer.post("/v1/lists/joneses/add", milk).expect_error("forbidden");
    for path in ["joneses", "joneses/watch", "smiths", &format!("joneses/outcomes/{}", new_id())] {
        writer.get(&format!("/v1/lists/{path}")).expect_error("forbidden");
    }
    assert_eq!(admin.get("/v1/lists/joneses").expect_ok()["list"]["items"], json!({}));

    for other in [&writer, &reader, &monitor] {
        other.get("/v1/status").expect_error("forbidden");
        other.post("/v1/admin/vouch", json!({})).expect_error("forbidden");
    }
    writer.get("/metrics").expect_error("forbidden");
    let metrics = monitor.get("/metrics").expect_ok().text;
    let words =
        include_str!("../../../../deploy/alerts.yml").split(|it: char| !it.is_alphanumeric() && it != '_');
    for name in words.filter(|word| word.starts_with("trellis_")) {
        assert!(metrics.contains(name), "an alert needs {name}");
    }
    admin.get("/v1/status").expect_ok();

    let credential = mint(&cluster, "write --prefix smiths.");
    block_on(async {
        let client = connect(&cluster, showing(&cluster, &credential)).await.unwrap();
        let own = client.session("smiths.party");
        own.add("cake", 1).await.unwrap();
        own.claim("cake", "ann").await.unwrap();
        own.watch().next().await.unwrap();
        let other = client.session("joneses");
        assert_eq!(other.add("cake", 1).await.unwrap_err().code(), ErrorCode::Forbidden);
        assert_eq!(other.read().await.unwrap_err().code(), ErrorCode::Forbidden);
        assert_eq!(other.watch().next().await.unwrap_err().code(), ErrorCode::Forbidden);
    });

    fs::write(cluster.dir().join("smiths"), &credential).unwrap();
    fs::write(cluster.dir().join("admin"), mint(&cluster, "admin")).unwrap();
    let to = format!("--nodes {} --ca certs/ca.crt --credential-file", cluster.grpc(WEST));
    trellis(cluster.dir(), &format!("show smiths.weekly {to} smiths")).prints(0, "milk");
    trellis(cluster.dir(), &format!("status {to} admin")).prints(0, "5 of 5 nodes take edits");
    trellis(cluster.dir(), &format!("status {to} smiths")).fails_in_one_line(1, "needs admin rights");
}

#[test]
fn a_listing_and_a_receipt_show_only_what_the_credential_covers() {
    let cluster = Cluster::launch(config());
    block_on(async {
        let client = async |what| connect(&cluster, showing(&cluster, &mint(&cluster, what))).await.unwrap();
        let (admin, route) = (client("admin").await, trellis_client::Route::Node(WEST.into()));
        for name in ["club.picnic", "joneses.weekly", "smiths.weekly"] {
            admin.session(name).via(route.clone()).add("milk", 1).await.unwrap();
        }
        let smiths = client("write --prefix smiths. --prefix club. --prefix smiths.w").await;
        for (prefix, expected) in [
            ("", &["club.picnic", "smiths.weekly"][..]),
            ("smiths.", &["smiths.weekly"]),
            ("c", &["club.picnic"]),
        ] {
            let (mut names, mut next) = (Vec::new(), Some(String::new()));
            while let Some(after) = next {
                let page = smiths.names_via(&route, prefix, &after).await.unwrap();
                names.extend(page.names);
                next = page.next;
            }
            assert_eq!(names, expected);
        }
        assert_eq!(smiths.names("j", "").await.unwrap_err().code(), ErrorCode::Forbidden);
        assert_eq!(client("monitor").await.names("", "").await.unwrap_err().code(), ErrorCode::Forbidden);
        assert_eq!(
            smiths.session("joneses.weekly").receipt(0).await.unwrap_err().code(),
            ErrorCode::Forbidden
        );
        let own = smiths.session("smiths.weekly");
        own.checkout("ann", 0).await.unwrap();
        assert_eq!(own.receipt(0).await.unwrap().shopper(), "ann");
    });
}

#[test]
fn the_signing_key_mints_only_for_a_prefix_and_no_mistake_widens_a_credential() {
    let cluster = Cluster::launch(config());
    let key = jsonwebtoken::EncodingKey::from_secret(mint(&cluster, "--signing-key").trim().as_bytes());
    let read_under = |claims| {
        let credential = jsonwebtoken::encode(&jsonwebtoken::Header::default(), &claims, &key).unwrap();
        Caller::new(&cluster, WEST, &showing(&cluster, &credential)).get("/v1/lists/smiths.weekly")
    };
    let exp = jsonwebtoken::get_current_timestamp() + 3600;
    eventually("it is read", || {
        when(read_under(json!({"rights": "read", "prefix": "smiths.", "exp": exp})), Reply::is_ok)
    });
    for claims in [
        json!({"rights": "admin", "exp": exp}),
        json!({"rights": "read", "all_lists": true, "exp": exp}),
        json!({"rights": "read", "exp": exp}),
        json!({"rights": "read", "prefix": "", "exp": exp}),
        json!({"rights": "read", "prefix": "smiths.", "exp": exp * 1000}),
    ] {
        read_under(claims).expect_error("unauthenticated");
    }
    for (what, reason) in
        [("write", "--all-lists"), ("read --prefix=", "not empty"), ("admin --valid-for 5y", "400 days")]
    {
        trellis(cluster.dir(), &format!("credential {what} --secret-file secret"))
            .fails_in_one_line(1, reason);
    }
}

#[test]
fn no_web_page_can_use_a_node_that_asks_for_no_credentials() {
    let cluster = Cluster::prepare(Cluster::config().with("allowed_hosts", vec!["balancer.example"]));
    let west = cluster.node(WEST).unwrap();
    let (rebound, foreign) = ([("host", "evil.example:7001")], [("origin", "https://evil.example")]);
    cluster.start(WEST).unwrap();
    cluster.wait_until_live(WEST).unwrap();
    reply(post_with(&cluster.url(WEST, "/v1/admin/init"), &foreign, "")).expect_error("forbidden");
    cluster.kill(WEST).unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();

    let (list, milk) = (cluster.list(), r#"{"item": "milk"}"#);
    let add = format!("http://{}/v1/lists/{}/add", west.http, list.name);
    for headers in [rebound, foreign, [("content-type", "text/plain")]] {
        reply(post_with(&add, &headers, milk)).expect_error("forbidden");
        reply(post_with(&cluster.url(WEST, "/v1/admin/vouch"), &headers, "")).expect_error("forbidden");
    }
    let (console, curl) = (cluster.url(EAST, ""), "application/x-www-form-urlencoded");
    for header in [("origin", &*console), ("content-type", curl), ("host", "balancer.example")] {
        reply(post_with(&add, &[header], milk)).expect_ok();
    }
    list.reaches(WEST, &json!({"milk": 3}));
}

#[test]
fn only_an_allowed_origin_may_call_from_a_browser() {
    const APP: &str = "https://app.example";
    let cluster = Cluster::launch(Cluster::config().with("allowed_origins", vec![APP]));
    let list = cluster.list();
    let add = cluster.url(WEST, &format!("/v1/lists/{}/add", list.name));
    for origin in [APP, "http://app.example", "https://app.example.evil.example", "null"] {
        let preflight =
            ureq::options(&add).header("origin", origin).config().proxy(None).build().call().unwrap();
        assert!(
            preflight.headers()["access-control-allow-headers"].to_str().unwrap().contains("content-type")
        );
        let answer = post_with(&add, &[("origin", origin)], r#"{"item": "milk"}"#);
        for headers in [preflight.headers(), answer.headers()] {
            let allowed = headers.get("access-control-allow-origin").map(|it| it.to_str().unwrap());
            assert_eq!(allowed, (origin == APP).then_some(APP));
        }
        assert_eq!(answer.status(), if origin == APP { 200 } else { 403 });
    }
    list.reaches(WEST, &json!({"milk": 1}));
}

#[test]
fn a_stranger_gets_nothing_and_leaves_no_secret_in_the_logs() {
    let cluster =
        Cluster::launch(ClusterConfig { env: vec![("TRELLIS_LOG".into(), "debug".into())], ..config() });
    let west = cluster.node(WEST).unwrap();
    // Handshakes that never end must hold up nobody.
    let _stalled: Vec<_> = [west.http, west.grpc].map(|port| TcpStream::connect(port).unwrap()).into();
    let forged =
        Signer::new(&Secret::new(vec![7; 32])).mint(&Grant::new(Rights::Admin, None, PATIENCE).unwrap());
    let expired = mint(&cluster, "admin --valid-for 0s");
    for credential in ["", "made-up", &forged, &expired] {
        let stranger = Caller::new(&cluster, WEST, &showing(&cluster, credential));
        for path in ["/v1/lists/smiths", "/v1/lists/smiths/watch", "/v1/status", "/metrics", "/v1/anything"] {
            stranger.get(path).expect_error("unauthenticated");
        }
        stranger.post("/v1/lists/smiths/add", json!({"item": "milk"})).expect_error("unauthenticated");
        stranger.get("/readyz").expect_ok();
        let refused = block_on(connect(&cluster, showing(&cluster, credential))).err().unwrap();
        assert_eq!(refused.code(), ErrorCode::Unauthenticated);
    }

    let mut plain = TcpStream::connect(west.http).unwrap();
    plain.write_all(b"GET /livez HTTP/1.1\r\nHost: west\r\n\r\n").unwrap();
    let mut answer = Vec::new();
    let _ = plain.read_to_end(&mut answer);
    assert!(!answer.starts_with(b"HTTP"));
    assert!(block_on(connect(&cluster, Access::default())).is_err());

    trellis(cluster.dir(), "cert init --dir other").prints(0, "ca.crt");
    let admin = mint(&cluster, "admin");
    let misled = Access::secured(fs::read(cluster.dir().join("other/ca.crt")).unwrap(), &admin);
    assert!(Caller::new(&cluster, WEST, &misled).http.get(&west.http.to_string(), "/livez").call().is_err());
    assert!(block_on(connect(&cluster, misled)).is_err());

    Caller::new(&cluster, WEST, &showing(&cluster, &admin)).get("/v1/status").expect_ok();
    block_on(connect(&cluster, showing(&cluster, &admin))).unwrap();
    let log = fs::read_to_string(&west.log).unwrap();
    for secret in [admin, expired, fs::read_to_string(cluster.dir().join("secret")).unwrap()] {
        assert!(!log.contains(secret.trim()));
    }
}

#[test]
fn a_pipeline_and_a_watch_lose_their_rights_when_the_credential_expires() {
    let cluster = Cluster::launch(config());
    let brief = showing(&cluster, &mint(&cluster, "write --all-lists --valid-for 10s"));
    block_on(async {
        let list = connect(&cluster, brief).await.unwrap().session("smiths");
        let mut watch = list.watch();
        watch.next().await.unwrap();
        let refusal = loop {
            match list.add("milk", 1).await {
                Ok(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                Err(refusal) => break refusal,
            }
        };
        assert_eq!(refusal.code(), ErrorCode::Unauthenticated);

        let admin = connect(&cluster, cluster.access().clone()).await.unwrap();
        admin.session("smiths").add("surprise", 1).await.unwrap();
        let refusal = loop {
            match watch.next().await {
                Ok(shown) => assert!(!format!("{:?}", shown.list).contains("surprise")),
                Err(refusal) => break refusal,
            }
        };
        assert_eq!(refusal.code(), ErrorCode::Unauthenticated);
    });
}

#[test]
fn a_peer_needs_both_a_certificate_and_the_secret() {
    let cluster = Cluster::launch(config());
    let [west, east] = [WEST, EAST].map(|node| Caller::new(&cluster, node, cluster.access()));
    let (dir, file) = (cluster.dir(), &cluster.node(EAST).unwrap().config);
    trellis(dir, "cert init --dir other").prints(0, "secret");
    trellis(dir, "cert node east-1 127.0.0.1 --dir other").prints(0, "east-1.crt");
    // The impostor trusts the real authority too, so that it is the others who refuse.
    let both = ["other/ca.crt", "certs/ca.crt"].map(|path| fs::read(dir.join(path)).unwrap()).concat();
    fs::write(dir.join("other/ca.crt"), both).unwrap();
    let genuine = fs::read_to_string(file).unwrap();
    let claim = json!({"item": "milk", "shopper": "ann", "sync": "all"});
    let attempt = |config: String| {
        cluster.kill(EAST).unwrap();
        fs::write(file, config).unwrap();
        cluster.start(EAST).unwrap();
        eventually("it listens", || TcpStream::connect(&east.address));
        std::thread::sleep(Duration::from_secs(4));
        west.post("/v1/lists/smiths/claim", claim.clone())
    };

    attempt(genuine.replace("/certs/", "/other/")).expect_error("not_all_heard");
    attempt(genuine.replace("/secret", "/other/secret")).expect_error("not_all_heard");
    assert!(cluster.pid(EAST).unwrap().is_some());
    attempt(genuine);
    eventually("east is heard", || when(west.post("/v1/lists/smiths/claim", claim.clone()), Reply::is_ok));
}

#[test]
fn a_node_starts_only_if_it_is_safe_or_told_not_to_be() {
    let cluster = LocalCluster::prepare(config()).unwrap();
    let (dir, west) = (cluster.dir(), &cluster.nodes()[0]);
    for [http, grpc, peer] in [[0, 127, 127], [127, 0, 127], [127, 127, 0]] {
        let line = format!(
            "serve --listen-http {http}.0.0.0:0 --listen-grpc {grpc}.0.0.0:0 --listen-peer {peer}.0.0.0:0"
        );
        trellis(dir, &line.replace("127.0.0.0", "127.0.0.1")).fails_in_one_line(1, "--insecure");
    }
    let serve = format!("serve --config {}", west.config.display());
    trellis(dir, &format!("{serve} --insecure")).fails_in_one_line(1, "contradict");
    trellis(dir, "cert node west-1 elsewhere.example").prints(0, "west-1.crt");
    trellis(dir, &serve).fails_in_one_line(1, "no peer would trust");
    trellis(dir, "cert node west-1 127.0.0.1").prints(0, "west-1.crt");
    fs::copy(dir.join("certs/east-1.key"), dir.join("certs/west-1.key")).unwrap();
    trellis(dir, &serve).fails_in_one_line(1, "west-1.key");

    let wide = format!("0.0.0.0:{}", west.http.port());
    let others = ["--listen-grpc", "127.0.0.1:0", "--listen-peer", "127.0.0.1:0"];
    let _node = Run::start(dir, &[&["serve", "--insecure", "--listen-http", &wide], &others[..]].concat());
    eventually("it listens", || TcpStream::connect(west.http));
    get(&format!("http://{}/livez", west.http)).expect_ok();
}
