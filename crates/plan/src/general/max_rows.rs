//! Bounds on the rows of a relation that follow from the text, the domains and the stored sizes. No data can pass them.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_gates::{Shape, Wire};
use trefoil_operators::Table;
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, JoinKind, Rel, Scalar, simplify};

use super::General;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::scalars::{is_null, replaced};

/// A condition on a count is tried for so many values, to find the least that passes.
const MAX_TRIED_COUNTS: i128 = 128;

/// What the operators so far have found out.
#[derive(Default)]
pub struct Bounds {
    /// The most rows in which a wire is set.
    valid_rows: BTreeMap<(Shape, Wire), usize>,
    /// For a column of row numbers, the most partitions that it numbers.
    pub(super) partitions: BTreeMap<ColumnId, usize>,
    /// The overflow flags of the structures that any of these rest on. A plan may use what one that lost has found out.
    pub(super) false_if: BTreeSet<Wire>,
}

impl Bounds {
    /// A bound on a table's valid rows, at least 1.
    pub fn of(&self, table: &Table) -> usize {
        self.valid_rows.get(&(table.shape, table.valid)).copied().unwrap_or(table.shape.rows())
    }

    pub(super) fn note(&mut self, table: &Table, rows: usize) {
        self.valid_rows.insert((table.shape, table.valid), rows.clamp(1, self.of(table)));
    }
}

impl General<'_> {
    /// Notes what the bounds on the inputs of `node` say of its `table`.
    pub(super) fn note_bound(&mut self, node: &Rel, input_rows: &[usize], table: &Table) {
        self.bounds.note(table, max_rows_given(node, input_rows, self.schema, self.sizes));
    }

    /// Notes what the filters at the top of `rel` say of its `table`: that only large groups are kept, or only the first
    /// rows of each partition.
    pub fn note_filters(&mut self, rel: &Rel, table: &Table) {
        for (node, terms) in filtered(rel) {
            match node {
                Rel::Window { functions, .. } => {
                    for (id, _) in functions {
                        if let Some((partitions, most)) =
                            self.bounds.partitions.get(id).zip(limits(&terms, *id, -1).min())
                        {
                            self.bounds.note(table, partitions.saturating_mul(as_rows(most)));
                        }
                    }
                }
                _ => {
                    let least = least_counts(rel, self.schema).into_values().fold(1, usize::max);
                    self.bounds.note(table, max_rows(node.inputs()[0], self.schema, self.sizes) / least);
                }
            }
        }
    }
}

/// The windows below the filters at the top of `rel`, and then its groups, each with the terms about single columns.
fn filtered(mut rel: &Rel) -> Vec<(&Rel, Vec<Scalar>)> {
    let (mut nodes, mut terms) = (Vec::new(), Vec::<Scalar>::new());
    loop {
        match rel {
            Rel::Filter { predicate, .. } => {
                terms.extend(predicate.conjuncts().iter().filter(|term| term.columns().len() == 1).cloned())
            }
            Rel::Project { columns, .. } => {
                let value = |id| {
                    columns
                        .iter()
                        .find(|(own, value)| *own == id && value.columns().len() == 1)
                        .map(|(_, value)| value.clone())
                };
                terms = terms.into_iter().map(|term| term.substitute(&value)).collect();
            }
            Rel::Window { .. } => nodes.push((rel, terms.clone())),
            _ if adds_one_row(rel) => {}
            Rel::Aggregate { keys, .. } if !keys.is_empty() && !terms.is_empty() => {
                nodes.push((rel, terms));
                return nodes;
            }
            _ => return nodes,
        }
        rel = rel.inputs()[0];
    }
}

/// Whether `rel` only puts the same values beside each row of its first input, as a total of all rows does.
pub fn adds_one_row(rel: &Rel) -> bool {
    matches!(rel, Rel::Join { kind: JoinKind::Left, right, on, .. } if *on == Scalar::TRUE && right.matches_once(on))
}

