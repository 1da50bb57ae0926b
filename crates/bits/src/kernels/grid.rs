//! A party's messages: sums of `u v` at every point of the grid {0, 1, inf}^m.
//!
//! The operands are multilinear in m variables and given on {0, 1}^m. An operand's value at `inf`, its
//! leading coefficient, is the XOR of those at 0 and 1, so operands that are bits stay bits.
//! Points are numbered in base 3, with the first variable most significant.

use super::Lookahead;
use crate::field::{Element, dot_lanes, finish_dot};
use crate::simd::{Isa, Line, Vector, dispatch, each_of_eight};

/// Lines that are summed in registers before a point's sum in memory is touched.
pub const ROW_LINES: usize = 8;
/// The operands `u` and `v` at one point.
pub type Row = [[Line; ROW_LINES]; 2];
/// All zeros.
pub const EMPTY_ROW: Row = [[Line::ZERO; ROW_LINES]; 2];

/// Variables that are extended in registers; the smallest grid.
const LEAF_VARS: usize = 3;

/// What is summed at each point: the inner products of two factors, which come from the operands.
pub(super) trait Term {
    /// Whether the sums on {0, 1}^m are wanted. If not, they are left as they are.
    const NEEDS_CUBE: bool;

    /// The first so many lines of a row go in pairs. A pair has one second factor, so its first ones are added up.
    fn paired_lines(&self) -> usize;

    /// The factors that come from one part of line number `line` of both operands.
    fn factors<V: Vector>(&self, line: usize, part: usize, operands: [V; 2]) -> [V; 2];
}

/// The operands are field elements, and are the factors.
pub(super) struct FieldProduct;

impl Term for FieldProduct {
    const NEEDS_CUBE: bool = true;

    #[inline(always)]
    fn paired_lines(&self) -> usize {
        0
    }

    #[inline(always)]
    fn factors<V: Vector>(&self, _: usize, _: usize, operands: [V; 2]) -> [V; 2] {
        operands
    }
}

/// The grid of two vectors of field elements, which are cut into a piece for each point of {0, 1}^m.
pub struct ProductGrid(Grid, Lookahead);

impl ProductGrid {
    /// With `m` at least 3.
    pub fn new(isa: Isa, vars: usize) -> ProductGrid {
        ProductGrid(Grid::new(isa, vars), Lookahead::new(std::iter::empty()))
    }

    /// Adds the next lines of each piece of both vectors: [`ROW_LINES`] at most.
    #[inline]
    pub fn add<'a>(&mut self, pieces: impl ExactSizeIterator<Item = (&'a [Line], &'a [Line])>) {
        assert_eq!(pieces.len(), self.0.cube.len());
        dispatch!(self.0.isa, V => for (row, pieces) in self.0.cube.iter_mut().zip(pieces) {
            for (operand, piece) in row.iter_mut().zip(<[_; 2]>::from(pieces)) {
                each_of_eight!(line => operand[line] = V::load(piece.get(line).unwrap_or(&Line::ZERO)).line());
            }
        });
        self.0.add_cube(&FieldProduct, &mut self.1);
    }

    /// The inner product of the two at each point of the grid.
    pub fn finish(self) -> Vec<Element> {
        self.0.finish()
    }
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
    pub fn add_cube<T: Term>(&mut self, term: &T, ahead: &mut Lookahead) {
        let Grid { isa, cube, scratch, sums } = self;
        dispatch!(isa, V => extend::<V, T>(cube, scratch, sums, !T::NEEDS_CUBE, term, ahead))
    }

    pub fn finish(self) -> Vec<Element> {
        self.sums.iter().map(finish_dot).collect()
    }
}

