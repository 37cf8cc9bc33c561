//! Erasing a list.

use serde_json::json;
use tempfile::TempDir;

use crate::backups::back_up;
use crate::harness::*;

#[test]
fn an_erase_takes_all_that_it_sees_and_a_returning_region_brings_back_only_what_it_did_not() {
    let cluster = Cluster::healthy();
    let (stranger, added) = (cluster.list(), json!({"item": "insulin", "quantity": 2, "id": new_id()}));
    let list = stranger.session();
    list.add(WEST, "aspirin", 1);
    list.checkout(WEST, 0);
    list.post(WEST, "add", added.clone()).expect_ok();
    list.post(WEST, "put", json!({"field": "title", "text": "Grandmother"})).expect_ok();
    let claim = json!({"item": "insulin", "shopper": "annabel", "id": new_id()});
    list.decide(WEST, "claim", claim.clone());
    list.settles_on(json!({"insulin": 2}));
    for bad in [json!({"item": "insulin"}), json!({"sync": "soon"}), json!({"id": "7"})] {
        stranger.post(WEST, "erase", bad).expect_error("invalid");
    }

    cluster.cut_until_known(&["east"]);
    stranger.post(EAST, "erase", json!({})).expect_error("no_majority");
    stranger.add(EAST, "bread", 1);
    let erase = json!({"id": new_id()});
    let erased = list.decide(WEST, "erase", erase.clone());
    assert_eq!(erased["outcome"]["verdict"], "erased");
    expect_unheard(&["east"], erased.clone(), || cluster.list().decide(WEST, "erase", json!({})));
    assert_eq!(erased["list"], json!({"items": {}, "claims": {}, "round": 2, "position": 3}));
    cluster.heal();
    cluster.restart(NORTH);
    for node in EVERY_REGION {
        list.get_patiently(node, "").expect_ok();
        list.post_patiently(node, "add", added.clone());
        list.post_patiently(node, "claim", claim.clone()).expect_error("outcome_erased");
        list.get_patiently(node, "/receipts/0").expect_error("outcome_erased");
        assert_eq!(list.decide(node, "erase", erase.clone()).bytes_of("outcome"), erased.bytes_of("outcome"));
    }
    let left = json!({"items": {"bread": 1}, "claims": {}, "round": 2, "position": 3});
    assert_eq!(list.settles_on(json!({"bread": 1})), left);
    trellis(cluster.dir(), &format!("erase {} --nodes {}", list.name, cluster.grpc(WEST)))
        .prints(0, "erased");
    list.settles_on(json!({}));

    let folder = TempDir::new().unwrap();
    assert!(matches!(back_up(&cluster, folder.path(), "").code, Some(0 | 3)));
    let files = std::fs::read_dir(folder.path().join("saved/shards"))
        .unwrap()
        .map(|it| std::fs::read(it.unwrap().path()));
    let saved: Vec<u8> =
        files.flatten().filter_map(|bytes| zstd::decode_all(&*bytes).ok()).flatten().collect();
    let has = |text: &str| saved.windows(text.len()).any(|it| it == text.as_bytes());
    assert!(has(&list.name) && !["aspirin", "insulin", "Grandmother", "annabel"].into_iter().any(has));
}
