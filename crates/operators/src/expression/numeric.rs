//! The operations on `numeric` whose results PostgreSQL rounds, with the very digits that it keeps.
//!
//! PostgreSQL writes numbers in base 10,000. It guesses the place of a result's first digit, and keeps about 16 decimal
//! digits from there, but no fewer after the point than any operand has. How many those are, the *scale*, differs
//! from row to row. The rules are those of `numeric.c` in PostgreSQL 15.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::One;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Function, Numeric, Type};

use super::{Evaluator, spell};
use crate::Value;
use crate::number::{Cases, Number, Ratio, Sum, power_of_ten};

const SIGNIFICANT_DIGITS: i32 = 16;

/// Those that a cast keeps of a float.
const DIGITS_OF_A_FLOAT: i32 = 15;

/// The decimal digits in one of PostgreSQL's.
const GROUP: i32 = 4;

/// A result that would keep more digits after its point is an error.
const MAX_SCALE: i32 = 110;

/// A logarithm or a power is worked out to 40 digits, or places. One that would keep more than these is an error.
const MAX_APPROXIMATED_DIGITS: i32 = 36;

/// A quotient by a constant is looked up digit by digit, if neither operand is wider than this.
const MAX_LOOKED_UP_BITS: usize = 64;

/// A tagged number has so many digits after its point, and then the bits of its scale.
const TAGGED_DIGITS: u8 = 60;
const TAG_BITS: usize = 7;

/// A result before it is rounded.
#[derive(Clone)]
struct Unrounded {
    /// Exact, or so near that it rounds alike.
    value: Ratio,
    scale: Cases,
    /// A bound on the size of the result in units of its last digit, if the range does not give the best.
    most_units: Option<BigInt>,
}