/// Extends `rows` to the grid, depth first, and adds the term of each point to `sums`.
fn extend<V: Vector, T: Term>(
    rows: &[Row],
    scratch: &mut [Row],
    sums: &mut [Line],
    skips_cube: bool,
    term: &T,
    ahead: &mut Lookahead,
) {
    V::enter(
        #[inline(always)]
        || {
            if let (Ok(rows), Ok(sums)) = (rows.try_into(), (&mut *sums).try_into()) {
                return add_leaf::<V, T>(rows, sums, skips_cube, term, ahead);
            }
            let (low, high) = rows.split_at(rows.len() / 2);
            let (at_low, rest) = sums.split_at_mut(sums.len() / 3);
            let (at_high, at_both) = rest.split_at_mut(at_low.len());
            extend::<V, T>(low, scratch, at_low, skips_cube, term, ahead);
            extend::<V, T>(high, scratch, at_high, skips_cube, term, ahead);
            // Each depth has one place in the scratch, so the deep ones stay in the fastest cache.
            let (scratch, both) = scratch[..rows.len()].split_at_mut(low.len());
            for ((both, low), high) in both.iter_mut().zip(low).zip(high) {
                ahead.step();
                let (both, low, high) = (both.as_flattened_mut(), low.as_flattened(), high.as_flattened());
                for line in 0..2 * ROW_LINES {
                    both[line] = (V::load(&low[line]) ^ V::load(&high[line])).line();
                }
            }
            extend::<V, T>(both, scratch, at_both, false, term, ahead);
        },
    )
}

#[inline(always)]
fn add_leaf<V: Vector, T: Term>(
    rows: &[Row; 8],
    sums: &mut [Line; 27],
    skips_cube: bool,
    term: &T,
    ahead: &mut Lookahead,
) {
    let (rows, sums) = (rows.as_chunks::<4>().0, sums.as_chunks_mut::<9>().0);
    for half in 0..2 {
        if !T::NEEDS_CUBE && skips_cube {
            add_square::<V, 1, true>([&rows[half]], &mut sums[half], term, ahead);
        } else {
            add_square::<V, 1, false>([&rows[half]], &mut sums[half], term, ahead);
        }
    }
    add_square::<V, 2, false>([&rows[0], &rows[1]], &mut sums[2], term, ahead);
}

/// The nine points of two variables. On {0, 1}^2 the operands are the XOR of `squares`.
#[inline(always)]
fn add_square<V: Vector, const SQUARES: usize, const SKIPS_CUBE: bool>(
    squares: [&[Row; 4]; SQUARES],
    sums: &mut [Line; 9],
    term: &impl Term,
    ahead: &mut Lookahead,
) {
    let (points, paired): (&[usize], _) =
        (if SKIPS_CUBE { &[2, 5, 6, 7, 8] } else { &[0, 1, 2, 3, 4, 5, 6, 7, 8] }, term.paired_lines());
    assert!(paired <= ROW_LINES);
    for part in 0..V::PARTS {
        let mut totals = [V::splat(0); 9];
        for &point in points {
            totals[point] = V::load_part(&sums[point], part);
        }
        for line in (0..paired / 2).map(|pair| 2 * pair) {
            ahead.steps(2 / V::PARTS);
            let (one, other) = (square::<V>(&squares, line, part), square(&squares, line + 1, part));
            for &point in points {
                let ([first, second], [more, _]) =
                    (term.factors(line, part, one[point]), term.factors(line, part, other[point]));
                totals[point] = totals[point] ^ dot_lanes(first ^ more, second);
            }
        }
        for line in paired..ROW_LINES {
            ahead.steps(usize::from(part == 0));
            let operands = square::<V>(&squares, line, part);
            for &point in points {
                let [first, second] = term.factors(line, part, operands[point]);
                totals[point] = totals[point] ^ dot_lanes(first, second);
            }
        }
        for &point in points {
            totals[point].store_part(&mut sums[point], part);
        }
    }
}

/// One part of one line of the operands, at the nine points.
#[inline(always)]
fn square<V: Vector>(squares: &[&[Row; 4]], line: usize, part: usize) -> [[V; 2]; 9] {
    let mut corners = [[V::splat(0); 2]; 4];
    for square in squares {
        for (corner, [u, v]) in corners.iter_mut().zip(*square) {
            *corner = add(*corner, [V::load_part(&u[line], part), V::load_part(&v[line], part)]);
        }
    }
    let [p, q, r, s] = corners;
    let (pr, qs) = (add(p, r), add(q, s));
    [p, q, add(p, q), r, s, add(r, s), pr, qs, add(pr, qs)]
}

#[inline(always)]
fn add<V: Vector>(p: [V; 2], q: [V; 2]) -> [V; 2] {
    [p[0] ^ q[0], p[1] ^ q[1]]
}
