//! How far a merge has come, kept so that no restart, and no loss at one party, takes it back to a job that has ended.
//!
//! When a job ends, each party records what it has stored, and *seals* that with a key that only it has. The order for the
//! next step has all three seals. So a party that has lost its catalog takes the records from the others, and believes just
//! what its own seal covers. It then fetches the shares that it lacks, as in any repair. `crates/store/README.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use trefoil_store::catalog::fit_in_one_write;
use trefoil_store::upload::Failure;
use trefoil_store::{Change, Commitment, Dataset, Digest, Manifest, StoreError, decode, encode, shares_of};
use trefoil_wire::{PARTIES, decode_untrusted};

use super::Ledger;
use super::merge::{AllCommitments, MergeCommand, OwnCommitments, bounded_commitments};
use super::parties::Request;

/// The latest order of the merge under way. All three parties keep it, so that any later proposer can carry it on.
pub(super) const ORDER_KEY: &str = "merge/order";
/// Likewise of the revision that runs beside it.
const REVISION_KEY: &str = "merge/revision";
const PREFIX: &str = "merge/parts/";

/// What one job of a merge has stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub manifest: Manifest,
    /// The numbers of the datasets that the job has written.
    pub written: Vec<usize>,
    /// If there are any, it has the new snapshot's timelines, and lacks only these structures.
    pub unfinished: Vec<usize>,
    /// Whether it is the merge's result. No other part may be signed.
    pub is_last: bool,
}

impl Part {
    pub(super) fn written_datasets(&self) -> impl Iterator<Item = &Dataset> {
        self.written.iter().map(|&number| &self.manifest.datasets[number])
    }
}

/// One party's reply when a job has ended there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct JobEnd {
    own: OwnCommitments,
    seal: Digest,
}

/// A job that has ended at all three parties, as the next order names it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EndedJob {
    /// How many jobs of the merge came before it.
    pub(super) earlier: usize,
    #[serde(deserialize_with = "bounded_commitments")]
    pub(super) commitments: AllCommitments,
    pub(super) seals: [Digest; PARTIES],
}

impl MergeCommand {
    /// The next order, once the job of this one has ended so. `None` unless the two holders of each share agree.
    pub(crate) fn followed_up(&self, ends: &[JobEnd; PARTIES]) -> Option<Self> {
        let side = |party: usize, which: usize| -> Vec<Vec<_>> {
            ends[party].own.iter().map(|chunks| chunks.iter().map(|pair| pair[which]).collect()).collect()
        };
        if (0..PARTIES).any(|party| side(party, 1) != side((party + 1) % PARTIES, 0)) {
            return None;
        }
        let dataset = |(ours, theirs): (&Vec<[_; 2]>, &Vec<[_; 2]>)| {
            ours.iter().zip(theirs).map(|(ours, theirs)| [ours[0], ours[1], theirs[1]]).collect()
        };
        let after = EndedJob {
            earlier: self.ended_jobs(),
            commitments: ends[0].own.iter().zip(&ends[1].own).map(dataset).collect(),
            seals: ends.each_ref().map(|end| end.seal),
        };
        Some(Self { after: Some(after), ..self.clone() })
    }

    /// The catalog's cell in which it is kept.
    fn key(&self) -> &'static str {
        if self.revises().is_some() { REVISION_KEY } else { ORDER_KEY }
    }

    pub(super) fn ended_jobs(&self) -> usize {
        self.after.as_ref().map_or(0, |ended| ended.earlier.saturating_add(1))
    }
}

/// It is the same at all three parties.
#[derive(Serialize, Deserialize)]
struct Record {
    /// As in the job's own order.
    after: Option<EndedJob>,
    /// Its written datasets have no chunks yet.
    part: Part,
}

/// Two merges can be made to have one folder, but not one label.
fn prefix_of(merge: Digest) -> String {
    format!("{PREFIX}{merge}/")
}

fn key_of(merge: Digest, earlier: usize) -> String {
    format!("{}{earlier:08}", prefix_of(merge))
}

fn digest_of(change: &Change) -> Digest {
    Digest::of("trefoil merge's change", change)
}

impl Ledger {
    /// The order's label covers all earlier jobs. Another engine may put other batches into each part.
    fn seal(&self, order: &MergeCommand, change: Digest, part: &Part, own: &OwnCommitments) -> blake3::Hash {
        let sealed = (trefoil_wire::engine(), order.label(), change, part, own);
        blake3::keyed_hash(&self.parts.signing_key.secret("trefoil seal of a merge's job"), &encode(&sealed))
    }

    /// Records the part that the job of `order` has made for this `change`, with these shares of this party.
    pub(super) async fn record_part(
        &self,
        order: &MergeCommand,
        change: &Change,
        part: Part,
        own: OwnCommitments,
    ) -> Result<JobEnd, StoreError> {
        let seal = Digest(self.seal(order, digest_of(change), &part, &own).into());
        let record = encode(&Record { after: order.after.clone(), part });
        self.write_record(order.first_label(), order.ended_jobs(), &record).await?;
        Ok(JobEnd { own, seal })
    }

    async fn write_record(&self, merge: Digest, earlier: usize, record: &[u8]) -> Result<(), StoreError> {
        if earlier == 0 {
            self.forget_parts_of_ended_merges().await?;
        }
        self.parts.term.write(&[(&key_of(merge, earlier), Some(record))]).await
    }

