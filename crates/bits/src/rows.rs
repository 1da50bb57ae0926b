//! Planes read as rows: gathering them by a list of places, and folding each into a field element.
//!
//! Both turn 64 planes into one word for each row. The eight lanes of a line are transposed side by
//! side, so the words of 512 rows come out in the order of [`word_of`].

use bytemuck::{cast_slice, cast_slice_mut};

use crate::field::mul_lanes;
use crate::plane::Growing;
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};
use crate::{Element, Plane, Prg};

/// The words of 512 rows, or one line of each of 64 planes.
type Block = [Line; 64];

/// Where a row's word lies, among the words of all blocks.
#[inline(always)]
fn word_of(row: usize) -> usize {
    row & !511 | (row & 63) << 3 | row >> 6 & 7
}

/// Transposes each lane's square of 64 by 64 bits.
#[inline(always)]
fn transpose<V: Vector>(block: &mut Block) {
    // Eight lines fit in registers, and take three of the six steps.
    for stride in [8, 1] {
        for group in 0..8 {
            let at = |k: usize| group * (8 / stride) + k * stride;
            let mut lines = [V::splat(0); 8];
            for (k, line) in lines.iter_mut().enumerate() {
                *line = V::load(&block[at(k)]);
            }
            for step in [4, 2, 1] {
                let shift = (step * stride) as u32;
                let low_halves = V::splat(u64::MAX / ((1 << shift) + 1));
                for pair in 0..4 {
                    let k = pair / step * 2 * step + pair % step;
                    let change = (lines[k].shr(shift) ^ lines[k + step]) & low_halves;
                    (lines[k], lines[k + step]) = (lines[k] ^ change.shl(shift), lines[k + step] ^ change);
                }
            }
            for (k, line) in lines.iter().enumerate() {
                block[at(k)] = line.line();
            }
        }
    }
}

/// The words of the rows in line number `line` of up to 64 planes.
#[inline(always)]
fn words<V: Vector>(planes: &[&Plane], line: usize, block: &mut Block) {
    for (plane, place) in block.iter_mut().enumerate() {
        *place = planes.get(plane).map_or(Line::ZERO, |plane| {
            // No processor follows 64 streams by itself.
            prefetch(plane.lines().as_ptr().wrapping_add(line + 2));
            plane.lines()[line]
        });
    }
    transpose::<V>(block);
}

/// Bit `i` of each new plane is bit `places[i]` of the old one, or zero if that is past its end.
pub fn gather(planes: &[&Plane], places: &[u32]) -> Vec<Plane> {
    let len = planes.first().map_or(0, |plane| plane.len());
    assert!(planes.iter().all(|plane| plane.len() == len));
    // The row after the last is there, and is zero.
    let mut table = vec![[Line::ZERO; 64]; len / Line::BITS + 1];
    let mut sources = vec![[0; Line::BITS]; places.len().div_ceil(Line::BITS)];
    for (sources, places) in sources.iter_mut().zip(places.chunks(Line::BITS)) {
        for (row, &place) in places.iter().enumerate() {
            sources[word_of(row) % Line::BITS] = word_of(len.min(place as usize)) as u32;
        }
    }
    let gather_group = |group: &[&Plane]| {
        let mut gathered: Vec<Growing> = group.iter().map(|_| Growing::new(places.len())).collect();
        dispatch!(Isa::best(), V => {
            for (line, block) in table.iter_mut().enumerate().take(len.div_ceil(Line::BITS)) {
                words::<V>(group, line, block);
            }
            gather_words::<V>(cast_slice(&table), &sources, &mut gathered)
        });
        gathered.into_iter().map(Growing::finish)
    };
    planes.chunks(64).flat_map(gather_group).collect()
}

/// Adds to the planes the rows whose words lie at `sources` in `table`.
#[inline(always)]
fn gather_words<V: Vector>(table: &[u64], sources: &[[u32; Line::BITS]], planes: &mut [Growing]) {
    /// Long planes all begin in one set of the cache, so each is written several lines at a time.
    const STRIP_BLOCKS: usize = 8;
    /// How many words ahead the table is asked for.
    const AHEAD: usize = 32;
    let (mut strip, mut later) =
        ([[Line::ZERO; 64]; STRIP_BLOCKS], sources.as_flattened().iter().skip(AHEAD));
    for sources in sources.chunks(STRIP_BLOCKS) {
        for (block, sources) in strip.iter_mut().zip(sources) {
            for (word, &source) in cast_slice_mut::<Line, u64>(block).iter_mut().zip(sources) {
                prefetch(table.as_ptr().wrapping_add(*later.next().unwrap_or(&0) as usize).cast());
                *word = table[source as usize];
            }
            transpose::<V>(block);
        }
        for (number, plane) in planes.iter_mut().enumerate() {
            plane.extend(strip[..sources.len()].iter().map(|block| block[number]));
        }
    }
}

