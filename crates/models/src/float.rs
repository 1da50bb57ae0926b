//! Powers, logarithms and reciprocals, each to a relative error of about 2^-26.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Number;

use crate::fixed::Fixed;

/// A function is a parabola in each of 2 to this many pieces.
const PIECE_BITS: i32 = 7;
const POINT: i32 = 30;

/// `mantissa * 2^exponent`, with a mantissa of about 1 or a little more.
#[derive(Clone)]
pub struct Float {
    mantissa: Fixed,
    exponent: Number,
}

impl Float {
    /// `over / under`, which are positive, to 60 bits.
    pub fn ratio(over: &BigInt, under: &BigInt) -> Float {
        Float::long_ratio(over, under, 60)
    }

    /// The same, to so many `bits`.
    pub fn long_ratio(over: &BigInt, under: &BigInt, bits: i32) -> Float {
        let units = (over << (under.bits() + 1 + bits as u64)) / (under << over.bits());
        let zeros = units.trailing_zeros().unwrap_or(0);
        let exponent = Number::constant(over.bits() as i64 - under.bits() as i64 - 1);
        Float { mantissa: Fixed::of_units(units >> zeros, bits - zeros as i32), exponent }
    }

    /// A positive number.
    pub fn of(c: &mut Circuit, number: &Fixed) -> Float {
        let headroom = number.headroom(c).offset(1);
        let mantissa = Fixed::unsigned(number.digits(), number.point).scaled(c, &headroom, 1, POINT);
        Float { mantissa, exponent: negative(&headroom) }
    }

    /// `2^power`. Each whole bit of that doubles the cost of what follows.
    pub fn exp2(c: &mut Circuit, power: &Fixed) -> Float {
        let whole = Fixed::signed(power.places(power.top().max(0) + 1, 0), 0);
        Float { mantissa: of_fraction(c, power, exp2).cut_unsigned(2, POINT), exponent: whole.number() }
    }

    /// One over a positive number.
    pub fn reciprocal(c: &mut Circuit, number: &Fixed) -> Float {
        let Float { mantissa, exponent } = Float::of(c, number);
        Float { mantissa: over_one_plus(c, &mantissa).doubled(1), exponent: negative(&exponent).offset(-1) }
    }

    pub fn times(&self, c: &mut Circuit, other: &Float) -> Float {
        let mantissa = self.mantissa.times(c, &other.mantissa, POINT);
        Float { mantissa, exponent: self.exponent.plus(c, &other.exponent) }
    }

    /// Times `2^exponent`.
    pub fn doubled(&self, c: &mut Circuit, exponent: &Number) -> Float {
        Float { mantissa: self.mantissa.clone(), exponent: self.exponent.plus(c, exponent) }
    }

    /// Its product with `number`, where that is known to fit under `top`.
    pub fn scale(&self, c: &mut Circuit, number: &Fixed, top: i32, point: i32) -> Fixed {
        if number.digits().len() as i32 <= top + point {
            let product = number.times(c, &self.mantissa, number.point + self.mantissa.point);
            return product.scaled(c, &self.exponent, top, point);
        }
        let mantissa = self.mantissa.cut(self.mantissa.top(), top + point + 4);
        number.scaled(c, &self.exponent, top, point + 3).times(c, &mantissa, point).cut(top, point)
    }

    pub fn fixed(&self, c: &mut Circuit, top: i32, point: i32) -> Fixed {
        self.mantissa.scaled(c, &self.exponent, top, point)
    }

    /// The same move of each of its wires.
    pub fn map(&self, mut change: impl FnMut(Wire) -> Wire) -> Float {
        Float { mantissa: self.mantissa.map(&mut change), exponent: moved(&self.exponent, change) }
    }
}

/// The same move of each of a number's wires.
pub fn moved(number: &Number, change: impl FnMut(Wire) -> Wire) -> Number {
    Number { bits: number.bits.iter().copied().map(change).collect(), ..number.clone() }
}

/// Free.
pub fn negative(number: &Number) -> Number {
    let all_ones = (BigInt::from(1) << number.bits.len()) - 1;
    Number::new(&word::not(&number.bits), -&number.low - all_ones, -&number.low)
}

/// The binary logarithm of a positive number.
pub fn log2(c: &mut Circuit, number: &Fixed) -> Fixed {
    let Float { mantissa, exponent } = Float::of(c, number);
    let whole = Fixed::of(c, &exponent);
    of_fraction(c, &mantissa, log2_of_one_plus).plus(c, &whole)
}

