//! Files on S3 that are worthless without a second one.
//!
//! ```text
//! NAME                 magic | N | the key, masked | the contents, encrypted
//! NAME.key-N           another magic | N | the mask
//! NAME.key-N.spare     magic | N | the key, masked
//! ```
//!
//! A server may carry a request out at any time after it was sent. The mask is stored before anything depends on it, and no
//! second copy of it is ever on its way. So once it is deleted, no late write brings the contents back.
//!
//! A share object may be deleted and written again, and then be replaced by the first write, whose mask is gone. So its key
//! is always the same, and the spare of the later write still gives that.
//!
//! The contents have their own commitments or checksums, which also show a damaged key.

use bytes::{Buf, Bytes, BytesMut};
use futures::future::OptionFuture;
use futures::{FutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload};
use serde::{Deserialize, Serialize};
use trefoil_bits::{Line, Prg};

use crate::StoreError;
use crate::bucket::Bucket;

/// The stored format from which share objects may be sealed.
pub(crate) const SEALED_FORMAT: u32 = 5;
const MAGIC: &[u8; 8] = b"trefoilK";
const KEY_MAGIC: &[u8; 8] = b"trefoilk";
const SPARE: &str = ".spare";
/// A magic, a number, and a mask or a masked key.
pub(crate) const PREFIX_BYTES: usize = MAGIC.len() + 2 * size_of::<u128>();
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

    /// That of the share object with this `header`, whose salt keeps it secret.
    pub(crate) fn of_object(header: &[u8]) -> Self {
        Self(
            *blake3::derive_key("trefoil key of a sealed object", header)
                .first_chunk()
                .expect("a hash is longer"),
        )
    }

    fn masked(&self, mask: &[u8; 16]) -> Self {
        Self(std::array::from_fn(|at| self.0[at] ^ mask[at]))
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

/// A mask that is in the store, and on which nothing depends yet.
pub(crate) struct Claim {
    number: u128,
    mask: Key,
}

impl Claim {
    /// Where it lies, if it is for the `file`.
    pub(crate) fn path(&self, file: &Path) -> Path {
        key_path(file, self.number)
    }

    fn prefix(&self, key: &Key) -> Bytes {
        [&MAGIC[..], &self.number.to_le_bytes(), &key.masked(&self.mask.0).0].concat().into()
    }

    fn seal(&self, key: &Key, parts: Vec<Bytes>) -> PutPayload {
        std::iter::once(self.prefix(key)).chain(key.apply_to_all(parts)).collect()
    }
}

fn key_path(file: &Path, number: u128) -> Path {
    format!("{file}.key-{number:032x}").into()
}

/// The file that a `key` is for, if it is one.
pub(crate) fn file_of_key(key: &Path) -> Option<&str> {
    Some(key.as_ref().rsplit_once(".key-").filter(|(_, number)| !number.ends_with(SPARE))?.0)
}

/// Where the key of a `file` that has this `start` lies, if it is sealed.
pub(crate) fn key_of(file: &Path, start: &[u8]) -> Option<Path> {
    Some(key_path(file, u128::from_le_bytes(*start.strip_prefix(MAGIC)?.first_chunk()?)))
}

impl Bucket {
    pub(crate) async fn put_mask(&self, file: &Path) -> Result<Claim, StoreError> {
        let fresh = || {
            let claim = Claim { number: rand::random(), mask: Key::random() };
            let bytes = [&KEY_MAGIC[..], &claim.number.to_le_bytes(), &claim.mask.0].concat();
            (claim, bytes.into())
        };
        crate::s3::put_once(&*self.objects, fresh, |claim| claim.path(file)).await
    }

    /// A file that may be written again after a deletion must bring its `lasting_key`.
    pub(crate) async fn put_sealed(
        &self,
        file: &Path,
        parts: Vec<Bytes>,
        claim: Claim,
        lasting_key: Option<Key>,
    ) -> object_store::Result<()> {
        let (spare, spare_path) = (
            lasting_key.as_ref().map(|key| claim.prefix(key)),
            format!("{}{SPARE}", claim.path(file)).into(),
        );
        let put_spare = OptionFuture::from(spare.map(|spare| self.objects.put(&spare_path, spare.into())));
        let seal = move || claim.seal(&lasting_key.unwrap_or_else(Key::random), parts);
        let put = async { self.objects.put(file, tokio::task::spawn_blocking(seal).await?).await };
        futures::try_join!(put, put_spare.map(Option::transpose)).map(drop)
    }

    /// The contents in the `start` of a file, and its key if it is sealed. Without that key it has no contents.
    pub(crate) async fn unseal(
        &self,
        file: &Path,
        mut start: Bytes,
    ) -> object_store::Result<(Bytes, Option<Key>)> {
        if !start.starts_with(MAGIC) {
            return Ok((start, None));
        }
        let key = match self.unmask(file, &start).await? {
            None => self.spare_key(file).await?,
            found => found,
        };
        let Some(key) = key.filter(|_| start.len() >= PREFIX_BYTES) else { return Ok((Bytes::new(), None)) };
        start.advance(PREFIX_BYTES);
        Ok(tokio::task::spawn_blocking(move || (key.apply(0, start), Some(key))).await?)
    }

    /// The key in the `prefix` of a file or of a spare, if its mask is there.
    async fn unmask(&self, file: &Path, prefix: &[u8]) -> object_store::Result<Option<Key>> {
        let Some(path) = key_of(file, prefix) else { return Ok(None) };
        let last_field = |bytes: &[u8]| bytes.get(..PREFIX_BYTES)?.last_chunk().copied();
        let mask = self.get(&path).await?.and_then(|file| last_field(&file));
        Ok(last_field(prefix).zip(mask).map(|(masked, mask)| Key(masked).masked(&mask)))
    }

    async fn spare_key(&self, file: &Path) -> object_store::Result<Option<Key>> {
        let (start, mut files) = (format!("{file}.key-"), self.objects.list(file.parent().as_ref()));
        while let Some(ObjectMeta { location, .. }) = files.try_next().await? {
            if location.as_ref().starts_with(&start)
                && location.as_ref().ends_with(SPARE)
                && let Some(spare) = self.get(&location).await?
                && let Some(key) = self.unmask(file, &spare).await?
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_stretch_is_decrypted_by_itself_and_what_is_on_disk_keeps_its_meaning() {
        let (key, plain) = (Key([7; 16]), Bytes::from_iter((0..100_000).map(|at| (at % 251) as u8)));
        let sealed =
            Claim { number: 1, mask: Key([9; 16]) }.seal(&key, vec![plain.slice(..33), plain.slice(33..)]);
        let sealed = Bytes::from(sealed);
        assert_eq!(key_of(&"a/b".into(), &sealed).unwrap().as_ref(), format!("a/b.key-{:032}", 1));
        assert_eq!(sealed[24..PREFIX_BYTES], [7 ^ 9; 16]);
        assert_eq!(
            &blake3::hash(&[&sealed[..24], &sealed[PREFIX_BYTES..]].concat()).to_hex()[..12],
            "00cc27eb5f2e"
        );
        for (start, end) in [(0, 100_000), (0, 0), (1, 2), (63, 129), (16_383, 50_001), (99_999, 100_000)] {
            let stretch = sealed.slice(PREFIX_BYTES + start..PREFIX_BYTES + end);
            assert!(key.apply(start as u64, stretch) == plain[start..end]);
        }
    }
}
