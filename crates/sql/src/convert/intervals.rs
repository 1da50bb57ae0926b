//! Arithmetic on intervals.
//!
//! The tree holds the length of an interval, in days. PostgreSQL keeps its days and its microseconds apart, and scales
//! each of them in floats. So an interval can be scaled only if its kind tells how it is divided, or its days go with it
//! (see [`Function::WithDays`]).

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
    let is_justified = micros / day == days.into();
    let kind = Kind::Interval { months, is_justified, has_days: days != 0 };
    Ok(with_days(scalar, Some(Scalar::integer(days.into())), kind))
}

/// Whether this is the kind of an interval whose length does not tell its days.
pub(super) fn needs_days(kind: Kind) -> bool {
    matches!(kind, Kind::Interval { is_justified: false, has_days: true, .. })
}

/// An interval of this length, with its `days` if they are known and its kind does not tell them.
pub(super) fn with_days(length: Scalar, days: Option<Scalar>, kind: Kind) -> Typed {
    let days = days.filter(|_| needs_days(kind));
    let noted = |length, days| Scalar::Call(Function::WithDays, vec![length, days]);
    Typed { scalar: days.into_iter().fold(length, noted), kind }
}

/// The length of an interval, without its days.
pub(super) fn bare(length: Scalar) -> Scalar {
    match length {
        Scalar::Call(Function::WithDays, mut both) => both.swap_remove(0),
        other => other,
    }
}

/// The days that go with an interval's length. They are NULL where it is.
pub(super) fn noted_days(length: &Scalar) -> Option<Scalar> {
    Some(match length {
        Scalar::Call(Function::WithDays, both) => both[1].clone(),
        Scalar::Literal(Constant::Null, _) => Scalar::null(Type::Integer),
        Scalar::Call(Function::Coalesce, choices) => {
            Scalar::Call(Function::Coalesce, choices.iter().map(noted_days).collect::<Option<_>>()?)
        }
        // Of equal ones, PostgreSQL keeps the first.
        Scalar::Call(Function::Least | Function::Greatest, choices) => {
            let branch =
                |it: &Scalar| Some((it.clone().compare(Comparison::Eq, length.clone()), noted_days(it)?));
            let branches = choices.iter().map(branch).collect::<Option<_>>()?;
            Scalar::Case { branches, otherwise: Box::new(Scalar::null(Type::Integer)) }
        }
        Scalar::Case { branches, otherwise } => {
            let branches = branches.iter().map(|(when, then)| Some((when.clone(), noted_days(then)?)));
            Scalar::Case {
                branches: branches.collect::<Option<_>>()?,
                otherwise: Box::new(noted_days(otherwise)?),
            }
        }
        _ => return None,
    })
}

/// The days that PostgreSQL keeps, if they are known.
pub(super) fn days_of(interval: &Typed) -> Option<Scalar> {
    let micros = || in_micros(interval.scalar.clone());
    match interval.kind {
        _ if is_whole_days(interval) => Some(interval.scalar.clone()),
        Kind::Interval { has_days: false, .. } => Some(micros().arithmetic(Multiply, Scalar::integer(0))),
        Kind::Interval { is_justified: true, .. } => Some(micros().arithmetic(Divide, DAY)),
        _ => noted_days(&interval.scalar),
    }
}

/// An interval as one of the type and kind that it has in common with others.
pub(super) fn converted(interval: Typed, ty: Type, kind: Kind) -> Scalar {
    let days = days_of(&interval);
    with_days(bare(interval.scalar).cast(ty), days, kind).scalar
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
    let days = days_of(&interval).map(negate);
    Ok(with_days(negate(bare(interval.scalar)), days, kind))
}

pub(super) fn sum(a: Typed, b: Typed) -> Result<Typed> {
    let kind = Kind::Interval {
        months: months_of(&a).checked_add(months_of(&b)).ok_or_else(too_long)?,
        is_justified: is_whole_days(&a) && is_whole_days(&b),
        has_days: has_days(&a) || has_days(&b),
    };
    let days = days_of(&a).zip(days_of(&b)).map(|(a, b)| a.arithmetic(Add, b));
    Ok(with_days(arithmetic(Add, bare(a.scalar), bare(b.scalar))?, days, kind))
}

