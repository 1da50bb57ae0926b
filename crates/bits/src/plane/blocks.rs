//! Moves that take a plane apart into equal blocks: the steps of scan trees and sorting networks.

use super::{Plane, all};
use crate::simd::{Isa, Line, Vector, dispatch};

/// Entry `k` selects the even blocks of `2^k` bits.
const EVEN_BLOCKS: [u64; 6] = [
    0x5555_5555_5555_5555,
    0x3333_3333_3333_3333,
    0x0F0F_0F0F_0F0F_0F0F,
    0x00FF_00FF_00FF_00FF,
    0x0000_FFFF_0000_FFFF,
    0x0000_0000_FFFF_FFFF,
];

impl Plane {
    /// Cuts the plane into an even number of blocks, and keeps the even or the odd ones.
    pub fn unzip(&self, block: usize, odd: bool) -> Plane {
        assert!(self.len.is_multiple_of(2 * block));
        let (len, lines) = (self.len / 2, self.lines());
        if block.is_power_of_two() && block < Line::BITS {
            let picks = Picks::unzip(block, odd);
            return dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |i| {
                let low = squeeze(V::load(&lines[2 * i]), block, odd);
                let high = squeeze(V::load(lines.get(2 * i + 1).unwrap_or(&Line::ZERO)), block, odd);
                low.pick(high, &picks.0).line()
            }));
        }
        if block.is_multiple_of(Line::BITS) {
            let blocks = lines.chunks_exact(block / Line::BITS);
            return Plane::from_blocks(len, blocks.skip(odd.into()).step_by(2));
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
        let (len, evens, odds) = (2 * even.len, even.lines(), odd.lines());
        if block.is_power_of_two() && block < Line::BITS {
            let picks = [0, 1].map(|half| Picks::zip(block, half));
            return dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |i| {
                mingle(V::load(&evens[i / 2]).pick(V::load(&odds[i / 2]), &picks[i % 2].0), block).line()
            }));
        }
        if block.is_multiple_of(Line::BITS) {
            let pairs = evens.chunks_exact(block / Line::BITS).zip(odds.chunks_exact(block / Line::BITS));
            return Plane::from_blocks(len, pairs.flat_map(<[_; 2]>::from));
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
        } else if block == self.len || block.is_multiple_of(Line::BITS) {
            let words = block.div_ceil(64);
            Plane::from_fn(self.len / block, |i| parity(&self.words()[i * words..][..words]))
        } else if block.is_multiple_of(2) {
            (&self.unzip(1, false) ^ &self.unzip(1, true)).parity(block / 2)
        } else {
            let sums = self.prefix_xor();
            Plane::from_fn(self.len / block, |i| {
                sums.get((i + 1) * block - 1) ^ (i > 0 && sums.get(i * block - 1))
            })
        }
    }

    /// The first `len` bits of `blocks`, none of which is empty.
    fn from_blocks<'a>(len: usize, mut blocks: impl Iterator<Item = &'a [Line]>) -> Plane {
        let mut block: &[Line] = &[];
        dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |_| {
            if block.is_empty() {
                block = blocks.next().expect("the blocks fill the plane");
            }
            let line = V::load(&block[0]).line();
            block = &block[1..];
            line
        }))
    }
}

/// Which 16 of the 32 half-words of two lines make a new line: see [`Vector::pick`].
/// Blocks of less than a half-word move as half-words, once [`squeeze`] has packed them.
struct Picks(Line);

impl Picks {
    fn unzip(block: usize, odd: bool) -> Picks {
        let skip = u32::from(odd && block >= 32);
        Picks::new(block, |group| (2 * group + skip, 0))
    }

    /// Makes the low or the high `half` of the zip of two lines.
    fn zip(block: usize, half: u32) -> Picks {
        Picks::new(block, |group| (group / 2, 16 * (group % 2) + 8 * half))
    }

    /// `source(i)` says which block becomes block `i`, counted from which half-word.
    fn new(block: usize, source: impl Fn(u32) -> (u32, u32)) -> Picks {
        let log_halves = block.div_ceil(32).ilog2();
        let pick = |i: u32| {
            let (group, first) = source(i >> log_halves);
            first + (group << log_halves) + i % (1 << log_halves)
        };
        Picks(bytemuck::cast::<[u32; 16], Line>(std::array::from_fn(|i| pick(i as u32))))
    }
}

/// Packs the even or the odd blocks of each word into its low half. Leaves blocks of 32 bits and more.
#[inline(always)]
fn squeeze<V: Vector>(mut words: V, block: usize, odd: bool) -> V {
    if odd && block < 32 {
        words = words.shr(block as u32);
    }
    for (k, even) in EVEN_BLOCKS.into_iter().enumerate().take(5) {
        if block <= 1 << k {
            // Of every four blocks of 2^k bits, the third becomes the second. The last two no longer matter.
            words = V::splat(even).select(words, words.shr(1 << k));
        }
    }
    words
}

/// Alternates the blocks of each word's low and high halves. Leaves blocks of 32 bits and more.
#[inline(always)]
fn mingle<V: Vector>(mut words: V, block: usize) -> V {
    for k in (0..5).rev() {
        if block <= 1 << k {
            // Swaps the second and the third of every four blocks of 2^k bits.
            let swapped = (words ^ words.shr(1 << k)) & V::splat(!EVEN_BLOCKS[k] & EVEN_BLOCKS[k + 1]);
            words = words ^ swapped ^ swapped.shl(1 << k);
        }
    }
    words
}