/// A field element for each row, in an order of its own, and then some up to a multiple of 512.
#[derive(Clone)]
pub struct RowVector(Vec<Line>);

impl RowVector {
    /// The number of elements for so many rows.
    pub fn len_for(rows: usize) -> usize {
        rows.next_multiple_of(Line::BITS)
    }

    /// `len` elements, a multiple of eight, from a key stream.
    pub fn random(prg: &Prg, stream: u64, len: usize) -> RowVector {
        RowVector(prg.lines(stream, len / 8))
    }

    /// The inverse of [`RowVector::elements`].
    pub fn from_elements(elements: &[Element]) -> RowVector {
        RowVector(elements.as_chunks().0.iter().map(|&line: &[Element; 8]| bytemuck::cast(line)).collect())
    }

    /// For each row, the sum of its words of 64 planes, each times its own weight. Past the rows it is zero.
    pub fn weighed(isa: Isa, planes: &[&Plane], weights: &[Element]) -> RowVector {
        assert!(weights.len() >= planes.len().div_ceil(64));
        let mut sums = vec![[Line::ZERO; 64]; planes[0].lines().len()];
        dispatch!(isa, V => for (group, weight) in planes.chunks(64).zip(weights) {
            let mut block = [Line::ZERO; 64];
            for (line, sums) in sums.iter_mut().enumerate() {
                words::<V>(group, line, &mut block);
                for (sum, words) in sums.iter_mut().zip(&block) {
                    *sum = (V::load(sum) ^ mul_lanes(V::load(words), V::splat(weight.0))).line();
                }
            }
        });
        RowVector(sums.into_flattened())
    }

    /// The transpose of [`gather`]: each of `rows` rows gets the sum of the elements whose place it is.
    pub fn sent_back(&self, places: &[u32], rows: usize) -> RowVector {
        let mut sums = vec![Line::ZERO; RowVector::len_for(rows) / 8];
        let (from, to) = (cast_slice::<Line, u64>(&self.0), cast_slice_mut::<Line, u64>(&mut sums));
        for (row, &place) in places.iter().enumerate() {
            to[word_of(place as usize)] ^= from[word_of(row)];
        }
        RowVector(sums)
    }

    /// The elements, in the vector's own order.
    pub fn elements(&self) -> &[Element] {
        cast_slice(&self.0)
    }

    /// Removes and returns the second half.
    pub fn split_off_half(&mut self) -> RowVector {
        assert!(self.0.len().is_multiple_of(2));
        RowVector(self.0.split_off(self.0.len() / 2))
    }

    /// `self += factor * other`.
    pub fn add_multiple(&mut self, isa: Isa, factor: Element, other: &RowVector) {
        assert_eq!(self.0.len(), other.0.len());
        dispatch!(isa, V => for (sum, other) in self.0.iter_mut().zip(&other.0) {
            *sum = (V::load(sum) ^ mul_lanes(V::load(other), V::splat(factor.0))).line();
        })
    }

    /// The inner product.
    pub fn dot(&self, isa: Isa, other: &RowVector) -> Element {
        Element::dot_lines(isa, &self.0, &other.0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn planes(count: u64, len: usize) -> Vec<Plane> {
        (0..count).map(|stream| Prg::new(&[1; 16]).plane(stream, len)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn gathers_bit_by_bit(count in 1..140u64, len in 1..1100usize, places in prop::collection::vec(0..1200u32, 0..1100)) {
            let planes = planes(count, len);
            let expected = |plane: &Plane| {
                Plane::from_fn(places.len(), |i| (places[i] as usize) < len && plane.get(places[i] as usize))
            };
            let expected: Vec<Plane> = planes.iter().map(expected).collect();
            for isa in Isa::available() {
                prop_assert_eq!(&isa.as_best(|| gather(&planes.iter().collect::<Vec<_>>(), &places)), &expected);
            }
        }

        #[test]
        fn sending_back_is_the_transpose_of_gathering(count in 1..140u64, places in prop::collection::vec(0..700u32, 1..1100)) {
            let (planes, weights) = (planes(count, 700), [3, 1 << 63, 77].map(Element));
            let planes: Vec<&Plane> = planes.iter().collect();
            let gathered = gather(&planes, &places);
            let random = RowVector::random(&Prg::new(&[2; 16]), 0, RowVector::len_for(places.len()));
            for isa in Isa::available() {
                let before = RowVector::weighed(isa, &planes, &weights);
                let after = RowVector::weighed(isa, &gathered.iter().collect::<Vec<_>>(), &weights);
                let sum = Element::dot(random.elements(), after.elements());
                prop_assert_ne!(sum, Element::ZERO);
                prop_assert_eq!(random.sent_back(&places, 700).dot(isa, &before), sum);
            }
        }
    }
}
