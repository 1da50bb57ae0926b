//! A key's total of its groups' totals, such as the sum of a patient's counts of visits by provider.

use std::collections::BTreeSet;

use trefoil_sql::{AggregateFunction, Frame, Scalar, Type, WindowFunction};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::algebra::unguarded_total;
use crate::timeline::logical::form::{Definition, Kind, ONWARD};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;

/// `Total(SUM(s.x) OVER g: s is the first of its group g) = Total(s.x)`, and likewise for a count. That takes no groups, and
/// is as wide as one sum.
pub struct TotalOfGroups;

impl Rule for TotalOfGroups {
    fn name(&self) -> &'static str {
        "total of groups"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (form, (guard, term)) = (&mut *cx.form, unguarded_total(lookup.argument.clone()));
        let (Kind::Total | Kind::CountTo(_), Some(Definition::Window(window))) =
            (lookup.kind, form.definition_of(&term).cloned())
        else {
            return Err(OtherShape);
        };
        let WindowFunction::Aggregate(call, frame) = window.function else { return Err(OtherShape) };
        let select = lookup.to_fold(form).select;
        let (groups, all) = form.before_distinct(&select).ok_or(OtherShape)?;
        let are_its_groups = [groups.row, window.row] == [lookup.source; 2]
            && (frame == Frame::WHOLE || frame == ONWARD && window.order == groups.order)
            && BTreeSet::from_iter(&groups.partition) == BTreeSet::from_iter(&window.partition)
            && BTreeSet::from_iter(&groups.filter) == BTreeSet::from_iter(&window.filter);
        let can_fail = call.scalars().into_iter().chain(&all.filter).any(Scalar::can_fail);
        if !are_its_groups || !guard.is_empty() || window.cap.is_some() || call.distinct || can_fail {
            return Err(OtherShape);
        }
        let (conditions, argument) = match call.function {
            AggregateFunction::Count => ([call.filter, not_null(call.argument)], Scalar::integer(1)),
            // A total that stops early takes no negative terms, and a group's sum does not show that its rows have none.
            AggregateFunction::Sum if lookup.kind == Kind::Total && term.ty() != Type::Double => {
                ([call.filter, Scalar::TRUE], call.argument)
            }
            _ => return Err(OtherShape),
        };
        let conditions = form.conjuncts(conditions);
        cx.fold_over(&Lookup { argument, ..lookup.clone() }, vec![all.and(conditions)])
    }
}
