//! Groups of which only the large ones are read, as under `HAVING COUNT(*) >= 10` or the policy's least cell.
//!
//! After a sort such groups lie far apart. So their table is [as much shorter](Heads), and may lack any of the others.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{self, Heads, Segments};
use trefoil_operators::{Page, Partial, Table};
use trefoil_policy::Guarded;
use trefoil_schema::Schema;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Function, Rel, Scalar, Type};

use super::General;
use super::max_rows::{adds_one_row, least_counts};

/// For some counts, a number below which a group makes no difference to the query.
pub type LeastCounts = BTreeMap<ColumnId, usize>;

/// What the filters at the top of `rel` ask of the groups below them.
pub fn filtered_out(rel: &Rel, schema: &Schema) -> LeastCounts {
    without_errors(rel, least_counts(rel, schema), schema).unwrap_or_default()
}

/// What a `page` of some `rows` asks of them, if small rows are suppressed. In the order of their size, from the top, the
/// groups that are too small to be shown come after all others, and so take no other's place.
pub fn off_the_page(query: &Guarded, rows: &Rel, page: Page<'_>, schema: &Schema) -> Option<LeastCounts> {
    let key =
        page.keys.first().filter(|key| key.descending && !query.small_cells.contains_key(&key.column))?;
    let size = source_of(rows, key.column)?;
    let least = unless(rows, query.small_row?.into(), schema).remove_entry(&size)?;
    without_errors(rows, [least].into(), schema)
}

/// What the groups below `rel` have at least, unless a `condition` on its rows is true.
fn unless(rel: &Rel, condition: Scalar, schema: &Schema) -> LeastCounts {
    let is_not_true = |term| !Scalar::Call(Function::Coalesce, vec![term, Scalar::FALSE]);
    least_counts(
        &rel.clone().filter(Scalar::all(condition.into_disjuncts().into_iter().map(is_not_true))),
        schema,
    )
}

/// No more than `least`, and so little that no smaller group raises an error in `rel`. `None` unless that takes each by itself.
fn without_errors(rel: &Rel, mut least: LeastCounts, schema: &Schema) -> Option<LeastCounts> {
    least.retain(|_, least| *least > 1);
    let input = match rel {
        Rel::Aggregate { .. } => return Some(least),
        Rel::Filter { input, .. } | Rel::Project { input, .. } if !least.is_empty() => input,
        Rel::Join { left, .. } if adds_one_row(rel) && !least.is_empty() => left,
        _ => return None,
    };
    for value in rel.scalars().into_iter().filter(|value| value.can_fail()) {
        // That is how the policy keeps a small row from being computed.
        let Scalar::Case { branches, .. } = value else { return None };
        let (when, _) = branches.first().filter(|(when, then)| !when.can_fail() && !then.can_fail())?;
        let computed = unless(input, when.clone(), schema);
        least.iter_mut().for_each(|(id, least)| *least = computed.get(id).map_or(0, |&own| own.min(*least)));
    }
    without_errors(input, least, schema)
}

/// The column of the groups below `rel` that one of its own is a copy of.
fn source_of(rel: &Rel, column: ColumnId) -> Option<ColumnId> {
    match rel {
        Rel::Filter { input, .. } => source_of(input, column),
        Rel::Join { left, .. } if adds_one_row(rel) && left.columns().contains(&column) => {
            source_of(left, column)
        }
        Rel::Project { input, columns } => {
            source_of(input, columns.iter().find(|(id, _)| *id == column)?.1.as_column()?)
        }
        _ => Some(column),
    }
}

impl General<'_> {
    /// The heads of the groups that are read, each of which is one of the `runs` of some sorted `rows`.
    pub(super) fn heads(
        &mut self,
        rows: &Table,
        runs: Segments,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Heads {
        let mut least_rows = 1;
        for (id, call) in aggregates {
            let Some(&least) = self.least_counts.get(id) else { continue };
            let term = call.argument.as_column().filter(|id| id.ty() == Type::Integer);
            let counts_rows_once = match call.function {
                AggregateFunction::Count => true,
                AggregateFunction::Sum => {
                    term.and_then(|id| rows.columns[&id].bounds(self.c)).is_some_and(|(_, high)| high <= 1)
                }
                _ => false,
            };
            if counts_rows_once {
                least_rows = least_rows.max(least);
            }
        }
        Heads::new(self.c, runs, rows.valid, least_rows)
    }

    /// At the `heads`, the state of an aggregate of their runs, which have at most `max_rows` of the `rows`.
    pub(super) fn total(
        &mut self,
        rows: &Table,
        heads: &Heads,
        max_rows: usize,
        call: &Aggregate,
    ) -> Partial {
        let partial = self.partial(rows, call);
        let reach = |c: &mut Circuit, op, bits: &[Wire]| Some(heads.fold(c, op, bits));
        segments::aggregate(self.c, &partial, Wire::ONE, max_rows, &reach).expect("a scan can do every fold")
    }
}
