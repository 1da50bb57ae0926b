//! Dates and timestamps, and the calls that make or read an interval.

use trefoil_schema::calendar::MICROS_PER_DAY;

use super::intervals::{days, negated, scaled};
use super::numbers::{self, fraction};
use super::typed::exactly;
use super::*;
use crate::interval::Interval;
use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};

const NAMES: &[&str] = &[
    "age",
    "as timestamp",
    "date",
    "date_diff",
    "date_part",
    "date_trunc",
    "datediff",
    "day",
    "extract",
    "interval",
    "joined interval",
    "make_date",
    "month",
    "quarter",
    "year",
];

/// The units that may have an `s` at their end.
const WITH_PLURALS: [&str; 8] = ["decade", "year", "month", "week", "day", "hour", "minute", "second"];

/// Whether the call is one of this file's.
pub(super) fn handles(name: &str, arguments: &[Typed]) -> bool {
    let of_time = |value: &Typed| value.is_time() || matches!(value.kind, Kind::Interval { .. });
    NAMES.contains(&name) || ["+", "-", "*", "/", "negate"].contains(&name) && arguments.iter().any(of_time)
}

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    Ok(match name {
        "+" | "-" | "*" | "/" => exactly(arguments).and_then(|[left, right]| operator(name, left, right))?,
        "negate" => exactly(arguments).and_then(|[value]| negated(value))?,
        "interval" => interval(arguments)?,
        "joined interval" => exactly(arguments).and_then(|[count, rest]| joined_interval(count, &rest))?,
        "date" => exactly(arguments).and_then(|[value]| date(value))?.into(),
        "as timestamp" => {
            let [value] = exactly(arguments)?;
            let value = value.without_zone().like(&timestamp(Scalar::null(Type::Date)))?;
            if value.kind == Kind::Instant { value } else { timestamp(date(value)?) }
        }
        "make_date" => {
            let parts = exactly::<3>(arguments)?.into_iter().map(|part| part.expect(Type::Integer));
            Scalar::Call(Function::MakeDate, parts.collect::<Result<_>>()?).into()
        }
        "age" => {
            exactly(arguments).and_then(|[later, earlier]| Ok(age(midnight(later)?, midnight(earlier)?)))?
        }
        "year" | "quarter" | "month" | "day" => {
            exactly(arguments).and_then(|[value]| extract(name, value))?.into()
        }
        _ => {
            let unit = arguments.first().and_then(Typed::as_text).map(str::to_lowercase);
            let unit =
                unit.ok_or_else(|| SqlError::new(format!("{name} first takes a unit, such as 'year'")))?;
            let unit = unit.strip_suffix('s').filter(|unit| WITH_PLURALS.contains(unit)).unwrap_or(&unit);
            let rest = arguments.split_off(1);
            if !name.ends_with("diff") {
                rest.iter().try_for_each(Typed::check_typed)?;
            }
            match name {
                "date_part" | "extract" => {
                    let [value] = exactly(rest)?;
                    if name == "extract"
                        && value.kind == Kind::Plain
                        && matches!(unit, "hour" | "minute" | "second")
                    {
                        return Err(SqlError::new(format!("a {} has no {unit}", value.type_name())));
                    }
                    extracted(unit, value, name == "date_part")?.into()
                }
                "date_trunc" => exactly(rest).and_then(|[value]| truncated(unit, value))?,
                _ => {
                    exactly(rest).and_then(|[start, end]| boundaries(unit, date(start)?, date(end)?))?.into()
                }
            }
        }
    })
}

/// `value <operator> constant`.
fn with(value: Scalar, operator: Arithmetic, constant: i64) -> Scalar {
    value.arithmetic(operator, Scalar::integer(constant.into()))
}

fn part(part: DatePart, date: Scalar) -> Scalar {
    Scalar::Call(Function::Extract(part), vec![date])
}

fn timestamp(date: Scalar) -> Typed {
    Typed { scalar: date, kind: Kind::Timestamp }
}

/// So many microseconds, in days.
pub(super) fn in_days(micros: Scalar) -> Scalar {
    fraction(micros, Scalar::integer(MICROS_PER_DAY.into()))
}

/// So many days, to the nearest microsecond.
pub(super) fn in_micros(days: Scalar) -> Scalar {
    with(days, Multiply, MICROS_PER_DAY).cast(Type::Integer)
}

