//! Takes rows from the readers, matches their columns with a table's, and passes them to the batch's builder.

use std::collections::BTreeMap;
use std::fmt;

use trefoil_ingest::{BatchBuilder, Violation};
use trefoil_schema::{Column, Datum, HOSPITAL_COLUMN, Privacy, Schema, Table};

use super::column::ColumnReader;
use super::identifiers::Rounding;
use super::problem::quoted;
use super::{Action, Dialect, Keys, OnProblem, Portion, Problem, Relief, RowPlace, STRIDE_ROWS, guards};

/// One pass over all the sources of an export.
pub(super) struct Reading<'a, 'schema> {
    schema: &'a Schema,
    pub(super) dialect: &'a Dialect,
    builder: &'a mut BatchBuilder<'schema>,
    keys: &'a mut Keys,
    relief: Relief<'a, 'schema>,
    on_problem: OnProblem<'a>,
    pushed_rows: u64,
    pub(super) good_rows: u64,
    /// One for each source so far.
    pub(super) portions: Vec<Portion>,
    /// What earlier sources have shown, by the numbers of a table and its column.
    roundings: BTreeMap<(usize, usize), Rounding>,
}

impl<'a, 'schema> Reading<'a, 'schema> {
    pub(super) fn new(
        schema: &'a Schema,
        dialect: &'a Dialect,
        builder: &'a mut BatchBuilder<'schema>,
        keys: &'a mut Keys,
        relief: Relief<'a, 'schema>,
        on_problem: OnProblem<'a>,
    ) -> Self {
        Reading {
            schema,
            dialect,
            builder,
            keys,
            relief,
            on_problem,
            pushed_rows: 0,
            good_rows: 0,
            portions: Vec::new(),
            roundings: BTreeMap::new(),
        }
    }

    /// Takes the rows that `read` finds in one `source`.
    pub(super) fn take(
        &mut self,
        action: &Action,
        source: impl fmt::Display,
        read: impl FnOnce(&mut Sink<'_, 'a, 'schema>) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let taken = Sink::open(self, action, source.to_string()).and_then(|mut sink| {
            read(&mut sink)?;
            sink.close()
        });
        taken.or_else(|problem| self.report(problem))
    }

    pub(super) fn report(&mut self, problem: Problem) -> Result<(), Problem> {
        (self.on_problem)(problem)
    }
}

/// Takes the rows of one source from its reader, which begins each row, sets its values, and ends it.
pub(super) struct Sink<'r, 'a, 'schema> {
    reading: &'r mut Reading<'a, 'schema>,
    source: String,
    pub(super) table: &'a Table,
    table_number: usize,
    /// The list that gets each row's key.
    list: Option<usize>,
    /// In the order of the table, like `values`.
    pub(super) columns: Vec<ColumnReader<'a>>,
    pub(super) row: RowPlace,
    values: Vec<Datum>,
    /// The columns of this row that have been reported.
    faulty: Vec<Option<usize>>,
}

impl<'r, 'a, 'schema> Sink<'r, 'a, 'schema> {
    fn open(reading: &'r mut Reading<'a, 'schema>, action: &Action, source: String) -> Result<Self, Problem> {
        let Reading { schema, dialect, .. } = *reading;
        let (table_number, list) =
            destination(schema, action).map_err(|why| Problem::of_source(&source, why))?;
        let mut all_columns = schema.tables.iter().flat_map(|table| &table.columns);
        if dialect.token_key.is_some() && !all_columns.any(|column| column.privacy == Privacy::Patient) {
            return Err(Problem::of_source(
                source,
                "the schema has no patient column for --token-key".to_owned(),
            ));
        }
        let table = &schema.tables[table_number];
        let portion = Portion::empty(schema, action, table, &source);
        reading.keys.begin(&source, table, &portion.action);
        reading.portions.push(portion);
        let keys = table.unique_keys.iter().flat_map(|key| &key.columns).chain(&table.row_key);
        let reader = |(number, column)| {
            let is_in_key = matches!(action, Action::Delete(_)) || keys.clone().any(|&key| key == number);
            let mut reader = ColumnReader::new(column, dialect, is_in_key);
            if let Some(identifiers) = &mut reader.identifiers {
                identifiers.rounding = reading.roundings.remove(&(table_number, number)).unwrap_or_default();
            }
            reader
        };
        let columns = table.columns.iter().enumerate().map(reader).collect();
        let (row, values) = (RowPlace::default(), vec![Datum::Null; table.columns.len()]);
        Ok(Sink { reading, source, table, table_number, list, columns, row, values, faulty: Vec::new() })
    }

