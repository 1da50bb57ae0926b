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
use super::max_rows::least_counts;

/// For some counts, a number below which a group makes no difference to the query.
pub type LeastCounts = BTreeMap<ColumnId, usize>;

/// What the filters at the top of `rel` ask of the groups below them.
pub fn filtered_out(rel: &Rel, schema: &Schema) -> LeastCounts {
    groups_below(rel).map(|_| least_counts(rel, schema)).unwrap_or_default()
}

/// What a `page` of some `rows` asks of them, if small rows are suppressed. In the order of their size, from the top, the
/// groups that are too small to be shown come after all others, and so take no other's place.
pub fn off_the_page(query: &Guarded, rows: &Rel, page: Page<'_>, schema: &Schema) -> Option<LeastCounts> {
    let key =
        page.keys.first().filter(|key| key.descending && !query.small_cells.contains_key(&key.column))?;
    let (aggregates, size) = (groups_below(rows)?, source_of(rows, key.column)?);
    let is_small = Scalar::Call(Function::Coalesce, vec![query.small_row?.into(), Scalar::FALSE]);
    let least = least_counts(&rows.clone().filter(!is_small), schema);
    // No count of a group is greater than that of its rows.
    let counts_rows = aggregates.contains(&(size, Aggregate::count_rows()));
    let least =
        least.into_iter().filter(|&(id, _)| id == size || counts_rows).map(|(_, least)| least).max()?;
    Some([(size, least)].into())
}

/// The aggregates of the groups of which `rel` takes each by itself, and raises no error for any.
fn groups_below(rel: &Rel) -> Option<&[(ColumnId, Aggregate)]> {
    match rel {
        Rel::Aggregate { aggregates, .. } => Some(aggregates),
        _ if rel.scalars().into_iter().any(Scalar::can_fail) => None,
        Rel::Filter { input, .. } | Rel::Project { input, .. } => groups_below(input),
        _ => None,
    }
}

/// The column of those groups that one of `rel` is a copy of.
fn source_of(rel: &Rel, column: ColumnId) -> Option<ColumnId> {
    match rel {
        Rel::Filter { input, .. } => source_of(input, column),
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
