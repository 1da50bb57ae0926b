//! Key streams: AES-128 in counter mode, readable at any place.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Block};
use zeroize::Zeroizing;

use crate::simd::{Isa, Line, Vector, dispatch};
use crate::{Element, Plane};

/// Lines encrypted at a time: few enough that their counters are still in the first-level cache.
const BATCH_LINES: usize = 64;

/// A family of 2^64 key streams. Block `i` of stream `s` is AES(key, i || s), both little-endian.
pub struct Prg(Aes128);

impl Prg {
    /// Expands `key`. The round keys are wiped when the value is dropped.
    pub fn new(key: &[u8; 16]) -> Prg {
        Prg(Aes128::new(key.into()))
    }

    /// Overwrites `out` with stream number `stream`, from line `first` on.
    pub fn fill(&self, stream: u64, first: u64, out: &mut [Line]) {
        for (batch, first) in out.chunks_mut(BATCH_LINES).zip((first..).step_by(BATCH_LINES)) {
            dispatch!(Isa::best(), V => write_counters::<V>(stream, first, batch));
            self.0.encrypt_blocks(Block::slice_as_chunks_mut(bytemuck::cast_slice_mut(batch)).0);
        }
    }

    /// The first `len` bits of stream number `stream`.
    pub fn plane(&self, stream: u64, len: usize) -> Plane {
        Plane::from_pages(len, |first, lines| self.fill(stream, first as u64, lines))
    }

    /// The first `len` bits of so many streams of `key`. Each plane [knows](Plane::stream) where it comes from.
    pub fn named_planes(key: &[u8; 16], count: usize, len: usize) -> Vec<Plane> {
        let (prg, key) = (Prg::new(key), Zeroizing::new(*key));
        (0..count as u64)
            .map(|number| prg.plane(number, len).named(Stream { key: key.clone(), number }))
            .collect()
    }

    /// The first `count` lines of stream number `stream`.
    pub fn lines(&self, stream: u64, count: usize) -> Vec<Line> {
        let mut lines = vec![Line::ZERO; count];
        self.fill(stream, 0, &mut lines);
        lines
    }

    /// The same in field elements.
    pub fn elements(&self, stream: u64, count: usize) -> Vec<Element> {
        bytemuck::cast_slice(&self.lines(stream, count.div_ceil(Line::BITS / 64)))[..count].to_vec()
    }
}

/// Names one key stream. It is as secret as the stream's bits.
#[derive(Clone)]
pub struct Stream {
    /// That of its [`Prg`].
    pub key: Zeroizing<[u8; 16]>,
    /// Its number there.
    pub number: u64,
}

#[inline(always)]
fn write_counters<V: Vector>(stream: u64, first: u64, out: &mut [Line]) {
    let blocks = V::load(&Line([0, stream, 1, stream, 2, stream, 3, stream]));
    let counter_lanes = V::load(&Line([!0, 0, !0, 0, !0, 0, !0, 0]));
    for (line, index) in out.iter_mut().zip(first..) {
        *line = (blocks ^ (V::splat(4 * index) & counter_lanes)).line();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_aes_of_its_counters_wherever_it_is_read() {
        let prg = Prg::new(&[7; 16]);
        let mut lines = [Line::ZERO; 150];
        prg.fill(9, 1000, &mut lines);
        for (block, counter) in bytemuck::cast_slice::<Line, u128>(&lines).iter().zip(4000u128..) {
            let mut expected = Block::from((9 << 64 | counter).to_le_bytes());
            Aes128::new(&[7; 16].into()).encrypt_block(&mut expected);
            assert_eq!(block.to_le_bytes(), expected.0);
        }
    }
}
