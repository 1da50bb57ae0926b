//! What a batch tells about the partitions of a table: roughly how many rows lie in each box of a grid.
//!
//! The grid follows from the table's padded rows and from the year of the upload, and never from the rows. No bound is zero,
//! so that none shows whether one patient is there.

use std::collections::BTreeMap;

use trefoil_schema::{Cells, Counts, Grid, Schema, Sizes};

use crate::bounds::{cap_grid, claimed_keys};
use crate::{BadSizes, Padding, padded};

/// A table with fewer padded rows declares nothing, and one with fewer than `LEAST_FINE_ROWS` little.
pub(crate) const LEAST_ROWS: usize = 1 << 10;
pub(crate) const LEAST_FINE_ROWS: usize = 100_000;
/// A large table's bounds are multiples of this.
const FINE_STEP: usize = 1 << 10;
/// It has a box for each of so many years before the upload's, one for all earlier ones, and one for the rest.
const FINE_YEARS: i32 = 15;
/// A small table counts each value in so many parts of its rows, and the rows from before last year in so many.
const VALUE_PARTS: usize = 16;
const AGE_PARTS: usize = 4;
/// Those two, and that of the caps.
const MAX_GRIDS: usize = 3;

/// The rows in each cell of a table, by the place of its value and by its year.
pub(crate) type CellCounts = BTreeMap<(usize, i32), usize>;

/// The rows in some cells.
pub(crate) fn rows_in(counted: &CellCounts, cells: &Cells) -> usize {
    counted.iter().filter(|(cell, _)| cells.has(**cell)).map(|(_, rows)| rows).sum()
}

/// What a table of so many padded `rows` declares in `year`, given the rows in each box.
pub fn declared_counts(
    schema: &Schema,
    number: usize,
    rows: usize,
    year: i32,
    padding: Padding,
    count: &dyn Fn(&Cells) -> usize,
) -> Option<Counts> {
    let table = &schema.tables[number];
    let [is_listed, is_dated] =
        [table.partitioning.counted(), table.partitioning.date].map(|it| it.is_some());
    let grid = |is_by_value: bool, starts: Vec<i32>, bound: &dyn Fn(&Cells) -> usize| {
        let grid = Grid { is_by_value, starts, bounds: Vec::new() };
        Grid { bounds: grid.boxes(table).iter().map(bound).collect(), ..grid }
    };
    let in_parts = |cells: &Cells, parts: usize| count(cells).clamp(1, rows).next_multiple_of(rows / parts);
    let mut grids = Vec::from_iter(cap_grid(schema, number, rows).filter(|_| padding == Padding::ToBounds));
    if rows >= LEAST_FINE_ROWS && (is_listed || is_dated) {
        let starts = (year - FINE_YEARS..=year).filter(|_| is_dated).collect();
        grids.push(grid(is_listed, starts, &|cells| {
            padded(count(cells).clamp(1, rows).next_multiple_of(FINE_STEP))
        }));
    } else if rows >= LEAST_ROWS {
        let by_age = |cells: &Cells| if cells.has((0, year)) { rows } else { in_parts(cells, AGE_PARTS) };
        grids.extend(is_listed.then(|| grid(true, Vec::new(), &|cells| in_parts(cells, VALUE_PARTS))));
        grids.extend(is_dated.then(|| grid(false, vec![year - 1], &by_age)));
    }
    (!grids.is_empty()).then_some(Counts { table: number, rows, grids })
}

/// The year in which a batch's counts were declared. Any will do for those that have no years.
pub fn declared_year(counts: &[Counts]) -> i32 {
    let year = |counts: &Counts| {
        Some(counts.grids.last()?.starts.last()?.clamp(&1, &9999) + i32::from(counts.rows < LEAST_FINE_ROWS))
    };
    counts.iter().find_map(year).unwrap_or(1)
}

/// A batch's `sizes` with the counts and the bounds on keys that it has `declared`, if an uploader could have declared
/// them in some year. Whether they hold is for [`check_graph`](crate::check_graph) to say.
pub fn with_declared(schema: &Schema, sizes: Sizes, declared: &Sizes) -> Result<Sizes, BadSizes> {
    let is_in_order = declared.counts.is_sorted_by(|a, b| a.table < b.table);
    let is_well_formed = |counts| padding_of(schema, &sizes, counts).is_some();
    if !is_in_order || !declared.counts.iter().all(is_well_formed) {
        return Err(BadSizes::Counts);
    }
    if !declared.keys.is_empty() && declared.keys != claimed_keys(schema, &sizes.table_rows) {
        return Err(BadSizes::Keys);
    }
    Ok(Sizes { counts: declared.counts.clone(), keys: declared.keys.clone(), ..sizes })
}

/// The padding with which a batch of these `sizes` was made. Where it had no bound to claim, both give the same batch.
pub fn declared_padding(schema: &Schema, sizes: &Sizes) -> Padding {
    let has_caps = |counts| padding_of(schema, sizes, counts) == Some(Padding::ToBounds);
    if !sizes.keys.is_empty() || sizes.counts.iter().any(has_caps) {
        Padding::ToBounds
    } else {
        Padding::Plain
    }
}

/// The padding under which an uploader could have declared these `counts` for a batch of these `sizes`.
fn padding_of(schema: &Schema, sizes: &Sizes, counts: &Counts) -> Option<Padding> {
    let (table, rows) = (schema.tables.get(counts.table)?, sizes.table_rows[counts.table]);
    let year = declared_year(std::slice::from_ref(counts));
    let is_short = |grid: &&Grid| {
        grid.starts.len() <= FINE_YEARS as usize + 1 && grid.starts.iter().all(|&it| it > i32::MIN)
    };
    // The grid of the caps comes first, so a declared count takes the place of its bound on the same box.
    let grids = counts.grids.iter().take(MAX_GRIDS).filter(is_short);
    let stated = BTreeMap::from_iter(grids.flat_map(|grid| grid.boxes(table).into_iter().zip(&grid.bounds)));
    let count = |cells: &Cells| stated.get(cells).map_or(0, |&&bound| bound);
    let is_declared = |&padding: &Padding| {
        declared_counts(schema, counts.table, rows, year, padding, &count).as_ref() == Some(counts)
    };
    [Padding::Plain, Padding::ToBounds].into_iter().find(is_declared)
}
