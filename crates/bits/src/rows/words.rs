//! Turning planes into one word for each row, and back.
//!
//! A word has 8, 16, 32 or 64 bits, so that a table of narrow rows stays in the cache. A *block* is the words of 512 rows,
//! in as many lines as a word has bits. The lanes of those lines are transposed side by side, which gives the order of [`word_of`].

use bytemuck::Pod;

use super::NOWHERE;
use crate::simd::{Line, Vector, each_of_eight, prefetch, transpose_eight, transpose_runs};
use crate::{Assembly, Plane};

/// Each plane is read and written a *strip* of so many lines at a time, since many planes can begin in one set of the cache.
pub const STRIP_BLOCKS: usize = 4;
/// The most planes that a word holds.
pub const MAX_PLANES: usize = 64;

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
pub fn word_of<W>(row: u32) -> u32 {
    let bits = bits::<W>() as u32;
    row & !511 | (row % bits * (512 / bits)) | (row % 512 / bits)
}

/// Calls `visit(row, word)` for the rows of a block in turn, with the place of each one's word.
#[inline(always)]
pub fn for_each_row<W>(mut visit: impl FnMut(usize, usize)) {
    for first in (0..Line::BITS).step_by(8) {
        let word = word_of::<W>(first as u32) as usize;
        each_of_eight!(k => visit(first + k, word + k * (Line::BITS / bits::<W>())));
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

/// Writes the blocks of some `planes` into `strip`, from number `first` on.
#[inline(always)]
pub fn read_words<V: Vector, W>(planes: &[&[Line]], first: usize, strip: &mut [Line]) {
    static ZEROS: [Line; STRIP_BLOCKS] = [Line::ZERO; STRIP_BLOCKS];
    let blocks = strip.len() / bits::<W>();
    for group in (0..bits::<W>()).step_by(8) {
        let mut sources = [&ZEROS[..blocks]; 8];
        for (source, plane) in sources.iter_mut().zip(planes.get(group..).unwrap_or_default()) {
            *source = &plane[first..first + blocks];
            // No processor follows 64 streams by itself.
            (0..STRIP_BLOCKS).for_each(|line| prefetch(source.as_ptr().wrapping_add(STRIP_BLOCKS + line)));
        }
        for (number, block) in strip.chunks_exact_mut(bits::<W>()).enumerate() {
            for part in 0..V::PARTS {
                let mut lines = [V::splat(0); 8];
                each_of_eight!(k => lines[k] = V::load_part(&sources[k][number], part));
                transpose_eight::<V, 1>(&mut lines);
                each_of_eight!(k => lines[k].store_part(&mut block[group + k], part));
            }
        }
    }
    for block in strip.chunks_exact_mut(bits::<W>()) {
        transpose_bytes::<V, W>(block);
    }
}

/// Makes `count` planes of `len` bits from their rows' words, which `fill(number, block)` gives a block at a time.
#[inline(always)]
pub fn write_planes<V: Vector, W: Pod>(
    count: usize,
    len: usize,
    mut fill: impl FnMut(usize, &mut [Line]),
) -> Vec<Plane> {
    let blocks = len.div_ceil(Line::BITS);
    let mut planes: Vec<_> = (0..count).map(|_| Assembly::new(blocks * size_of::<Line>())).collect();
    let mut strip = vec![Line::ZERO; STRIP_BLOCKS.min(blocks) * bits::<W>()];
    for first in (0..blocks).step_by(STRIP_BLOCKS) {
        let strip = &mut strip[..STRIP_BLOCKS.min(blocks - first) * bits::<W>()];
        for (block, number) in strip.chunks_exact_mut(bits::<W>()).zip(first..) {
            fill(number, block);
            transpose_bytes::<V, W>(block);
            for group in block.as_chunks_mut::<8>().0.iter_mut().take(count.div_ceil(8)) {
                for part in 0..V::PARTS {
                    let mut lines = [V::splat(0); 8];
                    each_of_eight!(k => lines[k] = V::load_part(&group[k], part));
                    transpose_eight::<V, 1>(&mut lines);
                    each_of_eight!(k => lines[k].store_part(&mut group[k], part));
                }
            }
        }
        for (number, plane) in planes.iter_mut().enumerate() {
            plane.push_lines::<V>(strip.chunks_exact(bits::<W>()).map(|block| &block[number]));
        }
    }
    planes.into_iter().map(|plane| plane.into_plane(len)).collect()
}

/// The steps of a block's transposition that move whole bytes.
#[inline(always)]
fn transpose_bytes<V: Vector, W>(block: &mut [Line]) {
    let bytes = size_of::<W>();
    for first in 0..if bytes > 1 { 8 } else { 0 } {
        for part in 0..V::PARTS {
            let mut lines = [V::splat(0); 8];
            each_of_eight!(k => if k < bytes { lines[k] = V::load_part(&block[first + 8 * k], part) });
            transpose_runs::<V, 8>(&mut lines, bytes);
            each_of_eight!(k => if k < bytes { lines[k].store_part(&mut block[first + 8 * k], part) });
        }
    }
}
