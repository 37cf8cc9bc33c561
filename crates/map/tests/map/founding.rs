//! When a cluster may be founded, which folders may start, and what number an empty one gets.

use trellis_format::Formats;
use trellis_map::{
    BackupId, Change, ClusterId, ClusterMap, DiskId, Entry, Folder, History, Intent, Introduction, Member,
    Obstacle, Place, Refusal, Role, Shape, Standing, Strangers, Unfit, Way, prevailing_cluster,
};
use trellis_mesh::NodeId;

use crate::cluster::{Cluster, REGIONS, member};

const ID: ClusterId = ClusterId(7);
const SHARDS: u32 = 8;

/// Two in each region.
fn founders() -> Vec<Member> {
    REGIONS.repeat(2).into_iter().enumerate().map(|(at, region)| member(at, region)).collect()
}

fn intent(number: usize) -> Intent {
    Intent { me: founders()[number].clone(), members: founders(), shards: SHARDS, way: Way::Founder }
}

fn blank(disk: usize) -> Folder {
    Folder { disk: DiskId(disk as u64), history: History::Blank }
}

fn restored(disk: usize, digest: u128) -> Folder {
    let (backup, shape) =
        (BackupId { cluster: ClusterId(1), digest, format: 4 }, Shape::of(&founders(), SHARDS));
    Folder { history: History::Restored { backup, shape }, ..blank(disk) }
}

fn introduce(folder: &Folder, intent: &Intent) -> Introduction {
    Introduction {
        member: intent.me.clone(),
        process: folder.disk.0,
        disk: folder.disk,
        role: folder.role(intent),
        formats: Formats::SUPPORTED,
        survivor: None,
    }
}

fn found(change: impl FnOnce(&mut Vec<Result<Introduction, String>>)) -> Result<ClusterMap, Obstacle> {
    let mut survey = (0..10).map(|number| Ok(introduce(&blank(number), &intent(number)))).collect();
    change(&mut survey);
    ClusterMap::found_by_survey(ID, &founders(), SHARDS, &survey)
}

fn found_restoring(backups: &[(usize, u128)]) -> Result<ClusterMap, Obstacle> {
    found(|survey| {
        backups
            .iter()
            .for_each(|&(at, backup)| survey[at] = Ok(introduce(&restored(at, backup), &intent(at))))
    })
}

#[track_caller]
fn number_taken(folder: &Folder, intent: &Intent, map: &ClusterMap) -> (u16, bool) {
    match folder.enter(intent, map) {
        Ok(Entry::Take(place)) => (place.node.0, place.may_found()),
        other => panic!("{other:?}"),
    }
}

fn ask(cluster: &mut Cluster, intent: &Intent) {
    let Ok(Entry::Ask(change)) = blank(99).enter(intent, &cluster.map) else { panic!("it asks for nothing") };
    assert_eq!(cluster.apply(change.clone()), Ok(true));
    assert_eq!(cluster.apply(change), Ok(false), "a change that is made twice is made once");
}

fn moved(member: Member) -> Member {
    Member { peer: "elsewhere:3".into(), ..member }
}

#[test]
fn a_founding_takes_every_founder_with_the_same_shape_and_no_history() {
    assert_eq!(found(|_| {}).unwrap().charter.id, ID);
    assert!(matches!(found(|it| it[3] = Err("refused".into())), Err(Obstacle::Silent { .. })));
    assert!(matches!(found(|it| it[3] = it[4].clone()), Err(Obstacle::OtherNode { .. })));
    let reversed = founders().into_iter().rev().collect();
    for odd in [
        Intent { shards: 9, ..intent(3) },
        Intent { members: reversed, ..intent(3) },
        Intent { way: Way::Joiner, ..intent(3) },
    ] {
        assert_eq!(
            found(|it| it[3] = Ok(introduce(&blank(3), &odd))),
            Err(Obstacle::OtherShape("n3".into()))
        );
    }
    let with_a_member = found(|survey| {
        survey[0] = Err("refused".into());
        survey[9].as_mut().unwrap().role = Role::Member { cluster: ClusterId(1), node: NodeId(9), epoch: 0 };
    });
    assert!(matches!(with_a_member, Err(Obstacle::Founded { .. })));
}

