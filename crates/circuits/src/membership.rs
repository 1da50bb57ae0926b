//! Which rows of a long table have their key in a short secret list, without moving the table or opening anything.
//!
//! The table is cut into groups of as many rows as the list has. In each, a bitonic network (Batcher, AFIPS 1968) sorts
//! the keys and merges the list in, which brings each row next to the entries with its key. One bit then goes back
//! through the same switches. For a list of `2^k` entries, a row passes `(k + 1)(k + 4) / 4` comparators.

use trefoil_gates::{Circuit, Route, Shape, Wire};

use crate::butterfly::exchange;
use crate::compare::{equal, less};
use crate::network::Lanes;
use crate::sort::{Rows, sort};
use crate::word;

/// A longer list is taken in parts, so that a task holds no more than two usual chunks.
const MAX_ENTRIES: usize = 1 << 20;

/// Keys, each with a time. Both are unsigned numbers.
#[derive(Clone, Debug)]
pub struct Timed {
    /// The shape of every wire.
    pub shape: Shape,
    pub key: Vec<Wire>,
    pub time: Vec<Wire>,
}

/// For each of `rows`, whether the `list` has an entry with the same key and no earlier time.
///
/// The list is filled up with entries of zeros, so a key of zeros must mean nothing.
pub fn is_listed(c: &mut Circuit, rows: &Timed, list: &Timed) -> Wire {
    let parts = (0..list.shape.rows()).step_by(MAX_ENTRIES).map(|start| {
        let end = list.shape.rows().min(start + MAX_ENTRIES);
        let shape = Shape::single((end - start).next_power_of_two());
        let route = Route::packed(vec![list.shape], Route::rows_of(0, list.shape, start..end), shape);
        let [key, time] =
            [&list.key, &list.time].map(|wires| wires.iter().map(|&it| c.route(&route, &[it])).collect());
        is_in_part(c, rows, &Timed { shape, key, time })
    });
    let hits: Vec<Wire> = parts.collect();
    word::any(c, &hits)
}

/// A chunk is read as a matrix with a line for each entry. Each of its columns is one group.
fn is_in_part(c: &mut Circuit, rows: &Timed, list: &Timed) -> Wire {
    let len = rows.shape.len.next_power_of_two().max(list.shape.len);
    let (shape, lines) = (Shape::new(rows.shape.rows().div_ceil(len), len), list.shape.len);
    let [times, keys] = [(&rows.time, &list.time), (&rows.key, &list.key)].map(|(own, listed)| {
        let pairs = word::pairs(own, listed).into_iter();
        Vec::from_iter(pairs.filter(|(own, listed)| own != listed || own.as_constant().is_none()))
    });
    // Of equal keys and times, the rows come before the entries.
    let (own, listed): (Vec<_>, Vec<_>) =
        [&[(Wire::ZERO, Wire::ONE)], &times[..], &keys].concat().into_iter().unzip();

    let wires = own.iter().map(|&wire| c.rechunk(rows.shape, wire, shape)).collect();
    let mut network = Network {
        rows: Lanes { shape, wires, key_bits: own.len() },
        columns: len / lines,
        switches: Vec::new(),
    };
    (1..=lines.ilog2()).for_each(|level| network.merge_runs(c, 1 << level));
    let sorting = std::mem::take(&mut network.switches);
    let entries = sort(c, &Rows { shape: list.shape, key: listed, payload: Vec::new() }).key;
    network.append_reversed(c, &entries);
    network.merge_runs(c, 2 * lines);

    let hits = network.has_entry_below(c, keys.len());
    let hits = undo(c, network.rows.shape, &network.switches, hits);
    let hits = c.slice(hits, 0, len);
    let hits = undo(c, shape, &sorting, hits);
    c.rechunk(shape, hits, rows.shape)
}

/// Sorts the columns of a matrix, and remembers how.
struct Network {
    rows: Lanes,
    columns: usize,
    /// For each layer, how far apart its pairs lie, and which of them were exchanged.
    switches: Vec<(usize, Wire)>,
}

