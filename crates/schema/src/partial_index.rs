//! Partial indexes: a projection of just those rows of a table that pass a condition, such as the inpatient stays.
//!
//! How many rows pass is secret. So the network declares room for them, as it does for blocks, and the same test says
//! whether that is enough. Until then the index stores nothing. `docs/indexes.md` has the rules.

use serde::{Deserialize, Serialize};

use crate::{Capacity, IndexKind, ProjectionLayout, Rule, Schema, Sizes, quoted};

/// `CREATE INDEX ON table (key, date, columns) WHERE condition`.
#[derive(Clone, Copy, Debug)]
pub struct PartialIndex<'a> {
    schema: &'a Schema,
    pub table: usize,
    condition: &'a Rule,
    columns: &'a [usize],
}

/// The rows of a table that a partial projection has.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subset {
    /// The number of a column, which is not NULL in those rows.
    pub column: usize,
    /// The ascending codes of that column at which its values begin and cease to be in the subset.
    pub flips: Vec<u128>,
    /// A bound on the rows.
    pub room: usize,
}

impl Schema {
    /// The partial indexes of the tables in a timeline that can have blocks.
    pub fn partial_indexes(&self, table_group: usize) -> Vec<PartialIndex<'_>> {
        let group = &self.table_groups[table_group];
        let mut indexes = Vec::new();
        for table in group.layout.tables.iter().map(|member| member.table) {
            for index in self.tables[table].indexes.iter().filter(|_| group.can_have_blocks()) {
                if let IndexKind::Partial { condition, columns } = &index.kind {
                    indexes.push(PartialIndex { schema: self, table, condition, columns });
                }
            }
        }
        indexes
    }

    /// Those of them for which room is declared, each with that capacity.
    pub fn partial_indexes_with_room(&self, table_group: usize) -> Vec<(PartialIndex<'_>, &Capacity)> {
        let with_capacity =
            |index: PartialIndex<'_>| self.capacities.iter().find(|it| it.key == index.rows());
        let indexes = self.partial_indexes(table_group).into_iter();
        indexes.filter_map(|index| Some((index, with_capacity(index)?))).collect()
    }
}

impl PartialIndex<'_> {
    /// Its rows, as SQL has them after `FROM`. A [`Capacity`] names the index by this.
    pub fn rows(self) -> String {
        format!("{} WHERE {}", quoted(&self.schema.tables[self.table].name), self.condition.text)
    }

    /// The rows that pass, given a bound on their number.
    pub fn subset(self, room: usize) -> Subset {
        let column = self.condition.column;
        let flips = self.condition.flips_from_zero(&self.schema.tables[self.table].columns[column]);
        Subset { column, flips: flips.expect("a wider column was refused"), room }
    }

    /// What a merge stores, given a bound on the rows that pass.
    pub fn projection(self, room: usize) -> ProjectionLayout {
        let columns = [self.columns, &[self.condition.column]].concat();
        ProjectionLayout::of_subset(self.schema, self.table, &columns, self.subset(room))
    }

    /// A bound on the rows that pass in a snapshot of these `sizes`, if an earlier snapshot had one. Any new row of the
    /// table may pass. The table must be encoded as it was.
    pub fn room_after(self, sizes: &Sizes, old_schema: &Schema, old_sizes: &Sizes) -> Option<usize> {
        let (table, wanted) = (&self.schema.tables[self.table], self.subset(0));
        let old_table = old_schema.table_number(&table.name)?;
        let old_column = old_schema.tables[old_table].column_number(&table.columns[wanted.column].name)?;
        let subsets = old_sizes.subsets_of(old_table);
        let alike = subsets.filter(|old| (old.column, &old.flips) == (old_column, &wanted.flips));
        let added = sizes.table_rows[self.table] - old_sizes.table_rows[old_table];
        Some(alike.map(|old| old.room).min()? + added)
    }
}

impl Sizes {
    /// The subsets of a table that have projections.
    pub fn subsets_of(&self, table: usize) -> impl Iterator<Item = &Subset> {
        let own = self.projections.iter().filter(move |projection| projection.table == table);
        own.filter_map(|projection| projection.subset.as_ref())
    }

    /// Adds the projections of a timeline's partial indexes, with the room that is declared for them.
    ///
    /// **Only for a snapshot in which the rows have been tested against that room.**
    pub fn add_partial_projections(&mut self, schema: &Schema, table_group: usize) {
        for (index, capacity) in schema.partial_indexes_with_room(table_group) {
            self.projections.push(index.projection(capacity.room(self.table_rows[index.table])));
        }
    }
}
