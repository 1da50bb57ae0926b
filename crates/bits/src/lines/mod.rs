//! The free operations on runs of whole lines. [`Plane`] applies them to all of a plane. A caller with many
//! steps to take can apply them to one tile at a time, so that what lies between the steps stays in the cache.

mod blocks;

pub use self::blocks::{is_fast_block, pair_parities, unzip, zip};
use crate::Plane;
use crate::plane::all;
use crate::simd::{Isa, Line, Vector, dispatch};

/// Where a result goes. It decides how many lines there are, and the operands must suffice for those.
pub trait Output {
    /// What the caller gets back.
    type Made;

    /// Takes `line(0)`, `line(1)` and so on, in that order.
    fn write(self, line: impl FnMut(usize) -> Line) -> Self::Made;
}

impl Output for &mut [Line] {
    type Made = ();

    #[inline(always)]
    fn write(self, mut line: impl FnMut(usize) -> Line) {
        for (index, place) in self.iter_mut().enumerate() {
            *place = line(index);
        }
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

/// Each bit is the XOR of those up to it, and of `parity`, which then takes in all of them.
pub fn prefix_xor<O: Output>(out: O, lines: &[Line], parity: &mut bool) -> O::Made {
    let mut carry = u8::from(*parity).wrapping_neg();
    let made = dispatch!(Isa::best(), V => out.write(#[inline(always)] |i| {
        let sums = prefix_xor_in_words(V::load(&lines[i]));
        // Each word now ends in its parity, and is flipped by the parity of all before it.
        let through = (0..3).fold(sums.top_bits(), |bits, step| bits ^ bits << (1 << step));
        let line = sums.flip_lanes(through << 1 ^ carry).line();
        carry ^= (through >> 7).wrapping_neg();
        line
    }));
    *parity = carry & 1 == 1;
    made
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

/// From line `first` on, the plane in which each bit of `bits` fills `times_lines` lines.
pub fn spread<O: Output>(out: O, bits: &Plane, times_lines: usize, first: usize) -> O::Made {
    let (mut word, mut left) = (0, 0);
    dispatch!(Isa::best(), V => out.write(#[inline(always)] |i| {
        if left == 0 {
            let at = first + i;
            (word, left) = (all(bits.get(at / times_lines)), times_lines - at % times_lines);
        }
        left -= 1;
        V::splat(word).line()
    }))
}

/// Asks for lines ahead of their use.
#[inline]
pub fn prefetch(lines: &[Line]) {
    lines.iter().for_each(|line| crate::simd::prefetch(line));
}
