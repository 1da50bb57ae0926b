//! Whether the audit log still says all that its last backup does. A query that was lost, and copied from the other
//! parties, has other records at another place.

use std::collections::BTreeMap;

use trefoil_protocol::audit::{Ending, Entries, Entry};
use trefoil_store::backup::Cells;
use trefoil_store::{Digest, Files, StoreError, decode};

use super::pages::{name_of, page_of};
use super::restore::subject_of;

/// What a log can say of a query, and a repair brings back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Asked,
    Planned,
    HasResult,
    Answered,
    Released,
}

fn facts_of(entry: Entry) -> impl Iterator<Item = (Digest, Fact)> {
    let subject = subject_of(&entry);
    let facts = [
        Some((entry.question.submission(), Fact::Asked)),
        entry.output.is_some().then_some((subject, Fact::Planned)),
        entry.ending.as_ref().is_some_and(Ending::has_result).then_some((subject, Fact::HasResult)),
        (entry.ending == Some(Ending::Answered)).then_some((subject, Fact::Answered)),
        entry.evidence.released_by.is_some().then_some((subject, Fact::Released)),
    ];
    facts.into_iter().flatten()
}

/// The log at one time: these pages, and otherwise those that the archive has now.
struct Log<'a> {
    pages: BTreeMap<u64, Vec<Vec<u8>>>,
    archive: &'a Files,
}

impl<'a> Log<'a> {
    fn new<'b>(cells: impl Iterator<Item = (&'b str, &'b [u8])>, archive: &'a Files) -> Self {
        let mut pages = BTreeMap::<_, Vec<_>>::new();
        for (page, record) in cells.filter_map(|(key, record)| Some((page_of(key)?, record))) {
            pages.entry(page).or_default().extend((!record.is_empty()).then(|| record.to_vec()));
        }
        Self { pages, archive }
    }

    async fn page(&self, page: u64) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(match self.pages.get(&page) {
            Some(records) => records.clone(),
            None => self.archive.get(&name_of(page)).await?.as_deref().and_then(decode).unwrap_or_default(),
        })
    }

    /// Those of the entries that begin on a page. `entries` must have taken all later pages.
    async fn facts(&self, page: u64, entries: &mut Entries) -> Result<Vec<(Digest, Fact)>, StoreError> {
        let records = self.page(page).await?;
        Ok(records.iter().rev().filter_map(|it| entries.take(decode(it)?)).flat_map(facts_of).collect())
    }
}

/// The page on which the last backup says something that the log does not say `now`. That backup has the cells `last`,
/// and the `replaced` files of the archive. A damaged cell is empty, and tells nothing.
pub(crate) async fn page_with_lost_record(
    last: &Cells<'_>,
    replaced: &Cells<'_>,
    now: &Cells<'_>,
    store: &str,
) -> Result<Option<u64>, StoreError> {
    let archive = Files::audit_archive(store)?;
    let mut old = Log::new(last.clone().into_iter(), &archive);
    old.pages
        .extend(replaced.iter().filter_map(|(name, file)| Some((name.parse::<u64>().ok()?, decode(file)?))));
    let sound =
        now.iter().map(|(&key, &cell)| (key, *last.get(key).filter(|_| cell.is_empty()).unwrap_or(&cell)));
    let (new, mut changed) = (Log::new(sound, &archive), Vec::new());
    for (&page, records) in &old.pages {
        let present = new.page(page).await?;
        changed.extend(records.iter().any(|it| !present.contains(it)).then_some(page));
    }
    let (Some(&first), Some(&end)) = (changed.first(), changed.last()) else { return Ok(None) };

    let (mut lost, mut entries) = (BTreeMap::new(), Entries::default());
    for page in (0..=end).rev() {
        lost.extend(old.facts(page, &mut entries).await?.into_iter().map(|fact| (fact, page)));
        if page <= first && entries.incomplete() == 0 {
            break;
        }
    }
    let archived = archive.list().await?.into_iter().filter_map(|name| name.parse().ok());
    let (newest, mut entries) = (archived.chain(new.pages.keys().copied()).max(), Entries::default());
    for page in (0..=newest.unwrap_or(0)).rev() {
        new.facts(page, &mut entries).await?.iter().for_each(|fact| _ = lost.remove(fact));
        if lost.is_empty() {
            break;
        }
    }
    Ok(lost.into_values().min())
}
