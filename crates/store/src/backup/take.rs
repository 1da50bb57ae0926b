//! Taking a backup, beside a coordinator that goes on merging and deleting.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;

use super::{
    BackupError, COPIES_AT_ONCE, Cells, Copied, Disks, INDEX, Index, Inventory, LACKING, Named, PeerBackup,
    RUNS, Runs, copy_objects, folder_in_use, inventory, part_name,
};
use crate::bucket::Bucket;
use crate::{
    BatchName, Folder, History, LogCopy, ObjectId, SchemaId, Shares, StoreError, StoredLog, audit_tail,
    files, mirrored,
};

/// The log is read again so often, if shares were replaced while they were being copied.
const MAX_PASSES: usize = 10;
const PART_BYTES: usize = 16 << 20;

/// What the store's user knows of its records.
pub struct Scope<'a> {
    /// The prefixes of the cells, and of the [`crate::Mirrored`] records, that must not come back.
    pub left_out: &'a [&'a str],
    /// The names of the pages that the audit archive must have, beside a catalog with these cells.
    pub audit_pages: fn(&Cells<'_>) -> Vec<String>,
    /// A restore hands it back.
    pub note: Vec<u8>,
    /// Whether to replace the last backup even if the party lacks something.
    pub accepts_loss: bool,
}

/// A backup that is whole, but for its `losses`.
pub struct Taken {
    /// The number of its newest snapshot.
    pub snapshot: u64,
    /// How many share objects it has.
    pub objects: usize,
    /// Of the share objects that the last backup lacked.
    pub written_bytes: u64,
    /// What [`Scope::accepts_loss`] has let pass.
    pub losses: Vec<String>,
    /// The snapshots of which it has every batch.
    pub restorable: Vec<RangeInclusive<u64>>,
    /// The parties for whose backups' sake it keeps sharings that the store has erased.
    pub waits_for: Vec<usize>,
    /// A batch that all three parties may now have backed up, and that no two backups are known to give back.
    pub unsafe_batch: Option<BatchName>,
}

/// Replaces the backup at `location`. `kept` gives the numbers of the snapshots that researchers keep, and `ask`
/// what another party says of its own backup. `lost_between` names a lasting record that the party has lost. It gets the
/// last backup's cells, its files of the audit archive that the store no longer has, and the present cells.
pub async fn take(
    disks: &Disks<'_>,
    location: &str,
    scope: Scope<'_>,
    kept: impl AsyncFn(&History) -> Result<BTreeSet<u64>, StoreError>,
    ask: impl AsyncFn(usize) -> PeerBackup,
    lost_between: impl AsyncFn(&Cells<'_>, &Cells<'_>, &Cells<'_>) -> Result<Option<String>, StoreError>,
) -> Result<Taken, BackupError> {
    disks.owner_of(disks.store)?.require_marks(disks.catalog).await?;
    let mut run = Run::begin(disks, location, scope.accepts_loss).await?;
    let last = run.last_index().await?;
    let Cut { taken_s, history, schemas, mut objects, written_bytes } =
        run.copy_shares(last.as_ref(), kept).await?;
    let waits_for = run.carry_over(last.as_ref(), &history, &mut objects, &ask).await?;

    // The catalog is read at one instant. What leaves it later is in the store by then.
    let mut cells = disks.catalog.list("").await?;
    let left_out =
        || scope.left_out.iter().chain(&["election/", "owner/", "log/", "vouched", inventory::KEY]);
    cells.retain(|(key, _)| !left_out().any(|prefix| key.starts_with(prefix)));
    let (parts, permanent) = run.copy_small_files(scope.left_out).await?;
    if let Some(last) = &last {
        let replaced = run.replaced_audit_pages(last, &permanent).await?;
        if let Some(record) = lost_between(&by_key(&last.cells), &by_key(&replaced), &by_key(&cells)).await? {
            run.tolerate(
                BackupError::Refused,
                format!("the last backup has {record}, which this party lacks"),
            )?;
        }
    }
    let schemas = schemas.iter().map(|id| files::path(files::SCHEMAS, &id.digest.to_string()));
    let pages = (scope.audit_pages)(&by_key(&cells)).into_iter().map(|name| files::path(files::AUDIT, &name));
    let copied = BTreeSet::from_iter(permanent.iter().map(|(file, _)| &file[..]));
    if let Some(file) = schemas.chain(pages).find(|file| !copied.contains(file.as_ref())) {
        let why = format!("the store's file {file} is missing or damaged, and `trefoil scrub` repairs it");
        run.tolerate(BackupError::Incomplete, why)?;
    }

    let log = history.after(0).cloned().collect();
    let index = Index { taken_s, note: scope.note, log, cells, objects, parts, permanent };
    run.runs.write(&run.name, INDEX, &index).await?;
    let inventory = Inventory::new(&history, disks.party, &index.objects);
    run.replace_older(&index, &inventory, &history).await?;
    let unsafe_batch = run.unsafe_batch(&inventory, ask).await?.filter(|_| run.losses.is_empty());
    Ok(Taken {
        snapshot: history.head().number,
        objects: index.objects.len(),
        written_bytes,
        losses: run.losses,
        restorable: inventory.restorable(&history),
        waits_for,
        unsafe_batch,
    })
}

fn by_key(cells: &Named) -> Cells<'_> {
    cells.iter().map(|(key, value)| (&key[..], &value[..])).collect()
}

