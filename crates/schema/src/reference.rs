//! Public tables, such as code lists, whose rows are part of the schema or of its vocabulary.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use sqlparser::ast::{
    ConflictTarget, Expr, Insert, OnConflict, OnConflictAction, OnInsert, Query, SetExpr, Value, Values,
};

use crate::constant::{spelling, without_casts};
use crate::ddl::column_number;
use crate::{Column, Datum, Table, UniqueKey};

/// A table whose rows everyone knows. No hospital uploads to it, and it is in no table group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub table: Table,
    /// What `INSERT` has put in it.
    pub rows: Vec<Vec<Datum>>,
    /// Whether its rows are in the vocabulary instead.
    pub is_in_vocabulary: bool,
    /// Why `rows` are not those that PostgreSQL would have, if they are not. No query may then read them.
    pub unknown: Option<String>,
}

impl Reference {
    /// Adds the rows of `INSERT INTO table VALUES ...`, and their keys to those that are `taken`.
    pub(crate) fn insert(
        &mut self,
        insert: &Insert,
        taken: &mut HashSet<(usize, Vec<Datum>)>,
    ) -> Result<(), String> {
        let (Values { rows, explicit_row: _, value_keyword: _ }, on) = parts(insert).ok_or(
            "write INSERT INTO table VALUES (...), with a value for every column, and no clause but ON CONFLICT DO NOTHING",
        )?;
        let arbiters: Vec<_> = self.arbiters(on, &self.table.unique_keys)?.into_iter().cloned().collect();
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
            let row: Vec<Datum> = cells.collect::<Result<_, _>>()?;
            let keys = self.keys_of(&row);
            let mut conflicts =
                keys.iter().filter(|key| taken.contains(key)).map(|key| &self.table.unique_keys[key.0]);
            if !conflicts.clone().any(|key| arbiters.contains(key)) {
                if let Some(key) = conflicts.next() {
                    return Err(format!("row {number} repeats the {}", key.describe(&self.table)));
                }
                taken.extend(keys);
                self.rows.push(row);
            }
        }
        Ok(())
    }

    /// Whether earlier releases took `insert`. They looked at none of its clauses and casts.
    pub(crate) fn was_taken(&self, insert: &Insert) -> bool {
        let insert = without_casts(insert);
        let Some(SetExpr::Values(values)) = insert.source.as_ref().map(|query| &*query.body) else {
            return false;
        };
        let columns = &self.table.columns;
        insert.columns.is_empty()
            && self.table.key_column.is_none()
            && values.rows.iter().all(|row| {
                row.len() == columns.len()
                    && row.iter().zip(columns).all(|(value, column)| cell(value, column).is_some())
            })
    }

    /// The keys on which a row that conflicts with an earlier one is left out.
    fn arbiters<'k>(
        &self,
        on: Option<&OnInsert>,
        keys: &'k [UniqueKey],
    ) -> Result<Vec<&'k UniqueKey>, String> {
        let target = match on {
            None => return Ok(Vec::new()),
            Some(OnInsert::OnConflict(OnConflict {
                conflict_target,
                action: OnConflictAction::DoNothing,
            })) => conflict_target,
            Some(other) => return Err(format!("`{}` is not supported", other.to_string().trim())),
        };
        let chosen: Vec<_> = match target {
            None => return Ok(keys.iter().collect()),
            Some(ConflictTarget::Columns(names)) => {
                let columns =
                    names.iter().map(|name| column_number(name, &self.table)).collect::<Result<_, _>>()?;
                keys.iter().filter(|key| key.columns == columns).collect()
            }
            Some(ConflictTarget::OnConstraint(_)) => {
                return Err("name the columns after ON CONFLICT".to_owned());
            }
        };
        if chosen.is_empty() {
            return Err("ON CONFLICT names no PRIMARY KEY or UNIQUE constraint".to_owned());
        }
        Ok(chosen)
    }

    /// The values of the keys in which `row` can conflict, each with its key's number.
    fn keys_of(&self, row: &[Datum]) -> Vec<(usize, Vec<Datum>)> {
        let value = |&column: &usize| match &row[column] {
            Datum::Text(text) => Datum::Text(self.table.columns[column].compared(text).into()),
            other => other.clone(),
        };
        let keys = self.table.unique_keys.iter().enumerate().filter(|(_, key)| key.applies_to(row));
        keys.map(|(number, key)| (number, key.columns.iter().map(value).collect())).collect()
    }
}

