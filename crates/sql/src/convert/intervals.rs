//! Arithmetic on intervals.
//!
//! The tree holds the length of an interval, in days. PostgreSQL keeps its days and its microseconds apart, and scales
//! each of them in floats. So an interval can be scaled only if its kind tells how it is divided.

use trefoil_schema::calendar::MICROS_PER_DAY;

use super::dates::{in_days, in_micros};
use super::numbers::{arithmetic, negate, truncate};
use super::*;
use crate::interval::Interval;
use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};

const DAY: Scalar = Scalar::Literal(Constant::Number(MICROS_PER_DAY as i128), Type::Integer);

/// An interval of so many days.
pub(super) fn days(count: Scalar, is_justified: bool) -> Typed {
    Typed { scalar: count, kind: Kind::Interval { months: 0, is_justified, has_days: true } }
}

pub(super) fn parse(text: &str) -> Result<Typed> {
    let Interval { months, days, micros } = Interval::parse(text)?;
    let day = i128::from(MICROS_PER_DAY);
    let micros = i128::from(days) * day + i128::from(micros);
    let scalar =
        if micros % day == 0 { Scalar::integer(micros / day) } else { in_days(Scalar::integer(micros)) };
    Ok(Typed {
        scalar,
        kind: Kind::Interval { months, is_justified: micros / day == days.into(), has_days: days != 0 },
    })
}

/// Whether an interval has no hours, minutes or seconds.
pub(super) fn is_whole_days(interval: &Typed) -> bool {
    matches!(interval.kind, Kind::Interval { is_justified: true, .. })
        && interval.scalar.ty() == Type::Integer
}

fn months_of(interval: &Typed) -> i32 {
    if let Kind::Interval { months, .. } = interval.kind { months } else { 0 }
}

fn has_days(interval: &Typed) -> bool {
    matches!(interval.kind, Kind::Interval { has_days: true, .. })
}

fn too_long() -> SqlError {
    SqlError::new("the interval is too long")
}

pub(super) fn negated(interval: Typed) -> Result<Typed> {
    let Kind::Interval { months, is_justified, has_days } = interval.kind else {
        return Err(SqlError::new(format!("there is no - {}", interval.type_name())));
    };
    let kind = Kind::Interval { months: months.checked_neg().ok_or_else(too_long)?, is_justified, has_days };
    Ok(Typed { scalar: negate(interval.scalar), kind })
}

pub(super) fn sum(a: Typed, b: Typed) -> Result<Typed> {
    let kind = Kind::Interval {
        months: months_of(&a).checked_add(months_of(&b)).ok_or_else(too_long)?,
        is_justified: is_whole_days(&a) && is_whole_days(&b),
        has_days: has_days(&a) || has_days(&b),
    };
    Ok(Typed { scalar: arithmetic(Add, a.scalar, b.scalar)?, kind })
}

/// The days and the microseconds that PostgreSQL keeps, but for a part that is always zero.
pub(super) fn parts(interval: &Typed) -> Result<[Option<Scalar>; 2]> {
    let micros = in_micros(interval.scalar.clone());
    match interval.kind {
        _ if is_whole_days(interval) => Ok([Some(interval.scalar.clone()), None]),
        _ if !has_days(interval) => Ok([None, Some(micros)]),
        Kind::Interval { is_justified: true, .. } => {
            Ok([micros.clone().arithmetic(Divide, DAY), micros.arithmetic(Remainder, DAY)].map(Some))
        }
        _ => Err(SqlError::unsupported(
            "this arithmetic on an interval of days and perhaps more than 24 hours",
        )
        .help("compute with EXTRACT(EPOCH FROM ...) of it")),
    }
}

