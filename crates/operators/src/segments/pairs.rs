//! Listing the pairs of two tables that lie in the same rows, without comparing any.
//!
//! Each *probe* is repeated once for each *source* of its group, so the pairs keep the probes' order. The copies then
//! fetch their sources from a *line*, in which each source is followed by one copy of each of its probes. A copy's place
//! in that line follows from counts alone.

use trefoil_circuits::add::add_rippled;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::expand::{Expanded, everywhere, expand};
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::sort::{placement, places_at_front};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_schema::Extent;

use super::{Op, Regrouped, Segments};
use crate::Table;

/// The result of [`Segments::pairs`].
pub struct Listed {
    /// The columns of both tables. The valid rows are the pairs.
    pub table: Table,
    /// Set in the first row of each probe.
    pub first: Wire,
    /// One row: whether there was too little room. The table is then empty.
    pub overflow: Wire,
}

impl Segments {
    /// Each row of `probes`, beside each row of `sources` that has its segment and its `class`, in the shape `to`.
    /// If it `keeps_unmatched`, a probe with no source has one row, which is not valid. `None` unless a shuffle pays.
    pub fn pairs(
        self,
        c: &mut Circuit,
        class: &[Wire],
        [probes, sources]: [&Table; 2],
        keeps_unmatched: bool,
        to: Shape,
    ) -> Option<Listed> {
        let line = Line::new(c, self, class, [probes, sources], keeps_unmatched, to);
        let Line { shape, places, offered, mut copies } = line;
        let placement = placement(c, shape, &places)?;
        let offered = placement.forward(c, &offered);
        let taken = latest(c, shape, Direction::Forward, offered[0], &offered[1..]).through;
        let taken =
            Vec::from_iter(placement.back(c, &taken).into_iter().map(|wire| c.rechunk(shape, wire, to)));
        copies
            .table
            .columns
            .extend(sources.rewired(to, copies.table.valid, &sources.payload(), &taken).columns);
        Some(copies)
    }
}

/// The copies of the probes, and after them the rows that have the sources.
struct Line {
    shape: Shape,
    /// The pairs and the sources take each of the first places once, and the other rows the rest. Where there is too
    /// little room, none takes part. So the places are a permutation whatever the data.
    places: Vec<Wire>,
    /// Which rows are sources, and then their payload.
    offered: Vec<Wire>,
    copies: Listed,
}

impl Line {
    fn new(
        c: &mut Circuit,
        segments: Segments,
        class: &[Wire],
        [probes, sources]: [&Table; 2],
        keeps_unmatched: bool,
        to: Shape,
    ) -> Line {
        let from = segments.shape;
        let len = Extent::len_beside(from.rows(), to.len);
        let shape = Shape::new((to.rows() + from.rows()).div_ceil(len), len);
        let (width, fetched) = (bits_for(shape.rows() as u128 - 1), sources.payload());
        let boundaries = segments.boundaries(c, class);
        let moving = [&[probes.valid, sources.valid], boundaries.wires(), &fetched].concat();
        let rows = Regrouped::by_equality(c, from, class, &moving);
        let [is_probe, is_source] = [probes.valid, sources.valid].map(|flag| rows.wire(flag));
        let groups = rows.segments(c, &boundaries, class);
        let counted = Counted::new(c, Segments::new(from, groups.first), is_probe, is_source, width);

        let [matches, start, stride] =
            [&counted.matches, &counted.start, &counted.stride].map(|number| rows.wires_back(c, number));
        let has_match = if keeps_unmatched { word::any(c, &matches) } else { Wire::ONE };
        let count = [&[c.xor(matches[0], !has_match)], &matches[1..]].concat();
        let (count, own) = (word::mask(c, probes.valid, &count), probes.payload());
        let Expanded { valid, first, wires, overflow, .. } =
            expand(c, from, &count, &[&start[..], &stride, &[has_match], &own].concat(), to);
        let (start, rest) = wires.split_at(width);
        let (stride, rest) = rest.split_at(width);
        let table = probes.rewired(to, c.and(valid, rest[0]), &own, &rest[1..]);
        let passed = Segments::new(to, first).before(c, Direction::Forward, Op::Sum, stride);
        let places = add_rippled(c, start, &passed, Wire::ZERO, width);

        let fits = everywhere(c, from, !overflow);
        let (is_source, append) = (c.and(is_source, fits), Route::append(&[to, from], shape));
        let takes_part = c.route(&append, &[table.valid, is_source]);
        let places =
            Vec::from_iter(places.iter().zip(&counted.places).map(|(&a, &b)| c.route(&append, &[a, b])));
        let others = places_at_front(c, shape, takes_part);
        let offered = [is_source].into_iter().chain(fetched.iter().map(|&wire| rows.wire(wire)));
        Line {
            shape,
            places: word::mux(c, takes_part, &places, &others),
            offered: offered.map(|wire| c.route(&append, &[Wire::ZERO, wire])).collect(),
            copies: Listed { table, first: c.and(valid, first), overflow },
        }
    }
}

/// Where the rows of each group will be in the line.
struct Counted {
    /// At a source, its place.
    places: Vec<Wire>,
    /// At a probe, the number of its copies, the place of the first, and the distance from each to the next.
    matches: Vec<Wire>,
    start: Vec<Wire>,
    stride: Vec<Wire>,
}

impl Counted {
    fn new(c: &mut Circuit, groups: Segments, is_probe: Wire, is_source: Wire, width: usize) -> Counted {
        let [probe, source] = [is_probe, is_source].map(|flag| word::resize(&[flag], width));
        let rank = groups.through(c, Direction::Forward, Op::Sum, &probe);
        let later = groups.before(c, Direction::Backward, Op::Sum, &probe);
        let stride = add_rippled(c, &rank, &later, Wire::ONE, width);
        let taken = word::mask(c, is_source, &stride);
        let places = prefix_sum(c, groups.shape, &taken, width).before;
        let base = groups.spread(c, Direction::Forward, &places);
        let start = add_rippled(c, &base, &rank, Wire::ZERO, width);
        Counted { places, matches: groups.whole(c, Op::Sum, &source), start, stride }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;
    use trefoil_gates::rows::Shuffles;

    use super::*;

    proptest! {
        /// The places are opened. Rows may be in both tables, and the room is often too small.
        #[test]
        fn the_places_are_a_permutation_whatever_the_bits(
            (chunks, len, to_chunks, to_level, class_bits) in (1..4usize, 2..9usize, 1..4usize, 1..5u32, 0..3usize),
            (keeps_unmatched, draws) in (any::<bool>(), prop::collection::vec(any::<u8>(), 24)),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            bench.circuit.shuffles = Shuffles::Always;
            let [stays, probes, sources, low, high] = [7, 8, 48, 64, 128].map(|mask| bench.bit(shape, |row| draws[row] & mask != 0));
            let tables = [probes, sources].map(|valid| Table { shape, valid, columns: Default::default() });
            let (segments, to) = (Segments::new(shape, !stays), Shape::new(to_chunks, 1 << to_level));
            let line = Line::new(&mut bench.circuit, segments, &[low, high][..class_bits], tables.each_ref(), keeps_unmatched, to);
            let mut places = bench.run(&[(line.shape, line.places)]).remove(0);
            places.sort_unstable();
            prop_assert_eq!(places, Vec::from_iter(0..line.shape.rows() as u128));
        }
    }
}
