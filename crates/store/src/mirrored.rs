//! Records that are durable in both a party's catalog and its store before anybody is told of them.
//!
//! Either may come back old or empty, so a reader merges all the copies that it finds, and mends the one that lacks
//! something. The catalog is written first, since that write is fenced: the store gets nothing from a coordinator that
//! had been replaced. A file in the store is never overwritten, and is deleted only once a later one has all that it
//! says. So a write or a deletion that arrives late takes nothing away.

mod mirrors;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use object_store::path::Path;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_wire::stretched;

pub use self::mirrors::Mirrors;
use crate::bucket::Bucket;
use crate::catalog::{Catalog, Term, fit_in_one_write};
use crate::reserve::Reserve;
use crate::{StoreError, decode, encode};

pub(crate) const ROOT: &str = "records";
/// A client waits meanwhile, and a deletion that the store has lost is not sent again.
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
/// For a record that cannot be decoded.
const REMEDY: &str = "run the release that wrote it, or restore this party from a backup";

/// A value of which two copies make one, that says all that either does.
pub trait Merge: Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The result must not depend on the order of the copies, nor on how often each is taken.
    fn merge(&mut self, other: Self);
}

/// A value that is replaced as a whole. Of two copies, the later one holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Versioned<T> {
    version: u64,
    /// What it says.
    pub value: T,
}

impl<T> Versioned<T> {
    /// The successor of `earlier`. The clock orders it after any that only a lost backup knows.
    pub fn after(earlier: Option<&Self>, value: T) -> Self {
        let now_us = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64);
        Self { version: earlier.map_or(0, |it| it.version.saturating_add(1)).max(now_us), value }
    }
}

impl<T: Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static> Merge for Versioned<T> {
    fn merge(&mut self, other: Self) {
        if other.version > self.version {
            *self = other;
        }
    }
}

/// Which of the two places had all of a record, before it was mended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Found {
    /// Whether the catalog had.
    pub in_catalog: bool,
    /// Whether the store had.
    pub in_store: bool,
}

/// The records of one kind, by name. A kind with only one record gives it the empty name.
/// For as long as it is held, it is among the [`Mirrors`] of its term.
pub struct Mirrored<T> {
    kind: Arc<Kind<T>>,
    found: BTreeMap<String, Found>,
}

struct Kind<T> {
    term: Arc<Term>,
    bucket: Bucket,
    reserve: Reserve,
    /// A record's key in the catalog is this and its name.
    prefix: &'static str,
    values: Mutex<BTreeMap<String, T>>,
    /// Held throughout a write.
    places: tokio::sync::Mutex<BTreeMap<String, Places>>,
}

#[derive(Default)]
struct Places {
    /// The files that may be in the store.
    files: Vec<Path>,
    /// Those of them that together say all that is known. There are none if the store is known to lack something.
    needed: Vec<Path>,
    is_in_both: bool,
}

impl Places {
    fn note_loss(&mut self) {
        (self.needed, self.is_in_both) = (Vec::new(), false);
    }
}

/// What the catalog and the store have of one record.
struct Copies<T> {
    in_catalog: Option<T>,
    in_store: Option<T>,
    files: Vec<Path>,
}

impl<T: Merge> Mirrored<T> {
    /// Reads the records whose keys begin with `prefix`, from the catalog and from the store at `location`. It fails if
    /// either cannot be read, but not if one cannot be mended yet.
    pub async fn open(term: Arc<Term>, location: &str, prefix: &'static str) -> Result<Self, StoreError> {
        let bucket = Bucket::open(location, true)?;
        let reserve = Reserve::of(&bucket);
        let (values, places) = Default::default();
        let kind = Arc::new(Kind { term, bucket, reserve, prefix, values, places });
        let found = kind.read().await?;
        if let Err(error) = kind.write_where_lacking().await {
            tracing::warn!(%error, prefix, "cannot mend a record's second copy yet");
        }
        kind.term.mirrors().add(&kind);
        Ok(Self { kind, found })
    }

