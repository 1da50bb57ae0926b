//! Folds over the rows of a segment that are of the target's kind, where kinds are few: a patient's visits at the
//! hospital that sent one of her rows.
//!
//! A scan for each kind would bring every kind's wide result to every row. Here those go only to the blocks, where each
//! row selects its own. Within a block each row points to the last one of its kind, and goes on from that one's fold.

use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Decoded, Lanes, Op, Segments};

const MAX_BLOCK_ROWS: usize = 32;

/// Each row's kind, a number below `count`.
#[derive(Clone, Copy)]
pub struct Kinds<'k> {
    pub code: &'k [Wire],
    pub count: usize,
}

/// Which rows of a block are of one kind and segment. All folds by those kinds share it.
struct Links {
    /// For each lane, a flag for each earlier one: whether that is the last such row before it.
    previous: Vec<Vec<Wire>>,
    /// For each lane, whether no such row comes after it.
    is_last: Vec<Wire>,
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
        if let (Op::Max, &[flag]) = (op, bits) {
            return vec![self.has_met_kind(c, direction, flag, kinds.code, kinds.count)];
        }
        let term_bits = bits.iter().rposition(|&bit| bit != Wire::ZERO).map_or(1, |top| top + 1);
        let per_pair = kinds.code.len() + 2 + term_bits / 2;
        let per_block = if op == Op::Max { 9 } else { 5 } * kinds.count * bits.len();
        let lanes =
            Lanes::new(c, self, direction, MAX_BLOCK_ROWS, |len| (len - 1) * per_pair / 2 + per_block / len);
        let narrow = if op == Op::Sum { term_bits + lanes.count().ilog2() as usize } else { bits.len() };
        let (codes, terms) =
            (lanes.of_word(c, kinds.code), lanes.of_word(c, &bits[..narrow.min(bits.len())]));
        let links = Links::new(c, &lanes, &codes);

        let (mut before, mut through) = (Vec::new(), Vec::<Vec<Wire>>::new());
        for (previous, term) in links.previous.iter().zip(&terms) {
            let choices = Vec::from_iter(previous.iter().copied().zip(through.iter().map(Vec::as_slice)));
            let met = word::resize(&word::select(c, &choices), term.len());
            through.push(op.combine_along(c, direction, &met, term));
            before.push(word::resize(&met, bits.len()));
        }
        let decoded = Vec::from_iter(codes.iter().map(|code| Decoded::new(c, code, kinds.count, bits.len())));
        let passed_on = |(lane, fold): (usize, &Vec<Wire>)| {
            let reaches_end = lanes.passes(c, lane, lanes.count());
            let is_passed_on = c.and(links.is_last[lane], reaches_end);
            word::resize(&word::mask(c, is_passed_on, fold), bits.len())
        };
        let passed_on = Vec::from_iter(through.iter().enumerate().map(passed_on));
        let leaving = Decoded::scatter(c, &decoded, &passed_on, kinds.count);
        let arriving = arriving(c, &lanes, op, &leaving);

        let in_lane = |lane: usize| {
            let (selected, is_same_segment) = (decoded[lane].select(c, &arriving), lanes.passes(c, 0, lane));
            op.extend(c, direction, is_same_segment, &selected, &before[lane])
        };
        let folds: Vec<Vec<Wire>> = (0..lanes.count()).map(in_lane).collect();
        (0..bits.len()).map(|bit| lanes.gather(c, folds.iter().map(|fold| fold[bit]).collect())).collect()
    }
}

impl Links {
    fn new(c: &mut Circuit, lanes: &Lanes, codes: &[Vec<Wire>]) -> Links {
        let mut links = Links { previous: Vec::new(), is_last: Vec::new() };
        for (lane, code) in codes.iter().enumerate() {
            let link = |(earlier, is_last): (usize, &mut Wire)| {
                let tests = [equal(c, &codes[earlier], code), lanes.passes(c, earlier, lane), *is_last];
                let is_previous = word::all(c, &tests);
                *is_last = c.xor(*is_last, is_previous);
                is_previous
            };
            links.previous.push(links.is_last.iter_mut().enumerate().map(link).collect());
            links.is_last.push(Wire::ONE);
        }
        links
    }
}

/// For each kind, the fold of the rows of earlier blocks in the segment that runs into a block.
pub(super) fn arriving(c: &mut Circuit, lanes: &Lanes, op: Op, leaving: &[Vec<Wire>]) -> Vec<Vec<Wire>> {
    let (is_cut, direction) = (!lanes.passes(c, 0, lanes.count()), lanes.direction);
    let elements = Vec::from_iter(leaving.iter().map(|fold| [&[is_cut], &fold[..]].concat()));
    let combine = |c: &mut Circuit, met: &[Wire], next: &[Wire]| {
        [vec![c.or(met[0], next[0])], op.extend(c, direction, !next[0], &met[1..], &next[1..])].concat()
    };
    let before = scan::before_of_each(c, lanes.shape, direction, &elements, &combine);
    before.into_iter().map(|element| element[1..].to_vec()).collect()
}
