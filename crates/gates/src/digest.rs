//! A collision-resistant digest of a value's canonical encoding, the same for every compiler and machine.

use serde::Serialize;

pub(crate) fn digest(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("plain data always encodes")).into()
}
