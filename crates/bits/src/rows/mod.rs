//! Planes read as rows: moving them by a list of places, and folding each into a field element.
//!
//! Both turn 64 planes into one word for each row. The eight lanes of a line are transposed side by
//! side, so the words of 512 rows come out in the order of [`word_of`].

mod moves;
mod vector;

pub use self::moves::{advance, gather, scatter, swap_in_turn};
pub use self::vector::{RowVector, fold_pieces};
use crate::Plane;
use crate::simd::{Line, Vector, each_of_eight, prefetch, transpose_eight};

/// The words of 512 rows, or one line of each of 64 planes.
type Block = [Line; 64];
const EMPTY_BLOCK: Block = [Line::ZERO; 64];
/// Long planes all begin in one set of the cache, so each is read and written a *strip* of so many lines at a time.
const STRIP_BLOCKS: usize = 4;

/// Where a row's word lies, among the words of all blocks.
#[inline(always)]
fn word_of(row: u32) -> u32 {
    row & !511 | (row & 63) << 3 | row >> 6 & 7
}

fn lines_of<'a>(planes: &[&'a Plane]) -> Vec<&'a [Line]> {
    assert!(planes.iter().all(|plane| plane.len() == planes[0].len() && plane.len() < 1 << 31));
    planes.iter().map(|plane| plane.lines()).collect()
}

/// Three of the six steps that transpose each lane's square of 64 by 64 bits, on so many groups of eight lines, which fit
/// in registers. The steps within bytes need only the groups that hold planes.
#[inline(always)]
fn take_three_steps<V: Vector, const STRIDE: usize>(block: &mut Block, groups: usize) {
    for (group, part) in (0..groups.min(8) * V::PARTS).map(|at| (at / V::PARTS, at % V::PARTS)) {
        let at = |k: usize| group * (8 / STRIDE) + k * STRIDE;
        let mut lines = [V::splat(0); 8];
        each_of_eight!(k => lines[k] = V::load_part(&block[at(k)], part));
        transpose_eight::<V, STRIDE>(&mut lines);
        each_of_eight!(k => lines[k].store_part(&mut block[at(k)], part));
    }
}

/// The words of the rows of up to 64 planes, from block number `first` on.
#[inline(always)]
fn read_words<V: Vector>(planes: &[&[Line]], first: usize, strip: &mut [Block]) {
    for (number, plane) in planes.iter().enumerate() {
        for (block, line) in strip.iter_mut().zip(&plane[first..]) {
            // No processor follows 64 streams by itself.
            prefetch(std::ptr::from_ref(line).wrapping_add(STRIP_BLOCKS));
            block[number] = V::load(line).line();
        }
    }
    for block in strip {
        block[planes.len()..].fill(Line::ZERO);
        take_three_steps::<V, 1>(block, planes.len().div_ceil(8));
        take_three_steps::<V, 8>(block, 8);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Element, Isa, Prg};

    fn planes(count: u64, len: usize) -> Vec<Plane> {
        (0..count).map(|stream| Prg::new(&[1; 16]).plane(stream, len)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn gathers_bit_by_bit(count in 1..140u64, len in 1..1100usize, places in prop::collection::vec(0..1200u32, 0..2600), offset in 0..3u32) {
            let planes = planes(count, len);
            let source = |i: usize| (places[i] + offset) as usize;
            let expected = |plane: &Plane| {
                Plane::from_fn(places.len(), |i| source(i) < len && plane.get(source(i)))
            };
            let expected: Vec<Plane> = planes.iter().map(expected).collect();
            for isa in Isa::available() {
                prop_assert_eq!(&isa.as_best(|| gather(&planes.iter().collect::<Vec<_>>(), &places, offset)), &expected);
            }
        }

        #[test]
        fn scatters_bit_by_bit(count in 1..140u64, len in 1..2700usize, destinations in destinations()) {
            let planes = planes(count, destinations.len());
            let mut sources = vec![None; 2700];
            destinations.iter().enumerate().for_each(|(row, &to)| sources[to as usize] = Some(row));
            let expected = |plane: &Plane| Plane::from_fn(len, |i| sources[i].is_some_and(|row| plane.get(row)));
            let expected: Vec<Plane> = planes.iter().map(expected).collect();
            for isa in Isa::available() {
                prop_assert_eq!(&isa.as_best(|| scatter(&Vec::from_iter(&planes), &destinations, len)), &expected);
            }
        }

        #[test]
        fn advances_place_by_place(places in prop::collection::vec(0..1u32 << 30, 0..100), by in 0..99u32) {
            let list = |places: &[u32]| Plane::from_bytes(32 * places.len(), bytemuck::cast_slice(places)).unwrap();
            let bits = planes(3, places.len());
            let number = |i: usize| bits.iter().rev().fold(0, |number, bit| 2 * number + u32::from(bit.get(i)));
            let expected: Vec<u32> = places.iter().enumerate().map(|(i, place)| place + by * number(i)).collect();
            for isa in Isa::available() {
                prop_assert_eq!(isa.as_best(|| advance(&list(&places), &Vec::from_iter(&bits), by)), list(&expected));
            }
        }

        #[test]
        fn sending_back_is_the_transpose_of_scattering(count in 1..140u64, destinations in destinations()) {
            let (planes, weights, rows) = (planes(count, destinations.len()), &[1 << 63, 77].map(Element), 2300);
            let (planes, prg) = (&Vec::from_iter(&planes), &Prg::new(&[2; 16]));
            let scattered = scatter(planes, &destinations, rows);
            let after = RowVector::Weighed { planes: &Vec::from_iter(&scattered), weights };
            let (u, v) = (RowVector::SentBack { prg, rows, destinations: &destinations }, RowVector::Weighed { planes, weights });
            for isa in Isa::available() {
                let sum = RowVector::Random { prg, rows }.dot(isa, after);
                prop_assert_ne!(sum, Element::ZERO);
                prop_assert_eq!(u.dot(isa, v), sum);

                let (table, random) = (u.table(isa, v), prg.lines(9, 2));
                prop_assert_eq!(table.iter().step_by(RowVector::PIECES + 1).copied().sum::<Element>(), sum);
                let (alpha, beta) = bytemuck::cast_slice::<Line, Element>(&random).split_at(RowVector::PIECES);
                let folded_rows: Vec<Element> = table.chunks(RowVector::PIECES).map(|row| Element::dot(row, beta)).collect();
                let folded = Element::dot_lines(isa, &u.fold(isa, alpha), &v.fold(isa, beta));
                prop_assert_eq!(folded, Element::dot(alpha, &folded_rows));
            }
        }
    }

    fn destinations() -> impl Strategy<Value = Vec<u32>> {
        let all = Just(Vec::from_iter(0..2700)).prop_shuffle();
        (all, 200..2700usize).prop_map(|(all, rows)| all[..rows].to_vec())
    }
}
