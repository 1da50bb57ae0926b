//! Repeating each row a secret number of times, up to a public number of rows in all.
//!
//! The rows with a count are compacted, a butterfly network runs backwards to send each to the place
//! of its first copy, and a running XOR fills the gaps for free (after Krastnikov et al., VLDB 2020).

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::subtract;
use crate::butterfly::Butterfly;
use crate::compact::{Packed, compact, prefix_sum};
use crate::compare::{less, less_than_constant};
use crate::word::{self, bits_for, resize};

/// The result of [`expand`].
#[derive(Clone, Debug)]
pub struct Expanded {
    /// Which rows are copies. They come first, in the order of their originals.
    pub valid: Wire,
    /// The copies' bits.
    pub wires: Vec<Wire>,
    /// Which copy of its original each row is, from 0.
    pub copy: Vec<Wire>,
    /// One row: whether there were more copies than room. No row is then valid.
    pub overflow: Wire,
}

/// Each row `count` times, in a table of the shape `to`, whose chunks are a power of two long.
pub fn expand(c: &mut Circuit, from: Shape, count: &[Wire], wires: &[Wire], to: Shape) -> Expanded {
    let place_width = bits_for(to.rows() as u128 - 1);
    let sums = prefix_sum(c, from, count, count.len() + bits_for(from.rows() as u128));
    let total: Vec<Wire> = sums.through.iter().map(|&wire| last_row(c, from, wire)).collect();
    let overflow = !less_than_constant(c, &total, to.rows() as u128 + 1);

    let wanted = word::any(c, count);
    let originals = [&resize(&sums.before, place_width), wires].concat();
    let front = Shape::new(from.rows().div_ceil(to.len).min(to.chunks), to.len);
    let Packed { valid, wires: originals } = compact(c, from, wanted, &originals, front);
    let mut steps = vec![valid];
    for &wire in &originals {
        let previous = c.shift_rows(front, wire, 1);
        let step = c.xor(wire, previous);
        steps.push(c.and(valid, step));
    }
    let steps = distribute(c, front, &steps, &originals[..place_width], to);
    let copies: Vec<Wire> = steps[1..].iter().map(|&step| running_xor(c, to, step)).collect();

    let place: Vec<Wire> = (0..place_width + 1).map(|bit| c.row_index_bit(to, bit as u32)).collect();
    let total = word::mask(c, !overflow, &resize(&total, place_width + 1));
    let everywhere = |&wire: &Wire| {
        let wire = c.replicate(wire, to.with_len(1));
        c.spread(wire, to.len)
    };
    let total: Vec<Wire> = total.iter().map(everywhere).collect();
    Expanded {
        valid: less(c, &place, &total),
        copy: subtract(c, &place, &copies[..place_width], count.len().min(place_width)),
        wires: copies[place_width..].to_vec(),
        overflow,
    }
}

/// Sends packed rows, whose first wire says that they are real, to rising `places`.
/// Every other row must be all zeros.
pub fn distribute(c: &mut Circuit, from: Shape, wires: &[Wire], places: &[Wire], to: Shape) -> Vec<Wire> {
    let mut rows = Butterfly::new(from, &[wires, places].concat());
    for layer in (0..places.len()).rev() {
        let mut pairs = rows.pairs(c, 1 << layer);
        let [low_bit, high_bit] =
            [&mut pairs.low, &mut pairs.high].map(|side| side.remove(wires.len() + layer));
        // If both rows are real, they want opposite ends.
        let high_sinks = c.and(pairs.high[0], !high_bit);
        let swap = c.or(low_bit, high_sinks);
        rows = pairs.exchange(c, swap);
        rows.truncate(to.rows().next_multiple_of(1 << layer));
    }
    rows.rows(c, to)
}

fn last_row(c: &mut Circuit, shape: Shape, wire: Wire) -> Wire {
    let ends = c.slice(wire, shape.len - 1, 1);
    let ends = c.gather(shape.with_len(1), ends);
    c.slice(ends, shape.chunks - 1, 1)
}

/// The XOR of each row and all before it, across chunks. Free.
pub fn running_xor(c: &mut Circuit, shape: Shape, wire: Wire) -> Wire {
    let (each, all) = (shape.with_len(1), Shape::single(shape.chunks));
    let totals = c.parity(wire, shape.len);
    let totals = c.gather(each, totals);
    let through = c.prefix_xor(all, totals);
    let before = c.shift(all, through, 1);
    let before = c.scatter(before, each);
    let (before, inside) = (c.spread(before, shape.len), c.prefix_xor(shape, wire));
    c.xor(before, inside)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn repeats_each_row_or_reports_overflow(
            (chunks, len, to_chunks, to_level, most) in (1..6usize, 1..8usize, 1..12usize, 0..6u32, 1..8u128),
            draws in prop::collection::vec(0..1000u128, 48),
        ) {
            let (from, to) = (Shape::new(chunks, len), Shape::new(to_chunks, 1 << to_level));
            let counts: Vec<u128> = draws[..from.rows()].iter().map(|draw| draw % (most + 1) * (draw / 500)).collect();
            let expected: Vec<(u128, u128)> =
                counts.iter().zip(&draws).flat_map(|(&count, &value)| (0..count).map(move |copy| (value, copy))).collect();

            let mut bench = Bench::default();
            let (count, wires) = (bench.number(from, 3, &counts), bench.number(from, 10, &draws));
            let Expanded { valid, wires, copy, overflow } = expand(&mut bench.circuit, from, &count, &wires, to);
            let rows = bench.run(&[(to, vec![valid]), (to, wires), (to, copy), (Shape::single(1), vec![overflow])]);
            prop_assert_eq!(rows[3][0] == 1, expected.len() > to.rows());
            if expected.len() <= to.rows() {
                let real = (0..to.rows()).filter(|&row| rows[0][row] == 1);
                prop_assert_eq!(real.map(|row| (rows[1][row], rows[2][row])).collect::<Vec<_>>(), expected);
            }
        }
    }
}