#[test]
fn a_restore_takes_one_backup_and_a_copy_of_every_shard() {
    assert_eq!(found_restoring(&[(0, 1)]), Err(Obstacle::PartlyRestored { lacking: 4, name: "n5".into() }));
    assert!(matches!(found_restoring(&[(0, 1), (5, 2)]), Err(Obstacle::OtherBackups(..))));
    let map = found_restoring(&[(0, 1), (5, 1)]).unwrap();
    assert_eq!(number_taken(&restored(5, 1), &intent(5), &map), (5, false));
    assert_eq!(number_taken(&blank(1), &intent(1), &map), (1, false), "it may found no empty shard");
    assert_eq!(restored(99, 1).enter(&intent(1), &map), Err(Unfit::RestoredTooLate(ID)));
    assert_eq!(restored(0, 1).enter(&intent(0), &found(|_| {}).unwrap()), Err(Unfit::RestoredTooLate(ID)));
}

#[test]
fn a_folder_starts_only_under_a_config_that_suits_it() {
    let member_of = |map| {
        let history = History::Member(Box::new(Place { node: NodeId(0), is_founding: false, map }));
        Folder::decode(&Folder { history, ..blank(0) }.encode()).unwrap()
    };
    let (own, alone) =
        (member_of(found(|_| {}).unwrap()), member_of(ClusterMap::found(&founders()[..1], SHARDS)));
    let joiner = Intent { way: Way::Joiner, members: founders()[..1].into(), ..intent(0) };
    let reversed = Intent { members: founders().into_iter().rev().collect(), ..intent(0) };
    for folder in [&own, &restored(0, 1)] {
        assert_eq!(folder.check(&intent(0)), Ok(()));
        assert!(matches!(folder.check(&Intent { shards: 9, ..intent(0) }), Err(Unfit::OtherShards { .. })));
    }
    assert_eq!((own.check(&joiner), own.check(&reversed)), (Ok(()), Ok(())));
    assert_eq!(own.check(&Intent { way: Way::Alone, ..joiner.clone() }), Err(Unfit::NotAlone));
    assert!(matches!(own.check(&intent(1)), Err(Unfit::OtherRegion { .. })));
    assert_eq!(alone.check(&joiner), Err(Unfit::Alone));
    assert!(matches!(alone.check(&intent(0)), Err(Unfit::OtherRegions { .. })));
    assert_eq!(restored(0, 1).check(&joiner), Err(Unfit::RestoredJoiner));
    assert_eq!(restored(0, 1).check(&reversed), Err(Unfit::RestoredForOthers));
}

#[test]
fn an_empty_disk_gets_its_number_from_the_map_and_founds_only_if_it_was_surveyed() {
    let map = found(|_| {}).unwrap();
    let mut edited = intent(2);
    edited.members.insert(1, member(10, "west"));
    assert_eq!(number_taken(&blank(2), &edited, &map), (2, true));
    assert_eq!(number_taken(&blank(99), &edited, &map), (2, false));
    let listed = Intent { me: member(10, "west"), ..edited };
    assert_eq!(blank(99).enter(&listed, &map), Err(Unfit::NoMember("n10".into())));
}

#[test]
fn a_new_machine_gets_a_new_number_and_the_old_one_is_awaited() {
    let mut cluster = Cluster::found(&REGIONS, SHARDS);
    let new = Intent { me: moved(member(0, "west")), ..intent(0) };
    ask(&mut cluster, &new);
    cluster.come_to_rest();
    assert_eq!(number_taken(&blank(99), &new, &cluster.map), (5, false));
    assert_eq!(cluster.map.node_once_named("n0.old-0"), Some(NodeId(0)));
    assert!(matches!(cluster.apply(Change::Readmit(NodeId(0))), Err(Refusal::Superseded(_))));
    assert!(cluster.map.awaited().contains_key(&NodeId(0)));
}

#[test]
fn a_removed_node_stays_out_on_any_disk_and_at_any_address() {
    let mut cluster = Cluster::found(&REGIONS.repeat(2), SHARDS);
    cluster.apply(Change::Leave(NodeId(0))).unwrap();
    let elsewhere = Intent { me: moved(member(0, "west")), way: Way::Joiner, ..intent(0) };
    let too_early = blank(99).enter(&elsewhere, &cluster.map);
    assert!(matches!(too_early, Err(Unfit::Refused(Refusal::BeingReplaced(_)))));
    cluster.come_to_rest();
    assert_eq!(number_taken(&blank(99), &intent(0), &cluster.map), (0, false));
    let readdress =
        cluster.map.correction(NodeId(0), &Member { peer: "third:3".into(), ..member(0, "west") });
    assert_eq!(cluster.apply(readdress.unwrap()), Ok(true));
    ask(&mut cluster, &elsewhere);
    assert_eq!([0, 10].map(|node| cluster.map.standing(NodeId(node))), [Standing::Removed; 2]);
}

