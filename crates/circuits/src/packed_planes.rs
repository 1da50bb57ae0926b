//! Wires of any shapes, packed into planes of one shape, so that they can be stored with a table.
//!
//! Each chunk of the table takes an equal part of each wire. A wire with as many chunks as the table
//! stays in its chunks.

use std::ops::Range;

use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

/// The room that has been given out in the planes.
#[derive(Clone, Debug)]
pub struct PackedPlanes {
    host: Shape,
    /// The bits that are taken in each chunk, counted through its planes.
    taken: usize,
}

/// Where one wire lies in an [`PackedPlanes`].
#[derive(Clone, Debug)]
pub struct PackedRange {
    host: Shape,
    shape: Shape,
    bits: Range<usize>,
}

impl PackedPlanes {
    /// An empty annex to a table of the shape `host`.
    pub fn new(host: Shape) -> PackedPlanes {
        PackedPlanes { host, taken: 0 }
    }

    /// Makes room for a wire.
    pub fn reserve(&mut self, shape: Shape) -> PackedRange {
        // Whole words are quicker to move.
        let part = shape.rows().div_ceil(self.host.chunks).next_multiple_of(self.host.len.div_ceil(256));
        self.taken += part;
        PackedRange { host: self.host, shape, bits: self.taken - part..self.taken }
    }

    /// How many planes [`PackedPlanes::pack`] makes.
    pub fn planes(&self) -> usize {
        self.taken.div_ceil(self.host.len)
    }

    /// The planes that hold the wires, which come in the order of their berths.
    pub fn pack(&self, c: &mut Circuit, wires: &[(&PackedRange, Wire)]) -> Vec<Wire> {
        let Shape { chunks, len } = self.host;
        let (mut parts, mut at) = (Vec::new(), 0);
        for &(PackedRange { shape, bits, .. }, wire) in wires {
            assert_eq!(std::mem::replace(&mut at, bits.end), bits.start, "a berth is out of turn");
            parts.push((c.rechunk(*shape, wire, self.host.with_len(bits.len())), bits.len()));
        }
        assert_eq!(at, self.taken, "a berth is empty");
        parts.push((Wire::ZERO, at.next_multiple_of(len) - at));
        let all = c.concat(chunks, &parts);
        (0..self.planes()).map(|plane| c.slice(all, plane * len, len)).collect()
    }
}

impl PackedRange {
    /// The wire that was packed here. `plane` gives one of the annex's planes.
    pub fn read(&self, c: &mut Circuit, mut plane: impl FnMut(&mut Circuit, usize) -> Wire) -> Wire {
        let (Range { start, end }, len) = (self.bits.clone(), self.host.len);
        let planes = start / len..end.div_ceil(len);
        let in_chunk = |chunk: usize| {
            planes.clone().enumerate().map(move |(source, plane)| {
                let (start, end) = (start.max(plane * len), end.min((plane + 1) * len));
                Piece::Range { source, chunk, start: start - plane * len, len: end - start }
            })
        };
        let pieces = (0..self.host.chunks).flat_map(in_chunk);
        let route = Route::packed(vec![self.host; planes.len()], pieces, self.shape);
        let sources: Vec<Wire> = planes.map(|number| plane(c, number)).collect();
        c.route(&route, &sources)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn gives_back_what_was_packed(
            host in (1..5usize, prop_oneof![1..20usize, Just(1024)]),
            shapes in prop::collection::vec((1..6usize, 1..40usize), 1..6),
            bits in prop::collection::vec(any::<bool>(), 250),
        ) {
            let (mut bench, mut packed_planes) = (Bench::default(), PackedPlanes::new(Shape::new(host.0, host.1)));
            let shapes: Vec<Shape> = shapes.iter().map(|&(chunks, len)| Shape::new(chunks, len)).collect();
            let packed_ranges: Vec<PackedRange> = shapes.iter().map(|&shape| packed_planes.reserve(shape)).collect();
            let wires: Vec<Wire> = shapes.iter().zip(0..).map(|(&shape, i)| bench.bit(shape, |row| bits[row + i])).collect();
            let planes = packed_planes.pack(&mut bench.circuit, &packed_ranges.iter().zip(wires).collect::<Vec<_>>());
            let read = |packed_range: &PackedRange| (packed_range.shape, vec![packed_range.read(&mut bench.circuit, |_, plane| planes[plane])]);
            let outputs: Vec<_> = packed_ranges.iter().map(read).collect();
            for (i, found) in bench.run(&outputs).iter().enumerate() {
                prop_assert!(found.iter().enumerate().all(|(row, &bit)| bit == u128::from(bits[row + i])));
            }
        }
    }
}
