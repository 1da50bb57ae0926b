//! A cell over a union, less the same cell without one branch, is what that branch brings in. So it is with the rows that an
//! outer join repeats.
//!
//! **The invariant.** The patients whose rows reach a cell from one branch are none, or enough. Each row carries a flag for each
//! branch, through all that keeps it a row. In a patient's own total, each flag becomes one of the total's [terms](crate::terms).

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Frame, JoinKind, Rel, Scalar, Type,
    WindowFunction, depends_on_ties, simplify,
};

use crate::Guard;
use crate::constants::{StandIn, any_of};
use crate::counting::{count_of, window};
use crate::filters::Counted;
use crate::joins::can_repeat;

impl Guard<'_> {
    /// The flags that say which branches some `rows` come from.
    pub(crate) fn branches_of(&self, rows: &Rel) -> ColumnSet {
        &rows.columns() & &self.known.branches
    }

    /// Rows that tie in a window differ in nothing that the query reads, and lie in an order that may follow sensitive
    /// columns. So their flags must not tell them apart either, and each gets those of all.
    pub(crate) fn share_branches_among_ties(&mut self, node: &mut Rel) {
        let Rel::Window { input, partition, order, functions } = node else { return };
        let own = self.branches_of(input);
        if own.is_empty() || !functions.iter().any(|(_, function)| depends_on_ties(function)) {
            return;
        }
        let of_ties = |&flag: &ColumnId| {
            (self.ids.fresh(Type::Boolean), WindowFunction::Aggregate(any_of(flag.into()), Frame::WHOLE))
        };
        let shared = Vec::from_iter(own.iter().map(of_ties));
        self.known.branches.extend(shared.iter().map(|(id, _)| *id));
        let ties = ColumnSet::from_iter(partition.iter().copied().chain(order.iter().map(|key| key.column)));
        let rows = window(input.take(), ties.into_iter().collect(), shared);
        let kept = (&rows.columns() - &own).into_iter().map(|id| (id, id.into())).collect();
        **input = rows.project(kept);
    }

    /// Gives the rows of `node` their flags.
    pub(crate) fn follow_branches(&mut self, node: &mut Rel) {
        let inherited = Vec::from_iter(node.inputs().into_iter().map(|input| self.branches_of(input)));
        match node {
            Rel::Project { columns, .. } => columns.extend(inherited[0].iter().map(|&id| (id, id.into()))),
            // A union of sets of patients is an `OR` of conditions, and brings in no value. Any other group comes from a
            // branch if it would not be there without it.
            Rel::Aggregate { keys, aggregates, .. }
                if keys.iter().any(|key| self.known.patients.contains(key))
                    && !keys.iter().all(|key| self.known.patients.contains(key)) =>
            {
                for &flag in &inherited[0] {
                    // Two small branches can have the same rows, so with three, each also answers for all that it has.
                    // A flag that an earlier grouping has made is only passed on, or a chain of unions would double them.
                    let functions = match (self.known.grouped_branches.contains(&flag), inherited[0].len()) {
                        (true, _) => &[AggregateFunction::Max][..],
                        (_, ..=2) => &[AggregateFunction::Min],
                        _ => &[AggregateFunction::Min, AggregateFunction::Max],
                    };
                    for &function in functions {
                        let id = self.ids.fresh(Type::Boolean);
                        aggregates.push((id, Aggregate::new(function, flag.into())));
                        for known in [
                            &mut self.known.flags,
                            &mut self.known.branches,
                            &mut self.known.grouped_branches,
                        ] {
                            known.insert(id);
                        }
                    }
                }
            }
            Rel::UnionAll { .. } => {
                for (branch, inner) in inherited.iter().enumerate() {
                    for flag in inner.iter().map(|&id| id.into()).chain([Scalar::TRUE]) {
                        let mut values = vec![Scalar::FALSE; inherited.len()];
                        let is_grouped =
                            flag.reads_only(&self.known.grouped_branches) && flag != Scalar::TRUE;
                        values[branch] = flag;
                        let id = self.add_to_union(node, values);
                        self.known.branches.insert(id);
                        self.known.grouped_branches.extend(is_grouped.then_some(id));
                    }
                }
            }
            _ => {}
        }
    }

    /// If `node` is an outer join that keeps the rows of one `side` and repeats some, those that have a match. The others are
    /// there once with it or without it, so they must not pass for many patients beside a few whose values come twice.
    /// A row that `lacks` the value is neither.
    pub(crate) fn repeated_by(&mut self, node: &Rel, side: usize, lacks: &Scalar) -> Option<Counted> {
        let Rel::Join { kind, left, right, on } = node else { return None };
        let (ours, theirs) = match (kind, side) {
            (JoinKind::Left | JoinKind::Full, 0) => (&**left, &**right),
            (JoinKind::Full, _) => (&**right, &**left),
            _ => return None,
        };
        let patient = self.linked_patient(on, theirs).filter(|_| can_repeat(theirs, on))?;
        let [matches, most, patients] = [(); 3].map(|()| self.ids.fresh(Type::Integer));
        let counting = JoinKind::Group(vec![(matches, Aggregate::count_rows())]);
        let mut rows =
            ours.clone().filter(simplify(!lacks.clone())).join(counting, theirs.clone(), on.clone());
        let patient = rows.materialize(patient, self.ids);
        let totals = vec![
            (most, Aggregate::new(AggregateFunction::Max, matches.into())),
            (patients, count_of(patient)),
        ];
        let totals = rows.clone().aggregate(Vec::new(), totals);
        let totals = self.look_up_all(&mut rows, &[], &totals, &[most, patients]);
        let least = [Scalar::integer(1), Scalar::integer(2), self.least_cell()];
        let reaches = |(id, least)| Scalar::from(id).compare(Comparison::Ge, least);
        Some((
            rows.filter(Scalar::all([matches, totals[0], totals[1]].into_iter().zip(least).map(reaches))),
            false,
        ))
    }

    /// For each of the `branches`, that a row comes from it and adds something to a `total`.
    pub(crate) fn brought_into(&self, total: &Aggregate, branches: &ColumnSet) -> Vec<Scalar> {
        use AggregateFunction::{Count, Max, Min, Sum};
        let value = &total.argument;
        // Whether any branch has a flag, or a patient, is an `OR` too.
        let is_any = matches!(total.function, Min | Max) && self.is_flag(value)
            || total.distinct && !value.columns().is_empty() && value.reads_only(&self.known.patients);
        if is_any || total.is_scale() {
            return Vec::new();
        }
        let is_known = !value.clone().is_null();
        let is_amount = value.ty().is_number().then(|| StandIn::Zero.is_own(value));
        let adds = match (total.function, is_amount) {
            (Count | Min | Max, _) | (_, None) => BTreeSet::from([is_known]),
            (Sum, Some(is_amount)) => [is_amount].into(),
            // Zeros move a mean, and must not pad the other values either.
            (_, Some(is_amount)) => [is_known, is_amount].into(),
        };
        branches
            .iter()
            .flat_map(|&id| adds.iter().map(move |it| Scalar::all([id.into(), it.clone()])))
            .collect()
    }
}
