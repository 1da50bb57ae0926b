//! Files on S3 that are worthless without a second one, which has their key.
//!
//! ```text
//! NAME           magic | the key's number | the contents, encrypted
//! NAME.key-N     another magic | the key's number | the key
//! ```
//!
//! A server may carry a request out at any time after it was sent. The key is stored before anything is encrypted under it,
//! and no second copy of it is ever on its way. So once the key is deleted, no late write brings the contents back.
//! The contents have their own commitments or checksums, which also show a damaged key.

use bytes::{Bytes, BytesMut};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use trefoil_bits::{Line, Prg};

use crate::StoreError;
use crate::bucket::Bucket;

/// The stored format from which share objects may be sealed.
pub(crate) const SEALED_FORMAT: u32 = 5;
const MAGIC: &[u8; 8] = b"trefoilK";
const KEY_MAGIC: &[u8; 8] = b"trefoilk";
/// The magic and the key's number.
pub(crate) const PREFIX_BYTES: usize = MAGIC.len() + size_of::<u128>();
const LINE_BYTES: usize = size_of::<Line>();
/// So much of the key stream is drawn at a time.
const PIECE_LINES: usize = 256;

/// A key of AES-128 in counter mode, for the contents of one file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, zeroize::ZeroizeOnDrop)]
pub struct Key([u8; 16]);

impl Key {
    /// A new one.
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Encrypts or decrypts the `bytes` that begin at this `offset` of the contents.
    pub fn apply(&self, offset: u64, bytes: Bytes) -> Bytes {
        let (prg, mut bytes) = (Prg::new(&self.0), BytesMut::from(bytes));
        let (line, skipped) = (offset / LINE_BYTES as u64, offset as usize % LINE_BYTES);
        let mut stream = vec![Line::ZERO; PIECE_LINES.min(bytes.len().div_ceil(LINE_BYTES)) + 1];
        for (piece, line) in bytes.chunks_mut(PIECE_LINES * LINE_BYTES).zip((line..).step_by(PIECE_LINES)) {
            prg.fill(0, line, &mut stream);
            let masks = &bytemuck::cast_slice::<_, u8>(&stream)[skipped..];
            piece.iter_mut().zip(masks).for_each(|(byte, mask)| *byte ^= mask);
        }
        bytes.freeze()
    }

    /// The same for all of the contents, from their parts in order.
    pub fn apply_to_all(&self, parts: Vec<Bytes>) -> Vec<Bytes> {
        let apply = |end: &mut u64, part: Bytes| {
            Some(self.apply(std::mem::replace(end, *end + part.len() as u64), part))
        };
        parts.into_iter().scan(0, apply).collect()
    }
}

/// A key that is in the store, and under which nothing has been sealed.
pub(crate) struct Claim {
    number: u128,
    key: Key,
}

impl Claim {
    /// Where it lies, if it is for the `file`.
    pub(crate) fn path(&self, file: &Path) -> Path {
        key_path(file, self.number)
    }

    pub(crate) fn seal(self, parts: Vec<Bytes>) -> PutPayload {
        let prefix = Bytes::from([&MAGIC[..], &self.number.to_le_bytes()].concat());
        std::iter::once(prefix).chain(self.key.apply_to_all(parts)).collect()
    }
}

fn key_path(file: &Path, number: u128) -> Path {
    format!("{file}.key-{number:032x}").into()
}

/// Where the key of a `file` that has this `start` lies, if it is sealed.
pub(crate) fn key_of(file: &Path, start: &[u8]) -> Option<Path> {
    Some(key_path(file, u128::from_le_bytes(*start.strip_prefix(MAGIC)?.first_chunk()?)))
}

impl Bucket {
    pub(crate) async fn put_key(&self, file: &Path) -> Result<Claim, StoreError> {
        let fresh = || {
            let claim = Claim { number: rand::random(), key: Key::random() };
            let bytes = [&KEY_MAGIC[..], &claim.number.to_le_bytes(), &claim.key.0].concat();
            (claim, bytes.into())
        };
        crate::s3::put_once(&*self.objects, fresh, |claim| claim.path(file)).await
    }

    /// The contents in the `start` of a file, and its key if it is sealed. Without that key it has no contents.
    pub(crate) async fn unseal(
        &self,
        file: &Path,
        start: Bytes,
    ) -> object_store::Result<(Bytes, Option<Key>)> {
        let Some(path) = key_of(file, &start) else { return Ok((start, None)) };
        let key = match self.objects.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => Bytes::new(),
            found => found?.bytes().await?,
        };
        let Some(key) = key.get(PREFIX_BYTES..).and_then(|it| it.try_into().ok()).map(Key) else {
            return Ok((Bytes::new(), None));
        };
        let decrypt = move || {
            let mut start = start;
            bytes::Buf::advance(&mut start, PREFIX_BYTES);
            (key.apply(0, start), Some(key))
        };
        Ok(tokio::task::spawn_blocking(decrypt).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_stretch_is_decrypted_by_itself_and_what_is_on_disk_keeps_its_meaning() {
        let (key, plain) = (Key([7; 16]), Bytes::from_iter((0..100_000).map(|at| (at % 251) as u8)));
        let sealed = Claim { number: 1, key: key.clone() }.seal(vec![plain.slice(..33), plain.slice(33..)]);
        let sealed = Bytes::from(sealed);
        assert_eq!(key_of(&"a/b".into(), &sealed).unwrap().as_ref(), format!("a/b.key-{:032}", 1));
        assert_eq!(&blake3::hash(&sealed).to_hex()[..12], "00cc27eb5f2e");
        for (start, end) in [(0, 100_000), (0, 0), (1, 2), (63, 129), (16_383, 50_001), (99_999, 100_000)] {
            let stretch = sealed.slice(PREFIX_BYTES + start..PREFIX_BYTES + end);
            assert!(key.apply(start as u64, stretch) == plain[start..end]);
        }
    }
}
