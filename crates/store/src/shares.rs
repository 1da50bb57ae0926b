//! A party's share objects.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use trefoil_bits::Plane;

use crate::bucket::{Bucket, STRETCHES};
use crate::object::Header;
use crate::sealed::{PREFIX_BYTES, SEALED_FORMAT, file_of_key};
use crate::{Commitment, Dataset, Digest, Folder, Key, Object, ObjectId, Permit, StoreError};

/// A store with no more folders is listed by single ones.
const MAX_SINGLE_LISTINGS: usize = 200;
/// About as many batches as one page of a listing has the objects of.
const FOLDERS_PER_PAGE: usize = 100;
/// Of listings and small reads, whose time is all latency.
const REQUESTS_AT_ONCE: usize = 50;

/// Share objects, named by their commitments. Nothing is handed out unchecked.
#[derive(Clone)]
pub struct Shares(pub(crate) Bucket);

impl Shares {
    /// Opens the store at `location`: a folder, or `http(s)://[KEY:SECRET@]HOST/BUCKET` for S3.
    pub fn open(location: &str) -> Result<Self, StoreError> {
        Bucket::open(location, true).map(Self)
    }

    /// Stores an object durably. Its name fixes its content, so writing it again can only repair it.
    pub async fn put_under(
        &self,
        permit: Permit,
        folder: Folder,
        object: &Object,
    ) -> Result<ObjectId, StoreError> {
        if self.0.local_root.is_none() && permit.format < SEALED_FORMAT {
            // The release before could not read a sealed one.
            self.0.check_permit(permit.name).await?;
            return self.put_plain(folder, object).await;
        }
        let id = object.id_in(folder);
        let (bytes, header_bytes) = (object.bytes().clone(), id.size.header_bytes());
        let key = Key::of_object(&bytes[..header_bytes.min(bytes.len())]);
        self.0.put_claimed(&path(&id), vec![bytes], permit.name, Some(key)).await?;
        Ok(id)
    }

    /// The same where no node runs, as in a backup or a restore. No erasure could stop this write.
    pub(crate) async fn put_plain(&self, folder: Folder, object: &Object) -> Result<ObjectId, StoreError> {
        let id = object.id_in(folder);
        self.0.objects.put(&path(&id), object.bytes().clone().into()).await?;
        Ok(id)
    }

    /// The same for tests. A node has no way to write without a permit.
    #[cfg(feature = "testing")]
    pub async fn put(&self, folder: Folder, object: &Object) -> Result<ObjectId, StoreError> {
        self.put_plain(folder, object).await
    }

    /// Reads and checks a whole object.
    pub async fn get(&self, id: &ObjectId) -> Result<Object, StoreError> {
        let path = path(id);
        let read = async { self.0.unseal(&path, self.0.objects.get(&path).await?.bytes().await?).await };
        let (bytes, _) = self.explain(id, 0, read.await).await?;
        check(*id, move |id| Object::verify(&id, bytes)).await
    }

    /// Reads and checks some planes of an object, and leaves the others on the disk.
    pub async fn read(&self, id: &ObjectId, planes: &[usize]) -> Result<Vec<Plane>, StoreError> {
        self.read_by(id, self.header(id).await?, planes).await
    }

    /// The same, for a reader that has the object's `header`.
    pub async fn read_by(
        &self,
        id: &ObjectId,
        header: Header,
        planes: &[usize],
    ) -> Result<Vec<Plane>, StoreError> {
        assert!(planes.iter().all(|&plane| plane < id.size.planes), "no such plane in {id}");
        let wanted = planes.to_vec();
        if !header.has_body() {
            return check(*id, move |_| header.implied_planes(&wanted)).await;
        }
        let known = header.key.lock().clone();
        let read = self.read_bodies(id, header.clone(), known.clone(), wanted.clone()).await;
        if let Err(StoreError::Damaged(_)) = read {
            // The object may have been written again since its header was read.
            let key = self.header(id).await?.key.lock().clone();
            if key != known {
                header.key.lock().clone_from(&key);
                return self.read_bodies(id, header, key, wanted).await;
            }
        }
        read
    }