struct Run<'a> {
    disks: &'a Disks<'a>,
    source: Bucket,
    runs: Runs,
    /// It comes after that of every run which had begun before.
    name: String,
    accepts_loss: bool,
    losses: Vec<String>,
    /// The share objects whose loss was accepted for the last backup.
    lacking_before: BTreeSet<ObjectId>,
}

/// The log at one time, and the objects that it then needed, all of which the backup has.
struct Cut {
    taken_s: u64,
    history: History,
    /// The records by which those objects are read.
    schemas: BTreeSet<SchemaId>,
    objects: BTreeSet<ObjectId>,
    written_bytes: u64,
}

impl<'a> Run<'a> {
    async fn begin(disks: &'a Disks<'a>, location: &str, accepts_loss: bool) -> Result<Self, BackupError> {
        crate::check_store(location).map_err(|error| BackupError::Refused(error.to_string()))?;
        let (owner, runs) = (disks.owner_of(location)?, Runs(Bucket::open(location, true)?));
        if !owner.is_own_backup().await? {
            if let Some(folder) = folder_in_use(&runs.0).await? {
                return Err(BackupError::Refused(format!(
                    "the backup's location has a folder `{folder}`, and is no backup. Give an empty one"
                )));
            }
            if let Some(file) =
                runs.0.objects.list_with_delimiter(None).await.map_err(StoreError::from)?.objects.first()
            {
                return Err(BackupError::Refused(format!(
                    "the backup's location has a file `{}`, and is no backup. Give an empty one",
                    file.location
                )));
            }
            owner.claim_backup().await?;
        }
        runs.0.refuse_versions("backup").await?;
        let last =
            runs.list().await?.iter().filter_map(|run| run.split_once('-')?.0.parse::<u64>().ok()).max();
        let name = format!("{:010}-{:016x}", last.unwrap_or(0).saturating_add(1), rand::random::<u64>());
        runs.write(&name, "begun", &()).await?;
        Ok(Self {
            disks,
            source: Bucket::open(disks.store, true)?,
            runs,
            name,
            accepts_loss,
            losses: Vec::new(),
            lacking_before: BTreeSet::new(),
        })
    }

    fn tolerate(&mut self, error: fn(String) -> BackupError, why: String) -> Result<(), BackupError> {
        if !self.accepts_loss {
            return Err(error(format!(
                "{why}. The last backup stays as it is. If that is lost for good, give --accept-loss"
            )));
        }
        if !self.losses.contains(&why) {
            self.losses.push(why);
        }
        Ok(())
    }

    async fn last_index(&mut self) -> Result<Option<Index>, BackupError> {
        let Some(run) = self.runs.newest_finished().await? else { return Ok(None) };
        self.lacking_before = self.runs.read(&run, LACKING).await.unwrap_or_default();
        match self.runs.read(&run, INDEX).await {
            Err(BackupError::Refused(why)) => self.tolerate(BackupError::Refused, why).map(|()| None),
            read => read.map(Some),
        }
    }

    async fn copy_shares(
        &mut self,
        last: Option<&Index>,
        kept: impl AsyncFn(&History) -> Result<BTreeSet<u64>, StoreError>,
    ) -> Result<Cut, BackupError> {
        let (source, target) = (Shares(self.source.clone()), Shares(self.runs.0.clone()));
        let (mut copied, mut missed) = (Copied::default(), BTreeSet::new());
        for _ in 0..MAX_PASSES {
            let taken_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
            let history = self.read_log(last).await?;
            let kept = kept(&history).await?;
            let schemas = history.needed_schemas(kept.clone());
            let needed = objects_needed(&history, self.disks.party, kept);
            let lacking = needed.iter().copied().filter(|id| !copied.sound.contains(id)).collect();
            copy_objects(&source, &target, lacking, &mut copied).await?;

            let (objects, missing): (BTreeSet<_>, BTreeSet<_>) =
                needed.into_iter().partition(|id| copied.sound.contains(id));
            // The collector deletes an object only after the log has ceased to need it. So one that is missed twice is lost.
            if missing.is_subset(&missed) {
                if let Some(id) = missing.first() {
                    let why = format!("{} share objects are missing or damaged, such as {id}", missing.len());
                    match missing.is_subset(&self.lacking_before) {
                        true => self.losses.push(why),
                        false => self.tolerate(BackupError::Incomplete, why)?,
                    }
                    self.runs.write(&self.name, LACKING, &missing).await?;
                }
                return Ok(Cut { taken_s, history, schemas, objects, written_bytes: copied.written_bytes });
            }
            missed = missing;
        }
        Err(BackupError::Incomplete(format!(
            "merges have replaced the timelines {MAX_PASSES} times before they could be copied. Try again at a quieter hour"
        )))
    }

