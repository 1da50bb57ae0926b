//! Taking all rows of some hospitals out of the timelines, so that a batch can be withdrawn without reading the other
//! hospitals' batches. See `docs/corrections.md`.

use std::collections::BTreeSet;

use trefoil_circuits::compare::equal_constant;
use trefoil_circuits::word;
use trefoil_gates::Circuit;
use trefoil_schema::{Encoding, HOSPITAL_COLUMN, Layout, Schema, Table, TableGroup};

use crate::convert::{Run, Source, compacted};
use crate::lists::owners;

/// What stays of the timelines when some hospitals' rows leave.
#[derive(Clone, Debug)]
pub struct Remainder {
    leaving: BTreeSet<u32>,
    /// For each table, the padded rows of the other hospitals' batches.
    table_rows: Vec<usize>,
}

impl Remainder {
    /// For a merge of the `timelines` into `schema`. `others` must be all their batches that are not of a `leaving`
    /// hospital. `None` if the rows cannot be told apart, or if so many leave that merging all batches anew is cheaper.
    pub fn new<'a>(
        schema: &Schema,
        timelines: Source<'_>,
        leaving: BTreeSet<u32>,
        others: impl Iterator<Item = Source<'a>> + Clone,
    ) -> Option<Remainder> {
        let rows_of = |table: &Table| others.clone().map(|batch| batch.rows_of(&table.name)).sum();
        let table_rows: Vec<usize> = schema.tables.iter().map(rows_of).collect();
        let remainder = Remainder { leaving, table_rows };
        let can_shrink = |TableGroup { layout, .. }: &TableGroup| {
            !remainder.shrinks(schema, layout, timelines)
                || timelines.group_encoded_like(schema, layout).is_some()
                    && layout.tables.iter().all(|member| names_its_sender(&schema.tables[member.table]))
        };
        let (before, after): (usize, usize) =
            (timelines.sizes.table_rows.iter().sum(), remainder.table_rows.iter().sum());
        (2 * after >= before && schema.table_groups.iter().all(can_shrink)).then_some(remainder)
    }

    /// The padded rows that stay of the table with this number.
    pub(crate) fn rows_of(&self, table: usize) -> usize {
        self.table_rows[table]
    }

    /// Whether the leaving hospitals have sent any rows of a table group.
    pub(crate) fn shrinks(&self, schema: &Schema, layout: &Layout, timelines: Source<'_>) -> bool {
        let mut tables = layout.tables.iter().map(|member| member.table);
        tables.any(|table| self.table_rows[table] != timelines.rows_of(&schema.tables[table].name))
    }

    /// The rows that stay of a table group that shrinks, with no spare rows among them.
    pub(crate) fn run<'a>(
        &self,
        c: &mut Circuit,
        schema: &'a Schema,
        layout: &'a Layout,
        timelines: Source<'a>,
    ) -> Option<Run<'a>> {
        let rows: usize = layout.tables.iter().map(|member| self.table_rows[member.table]).sum();
        if rows == 0 {
            return None;
        }
        let group = timelines.group_encoded_like(schema, layout).expect("that was checked");
        // In its own blocks, so that one compaction closes the gaps of both kinds.
        let all =
            timelines.runs(c, 0, schema, layout, timelines.sizes.table_groups[group].block).pop()?.stored;
        let owner = owners(c, schema, &all);
        let is_of = |&hospital: &u32| equal_constant(c, &owner, hospital.into());
        let leaves: Vec<_> = self.leaving.iter().map(is_of).collect();
        let conditions = [c.xor_all(&all.tags()), !c.xor_all(&leaves)];
        let stays = word::all(c, &conditions);
        Some(Run::new(compacted(c, &all, stays, rows), rows, true))
    }
}

fn names_its_sender(table: &Table) -> bool {
    table.column(HOSPITAL_COLUMN).is_some_and(|column| matches!(column.encoding, Encoding::Offset { .. }))
}
