//! The free operations on runs of whole lines. Their results go to a new plane, or to a place in an arena.

mod blocks;

pub(crate) use self::blocks::{is_fast_block, pair_parities, unzip, zip};
use crate::Bits;
use crate::plane::all;
use crate::simd::{Isa, Line, Vector, dispatch};

/// Where a result goes. It decides how many lines there are, and the operands must suffice for those.
pub trait Output: Sized {
    /// What the caller gets back.
    type Made;

    /// The length of the result. Any bits past it are dropped.
    fn bits(&self) -> usize;

    /// Takes `line(0)`, `line(1)` and so on, in that order.
    fn write(self, line: impl FnMut(usize) -> Line) -> Self::Made;

    /// The same for words of 64 bits.
    #[inline(always)]
    fn write_words(self, mut word: impl FnMut(usize) -> u64) -> Self::Made {
        let words = self.bits().div_ceil(64);
        self.write(
            #[inline(always)]
            |index| {
                let mut line = Line::ZERO;
                line.0.iter_mut().zip(8 * index..words).for_each(|(place, w)| *place = word(w));
                line
            },
        )
    }

    /// The same for single bits.
    fn write_bits(self, mut bit: impl FnMut(usize) -> bool) -> Self::Made {
        let len = self.bits();
        self.write_words(|w| {
            (0..(len - 64 * w).min(64)).fold(0, |word, b| word | u64::from(bit(64 * w + b)) << b)
        })
    }
}

/// Every line is `$line`, in terms of the same line of each operand.
macro_rules! linewise {
    ($out:ident; $($operand:ident),*; $vector:ident => $line:expr) => {
        dispatch!(Isa::best(), $vector => $out.write(#[inline(always)] move |i| {
            $(let $operand = $vector::load(&$operand[i]);)*
            $line.line()
        }))
    };
}

/// The XOR of all `terms`.
pub fn xor<O: Output>(out: O, terms: &[&[Line]]) -> O::Made {
    match *terms {
        [a, b] => linewise!(out; a, b; V => a ^ b),
        [a, b, c] => linewise!(out; a, b, c; V => a ^ b ^ c),
        [a, b, c, d] => linewise!(out; a, b, c, d; V => a ^ b ^ c ^ d),
        _ => dispatch!(Isa::best(), V => out.write(#[inline(always)] |i| {
            let mut sum = V::splat(0);
            for term in terms {
                sum = sum ^ V::load(&term[i]);
            }
            sum.line()
        })),
    }
}

/// `a AND b`.
pub fn and<O: Output>(out: O, a: &[Line], b: &[Line]) -> O::Made {
    linewise!(out; a, b; V => a & b)
}

/// The complement of `a`.
pub fn not<O: Output>(out: O, a: &[Line]) -> O::Made {
    linewise!(out; a; V => a ^ V::splat(!0))
}

/// The number of set bits.
pub fn count_ones(words: &[u64]) -> usize {
    dispatch!(Isa::best(), _V => {
        let mut count = 0;
        for word in words {
            count += word.count_ones() as usize;
        }
        count
    })
}

/// Each bit is the XOR of those up to it.
pub fn prefix_xor<O: Output>(out: O, lines: &[Line]) -> O::Made {
    let mut carry = 0;
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
        let sums = prefix_xor_in_words(V::load(&lines[i]));
        // Each word now ends in its parity, and is flipped by the parity of all before it.
        let through = (0..3).fold(sums.top_bits(), |bits, step| bits ^ bits << (1 << step));
        let line = sums.flip_lanes(through << 1 ^ carry).line();
        carry ^= (through >> 7).wrapping_neg();
        line
    }))
}

/// The parity of each block of so many lines.
pub(crate) fn block_parities<O: Output>(out: O, lines: &[Line], block_lines: usize) -> O::Made {
    let mut blocks = lines.chunks_exact(block_lines);
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |_| {
        let mut parities = Line::ZERO;
        for (at, block) in blocks.by_ref().take(Line::BITS).enumerate() {
            let mut sum = V::splat(0);
            for line in block {
                sum = sum ^ V::load(line);
            }
            parities.0[at / 64] |= u64::from(prefix_xor_in_words(sum).top_bits().count_ones() % 2) << (at % 64);
        }
        parities
    }))
}

/// The parity of each word.
pub(crate) fn word_parities<O: Output>(out: O, lines: &[Line]) -> O::Made {
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
        let mut bytes = [0; 64];
        for (byte, line) in bytes.iter_mut().zip(&lines[64 * i..]) {
            *byte = prefix_xor_in_words(V::load(line)).top_bits();
        }
        bytemuck::cast(bytes)
    }))
}

/// The low half of a word's carry-less product with all ones is its prefix XOR.
#[inline(always)]
fn prefix_xor_in_words<V: Vector>(words: V) -> V {
    let [even_words, odd_words] = words.clmul(V::splat(!0));
    even_words.interleave::<8>(odd_words)[0]
}

/// Each bit of `bits` fills `times_lines` lines.
pub(crate) fn spread<O: Output>(out: O, bits: Bits<'_>, times_lines: usize) -> O::Made {
    let (mut word, mut left, mut read) = (0, 0, 0);
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |_| {
        if left == 0 {
            (word, left, read) = (all(bits.get(read)), times_lines, read + 1);
        }
        left -= 1;
        V::splat(word).line()
    }))
}
