//! A folder or an S3 bucket, and the few things that the two do differently.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    OBJECT_STORE_COALESCE_DEFAULT, ObjectStore, ObjectStoreExt, WriteMultipart, coalesce_ranges,
};
use trefoil_wire::stretched;

use crate::StoreError;

/// Long listings that run side by side. With more, a small server has no time for uploads, and each request is sent twice.
pub(crate) const STRETCHES: usize = 4;
const READS_AT_ONCE: usize = 16;
/// S3 takes no more than 5 GB in one request, and the index of a backup has the whole log.
const MAX_REQUEST_BYTES: usize = 1 << 30;
const PART_BYTES: usize = 64 << 20;
/// A store that takes longer over one small file is not in order.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether the file system has failed in one of these ways.
pub(crate) fn has_cause(error: &object_store::Error, kinds: &[std::io::ErrorKind]) -> bool {
    std::iter::successors(Some(error as &dyn std::error::Error), |&error| error.source())
        .filter_map(|cause| cause.downcast_ref::<std::io::Error>())
        .any(|cause| kinds.contains(&cause.kind()))
}

#[derive(Clone)]
pub(crate) struct Bucket {
    pub(crate) objects: Arc<dyn ObjectStore>,
    pub(crate) local_root: Option<PathBuf>,
    /// The S3 server, with no credentials.
    pub(crate) origin: Option<String>,
    pub(crate) s3: Option<Arc<crate::s3::S3Bucket>>,
    /// What lies behind that, if it is SeaweedFS and the operator has said where.
    pub(crate) seaweedfs: Option<Arc<crate::SeaweedFs>>,
}

