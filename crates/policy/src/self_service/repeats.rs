//! A row that is there many times weighs as much more. So nothing may count or add up the copies that a list has made.

use std::collections::BTreeSet;

use trefoil_schema::Schema;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, JoinKind, Rel, Type};

use super::{Identifiers, Result, needs_steward};
use crate::joins::can_repeat;

/// The most rows in a list.
pub(crate) const MAX_LIST_ROWS: usize = 256;

/// What can have repeated the rows of a relation.
#[derive(Clone, Default)]
pub(super) struct Repeats {
    /// For each list, the columns that tell its rows apart.
    lists: Vec<ColumnSet>,
    /// Whether a join has paired several events of a patient with several others.
    has_pairs: bool,
}

impl Repeats {
    /// Those of a `node` on rows, given those of its `inputs`.
    pub fn of(
        node: &Rel,
        mut inputs: Vec<Repeats>,
        identifiers: &Identifiers<'_>,
        schema: &Schema,
    ) -> Result<Repeats> {
        for (input, repeats) in node.inputs().into_iter().zip(&mut inputs) {
            if let Rel::Values { columns, rows } = input {
                let is_key =
                    |at: &usize| BTreeSet::from_iter(rows.iter().map(|row| &row[*at])).len() == rows.len();
                repeats.lists.extend(
                    (rows.len() > 1)
                        .then(|| (0..columns.len()).filter(is_key).map(|at| columns[at]).collect()),
                );
            }
        }
        let mut all = Repeats {
            lists: inputs.iter().flat_map(|it| it.lists.clone()).collect(),
            has_pairs: inputs.iter().any(|it| it.has_pairs),
        };
        match node {
            Rel::Aggregate { keys, aggregates, .. } => {
                let counts_patients = |of: &Aggregate| {
                    of.distinct && of.argument.as_column().is_some_and(|id| identifiers.is_patient(id))
                };
                aggregates
                    .iter()
                    .filter(|(_, of)| !counts_patients(of))
                    .try_for_each(|(_, of)| all.check(of, keys))?;
                all.lists.retain(|list| keys.len() > 1 || keys.iter().any(|key| list.contains(key)));
                all.has_pairs = false;
            }
            Rel::Window { partition, .. } => all.check(&Aggregate::count_rows(), partition)?,
            Rel::Join { kind, left, right, on } if kind.keeps_right_columns() => {
                all.has_pairs |=
                    [left, right].iter().all(|side| has_events(side, schema) && can_repeat(side, on));
            }
            Rel::Join { kind, .. } => {
                if let JoinKind::Group(aggregates) = kind {
                    aggregates.iter().try_for_each(|(_, of)| inputs[1].check(of, &[]))?;
                }
                all = inputs.swap_remove(0);
            }
            _ => {}
        }
        Ok(all)
    }

    /// Refuses an aggregate by some `keys` that the repeats would weigh.
    fn check(&self, of: &Aggregate, keys: &[ColumnId]) -> Result<()> {
        use AggregateFunction::{Max, Min, PercentileCont, PercentileDisc};
        let counts_repeats = !matches!(of.function, Min | Max) || of.argument.ty() == Type::Date;
        let (why, instead) =
            if counts_repeats && self.lists.iter().any(|list| !keys.iter().any(|key| list.contains(key))) {
                (
                    "rows to be counted as often as a list repeats them",
                    "group by a column that tells the list's rows apart",
                )
            } else if self.has_pairs && matches!(of.function, PercentileDisc { .. } | PercentileCont { .. }) {
                (
                    "a percentile of pairs of rows, most of which can be one patient's",
                    "bring one side down to a row for each patient",
                )
            } else {
                return Ok(());
            };
        Err(needs_steward(why, instead))
    }
}

/// Whether `rel` reads a table in which a patient has a series of rows.
fn has_events(rel: &Rel, schema: &Schema) -> bool {
    rel.fold(&|node, inputs| match node {
        Rel::Scan { table, .. } => schema.tables[*table].order_column.is_some(),
        _ => inputs.contains(&true),
    })
}
