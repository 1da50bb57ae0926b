//! Whose a store or a catalog is. Another network would delete what it does not know there, and another party would
//! put the third share beside the two.

use object_store::ObjectStoreExt;
use object_store::path::Path;
use trefoil_wire::{PublicKey, SigningKeys};

use crate::bucket::Bucket;
use crate::catalog::Catalog;
use crate::log_copy::Shelf;
use crate::{Entry, LogCopy, StoreError, StoredLog, shares_of};

pub(crate) const FOLDER: &str = "owner";
/// Begins the mark of a backup.
const BACKUP: &str = "backup-of-";
/// Begins the mark of a store that a restore has yet to fill.
const RESTORING: &str = "restoring-";
/// Begins the mark that voids that one, whose write or deletion may arrive late.
const RESTORED: &str = "restored-";
/// The mark of a restored store on which a node has started.
const RESUMED: &str = "resumed";
/// Enough of a key to tell networks apart. This guards against slips, and not against attacks.
const KEY_DIGITS: usize = 16;

/// One party of one network, and its store.
///
/// A network is known by its parties' first signing keys, which every later network file lists. The mark is all in a
/// name, so that damage shuts nobody out, and two that are made at once do not replace each other.
pub struct Owner {
    party: usize,
    keys: [SigningKeys; 3],
    bucket: Bucket,
    copy: LogCopy,
}

impl Owner {
    /// `location` is as given to [`crate::Shares::open`].
    pub fn new(party: usize, keys: [SigningKeys; 3], location: &str) -> Result<Self, StoreError> {
        Ok(Self { party, keys, bucket: Bucket::open(location, true)?, copy: LogCopy::open(location)? })
    }

    /// Refuses a store or a catalog that is another's, and writes nothing.
    pub async fn check(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        self.check_store().await?;
        self.check_catalog(catalog).await.map(drop)
    }

    /// Also refuses those that are nobody's, as a disk is that has not been mounted.
    pub async fn require_marks(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        let what = match (self.check_store().await?, self.check_catalog(catalog).await?) {
            (true, true) => return Ok(()),
            (false, _) => "store",
            (_, false) => "catalog",
        };
        Err(StoreError::Configuration(format!(
            "the {what} is not marked as this party's: it is not mounted, or no coordinator has run on it"
        )))
    }

    /// Refuses a store that is another's, and returns whether it is marked.
    pub async fn check_store(&self) -> Result<bool, StoreError> {
        let is_marked = self.is_marked("store", self.marks_in_store().await?)?;
        if !is_marked {
            self.check_unmarked_store().await?;
        }
        Ok(is_marked)
    }

    /// Likewise.
    async fn check_catalog(&self, catalog: &dyn Catalog) -> Result<bool, StoreError> {
        let is_marked = self.is_marked("catalog", marks_in(catalog).await?)?;
        if !is_marked {
            self.check_signers("catalog", &StoredLog { catalog, copy: &self.copy }.catalog_entries().await?)?;
        }
        Ok(is_marked)
    }

    /// Refuses a store that is another's, and marks one that is nobody's, unless that is new and cannot erase.
    /// One that is full is marked later.
    pub async fn claim_store(&self) -> Result<(), StoreError> {
        if self.check_store().await? {
            if self.unused_restore().await?.is_some() {
                // A store that is full must still open.
                _ = self.put_mark(RESUMED).await;
            }
            return Ok(());
        }
        if self.copy.positions(Shelf::Entries).await?.is_empty()
            && let Err(refusal @ StoreError::Configuration(_)) = self.bucket.refuse_versions("store").await
        {
            return Err(refusal);
        }
        self.bucket.make_private();
        let path = Path::from_iter([FOLDER, &self.mark()]);
        if let Err(error) = self.bucket.objects.put(&path, "1".into()).await {
            tracing::debug!(%error, "cannot mark the store as this party's");
        }
        let contested = self.is_marked("store", self.marks_in_store().await?);
        if contested.is_err() {
            self.bucket.delete(vec![path]).await?;
        }
        contested.map(drop)
    }

    /// The same for a catalog. It comes before the election, which would depose the true owner's coordinator.
    pub async fn claim_catalog(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        if self.check_catalog(catalog).await? {
            return Ok(());
        }
        let key = format!("{FOLDER}/{}", self.mark());
        if let Err(error) = catalog.swap(&[], &[(&key, Some(b"1"))]).await {
            tracing::warn!(%error, "cannot mark the catalog as this party's");
        }
        let contested = self.is_marked("catalog", marks_in(catalog).await?);
        if contested.is_err() {
            catalog.swap(&[], &[(&key, None)]).await?;
        }
        contested.map(drop)
    }

    /// Whether the location is this party's backup. It fails if it is another's.
    pub(crate) async fn is_own_backup(&self) -> Result<bool, StoreError> {
        let marks = self.marks_in_store().await?;
        self.is_marked(
            "backup",
            marks.iter().filter_map(|mark| Some(mark.strip_prefix(BACKUP)?.into())).collect(),
        )
    }

    /// Makes it that. Of two parties that do so at once, one at least fails.
    pub(crate) async fn claim_backup(&self) -> Result<(), StoreError> {
        self.put_mark(&format!("{BACKUP}{}", self.mark())).await?;
        self.is_own_backup().await.map(drop)
    }

    /// Whether this attempt at a restore was interrupted.
    pub(crate) async fn is_restoring(&self, attempt: &str) -> Result<bool, StoreError> {
        Ok(self.marks_in_store().await?.contains(&format!("{RESTORING}{attempt}")))
    }

