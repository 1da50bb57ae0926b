//! Encryption at rest. See `docs/at-rest.md`.
//!
//! ```text
//! magic (8 bytes) | nonce (16 bytes) | the content, under AES-256 in counter mode
//! ```
//!
//! Each file has a key of its own, from the party's key and the nonce, so any range of it can be read alone. There is
//! no MAC: every reader already checks what it reads against a commitment, a signature or a hash.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_wire::random_bytes;
use zeroize::Zeroizing;

use crate::StoreError;

const MAGIC: &[u8; 8] = b"trefoilE";
const NONCE_BYTES: usize = 16;
const BLOCK_BYTES: usize = 16;
/// What an encrypted file is longer by.
pub(crate) const HEADER_BYTES: usize = MAGIC.len() + NONCE_BYTES;

/// The key that all of one party's store is encrypted under. As text it is 64 hexadecimal digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StoreKey(Zeroizing<[u8; 32]>);

impl StoreKey {
    /// A fresh one.
    pub fn generate() -> Self {
        Self::from(random_bytes())
    }

    /// Tells keys apart, and tells nothing else of them.
    pub fn fingerprint(&self) -> [u8; 32] {
        blake3::derive_key("trefoil store key's fingerprint", &*self.0)
    }

    /// The key whose bits differ from these where `mask` is set.
    pub fn masked(&self, mask: &[u8; 32]) -> Self {
        Self::from(std::array::from_fn(|place| self.0[place] ^ mask[place]))
    }

    /// The content of a whole file. One from before the store was encrypted is returned as it is.
    pub fn decrypt(&self, file: Bytes) -> Bytes {
        let cipher = FileCipher::of(Some(self), &file);
        cipher.decrypt(0, file.slice(cipher.header_bytes()..))
    }

    /// What [`StoreKey::decrypt`] takes.
    pub fn encrypt_whole(&self, content: &[u8]) -> Vec<u8> {
        self.encrypt(vec![Bytes::copy_from_slice(content)]).concat()
    }

    /// Encrypts a secret of a node's settings, and gives it as text.
    pub fn seal(&self, secret: &str) -> String {
        let checked =
            Zeroizing::new([blake3::hash(secret.as_bytes()).as_bytes(), secret.as_bytes()].concat());
        STANDARD.encode(self.encrypt_whole(&checked))
    }

    /// The secret, unless it was sealed under another key or is damaged.
    pub fn unseal(&self, sealed: &str) -> Option<String> {
        let checked = Zeroizing::new(Vec::from(self.decrypt(STANDARD.decode(sealed).ok()?.into())));
        let (hash, secret) = checked.split_first_chunk::<32>()?;
        if blake3::hash(secret) != *hash {
            return None;
        }
        String::from_utf8(secret.to_vec()).ok()
    }

    /// The parts of a file, its header first.
    pub(crate) fn encrypt(&self, parts: Vec<Bytes>) -> Vec<Bytes> {
        let header = Bytes::from([&MAGIC[..], &random_bytes::<NONCE_BYTES>()].concat());
        let (cipher, mut offset) = (FileCipher::of(Some(self), &header), 0);
        let encrypted = parts.into_iter().map(|part| {
            offset += part.len() as u64;
            cipher.decrypt(offset - part.len() as u64, part)
        });
        [header].into_iter().chain(encrypted).collect()
    }
}

impl From<[u8; 32]> for StoreKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }
}

impl FromStr for StoreKey {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let bad = |_| StoreError::Configuration("a store's key is 64 hexadecimal digits".into());
        blake3::Hash::from_hex(text.trim()).map(|bytes| Self::from(*bytes.as_bytes())).map_err(bad)
    }
}

impl TryFrom<String> for StoreKey {
    type Error = StoreError;

    fn try_from(text: String) -> Result<Self, StoreError> {
        Zeroizing::new(text).parse()
    }
}

impl From<StoreKey> for String {
    fn from(key: StoreKey) -> String {
        blake3::Hash::from(*key.0).to_hex().to_string()
    }
}

impl fmt::Debug for StoreKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StoreKey(..)")
    }
}

/// How one file is encrypted, if it is.
pub(crate) struct FileCipher(Option<EncryptingKey>);

impl FileCipher {
    /// For the file that begins with `start`.
    pub(crate) fn of(key: Option<&StoreKey>, start: &[u8]) -> Self {
        let nonce = start.strip_prefix(MAGIC).and_then(|rest| rest.get(..NONCE_BYTES));
        Self(key.zip(nonce).map(|(key, nonce)| {
            let own = Zeroizing::new(*blake3::keyed_hash(&key.0, nonce).as_bytes());
            let own = UnboundCipherKey::new(&AES_256, &*own).and_then(EncryptingKey::ctr);
            own.expect("the key has the cipher's length")
        }))
    }

    /// Where the content begins.
    pub(crate) fn header_bytes(&self) -> usize {
        if self.0.is_some() { HEADER_BYTES } else { 0 }
    }

    /// The content from `offset` on. In counter mode, this also encrypts.
    pub(crate) fn decrypt(&self, offset: u64, bytes: Bytes) -> Bytes {
        let Some(key) = &self.0 else { return bytes };
        let apply = |block: u64, bytes: &mut [u8]| {
            let counter = EncryptionContext::Iv128(u128::from(block).to_be_bytes().into());
            key.less_safe_encrypt(bytes, counter).expect("counter mode takes any length");
        };
        let (mut bytes, skipped) = (Vec::from(bytes), offset as usize % BLOCK_BYTES);
        let in_first_block = bytes.len().min(BLOCK_BYTES - skipped);
        let (first, rest) = bytes.split_at_mut(in_first_block);
        let mut stream = [0; BLOCK_BYTES];
        apply(offset / BLOCK_BYTES as u64, &mut stream);
        first.iter_mut().zip(&stream[skipped..]).for_each(|(byte, mask)| *byte ^= mask);
        apply(offset / BLOCK_BYTES as u64 + 1, rest);
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_is_read_alone_and_no_two_files_are_alike() {
        let (key, content) = (StoreKey::generate(), Bytes::from_iter(0..70));
        let encrypt = || key.encrypt(vec![content.slice(..5), Bytes::new(), content.slice(5..)]).concat();
        let (file, other) = (Bytes::from(encrypt()), encrypt());
        assert!(file[HEADER_BYTES..] != other[HEADER_BYTES..] && file[HEADER_BYTES..] != content);
        let cipher = FileCipher::of(Some(&key), &file);
        for (start, end) in (0..70).flat_map(|start| (start..=70).map(move |end| (start, end))) {
            let range = file.slice(HEADER_BYTES + start..HEADER_BYTES + end);
            assert_eq!(cipher.decrypt(start as u64, range), content[start..end]);
        }
        assert_eq!(key.decrypt(content.clone()), content);
        assert_ne!(StoreKey::generate().decrypt(file), content);
    }

    #[test]
    fn what_is_on_disk_keeps_its_meaning() {
        let file = [&MAGIC[..], &[2; NONCE_BYTES], &[0; 32]].concat();
        let stream = StoreKey::from([1; 32]).decrypt(file.into());
        assert_eq!(
            blake3::Hash::from_slice(&stream).unwrap().to_hex().as_str(),
            "33a5816c8d1ebf17e31fbe74e150536702657149c5c0a7e1292679a8c1bd4ece"
        );
    }
}