const EPOCH: Scalar = Scalar::Literal(Constant::Number(0), Type::Date);

/// The day of a date or a timestamp.
pub(super) fn date(value: Typed) -> Result<Scalar> {
    // Enough days to make any timestamp positive, so that dividing rounds down. PostgreSQL's begin in 4713 BC.
    const SHIFT: i64 = 2_500_000;
    match value.kind {
        Kind::Timestamp => Ok(value.scalar),
        Kind::Instant => {
            let days = with(with(value.scalar, Add, SHIFT * MICROS_PER_DAY), Divide, MICROS_PER_DAY);
            Ok(with(EPOCH, Subtract, SHIFT).arithmetic(Add, days))
        }
        _ => value.expect(Type::Date),
    }
}

/// The day of a value that has no time of day.
fn midnight(value: Typed) -> Result<Scalar> {
    let value = value.like(&timestamp(Scalar::null(Type::Date)))?;
    match value.kind {
        Kind::Instant => {
            Err(SqlError::unsupported("this arithmetic on a time of day").help("cast it to DATE first"))
        }
        _ => date(value),
    }
}

/// A date or a timestamp, in microseconds.
pub(super) fn micros(value: Typed) -> Scalar {
    match value.kind {
        Kind::Instant => value.scalar,
        _ => with(value.scalar.arithmetic(Subtract, EPOCH), Multiply, MICROS_PER_DAY),
    }
}

/// `INTERVAL '3 days'`, `INTERVAL '3' DAY` or `INTERVAL (n) DAY`.
fn interval(arguments: Vec<Typed>) -> Result<Typed> {
    let texts: Vec<_> = arguments.iter().map(Typed::as_text).collect();
    match texts[..] {
        [Some(text)] => intervals::parse(text),
        [None] if matches!(arguments[0].kind, Kind::Interval { .. }) => Ok(arguments[0].clone()),
        [Some(count), Some(unit)] => intervals::parse(&Interval::spelled(count, unit)?),
        [None, Some(unit)] => so_many(arguments[0].clone(), unit),
        _ => Err(made_from_text()),
    }
}

/// `(count || rest)::interval`.
fn joined_interval(count: Typed, rest: &Typed) -> Result<Typed> {
    let rest = rest.as_text().ok_or_else(made_from_text)?;
    match count.as_text() {
        Some(count) => intervals::parse(&format!("{count}{rest}")),
        None => so_many(count, rest),
    }
}

fn so_many(count: Typed, unit: &str) -> Result<Typed> {
    if !Interval::is_unit(unit) {
        return Err(made_from_text());
    }
    let (one, count) = (intervals::parse(&format!("1 {unit}"))?, count.number()?);
    // PostgreSQL reads the whole part exactly, and so any fraction that comes to whole microseconds.
    let (length, digits) = (one.scalar.clone(), count.scalar.ty().scale());
    let has_fraction_of_a_second = Interval::parse(&format!("1 {unit}"))?.micros % 1_000_000 != 0;
    if digits.is_none_or(|digits| digits > if has_fraction_of_a_second { 0 } else { 6 }) {
        return Err(made_from_text());
    }
    let kind = scaled(one, Multiply, count.clone())?.kind;
    let days = numbers::arithmetic(Multiply, length, count.scalar)?;
    Ok(Typed { scalar: if days.ty() == Type::Integer { days } else { in_days(in_micros(days)) }, kind })
}

fn made_from_text() -> SqlError {
    SqlError::unsupported("an interval made from text").help("write n * INTERVAL '1 day'")
}

