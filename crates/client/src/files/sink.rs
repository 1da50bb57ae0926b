//! Takes rows from the readers, matches their columns with a table's, and passes them to the batch's builder.

use std::fmt;

use trefoil_ingest::{BatchBuilder, PackedRows, Violation};
use trefoil_schema::{Column, Datum, HOSPITAL_COLUMN, Schema, Table, Type, WITHDRAWN_PATIENTS};

use super::{Action, Dialect, Problem, Quoted, Relief, RowPlace, STRIDE_ROWS, Source};

/// What other systems write for NULL.
const COMMON_NULLS: [&str; 6] = ["NULL", "NA", "N/A", "NAN", "NONE", "\\N"];

/// One pass over all the sources of an export.
pub(super) struct Reading<'a, 'schema> {
    schema: &'a Schema,
    hospital: u32,
    dialect: &'a Dialect,
    builder: &'a mut BatchBuilder<'schema>,
    relief: Relief<'a, 'schema>,
    report: &'a mut dyn FnMut(Problem),
    has_failed: bool,
    pub good_rows: u64,
}

impl<'a, 'schema> Reading<'a, 'schema> {
    pub fn new(
        schema: &'a Schema,
        hospital: u32,
        dialect: &'a Dialect,
        builder: &'a mut BatchBuilder<'schema>,
        relief: Relief<'a, 'schema>,
        report: &'a mut dyn FnMut(Problem),
    ) -> Self {
        Reading { schema, hospital, dialect, builder, relief, report, has_failed: false, good_rows: 0 }
    }

    /// Reports a problem. The reading goes on, to find the others.
    pub fn fail(&mut self, problem: Problem) {
        self.has_failed = true;
        (self.report)(problem);
    }

    fn count_good_row(&mut self) -> std::io::Result<()> {
        self.good_rows += 1;
        if !self.good_rows.is_multiple_of(STRIDE_ROWS) {
            return Ok(());
        }
        if self.has_failed {
            self.builder.held().iter_mut().for_each(PackedRows::clear);
        }
        (self.relief)(self.builder)
    }
}

/// Takes the rows of one source.
pub(super) struct Sink<'r, 'a, 'schema> {
    reading: &'r mut Reading<'a, 'schema>,
    name: String,
    pub table: &'a Table,
    table_number: usize,
    /// The same table, or the one that it lists keys of.
    whole: &'a Table,
    /// The list that the primary key of each row goes to as well.
    key_list: Option<usize>,
    rows: u64,
}

impl<'r, 'a, 'schema> Sink<'r, 'a, 'schema> {
    /// Problems will call the source by `name`.
    pub fn open(
        reading: &'r mut Reading<'a, 'schema>,
        source: &Source,
        name: String,
    ) -> Result<Self, Problem> {
        let (schema, refuse) = (reading.schema, |why| Problem::of_source(&name, why));
        let (whole, list) = tables_of(schema, source).map_err(refuse)?;
        let (table_number, key_list) = match source.action {
            Action::Insert | Action::Update => (whole, list),
            Action::Delete | Action::WithdrawPatients => (list.unwrap_or(whole), None),
        };
        let (table, whole) = (&schema.tables[table_number], &schema.tables[whole]);
        Ok(Sink { reading, name, table, table_number, whole, key_list, rows: 0 })
    }

