//! Keeping every copy of the log whole, and noticing when one shows more than the log has.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt};

use super::{Log, LogError};
use crate::log_copy::Shelf;
use crate::stored_log::READS_AT_ONCE;
use crate::strays::Strays;
use crate::{Depth, Entry, Position, StoreError};

/// What this run has written to the store, or found there.
#[derive(Default)]
pub(super) struct Copied {
    /// The entries up to this number. `None` until the store has been looked at.
    entries: Option<u64>,
    /// The newest that the party vouches for, in the catalog too.
    vouched: Option<Position>,
}

/// The most that the store has had in this run, and so must still have.
#[derive(Clone, Copy, Default)]
pub(super) struct Had {
    entries: u64,
    pages: u64,
    /// The number of the newest entry that the party has vouched for.
    vouched: u64,
}

impl Log {
    /// Whether this party may give receipts for the snapshots up to `number`. If so, both its catalog and its store
    /// say that it has. If not, another round may help.
    pub async fn may_acknowledge(&self, number: u64) -> Result<bool, LogError> {
        let confirmed = self.settled().await?.replica.confirmed();
        self.update_copy().await?;
        Ok(confirmed >= number)
    }

    /// Fails if the party is below what it has vouched for, by a fresh look at the store. It writes nothing.
    pub async fn check_vouched(&self) -> Result<(), LogError> {
        self.list(Shelf::Vouched).await.map(drop)
    }

    /// The same by a look at every entry's name. An earlier release's store has no note of what was vouched for.
    pub async fn check_entries(&self) -> Result<(), LogError> {
        self.list(Shelf::Entries).await.map(drop)
    }

    /// Brings the second copy level with the log, and vouches for all that may be acknowledged.
    pub async fn update_copy(&self) -> Result<(), LogError> {
        let mut copied = self.copied.lock().await;
        let confirmed = self.settled().await?.replica.confirmed();
        let vouched = self.list(Shelf::Vouched).await?;
        if copied.vouched.is_some_and(|newest| !vouched.contains(&newest)) {
            tracing::warn!("the store has lost a part of the snapshot log, which is written again");
            (*copied, *self.archived.lock().await) = Default::default();
            self.last_in_store.store(0, Ordering::SeqCst);
        }
        self.write_entries(&mut copied).await?;

        let newest = self.history().position(confirmed).max(vouched.last().copied());
        if let Some(newest) = newest.filter(|it| it.number > 0 && Some(*it) != copied.vouched) {
            self.vouch(newest, vouched).await?;
            copied.vouched = Some(newest);
            self.had.lock().vouched = newest.number;
        }
        Ok(())
    }

    /// Only writes the entries that the second copy lacks.
    pub async fn copy_entries(&self) -> Result<(), LogError> {
        self.write_entries(&mut *self.copied.lock().await).await
    }

    /// The entries up to this number are in the store too, and so outlast the catalog.
    pub fn last_in_store(&self) -> u64 {
        self.last_in_store.load(Ordering::SeqCst)
    }

    async fn write_entries(&self, copied: &mut Copied) -> Result<(), LogError> {
        let present =
            if copied.entries.is_none() { self.list(Shelf::Entries).await? } else { BTreeSet::new() };
        let wanted: Vec<_> = self.history().positions().skip(copied.entries.unwrap_or(0) as usize).collect();
        for position in wanted {
            if !present.contains(&position) {
                self.write(Shelf::Entries, position.number).await?;
            }
            copied.entries = Some(position.number);
            self.last_in_store.store(position.number, Ordering::SeqCst);
            let mut had = self.had.lock();
            had.entries = had.entries.max(position.number);
        }
        copied.entries.get_or_insert(0);
        Ok(())
    }

    async fn vouch(&self, newest: Position, mut earlier: BTreeSet<Position>) -> Result<(), LogError> {
        if !earlier.remove(&newest) {
            self.write(Shelf::Vouched, newest.number).await?;
        }
        self.parts.stored().vouch_in_catalog(&self.parts.term, newest).await?;
        for position in earlier {
            self.parts.copy.delete(Shelf::Vouched, position).await?;
        }
        Ok(())
    }

