//! What each command does to a table's lineage.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_operators::{Heading, Kind};
use trefoil_schema::Schema;
use trefoil_sql::Description;

use crate::command::{Content, Rows};
use crate::references::{outline, terms};
use crate::*;

type Result<T> = std::result::Result<T, TableError>;

/// What each of the command's targets becomes, where `None` is a table that is dropped. `tables` has those that the
/// command names. Its queries are checked here, and are not run.
pub fn apply(command: &Command, tables: &Tables, schema: &Schema) -> Result<Vec<(Name, Option<Table>)>> {
    let context = Context { tables, schema };
    let mut changes = Vec::new();
    for name in command.targets() {
        let table = match command {
            Command::Create { if_not_exists: true, .. } if tables.contains_key(name) => continue,
            Command::Drop { if_exists: true, .. }
                if matches!(context.own(name), Err(TableError::Missing(_))) =>
            {
                continue;
            }
            Command::Create { is_temporary, content, .. } => {
                Some(context.create(name, *is_temporary, content)?)
            }
            Command::Drop { .. } => context.own(name).map(|_| None)?,
            _ => Some(context.changed(context.own(name)?.clone(), command)?),
        };
        changes.push((name.clone(), table.map(trimmed).transpose()?));
    }
    Ok(changes)
}

struct Context<'a> {
    tables: &'a Tables,
    schema: &'a Schema,
}

