//! The greatest number in each class of rows, by a tournament.
//!
//! In a heat every entrant is compared with every other at once. Large heats waste gates and save
//! rounds, so they grow as the field thins out. The first heats are run before the rows are split by
//! class, which spares each class its own comparisons while the rows are many.

use trefoil_gates::{Circuit, Shape, Wire};

use crate::compare::{equal, less};
use crate::reduce::gather_lanes;
use crate::word::{self, bits_for};

/// A heat has at most `2^MAX_LEVELS` entrants.
const MAX_LEVELS: u32 = 5;

/// A row for each class, with the greatest `number` among its valid rows, or zero if it has none.
/// In valid rows, `code` is below `classes`.
pub fn maxima_by_class(
    c: &mut Circuit,
    shape: Shape,
    valid: Wire,
    code: &[Wire],
    classes: usize,
    number: &[Wire],
) -> Vec<Wire> {
    let field = Field { shape: shape.with_len(shape.len.next_power_of_two()), lanes: 1, width: number.len() };
    let mut padded =
        |wire| c.concat(shape.chunks, &[(wire, shape.len), (Wire::ZERO, field.shape.len - shape.len)]);
    let valid = padded(valid);
    let [code, number] =
        [code, number].map(|wires| wires.iter().map(|&wire| padded(wire)).collect::<Vec<_>>());
    let (field, best) = field.first_heats(c, valid, &code, classes, &number);
    let best = field.winners(c, best);
    if shape.chunks == 1 || best.is_empty() {
        return best;
    }
    let (finalists, best) = gather_lanes(c, shape.with_len(classes), &[best]);
    Field { shape: finalists, ..field }.winners(c, best)
}

/// Entrants: in each chunk, `lanes` runs of `shape.len` rows, a power of two.
#[derive(Clone, Copy)]
struct Field {
    shape: Shape,
    lanes: usize,
    width: usize,
}

impl Field {
    /// What is left after heats of `2^levels`.
    fn after(self, levels: u32) -> Field {
        Field { shape: self.shape.with_len(self.shape.len >> levels), ..self }
    }

    /// The price of heats of `2^levels`, whose winners are picked out for so many classes.
    fn cost(self, c: &Circuit, levels: u32, classes: usize) -> u64 {
        // One chunk is the work of one core.
        let bits = self.shape.rows() * self.lanes * self.width * if self.shape.chunks == 1 { 4 } else { 1 };
        let picking = classes * (bits + (bits >> levels)) / 2;
        let rounds = if levels == 0 { 1 } else { bits_for(self.width as u128) as u32 + 2 + levels };
        c.costs.weigh((bits * ((1 << levels) - 1) * 3 / 4 + picking) as u64, rounds.into())
    }

    /// For each number of levels still to go, the price of all heats, and the levels of the next.
    fn schedule(self, c: &Circuit) -> Vec<(u64, u32)> {
        let (all, mut best) = (self.shape.len.ilog2(), vec![(0, 0)]);
        for left in 1..=all {
            let with = |levels: u32| {
                (self.after(all - left).cost(c, levels, 1) + best[(left - levels) as usize].0, levels)
            };
            best.push((1..=left.min(MAX_LEVELS)).map(with).min().unwrap_or_default());
        }
        best
    }

    /// Gives each class a lane, with its winners of heats that mix the classes.
    fn first_heats(
        self,
        c: &mut Circuit,
        valid: Wire,
        code: &[Wire],
        classes: usize,
        number: &[Wire],
    ) -> (Field, Vec<Wire>) {
        let (by_class, all) = (Field { lanes: classes, ..self }, self.shape.len.ilog2());
        let later = by_class.schedule(c);
        let total = |&levels: &u32| self.cost(c, levels, classes) + later[(all - levels) as usize].0;
        let levels = (0..=all.min(MAX_LEVELS)).min_by_key(total).unwrap_or(0);
        let [valids, codes, numbers] = [&[valid], code, number].map(|wires| self.entrants(c, wires, levels));
        let same_class = self.pairwise(c, &codes, equal);
        let beats = self.beats(c, &numbers);
        let flags = |own: usize| {
            let by = |other: usize| {
                word::all(
                    c,
                    &[valids[other][0], same_class[other.max(own)][other.min(own)], beats[other][own]],
                )
            };
            let beaten: Vec<Wire> = (0..numbers.len()).filter(|&other| other != own).map(by).collect();
            let wins = word::all(c, &[valids[own].clone(), word::not(&beaten)].concat());
            word::one_hot(c, wins, &codes[own], classes)
        };
        let flags: Vec<Vec<Wire>> = (0..numbers.len()).map(flags).collect();
        let winners = |class: usize| {
            word::select(
                c,
                &flags
                    .iter()
                    .zip(&numbers)
                    .map(|(flags, number)| (flags[class], &number[..]))
                    .collect::<Vec<_>>(),
            )
        };
        let winners: Vec<Vec<Wire>> = (0..classes).map(winners).collect();
        (by_class.after(levels), joined(c, self.after(levels).shape, winners.iter(), self.width))
    }

