//! Lookups whose rows lie in one period, such as a month, or in periods that are a few apart.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Arithmetic, Comparison, DatePart, Function, Scalar, Type};

use super::{Optimizer, windows};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{replaced, rises_with};
use crate::timeline::physical::{OtherPeriod, Periods, Runs};

/// Each period between the two rows takes a scan of the result.
const MAX_STEPS: i128 = 6;

/// If the only predicate says in which period the source lies, given the target's: those periods.
pub fn of(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Option<Periods> {
    let [predicate @ Scalar::Compare(Comparison::Eq, a, b)] = &lookup.residual[..] else { return None };
    if lookup.days != Interval::ALL || !o.form.reads_only(&lookup.argument, lookup.source) {
        return None;
    }
    let (theirs, own) = lookup.dates(o.form)?;
    let ways = [((**a).clone(), (**b).clone()), ((**b).clone(), (**a).clone())];
    let (period, wanted, steps) =
        ways.into_iter().chain(solved(predicate)).find_map(|(period, wanted)| {
            let steps = steps_to(&replaced(period.clone(), &theirs, &own), &wanted)?;
            (*rises_with(&period) == theirs && steps.abs() <= MAX_STEPS).then_some((period, wanted, steps))
        })?;
    let runs = windows::periods(o, &Runs::default(), &period, lookup.source).ok()??;
    if steps == 0 {
        return Some(Periods { runs, other: None });
    }
    let (period, wanted) =
        (o.value_at(lookup.source, &period).ok()?, o.value_at(lookup.target, &wanted).ok()?);
    Some(Periods { runs, other: Some(OtherPeriod { period, wanted, steps }) })
}

/// An equation of two terms and a constant, solved for each term.
fn solved(equation: &Scalar) -> Vec<(Scalar, Scalar)> {
    let Some(zero) = Linear::equation(equation) else {
        return Vec::new();
    };
    let plus = |term: &Scalar, by: i128| term.clone().arithmetic(Arithmetic::Add, Scalar::integer(by));
    let both = |(a, b): (&Scalar, &Scalar)| {
        [(a.clone(), plus(b, -zero.constant)), (b.clone(), plus(a, zero.constant))]
    };
    zero.as_difference().into_iter().flat_map(both).collect()
}

/// At most how many periods lie from a row's `own` to the one that it has `wanted`.
fn steps_to(own: &Scalar, wanted: &Scalar) -> Option<i128> {
    match (own, wanted) {
        _ if own == wanted => Some(0),
        (Scalar::Call(Function::DateTrunc(part), _), Scalar::Call(Function::AddMonths(months), of))
            if of[0] == *own =>
        {
            let length = match part {
                DatePart::Year => 12,
                DatePart::Quarter => 3,
                DatePart::Month => 1,
                _ => return None,
            };
            (months % length == 0).then_some(i128::from(months / length))
        }
        _ if own.ty() == Type::Integer => {
            let (own, wanted) = (Linear::of(own)?, Linear::of(wanted)?);
            (own.terms == wanted.terms).then_some(wanted.constant - own.constant)
        }
        _ => None,
    }
}
