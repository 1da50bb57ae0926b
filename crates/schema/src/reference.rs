//! Public tables, such as code lists, whose rows are part of the schema.

use serde::{Deserialize, Serialize};
use sqlparser::ast::{Expr, Insert, SetExpr, Value};

use crate::check::spelling;
use crate::{Column, Datum, Table};

/// A table that the DDL fills with `INSERT`. Everyone knows its rows; no hospital uploads to it, and it is
/// in no table group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub table: Table,
    pub rows: Vec<Vec<Datum>>,
}

impl Reference {
    /// Adds the rows of `INSERT INTO table VALUES ...`.
    pub(crate) fn insert(&mut self, insert: &Insert) -> Result<(), String> {
        let rows = match insert.source.as_ref().map(|query| &*query.body) {
            Some(SetExpr::Values(values)) if insert.columns.is_empty() => &values.rows,
            _ => return Err("write INSERT INTO table VALUES (...), with a value for every column".to_owned()),
        };
        if self.table.key_column.is_some() {
            return Err("a table that the schema fills is public, and takes no index".to_owned());
        }
        for row in rows {
            let number = self.rows.len() + 1;
            if row.len() != self.table.columns.len() {
                return Err(format!(
                    "row {number} has {} values, not {}",
                    row.len(),
                    self.table.columns.len()
                ));
            }
            let cells = row.iter().zip(&self.table.columns).map(|(value, column)| {
                cell(value, column)
                    .ok_or_else(|| format!("row {number}: {value} does not fit {}", column.name))
            });
            self.rows.push(cells.collect::<Result<_, _>>()?);
        }
        Ok(())
    }
}

fn cell(value: &Expr, column: &Column) -> Option<Datum> {
    if matches!(value, Expr::Value(value) if value.value == Value::Null) {
        return column.nullable.then_some(Datum::Null);
    }
    match column.ty.parse(&spelling(value).ok()?)? {
        Datum::Text(text) => column.domain.has_text(&text).then_some(Datum::Text(text)),
        other => {
            column.ty.datum(column.ty.ordinal(&other).filter(|&ordinal| column.domain.has_ordinal(ordinal))?)
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Datum, Schema};

    fn parse(insert: &str) -> Result<Schema, String> {
        let tables = "CREATE TABLE codes (code SMALLINT NOT NULL, name VARCHAR(3)); CREATE TABLE visits (code SMALLINT);";
        Schema::parse(&format!("{tables} INSERT INTO codes {insert}"), 1).map_err(|error| error.to_string())
    }

    #[test]
    fn a_filled_table_is_public() {
        let schema = parse("VALUES (-1, 'flu'); INSERT INTO codes VALUES (2, NULL)").unwrap();
        assert_eq!((schema.table_number("codes"), schema.table_number("visits")), (None, Some(0)));
        let rows = [[Datum::Integer(-1), Datum::Text("flu".to_owned())], [Datum::Integer(2), Datum::Null]];
        assert_eq!(schema.reference("codes").unwrap().rows, rows);
    }

    #[test]
    fn a_bad_row_is_named() {
        assert!(
            parse("VALUES (1, 'a'), (2, 'long')").unwrap_err().ends_with("row 2: 'long' does not fit name")
        );
        assert!(parse("VALUES (NULL, 'a')").unwrap_err().ends_with("row 1: NULL does not fit code"));
        assert!(parse("VALUES (1)").unwrap_err().ends_with("row 1 has 1 values, not 2"));
    }
}