    /// Reads and checks an object's header.
    pub async fn header(&self, id: &ObjectId) -> Result<Header, StoreError> {
        let (path, start) = (path(id), 0..(PREFIX_BYTES + id.size.header_bytes()) as u64);
        let read = async { self.0.unseal(&path, self.0.objects.get_range(&path, start).await?).await };
        let (start, key) = self.explain(id, 1, read.await).await?;
        let header = Header::verify(id, &start).ok_or_else(|| StoreError::damaged(id))?;
        *header.key.lock() = key;
        Ok(header)
    }

    async fn read_bodies(
        &self,
        id: &ObjectId,
        header: Header,
        key: Option<Key>,
        planes: Vec<usize>,
    ) -> Result<Vec<Plane>, StoreError> {
        let shift = if key.is_some() { PREFIX_BYTES } else { 0 };
        let ranges = planes.iter().map(|&plane| id.size.plane_range(plane));
        let ranges: Vec<_> = ranges.map(|it| (shift + it.start) as u64..(shift + it.end) as u64).collect();
        let bodies = self.0.get_ranges(&path(id), &ranges).await;
        let bodies = self.explain(id, shift + id.size.object_bytes(), bodies).await?;
        let plane = move |id: ObjectId, plane, body| match &key {
            Some(key) => header.plane(plane, &key.apply(id.size.plane_range(plane).start as u64, body)),
            None => header.plane(plane, &body),
        };
        check(*id, move |id| planes.into_iter().zip(bodies).map(|(at, body)| plane(id, at, body)).collect())
            .await
    }

    /// Tells a lost, truncated or unreadable object, which can be repaired, from a store that is out of order.
    async fn explain<T>(
        &self,
        id: &ObjectId,
        least_bytes: usize,
        read: object_store::Result<T>,
    ) -> Result<T, StoreError> {
        match read {
            Ok(value) => Ok(value),
            Err(object_store::Error::NotFound { .. }) => Err(StoreError::damaged(id)),
            Err(error) if crate::s3::is_withheld(&error) => Err(error.into()),
            Err(error) => match self.0.objects.head(&path(id)).await {
                Ok(meta) if meta.size < least_bytes as u64 => Err(StoreError::damaged(id)),
                _ if self.0.shows_damage(&error).await => {
                    tracing::warn!(%id, %error, "an object cannot be read, though the store works");
                    Err(StoreError::damaged(id))
                }
                _ => Err(error.into()),
            },
        }
    }

    /// The folders of saved tables. Some may be empty, as in the listings below.
    pub async fn table_folders(&self) -> Result<Vec<Folder>, StoreError> {
        self.folders_in(Folder::TABLES).await
    }

    /// The folders of timelines.
    pub async fn timeline_folders(&self) -> Result<Vec<Folder>, StoreError> {
        self.folders_in(Folder::TIMELINES).await
    }

    /// The folders of batches. There is one for each, so no call should wait for this listing.
    pub async fn raw_folders(&self) -> Result<Vec<Folder>, StoreError> {
        Ok(parse_folders(self.0.many_folders_in(Folder::UPLOADS).await?))
    }

    /// The folders of batches and of timelines.
    pub async fn folders(&self) -> Result<Vec<Folder>, StoreError> {
        Ok([self.raw_folders().await?, self.timeline_folders().await?].concat())
    }

    async fn folders_in(&self, root: &str) -> Result<Vec<Folder>, StoreError> {
        Ok(parse_folders(self.0.folders_in(root).await?))
    }

    /// Those of `folders` that exist.
    pub async fn existing(&self, folders: BTreeSet<Folder>) -> Result<BTreeSet<Folder>, StoreError> {
        let look = |folder: Folder| async move {
            Ok(self.0.has_folder(&folder.to_string()).await?.then_some(folder))
        };
        let found = futures::stream::iter(folders).map(look).buffer_unordered(REQUESTS_AT_ONCE);
        found.try_filter_map(|folder| std::future::ready(Ok(folder))).try_collect().await
    }

