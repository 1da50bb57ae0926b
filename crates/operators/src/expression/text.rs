//! Functions of UTF-8 text of a public greatest length.

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::Type;

use crate::Value;
use crate::number::{Number, Sum};
use crate::value::Form;

/// The most bytes in one character.
pub(super) const MAX_CHARACTER_BYTES: usize = 4;

/// Repeated concatenation doubles a length each time. Past this it is cut, and checked instead.
const MAX_BYTES: usize = 2048;

/// The eight bits of a byte, least significant first.
pub(super) type Byte = Vec<Wire>;

/// Bytes from first to last, and then zero bytes.
#[derive(Clone)]
pub(super) struct Text(pub Vec<Byte>);

impl From<Text> for Value {
    fn from(text: Text) -> Value {
        Value::new(Type::Text, Form::Bytes(text.0.into_iter().rev().flatten().collect()))
    }
}

impl Text {
    pub fn of(c: &mut Circuit, value: &Value) -> Text {
        Text(value.bytes(c).chunks(8).rev().map(<[Wire]>::to_vec).collect())
    }

    /// The byte at `place`, which may lie past the end.
    pub fn byte(&self, place: usize) -> Byte {
        self.0.get(place).cloned().unwrap_or_else(|| word::constant(0, 8))
    }

    /// For each byte, whether it begins a character.
    fn starts(&self, c: &mut Circuit) -> Vec<Wire> {
        let starts = |byte: &Byte| {
            let (is_text, continues) = (word::any(c, byte), continues(c, byte));
            c.xor(is_text, continues)
        };
        self.0.iter().map(starts).collect()
    }

    pub fn characters(&self, c: &mut Circuit) -> Number {
        let starts = self.starts(c);
        count(c, &starts)
    }

    /// Changes the case of the 26 ASCII letters from `first` on, as PostgreSQL does in the C locale.
    pub fn with_case_flipped(mut self, c: &mut Circuit, first: u8) -> Text {
        for byte in &mut self.0 {
            let is_letter = compare::in_range(c, byte, first.into(), (first + 25).into());
            byte[5] = c.xor(byte[5], is_letter);
        }
        self
    }

    pub fn substring(self, c: &mut Circuit, skip: u32, take: Option<u32>) -> Text {
        let skipped = self.within_first(c, skip.into());
        let skipped = count(c, &skipped);
        let Some(take) = take else { return self.without_first(c, &skipped) };
        let kept = self.within_first(c, u64::from(skip) + u64::from(take));
        let mut text = self.masked(c, &kept).without_first(c, &skipped);
        text.0.truncate(MAX_CHARACTER_BYTES * take as usize);
        text
    }

    /// For each byte that may, whether it belongs to the first so many characters, padding counted.
    fn within_first(&self, c: &mut Circuit, characters: u64) -> Vec<Wire> {
        let reach = self.0.iter().take(MAX_CHARACTER_BYTES * characters as usize);
        let starts: Vec<Wire> = reach.map(|byte| !continues(c, byte)).collect();
        running_counts(c, &starts)
            .iter()
            .map(|seen| seen.is_below(c, &BigInt::from(characters + 1)))
            .collect()
    }

    /// For each byte, from the last to the first, whether it comes before the last so many characters.
    fn before_last(&self, c: &mut Circuit, characters: u32) -> Vec<Wire> {
        let after = [Wire::ZERO].into_iter().chain(self.starts(c).into_iter().rev());
        let starts: Vec<Wire> = after.take(self.0.len()).collect();
        have_reached(c, &starts, characters)
    }

    pub fn without_last(self, c: &mut Circuit, characters: u32) -> Text {
        let kept = Vec::from_iter(self.before_last(c, characters).into_iter().rev());
        self.masked(c, &kept)
    }

    pub fn right(self, c: &mut Circuit, characters: u32) -> Text {
        let dropped = self.before_last(c, characters);
        let dropped = count(c, &dropped);
        let mut text = self.without_first(c, &dropped);
        text.0.truncate(MAX_CHARACTER_BYTES * characters as usize);
        text
    }

    pub fn trim(self, c: &mut Circuit, leading: bool, trailing: bool) -> Text {
        let text = if trailing { self.without_trailing(c, b' ') } else { self };
        let most = if leading { text.0.len() } else { 0 };
        text.without_leading(c, b' ', most)
    }

