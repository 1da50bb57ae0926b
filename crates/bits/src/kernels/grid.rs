//! The prover's messages: sums of `a d + b c` at every point of the grid {0, 1, inf}^m.
//!
//! The operands are multilinear in m variables and given on {0, 1}^m. An operand's value at `inf`, its
//! leading coefficient, is the XOR of those at 0 and 1, so operands that are bits stay bits.
//! Points are numbered in base 3, with the first variable most significant.

use super::{PAGE_LINES, POSITION_VARS, Page};
use crate::field::{Element, dot_lanes, finish_dot};
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};

/// The operands a, b, c and d.
pub type Row = [Line; 4];

/// Variables that are extended in registers; the smallest grid.
const LEAF_VARS: usize = 3;

struct Grid {
    isa: Isa,
    /// The operands on {0, 1}^m, then room for those at `inf`.
    rows: Vec<Row>,
    sums: Vec<Line>,
}

impl Grid {
    fn new(isa: Isa, vars: usize) -> Grid {
        assert!(vars >= LEAF_VARS);
        let sums = vec![Line::ZERO; 3usize.pow(vars as u32)];
        Grid { isa, rows: vec![[Line::ZERO; 4]; 2 << vars], sums }
    }

    fn cube(&mut self) -> &mut [Row] {
        let points = self.rows.len() / 2;
        &mut self.rows[..points]
    }

    fn add(&mut self, term: &mut impl Term) {
        let points = self.rows.len() / 2;
        let (rows, scratch) = self.rows.split_at_mut(points);
        dispatch!(self.isa, V => extend::<V>(rows, scratch, &mut self.sums, term))
    }

    fn finish(self) -> Vec<Element> {
        self.sums.iter().map(finish_dot).collect()
    }
}

/// Sums over the weighted words of pages of bits. Its variables number the positions in a word.
pub struct BitGrid(Grid);

impl BitGrid {
    /// An empty sum.
    pub fn new(isa: Isa) -> BitGrid {
        BitGrid(Grid::new(isa, POSITION_VARS))
    }

    /// Adds one page of a, b, c and d, whose weights come from `rho`.
    pub fn add(&mut self, operands: [&Page; 4], rho: &Line) {
        let (isa, rows) = (self.0.isa, self.0.cube());
        dispatch!(isa, V => for (operand, page) in operands.into_iter().enumerate() {
            gather_positions::<V>(page, rows, operand);
        });
        let ahead = operands.map(|page| page.as_ptr().wrapping_add(PAGE_LINES));
        self.0.add(&mut BitTerm { rho: *rho, ahead, fetched: 0 });
    }

    /// The sum at each point.
    pub fn finish(self) -> Vec<Element> {
        self.0.finish()
    }
}

/// Sums over lanes of field elements.
pub struct FieldGrid(Grid);

impl FieldGrid {
    /// An empty sum in `vars` variables, at least three.
    pub fn new(isa: Isa, vars: usize) -> FieldGrid {
        FieldGrid(Grid::new(isa, vars))
    }

    /// Adds the operands that `line(point, operand)` gives for each point of {0, 1}^m.
    #[inline]
    pub fn add<'a>(&mut self, line: impl Fn(usize, usize) -> &'a Line) {
        let (isa, rows) = (self.0.isa, self.0.cube());
        dispatch!(isa, V => for (point, row) in rows.iter_mut().enumerate() {
            for (operand, place) in row.iter_mut().enumerate() {
                *place = V::load(line(point, operand)).line();
            }
        });
        self.0.add(&mut FieldTerm);
    }

    /// The sum at each point.
    pub fn finish(self) -> Vec<Element> {
        self.0.finish()
    }
}

/// What is summed at each point, as an unreduced inner product.
trait Term {
    fn at<V: Vector>(&self, row: [V; 4]) -> V;
    /// Called once for every 27 points.
    fn between_leaves(&mut self) {}
}

struct FieldTerm;

impl Term for FieldTerm {
    #[inline(always)]
    fn at<V: Vector>(&self, [a, b, c, d]: [V; 4]) -> V {
        dot_lanes(a, d) ^ dot_lanes(b, c)
    }
}

struct BitTerm {
    rho: Line,
    /// The operands' next pages, fetched little by little so that the waiting overlaps the work.
    ahead: [*const Line; 4],
    fetched: usize,
}

impl Term for BitTerm {
    /// A lane holds one bit of each of 64 words. Read as a field element it is their sum, each times
    /// its own power of X, so a single product with `rho` weighs them all.
    #[inline(always)]
    fn at<V: Vector>(&self, [a, b, c, d]: [V; 4]) -> V {
        dot_lanes((a & d) ^ (b & c), V::load(&self.rho))
    }