/// The rows, and what is to be done on a conflict, unless the statement has anything else that changes its rows.
fn parts(insert: &Insert) -> Option<(&Values, Option<&OnInsert>)> {
    #[rustfmt::skip]
    let Insert {
        // These change no row.
        insert_token: _, optimizer_hints: _, into: _, table: _, table_alias: _, has_table_keyword: _, returning: _,
        or: None, ignore: false, overwrite: false, partitioned: None, output: None, replace_into: false,
        priority: None, insert_alias: None, settings: None, format_clause: None, multi_table_insert_type: None,
        multi_table_into_clauses: _, multi_table_when_clauses: _, multi_table_else_clause: None,
        columns, assignments, after_columns, source: Some(source), on,
    } = insert else { return None };
    #[rustfmt::skip]
    let Query {
        with: None, body, order_by: _, limit_clause: None, fetch: None, locks: _, for_clause: None, settings: None,
        format_clause: None, pipe_operators,
    } = &**source else { return None };
    let SetExpr::Values(values) = &**body else { return None };
    let is_plain =
        columns.is_empty() && assignments.is_empty() && after_columns.is_empty() && pipe_operators.is_empty();
    is_plain.then_some((values, on.as_ref()))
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

    fn rows(ddl: &str) -> Result<Vec<String>, String> {
        let schema = Schema::parse(&format!("CREATE TABLE visits (code SMALLINT); {ddl}"), 1);
        let show = |row: &Vec<Datum>| row.iter().map(Datum::to_string).collect::<Vec<_>>().join(" ");
        let schema = schema.and_then(|schema| schema.check_declarations().map(|()| schema));
        Ok(schema.map_err(|error| error.to_string())?.references[0].rows.iter().map(show).collect())
    }

    #[test]
    fn casts_are_applied_and_numbers_written_as_postgresql_writes_them() {
        let ddl = "CREATE TABLE t (n DECIMAL(5, 2), s VARCHAR(10));
            INSERT INTO t VALUES (1.26::numeric(3, 1), 007), (-2.5::int, 'abcd'::varchar(2)), (- -1, .50),
                (CAST('1.5' AS numeric(4)), DATE '2020-01-02 10:00')";
        assert_eq!(rows(ddl).unwrap(), ["1.30 7", "-3.00 ab", "1.00 0.50", "2.00 2020-01-02"]);
    }

    #[test]
    fn no_clause_of_an_insert_is_ignored() {
        let with = |clause: &str| {
            let table = "CREATE TABLE t (k INT PRIMARY KEY, v INT, UNIQUE (v)); INSERT INTO t VALUES (1, 1)";
            rows(&format!("{table}; INSERT INTO t VALUES (1, 2), (2, NULL), (2, 3), (3, NULL) {clause}"))
        };
        assert_eq!(with("ON CONFLICT (k) DO NOTHING").unwrap(), ["1 1", "2 ", "3 "]);
        assert_eq!(with(", (4, 1) ON CONFLICT DO NOTHING").unwrap(), ["1 1", "2 ", "3 "]);
        assert!(with("LIMIT 1").is_err() && with("ON CONFLICT (k) DO UPDATE SET v = 5").is_err());
    }

    #[test]
    fn a_public_table_repeats_no_key() {
        let table =
            "CREATE TABLE t (k INT PRIMARY KEY, v INT UNIQUE); INSERT INTO t VALUES (1, 1), (2, NULL)";
        let with = |more: &str| rows(&format!("{table}; INSERT INTO t VALUES {more}"));
        assert_eq!(with("(3, NULL)").unwrap().len(), 3);
        assert!(with("(1, 2)").unwrap_err().ends_with("row 3 repeats the key (k)"));
        assert!(with("(3, 1) ON CONFLICT (k) DO NOTHING").unwrap_err().ends_with("the key (v)"));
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
