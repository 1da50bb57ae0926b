//! The ways in which the bits of many rows become one number.

use trefoil_circuits::add::add_rippled;
use trefoil_circuits::greatest::greater;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

/// An associative operation on equally wide numbers. A row that takes no part holds zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// The sum, modulo the width.
    Sum,
    /// The sum, except that the top bit stays once it is set.
    Saturating,
    /// The greatest. Of one bit, this is OR.
    Max,
    /// The first row that takes part. The lowest bit says whether a row does; the others are then free.
    First,
    /// Likewise the last.
    Last,
}

impl Op {
    /// The result for two neighbouring runs of rows.
    pub fn combine(self, c: &mut Circuit, earlier: &[Wire], later: &[Wire]) -> Vec<Wire> {
        match self {
            Op::Sum => add_rippled(c, earlier, later, Wire::ZERO, earlier.len()),
            Op::Saturating => {
                let top = earlier.len() - 1;
                let mut sum = add_rippled(c, &earlier[..top], &later[..top], Wire::ZERO, top + 1);
                sum[top] = word::any(c, &[earlier[top], later[top], sum[top]]);
                sum
            }
            Op::Max if earlier.len() == 1 => vec![c.or(earlier[0], later[0])],
            Op::Max => greater(c, Wire::ONE, earlier, later),
            Op::First => Op::Last.combine(c, later, earlier),
            Op::Last => {
                [vec![c.or(earlier[0], later[0])], word::mux(c, later[0], &later[1..], &earlier[1..])]
                    .concat()
            }
        }
    }

    /// The result for some neighbouring rows, in so many bits. A sum may have narrower `terms`, which widen as they are added.
    pub(crate) fn of_all(self, c: &mut Circuit, mut terms: Vec<Vec<Wire>>, width: usize) -> Vec<Wire> {
        while terms.len() > 1 {
            let wider = width.min(terms[0].len() + 1);
            let pair = |pair: &[Vec<Wire>]| {
                let [earlier, later] =
                    [0, 1].map(|at| word::resize(pair.get(at).map_or(&[], Vec::as_slice), wider));
                self.combine(c, &earlier, &later)
            };
            terms = terms.chunks(2).map(pair).collect();
        }
        word::resize(terms.first().map_or(&[], Vec::as_slice), width)
    }

    /// [`Op::combine`] for runs in the order in which a scan meets them.
    pub fn combine_along(
        self,
        c: &mut Circuit,
        direction: Direction,
        met: &[Wire],
        next: &[Wire],
    ) -> Vec<Wire> {
        if direction == Direction::Forward { self.combine(c, met, next) } else { self.combine(c, next, met) }
    }

    /// [`Op::combine_along`] where `has_met` is set, and `next` elsewhere.
    pub(crate) fn extend(
        self,
        c: &mut Circuit,
        direction: Direction,
        has_met: Wire,
        met: &[Wire],
        next: &[Wire],
    ) -> Vec<Wire> {
        if self == Op::Max {
            return greater(c, has_met, met, next);
        }
        let met = self.mask(c, has_met, met);
        self.combine_along(c, direction, &met, next)
    }

    /// `bits` where `keep` is set, and elsewhere what takes no part.
    pub fn mask(self, c: &mut Circuit, keep: Wire, bits: &[Wire]) -> Vec<Wire> {
        match self {
            Op::First | Op::Last => [&[c.and(keep, bits[0])], &bits[1..]].concat(),
            Op::Sum | Op::Saturating | Op::Max => word::mask(c, keep, bits),
        }
    }

    /// The operation that keeps the row that a scan met last.
    pub fn nearest(direction: Direction) -> Op {
        if direction == Direction::Forward { Op::Last } else { Op::First }
    }
}
