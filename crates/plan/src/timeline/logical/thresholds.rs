//! An extreme that is compared with a constant only asks whether a row exists: `MAX(x) >= c` = `EXISTS(x >= c)`.
//!
//! A flag takes a few gates a row to scan, and an extreme ten for each of its bits. This is done once, to what the
//! query says, since the many cases of a rule may share one extreme.

use trefoil_sql::{Comparison, Scalar, Type};

use super::form::{Definition, Fold, Form, Kind};
use super::scalars::{guarded, is_null, is_true, not_null, unguarded};

/// The same expression, in which no extreme is compared with a constant.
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
    if !matches!(**bound, Scalar::Literal(..))
        || is_null(bound)
        || argument.can_fail()
        || argument.ty() == Type::Double
    {
        return None;
    }
    // One row that passes decides, if the extreme is the likeliest to pass. Otherwise one that fails does.
    let is_passed_by_one = match (kind, how) {
        (Kind::Max, Comparison::Gt | Comparison::Ge) | (Kind::Min, Comparison::Lt | Comparison::Le) => true,
        (Kind::Max, Comparison::Lt | Comparison::Le) | (Kind::Min, Comparison::Gt | Comparison::Ge) => false,
        _ => return None,
    };
    let deciding =
        argument.clone().compare(if is_passed_by_one { *how } else { how.negated()? }, (**bound).clone());
    let has_value = form.exists(select.and([not_null(argument)]));
    let is_decided = is_true(Scalar::all(form.exists(select.and([deciding]))));
    Some(guarded(has_value, if is_passed_by_one { is_decided } else { !is_decided }))
}
