//! The network of [`compact`](crate::compact), with switches that are set once and used many times.
//!
//! It moves a bit between the marked rows of a table and a shorter table of just those rows, for half
//! a gate a row and one round in each layer. The layers that cross chunks pair rows at the same place,
//! so one stage does them all: each of its tasks takes a strip of places from every chunk.

use trefoil_gates::{Circuit, Route, Shape, Steps, Wire};

use crate::butterfly::exchange;
use crate::compact::Ranks;
use crate::word;

/// A task of the layers across chunks has about so many chunks' worth of rows, since it does little with each.
const CHUNKS_PER_STRIP: usize = 4;

/// The wiring, which is public.
#[derive(Clone, Copy, Debug)]
pub struct CompactionNetwork {
    wide: Shape,
    narrow: Shape,
    /// The layers inside a chunk, and those across chunks.
    inner: usize,
    outer: usize,
    /// The places of each chunk that one task of the outer layers takes.
    strip: usize,
}

impl CompactionNetwork {
    /// For a table whose chunks are a power of two long, and whose marked rows fit in `narrow`.
    pub fn new(wide: Shape, narrow: Shape) -> CompactionNetwork {
        assert!(wide.len.is_power_of_two());
        let layers = narrow.rows().min(wide.rows()).next_power_of_two().ilog2() as usize;
        let inner = layers.min(wide.len.ilog2() as usize);
        let strip = (CHUNKS_PER_STRIP * wide.len).div_ceil(wide.chunks).next_power_of_two().min(1 << inner);
        CompactionNetwork { wide, narrow, inner, outer: layers - inner, strip }
    }

    /// The shape of each layer's switches.
    pub fn switch_shapes(&self) -> impl Iterator<Item = Shape> + use<> {
        let [inner, outer] = [self.wide, self.strips()].map(|shape| shape.with_len(shape.len / 2));
        std::iter::repeat_n(inner, self.inner).chain(std::iter::repeat_n(outer, self.outer))
    }

    /// The switches for the rows in which `marked` is set.
    pub fn switches(&self, c: &mut Circuit, marked: Wire) -> Vec<Wire> {
        let mut ranks = Ranks::new(c, self.wide, marked, self.inner + self.outer);
        let pairs = self.wide.with_len(self.wide.len / 2);
        let mut switches: Vec<Wire> =
            (0..self.inner).map(|layer| ranks.next_switches(c, layer, pairs)).collect();
        for layer in self.inner..self.inner + self.outer {
            let pairs = Shape::new(self.lines() / 2, self.wide.len);
            let swap = ranks.next_switches(c, layer, pairs);
            switches.push(c.route(&self.in_strips(pairs, pairs.chunks), &[swap]));
        }
        switches
    }

    /// The marked rows of each wire, in their order, and then zeros. It must be zero in the other rows.
    pub fn narrow(&self, c: &mut Circuit, switches: &[Wire], wires: &[Wire]) -> Vec<Wire> {
        let (inner, outer) = switches.split_at(self.inner);
        let in_strips = self.in_strips(self.wide.with_len(1 << self.inner), self.lines());
        let filled_lines = self.narrow.rows().div_ceil(1 << self.inner).min(1 << self.outer);
        let out_of_strips = self.out_of_strips(filled_lines, self.narrow);
        let narrowed = |&wire: &Wire| {
            let wire = through(c, self.wide, 1, inner.iter().copied().enumerate(), wire);
            // Each place is now taken in one block at most.
            let wire = overlaid(c, self.wide, wire, 1 << self.inner);
            let wire = c.route(&in_strips, &[wire]);
            let wire = through(c, self.strips(), self.strip, outer.iter().copied().enumerate(), wire);
            let wire = overlaid(c, self.strips(), wire, self.strip << self.outer);
            let wire = c.slice(wire, 0, filled_lines * self.strip);
            c.route(&out_of_strips, &[wire])
        };
        wires.iter().map(narrowed).collect()
    }

    /// The inverse of [`CompactionNetwork::narrow`]. It leaves anything in the rows that are not marked.
    pub fn widen(&self, c: &mut Circuit, switches: &[Wire], wire: Wire) -> Wire {
        let (inner, outer) = switches.split_at(self.inner);
        let (places, strip) = (1 << self.inner, self.strip);
        let (lines, tasks) = (Steps { count: 1 << self.outer, rows: places }, self.strips().chunks);
        let to = self.strips().with_len(lines.count * strip);
        let wire = c.route(&Route::transposed(self.narrow, lines, strip, tasks, to), &[wire]);
        let wire = c.tile(wire, self.lines() >> self.outer);
        let wire = through(c, self.strips(), strip, outer.iter().copied().enumerate().rev(), wire);
        let wire = c.route(&self.out_of_strips(self.lines(), self.wide.with_len(places)), &[wire]);
        let wire = c.tile(wire, self.wide.len / places);
        through(c, self.wide, 1, inner.iter().copied().enumerate().rev(), wire)
    }