#[test]
fn two_nodes_can_swap_addresses() {
    let mut cluster = Cluster::found(&REGIONS, SHARDS);
    for (node, at) in [(NodeId(0), member(1, "central")), (NodeId(1), member(0, "west"))] {
        assert_eq!(cluster.apply(cluster.map.correction(node, &at).unwrap()), Ok(true));
        assert_eq!(cluster.map.correction(node, &at), None);
    }
    assert_eq!(cluster.map.members[&NodeId(0)].region, "west");
}

#[test]
fn one_stray_node_cannot_unseat_a_founder() {
    let of = |cluster, process| Introduction {
        process,
        role: Role::Member { cluster: ClusterId(cluster), node: NodeId(0), epoch: 0 },
        ..introduce(&blank(0), &intent(0))
    };
    assert_eq!(prevailing_cluster(Some(ID), &[of(1, 1)]), None);
    assert_eq!(prevailing_cluster(Some(ID), &[of(1, 1), of(1, 1)]), None, "one process at two addresses");
    assert_eq!(prevailing_cluster(Some(ID), &[of(1, 1), of(1, 2)]), Some(ClusterId(1)));
    assert_eq!(prevailing_cluster(Some(ID), &[of(1, 1), of(7, 2)]), Some(ID));
}

#[test]
fn only_a_folder_with_a_new_address_outranks_a_twin_and_only_one_that_has_lately_come_empty() {
    let (listed, hours) = (&founders()[0], |count: u64| Some(std::time::Duration::from_secs(count * 3600)));
    let (own, empty) = (introduce(&blank(0), &intent(0)), introduce(&blank(99), &intent(0)));
    let moved = Introduction { member: Member { peer: "new:3".into(), ..listed.clone() }, ..own.clone() };
    let mut map = found(|_| {}).unwrap();
    assert!(empty.is_outranked_by(hours(1), &moved, &map));
    assert!(!empty.is_outranked_by(hours(25), &moved, &map));
    assert!(!empty.is_outranked_by(hours(1), &own, &map), "an old disk that boots");
    assert!(!own.is_outranked_by(hours(1), &moved, &map), "a copy");
    map.apply(&Change::Readdress { node: NodeId(0), at: moved.member.clone() }).unwrap();
    assert!(!moved.is_outranked_by(hours(1), &empty, &map), "the machine that was left behind");
}

#[test]
fn init_is_refused_while_a_node_of_the_old_cluster_runs_but_a_restore_is_not() {
    let haunt = |survey: &mut Vec<Result<Introduction, String>>| {
        survey[3].as_mut().unwrap().survivor = Some("n10".into());
    };
    assert_eq!(found(haunt), Err(Obstacle::Survivor { name: "n3".into(), survivor: "n10".into() }));
    let restoring = found(|survey| {
        haunt(survey);
        [0, 5].into_iter().for_each(|at| survey[at] = Ok(introduce(&restored(at, 1), &intent(at))));
    });
    assert!(restoring.is_ok());
}

#[test]
fn an_empty_folder_follows_an_unnamed_node_only_if_all_that_its_config_names_have_gone() {
    let mut cluster = Cluster::found(&REGIONS, 8);
    let [me, fellow, other] = [0, 1, 2].map(|at| member(at, REGIONS[at]));
    assert!(!cluster.map.has_outlived(&me, &[&fellow], &[]));
    assert!(!cluster.map.has_outlived(&me, &[], &[&fellow.http]));
    cluster.join(&fellow.region);
    cluster.apply(Change::Dismiss { node: NodeId(1), destroyed: false }).unwrap();
    assert!(cluster.map.has_outlived(&me, &[&fellow], &[&fellow.http]));
    assert!(!cluster.map.has_outlived(&me, &[&fellow], &[&"balancer:1".into()]));
    assert!(!cluster.map.has_outlived(&fellow, &[], &[]), "it has gone itself");
    assert!(!cluster.map.has_outlived(&me, &[&fellow, &other], &[]));
    cluster.apply(Change::Readdress { node: NodeId(2), at: moved(other.clone()) }).unwrap();
    assert!(cluster.map.has_outlived(&me, &[&fellow, &other], &[]));
}

