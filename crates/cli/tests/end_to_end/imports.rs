//! `trellis import` brings in a folder's edits once, and nothing that was removed, claimed or bought.
//! Folders that were set aside or refused are in `identity.rs`.

use std::path::Path;

use serde_json::json;
use tempfile::TempDir;

use crate::backups::{back_up, restored, secret_of};
use crate::harness::*;
use crate::identity::{contents, three_regions};

pub fn import(cluster: &Cluster, folder: &Path, flags: &str) -> Ended {
    trellis(cluster.dir(), &format!("import {} --nodes {}{flags}", folder.display(), cluster.grpc(EAST)))
}

#[test]
fn a_folder_from_before_a_restore_brings_the_edits_since_the_backup() {
    let (old, folder) = (Cluster::of(three_regions()), TempDir::new().unwrap());
    let [home, party] = ["home", "party"].map(|name| List::new(&old, name.into()).session());
    for item in ["milk", "jam", "tea", "rice"] {
        home.add(WEST, item, 5);
    }
    party.add(WEST, "cake", 1);
    back_up(&old, folder.path(), "").prints(0, "objects");
    home.change(WEST, "milk", -2);
    home.remove(WEST, "jam");
    home.set(WEST, "rice", 2);
    home.add(WEST, "eggs", 6);
    home.add(WEST, "bread", 1);
    home.claim(WEST, "bread", "ann");
    home.post(WEST, "put", json!({"field": "title", "text": "Home"})).expect_ok();
    party.add(WEST, "wine", 3);
    party.checkout(WEST, 0);
    party.add(WEST, "cups", 8);
    post(&old.url(WEST, "/v1/counters/visits/add"), json!({"amount": 7}).to_string()).expect_ok();
    old.kill(WEST).unwrap();
    let west = folder.path().join("west");
    old.copy_disk(WEST, &west).unwrap();
    let before = contents(&west);

    let new = restored(folder.path(), &secret_of(old), three_regions(), |_| true);
    let [home, party] = ["home", "party"].map(|name| List::new(&new, name.into()));
    home.remove(EAST, "tea");
    home.add(EAST, "jam", 1);
    for says in ["Imported 7 edits into 3 of", "Imported 0 edits"] {
        let ended = import(&new, &west, "");
        ended.prints(3, says);
        ended.prints(3, r#"list "home": the claim of "bread" is LEFT OUT"#);
        ended.prints(3, r#"list "home": "bread" is claimed by "ann" in the folder, nobody in the cluster"#);
        ended.prints(3, r#"list "party": checkouts: 1 in the folder, 0 in the cluster"#);
        assert_eq!(
            ended.stdout.contains(r#"list "party": took from "cake""#),
            says.contains('7'),
            "{ended:?}"
        );
        new.kill_all();
        new.start_all().unwrap();
        new.wait_until_ready().unwrap();
        home.settles_on(json!({"milk": 3, "jam": 1, "rice": 2, "eggs": 6}));
        party.settles_on(json!({"cups": 8}));
        assert_eq!(home.read(EAST)["fields"], json!({"title": "Home"}));
        assert_eq!(get(&new.url(EAST, "/v1/counters/visits"))["counter"]["value"], 7);
    }
    assert!(contents(&west) == before, "an import has changed the folder");

    assert_eq!(home.claim(EAST, "eggs", "bob")["outcome"]["quantity"], 6);
    home.checkout(EAST, 0);
    party.remove(CENTRAL, "cups");
    import(&new, &west, "").prints(3, "Imported 0 edits");
    home.settles_on(json!({}));
    party.settles_on(json!({}));
    trellis(new.dir(), &format!("status --verify --nodes {}", new.grpc(EAST))).prints(0, " 0 differ");
}

#[test]
fn an_import_refuses_a_running_folder_an_unrelated_one_and_a_cluster_with_a_node_away() {
    let (cluster, folder) = (Cluster::of(three_regions()), TempDir::new().unwrap());
    let refuses = |path: &Path, flags, why| {
        let ended = import(&cluster, path, flags);
        assert!(ended.code == Some(1) && ended.stderr.contains(why), "{ended:?}");
    };
    let west = &cluster.node(WEST).unwrap().data;
    refuses(west, "", "is in use");
    refuses(west, " --dismiss", "no node of this cluster has set");
    refuses(folder.path(), "", "no node's data folder");
    refuses(&folder.path().join("missing"), "", "cannot read");
    assert!(contents(folder.path()).is_empty());
    cluster.kill(WEST).unwrap();
    refuses(west, "", "one in west does not answer");
}
