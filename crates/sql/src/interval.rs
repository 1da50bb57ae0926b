//! The text of an interval. Every number in it has a unit, and nothing in it is rounded.

use trefoil_schema::calendar::MICROS_PER_DAY;
use trefoil_schema::{Datum, Type};

use crate::SqlError;

/// An interval as PostgreSQL holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Months(i128),
    Days(i128),
    Micros(i128),
}

const UNITS: [(Unit, &[&str]); 11] = [
    (Unit::Months(1200), &["century", "centuries", "cent", "c"]),
    (Unit::Months(120), &["decade", "decades", "dec", "decs"]),
    (Unit::Months(12), &["year", "years", "yr", "yrs", "y"]),
    (Unit::Months(1), &["month", "months", "mon", "mons"]),
    (Unit::Days(7), &["week", "weeks", "w"]),
    (Unit::Days(1), &["day", "days", "d"]),
    (Unit::Micros(3_600_000_000), &["hour", "hours", "hr", "hrs", "h"]),
    (Unit::Micros(60_000_000), &["minute", "minutes", "min", "mins", "m"]),
    (Unit::Micros(1_000_000), &["second", "seconds", "sec", "secs", "s"]),
    (Unit::Micros(1000), &["millisecond", "milliseconds", "msec", "msecs", "msecond", "mseconds", "ms"]),
    (Unit::Micros(1), &["microsecond", "microseconds", "usec", "usecs", "usecond", "useconds", "us"]),
];
const DAYS_PER_MONTH: i128 = 30;

impl Interval {
    /// Reads such a text as `1 day -1.5 hours`.
    pub fn parse(text: &str) -> Result<Interval, SqlError> {
        text.is_ascii().then(|| read(text)).flatten().ok_or_else(|| {
            SqlError::unsupported(format!("the interval '{text}'"))
                .help("give each number a unit of its own, and write a part of a year in months")
        })
    }

    /// The text of `INTERVAL 'count' unit`, from which PostgreSQL would drop a fraction.
    pub fn spelled(count: &str, unit: &str) -> Result<String, SqlError> {
        match count.trim_ascii().parse::<i64>() {
            Ok(count) => Ok(format!("{count} {unit}")),
            Err(_) => Err(SqlError::unsupported(format!("INTERVAL '{count}' {unit}"))
                .help("put the unit inside the quotes")),
        }
    }

    /// Whether `text` is one unit and nothing else.
    pub fn is_unit(text: &str) -> bool {
        unit(text.trim_ascii()).is_some()
    }
}

fn unit(name: &str) -> Option<Unit> {
    let name = name.to_ascii_lowercase();
    UNITS.iter().find(|(_, names)| names.contains(&name.as_str())).map(|(unit, _)| *unit)
}

fn read(text: &str) -> Option<Interval> {
    let (mut rest, mut seen, mut sum) = (text.trim(), Vec::new(), [0_i128; 3]);
    while !rest.is_empty() || seen.is_empty() {
        let (number, after) = rest.split_at(rest.find(|symbol: char| symbol.is_ascii_alphabetic())?);
        let (name, after) = after.split_once(char::is_whitespace).unwrap_or((after, ""));
        let unit = unit(name).filter(|unit| !seen.contains(unit))?;
        for (sum, part) in sum.iter_mut().zip(parts(&with_sign_attached(number), unit)?) {
            *sum = sum.checked_add(part)?;
        }
        seen.push(unit);
        // A fraction of a second stands for the smaller units too.
        if unit == Unit::Micros(1_000_000) && number.contains('.') {
            for smaller in [Unit::Micros(1000), Unit::Micros(1)] {
                if seen.contains(&smaller) {
                    return None;
                }
                seen.push(smaller);
            }
        }
        rest = after.trim_start();
    }
    let [months, days, micros] = sum;
    Some(Interval {
        months: months.try_into().ok()?,
        days: days.try_into().ok()?,
        micros: micros.try_into().ok()?,
    })
}

/// Spaces may follow a sign, as in `1 month - 1 day`.
fn with_sign_attached(number: &str) -> String {
    match number.split_at_checked(1) {
        Some((sign @ ("+" | "-"), digits)) => format!("{sign}{}", digits.trim_ascii_start()),
        _ => number.to_owned(),
    }
}

/// The months, days and microseconds of so many of a unit. A part of a month or a day goes to the next smaller.
fn parts(number: &str, unit: Unit) -> Option<[i128; 3]> {
    // PostgreSQL takes neither `1.day` nor `-.5 days`.
    if number.ends_with('.') || number.starts_with("+.") || number.starts_with("-.") {
        return None;
    }
    let (units, one) = match Type::BigInt.parse(number)? {
        Datum::Integer(whole) => (whole.into(), 1),
        Datum::Decimal { units, scale } => (units, 10_i128.checked_pow(scale.into())?),
        _ => return None,
    };
    let (first, size) = match unit {
        Unit::Months(size) => (0, size),
        Unit::Days(size) => (1, size),
        Unit::Micros(size) => (2, size),
    };
    let (mut left, mut parts) = (units.checked_mul(size)?, [0; 3]);
    // PostgreSQL would round a part of a year to whole months.
    if first == 0 && size > 1 && left % one != 0 {
        return None;
    }
    for (part, smaller) in parts.iter_mut().zip([DAYS_PER_MONTH, MICROS_PER_DAY.into(), 1]).skip(first) {
        (*part, left) = (left / one, (left % one).checked_mul(smaller)?);
    }
    (left == 0).then_some(parts)
}
