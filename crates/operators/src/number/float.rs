//! Rounding to `double precision`, as IEEE 754 prescribes it for `+`, `-`, `*`, `/` and roots.
//!
//! A float is held in binary fixed point, wide enough for its public range. So it adds, compares and sorts as an
//! integer does, and an operation on floats is the exact one, rounded once.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Number, Ratio, Sum};

/// The significant bits of a `double precision`, and of a `real`.
const DOUBLE_BITS: usize = 53;
const REAL_BITS: usize = 24;

impl Ratio {
    /// The nearest float of so many bits. Of two that are equally near, it is the one whose last bit is clear.
    fn nearest_float(&self, c: &mut Circuit, precision: usize) -> Ratio {
        // A bound from above that rounding cannot pass.
        let widened = |bound: &BigInt| bound + (bound.abs() >> precision);
        let (negative, size) = self.sign_and_size(c);
        let (bits, point) = size.in_binary(c, precision);
        let rounded = rounded_in_place(c, &bits, precision);
        // No float in the range has a bit below this place.
        let kept = (precision as i64 - 1 - self.least).clamp(0, point as i64) as usize;
        let most = widened(&self.magnitude());
        let top = (&most << kept).min(widened(&Number::unsigned(&bits).high) >> (point - kept));
        let size = Number::new(rounded.get(point - kept..).unwrap_or_default(), 0, top).narrowed();
        let float = Ratio::new(size.negated_if(c, negative), BigInt::one() << kept).in_lowest_terms();
        float.bounded(-widened(&-&self.low), widened(&self.high)).no_smaller_than(self.least)
    }

    /// The float nearest to the root, where the fraction is not negative.
    pub fn float_root(&self, c: &mut Circuit) -> Ratio {
        let point = (DOUBLE_BITS as i64 + 2 - self.least.div_euclid(2)).max(0);
        let root = self.square_root(c, BigInt::one() << point);
        // The root of a float is never halfway between two, so a cut one that seems to be lies above that.
        let bits = root.numerator.binary(c);
        let marked = Number::unsigned(&[&[word::any(c, &bits)], &bits[..]].concat());
        Ratio::new(marked, root.unit * 2)
            .bounded(root.low, root.high + 1)
            .no_smaller_than(root.least)
            .nearest_float(c, DOUBLE_BITS)
    }

    /// Enough bits of a fraction that is not negative to round it by, and how many are after the point. If they are
    /// not all of it, the lowest is set.
    fn in_binary(&self, c: &mut Circuit, precision: usize) -> (Vec<Wire>, usize) {
        let denominator = self.denominator(c);
        if let Some(whole) = denominator.as_constant().filter(|whole| whole.magnitude().count_ones() == 1) {
            return (self.numerator.binary(c), whole.bits() as usize - 1);
        }
        let point = (precision as i64 + 1 - self.least).max(0) as usize;
        let factor = BigInt::one() << point;
        let quotient = self.floor_times(c, &factor);
        // What is left is less than the denominator, so only that many bits of it are worked out.
        let rest = Sum::default().plus(&self.numerator, factor).plus_product(c, &quotient, &denominator, -1);
        let rest = rest.finish_within(c, BigInt::zero(), denominator.positive_range().1);
        ([vec![word::any(c, &rest.bits)], quotient.binary(c)].concat(), point + 1)
    }

    fn in_lowest_terms(self) -> Ratio {
        let Some(constant) = self.numerator.as_constant() else { return self };
        let common = constant.gcd(&self.unit);
        Ratio::new(Number::constant(constant / &common), self.unit / common)
    }

    /// Whether every value in the range is a float as it is.
    fn is_float(&self, precision: usize) -> bool {
        self.divisor.as_constant().is_some_and(BigInt::is_one)
            && self.unit.magnitude().count_ones() == 1
            && self.numerator.magnitude().bits() <= precision as u64
    }

    /// The float nearest to this fraction, at no cost if it is one.
    pub fn to_float(&self, c: &mut Circuit) -> Ratio {
        if self.is_float(DOUBLE_BITS) { self.clone() } else { self.nearest_float(c, DOUBLE_BITS) }
    }

    /// The same for a `real`.
    pub fn to_real(&self, c: &mut Circuit) -> Ratio {
        if self.is_float(REAL_BITS) { self.clone() } else { self.nearest_float(c, REAL_BITS) }
    }
}

/// The number with no more than its first `precision` bits, each in its place. It has one bit more.
fn rounded_in_place(c: &mut Circuit, bits: &[Wire], precision: usize) -> Vec<Wire> {
    let reversed: Vec<Wire> = bits.iter().rev().copied().collect();
    let (any_up_to, mut any_from) = (running_or(c, bits), running_or(c, &reversed));
    any_from.reverse();
    let is_dropped = |place: usize| word::bit(&any_from, place + precision);
    let (mut kept, mut steps) = (Vec::new(), vec![Wire::ZERO]);
    for (place, &bit) in bits.iter().enumerate() {
        kept.push(c.and(bit, !is_dropped(place)));
        let is_half = c.xor(is_dropped(place), is_dropped(place + 1));
        let has_more = place.checked_sub(1).map_or(Wire::ZERO, |below| any_up_to[below]);
        let is_decided = c.or(has_more, word::bit(bits, place + 1));
        steps.push(word::all(c, &[is_half, bit, is_decided]));
    }
    trefoil_circuits::add::add(c, &kept, &steps, bits.len() + 1)
}

/// For each place, whether any wire up to it is set, in logarithmic depth (Sklansky, 1960).
fn running_or(c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
    if wires.len() <= 1 {
        return wires.to_vec();
    }
    let (first, second) = wires.split_at(wires.len() / 2);
    let (mut all, second) = (running_or(c, first), running_or(c, second));
    let so_far = all[all.len() - 1];
    all.extend(second.into_iter().map(|wire| c.or(so_far, wire)));
    all
}