fn operator(symbol: &str, left: Typed, right: Typed) -> Result<Typed> {
    let mismatch = SqlError::new(format!("there is no {} {symbol} {}", left.type_name(), right.type_name()));
    let is_interval = |value: &Typed| matches!(value.kind, Kind::Interval { .. });
    Ok(match (symbol, left.kind, right.kind) {
        ("+", Kind::Literal | Kind::Null, _) => operator(symbol, right, left)?,
        // After a date it could also be a number of days.
        ("+", Kind::Plain, Kind::Literal | Kind::Null) => return right.check_typed().and(Err(mismatch)),
        ("+", _, Kind::Null) | ("-", Kind::Interval { .. }, Kind::Null) => {
            operator(symbol, left, days(Scalar::null(Type::Integer), true))?
        }
        ("+", _, Kind::Literal) => operator(symbol, left, interval(vec![right])?)?,
        ("-", Kind::Literal, Kind::Interval { .. }) => operator(symbol, left.like(&right)?, right)?,
        ("-", Kind::Interval { .. }, Kind::Literal) => operator(symbol, left, interval(vec![right])?)?,
        ("+", ..) if right.is_time() && !left.is_time() => operator(symbol, right, left)?,
        ("*", ..) if is_interval(&right) && !is_interval(&left) => operator(symbol, right, left)?,
        ("*", Kind::Interval { .. }, _) => scaled(left, Multiply, numbers::float_if_quoted(right)?)?,
        ("/", Kind::Interval { .. }, _) => scaled(left, Divide, numbers::float_if_quoted(right)?)?,
        ("-", _, Kind::Interval { .. }) => operator("+", left, negated(right)?)?,
        ("+", Kind::Interval { .. }, Kind::Interval { .. }) => intervals::sum(left, right)?,
        ("+", _, Kind::Interval { months, .. }) => later(left, months, right.scalar)?,
        ("-", ..) if right.is_time() || right.is_untyped() => difference(left, right)?,
        ("+" | "-", Kind::Plain, _) if left.is_time() => {
            let days = right.expect(Type::Integer).map_err(|_| mismatch)?;
            left.scalar.arithmetic(if symbol == "+" { Add } else { Subtract }, days).into()
        }
        _ => return Err(mismatch),
    })
}

/// The timestamp that is so many months, and then days, after `start`.
fn later(start: Typed, months: i32, days: Scalar) -> Result<Typed> {
    let instant = |micros| Typed { scalar: micros, kind: Kind::Instant };
    let day = date(start.clone())?;
    let moved =
        if months == 0 { day.clone() } else { Scalar::Call(Function::AddMonths(months), vec![day.clone()]) };
    Ok(match start.kind {
        Kind::Instant if months == 0 => instant(start.scalar.arithmetic(Add, in_micros(days))),
        Kind::Instant => {
            let start = start.scalar.arithmetic(Add, in_micros(moved.arithmetic(Subtract, day)));
            instant(start.arithmetic(Add, in_micros(days)))
        }
        _ if days.ty() == Type::Integer => timestamp(moved.arithmetic(Add, days)),
        _ => instant(micros(moved.into()).arithmetic(Add, in_micros(days))),
    })
}

/// `start + count * unit`, or less that, if `start` is a date, `count` a whole number that varies, and `unit` only months.
pub(super) fn months_later(start: Typed, is_earlier: bool, count: Typed, unit: &Typed) -> Option<Typed> {
    let Kind::Interval { months: months @ (..=-1 | 1..), .. } = unit.kind else { return None };
    let is_whole = matches!(count.kind, Kind::Number(_)) && count.scalar.ty() == Type::Integer;
    let is_date = matches!(start.kind, Kind::Plain | Kind::Timestamp) && start.scalar.ty() == Type::Date;
    (is_date && is_whole && !count.scalar.columns().is_empty() && unit.scalar.as_number() == Some(0))
        .then_some(())?;
    let step = with(count.scalar, Multiply, if is_earlier { -i64::from(months) } else { months.into() });
    let month = with(month_number(&start.scalar), Subtract, 1).arithmetic(Add, step);
    // The calendar repeats after 400 years, and a date can be made in the second and third of those cycles.
    let (cycle_months, cycle_days) = (4800, 146_097);
    let shift = with(with(with(month.clone(), Divide, cycle_months), Subtract, 2), Multiply, cycle_days);
    let month = with(with(month, Remainder, cycle_months), Add, 2 * cycle_months);
    let parts =
        vec![with(month.clone(), Divide, 12), with(with(month, Remainder, 12), Add, 1), Scalar::integer(1)];
    let first = Scalar::Call(Function::MakeDate, parts);
    let next = Scalar::Call(Function::AddMonths(1), vec![first.clone()]);
    let own = first.arithmetic(Add, part(DatePart::Day, start.scalar));
    Some(timestamp(with(Scalar::Call(Function::Least, vec![own, next]).arithmetic(Add, shift), Subtract, 1)))
}

