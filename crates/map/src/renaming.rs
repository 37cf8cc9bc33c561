//! Renaming a region. The protocol knows a region only by its seat, so a name is a label.
//!
//! Configs name regions too, and cannot all change at one moment. So a name that a region has once had stands for that
//! region for ever, and no other may take it.

use trellis_format::{FORMAT_6, Formats};
use trellis_replica::Seat;

use crate::{ClusterMap, Refusal, check_name};

impl ClusterMap {
    /// The seat of the region that has this name, or has had it.
    pub fn seat_named(&self, region: &str) -> Option<Seat> {
        let present = self.regions.iter().position(|known| known == region).map(|index| Seat(index as u8));
        present.or_else(|| self.old_region_names.get(region).copied())
    }

    /// What the region is called now. A name that no region has had stays as it is.
    pub(crate) fn present_name<'a>(&'a self, region: &'a str) -> &'a str {
        self.seat_named(region).map_or(region, |seat| &self.regions[seat.index()])
    }

    /// What to send a build in place of this encoded map, if that will not do.
    ///
    /// One from before format 6 passes over a map whose regions differ from its own, and so would never learn that it must
    /// stop. It gets the regions' first names. It saves no such map, since that requires a format which it lacks.
    pub fn encoding_for(build: Formats, encoded: &[u8]) -> Option<Vec<u8>> {
        let map = (build.newest < FORMAT_6).then(|| Self::decode(encoded))?;
        let mut map = map.ok().filter(|it| !it.old_region_names.is_empty())?;
        for (_, first_name) in map.charter.shape.founders.clone() {
            map.name_seat(map.seat_named(&first_name)?, &first_name);
        }
        Some(map.encode())
    }

    pub(crate) fn rename_region(&mut self, from: &str, to: &str) -> Result<bool, Refusal> {
        // An older build would take a map with other regions for another cluster's.
        if self.format.written < FORMAT_6 {
            return Err(Refusal::RenameNeedsFormat6);
        }
        check_name("region", to)?;
        let seat = self.seat_named(from).ok_or_else(|| self.no_such_region(from))?;
        let present = self.regions[seat.index()].clone();
        if present == to {
            return Ok(false);
        }
        // A late repeat must not undo the next rename.
        if present != from {
            return Err(Refusal::Renamed { from: from.into(), to: present });
        }
        if let Some(other) = self.seat_named(to).filter(|other| *other != seat) {
            let region = self.regions[other.index()].clone();
            return Err(Refusal::RegionNameTaken { name: to.into(), region });
        }
        self.name_seat(seat, to);
        Ok(true)
    }

    fn name_seat(&mut self, seat: Seat, to: &str) {
        let from = std::mem::replace(&mut self.regions[seat.index()], to.into());
        let members = self.members.values_mut().chain(self.former.iter_mut().map(|(_, member)| member));
        members.filter(|member| member.region == from).for_each(|member| member.region = to.into());
        self.old_region_names.insert(from, seat);
        self.old_region_names.remove(to);
    }
}
