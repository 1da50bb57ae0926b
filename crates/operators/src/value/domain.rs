//! Values with few possibilities, which can be listed.

use std::ops::Range;
use std::sync::Arc;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::ToPrimitive;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{Constant, Type};

use super::set::padded;
use super::{Form, Set, Value};
use crate::lookup;
use crate::number::{Number, Ratio};

/// No domain with more values than this is listed.
pub(crate) const MAX_LISTED: usize = 1 << 16;

/// To find a value's place among more takes more gates than moving it in fewer bits saves.
const MAX_RECODED: usize = 16;

/// A value as a place in a list.
#[derive(Clone, Debug)]
pub struct Listing {
    /// The place, in as few bits as the list needs.
    pub code: Vec<Wire>,
    /// Ascending, and then NULL if the value can be NULL. Never empty.
    pub entries: Vec<Constant>,
}

impl Value {
    /// The same value in the rows where it is known to be in `set`, and so not NULL.
    pub(crate) fn restricted(&self, set: &Set) -> Value {
        let sets: Vec<Set> = self.possible.as_deref().into_iter().chain([set]).cloned().collect();
        let (possible, mut form) = (Set::shared_by(&sets, sets.len()), self.form.clone());
        let mut unrestricted = self.unrestricted.clone();
        // The bits that all its texts begin with need not be compared or moved.
        if let Form::Bytes(bits) = &mut form
            && let flips = possible.flips_among_texts(bits.len() / 8)
            && let ([first, .., end], 0) = (&flips[..], flips.len() % 2)
        {
            let before = self.unrestricted_bits().unwrap_or(bits).to_vec();
            let varying = (first ^ (end - 1_u8)).bits() as usize;
            for (place, bit) in bits.iter_mut().enumerate().skip(varying) {
                *bit = Wire::constant(first.bit(place as u64));
            }
            unrestricted = Some(Arc::new([bits.clone(), before]));
        }
        Value { null: Wire::ZERO, possible: Some(Arc::new(possible)), form, unrestricted, ..self.clone() }
    }

    fn unrestricted_bits(&self) -> Option<&[Wire]> {
        let [after, before] = self.unrestricted.as_deref()?;
        matches!(&self.form, Form::Bytes(bits) if bits == after).then_some(before)
    }

    /// As [`Value::equality_key`], but on the planes that it is stored in, even where a filter has fixed some of them.
    pub fn stored_key(&self, c: &mut Circuit) -> Vec<Wire> {
        match self.unrestricted_bits() {
            Some(bits) if self.null == Wire::ZERO => bits.to_vec(),
            _ => self.equality_key(c),
        }
    }

    /// The same text, known to be the first `count` characters of `whole`. It may then have few possibilities.
    pub(crate) fn as_prefix_of(&self, whole: &Value, count: usize) -> Value {
        let prefixes = whole.possible.as_ref().and_then(|set| set.prefixes(count));
        Value { possible: prefixes.map(Arc::new).or(self.possible.clone()), ..self.clone() }
    }

    /// A number from a list, plus `step`, as a place in another list. It is never NULL.
    pub(crate) fn with_entries_offset(&self, step: &BigInt) -> Option<Value> {
        let (Form::Dictionary { code, entries }, None) = (&self.form, &self.possible) else { return None };
        let entries =
            entries.iter().map(|entry| (super::ordinal(entry) + step).to_i128().map(Constant::Number));
        Some(Value::dictionary(self.ty, code, entries.collect::<Option<_>>()?))
    }

    /// The same text, known to have one character at most. A range of those can be listed.
    pub(crate) fn as_character(&self) -> Value {
        Value { possible: Some(Arc::new(Set::characters())), ..self.clone() }
    }

    /// The same double, known to be a mean of some of the `values`. Its quotient has fewer digits.
    pub fn as_mean_of(&self, c: &mut Circuit, values: &[Value]) -> Value {
        let ratios: Vec<Ratio> = values.iter().map(|value| value.ratio(c)).collect();
        let low = ratios.iter().map(|ratio| ratio.low.clone()).min().unwrap_or_default();
        let high = ratios.iter().map(|ratio| ratio.high.clone()).max().unwrap_or_default();
        Value::double(self.ratio(c).bounded(low, high)).with_null(self.null)
    }

    /// The least and the greatest value of an exact number or a date, in its units, if they fit.
    pub fn bounds(&self, c: &mut Circuit) -> Option<(i64, i64)> {
        if matches!(self.ty, Type::Text | Type::Double) {
            return None;
        }
        let (least, greatest) = self.extremes(&self.number(c));
        least.to_i64().zip(greatest.to_i64())
    }

