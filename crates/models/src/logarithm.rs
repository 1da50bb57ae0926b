//! The logarithm of a variable, to any precision. A column's values may differ only in their last digits.

use num_bigint::BigInt;
use trefoil_gates::Circuit;

use crate::fixed::Fixed;

/// A number is brought within 2 to the minus this of 1, where each term of a series gains as many bits.
const NEAR_BITS: i32 = 12;
/// For the rounding of all steps together, which is under 64 units.
const GUARD_BITS: i32 = 6;

/// The natural logarithm of a positive number, to within `2^-point`.
pub fn natural(c: &mut Circuit, number: &Fixed, point: i32) -> Fixed {
    let (point, one) = (point + GUARD_BITS, Fixed::one());
    // The number is multiplied by factors with known logarithms, and stays under 1.
    let doublings = number.headroom(c);
    let mut product = Fixed::unsigned(number.digits(), number.point).scaled(c, &doublings, 0, point);
    let mut factors = vec![(Fixed::of(c, &doublings), of_factor(0, point))];
    for bits in 1..=NEAR_BITS {
        product = product.cut_unsigned(0, point);
        let larger = product.plus(c, &product.doubled(-bits).cut(0, point));
        let fits = !larger.bit(0);
        product = product.replaced(c, fits, &larger);
        factors.push((Fixed::flag(fits), of_factor(bits, point)));
    }
    // ln(1 - gap) = -gap * (1 + gap / 2 + gap^2 / 3 + ...)
    let gap = one.minus(c, &product).cut_unsigned(1 - NEAR_BITS, point);
    let series = (1..=point / NEAR_BITS).rfold(Fixed::zero(), |rest, term| {
        let point = point - NEAR_BITS * term + 2;
        let coefficient = Fixed::of_units((BigInt::from(1) << point) / term, point);
        Fixed::sum(c, &[(1, &coefficient, &one), (1, &rest, &gap)], point)
    });
    factors.push((gap, series));
    Fixed::sum(c, &Vec::from_iter(factors.iter().map(|(count, each)| (-1, count, each))), point)
}

/// `ln(1 + 2^-bits)`, with digits to spare for its multiples.
fn of_factor(bits: i32, point: i32) -> Fixed {
    let (point, base) = (point + 16, BigInt::from((1 << bits) + 1));
    let terms = (1..=point as u32).map(|term| (BigInt::from(1) << point) / (base.pow(term) * term));
    Fixed::of_units(terms.sum::<BigInt>(), point)
}

#[cfg(test)]
mod tests {
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn a_logarithm_is_right_to_its_last_bit() {
        let drawn = (1..2000_u128).map(|row| (row * 2_654_435_761 % (1 << 32)) >> (row % 32) | 1);
        let units = Vec::from_iter(drawn.chain((0..32).flat_map(|bits| [1 << bits, (2 << bits) - 1])));
        for point in 25..=56 {
            let (mut bench, shape) = (Bench::default(), Shape::single(units.len()));
            let x = Fixed::unsigned(&bench.number(shape, 32, &units), 0);
            let next = x.plus(&mut bench.circuit, &Fixed::one());
            let both = [x, next].map(|it| (shape, natural(&mut bench.circuit, &it, point).places(58, 70)));
            let found = bench.run(&both);
            for (row, x) in units.iter().map(|&it| it as f64).enumerate() {
                let (own, next) = (found[0][row] as i128, found[1][row] as i128);
                for (found, right) in [(own, x.ln()), (next - own, x.recip().ln_1p())] {
                    let error = (found as f64 / 70_f64.exp2() - right).abs();
                    assert!(error < f64::from(-point).exp2() + right * 1e-15, "{x} at {point}: {error}");
                }
            }
        }
    }
}
