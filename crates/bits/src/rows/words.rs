//! Turning planes into one word for each row, and back.
//!
//! A word has 8, 16, 32 or 64 bits, so that a table of narrow rows stays in the cache. A *block* is the words of 512 rows,
//! in as many lines as a word has bits. Each eight planes are transposed into a byte for each row, and those bytes are
//! interleaved. That gives the order of [`word_of`].

use bytemuck::Pod;

use super::NOWHERE;
use crate::simd::{Line, Vector, each_of_eight, prefetch, transpose_bits};
use crate::{Assembly, Plane};

/// Each plane is read and written a *strip* of so many lines at a time, since many planes can begin in one set of the cache.
pub const STRIP_BLOCKS: usize = 4;
/// The most planes that a word holds.
pub const MAX_PLANES: usize = 64;

static ZEROS: [Line; STRIP_BLOCKS] = [Line::ZERO; STRIP_BLOCKS];

/// `narrowest!(planes, W => expression)` evaluates the expression with `W` as the narrowest word for so many planes.
macro_rules! narrowest {
    ($planes:expr, $word:ident => $body:expr) => {
        match $planes {
            ..=8 => narrowest!(@with $word = u8, $body),
            9..=16 => narrowest!(@with $word = u16, $body),
            17..=32 => narrowest!(@with $word = u32, $body),
            _ => narrowest!(@with $word = u64, $body),
        }
    };
    (@with $word:ident = $type:ty, $body:expr) => {{
        type $word = $type;
        $body
    }};
}
pub(super) use narrowest;

/// The bits of a word, and so the lines of a block.
pub const fn bits<W>() -> usize {
    8 * size_of::<W>()
}

/// Where a row's word lies, among the words of all blocks.
#[inline(always)]
pub const fn word_of<W>(row: u32) -> u32 {
    // So many words lie side by side, in a quarter of a line.
    let run = 16 / size_of::<W>() as u32;
    let (bit, byte, quarter) = (row % 8, row / 8 % 16, row / 128 % 4);
    row & !511 | (64 * bit) | (byte / run * 4 * run) | (quarter * run) | (byte % run)
}

/// Calls `visit(row, word)` for the rows of a block in turn, with the place of each one's word.
#[inline(always)]
pub fn for_each_row<W>(mut visit: impl FnMut(usize, usize)) {
    for first in (0..Line::BITS).step_by(8) {
        let word = word_of::<W>(first as u32) as usize % 64;
        each_of_eight!(k => visit(first + k, word + 64 * k));
    }
}

/// So many of the first `places`, or else all of them and then [`NOWHERE`], in `padded`. It asks for a later block too.
#[inline(always)]
pub fn first_places<'a, const COUNT: usize>(
    places: &'a [u32],
    padded: &'a mut Option<[u32; COUNT]>,
) -> &'a [u32; COUNT] {
    for row in (2 * Line::BITS..3 * Line::BITS).step_by(size_of::<Line>() / size_of::<u32>()) {
        prefetch(places.as_ptr().wrapping_add(row).cast());
    }
    match places.first_chunk() {
        Some(places) => places,
        None => padded.insert(std::array::from_fn(|row| places.get(row).copied().unwrap_or(NOWHERE))),
    }
}

pub fn lines_of<'a>(planes: &[&'a Plane]) -> Vec<&'a [Line]> {
    assert!(planes.iter().all(|plane| plane.len() == planes[0].len() && plane.len() < 1 << 31));
    planes.iter().map(|plane| plane.lines()).collect()
}

/// So many lines of one of the `planes`, from number `first` on; or zeros, if there is no such plane.
#[inline(always)]
fn strip_of<'a>(planes: &[&'a [Line]], plane: usize, first: usize, blocks: usize) -> &'a [Line] {
    let Some(plane) = planes.get(plane) else { return &ZEROS[..blocks] };
    // No processor follows 64 streams by itself.
    (0..STRIP_BLOCKS).for_each(|line| prefetch(plane.as_ptr().wrapping_add(first + STRIP_BLOCKS + line)));
    &plane[first..first + blocks]
}

