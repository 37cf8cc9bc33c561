//! When an upgrade may be finalised, and that no old build ever meets the new format.

use std::collections::{BTreeMap, BTreeSet};

use trellis_format::Formats;
use trellis_map::{Change, ClusterMap, DiskId, Introduction, NotReady, Role};
use trellis_mesh::NodeId;

use crate::cluster::member;

const OLD: Formats = Formats { oldest: 4, newest: 4 };
const NEW: Formats = Formats { oldest: 4, newest: 5 };

type Survey = BTreeMap<NodeId, Result<Introduction, String>>;

fn founded(regions: &[&str]) -> ClusterMap {
    let mut map = ClusterMap::found(&Vec::from_iter((0..).zip(regions).map(|(at, it)| member(at, it))), 2);
    (map.format.written, map.format.required) = (4, 4);
    map
}

fn after(map: &ClusterMap, change: Change) -> ClusterMap {
    let mut next = map.draft();
    assert_eq!((next.apply(&change), next.apply(&change)), (Ok(true), Ok(false)));
    ClusterMap::decode(&next.encode()).unwrap()
}

fn answer(map: &ClusterMap, node: NodeId, formats: Formats) -> Introduction {
    let (member, role) = (map.members[&node].clone(), map.role_of(node));
    Introduction { member, process: 0, disk: DiskId(0), role, formats, survivor: None }
}

fn all(map: &ClusterMap, formats: Formats) -> Survey {
    map.members.keys().map(|&node| (node, Ok(answer(map, node, formats)))).collect()
}

#[test]
fn every_member_must_answer_with_the_new_build_unless_it_is_removed() {
    let (map, odd) = (founded(&["west", "west", "east", "north"]), NodeId(1));
    let step = |map: &ClusterMap, answer| {
        let mut survey = all(map, NEW);
        survey.insert(odd, answer);
        map.finalising_step(&survey)
    };
    assert_eq!(map.finalising_step(&all(&map, OLD)), Ok(None));
    for (answer, cause) in [
        (Ok(answer(&map, odd, OLD)), "runs a build that supports only format 4, not 5"),
        (Err("refused".into()), "does not answer (refused)"),
        (Ok(answer(&map, NodeId(2), NEW)), "does not run as a member at its address"),
        (
            Ok(Introduction { role: Role::Newcomer, ..answer(&map, odd, NEW) }),
            "does not run as a member at its address",
        ),
    ] {
        let refusal = Err(NotReady::Builds(format!("{} {cause}", map.members[&odd].name)));
        assert_eq!(step(&map, answer.clone()), refusal);
        assert_eq!(step(&after(&map, Change::Lose(odd)), answer.clone()), refusal);
        let removed = after(&map, Change::Dismiss { node: odd, destroyed: false });
        assert_eq!(step(&removed, answer), Ok(Some(Change::RequireFormat(5))));
    }
}

#[test]
fn a_late_change_takes_no_format_back() {
    let mut map = after(&founded(&["west"]), Change::WriteFormat(6));
    assert_eq!(
        [Change::RequireFormat(5), Change::WriteFormat(5)].map(|it| map.apply(&it)),
        [Ok(false), Ok(false)]
    );
    assert_eq!((map.format.written, map.format.required), (6, 6));
}

#[test]
fn an_old_build_reads_the_format_of_a_map_that_has_more_fields() {
    let map = after(&founded(&["west"]), Change::WriteFormat(5));
    let later = postcard::to_stdvec(&(&map, "a later field")).unwrap();
    let read = ClusterMap::decode(&zstd::encode_all(&*later, 0).unwrap()).unwrap();
    assert_eq!(read.format.admits(OLD).map_err(|it| it.found), Err(5));
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Machine {
    is_new: bool,
    /// Of the map in its folder.
    epoch: usize,
    /// Those two as it last gave them to the survey, which may be long ago.
    answered: Option<(bool, usize)>,
}

/// Searches every order of upgrades, rollbacks, answers, changes and gossip among three nodes. The first one finalises.
#[test]
fn once_any_node_may_write_the_new_format_every_folder_and_handshake_refuses_the_old_build() {
    let first = founded(&["west", "east", "north"]);
    let second = after(&first, Change::RequireFormat(5));
    let third = after(&second, Change::WriteFormat(5));
    let maps = [first, second, third];
    let (mut seen, mut unseen) = (BTreeSet::new(), vec![(0, [Machine::default(); 3])]);
    while let Some(state @ (agreed, machines)) = unseen.pop() {
        if !seen.insert(state) {
            continue;
        }
        let mut survey = Survey::new();
        for (at, it) in machines.into_iter().enumerate() {
            let (node, format) = (NodeId(at as u16), maps[it.epoch].format);
            let takes_old = format.admits(OLD).is_ok() || format.for_peers(NEW).overlaps(OLD);
            assert!(maps[agreed].format.written == 4 || !takes_old, "{state:?}");
            assert!(agreed > 0 || takes_old, "{state:?}");
            let changes = [
                Machine { is_new: !it.is_new, ..it },
                Machine { epoch: agreed.min(it.epoch + 1), ..it },
                Machine { answered: Some((it.is_new, it.epoch)), ..it },
            ];
            let build = |is_new| if is_new { NEW } else { OLD };
            for changed in
                changes.into_iter().filter(|it| maps[it.epoch].format.admits(build(it.is_new)).is_ok())
            {
                let mut next = machines;
                next[at] = changed;
                unseen.push((agreed, next));
            }
            survey.extend(
                it.answered.map(|(is_new, epoch)| (node, Ok(answer(&maps[epoch], node, build(is_new))))),
            );
        }
        if let Ok(Some(change)) = maps[machines[0].epoch].finalising_step(&survey) {
            let mut next = maps[agreed].draft();
            next.apply(&change).unwrap();
            unseen.push((maps.iter().position(|it| it.format == next.format).unwrap(), machines));
        }
    }
    assert!(seen.iter().any(|(_, machines)| machines.iter().all(|it| it.epoch == 2)));
    assert!(seen.iter().any(|(agreed, machines)| *agreed == 1 && !machines[1].is_new), "a rollback raced it");
}
