//! What batches declare of their partitions, and the bounds that follow for a snapshot.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::{Cells, Datum, Schema, Sizes, Table, Years};

/// A table's counts in a snapshot have at most so many forms, two for each year. The batches of others count in full.
const MAX_FORMS: usize = 32;

/// Bounds on the rows of one table, in a batch or in several whose grids have the same boxes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counts {
    pub table: usize,
    /// The padded rows that they are about.
    pub rows: usize,
    /// Each holds by itself. With none, the rows count in full towards any cells.
    pub grids: Vec<Grid>,
}

/// Boxes of cells that have each row once, with a bound on the rows in each.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// Whether each value of the listed column has its own boxes.
    pub is_by_value: bool,
    /// The years with which a new box begins, in order.
    pub starts: Vec<i32>,
    /// By value, and within that by year.
    pub bounds: Vec<usize>,
}

impl Grid {
    /// The boxes, in the order of their bounds.
    pub fn boxes(&self, table: &Table) -> Vec<Cells> {
        let firsts = [i32::MIN].into_iter().chain(self.starts.iter().copied());
        let lasts = self.starts.iter().map(|start| start - 1).chain([i32::MAX]);
        let periods = firsts.zip(lasts).map(|(first, last)| Years { first, last });
        let values = table.partition_values().len();
        let of_value = |own: usize| {
            let is_in = move |value| !self.is_by_value || value == own;
            periods.clone().map(move |years| {
                Cells((0..values).map(|value| if is_in(value) { years } else { Years::NONE }).collect())
            })
        };
        (0..if self.is_by_value { values } else { 1 }).flat_map(of_value).collect()
    }

    fn bound(&self, table: &Table, cells: &Cells) -> usize {
        self.boxes(table).iter().zip(&self.bounds).filter(|it| it.0.meets(cells)).map(|it| it.1).sum()
    }
}

impl Counts {
    /// The same counts of `old`, as they apply to a later version of that table. `None` if its cells are other ones.
    fn carried_to(&self, old: &Table, (number, new): (usize, &Table)) -> Option<Counts> {
        let is_kept = |which: fn(&Table) -> Option<usize>| {
            let [was, is] = [old, new].map(|table| which(table).map(|it| &table.columns[it].name));
            was.is_some() && was == is
        };
        let (were, are) = (old.partition_values(), new.partition_values());
        let carried = |grid: &Grid| {
            let has_values = is_kept(|it| it.partitioning.listed) && were.iter().all(|it| are.contains(it));
            if grid.is_by_value && !has_values
                || !grid.starts.is_empty() && !is_kept(|it| it.partitioning.date)
            {
                return None;
            }
            let periods = grid.starts.len() + 1;
            // No stored row has a value that is new.
            let of_value = |value: &Datum| match were.iter().position(|was| was == value) {
                Some(place) => grid.bounds[place * periods..][..periods].to_vec(),
                None => vec![0; periods],
            };
            let bounds =
                if grid.is_by_value { are.iter().flat_map(of_value).collect() } else { grid.bounds.clone() };
            Some(Grid { bounds, ..grid.clone() })
        };
        let grids = Vec::from_iter(self.grids.iter().filter_map(carried));
        (!grids.is_empty()).then_some(Counts { table: number, rows: self.rows, grids })
    }

    fn form(&self) -> Vec<(bool, &[i32])> {
        self.grids.iter().map(|grid| (grid.is_by_value, &grid.starts[..])).collect()
    }

    fn add(&mut self, other: &Counts) {
        self.rows += other.rows;
        for (ours, theirs) in self.grids.iter_mut().zip(&other.grids) {
            ours.bounds.iter_mut().zip(&theirs.bounds).for_each(|(sum, bound)| *sum += bound);
        }
    }

    /// The counts under `schema` of a snapshot with so many rows of each table. Among those are all rows of the `sources`,
    /// which are batches or a snapshot, each with its own schema. Any others count in full.
    pub fn sum(schema: &Schema, table_rows: &[usize], sources: &[(&Schema, &Sizes)]) -> Vec<Counts> {
        let mut all = Vec::new();
        for (number, table) in schema.tables.iter().enumerate() {
            let mut sums = Vec::<Counts>::new();
            for (earlier, sizes) in sources {
                let Some(was) = earlier.table_number(&table.name) else { continue };
                let own = sizes.counts.iter().filter(|counts| counts.table == was);
                for counts in
                    own.filter_map(|counts| counts.carried_to(&earlier.tables[was], (number, table)))
                {
                    match sums.iter_mut().find(|sum| sum.form() == counts.form()) {
                        Some(sum) => sum.add(&counts),
                        None => sums.push(counts),
                    }
                }
            }
            sums.sort_by_key(|sum| Reverse(sum.rows));
            sums.truncate(MAX_FORMS);
            let undeclared = table_rows[number].saturating_sub(sums.iter().map(|sum| sum.rows).sum());
            if !sums.is_empty() && undeclared > 0 {
                sums.push(Counts { table: number, rows: undeclared, grids: Vec::new() });
            }
            all.extend(sums);
        }
        all
    }
}

impl Sizes {
    /// The numbers of the tables that have rows. Padding never fills an empty table.
    pub fn filled_tables(&self) -> std::collections::BTreeSet<usize> {
        (0..self.table_rows.len()).filter(|&table| self.table_rows[table] > 0).collect()
    }

    /// A bound on the real rows in some cells of a table.
    pub fn rows_in(&self, schema: &Schema, table: usize, cells: &Cells) -> usize {
        let bound = |counts: &Counts| {
            counts
                .grids
                .iter()
                .map(|grid| grid.bound(&schema.tables[table], cells))
                .fold(counts.rows, usize::min)
        };
        let declared = self.counts.iter().filter(|counts| counts.table == table).map(bound);
        declared.reduce(|sum, rows| sum + rows).unwrap_or(usize::MAX).min(self.table_rows[table])
    }
}
