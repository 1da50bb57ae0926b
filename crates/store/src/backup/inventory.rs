//! Which sharings of the batches a backup has, and which of them another party's backup depends on.
//!
//! Two parties' backups give a batch back only if they have the same sharing of it, and each rewrite makes a new one.
//! So a backup keeps the batches of the newest snapshot that it has in common with each other party's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;
use crate::{Batch, BatchKind, Change, Folder, History, ObjectId, Position, StoreError, decode, encode};

pub(super) const KEY: &str = "backup/inventory";
/// The cell in which a party notes snapshot 1 before it signs that. A catalog without it may have lost an [`Inventory`].
pub const FIRST_SNAPSHOT_KEY: &str = "backup/first-snapshot";

/// What a party tells the others of its last backup. All of it is public.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    head: Position,
    /// The log's [`sharings`] up to there, as the lengths of runs. The backup lacks some object of each sharing in the
    /// first run, has all objects of the second, and so on in turn. Sharings that it has dropped thus take no room.
    runs: Vec<usize>,
}

/// The catalog's cell. Before stored format 4 it has a flag for each sharing, and since then no flags and the runs.
type Cell = (Position, Vec<bool>);

fn runs_of(held: impl IntoIterator<Item = bool>) -> Vec<usize> {
    let mut runs = vec![0];
    for is_held in held {
        if is_held == (runs.len() % 2 == 1) {
            runs.push(0);
        }
        *runs.last_mut().expect("there is a first run") += 1;
    }
    runs
}

/// What is known of another party's backup.
#[derive(Clone, Debug)]
pub enum PeerBackup {
    /// The party says that it has taken none.
    Absent,
    /// The party has described it.
    Known(Inventory),
    /// The party has not answered.
    Unknown,
}

/// Each sharing of each batch, in the order of the log, with the number of the entry that lists it.
fn sharings(history: &History) -> impl Iterator<Item = (u64, &Batch)> {
    let entries = history.after(0).zip(1..);
    entries.flat_map(|(entry, number)| entry.snapshot.change.added.iter().map(move |batch| (number, batch)))
}

fn is_live(history: &History, batch: &Batch) -> bool {
    history.batch(&batch.name).is_some_and(|(_, fate)| fate.withdrawn.is_none())
}

/// The earlier sharings of batches that are not withdrawn, each with the snapshots that have it.
pub(super) fn superseded(history: &History) -> BTreeMap<Folder, RangeInclusive<u64>> {
    let live = sharings(history).filter(|(_, batch)| is_live(history, batch));
    live.filter_map(|(first, batch)| Some((batch.folder(), first..=history.end_of(batch.folder())? - 1)))
        .collect()
}

impl Inventory {
    /// Of a backup that has these `objects` of `party`.
    pub(super) fn new(history: &History, party: usize, objects: &BTreeSet<ObjectId>) -> Self {
        let is_held = |(_, batch): (u64, &Batch)| {
            let mut own = batch.manifest.datasets.iter().flat_map(|it| it.objects_of_party(party));
            own.all(|(_, id)| objects.contains(&id))
        };
        Self { head: history.head(), runs: runs_of(sharings(history).map(is_held)) }
    }

    /// That of the backup which this party has last taken, or was restored from.
    pub async fn read(catalog: &dyn Catalog) -> Result<Option<Self>, StoreError> {
        let Some(bytes) = catalog.get(KEY).await? else { return Ok(None) };
        Self::from_cell(&bytes)
            .map(Some)
            .ok_or_else(|| StoreError::Catalog("its note of the last backup is damaged".into()))
    }

    pub(super) async fn publish(&self, catalog: &dyn Catalog, history: &History) -> Result<(), StoreError> {
        catalog.swap(&[], &[(KEY, Some(&self.to_cell(history.format())))]).await.map(drop)
    }

    fn to_cell(&self, format: u32) -> Vec<u8> {
        match format {
            Change::NUMBERED_FORMAT.. => encode(&((self.head, Vec::<bool>::new()), &self.runs)),
            _ => encode(&(self.head, Vec::from_iter(self.held()))),
        }
    }

    fn from_cell(bytes: &[u8]) -> Option<Self> {
        let ((head, held), rest) = postcard::take_from_bytes::<Cell>(bytes).ok()?;
        Some(Self { head, runs: if rest.is_empty() { runs_of(held) } else { decode(rest)? } })
    }

