//! A party's messages: sums of `u v` at every point of the grid {0, 1, inf}^m.
//!
//! The operands are multilinear in m variables and given on {0, 1}^m. An operand's value at `inf`, its
//! leading coefficient, is the XOR of those at 0 and 1, so operands that are bits stay bits.
//! Points are numbered in base 3, with the first variable most significant.

use super::Lookahead;
use crate::field::{Element, finish_dot};
use crate::simd::{Isa, Line, Vector, dispatch};

/// Lines that are summed in registers before a point's sum in memory is touched.
pub(super) const ROW_LINES: usize = 8;
/// The operands `u` and `v` at one point.
pub type Row = [[Line; ROW_LINES]; 2];
/// All zeros.
pub const EMPTY_ROW: Row = [[Line::ZERO; ROW_LINES]; 2];

/// Variables that are extended in registers; the smallest grid.
const LEAF_VARS: usize = 3;

/// What is summed at each point.
pub(super) trait Term {
    /// An unreduced inner product, from line number `line` of both operands.
    fn at<V: Vector>(&self, line: usize, operands: [V; 2]) -> V;
}

pub(super) struct Grid {
    isa: Isa,
    /// The operands on {0, 1}^m.
    pub cube: Vec<Row>,
    /// Room for those at `inf`.
    scratch: Vec<Row>,
    sums: Vec<Line>,
}

impl Grid {
    pub fn new(isa: Isa, vars: usize) -> Grid {
        assert!(vars >= LEAF_VARS);
        let [cube, scratch] = [(); 2].map(|()| vec![EMPTY_ROW; 1 << vars]);
        Grid { isa, cube, scratch, sums: vec![Line::ZERO; 3usize.pow(vars as u32)] }
    }

    /// Adds the terms of the operands that are now in `cube`.
    pub fn add_cube(&mut self, term: &impl Term, ahead: &mut Lookahead) {
        dispatch!(self.isa, V => extend::<V>(&self.cube, &mut self.scratch, &mut self.sums, term, ahead))
    }

    pub fn finish(self) -> Vec<Element> {
        self.sums.iter().map(finish_dot).collect()
    }
}

/// Extends `rows` to the grid, depth first, and adds the term of each point to `sums`.
fn extend<V: Vector>(
    rows: &[Row],
    scratch: &mut [Row],
    sums: &mut [Line],
    term: &impl Term,
    ahead: &mut Lookahead,
) {
    V::enter(
        #[inline(always)]
        || {
            if let (Ok(rows), Ok(sums)) = (rows.try_into(), (&mut *sums).try_into()) {
                return add_leaf::<V>(rows, sums, term, ahead);
            }
            let (low, high) = rows.split_at(rows.len() / 2);
            let (at_low, rest) = sums.split_at_mut(sums.len() / 3);
            let (at_high, at_both) = rest.split_at_mut(at_low.len());
            extend::<V>(low, scratch, at_low, term, ahead);
            extend::<V>(high, scratch, at_high, term, ahead);
            // Each depth has one place in the scratch, so the deep ones stay in the fastest cache.
            let (scratch, both) = scratch[..rows.len()].split_at_mut(low.len());
            for ((both, low), high) in both.iter_mut().zip(low).zip(high) {
                ahead.step();
                let (both, low, high) = (both.as_flattened_mut(), low.as_flattened(), high.as_flattened());
                for line in 0..2 * ROW_LINES {
                    both[line] = (V::load(&low[line]) ^ V::load(&high[line])).line();
                }
            }
            extend::<V>(both, scratch, at_both, term, ahead);
        },
    )
}

#[inline(always)]
fn add_leaf<V: Vector>(rows: &[Row; 8], sums: &mut [Line; 27], term: &impl Term, ahead: &mut Lookahead) {
    for half in 0..2 {
        add_square(
            #[inline(always)]
            |corner, line| load::<V>(&rows[4 * half + corner], line),
            &mut sums[9 * half..][..9],
            term,
            ahead,
        );
    }
    add_square(
        #[inline(always)]
        |corner, line| add(load::<V>(&rows[corner], line), load(&rows[4 + corner], line)),
        &mut sums[18..],
        term,
        ahead,
    );
}

/// The nine points of two variables. `operands(corner, line)` gives them on {0, 1}^2.
#[inline(always)]
fn add_square<V: Vector>(
    operands: impl Fn(usize, usize) -> [V; 2],
    sums: &mut [Line],
    term: &impl Term,
    ahead: &mut Lookahead,
) {
    let mut totals = [V::splat(0); 9];
    for point in 0..9 {
        totals[point] = V::load(&sums[point]);
    }
    for line in 0..ROW_LINES {
        ahead.step();
        let [p, q, r, s] = [operands(0, line), operands(1, line), operands(2, line), operands(3, line)];
        let (pr, qs) = (add(p, r), add(q, s));
        let points = [p, q, add(p, q), r, s, add(r, s), pr, qs, add(pr, qs)];
        for point in 0..9 {
            totals[point] = totals[point] ^ term.at(line, points[point]);
        }
    }
    for point in 0..9 {
        sums[point] = totals[point].line();
    }
}

#[inline(always)]
fn load<V: Vector>([u, v]: &Row, line: usize) -> [V; 2] {
    [V::load(&u[line]), V::load(&v[line])]
}

#[inline(always)]
fn add<V: Vector>(p: [V; 2], q: [V; 2]) -> [V; 2] {
    [p[0] ^ q[0], p[1] ^ q[1]]
}
