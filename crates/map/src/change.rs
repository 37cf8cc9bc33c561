//! Changes of membership. Each says how things should be, so one that is made twice is made once.
//!
//! A change only marks a member and plans its region anew. The shards follow in [`moves`](crate::moves).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_format::Format;
use trellis_mesh::NodeId;
use trellis_replica::Seat;

use crate::{BadName, ClusterMap, Loss, Member, Standing};

/// Enough for a thousand nodes to move four times.
const VACATED_ADDRESSES_KEPT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A new member. Under the name of one that was removed it only gets a number, and stays out until readmitted.
    Join(Member),
    /// An empty disk at another address takes a member's name, under a number of its own. The old disk may still
    /// exist, with edits that no other has, so its node is renamed and dismissed, and hands over if it returns.
    Replace { node: NodeId, by: Member },
    /// A node, removed or not, is now at the addresses of `at`.
    Readdress { node: NodeId, at: Member },
    /// A number outside the cluster, with which a second copy of a node can hand over its edits.
    Retire(Member),
    /// A folder that had moved found an empty disk running as `node` at its old address, and was retired as `by`.
    /// It gets its name back, and `node` goes the way of any replaced machine.
    Supplant { node: NodeId, by: NodeId },
    /// An operator lets an empty disk replace this node even from an address that it has left.
    ForgetAddresses(NodeId),
    /// Voids older copies of the shards that an operator has given up.
    NoteLoss(Loss),
    /// Takes back a node that is leaving or was removed.
    Readmit(NodeId),
    /// Removes a node that is there to hand over.
    Leave(NodeId),
    /// Removes a node that is not.
    Dismiss { node: NodeId, destroyed: bool },
    /// Replaces a node that has been silent for too long.
    Lose(NodeId),
    /// A lost node has spoken.
    Return(NodeId),
    /// The first step of finalising: builds without this format are shut out.
    RequireFormat(Format),
    /// The second, once every member has saved the first.
    WriteFormat(Format),
    /// From format 6 on.
    RenameRegion { from: String, to: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(transparent)]
    BadName(#[from] BadName),
    #[error("the cluster has no region {region}, and cannot gain one; choose one of {known}")]
    NoSuchRegion { region: String, known: String },
    #[error("renaming a region needs format 6; finish the upgrade with `trellis finalise` first")]
    RenameNeedsFormat6,
    #[error("{from} has since been renamed to {to}; use that name")]
    Renamed { from: String, to: String },
    #[error(
        "the region {region} has the name {name}, or has had it, and configs may still say so; choose another"
    )]
    RegionNameTaken { name: String, region: String },
    #[error(
        "a cluster of one region is for development, and cannot grow; found one with three or five regions"
    )]
    OneRegion,
    #[error("the name {name} belongs to a node in {region}; choose another")]
    NameTaken { name: String, region: String },
    #[error("the address {address} belongs to {name}; choose another, or remove that node first")]
    AddressTaken { address: String, name: String },
    #[error(
        "{name} has moved from this machine to {address}; stop this one. If that one is gone, and this one is to \
         replace it, run `trellis node add {name}` and start this one again"
    )]
    LeftBehind { name: String, address: String },
    #[error("the cluster has used up its node numbers; restore a backup into a new one")]
    OutOfNumbers,
    #[error("the cluster has no such node; `trellis status` lists them")]
    NoSuchNode,
    #[error(
        "{0} is still being replaced; wait until `trellis status` no longer lists it, or choose another name"
    )]
    BeingReplaced(String),
    #[error("the disk of {0} was declared destroyed; start it on an empty data folder first")]
    Destroyed(String),
    #[error(
        "another machine has the name that {0} runs under; let it hand over its edits, then start it on an empty folder"
    )]
    Superseded(String),
    #[error(
        "{name} is the last active node in {region}, and every list needs a replica there; add another first"
    )]
    LastInRegion { name: String, region: String },
    #[error(
        "removing {name} now would cost {shards} shards their majority, since a new replica must hear from \
         {needed} others and there is no answer from {silent}; bring those back first"
    )]
    Majority { name: String, shards: usize, needed: usize, silent: String },
}