/// `interval * factor`, or `interval / factor`.
pub(super) fn scaled(interval: Typed, operator: Arithmetic, factor: Number) -> Result<Typed> {
    let is_whole_multiple = operator == Multiply && factor.scalar.ty() == Type::Integer;
    let months = match months_of(&interval) {
        0 => 0,
        months => {
            let factor = simplify(factor.scalar.clone()).as_number().filter(|_| is_whole_multiple);
            let factor =
                factor.ok_or_else(|| SqlError::unsupported("months times anything but a whole constant"))?;
            i32::try_from(factor).ok().and_then(|factor| months.checked_mul(factor)).ok_or_else(too_long)?
        }
    };
    let is_justified = is_whole_days(&interval);
    let kind = Kind::Interval { months, is_justified, has_days: has_days(&interval) };
    let scalar = if is_justified && is_whole_multiple {
        interval.scalar.arithmetic(Multiply, factor.scalar)
    } else {
        let scale = |part| float(part).arithmetic(operator, factor.clone());
        let [days, micros] = parts(&interval)?.map(|part| part.map(scale).transpose());
        length(days?, micros?)?
    };
    Ok(Typed { scalar, kind })
}

/// `AVG`, which divides the sum of the days and that of the microseconds.
pub(super) fn mean(interval: &Typed, distinct: bool, filter: Scalar, ids: &mut ColumnIds) -> Result<Formula> {
    use AggregateFunction::{Avg, Count, Sum};
    let ([days, micros], mut aggregates) = (parts(interval)?, Vec::new());
    if distinct && days.is_some() && micros.is_some() {
        return Err(SqlError::unsupported("AVG of DISTINCT intervals that have both days and hours"));
    }
    let mut of = |function, argument| {
        let aggregate = Aggregate { function, argument, distinct, filter: filter.clone() };
        let id = ids.fresh(aggregate.ty());
        aggregates.push((id, aggregate));
        Scalar::from(id)
    };
    // A sum of days is a float as it is, and one of microseconds need not be.
    let days = days.map(|days| Number { scalar: of(Avg, days).nearest_float(), ty: NumberType::Float });
    let micros = micros.map(|micros| {
        let count = Scalar::Call(Function::Greatest, vec![of(Count, micros.clone()), Scalar::integer(1)]);
        float(of(Sum, micros)).arithmetic(Divide, float(count))
    });
    let kind =
        Kind::Interval { months: 0, is_justified: is_whole_days(interval), has_days: has_days(interval) };
    Ok(Formula { aggregates, value: Typed { scalar: length(days, micros.transpose()?)?, kind } })
}

fn float(integer: Scalar) -> Number {
    Number { scalar: integer, ty: NumberType::BigInt }.float()
}

/// What `interval_mul` and `interval_div` of PostgreSQL 15 make of the scaled [`parts`], step by step.
fn length(days: Option<Number>, micros: Option<Number>) -> Result<Scalar> {
    let Some(days) = days else {
        return Ok(in_days(micros.expect("an interval has a part").nearest_integer()));
    };
    let million = float(Scalar::integer(1_000_000));
    let whole = truncate(days.scalar.clone())?;
    // The rest of a float is a float.
    let rest = Number { scalar: arithmetic(Subtract, days.scalar, whole.clone())?, ty: NumberType::Float };
    let seconds = rest.arithmetic(Multiply, float(Scalar::integer(86_400)))?;
    let rest = seconds.arithmetic(Multiply, million.clone())?.nearest_integer();
    let whole = whole.arithmetic(Multiply, DAY);
    let Some(micros) = micros else { return Ok(in_days(whole.arithmetic(Add, rest))) };
    // What has been rounded to a whole day counts as one. The remainder goes to seconds and back.
    let within_day = rest.clone().arithmetic(Remainder, DAY);
    let whole = whole.arithmetic(Add, rest.arithmetic(Subtract, within_day.clone()));
    let rest = float(within_day).arithmetic(Divide, million.clone())?.arithmetic(Multiply, million)?;
    Ok(in_days(whole.arithmetic(Add, micros.arithmetic(Add, rest)?.nearest_integer())))
}
