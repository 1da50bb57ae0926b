//! Blocks of neighbouring rows, side by side. Within a small block it is cheaper to compare the rows with each other
//! than to scan a wide state, and then only the blocks need a scan.

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Shape, Wire};

use super::Segments;

/// Rows dealt into *lanes*: lane `i` has the row of each block that a scan meets `i`th.
pub struct Lanes {
    /// One row for each block.
    pub shape: Shape,
    pub direction: Direction,
    /// For each lane, whether a scan passes from its row to the next within a segment.
    passes_on: Vec<Wire>,
}

impl Lanes {
    /// Blocks of a power of two rows, up to `max_len`, for which `cost` is least.
    pub fn new(
        c: &mut Circuit,
        segments: Segments,
        direction: Direction,
        max_len: usize,
        cost: impl Fn(usize) -> usize,
    ) -> Lanes {
        let lengths =
            (0..=max_len.ilog2()).map(|bits| 1 << bits).filter(|&len| segments.shape.len.is_multiple_of(len));
        let len = lengths.min_by_key(|&len| cost(len)).expect("any chunk is blocks of one row");
        let passes_on = !segments.entry(c, direction.opposite());
        let passes_on = in_order(direction, deal(c, passes_on, len));
        Lanes { shape: segments.shape.with_len(segments.shape.len / len), direction, passes_on }
    }

    /// The number of lanes.
    pub fn count(&self) -> usize {
        self.passes_on.len()
    }

    /// Does `work` on all lanes. They wait for their rounds together, so each should spend fewer gates to save one.
    pub fn side_by_side<T>(&self, c: &mut Circuit, work: impl FnOnce(&mut Circuit) -> T) -> T {
        let alone = c.costs;
        c.costs.delay_us /= self.count() as u64;
        let done = work(c);
        c.costs = alone;
        done
    }

    /// A wire in each lane.
    pub fn of(&self, c: &mut Circuit, wire: Wire) -> Vec<Wire> {
        in_order(self.direction, deal(c, wire, self.count()))
    }

    /// A number in each lane.
    pub fn of_word(&self, c: &mut Circuit, word: &[Wire]) -> Vec<Vec<Wire>> {
        let bits: Vec<Vec<Wire>> = word.iter().map(|&bit| self.of(c, bit)).collect();
        (0..self.count()).map(|lane| bits.iter().map(|bit| bit[lane]).collect()).collect()
    }

    /// The inverse of [`Lanes::of`].
    pub fn gather(&self, c: &mut Circuit, lanes: Vec<Wire>) -> Wire {
        gather(c, self.shape, &in_order(self.direction, lanes))
    }

    /// Whether a scan passes from lane `from` to lane `to` within a segment. Past the last lane is the next block.
    pub fn passes(&self, c: &mut Circuit, from: usize, to: usize) -> Wire {
        match to - from {
            0 => Wire::ONE,
            1 => self.passes_on[from],
            // Ranges that overlap share their gates.
            len => {
                let (earlier, later) =
                    (self.passes(c, from, from + len / 2), self.passes(c, from + len / 2, to));
                c.and(earlier, later)
            }
        }
    }
}

fn in_order(direction: Direction, mut lanes: Vec<Wire>) -> Vec<Wire> {
    if direction == Direction::Backward {
        lanes.reverse();
    }
    lanes
}

/// Deals the rows out to `count` lanes, a power of two.
pub(super) fn deal(c: &mut Circuit, wire: Wire, count: usize) -> Vec<Wire> {
    if count == 1 {
        return vec![wire];
    }
    let (even, odd) = c.unzip(wire, 1);
    deal(c, even, count / 2).into_iter().zip(deal(c, odd, count / 2)).flat_map(<[Wire; 2]>::from).collect()
}

/// The inverse of [`deal`], for lanes of this shape.
fn gather(c: &mut Circuit, shape: Shape, lanes: &[Wire]) -> Wire {
    if let [only] = lanes {
        return *only;
    }
    let [even, odd] =
        [0, 1].map(|first| gather(c, shape, &lanes[first..].iter().copied().step_by(2).collect::<Vec<_>>()));
    c.zip(shape.with_len(shape.len * lanes.len() / 2), even, odd, 1)
}
