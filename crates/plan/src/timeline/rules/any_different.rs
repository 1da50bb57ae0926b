//! Whether some source differs from the target in one value.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::walk::Walk;
use super::{Because, Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;

/// `Exists(s: s.x <> t.y) = First(s.x) <> t.y OR Exists(s: s.x <> next(s).x)`, where both rows of a pair must lie
/// in the window.
pub struct AnyDifferent;

impl Rule for AnyDifferent {
    fn name(&self) -> &'static str {
        "any different"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let [term] = &lookup.residual[..] else { return Err(OtherShape) };
        let (form, source) = (&mut *cx.form, lookup.source);
        let [theirs, own] = &lookup.inequality(form, term).ok_or(OtherShape)?;
        if lookup.kind != Kind::Exists {
            return Err(Because("`<>` between two rows has a rule only under EXISTS"));
        }
        let mut lookup = lookup.clone();
        lookup.own.extend([not_null(theirs.clone())].into_iter().chain(lookup.source_is_dated(form)));

        let walk = Walk::through(lookup.days);
        let onward = lookup.select(form, walk.onward, &[]);
        let first = form.define_fold(onward.clone(), walk.first, theirs.clone());
        let next = form.neighbour(source, &lookup.own, theirs, walk.step);
        let changes = onward.and([next.compare(Comparison::Ne, theirs.clone())]);
        let has_change = match form.date(source) {
            Some(date) if walk.end != Interval::ALL => {
                let next_date = form.neighbour(source, &lookup.own, &date, walk.step);
                walk.reaches(form, lookup.target, changes, next_date)
            }
            _ => form.exists(changes),
        };
        let any = lookup.select(form, lookup.days, &[not_null(own.clone())]);
        let differs = Scalar::any([first.compare(Comparison::Ne, own.clone()), Scalar::all(has_change)]);
        Ok(Scalar::all(form.exists(any).into_iter().chain([differs])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.n <> t.n)";
        insta::assert_snapshot!(before_and_after(&AnyDifferent, sql), @r"
        Exists(s2: s2.n <> t1.n)
        = (Exists(s2) AND (First(s2.n of s2: NOT s2.n IS NULL) <> t1.n OR Exists(s2: neighbouring row(s2.n of s2) <> s2.n)))
        ");
    }
}