impl ClusterMap {
    /// Says whether that changed anything. A refusal changes nothing.
    pub fn apply(&mut self, change: &Change) -> Result<bool, Refusal> {
        let node = match *change {
            Change::Join(ref member) => return self.join(member),
            Change::Replace { node, ref by } => return self.replace(node, by),
            Change::Readdress { node, ref at } => return self.readdress(node, at),
            Change::Retire(ref member) => return self.retire(member),
            Change::Supplant { node, by } => return self.supplant(node, by),
            Change::ForgetAddresses(node) => return self.forget_addresses(node),
            Change::NoteLoss(ref loss) => return Ok(self.note_loss(loss)),
            Change::RequireFormat(format) => return Ok(self.require_format(format)),
            Change::WriteFormat(format) => return Ok(self.write_format(format)),
            Change::RenameRegion { ref from, ref to } => return self.rename_region(from, to),
            Change::Readmit(node) | Change::Leave(node) | Change::Lose(node) | Change::Return(node) => node,
            Change::Dismiss { node, .. } => node,
        };
        let member = self.member(node).ok_or(Refusal::NoSuchNode)?.clone();
        let before = self.standing(node);
        let after = match (change, before) {
            (Change::Readmit(_), _) if self.destroyed.contains(&node) => {
                return Err(Refusal::Destroyed(member.name));
            }
            // On its next empty disk it would ask for its old name, and leave this number seated for ever.
            (Change::Readmit(_), _) if self.is_superseded(node) => {
                return Err(Refusal::Superseded(member.name));
            }
            (Change::Readmit(_), Standing::Removed) => {
                self.check_vacant(&member, None)?;
                self.former.retain(|(former, _)| *former != node);
                self.members.insert(node, member.clone());
                Standing::Active
            }
            (Change::Readmit(_), _) | (Change::Return(_), Standing::Lost) => Standing::Active,
            (_, Standing::Removed | Standing::Dismissed) => before,
            (Change::Leave(_), _) => Standing::Leaving,
            (Change::Dismiss { .. }, _) | (Change::Lose(_), Standing::Leaving) => Standing::Dismissed,
            (Change::Lose(_), _) => Standing::Lost,
            _ => before,
        };
        let seat = self.seat_of(node).ok_or(Refusal::NoSuchNode)?;
        if after != Standing::Active && self.active(seat) == [node] {
            return Err(Refusal::LastInRegion { name: member.name, region: member.region });
        }
        let is_news =
            matches!(change, Change::Dismiss { destroyed: true, .. }) && !self.destroyed.contains(&node);
        if is_news {
            self.destroyed.push(node);
        }
        if after != before {
            self.set_standing(node, seat, after);
        }
        Ok(is_news || after != before)
    }

    fn set_standing(&mut self, node: NodeId, seat: Seat, standing: Standing) {
        let is_active = standing == Standing::Active;
        if is_active {
            self.standings.remove(&node);
        } else {
            self.standings.insert(node, standing);
        }
        // Copies that lead away from a node that stays, or towards one that goes, are called off.
        for tenant in self.shards.iter_mut().map(|tenants| &mut tenants[seat.index()]) {
            tenant
                .successor
                .take_if(|successor| if is_active { tenant.node == node } else { *successor == node });
        }
        self.plan(seat);
    }

    fn join(&mut self, member: &Member) -> Result<bool, Refusal> {
        let (seat, member) = self.as_listed(member)?;
        let member = &member;
        if self.number_at_address(member).is_some_and(|node| self.seat_of(node) == Some(seat)) {
            return Ok(false);
        }
        self.check_vacant(member, None)?;
        let was_removed = self.has_ever_had_name(&member.name);
        let node = self.new_number()?;
        if was_removed {
            self.former.push((node, member.clone()));
        } else {
            self.members.insert(node, member.clone());
            self.plan(seat);
        }
        Ok(true)
    }

    fn replace(&mut self, old: NodeId, member: &Member) -> Result<bool, Refusal> {
        let (seat, member) = self.as_listed(member)?;
        let member = &member;
        if self.node_named(&member.name) != Some(old) {
            return Ok(false);
        }
        self.check_vacant(member, Some(old).filter(|&old| self.seat_of(old) == Some(seat)))?;
        // An operator has removed the name, and no new machine may undo that.
        if matches!(self.standing(old), Standing::Leaving | Standing::Dismissed) {
            return Err(Refusal::BeingReplaced(member.name.clone()));
        }
        // A machine that was left behind is started again and again, and would take over at the node's next restart.
        if self.has_left(member) {
            let (name, address) = (member.name.clone(), self.members[&old].peer.clone());
            return Err(Refusal::LeftBehind { name, address });
        }
        let node = self.new_number()?;
        self.pass_name_on(old, seat, node, member.clone());
        Ok(true)
    }

    /// The empty disk may have voted since, so the folder cannot have its old number back. Its seats come by ordinary moves.
    fn supplant(&mut self, old: NodeId, node: NodeId) -> Result<bool, Refusal> {
        let seat =
            self.seat_of(old).filter(|seat| self.seat_of(node) == Some(*seat)).ok_or(Refusal::NoSuchNode)?;
        let is_retired = self.standing(node) == Standing::Removed && self.is_superseded(node);
        // An operator may have removed the name meanwhile.
        if !is_retired || !matches!(self.standing(old), Standing::Active | Standing::Lost) {
            return Ok(false);
        }
        let retired = self.member(node).ok_or(Refusal::NoSuchNode)?;
        let member = Member { name: self.members[&old].name.clone(), ..retired.clone() };
        self.check_vacant(&member, Some(old))?;
        self.former.retain(|(former, _)| *former != node);
        self.superseded.retain(|superseded| *superseded != node);
        self.pass_name_on(old, seat, node, member);
        Ok(true)
    }

