//! Moves that take a plane apart into equal blocks: the steps of scan trees and sorting networks.

use super::{Bits, New, all};
use crate::Line;
use crate::lines::{self, Output};

impl Bits<'_> {
    /// Cuts the bits into an even number of blocks, and keeps the even or the odd ones.
    pub fn unzip<O: Output>(self, out: O, block: usize, odd: bool) -> O::Made {
        assert!(self.len.is_multiple_of(2 * block));
        if lines::is_fast_block(block) {
            return lines::unzip(out, self.lines, block, odd);
        }
        let starts = (usize::from(odd) * block..self.len).step_by(2 * block);
        Bits::join(out, starts.map(|start| (self, start..start + block, false)))
    }

    /// Takes blocks from `self` and `odd` in turn: the inverse of [`Bits::unzip`].
    pub fn zip<O: Output>(self, out: O, odd: Bits<'_>, block: usize) -> O::Made {
        assert!(self.len == odd.len && self.len.is_multiple_of(block));
        if lines::is_fast_block(block) {
            return lines::zip(out, self.lines, odd.lines, block);
        }
        let both = |start| [self, odd].map(|side| (side, start..start + block, false));
        Bits::join(out, (0..self.len).step_by(block).flat_map(both))
    }

    /// Each bit `times` times over: `abc` becomes `aabbcc`.
    pub fn spread<O: Output>(self, out: O, times: usize) -> O::Made {
        if times == 1 {
            lines::xor(out, &[self.lines])
        } else if self.len == 1 || times.is_multiple_of(Line::BITS) {
            lines::spread(out, self, times.div_ceil(Line::BITS))
        } else if times.is_multiple_of(64) {
            let mut words = (0..self.len).flat_map(|i| std::iter::repeat_n(all(self.get(i)), times / 64));
            out.write_words(|_| words.next().unwrap_or(0))
        } else if times == 2 {
            self.zip(out, self, 1)
        } else if times.is_multiple_of(2) {
            self.spread(New(self.len * times / 2), times / 2).bits().spread(out, 2)
        } else {
            out.write_bits(|i| self.get(i / times))
        }
    }

    /// The XOR of each block of bits.
    pub fn parity<O: Output>(self, out: O, block: usize) -> O::Made {
        assert!(self.len.is_multiple_of(block));
        match block {
            1 => lines::xor(out, &[self.lines]),
            2 => lines::pair_parities(out, self.lines),
            64 => lines::word_parities(out, self.lines),
            _ if block == self.len || block.is_multiple_of(Line::BITS) => {
                lines::block_parities(out, self.lines, block.div_ceil(Line::BITS))
            }
            _ if block.is_multiple_of(2) => {
                let first = if block.is_multiple_of(64) { 64 } else { 2 };
                self.parity(New(self.len / first), first).bits().parity(out, block / first)
            }
            _ => {
                let sums = lines::prefix_xor(New(self.len), self.lines);
                out.write_bits(|i| sums.get((i + 1) * block - 1) ^ (i > 0 && sums.get(i * block - 1)))
            }
        }
    }
}
