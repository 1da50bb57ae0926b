//! Repeating each row a secret number of times, up to a public number of rows in all.
//!
//! The rows with a count are compacted, a butterfly network runs backwards to send each to the place
//! of its first copy, and a running XOR fills the gaps for free (after Krastnikov et al., VLDB 2020).

use trefoil_gates::{Circuit, Route, Shape, Steps, Wire};

use crate::add::subtract;
use crate::butterfly::{Butterfly, exchange};
use crate::compact::{Packed, prefix_sum};
use crate::compare::{less, less_than_constant};
use crate::sort::{compact, way_to_front};
use crate::word::{self, bits_for, resize};

/// The result of [`expand`].
#[derive(Clone, Debug)]
pub struct Expanded {
    /// Which rows are copies. They come first, in the order of their originals.
    pub valid: Wire,
    /// Among those, the first copy of each row.
    pub first: Wire,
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
    let mut steps = Vec::new();
    for &wire in &originals {
        let previous = c.shift_rows(front, wire, 1);
        let step = c.xor(wire, previous);
        steps.push(c.and(valid, step));
    }
    let places = &originals[..place_width];
    let first = distribute(c, front, &[valid], places, to)[0];
    // Once the network has marked the places, wide rows get there for less by undoing a compaction.
    let steps = match way_to_front(c, to, first, steps.len(), to) {
        Some(way) => {
            let append = Route::append(&[front], to);
            let steps = Vec::from_iter(steps.iter().map(|&step| c.route(&append, &[step])));
            way.back(c, &steps)
        }
        None => distribute(c, front, &[&[valid], &steps[..]].concat(), places, to).split_off(1),
    };
    let copies: Vec<Wire> = steps.iter().map(|&step| running_xor(c, to, step)).collect();

    let place: Vec<Wire> = (0..place_width + 1).map(|bit| c.row_index_bit(to, bit as u32)).collect();
    let total = word::mask(c, !overflow, &resize(&total, place_width + 1));
    let total: Vec<Wire> = total.iter().map(|&wire| everywhere(c, to, wire)).collect();
    Expanded {
        valid: less(c, &place, &total),
        first,
        copy: subtract(c, &place, &copies[..place_width], count.len().min(place_width)),
        wires: copies[place_width..].to_vec(),
        overflow,
    }
}

/// The bit of a single row, in all rows of `shape`.
pub fn everywhere(c: &mut Circuit, shape: Shape, wire: Wire) -> Wire {
    let wire = c.replicate(wire, shape.with_len(1));
    c.spread(wire, shape.len)
}

/// Sends packed rows, whose first wire says that they are real, to rising `places`.
/// Every other row must be all zeros.
pub fn distribute(c: &mut Circuit, from: Shape, wires: &[Wire], places: &[Wire], to: Shape) -> Vec<Wire> {
    let mut rows = Butterfly::new(from, &[wires, places].concat());
    for layer in (0..places.len()).rev() {
        let mut pairs = rows.pairs(c, 1 << layer);
        let swap = switches(c, [&mut pairs.low, &mut pairs.high], wires.len() + layer);
        rows = pairs.exchange(c, swap);
        rows.truncate(to.rows().next_multiple_of(1 << layer));
    }
    rows.rows(c, to)
}

