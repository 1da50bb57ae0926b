//! Where the audit log lies: the full pages in the store, which has room for years, and the records after them in both
//! the catalog and the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use trefoil_protocol::audit::{PAGE_RECORDS, Record};
use trefoil_store::backup::Cells;
use trefoil_store::catalog::{Term, fit_in_one_write};
use trefoil_store::{AuditTail, Depth, Digest, Files, Position, StoreError, decode, encode};

use super::PAGES_AT_ONCE;

const HEAD_KEY: &str = "audit/head";
const RECORDS_PREFIX: &str = "audit/records/";
const COMPARED_KEY: &str = "audit/compared";
/// So many pages of the archive are listed at a time, unless all are wanted. Three years of queries fill 300,000.
const STRETCH: u64 = 1000;

/// A record's position, and its encoding.
pub(super) type Placed = (Position, Vec<u8>);

pub(super) struct Pages {
    term: Arc<Term>,
    archive: Files,
    tail: AuditTail,
}

impl Pages {
    pub fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        Ok(Self { term, archive: Files::audit_archive(store)?, tail: AuditTail::open(store)? })
    }

    /// Gives the catalog what only the store has, and returns the end of the chain. If the two come from different
    /// backups, they may have records of rival chains. Those that have no place in this one are returned too.
    pub async fn recover(&self) -> Result<(Position, Vec<Record>), StoreError> {
        // The catalog knows how far the chain went, even if the pages of its last records are lost.
        let noted = self.term.catalog().get(HEAD_KEY).await?.as_deref().and_then(decode::<Position>);
        let (mut head, in_catalog) = (self.end_of_archive(noted).await?, self.in_catalog().await?);
        let archived = head.number;
        let mut loose: BTreeMap<Position, Vec<u8>> = self.tail.read().await?.into_iter().collect();
        loose.extend(in_catalog.iter().cloned());
        for (at, _) in in_catalog.iter().filter(|(at, _)| at.number > archived) {
            head = *at;
            loose.remove(at);
        }
        let (known, mut regained, mut strays, mut rivals) = (head, Vec::new(), Vec::new(), BTreeSet::new());
        for (at, bytes) in loose {
            let Some(record) = decode::<Record>(&bytes) else { continue };
            // After a gap there is nothing to link to.
            let is_head_lost = head.digest == Digest::default();
            let is_after_gap =
                record.previous.number > head.number && !rivals.contains(&record.previous) || is_head_lost;
            if at.number > head.number && (record.previous == head || is_after_gap) {
                regained.push((at, bytes));
                head = at;
            } else if !self.read(at.number / PAGE_RECORDS).await?.contains(&bytes) {
                rivals.insert(at);
                strays.push(record);
            }
        }
        while !regained.is_empty() {
            let count = fit_in_one_write(regained.iter().map(|(_, bytes)| bytes.len()));
            self.write_to_catalog(&regained[..count]).await?;
            regained.drain(..count);
        }
        if head != known {
            tracing::warn!(
                records = head.number - known.number,
                "the audit log's end has come back from the store"
            );
        }
        Ok((noted.filter(|noted| noted.number > head.number).unwrap_or(head), strays))
    }

    /// It is looked for near the end that the catalog has `noted` first.
    async fn end_of_archive(&self, noted: Option<Position>) -> Result<Position, StoreError> {
        let near = noted.map_or(0, |noted| (noted.number / PAGE_RECORDS).saturating_sub(STRETCH / 2));
        let mut archived = self.archived(near..u64::MAX).await?;
        if archived.is_empty() && near > 0 {
            archived = self.archived(0..near).await?;
        }
        let Some(page) = archived.pop_last() else { return Ok(Position::default()) };
        let last = self.read(page).await?.last().and_then(|bytes| decode::<Record>(bytes));
        let digest = last.map(|record| record.position().digest).unwrap_or_default();
        Ok(Position { number: last_record_of(page), digest })
    }

    async fn archived(&self, pages: Range<u64>) -> Result<BTreeSet<u64>, StoreError> {
        let names = self.archive.list_between(&name_of(pages.start)..&name_of(pages.end)).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The note of how far this log has been compared with the others.
    pub async fn compared(&self) -> Result<Option<Vec<u8>>, StoreError> {
        self.term.catalog().get(COMPARED_KEY).await
    }

    pub async fn note_compared(&self, note: Option<&[u8]>) -> Result<(), StoreError> {
        self.term.write(&[(COMPARED_KEY, note)]).await
    }

    async fn in_catalog(&self) -> Result<Vec<Placed>, StoreError> {
        let cells = self.term.catalog().list(RECORDS_PREFIX).await?.into_iter();
        Ok(cells.filter_map(|(_, bytes)| Some((decode::<Record>(&bytes)?.position(), bytes))).collect())
    }

    /// Adds consecutive records, to the catalog and then to the store.
    pub async fn append(&self, records: &[Placed]) -> Result<(), StoreError> {
        self.write_to_catalog(records).await?;
        self.tail.append(records).await
    }

    async fn write_to_catalog(&self, records: &[Placed]) -> Result<(), StoreError> {
        let Some((last, _)) = records.last() else { return Ok(()) };
        let (keys, head): (Vec<_>, _) =
            (records.iter().map(|(at, _)| key_of(at.number)).collect(), encode(last));
        let cells = keys.iter().zip(records).map(|(key, (_, bytes))| (&key[..], Some(&bytes[..])));
        self.term.write(&cells.chain([(HEAD_KEY, Some(&head[..]))]).collect::<Vec<_>>()).await
    }

    /// A page's records, or none if they are lost.
    pub async fn read(&self, page: u64) -> Result<Vec<Vec<u8>>, StoreError> {
        // In this order, a page that is being moved is found in one place or the other.
        let recent = self.term.catalog().list(&prefix_of(page)).await?;
        let is_damaged = recent.iter().any(|(_, bytes)| bytes.is_empty());
        let copies = if is_damaged { self.tail.read().await? } else { Vec::new() };
        let archived = self.archive.get(&name_of(page)).await?.as_deref().and_then(decode);
        Ok(archived.unwrap_or_else(|| mended(recent, &copies)))
    }

    /// Moves the pages before `newest` from the catalog to the archive.
    pub async fn archive_before(&self, newest: u64) -> Result<(), StoreError> {
        let pages: BTreeSet<u64> = self
            .term
            .catalog()
            .list(RECORDS_PREFIX)
            .await?
            .iter()
            .filter_map(|(key, _)| page_of(key))
            .collect();
        for page in pages.into_iter().filter(|&page| page < newest) {
            // A coordinator that has been replaced must not write a page from a catalog that has moved on.
            let records = self.read(page).await?;
            self.term.confirm().await?;
            self.archive.put(&name_of(page), encode(&records)).await?;
            let cells = self.term.catalog().list(&prefix_of(page)).await?;
            self.term.write(&cells.iter().map(|(key, _)| (&key[..], None)).collect::<Vec<_>>()).await?;
        }
        self.tail.delete_before(newest * PAGE_RECORDS).await
    }

    /// Lists the store afresh, for a file of the tail or a page before `newest` that it has lost.
    pub async fn lack_a_file(&self, newest: u64) -> Result<bool, StoreError> {
        Ok(self.tail.lacks_a_file().await? || !self.lost(0..newest, Depth::Names).await?.is_empty())
    }

    /// Gives the store the records that only the catalog has, and puts an empty page in the place of each lost one among
    /// `pages`. `note_loss` is called before that hides the loss.
    pub async fn repair(
        &self,
        pages: impl IntoIterator<Item = Range<u64>>,
        depth: Depth,
        note_loss: impl Fn(),
    ) -> Result<(), StoreError> {
        self.tail.repair(self.in_catalog()).await?;
        let mut lost = Vec::new();
        for pages in pages {
            lost.extend(self.lost(pages, depth).await?);
        }
        if let Some(first) = lost.first() {
            let count = lost.len();
            tracing::warn!(
                first,
                count,
                "pages of the audit log are lost, and will be restored from the other parties"
            );
            note_loss();
            self.note_compared(None).await?;
        }
        let put =
            |page| async move { self.archive.put(&name_of(page), encode(&Vec::<Vec<u8>>::new())).await };
        futures::stream::iter(lost).map(Ok).try_for_each_concurrent(PAGES_AT_ONCE, put).await
    }

    /// Those of these full pages that neither the catalog nor a file of the archive has.
    async fn lost(&self, pages: Range<u64>, depth: Depth) -> Result<Vec<u64>, StoreError> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let listed = match depth {
            Depth::Names => self.archived(pages.clone()).await?,
            Depth::Contents => BTreeSet::new(),
        };
        // In this order, a page that is being moved is found in one place or the other.
        let if_lost = |page| async move {
            let is_lost = self.term.catalog().list(&prefix_of(page)).await?.is_empty()
                && self.archive.get(&name_of(page)).await?.is_none();
            Ok(is_lost.then_some(page))
        };
        let doubtful = Vec::from_iter(pages.filter(|page| !listed.contains(page)));
        let found = futures::stream::iter(doubtful).map(if_lost).buffered(PAGES_AT_ONCE);
        found.try_filter_map(|page| std::future::ready(Ok(page))).try_collect().await
    }
}