    /// For each sharing, whether the backup has all of its objects.
    fn held(&self) -> impl Iterator<Item = bool> {
        self.runs.iter().enumerate().flat_map(|(run, &length)| std::iter::repeat_n(run % 2 == 1, length))
    }

    /// The snapshots of which the backup has every batch that is not withdrawn since.
    fn snapshots(&self, history: &History) -> BTreeSet<u64> {
        let mut sharings = sharings(history).zip(self.held().chain(std::iter::repeat(false))).peekable();
        let mut lacking = BTreeSet::new();
        let is_whole = |number: &u64| {
            for name in history.snapshot(*number).iter().flat_map(|it| &it.change.discarded) {
                lacking.remove(name);
            }
            while let Some(((_, batch), is_held)) = sharings.next_if(|((first, _), _)| first == number) {
                match is_held || !is_live(history, batch) {
                    true => lacking.remove(&batch.name),
                    false => lacking.insert(&batch.name),
                };
            }
            lacking.is_empty()
        };
        (1..=self.head.number.min(history.head().number)).filter(is_whole).collect()
    }

    /// Whether the two backups together give back the snapshot with this number, or a later one.
    pub fn gives_back_with(&self, other: &Self, history: &History, number: u64) -> bool {
        [self, other].iter().all(|it| history.contains(it.head))
            && (&self.snapshots(history) & &other.snapshots(history)).last() >= Some(&number)
    }

    /// Its snapshots, in runs of numbers.
    pub(super) fn restorable(&self, history: &History) -> Vec<RangeInclusive<u64>> {
        let numbers = Vec::from_iter(self.snapshots(history));
        numbers.chunk_by(|one, next| one + 1 == *next).map(|run| run[0]..=run[run.len() - 1]).collect()
    }