/// Writes the blocks of some planes into `strip`, from number `first` on. Each plane is the XOR of its `terms`. They fit
/// in a word `W`, and are written as words `Wide`.
#[inline(always)]
pub fn read_words<V: Vector, W, Wide, const TERMS: usize>(
    terms: [&[&[Line]]; TERMS],
    first: usize,
    strip: &mut [Line],
) {
    let (blocks, bytes) = (strip.len() / bits::<Wide>(), size_of::<Wide>());
    for group in 0..size_of::<W>() {
        let mut sources = [[&ZEROS[..blocks]; 8]; TERMS];
        for (sources, planes) in sources.iter_mut().zip(terms) {
            each_of_eight!(k => sources[k] = strip_of(planes, 8 * group + k, first, blocks));
        }
        for (number, block) in strip.chunks_exact_mut(bits::<Wide>()).enumerate() {
            for part in 0..V::PARTS {
                let mut lines = [V::splat(0); 8];
                for sources in &sources {
                    each_of_eight!(k => lines[k] = lines[k] ^ V::load_part(&sources[k][number], part));
                }
                transpose_bits(&mut lines);
                each_of_eight!(k => lines[k].store_part(&mut block[k * bytes + group], part));
            }
        }
    }
    interleave_bytes::<V, Wide>(strip, size_of::<W>(), bytes.ilog2());
}

/// Makes `count` planes of `len` bits from their rows' words, which `fill(number, block)` gives a block at a time. It adds
/// the `masks` to them, if there are any.
#[inline(always)]
pub fn write_planes<V: Vector, W: Pod>(
    count: usize,
    len: usize,
    masks: &[&[Line]],
    mut fill: impl FnMut(usize, &mut [Line]),
) -> Vec<Plane> {
    let (blocks, bytes) = (len.div_ceil(Line::BITS), size_of::<W>());
    let mut planes: Vec<_> = (0..count).map(|_| Assembly::new(blocks * size_of::<Line>())).collect();
    let mut strip = vec![Line::ZERO; STRIP_BLOCKS.min(blocks) * bits::<W>()];
    for first in (0..blocks).step_by(STRIP_BLOCKS) {
        let blocks = STRIP_BLOCKS.min(blocks - first);
        let strip = &mut strip[..blocks * bits::<W>()];
        for (block, number) in strip.chunks_exact_mut(bits::<W>()).zip(first..) {
            fill(number, block);
            // With the steps that made the words, these are a whole turn.
            interleave_bytes::<V, W>(block, bytes, 4);
        }
        for (group, planes) in planes.chunks_mut(8).enumerate() {
            let mut strips = [[Line::ZERO; STRIP_BLOCKS]; 8];
            for (number, block) in (0..STRIP_BLOCKS).zip(strip.chunks_exact(bits::<W>())) {
                for part in 0..V::PARTS {
                    let mut lines = [V::splat(0); 8];
                    each_of_eight!(k => lines[k] = V::load_part(&block[k * bytes + group], part));
                    transpose_bits(&mut lines);
                    each_of_eight!(k => lines[k].store_part(&mut strips[k][number], part));
                }
            }
            for ((plane, strip), number) in planes.iter_mut().zip(&strips).zip(8 * group..) {
                for (line, mask) in strip.iter().zip(strip_of(masks, number, first, blocks)) {
                    plane.push_line(V::load(line) ^ V::load(mask));
                }
            }
        }
    }
    planes.into_iter().map(|plane| plane.into_plane(len)).collect()
}

/// Takes as many lines together as a word has bytes, of which only the first so many are `filled`. Each step interleaves
/// the bytes of their first half and their second.
#[inline(always)]
fn interleave_bytes<V: Vector, W>(all: &mut [Line], filled: usize, steps: u32) {
    let bytes = size_of::<W>();
    if bytes == 1 {
        return;
    }
    for together in all.chunks_exact_mut(bytes) {
        for part in 0..V::PARTS {
            let mut lines = [V::splat(0); 8];
            each_of_eight!(k => if k < filled { lines[k] = V::load_part(&together[k], part) });
            each_of_eight!(step => if step < steps as usize {
                let old = lines;
                each_of_eight!(k => if k < bytes { lines[k] = old[k / 2].interleave::<1>(old[(k + bytes) / 2])[k % 2] });
            });
            each_of_eight!(k => if k < bytes { lines[k].store_part(&mut together[k], part) });
        }
    }
}