impl Evaluator<'_> {
    /// The result of `operation`. If `cut` is given, all that matters is how it compares with the numbers that have
    /// so many digits after their point.
    pub(super) fn numeric(&mut self, operation: Numeric, operands: &[Value], cut: Option<u8>) -> Value {
        if matches!(operation, Numeric::Quotient | Numeric::Mean) {
            let exact = self.exact_quotient(operation, operands);
            if ends_in_time(&exact) || cut.is_some_and(|digits| is_cut_alike(&exact, digits)) {
                return Value::double(exact);
            }
        }
        if let (Numeric::Exp, Some(digits)) = (operation, cut) {
            return self.exponential_to(digits, operands);
        }
        let result = self.unrounded(operation, operands);
        if matches!(operation, Numeric::Ln | Numeric::Log | Numeric::Exp | Numeric::Power) {
            self.check_precision(operation, &result);
        }
        let rounded = result.rounded(self.c, operation);
        match (operation, operands[0].ty()) {
            (Numeric::OfFloat, Type::Integer) => Value::exact(Type::Integer, rounded.floor(self.c)),
            _ => Value::double(rounded),
        }
    }

    fn check_precision(&mut self, operation: Numeric, result: &Unrounded) {
        let size = result.value.sign_and_size(self.c).1;
        let mut cases = Vec::new();
        for (scale, rows) in result.scale.iter() {
            let spare = MAX_APPROXIMATED_DIGITS - scale;
            let lacks_places = spare < 0 && matches!(operation, Numeric::Ln | Numeric::Log);
            let bound = Ratio::constant(1, spare);
            let is_small = if size.high < bound.low { Wire::ONE } else { size.is_less(self.c, &bound) };
            cases.push((rows, if lacks_places { Wire::ONE } else { !is_small }));
        }
        let is_too_long = self.c.dot(&cases);
        self.raise("a logarithm or a power has too many digits; round its operands first", is_too_long);
    }

    /// An exponential that need only compare rightly with multiples of `10^-digits`. All between zero and the first
    /// of those do so alike, however small they are. PostgreSQL keeps 1,000 places at most, and below those it has zero.
    fn exponential_to(&mut self, digits: u8, operands: &[Value]) -> Value {
        let (c, exponent) = (&mut *self.c, &operands[0]);
        let (x, least) = (exponent.ratio(c), Ratio::constant(-3 * i32::from(digits) - 1, 0));
        let ln_of_half_the_last_place = Ratio::constant(-2_303_278_240_174_605_629_327_i128, -18);
        let (is_small, vanishes) = (x.is_less(c, &least), x.is_less(c, &ln_of_half_the_last_place));
        let raised = Value::choose(c, is_small, &Value::double(least.clone()), &Value::double(x)).ratio(c);
        let high = raised.high.clone();
        let operands = [Value::double(raised.bounded(least.low, high)), operands[1].clone()];
        let power = self.numeric(Numeric::Exp, &operands, None).ratio(self.c);
        Value::double(Ratio::new(power.numerator.zero_if(self.c, vanishes), power.unit))
    }

    /// The digits after the point of what [`Evaluator::numeric`] gives. Any error is that one's to raise.
    pub(super) fn scale(&mut self, operation: Numeric, operands: &[Value]) -> Value {
        let raised = self.raised.len();
        let result = self.unrounded(operation, operands);
        self.raised.truncate(raised);
        let c = &mut *self.c;
        let scale = match operation {
            Numeric::OfFloat => {
                let units = result.units(c, operation);
                let zeros = trailing_zeros(c, &units);
                result.scale.with(c, &zeros, |scale, zeros| (scale - zeros).max(0))
            }
            Numeric::Variance | Numeric::Deviation => {
                let is_zero = operands[0].ratio(c).numerator.is_below(c, &BigInt::one());
                Cases::choose(c, is_zero, &Cases::constant(0), &result.scale)
            }
            _ => result.scale,
        };
        Value::exact(Type::Integer, scale.number(c, BigInt::from))
    }

    pub(super) fn quotient_text(&mut self, operands: &[Value]) -> Value {
        let quotient = self.unrounded(Numeric::Quotient, operands);
        let c = &mut *self.c;
        let units = quotient.units(c, Numeric::Quotient);
        let text = |(scale, rows): (i32, Wire)| {
            (rows, spell::as_text(c, &Value::exact(Type::Decimal { scale: scale as u8 }, units.clone())))
        };
        let texts: Vec<(Wire, Value)> = quotient.scale.iter().map(text).collect();
        Value::select(c, &texts[1..], &texts[0].1)
    }

    /// See [`trefoil_sql::Function::Tagged`].
    pub(super) fn tagged(&mut self, value: &Value, scale: &Value) -> Value {
        let (value, scale) = (value.ratio(self.c), scale.number(self.c));
        let fits = scale.is_below(self.c, &(TAGGED_DIGITS + 1).into());
        self.raise("a number is out of range", !fits);
        let unit = power_of_ten(TAGGED_DIGITS);
        let (units, tag) = (value.floor_times(self.c, &unit), scale.within(self.c, 0, TAGGED_DIGITS));
        Value::double(Ratio::new(Sum::of(&tag).plus(&units, 1 << TAG_BITS).finish(self.c), unit << TAG_BITS))
    }

    fn exact_quotient(&mut self, operation: Numeric, operands: &[Value]) -> Ratio {
        let first = operands[0].ratio(self.c);
        if operation != Numeric::Quotient {
            return first;
        }
        let divisor = operands[1].ratio(self.c);
        self.check_divisor(&divisor.numerator);
        first.divided_by(self.c, &divisor)
    }

    fn unrounded(&mut self, operation: Numeric, operands: &[Value]) -> Unrounded {
        self.once((Function::Numeric(operation), None), operands, |this| this.with_scale(operation, operands))
    }

    fn with_scale(&mut self, operation: Numeric, operands: &[Value]) -> Unrounded {
        let (arguments, scales) = operands.split_at(operation.arguments());
        let scales: Vec<Number> = scales.iter().map(|scale| scale.number(self.c)).collect();
        let scales: Vec<Cases> = scales.iter().map(|scale| self.as_scale(scale)).collect();
        let fewest = scales.iter().fold(Cases::constant(0), |so_far, it| so_far.with(self.c, it, i32::max));
        let (value, scale) = self.guessed(operation, arguments, &scales);
        let scale = match operation {
            Numeric::OfFloat | Numeric::Power => scale,
            _ => scale.with(self.c, &fewest, i32::max),
        };
        let excessive: Vec<Wire> =
            scale.iter().filter(|case| case.0 > MAX_SCALE).map(|case| case.1).collect();
        let is_excessive = self.c.xor_all(&excessive);
        self.raise("a number is out of range", is_excessive);
        let scale = scale.map(self.c, |scale| scale.min(MAX_SCALE));
        // The guess of a first digit's place is at most a group and a digit too low.
        let guessed = power_of_ten((SIGNIFICANT_DIGITS + GROUP + 1) as u8);
        let most_units = Some(guessed.max(value.magnitude() * ten_to(fewest.range().1)));
        match operation {
            Numeric::Quotient | Numeric::Mean | Numeric::Variance => Unrounded { value, scale, most_units },
            Numeric::Deviation => {
                let variance =
                    Unrounded { value, scale: scale.clone(), most_units }.rounded(self.c, operation);
                root(self.c, &variance, scale)
            }
            Numeric::Root => root(self.c, &value, scale),
            Numeric::OfFloat => Unrounded { value, scale, most_units: Some(ten_to(DIGITS_OF_A_FLOAT)) },
            _ => Unrounded { value, scale, most_units: None },
        }
    }

    /// An operand's scale. Only a long chain of products has one that is too large.
    fn as_scale(&mut self, scale: &Number) -> Cases {
        let (scale, fits) = super::arithmetic::clamped(self.c, scale, BigInt::ZERO, MAX_SCALE.into());
        self.raise("a number is out of range", !fits);
        Cases::of(self.c, &scale)
    }

    /// The result, or for a root its square, and the scale that gives it 16 digits.
    fn guessed(&mut self, operation: Numeric, arguments: &[Value], scales: &[Cases]) -> (Ratio, Cases) {
        let x = arguments[0].ratio(self.c);
        let (value, place) = match operation {
            Numeric::Quotient => {
                let divisor = arguments[1].ratio(self.c);
                (self.exact_quotient(operation, arguments), place_of_quotient(self.c, &x, &divisor))
            }
            Numeric::Mean | Numeric::Variance | Numeric::Deviation => {
                let total = Ratio::new(x.numerator.clone(), x.unit.clone()).no_smaller_than(x.least);
                let place = place_of_quotient(self.c, &total, &Ratio::decimal(x.divisor.clone(), 0));
                (x, place)
            }
            Numeric::Root => {
                self.check_square(&x);
                let place = x.place(self.c, 1, GROUP, 0).map(self.c, |group| GROUP / 2 * group + 1);
                (x, place)
            }
            Numeric::Ln => (self.logarithm(&x), place_of_logarithm(self.c, &x)),
            Numeric::Log => {
                let y = arguments[1].ratio(self.c);
                let (over, under) = (self.logarithm(&y), self.logarithm(&x));
                self.check_divisor(&under.numerator);
                let [of_y, of_x] = [&y, &x].map(|it| place_of_logarithm(self.c, it));
                (over.divided_by(self.c, &under), of_y.with(self.c, &of_x, |a, b| a - b))
            }
            Numeric::Exp => {
                let power = self.exponential(&x);
                let place = place_of_power(self.c, &power);
                (power, place)
            }
            Numeric::Power => return self.numeric_power(&x, &arguments[1], scales),
            Numeric::OfFloat => {
                let scale = x.place(self.c, 1, 1, DIGITS_OF_A_FLOAT - 1);
                return (x, scale.map(self.c, |place| DIGITS_OF_A_FLOAT - 1 - place));
            }
            Numeric::WholePower => (x, Cases::constant(0)),
        };
        (value, place.map(self.c, |place| SIGNIFICANT_DIGITS - place))
    }

    /// With a whole exponent, neither the result's size nor the exponent's scale has a say.
    fn numeric_power(&mut self, base: &Ratio, exponent: &Value, scales: &[Cases]) -> (Ratio, Cases) {
        let exponent = exponent.ratio(self.c);
        let power = self.power(base, &exponent);
        let c = &mut *self.c;
        let of_whole = scales[0].map(c, |scale| scale.max(SIGNIFICANT_DIGITS));
        if exponent.unit.is_one() {
            return (power, of_whole);
        }
        let fewest = scales[0].with(c, &scales[1], i32::max);
        let of_others =
            place_of_power(c, &power).with(c, &fewest, |place, it| it.max(SIGNIFICANT_DIGITS - place));
        let floor = Ratio::decimal(exponent.floor(c), 0);
        let is_whole = exponent.equals(c, &floor);
        (power, Cases::choose(c, is_whole, &of_whole, &of_others))
    }
}

