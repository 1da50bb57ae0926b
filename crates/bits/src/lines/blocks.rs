//! Taking lines apart into alternate blocks of bits, and putting them together again.
//!
//! Blocks of a word or more move as they are. Shorter ones that alternate are sorted in three steps: in each
//! byte, then in each pair of bytes, and then in each pair of words.

use std::array::from_fn;
use std::sync::LazyLock;

use super::Output;
use crate::simd::{ByteMap, Isa, Line, Vector, dispatch};

/// Whether [`unzip`] and [`zip`] can move blocks of so many bits.
pub fn is_fast_block(block: usize) -> bool {
    block.is_power_of_two() || (block > 0 && block.is_multiple_of(Line::BITS))
}

/// The even or the odd blocks of `lines`.
pub fn unzip<O: Output>(out: O, lines: &[Line], block: usize, odd: bool) -> O::Made {
    assert!(is_fast_block(block));
    if block >= Line::BITS {
        let block_lines = block / Line::BITS;
        let first = move |index: usize| (2 * index + usize::from(odd)) * block_lines;
        return whole_blocks(out, block_lines, move |index| &lines[first(index)..]);
    }
    if block >= 64 {
        let picks = word_picks(|word| word + (word / (block / 64) + usize::from(odd)) * (block / 64));
        return dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
            let [low, high] = pair(lines, i);
            V::load(low).pick(V::load(high), &picks).line()
        }));
    }
    let (even_blocks, sorting) = (u64::MAX / ((1 << block) + 1), &SORTINGS[block.ilog2() as usize]);
    let [down, up] = if odd { [block as u32, 0] } else { [0, block as u32] };
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
        let [low, high] = pair(lines, i);
        let in_turn = V::splat(even_blocks).select(V::load(low).shr(down), V::load(high).shl(up));
        even_blocks_first(in_turn, block, sorting).line()
    }))
}

/// The XOR of each two neighbouring bits.
pub fn pair_parities<O: Output>(out: O, lines: &[Line]) -> O::Made {
    let sorting = &SORTINGS[0];
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
        let [low, high] = pair(lines, i);
        let (low, high) = (V::load(low), V::load(high));
        let in_turn = V::splat(u64::MAX / 3).select(low ^ low.shr(1), high ^ high.shl(1));
        even_blocks_first(in_turn, 1, sorting).line()
    }))
}

#[inline(always)]
fn pair(lines: &[Line], index: usize) -> [&Line; 2] {
    [&lines[2 * index], lines.get(2 * index + 1).unwrap_or(&Line::ZERO)]
}

#[inline(always)]
fn even_blocks_first<V: Vector>(mut line: V, block: usize, sorting: &Sorting) -> V {
    if block < 8 {
        line = swap_middle_nibbles(line.map_bytes(&sorting.bits, 0));
    }
    let words = line.shuffle_bytes(sorting.bytes);
    words.pick(words, &EVEN_WORDS_FIRST)
}

/// Blocks from `evens` and `odds` in turn.
pub fn zip<O: Output>(out: O, evens: &[Line], odds: &[Line], block: usize) -> O::Made {
    assert!(is_fast_block(block));
    if block >= Line::BITS {
        let block_lines = block / Line::BITS;
        let of_either = move |index: usize| &[evens, odds][index % 2][index / 2 * block_lines..];
        return whole_blocks(out, block_lines, of_either);
    }
    let words = block.div_ceil(64);
    let picks = [0, 4]
        .map(|half| word_picks(|word| half + word / words % 2 * 8 + word / words / 2 * words + word % words));
    let sorting = SORTINGS.get(block.ilog2() as usize);
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |i| {
        let mut both = V::load(&evens[i / 2]).pick(V::load(&odds[i / 2]), &picks[i % 2]);
        if let Some(sorting) = sorting {
            both = both.shuffle_bytes(sorting.bytes_back);
            if block < 8 {
                both = swap_middle_nibbles(both).map_bytes(&sorting.bits, 1);
            }
        }
        both.line()
    }))
}

/// The first `block_lines` lines of `block(0)`, of `block(1)`, and so on.
fn whole_blocks<'a, O: Output>(out: O, block_lines: usize, block: impl Fn(usize) -> &'a [Line]) -> O::Made {
    let (mut rest, mut begun): (&[Line], _) = (&[], 0);
    dispatch!(Isa::best(), V => out.write(#[inline(always)] move |_| {
        if rest.is_empty() {
            (rest, begun) = (&block(begun)[..block_lines], begun + 1);
        }
        let line = V::load(&rest[0]).line();
        rest = &rest[1..];
        line
    }))
}

/// For [`Vector::pick`]: word `i` of the result is word `source(i)` of two lines.
#[inline(always)]
fn word_picks(source: impl Fn(usize) -> usize) -> Line {
    Line(from_fn(|word| word_pick(source(word))))
}

const fn word_pick(word: usize) -> u64 {
    let low_half = 2 * word as u64;
    low_half | (low_half + 1) << 32
}

const EVEN_WORDS_FIRST: Line = Line([
    word_pick(0),
    word_pick(2),
    word_pick(4),
    word_pick(6),
    word_pick(1),
    word_pick(3),
    word_pick(5),
    word_pick(7),
]);

/// How to put the even blocks of one length before the odd ones, and back.
struct Sorting {
    /// In a byte, for blocks shorter than that. Byte 0 of the image sorts, and byte 1 undoes it.
    bits: ByteMap,
    /// In two words.
    bytes: [u8; 16],
    bytes_back: [u8; 16],
}

/// For blocks of 1, 2, 4, 8, 16 and 32 bits.
static SORTINGS: LazyLock<[Sorting; 6]> = LazyLock::new(|| {
    from_fn(|log| {
        let (bits, bytes) = (1 << log.min(2), 1 << log.saturating_sub(3));
        // Where place `at` of `len` goes, and the place that goes to `at`.
        let to = |at: usize, block: usize, len: usize| {
            at / block % 2 * len / 2 + at / block / 2 * block + at % block
        };
        let from = |at: usize, block: usize, len: usize| {
            (at % (len / 2) / block * 2 + at / (len / 2)) * block + at % block
        };
        Sorting {
            bits: ByteMap::new(from_fn(|bit| 1 << to(bit, bits, 8) | 1 << (8 + from(bit, bits, 8)))),
            bytes: from_fn(|byte| from(byte, bytes, 16) as u8),
            bytes_back: from_fn(|byte| to(byte, bytes, 16) as u8),
        }
    })
});

/// Swaps the second and the third of every four nibbles.
#[inline(always)]
fn swap_middle_nibbles<V: Vector>(words: V) -> V {
    let differences = (words ^ words.shr(4)) & V::splat(0x00F0_00F0_00F0_00F0);
    words ^ differences ^ differences.shl(4)
}
