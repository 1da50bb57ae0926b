//! What a client remembers between runs: a researcher's views and the texts of past queries, or a hospital's receipts.
//! Never an answer.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Deref;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A folder beside the profile, which only its owner can enter. It is made when first written to.
#[derive(Clone, Debug)]
pub struct Notes(PathBuf);

impl Notes {
    /// For `researcher.toml`, the folder `researcher.notes`.
    pub fn beside(profile: &Path) -> Notes {
        Notes(profile.with_extension("notes"))
    }

    /// Where to write the file with this name.
    pub fn path(&self, name: &str) -> io::Result<PathBuf> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.0)
            .map_err(|error| about(&self.0, error))?;
        Ok(self.0.join(name))
    }

    /// The names of the files that begin with `prefix`.
    pub fn names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let files = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files
                .and_then(Iterator::collect::<io::Result<Vec<_>>>)
                .map_err(|error| about(&self.0, error))?,
        };
        let names = files.iter().filter_map(|file| file.file_name().into_string().ok());
        Ok(names.filter(|name| name.starts_with(prefix)).collect())
    }

    /// The value in a JSON file, or the default if there is no such file.
    pub fn read<T: DeserializeOwned + Default>(&self, name: &str) -> io::Result<T> {
        Ok(self.read_with(name, |bytes| Ok(serde_json::from_slice(bytes)?))?.unwrap_or_default())
    }

    /// What `decode` makes of a file, if there is one.
    pub fn read_with<T>(
        &self,
        name: &str,
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let path = self.0.join(name);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.and_then(|bytes| decode(&bytes)).map(Some).map_err(|error| about(&path, error)),
        }
    }

    /// Changes that value, all at once and durably. Other processes that change it wait their turn.
    pub fn change<T, R>(&self, name: &str, change: impl FnOnce(&mut T) -> R) -> io::Result<R>
    where
        T: DeserializeOwned + Serialize + Default,
    {
        self.try_change(name, |value| Ok(change(value)))
    }

    /// The same, but a `change` that fails leaves the file as it was.
    pub fn try_change<T, R>(&self, name: &str, change: impl FnOnce(&mut T) -> io::Result<R>) -> io::Result<R>
    where
        T: DeserializeOwned + Serialize + Default,
    {
        let locked = self.lock()?;
        let mut value = self.read(name)?;
        let result = change(&mut value)?;
        locked.write(name, &value).map(|()| result)
    }

    /// Waits until no other process or thread is changing these notes.
    pub fn lock(&self) -> io::Result<Locked<'_>> {
        let folder = File::open(self.path("")?)?;
        folder.lock()?;
        Ok(Locked { notes: self, folder })
    }

    /// How long ago a file was written, if it exists.
    pub fn age(&self, name: &str) -> io::Result<Option<Duration>> {
        let path = self.0.join(name);
        match fs::metadata(&path).and_then(|file| file.modified()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            time => Ok(Some(time.map_err(|error| about(&path, error))?.elapsed().unwrap_or_default())),
        }
    }
}

/// The right to change the notes. Its holder must not call [`Notes::change`] or [`Notes::lock`], which would wait for it.
pub struct Locked<'a> {
    notes: &'a Notes,
    folder: File,
}

impl Locked<'_> {
    /// Replaces a JSON file, all at once and durably.
    pub fn write(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.write_bytes(name, &serde_json::to_vec_pretty(value)?)
    }

    /// The same for any file.
    pub fn write_bytes(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (path, draft) = (self.notes.0.join(name), self.notes.0.join("draft"));
        let write = || {
            let mut file = File::create(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            self.folder.sync_all()
        };
        write().map_err(|error| about(&path, error))
    }

    /// Deletes a file. A crash may bring it back.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.notes.0.join(name);
        fs::remove_file(&path).map_err(|error| about(&path, error))
    }
}

impl Deref for Locked<'_> {
    type Target = Notes;

    fn deref(&self) -> &Notes {
        self.notes
    }
}

fn about(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
