//! Moving rows by a list of places.

use bytemuck::{Pod, cast_slice, cast_slice_mut};

use super::words::{
    MAX_PLANES, STRIP_BLOCKS, bits, first_places, for_each_row, lines_of, narrowest, read_words, word_of,
    write_planes,
};
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};
use crate::{Assembly, Plane};

/// A longer table is unlikely to be in the cache, and is asked for ahead of its use.
const CACHED_BYTES: usize = 256 << 10;
const AHEAD_WORDS: usize = 32;
const LANE_BITS: [u32; 16] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768];

/// Bit `i` of each new plane is bit `places[i] + offset` of the old one, or zero if that is past its end.
pub fn gather(planes: &[&Plane], places: &[u32], offset: u32) -> Vec<Plane> {
    let (len, lines) = (planes.first().map_or(0, |plane| plane.len()), lines_of(planes));
    let gathered = |group: &[_]| narrowest!(group.len(), W => gather_words::<W>(group, len, places, offset));
    lines.chunks(MAX_PLANES).flat_map(gathered).collect()
}

fn gather_words<W: Pod>(planes: &[&[Line]], len: usize, places: &[u32], offset: u32) -> Vec<Plane> {
    let blocks = len.div_ceil(Line::BITS);
    let mut table = Vec::with_capacity((blocks + 1) * bits::<W>());
    dispatch!(Isa::best(), V => {
        for first in (0..blocks).step_by(STRIP_BLOCKS) {
            table.resize(blocks.min(first + STRIP_BLOCKS) * bits::<W>(), Line::ZERO);
            read_words::<V, W, W, 1>([planes], first, &mut table[first * bits::<W>()..]);
        }
        // The row after the last is there, and is zero.
        table.resize((blocks + 1) * bits::<W>(), Line::ZERO);
        let words = cast_slice::<Line, W>(&table);
        write_planes::<V, W>(planes.len(), places.len(), &[], #[inline(always)] |number, block| {
            let block = &mut cast_slice_mut::<Line, W>(block)[..Line::BITS];
            let places = &places[number * Line::BITS..];
            for_each_place(words.as_ptr(), len, places, offset, |own, place| block[own] = words[place]);
        })
    })
}

/// Bit `i` of each old plane becomes bit `destinations[i]` of a new one of `len` bits, or is dropped if that is past
/// the end. No two rows may have one destination. The other bits are zero.
pub fn scatter(planes: &[&Plane], destinations: &[u32], len: usize) -> Vec<Plane> {
    scatter_sums([planes], destinations, len, &[])
}

/// The same for planes that are each the XOR of their `terms`. It adds the `masks` to the new ones, if there are any.
pub fn scatter_sums<const TERMS: usize>(
    terms: [&[&Plane]; TERMS],
    destinations: &[u32],
    len: usize,
    masks: &[&Plane],
) -> Vec<Plane> {
    let count = terms[0].len();
    assert!(
        terms.iter().all(|it| it.len() == count && it.iter().all(|plane| plane.len() == destinations.len()))
    );
    assert!(masks.is_empty() || masks.len() == count && masks[0].len() == len);
    let (terms, masks) = (terms.map(lines_of), lines_of(masks));
    let scattered = |first: usize| {
        let group = first..count.min(first + MAX_PLANES);
        let (terms, masks) = (terms.each_ref().map(|it| &it[group.clone()]), masks.get(group.clone()));
        narrowest!(group.len(), W => scatter_words::<W, TERMS>(terms, destinations, len, masks.unwrap_or_default()))
    };
    (0..count).step_by(MAX_PLANES).flat_map(scattered).collect()
}

fn scatter_words<W: Pod, const TERMS: usize>(
    terms: [&[&[Line]]; TERMS],
    destinations: &[u32],
    len: usize,
    masks: &[&[Line]],
) -> Vec<Plane> {
    let blocks = destinations.len().div_ceil(Line::BITS);
    // The row after the last takes those that are dropped.
    let mut table = vec![Line::ZERO; (len / Line::BITS + 1) * bits::<W>()];
    let mut strip = vec![Line::ZERO; STRIP_BLOCKS * bits::<W>()];
    dispatch!(Isa::best(), V => {
        let words = cast_slice_mut::<Line, W>(&mut table);
        for first in (0..blocks).step_by(STRIP_BLOCKS) {
            let strip = &mut strip[..STRIP_BLOCKS.min(blocks - first) * bits::<W>()];
            read_words::<V, W, W, TERMS>(terms, first, strip);
            for (block, number) in cast_slice::<Line, W>(strip).chunks_exact(Line::BITS).zip(first..) {
                let places = &destinations[number * Line::BITS..];
                for_each_place(words.as_ptr(), len, places, 0, |own, place| words[place] = block[own]);
            }
        }
        write_planes::<V, W>(terms[0].len(), len, masks, #[inline(always)] |number, block| {
            block.copy_from_slice(&table[number * bits::<W>()..][..bits::<W>()]);
        })
    })
}

/// For each row of the first block of `places`, calls `visit` with where its own word lies in that block, and where that of
/// its place lies in a `table` of `len` rows. All places from `len` on count as `len`.
#[inline(always)]
fn for_each_place<W>(
    table: *const W,
    len: usize,
    places: &[u32],
    offset: u32,
    mut visit: impl FnMut(usize, usize),
) {
    const COUNT: usize = Line::BITS + AHEAD_WORDS;
    let (last, mut padded) = (len as u32, None);
    let places = first_places::<COUNT>(places, &mut padded);
    let mut words = [0; COUNT];
    for (word, &place) in words.iter_mut().zip(places) {
        *word = word_of::<W>((place.min(last) + offset).min(last));
    }
    if len * size_of::<W>() <= CACHED_BYTES {
        for_each_row::<W>(
            #[inline(always)]
            |row, own| visit(own, words[row] as usize),
        );
    } else {
        for_each_row::<W>(
            #[inline(always)]
            |row, own| {
                prefetch(table.wrapping_add(words[row + AHEAD_WORDS] as usize).cast());
                visit(own, words[row] as usize);
            },
        );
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
        advanced.push_line(V::load(&bytemuck::cast(places)));
    });
    advanced.into_plane(list.len())
}