impl Context<'_> {
    /// A table that the researcher may change. Another's is known by a name that is not its own.
    fn own(&self, name: &Name) -> Result<&Table> {
        match self.tables.get(name) {
            Some(table) if table.name == *name => Ok(table),
            None if !self.is_of_network(name) => Err(TableError::Missing(name.clone())),
            _ => Err(TableError::ReadOnly(name.clone())),
        }
    }

    fn is_of_network(&self, name: &Name) -> bool {
        name.schema.is_none() && self.schema.all_tables().any(|table| table.name == name.table)
    }

    /// As in PostgreSQL, a temporary table may hide one that lasts.
    fn create(&self, name: &Name, is_temporary: bool, content: &Content) -> Result<Table> {
        let is_taken = self.tables.get(name).is_some_and(|table| table.is_temporary || !is_temporary);
        if is_taken || !is_temporary && self.is_of_network(name) {
            return Err(TableError::Exists(name.clone()));
        }
        let (columns, parts, lineage, readers) = Default::default();
        let mut table = Table { name: name.clone(), columns, parts, lineage, is_temporary, readers };
        match content {
            Content::Columns(columns) => table.columns = self.declared(columns)?,
            Content::Query { names, query, has_rows } => {
                table.columns = self.columns_of(query, names)?;
                if *has_rows {
                    let part = self.part(&mut table, query, outline(query)?.constants)?;
                    table.parts.push(part);
                }
            }
        }
        no_column_twice(&table.column_names()).map(|()| table)
    }

    fn declared(&self, columns: &[(String, String, Option<String>)]) -> Result<Vec<Column>> {
        let nulls =
            columns.iter().map(|(name, sql_type, _)| format!("CAST(NULL AS {sql_type}) AS {}", quoted(name)));
        let described =
            trefoil_sql::describe(self.schema, &format!("SELECT {}", list(nulls))).map_err(unplaced)?;
        let column = |(field, (_, sql_type, default)): (_, &(_, String, Option<String>))| Column {
            heading: Heading::of(field),
            sql_type: sql_type.clone(),
            default: default.clone(),
        };
        Ok(described.fields.iter().zip(columns).map(column).collect())
    }

    /// The columns of a query, the first of them under other `names`.
    fn columns_of(&self, query: &str, names: &[String]) -> Result<Vec<Column>> {
        let mut headings: Vec<Heading> = self.describe(query)?.1.fields.iter().map(Heading::of).collect();
        if names.len() > headings.len() {
            return Err(error("more columns are named than the query has").into());
        }
        headings.iter_mut().zip(names).for_each(|(heading, name)| heading.name.clone_from(name));
        let column =
            |heading: Heading| Column { sql_type: sql_type(heading.kind).to_owned(), heading, default: None };
        Ok(headings.into_iter().map(column).collect())
    }

    fn describe(&self, query: &str) -> Result<(Expansion, Description)> {
        let expansion = expand(query, self.tables)?;
        let described = trefoil_sql::describe(self.schema, &expansion.sql());
        let description = described.map_err(|error| SqlError {
            span: error.span.clone().and_then(|it| expansion.place_of(it)),
            ..error
        })?;
        Ok((expansion, description))
    }

    /// A new part for `table`, from a query that has its columns. Some of those may be `constants`.
    fn part(&self, table: &mut Table, query: &str, constants: Vec<Option<i64>>) -> Result<Part> {
        let (expansion, description) = self.describe(query).map_err(without_place)?;
        let (id, source) = expansion.define(table, description.reads_stored_rows);
        let constant = |(column, number): (&Column, Option<i64>)| {
            number
                .filter(|_| column.heading.kind == Kind::Integer)
                .map(|it| (column.heading.name.clone(), it))
        };
        Ok(Part {
            id,
            constants: table.columns.iter().zip(constants).filter_map(constant).collect(),
            source,
            is_storable: true,
        })
    }

    fn changed(&self, mut table: Table, command: &Command) -> Result<Table> {
        match command {
            Command::Insert { columns, rows, .. } => self.insert(&mut table, columns, rows)?,
            Command::Rewrite { alias, assignments, condition, .. } => {
                self.rewrite(&mut table, alias, assignments, condition.as_deref())?;
            }
            Command::Truncate(_) => table.parts.clear(),
            Command::Refresh(_) => {
                let of_snapshots = table.parts.iter_mut().filter(|part| part.source != RowSource::Public);
                of_snapshots.for_each(|part| part.source = RowSource::AnySnapshot);
            }
            Command::Share { .. } if table.is_temporary || table.name.schema.is_some() => {
                return Err(
                    error("only a table that lasts, and has no schema in its name, can be shared").into()
                );
            }
            Command::Share { readers, is_granted, .. } => {
                table.readers.retain(|reader| !readers.contains(reader));
                table.readers.extend(readers.iter().filter(|_| *is_granted).cloned());
            }
            Command::Create { .. } | Command::Drop { .. } | Command::Ignored(_) => {}
        }
        Ok(table)
    }

    fn insert(&self, table: &mut Table, named: &[String], rows: &Rows) -> Result<()> {
        let (query, constants) = match rows {
            Rows::Query(query) => {
                let width = self.describe(query)?.1.fields.len();
                let places = places(table, named, width)?;
                let values = filled(table, &places, (0..width).map(|place| Some(format!("c{place}"))));
                let names = list((0..width).map(|place| format!("c{place}")));
                let given = outline(query)?.constants;
                let constant =
                    |column| given.get(places.iter().position(|&place| place == column)?).copied()?;
                let query = format!("SELECT {values} FROM (\n{}\n) AS inserted ({names})", query.trim());
                (query, (0..table.columns.len()).map(constant).collect())
            }
            Rows::Values(rows) => {
                let row = |row: &Vec<Option<String>>| {
                    Ok(format!("({})", filled(table, &places(table, named, row.len())?, row.iter().cloned())))
                };
                (format!("VALUES {}", list(rows.iter().map(row).collect::<Result<Vec<_>>>()?)), Vec::new())
            }
        };
        let part = self.part(table, &query, constants)?;
        table.parts.push(part);
        Ok(())
    }

    /// DELETE or UPDATE, of each part by itself. One whose constants decide the condition is kept or dropped whole.
    fn rewrite(
        &self,
        table: &mut Table,
        alias: &str,
        assignments: &[(String, String)],
        condition: Option<&str>,
    ) -> Result<()> {
        let terms = condition.map_or(Ok(Vec::new()), |condition| terms(condition, alias))?;
        // No statement can name this table, so its subqueries still read the whole of the other.
        let one_part = Name { schema: Some("#".into()), table: table.name.table.clone() };
        let from = format!("\"#\".{} AS {}", quoted(&one_part.table), quoted(alias));
        let query = rewritten(table, &from, assignments, condition.unwrap_or("TRUE"))?;
        let (mut tables, mut parts) = (self.tables.clone(), std::mem::take(&mut table.parts));
        tables.insert(one_part.clone(), table.clone());
        if terms.iter().any(|term| term.as_ref().is_none_or(|test| !test.is_of(table)))
            || !assignments.is_empty()
        {
            Context { tables: &tables, ..*self }.describe(&query).map_err(without_place)?;
        }
        for part in std::mem::take(&mut parts) {
            let verdicts: Vec<_> = terms.iter().map(|term| term.as_ref()?.verdict(&part)).collect();
            if verdicts.contains(&Some(false)) {
                parts.push(part);
            } else if verdicts.contains(&None) || !assignments.is_empty() {
                let is_kept = |name: &String| assignments.iter().all(|(assigned, _)| assigned != name);
                let constant = |name| part.constants.get(&name).copied().filter(|_| is_kept(&name));
                let constants = table.column_names().into_iter().map(constant).collect();
                tables.entry(one_part.clone()).and_modify(|own| own.parts = vec![part]);
                parts.push(Context { tables: &tables, ..*self }.part(table, &query, constants)?);
            }
        }
        table.parts = parts;
        Ok(())
    }
}

