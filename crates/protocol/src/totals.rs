//! The only queries that a hospital may ask: counts of its own rows. `docs/security.md` has the argument.
//!
//! Clients and parties must agree on each text to the letter, so a change of it needs a new `OLDEST_CLIENT`.

use trefoil_schema::{Column, HOSPITAL_COLUMN, Table, Type};

/// Whether the totals have the first and the last value of this column.
pub fn has_range(column: &Column) -> bool {
    matches!(column.ty, Type::Date | Type::Timestamp)
}

/// Counts the hospital's rows, and then for each column gives the count of its values, and its range if it has one.
/// There is none for a table whose rows do not say whose they are.
pub fn query(table: &Table, hospital: u32) -> Option<String> {
    table.columns.iter().find(|column| column.name == HOSPITAL_COLUMN)?;
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let mut sql = "SELECT COUNT(*) AS n".to_owned();
    for (at, column) in table.columns.iter().enumerate() {
        let name = quoted(&column.name);
        sql += &format!(", COUNT({name}) AS n{at}");
        if has_range(column) {
            sql += &format!(", MIN({name}) AS min{at}, MAX({name}) AS max{at}");
        }
    }
    Some(format!("{sql} FROM {} WHERE {HOSPITAL_COLUMN} = {hospital}", quoted(&table.name)))
}
