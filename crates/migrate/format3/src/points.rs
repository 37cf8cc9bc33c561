//! What an object has seen at its two points. The same pair heads a delta, as the span that it covers.

use crate::wire::Reader;
use crate::{Dot, Malformed, Origin, Seen};

/// `merged` covers `agreed`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Points {
    pub agreed: Seen,
    pub merged: Seen,
}

impl Points {
    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (mut points, mut last) = (Self::default(), None);
        for _ in 0..reader.number()? {
            let (origin, number) = (Origin(reader.fixed()?), reader.number()?);
            let agreed = number.checked_sub(reader.number()?).ok_or(Malformed)?;
            if last.replace(origin) >= Some(origin) || !points.merged.add(Dot { origin, number }) {
                return Err(Malformed);
            }
            points.agreed.add(Dot { origin, number: agreed });
        }
        if points.agreed.retirements() == points.merged.retirements() { Ok(points) } else { Err(Malformed) }
    }
}
