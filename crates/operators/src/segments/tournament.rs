//! The row with the greatest score in each segment.
//!
//! A scan for the greatest score takes about ten gates a row for each bit. A tournament takes three, since only the
//! outcome of each comparison has to come back down the tree. Each block of rows has two candidates, since two of its
//! segments can go on outside it: the one that holds its first row, and the one that holds its last.

use trefoil_circuits::compare::less;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::tradeoff::GATES_PER_ROUND;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::{Op, Segments};

/// A level of the tournament takes about so many rounds, and saves about three gates a bit for each of its blocks.
const ROUNDS_PER_LEVEL: u64 = 9;

/// Blocks of rows, one in each row of `shape`.
struct Blocks {
    shape: Shape,
    /// Whether a segment begins at the block's first row.
    begins: Wire,
    /// Whether one begins at any other. If none does, the two candidates are one.
    is_cut: Wire,
    /// The best scores in the block's first segment, and in its last.
    head: Vec<Wire>,
    tail: Vec<Wire>,
}

impl Segments {
    /// Set in one `valid` row of each segment that has any: of those with the greatest `score`, the first that a scan
    /// meets.
    pub fn greatest_row(self, c: &mut Circuit, direction: Direction, valid: Wire, score: &[Wire]) -> Wire {
        let gain = |level: &u32| 3 * (score.len() * (self.shape.rows() >> level)) as u64;
        let levels = (0..self.shape.len.trailing_zeros())
            .filter(|level| gain(level) > ROUNDS_PER_LEVEL * GATES_PER_ROUND);
        self.greatest_row_by(c, direction, valid, score, levels.count())
    }

    /// The same, with so many `levels` of a tournament before a scan does the rest.
    fn greatest_row_by(
        self,
        c: &mut Circuit,
        direction: Direction,
        valid: Wire,
        score: &[Wire],
        levels: usize,
    ) -> Wire {
        let score = [score, &[valid]].concat();
        let wins = if levels < 2 {
            self.greatest_by_scan(c, direction, &score)
        } else {
            let rows = Blocks {
                shape: self.shape,
                begins: self.first,
                is_cut: Wire::ZERO,
                head: score.clone(),
                tail: score,
            };
            rows.winners(c, direction, levels)[0]
        };
        c.and(wins, valid)
    }

    /// The last row that beats all before it. In a segment whose scores are all zero there is none.
    fn greatest_by_scan(self, c: &mut Circuit, direction: Direction, score: &[Wire]) -> Wire {
        let best_before = self.before(c, direction, Op::Max, score);
        let is_record = less(c, &best_before, score);
        self.first_with(c, direction.opposite(), is_record)
    }
}

impl Blocks {
    /// Whether each block's first candidate is the winner of its segment, and whether its last is.
    fn winners(&self, c: &mut Circuit, direction: Direction, levels: usize) -> [Wire; 2] {
        if levels == 0 {
            return self.winners_by_scan(c, direction);
        }
        let [left, right] = self.halves(c);
        let right_is_better = match direction {
            Direction::Forward => less(c, &left.tail, &right.head),
            Direction::Backward => !less(c, &right.head, &left.tail),
        };
        let right_wins = c.and(!right.begins, right_is_better);
        let left_wins = c.xor(!right.begins, right_wins);
        // The two candidates that meet may be those of the whole pair.
        let (head_is_right, tail_is_left) =
            (c.and(right_wins, !left.is_cut), c.and(left_wins, !right.is_cut));
        let pairs = Blocks {
            shape: left.shape,
            begins: left.begins,
            is_cut: word::any(c, &[left.is_cut, right.begins, right.is_cut]),
            head: word::mux(c, head_is_right, &right.head, &left.head),
            tail: word::mux(c, tail_is_left, &left.tail, &right.tail),
        };
        let [head_wins, tail_wins] = pairs.winners(c, direction, levels - 1);

        let (first, last) = (c.and(head_wins, !head_is_right), c.and(tail_wins, !tail_is_left));
        // One that wins where they meet is the winner, unless it is a candidate of the pair and loses further up.
        let (left_loses, right_loses) = (c.and(tail_is_left, !tail_wins), c.and(head_is_right, !head_wins));
        let (left_tail, right_head) = (c.xor(!right_wins, left_loses), c.xor(!left_wins, right_loses));
        let left_tail = c.mux(left.is_cut, left_tail, first);
        let right_head = c.mux(right.is_cut, right_head, last);
        [c.zip(left.shape, first, right_head, 1), c.zip(left.shape, left_tail, last, 1)]
    }

    fn winners_by_scan(&self, c: &mut Circuit, direction: Direction) -> [Wire; 2] {
        let score: Vec<Wire> =
            self.head.iter().zip(&self.tail).map(|(&head, &tail)| c.zip(self.shape, head, tail, 1)).collect();
        let candidates = Segments::new(
            self.shape.with_len(2 * self.shape.len),
            c.zip(self.shape, self.begins, self.is_cut, 1),
        );
        let wins = candidates.greatest_by_scan(c, direction, &score);
        let (head, tail) = c.unzip(wins, 1);
        let either = c.xor(head, tail);
        [c.mux(self.is_cut, head, either), c.mux(self.is_cut, tail, either)]
    }

    /// The first and the second block of each pair.
    fn halves(&self, c: &mut Circuit) -> [Blocks; 2] {
        let shape = self.shape.with_len(self.shape.len / 2);
        [false, true].map(|is_second| {
            let mut half = |wire: Wire| if is_second { c.unzip(wire, 1).1 } else { c.unzip(wire, 1).0 };
            let [head, tail] =
                [&self.head, &self.tail].map(|score| score.iter().map(|&wire| half(wire)).collect());
            Blocks { shape, begins: half(self.begins), is_cut: half(self.is_cut), head, tail }
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn any_number_of_levels_finds_the_first_of_the_greatest() {
        let (mut rng, shape) = (StdRng::seed_from_u64(0), Shape::new(5, 64));
        for (levels, mean_len) in
            (0..=6).flat_map(|levels| [1, 2, 5, 40, 500].map(|mean_len| (levels, mean_len)))
        {
            // Bit 0 begins a segment, bit 1 says that the row is valid, and the others are the score.
            let row = |_| u128::from(rng.random_range(0..mean_len) == 0) | rng.random_range(0..16) << 1;
            let rows: Vec<u128> = (0..shape.rows()).map(row).collect();
            for direction in [Direction::Forward, Direction::Backward] {
                let mut bench = Bench::default();
                let wires = bench.number(shape, 5, &rows);
                let segments = Segments::new(shape, wires[0]);
                let wins =
                    segments.greatest_row_by(&mut bench.circuit, direction, wires[1], &wires[2..], levels);
                let expected = rows.chunk_by(|_, next| next & 1 == 0).flat_map(|segment| {
                    let valid = (0..segment.len()).filter(|&at| segment[at] & 2 != 0);
                    let best = valid.max_by_key(|&at| (segment[at] >> 2, -direction.step() * at as isize));
                    (0..segment.len()).map(move |at| u128::from(Some(at) == best))
                });
                assert!(bench.run(&[(shape, vec![wins])])[0].iter().copied().eq(expected), "{levels} levels");
            }
        }
    }
}