/// That of a positive number.
pub fn square_root(c: &mut Circuit, number: &Fixed) -> Float {
    let half = log2(c, number).doubled(-1);
    Float::exp2(c, &half)
}

/// `1 / (1 + x)`, for the fraction `x` of a number.
pub fn over_one_plus(c: &mut Circuit, number: &Fixed) -> Fixed {
    of_fraction(c, number, |x| 1.0 / (1.0 + x)).cut_unsigned(1, POINT)
}

// All parties must make the same tables. So these use only the operations that IEEE 754 defines to the last bit.
fn exp2(x: f64) -> f64 {
    (1..25).rfold(1.0, |rest, term| 1.0 + rest * x * std::f64::consts::LN_2 / f64::from(term))
}

fn log2_of_one_plus(x: f64) -> f64 {
    let z = x / (2.0 + x);
    2.0 * std::f64::consts::LOG2_E
        * z
        * (0..25).rfold(0.0, |rest, term| rest * z * z + 1.0 / f64::from(2 * term + 1))
}

/// A smooth `function` of what `number` has after its point. In each piece the parabola meets it at Chebyshev's nodes.
pub fn of_fraction(c: &mut Circuit, number: &Fixed, function: fn(f64) -> f64) -> Fixed {
    const NODE: f64 = 0.433_012_701_892_219_3;
    const TABLE_POINT: i32 = POINT + 2;
    let parabola = |piece: i32| {
        let [left, middle, right] =
            [-NODE, 0.0, NODE].map(|x| function((f64::from(piece) + 0.5 + x) / f64::from(1 << PIECE_BITS)));
        let (slope, bend) =
            ((right - left) / (2.0 * NODE), (left + right - 2.0 * middle) / (2.0 * NODE * NODE));
        [middle - slope / 2.0 + bend / 4.0, slope - bend, bend]
            .map(|it| (it * (1_u64 << TABLE_POINT) as f64).round() as i64)
    };
    let parabolas = Vec::from_iter((0..1 << PIECE_BITS).map(parabola));
    let pieces = word::one_hot(c, Wire::ONE, &number.places(0, PIECE_BITS), parabolas.len());
    let [start, slope, bend] = [0, 1, 2].map(|power| {
        let bit = |place: u32| {
            let flags = pieces.iter().zip(&parabolas).map(|(&flag, it)| (flag, it[power] >> place & 1 == 1));
            let (set, clear): (Vec<_>, Vec<_>) = flags.partition(|it| it.1);
            let is_mostly_set = set.len() > clear.len();
            let fewer = if is_mostly_set { clear } else { set };
            c.xor_all(&Vec::from_iter(fewer.iter().map(|it| it.0))).inverted_if(is_mostly_set)
        };
        Fixed::signed((0..i64::BITS).map(bit).collect(), TABLE_POINT)
    });
    let within = number.doubled(PIECE_BITS).cut_unsigned(0, POINT - PIECE_BITS);
    let coarse = within.cut(0, POINT - 2 * PIECE_BITS);
    let slope = Fixed::sum(c, &[(1, &slope, &Fixed::one()), (1, &bend, &coarse)], POINT);
    Fixed::sum(c, &[(1, &start, &Fixed::one()), (1, &slope, &within)], POINT)
}

#[cfg(test)]
mod tests {
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn each_function_is_right_to_25_bits() {
        let units =
            Vec::from_iter((1..5000_u128).map(|row| (row * 2_654_435_761 % (1 << 32)) >> (row % 20) | 1));
        let (mut bench, shape) = (Bench::default(), Shape::single(units.len()));
        let x = Fixed::unsigned(&bench.number(shape, 32, &units), 29);
        let c = &mut bench.circuit;
        let minus_x = Fixed::zero().minus(c, &x);
        let results = [
            Float::exp2(c, &minus_x).fixed(c, 40, 60),
            Float::reciprocal(c, &x).fixed(c, 40, 60),
            log2(c, &x).plus(c, &Fixed::of_units(32, 0)),
        ];
        let found = bench.run(&results.map(|it| (shape, it.places(40, 60))));
        for (row, &units) in units.iter().enumerate() {
            let x = units as f64 / 29_f64.exp2();
            let [power, reciprocal, logarithm] = [0, 1, 2].map(|at| found[at][row] as f64 / 60_f64.exp2());
            let errors = [power * x.exp2() - 1.0, reciprocal * x - 1.0, logarithm - 32.0 - x.log2()];
            assert!(errors.iter().all(|error| error.abs() < (-25_f64).exp2()), "{x}: {errors:?}");
        }
    }
}