    /// Without the run of `byte` that it begins with, or its first `most` bytes.
    pub fn without_leading(self, c: &mut Circuit, byte: u8, most: usize) -> Text {
        let matches =
            self.0.iter().take(most).map(|own| compare::equal_constant(c, own, byte.into())).collect();
        let run = prefixes(c, matches, |c, &a, &b| c.and(a, b));
        let run = count(c, &run);
        self.without_first(c, &run)
    }

    /// Without the run of `byte` that it ends with.
    fn without_trailing(self, c: &mut Circuit, byte: u8) -> Text {
        let is_other = |own: &Byte| {
            let [is_end, matches] = [0, byte].map(|byte| compare::equal_constant(c, own, byte.into()));
            !c.xor(is_end, matches)
        };
        let others = self.0.iter().rev().map(is_other).collect();
        let kept: Vec<Wire> = prefixes(c, others, |c, &a, &b| c.or(a, b)).into_iter().rev().collect();
        self.masked(c, &kept)
    }

    pub fn concat(self, c: &mut Circuit, next: &Text) -> Text {
        let padding: Vec<Wire> = self.0.iter().map(|byte| !word::any(c, byte)).collect();
        let padding = count(c, &padding);
        let placed = Text([vec![word::constant(0, 8); self.0.len()], next.0.clone()].concat());
        let moved = placed.without_first(c, &padding);
        Text(moved.0.iter().enumerate().map(|(place, byte)| word::xor(c, byte, &self.byte(place))).collect())
    }

    /// The text cut to the greatest length, and whether that lost anything.
    pub fn limited(mut self, c: &mut Circuit) -> (Text, Wire) {
        let is_cut = word::any(c, &self.byte(MAX_BYTES));
        self.0.truncate(MAX_BYTES);
        (self, is_cut)
    }

    /// The bytes that have a flag, zeroed where it is clear.
    pub fn masked(self, c: &mut Circuit, kept: &[Wire]) -> Text {
        Text(self.0.iter().zip(kept).map(|(byte, &kept)| word::mask(c, kept, byte)).collect())
    }

    /// Moves the text toward its start, by each bit of `bytes` in turn.
    pub fn without_first(mut self, c: &mut Circuit, bytes: &Number) -> Text {
        self.0.drain(..bytes.low.to_usize().unwrap_or(0).min(self.0.len()));
        for (place, &bit) in bytes.bits.iter().enumerate().rev() {
            let moved = |at: usize| word::mux(c, bit, &self.byte(at + (1 << place)), &self.0[at]);
            self = Text((0..self.0.len()).map(moved).collect());
        }
        self
    }
}

/// Whether a byte is one of a character's later ones.
pub(super) fn continues(c: &mut Circuit, byte: &Byte) -> Wire {
    c.and(byte[7], !byte[6])
}

/// How many of the flags are set.
pub(super) fn count(c: &mut Circuit, flags: &[Wire]) -> Number {
    flags
        .iter()
        .fold(Sum::default(), |sum, &flag| sum.plus(&Number::unsigned(&[flag]).narrowed(), 1))
        .finish(c)
}

/// For each flag, whether `least` are set up to it.
pub(super) fn have_reached(c: &mut Circuit, flags: &[Wire], least: u32) -> Vec<Wire> {
    running_counts(c, flags).iter().map(|seen| !seen.is_below(c, &least.into())).collect()
}

fn running_counts(c: &mut Circuit, flags: &[Wire]) -> Vec<Number> {
    prefixes(c, flags.iter().map(|&flag| Number::unsigned(&[flag])).collect(), |c, a, b| a.plus(c, b))
}

/// Each item combined with all before it, in logarithmic depth.
pub(super) fn prefixes<T>(
    c: &mut Circuit,
    mut items: Vec<T>,
    combine: impl Fn(&mut Circuit, &T, &T) -> T,
) -> Vec<T> {
    for level in 0..word::bits_for(items.len() as u128) {
        for place in (0..items.len()).filter(|place| place >> level & 1 == 1) {
            items[place] = combine(c, &items[(place >> level << level) - 1], &items[place]);
        }
    }
    items
}
