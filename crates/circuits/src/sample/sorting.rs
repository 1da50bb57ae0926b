//! What a finished sort can still do with the lists that it has opened: tell neighbours apart, and go back.

use std::collections::BTreeMap;

use trefoil_gates::rows::Steer;
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use super::{Dealing, Ordered, close, pick};
use crate::compare::equal;
use crate::network::Lanes;
use crate::placement::{routed, unless_constant};

/// A sort by comparisons. Nothing here opens anything.
#[derive(Clone)]
pub(crate) struct Sorting {
    pub(super) table: Shape,
    /// The wires that its shuffle is named after.
    pub(super) name: Vec<Wire>,
    pub(super) ordered: Ordered,
    /// For each sorted wire, its place among those of the ordered rows.
    pub(super) lanes: BTreeMap<Wire, usize>,
}

impl Sorting {
    /// Wires in the sorted order, in that before it. They retrace the rows' way, for four gates each.
    pub fn undo(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let Ordered { shape, bounds, order, ref dealing, .. } = self.ordered;
        let (slot, margin) =
            dealing.as_ref().map_or((shape.len, 0), |dealing| (dealing.slot, dealing.margin));
        unless_constant(wires, |wires| {
            let windows = self.windows(margin);
            let places = c.steer(Steer::Unlay { stride: shape.len, margin, slot }, &[bounds, order]);
            let wires = routed(c, &windows, wires);
            let mut wires = c.pick(places, 0, windows.shape(), &wires);
            if let Some(Dealing { gaps, .. }) = dealing {
                // If this list were made in the stage that deals, all that stage's outputs would wait for it.
                let (gaps, exchange) = ((c.cut(gaps.0), gaps.1), Route::exchange(shape.chunks, slot, slot));
                let places = c.steer(Steer::Undeal { gaps: shape.chunks, slot }, &[gaps]);
                wires = routed(c, &exchange, &wires);
                wires = c.pick(places, 0, exchange.shape(), &wires);
            }
            let wires = c.unshuffle(shape, &self.name, &wires);
            routed(c, &Route::append(&[shape], self.table), &wires)
        })
    }

    /// Set where any of some sorted `wires` differs from the row before, if that is best found within the buckets. Then
    /// one bit is laid out in place of them all.
    pub fn changes(&self, c: &mut Circuit, wires: &[Wire]) -> Option<Wire> {
        let Ordered { shape, ref rows, bounds, order, ref dealing } = self.ordered;
        let Dealing { splitters, margin, .. } = dealing.as_ref()?;
        let secret = wires.iter().filter(|wire| wire.as_constant().is_none());
        let lanes: Vec<usize> = secret.map(|wire| self.lanes.get(wire).copied()).collect::<Option<_>>()?;
        if lanes.is_empty() {
            return Some(Wire::ZERO);
        }
        let chosen = |all: &Lanes| Vec::from_iter(lanes.iter().map(|&lane| all.wires[lane]));
        let own = pick(c, &Lanes { wires: chosen(rows), key_bits: 0, ..*rows }, order, 0);

        // Before a bucket's first row comes the splitter that ends the bucket before.
        let ends =
            [Piece::Zeros(1)].into_iter().chain(Route::rows_of(0, splitters.shape, 0..shape.chunks - 1));
        let ends =
            routed(c, &Route::packed(vec![splitters.shape], ends, shape.with_len(1)), &chosen(splitters));
        let previous = |(end, &wire): (Wire, &Wire)| {
            let rest = own.shape.len - 1;
            let others = if rest == 0 { Wire::ZERO } else { c.slice(wire, 0, rest) };
            c.concat(shape.chunks, &[(end, 1), (others, rest)])
        };
        let previous = Vec::from_iter(ends.into_iter().zip(&own.wires).map(previous));
        let differs = Lanes { wires: vec![!equal(c, &own.wires, &previous)], ..own };
        Some(close(c, &differs, &[bounds], (shape.len, *margin), self.table).wires[0])
    }

    /// From the sorted table to the ranks that each bucket can have.
    fn windows(&self, margin: usize) -> Route {
        let (Shape { chunks, len }, rows) = (self.ordered.shape, self.table.rows());
        let window = |bucket: usize| {
            let before = margin.saturating_sub(bucket * len);
            let ranks = (bucket * len + before - margin).min(rows)..((bucket + 1) * len + margin).min(rows);
            let after = len + 2 * margin - before - ranks.len();
            let pieces = [Piece::Zeros(before)].into_iter().chain(Route::rows_of(0, self.table, ranks));
            pieces.chain([Piece::Zeros(after)]).collect()
        };
        Route::new(vec![self.table], (0..chunks).map(window).collect())
    }
}