    /// The names of the objects in a folder. They have not been checked.
    pub async fn list(&self, folder: Folder) -> Result<BTreeSet<Commitment>, StoreError> {
        let files = self.0.files_in(&folder.to_string()).await?;
        Ok(files.iter().filter_map(|file| Digest::parse(file.filename()?)).collect())
    }

    /// The names of the objects in these folders. Its time does not depend on what else the store has.
    pub async fn list_each(&self, folders: BTreeSet<Folder>) -> Result<Listed, StoreError> {
        Ok(self.find_each(folders).await?.into_keys().collect())
    }

    async fn find_each(&self, folders: BTreeSet<Folder>) -> Result<Found, StoreError> {
        let list = |folder: Folder| async move { self.0.sized_files_in(&folder.to_string()).await }.boxed();
        objects_in(folders.into_iter().map(list).collect()).await
    }

    /// The same and perhaps others, for folders that are most of the store. That is listed in several stretches at once.
    pub async fn list_all(&self, folders: BTreeSet<Folder>) -> Result<Listed, StoreError> {
        Ok(self.find_all(folders).await?.into_keys().collect())
    }

    async fn find_all(&self, mut folders: BTreeSet<Folder>) -> Result<Found, StoreError> {
        let is_sweep = folders.len() > MAX_SINGLE_LISTINGS;
        let name = |folder: Folder| folder.to_string()[Folder::UPLOADS.len() + 1..].to_owned();
        let mut raw = Vec::from_iter(folders.extract_if(.., |it| is_sweep && it.is_raw()).map(name));
        raw.sort();
        let stretches = raw.chunks(raw.len().div_ceil(STRETCHES).max(FOLDERS_PER_PAGE));
        let stretches = stretches.map(|names| self.0.files_in_each(Folder::UPLOADS, names).boxed());
        let (mut found, others) =
            futures::try_join!(objects_in(stretches.collect()), self.find_each(folders))?;
        found.extend(others);
        Ok(found)
    }

    /// The objects of `party` in `datasets` that have no file, or are sealed and have no key. The files are not read.
    pub async fn missing(&self, party: usize, datasets: &[Dataset]) -> Result<Vec<ObjectId>, StoreError> {
        Ok(unlisted(party, datasets, &self.find_each(folders_of(datasets)).await?))
    }

    /// The same for datasets that are [most of the store](Shares::list_all).
    pub async fn missing_of_all(
        &self,
        party: usize,
        datasets: &[Dataset],
    ) -> Result<Vec<ObjectId>, StoreError> {
        Ok(unlisted(party, datasets, &self.find_all(folders_of(datasets)).await?))
    }