/// Two dates are an integer apart, and two timestamps an interval.
fn difference(end: Typed, start: Typed) -> Result<Typed> {
    let start = start.like(&end)?;
    let end = end.like(&start)?;
    if end.is_time() && (end.kind == Kind::Instant || start.kind == Kind::Instant) {
        return Ok(days(in_days(micros(end).arithmetic(Subtract, micros(start))), true));
    }
    let of_dates = end.kind != Kind::Timestamp && start.kind != Kind::Timestamp;
    let count = date(end)?.arithmetic(Subtract, date(start)?);
    Ok(if of_dates { count.into() } else { days(count, true) })
}

/// What `EXTRACT` gives, or `DATE_PART`. Seconds have six digits after their point, but for those of a date.
fn extracted(unit: &str, value: Typed, is_float: bool) -> Result<Number> {
    let has_micros = matches!(unit, "epoch" | "second") && value.kind != Kind::Plain;
    let scalar = extract(unit, value.clone())?;
    let is_whole = scalar.ty() == Type::Integer;
    let scalar = if is_whole { scalar } else { scalar.cast(Type::Decimal { scale: 6 }) };
    Ok(match (is_float, has_micros) {
        (true, _) if is_whole => Number { scalar, ty: NumberType::Float },
        (true, _) => Number { scalar: float_seconds(unit, &value, scalar)?, ty: NumberType::Float },
        (_, true) => {
            Number { scalar: scales::with_scale(scalar, Scalar::integer(6)), ty: NumberType::VaryingNumeric }
        }
        _ => Number { scalar, ty: NumberType::Numeric },
    })
}

/// The `exact` seconds of `value`, as `DATE_PART` gives them: it rounds the part that it counts in microseconds, and then the sum.
fn float_seconds(unit: &str, value: &Typed, exact: Scalar) -> Result<Scalar> {
    const MILLION: i64 = 1_000_000;
    let (whole, micros) = match value.kind {
        Kind::Interval { .. } if unit == "epoch" => {
            let [days, micros] = intervals::parts(value)?;
            let zero = || Scalar::integer(0);
            (days.map_or_else(zero, |days| with(days, Multiply, 86_400)), micros.unwrap_or_else(zero))
        }
        _ if unit == "epoch" => (Scalar::integer(0), value.scalar.clone()),
        _ => {
            let micros = with(exact, Multiply, MILLION).cast(Type::Integer);
            (with(micros.clone(), Divide, MILLION), with(micros, Remainder, MILLION))
        }
    };
    let part = fraction(micros.nearest_float(), Scalar::integer(MILLION.into())).nearest_float();
    Ok(if whole.as_number() == Some(0) {
        part
    } else {
        numbers::arithmetic(Add, whole, part)?.nearest_float()
    })
}

fn extract(unit: &str, value: Typed) -> Result<Scalar> {
    let found = match (value.kind, unit) {
        (Kind::Age, "year") => Some(with(value.scalar, Divide, 12)),
        (Kind::Age, "month") => Some(with(value.scalar, Remainder, 12)),
        (Kind::Interval { months: 0, .. }, "epoch") => Some(with(value.scalar, Multiply, 86_400)),
        (Kind::Interval { is_justified: false, .. }, "day" | "hour" | "minute" | "second") => {
            let [days, micros] = intervals::parts(&value)?;
            // A part that is always zero is still NULL where the interval is.
            let zero = || with(in_micros(value.scalar.clone()), Multiply, 0);
            if unit == "day" {
                Some(days.unwrap_or_else(zero))
            } else {
                of_time(unit, micros.unwrap_or_else(zero))
            }
        }
        (Kind::Interval { is_justified: true, .. }, "day") => Some(numbers::truncate(value.scalar)?),
        (Kind::Interval { is_justified: true, .. }, _) => {
            of_time(unit, with(in_micros(value.scalar), Remainder, MICROS_PER_DAY))
        }
        (Kind::Age | Kind::Interval { .. }, _) => None,
        (Kind::Instant, "epoch") => Some(fraction(value.scalar, Scalar::integer(1_000_000))),
        (_, "epoch") => Some(with(date(value)?.arithmetic(Subtract, EPOCH), Multiply, 86_400)),
        (_, "hour" | "minute" | "second") => {
            let midnight = micros(date(value.clone())?.into());
            of_time(unit, micros(value).arithmetic(Subtract, midnight))
        }
        _ => of_date(unit, date(value)?),
    };
    found.ok_or_else(|| SqlError::unsupported(format!("extracting '{unit}' here")))
}

