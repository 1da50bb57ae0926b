//! `NTILE` of all a table's rows, which stay where they are.
//!
//! The key at each border between tiles is found as a percentile is, a digit at a time, and for all borders together.
//! That takes about four gates a row for each bit and border. Rows that have that very key go by their places.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less;
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::sort::would_shuffle;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::Type;

use crate::aggregate::{Search, search_all_rows};
use crate::segments::Regrouped;
use crate::{Number, Value};

/// With a wider key, the search takes more rounds than a sort.
const MAX_SEARCHED_BITS: usize = 80;

/// For each `valid` row, which of so many tiles it is in, from 0, in the order of `key` and then of the rows.
/// Only the tiles in `borders` are told from the one before.
pub fn tiles(c: &mut Circuit, shape: Shape, valid: Wire, key: &[Wire], count: u32, borders: &[u32]) -> Value {
    let key = Vec::from_iter(key.iter().copied().filter(|bit| bit.as_constant().is_none()));
    let is_searched = key.len() <= MAX_SEARCHED_BITS && would_shuffle(c, shape, key.len(), key.len() + 1);
    if !is_searched && !key.is_empty() {
        let sorted = Regrouped::new(c, shape, &key, &[valid]);
        let tile = tiles(c, shape, sorted.wire(valid), &[], count, borders);
        return sorted.back(c, &tile);
    }
    let sizes = rows_before_borders(c, shape, valid, count, borders);
    let (mut tile, mut last) = (Vec::new(), 0);
    for (is_before, &border) in
        least_rows(c, shape, valid, &key, (&sizes, borders.len())).into_iter().zip(borders)
    {
        let change =
            word::mask(c, !is_before, &word::constant((border ^ last).into(), bits_for(border.into())));
        (tile, last) = (word::xor(c, &tile, &change), border);
    }
    Value::exact(Type::Integer, Number::new(&tile, 0, last))
}

/// A row for each border. The first `rows % count` tiles have one row more than the others.
fn rows_before_borders(c: &mut Circuit, shape: Shape, valid: Wire, count: u32, borders: &[u32]) -> Vec<Wire> {
    let rows = count_rows(c, shape, &[valid]);
    let rows = Number::unsigned(&Vec::from_iter(rows.into_iter().map(|bit| c.spread(bit, borders.len()))));
    let bit = |place| c.each_chunk(Shape::single(borders.len()), |row| borders[row] >> place & 1 == 1);
    let tiles = Vec::from_iter((0..bits_for(count.into())).map(bit));
    let large = rows.modulo(c, count).binary(c);
    let are_all_large = less(c, &tiles, &large);
    let extra = Number::unsigned(&word::mux(c, are_all_large, &tiles, &large));
    rows.over(c, count).times(c, &Number::unsigned(&tiles)).plus(c, &extra).binary(c)
}

/// For each of the `searches` rows of `sizes`, a flag in so many of the `valid` rows with the least keys.
fn least_rows(
    c: &mut Circuit,
    shape: Shape,
    valid: Wire,
    key: &[Wire],
    (sizes, searches): (&[Wire], usize),
) -> Vec<Wire> {
    let rank = |row: usize| Number::unsigned(&Vec::from_iter(sizes.iter().map(|&bit| c.slice(bit, row, 1))));
    let ranks = Vec::from_iter((0..searches).map(rank));
    let searches = search_all_rows(c, shape, (key, valid), &ranks);
    let flag = |Search { rank, found, agrees }: Search| {
        let border = in_every_row(c, shape, &found);
        let is_less = less(c, key, &border);
        let (is_below, is_tied_before) = (c.and(valid, is_less), share_out(c, shape, &[agrees], &rank)[0]);
        c.xor(is_below, is_tied_before)
    };
    searches.into_iter().map(flag).collect()
}

/// What each row gets of a `supply`, if the rows take what they `want` in turn.
fn share_out(c: &mut Circuit, shape: Shape, want: &[Wire], supply: &[Wire]) -> Vec<Wire> {
    if !shape.len.is_multiple_of(2) {
        let taken = prefix_sum(c, shape, want, supply.len()).before;
        let supply = in_every_row(c, shape, supply);
        let [_, left] = take(c, &supply, &taken);
        let [own, _] = take(c, &left, want);
        return own;
    }
    let (half, width) = (shape.with_len(shape.len / 2), want.len());
    let (earlier, later): (Vec<_>, Vec<_>) = want.iter().map(|&bit| c.unzip(bit, 1)).unzip();
    let both = add(c, &earlier, &later, width + 1);
    let both = share_out(c, half, &both, supply);
    let [earlier, later] = take(c, &both, &earlier);
    (0..width).map(|bit| c.zip(half, earlier[bit], later[bit], 1)).collect()
}

/// As much of `want` as the `supply` has, and what is then left.
fn take(c: &mut Circuit, supply: &[Wire], want: &[Wire]) -> [Vec<Wire>; 2] {
    let mut left = subtract(c, supply, want, supply.len().max(want.len()) + 1);
    let is_short = left.pop().expect("it has a sign");
    [word::resize(&word::mux(c, is_short, supply, want), want.len()), word::mask(c, !is_short, &left)]
}

/// A number of one row, in every row of `shape`.
fn in_every_row(c: &mut Circuit, shape: Shape, number: &[Wire]) -> Vec<Wire> {
    let own = Number::unsigned(number);
    let everywhere = Value::exact(Type::Integer, own).in_every_row(c, shape).number(c).binary(c);
    word::resize(&everywhere, number.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;
    use trefoil_gates::rows::Shuffles;

    use super::*;

    proptest! {
        #[test]
        fn tiles_are_those_of_a_stable_sort(
            (chunks, len, count, keys) in (1..5usize, 1..25usize, 2..12usize, 1..32u128),
            rows in prop::collection::vec((any::<bool>(), 0..32u128), 100),
            searches: bool,
        ) {
            let shape = Shape::new(chunks, len);
            let key = Vec::from_iter(rows[..shape.rows()].iter().map(|row| row.1 % keys));
            let mut order = Vec::from_iter((0..shape.rows()).filter(|&row| rows[row].0));
            order.sort_by_key(|&row| key[row]);
            let size = |tile: usize| (order.len() + count - 1 - tile) / count;
            let expected = Vec::from_iter((0..count).flat_map(|tile| vec![tile as u128; size(tile)]));

            let mut bench = Bench::default();
            bench.circuit.shuffles = if searches { Shuffles::Always } else { Shuffles::Never };
            let (valid, key) = (bench.bit(shape, |row| rows[row].0), bench.number(shape, 5, &key));
            let c = &mut bench.circuit;
            let bits = tiles(c, shape, valid, &key, count as u32, &Vec::from_iter(1..count as u32)).number(c).binary(c);
            let found = bench.run(&[(shape, bits)]);
            prop_assert_eq!(Vec::from_iter(order.iter().map(|&row| found[0][row])), expected);
        }
    }
}
