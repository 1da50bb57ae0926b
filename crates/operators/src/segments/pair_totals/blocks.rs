//! Segments as they lie in a binary tree over the rows. A *block* of level `k` is `2^k` rows.

use trefoil_circuits::scan::Direction::{self, Backward, Forward};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::products::ByGroup;
use crate::segments::{Op, Segments};

/// The blocks of each level up to some top. The *ends* of a block are its first segment, which a scan [`Forward`] enters it by,
/// and its last.
pub struct Blocks {
    levels: Vec<Level>,
}

#[derive(Clone, Copy)]
struct Level {
    shape: Shape,
    /// Whether a segment begins in the block's first row.
    begins: Wire,
    /// Whether one begins in any other row.
    is_cut: Wire,
}

/// A number for the first segment of each block, and one for the last.
pub type AtEnds = [ByGroup; 2];
pub const ENDS: [Direction; 2] = [Forward, Backward];

impl Blocks {
    /// The chunks are a multiple of `2^top` long.
    pub fn new(c: &mut Circuit, segments: Segments, top: usize) -> Blocks {
        let mut levels = vec![Level { shape: segments.shape, begins: segments.first, is_cut: Wire::ZERO }];
        for level in 0..top {
            let Level { shape, begins, is_cut } = levels[level];
            let (begins, is_cut) = (c.unzip(begins, 1), c.unzip(is_cut, 1));
            let is_cut = word::any(c, &[is_cut.0, begins.1, is_cut.1]);
            levels.push(Level { shape: shape.with_len(shape.len / 2), begins: begins.0, is_cut });
        }
        Blocks { levels }
    }

    /// A row for each block.
    pub fn shape(&self, level: usize) -> Shape {
        self.levels[level].shape
    }

    /// Whether a block's two ends are different segments.
    pub fn is_cut(&self, level: usize) -> Wire {
        self.levels[level].is_cut
    }

    /// Whether one segment has rows in both halves of the block.
    fn is_bridged(&self, c: &mut Circuit, level: usize) -> Wire {
        !c.unzip(self.levels[level - 1].begins, 1).1
    }

    /// Whether the segment at one `end` of the block has rows in the far half too.
    fn reaches(&self, c: &mut Circuit, level: usize, end: Direction) -> Wire {
        let (is_cut, _) = near_and_far(c, self.is_cut(level - 1), end);
        let is_bridged = self.is_bridged(c, level);
        c.and(is_bridged, !is_cut)
    }

    /// Set in the rows of the segment at one `end` of their block.
    pub fn rows_at(&self, c: &mut Circuit, level: usize, end: Direction) -> Wire {
        (1..=level).rev().fold(Wire::ONE, |near, level| {
            let reaches = self.reaches(c, level, end);
            let (even, odd) = end.ordered(near, c.and(near, reaches));
            c.zip(self.shape(level), even, odd, 1)
        })
    }

    /// In each block, the sum of the rows at one `end`. `below` has the same for its halves.
    pub fn sums_at(&self, c: &mut Circuit, level: usize, end: Direction, below: &ByGroup) -> ByGroup {
        let (reaches, [near, far]) = (self.reaches(c, level, end), halves(c, below, end));
        let far = far.masked(c, reaches);
        near.plus(c, &far)
    }

