//! A fold over several rows, as a fold over one of them of a fold over the others.
//!
//! `Fold(a, b: p) = Fold(a: Fold(b: p))`. Any row may be the outer one, and each choice is a way to plan.

use trefoil_sql::Scalar;

use crate::timeline::logical::form::{Fold, Form, Kind, Row, Rows, Select};

/// The ways that are worth costing: the outer row is one that the target reads, or else one that the argument does.
pub fn nestings(form: &mut Form, fold: &Fold) -> Vec<Scalar> {
    let Fold { select, argument, .. } = fold;
    let with_target =
        select.filter.iter().map(|term| form.free(term)).filter(|read| !read.is_subset(&select.rows));
    let with_target: Rows = with_target.flatten().filter(|row| select.rows.contains(row)).collect();
    let read = &form.free(argument) & &select.rows;
    let of_key = |rows: Rows| Rows::from_iter(rows.into_iter().filter(|&row| !form.is_of_any_key(row)));
    let outer =
        [with_target, read, select.rows.clone()].into_iter().map(of_key).find(|rows| !rows.is_empty());
    outer.unwrap_or_default().into_iter().map(|row| nested(form, fold, row)).collect()
}

fn nested(form: &mut Form, Fold { select, kind, argument }: &Fold, row: Row) -> Scalar {
    let (outer, inner) = (Select::of(row, Vec::new()), select.given(row));
    if *kind == Kind::Exists {
        let inner = form.exists(inner);
        return Scalar::all(form.exists(outer.and(inner)));
    }
    let inner = form.fold_all(*kind, argument.ty(), vec![(inner, argument.clone())]);
    form.fold_all(*kind, argument.ty(), vec![(outer, inner)])
}
