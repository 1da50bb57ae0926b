//! The snapshot log as it lies on a party's disks.
//!
//! The catalog keeps only the newest entries, so that it stays small. Older ones move to the store, a page at a time.
//! The store also has a second copy of each, and both name the newest snapshot that the party has vouched for.
//!
//! The log is the chain that all of these make together. Whatever else they show is a [stray](crate::strays).

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use trefoil_wire::SigningKeys;

use crate::catalog::{Catalog, Term};
use crate::log_copy::Shelf;
use crate::strays::{Strays, unreadable};
use crate::{Digest, Entry, History, LogCopy, Position, StoreError, decode, encode};

const PREFIX: &str = "log/";
const VOUCHED: &str = "vouched";
/// A longer entry takes several cells, since etcd refuses a write of more than 1.5 MiB.
const CELL_BYTES: usize = 512 << 10;
/// Few enough for one transaction of etcd.
const DELETIONS_AT_ONCE: usize = 64;
pub(crate) const READS_AT_ONCE: usize = 8;

/// The catalog's key for the entry with this number. Further cells of a long entry have keys that begin with it.
fn key_of(number: u64) -> String {
    format!("{PREFIX}{number:020}")
}

/// The cells that hold one entry.
#[derive(Default)]
struct Cells {
    keys: Vec<String>,
    bytes: Vec<u8>,
}

/// All copies of one party's log.
#[derive(Clone, Copy)]
pub struct StoredLog<'a> {
    /// Has the newest entries.
    pub catalog: &'a dyn Catalog,
    /// Has the older ones, and what the catalog may have lost.
    pub copy: &'a LogCopy,
}

