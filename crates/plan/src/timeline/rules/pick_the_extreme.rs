//! The least or greatest value of a key, as the value in the row that has it.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar, Type, WindowFunction};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Kind, Ordering, Select};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;

/// Up to this many values, the greatest is found by an OR for each.
const FEW_VALUES: usize = 8;

/// `Min(s.x) = Last(s.x of s: s is the first in the order of x)`. Marking that row takes a tournament and not a scan
/// of the whole value. It can be done in a projection too, from which only the mark has to be moved.
pub struct PickTheExtreme;

impl Rule for PickTheExtreme {
    fn name(&self) -> &'static str {
        "pick the extreme"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let Lookup { source, argument, .. } = lookup;
        let is_whole = matches!(lookup.kind, Kind::Min | Kind::Max) && lookup.days == Interval::ALL;
        if !is_whole
            || argument.ty() == Type::Double
            || argument.can_fail()
            || !cx.form.reads(argument, *source)
        {
            return Err(OtherShape);
        }
        let filter = cx.form.conjuncts(lookup.own.iter().cloned().chain([not_null(argument.clone())]));
        if cx.domain(*source, &filter, argument)?.size.is_some_and(|size| size <= FEW_VALUES) {
            return Err(OtherShape);
        }
        let descending = lookup.kind == Kind::Max;
        let order = vec![Ordering { value: argument.clone(), descending, nulls_first: false }];
        let number = cx.form.window(*source, &filter, Vec::new(), order, WindowFunction::RowNumber);
        let first = Select::of(*source, filter).and([number.compare(Comparison::Eq, Scalar::integer(1))]);
        Ok(cx.form.define_fold(first, Kind::Last, argument.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT MAX(s.wide) FROM s WHERE s.k = t.k)";
        insta::assert_snapshot!(before_and_after(&PickTheExtreme, sql), @r"
        Max(s2.wide of s2)
        = Last(s2.wide of s2: row number(s2) = 1)
        ");
    }
}
