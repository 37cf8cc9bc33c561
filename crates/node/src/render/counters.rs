//! The answers about a counter. They are a few numbers, so generated code writes what is the counter's own.

use prost::Message;
use trellis_api::{Counter, CounterOutcome, Error};
use trellis_lattice::counter;
use trellis_replica::{Outcome, Seats, Token, View};

use super::{Fields, Renderer, stamp, unreadable};

impl Renderer<'_> {
    pub(super) fn counter_decided(
        &self,
        response: &mut Fields,
        token: &Token,
        outcome: &Outcome,
    ) -> Result<(), Error> {
        response.message(7, |decided| {
            self.id(decided, 1);
            self.token(decided, 2, token);
            decided.bytes(3, &self.counter_outcome(outcome)?);
            self.regions(decided, 4, outcome.unheard);
            Ok(())
        })
    }

    pub(super) fn counter_shown(
        &self,
        response: &mut Fields,
        token: &Token,
        view: &View,
        unverified: bool,
        unheard: Seats,
    ) -> Result<(), Error> {
        let counter::View { value } = counter::View::decode(&view.bytes).map_err(unreadable)?;
        response.message(8, |shown| {
            self.token(shown, 1, token);
            shown.bytes(2, &Counter { value, position: view.position }.encode_to_vec());
            shown.number_unless_zero(3, u64::from(unverified));
            self.regions(shown, 4, unheard);
        });
        Ok(())
    }

    pub(super) fn counter_recorded(
        &self,
        response: &mut Fields,
        token: &Token,
        outcome: &Outcome,
    ) -> Result<(), Error> {
        response.message(9, |recorded| {
            self.token(recorded, 1, token);
            recorded.bytes(2, &self.counter_outcome(outcome)?);
            Ok(())
        })
    }

    fn counter_outcome(&self, outcome: &Outcome) -> Result<Vec<u8>, Error> {
        let counter::Outcome { taken, left } =
            counter::Outcome::decode(&outcome.bytes).map_err(unreadable)?;
        let stamp = stamp(&self.call.key, outcome.stamp);
        Ok(CounterOutcome { taken, left, position: outcome.position, stamp }.encode_to_vec())
    }
}
