//! Planes read as rows: moving them by a list of places, and folding each into a field element.

mod moves;
mod order;
mod vector;
mod words;

pub use self::moves::{advance, gather, scatter, scatter_sums};
pub use self::order::RandomOrder;
pub use self::vector::{RowVector, RowWeights, fold_pieces};

/// The destination of a row that is dropped.
pub const NOWHERE: u32 = u32::MAX;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Element, Isa, Plane, Prg};

    fn planes(count: u64, len: usize) -> Vec<Plane> {
        (0..count).map(|stream| Prg::new(&[1; 16]).plane(stream, len)).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn gathers_bit_by_bit(count in prop_oneof![1..34u64, 1..140u64], len in 1..1100usize, places in prop::collection::vec(0..1200u32, 0..2600), offset in 0..3u32) {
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
        fn scatters_bit_by_bit(count in prop_oneof![1..34u64, 1..140u64], len in 1..2700usize, destinations in destinations()) {
            let planes = planes(count, destinations.len());
            let (masks, others) = (self::planes(count, len), Vec::from_iter(planes.iter().rev().cloned()));
            let sums = Vec::from_iter(planes.iter().zip(&others).map(|(plane, other)| plane ^ other));
            let mut sources = vec![None; 2700];
            destinations.iter().enumerate().for_each(|(row, &to)| sources[to as usize] = Some(row));
            let expected = |plane: &Plane| Plane::from_fn(len, |i| sources[i].is_some_and(|row| plane.get(row)));
            let expected: Vec<Plane> = planes.iter().map(expected).collect();
            for isa in Isa::available() {
                prop_assert_eq!(&isa.as_best(|| scatter(&Vec::from_iter(&planes), &destinations, len)), &expected);
                let terms = [&Vec::from_iter(&others)[..], &Vec::from_iter(&sums)];
                let masked = isa.as_best(|| scatter_sums(terms, &destinations, len, &Vec::from_iter(&masks)));
                prop_assert!(masked.iter().zip(&masks).map(|(plane, mask)| plane ^ mask).eq(expected.iter().cloned()));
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
        fn sending_back_is_the_transpose_of_scattering(count in prop_oneof![1..34u64, 1..140u64], destinations in destinations()) {
            let (planes, rows) = (planes(count, destinations.len()), 2300);
            let (planes, prg) = (&Vec::from_iter(&planes), &Prg::new(&[2; 16]));
            let destinations = Vec::from_iter(destinations.into_iter().map(|to| if to < 2300 { to } else { NOWHERE }));
            let scattered = scatter(planes, &destinations, rows);
            for isa in Isa::available() {
                let weights = RowWeights::new(isa, prg, planes.len(), rows);
                let (u, v, sum) = (weights.sent_back(&destinations), weights.weigh(planes), weights.claim(&Vec::from_iter(&scattered)));
                let (grid, product) = u.grid(&v, Some(&v));
                prop_assert!(sum != Element::ZERO && product == sum);
                prop_assert_eq!([0, 1, 3, 4, 9, 10, 12, 13].map(|point| grid[point]).into_iter().sum::<Element>(), sum);

                // The point (inf, 1, inf) has the sum of the pieces 2, 3, 6 and 7.
                let (pieces, lines) = ([0, 0, 1, 1, 0, 0, 1, 1].map(Element), RowVector::piece_lines(destinations.len()));
                prop_assert_eq!(Element::dot_lines(isa, &u.fold(&pieces, lines), &v.fold(&pieces, lines)), grid[23]);
            }
        }
    }

    /// Two equal errors would cancel if their places had one weight.
    #[test]
    fn each_bit_of_each_row_has_a_weight_of_its_own() {
        for count in [8, 9, 32, 66] {
            let (rows, zeros) = (600, Plane::zeros(600));
            let weights = RowWeights::new(Isa::best(), &Prg::new(&[3; 16]), count, rows);
            let of_bit = |(plane, row): (usize, usize)| {
                let (mut planes, error) = (vec![&zeros; count], Plane::from_fn(rows, |at| at == row));
                planes[plane] = &error;
                weights.claim(&planes).0
            };
            let bits = (0..count).flat_map(|plane| (0..rows).map(move |row| (plane, row)));
            assert_eq!(
                std::collections::HashSet::<u64>::from_iter(bits.map(of_bit).chain([0])).len(),
                count * rows + 1
            );
        }
    }

    fn destinations() -> impl Strategy<Value = Vec<u32>> {
        let all = Just(Vec::from_iter(0..2700)).prop_shuffle();
        (all, 200..2700usize).prop_map(|(all, rows)| all[..rows].to_vec())
    }
}
