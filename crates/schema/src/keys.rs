//! The public bound on a timeline's distinct keys, which are usually its patients.
//!
//! A large batch pads the table that lists the keys, until that has a row for each key of all its tables. Its check proves
//! that. Any other batch counts with all its padded rows. A snapshot's bound is the sum, however hospitals' keys overlap.

use std::collections::BTreeMap;

use crate::{Column, Schema, Sizes, Table};

/// For some table groups, by their numbers, a bound on the distinct keys of the real rows. NULL is one key.
pub type KeyBounds = BTreeMap<usize, usize>;

impl Sizes {
    /// A bound on the distinct keys among the real rows of a table group, with NULL as one key. It is at most the rows.
    pub fn most_keys(&self, table_group: usize) -> usize {
        let rows = self.table_groups[table_group].rows;
        self.keys.get(&table_group).map_or(rows, |&keys| keys.min(rows))
    }
}

impl Schema {
    /// The table that lists the keys of a timeline, such as `patients`: the first that has no date, beside others that have.
    pub fn key_table(&self, table_group: usize) -> Option<usize> {
        let layout = &self.table_groups[table_group].layout;
        let mut tables = layout.tables.iter().map(|member| member.table).filter(|_| layout.order.is_some());
        tables.find(|&table| self.tables[table].order_column.is_none())
    }
}

/// The bounds under `schema` of a snapshot with so many rows of each table. Among those are all rows of the `sources`.
/// Any others count in full.
pub(crate) fn sum(schema: &Schema, table_rows: &[usize], sources: &[(&Schema, &Sizes)]) -> KeyBounds {
    let bound = |(number, group): (usize, &crate::TableGroup)| {
        let tables = || group.layout.tables.iter().map(|member| member.table);
        let rows_of = |table: usize| {
            let of_source = |(earlier, sizes): &(&Schema, &Sizes)| {
                earlier.table_number(&schema.tables[table].name).map_or(0, |was| sizes.table_rows[was])
            };
            table_rows[table].max(sources.iter().map(of_source).sum())
        };
        let surplus: usize = sources.iter().map(|&source| surplus_rows(schema, number, source)).sum();
        (surplus > 0).then(|| (number, tables().map(rows_of).sum::<usize>() - surplus))
    };
    schema.table_groups.iter().enumerate().filter_map(bound).collect()
}

/// By how much the rows that a source brings to a table group of `schema` are proved to outnumber their keys.
fn surplus_rows(schema: &Schema, table_group: usize, (earlier, sizes): (&Schema, &Sizes)) -> usize {
    let of_group = |(&group, &keys): (&usize, &usize)| {
        let stays = |&table: &usize| {
            let old = &earlier.tables[table];
            schema.table(&old.name).is_some_and(|new| new.table_group == table_group && keeps_key(old, new))
        };
        let tables = earlier.table_groups[group].layout.tables.iter().map(|member| member.table);
        tables.filter(stays).map(|table| sizes.table_rows[table]).sum::<usize>().saturating_sub(keys)
    };
    sizes.keys.iter().map(of_group).sum()
}

/// Whether rows of `old` keep their keys in `new`. Rows of several such tables that had one key then still have one.
fn keeps_key(old: &Table, new: &Table) -> bool {
    let is_kept = |old: &Column, new: &Column| {
        old.name == new.name && old.is_padded == new.is_padded && !old.loses_padding_in(new)
    };
    old.key_column.zip(new.key_column).is_some_and(|(was, is)| is_kept(&old.columns[was], &new.columns[is]))
}