/// The days and the microseconds that PostgreSQL keeps, but for a part that is always zero.
pub(super) fn parts(interval: &Typed) -> Result<[Option<Scalar>; 2]> {
    let micros = in_micros(bare(interval.scalar.clone()));
    match interval.kind {
        _ if is_whole_days(interval) => Ok([Some(interval.scalar.clone()), None]),
        _ if !has_days(interval) => Ok([None, Some(micros)]),
        Kind::Interval { is_justified: true, .. } => {
            Ok([micros.clone().arithmetic(Divide, DAY), micros.arithmetic(Remainder, DAY)].map(Some))
        }
        _ if let Some(days) = noted_days(&interval.scalar) => {
            Ok([days.clone(), micros.arithmetic(Subtract, days.arithmetic(Multiply, DAY))].map(Some))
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
    if is_justified && is_whole_multiple {
        return Ok(Typed { scalar: interval.scalar.arithmetic(Multiply, factor.scalar), kind });
    }
    let scale = |part| float(part).arithmetic(operator, factor.clone());
    let [days, micros] = parts(&interval)?.map(|part| part.map(scale).transpose());
    of_scaled_parts(days?, micros?, kind)
}

/// `SUM`. That of the days costs nothing unless it is read.
pub(super) fn total(
    interval: &Typed,
    distinct: bool,
    filter: Scalar,
    ids: &mut ColumnIds,
) -> Result<Formula> {
    let (is_justified, has_days) = (is_whole_days(interval), has_days(interval));
    let mut aggregates = Vec::new();
    let mut sum = |argument| {
        let aggregate =
            Aggregate { function: AggregateFunction::Sum, argument, distinct, filter: filter.clone() };
        let id = ids.fresh(aggregate.ty());
        aggregates.push((id, aggregate));
        Scalar::from(id)
    };
    let length = sum(bare(interval.scalar.clone()));
    let days = days_of(interval).filter(|_| has_days && !is_justified && !distinct).map(sum);
    Ok(Formula {
        aggregates,
        value: with_days(length, days, Kind::Interval { months: 0, is_justified, has_days }),
    })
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
    Ok(Formula { aggregates, value: of_scaled_parts(days, micros.transpose()?, kind)? })
}

fn float(integer: Scalar) -> Number {
    Number { scalar: integer, ty: NumberType::BigInt }.float()
}

/// What `interval_mul` and `interval_div` of PostgreSQL 15 make of the scaled [`parts`], step by step.
fn of_scaled_parts(days: Option<Number>, micros: Option<Number>, kind: Kind) -> Result<Typed> {
    let Some(days) = days else {
        return Ok(Typed {
            scalar: in_days(micros.expect("an interval has a part").nearest_integer()),
            kind,
        });
    };
    let million = float(Scalar::integer(1_000_000));
    let whole = truncate(days.scalar.clone())?;
    // The rest of a float is a float.
    let rest = Number { scalar: arithmetic(Subtract, days.scalar, whole.clone())?, ty: NumberType::Float };
    let seconds = rest.arithmetic(Multiply, float(Scalar::integer(86_400)))?;
    let rest = seconds.arithmetic(Multiply, million.clone())?.nearest_integer();
    let whole = whole.arithmetic(Multiply, DAY);
    let Some(micros) = micros else {
        return Ok(Typed { scalar: in_days(whole.arithmetic(Add, rest)), kind });
    };
    // What has been rounded to a whole day counts as one. The remainder goes to seconds and back.
    let within_day = rest.clone().arithmetic(Remainder, DAY);
    let whole = whole.arithmetic(Add, rest.arithmetic(Subtract, within_day.clone()));
    let rest = float(within_day).arithmetic(Divide, million.clone())?.arithmetic(Multiply, million)?;
    let length = in_days(whole.clone().arithmetic(Add, micros.arithmetic(Add, rest)?.nearest_integer()));
    Ok(with_days(length, Some(whole.arithmetic(Divide, DAY)), kind))
}