impl Network {
    /// Sorts each bitonic run of `run` lines. Every second one descends, so that two of them make the next bitonic run.
    fn merge_runs(&mut self, c: &mut Circuit, run: usize) {
        for lines_apart in (0..run.ilog2()).rev().map(|power| 1 << power) {
            let distance = lines_apart * self.columns;
            let (mut low, mut high) = self.rows.unzip(c, distance);
            let pairs_in_run = run / 2 * self.columns;
            let descends = match pairs_in_run < low.shape.len {
                true => c.row_index_bit(low.shape, pairs_in_run.ilog2()),
                false => Wire::ZERO,
            };
            let is_out_of_order = less(c, &high.wires, &low.wires);
            let swap = c.xor(is_out_of_order, descends);
            for (low, high) in low.wires.iter_mut().zip(&mut high.wires) {
                (*low, *high) = exchange(c, swap, *low, *high);
            }
            self.rows = low.zip(c, &high, distance);
            self.switches.push((distance, swap));
        }
    }

    /// Puts the sorted `entries`, last first, below each column.
    fn append_reversed(&mut self, c: &mut Circuit, entries: &[Wire]) {
        let shape = self.rows.shape;
        for (wire, &entry) in self.rows.wires.iter_mut().zip(entries) {
            let reversed = c.reverse(entry);
            let copies = c.replicate(reversed, shape.with_len(shape.len / self.columns));
            let copies = c.spread(copies, self.columns);
            *wire = c.concat(shape.chunks, &[(*wire, shape.len), (copies, shape.len)]);
        }
        self.rows.shape.len *= 2;
    }

    /// Whether a place of a sorted column, or one below it that has the same top `key_bits`, holds an entry.
    fn has_entry_below(&self, c: &mut Circuit, key_bits: usize) -> Wire {
        let Lanes { shape, wires, .. } = &self.rows;
        let below = |c: &mut Circuit, wire, places: usize| c.shift(*shape, wire, -(places as isize));
        let key = &wires[wires.len() - key_bits..];
        let next: Vec<Wire> = key.iter().map(|&wire| below(c, wire, self.columns)).collect();
        let (mut has_entry, mut is_same) = (wires[0], equal(c, key, &next));
        for places in (self.columns.ilog2()..shape.len.ilog2()).map(|power| 1 << power) {
            let (further, is_same_further) = (below(c, has_entry, places), below(c, is_same, places));
            let further = c.and(is_same, further);
            (has_entry, is_same) = (c.or(has_entry, further), c.and(is_same, is_same_further));
        }
        has_entry
    }
}

/// Takes each bit of `wire` back to where its row was before these layers.
fn undo(c: &mut Circuit, shape: Shape, switches: &[(usize, Wire)], wire: Wire) -> Wire {
    switches.iter().rev().fold(wire, |wire, &(distance, swap)| {
        let (low, high) = c.unzip(wire, distance);
        let (low, high) = exchange(c, swap, low, high);
        c.zip(shape.with_len(shape.len / 2), low, high, distance)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    fn timed(bench: &mut Bench, shape: Shape, values: &[(u128, u128)]) -> Timed {
        let (keys, times): (Vec<_>, Vec<_>) = values[..shape.rows()].iter().copied().unzip();
        Timed { shape, key: bench.number(shape, 5, &keys), time: bench.number(shape, 2, &times) }
    }

    proptest! {
        #[test]
        fn finds_the_rows_that_a_later_entry_lists(
            (chunks, len, list_chunks, list_len) in (1..5usize, 1..70usize, 1..3usize, 1..20usize),
            rows in prop::collection::vec((1..32u128, 0..4u128), 280),
            list in prop::collection::vec((0..32u128, 0..4u128), 40),
        ) {
            let (shape, list_shape) = (Shape::new(chunks, len), Shape::new(list_chunks, list_len));
            let is_found = |row: &(u128, u128)| list[..list_shape.rows()].iter().any(|it| it.0 == row.0 && it.1 >= row.1);
            let expected: Vec<u128> = rows[..shape.rows()].iter().map(|row| is_found(row).into()).collect();

            let mut bench = Bench::default();
            let (rows, list) = (timed(&mut bench, shape, &rows), timed(&mut bench, list_shape, &list));
            let hits = is_listed(&mut bench.circuit, &rows, &list);
            prop_assert_eq!(&bench.run(&[(shape, vec![hits])])[0], &expected);
        }
    }
}
