//! The Gregorian calendar, by arithmetic. A date that brings its year skips the most expensive step.

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::DerivedColumn;
use trefoil_schema::calendar::{FIRST_DAY, day_of, months_later};
use trefoil_sql::{Constant, DatePart, Type};

use super::arithmetic::clamped;
use crate::number::{Number, Sum};
use crate::value::{Form, Set};
use crate::{Value, lookup};

/// The days of a common year that come before each month, and before the next year.
const DAYS_BEFORE: [u16; 13] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334, 365];

/// The days of four years, one of them a leap year.
const DAYS_IN_CYCLE: i32 = 4 * 365 + 1;

/// The most periods that a truncated date lists, so that it can be grouped by without a sort.
const MAX_PERIODS: usize = 1 << 12;

/// A date's fields. All but the year count from zero.
pub(super) struct Civil {
    pub year: Number,
    pub month: Number,
    pub day: Number,
    day_of_year: Number,
}

impl Civil {
    pub fn of(c: &mut Circuit, date: &Value) -> Civil {
        let days = date.number(c);
        let year = match &date.form {
            Form::Exact { year: Some(year), .. } => year.clone(),
            _ => year_of(c, &days),
        };
        let day_of_year = first_day(c, &year, -1).plus(&days, 1).finish_within(c, 0.into(), 365.into());
        if let Form::Exact { month_and_day, .. } = &date.form
            && let Some((day, month)) = month_and_day.split_at_checked(DerivedColumn::DAY_BITS)
        {
            return Civil {
                year,
                month: Number::new(month, 0, 11),
                day: Number::new(day, 0, 30),
                day_of_year,
            };
        }
        let leap = is_leap(c, &year);
        let month = by_kind_of_year(c, leap, &day_of_year, 11, |day, leap| {
            (1..12).filter(|&month| days_before(month, leap) <= day).count()
        });
        let start = by_kind_of_year(c, leap, &month, 335, days_before);
        let day = Sum::of(&day_of_year).plus(&start, -1).finish_within(c, 0.into(), 30.into());
        Civil { year, month, day, day_of_year }
    }

    /// The year as SQL counts it, with none between 1 BC, which is -1, and 1.
    pub fn signed_year(&self, c: &mut Circuit) -> Number {
        match self.year.is_below(c, &1.into()) {
            Wire::ZERO => self.year.clone(),
            is_bc => self.year.minus(c, &Number::unsigned(&[is_bc])),
        }
    }

    /// The fields of the earliest and of the latest date that can occur, as constants.
    fn of_extremes(c: &mut Circuit, date: &Value) -> [Civil; 2] {
        let (first, last) = date.extremes(&date.number(c));
        [first, last].map(|day| Civil::of(c, &Value::exact(Type::Date, Number::constant(day))))
    }
}

/// The first day of a year of our era.
pub(super) fn new_years_day(year: &BigInt) -> Option<i32> {
    day_of(year.to_i32().filter(|&year| year >= 1)?, 1, 1)
}

fn days_before(month: usize, leap: bool) -> usize {
    usize::from(DAYS_BEFORE[month]) + usize::from(leap && month >= 2)
}

/// A function, from 0 to `most`, of a small number that counts from zero, and of whether it is a leap year.
fn by_kind_of_year(
    c: &mut Circuit,
    leap: Wire,
    number: &Number,
    most: usize,
    function: impl Fn(usize, bool) -> usize,
) -> Number {
    let inputs = 0..=number.high.to_usize().unwrap_or(0);
    let outputs = inputs.flat_map(|input| [false, true].map(|leap| BigInt::from(function(input, leap))));
    let bits = lookup::list(c, &[&[leap], &number.bits[..]].concat(), outputs, word::bits_for(most as u128));
    Number::new(&bits, 0, most)
}

/// The leap days that the calendar leaves out in so many whole centuries. Often none of the range differ.
fn left_out(c: &mut Circuit, centuries: &Number) -> Number {
    centuries.offset(1).scaled(c, 3).over(c, 4)
}

fn year_of(c: &mut Circuit, days: &Number) -> Number {
    let elapsed = days.offset(-FIRST_DAY);
    let centuries = elapsed.scaled(c, 4).offset(3).over(c, 146_097);
    let julian = Sum::default().plus(&elapsed, 4).plus(&left_out(c, &centuries), 4).finish(c);
    julian.offset(3).over(c, 1461).offset(1)
}

/// The first day of a year, times `sign`.
fn first_day(c: &mut Circuit, year: &Number, sign: i32) -> Sum {
    let elapsed = year.offset(-1);
    let centuries = elapsed.over(c, 100);
    Sum::of(&Number::constant(FIRST_DAY * sign))
        .plus(&elapsed, 365 * sign)
        .plus(&elapsed.over(c, 4), sign)
        .plus(&left_out(c, &centuries), -sign)
}