    fn pass_name_on(&mut self, old: NodeId, seat: Seat, node: NodeId, member: Member) {
        self.note_move(&self.members[&old].clone(), &member.peer);
        self.members.entry(old).and_modify(|it| it.name = it.name_once_replaced(old));
        self.members.insert(node, member);
        self.superseded.push(old);
        self.set_standing(old, seat, Standing::Dismissed);
    }

    fn note_move(&mut self, from: &Member, to: &str) {
        if from.peer != to {
            self.vacated.retain(|(name, peer)| *name != from.name || peer != to);
            self.vacated.push((from.name.clone(), from.peer.clone()));
            self.vacated.drain(..self.vacated.len().saturating_sub(VACATED_ADDRESSES_KEPT));
        }
    }

    fn forget_addresses(&mut self, node: NodeId) -> Result<bool, Refusal> {
        let own = self.member(node).ok_or(Refusal::NoSuchNode)?.name.clone();
        Ok(self.vacated.extract_if(.., |(name, _)| *name == own).count() > 0)
    }

    /// Two nodes may have swapped addresses, so one that is taken is no obstacle.
    fn readdress(&mut self, node: NodeId, at: &Member) -> Result<bool, Refusal> {
        at.validate()?;
        let former = self.former.iter_mut().find(|(id, _)| *id == node).map(|(_, member)| member);
        let member = self.members.get_mut(&node).or(former).ok_or(Refusal::NoSuchNode)?;
        let moved = Member { name: member.name.clone(), region: member.region.clone(), ..at.clone() };
        let before = std::mem::replace(member, moved.clone());
        self.note_move(&before, &moved.peer);
        Ok(before != moved)
    }

    fn retire(&mut self, member: &Member) -> Result<bool, Refusal> {
        let (_, member) = self.as_listed(member)?;
        if self.node_once_named(&member.name).is_some() {
            return Ok(false);
        }
        let node = self.new_number()?;
        self.former.push((node, member));
        self.superseded.push(node);
        Ok(true)
    }

    /// The seat for a member that a config describes, and that member under its region's present name.
    fn as_listed(&self, member: &Member) -> Result<(Seat, Member), Refusal> {
        member.validate()?;
        let seat = self.seat_named(&member.region).ok_or_else(|| self.no_such_region(&member.region))?;
        Ok((seat, Member { region: self.regions[seat.index()].clone(), ..member.clone() }))
    }

    pub(crate) fn no_such_region(&self, region: &str) -> Refusal {
        Refusal::NoSuchRegion { region: region.into(), known: self.regions.join(", ") }
    }

    fn new_number(&mut self) -> Result<NodeId, Refusal> {
        // A new tenant learns what was decided from the other seats, and here there are none.
        if self.regions.len() == 1 {
            return Err(Refusal::OneRegion);
        }
        let node = NodeId(self.next_id);
        self.next_id = self.next_id.checked_add(1).ok_or(Refusal::OutOfNumbers)?;
        Ok(node)
    }

    /// What makes the map agree with a node that is running as `me`, if anything should.
    pub fn correction(&self, node: NodeId, me: &Member) -> Option<Change> {
        if !self.member(node)?.has_addresses_of(me) {
            return Some(Change::Readdress { node, at: me.clone() });
        }
        (self.standing(node) == Standing::Lost).then_some(Change::Return(node))
    }

    fn check_vacant(&self, member: &Member, except: Option<NodeId>) -> Result<(), Refusal> {
        for (_, other) in self.members.iter().filter(|(node, _)| Some(**node) != except) {
            if other.name == member.name {
                return Err(Refusal::NameTaken { name: other.name.clone(), region: other.region.clone() });
            }
            if other.peer == member.peer {
                return Err(Refusal::AddressTaken { address: other.peer.clone(), name: other.name.clone() });
            }
        }
        Ok(())
    }

    /// Refuses to take a node out of seats that nobody could then fill. `answering` are the nodes known to be up.
    pub fn check_removal(&self, node: NodeId, answering: &BTreeSet<NodeId>) -> Result<(), Refusal> {
        let seats = self.regions.len();
        let needed = (seats - seats / 2).min(seats - 1);
        let (mut shards, mut silent) = (0, BTreeSet::new());
        for shard in self.shard_ids().filter(|&shard| self.is_seated(node, shard)) {
            let others = self.tenants(shard).iter().map(|tenant| tenant.node).filter(|&other| other != node);
            let (up, down): (Vec<_>, Vec<_>) = others.partition(|other| answering.contains(other));
            if up.len() < needed {
                shards += 1;
                silent.extend(down);
            }
        }
        let name = |node: NodeId| self.member(node).map(|member| member.name.clone()).unwrap_or_default();
        let silent = silent.into_iter().map(name).collect::<Vec<_>>().join(", ");
        if shards == 0 { Ok(()) } else { Err(Refusal::Majority { name: name(node), shards, needed, silent }) }
    }
}
