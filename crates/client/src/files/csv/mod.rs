//! Delimited text with a header line. What `COPY` takes is read as `COPY` reads it, or is refused.
//!
//! An empty field is NULL, and `""` is the empty string.

mod records;
pub mod vocabulary;

use std::io::{BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;
use records::{Record, Records};
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Type};

use super::column::null_or_text;
use super::{Dialect, Problem, Sink};

const NAME_THE_ENCODING: &str = "name another encoding, as in --encoding windows-1252";

/// The lines are laid out as `dialect` says. What their fields mean is for `sink` to say.
pub(super) fn read(
    input: &mut dyn Read,
    dialect: &Dialect,
    sink: &mut Sink<'_, '_, '_>,
) -> Result<(), Problem> {
    let text = DecodeReaderBytesBuilder::new()
        .encoding(dialect.encoding)
        .utf8_passthru(dialect.encoding.is_none())
        .bom_override(true)
        .strip_bom(true)
        .build(input);
    let mut records = Records::new(BufReader::with_capacity(1 << 16, text), dialect);
    let mut rows = read_header(&mut records, dialect, sink)?;
    while let Some(record) = records.next().map_err(|error| sink.unreadable(error))? {
        rows.take(record, sink)?;
    }
    Ok(())
}

fn read_header<'d>(
    records: &mut Records<impl BufRead>,
    dialect: &'d Dialect,
    sink: &mut Sink<'_, '_, '_>,
) -> Result<Rows<'d>, Problem> {
    let header = records.header(dialect.skipped_lines).map_err(|error| sink.unreadable(error))?;
    let empty = || sink.problem("it is empty; even a file with no rows needs a header line".to_owned());
    let header = header.ok_or_else(empty)?;
    let names: Result<Vec<&str>, _> = header.fields().map(|(name, _)| str::from_utf8(name)).collect();
    let names = names.map_err(|_| {
        sink.unreadable(format!(
            "it is neither Parquet nor UTF-8 text; save it as one of those, or {NAME_THE_ENCODING}"
        ))
    })?;
    if let Some(why) = header.bad_quotes {
        return Err(sink.problem(format!("line {} must be the header, but {why}", header.line)));
    }
    // `COPY` would take the blank line for the header, and the one name for a row.
    if names.len() == 1 && header.line > dialect.skipped_lines + 1 {
        let (line, lines) = (dialect.skipped_lines + 1, header.line - 1);
        return Err(sink
            .problem(format!("line {line} must be the header, but it is blank; give --skip-lines {lines}")));
    }
    let columns = sink.match_header(&names, str::is_empty)?;
    // A first column with no name has the row numbers of R or pandas.
    let unnamed =
        (1..names.len()).filter(|&place| names[place].trim().is_empty() && !dialect.ignores_extra_columns);
    let (unnamed, quotes_texts) = (unnamed.collect(), header.is_all_quoted());

    let in_file = || columns.iter().flatten().map(|&column| &sink.table.columns[column]);
    let has_number = in_file().any(|column| column.ty.scale().is_some());
    let needs_value = in_file().any(|column| !column.nullable || column.name == HOSPITAL_COLUMN);
    let keeps_empty_rows = dialect.keeps_empty_rows.or(needs_value.then_some(false));
    // Where a comma comes before the decimals, spreadsheets put semicolons between fields, or tabs.
    let delimiter = records.delimiter();
    for (reader, column) in sink.columns.iter_mut().zip(&sink.table.columns) {
        let is_odd = |scale| delimiter == b';' || delimiter != b',' && scale < 3;
        reader.doubts_points = dialect.decimal_mark.is_none() && column.ty.scale().is_some_and(is_odd);
    }
    let is_settled = [&dialect.nulls, &dialect.not_nulls].iter().any(|marks| marks.contains(&String::new()));
    let empty_quotes = (!is_settled).then_some(EmptyQuotes { may_be_null: quotes_texts, is_in_text: false });
    let may_quote_all = quotes_texts && has_number;
    Ok(Rows { dialect, columns, unnamed, keeps_empty_rows, may_quote_all, empty_quotes })
}

