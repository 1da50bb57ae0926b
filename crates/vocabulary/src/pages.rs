//! A file of which no byte is read unchecked.
//!
//! A vocabulary's name is the hash of gigabytes, and a query reads a few pages. So the pass that checks the name also
//! hashes each page, and these digests are kept beside the file. Damage to either makes a read fail.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use trefoil_schema::VocabularyId;

use crate::library::{draft_in, keep};

/// That of SQLite, which therefore reads one at a time.
const PAGE_BYTES: usize = 4096;
const DIGEST_BYTES: usize = 16;
const PAGES_AT_ONCE: usize = 256;

pub(crate) struct Pages {
    file: File,
    digests: Digests,
}

enum Digests {
    Beside(File),
    /// Of a file that had none. In a folder that cannot be written to, it is read whole each time it is opened.
    Surveyed(Vec<u8>),
}

/// Where the digests of a file are.
pub(crate) fn digests_path(file: &Path) -> PathBuf {
    file.with_added_extension("pages")
}

/// The name of a file and the digests of its pages, both from one reading.
pub(crate) fn survey(path: &Path) -> io::Result<(VocabularyId, Vec<u8>)> {
    let (file, mut hasher) = (File::open(path)?, blake3::Hasher::new());
    let (mut pages, mut digests) = (Vec::new(), Vec::new());
    while (&file).take((PAGES_AT_ONCE * PAGE_BYTES) as u64).read_to_end(&mut pages)? > 0 {
        hasher.update(&pages);
        digests.extend(pages.chunks(PAGE_BYTES).flat_map(digest));
        pages.clear();
    }
    Ok((VocabularyId { hash: hasher.finalize().into(), bytes: hasher.count() }, digests))
}

/// The digests of a file's pages, if it matches its name. They are left beside it where that can be done.
pub(crate) fn record(path: &Path) -> io::Result<Vec<u8>> {
    let ((id, digests), beside) = (survey(path)?, digests_path(path));
    if !path.ends_with(id.to_string()) {
        return Err(io::Error::other("the file does not match its name"));
    }
    let write = || {
        let mut draft = draft_in(path.parent().expect("the path has a name"))?;
        draft.write_all(&digests).and_then(|()| keep(draft, &beside))
    };
    match fs::read(&beside) {
        Ok(recorded) if recorded == digests => (),
        Ok(_) => write()?,
        Err(_) => _ = write(),
    }
    Ok(digests)
}

fn digest(page: &[u8]) -> [u8; DIGEST_BYTES] {
    let hash = blake3::hash(page);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

impl Pages {
    pub fn open(path: &Path) -> io::Result<Pages> {
        let (file, beside) = (File::open(path)?, digests_path(path));
        if !beside.is_file() {
            return Ok(Pages { file, digests: Digests::Surveyed(record(path)?) });
        }
        let digests = File::open(beside)?;
        let count = digests.metadata()?.len() / DIGEST_BYTES as u64;
        if count == 0 || count * PAGE_BYTES as u64 != file.metadata()?.len() {
            return Err(io::Error::other("the file has the wrong length"));
        }
        Ok(Pages { file, digests: Digests::Beside(digests) })
    }

    pub fn bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// The `len` bytes from `offset` on.
    pub fn read(&self, offset: usize, len: usize) -> io::Result<Vec<u8>> {
        let numbers = offset / PAGE_BYTES..(offset + len).div_ceil(PAGE_BYTES);
        let read = |file: &File, width: usize| {
            let mut bytes = vec![0; numbers.len() * width];
            file.read_exact_at(&mut bytes, (numbers.start * width) as u64).map(|()| bytes)
        };
        let pages = read(&self.file, PAGE_BYTES)?;
        let digests = match &self.digests {
            Digests::Beside(file) => read(file, DIGEST_BYTES)?,
            Digests::Surveyed(all) => {
                all.as_chunks::<DIGEST_BYTES>().0.get(numbers).unwrap_or_default().concat()
            }
        };
        if !pages.chunks(PAGE_BYTES).flat_map(digest).eq(digests) {
            return Err(io::Error::other("a page is damaged"));
        }
        Ok(pages[offset % PAGE_BYTES..][..len].to_vec())
    }
}
