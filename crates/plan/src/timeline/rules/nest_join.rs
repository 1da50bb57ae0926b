//! A fold over several rows, as a fold over one of them of a fold over the others.
//!
//! `Fold(a, b: p) = Fold(a: Fold(b: p))`. Any row may be the outer one, and each choice is a way to plan.

use trefoil_sql::Scalar;

use crate::timeline::logical::form::{Definition, Fold, Form, Kind, Row, Rows, Select};
use crate::timeline::logical::scalars::is_true;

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

/// `Exists(a: p AND Exists(b: q)) = Exists(b: Exists(a: p AND q))`, if the fold reads no other row.
pub fn inside_out(form: &mut Form, fold: &Fold) -> Option<Scalar> {
    let own = fold.select.only_row().filter(|&row| fold.kind == Kind::Exists && is_ordinary(form, row))?;
    let inner = |(place, term): (usize, &Scalar)| match form.definition_of(term)? {
        Definition::Fold(Fold { select, kind: Kind::Exists, .. }) if form.reads(term, own) => {
            let row = select.only_row().filter(|&row| row != own && is_ordinary(form, row))?;
            Some((place, row, select.filter.clone()))
        }
        _ => None,
    };
    let mut inners = fold.select.filter.iter().enumerate().filter_map(inner);
    let (place, row, filter) = inners.next().filter(|_| inners.next().is_none())?;
    let mut both = fold.select.and(filter);
    both.filter.remove(place);
    both.rows.insert(row);
    let is_plain =
        form.free_in(&fold.select.filter) == fold.select.rows && !both.filter.iter().any(Scalar::can_fail);
    is_plain.then(|| is_true(nested(form, &Fold { select: both, ..fold.clone() }, row)))
}

fn is_ordinary(form: &Form, row: Row) -> bool {
    row != Row::HEAD && !form.is_of_any_key(row) && !form.is_pick(row)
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
