//! The sumcheck's polynomials, and a verifier's share of its last claim.

use trefoil_bits::Element;
use trefoil_bits::kernels::MASK_ROWS;

/// Interpolation coefficients at `point` for a polynomial of degree 1 in each variable, given on
/// {0, 1}^m. The first variable is the most significant.
pub(crate) fn cube_coefficients(point: &[Element]) -> Vec<Element> {
    point.iter().fold(vec![Element::ONE], |outer, &x| {
        outer.into_iter().map(|c| (c, c * x)).flat_map(|(c, cx)| [c + cx, cx]).collect()
    })
}

/// The same for degree 2, on {0, 1, inf}^m: `f(x) = f(0) (1 + x) + f(1) x + f(inf) x (1 + x)`.
fn grid_coefficients(point: &[Element]) -> Vec<Element> {
    point.iter().fold(vec![Element::ONE], |outer, &x| {
        outer.into_iter().map(|c| (c, c * x)).flat_map(|(c, cx)| [c + cx, cx, cx + cx * x]).collect()
    })
}

/// The polynomial of `grid` at `point`. It takes half the variables at a time, which saves most coefficients.
fn evaluate(grid: &[Element], point: &[Element]) -> Element {
    let (outer, inner) = point.split_at(point.len() / 2);
    let inner = grid_coefficients(inner);
    let parts: Vec<_> = grid.chunks(inner.len()).map(|part| Element::dot(part, &inner)).collect();
    Element::dot(&parts, &grid_coefficients(outer))
}

/// Whether the grid's point number `index` lies in {0, 1}^m.
fn is_on_cube(index: usize) -> bool {
    index == 0 || (index % 3 != 2 && is_on_cube(index / 3))
}

/// The entries of a grid that lie outside {0, 1}^m.
pub(super) fn off_cube(grid: Vec<Element>) -> Vec<Element> {
    grid.into_iter().enumerate().filter_map(|(index, x)| (!is_on_cube(index)).then_some(x)).collect()
}

/// One party's part of the proof, which is known to it and to the previous party. The three parts sum to the whole.
pub(super) struct Shares {
    /// The weighted sum of `z + a b` at each position: the first round's grid on {0, 1}^m.
    pub targets: Vec<Element>,
    /// The two messages, with their pads.
    pub first: Vec<Element>,
    pub second: Vec<Element>,
}

impl Shares {
    pub fn plus(&self, other: &Shares) -> Shares {
        let add = |a: &[Element], b: &[Element]| a.iter().zip(b).map(|(&a, &b)| a + b).collect();
        Shares {
            targets: add(&self.targets, &other.targets),
            first: add(&self.first, &other.first),
            second: add(&self.second, &other.second),
        }
    }

    /// Replays the sumcheck, which is linear, on this part.
    ///
    /// A party never sends the values that the usual checks would compare with a claim. They are
    /// derived from that claim, so those checks hold by construction, and only the last is left.
    pub fn claim(&self, first_challenge: &[Element], second_challenge: &[Element]) -> Element {
        let (mut on_cube, mut off_cube) = (self.targets.iter(), self.first.iter());
        let first_grid: Vec<Element> = (0..self.targets.len() + self.first.len())
            .filter_map(|point| if is_on_cube(point) { on_cube.next() } else { off_cube.next() })
            .copied()
            .collect();
        next_claim(evaluate(&first_grid, first_challenge), &self.second, MASK_ROWS, second_challenge)
    }
}

/// A share of a polynomial's value at `point`, from shares of its grid without the first entry, and of the `claim` that is its
/// sum on {0, 1}^m. The last so many points there are those of `masks`, and no part of that sum.
pub(crate) fn next_claim(claim: Element, message: &[Element], masks: usize, point: &[Element]) -> Element {
    let mut grid = [&[claim], message].concat();
    assert_eq!(grid.len(), 3usize.pow(point.len() as u32));
    let cube: Vec<usize> = (1..grid.len()).filter(|&point| is_on_cube(point)).collect();
    grid[0] = claim + cube[..cube.len() - masks].iter().map(|&point| grid[point]).sum();
    evaluate(&grid, point)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grid_coefficients_interpolate_a_quadratic() {
        let [a, b, c, x] = [3, 0xBEEF << 40, 77, u64::MAX - 9].map(Element);
        let grid = [c, a + b + c, a];
        assert_eq!(Element::dot(&grid_coefficients(&[x]), &grid), a * x * x + b * x + c);
    }
}
