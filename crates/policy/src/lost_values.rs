//! Self-service follows each value of a cell back to the table that stores it.
//!
//! **The invariant.** At each step on that way, the patients who lose a value to the step's condition are none, or enough.
//! Only a row that has a value can lose one, so NULLs, zeros and the rows that an outer join makes up pad no count.
//!
//! A cell less the same cell without one condition is just those lost values. So the rule names no spelling of SQL: it takes
//! apart every kind of node and of join, and a new kind does not compile until it says what it can lose.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar, WindowFunction,
    simplify,
};

use crate::filters::{Counted, fails};
use crate::joins::can_repeat;
use crate::support::Set;
use crate::{Dropped, Guard};

/// What a row must have to add something to a cell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Load {
    /// Nothing, since the row itself is counted.
    Row,
    /// Any value in this column.
    Known(ColumnId),
    /// A number other than zero in this column.
    Amount(ColumnId),
}

/// The loads of some rows, each with the condition under which it gets into the value that is made of them.
type Flows = BTreeSet<(Load, Scalar)>;

/// What the steps above a join do with the rows of one side.
#[derive(Clone, Copy)]
struct Later {
    /// A row's value gets further only by what it has matched.
    tests_match: bool,
    counts_rows: bool,
}

impl Load {
    fn column(self) -> Option<ColumnId> {
        match self {
            Load::Row => None,
            Load::Known(id) | Load::Amount(id) => Some(id),
        }
    }

    /// The same kind of load in another column.
    fn moved_to(self, id: ColumnId) -> Load {
        if matches!(self, Load::Amount(_)) && id.ty().is_number() {
            Load::Amount(id)
        } else {
            Load::Known(id)
        }
    }
}

