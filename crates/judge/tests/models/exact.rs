//! Least squares with no rounding. R's doubles lose the cents of an outcome in the billions.

use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::ToPrimitive;

const PLACES: usize = 40;

/// A decimal number, in units of the last of the `PLACES`.
fn units(text: &str) -> BigInt {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    assert!(fraction.len() <= PLACES, "{text}");
    format!("{whole}{fraction:0<PLACES$}").parse().unwrap()
}

fn dot(a: &[BigInt], b: &[BigInt]) -> BigInt {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn determinant(matrix: &[Vec<BigInt>]) -> BigInt {
    let terms = (0..matrix.len()).map(|column| &matrix[0][column] * cofactor(matrix, 0, column));
    terms.reduce(|a, b| a + b).unwrap_or(1.into())
}

fn cofactor(matrix: &[Vec<BigInt>], row: usize, column: usize) -> BigInt {
    let mut minor = matrix.to_vec();
    minor.remove(row);
    minor.iter_mut().for_each(|cells| _ = cells.remove(column));
    determinant(&minor) * [1, -1][(row + column) % 2]
}

pub struct Coefficient {
    estimate: BigRational,
    pub std_error: f64,
}

impl Coefficient {
    /// By how much a decimal number exceeds the estimate.
    pub fn excess_of(&self, text: &str) -> f64 {
        (BigRational::new(units(text), units("1")) - &self.estimate).to_f64().unwrap()
    }
}

/// Each of the `lines` has a weight, an outcome, an offset and a few columns, as doubles. Each double stands for its
/// shortest decimal.
pub fn least_squares(lines: &str, is_robust: bool) -> Vec<Coefficient> {
    let row = |line: &str| {
        let cells = Vec::from_iter(line.split(' ').map(|it| units(&it.parse::<f64>().unwrap().to_string())));
        (cells[0].clone(), &cells[1] - &cells[2], cells[3..].to_vec())
    };
    let rows = Vec::from_iter(lines.lines().map(row));
    let width = rows[0].2.len();
    let vector = |element: &dyn Fn(usize) -> BigInt| Vec::from_iter((0..width).map(element));
    let products = |a: usize| vector(&|b| rows.iter().map(|(w, _, x)| w * &x[a] * &x[b]).sum());
    let gram = Vec::from_iter((0..width).map(products));
    let adjugate = Vec::from_iter((0..width).map(|a| vector(&|b| cofactor(&gram, a, b))));
    let moments = vector(&|a| rows.iter().map(|(w, y, x)| w * y * &x[a]).sum());
    // The estimates and the residuals are fractions over the determinant.
    let (under, estimates) = (determinant(&gram), vector(&|a| dot(&adjugate[a], &moments)));
    let coefficient = |at: usize| {
        let residuals = rows.iter().map(|(w, y, x)| (w, y * &under - dot(x, &estimates), x));
        let variance = if is_robust {
            let squares = residuals.map(|(w, r, x)| (w * r * dot(x, &adjugate[at])).pow(2));
            BigRational::new(squares.sum(), under.pow(4))
        } else {
            let squares: BigInt = residuals.map(|(w, r, _)| w * r.pow(2)).sum();
            BigRational::new(squares * &adjugate[at][at], under.pow(3) * (rows.len() - width))
        };
        let estimate = BigRational::new(estimates[at].clone(), under.clone());
        Coefficient { estimate, std_error: variance.to_f64().unwrap().sqrt() }
    };
    (0..width).map(coefficient).collect()
}