    /// A batch of rows that all three backups may have, but in no snapshot that two of them are known to give back.
    pub(super) fn unsafe_batch<'a>(
        &self,
        peers: &[PeerBackup; 2],
        history: &'a History,
    ) -> Option<&'a Batch> {
        let mut known = vec![self];
        for peer in peers {
            match peer {
                // The run that this party has yet to make will be the third.
                PeerBackup::Absent => return None,
                PeerBackup::Known(theirs) => known.push(theirs),
                PeerBackup::Unknown => {}
            }
        }
        let snapshots = Vec::from_iter(known.iter().map(|it| it.snapshots(history)));
        let is_in_two = |number: &&u64| snapshots.iter().filter(|it| it.contains(number)).count() > 1;
        let common = snapshots.iter().flatten().filter(is_in_two).max().copied().unwrap_or(0);
        let mut last = known.iter().map(|it| it.head.number).min()?;
        if known.len() < 3 {
            // A silent party's backup has its own newest snapshot. This one shares that, unless it lacks one with the batch.
            last = last.min((1..=self.head.number).rfind(|number| !snapshots[0].contains(number))?);
        }
        let at_risk = common + 1..=last;
        // A superseded batch counts too, since retained snapshots are made again from it.
        let mut stored =
            history.batches().filter(|(it, _)| it.kind != BatchKind::Patients && history.is_stored(&it.name));
        stored.find(|(_, fate)| at_risk.contains(&fate.added.number)).map(|(batch, _)| batch)
    }

    /// The [`superseded`] sharings that this backup must not drop, for the sake of the `peer`'s.
    pub(super) fn owed_to(&self, peer: &PeerBackup, history: &History) -> BTreeSet<Folder> {
        let mut owed = superseded(history);
        match peer {
            PeerBackup::Absent => owed.clear(),
            PeerBackup::Known(theirs) if history.contains(theirs.head) => {
                let common = (&self.snapshots(history) & &theirs.snapshots(history)).pop_last().unwrap_or(0);
                // A run of the peer's may be under way, and count on any sharing that its last has not seen the end of.
                owed.retain(|_, numbers| numbers.contains(&common) || *numbers.end() >= theirs.head.number);
            }
            PeerBackup::Known(_) | PeerBackup::Unknown => {}
        }
        owed.into_keys().collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use trefoil_wire::PrivateKey;

    use super::*;
    use crate::{BatchName, Dataset, Digest, Entry, Manifest, Snapshot};

    /// Adds a batch, or shares it anew.
    fn share(history: &mut History, hospital: u32) {
        let (name, parent) = (BatchName { hospital, name: "batch".into() }, history.head());
        let chunks = vec![Default::default()];
        let datasets = vec![Dataset { folder: name.folder(&parent.digest), chunks, ..Dataset::empty() }];
        let batch = Batch {
            name,
            content: Digest::default(),
            nonce: parent.digest,
            manifest: Manifest { datasets, ..Manifest::default() },
            ..Batch::default()
        };
        let change = Change { added: vec![batch], ..Change::default() };
        let snapshot = Snapshot { parent, change, ..Snapshot::default() }.into();
        history.push(Entry { snapshot, signatures: [(); 3].map(|()| parent.sign(&PrivateKey::generate())) });
    }

    /// See journal/bugs/L4580.
    #[test]
    fn the_catalog_s_cell_does_not_grow_with_the_sharings_that_a_backup_has_dropped() {
        let (mut history, mut sizes) = (History::default(), Vec::new());
        let empty = vec![Location { objects: BTreeSet::new(), said: PeerBackup::Absent }; 3];
        for _ in 0..3 {
            (0..200).for_each(|number| share(&mut history, 1 + number % 4));
            let PeerBackup::Known(own) = run(&history, 0, &empty).said else { unreachable!() };
            sizes.push(own.to_cell(Change::NUMBERED_FORMAT).len());
            for format in [Change::STANDING_LISTS_FORMAT, Change::NUMBERED_FORMAT] {
                let read = Inventory::from_cell(&own.to_cell(format)).unwrap();
                assert_eq!(read.restorable(&history), [history.head().number..=history.head().number]);
            }
            let (_, flags): Cell = decode(&own.to_cell(Change::STANDING_LISTS_FORMAT)).unwrap();
            assert_eq!(flags.len(), sharings(&history).count(), "an earlier release cannot read it");
        }
        assert_eq!(sizes, [sizes[0]; 3]);
    }

    #[derive(Clone)]
    struct Location {
        objects: BTreeSet<ObjectId>,
        said: PeerBackup,
    }

    /// What a run that begins now leaves at the location of `party`.
    fn run(history: &History, party: usize, locations: &[Location]) -> Location {
        let needed = history.needed_datasets([]).flat_map(|it| it.objects_of_party(party)).map(|(_, id)| id);
        let needed = BTreeSet::from_iter(needed);
        let mut objects = &needed | &locations[party].objects;
        let own = Inventory::new(history, party, &objects);
        let owed = [1, 2].map(|step| own.owed_to(&locations[(party + step) % 3].said, history));
        objects.retain(|id| needed.contains(id) || owed.iter().any(|it| it.contains(&id.folder)));
        Location { said: PeerBackup::Known(Inventory::new(history, party, &objects)), objects }
    }

    fn newest_common(history: &History, one: &Location, other: &Location) -> Option<u64> {
        let (PeerBackup::Known(one), PeerBackup::Known(other)) = (&one.said, &other.said) else {
            return None;
        };
        (&one.snapshots(history) & &other.snapshots(history)).pop_last()
    }

    #[test]
    fn no_two_backups_lose_their_newest_common_snapshot_and_two_quiet_rounds_erase_the_rest() {
        for seed in 0..200 {
            let (mut random, mut history) = (StdRng::seed_from_u64(seed), History::default());
            let mut locations = vec![Location { objects: BTreeSet::new(), said: PeerBackup::Unknown }; 3];
            let (mut under_way, mut common) = ([const { None }; 3], [None; 3]);
            for _ in 0..60 {
                match random.random_range(0..4) {
                    3 => share(&mut history, random.random_range(1..5)),
                    party => match under_way[party].take() {
                        Some(ended) => locations[party] = ended,
                        None => under_way[party] = Some(run(&history, party, &locations)),
                    },
                }
                for (party, before) in common.iter_mut().enumerate() {
                    let now = newest_common(&history, &locations[party], &locations[(party + 1) % 3]);
                    assert!(now >= std::mem::replace(before, now), "seed {seed}");
                }
            }
            for party in [0, 1, 2, 0, 1, 2] {
                locations[party] = run(&history, party, &locations);
            }
            let mut left = locations.iter().flat_map(|it| &it.objects);
            assert!(left.all(|id| history.end_of(id.folder).is_none()), "seed {seed}");
        }
    }
}