/// A part of a time of day, which is given in microseconds.
fn of_time(unit: &str, micros: Scalar) -> Option<Scalar> {
    const MICROS_PER_MINUTE: i64 = 60_000_000;
    Some(match unit {
        "hour" => with(micros, Divide, 60 * MICROS_PER_MINUTE),
        "minute" => with(with(micros, Divide, MICROS_PER_MINUTE), Remainder, 60),
        "second" => fraction(with(micros, Remainder, MICROS_PER_MINUTE), Scalar::integer(1_000_000)),
        _ => return None,
    })
}

pub(super) fn of_date(unit: &str, date: Scalar) -> Option<Scalar> {
    Some(match unit {
        "year" => part(DatePart::Year, date),
        "quarter" => part(DatePart::Quarter, date),
        "month" => part(DatePart::Month, date),
        "day" => part(DatePart::Day, date),
        "dow" => part(DatePart::DayOfWeek, date),
        "doy" => part(DatePart::DayOfYear, date),
        // Counted from before the earliest date, so that dividing rounds down.
        "decade" => {
            with(with(with(part(DatePart::AstronomicalYear, date), Add, 5120), Divide, 10), Subtract, 512)
        }
        "isodow" => with(days_since_monday(date), Add, 1),
        "isoyear" => part(DatePart::Year, thursday(date)),
        "week" => with(with(part(DatePart::DayOfYear, thursday(date)), Add, 6), Divide, 7),
        _ => return None,
    })
}

fn days_since_monday(date: Scalar) -> Scalar {
    part(DatePart::DayOfWeek, with(date, Subtract, 1))
}

/// A week belongs to the year of its Thursday (ISO 8601).
fn thursday(date: Scalar) -> Scalar {
    with(date.clone().arithmetic(Subtract, days_since_monday(date)), Add, 3)
}

/// What `DATE_TRUNC` gives.
fn truncated(unit: &str, value: Typed) -> Result<Typed> {
    let day = date(value.clone())?;
    let seconds = match unit {
        "hour" => 3600,
        "minute" => 60,
        "second" => 1,
        _ => return Ok(timestamp(truncate(unit, day)?)),
    };
    if value.kind != Kind::Instant {
        return Ok(timestamp(day));
    }
    // From midnight, since a remainder of a time before 1970 would be negative.
    let time_of_day = value.scalar.clone().arithmetic(Subtract, micros(day.into()));
    let scalar = value.scalar.arithmetic(Subtract, with(time_of_day, Remainder, seconds * 1_000_000));
    Ok(Typed { scalar, kind: Kind::Instant })
}

fn truncate(unit: &str, date: Scalar) -> Result<Scalar> {
    let part = match unit {
        "year" => DatePart::Year,
        "quarter" => DatePart::Quarter,
        "month" => DatePart::Month,
        "week" => return Ok(date.clone().arithmetic(Subtract, days_since_monday(date))),
        "day" => return Ok(date),
        _ => return Err(SqlError::unsupported(format!("truncating to '{unit}'"))),
    };
    Ok(Scalar::Call(Function::DateTrunc(part), vec![date]))
}

fn month_number(date: &Scalar) -> Scalar {
    with(part(DatePart::AstronomicalYear, date.clone()), Multiply, 12)
        .arithmetic(Add, part(DatePart::Month, date.clone()))
}

/// How many days, months or years begin after `start`, up to `end`.
fn boundaries(unit: &str, start: Scalar, end: Scalar) -> Result<Scalar> {
    match unit {
        "day" => Ok(end.arithmetic(Subtract, start)),
        "month" => Ok(month_number(&end).arithmetic(Subtract, month_number(&start))),
        "year" => Ok(part(DatePart::AstronomicalYear, end)
            .arithmetic(Subtract, part(DatePart::AstronomicalYear, start))),
        _ => Err(SqlError::unsupported(format!("a difference in '{unit}'"))),
    }
}

/// The whole months from `earlier` to `later`, cut toward zero: the difference of two numbers in which a
/// month outweighs any day.
fn age(later: Scalar, earlier: Scalar) -> Typed {
    let rank =
        |date: Scalar| with(month_number(&date), Multiply, 32).arithmetic(Add, part(DatePart::Day, date));
    Typed { scalar: with(rank(later).arithmetic(Subtract, rank(earlier)), Divide, 32), kind: Kind::Age }
}