    /// The least and the greatest of what a constraint or a filter has left of an exact number.
    pub(crate) fn extremes(&self, number: &Number) -> (BigInt, BigInt) {
        let ranges = self.ranges(number);
        match (ranges.first(), ranges.last()) {
            (Some(first), Some(last)) => (&number.low + &first.0, &number.low + &last.1 - 1),
            _ => (number.low.clone(), number.low.clone()),
        }
    }

    /// The same value, without the high bits that are clear in all the rows that count.
    pub(crate) fn shortened(&self) -> Value {
        let Form::Exact { number, year, month_and_day } = &self.form else { return self.clone() };
        let number = Number::new(&number.bits, number.low.clone(), self.extremes(number).1);
        Value {
            form: Form::Exact { number, year: year.clone(), month_and_day: month_and_day.clone() },
            ..self.clone()
        }
    }

    /// The same value, as a place in a list if a filter has left it so few possibilities that this takes far fewer bits.
    pub fn in_fewest_bits(&self, c: &mut Circuit) -> Value {
        let known = self.with_null(Wire::ZERO);
        let bits = known.wires().iter().filter(|wire| wire.as_constant().is_none()).count();
        let is_narrow = |size: usize| size <= MAX_RECODED && 2 * word::bits_for(size as u128 - 1) < bits;
        match (self.ty == Type::Integer || self.ty == Type::Text)
            && known.domain_size().is_some_and(is_narrow)
        {
            true => known
                .listing(c)
                .map_or(known, |it| Value::dictionary(self.ty, &it.code, it.entries.into()))
                .with_null(self.null),
            false => self.clone(),
        }
    }

    /// Any number as a fraction, with the bounds that are known of it.
    pub(crate) fn bounded_ratio(&self, c: &mut Circuit) -> Ratio {
        let ratio = self.shortened().ratio(c);
        let Form::Exact { number, .. } = &self.form else { return ratio };
        let least = self.extremes(number).0.div_floor(&ratio.unit);
        ratio.clone().bounded(least, ratio.high)
    }

    /// The same exact number, known to be NULL or at least zero in the rows that count.
    pub fn not_negative(&self, c: &mut Circuit) -> Value {
        let number = self.number(c);
        let (low, high) = self.extremes(&number);
        if low >= BigInt::ZERO {
            return self.clone();
        }
        Value::exact(self.ty, number.within(c, 0, high.max(BigInt::ZERO))).with_null(self.null)
    }

    /// The same exact number in no more bits than those from `low` to `high` take.  Any other means nothing.
    pub fn narrowed_to(&self, c: &mut Circuit, low: i128, high: i128) -> Value {
        let number = self.number(c);
        let (least, greatest) = self.extremes(&number);
        let low = least.max(low.into());
        let high = greatest.min(high.into()).max(low.clone());
        Value::exact(self.ty, number.within(c, low, high)).with_null(self.null)
    }

    /// The same exact number, known to lie from `low` to `high` in the rows that count.
    pub(crate) fn between(&self, low: BigInt, high: BigInt) -> Value {
        match &self.form {
            Form::Exact { number, .. } if low > number.low || high < number.high => {
                self.restricted(&Set::between(low, high)).with_null(self.null).shortened()
            }
            _ => self.clone(),
        }
    }

    /// The possible values of the bits of `number`, each range without its end.
    fn ranges(&self, number: &Number) -> Vec<(BigInt, BigInt)> {
        let mut flips = match &self.possible {
            Some(set) => set.flips_among_numbers(&number.low, &number.high),
            None => vec![BigInt::ZERO],
        };
        flips.push(number.span() + 1);
        flips.chunks_exact(2).map(|range| (range[0].clone(), range[1].clone())).collect()
    }

    /// The bits of an exact number that are listed, if they are few and stand for constants.
    fn listed_ranges(&self, number: &Number) -> Option<Vec<Range<i128>>> {
        number.low.to_i128().and(number.high.to_i128())?;
        let range = |(start, end): &(BigInt, BigInt)| Some(start.to_i128()?..end.to_i128()?);
        let ranges: Vec<Range<i128>> = self.ranges(number).iter().map(range).collect::<Option<_>>()?;
        let all = ranges.first().map_or(0, |first| first.start)..ranges.last().map_or(1, |last| last.end);
        let count: i128 = ranges.iter().map(|range| range.end - range.start).sum();
        // A few holes cost less as groups that stay empty than closing them would.
        let is_dense = count == 0 || all.end - all.start - count <= count / 8;
        (count <= MAX_LISTED as i128).then(|| if is_dense { vec![all] } else { ranges })
    }