    /// Adds to `objects` the last backup's superseded sharings that other parties' backups depend on, and names those parties.
    async fn carry_over(
        &mut self,
        last: Option<&Index>,
        history: &History,
        objects: &mut BTreeSet<ObjectId>,
        ask: impl AsyncFn(usize) -> PeerBackup,
    ) -> Result<Vec<usize>, BackupError> {
        let superseded = inventory::superseded(history);
        let old = last.iter().flat_map(|last| &last.objects).filter(|id| superseded.contains_key(&id.folder));
        let (source, target) = (Shares(self.source.clone()), Shares(self.runs.0.clone()));
        let mut checked = Copied::default();
        copy_objects(&source, &target, old.copied().collect(), &mut checked).await?;
        if checked.sound.is_empty() {
            return Ok(Vec::new());
        }
        let own = Inventory::new(history, self.disks.party, &(&*objects | &checked.sound));
        let peers = (0..3).filter(|&party| party != self.disks.party);
        let answers = futures::future::join_all(peers.map(async |peer| (peer, ask(peer).await))).await;
        // Their backups may be of later snapshots than this one.
        let (newest, mut waits_for) = (self.read_log(None).await?, Vec::new());
        for (peer, answer) in answers {
            let owed = own.owed_to(&answer, &newest);
            let carried = Vec::from_iter(checked.sound.iter().filter(|id| owed.contains(&id.folder)));
            waits_for.extend((!carried.is_empty()).then_some(peer));
            objects.extend(carried);
        }
        Ok(waits_for)
    }

    /// A new batch may be rewritten between its three first backups. The last of them must not then report success.
    /// Each run asks after it has published its `own`, so the last one hears of both others.
    async fn unsafe_batch(
        &mut self,
        own: &Inventory,
        ask: impl AsyncFn(usize) -> PeerBackup,
    ) -> Result<Option<BatchName>, BackupError> {
        let [next, other] = [1, 2].map(|step| ask((self.disks.party + step) % 3));
        let peers = futures::future::join(next, other).await.into();
        Ok(own.unsafe_batch(&peers, &self.read_log(None).await?).map(|it| it.name.clone()))
    }

    async fn read_log(&mut self, last: Option<&Index>) -> Result<History, BackupError> {
        let copy = LogCopy::open(self.disks.store)?;
        let read = async || {
            let (history, strays) =
                StoredLog { catalog: self.disks.catalog, copy: &copy }.read(&self.disks.keys).await?;
            Ok::<_, StoreError>((strays.shortfall(history.head().number), history))
        };
        let (mut shortfall, mut history) = read().await?;
        // A log that grows while it is read can seem to have a hole.
        for _ in 1..MAX_PASSES {
            if shortfall.is_some() {
                (shortfall, history) = read().await?;
            }
        }
        if let Some(why) = shortfall {
            return Err(BackupError::Incomplete(format!("this party is not backed up, since {why}")));
        }
        if let Some(head) = last.map(Index::head).filter(|head| !history.contains(*head)) {
            let why = format!("the last backup has a snapshot {}, which this party's log lacks", head.number);
            self.tolerate(BackupError::Refused, why)?;
        }
        Ok(history)
    }

