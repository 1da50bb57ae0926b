//! A party's backup, in a folder or a bucket of its own. `crates/store/README.md` has the argument.
//!
//! ```text
//! owner/                 a mark, for which no coordinator takes this as its store
//! uploads/, timelines/   share objects, under the names that they have in the store
//! runs/N-NONCE/part-I    the store's small files, many to a part
//! runs/N-NONCE/lacking   the share objects whose loss the operator has accepted
//! runs/N-NONCE/index     the log, the catalog, and a list of all the rest. It is written last
//! ```

mod inventory;
mod restore;
mod take;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trefoil_wire::SigningKeys;

pub use self::inventory::{FIRST_SNAPSHOT_KEY, Inventory, PeerBackup};
pub use self::restore::{Restored, restore};
pub use self::take::{Scope, Taken, take};
use crate::bucket::Bucket;
use crate::catalog::Catalog;
use crate::{Entry, ObjectId, Owner, Position, Shares, StoreError, decode, encode};

/// Begins each index and each part.
const FORMAT: u32 = 1;
const RUNS: &str = "runs";
const INDEX: &str = "index";
const LACKING: &str = "lacking";
const COPIES_AT_ONCE: usize = 8;

/// Why no backup was made, or none was restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The party's store, its catalog or the backup's location has failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The party lacks something that it may yet get from the other two.
    #[error("{0}")]
    Incomplete(String),
    /// The same command would fail again.
    #[error("{0}")]
    Refused(String),
}

/// One party's store and catalog.
pub struct Disks<'a> {
    /// Whose they are.
    pub party: usize,
    /// What parties 0, 1 and 2 sign with.
    pub keys: [SigningKeys; 3],
    /// As given to [`Shares::open`].
    pub store: &'a str,
    /// It is used without a term.
    pub catalog: &'a dyn Catalog,
}

impl Disks<'_> {
    fn owner_of(&self, location: &str) -> Result<Owner, StoreError> {
        Owner::new(self.party, self.keys.clone(), location)
    }
}

/// A catalog's cells, by key.
pub type Cells<'a> = BTreeMap<&'a str, &'a [u8]>;

/// Cells of the catalog, or files of the store.
type Named = Vec<(String, Vec<u8>)>;

#[derive(Serialize, Deserialize)]
struct Index {
    /// The backup has all that the party had confirmed by this time, in seconds since 1970.
    taken_s: u64,
    /// See [`Scope::note`].
    note: Vec<u8>,
    log: Vec<Entry>,
    cells: Named,
    objects: BTreeSet<ObjectId>,
    parts: usize,
    /// The name and the hash of each small file that a party writes once, and keeps for good.
    permanent: BTreeSet<(String, [u8; 32])>,
}

impl Index {
    fn head(&self) -> Position {
        self.log.last().map(|entry| entry.snapshot.position()).unwrap_or_default()
    }
}

/// The runs of `trefoil backup` at one location. A run with no index was interrupted, or is under way.
struct Runs(Bucket);

impl Runs {
    /// Oldest first.
    async fn list(&self) -> Result<BTreeSet<String>, StoreError> {
        Ok(self.0.folders_in(RUNS).await?.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    async fn newest_finished(&self) -> Result<Option<String>, StoreError> {
        for run in self.list().await?.into_iter().rev() {
            if self.0.files_in(&format!("{RUNS}/{run}")).await?.contains(&path_of(&run, INDEX)) {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    async fn read<T: DeserializeOwned>(&self, run: &str, file: &str) -> Result<T, BackupError> {
        let path = path_of(run, file);
        let refuse = |why| BackupError::Refused(format!("the backup's file {path} {why}"));
        let bytes = self.0.get_checked(&path).await?.ok_or_else(|| refuse("is missing or damaged"))?;
        let value = decode(&bytes).and_then(|(format, value): (u32, T)| (format == FORMAT).then_some(value));
        value.ok_or_else(|| refuse("was written by a later release of trefoil"))
    }

    /// Writes a file, and reads it back.
    async fn write(&self, run: &str, file: &str, value: &impl Serialize) -> Result<(), StoreError> {
        let path = path_of(run, file);
        self.0.put_checked(&path, encode(&(FORMAT, value))).await?;
        self.0.get_checked(&path).await?.map(drop).ok_or(NOT_READ_BACK)
    }
}

const NOT_READ_BACK: StoreError = StoreError::Inconsistent("does not give back what was just written");

fn path_of(run: &str, file: &str) -> Path {
    Path::from_iter([RUNS, run, file])
}

fn part_name(number: usize) -> String {
    format!("part-{number}")
}

/// The first folder of a location that shows it to be in use. A worker alone makes the others, as a new disk does.
async fn folder_in_use(bucket: &Bucket) -> Result<Option<Path>, StoreError> {
    let is_idle = |folder: &Path| ["probe", "scratch", "lost+found"].contains(&folder.as_ref());
    for folder in bucket.folders_in("").await?.into_iter().filter(|folder| !is_idle(folder)) {
        if bucket.objects.list(Some(&folder)).try_next().await?.is_some() {
            return Ok(Some(folder));
        }
    }
    Ok(None)
}

/// What [`copy_objects`] has done.
#[derive(Default)]
struct Copied {
    /// Those of which every byte has been read from the target, and matches the commitment.
    sound: BTreeSet<ObjectId>,
    written_bytes: u64,
}

/// Gives `target` each object that it lacks and `source` has.
async fn copy_objects(
    source: &Shares,
    target: &Shares,
    objects: Vec<ObjectId>,
    copied: &mut Copied,
) -> Result<(), StoreError> {
    let read = async |shares: &Shares, id| match shares.get(&id).await {
        Err(StoreError::Damaged(_)) => Ok(None),
        found => found.map(Some),
    };
    let copy = async |id: ObjectId| {
        if read(target, id).await?.is_some() {
            return Ok(Some((id, 0)));
        }
        let Some(object) = read(source, id).await? else { return Ok(None) };
        target.put_plain(id.folder, &object).await?;
        drop(object);
        let written = read(target, id).await?.ok_or(NOT_READ_BACK)?;
        Ok::<_, StoreError>(Some((id, written.bytes().len() as u64)))
    };
    let mut copies = futures::stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE);
    while let Some(outcome) = copies.try_next().await? {
        if let Some((id, bytes)) = outcome {
            copied.sound.insert(id);
            copied.written_bytes += bytes;
        }
    }
    Ok(())
}