    pub(super) fn dialect(&self) -> &'a Dialect {
        self.reading.dialect
    }

    /// For each column of the source, its number in the table, unless it is skipped. One that the table lacks may be
    /// skipped if it `is_spare`.
    pub(super) fn match_header(
        &self,
        header: &[&str],
        is_spare: impl Fn(&str) -> bool,
    ) -> Result<Vec<Option<usize>>, Problem> {
        let names: Vec<&str> = self.table.columns.iter().map(|column| column.name.as_str()).collect();
        let refuse = |why: String, advice: &str| {
            Err(self.problem(format!(
                "{why}; the columns of {} are {}{advice}",
                self.table.name,
                names.join(", ")
            )))
        };
        let former_names: Vec<&str> = self.table.former_names.keys().map(String::as_str).collect();
        let successor = |name| Some(&self.table.former_names[former_names[find_name(&former_names, name)?]]);
        let number_of =
            |name| find_name(&names, name).or_else(|| self.table.column_number(successor(name)?.as_ref()?));
        let unguarded = Vec::from_iter(header.iter().map(|name| guards::removed(name, self.dialect())));
        let numbers: Vec<_> = unguarded.iter().map(|(name, _)| number_of(name.trim())).collect();
        let is_header = numbers.iter().any(Option::is_some);
        for (place, (name, number)) in header.iter().zip(&numbers).enumerate() {
            let unknown = || {
                let (within, guard) = &unguarded[place];
                let guarded = guard.and_then(|guard| guard.doubt(within, self.dialect()));
                guarded.unwrap_or_else(|| format!("it has an unknown column {}", quoted(name)))
            };
            match number {
                Some(_) if numbers[..place].contains(number) => {
                    return refuse(format!("it has the column {name} twice"), "");
                }
                None if !is_header => {
                    return refuse(
                        unknown(),
                        "; a text file needs a header, which --skip-lines, --delimiter or --encoding may find",
                    );
                }
                None if successor(name.trim()).is_some() => {}
                None if !is_spare(name.trim()) && !self.dialect().ignores_extra_columns => {
                    return refuse(unknown(), "; --ignore-extra-columns skips all others");
                }
                _ => {}
            }
        }
        if let Some(doubt) =
            numbers.iter().flatten().find_map(|&number| self.columns[number].doubt_of_tokens())
        {
            return Err(self.problem(doubt));
        }
        // No opt-out list could reach the rows of a file that does not say whose they are.
        let can_be_null = |column: &Column| {
            column.nullable
                && !column.has_default
                && column.name != HOSPITAL_COLUMN
                && column.privacy != Privacy::Patient
        };
        let may_lack = |column: &Column| {
            can_be_null(column) && (column.is_added || self.dialect().allows_missing_columns)
        };
        let mut columns = self.table.columns.iter().enumerate();
        match columns.find(|&(number, column)| !numbers.contains(&Some(number)) && !may_lack(column)) {
            Some((_, missing)) => refuse(
                format!("it lacks the column {}", missing.name),
                match missing.privacy {
                    Privacy::Patient => "; that is the patient's column, by which opt-out lists find rows",
                    _ if can_be_null(missing) => "; --allow-missing-columns makes it NULL",
                    _ => "",
                },
            ),
            None => Ok(numbers),
        }
    }

    pub(super) fn begin_row(&mut self, line: Option<u64>) {
        self.row = RowPlace { number: self.row.number + 1, line };
        self.faulty.clear();
    }

    /// Sets a value that came with a type.
    pub(super) fn set(&mut self, column: usize, value: Datum) {
        self.values[column] = self.columns[column].or_null(value);
    }

    /// Sets the value that a text spells. See [`ColumnReader::read`].
    pub(super) fn set_text(&mut self, column: usize, text: &str, is_literal: bool) -> Result<(), Problem> {
        match self.columns[column].read(self.row, text, is_literal) {
            Ok(value) => self.values[column] = value,
            Err(doubt) => self.report(Some(column), doubt)?,
        }
        Ok(())
    }

    pub(super) fn end_row(&mut self) -> Result<(), Problem> {
        self.columns
            .iter_mut()
            .zip(&self.values)
            .for_each(|(reader, value)| reader.note_value(self.row, value));
        let Err(violations) = self.reading.builder.push(self.table_number, &self.values) else {
            return self.count_row().map_err(|error| self.problem(error.to_string()));
        };
        let news = violations.into_iter().filter(|violation| !self.faulty.contains(&Some(violation.column)));
        let messages: Vec<_> = news.map(|violation| (violation.column, self.explain(violation))).collect();
        messages.into_iter().try_for_each(|(column, message)| self.report(Some(column), message))
    }

    fn count_row(&mut self) -> std::io::Result<()> {
        let reading = &mut *self.reading;
        if self.faulty.is_empty() {
            reading.good_rows += 1;
            let portion = reading.portions.last_mut().expect("the source has one");
            portion.tally.add(&self.table.columns, &self.values);
            reading.keys.add(self.table, self.row, &self.values)?;
        }
        if let Some(list) = self.list {
            let key = Vec::from_iter(self.table.row_key.iter().map(|&column| self.values[column].clone()));
            reading.builder.push(list, &key).expect("a good row has a good key");
        }
        reading.pushed_rows += 1;
        if reading.pushed_rows.is_multiple_of(STRIDE_ROWS) {
            (reading.relief)(reading.builder)
        } else {
            Ok(())
        }
    }

    fn explain(&self, Violation { column, rule }: Violation) -> String {
        let found = match &self.values[column] {
            Datum::Null => "an empty value".to_owned(),
            Datum::Text(text) => match self.columns[column].advice(text) {
                Some(advice) => format!("{}; {advice}", quoted(text)),
                None => quoted(text),
            },
            other => other.to_string(),
        };
        format!("{rule}, but found {found}")
    }

    /// Reports a problem of the current row.
    pub(super) fn report(&mut self, column: Option<usize>, message: String) -> Result<(), Problem> {
        self.faulty.push(column);
        if let Some(column) = column {
            self.values[column] = Datum::Null;
        }
        let column = column.map(|column| self.table.columns[column].name.clone());
        self.reading.report(Problem { row: Some(self.row), column, ..self.problem(message) })
    }

    fn close(mut self) -> Result<(), Problem> {
        for column in 0..self.columns.len() {
            if let Some((row, doubt)) = self.columns[column].doubt() {
                self.row = row;
                self.report(Some(column), doubt)?;
            }
            if let Some(identifiers) = self.columns[column].identifiers.take() {
                self.reading.roundings.insert((self.table_number, column), identifiers.rounding.carried_on());
            }
        }
        Ok(())
    }

    pub(super) fn problem(&self, message: String) -> Problem {
        Problem::of_source(&self.source, message)
    }

    pub(super) fn unreadable(&self, error: impl fmt::Display) -> Problem {
        Problem::unreadable(&self.source, error)
    }
}

