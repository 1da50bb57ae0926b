//! A summary of a table's rows, by which a hospital knows an export that it has sent before.

use trefoil_schema::{Column, Datum};
use twox_hash::XxHash64;

/// What has been seen of one table's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableTally {
    /// How many there are.
    pub rows: usize,
    /// Equal for equal rows in any order, however a schema lays them out, and whatever columns of NULLs it adds.
    /// It is no secure hash, and must stay on the hospital's machine.
    pub checksum: u64,
}

impl TableTally {
    pub(crate) fn add(&mut self, columns: &[Column], values: &[Datum]) {
        let cell = |(column, value): (&Column, &Datum)| {
            let seed = XxHash64::oneshot(0, column.name.as_bytes());
            Some(match value {
                Datum::Text(text) => XxHash64::oneshot(seed, text.as_bytes()),
                _ => XxHash64::oneshot(seed, &column.ty.ordinal(value)?.to_le_bytes()),
            })
        };
        let row = columns.iter().zip(values).filter_map(cell).fold(0, u64::wrapping_add);
        self.checksum = self.checksum.wrapping_add(XxHash64::oneshot(0, &row.to_le_bytes()));
        self.rows += 1;
    }
}