/// The same for a table so large that a copy of it matters. Chunks of `from` and of `to` are equally long.
///
/// The layers that cross chunks pair rows at the same place, so one stage does them all, and each of its tasks takes a
/// strip of every chunk. Then no stage has more rows than `to`, though the network is as long as the next power of two.
pub fn distribute_in_strips(
    c: &mut Circuit,
    from: Shape,
    wires: &[Wire],
    places: &[Wire],
    to: Shape,
) -> Vec<Wire> {
    let inner = to.len.ilog2() as usize;
    if places.len() <= inner {
        return distribute(c, from, wires, places, to);
    }
    let strip = (to.len >> (places.len() - inner)).max(1);
    let (tasks, mut lines) = (to.len / strip, from.chunks);
    let into_strips = transposed(from, strip);
    let in_strips = |&wire: &Wire| {
        // A stored plane can only be read whole, so it is copied out first.
        let wire = if c.is_stored(wire) { c.cut(wire) } else { wire };
        c.route(&into_strips, &[wire])
    };
    let mut columns: Vec<Wire> = wires.iter().chain(places).map(in_strips).collect();
    for layer in (0..places.len() - inner).rev() {
        let (paired, distance) = (lines.next_multiple_of(2 << layer), strip << layer);
        let sides = |&wire: &Wire| {
            let padded = c.concat(tasks, &[(wire, lines * strip), (Wire::ZERO, (paired - lines) * strip)]);
            c.unzip(padded, distance)
        };
        let (mut low, mut high): (Vec<Wire>, Vec<Wire>) = columns.iter().map(sides).unzip();
        let swap = switches(c, [&mut low, &mut high], wires.len() + inner + layer);
        lines = paired.min(to.chunks.next_multiple_of(1 << layer));
        let exchanged = |(low, high): (Wire, Wire)| {
            let (low, high) = exchange(c, swap, low, high);
            let both = c.zip(Shape::new(tasks, paired * strip / 2), low, high, distance);
            c.slice(both, 0, lines * strip)
        };
        columns = low.into_iter().zip(high).map(exchanged).collect();
    }
    let out_of_strips = transposed(Shape::new(tasks, lines * strip), strip);
    let columns: Vec<Wire> = columns.into_iter().map(|wire| c.route(&out_of_strips, &[wire])).collect();
    distribute(c, out_of_strips.shape(), &columns[..wires.len()], &columns[wires.len()..], to)
}

/// Each new chunk has the strip of its own number from every old one.
fn transposed(from: Shape, strip: usize) -> Route {
    let to = Shape::new(from.len / strip, from.chunks * strip);
    Route::transposed(from, Steps::chunks(from), strip, to.chunks, to)
}

/// Which pairs must change places. It takes out of both sides the column with this layer's bit of their places.
fn switches(c: &mut Circuit, [low, high]: [&mut Vec<Wire>; 2], column: usize) -> Wire {
    let (low_bit, high_bit) = (low.remove(column), high.remove(column));
    // If both rows are real, they want opposite ends.
    let high_sinks = c.and(high[0], !high_bit);
    c.or(low_bit, high_sinks)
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
    // The stage that finds the totals hands its rows on, since a later one would fetch them from other chunks again.
    let inside = if shape.chunks > 1 && c.is_fetched(wire) { c.cut(inside) } else { inside };
    c.xor(before, inside)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn strips_bring_each_row_to_its_place(
            (chunks, level, density) in (1..20usize, 0..7u32, 0..=8u8),
            draws in prop::collection::vec(0..8u8, 20 << 6),
        ) {
            let to = Shape::new(chunks, 1 << level);
            let mut places: Vec<u128> = (0..to.rows()).filter(|&row| draws[row] < density).map(|row| row as u128).collect();
            let (count, from) = (places.len(), Shape::new(places.len().div_ceil(to.len).max(1), to.len));
            let mut expected = vec![0; to.rows()];
            places.iter().for_each(|&place| expected[place as usize] = 2 * place + 1);
            places.resize(from.rows(), 0);

            let mut bench = Bench::default();
            let places = bench.number(from, bits_for(to.rows() as u128 - 1), &places);
            let wires = [vec![bench.bit(from, |row| row < count)], places.clone()].concat();
            let moved = distribute_in_strips(&mut bench.circuit, from, &wires, &places, to);
            prop_assert_eq!(&bench.run(&[(to, moved)])[0], &expected);
        }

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
            let Expanded { valid, wires, copy, overflow, .. } = expand(&mut bench.circuit, from, &count, &wires, to);
            let rows = bench.run(&[(to, vec![valid]), (to, wires), (to, copy), (Shape::single(1), vec![overflow])]);
            prop_assert_eq!(rows[3][0] == 1, expected.len() > to.rows());
            if expected.len() <= to.rows() {
                let real = (0..to.rows()).filter(|&row| rows[0][row] == 1);
                prop_assert_eq!(real.map(|row| (rows[1][row], rows[2][row])).collect::<Vec<_>>(), expected);
            }
        }
    }
}