/// A leap year is one with an even number of days.
fn is_leap(c: &mut Circuit, year: &Number) -> Wire {
    let [this, next] =
        [0, 1].map(|step| first_day(c, &year.offset(step), 1).finish_within(c, 0.into(), 1.into()));
    !c.xor(this.bits[0], next.bits[0])
}

/// The first day of a month, and the last value that its day field can have.
fn month_at(c: &mut Circuit, year: &Number, month: &Number) -> (Sum, Number) {
    let leap = is_leap(c, year);
    let start = by_kind_of_year(c, leap, month, 335, days_before);
    let extra = by_kind_of_year(c, leap, month, 3, |month, leap| {
        days_before(month + 1, leap) - days_before(month, leap) - 28
    });
    (first_day(c, year, 1).plus(&start, 1), extra.offset(27))
}

fn dated(days: Number, year: Number) -> Value {
    Value::new(Type::Date, Form::Exact { number: days, year: Some(year), month_and_day: Vec::new() })
}

pub(super) fn extract(c: &mut Circuit, date: &Value, part: DatePart) -> Value {
    let civil = Civil::of(c, date);
    let number = match part {
        DatePart::Year | DatePart::AstronomicalYear => {
            let [first, last] = Civil::of_extremes(c, date);
            let [year, first, last] = [civil, first, last]
                .map(|it| if part == DatePart::Year { it.signed_year(c) } else { it.year });
            return Value::exact(Type::Integer, year)
                .restricted(&Set::between(first.narrowed().low, last.narrowed().high));
        }
        DatePart::Quarter => civil.month.over(c, 3).offset(1),
        DatePart::Month => civil.month.offset(1),
        DatePart::Day => civil.day.offset(1),
        DatePart::DayOfYear => civil.day_of_year.offset(1),
        // 1970 began on a Thursday.
        DatePart::DayOfWeek => date.number(c).offset(4).modulo(c, 7),
    };
    Value::exact(Type::Integer, number)
}

pub(super) fn truncate(c: &mut Circuit, date: &Value, part: DatePart) -> Value {
    let months: u32 = match part {
        DatePart::Year | DatePart::AstronomicalYear => 12,
        DatePart::Quarter => 3,
        DatePart::Month => 1,
        DatePart::Day | DatePart::DayOfWeek | DatePart::DayOfYear => return date.clone(),
    };
    let civil = Civil::of(c, date);
    let [first, last] = Civil::of_extremes(c, date).map(|end| period(c, &end, months).finish(c).narrowed());
    let first_day = |period: i32| {
        let month = period.checked_mul(months as i32)?;
        Some(Constant::Number(day_of(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1)?.into()))
    };
    let periods = first.low.to_i32().zip(last.high.to_i32()).map(|(first, last)| first..=last);
    let periods = periods.filter(|periods| periods.clone().nth(MAX_PERIODS).is_none());
    if let Some(entries) = periods.and_then(|periods| periods.map(first_day).collect()) {
        let code = period(c, &civil, months).finish_within(c, first.low, last.high);
        return Value::dictionary(Type::Date, &code.bits, entries);
    }
    let month = civil.month.over(c, months).scaled(c, months).within(c, 0, 11);
    dated(month_at(c, &civil.year, &month).0.finish(c), civil.year)
}

/// The Monday of the date's week, if those are few enough to list, and far from the ends of the calendar.
pub(super) fn monday(c: &mut Circuit, date: &Value) -> Option<Value> {
    const MAX_WEEKS: i64 = 1 << 10;
    // 1970 began on a Thursday.
    let [first, last] = <[i64; 2]>::from(date.bounds(c)?).map(|day| (day + 3).div_euclid(7));
    if last - first >= MAX_WEEKS || 7 * first - 3 <= i64::from(FIRST_DAY) {
        return None;
    }
    let weeks = date.number(c).offset(3).within(c, 7 * first, 7 * last + 6).over(c, 7);
    let entries = (first..=last).map(|week| Constant::Number((7 * week - 3).into())).collect();
    Some(Value::dictionary(Type::Date, &weeks.within(c, first, last).bits, entries))
}

/// The first day of the date's month, but in one year for all dates.
pub(super) fn month_of_some_year(c: &mut Circuit, date: &Value) -> Value {
    let first_days = (1..=12).filter_map(|month| Some(Constant::Number(day_of(2000, month, 1)?.into())));
    Value::dictionary(Type::Date, &Civil::of(c, date).month.bits, first_days.collect())
}

/// The number of whole periods of so many months since year 0.
fn period(c: &mut Circuit, civil: &Civil, months: u32) -> Sum {
    Sum::of(&civil.month.over(c, months)).plus(&civil.year, 12 / months)
}

