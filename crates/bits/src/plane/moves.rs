//! Moves of whole ranges of bits.

use bytemuck::cast_slice_mut;

use super::{AHEAD_LINES, New, Plane, all};
use crate::lines;
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};

impl Plane {
    /// Bits `start..start + len`.
    pub fn slice(&self, start: usize, len: usize) -> Plane {
        assert!(start + len <= self.len);
        if len == self.len {
            return self.clone();
        }
        // Whole lines need no copy. A short slice gets one anyway, or it would keep a long plane alive.
        if (start | len).is_multiple_of(Line::BITS) && len / Line::BITS >= self.memory.len().div_ceil(4) {
            return Plane { memory: self.memory.clone(), first: self.first + start / Line::BITS, len };
        }
        let words = self.words();
        dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |i| {
            line_at::<V>(words, start + i * Line::BITS).line()
        }))
    }

    /// The planes one after another.
    pub fn concat(planes: &[&Plane]) -> Plane {
        if let [only] = planes {
            return (*only).clone();
        }
        Plane::concat_flipped(planes.iter().map(|&plane| (plane, false)))
    }

    /// The planes one after another, each complemented if its flag is set.
    pub fn concat_flipped<'a>(parts: impl Iterator<Item = (&'a Plane, bool)> + Clone) -> Plane {
        let len = parts.clone().map(|(plane, _)| plane.len).sum();
        let mut parts = parts.map(|(plane, flipped)| (plane.words(), plane.len, all(flipped)));
        // The part being read, and how many of its bits have been.
        let ((mut words, mut part_len, mut flip), mut read) = ((&[][..], 0, 0), 0);
        dispatch!(Isa::best(), V => Plane::from_line_fn(len, #[inline(always)] |_| {
            if read + Line::BITS <= part_len {
                read += Line::BITS;
                return (line_at::<V>(words, read - Line::BITS) ^ V::splat(flip)).line();
            }
            let (mut line, mut written) = (Line::ZERO, 0);
            while written < Line::BITS {
                if read == part_len {
                    let Some(next) = parts.next() else { break };
                    ((words, part_len, flip), read) = (next, 0);
                }
                let count = (part_len - read).min(64 - written % 64);
                let bits = (word_at(words, read) ^ flip) & ((1u128 << count) - 1) as u64;
                line.0[written / 64] |= bits << (written % 64);
                (read, written) = (read + count, written + count);
            }
            line
        }))
    }

    /// The whole plane `times` times over: `abc` becomes `abcabc`.
    pub fn tile(&self, times: usize) -> Plane {
        if self.len == 1 {
            self.spread(times)
        } else if self.len < Line::BITS && times > 2 && times.is_multiple_of(2) {
            self.tile(2).tile(times / 2)
        } else {
            Plane::concat_flipped(std::iter::repeat_n((self, false), times))
        }
    }

    /// The bits from last to first.
    pub fn reverse(&self) -> Plane {
        let words = self.words();
        let whole_words = dispatch!(Isa::best(), V => Plane::from_pages(64 * words.len(), #[inline(always)] |first, lines| {
            let sources = words[..words.len() - 8 * first].iter().rev();
            for (place, word) in cast_slice_mut::<Line, u64>(lines).iter_mut().zip(sources) {
                *place = word.reverse_bits();
            }
        }));
        whole_words.slice(whole_words.len - self.len, self.len)
    }

    /// Bit `i` becomes the XOR of bits `0..=i`.
    pub fn prefix_xor(&self) -> Plane {
        lines::prefix_xor(New(self.len), self.lines(), &mut false)
    }
}

/// The 64 bits from bit `start` on, with zeros past the end.
#[inline(always)]
fn word_at(words: &[u64], start: usize) -> u64 {
    let word = |w: usize| u128::from(words.get(w).copied().unwrap_or(0));
    ((word(start / 64) | word(start / 64 + 1) << 64) >> (start % 64)) as u64
}

/// The 512 bits from bit `start` on, with zeros past the end.
#[inline(always)]
fn line_at<V: Vector>(words: &[u64], start: usize) -> V {
    let (words, shift) = (&words[start / 64..], start as u32 % 64);
    prefetch(words.as_ptr().cast::<Line>().wrapping_add(AHEAD_LINES));
    match (words.first_chunk(), words[1..].first_chunk()) {
        (Some(&low), Some(&high)) => {
            V::load(&Line(low)).shr(shift) ^ V::load(&Line(high)).shl(63 - shift).shl(1)
        }
        _ => V::load(&Line(std::array::from_fn(|w| word_at(words, 64 * w + shift as usize)))),
    }
}
