//! Values that can fail, made safe to compute at any row.
//!
//! A scan computes a value at every row of its table, whether or not that row is in any combination that the query
//! takes. So each such value becomes a column that asks first. No rule then has to know that it can fail.

use trefoil_sql::{ColumnSet, Function, Scalar};

use super::form::{Definition, Fold, Form, Select};
use super::scalars::{guarded, is_true};

/// An expression that is `scalar` in the combinations of `taken`, and raises no error that none of them would.
///
/// An operator that can fail on two rows together stays as it is. No scan computes that.
pub fn only_where(form: &mut Form, scalar: Scalar, taken: &Select) -> Scalar {
    if !scalar.can_fail_unguarded() {
        return scalar;
    }
    match Vec::from_iter(form.free(&scalar))[..] {
        [] => guarded(form.exists(taken.clone()), scalar),
        [row] => {
            let value = guarded(form.exists(taken.given(row)), scalar);
            form.name(row, value).into()
        }
        _ => operands_only_where(form, scalar, taken.clone()),
    }
}

/// The same for each operand, in those combinations in which it is evaluated.
fn operands_only_where(form: &mut Form, scalar: Scalar, mut taken: Select) -> Scalar {
    let goes_on: fn(Scalar) -> Scalar = match scalar {
        Scalar::And(_) => |term| !is_true(!term),
        Scalar::Or(_) => |term| !is_true(term),
        Scalar::Call(Function::Coalesce, _) => Scalar::is_null,
        Scalar::Case { branches, otherwise } => {
            let mut branch = |(when, then)| {
                let when = only_where(form, when, &taken);
                let then = only_where(form, then, &taken.and([when.clone()]));
                taken.filter.push(form.not_true(when.clone()));
                (when, then)
            };
            let branches = branches.into_iter().map(&mut branch).collect();
            return Scalar::Case { branches, otherwise: Box::new(only_where(form, *otherwise, &taken)) };
        }
        _ => |_| Scalar::TRUE,
    };
    scalar.map_children(&mut |operand| {
        let operand = only_where(form, operand, &taken);
        taken.filter.push(goes_on(operand.clone()));
        operand
    })
}

/// The terms of `condition`, for the combinations of `taken`. Each that can fail meets only those that pass the
/// terms without that risk, and the terms before it.
pub fn terms_in_turn(form: &mut Form, condition: Scalar, taken: &Select) -> Vec<Scalar> {
    let (risky, mut terms): (Vec<_>, Vec<_>) =
        condition.into_conjuncts().into_iter().partition(Scalar::can_fail_unguarded);
    for term in risky {
        let term = only_where(form, term, &taken.and(terms.iter().cloned()));
        terms.push(term);
    }
    terms
}

/// Whether to compute the `scalars` may raise an error, in themselves or in any column that they are made of.
pub fn may_raise(form: &Form, scalars: &[Scalar]) -> bool {
    let (mut open, mut seen) = (Vec::from_iter(scalars), ColumnSet::new());
    while let Some(scalar) = open.pop() {
        if scalar.can_fail() {
            return true;
        }
        for id in scalar.columns().into_iter().filter(|&id| seen.insert(id)) {
            open.extend(form.free(&id.into()).into_iter().map(|row| &form.range(row).member));
            match form.definition(id) {
                Definition::Moved { value, .. }
                | Definition::OfAnyKey { value, .. }
                | Definition::OfKey(value) => open.push(value),
                Definition::Fold(Fold { select, argument, .. }) => {
                    open.extend(select.filter.iter().chain([argument]));
                    open.extend(select.rows.iter().map(|&row| &form.range(row).member));
                }
                Definition::Window(window)
                | Definition::AcrossKeys(window)
                | Definition::Gap { window, .. } => {
                    open.extend(
                        window.filter.iter().chain(&window.partition).chain(window.function.scalars()),
                    );
                    open.extend(window.order.iter().map(|key| &key.value));
                }
                _ => {}
            }
        }
    }
    false
}
