//! Binary fixed-point numbers. Unlike SQL's numbers they are rounded, to a point that the caller chooses.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Number, Sum};

/// A number in each row, in two's complement, of which `point` bits are a fraction. Its size is at most `2^top`.
#[derive(Clone, Debug)]
pub struct Fixed {
    /// The last is the sign, and is a constant if the number cannot be negative.
    bits: Vec<Wire>,
    pub point: i32,
}

impl Fixed {
    pub fn signed(mut bits: Vec<Wire>, point: i32) -> Fixed {
        while matches!(bits[..], [.., below, sign] if below == sign) {
            bits.pop();
        }
        Fixed { bits, point }
    }

    pub fn unsigned(bits: &[Wire], point: i32) -> Fixed {
        Fixed::signed([bits, &[Wire::ZERO]].concat(), point)
    }

    pub fn flag(wire: Wire) -> Fixed {
        Fixed::unsigned(&[wire], 0)
    }

    pub fn zero() -> Fixed {
        Fixed::flag(Wire::ZERO)
    }

    pub fn one() -> Fixed {
        Fixed::flag(Wire::ONE)
    }

    /// `units / 2^point`.
    pub fn of_units(units: impl Into<BigInt>, point: i32) -> Fixed {
        let units = units.into();
        Fixed::signed((0..=units.bits()).map(|place| Wire::constant(units.bit(place))).collect(), point)
    }

    /// A constant that is near 1, to 44 bits.
    pub fn constant(value: f64) -> Fixed {
        Fixed::of_units((value * (1_u64 << 44) as f64).round() as i64, 44)
    }

    /// A whole number.
    pub fn of(c: &mut Circuit, number: &Number) -> Fixed {
        Fixed::total(c, Sum::of(number), &number.low, &number.high, 0)
    }

    fn total(c: &mut Circuit, sum: Sum, low: &BigInt, high: &BigInt, point: i32) -> Fixed {
        if *low >= BigInt::ZERO {
            return Fixed::unsigned(&sum.finish_within(c, BigInt::ZERO, high.clone()).bits, point);
        }
        let sign = (!low).max(high.clone()).bits() as usize;
        let half = BigInt::from(1) << sign;
        let mut bits = sum.finish_within(c, -&half, half - 1).bits;
        bits[sign] = !bits[sign];
        Fixed::signed(bits, point)
    }

    /// Its units. Free.
    pub fn number(&self) -> Number {
        match self.sign() {
            Wire::ZERO => Number::unsigned(self.digits()),
            sign => {
                let half = BigInt::from(1) << self.digits().len();
                Number::new(&[self.digits(), &[!sign]].concat(), -&half, half - 1)
            }
        }
        .narrowed()
    }

    pub fn top(&self) -> i32 {
        self.digits().len() as i32 - self.point
    }

    pub fn sign(&self) -> Wire {
        self.bits[self.bits.len() - 1]
    }

    /// All bits but the sign.
    pub fn digits(&self) -> &[Wire] {
        &self.bits[..self.bits.len() - 1]
    }

    /// The bit that weighs `2^place`.
    pub fn bit(&self, place: i32) -> Wire {
        usize::try_from(place + self.point).map_or(Wire::ZERO, |at| self.bits[at.min(self.bits.len() - 1)])
    }

    /// The bits from `2^-point` on that weigh less than `2^top`.
    pub fn places(&self, top: i32, point: i32) -> Vec<Wire> {
        (-point..top).map(|place| self.bit(place)).collect()
    }

    /// Rounded down to at most so fine a point, where it is known to fit under `top`. Free.
    pub fn cut(&self, top: i32, point: i32) -> Fixed {
        let point = point.min(self.point).max(-top);
        let sign = if self.sign() == Wire::ZERO { Wire::ZERO } else { self.bit(top) };
        Fixed::signed([self.places(top, point), vec![sign]].concat(), point)
    }

