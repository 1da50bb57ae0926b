//! Moves that take a plane apart into equal blocks: the steps of scan trees and sorting networks.

use super::{New, Plane, all};
use crate::{Line, lines};

impl Plane {
    /// Cuts the plane into an even number of blocks, and keeps the even or the odd ones.
    pub fn unzip(&self, block: usize, odd: bool) -> Plane {
        assert!(self.len.is_multiple_of(2 * block));
        let len = self.len / 2;
        if lines::is_fast_block(block) {
            return lines::unzip(New(len), self.lines(), block, odd);
        }
        let source = |i: usize, block: usize| (2 * (i / block) + usize::from(odd)) * block + i % block;
        if block.is_multiple_of(64) {
            return Plane::from_word_fn(len, |w| self.words()[source(w, block / 64)]);
        }
        Plane::from_fn(len, |i| self.get(source(i, block)))
    }

    /// Takes blocks from `even` and `odd` in turn: the inverse of [`Plane::unzip`].
    pub fn zip(even: &Plane, odd: &Plane, block: usize) -> Plane {
        assert!(even.len == odd.len && even.len.is_multiple_of(block));
        let len = 2 * even.len;
        if lines::is_fast_block(block) {
            return lines::zip(New(len), even.lines(), odd.lines(), block);
        }
        let side = |i: usize, block: usize| [even, odd][i / block % 2];
        let source = |i: usize, block: usize| i / (2 * block) * block + i % block;
        if block.is_multiple_of(64) {
            return Plane::from_word_fn(len, |w| side(w, block / 64).words()[source(w, block / 64)]);
        }
        Plane::from_fn(len, |i| side(i, block).get(source(i, block)))
    }

    /// Each bit `times` times over: `abc` becomes `aabbcc`.
    pub fn spread(&self, times: usize) -> Plane {
        let len = self.len * times;
        if times == 1 {
            self.clone()
        } else if self.len == 1 || len == 0 {
            Plane::filled(len, len > 0 && self.get(0))
        } else if times.is_multiple_of(Line::BITS) {
            lines::spread(New(len), self, times / Line::BITS, 0)
        } else if times.is_multiple_of(64) {
            let mut words = (0..self.len).flat_map(|i| std::iter::repeat_n(all(self.get(i)), times / 64));
            Plane::from_word_fn(len, |_| words.next().unwrap_or(0))
        } else if times.is_multiple_of(2) {
            let half = self.spread(times / 2);
            Plane::zip(&half, &half, 1)
        } else {
            Plane::from_fn(len, |i| self.get(i / times))
        }
    }

    /// The XOR of each block of bits.
    pub fn parity(&self, block: usize) -> Plane {
        assert!(self.len.is_multiple_of(block));
        let parity = |words: &[u64]| words.iter().fold(0, |sum, word| sum ^ word).count_ones() % 2 == 1;
        if block == 1 {
            self.clone()
        } else if block == self.len {
            Plane::filled(1, parity(self.words()))
        } else if block.is_multiple_of(64) {
            lines::word_parities(New(self.len / 64), self.lines()).parity(block / 64)
        } else if block.is_multiple_of(2) {
            lines::pair_parities(New(self.len / 2), self.lines()).parity(block / 2)
        } else {
            let sums = self.prefix_xor();
            Plane::from_fn(self.len / block, |i| {
                sums.get((i + 1) * block - 1) ^ (i > 0 && sums.get(i * block - 1))
            })
        }
    }
}
