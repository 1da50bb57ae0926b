//! A collision-resistant digest of anything that is `Hash`.

use std::hash::{Hash, Hasher};

/// Keeps all that is written: `Hash` promises a prefix-free stream.
struct Transcript(Vec<u8>);

impl Hasher for Transcript {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("the transcript goes to BLAKE3")
    }
}

/// Equal on all 64-bit little-endian machines. Elsewhere parties would disagree, and refuse to run.
pub(crate) fn digest(value: &impl Hash) -> [u8; 32] {
    let mut transcript = Transcript(Vec::new());
    value.hash(&mut transcript);
    blake3::hash(&transcript.0).into()
}
