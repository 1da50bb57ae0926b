//! A summary of a table's rows, by which a hospital knows an export that it has sent before.

use trefoil_schema::{Column, Datum, Type};
use twox_hash::XxHash64;

/// What has been seen of one table's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableTally {
    /// How many there are.
    pub rows: usize,
    /// Equal for equal rows in any order, however a schema lays them out, and whatever columns of NULLs it adds.
    /// It is no secure hash, and must stay on the hospital's machine.
    pub checksum: u64,
    /// Likewise, and equal too whatever the columns' types are.
    pub values: u64,
}

impl TableTally {
    /// Counts a row whose values fit their columns.
    pub fn add(&mut self, columns: &[Column], values: &[Datum]) {
        let mut row = [0_u64; 2];
        for (column, value) in columns.iter().zip(values) {
            let seed = XxHash64::oneshot(0, column.name.as_bytes());
            let cell = match (value, column.ty.ordinal(value)) {
                (Datum::Text(text), _) => {
                    [text, column.compared(text)].map(|it| XxHash64::oneshot(seed, it.as_bytes()))
                }
                (_, Some(ordinal)) => [(ordinal, 0), untyped(column.ty, ordinal, value)]
                    .map(|(units, scale)| XxHash64::oneshot(seed ^ u64::from(scale), &units.to_le_bytes())),
                (_, None) => continue,
            };
            row = [0, 1].map(|it| row[it].wrapping_add(cell[it]));
        }
        let [checksum, values] = row.map(|it| XxHash64::oneshot(0, &it.to_le_bytes()));
        *self += Self { rows: 1, checksum, values };
    }
}

impl std::ops::AddAssign for TableTally {
    fn add_assign(&mut self, other: Self) {
        self.rows += other.rows;
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.values = self.values.wrapping_add(other.values);
    }
}

/// A value's units and scale, as they are in every type that holds it.
fn untyped(ty: Type, mut units: i128, value: &Datum) -> (i128, u8) {
    let Type::Decimal { mut scale, .. } = ty else {
        return (Type::Timestamp.ordinal(value).unwrap_or(units), 0);
    };
    while scale > 0 && units % 10 == 0 {
        (units, scale) = (units / 10, scale - 1);
    }
    (units, scale)
}