    /// The same, where it is also known not to be negative.
    pub fn cut_unsigned(&self, top: i32, point: i32) -> Fixed {
        Fixed::unsigned(&self.places(top, point.min(self.point)), point.min(self.point))
    }

    /// Where it does not fit under `top`.
    pub fn exceeds(&self, c: &mut Circuit, top: i32) -> Wire {
        let beyond = Vec::from_iter((top..self.top()).map(|place| c.xor(self.bit(place), self.sign())));
        word::any(c, &beyond)
    }

    /// The nearest number that fits under `top`.
    pub fn clamped(&self, c: &mut Circuit, top: i32) -> Fixed {
        let (exceeds, digits) = (self.exceeds(c, top), self.places(top, self.point));
        let digits = word::mux(c, exceeds, &vec![!self.sign(); digits.len()], &digits);
        Fixed::signed([digits, vec![self.sign()]].concat(), self.point)
    }

    pub fn is_zero(&self, c: &mut Circuit) -> Wire {
        !word::any(c, &self.bits)
    }

    /// Where `rows` is set, its negative less one unit. Free.
    pub fn flipped(&self, c: &mut Circuit, rows: Wire) -> Fixed {
        self.map(|bit| c.xor(bit, rows))
    }

    /// Its absolute value, to within one unit. Free.
    pub fn size(&self, c: &mut Circuit) -> Fixed {
        self.flipped(c, self.sign())
    }

    /// Zero, except in `rows`.
    pub fn only(&self, c: &mut Circuit, rows: Wire) -> Fixed {
        self.map(|bit| c.and(bit, rows))
    }

    /// `other` in `rows`, and this number elsewhere.
    pub fn replaced(&self, c: &mut Circuit, rows: Wire, other: &Fixed) -> Fixed {
        let (top, point) = (self.top().max(other.top()) + 1, self.point.max(other.point));
        Fixed::signed(word::mux(c, rows, &other.places(top, point), &self.places(top, point)), point)
    }

    /// The same change to each of its wires.
    pub fn map(&self, change: impl FnMut(Wire) -> Wire) -> Fixed {
        Fixed::signed(self.bits.iter().copied().map(change).collect(), self.point)
    }

    /// Times `2^exponent`. Free.
    pub fn doubled(&self, exponent: i32) -> Fixed {
        Fixed { bits: self.bits.clone(), point: self.point - exponent }
    }

    /// Times 2 to a secret `exponent`, and [cut](Fixed::cut).
    pub fn scaled(&self, c: &mut Circuit, exponent: &Number, top: i32, point: i32) -> Fixed {
        let mut scaled = self.doubled(i32::try_from(&exponent.low).expect("an exponent counts bits"));
        for (place, &is_set) in exponent.bits.iter().enumerate().rev() {
            let [stays, moves] =
                [0, 1 << place].map(|by| scaled.doubled(by).cut(top, point + (1 << place) - 1));
            scaled = stays.replaced(c, is_set, &moves);
        }
        scaled.cut(top, point)
    }

    /// The exponent that scales a positive number to at least a half and less than 1.
    pub fn headroom(&self, c: &mut Circuit) -> Number {
        Number::unsigned(&leading_zeros(c, self.digits()).1).offset(-self.top())
    }