/// The table of a batch's `schema` that gets a source's rows, and the list that gets their keys.
fn destination(schema: &Schema, action: &Action) -> Result<(usize, Option<usize>), String> {
    let name = action.table();
    let tables = &schema.tables[..schema.tables.len() - schema.list_count()];
    let names: Vec<&str> = tables.iter().map(|table| table.name.as_str()).collect();
    let number = || {
        find_name(&names, name)
            .ok_or_else(|| format!("there is no table {name}; the tables are {}", names.join(", ")))
    };
    let list = || {
        schema.table_number(&tables[number()?].deletions_name()).ok_or(format!(
            "{name} has no key by which to correct it. The schema can give it a PRIMARY KEY, or \
             COMMENT ON TABLE {name} IS 'trefoil: key (COLUMN, ...)'; until then, send a whole batch with --replaces"
        ))
    };
    Ok(match action {
        Action::Insert(_) => (number()?, None),
        Action::Update(_) => (number()?, Some(list()?)),
        Action::Delete(_) => (list()?, None),
        Action::Withdraw => {
            let why = "patients can withdraw only if the schema has columns of patients, one of which admits the values of all";
            (schema.table_number(name).ok_or(why)?, None)
        }
    })
}

/// An exact match, or else one in another case.
fn find_name(names: &[&str], wanted: &str) -> Option<usize> {
    let exact = names.iter().position(|&name| name == wanted);
    exact.or_else(|| names.iter().position(|name| name.eq_ignore_ascii_case(wanted)))
}
