//! Folds over the rows of a segment that are of the target's kind, where kinds are few: a patient's visits at the
//! hospital that sent one of her rows.
//!
//! A scan for each kind would bring every kind's wide result to every row. Here those go only to the blocks, where each
//! row selects its own. Within a block the rows are compared in pairs.

use trefoil_circuits::add::add_all;
use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Lanes, Op, Segments};

const MAX_BLOCK_ROWS: usize = 32;

/// Each row's kind, a number below `count`.
#[derive(Clone, Copy)]
pub struct Kinds<'k> {
    pub code: &'k [Wire],
    pub count: usize,
}

impl Segments {
    /// The fold of the rows of the segment that have the row's kind, and that a scan has met before it.
    pub fn before_of_kind(
        self,
        c: &mut Circuit,
        direction: Direction,
        kinds: Kinds<'_>,
        op: Op,
        bits: &[Wire],
    ) -> Vec<Wire> {
        let term_bits = bits.iter().filter(|&&bit| bit != Wire::ZERO).count();
        let (per_pair, per_block) = (kinds.code.len() + 1 + 2 * term_bits, 3 * kinds.count * bits.len());
        let lanes =
            Lanes::new(c, self, direction, MAX_BLOCK_ROWS, |len| (len - 1) * per_pair / 2 + per_block / len);
        let (codes, terms) = (lanes.of_word(c, kinds.code), lanes.of_word(c, bits));
        let is_kind: Vec<Vec<Wire>> =
            codes.iter().map(|code| word::one_hot(c, Wire::ONE, code, kinds.count)).collect();
        let arriving = arriving(c, &lanes, &is_kind, op, &terms);

        let in_lane = |target: usize| {
            let choices: Vec<_> =
                is_kind[target].iter().copied().zip(arriving.iter().map(Vec::as_slice)).collect();
            let (selected, is_same_segment) = (word::select(c, &choices), lanes.passes(c, 0, target));
            let mut met = vec![op.mask(c, is_same_segment, &selected)];
            for source in 0..target {
                let tests = [equal(c, &codes[source], &codes[target]), lanes.passes(c, source, target)];
                let counts = word::all(c, &tests);
                met.push(op.mask(c, counts, &terms[source]));
            }
            combine_all(c, direction, op, met)
        };
        let folds: Vec<Vec<Wire>> = (0..lanes.count()).map(in_lane).collect();
        (0..bits.len()).map(|bit| lanes.gather(c, folds.iter().map(|fold| fold[bit]).collect())).collect()
    }
}

/// For each kind, the fold of the rows of earlier blocks in the segment that runs into a block.
fn arriving(
    c: &mut Circuit,
    lanes: &Lanes,
    is_kind: &[Vec<Wire>],
    op: Op,
    terms: &[Vec<Wire>],
) -> Vec<Vec<Wire>> {
    let (count, bits, direction) = (lanes.count(), terms[0].len(), lanes.direction);
    let passed_on = |lane: usize| {
        let reaches_end = lanes.passes(c, lane, count);
        op.mask(c, reaches_end, &terms[lane])
    };
    let passed_on: Vec<Vec<Wire>> = (0..count).map(passed_on).collect();
    let mut element = vec![!lanes.passes(c, 0, count)];
    for kind in 0..is_kind[0].len() {
        let own =
            passed_on.iter().zip(is_kind).map(|(term, is_kind)| op.mask(c, is_kind[kind], term)).collect();
        element.extend(combine_all(c, direction, op, own));
    }
    let combine = |c: &mut Circuit, met: &[Wire], next: &[Wire]| {
        let mut both = vec![c.or(met[0], next[0])];
        for (earlier, later) in met[1..].chunks(bits).zip(next[1..].chunks(bits)) {
            both.extend(op.extend(c, direction, !next[0], earlier, later));
        }
        both
    };
    let before = scan::scan(c, lanes.shape, direction, &element, &combine).before;
    before[1..].chunks(bits).map(<[Wire]>::to_vec).collect()
}

/// The fold of some equally wide terms, given in the order in which a scan meets them.
fn combine_all(c: &mut Circuit, direction: Direction, op: Op, mut terms: Vec<Vec<Wire>>) -> Vec<Wire> {
    if op == Op::Sum {
        return add_all(c, &terms, terms[0].len());
    }
    while terms.len() > 1 {
        let pair = |pair: &[Vec<Wire>]| match pair {
            [met, next] => op.combine_along(c, direction, met, next),
            _ => pair[0].clone(),
        };
        terms = terms.chunks(2).map(pair).collect();
    }
    terms.remove(0)
}
