//! Keeps blocks of secret bytes for later: in memory while there is room, and then in a file.
//!
//! The file has no name, so it goes when the process does, however that ends. Its blocks are encrypted under a
//! key that is only ever in memory, so nothing can be read from the freed disk either.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use trefoil_bits::{Plane, Prg};
use trefoil_wire::random_bytes;

pub(crate) struct Spool {
    folder: PathBuf,
    room_bytes: usize,
    /// Made when it is first needed.
    file: Option<File>,
    file_bytes: u64,
    cipher: Prg,
}

/// One block, as its spool can find it again.
pub(crate) enum Slot {
    Held(Bytes),
    Written { offset: u64, len: usize, hash: blake3::Hash },
}

impl Slot {
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Held(bytes) => bytes.len(),
            Self::Written { len, .. } => *len,
        }
    }
}

impl Spool {
    pub(crate) fn new(folder: &Path, room_bytes: usize) -> Self {
        Self {
            folder: folder.into(),
            room_bytes,
            file: None,
            file_bytes: 0,
            cipher: Prg::new(&random_bytes()),
        }
    }

    pub(crate) fn put(&mut self, block: Bytes) -> io::Result<Slot> {
        if let Some(left) = self.room_bytes.checked_sub(block.len()) {
            self.room_bytes = left;
            return Ok(Slot::Held(block));
        }
        self.write(block.into()).map_err(|error| self.blame(error))
    }

    pub(crate) fn get(&self, slot: &Slot) -> io::Result<Bytes> {
        match *slot {
            Slot::Held(ref bytes) => Ok(bytes.clone()),
            Slot::Written { offset, len, hash } => {
                self.read(offset, len, hash).map_err(|error| self.blame(error))
            }
        }
    }

    fn write(&mut self, mut block: Vec<u8>) -> io::Result<Slot> {
        let offset = self.file_bytes;
        self.file_bytes += block.len() as u64;
        self.apply_cipher(offset, &mut block);
        let file = match &self.file {
            Some(file) => file,
            None => {
                super::resume_token::make_private_folder(&self.folder)?;
                self.file.insert(tempfile::tempfile_in(&self.folder)?)
            }
        };
        file.write_all_at(&block, offset)?;
        Ok(Slot::Written { offset, len: block.len(), hash: blake3::hash(&block) })
    }

    fn read(&self, offset: u64, len: usize, hash: blake3::Hash) -> io::Result<Bytes> {
        let mut block = vec![0; len];
        self.file.as_ref().expect("a written block has a file").read_exact_at(&mut block, offset)?;
        // A flipped bit would otherwise become a wrong row, with a receipt.
        if blake3::hash(&block) != hash {
            return Err(io::Error::other("the disk has changed what was written to it"));
        }
        self.apply_cipher(offset, &mut block);
        Ok(block.into())
    }

    /// AES in counter mode. No offset is written twice, so none of the streams is used twice.
    fn apply_cipher(&self, offset: u64, block: &mut [u8]) {
        let stream: Plane = self.cipher.plane(offset, 8 * block.len());
        block.iter_mut().zip(stream.as_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    }

    fn blame(&self, error: io::Error) -> io::Error {
        io::Error::other(format!("the work folder {} cannot be used: {error}", self.folder.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_goes_to_disk_has_no_name_cannot_be_read_and_is_checked() {
        let folder = tempfile::tempdir().unwrap();
        let (mut spool, block) = (Spool::new(folder.path(), 1500), Bytes::from(vec![0; 1000]));
        let slots = [(); 3].map(|()| spool.put(block.clone()).unwrap());
        assert!(slots.iter().all(|slot| spool.get(slot).unwrap() == block));
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);

        let (file, mut raw) = (spool.file.as_ref().unwrap(), [0; 2000]);
        file.read_exact_at(&mut raw, 0).unwrap();
        assert!(raw.iter().filter(|&&byte| byte == 0).count() < 100 && raw[..1000] != raw[1000..]);
        file.write_all_at(&[!raw[7]], 7).unwrap();
        assert!(spool.get(&slots[1]).is_err() && spool.get(&slots[2]).is_ok());
    }
}