impl StoredLog<'_> {
    /// Reads the log as far as any copy has it sound, and the strays.
    pub(crate) async fn read(self, keys: &[SigningKeys; 3]) -> Result<(History, Strays), StoreError> {
        let (mut history, mut strays) = (History::default(), Strays::default());
        let pages = futures::stream::iter(self.copy.page_numbers().await?);
        let mut pages = pages.map(|number| self.copy.page(number)).buffered(READS_AT_ONCE);
        while let Some(entries) = pages.next().await {
            take_in(&mut history, &mut strays, entries, keys);
        }
        // An old cell has no checksum. If no signature fits, it is the snapshot that is damaged, and only its number is known.
        let mut damaged = Vec::new();
        for (number, cells) in self.cells().await?.into_iter().filter(|(_, cells)| !cells.bytes.is_empty()) {
            match decode::<Entry>(&cells.bytes).filter(|entry| entry.has_any_signature(keys)) {
                Some(entry) => take_in(&mut history, &mut strays, vec![entry], keys),
                None => damaged.push(number),
            }
        }
        for shelf in [Shelf::Entries, Shelf::Vouched] {
            let mut positions = self.copy.positions(shelf).await?;
            positions.retain(|position| !history.contains(*position));
            self.copy.add_to(&mut strays, shelf, positions, keys).await;
        }
        strays.extend(self.vouched_in_catalog().await?);
        while let Some(entry) = strays.successor_of(history.head()) {
            history.load(entry.clone());
        }
        history.finish_loading();
        strays.retain(|position| !history.contains(position));
        let known = strays.positions().map(|stray| stray.number).fold(history.head().number, u64::max);
        strays.extend(damaged.into_iter().filter(|&number| number > known).map(unreadable));
        if let Some(error) = strays.retired_key() {
            return Err(StoreError::Configuration(format!(
                "the network file does not fit this party's log: {error}. Retire the key at a later snapshot"
            )));
        }
        Ok((history, strays))
    }

    /// The log, as far as any copy has it sound.
    pub async fn history(self, keys: &[SigningKeys; 3]) -> Result<History, StoreError> {
        Ok(self.read(keys).await?.0)
    }

    /// The positions of the log's entries, and of the strays.
    pub async fn positions(self, keys: &[SigningKeys; 3]) -> Result<[Vec<Position>; 2], StoreError> {
        let (history, strays) = self.read(keys).await?;
        Ok([history.positions().collect(), strays.positions().collect()])
    }

    async fn cells(self) -> Result<BTreeMap<u64, Cells>, StoreError> {
        let mut entries = BTreeMap::<u64, Cells>::new();
        for (key, bytes) in self.catalog.list(PREFIX).await? {
            let number = key[PREFIX.len()..].split('+').next().and_then(|digits| digits.parse().ok());
            let Some(cells) = number.map(|number| entries.entry(number).or_default()) else { continue };
            // Without its first cell, which is written last, an entry was never stored.
            if !key.contains('+') || !cells.bytes.is_empty() {
                cells.bytes.extend(bytes);
            }
            cells.keys.push(key);
        }
        Ok(entries)
    }

    /// The catalog's entries that decode. Their signatures are not checked.
    pub(crate) async fn catalog_entries(self) -> Result<Vec<Entry>, StoreError> {
        Ok(self.cells().await?.values().filter_map(|cells| decode(&cells.bytes)).collect())
    }

    /// Writes an entry to the catalog.
    pub(crate) async fn store(self, term: &Term, entry: &Entry) -> Result<(), StoreError> {
        let (first, bytes) = (key_of(entry.snapshot.position().number), encode(entry));
        for (index, part) in bytes.chunks(CELL_BYTES).enumerate().rev() {
            let key = if index == 0 { first.clone() } else { format!("{first}+{index:04}") };
            term.write(&[(&key, Some(part))]).await?;
        }
        Ok(())
    }

    /// Takes the entries up to number `paged` out of the catalog, and makes sure that it has the `later` ones.
    pub(crate) async fn fit_catalog(
        self,
        term: &Term,
        paged: u64,
        later: &[Entry],
    ) -> Result<(), StoreError> {
        let cells = self.cells().await?;
        delete(term, cells.range(..=paged).flat_map(|(_, cells)| &cells.keys)).await?;
        for (number, entry) in (paged + 1..).zip(later) {
            if !cells.get(&number).is_some_and(|cells| cells.bytes.starts_with(&encode(entry))) {
                self.store(term, entry).await?;
            }
        }
        Ok(())
    }

    async fn vouched_in_catalog(self) -> Result<Option<Position>, StoreError> {
        let cell = self.catalog.get(VOUCHED).await?;
        let sound = cell.as_deref().and_then(decode).filter(|(position, sum)| checksum(position) == *sum);
        Ok(sound.map(|(position, _)| position))
    }

    /// Notes in the catalog that this party vouches for the snapshots up to `position`.
    pub(crate) async fn vouch_in_catalog(self, term: &Term, position: Position) -> Result<(), StoreError> {
        if self.vouched_in_catalog().await?.is_some_and(|noted| noted.number >= position.number) {
            return Ok(());
        }
        term.write(&[(VOUCHED, Some(&encode(&(position, checksum(&position)))))]).await
    }

    /// Takes these snapshots out of every copy, and keeps them apart. Only an operator may have that done.
    /// What an interruption leaves of them is seen again at the next start.
    pub async fn drop_entries(self, term: &Term, dropped: &BTreeSet<Position>) -> Result<(), StoreError> {
        let is_dropped = |entry: &Entry| dropped.contains(&entry.snapshot.position());
        for (&number, cells) in self.cells().await?.iter().rev() {
            if let Some(entry) = decode(&cells.bytes).filter(is_dropped) {
                self.copy.put(Shelf::Dropped, &entry).await?;
                delete(term, cells.keys.iter()).await?;
            } else if dropped.contains(&unreadable(number)) {
                delete(term, cells.keys.iter()).await?;
            }
        }
        for number in self.copy.page_numbers().await?.into_iter().rev() {
            let entries = self.copy.read_page(number).await?;
            if entries.iter().any(is_dropped) {
                for entry in &entries {
                    self.copy
                        .put(if is_dropped(entry) { Shelf::Dropped } else { Shelf::Entries }, entry)
                        .await?;
                }
                self.copy.delete_page(number).await?;
            }
        }
        for shelf in [Shelf::Entries, Shelf::Vouched] {
            for &position in self.copy.positions(shelf).await?.iter().rev().filter(|it| dropped.contains(it))
            {
                self.copy.set_aside(shelf, position).await?;
            }
        }
        if self.vouched_in_catalog().await?.is_some_and(|position| dropped.contains(&position)) {
            term.write(&[(VOUCHED, None)]).await?;
        }
        Ok(())
    }
}

/// Adds a run of entries to the log if they follow its head, and otherwise to the strays.
fn take_in(history: &mut History, strays: &mut Strays, entries: Vec<Entry>, keys: &[SigningKeys; 3]) {
    let follows = |head, entry: &Entry| (entry.snapshot.parent == head).then(|| entry.snapshot.position());
    let is_chained = entries.iter().try_fold(history.head(), follows).is_some();
    // The signatures of the last entry cover all before it. But a key that was retired too early shows right after.
    let retirements = || keys.iter().flat_map(|keys| &keys.0).filter_map(|key| key.last_snapshot);
    let after_retirement =
        entries.iter().filter(|it| retirements().any(|last| last == it.snapshot.parent.number));
    if is_chained && after_retirement.chain(entries.last()).all(|it| it.check_signatures(keys).is_ok()) {
        entries.into_iter().for_each(|entry| history.load(entry));
    } else {
        let unknown = entries.into_iter().filter(|entry| !history.contains(entry.snapshot.position()));
        unknown.for_each(|entry| strays.add(entry, keys));
    }
}

async fn delete(term: &Term, keys: impl Iterator<Item = &String>) -> Result<(), StoreError> {
    let deletions: Vec<_> = keys.map(|key| (&key[..], None)).collect();
    for some in deletions.chunks(DELETIONS_AT_ONCE) {
        term.write(some).await?;
    }
    Ok(())
}

fn checksum(position: &Position) -> Digest {
    Digest::of("trefoil vouched", position)
}