    /// The records that [`Mirrored::open`] would find. Nothing is written, so it needs no term.
    pub async fn peek(
        catalog: &dyn Catalog,
        location: &str,
        prefix: &str,
    ) -> Result<BTreeMap<String, T>, StoreError> {
        let copies = copies_in(catalog, &Bucket::open(location, true)?, prefix).await?;
        let whole = |(name, Copies { in_catalog, in_store, .. })| {
            Some((
                name,
                in_catalog.into_iter().chain(in_store).reduce(|one, other| merged(Some(one), other))?,
            ))
        };
        Ok(copies.into_iter().filter_map(whole).collect())
    }

    /// One record.
    pub fn get(&self, name: &str) -> Option<T> {
        self.kind.get(name)
    }

    /// All the records.
    pub fn all(&self) -> BTreeMap<String, T> {
        self.kind.values.lock().clone()
    }

    /// Those whose names begin with `prefix`.
    pub fn starting_with(&self, prefix: &str) -> Vec<T> {
        let values = self.kind.values.lock();
        let from = values.range(prefix.to_owned()..);
        from.take_while(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value.clone()).collect()
    }

    /// Where [`Mirrored::open`] found a record.
    pub fn found(&self, name: &str) -> Found {
        self.found.get(name).copied().unwrap_or_default()
    }

    /// Merges `value` into a record. After `Ok` it is durable in both places; after an error it may be in either.
    pub async fn put(&self, name: &str, value: T) -> Result<(), StoreError> {
        let mut places = self.kind.places.lock().await;
        let (places, before) = (places.entry(name.to_owned()).or_default(), self.get(name));
        let after = merged(before.clone(), value);
        if !places.is_in_both || before.as_ref() != Some(&after) {
            self.kind.write(name, &after, places).await?;
            self.kind.values.lock().insert(name.to_owned(), after);
        }
        Ok(())
    }

    /// Forgets a record that has no more use. An old copy may bring it back, so this must never be what a client is told.
    pub async fn remove(&self, name: &str) -> Result<(), StoreError> {
        let mut places = self.kind.places.lock().await;
        let Some(own) = places.get_mut(name) else { return Ok(()) };
        own.is_in_both = false;
        self.kind.term.write(&[(&self.kind.key(name), None)]).await?;
        self.kind.bucket.delete(own.files.clone()).await?;
        places.remove(name);
        self.kind.values.lock().remove(name);
        Ok(())
    }

    /// The records as [`Mirrored::mend`] would find them, but nothing is changed. It fails if this coordinator has been
    /// replaced, so no successor had written another when it was called.
    pub async fn read_afresh(&self) -> Result<BTreeMap<String, T>, StoreError> {
        let (copies, mut values) = (self.kind.copies().await?, self.all());
        for (name, Copies { in_catalog, in_store, .. }) in copies {
            for copy in in_catalog.into_iter().chain(in_store) {
                let known = values.remove(&name);
                values.insert(name.clone(), merged(known, copy));
            }
        }
        self.kind.term.confirm().await.map(|()| values)
    }

    /// Reads both places again, and writes what either has lost meanwhile. To be called now and then.
    pub async fn mend(&self) -> Result<(), StoreError> {
        self.kind.read().await?;
        self.kind.write_where_lacking().await
    }
}

impl<T: Merge> Kind<T> {
    fn get(&self, name: &str) -> Option<T> {
        self.values.lock().get(name).cloned()
    }

    /// Merges all copies into what is known.
    async fn read(&self) -> Result<BTreeMap<String, Found>, StoreError> {
        let mut places = self.places.lock().await;
        let (copies, mut found) = (self.copies().await?, BTreeMap::new());
        places.values_mut().for_each(Places::note_loss);
        let mut values = self.values.lock();
        for (name, Copies { in_catalog, in_store, files }) in copies {
            let all = [values.remove(&name), in_catalog.clone(), in_store.clone()];
            let value = all.into_iter().flatten().reduce(|one, other| merged(Some(one), other));
            let Some(value) = value else { continue };
            let has_all = |copy: Option<T>| copy.as_ref() == Some(&value);
            let (in_catalog, in_store) = (has_all(in_catalog), has_all(in_store));
            found.insert(name.clone(), Found { in_catalog, in_store });
            let needed = if in_store { files.clone() } else { Vec::new() };
            places.insert(name.clone(), Places { files, needed, is_in_both: in_catalog && in_store });
            values.insert(name, value);
        }
        Ok(found)
    }

