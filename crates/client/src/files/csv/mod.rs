//! Delimited text with a header line. What `COPY` takes is read as `COPY` reads it, or is refused.
//!
//! An empty field is NULL, and `""` is the empty string.

mod backslashes;
mod marks;
mod records;
mod spans;
pub mod vocabulary;

use std::io::{BufRead, BufReader, Read};

use backslashes::{Backslashes, SAY_WHAT_THEY_ARE};
use marks::Marks;
use records::{Record, Records};
use trefoil_schema::{Datum, HOSPITAL_COLUMN, Type};

use super::column::null_or_text;
use super::dialect::{is_among, settles_empty_texts};
use super::encoding::decoded;
use super::problem::quoted;
use super::{Dialect, Encoding, Escapes, Problem, RowPlace, Sink};

const NAME_THE_ENCODING: &str =
    "name another encoding, as in --encoding windows-1252, or cp850 for a console program of Windows";
const SKIP_ROW_NAMES: &str =
    "; if each row begins with its name or number, as from R's write.table, give --row-names";

/// The lines are laid out as `dialect` says. What their fields mean is for `sink` to say.
pub(super) fn read(
    input: &mut dyn Read,
    dialect: &Dialect,
    sink: &mut Sink<'_, '_, '_>,
) -> Result<(), Problem> {
    let mut start = Vec::new();
    input.take(3).read_to_end(&mut start).map_err(|error| sink.unreadable(error))?;
    let encoding = Encoding::of_file(&start, dialect.encoding);
    let text = decoded(start.chain(input), encoding);
    let mut records = Records::new(BufReader::with_capacity(1 << 16, text), dialect);
    let mut rows = read_header(&mut records, dialect, encoding, sink)?;
    while let Some(record) = records.next().map_err(|error| sink.unreadable(error))? {
        rows.take(record, sink)?;
    }
    if let Some(why) = records.spans.doubt().filter(|_| dialect.has_quoting.is_none()) {
        return Err(sink.problem(why));
    }
    let garbled = if let Garbling::Suspect(doubt) = rows.garbling { Some(doubt) } else { None };
    let backslashes = rows.backslashes.doubt(dialect, records.delimiter());
    garbled.into_iter().chain(backslashes).chain(rows.marks.doubt(dialect)).try_for_each(
        |(row, column, why)| {
            sink.row = row;
            sink.report(Some(column), why)
        },
    )
}

fn read_header<'d>(
    records: &mut Records<impl BufRead>,
    dialect: &'d Dialect,
    encoding: Option<Encoding>,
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
    let columns = sink.match_header(&names, str::is_empty)?;
    // A first column with no name has the row numbers of R or pandas.
    let unnamed =
        (1..names.len()).filter(|&place| names[place].trim().is_empty() && !dialect.ignores_extra_columns);
    let (unnamed, quotes_texts) = (unnamed.collect(), header.is_all_quoted());
    let header_line = header.line;
    // `COPY` would take the blank line for the header, and the one name for a row.
    if columns.len() == 1 && !records.has_hint && header_line > dialect.skipped_lines + 1 {
        let (line, lines) = (dialect.skipped_lines + 1, header_line - 1);
        return Err(sink
            .problem(format!("line {line} must be the header, but it is blank; give --skip-lines {lines}")));
    }

    let in_file = || columns.iter().flatten().map(|&column| &sink.table.columns[column]);
    let needs_value = in_file().any(|column| !column.nullable || column.name == HOSPITAL_COLUMN);
    let keeps_empty_rows = dialect.keeps_empty_rows.or(needs_value.then_some(false));
    // Where a comma comes before the decimals, spreadsheets put semicolons between fields, or tabs. One column shows neither.
    let delimiter = records.delimiter();
    for (reader, column) in sink.columns.iter_mut().zip(&sink.table.columns) {
        let is_odd = |scale| columns.len() == 1 || delimiter == b';' || delimiter != b',' && scale < 3;
        reader.doubts_points = dialect.decimal_mark.is_none() && column.ty.scale().is_some_and(is_odd);
    }
    if let [Some(only)] = columns[..]
        && let Some(identifiers) = sink.columns[only].identifiers.as_mut()
        && dialect.delimiter.is_none()
    {
        identifiers.watch_fields();
    }
    // A row that is cut within its last field has all its fields, and the rest may pass for another row.
    let may_end_in_text = columns.last().copied().flatten().is_none_or(|last| sink.columns[last].is_text());
    records.shows_cut_rows =
        !may_end_in_text && (columns.len() > 1 || in_file().any(|column| column.names_patients()));
    let empty_quotes = (!settles_empty_texts(dialect))
        .then_some(EmptyQuotes { may_be_null: quotes_texts, is_in_text: false });
    Ok(Rows {
        dialect,
        encoding,
        garbling: Garbling::Unseen,
        columns,
        unnamed,
        keeps_empty_rows,
        quotes_texts,
        empty_quotes,
        has_row_names: dialect.has_row_names,
        marks: Marks::default(),
        backslashes: Backslashes::default(),
    })
}

