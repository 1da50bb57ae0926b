//! Only the researcher learns whether a query ended in an error of the data.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_client::query::{QueryError, run};
use trefoil_wire::{Policy, Service};

use super::tapped::Tapped;
use crate::ledger::tests::cluster::SCHEMA;

/// Whether the snapshot has changed comes with the admission, so there is nothing to ask afterwards.
#[tokio::test(flavor = "multi_thread")]
async fn the_client_makes_no_call_but_its_query_whether_or_not_there_is_an_answer() {
    let network = Tapped::start(SCHEMA, Policy::Open).await;
    network.cluster.upload(1, "first", &[1]).await.unwrap();
    for zero_for in [1, 2] {
        let calls = Arc::new(Mutex::new(BTreeSet::new()));
        let (seen, researcher) = (calls.clone(), network.researcher.role.clone());
        network.watch(move |message| {
            let path = &message.path;
            // Revocations are asked for by the clock.
            if path.from.role == researcher && path.service != Some(Service::Revocations) {
                seen.lock().extend(path.service.map(|service| format!("{service:?}")));
            }
            message.pass();
        });
        let sql = format!("SELECT SUM(1 / (person - {zero_for})) FROM visits");
        let answer = run(&network.researcher, &sql, Some(1), drop).await;
        assert_eq!(matches!(answer, Err(QueryError::Data(_))), zero_for == 1);
        assert_eq!(*calls.lock(), BTreeSet::from(["Query".to_owned()]));
    }
}
