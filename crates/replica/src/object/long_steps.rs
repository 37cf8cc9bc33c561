//! Steps that walk over a whole object, as a checkout or an erase does.
//!
//! Every replica must take a committed step, so the only place to refuse one is before its offer. A burst is all offered
//! before the first is taken. So the coordinator [charges](crate::host::dear_objects) the object beforehand, and every
//! replica charges it for the steps that it takes, whoever offered them.

use std::time::Duration;

use trellis_lattice::{Object, Queued};

use crate::object::visit::Visit;

/// A shorter walk is within the price of any step.
const FREE_BYTES: usize = 64 << 10;

/// About a nanosecond for each byte.
pub fn work_of_step(object: &impl Object, step: &[u8], queued: Queued) -> Duration {
    if object.heap_bytes() < FREE_BYTES {
        return Duration::ZERO;
    }
    Duration::from_nanos(object.bytes_walked_by(step, queued) as u64)
}

impl<O: Object> Visit<'_, O> {
    /// Charges for it, unless it is long and the object is in debt for such steps.
    pub fn try_charge_step(&mut self, step: &[u8]) -> bool {
        let is_refused = self.cx.dear_steps.refuses(&self.slot.key, self.cx.clock.uptime)
            && !work_of_step(&self.slot.object, step, Queued::BehindOthers).is_zero();
        if !is_refused {
            self.charge_step(step, Queued::BehindOthers);
        }
        !is_refused
    }

    /// The steps that a start replays were paid for when they came.
    pub fn charge_step(&mut self, step: &[u8], queued: Queued) {
        let work = work_of_step(&self.slot.object, step, queued);
        if !work.is_zero() && self.replica.checkpoints.replaying == 0 {
            self.cx.dear_steps.charge(&self.slot.key, work, self.cx.clock.uptime);
        }
    }
}

#[test]
fn a_burst_of_erases_of_a_long_list_is_cut_short_and_its_claims_and_edits_go_on() {
    use trellis_lattice::list::{Edit, Operation};

    use crate::object::task::Task;
    use crate::rig::{ME, Rig};
    use crate::{Action, RequestId, Tenant, Ticket};

    let mut rig = Rig::new(Tenant::founder(ME));
    for id in 0..20_000u128 {
        let add = Edit::Add { item: &format!("{id:0200}"), quantity: 1 }.encode();
        let action = Action::edit(RequestId(id.to_le_bytes()), add);
        let task = Task::request(Ticket(0), Default::default(), action, rig.cx.now());
        rig.visit().run(task);
    }
    let taken = (0..2000).filter(|_| rig.visit().try_charge_step(&Operation::Erase.encode())).count();
    assert!((1..500).contains(&taken), "{taken}");
    assert!(
        rig.visit().try_charge_step(&Operation::Claim { item: "milk", shopper: "ann", for_s: None }.encode())
    );
    assert!(!rig.cx.dear.refuses(&rig.slot.key, rig.cx.clock.uptime));
}