impl Bucket {
    /// `location` is a folder, or `http(s)://[KEY:SECRET@]HOST/BUCKET`. S3 always writes durably.
    pub(crate) fn open(location: &str, durable: bool) -> Result<Self, StoreError> {
        if let Some(url) = crate::location::store_url(location)? {
            let s3 = Arc::new(crate::s3::open(&url)?);
            return Ok(Self {
                objects: s3.objects.clone(),
                s3: Some(s3),
                seaweedfs: None,
                local_root: None,
                origin: Some(url.origin().ascii_serialization()),
            });
        }
        crate::create_folder(location.as_ref()).map_err(|error| {
            StoreError::Configuration(format!("cannot make the folder {location}: {error}"))
        })?;
        let objects = Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(durable));
        Ok(Self { objects, local_root: Some(location.into()), origin: None, s3: None, seaweedfs: None })
    }

    /// For a folder that was lost under a running node, and has been made again by a write.
    pub(crate) fn make_private(&self) {
        self.local_root.iter().for_each(|root| _ = crate::create_folder(root));
    }

    /// The names of the folders directly inside `folder`. Some may be empty, also on S3.
    pub(crate) async fn folders_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        Ok(self.objects.list_with_delimiter(Some(&folder.into())).await?.common_prefixes)
    }

    /// The same for many whose names begin with a hexadecimal digit. On S3, what one page does not have is listed by those
    /// digits, side by side.
    pub(crate) async fn many_folders_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        let Some(s3) = &self.s3 else { return self.folders_in(folder).await };
        let page = |prefix: String, page_token| async move {
            let options =
                PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
            s3.objects.list_paginated(Some(&prefix), options).await
        };
        let first = page(format!("{folder}/"), None).await?;
        if first.page_token.is_none() {
            return Ok(first.result.common_prefixes);
        }
        let list = |digit: u8| async move {
            let (mut found, mut page_token) = (Vec::new(), None);
            loop {
                let next = page(format!("{folder}/{digit:x}"), page_token).await?;
                found.extend(next.result.common_prefixes);
                page_token = next.page_token;
                if page_token.is_none() {
                    return Ok::<_, StoreError>(found);
                }
            }
        };
        futures::stream::iter(0..16).map(list).buffer_unordered(STRETCHES).try_concat().await
    }

    /// The files with the name `file` in the folders of `root`, even unreadable ones, and perhaps other files. If only the
    /// folders with a range of `names` are wanted, all must be equally long.
    pub(crate) async fn files_named(
        &self,
        root: &str,
        file: &'static str,
        names: Option<Range<&str>>,
    ) -> Result<Vec<Path>, StoreError> {
        let Some(s3) = &self.s3 else {
            let mut folders = self.folders_in(root).await?;
            folders.retain(|it| names.iter().zip(it.filename()).all(|(names, name)| names.contains(&name)));
            let (this, files) = (self.clone(), folders.into_iter().map(move |folder| folder.join(file)));
            let is_absent = |path: PathBuf| {
                path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound)
            };
            let exists = move |file: &Path| !this.local_path(file.as_ref()).is_some_and(is_absent);
            return unless_absent(
                tokio::task::spawn_blocking(|| files.filter(exists).collect()).await.map_err(Into::into),
            );
        };
        let Some(names) = names else { return self.files_in(root).await };
        let (prefix, mut found, mut page_token) = (format!("{root}/"), Vec::<Path>::new(), None);
        let end = format!("{prefix}{}", names.end);
        loop {
            let offset = page_token.is_none().then(|| offset_for(&prefix, names.start));
            let options = PaginatedListOptions { offset, page_token, ..Default::default() };
            let page = s3.objects.list_paginated(Some(&prefix), options).await?;
            found.extend(page.result.objects.into_iter().map(|meta| meta.location));
            page_token = page.page_token;
            if page_token.is_none() || found.last().is_some_and(|last| *last.as_ref() >= *end) {
                return Ok(found);
            }
        }
    }

    pub(crate) async fn files_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        Ok(self.objects.list(Some(&folder.into())).map_ok(|meta| meta.location).try_collect().await?)
    }

    /// The same with their sizes.
    pub(crate) async fn sized_files_in(&self, folder: &str) -> Result<Vec<(Path, u64)>, StoreError> {
        Ok(self
            .objects
            .list(Some(&folder.into()))
            .map_ok(|meta| (meta.location, meta.size))
            .try_collect()
            .await?)
    }

    /// The files in the folders of `root` that have these names, which must be in order, and perhaps other files.
    /// On S3 one page of a listing serves all the folders that it reaches, and the next begins at the next of them.
    pub(crate) async fn files_in_each(
        &self,
        root: &str,
        names: &[String],
    ) -> Result<Vec<(Path, u64)>, StoreError> {
        let (mut files, mut rest) = (Vec::<(Path, u64)>::new(), names);
        let Some(s3) = &self.s3 else {
            for name in names {
                files.extend(self.sized_files_in(&format!("{root}/{name}")).await?);
            }
            return Ok(files);
        };
        let (prefix, mut page_token) = (format!("{root}/"), None);
        while let Some(name) = rest.first() {
            let offset = page_token.is_none().then(|| offset_for(&prefix, name));
            let options = PaginatedListOptions { offset, page_token, ..Default::default() };
            let page = s3.objects.list_paginated(Some(&prefix), options).await?;
            let first_new = files.len();
            files.extend(page.result.objects.into_iter().map(|meta| (meta.location, meta.size)));
            page_token = page.page_token;
            if page_token.is_none() {
                break;
            }
            if let Some(last) = files[first_new..].last().map(|(path, _)| path.as_ref()) {
                // All files of a folder come before its name and the character that follows the slash.
                rest = &rest[rest.partition_point(|name| *last > *format!("{prefix}{name}0"))..];
                page_token.take_if(|_| rest.first().is_some_and(|name| *last < *format!("{prefix}{name}")));
            }
        }
        Ok(files)
    }

    /// Whether `folder` is there. An empty one counts only in a file system.
    pub(crate) async fn has_folder(&self, folder: &str) -> Result<bool, StoreError> {
        match self.local_path(folder) {
            Some(path) => unless_absent(tokio::fs::try_exists(path).await),
            None => Ok(self.objects.list(Some(&folder.into())).try_next().await?.is_some()),
        }
    }

    /// Writes a file for [`Bucket::get_checked`].
    pub(crate) async fn put_checked(&self, path: &Path, mut bytes: Vec<u8>) -> Result<(), StoreError> {
        // It may be a digest of shares, and never leaves the file.
        bytes.extend(blake3::hash(&bytes).as_bytes());
        if bytes.len() > MAX_REQUEST_BYTES {
            return self.put_in_parts(path, bytes.into()).await;
        }
        self.objects.put(path, bytes.into()).await?;
        Ok(())
    }

    /// The file appears whole, or not at all.
    async fn put_in_parts(&self, path: &Path, mut bytes: Bytes) -> Result<(), StoreError> {
        let mut upload =
            WriteMultipart::new_with_chunk_size(self.objects.put_multipart(path).await?, PART_BYTES);
        while !bytes.is_empty() {
            upload.wait_for_capacity(2).await?;
            upload.put(bytes.split_to(PART_BYTES.min(bytes.len())));
        }
        upload.finish().await?;
        Ok(())
    }

    /// What a file holds before its checksum, or `None` if it is lost or damaged.
    pub(crate) async fn get_checked(&self, path: &Path) -> Result<Option<Vec<u8>>, StoreError> {
        let Some(file) = self.get_unless_lost(path).await? else { return Ok(None) };
        let sound = file.split_last_chunk().filter(|(bytes, sum)| blake3::hash(bytes) == **sum);
        Ok(sound.map(|(bytes, _)| bytes.to_vec()))
    }

    /// `None` if the file is not there, or cannot be read though the store is in order.
    pub(crate) async fn get_unless_lost(&self, path: &Path) -> Result<Option<Bytes>, StoreError> {
        let mut file = self.get(path).await;
        if let Err(error) = &file
            && self.shows_damage(error).await
        {
            // Callers give such a file up, so one failure is not enough.
            file = self.get(path).await;
            if let Err(error) = &file
                && self.shows_damage(error).await
            {
                return Ok(None);
            }
        }
        Ok(file?)
    }

    /// [`Bucket::get_checked`] for each file in `folder`.
    pub(crate) async fn get_all_checked(&self, folder: &str) -> Result<Vec<(Path, Vec<u8>)>, StoreError> {
        let read =
            |file: Path| async move { self.get_checked(&file).await.map(|bytes| Some((file, bytes?))) };
        let files = futures::stream::iter(self.files_in(folder).await?).map(read).buffered(READS_AT_ONCE);
        Ok(files.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    pub(crate) async fn get(&self, path: &Path) -> object_store::Result<Option<Bytes>> {
        match self.objects.get(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => found?.bytes().await.map(Some),
        }
    }

    /// Whether a failed read is the file's fault: the store has tried to read it, and can read another.
    pub(crate) async fn shows_damage(&self, error: &object_store::Error) -> bool {
        !crate::s3::is_withheld(error) && self.is_in_order().await
    }

    /// Whether a new file can be written and read back.
    async fn is_in_order(&self) -> bool {
        let path = Path::from(format!("probe/read-{:032x}", rand::random::<u128>()));
        let test = async {
            self.objects.put(&path, "sound".into()).await.ok()?;
            let read = self.get(&path).await;
            _ = self.objects.delete(&path).await;
            read.ok()?
        };
        tokio::time::timeout(stretched(PROBE_TIMEOUT), test).await.is_ok_and(|read| read.is_some())
    }

    /// Reads parts of a file, and fails if it ends before any of them does.
    pub(crate) async fn get_ranges(
        &self,
        path: &Path,
        ranges: &[Range<u64>],
    ) -> object_store::Result<Vec<Bytes>> {
        if self.local_root.is_some() {
            return self.objects.get_ranges(path, ranges).await;
        }
        // S3 cuts a range short at the end of the object, and the library would panic when it splits that up again.
        let fetch = |range: Range<u64>| async move {
            let bytes = self.objects.get_range(path, range.clone()).await?;
            if bytes.len() as u64 != range.end - range.start {
                let source = format!("{path} is cut short").into();
                return Err(object_store::Error::Generic { store: "S3", source });
            }
            Ok(bytes)
        };
        coalesce_ranges(ranges, fetch, OBJECT_STORE_COALESCE_DEFAULT).await
    }

    pub(crate) async fn delete(&self, files: Vec<Path>) -> Result<(), StoreError> {
        let mut results = self.objects.delete_stream(futures::stream::iter(files).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The names of the files in `folder`, with the half-written `NAME#N` that a killed writer leaves in a local one.
    /// The library neither lists nor deletes those.
    pub(crate) async fn all_names_in(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let Some(path) = self.local_path(folder) else {
            return Ok(self
                .files_in(folder)
                .await?
                .iter()
                .filter_map(Path::filename)
                .map(str::to_owned)
                .collect());
        };
        let list = async {
            let mut names = BTreeSet::new();
            // One reading may miss both names of a file that is renamed meanwhile, but none is renamed twice.
            for _ in 0..2 {
                let mut entries = tokio::fs::read_dir(&path).await?;
                while let Some(entry) = entries.next_entry().await? {
                    names.extend(entry.file_name().into_string());
                }
            }
            Ok(Vec::from_iter(names))
        };
        unless_absent(list.await)
    }

    /// Deletes some of what [`Bucket::all_names_in`] has given.
    pub(crate) async fn delete_names(&self, folder: &str, names: Vec<String>) -> Result<(), StoreError> {
        let Some(path) = self.local_path(folder) else {
            return self.delete(names.iter().map(|name| format!("{folder}/{name}").into()).collect()).await;
        };
        for name in names {
            unless_absent(tokio::fs::remove_file(path.join(name)).await)?;
        }
        Ok(())
    }

    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<(), StoreError> {
        match self.local_path(folder) {
            Some(path) => unless_absent(tokio::fs::remove_dir_all(path).await),
            None => self.delete(self.files_in(folder).await?).await,
        }
    }

    /// Makes the deletions in a local folder durable.
    pub(crate) async fn sync_folder(&self, folder: &str) -> Result<(), StoreError> {
        let Some(path) = self.local_path(folder) else { return Ok(()) };
        unless_absent(async { tokio::fs::File::open(path).await?.sync_all().await }.await)
    }

    fn local_path(&self, folder: &str) -> Option<PathBuf> {
        Some(self.local_root.as_ref()?.join(Path::from(folder).as_ref()))
    }
}

/// Where a listing begins that is to have the folder `name`. Given the name itself, SeaweedFS would pass over that folder.
fn offset_for(prefix: &str, name: &str) -> String {
    let mut offset = format!("{prefix}{name}");
    offset.pop();
    offset
}

fn unless_absent<T: Default>(ending: std::io::Result<T>) -> Result<T, StoreError> {
    ending.or_else(|error| match error.kind() {
        std::io::ErrorKind::NotFound => Ok(T::default()),
        _ => Err(object_store::Error::Generic { store: "LocalFileSystem", source: error.into() }.into()),
    })
}