    /// Moves full pages from the catalog to the store. At least a page of the newest entries stays.
    pub async fn archive(&self) -> Result<(), LogError> {
        let (mut archived, length) = (self.archived.lock().await, self.page_entries);
        let pages = (self.history().head().number / length).saturating_sub(1);
        if *archived == Some(pages) {
            return Ok(());
        }
        for number in archived.unwrap_or(0)..pages {
            let (found, entries) =
                (self.parts.copy.page(number).await, self.entries(number * length, length));
            if found != entries {
                self.check_page(found).await?;
                self.parts.copy.put_page(number, &entries).await?;
            }
        }
        let later = self.entries(pages * length, u64::MAX);
        self.parts.stored().fit_catalog(&self.parts.term, pages * length, &later).await?;
        *archived = Some(pages);
        self.had.lock().pages = pages;
        Ok(())
    }

    /// Lists the store afresh, for an entry, a page or the note of what was vouched for that it has had and lost.
    pub async fn lacks_a_file(&self) -> Result<bool, StoreError> {
        let (had, copy) = (*self.had.lock(), &self.parts.copy);
        let (entries, pages) = futures::try_join!(copy.positions(Shelf::Entries), copy.page_numbers())?;
        let lacks_an_entry =
            self.history().positions().take(had.entries as usize).any(|it| !entries.contains(&it));
        // No note is replaced meanwhile.
        let _turn = self.copied.lock().await;
        let vouched = copy.positions(Shelf::Vouched).await?.last().map_or(0, |it| it.number);
        Ok(lacks_an_entry || (0..had.pages).any(|page| !pages.contains(&page)) || vouched < had.vouched)
    }

    /// Writes again each copy of each entry that the store has lost, or has yet to get.
    pub async fn repair(&self, depth: Depth) -> Result<(), LogError> {
        if depth == Depth::Contents || self.lacks_a_file().await? {
            *self.copied.lock().await = Copied::default();
            *self.archived.lock().await = None;
        }
        let entries = if depth == Depth::Contents { self.entries(0, u64::MAX) } else { Vec::new() };
        self.update_copy().await?;
        self.archive().await?;
        let repairs = futures::stream::iter(entries)
            .map(|entry| async move { self.parts.copy.repair(Shelf::Entries, &entry).await });
        repairs.buffer_unordered(READS_AT_ONCE).try_collect::<()>().await?;
        if depth == Depth::Contents
            && let Some(newest) = self.copied.lock().await.vouched
        {
            self.parts.copy.repair(Shelf::Vouched, &self.entry(newest.number)).await?;
        }
        Ok(())
    }

    async fn write(&self, shelf: Shelf, number: u64) -> Result<(), LogError> {
        // An operator who drops entries takes the term first, and they must not come back.
        self.parts.term.confirm().await?;
        Ok(self.parts.copy.put(shelf, &self.entry(number)).await?)
    }

    /// What a shelf has. It fails unless the log has all of that.
    async fn list(&self, shelf: Shelf) -> Result<BTreeSet<Position>, LogError> {
        let (present, mut strays) = (self.parts.copy.positions(shelf).await?, Strays::default());
        let unknown = present.iter().copied().filter(|it| !self.history().contains(*it)).collect();
        self.parts.copy.add_to(&mut strays, shelf, unknown, &self.parts.keys).await;
        self.note_strays(strays).await.map(|()| present)
    }

    /// Fails unless the log has all of a page, which may then be replaced.
    async fn check_page(&self, entries: Vec<Entry>) -> Result<(), LogError> {
        let mut strays = Strays::default();
        entries.into_iter().for_each(|entry| strays.add(entry, &self.parts.keys));
        self.note_strays(strays).await
    }

    fn entries(&self, after: u64, most: u64) -> Vec<Entry> {
        self.history().after(after).take(most as usize).cloned().collect()
    }

    fn entry(&self, number: u64) -> Entry {
        self.history().after(number - 1).next().expect("the log only grows").clone()
    }
}