pub(super) fn add_months(c: &mut Circuit, date: &Value, months: i32) -> Value {
    if let Some(length) = days_in_months(c, date, months) {
        let year = match &date.form {
            Form::Exact { year: Some(year), .. } if months % 12 == 0 => Some(year.offset(months / 12)),
            _ => None,
        };
        return Value::new(
            Type::Date,
            Form::Exact { number: date.number(c).plus(c, &length), year, month_and_day: Vec::new() },
        );
    }
    let civil = Civil::of(c, date);
    let moved = civil.month.offset(months);
    let (years, month) =
        (moved.over(c, 12), if months % 12 == 0 { civil.month } else { moved.modulo(c, 12) });
    let year = civil.year.plus(c, &years);
    let (start, last_day) = month_at(c, &year, &month);
    let (is_past_end, last_day) = (last_day.is_less(c, &civil.day), last_day.binary(c));
    let day = Number::new(&word::mux(c, is_past_end, &last_day, &civil.day.bits), 0, 30);
    dated(start.plus(&day, 1).finish(c), year)
}

/// The days by which adding `months` moves a date. From 1901 to 2099 the calendar repeats every four years, so they
/// are a table of the date's place in that cycle. `None` for dates that can lie outside those years.
pub(super) fn days_in_months(c: &mut Circuit, date: &Value, months: i32) -> Option<Number> {
    let days = date.number(c);
    let year = if let Form::Exact { year, .. } = &date.form { year.as_ref() } else { None };
    let start = year.map_or(days.low.to_i32(), |year| day_of(year.low.to_i32()?, 1, 1))?;
    let ends = [start, days.high.to_i32()?].map(|day| [Some(day), months_later(day, months)]);
    let regular = day_of(1901, 1, 1)?..day_of(2100, 1, 1)?;
    if !ends.into_iter().flatten().all(|day| day.is_some_and(|day| regular.contains(&day))) {
        return None;
    }
    let length = |day: i32| Some(months_later(day, months)? - day);
    if let (Some(year), Form::Exact { month_and_day, .. }) = (year, &date.form)
        && let Some((day, month)) = month_and_day.split_at_checked(DerivedColumn::DAY_BITS)
    {
        // The first 28 days of a month all move alike.
        let is_late = word::all(c, &day[2..]);
        let late = [!day[0], c.xor(day[0], day[1])];
        let bits = [word::mask(c, is_late, &late), word::resize(&year.bits, 2), month.to_vec()].concat();
        let (first, case) = (year.low.to_i32()?, |case: i32| (case >> 2 & 3, case as u32 >> 4, case & 3));
        let lengths = (0..12 << 4).map(case).map(|(year, month, late)| {
            let mut days = (28..=28 + late as u32).rev();
            length(days.find_map(|day| day_of(first + year, month + 1, day))?)
        });
        return Some(listed(c, &bits, &lengths.collect::<Option<Vec<i32>>>()?));
    }
    let place = match year {
        Some(year) => {
            let cycles = Number::new(year.bits.get(2..).unwrap_or_default(), 0, year.span() / 4);
            let place = Sum::of(&days.offset(-start)).plus(&cycles, -DAYS_IN_CYCLE);
            place.finish_within(c, 0.into(), (DAYS_IN_CYCLE - 1).into())
        }
        None => days.offset(-start).modulo(c, DAYS_IN_CYCLE),
    };
    let places = start + place.low.to_i32()?..=start + place.high.to_i32()?;
    Some(listed(c, &place.bits, &places.map(length).collect::<Option<Vec<i32>>>()?))
}

/// `numbers[bits]`.
fn listed(c: &mut Circuit, bits: &[Wire], numbers: &[i32]) -> Number {
    let (least, most) =
        numbers.iter().fold((i32::MAX, i32::MIN), |(low, high), &it| (it.min(low), it.max(high)));
    let outputs = numbers.iter().map(|number| BigInt::from(number - least));
    Number::new(&lookup::list(c, bits, outputs, word::bits_for(most.abs_diff(least).into())), least, most)
}

/// The date with a year, a month and a day, and whether there is one.
pub(super) fn make_date(c: &mut Circuit, fields: &[Value]) -> (Value, Wire) {
    let [(year, has_year), (month, has_month), (day, has_day)] =
        [(0, 9999), (1, 12), (2, 31)].map(|(field, most)| {
            let number = fields[field].number(c);
            clamped(c, &number, 1.into(), most.into())
        });
    let (month, day) = (month.offset(-1).within(c, 0, 11), day.offset(-1));
    let (start, last_day) = month_at(c, &year, &month);
    let is_past_end = last_day.is_less(c, &day);
    let exists = word::all(c, &[has_year, has_month, has_day, !is_past_end]);
    (dated(start.plus(&day, 1).finish(c), year), exists)
}