    /// One row for each lane.
    fn winners(mut self, c: &mut Circuit, mut number: Vec<Wire>) -> Vec<Wire> {
        let schedule = self.schedule(c);
        while self.shape.len > 1 {
            let levels = schedule[self.shape.len.ilog2() as usize].1;
            let entrants = self.entrants(c, &number, levels);
            let beats = self.beats(c, &entrants);
            // The last entrant wins unless another does, which saves its products.
            let last = &entrants[entrants.len() - 1];
            let contender =
                |(beats, own): (&Vec<Wire>, &Vec<Wire>)| (word::all(c, beats), word::xor(c, own, last));
            let others: Vec<(Wire, Vec<Wire>)> = beats.iter().zip(&entrants).map(contender).collect();
            let change = word::select(
                c,
                &others.iter().map(|(wins, change)| (*wins, &change[..])).collect::<Vec<_>>(),
            );
            (number, self) = (word::xor(c, last, &change), self.after(levels));
        }
        number
    }

    /// Each lane cut into `2^levels` parts. The rows at one place in all parts make a heat.
    fn entrants(self, c: &mut Circuit, wires: &[Wire], levels: u32) -> Vec<Vec<Wire>> {
        let mut parts = vec![wires.to_vec()];
        for level in 1..=levels {
            let halves = |part: &Vec<Wire>| {
                <[Vec<Wire>; 2]>::from(
                    part.iter()
                        .map(|&wire| c.unzip(wire, self.shape.len >> level))
                        .unzip::<_, _, Vec<_>, Vec<_>>(),
                )
            };
            parts = parts.iter().flat_map(halves).collect();
        }
        parts
    }

    /// Entry `[a][b]` says whether `a` beats `b`. An entrant beats itself, and a tie goes to the later.
    fn beats(self, c: &mut Circuit, entrants: &[Vec<Wire>]) -> Vec<Vec<Wire>> {
        let is_less = self.pairwise(c, entrants, less);
        let beats = |a: usize, b: usize| match a.cmp(&b) {
            std::cmp::Ordering::Less => is_less[b][a],
            std::cmp::Ordering::Equal => Wire::ONE,
            std::cmp::Ordering::Greater => !is_less[a][b],
        };
        (0..entrants.len()).map(|a| (0..entrants.len()).map(|b| beats(a, b)).collect()).collect()
    }

    /// Entry `[a][b]`, for `b < a`, is `test(a, b)`. All pairs lie side by side in one test.
    fn pairwise(
        self,
        c: &mut Circuit,
        entrants: &[Vec<Wire>],
        test: fn(&mut Circuit, &[Wire], &[Wire]) -> Wire,
    ) -> Vec<Vec<Wire>> {
        let (count, width) = (entrants.len(), entrants[0].len());
        let part = self.shape.with_len(self.shape.len * self.lanes / count);
        let pairs = || (0..count).flat_map(|a| (0..a).map(move |b| (a, b)));
        let later = joined(c, part, pairs().map(|(a, _)| &entrants[a]), width);
        let earlier = joined(c, part, pairs().map(|(_, b)| &entrants[b]), width);
        let (all, mut results) = (test(c, &later, &earlier), vec![Vec::new(); count]);
        for (place, (a, _)) in pairs().enumerate() {
            results[a].push(c.slice(all, place * part.len, part.len));
        }
        results
    }
}

/// Numbers of the shape `part`, one after another in each chunk.
fn joined<'a>(
    c: &mut Circuit,
    part: Shape,
    numbers: impl Iterator<Item = &'a Vec<Wire>>,
    width: usize,
) -> Vec<Wire> {
    let numbers: Vec<&Vec<Wire>> = numbers.collect();
    let plane = |place: usize| {
        c.concat(part.chunks, &numbers.iter().map(|number| (number[place], part.len)).collect::<Vec<_>>())
    };
    (0..width).map(plane).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn maxima_equal_the_plain_ones(
            (chunks, len) in (1..4_usize, prop_oneof![1..70_usize, Just(1100)]),
            classes in 1..7_usize,
            rows in prop::collection::vec((any::<bool>(), 0..8_u128, 0..64_u128), 3300),
        ) {
            let shape = Shape::new(chunks, len);
            let rows = &rows[..shape.rows()];
            let is_valid = |row: usize| rows[row].0 && rows[row].1 < classes as u128;
            let mut bench = Bench::default();
            let valid = bench.bit(shape, is_valid);
            let code = bench.number(shape, 3, &rows.iter().map(|row| row.1).collect::<Vec<_>>());
            let values: Vec<u128> = rows.iter().map(|row| row.2 + row.1).collect();
            let number = bench.number(shape, 7, &values);
            let maxima = maxima_by_class(&mut bench.circuit, shape, valid, &code, classes, &number);

            let mut expected = vec![0; classes];
            for row in (0..rows.len()).filter(|&row| is_valid(row)) {
                expected[rows[row].1 as usize] = values[row].max(expected[rows[row].1 as usize]);
            }
            prop_assert_eq!(bench.run(&[(Shape::single(classes), maxima)]), [expected]);
        }
    }
}