    pub fn dialect(&self) -> &'a Dialect {
        self.reading.dialect
    }

    /// For each column of the source, its number in the table, unless it is skipped.
    pub fn match_header(&self, header: &[&str]) -> Result<Vec<Option<usize>>, Problem> {
        let names: Vec<&str> = self.table.columns.iter().map(|column| column.name.as_str()).collect();
        let refuse = |why: String, advice| Problem {
            advice,
            ..self.problem(format!("{why}; the columns of {} are {}", self.table.name, names.join(", ")))
        };
        let mut numbers = Vec::new();
        for name in header {
            let number = find_name(&names, name.trim());
            if number.is_none() && !self.may_skip(name.trim()) {
                let advice = "--ignore-extra-columns skips such columns.";
                return Err(refuse(format!("it has an unknown column {}", Quoted(name)), Some(advice)));
            }
            if number.is_some() && numbers.contains(&number) {
                return Err(refuse(format!("it has the column {name} twice"), None));
            }
            numbers.push(number);
        }
        let mut absent =
            self.table.columns.iter().enumerate().filter(|(number, _)| !numbers.contains(&Some(*number)));
        if let Some((_, column)) = absent.find(|(_, column)| !self.may_lack(column)) {
            let advice = column.nullable.then_some("--allow-missing-columns makes such columns NULL.");
            return Err(refuse(format!("it lacks the column {}", column.name), advice));
        }
        if numbers.iter().all(Option::is_none) {
            return Err(refuse("it has none of the table's columns".to_owned(), None));
        }
        Ok(numbers)
    }

    fn may_skip(&self, name: &str) -> bool {
        let mut dropped = self.reading.schema.dropped_columns.iter().filter(|it| it.table == self.whole.name);
        let is_beside_key = self.whole.columns.iter().any(|column| column.name.eq_ignore_ascii_case(name));
        self.dialect().ignores_extra_columns
            || is_beside_key
            || dropped.any(|it| it.column.eq_ignore_ascii_case(name))
    }

    fn may_lack(&self, column: &Column) -> bool {
        column.name == HOSPITAL_COLUMN
            || column.is_added
            || column.nullable && self.dialect().allows_missing_columns
    }

    /// A row with the values that the columns have if the source lacks them.
    pub fn default_row(&self) -> Vec<Datum> {
        let default = |column: &Column| match column.name.as_str() {
            HOSPITAL_COLUMN => Datum::Integer(self.reading.hospital.into()),
            _ => Datum::Null,
        };
        self.table.columns.iter().map(default).collect()
    }

    /// Takes the next row, with its values in the order of the table.
    pub fn row(&mut self, line: Option<u64>, values: &[Datum]) -> Result<(), Problem> {
        self.rows += 1;
        let Err(violations) = self.reading.builder.push(self.table_number, values) else {
            if let Some(list) = self.key_list {
                let key: Vec<Datum> =
                    self.table.primary_key.iter().map(|&column| values[column].clone()).collect();
                self.reading.builder.push(list, &key).expect("the key of a good row is good");
            }
            return self.reading.count_good_row().map_err(|error| self.problem(error.to_string()));
        };
        for Violation { column, rule } in violations {
            let found = match &values[column] {
                Datum::Null => "an empty value".to_owned(),
                Datum::Text(text) => Quoted(text).to_string(),
                other => other.to_string(),
            };
            let advice = advice_on(&self.table.columns[column], &values[column]);
            self.reading.fail(Problem {
                found: Some(found.into()),
                advice,
                ..self.in_row(line, Some(column), rule)
            });
        }
        Ok(())
    }

    /// Takes the next row, which could not be read as values at all.
    pub fn malformed_row(&mut self, line: u64, column: Option<usize>, message: String) {
        self.rows += 1;
        self.reading.fail(self.in_row(Some(line), column, message));
    }

    fn in_row(&self, line: Option<u64>, column: Option<usize>, message: String) -> Problem {
        Problem {
            row: Some(RowPlace { number: self.rows, line }),
            column: column.map(|column| self.table.columns[column].name.clone()),
            ..self.problem(message)
        }
    }

    pub fn problem(&self, message: String) -> Problem {
        Problem::of_source(&self.name, message)
    }

    pub fn unreadable(&self, error: impl fmt::Display) -> Problem {
        self.problem(format!("cannot be read: {error}"))
    }
}

/// The number of the table that a source is about, and of the list of that table's keys if it needs one.
fn tables_of(schema: &Schema, source: &Source) -> Result<(usize, Option<usize>), String> {
    if source.action == Action::WithdrawPatients {
        let list = schema.table_number(WITHDRAWN_PATIENTS).ok_or(
            "the schema has no patient column, or has some of different types; docs/policy.md says how to declare one",
        )?;
        return Ok((list, None));
    }
    let names: Vec<&str> = schema.tables_of_rows().iter().map(|table| table.name.as_str()).collect();
    let Some(number) = find_name(&names, &source.table) else {
        return Err(format!("there is no table {}; the tables are {}", source.table, names.join(", ")));
    };
    let table = &schema.tables[number];
    match (source.action, schema.table_number(&table.deletions_name())) {
        (Action::Insert, _) => Ok((number, None)),
        (_, Some(list)) => Ok((number, Some(list))),
        (_, None) => Err(format!(
            "{} has no PRIMARY KEY to find rows by; ask the operators to declare one, or use --replaces",
            table.name
        )),
    }
}

fn advice_on(column: &Column, refused: &Datum) -> Option<&'static str> {
    match (refused, column.ty) {
        (Datum::Text(text), _) if COMMON_NULLS.contains(&text.to_ascii_uppercase().as_str()) => {
            Some("If that stands for NULL, name it with --null.")
        }
        (Datum::Text(_), Type::Date | Type::Timestamp) => {
            Some("If dates are not written as 2027-01-31, say how, as in --date-format %m/%d/%Y.")
        }
        _ => None,
    }
}

/// An exact match, or else one in another case.
fn find_name(names: &[&str], wanted: &str) -> Option<usize> {
    let exact = names.iter().position(|&name| name == wanted);
    exact.or_else(|| names.iter().position(|name| name.eq_ignore_ascii_case(wanted)))
}
