//! Where to dial each node. An address is only a guess at that: the handshake says who is there.
//!
//! The map's address may be an old one, and the map cannot change until its nodes have met. So a node may also have an
//! address at which it was lately found, and failed dials alternate between the two.

use foldhash::HashMap;
use trellis_mesh::NodeId;

#[derive(Default)]
pub(crate) struct Addresses {
    listed: HashMap<NodeId, String>,
    found: HashMap<NodeId, Found>,
}

struct Found {
    address: String,
    has_failed: bool,
}

impl Addresses {
    pub fn list(&mut self, listed: HashMap<NodeId, String>) {
        self.found.retain(|node, _| listed.get(node) == self.listed.get(node));
        self.listed = listed;
    }

    pub fn note_found(&mut self, node: NodeId, address: &str) {
        if self.listed.get(&node).is_some_and(|listed| listed == address) {
            self.found.remove(&node);
        } else {
            self.found.insert(node, Found { address: address.into(), has_failed: false });
        }
    }

    pub fn note_failure(&mut self, node: NodeId, address: &str) {
        self.found.entry(node).and_modify(|found| found.has_failed = found.address == address);
    }

    pub fn next(&self, node: NodeId) -> Option<String> {
        let found = self.found.get(&node);
        let trusted = found.filter(|it| !it.has_failed).map(|it| &it.address);
        trusted.or(self.listed.get(&node)).or(found.map(|it| &it.address)).cloned()
    }
}

#[test]
fn dials_alternate_between_two_addresses_until_the_map_has_a_new_one() {
    let (mut addresses, node) = (Addresses::default(), NodeId(1));
    let listing = |address: &str| HashMap::from_iter([(node, address.to_owned())]);
    addresses.list(listing("old"));
    addresses.note_found(node, "new");
    addresses.list(listing("old"));
    for expected in ["new", "old", "new"] {
        assert_eq!(addresses.next(node).unwrap(), expected);
        // Each lane's dial fails by itself.
        (0..2).for_each(|_| addresses.note_failure(node, expected));
    }
    addresses.list(listing("newest"));
    addresses.note_failure(node, "newest");
    assert_eq!(addresses.next(node).unwrap(), "newest");
}