/// Turns the records after a header into rows.
struct Rows<'d> {
    dialect: &'d Dialect,
    /// Unless it is UTF-8.
    encoding: Option<Encoding>,
    garbling: Garbling,
    /// For each field, its column in the table.
    columns: Vec<Option<usize>>,
    /// The fields that have no name, and must be empty.
    unnamed: Vec<usize>,
    keeps_empty_rows: Option<bool>,
    /// Whether the header's names all have quotes.
    quotes_texts: bool,
    /// Whether each row begins with a field that the header lacks. The first row may show that.
    has_row_names: bool,
    marks: Marks,
    backslashes: Backslashes,
    /// Unless the hospital has said what `""` is.
    empty_quotes: Option<EmptyQuotes>,
}

/// Whether a file that is read in another encoding is UTF-8. Text in another is next to never sound as UTF-8.
enum Garbling {
    /// Nothing has shown either.
    Unseen,
    /// All has been UTF-8. It has the row, the column and the message for the first text beyond ASCII.
    Suspect((RowPlace, usize, String)),
    Refuted,
}

impl Garbling {
    fn note(&mut self, encoding: Encoding, text: &str, row: RowPlace, column: usize) {
        if matches!(self, Garbling::Refuted) || text.is_ascii() {
            return;
        }
        match (encoding.as_utf_8(text), &self) {
            (None, _) => *self = Garbling::Refuted,
            (Some(meant), Garbling::Unseen) if encoding.is_belied_by(&meant) => {
                let why = format!(
                    "the file seems to be UTF-8, and --encoding {} would turn {} into {}; leave the option out, or save \
                     each UTF-8 file with a byte order mark, which prevails over it. If the file is not UTF-8, convert it",
                    encoding.name(),
                    quoted(&meant),
                    quoted(text),
                );
                *self = Garbling::Suspect((row, column, why));
            }
            (Some(_), _) => {}
        }
    }
}

/// What a file has shown of `""`. It is in doubt once both hold.
struct EmptyQuotes {
    /// The exporter quotes what needs no quotes, or has written `""` for a number or a date.
    may_be_null: bool,
    is_in_text: bool,
}