impl Unrounded {
    /// The result in units of its last digit. A half goes away from zero, but that of a float to the even side.
    fn units(&self, c: &mut Circuit, operation: Numeric) -> Number {
        let fewest = self.scale.range().0;
        let factor = Ratio::decimal(self.scale.number(c, |scale| ten_to(scale - fewest)), 0);
        let shifted = self.value.times(c, &factor).times(c, &Ratio::constant(1, fewest));
        let most = self.most_units.clone().unwrap_or_else(|| shifted.magnitude());
        let shifted = shifted.bounded(-&most, most);
        let units =
            if operation == Numeric::OfFloat { shifted.round_half_to_even(c) } else { shifted.round(c, 0) };
        let low = shifted.low.clamp(units.low.clone(), units.high.clone());
        units.within(c, low.clone(), shifted.high.clamp(low, units.high.clone()))
    }

    /// The result, over the one unit that serves all rows.
    fn rounded(&self, c: &mut Circuit, operation: Numeric) -> Ratio {
        let Ratio { numerator, unit, divisor, low, high, least } = &self.value;
        let (fewest, most) = (self.scale.range().0, self.scale.range().1.max(0));
        if fewest >= 0
            && divisor.as_constant().is_some_and(BigInt::is_one)
            && ten_to(fewest).is_multiple_of(unit)
        {
            return self.value.clone();
        }
        // Only what is rounded to tens or more can pass a whole bound, and it never passes zero.
        let slack: BigInt = ten_to(-fewest.min(0)) - 1;
        let low = if *low < BigInt::ZERO { low - &slack } else { (low - &slack).max(BigInt::ZERO) };
        let (low, high) = (low * ten_to(most), (high + slack) * ten_to(most));
        let is_long = numerator.bits.iter().filter_map(|&bit| c.shape(bit)).any(|shape| shape.chunks > 1);
        let units = match divisor.as_constant() {
            Some(divisor)
                if operation == Numeric::Quotient
                    && divisor.is_one()
                    && fewest >= 0
                    && numerator.bits.len().max(unit.bits() as usize) <= MAX_LOOKED_UP_BITS =>
            {
                numerator.rounded_over(c, unit, &self.scale).finish_within(c, low, high)
            }
            _ if is_long => {
                let (units, missing) = (self.units(c, operation), self.scale.map(c, |scale| most - scale));
                units.times_ten_to(c, &missing, low, high)
            }
            _ => {
                let (units, factor) =
                    (self.units(c, operation), self.scale.number(c, |scale| ten_to(most - scale)));
                Sum::default().plus_product(c, &units, &factor, 1).finish_within(c, low, high)
            }
        };
        Ratio::decimal(units.narrowed(), most as u8).no_smaller_than(least - 1)
    }
}

