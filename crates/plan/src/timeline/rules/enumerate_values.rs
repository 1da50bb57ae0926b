//! The last resort: a fold for each value of one row's part in the predicates between rows.
//!
//! `Fold(s: p(s.x, t)) = Fold(s: s.x = 1 AND p(1, t)) + Fold(s: s.x = 2 AND p(2, t)) + ...`, where `+` is the
//! fold's own operation. The optimizer costs a sample of the cases before it plans them all.

use trefoil_sql::{Scalar, Type};

use super::{Because, Context, NotApplicable, OtherShape};
use crate::timeline::logical::cases::{self, MAX_CASES, cases};
use crate::timeline::logical::form::{Fold, Form, Kind, Select};
use crate::timeline::logical::linear::difference;
use crate::timeline::logical::scalars::is_true;
use crate::timeline::logical::strength::capped;

/// The rows and the argument of one case.
pub type Case = (Select, Scalar);

/// The ways to split the fold, from the fewest cases to the most: by any one of its predicates, or by all of them.
pub fn splits(cx: &mut Context<'_>, fold: &Fold) -> Result<Vec<Vec<Case>>, NotApplicable> {
    if matches!(fold.kind, Kind::First | Kind::Last) {
        return Err(OtherShape);
    }
    let between = between_rows(cx.form, fold);
    let each = between.chunks(1).filter(|_| between.len() > 1);
    let mut splits: Vec<_> = [&between[..]]
        .into_iter()
        .chain(each)
        .filter_map(|predicates| cases(cx.form, cx.domains, predicates, &fold.select.filter, MAX_CASES))
        .collect();
    if splits.is_empty() {
        return Err(Because("both rows have too many values to go through"));
    }
    splits.sort_by_key(Vec::len);
    splits.dedup();
    let narrowed = |case: &cases::Case| (case.narrow(&fold.select, cx.form), case.apply(&fold.argument));
    Ok(splits.iter().map(|cases| cases.iter().map(narrowed).collect()).collect())
}

/// The fold over some of those cases.
pub fn combine(form: &mut Form, fold: &Fold, cases: Vec<Case>) -> Scalar {
    let ty = if fold.kind == Kind::Exists { Type::Boolean } else { fold.argument.ty() };
    let whole = form.fold_all(fold.kind, ty, cases);
    match fold.kind {
        Kind::CountTo(cap) => capped(form, whole, cap),
        Kind::Exists => is_true(whole),
        _ => whole,
    }
}

/// The fold's expressions that read several rows, but for its windows of days.
pub fn between_rows(form: &Form, fold: &Fold) -> Vec<Scalar> {
    let is_window = |term: &Scalar| match &Vec::from_iter(term.columns().into_iter().map(Scalar::from))[..] {
        [a, b] => form.date_of(a).is_some() && form.date_of(b).is_some() && difference(term, a, b).is_some(),
        _ => false,
    };
    let conditions = fold.select.filter.iter().filter(|term| !is_window(term));
    conditions.chain([&fold.argument]).filter(|term| form.free(term).len() > 1).cloned().collect()
}