impl Rows<'_> {
    fn take(&mut self, record: &Record, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
        // With one column that can be NULL, a blank line is how that is written. Otherwise it is no row.
        let is_wide = self.columns.len() > 1;
        if record.is_empty() && (is_wide && record.len() == 1 || self.keeps_empty_rows == Some(false)) {
            return Ok(());
        }
        sink.begin_row(Some(record.line));
        self.has_row_names |= sink.row.number == 1 && self.shows_row_numbers(record);
        if let Some(why) = self.fault(record, sink.row.number, is_wide && record.is_empty()) {
            let may_be_escape =
                self.dialect.escapes.is_none() && record.has_backslash() && !record.is_bare("\\.");
            return sink
                .report(None, if may_be_escape { format!("{why}; {SAY_WHAT_THEY_ARE}") } else { why });
        }
        let mut fields = Vec::with_capacity(self.columns.len());
        for ((field, is_quoted), &column) in
            record.fields().skip(self.has_row_names.into()).zip(&self.columns)
        {
            let Some(column) = column else { continue };
            let is_sound = |text: &&str| self.encoding.is_none_or(|encoding| encoding.has_read(text));
            let Some(text) = str::from_utf8(field).ok().filter(is_sound) else {
                let encoding = self.encoding.map_or("UTF-8", Encoding::name);
                let advice = if self.encoding.is_some_and(Encoding::is_utf_16) {
                    "the file is cut short or damaged".to_owned()
                } else {
                    format!("or {NAME_THE_ENCODING}")
                };
                return sink.report(Some(column), format!("must be {encoding}; {advice}"));
            };
            if let Some(encoding) = self.encoding {
                self.garbling.note(encoding, text, sink.row, column);
            }
            let is_text = sink.columns[column].is_text();
            self.marks.note(self.dialect, text, is_quoted, is_text);
            self.backslashes.note(text, is_quoted, is_text, (sink.row, column));
            fields.push((column, text, is_quoted));
        }
        fields
            .into_iter()
            .try_for_each(|(column, text, is_quoted)| self.set(column, text, is_quoted, sink))?;
        sink.end_row()
    }

    fn set(
        &mut self,
        column: usize,
        text: &str,
        is_quoted: bool,
        sink: &mut Sink<'_, '_, '_>,
    ) -> Result<(), Problem> {
        let (dialect, ty, is_text) =
            (self.dialect, sink.table.columns[column].ty, sink.columns[column].is_text());
        let is_text_format = dialect.escapes == Some(Escapes::Anywhere);
        let is_trimmed_away = is_quoted && dialect.keeps_spaces == Some(false) && text.trim().is_empty();
        match if is_trimmed_away && !is_among(&dialect.nulls, text) { "" } else { text } {
            "" if !is_quoted && is_text && is_text_format => sink.set_text(column, "", true),
            text if !is_quoted && (text.is_empty() || is_text_format && text == "\\N") => {
                sink.set(column, Datum::Null);
                Ok(())
            }
            "" if self.empty_quotes.as_mut().is_some_and(|seen| seen.is_in_doubt_after(ty)) => {
                sink.report(Some(column), format!("in this file's texts, {}", null_or_text("")))
            }
            text => {
                let is_null = is_trimmed_away && !text.is_empty();
                let is_literal =
                    is_quoted && is_text && !is_null && self.marks.is_value(dialect, text, sink.row, column);
                sink.set_text(column, text, is_literal)
            }
        }
    }

    /// Whether a first row has its number in a field too many, as a text, from an exporter that quotes only texts.
    fn shows_row_numbers(&self, record: &Record) -> bool {
        self.quotes_texts
            && record.len() == self.columns.len() + 1
            && is_numbered(record, 1)
            && !record.is_all_quoted()
            && record.fields().last() != Some((b"", false))
    }

    /// Why a record cannot be read as values at all.
    fn fault(&self, record: &Record, number: u64, is_empty: bool) -> Option<String> {
        let skipped = usize::from(self.has_row_names);
        let is_filled =
            |&place: &usize| record.fields().nth(skipped + place).is_some_and(|(field, _)| !field.is_empty());
        Some(if let Some(why) = record.bad_quotes {
            why.to_owned()
        } else if record.is_bare("\\.") {
            "a line of \\. ends the rows for PostgreSQL; remove it, or quote it if it is a value".to_owned()
        } else if record.len() != skipped + self.columns.len() {
            let advice = match self.has_row_names {
                true => ", after each row's name",
                false
                    if number == 1
                        && record.len() == self.columns.len() + 1
                        && record.fields().last() != Some((b"", false)) =>
                {
                    SKIP_ROW_NAMES
                }
                false => "",
            };
            format!("it has {} fields, but the header has {}{advice}", record.len(), self.columns.len())
        } else if self.has_row_names && !self.dialect.has_row_names && !is_numbered(record, number) {
            format!("it has a field more than the header, which is not its number{SKIP_ROW_NAMES}")
        } else if is_empty && self.keeps_empty_rows.is_none() {
            "all its fields are empty; give --empty-rows skip, or --empty-rows keep if it is a row of NULLs"
                .to_owned()
        } else {
            let place = self.unnamed.iter().copied().find(is_filled)? + skipped + 1;
            format!("field {place} has a value, and no name in the header; --ignore-extra-columns skips it")
        })
    }
}

fn is_numbered(record: &Record, number: u64) -> bool {
    record.fields().next() == Some((number.to_string().as_bytes(), true))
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