    /// Those of `objects` that have no file with their header. Their planes are not read.
    pub async fn without_header(&self, objects: Vec<ObjectId>) -> Result<Vec<ObjectId>, StoreError> {
        let present = &self.list_each(objects.iter().map(|id| id.folder).collect()).await?;
        let if_lacking = |id: ObjectId| async move {
            if !present.contains(&(id.folder, id.commitment)) {
                return Ok(Some(id));
            }
            match self.header(&id).await {
                Err(StoreError::Damaged(_)) => Ok(Some(id)),
                read => read.map(|_| None),
            }
        };
        let found: Vec<_> =
            futures::stream::iter(objects).map(if_lacking).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Deletes the objects of a folder that are not to be kept, and the folder if none is.
    pub async fn retain(&self, folder: Folder, keep: &BTreeSet<Commitment>) -> Result<(), StoreError> {
        if keep.is_empty() {
            return self.0.delete_folder(&folder.to_string()).await;
        }
        self.0.delete_names(&folder.to_string(), self.files_besides(folder, keep).await?).await
    }

    /// Whether a folder has an object, whole or half written, or a key for one, besides these.
    pub async fn has_more_than(
        &self,
        folder: Folder,
        objects: &BTreeSet<Commitment>,
    ) -> Result<bool, StoreError> {
        Ok(!self.files_besides(folder, objects).await?.is_empty())
    }

    /// The same for any of these folders.
    pub async fn any_has_more_than(
        &self,
        folders: Vec<(Folder, BTreeSet<Commitment>)>,
    ) -> Result<bool, StoreError> {
        let search = |(folder, objects)| async move { self.has_more_than(folder, &objects).await };
        futures::stream::iter(folders)
            .map(search)
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_any(std::future::ready)
            .await
    }

    async fn files_besides(
        &self,
        folder: Folder,
        objects: &BTreeSet<Commitment>,
    ) -> Result<Vec<String>, StoreError> {
        let mut names = self.0.all_names_in(&folder.to_string()).await?;
        names.retain(|name| {
            name.split(['#', '.']).next().and_then(Digest::parse).is_some_and(|it| !objects.contains(&it))
        });
        Ok(names)
    }
}

/// Objects that have a file.
type Listed = BTreeSet<(Folder, Commitment)>;

/// The same, with the length of each file that has no key beside it.
type Found = BTreeMap<(Folder, Commitment), Option<u64>>;
type Listing<'a> = BoxFuture<'a, Result<Vec<(Path, u64)>, StoreError>>;

async fn objects_in(listings: Vec<Listing<'_>>) -> Result<Found, StoreError> {
    let parse = |file: &str| {
        let (folder, name) = file.rsplit_once('/')?;
        Some((Folder::parse(folder)?, Digest::parse(name)?))
    };
    let (mut found, mut listings) =
        (Found::new(), futures::stream::iter(listings).buffer_unordered(REQUESTS_AT_ONCE));
    while let Some(files) = listings.try_next().await? {
        let with_keys = BTreeSet::from_iter(files.iter().filter_map(|(key, _)| file_of_key(key)));
        for (file, length) in &files {
            let Some(object) = parse(file.as_ref()) else { continue };
            // A listing may run on into another's folders, and end between an object and its key.
            let known = found.entry(object).or_insert(Some(*length));
            known.take_if(|_| with_keys.contains(file.as_ref()));
        }
    }
    Ok(found)
}

fn parse_folders(paths: Vec<Path>) -> Vec<Folder> {
    paths.iter().filter_map(|path| Folder::parse(path.as_ref())).collect()
}

fn folders_of(datasets: &[Dataset]) -> BTreeSet<Folder> {
    datasets.iter().filter(|dataset| !dataset.chunks.is_empty()).map(|dataset| dataset.folder).collect()
}

fn unlisted(party: usize, datasets: &[Dataset], found: &Found) -> Vec<ObjectId> {
    let is_whole = |id: &ObjectId, keyless: Option<u64>| {
        let [is_plain, is_sealed] = [0, PREFIX_BYTES]
            .map(|prefix| id.size.object_lengths().iter().any(|it| Some((prefix + it) as u64) == keyless));
        is_plain || !is_sealed
    };
    let wanted = datasets.iter().flat_map(|dataset| dataset.objects_of_party(party)).map(|(_, id)| id);
    wanted.filter(|id| !found.get(&(id.folder, id.commitment)).is_some_and(|&it| is_whole(id, it))).collect()
}

fn path(id: &ObjectId) -> Path {
    id.to_string().into()
}

/// Runs a check that hashes megabytes away from the threads that serve the network.
async fn check<T: Send + 'static>(
    id: ObjectId,
    work: impl FnOnce(ObjectId) -> Option<T> + Send + 'static,
) -> Result<T, StoreError> {
    let checked = tokio::task::spawn_blocking(move || work(id)).await;
    checked
        .map_err(|source| object_store::Error::JoinError { source })?
        .ok_or_else(|| StoreError::damaged(&id))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::net::UnixListener;
    use std::sync::Arc;

    use super::*;
    use crate::Files;

    const FOLDER: Folder = Folder::Timelines { snapshot: 1, nonce: 0 };

    fn object() -> Object {
        Object::from_planes(0, &[1; 32], &vec![Plane::zeros(800); 3])
    }

    /// Puts a socket in the place of a file, so that opening it fails, even for root.
    fn make_unreadable(root: &std::path::Path, file: &str) {
        UnixListener::bind(root.join("socket")).unwrap();
        fs::rename(root.join("socket"), root.join(file)).unwrap();
    }

    #[tokio::test]
    async fn what_cannot_be_read_is_damaged_unless_the_store_is_out_of_order() {
        let root = tempfile::tempdir().unwrap();
        let location = root.path().to_str().unwrap();
        let (shares, files) = (Shares::open(location).unwrap(), Files::results(location).unwrap());
        let id = shares.put(FOLDER, &object()).await.unwrap();
        files.put("a", vec![1]).await.unwrap();
        make_unreadable(root.path(), &id.to_string());
        make_unreadable(root.path(), "results/a/content");
        assert!(matches!(shares.get(&id).await, Err(StoreError::Damaged(_))));
        assert!(matches!(shares.read(&id, &[0]).await, Err(StoreError::Damaged(_))));
        assert_eq!(files.get("a").await.unwrap(), None);

        fs::remove_dir(root.path().join("probe")).unwrap();
        fs::write(root.path().join("probe"), "nothing can be written below this").unwrap();
        assert!(matches!(shares.get(&id).await, Err(StoreError::Objects(_))));
        assert!(files.get("a").await.is_err());
    }

    #[tokio::test]
    async fn a_half_written_object_counts_and_is_deleted_like_a_whole_one() {
        let root = tempfile::tempdir().unwrap();
        let shares = Shares::open(root.path().to_str().unwrap()).unwrap();
        let id = shares.put(FOLDER, &object()).await.unwrap();
        let halves =
            [id.commitment, Digest([7; 32])].map(|name| root.path().join(format!("{FOLDER}/{name}#1")));
        halves.iter().for_each(|half| fs::write(half, "shares").unwrap());
        let keep = [id.commitment].into();
        assert!(shares.has_more_than(FOLDER, &keep).await.unwrap());
        shares.retain(FOLDER, &keep).await.unwrap();
        assert!(!shares.has_more_than(FOLDER, &keep).await.unwrap());
        assert_eq!(halves.map(|half| half.exists()), [true, false], "a repair may be writing the first");
        shares.get(&id).await.unwrap();
    }

    /// See journal/bugs/X2604.
    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_not_asked_about_one_batch_after_another() {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};

        let (root, latency) = (tempfile::tempdir().unwrap(), std::time::Duration::from_millis(150));
        let mut shares = Shares::open(root.path().to_str().unwrap()).unwrap();
        let slow =
            ThrottleConfig { wait_get_per_call: latency, wait_list_per_call: latency, ..Default::default() };
        let objects = ThrottledStore::new(object_store::memory::InMemory::new(), slow);
        (shares.0.objects, shares.0.local_root) = (Arc::new(objects), None);
        let mut ids = vec![object().id_in(FOLDER)];
        for nonce in 1..200 {
            ids.push(shares.put(Folder::Timelines { snapshot: 1, nonce }, &object()).await.unwrap());
        }
        shares.0.objects.put(&path(&ids[1]), vec![0; object().bytes().len()].into()).await.unwrap();
        let lacking = tokio::time::timeout(20 * latency, shares.without_header(ids.clone())).await.unwrap();
        assert!(lacking.unwrap() == ids[..2]);
    }

    #[tokio::test]
    async fn a_remote_object_that_is_cut_short_is_damaged() {
        let root = tempfile::tempdir().unwrap();
        let mut shares = Shares::open(root.path().to_str().unwrap()).unwrap();
        (shares.0.objects, shares.0.local_root) = (Arc::new(object_store::memory::InMemory::new()), None);
        let (object, id) = (object(), object().id_in(FOLDER));
        let kept = object.bytes().slice(..id.size.plane_range(1).start);
        shares.0.objects.put(&path(&id), kept.into()).await.unwrap();
        assert!(matches!(shares.read(&id, &[0, 2]).await, Err(StoreError::Damaged(_))));
    }
}
