//! Keys that sort each run of rows in its own place, in hardly more bits than a row's number and its value.
//!
//! The run's number, the value and the row's number would do, but a comparison takes a gate for every bit. A short run needs
//! few bits to tell its rows apart, and the numbers of a long run's rows leave room for many.

use trefoil_gates::{Circuit, Shape, Wire};

use super::tags;
use crate::add::{add, subtract};
use crate::scan::{Direction, latest};
use crate::word::{self, bits_for};

/// A run's length is rounded up to a power of two to this power.
pub(crate) const ROUNDING_BITS: usize = 2;

/// Numbers in the order of the runs that begin at `first`, then of `value`, and then of the rows. **No two are equal,
/// whatever the bits** (`docs/shuffle.md`).
///
/// Row `a + i` of a run that begins at `a` gets `4 a 2^v + value m + i`. Here `v` is the value's width, and `m` the least
/// power of four that is no less than the run's length.
pub(super) fn distinct_keys(c: &mut Circuit, shape: Shape, first: Wire, value: &[Wire]) -> Vec<Wire> {
    let row = tags(c, shape);
    let own = word::mask(c, first, &row);
    let start = latest(c, shape, Direction::Forward, first, &own).through;
    let place = subtract(c, &row, &start, row.len());

    let most = row.len().div_ceil(ROUNDING_BITS);
    let (mut digits, mut is_reached) = (Vec::new(), Wire::ZERO);
    for (below, digit) in place.chunks(ROUNDING_BITS).enumerate().rev() {
        is_reached = word::any(c, &[digit, &[is_reached]].concat());
        let change =
            word::mask(c, is_reached, &word::constant((below ^ (below + 1)) as u128, bits_for(most as u128)));
        digits = word::xor(c, &digits, &change);
    }
    let last = !c.shift_rows(shape, !first, -1);
    let of_last = latest(c, shape, Direction::Backward, last, &digits).through;

    let shifted =
        Vec::from_iter((0..=most).map(|by| [&vec![Wire::ZERO; by * ROUNDING_BITS], value].concat()));
    let flags = word::one_hot(c, Wire::ONE, &of_last, most + 1);
    let value_above =
        word::select(c, &Vec::from_iter(flags.into_iter().zip(shifted.iter().map(Vec::as_slice))));
    let unit = value.len() + ROUNDING_BITS;
    let mut key = word::resize(&word::xor(c, &value_above, &place), unit + row.len());
    let high = key.split_off(unit);
    [key, add(c, &high, &start, row.len())].concat()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        /// Comparisons of the keys are opened, so a tie would tell of the data.
        #[test]
        fn the_keys_rise_strictly_by_run_value_and_row_whatever_the_bits(
            (chunks, len, bits, rarity) in (1..5usize, 2..80usize, 1..6usize, prop_oneof![1..5u32, 5..400u32]),
            draws in prop::collection::vec((0..400u32, prop_oneof![Just(0), Just(31), 0..32u128]), 320),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            let is_first = |row: usize| draws[row].0 % rarity == 0;
            let values = Vec::from_iter(draws.iter().map(|draw| draw.1 % (1 << bits)));
            let (first, value) = (bench.bit(shape, is_first), bench.number(shape, bits, &values));
            let keys = distinct_keys(&mut bench.circuit, shape, first, &value);
            let keys = bench.run(&[(shape, keys)]).remove(0);

            let mut rows = Vec::from_iter(0..shape.rows());
            rows.sort_by_cached_key(|&row| ((0..=row).filter(|&row| is_first(row)).count(), values[row]));
            prop_assert!(rows.windows(2).all(|pair| keys[pair[0]] < keys[pair[1]]));
        }
    }
}
