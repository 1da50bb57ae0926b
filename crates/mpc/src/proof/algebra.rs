//! What the prover and the verifiers compute alike.

use bytemuck::cast_slice_mut;
use trefoil_bits::kernels::{Fold, Page, Weights, combine};
use trefoil_bits::{Element, Isa, Line};

use super::Plan;
use crate::keys::{Key, Purpose};

/// Interpolation coefficients at `point` for a polynomial of degree 1 in each variable, given on
/// {0, 1}^m. The first variable is the most significant.
pub(super) fn cube_coefficients(point: &[Element]) -> Vec<Element> {
    point.iter().fold(vec![Element::ONE], |outer, &x| {
        outer.into_iter().map(|c| (c, c * x)).flat_map(|(c, cx)| [c + cx, cx]).collect()
    })
}

/// The same for degree 2, on {0, 1, inf}^m: `f(x) = f(0) (1 + x) + f(1) x + f(inf) x (1 + x)`.
pub(super) fn grid_coefficients(point: &[Element]) -> Vec<Element> {
    point.iter().fold(vec![Element::ONE], |outer, &x| {
        outer.into_iter().map(|c| (c, c * x)).flat_map(|(c, cx)| [c + cx, cx, cx + cx * x]).collect()
    })
}

/// Whether the grid's point number `index` lies in {0, 1}^m.
pub(super) fn is_on_cube(index: usize) -> bool {
    index == 0 || (index % 3 != 2 && is_on_cube(index / 3))
}

/// The entries of a grid that lie outside {0, 1}^m.
pub(super) fn off_cube(grid: Vec<Element>) -> Vec<Element> {
    grid.into_iter().enumerate().filter_map(|(index, x)| (!is_on_cube(index)).then_some(x)).collect()
}

/// One side of the inner product `<(a, b), (d, c)>`, and the verifier who knows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    /// a and b. This side carries the weights.
    Left,
    /// d and c.
    Right,
}

impl Side {
    /// The fold that binds a word's positions, and the tiles too if there is a challenge for them.
    pub fn fold(self, isa: Isa, positions: &[Element], tiles: Option<&[Element]>) -> Fold {
        let positions = cube_coefficients(positions);
        let tiles = tiles.map_or(vec![Element::ONE; 8], cube_coefficients);
        let weighted = tiles.into_iter().enumerate().map(|(tile, coefficient)| match self {
            Side::Left => coefficient * Element(1 << tile),
            Side::Right => coefficient,
        });
        Fold::new(
            isa,
            &weighted.flat_map(|tile| positions.iter().map(move |&s| tile * s)).collect::<Vec<_>>(),
        )
    }

    /// The side's masks, two lines for each group, from the key of the prover and this side's verifier.
    pub fn masks(self, key: &Key, segment: u64, plan: &Plan) -> Vec<[Line; 2]> {
        let purpose = if self == Side::Left { Purpose::LeftMask } else { Purpose::RightMask };
        let mut masks = vec![[Line::ZERO; 2]; plan.groups()];
        cast_slice_mut(&mut masks).copy_from_slice(&key.elements(purpose, segment, &[], plan.side_len()));
        masks
    }
}

/// A side's two operands, folded at every challenge but the last.
pub(super) struct Rows {
    fold: Fold,
    per_page: usize,
    pub operands: [Vec<Line>; 2],
}

impl Rows {
    pub fn new(isa: Isa, side: Side, plan: &Plan, challenges: &[Vec<Element>]) -> Rows {
        let fold = side.fold(isa, &challenges[0], plan.binds_tiles.then(|| &challenges[1][..]));
        let per_page = plan.rows_per_page();
        Rows { fold, per_page, operands: [(); 2].map(|()| Vec::with_capacity(plan.pages * per_page)) }
    }

    /// Adds a page of each operand. The left side gives weights.
    pub fn push(&mut self, pages: [&Page; 2], weights: Option<&Weights>) {
        for (rows, page) in self.operands.iter_mut().zip(pages) {
            let end = rows.len();
            rows.resize(end + self.per_page, Line::ZERO);
            self.fold.apply(page, weights, &mut rows[end..]);
        }
    }

    /// Folds each group, with its masks, at the last challenge: one side of the last inner product.
    pub fn finish(self, isa: Isa, masks: &[[Line; 2]], challenge: &[Element]) -> Vec<Element> {
        let coefficients = cube_coefficients(challenge);
        let (&of_mask, of_rows) = coefficients.split_last().expect("a cube has points");
        let mut side = Vec::with_capacity(16 * masks.len());
        for (group, masks) in masks.iter().enumerate() {
            for (rows, mask) in self.operands.iter().zip(masks) {
                let (rows, mask) = (
                    combine(isa, &rows[group * of_rows.len()..], of_rows),
                    combine(isa, &[*mask], &[of_mask]),
                );
                side.extend(rows.0.into_iter().zip(mask.0).map(|(row, mask)| Element(row ^ mask)));
            }
        }
        side
    }
}

/// The one-time pad of a prover's message, which is also the right verifier's share of that message.
///
/// It depends on the seed and the challenges so far. A left verifier that hands the prover false ones
/// thus gets messages under pads that the right verifier never uses, and learns nothing from them.
pub(super) fn pad(
    key: &Key,
    segment: u64,
    seed: &[u8],
    challenges: &[Vec<Element>],
    len: usize,
) -> Vec<Element> {
    let history = [seed, bytemuck::cast_slice(&challenges.concat())].concat();
    key.elements(Purpose::Pads, segment, &history, len)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_false_seed_or_challenge_changes_the_whole_pad() {
        let key = Key::new(&[0; 32], [&[1; 32], &[2; 32]]);
        let of = |seed: u8, challenge: u64| pad(&key, 0, &[seed; 16], &[vec![Element(challenge); 6]], 26);
        for other in [of(1, 5), of(0, 4)] {
            assert!(of(0, 5).iter().all(|element| !other.contains(element)));
        }
    }

    #[test]
    fn grid_coefficients_interpolate_a_quadratic() {
        let [a, b, c, x] = [3, 0xBEEF << 40, 77, u64::MAX - 9].map(Element);
        let grid = [c, a + b + c, a];
        assert_eq!(Element::dot(&grid_coefficients(&[x]), &grid), a * x * x + b * x + c);
    }
}