#[test]
fn only_one_other_cluster_at_the_addresses_of_members_in_most_regions_displaces_this_one() {
    let (mut map, mut strangers) = (found(|_| {}).unwrap(), Strangers::default());
    let mut hear = |map: &ClusterMap, at: usize, role| {
        let answer = Introduction { role, ..introduce(&blank(at), &intent(at)) };
        strangers.note(ID, &founders()[at].peer, &answer);
        strangers.successor_of(map)
    };
    let of = |cluster| Role::Member { cluster, node: NodeId(0), epoch: 0 };
    let (successor, third) = (ClusterId(8), ClusterId(9));
    for at in [0, 5, 1, 6] {
        assert_eq!(hear(&map, at, of(successor)), None, "two regions");
    }
    assert_eq!(hear(&map, 3, of(third)), None);
    assert_eq!(hear(&map, 2, of(successor)), Some(successor));
    assert_eq!(hear(&map, 2, Role::Newcomer), Some(successor));
    assert_eq!(hear(&map, 2, of(ID)), None);
    map.apply(&Change::Dismiss { node: NodeId(2), destroyed: false }).unwrap();
    assert_eq!(hear(&map, 2, of(successor)), None, "a removed node's machine");
}

#[test]
fn an_empty_founder_enters_beside_few_members_only_once_every_founder_has_answered() {
    let (mut map, founders) = (found(|_| ()).unwrap(), founders());
    // One letter for each of the other nine: a member, empty, restored, silent, or silent but in a member's reach.
    let awaited = |map: &ClusterMap, others: &str| {
        let answer = |(at, kind): (usize, char)| {
            let folder = if kind == 'r' { restored(at, 1) } else { blank(at) };
            let it = introduce(&folder, &intent(at));
            let role = if kind == 'm' { map.role_of(NodeId(at as u16)) } else { it.role };
            (!"-~".contains(kind)).then_some(Introduction { role, ..it })
        };
        let answers = Vec::from_iter((1..).zip(others.chars()).map(answer));
        let reached = Vec::from_iter(others.match_indices('~').map(|(at, _)| NodeId(at as u16 + 1)));
        let others = Vec::from_iter(founders[1..].iter().zip(answers.iter().map(Option::as_ref)));
        map.founder_to_wait_for(&others, &reached).map(|it| it.name.clone())
    };
    assert_eq!(awaited(&map, "meeeeeeee"), None);
    assert_eq!(awaited(&map, "mmmmm----"), None);
    assert_eq!(awaited(&map, "mm~~~----"), None);
    assert_eq!(awaited(&map, "mm~~-----").as_deref(), Some("n3"));
    assert_eq!(awaited(&map, "mm~~~---r").as_deref(), Some("n9"));
    assert_eq!(awaited(&map, "mmmmeeee-").as_deref(), Some("n9"));
    assert_eq!(awaited(&map, "meeeeeere").as_deref(), Some("n8"));
    map.apply(&Change::Dismiss { node: NodeId(9), destroyed: true }).unwrap();
    assert_eq!(awaited(&map, "meeeeeee-"), None, "a removed founder is not waited for");
}

#[test]
fn a_new_or_restored_cluster_has_the_newest_format_in_common() {
    let format = |builds: [(u8, u8); 2], is_restored: bool| {
        let founded = found(|survey| {
            for (at, answer) in survey.iter_mut().enumerate() {
                let (oldest, newest) = builds[at % 2];
                let folder = if is_restored { restored(at, 1) } else { blank(at) };
                *answer = Ok(Introduction {
                    formats: Formats { oldest, newest },
                    ..introduce(&folder, &intent(at))
                });
            }
        });
        founded.map(|map| (map.format.written, map.format.required))
    };
    assert_eq!(format([(4, 5), (4, 6)], false), Ok((5, 5)));
    assert_eq!(format([(4, 5), (4, 6)], true), Ok((5, 5)));
    assert_eq!(format([(4, 4), (4, 6)], true), Ok((4, 4)));
    assert!(matches!(format([(3, 3), (3, 6)], true), Err(Obstacle::OtherFormat { format: 4, .. })));
    assert!(matches!(format([(4, 4), (5, 6)], false), Err(Obstacle::OtherFormat { format: 4, .. })));
    assert!(restored(0, 1).admits(Formats { oldest: 3, newest: 3 }).is_err());
}
