//! An extreme that is compared with a constant only asks whether a row exists: `MAX(x) >= c` = `EXISTS(x >= c)`.
//!
//! A flag takes a few gates a row to scan, and an extreme ten for each of its bits. This is done once, to what the
//! query says, since the many cases of a rule may share one extreme.

use trefoil_sql::{ColumnId, Comparison, Scalar, Type, WindowFunction};

use super::algebra::function_of;
use super::form::{Definition, Fold, Form, Kind, Window};
use super::scalars::{guarded, is_null, is_true, not_null, unguarded};

/// The same expression, in which no extreme is compared with a constant.
pub fn as_existence(form: &mut Form, scalar: Scalar) -> Scalar {
    if let Scalar::Compare(..) = scalar
        && let (guard, test) = unguarded(scalar.clone())
        && let Some(by_existence) = test_by_existence(form, &test)
    {
        return guarded(guard, by_existence);
    }
    if let Scalar::IsNull(of) = &scalar
        && let (guard, extreme) = unguarded((**of).clone())
        && let Some((window, _)) = window_of_extremes(form, &extreme)
    {
        let has_value = |value| guarded(form.conjuncts([not_null(value)]), Scalar::TRUE);
        let window = with_test(window, Kind::Max, has_value);
        return guarded(guard, form.define(Definition::Window(window), Type::Boolean)).is_null();
    }
    scalar.map_children(&mut |child| as_existence(form, child))
}

fn test_by_existence(form: &mut Form, test: &Scalar) -> Option<Scalar> {
    let Scalar::Compare(how, extreme, bound) = test else { return None };
    if !matches!(**bound, Scalar::Literal(..)) || is_null(bound) || extreme.ty() == Type::Double {
        return None;
    }
    if let Some((window, kind)) = window_of_extremes(form, extreme) {
        let kind = if is_passed_by_one(kind, *how)? { Kind::Max } else { Kind::Min };
        let window = with_test(window, kind, |value| {
            let (guard, test) = unguarded(value.compare(*how, (**bound).clone()));
            guarded(guard, as_existence(form, test))
        });
        return Some(form.define(Definition::Window(window), Type::Boolean));
    }
    let Definition::Fold(Fold { select, kind, argument }) = form.definition_of(extreme)?.clone() else {
        return None;
    };
    (!argument.can_fail()).then_some(())?;
    let is_passed_by_one = is_passed_by_one(kind, *how)?;
    let deciding =
        argument.clone().compare(if is_passed_by_one { *how } else { how.negated()? }, (**bound).clone());
    let has_value = form.exists(select.and([not_null(argument)]));
    let is_decided = is_true(Scalar::all(form.exists(select.and([deciding]))));
    Some(guarded(has_value, if is_passed_by_one { is_decided } else { !is_decided }))
}

/// The window and its kind, if `column` is `MIN(x) OVER w` or the like, and `x` is made of an extreme of its own, such as
/// the days to the next visit. A test of it is then better made in each row: `BOOL_OR(x <= c) OVER w`.
fn window_of_extremes(form: &Form, column: &Scalar) -> Option<(Window, Kind)> {
    let Definition::Window(window) = form.definition_of(column)? else { return None };
    let WindowFunction::Aggregate(call, _) = &window.function else { return None };
    let kind = [Kind::Min, Kind::Max].into_iter().find(|&kind| function_of(kind) == call.function)?;
    let is_own_extreme = |id: ColumnId| {
        form.reads(&id.into(), window.row)
            && matches!(form.definition(id), Definition::Fold(Fold { kind: Kind::Min | Kind::Max, .. }))
    };
    let is_wide = column.ty() != Type::Boolean && !call.argument.can_fail();
    (is_wide && call.argument.columns().into_iter().any(is_own_extreme)).then(|| (window.clone(), kind))
}

/// Such a window, which takes this `kind` of extreme of a `test` of its argument.
fn with_test(mut window: Window, kind: Kind, test: impl FnOnce(Scalar) -> Scalar) -> Window {
    if let WindowFunction::Aggregate(call, _) = &mut window.function {
        (call.function, call.argument) = (function_of(kind), test(call.argument.clone()));
    }
    window
}

/// One row that passes decides, if the extreme is the likeliest to pass. Otherwise one that fails does.
fn is_passed_by_one(kind: Kind, how: Comparison) -> Option<bool> {
    match (kind, how) {
        (Kind::Max, Comparison::Gt | Comparison::Ge) | (Kind::Min, Comparison::Lt | Comparison::Le) => {
            Some(true)
        }
        (Kind::Max, Comparison::Lt | Comparison::Le) | (Kind::Min, Comparison::Gt | Comparison::Ge) => {
            Some(false)
        }
        _ => None,
    }
}
