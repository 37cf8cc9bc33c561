//! Operations of which neither saw the other, made so by a cut, and what they come to everywhere.

use serde_json::json;

use crate::harness::*;

/// A list with this much milk, known in every region.
fn with_milk(cluster: &Cluster, quantity: i64) -> List<'_> {
    let list = cluster.list();
    list.add(WEST, "milk", quantity);
    list.settles_on(json!({"milk": quantity}));
    list
}

/// Checks out five of milk in the majority while the east makes an edit, then heals.
fn checkout_beside<'a>(cluster: &'a Cluster, edit: impl FnOnce(&List) -> Reply) -> List<'a> {
    let list = with_milk(cluster, 5);
    cluster.cut(&["east"]);
    edit(&list);
    let bought = list.checkout(WEST, 0);
    assert_eq!(bought["outcome"]["receipt"]["items"], json!({"milk": 5}));
    cluster.heal();
    let id = bought["id"].as_str().unwrap();
    let recorded = list.get_patiently(EAST, &format!("/outcomes/{id}?token={}", bought.token()));
    assert_eq!(recorded.bytes_of("outcome"), bought.bytes_of("outcome"));
    list
}

#[test]
fn two_adds_sum() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    cluster.cut(&["east"]);
    list.add(WEST, "milk", 1);
    list.add(EAST, "milk", 2);
    assert_eq!((list.items(WEST), list.items(EAST)), (json!({"milk": 1}), json!({"milk": 2})));
    cluster.heal();
    list.settles_on(json!({"milk": 3}));
}

#[test]
fn a_remove_spares_a_change_that_it_did_not_see() {
    let cluster = Cluster::healthy();
    let list = with_milk(&cluster, 5);
    cluster.cut(&["east"]);
    list.remove(WEST, "milk");
    list.change(EAST, "milk", 1);
    cluster.heal();
    list.settles_on(json!({"milk": 1}));
}

#[test]
fn of_two_sets_the_larger_counts_and_a_change_comes_on_top() {
    let cluster = Cluster::healthy();
    let list = with_milk(&cluster, 1);
    cluster.network().isolate(&["east"]).unwrap();
    cluster.network().isolate(&["south"]).unwrap();
    list.set(EAST, "milk", 5);
    list.set(WEST, "milk", 3);
    list.change(SOUTH, "milk", 1);
    cluster.heal();
    list.settles_on(json!({"milk": 6}));
}

#[test]
fn a_rise_that_a_checkout_missed_is_in_the_next_round() {
    let cluster = Cluster::healthy();
    let list = checkout_beside(&cluster, |list| list.change(EAST, "milk", 1));
    assert_eq!(list.settles_on(json!({"milk": 1}))["round"], 1);
}

#[test]
fn a_fall_that_a_checkout_missed_does_not_eat_a_later_add() {
    let cluster = Cluster::healthy();
    let list = checkout_beside(&cluster, |list| list.change(EAST, "milk", -1));
    list.settles_on(json!({}));
    list.add(NORTH, "milk", 1);
    assert_eq!(list.settles_on(json!({"milk": 1}))["round"], 1);
}

#[test]
fn a_remove_that_a_checkout_missed_changes_nothing() {
    let cluster = Cluster::healthy();
    let list = checkout_beside(&cluster, |list| list.remove(EAST, "milk"));
    assert_eq!(list.settles_on(json!({}))["round"], 1);
}

#[test]
fn a_session_can_remove_or_replace_what_it_left_behind_a_cut() {
    let cluster = Cluster::healthy();
    let list = cluster.list();
    let ann = list.session();
    cluster.cut(&["east"]);
    ann.add(EAST, "milk", 1);
    ann.add(EAST, "eggs", 6);
    ann.add(EAST, "tea", 1);
    ann.remove(WEST, "milk");
    ann.set(WEST, "eggs", 2);
    list.add(EAST, "tea", 2);
    ann.remove(WEST, "tea");
    cluster.heal();
    list.settles_on(json!({"eggs": 2, "tea": 2}));
}

#[test]
fn a_late_remove_and_add_make_no_second_winner() {
    let cluster = Cluster::healthy();
    let list = with_milk(&cluster, 1);
    let bob = list.session();
    cluster.cut(&["east"]);
    assert_eq!(list.claim(WEST, "milk", "ann")["outcome"]["verdict"], "won");
    bob.remove(EAST, "milk");
    bob.add(EAST, "milk", 3);
    cluster.heal();
    let lost = bob.claim(EAST, "milk", "bob");
    assert_eq!(lost.outcome(), json!({"verdict": "lost", "position": 2, "round": 0, "holder": "ann"}));
    list.settles_on(json!({"milk": 3}));
}
