//! What a hospital of `workload/analysts/generate.sql` declares of its partitions.

use trefoil_ingest::Padding;
use trefoil_schema::{Cells, Schema, Sizes};

/// The shares of the values of a listed partition, and those of the years up to `LAST_YEAR`.
const VALUES: [f64; 5] = [0.7083, 0.1432, 0.0526, 0.0287, 0.0672];
const YEARS: [f64; 17] = [
    0.0001, 0.0040, 0.0104, 0.0173, 0.0235, 0.0305, 0.0383, 0.0467, 0.0555, 0.0646, 0.0761, 0.0881, 0.1021,
    0.1178, 0.1431, 0.1785, 0.0035,
];
const LAST_YEAR: i32 = 2026;
/// For so many rows of `patients`, it pads that table by one.
const ROWS_PER_UNLISTED_KEY: usize = 20;

/// A batch with so many rows of each table. No cap binds.
pub fn batch(schema: &Schema, table_rows: Vec<usize>) -> Sizes {
    let mut batch = Sizes::new(schema, table_rows).without_derived_structures();
    for (table, &rows) in batch.table_rows.iter().enumerate() {
        let count = |cells: &Cells| {
            let values = if cells.0.len() == VALUES.len() { &VALUES[..] } else { &[1.0] };
            let years = || (0..=LAST_YEAR).rev().zip(YEARS.into_iter().rev());
            let of_value = |value| {
                years().filter(move |it| cells.has((value, it.0))).map(move |it| it.1 * values[value])
            };
            ((0..values.len()).flat_map(of_value).sum::<f64>() * rows as f64) as usize
        };
        batch.counts.extend(trefoil_ingest::declared_counts(
            schema,
            table,
            rows,
            LAST_YEAR + 1,
            Padding::ToBounds,
            &count,
        ));
    }
    batch.keys = trefoil_ingest::claimed_keys(schema, &batch.table_rows);
    batch.keys.values_mut().for_each(|keys| *keys += *keys / ROWS_PER_UNLISTED_KEY);
    batch
}