impl Guard<'_> {
    /// The conditions of which each picks the `rows` that lose a value within the `cell`'s own expression.
    pub(crate) fn lost_in_cell(&self, rows: &Rel, cell: &Aggregate) -> BTreeSet<Scalar> {
        let not_null = rows.not_null(self.schema);
        let flows = self.flows_into(cell, true, &not_null).into_iter();
        let lost =
            flows.map(|(load, passes)| simplify(fails(&Scalar::any([self.lacks(load, &not_null), passes]))));
        lost.filter(|it| *it != Scalar::FALSE).collect()
    }

    /// For each step below a `cell` of some `rows`, the patients who lose one of its values there.
    pub(crate) fn lost_below(&mut self, rows: &Rel, cell: &Aggregate) -> Set {
        let flows = self.flows_into(cell, true, &rows.not_null(self.schema));
        let mut counted = Vec::new();
        self.follow_loads(rows, flows.iter().map(|it| it.0).collect(), &tested_by(&flows), &mut counted);
        self.patients_in_each(counted)
    }

    /// Adds what `node` and the nodes below it lose of the `loads` of its rows. The `tested` columns decide whether
    /// those get further.
    fn follow_loads(
        &mut self,
        node: &Rel,
        loads: BTreeSet<Load>,
        tested: &ColumnSet,
        counted: &mut Vec<Counted>,
    ) {
        if loads.is_empty() {
            return;
        }
        let inputs = node.inputs();
        let not_null = ColumnSet::from_iter(inputs.iter().flat_map(|it| it.not_null(self.schema)));
        let flows =
            Flows::from_iter(loads.iter().flat_map(|&load| self.flows_through(node, load, &not_null)));
        for (load, passes) in flows.iter().filter(|(_, passes)| *passes != Scalar::TRUE) {
            let lacks = self.lacks(*load, &not_null);
            // `filters` counts all the rows that a filter drops.
            if lacks != Scalar::FALSE || !matches!(node, Rel::Filter { .. }) {
                let keeps = simplify(Scalar::any([lacks.clone(), passes.clone()]));
                let lost = self.wholly_lost_in_filter(node, &lacks).map(|rows| (rows, true));
                counted.extend(
                    lost.or_else(|| {
                        (keeps != Scalar::TRUE).then(|| (self.losing(node.clone(), &keeps), false))
                    }),
                );
            }
        }
        let needs = |load| flows.iter().any(|it| it.0 == load);
        let matched = inputs.first().map(|left| &node.columns() - &left.columns());
        let tests_match = matched.is_some_and(|it| !it.is_disjoint(tested));
        let tested = &(tested | &tested_by(&flows)) | &makers_of(tested, node);
        for (side, input) in inputs.into_iter().enumerate() {
            let columns = input.columns();
            let own =
                flows.iter().map(|it| it.0).filter(|it| it.column().is_some_and(|id| columns.contains(&id)));
            let mut own = BTreeSet::from_iter(own);
            let rows_count = match node {
                Rel::Join { kind, on, .. } if side == 1 => match kind {
                    JoinKind::Inner | JoinKind::Full => needs(Load::Row),
                    JoinKind::Left => needs(Load::Row) && can_repeat(input, on),
                    JoinKind::Group(totals) => totals.iter().any(|(id, of)| {
                        counts_rows(of) && loads.iter().any(|load| load.column() == Some(*id))
                    }),
                    JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) | JoinKind::Single => false,
                },
                _ => needs(Load::Row),
            };
            own.extend(rows_count.then_some(Load::Row));
            let later = Later { tests_match: tests_match && side == 0, counts_rows: needs(Load::Row) };
            for lacks in
                BTreeSet::from_iter(own.iter().map(|&it| (it == Load::Row, self.lacks(it, &not_null))))
            {
                if later.counts_rows {
                    counted.extend(self.repeated_by(node, side, &lacks.1));
                }
                counted.extend(self.lost_in_join(node, side, lacks, later));
            }
            self.follow_loads(input, own, &tested, counted);
        }
    }

    /// The patients who lose all their values to a filter above a window of pairs, if [`Dropped::AtLeast`] is how it is counted.
    fn wholly_lost_in_filter(&mut self, node: &Rel, lacks: &Scalar) -> Option<Rel> {
        let Rel::Filter { input, .. } = node else { return None };
        let Rel::Window { partition, .. } = &**input else { return None };
        if self.dropped == Dropped::Exactly || !self.has_pairs(input) {
            return None;
        }
        let patient = *partition.iter().find(|id| self.known.patients.contains(id))?;
        let [all, kept] = [&**input, node]
            .map(|rows| rows.clone().filter(simplify(!lacks.clone())).aggregate(vec![patient], Vec::new()));
        let (kept, names) = self.copy(&kept);
        Some(all.join(
            JoinKind::Anti,
            kept,
            Scalar::from(patient).compare(Comparison::Eq, names[&patient].into()),
        ))
    }

    /// The loads of a node's inputs that make a `load` of its own rows.
    fn flows_through(&self, node: &Rel, load: Load, not_null: &ColumnSet) -> Flows {
        fn made<T>(columns: &[(ColumnId, T)], load: Load) -> Option<&T> {
            columns.iter().find(|(id, _)| Some(*id) == load.column()).map(|(_, it)| it)
        }
        let of_total = |total| self.flows_into(total, matches!(load, Load::Amount(_)), not_null);
        let of_value = |value| self.flows_in(value, load, not_null);
        let flows = match node {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } => Some(Flows::new()),
            Rel::Filter { predicate, .. } => {
                let implied = implied_values(predicate, not_null);
                let numbers = numbers_known_by(predicate).chain(&implied).filter(|_| load == Load::Row);
                let counted =
                    numbers.flat_map(|it| self.ways_into(it, not_null)).map(|way| Load::Known(way.column));
                Some(counted.chain([load]).map(|it| (it, predicate.clone())).collect())
            }
            Rel::Sort { .. } => None,
            Rel::Project { columns, .. } => made(columns, load).map(of_value),
            // A group is there as long as any of its rows is.
            Rel::Aggregate { .. } if load == Load::Row => Some(Flows::new()),
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                made(aggregates, load).map(of_total)
            }
            Rel::Join { .. } => None,
            Rel::Window { functions, .. } => made(functions, load).map(|function| match function {
                WindowFunction::Aggregate(total, _) => of_total(total),
                _ => function.scalars().into_iter().flat_map(of_value).collect(),
            }),
            Rel::UnionAll { columns, .. } => made(columns, load)
                .map(|sources| sources.iter().map(|&id| (load.moved_to(id), Scalar::TRUE)).collect()),
        };
        flows.unwrap_or_else(|| [(load, Scalar::TRUE)].into())
    }

    /// The loads that make a `total`. If its `amount` matters, and not only that it has one, then so do theirs.
    fn flows_into(&self, total: &Aggregate, amount: bool, not_null: &ColumnSet) -> Flows {
        let (mut values, mut terms) = (Vec::new(), Vec::new());
        // `COUNT(x)` has `x IS NOT NULL` in its filter.
        for term in total.filter.conjuncts() {
            match known_by(term).filter(|_| counts_rows(total)) {
                Some(value) => values.push((value, false)),
                None => terms.push(term.clone()),
            }
        }
        let is_count = counts_rows(total) && total.function == AggregateFunction::Count;
        let implied = implied_values(&Scalar::all(terms.clone()), not_null);
        values.extend(implied.iter().filter(|_| is_count).map(|it| (it, false)));
        values.push((&total.argument, false));
        values.extend(
            (amount && total.function != AggregateFunction::Count).then_some((&total.argument, true)),
        );
        let mut flows = Flows::from_iter(counts_rows(total).then_some((Load::Row, Scalar::TRUE)));
        for (value, is_amount) in values.into_iter().filter(|_| !total.is_scale()) {
            let Some(id) = value.columns().pop_first() else { continue };
            let kind = if is_amount { Load::Amount(id) } else { Load::Known(id) };
            for (load, passes) in self.flows_in(value, kind, not_null) {
                let passes = Scalar::all(terms.iter().cloned().chain([passes]));
                flows.insert((load, if load == Load::Row { Scalar::TRUE } else { simplify(passes) }));
            }
        }
        flows
    }

    /// The loads that make one of this `kind` in a `value`.
    fn flows_in(&self, value: &Scalar, kind: Load, not_null: &ColumnSet) -> Flows {
        if value.columns().is_empty() {
            return [(Load::Row, Scalar::TRUE)].into();
        }
        let ways = self.ways_into(value, not_null).into_iter();
        ways.map(|way| (kind.moved_to(way.column), simplify(way.passes))).collect()
    }

    /// That a row does not have the `load`. It is never NULL.
    fn lacks(&self, load: Load, not_null: &ColumnSet) -> Scalar {
        let Some(id) = load.column() else { return Scalar::FALSE };
        let value = Scalar::from(id);
        let is_zero = (matches!(load, Load::Amount(_)) && self.known.bounds.can_be_zero(id))
            .then(|| value.clone().compare(Comparison::Eq, Scalar::integer(0).cast(id.ty())));
        Scalar::any((!not_null.contains(&id)).then(|| value.is_null()).into_iter().chain(is_zero))
    }

    /// If `node` is a join, the rows of one `side` that it leaves out, and those that lose a pair. A row that `lacks` the load
    /// is among neither.
    fn lost_in_join(
        &mut self,
        node: &Rel,
        side: usize,
        (is_row, lacks): (bool, Scalar),
        later: Later,
    ) -> Vec<Counted> {
        let Rel::Join { kind, left, right, on } = node else { return Vec::new() };
        let (ours, theirs) = if side == 0 { (&**left, &**right) } else { (&**right, &**left) };
        // Rows that a filter below has picked for their numbers stand for those numbers.
        let are_numbers = is_row
            && ours.fold(&|node, inputs| {
                inputs.contains(&true)
                    || matches!(node, Rel::Filter { predicate, .. } if numbers_known_by(predicate).any(|it| self.identifier_in(it).is_none()))
            });
        let is_row = is_row && !are_numbers;
        let tests = later.tests_match && !is_row;
        // Whether a row needs a match, and whether it is there once for each.
        let (needs_match, is_repeated) = match (kind, side) {
            // `filters` counts the rows that their conditions drop, and `complements` the patients of both tables.
            (JoinKind::Inner | JoinKind::Semi | JoinKind::Anti, _) if is_row => (false, false),
            (JoinKind::Inner, _) | (JoinKind::Left | JoinKind::Single | JoinKind::Group(_), 1) => {
                (true, true)
            }
            (JoinKind::Semi, _) => (true, false),
            (JoinKind::Full | JoinKind::Left, _) => (tests, side == 1 || !is_row && later.counts_rows),
            (JoinKind::Anti, _) => {
                let excluded = ours.clone().filter(!lacks).join(JoinKind::Semi, theirs.clone(), on.clone());
                return vec![(excluded, false)];
            }
            (JoinKind::Mark(_) | JoinKind::Single | JoinKind::Group(_), _) => (tests, false),
        };
        let is_repeated = is_repeated && can_repeat(theirs, &self.link_and_others(on, right).0);
        // A list has no patients to count.
        if !needs_match && !is_repeated || matches!(ours, Rel::Values { .. }) {
            return Vec::new();
        }
        let (link, others) = self.link_and_others(on, right);
        let loaded = ours.clone().filter(simplify(!lacks));
        let mut counted = Vec::new();
        if link != Scalar::TRUE && matches!(kind, JoinKind::Inner | JoinKind::Semi) {
            counted.push((loaded.clone().join(JoinKind::Anti, theirs.clone(), link.clone()), false));
        }
        if others.is_empty() {
            return counted;
        }
        let pairs = match side {
            0 => loaded.clone().join(JoinKind::Inner, theirs.clone(), on.clone()),
            _ => theirs.clone().join(JoinKind::Inner, loaded.clone(), on.clone()),
        };
        if let Some(rows) = self.wholly_dropped_by(&pairs) {
            counted.push((rows, true));
            return counted;
        }
        counted.extend(needs_match.then(|| (self.unmatched(&loaded, theirs, &link, on), false)));
        if is_repeated && link != Scalar::TRUE {
            let failing = Scalar::all([link, fails(&Scalar::all(others))]);
            counted.push((self.keys_of(&loaded, on).join(JoinKind::Semi, theirs.clone(), failing), false));
        }
        counted
    }
}