    async fn copies(&self) -> Result<BTreeMap<String, Copies<T>>, StoreError> {
        copies_in(self.term.catalog(), &self.bucket, self.prefix).await
    }

    async fn write_where_lacking(&self) -> Result<(), StoreError> {
        let mut places = self.places.lock().await;
        let lacking = places.iter_mut().filter(|(_, places)| !places.is_in_both);
        let mut lacking: Vec<_> =
            lacking.filter_map(|(name, places)| Some((name, self.get(name)?, places))).collect();
        // A start waits for this, so it takes few durable writes in a row.
        while !lacking.is_empty() {
            let count = fit_in_one_write(lacking.iter().map(|(_, value, _)| encode(value).len()));
            let some: Vec<_> = lacking.drain(..count).collect();
            let encoded: Vec<_> =
                some.iter().map(|(name, value, _)| (self.key(name), encode(value))).collect();
            let cells: Vec<_> = encoded.iter().map(|(key, bytes)| (&key[..], Some(&bytes[..]))).collect();
            self.term.write(&cells).await?;
            let mut writes = Vec::new();
            for (name, value, places) in some {
                writes.push(async move { self.write_to_store(name, &value, places).await });
            }
            join_all(writes).await.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    async fn write(&self, name: &str, value: &T, places: &mut Places) -> Result<(), StoreError> {
        places.is_in_both = false;
        self.term.write(&[(&self.key(name), Some(&encode(value)))]).await?;
        self.write_to_store(name, value, places).await
    }

    /// The catalog must have the value.
    async fn write_to_store(&self, name: &str, value: &T, places: &mut Places) -> Result<(), StoreError> {
        let file = Path::from(format!("{}/{:032x}", folder_of(self.prefix), rand::random::<u128>()));
        places.files.push(file.clone());
        self.reserve.put_checked(&file, encode(&(name, value))).await?;
        (places.needed, places.is_in_both) = (vec![file.clone()], true);
        // Files that cannot be deleted now say nothing new, and go with a later write.
        let deletion = self.bucket.delete(places.files[..places.files.len() - 1].to_vec());
        if let Ok(Ok(())) = tokio::time::timeout(stretched(DELETION_TIMEOUT), deletion).await {
            places.files = vec![file];
        }
        Ok(())
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

/// Where the store has the records with this prefix.
pub(crate) fn folder_of(prefix: &str) -> String {
    format!("{ROOT}/{}", prefix.trim_end_matches('/').replace('/', "-"))
}

async fn copies_in<T: Merge>(
    catalog: &dyn Catalog,
    bucket: &Bucket,
    prefix: &str,
) -> Result<BTreeMap<String, Copies<T>>, StoreError> {
    let (mut copies, none) = (BTreeMap::new(), || Copies { in_catalog: None, in_store: None, files: vec![] });
    for (key, bytes) in catalog.list(prefix).await? {
        copies.entry(key[prefix.len()..].to_owned()).or_insert_with(none).in_catalog = decode(&bytes);
    }
    for (file, bytes) in bucket.get_all_checked(&folder_of(prefix)).await? {
        // Its checksum is right, so it says something that no other copy may.
        let (name, value) = decode::<(String, T)>(&bytes).ok_or_else(|| undecodable(file.as_ref()))?;
        let copies = copies.entry(name).or_insert_with(none);
        copies.in_store = Some(merged(copies.in_store.take(), value));
        copies.files.push(file);
    }
    match copies.iter().find(|(_, it)| it.in_catalog.is_none() && it.in_store.is_none()) {
        Some((name, _)) => Err(StoreError::Configuration(format!(
            "the catalog's record {prefix}{name} cannot be decoded, and the store has no sound copy. If it is a ticket, \
             start with an empty catalog, and the other parties give it back. Otherwise {REMEDY}"
        ))),
        None => Ok(copies),
    }
}

/// Such a record must not pass for one that was never written.
fn undecodable(place: &str) -> StoreError {
    StoreError::Configuration(format!("the record {place} cannot be decoded: {REMEDY}"))
}

fn merged<T: Merge>(known: Option<T>, value: T) -> T {
    let Some(mut known) = known else { return value };
    known.merge(value);
    known
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tempfile::TempDir;

    use super::*;

    type Set = BTreeSet<u8>;

    impl Merge for Set {
        fn merge(&mut self, other: Self) {
            self.extend(other);
        }
    }

    async fn open(catalog: &TempDir, store: &TempDir) -> Mirrored<Set> {
        let catalog = crate::catalog::open(catalog.path().to_str().unwrap()).await.unwrap();
        let term = Arc::new(Term::win(catalog, "a", Duration::from_secs(1)).await);
        Mirrored::open(term, store.path().to_str().unwrap(), "sets/").await.unwrap()
    }

    fn folders<const N: usize>() -> [TempDir; N] {
        std::array::from_fn(|_| tempfile::tempdir().unwrap())
    }

    /// See journal/bugs/B3440.
    #[tokio::test]
    async fn a_record_that_cannot_be_decoded_does_not_pass_for_none() {
        let [catalog, store, empty_store] = folders();
        let sets = open(&catalog, &store).await;
        let peek = async |store: &TempDir| {
            Mirrored::<Set>::peek(sets.kind.term.catalog(), store.path().to_str().unwrap(), "sets/").await
        };
        sets.put("a", [1].into()).await.unwrap();
        sets.kind.term.write(&[("sets/a", Some(&[9]))]).await.unwrap();
        assert_eq!(peek(&store).await.unwrap()["a"], [1].into());
        let error = peek(&empty_store).await.unwrap_err().to_string();
        assert!(error.contains("sets/a") && error.contains("empty catalog"), "{error}");

        let file = Path::from(format!("{}/other", folder_of("sets/")));
        sets.kind.reserve.put_checked(&file, encode(&("b", 9_u8))).await.unwrap();
        assert!(peek(&store).await.unwrap_err().to_string().contains("sets/other"));
    }

    #[tokio::test]
    async fn each_copy_mends_the_other() {
        let [catalog, store, new_catalog, new_store] = folders();
        open(&catalog, &store).await.put("a/b", [1].into()).await.unwrap();
        assert_eq!(open(&catalog, &store).await.found("a/b"), Found { in_catalog: true, in_store: true });
        assert_eq!(
            open(&new_catalog, &store).await.found("a/b"),
            Found { in_catalog: false, in_store: true }
        );
        let sets = open(&new_catalog, &new_store).await;
        assert_eq!(sets.found("a/b"), Found { in_catalog: true, in_store: false });

        sets.put("a/b", [2].into()).await.unwrap();
        std::fs::remove_dir_all(new_store.path().join(ROOT)).unwrap();
        sets.mend().await.unwrap();
        assert_eq!(open(&catalog, &new_store).await.get("a/b"), Some([1, 2].into()));
    }

    #[tokio::test]
    async fn the_term_finds_and_repairs_a_record_of_any_kind_that_the_store_has_lost() {
        let [catalog, store, new_catalog] = folders();
        let sets = open(&catalog, &store).await;
        let mirrors = sets.kind.term.mirrors();
        let file = || store.path().join("records/sets").read_dir().unwrap().next().unwrap().unwrap().path();
        sets.put("a", [1].into()).await.unwrap();
        assert!(!mirrors.lack_a_file().await.unwrap());
        std::fs::remove_file(file()).unwrap();
        assert!(mirrors.lack_a_file().await.unwrap());
        mirrors.repair(crate::Depth::Names).await.unwrap();
        assert!(!mirrors.lack_a_file().await.unwrap());
        std::fs::write(file(), "damaged").unwrap();
        mirrors.repair(crate::Depth::Contents).await.unwrap();
        assert_eq!(open(&new_catalog, &store).await.get("a"), Some([1].into()));
    }

    #[tokio::test]
    async fn a_replaced_coordinator_writes_to_neither() {
        let [catalog, store, new_catalog] = folders();
        let (old, new) = (open(&catalog, &store).await, open(&catalog, &store).await);
        new.put("", [1].into()).await.unwrap();
        assert!(matches!(old.put("", [2].into()).await, Err(StoreError::Fenced)));
        assert_eq!(open(&new_catalog, &store).await.get(""), Some([1].into()));
    }

    #[tokio::test]
    async fn a_write_that_has_reached_only_the_catalog_is_made_good_by_the_next() {
        let [catalog, store, new_catalog] = folders();
        let (sets, root) = (open(&catalog, &store).await, store.path().join(ROOT));
        sets.put("", [1].into()).await.unwrap();
        std::fs::remove_dir_all(&root).and_then(|()| std::fs::write(&root, "no folder")).unwrap();
        sets.put("", [2].into()).await.unwrap_err();
        std::fs::remove_file(&root).unwrap();
        sets.put("", [1].into()).await.unwrap();
        assert_eq!(open(&new_catalog, &store).await.get(""), Some([1].into()));
    }

    #[tokio::test]
    async fn a_running_coordinator_mends_the_loss_of_both_copies_and_their_return_from_a_backup() {
        let [catalog, store] = folders();
        let sets = open(&catalog, &store).await;
        sets.put("", [1, 2].into()).await.unwrap();
        for old in [None, Some(encode(&Set::from([1])))] {
            sets.kind.term.write(&[("sets/", old.as_deref())]).await.unwrap();
            std::fs::remove_dir_all(store.path().join(ROOT)).unwrap();
            sets.mend().await.unwrap();
            let Copies { in_catalog, in_store, .. } = sets.kind.copies().await.unwrap().remove("").unwrap();
            assert_eq!([in_catalog, in_store], [Some([1, 2].into()), Some([1, 2].into())]);
        }
    }

    #[tokio::test]
    async fn a_store_that_backups_were_copied_over_says_what_all_of_them_do_until_it_is_removed() {
        let [catalog, store] = folders();
        let sets = open(&catalog, &store).await;
        for value in [1, 2] {
            let file = Path::from(format!("{}/{value}", folder_of(sets.kind.prefix)));
            sets.kind.reserve.put_checked(&file, encode(&("", Set::from([value])))).await.unwrap();
        }
        let sets = open(&catalog, &store).await;
        assert_eq!(sets.get(""), Some([1, 2].into()));
        sets.remove("").await.unwrap();
        assert_eq!(open(&catalog, &store).await.get(""), None);
    }

    #[test]
    fn a_later_version_holds_over_one_that_was_forgotten_or_is_ahead_of_the_clock() {
        let (forgotten, ahead) =
            (Versioned { version: 7, value: 0 }, Versioned { version: 1 << 62, value: 0 });
        for (old, new) in
            [(&forgotten, Versioned::after(None, 1)), (&ahead, Versioned::after(Some(&ahead), 1))]
        {
            assert_eq!(merged(Some(old.clone()), new.clone()), new);
            assert_eq!(merged(Some(new.clone()), old.clone()), new);
        }
    }

    #[tokio::test]
    async fn a_record_whose_removal_has_failed_halfway_is_written_again_before_it_is_told() {
        let [catalog, store, new_store] = folders();
        let (sets, root) = (open(&catalog, &store).await, store.path().join(ROOT));
        sets.put("", [1].into()).await.unwrap();
        std::fs::remove_dir_all(&root).and_then(|()| std::fs::write(&root, "no folder")).unwrap();
        sets.remove("").await.unwrap_err();
        std::fs::remove_file(&root).unwrap();
        sets.put("", [1].into()).await.unwrap();
        assert_eq!(open(&catalog, &new_store).await.get(""), Some([1].into()));
    }
}
