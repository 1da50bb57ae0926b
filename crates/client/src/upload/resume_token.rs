//! The randomness of one try at an upload, kept on disk so that an interrupted try can go on.
//!
//! Every seed and salt is derived from four things: 32 random bytes, the hospital's key, the network, and the MAC of
//! the batch's name and rows. The same rows then give the very same shares again, and the parties ask only for those
//! that they lack. If one bit of the rows differs, or a party does, so does every mask, whatever the file holds. The
//! file alone tells nothing, and once it is deleted not even the hospital's key can make the masks again.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use trefoil_store::{BatchName, Digest, encode};
use trefoil_wire::{Profile, random_bytes};

const EXTENSION: &str = "ticket";
/// By then the parties have long dropped what was sent.
const LIFETIME: Duration = Duration::from_secs(48 * 3600);

#[derive(Clone)]
pub(super) struct ResumeToken {
    path: PathBuf,
    /// A MAC of the batch's name, with which the file of each try ends.
    name_mac: [u8; 32],
    secret: [u8; 32],
}

impl ResumeToken {
    /// The ticket that an interrupted try at this content has left, or a new one. If the folder cannot be
    /// used, all that is lost is resuming.
    pub(super) fn claim(folder: &Path, profile: &Profile, name: &BatchName, content: Digest) -> Self {
        _ = remove_stale(folder);
        let path = path_of(folder, content);
        let name_mac = blake3::keyed_hash(&profile.key.secret("trefoil upload name"), &encode(name)).into();
        let kept = fs::read(&path).ok().and_then(|bytes| bytes.first_chunk().copied());
        let random: [u8; 32] = kept.unwrap_or_else(|| {
            let fresh = random_bytes();
            _ = keep(folder, &path, &[fresh, name_mac].concat());
            fresh
        });
        let key = profile.key.secret("trefoil upload masks");
        let secret = blake3::keyed_hash(&key, &encode(&(random, content, &profile.network)));
        Self { path, name_mac, secret: secret.into() }
    }

    /// Random bytes for one `purpose`, which tell nothing of those for any other.
    pub(super) fn derive(&self, purpose: &impl Serialize) -> [u8; 32] {
        blake3::keyed_hash(&self.secret, &encode(purpose)).into()
    }

    /// The try is over, and the next gets fresh randomness.
    pub(super) fn spend(&self) {
        // Another upload of the same rows may have got there first.
        _ = fs::remove_file(&self.path);
    }

    /// The parties have settled the batch's name, so the tries with other rows or under another schema are over too.
    pub(super) fn spend_all_tries(&self) {
        for path in self.path.parent().into_iter().flat_map(tokens_in) {
            if fs::read(&path).is_ok_and(|bytes| bytes.ends_with(&self.name_mac)) {
                _ = fs::remove_file(path);
            }
        }
        self.spend();
    }

    /// Spends the ticket of the try that has gone in. It may have been under another key than this one.
    pub(super) fn spend_for(folder: &Path, content: Digest) {
        _ = fs::remove_file(path_of(folder, content));
    }
}

fn path_of(folder: &Path, content: Digest) -> PathBuf {
    folder.join(format!("{content}.{EXTENSION}"))
}

pub(super) fn make_private_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// Writes a file that only its owner can read.
fn keep(folder: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    make_private_folder(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    Ok(file.persist(path).map(drop)?)
}

fn tokens_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).filter(|path| {
        path.extension().is_some_and(|it| it == EXTENSION)
            && path.file_stem().is_some_and(|stem| blake3::Hash::from_hex(stem.as_encoded_bytes()).is_ok())
    })
}

fn remove_stale(folder: &Path) -> io::Result<()> {
    for path in tokens_in(folder) {
        if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > LIFETIME) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
