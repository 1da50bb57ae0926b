//! Dates, timestamps and intervals.

use datafusion_common::arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use trefoil_schema::calendar::MICROS_PER_DAY;

use super::numbers::negate;
use super::typed::exactly;
use super::*;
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
    "interval",
    "make_date",
    "month",
    "quarter",
    "year",
];

/// Whether the call is one of this file's.
pub(super) fn handles(name: &str, arguments: &[Typed]) -> bool {
    let of_time = |value: &Typed| value.is_time() || matches!(value.kind, Kind::Interval { .. });
    NAMES.contains(&name) || ["+", "-", "*", "negate"].contains(&name) && arguments.iter().any(of_time)
}

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    Ok(match name {
        "+" | "-" | "*" => exactly(arguments).and_then(|[left, right]| operator(name, left, right))?,
        "negate" => {
            exactly(arguments).and_then(|[value]| operator("*", value, Scalar::integer(-1).into()))?
        }
        "interval" => interval(arguments)?,
        "date" => exactly(arguments).and_then(|[value]| date(value))?.into(),
        "as timestamp" => {
            let [value] = exactly(arguments)?;
            let value = value.like(&timestamp(Scalar::null(Type::Date)))?;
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
            let (unit, rest) = (unit.strip_suffix('s').unwrap_or(&unit), arguments.split_off(1));
            match name {
                "date_part" => exactly(rest).and_then(|[value]| extract(unit, value))?.into(),
                "date_trunc" => timestamp(exactly(rest).and_then(|[value]| truncate(unit, date(value)?))?),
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

const EPOCH: Scalar = Scalar::Literal(Constant::Number(0), Type::Date);

/// The day of a date or a timestamp.
pub(super) fn date(value: Typed) -> Result<Scalar> {
    // Enough days to make any timestamp positive, so that dividing rounds down.
    const SHIFT: i64 = 1_000_000;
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

pub(super) fn parse_interval(text: &str) -> Result<Typed> {
    let interval = parse_interval_month_day_nano(text).ok().filter(|_| text.contains(char::is_alphabetic));
    let interval = interval.ok_or_else(|| SqlError::new(format!("'{text}' is not a valid interval")))?;
    if interval.nanoseconds % (MICROS_PER_DAY * 1000) != 0 {
        return Err(SqlError::unsupported(format!("an interval of part of a day, such as '{text}',")));
    }
    let days = i64::from(interval.days) + interval.nanoseconds / (MICROS_PER_DAY * 1000);
    Ok(Typed { scalar: Scalar::integer(days.into()), kind: Kind::Interval { months: interval.months } })
}

/// `INTERVAL '3 days'`, `INTERVAL '3' DAY` or `INTERVAL (n) DAY`.
fn interval(arguments: Vec<Typed>) -> Result<Typed> {
    let texts: Vec<_> = arguments.iter().map(Typed::as_text).collect();
    match texts[..] {
        [Some(text)] => parse_interval(text),
        [Some(count), Some(unit)] => parse_interval(&format!("{count} {}", unit.trim())),
        [None, Some(unit)] => {
            operator("*", parse_interval(&format!("1 {}", unit.trim()))?, arguments[0].clone())
        }
        _ => Err(SqlError::unsupported("an interval made from text").help("write n * INTERVAL '1 day'")),
    }
}

fn operator(symbol: &str, left: Typed, right: Typed) -> Result<Typed> {
    let mismatch = SqlError::new(format!("there is no {} {symbol} {}", left.type_name(), right.type_name()));
    let too_long = || SqlError::new("the interval is too long");
    let is_interval = |value: &Typed| matches!(value.kind, Kind::Interval { .. });
    Ok(match (symbol, left.kind, right.kind) {
        ("+", ..) if right.is_time() && !left.is_time() => operator(symbol, right, left)?,
        ("*", ..) if is_interval(&right) && !is_interval(&left) => operator(symbol, right, left)?,
        ("*", Kind::Interval { months }, _) => {
            let months = if months == 0 { Some(0) } else { months.checked_mul(right.clone().constant()?) };
            let days = left.scalar.arithmetic(Multiply, right.expect(Type::Integer)?);
            Typed { scalar: days, kind: Kind::Interval { months: months.ok_or_else(too_long)? } }
        }
        ("-", _, Kind::Interval { months }) => {
            let kind = Kind::Interval { months: months.checked_neg().ok_or_else(too_long)? };
            operator("+", left, Typed { scalar: negate(right.scalar), kind })?
        }
        ("+", Kind::Interval { months }, Kind::Interval { months: more }) => {
            let kind = Kind::Interval { months: months.checked_add(more).ok_or_else(too_long)? };
            Typed { scalar: left.scalar.arithmetic(Add, right.scalar), kind }
        }
        ("+", Kind::Instant, Kind::Interval { months: 0 }) => Typed {
            scalar: left.scalar.arithmetic(Add, with(right.scalar, Multiply, MICROS_PER_DAY)),
            ..left
        },
        ("+", _, Kind::Interval { months }) => {
            let date = midnight(left)?;
            let date = if months == 0 { date } else { Scalar::Call(Function::AddMonths(months), vec![date]) };
            timestamp(date.arithmetic(Add, right.scalar))
        }
        ("-", ..) if right.is_time() || right.kind == Kind::Literal => {
            let of_dates = left.kind != Kind::Timestamp && right.kind != Kind::Timestamp;
            let days = midnight(left)?.arithmetic(Subtract, midnight(right)?);
            Typed { scalar: days, kind: if of_dates { Kind::Plain } else { Kind::Interval { months: 0 } } }
        }
        ("+" | "-", Kind::Plain, _) if left.is_time() => {
            let days = right.expect(Type::Integer).map_err(|_| mismatch)?;
            left.scalar.arithmetic(if symbol == "+" { Add } else { Subtract }, days).into()
        }
        _ => return Err(mismatch),
    })
}

fn extract(unit: &str, value: Typed) -> Result<Scalar> {
    let found = match (value.kind, unit) {
        (Kind::Age, "year") => Some(with(value.scalar, Divide, 12)),
        (Kind::Age, "month") => Some(with(value.scalar, Remainder, 12)),
        (Kind::Interval { .. }, "day") => Some(value.scalar),
        (Kind::Interval { months: 0 }, "epoch") => {
            Some(with(value.scalar, Multiply, 86_400).cast(Type::Decimal { scale: 0 }))
        }
        (Kind::Age | Kind::Interval { .. }, _) => None,
        (_, "hour") => Some(with(minute_of_day(value)?, Divide, 60)),
        (_, "minute") => Some(with(minute_of_day(value)?, Remainder, 60)),
        _ => of_date(unit, date(value)?),
    };
    found.ok_or_else(|| SqlError::unsupported(format!("extracting '{unit}' here")))
}

fn minute_of_day(value: Typed) -> Result<Scalar> {
    let midnight = micros(date(value.clone())?.into());
    Ok(with(micros(value).arithmetic(Subtract, midnight), Divide, 60_000_000))
}

fn of_date(unit: &str, date: Scalar) -> Option<Scalar> {
    Some(match unit {
        "year" => part(DatePart::Year, date),
        "quarter" => part(DatePart::Quarter, date),
        "month" => part(DatePart::Month, date),
        "day" => part(DatePart::Day, date),
        "dow" => part(DatePart::DayOfWeek, date),
        "doy" => part(DatePart::DayOfYear, date),
        "decade" => with(part(DatePart::Year, date), Divide, 10),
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
    with(part(DatePart::Year, date.clone()), Multiply, 12)
        .arithmetic(Add, part(DatePart::Month, date.clone()))
}

/// How many days, months or years begin after `start`, up to `end`.
fn boundaries(unit: &str, start: Scalar, end: Scalar) -> Result<Scalar> {
    match unit {
        "day" => Ok(end.arithmetic(Subtract, start)),
        "month" => Ok(month_number(&end).arithmetic(Subtract, month_number(&start))),
        "year" => Ok(part(DatePart::Year, end).arithmetic(Subtract, part(DatePart::Year, start))),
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
