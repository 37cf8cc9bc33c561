//! One story for each rule that safety rests on, told by message. Each fails if its rule is left out, and the
//! patch in `mistakes/` that leaves it out is named above it.

use trellis_sim::tell;

#[test]
fn a_claim_is_answered_only_when_its_last_witness_has_reported() {
    tell(
        "
        ann@east add milk 1  -> ok
        wait 500
        drop Raft
        hold Report from north to east
        ann@east claim milk
        await Report from west central north south to east
        ann -> waiting
        deliver Report
        ann -> won 1
    ",
    );
}