    #[inline(always)]
    fn between_leaves(&mut self) {
        const LINES: usize = PAGE_LINES.div_ceil(27);
        if self.fetched < PAGE_LINES {
            for page in self.ahead {
                for line in 0..LINES {
                    prefetch(page.wrapping_add(self.fetched + line));
                }
            }
            self.fetched += LINES;
        }
    }
}

/// Puts position `s` of the word `(T, p)` at bit `8 p + T` of `rows[s][operand]`.
#[inline(always)]
fn gather_positions<V: Vector>(page: &Page, rows: &mut [Row], operand: usize) {
    for (k, rows) in rows.as_chunks_mut::<8>().0.iter_mut().enumerate().take(8) {
        let mut lines = [V::splat(0); 8];
        for (tile, line) in lines.iter_mut().enumerate() {
            *line = V::load(&page[8 * tile + k]);
        }
        swap_bits::<V, 1>(&mut lines, 0x5555_5555_5555_5555);
        swap_bits::<V, 2>(&mut lines, 0x3333_3333_3333_3333);
        swap_bits::<V, 4>(&mut lines, 0x0F0F_0F0F_0F0F_0F0F);
        for (row, line) in rows.iter_mut().zip(lines) {
            row[operand] = line.line();
        }
    }
}

/// One of the three steps that, in every byte, move bit b of line T to bit T of line b.
#[inline(always)]
fn swap_bits<V: Vector, const STEP: usize>(lines: &mut [V; 8], mask: u64) {
    let mask = V::splat(mask);
    for pair in 0..4 {
        let i = pair / STEP * 2 * STEP + pair % STEP;
        let (low, high) = (lines[i], lines[i + STEP]);
        lines[i] = mask.select(low, high.shl(STEP as u32));
        lines[i + STEP] = mask.select(low.shr(STEP as u32), high);
    }
}

/// Extends `rows` to the grid, depth first, and adds the term of each point to `sums`.
fn extend<V: Vector>(rows: &[Row], scratch: &mut [Row], sums: &mut [Line], term: &mut impl Term) {
    V::enter(
        #[inline(always)]
        || {
            if let (Ok(rows), Ok(sums)) = (rows.try_into(), (&mut *sums).try_into()) {
                term.between_leaves();
                return add_leaf::<V>(rows, sums, term);
            }
            let (low, high) = rows.split_at(rows.len() / 2);
            let (both, scratch) = scratch.split_at_mut(low.len());
            for ((both, low), high) in both.iter_mut().zip(low).zip(high) {
                for (place, sum) in both.iter_mut().zip(add::<V>(load(low), load(high))) {
                    *place = sum.line();
                }
            }
            let third = sums.len() / 3;
            for (part, sums) in [low, high, both].into_iter().zip(sums.chunks_exact_mut(third)) {
                extend::<V>(part, scratch, sums, term);
            }
        },
    )
}

#[inline(always)]
fn add_leaf<V: Vector>(rows: &[Row; 8], sums: &mut [Line; 27], term: &impl Term) {
    let low = [load::<V>(&rows[0]), load(&rows[1]), load(&rows[2]), load(&rows[3])];
    add_square(low, &mut sums[..9], term);
    let high = [load::<V>(&rows[4]), load(&rows[5]), load(&rows[6]), load(&rows[7])];
    add_square(high, &mut sums[9..18], term);
    let both = [add(low[0], high[0]), add(low[1], high[1]), add(low[2], high[2]), add(low[3], high[3])];
    add_square(both, &mut sums[18..], term);
}

#[inline(always)]
fn add_square<V: Vector>([p, q, r, s]: [[V; 4]; 4], sums: &mut [Line], term: &impl Term) {
    add_edge(p, q, &mut sums[..3], term);
    add_edge(r, s, &mut sums[3..6], term);
    add_edge(add(p, r), add(q, s), &mut sums[6..], term);
}

#[inline(always)]
fn add_edge<V: Vector>(low: [V; 4], high: [V; 4], sums: &mut [Line], term: &impl Term) {
    sums[0] = (V::load(&sums[0]) ^ term.at(low)).line();
    sums[1] = (V::load(&sums[1]) ^ term.at(high)).line();
    sums[2] = (V::load(&sums[2]) ^ term.at(add(low, high))).line();
}

#[inline(always)]
fn load<V: Vector>([a, b, c, d]: &Row) -> [V; 4] {
    [V::load(a), V::load(b), V::load(c), V::load(d)]
}

#[inline(always)]
fn add<V: Vector>(p: [V; 4], q: [V; 4]) -> [V; 4] {
    [p[0] ^ q[0], p[1] ^ q[1], p[2] ^ q[2], p[3] ^ q[3]]
}