    /// The values but NULL that are listed: at least one, and each with its bits.
    pub(super) fn possibilities(&self) -> Option<Vec<(BigInt, Constant)>> {
        match &self.form {
            Form::Exact { number, .. } => {
                let (low, codes) = (number.low.to_i128()?, self.listed_ranges(number)?.into_iter().flatten());
                Some(codes.map(|code| (code.into(), Constant::Number(low + code))).collect())
            }
            Form::Dictionary { entries, .. } => {
                let all = entries.iter().enumerate().map(|(code, entry)| (code.into(), entry.clone()));
                let is_possible =
                    |entry: &Constant| self.possible.as_ref().is_none_or(|set| set.contains(entry));
                let left: Vec<_> = all.clone().filter(|(_, entry)| is_possible(entry)).collect();
                Some(if left.is_empty() { all.take(1).collect() } else { left })
            }
            Form::Bytes(bits) => {
                let (texts, len) = (self.possible.as_ref()?.texts()?, bits.len() / 8);
                let coded = |text: String| (padded(text.as_bytes(), len), Constant::Text(text));
                let fitting: Vec<_> = texts.into_iter().filter(|text| text.len() <= len).map(coded).collect();
                (1..=MAX_LISTED).contains(&fitting.len()).then_some(fitting)
            }
            Form::Ratio(_) => None,
        }
    }

    /// The number of entries in the value's [`Listing`], if it has one.
    pub fn domain_size(&self) -> Option<usize> {
        let known = match &self.form {
            _ if self.null == Wire::ONE => 0,
            Form::Exact { number, .. } => self.listed_ranges(number)?.into_iter().map(Iterator::count).sum(),
            _ => self.possibilities()?.len(),
        };
        Some(known + usize::from(self.null != Wire::ZERO))
    }

    /// The value as a place in a list, if it has few possibilities.
    pub fn listing(&self, c: &mut Circuit) -> Option<Listing> {
        if self.null == Wire::ONE {
            return Some(Listing { code: Vec::new(), entries: vec![Constant::Null] });
        }
        let (codes, mut entries): (Vec<BigInt>, Vec<Constant>) = self.possibilities()?.into_iter().unzip();
        let (bits, _) = self.ordered(c);
        let (first, span) = (codes[0].clone(), &codes[codes.len() - 1] - &codes[0]);
        let mut code = if span < BigInt::from(codes.len()) {
            Number::new(&bits, 0, &first + &span).within(c, first.clone(), first + span).bits
        } else {
            lookup::place_among(c, &bits, &codes)
        };
        if self.null != Wire::ZERO {
            let width = word::bits_for(entries.len() as u128);
            let is_zeroed = self.is_zeroed() && bits.starts_with(&code);
            let known = if is_zeroed { code } else { word::mask(c, !self.null, &code) };
            let last = word::mask(c, self.null, &word::constant(entries.len() as u128, width));
            code = word::xor(c, &known, &last);
            entries.push(Constant::Null);
        }
        Some(Listing { code, entries })
    }

    /// A public column, with these constants in the rows of one chunk.
    pub fn public(c: &mut Circuit, ty: Type, rows: &[Constant]) -> Value {
        let shape = Shape::single(rows.len());
        Value::from_constants(ty, rows, |outputs, width| {
            (0..width as u64).map(|place| c.each_chunk(shape, |row| outputs[row].bit(place))).collect()
        })
    }

    /// A value that is one of `constants`. Given the number that stands for each, and their width,
    /// `choose` makes the wires of the right one.
    pub(crate) fn from_constants(
        ty: Type,
        constants: &[Constant],
        choose: impl FnOnce(&[BigInt], usize) -> Vec<Wire>,
    ) -> Value {
        let mut entries: Vec<Constant> =
            constants.iter().filter(|&x| *x != Constant::Null).cloned().collect();
        entries.sort();
        entries.dedup();
        let blank = match (entries.first(), entries.last()) {
            (Some(&Constant::Number(low)), Some(&Constant::Number(high)))
                if high.abs_diff(low) < entries.len() as u128 =>
            {
                Value::exact(ty, Number::new(&[], low, high))
            }
            (Some(_), _) => Value::dictionary(ty, &[], entries.as_slice().into()),
            (None, _) => return Value::constant(&Constant::Null, ty),
        };
        let width = blank.wires().len();
        let number = |constant| BigInt::from(entries.binary_search(constant).unwrap_or(1 << (width - 1)));
        let numbers: Vec<BigInt> = constants.iter().map(number).collect();
        blank.with_wires(&choose(&numbers, width)).known_zeroed()
    }
}
