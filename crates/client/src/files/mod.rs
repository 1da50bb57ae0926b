//! Reads a hospital's CSV and Parquet files into a batch.
//!
//! A file must have exactly the columns of its table, in any order. Only those that a later version of the schema
//! has added, with no `DEFAULT`, may be left out, and are then NULL.
//! Nothing is rounded, trimmed or skipped: one bad row refuses the whole batch.

#[cfg(test)]
mod against_copy;
mod csv;
mod parquet;
#[cfg(test)]
mod tests;

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use trefoil_ingest::{BatchBuilder, PackedRows, Violation};
use trefoil_schema::{Column, Datum, Schema, Table, Type};

/// Something wrong with a file. It may quote the file, so it must stay on the hospital's machine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Problem {
    pub file: PathBuf,
    /// Absent if the whole file is at fault.
    pub row: Option<RowPlace>,
    pub column: Option<String>,
    pub message: String,
}

/// Where a row is in its file. Both numbers count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPlace {
    /// The header is not a row.
    pub number: u64,
    /// The line of a CSV file on which the row starts.
    pub line: Option<u64>,
}

/// Is given the builder after every [`STRIDE_ROWS`] good rows, to empty it in time.
pub(crate) type Relief<'a, 'schema> = &'a mut dyn FnMut(&mut BatchBuilder<'schema>) -> io::Result<()>;

pub(crate) const STRIDE_ROWS: u64 = 4096;

/// Adds the rows of `files`, each with the name of its table, to `builder`. Stops at the first problem.
pub(crate) fn read_files<'schema>(
    schema: &Schema,
    files: &[(String, PathBuf)],
    builder: &mut BatchBuilder<'schema>,
    relief: Relief<'_, 'schema>,
) -> Result<(), Problem> {
    files
        .iter()
        .try_for_each(|(table, file)| read_file(schema, table, file, builder, relief, &mut Err).map(drop))
}

/// Reports every problem that would make an upload refuse, and returns the number of good rows.
pub fn check_files(
    schema: &Schema,
    hospital: u32,
    files: &[(String, PathBuf)],
    mut report: impl FnMut(Problem),
) -> u64 {
    let mut good_rows = 0;
    for (table, file) in files {
        let mut carry_on = |problem| {
            report(problem);
            Ok(())
        };
        let mut forget = |builder: &mut BatchBuilder| {
            builder.held().iter_mut().for_each(PackedRows::clear);
            Ok(())
        };
        match read_file(
            schema,
            table,
            file,
            &mut BatchBuilder::new(schema, hospital),
            &mut forget,
            &mut carry_on,
        ) {
            Ok(rows) => good_rows += rows,
            Err(problem) => report(problem),
        }
    }
    good_rows
}

/// Hears of a bad row, and returns an error to stop the reading.
type OnProblem<'a> = &'a mut dyn FnMut(Problem) -> Result<(), Problem>;

/// Returns the number of good rows.
fn read_file<'schema>(
    schema: &Schema,
    table: &str,
    file: &Path,
    builder: &mut BatchBuilder<'schema>,
    relief: Relief<'_, 'schema>,
    on_problem: OnProblem<'_>,
) -> Result<u64, Problem> {
    let names: Vec<&str> = schema.tables.iter().map(|table| table.name.as_str()).collect();
    let unknown =
        || whole_file(file, format!("there is no table {table}; the tables are {}", names.join(", ")));
    let table_number = find_name(&names, table).ok_or_else(unknown)?;
    let table = &schema.tables[table_number];
    let mut sink = Sink { file, table, table_number, builder, relief, on_problem, rows: 0, good_rows: 0 };

    let mut input =
        BufReader::with_capacity(1 << 16, File::open(file).map_err(|error| sink.unreadable(error))?);
    if input.fill_buf().map_err(|error| sink.unreadable(error))?.starts_with(parquet::MAGIC) {
        parquet::read(input.into_inner(), &mut sink)?;
    } else {
        csv::read(input, &mut sink)?;
    }
    Ok(sink.good_rows)
}

/// Takes the rows of one file from its reader.
struct Sink<'a, 'schema> {
    file: &'a Path,
    table: &'a Table,
    table_number: usize,
    builder: &'a mut BatchBuilder<'schema>,
    relief: Relief<'a, 'schema>,
    on_problem: OnProblem<'a>,
    rows: u64,
    good_rows: u64,
}