    /// The chunks, and as many of zeros as the outer layers need for partners.
    fn lines(&self) -> usize {
        self.wide.chunks.next_multiple_of(1 << self.outer)
    }

    /// The rows as the outer layers see them.
    fn strips(&self) -> Shape {
        Shape::new((1 << self.inner) / self.strip, self.lines() * self.strip)
    }

    fn in_strips(&self, from: Shape, lines: usize) -> Route {
        let to = self.strips().with_len(lines * self.strip);
        Route::transposed(from, Steps { count: lines, rows: from.len }, self.strip, to.chunks, to)
    }

    fn out_of_strips(&self, lines: usize, to: Shape) -> Route {
        let from = self.strips().with_len(lines * self.strip);
        Route::transposed(from, Steps::chunks(from), self.strip, lines, to)
    }
}

/// The wires of [`compact`](crate::compact::compact), for a table so large that a copy of it matters. Its chunks are a
/// power of two long. It takes a few more gates, but only two stages write out the rows, and neither more than there are.
pub fn compact_in_strips(c: &mut Circuit, from: Shape, keep: Wire, wires: &[Wire], to: Shape) -> Vec<Wire> {
    let usual = CompactionNetwork::new(from, to);
    let strip = (from.len / usual.lines().next_power_of_two()).clamp(1, usual.strip);
    let network = CompactionNetwork { strip, ..usual };
    let switches = network.switches(c, keep);
    // Masked planes that were made before the switches would have to wait between stages.
    let first_switches = switches[..network.inner].first().map_or(Wire::ZERO, |&swap| c.spread(swap, 2));
    let keep_later = c.after(keep, first_switches);
    let own = word::mask(c, keep_later, wires);
    network.narrow(c, &switches, &own)
}

/// Runs numbered layers, of which layer 0 pairs the rows that are `unit` apart.
fn through(
    c: &mut Circuit,
    shape: Shape,
    unit: usize,
    layers: impl Iterator<Item = (usize, Wire)>,
    wire: Wire,
) -> Wire {
    layers.fold(wire, |wire, (layer, swap)| {
        let (low, high) = c.unzip(wire, unit << layer);
        let (low, high) = exchange(c, swap, low, high);
        c.zip(shape.with_len(shape.len / 2), low, high, unit << layer)
    })
}

/// The XOR of each chunk's blocks of `len` rows.
fn overlaid(c: &mut Circuit, shape: Shape, wire: Wire, len: usize) -> Wire {
    if shape.len == len {
        return wire;
    }
    if !(shape.len / len).is_multiple_of(2) {
        let (first, rest) = (c.slice(wire, 0, len), c.slice(wire, len, shape.len - len));
        let rest = overlaid(c, shape.with_len(shape.len - len), rest, len);
        return c.xor(first, rest);
    }
    let (low, high) = c.unzip(wire, shape.len / 2);
    let both = c.xor(low, high);
    overlaid(c, shape.with_len(shape.len / 2), both, len)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn moves_the_marked_rows_there_and_back(
            (chunks, bits, narrow_len, density) in (1..40usize, 0..5u32, 1..20usize, 0..=16u8),
            slack in 0..3usize,
            draws in prop::collection::vec((0..16u8, any::<bool>()), 640),
        ) {
            let wide = Shape::new(chunks, 1 << bits);
            let is_marked = |row: usize| draws[row].0 < density;
            let is_set = |row: usize| is_marked(row) && draws[row].1;
            let mut kept: Vec<u128> = (0..wide.rows()).filter(|&row| is_marked(row)).map(|row| is_set(row).into()).collect();
            let narrow = Shape::new(kept.len().div_ceil(narrow_len).max(1) + slack, narrow_len);
            kept.resize(narrow.rows(), 0);

            let mut bench = Bench::default();
            let (marked, wire) = (bench.bit(wide, is_marked), bench.bit(wide, is_set));
            let (c, compaction_network) = (&mut bench.circuit, CompactionNetwork::new(wide, narrow));
            let switches = compaction_network.switches(c, marked);
            prop_assert!(switches.iter().zip(compaction_network.switch_shapes()).all(|(&w, shape)| c.shape(w).is_none_or(|own| own == shape)));
            let there = compaction_network.narrow(c, &switches, &[wire])[0];
            let back = compaction_network.widen(c, &switches, there);
            let back = c.and(marked, back);
            let at_once = compact_in_strips(c, wide, marked, &[wire], narrow);
            let found = bench.run(&[(narrow, vec![there]), (wide, vec![back]), (narrow, at_once)]);
            prop_assert_eq!(&found[2], &kept);
            prop_assert_eq!(&found[0], &kept);
            prop_assert_eq!(&found[1], &(0..wide.rows()).map(|row| is_set(row).into()).collect::<Vec<u128>>());
        }
    }
}