    async fn forget_parts_of_ended_merges(&self) -> Result<(), StoreError> {
        let open = Vec::from_iter(self.custodian.open_merges().iter().map(|it| prefix_of(it.first_label())));
        let cells = self.parts.term.catalog().list(PREFIX).await?;
        let ended = cells.iter().filter(|(key, _)| !open.iter().any(|prefix| key.starts_with(prefix)));
        let ended = Vec::from_iter(ended.map(|(key, _)| (key.as_str(), None)));
        for cells in ended.chunks(fit_in_one_write(std::iter::repeat(0))) {
            self.parts.term.write(cells).await?;
        }
        Ok(())
    }

    /// For a party that has lost its own. A record has only sizes and commitments, which all three parties know.
    pub(super) async fn job_record(&self, merge: Digest, earlier: usize) -> Result<Option<Bytes>, Failure> {
        Ok(self.parts.term.catalog().get(&key_of(merge, earlier)).await?.map(Bytes::from))
    }

    /// The parts that `order` goes on from, earliest first. `None` unless this party has itself made each of them for
    /// that merge and this `change`, with the very shares that the orders list.
    pub(super) async fn parts_before(
        self: &Arc<Self>,
        order: &MergeCommand,
        change: &Change,
    ) -> Result<Option<Vec<Part>>, Failure> {
        if order.after.is_none() {
            return Ok(Some(Vec::new()));
        }
        let (merge, change, mut order) = (order.first_label(), digest_of(change), order.clone());
        let kept = BTreeMap::from_iter(self.parts.term.catalog().list(&prefix_of(merge)).await?);
        let (mut parts, mut borrowed) = (Vec::new(), Vec::new());
        while let Some(ended) = order.after.take() {
            let unseal = |record: &[u8]| self.unseal(&order, change, &ended, record);
            let mut found = kept.get(&key_of(merge, ended.earlier)).and_then(|record| unseal(record));
            if found.is_none() {
                let request = Request::JobRecord { merge, earlier: ended.earlier };
                let replies =
                    join_all(self.peers().map(|peer| self.ask::<Option<Bytes>>(peer, &request))).await;
                let Some(record) = replies.iter().flatten().flatten().find(|record| unseal(record).is_some())
                else {
                    // A party that has not answered may have it.
                    return replies.into_iter().try_for_each(|reply| reply.map(drop)).map(|()| None);
                };
                found = unseal(record);
                borrowed.push((ended.earlier, record.clone()));
            }
            let Record { after, part } = found.expect("it was kept or borrowed");
            parts.push(part);
            order.after = after;
        }
        for (earlier, record) in borrowed.into_iter().rev() {
            self.write_record(merge, earlier, &record).await?;
        }
        parts.reverse();
        Ok(Some(parts))
    }

    /// The record with all the commitments, if this party's seal says that it is that of the `ended` job of this `merge`.
    /// Every share has an honest holder, so three such checks vouch for all shares.
    fn unseal(
        &self,
        merge: &MergeCommand,
        change: Digest,
        ended: &EndedJob,
        record: &[u8],
    ) -> Option<Record> {
        let Record { after, mut part } =
            decode_untrusted(record).ok().filter(|it: &Record| encode(it) == record)?;
        let of_party = |chunks: &Vec<[Commitment; 3]>| {
            Vec::from_iter(chunks.iter().map(|chunk| shares_of(self.party).map(|share| chunk[share])))
        };
        let (order, own) =
            (MergeCommand { after, ..merge.clone() }, ended.commitments.iter().map(of_party).collect());
        if order.ended_jobs() != ended.earlier
            || self.seal(&order, change, &part, &own) != ended.seals[self.party].0
        {
            return None;
        }
        for (&number, chunks) in part.written.iter().zip(&ended.commitments) {
            part.manifest.datasets[number].chunks.clone_from(chunks);
        }
        Some(Record { after: order.after, part })
    }

    pub(super) async fn keep_order(&self, order: &MergeCommand) -> Result<(), StoreError> {
        self.parts.term.write(&[(order.key(), Some(&encode(order)))]).await
    }

    /// The last orders that this party has kept, of a merge and of a revision, if the log still allows them.
    pub(super) async fn kept_orders(&self) -> Result<Vec<MergeCommand>, Failure> {
        let mut orders = Vec::new();
        for key in [ORDER_KEY, REVISION_KEY] {
            let Some(stored) = self.parts.term.catalog().get(key).await? else { continue };
            // An earlier release's order has other fields, and could be misread.
            let order = decode::<MergeCommand>(&stored).filter(|it| encode(it) == stored && it.key() == key);
            orders.extend(order.filter(|order| order.is_open_in(&self.log.history())));
        }
        Ok(orders)
    }

    /// So that no later proposer carries this merge on.
    pub(super) async fn forget_order(&self, order: &MergeCommand) -> Result<(), Failure> {
        if self.kept_orders().await?.iter().any(|kept| kept.first_label() == order.first_label()) {
            self.parts.term.write(&[(order.key(), None)]).await?;
        }
        Ok(())
    }

    /// For a proposer that starts: the latest orders that any party has kept, with a revision's last. One party's word will
    /// do, since it gains no more by it than a proposer has. Each party checks every order for itself.
    pub(super) async fn interrupted_orders(self: &Arc<Self>) -> Vec<MergeCommand> {
        let [next, last] = self.peers();
        let asking =
            [last, next, self.party].map(|it| self.ask::<Vec<MergeCommand>>(it, &Request::KeptOrders));
        let mut orders = Vec::from_iter(
            join_all(asking).await.into_iter().flatten().flat_map(|it| it.into_iter().take(2)),
        );
        orders.retain(|order| order.is_open_in(&self.log.history()));
        orders.sort_by_key(|order| (order.ordered_s, order.ended_jobs()));
        BTreeMap::from_iter(orders.into_iter().map(|order| (order.revises().is_some(), order)))
            .into_values()
            .collect()
    }
}
