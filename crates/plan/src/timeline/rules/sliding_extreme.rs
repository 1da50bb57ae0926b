//! The least or greatest value in a window of days around each row, such as the longest stay of the year before.

use trefoil_operators::dated::Interval;
use trefoil_sql::{
    Aggregate, Arithmetic, Bound, Comparison, Constant, Frame, FrameUnit, Scalar, Type, WindowFunction,
};

use super::walk::Walk;
use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::algebra::{combined, function_of};
use crate::timeline::logical::form::{Kind, Ordering};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, not_null};

/// Up to this many values, it costs less to ask for each whether a source has it.
const FEW_VALUES: usize = 64;

/// Time is cut into periods as long as the window, so that the window is the end of one and the start of the next (van
/// Herk, 1992). Its first source knows the extreme from there to the end of its period, which counts if all those rows
/// lie in the window. Likewise its last source, from the start of its period.
pub struct SlidingExtreme;

impl Rule for SlidingExtreme {
    fn name(&self) -> &'static str {
        "sliding extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (Interval { low: Some(low), high: Some(high) }, Kind::Min | Kind::Max) =
            (lookup.days, lookup.kind)
        else {
            return Err(OtherShape);
        };
        let (date, (equalities, others)) =
            (cx.form.date(lookup.source).ok_or(OtherShape)?, lookup.equalities(cx.form));
        let argument = &lookup.argument;
        if lookup.days == Interval::TODAY
            || low > high
            || !others.is_empty()
            || *argument == date
            || argument.can_fail()
        {
            return Err(OtherShape);
        }
        if cx.domain(lookup.source, &lookup.own, argument)?.size.is_some_and(|size| size <= FEW_VALUES) {
            return by_values(cx, lookup);
        }
        let (first_day, _) = cx.domain(lookup.source, &[], &date)?.bounds.ok_or(OtherShape)?;
        let period = (date
            .clone()
            .arithmetic(Arithmetic::Subtract, Scalar::Literal(Constant::Number(first_day), date.ty())))
        .arithmetic(Arithmetic::Divide, Scalar::integer(high - low + 1));
        let partition: Vec<Scalar> =
            equalities.into_iter().map(|equality| equality.theirs).chain([period]).collect();
        let lookup = Lookup {
            own: cx.form.conjuncts([&lookup.own[..], &[not_null(date.clone())]].concat()),
            ..lookup.clone()
        };
        let parts = [Walk::forward(lookup.days), Walk::backward(lookup.days)];
        let parts = parts.iter().map(|walk| rest_of_period(cx, &lookup, &partition, &date, walk)).collect();
        Ok(combined(lookup.kind, argument.ty(), parts))
    }
}

/// The extreme from the first source on the walk to the last of its period, if that is still in the window.
fn rest_of_period(
    cx: &mut Context<'_>,
    lookup: &Lookup,
    partition: &[Scalar],
    date: &Scalar,
    walk: &Walk,
) -> Scalar {
    let descending = walk.step < 0;
    let order = vec![Ordering { value: date.clone(), descending, nulls_first: descending }];
    let onward = Frame { unit: FrameUnit::Range, start: Bound::Offset(0), end: Bound::Unbounded };
    let extreme = Aggregate::new(function_of(lookup.kind), lookup.argument.clone());
    let [extreme, last_day] =
        [WindowFunction::Aggregate(extreme, onward), WindowFunction::LastValue(date.clone(), onward)].map(
            |function| {
                cx.form.window(lookup.source, &lookup.own, partition.to_vec(), order.clone(), function)
            },
        );
    let sources = lookup.select(cx.form, walk.onward, &lookup.residual);
    let is_inside = walk.reaches(cx.form, lookup.target, sources.clone(), last_day);
    guarded(is_inside, cx.form.define_fold(sources, walk.first, extreme))
}

/// The first value, from the most extreme on, that any source in the window has.
fn by_values(cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
    let (argument, ty) = (&lookup.argument, lookup.argument.ty());
    let mut values = cx.domains.values(cx.form, lookup.source, &lookup.own, argument).ok_or(OtherShape)?;
    values.retain(|value| *value != Constant::Null);
    if lookup.kind == Kind::Max {
        values.reverse();
    }
    if values.is_empty() || ty == Type::Double {
        return Err(OtherShape);
    }
    let sources = lookup.to_fold(cx.form).select;
    let branch = |value: Constant| {
        let value = Scalar::Literal(value, ty);
        (cx.exists(sources.and([argument.clone().compare(Comparison::Eq, value.clone())])), value)
    };
    Ok(Scalar::Case {
        branches: values.into_iter().map(branch).collect(),
        otherwise: Box::new(Scalar::null(ty)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MAX(s.wide) FROM s WHERE s.k = t.k AND s.d BETWEEN t.d - 9 AND t.d)";
        insta::assert_snapshot!(before_and_after(&SlidingExtreme, sql), @r"
        Max(s2.wide of s2: s2.date >= (t1.date + -9) AND s2.date <= t1.date)
        = Greatest(CASE WHEN (First(end of a frame(s2.date of s2) of s2: (s2.date - t1.date) >= -9) - t1.date) <= 0 THEN First(running aggregate(s2.wide of s2) of s2: (s2.date - t1.date) >= -9) ELSE NULL END, CASE WHEN (Last(end of a frame(s2.date of s2) of s2: (s2.date - t1.date) <= 0) - t1.date) >= -9 THEN Last(running aggregate(s2.wide of s2) of s2: (s2.date - t1.date) <= 0) ELSE NULL END)
        ");
    }
}