/// The columns that decide whether the values of some `flows` get through.
fn tested_by(flows: &Flows) -> ColumnSet {
    flows.iter().filter(|(load, _)| *load != Load::Row).flat_map(|(_, passes)| passes.columns()).collect()
}

/// The columns of which `node` makes any of these `columns`.
pub(crate) fn makers_of(columns: &ColumnSet, node: &Rel) -> ColumnSet {
    match node {
        Rel::Project { columns: made, .. } => made
            .iter()
            .filter(|(id, _)| columns.contains(id))
            .flat_map(|(_, value)| value.columns())
            .collect(),
        _ if node.columns_made().iter().any(|id| columns.contains(id)) => node.columns_read(),
        _ => ColumnSet::new(),
    }
}

/// The `x` of a `term` that is `x IS NOT NULL`.
fn known_by(term: &Scalar) -> Option<&Scalar> {
    match term {
        Scalar::Not(it) if let Scalar::IsNull(value) = &**it => Some(value),
        _ => None,
    }
}

/// The numbers that a `predicate` wants known. A lone `COUNT(x)` has become a count of the rows that pass `x IS NOT NULL`.
fn numbers_known_by(predicate: &Scalar) -> impl Iterator<Item = &Scalar> {
    predicate.conjuncts().iter().filter_map(known_by).filter(|it| it.ty().is_number())
}

/// The numbers that can be NULL, but not in a row that meets a `condition`. A count of such rows is also a count of each
/// of them, since the normal form drops `x IS NOT NULL` beside `x > 0`.
fn implied_values(condition: &Scalar, not_null: &ColumnSet) -> Vec<Scalar> {
    (&condition.null_rejected() - not_null)
        .into_iter()
        .filter(|id| id.ty().is_number())
        .map(Scalar::from)
        .collect()
}

/// Whether a `total` changes with how often each of its rows is there.
fn counts_rows(total: &Aggregate) -> bool {
    !total.distinct && !matches!(total.function, AggregateFunction::Min | AggregateFunction::Max)
}
