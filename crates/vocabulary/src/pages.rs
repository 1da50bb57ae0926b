//! A file of which no byte is read unchecked.
//!
//! A vocabulary's name is the hash of gigabytes, and a query reads a few pages. So the pass that checks the name also
//! hashes each page, and these digests are kept beside the file. Damage to either makes a read fail.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use trefoil_schema::VocabularyId;

/// That of SQLite, which therefore reads one at a time.
const PAGE_BYTES: usize = 4096;
const DIGEST_BYTES: usize = 16;
const PAGES_AT_ONCE: usize = 256;

pub(crate) struct Pages {
    file: File,
    digests: File,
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

fn digest(page: &[u8]) -> [u8; DIGEST_BYTES] {
    let hash = blake3::hash(page);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

impl Pages {
    pub fn open(path: &Path) -> io::Result<Pages> {
        let pages = Pages { file: File::open(path)?, digests: File::open(digests_path(path))? };
        let count = pages.digests.metadata()?.len() / DIGEST_BYTES as u64;
        if count == 0 || count * PAGE_BYTES as u64 != pages.bytes()? {
            return Err(io::Error::other("the file has the wrong length"));
        }
        Ok(pages)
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
        if !pages.chunks(PAGE_BYTES).flat_map(digest).eq(read(&self.digests, DIGEST_BYTES)?) {
            return Err(io::Error::other("a page is damaged"));
        }
        Ok(pages[offset % PAGE_BYTES..][..len].to_vec())
    }
}
