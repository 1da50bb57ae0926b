//! Moving rows by a list of places.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{Block, EMPTY_BLOCK, STRIP_BLOCKS, lines_of, read_words, take_three_steps, word_of};
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};
use crate::{Assembly, Plane};

/// A longer table of words is unlikely to be in the cache, and is asked for ahead of its use.
const CACHED_BLOCKS: usize = 64;
const AHEAD_WORDS: usize = 32;
const LANE_BITS: [u32; 16] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768];

/// Bit `i` of each new plane is bit `places[i] + offset` of the old one, or zero if that is past its end.
pub fn gather(planes: &[&Plane], places: &[u32], offset: u32) -> Vec<Plane> {
    let len = planes.first().map_or(0, |plane| plane.len());
    let (blocks, lines) = (len.div_ceil(Line::BITS), lines_of(planes));
    // The row after the last is there, and is zero.
    let mut table = vec![EMPTY_BLOCK; len / Line::BITS + 1];
    let mut gathered = Vec::with_capacity(planes.len());
    dispatch!(Isa::best(), V => for group in lines.chunks(64) {
        for (strip, first) in table[..blocks].chunks_mut(STRIP_BLOCKS).zip((0..).step_by(STRIP_BLOCKS)) {
            read_words::<V>(group, first, strip);
        }
        let (words, is_cached) = (cast_slice::<Block, u64>(&table), table.len() <= CACHED_BLOCKS);
        gathered.extend(write_planes::<V>(group.len(), places.len(), #[inline(always)] |number, block| {
            let sources = word_places(&places[number * Line::BITS..], offset, len);
            for lane in 0..8 {
                for (line, row) in block.iter_mut().zip(64 * lane..) {
                    if !is_cached {
                        prefetch(words.as_ptr().wrapping_add(sources[row + AHEAD_WORDS] as usize).cast());
                    }
                    line.0[lane] = words[sources[row] as usize];
                }
            }
        }));
    });
    gathered
}

/// Bit `i` of each old plane becomes bit `destinations[i]` of a new one of `len` bits, or is dropped if that is past
/// the end. No two rows may have one destination. The other bits are zero.
pub fn scatter(planes: &[&Plane], destinations: &[u32], len: usize) -> Vec<Plane> {
    assert!(planes.iter().all(|plane| plane.len() == destinations.len()));
    let (blocks, lines) = (destinations.len().div_ceil(Line::BITS), lines_of(planes));
    // The row after the last takes those that are dropped.
    let mut table = vec![EMPTY_BLOCK; len / Line::BITS + 1];
    let (mut strip, mut scattered) = (vec![EMPTY_BLOCK; STRIP_BLOCKS], Vec::with_capacity(planes.len()));
    dispatch!(Isa::best(), V => for group in lines.chunks(64) {
        let words = cast_slice_mut::<Block, u64>(&mut table);
        for first in (0..blocks).step_by(STRIP_BLOCKS) {
            let strip = &mut strip[..STRIP_BLOCKS.min(blocks - first)];
            read_words::<V>(group, first, strip);
            for (block, number) in strip.iter().zip(first..) {
                let targets = word_places(&destinations[number * Line::BITS..], 0, len);
                for lane in 0..8 {
                    for (line, row) in block.iter().zip(64 * lane..) {
                        prefetch(words.as_ptr().wrapping_add(targets[row + AHEAD_WORDS] as usize).cast());
                        words[targets[row] as usize] = line.0[lane];
                    }
                }
            }
        }
        scattered.extend(write_planes::<V>(group.len(), len, #[inline(always)] |number, block| *block = table[number]));
    });
    scattered
}

/// Swaps item `first + i` with item `places[i]`, for each `i` in turn.
#[inline]
pub fn swap_in_turn<T>(items: &mut [T], first: usize, places: &[usize]) {
    let start = items.as_ptr();
    let fetch = |&place: &usize| prefetch(start.wrapping_add(place).cast());
    let mut ahead = places.iter();
    ahead.by_ref().take(AHEAD_WORDS).for_each(fetch);
    for (item, &place) in (first..).zip(places) {
        ahead.next().into_iter().for_each(fetch);
        items.swap(item, place);
    }
}

/// A list of 32-bit places, with `by` times a number added to each. The number's `bits` are given from the lowest up.
pub fn advance(list: &Plane, bits: &[&Plane], by: u32) -> Plane {
    assert!(bits.len() <= 32 && bits.iter().all(|bits| list.len() == 32 * bits.len()));
    let masks: Vec<&[u16]> = bits.iter().map(|bits| cast_slice(bits.lines())).collect();
    let (lines, mut advanced) = (list.lines(), Assembly::new(size_of_val(list.lines())));
    dispatch!(Isa::best(), V => for (index, line) in lines.iter().enumerate() {
        let mut places: [u32; 16] = bytemuck::cast(*line);
        for (weight, masks) in masks.iter().enumerate() {
            let (mask, step) = (u32::from(masks[index]), by << weight);
            for (place, lane) in places.iter_mut().zip(LANE_BITS) {
                *place += if mask & lane != 0 { step } else { 0 };
            }
        }
        advanced.push_lines::<V>([&bytemuck::cast(places)].into_iter());
    });
    advanced.into_plane(list.len())
}

/// Where the words of the first block of `places` lie, and a few more. All places from `len` on count as `len`.
#[inline(always)]
fn word_places(places: &[u32], offset: u32, len: usize) -> [u32; Line::BITS + AHEAD_WORDS] {
    let last = len as u32;
    let mut words = [word_of(last); Line::BITS + AHEAD_WORDS];
    for (word, &place) in words.iter_mut().zip(places) {
        *word = word_of((place.min(last) + offset).min(last));
    }
    words
}

/// Makes `count` planes of `len` bits from their rows' words, which `fill(number, block)` gives a block at a time.
#[inline(always)]
fn write_planes<V: Vector>(count: usize, len: usize, mut fill: impl FnMut(usize, &mut Block)) -> Vec<Plane> {
    let blocks = len.div_ceil(Line::BITS);
    let mut planes: Vec<_> = (0..count).map(|_| Assembly::new(blocks * size_of::<Line>())).collect();
    let mut strip = vec![EMPTY_BLOCK; STRIP_BLOCKS.min(blocks)];
    for first in (0..blocks).step_by(STRIP_BLOCKS) {
        let strip = &mut strip[..STRIP_BLOCKS.min(blocks - first)];
        for (block, number) in strip.iter_mut().zip(first..) {
            fill(number, block);
            take_three_steps::<V, 8>(block, 8);
            take_three_steps::<V, 1>(block, count.div_ceil(8));
        }
        for (number, plane) in planes.iter_mut().enumerate() {
            plane.push_lines::<V>(strip.iter().map(|block| &block[number]));
        }
    }
    planes.into_iter().map(|plane| plane.into_plane(len)).collect()
}
