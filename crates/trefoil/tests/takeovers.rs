//! What becomes of a coordinator that has lost its term. See journal/bugs/B3853.

use std::time::Duration;

use trefoil_store::catalog::{self, Term};

use crate::support::{Ended, Network, eventually};

#[tokio::test]
async fn a_replaced_coordinator_becomes_a_standby() {
    let network = Network::loaded(&[]);
    let nodes = || Ended::of(network.dev("ps").arg("--json")).succeeds();
    let count = || Ended::of(network.client("query", "researcher").arg("SELECT COUNT(*) FROM visits"));
    let before = (nodes(), count().succeeds());

    let catalog = catalog::open(network.path().join("party-1/catalog").to_str().unwrap()).await.unwrap();
    Term::seize(catalog, Duration::from_secs(1)).await.resign().await.unwrap();
    eventually(|| nodes() != before.0 || count().code == Some(0));
    assert_eq!((nodes(), count().succeeds()), before);
}