/// For each count of the groups below the filters at the top of `rel`, the least that passes those.
pub(super) fn least_counts(rel: &Rel, schema: &Schema) -> BTreeMap<ColumnId, usize> {
    let Some((Rel::Aggregate { input, aggregates, .. }, terms)) = filtered(rel).pop() else {
        return BTreeMap::new();
    };
    let not_null = input.not_null(schema);
    let least = |(id, count): &(ColumnId, Aggregate)| {
        let is_positive = count.filter == Scalar::TRUE && count.argument.never_null(&not_null);
        (*id, as_rows(least_count(&terms, *id, is_positive)))
    };
    let counts = aggregates.iter().filter(|(_, call)| call.function == AggregateFunction::Count);
    let mut least = BTreeMap::from_iter(counts.map(least));
    // No count of a group is greater than that of its rows.
    let of_rows = aggregates.iter().find(|(_, call)| *call == Aggregate::count_rows());
    least.extend(of_rows.map(|(id, _)| *id).zip(least.values().copied().max()));
    least
}

/// Each `c` for which one of the `terms` says `sign * column + c >= 0`.
fn limits(terms: &[Scalar], column: ColumnId, sign: i128) -> impl Iterator<Item = i128> {
    let slacks = terms.iter().filter_map(Linear::inequalities).flatten();
    slacks.filter(move |slack| slack.terms == [(column.into(), sign)].into()).map(|slack| slack.constant)
}

/// No smaller `count` passes the `terms`.
fn least_count(terms: &[Scalar], count: ColumnId, is_positive: bool) -> i128 {
    let first = limits(terms, count, 1).map(|constant| -constant).fold(is_positive.into(), i128::max);
    let own = Vec::from_iter(terms.iter().filter(|term| term.columns().contains(&count)));
    let is_dropped = |number: &i128| {
        own.iter().any(|&term| {
            let value = simplify(replaced(term.clone(), &count.into(), &Scalar::integer(*number)));
            value == Scalar::FALSE || is_null(&value)
        })
    };
    first + (first..first + MAX_TRIED_COUNTS).take_while(is_dropped).count() as i128
}

fn as_rows(number: i128) -> usize {
    usize::try_from(number.max(0)).unwrap_or(usize::MAX)
}

/// A bound on the rows of `rel` that holds whatever the data.
pub(super) fn max_rows(rel: &Rel, schema: &Schema, sizes: &Sizes) -> usize {
    rel.fold(&|node, inputs| max_rows_given(node, inputs, schema, sizes))
}

/// The same, given the bounds on its inputs.
fn max_rows_given(rel: &Rel, inputs: &[usize], schema: &Schema, sizes: &Sizes) -> usize {
    match rel {
        Rel::Scan { table, .. } => sizes.table_rows[*table],
        Rel::Values { rows, .. } => rows.len(),
        Rel::Filter { .. } if let Some((table, _, cells)) = crate::reads::scan(rel, schema) => {
            inputs[0].min(sizes.rows_in(schema, table, &cells))
        }
        Rel::Aggregate { keys, .. } if keys.is_empty() => 1,
        Rel::Sort { limit: Some(limit), .. } => inputs[0].min(usize::try_from(*limit).unwrap_or(usize::MAX)),
        Rel::UnionAll { .. } => inputs.iter().copied().fold(0, usize::saturating_add),
        Rel::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left | JoinKind::Full), left, right, on } => {
            let [ours, theirs] = [inputs[0], inputs[1]];
            let pairs = match (right.matches_once(on), left.matches_once(on)) {
                (true, _) if *kind == JoinKind::Left => return ours,
                (true, true) => ours.min(theirs),
                (true, false) => ours,
                (false, true) => theirs,
                (false, false) => ours.saturating_mul(theirs),
            };
            if *kind == JoinKind::Inner { pairs } else { pairs.saturating_add(ours).saturating_add(theirs) }
        }
        _ => inputs[0],
    }
}