    /// The sum of some products, each with its sign, rounded to the nearest at `point` if that is not exact.
    pub fn sum(c: &mut Circuit, terms: &[(i8, &Fixed, &Fixed)], point: i32) -> Fixed {
        let exact = terms.iter().map(|(_, a, b)| a.point + b.point).max().unwrap_or(0);
        let half = if exact > point { BigInt::from(1) << (exact - point - 1) } else { BigInt::ZERO };
        let (mut sum, mut low, mut high) = (Sum::of(&Number::constant(half.clone())), half.clone(), half);
        for &(sign, a, b) in terms {
            let (factor, a, b) = (BigInt::from(sign) << (exact - a.point - b.point), a.number(), b.number());
            let mut corners = [&a.low * &b.low, &a.low * &b.high, &a.high * &b.low, &a.high * &b.high]
                .map(|it| it * &factor);
            corners.sort();
            (low, high) = (low + &corners[0], high + &corners[3]);
            sum = match (a.as_constant(), b.as_constant()) {
                (Some(constant), _) => sum.plus(&b, constant * factor),
                (_, Some(constant)) => sum.plus(&a, constant * factor),
                _ => sum.plus_product(c, &a, &b, factor),
            };
        }
        let total = Fixed::total(c, sum, &low, &high, exact);
        total.cut(total.top(), point)
    }

    pub fn times(&self, c: &mut Circuit, other: &Fixed, point: i32) -> Fixed {
        for (flag, number) in [(self, other), (other, self)] {
            if let ([rows, Wire::ZERO], true) = (&flag.bits[..], flag.point + number.point <= point) {
                return number.only(c, *rows).doubled(-flag.point);
            }
        }
        Fixed::sum(c, &[(1, self, other)], point)
    }

    pub fn plus(&self, c: &mut Circuit, other: &Fixed) -> Fixed {
        Fixed::sum(c, &[(1, self, &Fixed::one()), (1, other, &Fixed::one())], EXACT)
    }

    pub fn minus(&self, c: &mut Circuit, other: &Fixed) -> Fixed {
        Fixed::sum(c, &[(1, self, &Fixed::one()), (-1, other, &Fixed::one())], EXACT)
    }

    pub fn is_less(&self, c: &mut Circuit, other: &Fixed) -> Wire {
        self.minus(c, other).sign()
    }

    /// Some numbers as one, whose wires `join` makes of theirs.
    pub fn join(parts: &[Fixed], mut join: impl FnMut(&[Wire]) -> Wire) -> Fixed {
        let top = parts.iter().map(Fixed::top).max().unwrap_or(0);
        let point = parts.iter().map(|part| part.point).max().unwrap_or(0);
        let bit = |place| join(&Vec::from_iter(parts.iter().map(|part| part.bit(place))));
        Fixed::signed((-point..=top).map(bit).collect(), point)
    }

    /// Numbers of one `shape`, end to end in each chunk. Each is then a *lane*, and one gate serves them all.
    pub fn in_lanes(c: &mut Circuit, shape: Shape, parts: &[Fixed]) -> Fixed {
        Fixed::join(parts, |wires| {
            c.concat(shape.chunks, &Vec::from_iter(wires.iter().map(|&it| (it, shape.len))))
        })
    }

    /// The lane `at`, if each has `len` rows.
    pub fn lane(&self, c: &mut Circuit, at: usize, len: usize) -> Fixed {
        self.map(|bit| c.slice(bit, at * len, len))
    }

    /// Each row so many `times` over.
    pub fn spread(&self, c: &mut Circuit, times: usize) -> Fixed {
        self.map(|bit| c.spread(bit, times))
    }

    /// All rows so many `times` over.
    pub fn tile(&self, c: &mut Circuit, times: usize) -> Fixed {
        self.map(|bit| c.tile(bit, times))
    }
}

/// A point at which nothing is rounded.
pub const EXACT: i32 = i32::MAX;

/// Whether any bit is set, and if so how many above the highest are not.
fn leading_zeros(c: &mut Circuit, bits: &[Wire]) -> (Wire, Vec<Wire>) {
    if bits.len() <= 1 {
        return (word::bit(bits, 0), Vec::new());
    }
    let (low, high) = bits.split_at(bits.len() - bits.len().next_power_of_two() / 2);
    let ((in_low, of_low), (in_high, of_high)) = (leading_zeros(c, low), leading_zeros(c, high));
    (c.or(in_low, in_high), [word::mux(c, in_high, &of_high, &of_low), vec![!in_high]].concat())
}