    /// Returns the number of parts, and what [`Index::permanent`] has.
    async fn copy_small_files(
        &self,
        left_out: &[&str],
    ) -> Result<(usize, BTreeSet<(String, [u8; 32])>), StoreError> {
        let (mut parts, mut permanent) = (0, BTreeSet::new());
        let left_out = Vec::from_iter(left_out.iter().map(|prefix| mirrored::folder_of(prefix)));
        // The audit log's tail comes before its pages, into which it moves.
        for (folder, is_permanent) in
            [(mirrored::ROOT, false), (audit_tail::ROOT, false), (files::AUDIT, true), (files::SCHEMAS, true)]
        {
            let mut paths = self.list(folder).await?;
            paths.retain(|path| !left_out.iter().any(|folder| path.as_ref().starts_with(folder)));
            let read = async |path: Path| {
                Ok::<_, StoreError>((path.to_string(), self.source.get_checked(&path).await?))
            };
            let mut files = futures::stream::iter(paths).map(read).buffered(COPIES_AT_ONCE);
            loop {
                let (mut part, mut part_bytes) = (Named::new(), 0);
                while part_bytes < PART_BYTES
                    && let Some((name, bytes)) = files.try_next().await?
                {
                    let Some(bytes) = bytes else { continue };
                    permanent.extend(is_permanent.then(|| (name.clone(), blake3::hash(&bytes).into())));
                    part_bytes += bytes.len();
                    part.push((name, bytes));
                }
                if part.is_empty() {
                    break;
                }
                self.runs.write(&self.name, &part_name(parts), &part).await?;
                parts += 1;
            }
        }
        Ok((parts, permanent))
    }

    /// The `last` backup's pages of the audit log that are not among the `present` files, by name. A repair may have put
    /// their queries elsewhere. Any other permanent file must be there.
    async fn replaced_audit_pages(
        &mut self,
        last: &Index,
        present: &BTreeSet<(String, [u8; 32])>,
    ) -> Result<Named, BackupError> {
        let mut lost = BTreeSet::from_iter(last.permanent.difference(present).map(|(file, _)| file));
        let mut pages = Named::new();
        if !lost.is_empty()
            && let Some(run) = self.runs.newest_finished().await?
        {
            for number in 0..last.parts {
                let part: Named = match self.runs.read(&run, &part_name(number)).await {
                    Err(BackupError::Refused(_)) => continue,
                    part => part?,
                };
                for (file, bytes) in part {
                    if let [files::AUDIT, name, _] = Vec::from_iter(file.split('/'))[..]
                        && lost.remove(&file)
                    {
                        pages.push((name.to_owned(), bytes));
                    }
                }
            }
        }
        if let Some(file) = lost.first() {
            let why = format!("the store's file {file} is lost, or differs from the last backup's");
            self.tolerate(BackupError::Refused, why)?;
        }
        Ok(pages)
    }

    /// A listing may miss a file that is written meanwhile, and show a later one. In the audit log that would be a gap.
    async fn list(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        let (tail, is_tail) = (Path::from(audit_tail::ROOT), folder == audit_tail::ROOT);
        let list = async || {
            let paths = self.source.files_in(folder).await?.into_iter();
            Ok::<_, StoreError>(paths.filter(|path| path.prefix_matches(&tail) == is_tail))
        };
        let first = list().await?;
        if !folder.starts_with(files::AUDIT) {
            return Ok(first.collect());
        }
        let last = first.max();
        Ok(list().await?.filter(|path| Some(path) <= last.as_ref()).collect())
    }

    /// `index` must be in the backup.
    async fn replace_older(
        &self,
        index: &Index,
        inventory: &Inventory,
        history: &History,
    ) -> Result<(), BackupError> {
        let shares = Shares(self.runs.0.clone());
        // In this order, no folder is among them that a later run has begun.
        let (folders, runs) = (shares.folders().await?, self.runs.list().await?);
        if runs.last() != Some(&self.name) {
            let why = "a later backup to this location has begun meanwhile, and takes this one's place";
            return Err(BackupError::Incomplete(why.into()));
        }
        inventory.publish(self.disks.catalog, history).await?;
        for run in runs.iter().filter(|run| **run != self.name) {
            self.runs.0.delete_folder(&format!("{RUNS}/{run}")).await?;
        }
        let mut keep = BTreeMap::<Folder, BTreeSet<_>>::new();
        index.objects.iter().for_each(|id| _ = keep.entry(id.folder).or_default().insert(id.commitment));
        let source = Shares(self.source.clone());
        for folder in folders {
            match keep.get(&folder) {
                Some(_) if folder.is_raw() => {}
                Some(keep) => shares.retain(folder, keep).await?,
                // It may be of an entry after this log's last, and a run that begins just now may count on it.
                None if !history.lists(folder)
                    && !self.accepts_loss
                    && !source.list(folder).await?.is_empty() => {}
                None => shares.retain(folder, &BTreeSet::new()).await?,
            }
        }
        Ok(())
    }
}

/// Each once, in the order of [`History::needed_datasets`].
fn objects_needed(history: &History, party: usize, kept: BTreeSet<u64>) -> Vec<ObjectId> {
    let objects = history.needed_datasets(kept).flat_map(|dataset| dataset.objects_of_party(party));
    let mut seen = BTreeSet::new();
    objects.map(|(_, id)| id).filter(|id| seen.insert(*id)).collect()
}