    /// The attempt at a restore that has finished, if no node has started since.
    pub(crate) async fn unused_restore(&self) -> Result<Option<String>, StoreError> {
        let marks = self.marks_in_store().await?;
        let attempt = marks.iter().find_map(|mark| mark.strip_prefix(RESTORED));
        Ok(attempt.filter(|_| marks.iter().all(|mark| mark != RESUMED)).map(str::to_owned))
    }

    /// Shuts coordinators out, and marks the store as this party's.
    pub(crate) async fn begin_restore(&self, attempt: &str) -> Result<(), StoreError> {
        let restoring = format!("{RESTORING}{attempt}");
        self.put_mark(&restoring).await?;
        self.put_mark(&self.mark()).await?;
        let mut others = self.marks_in_store().await?;
        others.retain(|mark| *mark != restoring);
        self.is_marked("store", others).map(drop)
    }

    pub(crate) async fn end_restore(&self, attempt: &str) -> Result<(), StoreError> {
        self.put_mark(&format!("{RESTORED}{attempt}")).await?;
        self.bucket.delete(vec![Path::from_iter([FOLDER, &format!("{RESTORING}{attempt}")])]).await
    }

    async fn put_mark(&self, mark: &str) -> Result<(), StoreError> {
        Ok(self.bucket.objects.put(&Path::from_iter([FOLDER, mark]), "1".into()).await.map(drop)?)
    }

    /// Earlier releases made no mark, so their stores are known by what they hold.
    async fn check_unmarked_store(&self) -> Result<(), StoreError> {
        let positions = self.copy.positions(Shelf::Entries).await?;
        let mut entries = Vec::new();
        for &position in positions.first().into_iter().chain(positions.last()) {
            entries.extend(self.copy.get(Shelf::Entries, position).await);
        }
        self.check_signers("store", &entries)?;
        let third =
            (0..3).find(|share| !shares_of(self.party).contains(share)).expect("it holds two of three");
        let datasets = entries.iter().flat_map(|entry| &entry.snapshot.manifest.datasets);
        for id in datasets.filter_map(|dataset| dataset.objects_of_share(third).next()) {
            if self.bucket.objects.head(&id.to_string().into()).await.is_ok() {
                return Err(foreign("store", "another party of this network"));
            }
        }
        Ok(())
    }

    fn check_signers(&self, what: &str, entries: &[Entry]) -> Result<(), StoreError> {
        let is_own = entries.is_empty() || entries.iter().any(|entry| entry.has_any_signature(&self.keys));
        if is_own { Ok(()) } else { Err(foreign(what, "another network")) }
    }

    async fn marks_in_store(&self) -> Result<Vec<String>, StoreError> {
        let files = self.bucket.files_in(FOLDER).await?;
        let marks = || files.iter().filter_map(Path::filename);
        let has_ended = |attempt| marks().any(|mark| mark.strip_prefix(RESTORED) == Some(attempt));
        Ok(marks()
            .filter(|mark| !mark.strip_prefix(RESTORING).is_some_and(has_ended))
            .map(str::to_owned)
            .collect())
    }

    fn mark(&self) -> String {
        let first_keys = self.keys.iter().filter_map(|keys| keys.0.last()).map(|first| digits_of(first.key));
        format!("party-{}-of-{}", self.party, first_keys.collect::<Vec<_>>().join("-"))
    }

    /// Whether there is a mark. It fails if one is another's.
    fn is_marked(&self, what: &str, marks: Vec<String>) -> Result<bool, StoreError> {
        let (mut is_marked, mut other) = (false, None);
        for mark in &marks {
            let refuse = |why: &str| Err(StoreError::Configuration(why.into()));
            if mark.starts_with(BACKUP) {
                return refuse(
                    "this store is a backup, and is left as it is. `trefoil restore` copies it to a store",
                );
            } else if mark.starts_with(RESTORING) {
                return refuse(
                    "a restore into this store has not finished. Run that `trefoil restore` again",
                );
            }
            let Some((party, network)) = mark.strip_prefix("party-").and_then(|it| it.split_once("-of-"))
            else {
                continue;
            };
            let is_listed =
                |(digits, keys): (&str, &SigningKeys)| keys.0.iter().any(|it| digits_of(it.key) == digits);
            if !network.split('-').zip(&self.keys).all(is_listed) {
                other = Some((mark, "another network".to_owned()));
            } else if party != self.party.to_string() {
                other = Some((mark, format!("party {party} of this network")));
            } else {
                is_marked = true;
            }
        }
        match other {
            None => Ok(is_marked),
            // Of two that claimed it at once, the loser may have failed to take its mark back.
            Some((mark, whose)) if is_marked => Err(StoreError::Configuration(format!(
                "this {what} belongs to {whose} as well as to this party, and is left as it is. If that one has never \
                 stored anything here, delete its mark {FOLDER}/{mark}. Otherwise give this party its own {what}, or an \
                 empty one"
            ))),
            Some((_, whose)) => Err(foreign(what, &whose)),
        }
    }
}

async fn marks_in(catalog: &dyn Catalog) -> Result<Vec<String>, StoreError> {
    let cells = catalog.list(&format!("{FOLDER}/")).await?;
    Ok(cells.into_iter().map(|(key, _)| key[FOLDER.len() + 1..].to_owned()).collect())
}

fn digits_of(key: PublicKey) -> String {
    String::from(key)[..KEY_DIGITS].to_owned()
}

fn foreign(what: &str, whose: &str) -> StoreError {
    StoreError::Configuration(format!(
        "this {what} belongs to {whose}, and is left as it is. Give this party its own {what}, or an empty one"
    ))
}
