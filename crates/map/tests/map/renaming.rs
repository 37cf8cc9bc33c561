//! A region's name is a label, and configs with an older one still fit.

use trellis_map::{Change, ClusterMap, DiskId, Entry, Folder, History, Intent, Member, Place, Refusal, Way};
use trellis_mesh::NodeId;
use trellis_replica::Seat;

use crate::cluster::member;

fn members(last: &str) -> Vec<Member> {
    let in_last = |number| Member { region: last.into(), ..member(number, "east") };
    vec![member(0, "west"), member(1, "north"), in_last(2), in_last(3)]
}

fn rename(from: &str, to: &str) -> Change {
    Change::RenameRegion { from: from.into(), to: to.into() }
}

fn after(map: &ClusterMap, change: Change) -> ClusterMap {
    let mut next = map.draft();
    assert_eq!(next.apply(&change), Ok(true));
    let read = ClusterMap::decode(&next.encode()).unwrap();
    assert!(read == next && read.succeeds(map));
    read
}

fn renamed() -> ClusterMap {
    after(&ClusterMap::found(&members("east"), 8), rename("east", "tokyo"))
}

#[test]
fn a_rename_moves_no_shard() {
    let (before, map) = (ClusterMap::found(&members("east"), 8), renamed());
    assert_eq!(map.regions, ["west", "north", "tokyo"]);
    assert_eq!(map.active(Seat(2)), [NodeId(2), NodeId(3)]);
    assert!(map.shards == before.shards && map.is_at_rest());
}

#[test]
fn a_node_starts_under_either_name_on_its_folder_or_an_empty_one() {
    let place = Box::new(Place { node: NodeId(2), is_founding: false, map: renamed() });
    let [own, empty] =
        [History::Member(place.clone()), History::Blank].map(|history| Folder { disk: DiskId(9), history });
    for (name, fits) in [("east", true), ("tokyo", true), ("west", false), ("osaka", false)] {
        let intent =
            Intent { me: members(name)[2].clone(), members: members(name), shards: 8, way: Way::Founder };
        assert_eq!(own.check(&intent).is_ok(), fits, "{name}");
        assert_eq!(empty.enter(&intent, &place.map) == Ok(Entry::Take(place.clone())), fits, "{name}");
    }
}

#[test]
fn a_machine_that_comes_under_the_old_name_is_listed_under_the_new() {
    let (new, heir) =
        (member(4, "east"), Member { name: members("east")[2].name.clone(), ..member(4, "east") });
    for change in
        [Change::Join(new.clone()), Change::Retire(new), Change::Replace { node: NodeId(2), by: heir }]
    {
        let mut map = after(&renamed(), change.clone());
        assert_eq!(map.member(NodeId(4)).unwrap().region, "tokyo");
        assert_eq!(map.apply(&change), Ok(false));
    }
}

#[test]
fn a_former_member_keeps_its_number_in_a_renamed_region() {
    let mut map = ClusterMap::found(&members("east"), 8);
    map = after(&map, Change::Retire(member(4, "east")));
    map = after(&map, rename("east", "tokyo"));
    assert_eq!(map.member(NodeId(4)).unwrap().region, "tokyo");
    assert_eq!(map.number_at_address(&member(4, "east")), Some(NodeId(4)));
}

#[test]
fn no_name_ever_stands_for_two_regions() {
    let mut map = renamed();
    for taken in ["east", "tokyo", "north"] {
        assert!(matches!(map.apply(&rename("west", taken)), Err(Refusal::RegionNameTaken { .. })), "{taken}");
    }
    assert!(matches!(map.apply(&rename("west", "a b")), Err(Refusal::BadName(_))));
    assert!(matches!(map.apply(&rename("south", "lima")), Err(Refusal::NoSuchRegion { .. })));
    assert_eq!(map, renamed());
    assert_eq!(after(&map, rename("tokyo", "east")).seat_named("tokyo"), Some(Seat(2)));
}

#[test]
fn a_repeat_changes_nothing_however_late() {
    assert_eq!(renamed().apply(&rename("east", "tokyo")), Ok(false));
    let mut map = after(&renamed(), rename("tokyo", "osaka"));
    assert!(matches!(map.apply(&rename("east", "tokyo")), Err(Refusal::Renamed { .. })));
    assert_eq!(map.regions[2], "osaka");
}

#[test]
fn no_region_is_renamed_while_an_older_build_may_run() {
    let mut map = ClusterMap::found(&members("east"), 8);
    map.format.written = 5;
    assert_eq!(map.apply(&rename("east", "tokyo")), Err(Refusal::RenameNeedsFormat6));
}
