//! Named files in a party's store: results that wait to be fetched, full pages of the two logs, and schemas.

use std::ops::Range;

use object_store::path::Path;

use crate::StoreError;
use crate::bucket::Bucket;
use crate::reserve::Reserve;

pub(crate) const AUDIT: &str = "audit";
pub(crate) const SCHEMAS: &str = "schemas";
/// Each file has a folder to itself, and this name in it.
const CONTENT: &str = "content";

/// Files that are written durably, each with a checksum, so that a bad disk is not taken for a cheat.
#[derive(Clone)]
pub struct Files {
    bucket: Bucket,
    root: &'static str,
    /// For those without which no query is answered.
    reserve: Option<Reserve>,
}

impl Files {
    /// The stored results of the store at `location`, as given to [`crate::Shares::open`].
    pub fn results(location: &str) -> Result<Self, StoreError> {
        Ok(Self { bucket: Bucket::open(location, true)?, root: "results", reserve: None })
    }

    /// Its archive of the audit log.
    pub fn audit_archive(location: &str) -> Result<Self, StoreError> {
        let bucket = Bucket::open(location, true)?;
        Ok(Self { reserve: Some(Reserve::of(&bucket)), bucket, root: AUDIT })
    }

    /// Its archive of the snapshot log.
    pub fn log_archive(location: &str) -> Result<Self, StoreError> {
        Ok(Self { bucket: Bucket::open(location, true)?, root: "log-pages", reserve: None })
    }

    /// Its records of the schema's versions.
    pub fn schemas(location: &str) -> Result<Self, StoreError> {
        Ok(Self { bucket: Bucket::open(location, true)?, root: SCHEMAS, reserve: None })
    }

    /// Writes a file, or replaces it.
    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        if let Some(reserve) = &self.reserve {
            return reserve.put_checked(&self.path(name), bytes).await;
        }
        self.bucket.put_checked(&self.path(name), bytes).await
    }

    /// What a file holds, or `None` if that is lost or damaged.
    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        self.bucket.get_checked(&self.path(name)).await
    }

    /// The names of the files that are there.
    pub async fn list(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.names_of(&self.bucket.files_named(self.root, CONTENT, None).await?).collect())
    }

    /// Those in a range, if all are equally long. On S3 its time does not depend on how many others there are.
    pub async fn list_between(&self, names: Range<&str>) -> Result<Vec<String>, StoreError> {
        let files = self.bucket.files_named(self.root, CONTENT, Some(names.clone())).await?;
        Ok(self.names_of(&files).filter(|name| names.contains(&name.as_str())).collect())
    }

    /// The names under which [`Files::delete`] may find something, such as a half-written file. Some have nothing.
    pub async fn traces(&self) -> Result<Vec<String>, StoreError> {
        let folders = self.bucket.folders_in(self.root).await?;
        Ok(folders.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    fn names_of(&self, files: &[Path]) -> impl Iterator<Item = String> {
        files.iter().filter_map(|file| match Vec::from_iter(file.as_ref().split('/'))[..] {
            [_, name, CONTENT] => Some(name.to_owned()),
            _ => None,
        })
    }

    /// Deletes a file.
    pub async fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.bucket.delete_folder(&format!("{}/{name}", self.root)).await
    }

    fn path(&self, name: &str) -> Path {
        path(self.root, name)
    }
}

pub(crate) fn path(root: &str, name: &str) -> Path {
    Path::from_iter([root, name, CONTENT])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn damage_is_noticed() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::results(folder.path().to_str().unwrap()).unwrap();
        files.put("a", b"shares".to_vec()).await.unwrap();
        assert_eq!(files.get("a").await.unwrap().unwrap(), b"shares");

        std::fs::write(folder.path().join("results/a/content"), [0; 38]).unwrap();
        assert_eq!(files.get("a").await.unwrap(), None);
        files.delete("a").await.unwrap();
        assert!(files.list().await.unwrap().is_empty());
    }

    /// See journal/bugs/L5546.
    #[tokio::test]
    async fn a_folder_does_not_pass_for_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::results(folder.path().to_str().unwrap()).unwrap();
        for name in ["a", "b"] {
            files.put(name, b"shares".to_vec()).await.unwrap();
        }
        let file = folder.path().join("results/a/content");
        std::fs::rename(&file, file.with_file_name("content#1")).unwrap();
        assert_eq!(files.list().await.unwrap(), ["b"]);
        assert_eq!(files.list_between("a".."c").await.unwrap(), ["b"]);
        assert_eq!(files.traces().await.unwrap().len(), 2);
    }
}