/// Turns the records after a header into rows.
struct Rows<'d> {
    dialect: &'d Dialect,
    /// For each field, its column in the table.
    columns: Vec<Option<usize>>,
    /// The fields that have no name, and must be empty.
    unnamed: Vec<usize>,
    keeps_empty_rows: Option<bool>,
    /// Whether a row with every field in quotes shows an exporter that would quote its mark for NULL too.
    may_quote_all: bool,
    /// Unless the hospital has said what `""` is.
    empty_quotes: Option<EmptyQuotes>,
}

/// What a file has shown of `""`. It is in doubt once both hold.
struct EmptyQuotes {
    /// The exporter quotes what needs no quotes, or has written `""` for a number or a date.
    may_be_null: bool,
    is_in_text: bool,
}

impl Rows<'_> {
    fn take(&mut self, record: &Record, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
        // With one column, a blank line is how a NULL is written. Otherwise it is no row.
        let is_empty = self.columns.len() > 1 && record.is_empty();
        if is_empty && (record.len() == 1 || self.keeps_empty_rows == Some(false)) {
            return Ok(());
        }
        sink.begin_row(Some(record.line));
        if let Some(why) = self.fault(record, is_empty) {
            return sink.report(None, why);
        }
        let heeds_quotes = !(self.may_quote_all && record.is_all_quoted());
        for ((field, is_quoted), &column) in record.fields().zip(&self.columns) {
            let Some(column) = column else { continue };
            // The decoder puts U+FFFD in the place of what it cannot read.
            let is_sound =
                |text: &&str| self.dialect.encoding.is_none() || !text.contains(char::REPLACEMENT_CHARACTER);
            let Some(text) = str::from_utf8(field).ok().filter(is_sound) else {
                let encoding = self.dialect.encoding.map_or("UTF-8", |encoding| encoding.name());
                return sink.report(Some(column), format!("must be {encoding}; or {NAME_THE_ENCODING}"));
            };
            let ty = sink.table.columns[column].ty;
            match text {
                "" if !is_quoted => sink.set(column, Datum::Null),
                "" if self.empty_quotes.as_mut().is_some_and(|seen| seen.is_in_doubt_after(ty)) => {
                    sink.report(Some(column), format!("in this file's texts, {}", null_or_text("")))?;
                }
                _ => sink.set_text(column, text, is_quoted && heeds_quotes)?,
            }
        }
        sink.end_row()
    }

    /// Why a record cannot be read as values at all.
    fn fault(&self, record: &Record, is_empty: bool) -> Option<String> {
        let is_filled =
            |&place: &usize| record.fields().nth(place).is_some_and(|(field, _)| !field.is_empty());
        Some(if let Some(why) = record.bad_quotes {
            why.to_owned()
        } else if record.is_bare("\\.") {
            "a line of \\. ends the rows for PostgreSQL; remove it, or quote it if it is a value".to_owned()
        } else if record.len() != self.columns.len() {
            format!("it has {} fields, but the header has {}", record.len(), self.columns.len())
        } else if is_empty && self.keeps_empty_rows.is_none() {
            "all its fields are empty; give --empty-rows skip, or --empty-rows keep if it is a row of NULLs"
                .to_owned()
        } else {
            let place = self.unnamed.iter().copied().find(is_filled)? + 1;
            format!("field {place} has a value, and no name in the header; --ignore-extra-columns skips it")
        })
    }
}

impl EmptyQuotes {
    /// Notes one in a column of this type.
    fn is_in_doubt_after(&mut self, ty: Type) -> bool {
        match ty {
            Type::Text { .. } => self.is_in_text = true,
            _ => self.may_be_null = true,
        }
        self.is_in_text && self.may_be_null
    }
}
