//! `trefoil dev tune`, which is only there for the scripts that call it.

mod support;

use support::{Ended, trefoil};

#[test]
fn tuning_has_nothing_to_do() {
    for options in [&[][..], &["--block", "8"]] {
        let ended = Ended::of(trefoil().args(["dev", "tune", "--dir", "net"]).args(options));
        assert!(ended.stderr.contains("nothing to do"), "{}", ended.stderr);
        ended.succeeds();
    }
}
