//! A network whose catalogs are in etcd and whose shares are in S3.

mod support;

use support::{Ended, Network};

#[test]
#[ignore = "needs etcd and SeaweedFS"]
fn acknowledged_batches_outlive_every_process() {
    let network = Network::loaded(&["--etcd-and-s3", "--standby"]);
    Ended::of(&mut network.dev("down")).succeeds();
    Ended::of(&mut network.dev("up")).succeeds();
    let mut query = network.client("query", "researcher");
    let answer = Ended::of(query.args(["--format", "csv", "SELECT SUM(cost) AS total FROM visits"]));
    assert_eq!(answer.succeeds(), "total\n109.75\n");
}
