//! A folder of vocabulary files, each under its name. It is a cache: whatever is missing or damaged can be fetched
//! from anybody, since the name says what is right.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tempfile::NamedTempFile;
use trefoil_schema::VocabularyId;

use crate::pages::{record, survey};

/// How much of a file is sent in one message.
const PIECE_BYTES: u64 = 1 << 20;

/// The vocabularies that one machine has.
#[derive(Debug)]
pub struct Library {
    folder: PathBuf,
    /// Those that have been found to match their names.
    checked: Mutex<BTreeSet<VocabularyId>>,
}

/// A file that is arriving piece by piece. Dropping it deletes it.
pub struct Download {
    id: VocabularyId,
    file: NamedTempFile,
    hasher: blake3::Hasher,
}

/// The name of a file. It reads all of it.
pub fn id_of(path: &Path) -> io::Result<VocabularyId> {
    Ok(survey(path)?.0)
}

impl Library {
    /// The folder is made when the first file is added.
    pub fn new(folder: PathBuf) -> Library {
        Library { folder, checked: Mutex::default() }
    }

    /// The library of whoever runs this program: `$TREFOIL_VOCABULARIES`, or else a folder in the user's cache.
    pub fn of_user() -> Library {
        let variable = |name| std::env::var_os(name).map(PathBuf::from);
        let own = || std::env::home_dir().unwrap_or_default().join(".cache");
        let usual = variable("XDG_CACHE_HOME").unwrap_or_else(own).join("trefoil/vocabularies");
        Library::new(variable("TREFOIL_VOCABULARIES").unwrap_or(usual))
    }

    /// Where the file is, if its last [`Library::check`] has passed. This does not wait for the disk.
    pub fn checked(&self, id: VocabularyId) -> Option<PathBuf> {
        self.checked.lock().contains(&id).then(|| self.path(id))
    }

    /// Checks the file against its name, even if that has been done before, and says where it is.
    pub fn check(&self, id: VocabularyId) -> io::Result<PathBuf> {
        let outcome = record(&self.path(id)).map(drop);
        match outcome {
            Ok(()) => self.checked.lock().insert(id),
            Err(_) => self.checked.lock().remove(&id),
        };
        outcome.map(|()| self.path(id))
    }

    /// Takes in a copy of the file at `path`, and returns its name.
    pub fn add(&self, path: &Path) -> io::Result<VocabularyId> {
        let mut copy = self.draft()?;
        io::copy(&mut File::open(path)?, copy.as_file_mut())?;
        let id = id_of(copy.path())?;
        keep(copy, &self.path(id))?;
        self.check(id).map(|_| id)
    }

    /// The bytes from `offset` on, as many as one message takes. Whoever asks checks them.
    pub fn piece(&self, id: VocabularyId, offset: u64) -> io::Result<Vec<u8>> {
        let mut piece = vec![0; id.bytes.saturating_sub(offset).min(PIECE_BYTES) as usize];
        File::open(self.path(id))?.read_exact_at(&mut piece, offset)?;
        Ok(piece)
    }

    /// Begins a file that [`Library::complete`] will take in.
    pub fn begin(&self, id: VocabularyId) -> io::Result<Download> {
        Ok(Download { id, file: self.draft()?, hasher: blake3::Hasher::new() })
    }

    /// Takes in a file that has arrived, if it matches its name.
    pub fn complete(&self, Download { id, file, hasher }: Download) -> io::Result<()> {
        if hasher.finalize() != id.hash {
            return Err(io::Error::other("what it sent does not match the vocabulary's name"));
        }
        keep(file, &self.path(id))
    }

    /// Where the file belongs. If it is missing or damaged, reading it fails.
    pub fn path(&self, id: VocabularyId) -> PathBuf {
        self.folder.join(id.to_string())
    }

    fn draft(&self) -> io::Result<NamedTempFile> {
        fs::create_dir_all(&self.folder).and_then(|()| draft_in(&self.folder)).map_err(|error| {
            let advice = "its owner must run `trefoil vocabulary install` again";
            io::Error::new(
                error.kind(),
                format!("cannot write to {}: {error}; {advice}", self.folder.display()),
            )
        })
    }
}

/// The rows are public, and a node may run as another user than the one who installs them.
pub(crate) fn draft_in(folder: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o644)).tempfile_in(folder)
}

pub(crate) fn keep(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    Ok(file.persist(path).map(drop)?)
}

impl Download {
    /// Where the next piece begins, unless the file is whole.
    pub fn next_offset(&self) -> Option<u64> {
        let offset = self.hasher.count();
        (offset < self.id.bytes).then_some(offset)
    }

    /// Adds the next piece. A short one is refused, so that a sender cannot keep a download going for ever.
    pub fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        if piece.len() as u64 != (self.id.bytes - self.hasher.count()).min(PIECE_BYTES) {
            return Err(io::Error::other("it sent a piece of the wrong length"));
        }
        self.hasher.update(piece);
        self.file.write_all(piece)
    }
}
