//! A stored result that a party loses and takes back from the other two, and what must hold of that.

use std::collections::BTreeMap;

use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_protocol::retention::Ticket;
use trefoil_replies::Admission;
use trefoil_store::{Files, catalog, decode, encode};
use trefoil_wire::{PARTIES, Party};

use crate::ledger::tests::cluster::Cluster;

/// All that a result's file has before the receipts. The number says under which policy it was checked.
type Content = (trefoil_store::Digest, Admission, Outcome, u32);

pub struct StoredResult {
    pub ticket: Ticket,
    /// Each party's files by name, before any was lost.
    files: Vec<BTreeMap<String, Content>>,
}

impl StoredResult {
    pub async fn read(cluster: &Cluster, ticket: Ticket) -> Self {
        let files = futures::future::join_all((0..PARTIES).map(|party| files_of(cluster, party))).await;
        assert!(files.iter().all(|files| !files.is_empty()));
        Self { ticket, files }
    }

    /// The shares that the cheat must never be told, as they would be sent.
    pub fn third_shares(&self, cheat: Party) -> impl Iterator<Item = Vec<u8>> {
        self.files[(cheat + 2) % PARTIES].values().map(|(_, _, outcome, _)| match &outcome.groups[0][0] {
            Delivery::Shares([third, _]) => encode(third),
            _ => panic!("a result is not stored"),
        })
    }

    /// The cheat could tell the client what it has told a borrower, so the client's comparison would not show this.
    pub async fn assert_unaltered(&self, cluster: &Cluster, cheat: Party) {
        for party in (0..PARTIES).filter(|&party| party != cheat) {
            for (name, now) in files_of(cluster, party).await {
                // A file's name has its lineage, so one that was computed again has another.
                let before = self.files[party].get(&name);
                assert!(before.is_none_or(|it| encode(it) == encode(&now)), "a false result was stored");
            }
        }
    }
}

async fn files_of(cluster: &Cluster, party: Party) -> BTreeMap<String, Content> {
    let (results, mut files) = (results_of(cluster, party), BTreeMap::new());
    for name in results.list().await.unwrap() {
        let bytes = results.get(&name).await.unwrap();
        files.extend(bytes.map(|bytes| (name, decode(&bytes).unwrap())));
    }
    files
}

fn results_of(cluster: &Cluster, party: Party) -> Files {
    Files::results(cluster.path(party, "store").to_str().unwrap()).unwrap()
}

pub fn lose_results(cluster: &Cluster, party: Party) {
    cluster.lose(&[(party, "store/results")]);
}

/// The party's coordinator starts again, with no trace of any detached query.
pub async fn lose_tickets(cluster: &Cluster, party: Party) {
    cluster.kill_node(party, "coordinator");
    lose_results(cluster, party);
    cluster.lose(&[(party, "store/records/ticket")]);
    let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
    for (key, _) in catalog.list("ticket/").await.unwrap() {
        catalog.swap(&[], &[(&key, None)]).await.unwrap();
    }
    cluster.start_node(party, "coordinator");
}
