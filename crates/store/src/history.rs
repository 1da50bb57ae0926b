//! The log as it lies in memory, with an index of its batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_wire::{OptIn, PrivateKey, Signature, SigningKeys};

use crate::{Batch, BatchName, Dataset, Folder, Manifest, Position, Rewrites, Snapshot, encode};

const SIGNING_CONTEXT: &str = "trefoil snapshot signature";

impl Position {
    /// A party's signature on the snapshot at this place.
    pub fn sign(&self, key: &PrivateKey) -> Signature {
        key.sign(SIGNING_CONTEXT, &encode(self))
    }
}

/// A complete entry: a snapshot that all three parties have signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// What was signed.
    pub snapshot: Arc<Snapshot>,
    /// By parties 0, 1 and 2.
    pub signatures: [Signature; 3],
}

/// Why an entry does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSignature {
    /// No key of the party has made the signature.
    #[error("snapshot {number} lacks the signature of party {party}")]
    Unknown {
        /// The entry's.
        number: u64,
        /// Whose signature it should be.
        party: usize,
    },
    /// A key has made it that was retired at an earlier snapshot.
    #[error("snapshot {number} is signed with a key that party {party} had retired by then")]
    RetiredKey {
        /// The entry's.
        number: u64,
        /// Whose key it was.
        party: usize,
    },
}

impl Entry {
    /// Checks that each signature is by a key that its party had at this place in the log.
    pub fn check_signatures(&self, keys: &[SigningKeys; 3]) -> Result<(), BadSignature> {
        let position = self.snapshot.position();
        let (message, number) = (encode(&position), position.number);
        for (party, (keys, signature)) in keys.iter().zip(&self.signatures).enumerate() {
            match keys.signer_of(SIGNING_CONTEXT, &message, signature) {
                Some(signer) if signer.may_sign(number) => {}
                Some(_) => return Err(BadSignature::RetiredKey { number, party }),
                None => return Err(BadSignature::Unknown { number, party }),
            }
        }
        Ok(())
    }
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fate {
    /// The first snapshot that has it.
    pub added: Position,
    /// The first snapshot that lacks it again, if its hospital has withdrawn or replaced it. For a list of patients,
    /// the first after they have been erased everywhere.
    pub withdrawn: Option<Position>,
}

impl Fate {
    /// Whether the snapshot with this number has the batch.
    pub fn is_in(&self, number: u64) -> bool {
        self.added.number <= number && self.withdrawn.is_none_or(|gone| number < gone.number)
    }

    /// The last snapshot that changed anything about the batch.
    pub fn latest(&self) -> Position {
        self.withdrawn.unwrap_or(self.added)
    }
}

/// An unbroken chain of complete entries, from number 1.
#[derive(Default)]
pub struct History {
    entries: Vec<(Position, Entry)>,
    /// Each batch's fate, and its place among those that came with it.
    batches: BTreeMap<BatchName, (Fate, usize)>,
    /// Which batch lies in each folder.
    uploads: BTreeMap<Folder, BatchName>,
    /// The batches that are withdrawn, and not merely replaced, each with the number of the snapshot that says so.
    withdrawals: BTreeMap<BatchName, u64>,
    /// The lists of patients, oldest first, each with the number of the snapshot that added it.
    patient_lists: Vec<(u64, BatchName)>,
    /// The batches that are opt-ins.
    opt_ins: Vec<BatchName>,
    /// The batches as they were last rewritten, each with the number of the snapshot that did it.
    rewritten_batches: BTreeMap<BatchName, (u64, Batch)>,
    /// Likewise the manifests of earlier snapshots, by their numbers.
    rewritten_manifests: BTreeMap<u64, (u64, Manifest)>,
    /// What each rewrite has taken the place of, oldest first.
    superseded: Vec<(u64, Vec<Dataset>)>,
}

impl History {
    /// The newest snapshot's place.
    pub fn head(&self) -> Position {
        self.entries.last().map_or_else(Position::default, |(position, _)| *position)
    }

    /// The places of all snapshots, oldest first.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.entries.iter().map(|(position, _)| *position)
    }

    /// Whether this very position is part of the chain.
    pub fn contains(&self, position: Position) -> bool {
        self.position(position.number) == Some(position)
    }

    /// The place of the snapshot with this number.
    pub fn position(&self, number: u64) -> Option<Position> {
        match number.checked_sub(1) {
            None => Some(Position::default()),
            Some(index) => self.entries.get(index as usize).map(|(position, _)| *position),
        }
    }

    /// The snapshot with this number. Number 0 has no entry.
    pub fn snapshot(&self, number: u64) -> Option<&Arc<Snapshot>> {
        self.entries.get(number.checked_sub(1)? as usize).map(|(_, entry)| &entry.snapshot)
    }

    /// The entries after number `number`, oldest first.
    pub fn after(&self, number: u64) -> impl Iterator<Item = &Entry> {
        self.entries.iter().skip(number as usize).map(|(_, entry)| entry)
    }

