//! Planes read as rows: moving them by a list of places, and folding each into a field element.

mod moves;
mod order;
mod vector;
mod words;

pub use self::moves::{advance, gather, scatter};
pub use self::order::RandomOrder;
pub use self::vector::{RowVector, fold_pieces};

/// The destination of a row that is dropped.
pub const NOWHERE: u32 = u32::MAX;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Element, Isa, Line, Plane, Prg};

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
        fn sending_back_is_the_transpose_of_scattering(count in prop_oneof![1..34u64, 1..140u64], destinations in destinations()) {
            let (planes, weights, rows) = (planes(count, destinations.len()), &[1 << 63, 77].map(Element), 2300);
            let (planes, prg) = (&Vec::from_iter(&planes), &Prg::new(&[2; 16]));
            let destinations = Vec::from_iter(destinations.into_iter().map(|to| if to < 2300 { to } else { NOWHERE }));
            let scattered = scatter(planes, &destinations, rows);
            let after = RowVector::Weighed { planes: &Vec::from_iter(&scattered), weights };
            let (u, v) = (RowVector::SentBack { prg, destinations: &destinations }, RowVector::Weighed { planes, weights });
            for isa in Isa::available() {
                let sum = RowVector::Random { prg, rows }.dots(isa, &[after])[0];
                prop_assert_ne!(sum, Element::ZERO);
                prop_assert_eq!(u.dots(isa, &[v, v]), [sum; 2]);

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