/// The query for the rows `from`, after a DELETE or an UPDATE.
fn rewritten(table: &Table, from: &str, assignments: &[(String, String)], condition: &str) -> Result<String> {
    if assignments.is_empty() {
        return Ok(format!("SELECT * FROM {from} WHERE ({condition}\n) IS NOT TRUE"));
    }
    let named: Vec<String> = assignments.iter().map(|(name, _)| name.clone()).collect();
    let mut values: Vec<String> = table.column_names().iter().map(|name| quoted(name)).collect();
    for (place, (_, value)) in places(table, &named, named.len())?.into_iter().zip(assignments) {
        let value = cast(value, &table.columns[place]);
        values[place] = format!("CASE WHEN {condition}\n THEN {value} ELSE {} END", values[place]);
    }
    Ok(format!("SELECT {} FROM {from}", list(values)))
}

/// The places in `table` of the `width` values of a row, which are for the columns `named` or else for its first.
fn places(table: &Table, named: &[String], width: usize) -> Result<Vec<usize>> {
    let names = table.column_names();
    let place = |name: &String| {
        let missing = || error(format!("the table {} has no column {name}", table.name)).into();
        names.iter().position(|own| own == name).ok_or_else(missing)
    };
    no_column_twice(named)?;
    match named.len() {
        0 if width <= names.len() => Ok((0..width).collect()),
        count if count == width => named.iter().map(place).collect(),
        0 => Err(error(format!("a row has {width} values, for {} columns", names.len())).into()),
        count => Err(error(format!("a row has {width} values, for {count} columns")).into()),
    }
}

/// A select list with the `values` at their `places`, and defaults elsewhere.
fn filled(table: &Table, places: &[usize], values: impl Iterator<Item = Option<String>>) -> String {
    let given: BTreeMap<usize, String> =
        places.iter().zip(values).filter_map(|(&at, it)| Some((at, it?))).collect();
    let value = |(place, column): (usize, &Column)| {
        cast(given.get(&place).or(column.default.as_ref()).map_or("NULL", String::as_str), column)
    };
    list(table.columns.iter().enumerate().map(value))
}

fn cast(value: &str, column: &Column) -> String {
    let end_of_comment = if value.contains("--") { "\n" } else { "" };
    format!("CAST({}{end_of_comment} AS {})", value.trim_end(), column.sql_type)
}

fn sql_type(kind: Kind) -> &'static str {
    match kind {
        Kind::Boolean => "boolean",
        Kind::Integer => "bigint",
        Kind::Decimal { .. } => "numeric",
        Kind::Double => "double precision",
        Kind::Date => "date",
        Kind::Timestamp => "timestamp",
        Kind::Text => "text",
    }
}

fn no_column_twice(names: &[String]) -> Result<()> {
    let mut seen = BTreeSet::new();
    match names.iter().find(|name| !seen.insert(*name)) {
        Some(name) => Err(error(format!("the column {name} is named more than once")).into()),
        None => Ok(()),
    }
}

/// The table without the definitions that none of its parts needs.
fn trimmed(mut table: Table) -> Result<Table> {
    table.lineage = table.lineage.of(table.parts.iter().map(|part| &part.id));
    if table.parts.len() > MAX_PARTS || table.lineage.bytes() > MAX_LINEAGE_BYTES {
        return Err(TableError::TooLarge(table.name));
    }
    Ok(table)
}

fn unplaced(error: SqlError) -> TableError {
    SqlError { span: None, ..error }.into()
}

/// For an error in a text that the researcher has not written.
fn without_place(error: TableError) -> TableError {
    if let TableError::Sql(error) = error { unplaced(error) } else { error }
}
