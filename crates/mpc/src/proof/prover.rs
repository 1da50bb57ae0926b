//! The prover's messages, before they are padded.

use trefoil_bits::kernels::{FieldGrid, PAGE_LINES, TILE_VARS, Weights};
use trefoil_bits::{Element, Isa, Line};

use super::Plan;
use super::algebra::{Rows, Side};
use super::segment::Segment;

pub(super) struct Prover<'a> {
    pub isa: Isa,
    pub plan: Plan,
    pub segment: &'a Segment,
    /// The random line of each page of gates.
    pub rho: Vec<Line>,
}

impl Prover<'_> {
    /// The grid of the round that binds the tiles.
    pub fn tile_grid(&self, positions: &[Element]) -> Vec<Element> {
        let [left, right] = [Side::Left, Side::Right].map(|side| side.fold(self.isa, positions, None));
        let mut grid = FieldGrid::new(self.isa, TILE_VARS);
        let mut folded = [[Line::ZERO; PAGE_LINES]; 4];
        for page in self.segment.gate_pages() {
            let weights = Weights::new(self.isa, &self.rho[page.index]);
            page.for_each_product(|_, [a, b, c, d]| {
                left.apply(a, Some(&weights), &mut folded[0]);
                left.apply(b, Some(&weights), &mut folded[1]);
                right.apply(c, None, &mut folded[2]);
                right.apply(d, None, &mut folded[3]);
                for line in 0..8 {
                    grid.add(|tile, operand| &folded[operand][8 * tile + line]);
                }
            });
        }
        grid.finish()
    }

    /// The grid of the last round, in which each group's last row is its masks.
    ///
    /// It folds the bits again, because the last round's rows take an eighth of the memory of the tile round's.
    pub fn last_grid(&self, challenges: &[Vec<Element>], masks: [Vec<[Line; 2]>; 2]) -> Vec<Element> {
        let [mut left, mut right] =
            [Side::Left, Side::Right].map(|side| Rows::new(self.isa, side, &self.plan, challenges));
        for page in self.segment.gate_pages() {
            let weights = Weights::new(self.isa, &self.rho[page.index]);
            page.for_each_product(|_, [a, b, c, d]| {
                left.push([a, b], Some(&weights));
                right.push([d, c], None);
            });
        }
        let ([a, b], [d, c]) = (&left.operands, &right.operands);
        let (operands, group_rows) = ([a, b, c, d], self.plan.group_rows());
        let mut grid = FieldGrid::new(self.isa, self.plan.last_vars);
        for (group, ([mask_a, mask_b], [mask_d, mask_c])) in masks[0].iter().zip(&masks[1]).enumerate() {
            let masks = [mask_a, mask_b, mask_c, mask_d];
            grid.add(|row, operand| {
                if row == group_rows {
                    masks[operand]
                } else {
                    operands[operand].get(group * group_rows + row).unwrap_or(&Line::ZERO)
                }
            });
        }
        grid.finish()
    }
}
