//! The jobs of a merge that have ended here, so that no restart takes it back to an earlier one.
//!
//! A party records each part in its catalog before it gives the proposer the commitments. The proposer records the
//! order for the next job before it sends that. So all three know what the recorded order goes on from. If one has lost
//! that, with its catalog or its store, the merge is called off and another is begun.

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::fit_in_one_write;
use trefoil_store::{Digest, Manifest, StoreError, decode, encode};

use super::Ledger;
use super::merge::{AllCommitments, MergeCommand, OwnCommitments, fill_in};

const PREFIX: &str = "merge/parts/";

/// What one job of a merge has stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub manifest: Manifest,
    /// The numbers of the datasets that the job has written.
    pub written: Vec<usize>,
    pub own: OwnCommitments,
    /// If there are any, it has the new snapshot's timelines, and lacks only these structures.
    pub unfinished: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    /// Of the job's order.
    label: Digest,
    after: Option<(Digest, AllCommitments)>,
    /// Its written datasets have no chunks yet.
    part: Part,
}

/// Two merges can be made to have one folder, but not one label. Another engine may put other batches into each part,
/// so it must not find these.
fn prefix_of(order: &MergeCommand) -> String {
    format!(
        "{PREFIX}{}/",
        Digest::of("trefoil merge's parts", &(order.first_label(), trefoil_wire::engine()))
    )
}

impl Ledger {
    /// Records the part that the job of `order` has made, after so many `earlier` ones.
    pub(super) async fn record_part(
        &self,
        order: &MergeCommand,
        earlier: usize,
        part: Part,
    ) -> Result<(), StoreError> {
        if earlier == 0 {
            self.forget_parts_of_ended_merges().await?;
        }
        let record = encode(&Record { label: order.label(), after: order.after.clone(), part });
        self.parts.term.write(&[(&format!("{}{earlier:08}", prefix_of(order)), Some(&record))]).await
    }

    async fn forget_parts_of_ended_merges(&self) -> Result<(), StoreError> {
        let open = Vec::from_iter(self.custodian.open_merges().iter().map(prefix_of));
        let cells = self.parts.term.catalog().list(PREFIX).await?;
        let ended = cells.iter().filter(|(key, _)| !open.iter().any(|prefix| key.starts_with(prefix)));
        let ended = Vec::from_iter(ended.map(|(key, _)| (key.as_str(), None)));
        for cells in ended.chunks(fit_in_one_write(std::iter::repeat(0))) {
            self.parts.term.write(cells).await?;
        }
        Ok(())
    }

    /// The parts that `order` goes on from, earliest first. `None` unless this party has itself made each of them for
    /// that merge, with the very shares that the orders list.
    pub(super) async fn parts_before(&self, order: &MergeCommand) -> Result<Option<Vec<Part>>, StoreError> {
        let (mut parts, mut after) = (Vec::new(), order.after.clone());
        let cells = match after {
            Some(_) => self.parts.term.catalog().list(&prefix_of(order)).await?,
            None => Vec::new(),
        };
        let mut records = cells.iter().rev().filter_map(|(_, value)| decode::<Record>(value));
        while let Some((label, commitments)) = after {
            let Some(mut record) = records.find(|record| record.label == label) else { return Ok(None) };
            let Part { manifest, written, own, .. } = &mut record.part;
            if fill_in(manifest.datasets.iter_mut().collect(), written, (self.party, own), commitments)
                .is_none()
            {
                return Ok(None);
            }
            parts.push(record.part);
            after = record.after;
        }
        parts.reverse();
        Ok(Some(parts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::cluster::{Cluster, SCHEMA};
    use crate::testing::eventually;

    /// Each merge has two jobs, since the timeline is long enough for a stored order.
    #[tokio::test(flavor = "multi_thread")]
    async fn no_restart_takes_a_merge_back_to_a_job_that_has_ended() {
        let ddl = format!("{SCHEMA} CREATE INDEX ON visits (hospital_id);");
        let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
        let mut people = vec![0; 1 << 18];
        cluster.upload(1, "history", &people).await.unwrap();
        let catalog =
            trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
        let order =
            async || decode::<MergeCommand>(&catalog.get("merge/order").await.unwrap().unwrap()).unwrap();

        for ((party, keeps_catalog), person) in [(0, true), (1, true), (2, false)].into_iter().zip(1..) {
            let parent = cluster.newest(0).await.position();
            let restart = async {
                eventually(async || matches!(order().await, it if it.parent == parent && it.after.is_some()))
                    .await;
                cluster.kill_node(party, "coordinator");
                let second_job = order().await.label();
                if !keeps_catalog {
                    std::fs::remove_dir_all(cluster.path(party, "catalog")).unwrap();
                }
                cluster.start_node(party, "coordinator");
                second_job
            };
            let (name, night) = (format!("night-{person}"), [person]);
            let (upload, second_job) = tokio::join!(cluster.upload(2, &name, &night), restart);
            upload.unwrap();
            // The label covers the shares of the first job, and no two runs of that give the same.
            assert!(order().await.label() == second_job || !keeps_catalog, "party {party}");
            people.push(person);
            cluster.assert_holds(&people).await;
        }
    }

    /// See journal/bugs/K1681.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_merge_whose_part_has_rotted_gives_way_to_another() {
        let ddl = format!("{SCHEMA} CREATE INDEX ON visits (hospital_id);");
        let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
        cluster.upload(2, "first", &[0]).await.unwrap();
        let catalog =
            trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
        let order =
            async || decode::<MergeCommand>(&catalog.get("merge/order").await.unwrap().unwrap()).unwrap();
        let rot = async {
            eventually(async || order().await.after.is_some()).await;
            cluster.kill_party(1);
            let folder = order().await.folder();
            for file in cluster.path(1, &format!("store/{folder}")).read_dir().unwrap() {
                let path = file.unwrap().path();
                let bytes = Vec::from_iter(std::fs::read(&path).unwrap().iter().map(|byte| !byte));
                std::fs::write(path, bytes).unwrap();
            }
            cluster.start_party(1);
            folder
        };
        let people = vec![0; 1 + (1 << 18)];
        let (upload, rotten) = tokio::join!(cluster.upload(1, "history", &people[1..]), rot);
        upload.unwrap();
        assert!(order().await.folder() != rotten);
        cluster.assert_holds(&people).await;
    }

    #[tokio::test]
    async fn a_merge_does_not_go_on_from_a_part_of_another() {
        let cluster = Cluster::start();
        let ledger = cluster.ledger(1);
        let [own, other] = [0, 1].map(|nonce| MergeCommand { nonce, ..Default::default() });
        ledger.record_part(&own, 0, Part::default()).await.unwrap();
        let next = own.followed_up(vec![]);
        assert_eq!(ledger.parts_before(&next).await.unwrap().map(|parts| parts.len()), Some(1));
        let crossed = MergeCommand { after: next.after.clone(), ..other.clone() };
        assert!(ledger.parts_before(&crossed).await.unwrap().is_none());

        ledger.record_part(&other, 0, Part::default()).await.unwrap();
        assert_eq!(
            ledger.parts.term.catalog().list(PREFIX).await.unwrap().len(),
            1,
            "records do not pile up"
        );
    }
}
