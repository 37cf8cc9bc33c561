//! Nothing leaves a host before its log is on disk.

use trellis_sim::tell;

/// `store-before-the-sync`: the milk counts twice.
#[test]
fn a_checkpoint_does_not_keep_an_edit_whose_id_the_log_has_lost() {
    tell(
        "
        with checkpoints every 100
        ann@west add eggs 1  -> ok
        wait 1000
        stall log west
        ann@west add tea 1                       # its sync never ends
        wait 5
        ann@west add milk 1
        wait 1000
        crash west
        heal
        settle
        ann@west again  -> ok
        ann@west remove tea  -> ok
        ann@west read  -> eggs 1, milk 1
    ",
    );
}