/// The last stretch of the pages before `newest`, and an earlier one at random.
pub(super) fn sample(newest: u64) -> [Range<u64>; 2] {
    let recent = newest.saturating_sub(STRETCH);
    let earlier = u64::from_le_bytes(trefoil_wire::random_bytes()) % recent.max(1) / STRETCH * STRETCH;
    [earlier..recent.min(earlier + STRETCH), recent..newest]
}

/// The names of the pages that the archive must have, beside a catalog with these cells.
pub(crate) fn archived_pages(cells: &Cells<'_>) -> Vec<String> {
    let head = cells.get(HEAD_KEY).and_then(|bytes| decode::<Position>(bytes)).unwrap_or_default();
    let in_catalog = BTreeSet::from_iter(cells.keys().filter_map(|key| page_of(key)));
    (0..head.number / PAGE_RECORDS).filter(|page| !in_catalog.contains(page)).map(name_of).collect()
}

pub(super) fn page_of(key: &str) -> Option<u64> {
    key.strip_prefix(RECORDS_PREFIX)?.split_once('/')?.0.parse().ok()
}

/// The records in these cells, with the store's copy in place of each one that is damaged.
fn mended(cells: Vec<(String, Vec<u8>)>, copies: &[Placed]) -> Vec<Vec<u8>> {
    let mut records: Vec<Vec<u8>> = Vec::new();
    for (key, bytes) in cells.into_iter().rev() {
        if !bytes.is_empty() {
            records.push(bytes);
            continue;
        }
        // The store may have records of a rival chain too. The next record says which one it follows.
        let next = records.last().and_then(|bytes| decode::<Record>(bytes));
        let of_that_number = copies.iter().filter(|(at, _)| key == key_of(at.number));
        let copy =
            of_that_number.max_by_key(|(at, _)| next.as_ref().is_some_and(|next| next.previous == *at));
        records.push(copy.map_or(bytes, |(_, copy)| copy.clone()));
    }
    records.reverse();
    records
}