/// Whether the quotient `q` has no digits for PostgreSQL to drop.
///
/// Its guess `w` of the first group's place has `10^(4w) < |q|`, and it keeps at least `16 - 4w` digits after the point.
/// So it keeps `d` of them whenever `|q| * 10^d <= 10^16`.
fn ends_in_time(exact: &Ratio) -> bool {
    let digits = (0..=SIGNIFICANT_DIGITS).find(|&digits| ten_to(digits).is_multiple_of(&exact.unit));
    exact.divisor.as_constant().is_some_and(BigInt::is_one)
        && digits.is_some_and(|digits| exact.magnitude() <= ten_to(SIGNIFICANT_DIGITS - digits))
}

/// Whether the quotient `q` and PostgreSQL's rounding of it compare alike with every multiple of `10^-digits`.
///
/// `q` and all those multiples are multiples of `1 / m`, where `m = divisor * lcm(unit, 10^digits)`. Suppose that the
/// scale `s` has `10^s >= m`. If `q` is one of the multiples, it has no more than `s` digits and is not changed.
/// If not, it is at least `1 / m` from each, and moves by half of that at most.
/// By the bound in [`ends_in_time`], `10^s >= m` if `|q| * m <= 10^16`, or if it holds for the greatest `w` in the range.
fn is_cut_alike(exact: &Ratio, digits: u8) -> bool {
    let common = exact.unit.lcm(&power_of_ten(digits));
    let last_group =
        (0..).find(|&group| ten_to(GROUP * (group + 1)) >= exact.magnitude()).expect("it is finite");
    exact.numerator.magnitude() * (&common / &exact.unit) <= ten_to(SIGNIFICANT_DIGITS)
        || exact.divisor.positive_range().1 * common * ten_to(GROUP * last_group)
            <= ten_to(SIGNIFICANT_DIGITS)
}

