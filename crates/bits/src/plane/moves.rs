//! Moves of whole ranges of bits.

use std::ops::Range;

use super::{AHEAD_LINES, Bits, New, Plane, all};
use crate::lines::Output;
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};

impl Plane {
    /// Whether bits `start..start + len` should share the memory of `whole_len` bits. Whole lines need no copy. A short
    /// slice gets one anyway, or it would keep a long plane alive.
    pub fn is_sliced_in_place(whole_len: usize, start: usize, len: usize) -> bool {
        (start | len).is_multiple_of(Line::BITS) && 4 * len >= whole_len
    }

    /// Bits `start..start + len`.
    pub fn slice(&self, start: usize, len: usize) -> Plane {
        assert!(start + len <= self.len);
        if len == self.len || Plane::is_sliced_in_place(self.memory.len() * Line::BITS, start, len) {
            return Plane { memory: self.memory.clone(), first: self.first + start / Line::BITS, len };
        }
        self.bits().slice(New(len), start)
    }

    /// The planes one after another.
    pub fn concat(planes: &[&Plane]) -> Plane {
        if let [only] = planes {
            return (*only).clone();
        }
        let len = planes.iter().map(|plane| plane.len).sum();
        Bits::concat(New(len), planes.iter().map(|plane| (plane.bits(), false)))
    }
}

impl<'a> Bits<'a> {
    /// The bits from number `start` on.
    pub fn slice<O: Output>(self, out: O, start: usize) -> O::Made {
        assert!(start + out.bits() <= self.len);
        let words = bytemuck::cast_slice(self.lines);
        if out.bits() <= 64 {
            return out.write_words(|_| word_at(words, start));
        }
        dispatch!(Isa::best(), V => out.write(#[inline(always)] |i| line_at::<V>(words, start + i * Line::BITS).line()))
    }

    /// The parts one after another, each complemented if its flag is set.
    pub fn concat<O: Output>(out: O, parts: impl Iterator<Item = (Bits<'a>, bool)>) -> O::Made {
        Bits::join(out, parts.map(|(part, is_flipped)| (part, 0..part.len, is_flipped)))
    }

    /// The same for a range of each part.
    pub fn join<O: Output>(
        out: O,
        mut parts: impl Iterator<Item = (Bits<'a>, Range<usize>, bool)>,
    ) -> O::Made {
        // The part being read, and what is left of it.
        let (mut words, mut rest, mut flip) = (&[][..], 0..0, 0);
        dispatch!(Isa::best(), V => out.write(#[inline(always)] move |_| {
            if rest.start + Line::BITS <= rest.end {
                rest.start += Line::BITS;
                return (line_at::<V>(words, rest.start - Line::BITS) ^ V::splat(flip)).line();
            }
            let (mut line, mut written) = (Line::ZERO, 0);
            while written < Line::BITS {
                if rest.is_empty() {
                    let Some((part, range, is_flipped)) = parts.next() else { break };
                    (words, rest, flip) = (bytemuck::cast_slice(part.lines), range, all(is_flipped));
                }
                let count = rest.len().min(64 - written % 64);
                let bits = (word_at(words, rest.start) ^ flip) & ((1u128 << count) - 1) as u64;
                line.0[written / 64] |= bits << (written % 64);
                (rest.start, written) = (rest.start + count, written + count);
            }
            line
        }))
    }

    /// All the bits `times` times over: `abc` becomes `abcabc`.
    pub fn tile<O: Output>(self, out: O, times: usize) -> O::Made {
        if self.len == 1 {
            self.spread(out, times)
        } else if self.len < Line::BITS && times > 2 && times.is_multiple_of(2) {
            self.tile(New(2 * self.len), 2).bits().tile(out, times / 2)
        } else {
            Bits::concat(out, std::iter::repeat_n((self, false), times))
        }
    }

    /// The bits from last to first.
    pub fn reverse<O: Output>(self, out: O) -> O::Made {
        let whole = Bits { lines: self.lines, len: self.lines.len() * Line::BITS };
        if whole.len > self.len {
            return whole.reverse(New(whole.len)).bits().slice(out, whole.len - self.len);
        }
        dispatch!(Isa::best(), _V => out.write(#[inline(always)] |i| {
            let Line(words) = &self.lines[self.lines.len() - 1 - i];
            Line(std::array::from_fn(#[inline(always)] |word| words[7 - word].reverse_bits()))
        }))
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