    /// For each level, the sum of the whole segment at each end of its blocks, in `width` bits. `sums` has those of the ends'
    /// own rows, for the lowest levels.
    ///
    /// If just one of the `ends` is wanted, all rows that have a number lie on that side of the other rows of their segment.
    /// The sum is then right wherever the block has such another row.
    pub fn wholes(
        &self,
        c: &mut Circuit,
        mut sums: Vec<AtEnds>,
        ends: &[Direction],
        width: usize,
    ) -> Vec<AtEnds> {
        let (top, mut middles) = (self.levels.len() - 1, Vec::new());
        for level in 1..=top {
            let [[firsts, inner_firsts], [lasts, inner_lasts]] =
                ENDS.map(|end| halves(c, &sums[level - 1][place(end)], end));
            let middle = inner_lasts.plus(c, &inner_firsts);
            if level == sums.len() {
                sums.push([(Forward, firsts), (Backward, lasts)].map(|(end, own)| {
                    let reaches = self.reaches(c, level, end);
                    own.unless(c, &[(reaches, &middle)])
                }));
            }
            middles.push(middle);
        }
        let mut wholes = vec![self.wholes_at_top(c, &sums[top], ends, width)];
        for level in (1..=top).rev() {
            let above = wholes[wholes.len() - 1].clone();
            let mut below = above.clone();
            for &end in ends {
                let (near, other) = (&above[place(end)], &above[place(end.opposite())]);
                let (reaches, is_bridged) = (self.reaches(c, level, end), self.is_bridged(c, level));
                // A far half of one segment has the one at the block's other end.
                let is_cut =
                    if ends.len() == 1 { Wire::ONE } else { near_and_far(c, self.is_cut(level - 1), end).1 };
                let (is_other, only_bridged) = (c.and(!reaches, !is_cut), c.xor(is_bridged, reaches));
                let is_middle = c.and(only_bridged, is_cut);
                let [_, own] = halves(c, &sums[level - 1][place(end)], end);
                let far =
                    own.unless(c, &[(reaches, near), (is_other, other), (is_middle, &middles[level - 1])]);
                let lanes = self.shape(level).with_len(self.shape(level).len * far.groups);
                let zipped = word::pairs(&near.bits, &far.bits).into_iter().map(|(near, far)| {
                    let (even, odd) = end.ordered(near, far);
                    c.zip(lanes, even, odd, 1)
                });
                below[place(end)].bits = zipped.collect();
            }
            wholes.push(below);
        }
        wholes.reverse();
        wholes
    }

    /// The two ends of each block are two rows of a scan.
    fn wholes_at_top(
        &self,
        c: &mut Circuit,
        [firsts, lasts]: &AtEnds,
        ends: &[Direction],
        width: usize,
    ) -> AtEnds {
        let Level { shape, begins, is_cut } = self.levels[self.levels.len() - 1];
        let segments = Segments::new(shape.with_len(2 * shape.len), c.zip(shape, begins, is_cut, 1));
        // A block of one segment counts in the row at which a scan enters it.
        let (mut firsts, mut lasts) = (firsts.clone(), lasts.clone());
        let (_, later) = ends[0].ordered(&mut firsts, &mut lasts);
        *later = later.masked(c, is_cut);
        let of_group = |group: usize| {
            let [firsts, lasts] =
                [&firsts, &lasts].map(|sums| word::resize(&sums.of(c, shape, group), width));
            let rows =
                Vec::from_iter(firsts.iter().zip(lasts).map(|(&even, odd)| c.zip(shape, even, odd, 1)));
            let wholes = match ends {
                &[end] => segments.through(c, end, Op::Sum, &rows),
                _ => segments.whole(c, Op::Sum, &rows),
            };
            <(Vec<_>, Vec<_>)>::from_iter(wholes.into_iter().map(|bit| c.unzip(bit, 1)))
        };
        let wholes: [Vec<_>; 2] = <(_, _)>::from_iter((0..firsts.groups).map(of_group)).into();
        wholes.map(|numbers| ByGroup::new(c, shape, &numbers))
    }
}

/// A wire of some level, in the half of each block that is at one `end`, and in the other.
fn near_and_far(c: &mut Circuit, wire: Wire, end: Direction) -> (Wire, Wire) {
    let (even, odd) = c.unzip(wire, 1);
    end.ordered(even, odd)
}

fn halves(c: &mut Circuit, number: &ByGroup, end: Direction) -> [ByGroup; 2] {
    let (near, far) = number.bits.iter().map(|&bit| near_and_far(c, bit, end)).unzip();
    [near, far].map(|bits| ByGroup { bits, groups: number.groups })
}

/// The place of an end in [`AtEnds`].
pub fn place(end: Direction) -> usize {
    usize::from(end == Backward)
}