    /// The batch of this name, with the shares that it has now, whether or not it has been withdrawn since.
    pub fn batch(&self, name: &BatchName) -> Option<(&Batch, Fate)> {
        self.batches.get_key_value(name).map(|entry| self.look_up(entry))
    }

    /// Every batch that was ever added, by hospital and name.
    pub fn batches(&self) -> impl Iterator<Item = (&Batch, Fate)> {
        self.batches.iter().map(|entry| self.look_up(entry))
    }

    /// The batches in the newest snapshot.
    pub fn live_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches().filter(|(_, fate)| fate.withdrawn.is_none()).map(|(batch, _)| batch)
    }

    /// Whether the newest snapshot has the batch of this name.
    pub fn is_live(&self, name: &BatchName) -> bool {
        self.batches.get(name).is_some_and(|(fate, _)| fate.withdrawn.is_none())
    }

    /// The number of the snapshot that withdrew a batch. One that was replaced can still be withdrawn, which erases
    /// the retained snapshots that have it.
    pub fn withdrawn_in(&self, name: &BatchName) -> Option<u64> {
        self.withdrawals.get(name).copied()
    }

    /// Why the snapshot with this number is erased, if it is: a batch that it has and that was withdrawn since, or a
    /// list of patients that was completed without its being rewritten.
    pub fn withdrawn_from(&self, number: u64) -> Option<&BatchName> {
        let mut withdrawn = self.after(number).flat_map(|entry| &entry.snapshot.change.withdrawn);
        let batch = withdrawn.find(|name| {
            self.batch(name).is_some_and(|(batch, fate)| fate.is_in(number) && batch.manifest.rows() > 0)
        });
        batch.or_else(|| self.lists_for_snapshot(number).find(|list| !self.is_live(list)))
    }

    /// The manifest that the snapshot with this number has now, and the number of the snapshot that gave it that.
    pub fn manifest(&self, number: u64) -> Option<(u64, &Manifest)> {
        match self.rewritten_manifests.get(&number) {
            Some((written_in, manifest)) => Some((*written_in, manifest)),
            None => Some((number, &self.snapshot(number)?.manifest)),
        }
    }

    /// The manifest that snapshot `written_in` gave to the one with this number. That is itself, or a rewrite.
    pub fn manifest_as_written(&self, number: u64, written_in: u64) -> Option<&Manifest> {
        let writer = self.snapshot(written_in)?;
        if written_in == number {
            return Some(&writer.manifest);
        }
        writer.change.rewrites.snapshots.iter().find(|(it, _)| *it == number).map(|(_, manifest)| manifest)
    }

    /// Whether a list of patients has come after the snapshot with this number.
    pub fn has_list_after(&self, number: u64) -> bool {
        !self.lists_since(number + 1).is_empty()
    }

    /// The lists of patients that came with snapshot `first` or later.
    fn lists_since(&self, first: u64) -> &[(u64, BatchName)] {
        &self.patient_lists[self.patient_lists.partition_point(|(added, _)| *added < first)..]
    }

    /// The lists of patients who have yet to be erased everywhere.
    pub fn live_patient_lists(&self) -> impl Iterator<Item = &BatchName> {
        self.patient_lists.iter().map(|(_, name)| name).filter(|name| self.is_live(name))
    }

    /// The lists of patients that have yet to be applied to the snapshot with this number. Until they are, it is not read.
    pub fn lists_for_snapshot(&self, number: u64) -> impl Iterator<Item = &BatchName> {
        let first = self.manifest(number).map_or(u64::MAX, |(written_in, _)| written_in + 1);
        self.lists_since(first).iter().map(|(_, name)| name)
    }

    /// The newest snapshot whose list of patients has been applied to the earlier one with this number, as that was
    /// written in snapshot `written_in`.
    pub fn last_changed_by(&self, number: u64, written_in: u64) -> Option<u64> {
        self.lists_since(number + 1).iter().map(|(added, _)| *added).rfind(|&added| added < written_in)
    }

    /// The number of the snapshot since which a batch has had its present shares.
    pub fn written_in(&self, name: &BatchName) -> Option<u64> {
        let rewritten = self.rewritten_batches.get(name).map(|(written_in, _)| *written_in);
        rewritten.or_else(|| Some(self.batches.get(name)?.0.added.number))
    }

    /// The lists of patients that have yet to be applied to the raw shares of a batch. Those are its own hospital's,
    /// from the snapshot that added it on.
    pub fn lists_for_batch(&self, name: &BatchName) -> impl Iterator<Item = &BatchName> {
        let (hospital, first) = (name.hospital, self.written_in(name).unwrap_or(u64::MAX));
        self.lists_since(first).iter().map(|(_, list)| list).filter(move |list| list.hospital == hospital)
    }

    /// The opt-ins that stand in the snapshot with this number.
    pub fn opt_ins(&self, number: u64) -> impl Iterator<Item = &OptIn> {
        let standing = self
            .opt_ins
            .iter()
            .filter_map(|name| self.batch(name))
            .filter(move |(_, fate)| fate.is_in(number));
        standing.filter_map(|(batch, _)| batch.extension.opt_in.as_deref())
    }

    /// The batches in the newest snapshot, in the order in which they came.
    pub fn live_batches_in_order(&self) -> Vec<(&Batch, u64)> {
        let mut live: Vec<_> =
            self.batches.iter().filter(|(_, (fate, _))| fate.withdrawn.is_none()).collect();
        live.sort_by_key(|(_, (fate, index))| (fate.added.number, *index));
        live.into_iter().map(|entry| (self.look_up(entry).0, entry.1.0.added.number)).collect()
    }

    /// All that a party must hold to serve the snapshots from number `oldest` on, and to merge anew.
    pub fn datasets_since(&self, oldest: u64) -> impl Iterator<Item = &Dataset> {
        let manifests = self.after(oldest.saturating_sub(1)).flat_map(|entry| entry.snapshot.manifests());
        let kept = move |(_, fate): &(_, Fate)| fate.withdrawn.is_none_or(|gone| gone.number > oldest);
        let raw = self.batches().filter(kept).map(|(batch, _)| &batch.manifest);
        manifests.chain(raw).flat_map(|manifest| &manifest.datasets).chain(self.superseded_after(oldest))
    }

    /// Those of [`History::datasets_since`] that lie in `folder`, found without a look at every batch.
    pub fn datasets_in(&self, folder: Folder, oldest: u64) -> impl Iterator<Item = &Dataset> {
        let (first, names): (u64, Vec<&BatchName>) = match folder {
            // A timeline is in no snapshot before the one that it was made for.
            Folder::Timelines { snapshot, .. } => {
                let rewritten =
                    self.snapshot(snapshot).into_iter().flat_map(|it| &it.change.rewrites.batches);
                (oldest.max(snapshot).saturating_sub(1), rewritten.map(|(name, _)| name).collect())
            }
            Folder::Upload(_) | Folder::Table(_) => {
                (self.head().number, self.uploads.get(&folder).into_iter().collect())
            }
        };
        let batches = names.into_iter().filter_map(|name| self.batch(name));
        let raw = batches.filter(move |(_, fate)| fate.withdrawn.is_none_or(|gone| gone.number > oldest));
        let manifests = self.after(first).flat_map(|entry| entry.snapshot.manifests());
        let datasets = manifests.chain(raw.map(|(batch, _)| &batch.manifest)).flat_map(|it| &it.datasets);
        datasets.chain(self.superseded_after(oldest)).filter(move |dataset| dataset.folder == folder)
    }

    fn superseded_after(&self, oldest: u64) -> impl Iterator<Item = &Dataset> {
        let first = self.superseded.partition_point(|(number, _)| *number <= oldest);
        self.superseded[first..].iter().flat_map(|(_, datasets)| datasets)
    }

    fn look_up(&self, (name, &(fate, index)): (&BatchName, &(Fate, usize))) -> (&Batch, Fate) {
        if let Some((_, rewritten)) = self.rewritten_batches.get(name) {
            return (rewritten, fate);
        }
        let snapshot = self.snapshot(fate.added.number).expect("a batch is indexed with its entry");
        (&snapshot.change.added[index], fate)
    }

    fn note_rewrites(&mut self, written_in: u64, rewrites: &Rewrites) {
        for (name, datasets) in &rewrites.batches {
            let Some(mut batch) = self.batch(name).map(|(batch, _)| batch.clone()) else { continue };
            self.superseded
                .push((written_in, std::mem::replace(&mut batch.manifest.datasets, datasets.clone())));
            self.rewritten_batches.insert(name.clone(), (written_in, batch));
        }
        for (number, manifest) in &rewrites.snapshots {
            let Some((_, earlier)) = self.manifest(*number) else { continue };
            self.superseded.push((written_in, earlier.datasets.clone()));
            self.rewritten_manifests.insert(*number, (written_in, manifest.clone()));
        }
    }

    pub(crate) fn push(&mut self, entry: Entry) {
        assert_eq!(entry.snapshot.parent, self.head(), "an entry follows the head");
        let (position, change) = (entry.snapshot.position(), &entry.snapshot.change);
        for (index, batch) in change.added.iter().enumerate() {
            self.batches.insert(batch.name.clone(), (Fate { added: position, withdrawn: None }, index));
            self.uploads.insert(batch.folder(), batch.name.clone());
            self.opt_ins.extend(batch.extension.opt_in.as_ref().map(|_| batch.name.clone()));
            self.patient_lists.extend(batch.lists_patients().then(|| (position.number, batch.name.clone())));
        }
        self.note_rewrites(position.number, &change.rewrites);
        for name in change.removed().chain(change.rewrites.completed.iter().cloned()) {
            self.batches
                .entry(name)
                .and_modify(|(fate, _)| fate.withdrawn = fate.withdrawn.or(Some(position)));
        }
        self.withdrawals.extend(change.withdrawn.iter().map(|name| (name.clone(), position.number)));
        self.entries.push((position, entry));
    }
}
