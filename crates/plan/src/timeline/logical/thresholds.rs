//! An extreme that is compared with a bound only asks whether a row exists: `MAX(x) >= c` = `EXISTS(x >= c)`.
//!
//! A flag takes a few gates a row to scan, and an extreme ten for each of its bits. This is done once, to what the
//! query says, since the optimizer's rules go the other way where the bound is another row's.

use trefoil_sql::{Comparison, Scalar, Type};

use super::form::{Definition, Fold, Form, Kind};
use super::linear::difference;
use super::scalars::{guarded, is_true, not_null, unguarded};

/// The same expression, in which no extreme is compared with a constant, nor a nearest date with a row's own.
pub fn as_existence(form: &mut Form, scalar: Scalar) -> Scalar {
    if let Scalar::Compare(..) = scalar
        && let (guard, test) = unguarded(scalar.clone())
        && let Some(by_existence) = test_by_existence(form, &test)
    {
        return guarded(guard, by_existence);
    }
    scalar.map_children(&mut |child| as_existence(form, child))
}

fn test_by_existence(form: &mut Form, test: &Scalar) -> Option<Scalar> {
    let Scalar::Compare(how, extreme, bound) = test else { return None };
    let Definition::Fold(Fold { select, kind, argument }) = form.definition_of(extreme)?.clone() else {
        return None;
    };
    let is_days_from =
        |date: Scalar| form.date_of(&date).is_some() && difference(test, extreme, &date).is_some();
    let is_near =
        form.date_of(&argument).is_some() && bound.columns().into_iter().map(Scalar::from).any(is_days_from);
    if !(is_near || bound.columns().is_empty()) || argument.can_fail() || argument.ty() == Type::Double {
        return None;
    }
    let is_reached_by_one = match (kind, how) {
        (Kind::Max, Comparison::Gt | Comparison::Ge) | (Kind::Min, Comparison::Lt | Comparison::Le) => true,
        (Kind::Max, Comparison::Lt | Comparison::Le) | (Kind::Min, Comparison::Gt | Comparison::Ge) => false,
        _ => return None,
    };
    if !form.free(bound).is_disjoint(&select.rows) {
        return None;
    }
    let reaches =
        argument.clone().compare(if is_reached_by_one { *how } else { how.negated()? }, (**bound).clone());
    let has_value = form.exists(select.and([not_null(argument), not_null((**bound).clone())]));
    let is_reached = is_true(Scalar::all(form.exists(select.and([reaches]))));
    Some(guarded(has_value, if is_reached_by_one { is_reached } else { !is_reached }))
}
