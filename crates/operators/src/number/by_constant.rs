//! A narrow number over a constant, such as days over 365.25, with the many digits that PostgreSQL keeps.
//!
//! The quotient is a sum of one table's entry for each few bits of the number, and of what their remainders carry.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::Zero;
use trefoil_circuits::add::add_all;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Wire};

use super::{Cases, Number, Ratio, power_of_ten};

/// A table takes a gate for each entry, and adding it up one for each bit of the quotient.
const BITS_PER_TABLE: usize = 4;
/// A wider number is a total, of which there are few, and its tables would only make the plan longer.
const MAX_BITS: usize = 36;

impl Ratio {
    /// The fraction, with a half going away from zero, to as many digits after the point as each row's `scale` says.
    /// `None` unless its denominator is public and its numerator is narrow.
    pub fn rounded_by_tables(&self, c: &mut Circuit, scale: &Cases) -> Option<Ratio> {
        let denominator = self.divisor.as_constant().filter(|it| **it > BigInt::zero())? * &self.unit;
        let (_, most) = u8::try_from(scale.range().0).ok().zip(u8::try_from(scale.range().1).ok())?;
        (1..=MAX_BITS).contains(&self.numerator.bits.len()).then_some(())?;
        let (negative, size) = self.numerator.sign_and_size(c);
        let pieces = Some(Vec::from_iter(size.bits.chunks(BITS_PER_TABLE))).filter(|it| !it.is_empty())?;
        let (twice, carry_bits) = (&denominator * 2_u8, bits_for(pieces.len() as u128));
        // Each remainder is rounded up to so many bits. All together they gain less than the least that they can lack.
        let fraction_bits = twice.bits() as usize + carry_bits;
        let last_digit = |digits: u8| power_of_ten(most - digits);
        let high = self.magnitude() * power_of_ten(most);
        let width = high.bits() as usize;

        let (mut wholes, mut fractions) = (Vec::new(), Vec::new());
        for (place, piece) in pieces.iter().enumerate() {
            let divided = |digits: u8, value: usize| {
                let own = (BigInt::from(value) << (place * BITS_PER_TABLE)) * 2_u8 * power_of_ten(digits);
                let rest = &size.low * 2_u8 * power_of_ten(digits) + &denominator;
                (if place == 0 { own + rest } else { own }).div_mod_floor(&twice)
            };
            wholes
                .push(table(c, scale, piece, width, |digits, it| divided(digits, it).0 * last_digit(digits)));
            fractions.push(table(c, scale, piece, fraction_bits, |digits, it| {
                (divided(digits, it).1 << fraction_bits).div_ceil(&twice)
            }));
        }
        let carry = add_all(c, &fractions, fraction_bits + carry_bits).split_off(fraction_bits);
        wholes.push(table(c, scale, &carry, width, |digits, carry| last_digit(digits) * carry));
        let units = Number::new(&add_all(c, &wholes, width), 0, high).negated_if(c, negative);
        let units = units.within(c, &self.low * power_of_ten(most), &self.high * power_of_ten(most));
        Some(Ratio::decimal(units.narrowed(), most).no_smaller_than(self.least - 1))
    }
}

/// The low `width` bits of a public function of the scale and of a few `bits`.
fn table(
    c: &mut Circuit,
    scale: &Cases,
    bits: &[Wire],
    width: usize,
    entry: impl Fn(u8, usize) -> BigInt,
) -> Vec<Wire> {
    let mut entries = Vec::new();
    for (digits, rows) in scale.iter() {
        let flags = word::one_hot(c, rows, bits, 1 << bits.len());
        entries.extend(flags.into_iter().enumerate().map(|(value, flag)| (flag, entry(digits as u8, value))));
    }
    let bit = |place: u64| {
        c.xor_all(&Vec::from_iter(
            entries.iter().filter(|(_, entry)| entry.bit(place)).map(|(flag, _)| *flag),
        ))
    };
    (0..width as u64).map(bit).collect()
}
