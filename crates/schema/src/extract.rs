//! The timeline of an *extract*: all rows of one cohort's patients, in the planes of the network's timeline.

use crate::{Extent, Partitioning, Schema, Sizes, Table};

impl Schema {
    /// The tables whose rows an extract stores, in ascending order. They are those of one timeline, whose key is their patient.
    /// If there are several such timelines, it is the first with the most tables.
    pub fn extracted_tables(&self) -> Vec<usize> {
        // Equal values of a `CHAR(n)` can be different keys.
        let is_by_patient = |table: &Table| {
            table
                .patient_column()
                .is_some_and(|it| table.key_column == Some(it) && !table.columns[it].is_padded)
        };
        let members = |group: usize| {
            let is_member = |&number: &usize| {
                self.tables[number].table_group == group && is_by_patient(&self.tables[number])
            };
            Vec::from_iter((0..self.tables.len()).filter(is_member))
        };
        (0..self.table_groups.len()).rev().map(members).max_by_key(Vec::len).unwrap_or_default()
    }

    /// The schema and the sizes of an extract with room for so many `rows`, on a snapshot that has these `table_rows`.
    /// Its tables are all those of their timeline, in their order.
    ///
    /// A cohort can have any share of any rows. So the snapshot's other sizes are not passed in, and no count, order or other
    /// structure of the snapshot can carry over.
    pub fn of_extract(&self, table_rows: &[usize], rows: usize) -> (Schema, Sizes) {
        let extracted = self.extracted_tables();
        let group = self.tables[extracted[0]].table_group;
        let members =
            Vec::from_iter((0..self.tables.len()).filter(|&it| self.tables[it].table_group == group));
        let plain = |&number: &usize| Table {
            table_group: 0,
            further_indexes: Vec::new(),
            partitioning: Partitioning::default(),
            caps: Vec::new(),
            ..self.tables[number].clone()
        };
        let timeline =
            self.table_groups[group].clone().renumbered(|table| members.partition_point(|&it| it < table));
        let bound =
            |number: &usize| if extracted.contains(number) { table_rows[*number].min(rows) } else { 0 };
        let table_rows = Vec::from_iter(members.iter().map(bound));
        // It has a row even if the snapshot has none, since its flags are stored in its rows.
        let rows = rows.min(table_rows.iter().sum()).max(1);
        let len = Extent::usual_len(rows);
        let table_groups = vec![Extent { rows, chunks: rows.div_ceil(len), len, block: 1 }];
        let schema = Schema::of_timelines(members.iter().map(plain).collect(), vec![timeline]);
        (schema, Sizes { table_groups, table_rows, ..Sizes::default() })
    }

    /// The number that an extracted `table` has in the schema [of an extract](Schema::of_extract).
    pub fn place_in_extract(&self, table: usize) -> usize {
        self.tables[..table].iter().filter(|it| it.table_group == self.tables[table].table_group).count()
    }
}
