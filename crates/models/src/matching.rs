//! Matching one to one on a score, without replacement: always the closest pair that is left, as far as a caliper.
//!
//! In the order of the scores, let each treated row step up and each other row down. The closest pair has nobody left between
//! them, and whoever was there has gone in pairs. So the two take the same step, one up and one down. The rows of one step
//! alternate between the arms, however many pairs go. Among them, all pairs that are closer than their neighbours go at once.

use num_bigint::BigInt;
use trefoil_circuits::add::subtract;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::{equal, less};
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::sort::{Rows, sort_stably, unsort};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::Number;

/// Each takes about two thirds of the rows that can still be matched.
const PASSES: usize = 16;

/// Rows to be matched. Keys and scores are unsigned.
pub struct Candidates {
    pub shape: Shape,
    pub valid: Wire,
    pub is_treated: Wire,
    /// Both rows of a pair have the same.
    pub partition: Vec<Wire>,
    pub score: Vec<Wire>,
    /// It orders the rows that have the same score and arm.
    pub order: Vec<Wire>,
}

pub struct Pairs {
    pub is_matched: Wire,
    /// The same in both rows of a pair, and in no other that is matched.
    pub number: Vec<Wire>,
    /// Set somewhere if the passes were too few.
    pub is_unfinished: Wire,
}

impl Candidates {
    pub fn matched(self, c: &mut Circuit, caliper: &BigInt) -> Pairs {
        let Candidates { shape, valid, is_treated, partition, score, order } = self;
        // Padding comes last, so that neither its length nor its bits change a pair's number.
        let (partition, width) = ([partition, vec![!valid]].concat(), word::bits_for(shape.rows() as u128));
        let key = [&order[..], &[is_treated], &score, &partition].concat();
        let (Rows { key, .. }, by_score) = sort_stably(c, &Rows { shape, key, payload: Vec::new() });
        let (is_treated, (score, partition)) =
            (key[order.len()], key[order.len() + 1..].split_at(score.len()));
        let heights = prefix_sum(c, shape, &[vec![Wire::ONE], vec![!is_treated; width - 1]].concat(), width);
        let step = word::mux(c, is_treated, &heights.before, &heights.through);
        let (steps, by_step) =
            sort_stably(c, &Rows { shape, key: [&step, partition].concat(), payload: score.to_vec() });

        let previous = Vec::from_iter(steps.key.iter().map(|&bit| c.shift_rows(shape, bit, 1)));
        let line = Line {
            shape,
            starts_step: !equal(c, &steps.key, &previous),
            places: (0..width as u32).map(|bit| c.row_index_bit(shape, bit)).collect(),
            score: steps.payload,
            caliper,
        };
        let Pairs { is_matched, number, is_unfinished } = line.pairs(c, !steps.key[steps.key.len() - 1]);
        let wires = unsort(c, shape, &by_step, &[vec![is_matched], number].concat());
        let wires = unsort(c, shape, &by_score, &wires);
        Pairs { is_matched: wires[0], number: wires[1..].to_vec(), is_unfinished }
    }
}

/// Rows by their step, and then by their score.
struct Line<'a> {
    shape: Shape,
    starts_step: Wire,
    places: Vec<Wire>,
    score: Vec<Wire>,
    caliper: &'a BigInt,
}

impl Line<'_> {
    fn pairs(&self, c: &mut Circuit, valid: Wire) -> Pairs {
        let (mut is_free, mut number) = (valid, self.places.clone());
        for _ in 0..PASSES {
            let (is_near, gap) = self.gaps(c, is_free);
            // Equal gaps in a row would otherwise go one in each pass.
            let scrambled = self.places.iter().rev().copied();
            let rank = Vec::from_iter(scrambled.chain(word::not(&gap)).chain([is_near]));
            let next = latest(c, self.shape, Direction::Backward, is_free, &rank).before;
            let beats_next = less(c, &next, &rank);
            let wires = [&[c.and(beats_next, is_near)], &self.places[..]].concat();
            let previous = latest(c, self.shape, Direction::Forward, is_free, &wires).before;
            let is_second = c.and(wires[0], !previous[0]);
            let is_first = latest(c, self.shape, Direction::Backward, is_free, &[is_second]).before[0];
            number = word::mux(c, is_second, &previous[1..], &number);
            is_free = word::all(c, &[is_free, !is_first, !is_second]);
        }
        Pairs { is_matched: c.xor(valid, is_free), number, is_unfinished: self.gaps(c, is_free).0 }
    }

    /// Whether a row and the last free one before it could be a pair, and how far apart they are.
    fn gaps(&self, c: &mut Circuit, is_free: Wire) -> (Wire, Vec<Wire>) {
        let stops = c.or(is_free, self.starts_step);
        let previous =
            latest(c, self.shape, Direction::Forward, stops, &[&[is_free], &self.score[..]].concat()).before;
        let gap = subtract(c, &self.score, &previous[1..], self.score.len());
        let is_close = Number::unsigned(&gap).is_below(c, &(self.caliper + 1));
        (word::all(c, &[is_free, previous[0], !self.starts_step, is_close]), gap)
    }
}
