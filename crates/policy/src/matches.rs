//! An outer join or a subquery keeps a row that has no match, so its conditions drop no row that `filters` could count.
//! They still change a flag, a key or a count of patients.
//!
//! **The invariant.** Wherever a match bears on a cell, the patients who lose one to a condition are none, or enough, just as
//! in an inner join. Those who would have none anyway pad no count.

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar};

use crate::Guard;
use crate::complements::{has_conditions, is_not_true};
use crate::conditions::without_unmatched;
use crate::constants::StandIn;
use crate::filters::Counted;
use crate::joins::can_repeat;
use crate::lost_values::makers_of;
use crate::support::Set;

impl Guard<'_> {
    /// For each such join below some `rows` that bears on the columns that are `read`, the patients who lose a match.
    pub(crate) fn lost_matches(&mut self, rows: &Rel, read: ColumnSet) -> Set {
        let mut counted = Vec::new();
        self.follow_matches(rows, read, &mut counted);
        self.patients_in_each(counted)
    }

    fn follow_matches(&mut self, node: &Rel, mut read: ColumnSet, counted: &mut Vec<Counted>) {
        read.extend(makers_of(&read, node));
        match node {
            Rel::Join { kind, left, right, on } => {
                let is_read = !(&node.columns() - &left.columns()).is_disjoint(&read);
                // Each side whose rows can lack a match, with the other side.
                let optional = match kind {
                    JoinKind::Inner | JoinKind::Semi => Vec::new(),
                    JoinKind::Full => vec![(left, right), (right, left)],
                    JoinKind::Anti => vec![(left, right)],
                    JoinKind::Left | JoinKind::Single | JoinKind::Mark(_) | JoinKind::Group(_)
                        if !is_read =>
                    {
                        return self.follow_matches(left, read, counted);
                    }
                    JoinKind::Left | JoinKind::Single | JoinKind::Mark(_) | JoinKind::Group(_) => {
                        vec![(left, right)]
                    }
                };
                for (ours, theirs) in optional {
                    let reads_theirs = match kind {
                        JoinKind::Group(totals) => {
                            totals.iter().flat_map(|(_, of)| of.scalars()).flat_map(Scalar::columns).collect()
                        }
                        JoinKind::Mark(_) | JoinKind::Anti => ColumnSet::new(),
                        _ => &read & &theirs.columns(),
                    };
                    let tells_which = !reads_theirs.is_subset(&self.known.patients);
                    counted.extend(self.losing_matches(ours, theirs, on, tells_which));
                    let flagless = self.without_a_flag(kind, [ours, theirs], on, &read);
                    counted.extend(flagless.into_iter().map(|rows| (rows, false)));
                    let tested = Scalar::all(self.link_and_others(on, theirs).1).columns();
                    let real = without_unmatched((**theirs).clone(), &tested);
                    if real != **theirs {
                        counted.extend(self.losing_matches(ours, &real, on, tells_which));
                    }
                }
                read.extend(on.columns());
            }
            Rel::Filter { predicate, .. } => read.extend(predicate.columns()),
            Rel::Aggregate { keys, .. } => read.extend(keys),
            _ => {}
        }
        for input in node.inputs() {
            self.follow_matches(input, read.clone(), counted);
        }
    }

    /// A patient's `BOOL_OR` asks for a match too, and `BOOL_AND` for one of its negation. For each such flag that is `read`,
    /// those of `ours` who have rows among `theirs`, but not that match.
    fn without_a_flag(
        &mut self,
        kind: &JoinKind,
        [ours, theirs]: [&Rel; 2],
        on: &Scalar,
        read: &ColumnSet,
    ) -> Vec<Rel> {
        let (mut read, mut lacking) = (read.clone(), Vec::new());
        if self.linked_patient(on, theirs).is_none() {
            return lacking;
        }
        if let JoinKind::Group(totals) = kind {
            for (_, total) in totals.iter().filter(|it| read.contains(&it.0)) {
                if let Some(sought) = self.sought_by(total, &total.argument) {
                    let whole = Scalar::all([on.clone(), total.filter.clone(), sought]);
                    lacking.push(self.unmatched(ours, theirs, on, &whole));
                }
            }
            return lacking;
        }
        let mut flags: Vec<(ColumnId, Scalar)> = Vec::new();
        theirs.walk(&mut |node| {
            read.extend(makers_of(&read, node));
            if let Rel::Aggregate { aggregates, .. } = node {
                let used =
                    aggregates.iter().filter(|(id, _)| read.contains(id) && !self.known.flags.contains(id));
                flags.extend(
                    used.filter_map(|(id, total)| Some((*id, self.sought_by(total, &(*id).into())?))),
                );
            }
        });
        for (flag, sought) in flags {
            let rows = theirs.clone().rewrite(&mut |node| match node {
                Rel::Aggregate { .. } if node.columns_made().contains(&flag) => {
                    node.filter(is_not_true(sought.clone()))
                }
                node => node,
            });
            lacking.push(ours.clone().join(JoinKind::Semi, rows, on.clone()));
        }
        lacking
    }

    /// If one row can settle a `total`, that a `flag` has the value which does.
    fn sought_by(&self, total: &Aggregate, flag: &Scalar) -> Option<Scalar> {
        if !self.is_flag(&total.argument) || total.argument.columns().is_empty() || total.is_scale() {
            return None;
        }
        let (is_known, is_set) = (!flag.clone().is_null(), StandIn::Zero.is_own(flag));
        match total.function {
            AggregateFunction::Max => Some(Scalar::all([is_known, is_set])),
            AggregateFunction::Min => Some(Scalar::all([is_known, !is_set])),
            _ => None,
        }
    }

    /// The patient that a join `on` this condition equates with that of `theirs`. A list has none.
    pub(crate) fn linked_patient(&self, on: &Scalar, theirs: &Rel) -> Option<Scalar> {
        let (link, _) = self.link_and_others(on, theirs);
        Some(link.conjuncts().first()?.as_equality_with(&theirs.columns())?.0.clone())
    }

    /// The patients of `ours` who lose all their matches among `theirs`, and those of whom a row does. If the query
    /// `tells_which` rows have matched, also those who lose any.
    fn losing_matches(&mut self, ours: &Rel, theirs: &Rel, on: &Scalar, tells_which: bool) -> Vec<Counted> {
        let (link, others) = self.link_and_others(on, theirs);
        let Some(patient) = self.linked_patient(on, theirs) else { return Vec::new() };
        let pairs = ours.clone().join(JoinKind::Inner, theirs.clone(), on.clone());
        if let Some(rows) = self.wholly_dropped_by(&pairs) {
            return vec![(rows, true)];
        }
        let mut lost = Vec::new();
        let has_several_rows = !others.is_empty() && can_repeat(ours, &link);
        if has_several_rows || has_conditions(theirs) {
            let (stored, id) = self.everybody(theirs);
            let is = |other: Scalar| patient.clone().compare(Comparison::Eq, other);
            let could_match = match id.ty() == patient.ty() {
                true => ours.clone().join(JoinKind::Semi, stored, is(id.into())),
                false => ours.clone(),
            };
            lost.push(if has_several_rows {
                let (matched, names) =
                    self.copy(&ours.clone().join(JoinKind::Semi, theirs.clone(), on.clone()));
                could_match.join(JoinKind::Anti, matched, is(patient.clone().rename(&names)))
            } else {
                could_match.join(JoinKind::Anti, theirs.clone(), on.clone())
            });
        }
        if !others.is_empty() {
            lost.push(self.unmatched(ours, theirs, &link, on));
            lost.extend(if tells_which { self.dropped_by(&pairs) } else { Vec::new() });
        }
        lost.into_iter().map(|rows| (rows, false)).collect()
    }
}