impl Sink<'_, '_> {
    /// For each column of the file, its number in the table.
    fn match_header(&self, header: &[&str]) -> Result<Vec<usize>, Problem> {
        let names: Vec<&str> = self.table.columns.iter().map(|column| column.name.as_str()).collect();
        let refuse = |why: String| {
            whole_file(
                self.file,
                format!("{why}; the columns of {} are {}", self.table.name, names.join(", ")),
            )
        };
        let mut numbers = Vec::new();
        for name in header {
            let number = find_name(&names, name.trim());
            let number =
                number.ok_or_else(|| refuse(format!("it has an unknown column {}", quoted(name))))?;
            if numbers.contains(&number) {
                return Err(refuse(format!("it has the column {name} twice")));
            }
            numbers.push(number);
        }
        let is_optional = |column: &Column| column.is_added && !column.has_default;
        let is_missing =
            |number: &usize| !numbers.contains(number) && !is_optional(&self.table.columns[*number]);
        match (0..names.len()).find(is_missing) {
            Some(missing) => Err(refuse(format!("it lacks the column {}", names[missing]))),
            None => Ok(numbers),
        }
    }

    /// Takes the next row, with its values in the order of the table.
    fn row(&mut self, line: Option<u64>, values: &[Datum]) -> Result<(), Problem> {
        self.rows += 1;
        let Err(violations) = self.builder.push(self.table_number, values) else {
            self.good_rows += 1;
            if self.good_rows.is_multiple_of(STRIDE_ROWS) {
                (self.relief)(self.builder).map_err(|error| whole_file(self.file, error.to_string()))?;
            }
            return Ok(());
        };
        violations.into_iter().try_for_each(|Violation { column, rule }| {
            let found = match &values[column] {
                Datum::Null => "an empty value".to_owned(),
                Datum::Text(text) => quoted(text),
                other => other.to_string(),
            };
            self.report(line, Some(column), format!("{rule}, but found {found}"))
        })
    }

    /// Takes the next row, which could not be read as values at all.
    fn malformed_row(&mut self, line: u64, column: Option<usize>, message: String) -> Result<(), Problem> {
        self.rows += 1;
        self.report(Some(line), column, message)
    }

    fn report(&mut self, line: Option<u64>, column: Option<usize>, message: String) -> Result<(), Problem> {
        (self.on_problem)(Problem {
            row: Some(RowPlace { number: self.rows, line }),
            column: column.map(|column| self.table.columns[column].name.clone()),
            ..whole_file(self.file, message)
        })
    }

    fn unreadable(&self, error: impl fmt::Display) -> Problem {
        whole_file(self.file, format!("cannot be read: {error}"))
    }
}

/// A text that does not plainly spell a value of its column's type is passed on as text, to be refused there.
fn spelled(ty: Type, text: &str) -> Datum {
    let bare = text.trim_ascii();
    let is_plain = match ty {
        Type::Text { .. } => true,
        Type::Date | Type::Timestamp => is_plain_time(bare),
        _ => bare.bytes().all(|byte| byte.is_ascii_graphic()),
    };
    is_plain.then(|| ty.parse(text)).flatten().unwrap_or_else(|| Datum::Text(text.to_owned()))
}

/// The calendar's library would read on past spaces, drop a tenth decimal, and take a 60th second into the next minute.
fn is_plain_time(text: &str) -> bool {
    let (day, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let (time, fraction) = time.split_once('.').unwrap_or((time, "0"));
    let is_number =
        |part: &str, most: usize| part.len() <= most && part.bytes().all(|byte| byte.is_ascii_digit());
    day.split('-').all(|part| is_number(part, 4))
        && time.split(':').all(|part| is_number(part, 2) && part != "60")
        && is_number(fraction, 9)
}

fn whole_file(file: &Path, message: String) -> Problem {
    Problem { file: file.to_owned(), row: None, column: None, message }
}

/// An exact match, or else one in another case.
fn find_name(names: &[&str], wanted: &str) -> Option<usize> {
    let exact = names.iter().position(|&name| name == wanted);
    exact.or_else(|| names.iter().position(|name| name.eq_ignore_ascii_case(wanted)))
}

/// The start of a text, safe to print.
fn quoted(text: &str) -> String {
    const MAX_CHARS: usize = 40;
    let start: String = text.chars().take(MAX_CHARS).collect();
    format!("'{}{}'", start.escape_debug(), if start.len() < text.len() { "..." } else { "" })
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.file.display())?;
        if let Some(RowPlace { number, line }) = self.row {
            write!(f, ", row {number}")?;
            line.map_or(Ok(()), |line| write!(f, " (line {line})"))?;
        }
        if let Some(column) = &self.column {
            write!(f, ", column {column}")?;
        }
        write!(f, ": {}", self.message)
    }
}