/// One more digit than any row keeps decides how a root rounds, since a half goes up.
fn root(c: &mut Circuit, square: &Ratio, scale: Cases) -> Unrounded {
    Unrounded { value: square.square_root(c, ten_to(scale.range().1 + 1)), scale, most_units: None }
}

/// `select_div_scale`: the difference of the first groups' places, less one unless the dividend's group is greater.
/// Zero has the group 0 in the place 0.
fn place_of_quotient(c: &mut Circuit, dividend: &Ratio, divisor: &Ratio) -> Cases {
    let (their_place, theirs) = first_group(c, divisor);
    let our_place = match theirs.as_constant().and_then(|group| u32::try_from(group).ok()) {
        Some(theirs) => dividend.place(c, theirs + 1, GROUP, -1),
        None => {
            let (place, ours) = first_group(c, dividend);
            let (is_greater, lower) = (theirs.is_less(c, &ours), place.map(c, |place| place - 1));
            Cases::choose(c, is_greater, &place, &lower)
        }
    };
    our_place.with(c, &their_place, |ours, theirs| GROUP * (ours - theirs))
}

/// The place of a number's first digit in base 10,000, and that digit.
fn first_group(c: &mut Circuit, number: &Ratio) -> (Cases, Number) {
    let place = number.place(c, 1, GROUP, 0);
    let lowest = place.range().0;
    let size = number.sign_and_size(c).1.times(c, &Ratio::constant(1, -GROUP * lowest));
    let divisor = place.number(c, |place| ten_to(GROUP * (place - lowest)));
    let group = size.over(divisor).bounded(BigInt::ZERO, 9999.into()).floor(c);
    (place, group.narrowed())
}

/// `estimate_ln_dweight`: near 1, the place of the first digit of `x - 1`. Elsewhere it is the decimal logarithm,
/// cut toward zero, of the size of the logarithm of the first two groups of `x`.
fn place_of_logarithm(c: &mut Circuit, x: &Ratio) -> Cases {
    const STEPS: [(u32, i32, i32); 6] = [
        (37_201, -48, 2),
        (45_399_930, -12, 1),
        (1, 0, 0),
        (11_052, -4, -1),
        (22_027, 0, 0),
        (26_881_172, 36, 1),
    ];
    let (mut cases, mut before) = (Vec::new(), Wire::ZERO);
    for (digits, exponent, place) in STEPS {
        let is_below = x.is_less(c, &Ratio::constant(digits, exponent));
        cases.push((place, c.xor(is_below, before)));
        before = is_below;
    }
    let elsewhere = Cases::new(c, cases.into_iter().chain([(2, !before)]));
    let excess = x.plus(c, &Ratio::constant(1, 0), -1).sign_and_size(c).1;
    let is_far = Ratio::constant(1, -1).is_less(c, &excess);
    let near = excess.place(c, 1, 1, 0).map(c, |place| place.min(0));
    Cases::choose(c, is_far, &elsewhere, &near)
}

/// The decimal logarithm of a power, cut toward zero.
fn place_of_power(c: &mut Circuit, power: &Ratio) -> Cases {
    power.place(c, 1, 1, 0).map(c, |place| place + i32::from(place < 0))
}

/// The zeros at the end of the digits of a float.
fn trailing_zeros(c: &mut Circuit, units: &Number) -> Cases {
    let (size, mut cases, mut reaches) = (units.sign_and_size(c).1, Vec::new(), Wire::ONE);
    for zeros in 0..DIGITS_OF_A_FLOAT {
        let passes = size.modulo(c, ten_to(zeros + 1)).is_below(c, &BigInt::one());
        cases.push((zeros, c.xor(reaches, passes)));
        reaches = passes;
    }
    Cases::new(c, cases.into_iter().chain([(DIGITS_OF_A_FLOAT, reaches)]))
}

/// The scale in a number that [`Evaluator::tagged`] has made.
pub(super) fn tag(c: &mut Circuit, tagged: &Value) -> Value {
    let units = tagged.ratio(c).floor_times(c, &(power_of_ten(TAGGED_DIGITS) << TAG_BITS));
    Value::exact(Type::Integer, units.modulo(c, 1 << TAG_BITS).within(c, 0, TAGGED_DIGITS))
}

pub(super) fn ten_to(exponent: i32) -> BigInt {
    BigInt::from(10).pow(exponent.try_into().expect("the exponent is not negative"))
}