fn key_of(number: u64) -> String {
    format!("{}{number:020}", prefix_of(number / PAGE_RECORDS))
}

fn last_record_of(page: u64) -> u64 {
    (page + 1) * PAGE_RECORDS - 1
}

fn prefix_of(page: u64) -> String {
    format!("{RECORDS_PREFIX}{page:020}/")
}

pub(super) fn name_of(page: u64) -> String {
    format!("{page:020}")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trefoil_protocol::audit::{Ending, Event};

    use super::*;

    async fn has_lost_the_first(pages: &Pages) -> bool {
        let has_lost = std::cell::Cell::new(false);
        pages.repair(sample(1), Depth::Names, || has_lost.set(true)).await.unwrap();
        has_lost.get()
    }

    #[tokio::test]
    async fn what_the_store_loses_under_a_running_coordinator_is_noticed_or_written_again() {
        let [catalog, store, new_catalog] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let open = async |folder: &tempfile::TempDir| {
            let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
            let term = Term::win(catalog, "a", Duration::from_secs(1)).await;
            Pages::open(term.into(), store.path().to_str().unwrap()).unwrap()
        };
        let (pages, mut head) = (open(&catalog).await, Position::default());
        let link = |asked| {
            let record =
                Record { previous: head, time_s: 0, event: Event::Ended { asked, ending: Ending::Answered } };
            head = record.position();
            (head, encode(&record))
        };
        pages.append(&Vec::from_iter((0..PAGE_RECORDS + 2).map(link))).await.unwrap();
        pages.archive_before(1).await.unwrap();
        assert!(!has_lost_the_first(&pages).await);

        std::fs::remove_dir_all(store.path().join("audit")).unwrap();
        assert!(has_lost_the_first(&pages).await);
        assert_eq!(open(&new_catalog).await.recover().await.unwrap().0, head);
    }

    #[tokio::test]
    async fn a_rival_chain_is_not_taken_for_what_follows_a_gap() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = trefoil_store::catalog::open(folder.path().join("catalog").to_str().unwrap()).await;
        let term = Term::win(catalog.unwrap(), "a", Duration::from_secs(1)).await;
        let pages = Pages::open(term.into(), folder.path().to_str().unwrap()).unwrap();
        let chain = |time_s, len| {
            let mut head = Position::default();
            let link = |asked| {
                let record = Record {
                    previous: head,
                    time_s,
                    event: Event::Ended { asked, ending: Ending::Answered },
                };
                head = record.position();
                (head, encode(&record))
            };
            Vec::from_iter((0..len).map(link))
        };
        let (own, rival) = (chain(0, 3), chain(1, 6));
        pages.write_to_catalog(&own).await.unwrap();
        pages.tail.append(&rival).await.unwrap();
        let (head, strays) = pages.recover().await.unwrap();
        assert_eq!((head, strays.len()), (own[2].0, rival.len()));
    }

    #[tokio::test]
    async fn the_chain_goes_on_after_a_gap_and_never_begins_again() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = trefoil_store::catalog::open(folder.path().join("catalog").to_str().unwrap()).await;
        let term = Term::win(catalog.unwrap(), "a", Duration::from_secs(1)).await;
        let (pages, mut head) =
            (Pages::open(term.into(), folder.path().to_str().unwrap()).unwrap(), Position::default());
        let link = |asked| {
            let record =
                Record { previous: head, time_s: 0, event: Event::Ended { asked, ending: Ending::Answered } };
            head = record.position();
            (head, encode(&record))
        };
        let chain = Vec::from_iter((1..PAGE_RECORDS + 4).map(link));
        let (first_page, rest) = chain.split_at(PAGE_RECORDS as usize - 1);
        let recovered = async || {
            let (end, strays) = pages.recover().await.unwrap();
            (end, strays.len())
        };
        // The catalog still knows where the chain ended, though the page is lost.
        pages.append(first_page).await.unwrap();
        pages.archive_before(1).await.unwrap();
        std::fs::remove_dir_all(folder.path().join("audit")).unwrap();
        assert_eq!(recovered().await, (first_page[first_page.len() - 1].0, 0));

        assert!(has_lost_the_first(&pages).await);
        for record in [&rest[0], &rest[3]] {
            pages.tail.append(std::slice::from_ref(record)).await.unwrap();
            assert_eq!(recovered().await, (record.0, 0));
        }
    }

    fn following(previous: Position, time_s: u64) -> Placed {
        let record = Record { previous, time_s, event: Event::Ended { asked: 0, ending: Ending::Answered } };
        (record.position(), encode(&record))
    }

    #[tokio::test]
    async fn a_damaged_record_is_read_from_the_store_s_copy_that_the_chain_goes_through() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [catalog, store] = folders.each_ref().map(|folder| folder.path().to_str().unwrap());
        let catalog = trefoil_store::catalog::open(catalog).await.unwrap();
        let term = Arc::new(Term::win(catalog, "a", std::time::Duration::from_secs(1)).await);
        let pages = Pages::open(term.clone(), store).unwrap();
        let [first, rival] = [1, 2].map(|time_s| following(Position::default(), time_s));
        let second = following(first.0, 3);
        pages.append(&[first.clone(), second.clone()]).await.unwrap();
        term.write(&[(&key_of(1), Some(&[]))]).await.unwrap();
        let whole = [first.1.clone(), second.1.clone()];
        assert_eq!(pages.read(0).await.unwrap(), whole);

        let cells = vec![(key_of(1), vec![]), (key_of(2), second.1.clone())];
        assert_eq!(mended(cells.clone(), &[first, rival]), whole);
        assert!(mended(cells, &[second])[0].is_empty());
    }
}
