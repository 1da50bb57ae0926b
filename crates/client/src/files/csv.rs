//! CSV with a header line, as PostgreSQL and DuckDB write it. A file is read as `COPY` reads it, or is refused.
//!
//! An empty field is NULL, and `""` is the empty string.

use std::io::{self, BufRead};

use trefoil_schema::Datum;

use super::{Problem, Sink, spelled, whole_file};

/// A quote that is never closed must not pull a whole file into memory.
const LONGEST_RECORD_BYTES: usize = 1 << 24;
/// Nor must a file with no line breaks.
const MAX_FIELDS: usize = 1 << 16;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) fn read(mut input: impl BufRead, sink: &mut Sink<'_, '_>) -> Result<(), Problem> {
    if input.fill_buf().map_err(|error| sink.unreadable(error))?.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    let mut records = Records { input, line: 1, line_end: None, record: Record::default() };
    let empty = || "it is empty; even a file with no rows needs a header line".to_owned();
    let header = records.next().map_err(|error| sink.unreadable(error))?;
    let header = header.ok_or_else(|| whole_file(sink.file, empty()))?;
    let names: Result<Vec<&str>, _> =
        header.fields().map(|field| str::from_utf8(field.unwrap_or_default())).collect();
    let names = names.map_err(|_| sink.unreadable("it is neither Parquet nor UTF-8 text"))?;
    if let Some(why) = header.bad_quotes.or(header.is_bare("").then_some("it is blank")) {
        return Err(whole_file(sink.file, format!("line 1 must be the header, but {why}")));
    }
    let columns = sink.match_header(&names)?;

    let mut values = vec![Datum::Null; sink.table.columns.len()];
    while let Some(record) = records.next().map_err(|error| sink.unreadable(error))? {
        // With one column, a blank line is how a NULL is written. Otherwise it is no row.
        if record.is_bare("") && columns.len() > 1 {
            continue;
        }
        match parse(record, &columns, sink, &mut values) {
            Ok(()) => sink.row(Some(record.line), &values)?,
            Err((column, message)) => sink.malformed_row(record.line, column, message)?,
        }
    }
    Ok(())
}

fn parse(
    record: &Record,
    columns: &[usize],
    sink: &Sink<'_, '_>,
    values: &mut [Datum],
) -> Result<(), (Option<usize>, String)> {
    let marker = "a line of \\. ends the rows for PostgreSQL; remove it, or quote it if it is a value";
    if let Some(why) = record.bad_quotes.or(record.is_bare("\\.").then_some(marker)) {
        return Err((None, why.to_owned()));
    }
    if record.ends.len() != columns.len() {
        return Err((
            None,
            format!("it has {} fields, but the header has {}", record.ends.len(), columns.len()),
        ));
    }
    for (field, &column) in record.fields().zip(columns) {
        let text =
            field.map(str::from_utf8).transpose().map_err(|_| (Some(column), "must be UTF-8".to_owned()))?;
        values[column] = text.map_or(Datum::Null, |text| spelled(sink.table.columns[column].ty, text));
    }
    Ok(())
}

#[derive(Default)]
struct Record {
    /// The fields end to end, with their quoting undone.
    bytes: Vec<u8>,
    /// Where each field ends, and whether it was quoted.
    ends: Vec<(usize, bool)>,
    bad_quotes: Option<&'static str>,
    line: u64,
}

impl Record {
    /// `None` is NULL.
    fn fields(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.ends.iter().scan(0, |start, &(end, is_quoted)| {
            let field = &self.bytes[std::mem::replace(start, end)..end];
            Some((is_quoted || !field.is_empty()).then_some(field))
        })
    }

    /// Whether its whole line is this text, with no quotes.
    fn is_bare(&self, text: &str) -> bool {
        self.ends == [(text.len(), false)] && self.bytes == text.as_bytes() && self.bad_quotes.is_none()
    }

    fn end_field(&mut self, quoting: Quoting) {
        self.bad_quotes = self.bad_quotes.or(quoting.fault());
        self.ends.push((self.bytes.len(), quoting == Quoting::Closed));
    }
}

struct Records<R> {
    input: R,
    line: u64,
    /// How the header's line ends. So must all others, since a stray line break would cut a row in two.
    line_end: Option<&'static str>,
    record: Record,
}

impl<R: BufRead> Records<R> {
    fn next(&mut self) -> io::Result<Option<&Record>> {
        if self.peek()?.is_none() {
            return Ok(None);
        }
        self.record.bytes.clear();
        self.record.ends.clear();
        (self.record.bad_quotes, self.record.line) = (None, self.line);
        let mut quoting = Quoting::Unknown;
        while let Some(byte) = self.peek()? {
            self.input.consume(1);
            match byte {
                b',' if quoting != Quoting::Open => {
                    self.record.end_field(std::mem::replace(&mut quoting, Quoting::Unknown));
                }
                b'\r' | b'\n' if quoting != Quoting::Open => {
                    self.end_line(byte)?;
                    break;
                }
                b'"' if matches!(quoting, Quoting::Unknown | Quoting::Open) => quoting = quoting.after(byte),
                _ => {
                    self.line += u64::from(byte == b'\n' || byte == b'\r' && self.peek()? != Some(b'\n'));
                    self.record.bytes.push(byte);
                    quoting = quoting.after(byte);
                }
            }
            if self.record.ends.len() > MAX_FIELDS || self.record.bytes.len() > LONGEST_RECORD_BYTES {
                return Err(io::Error::other(format!("the row on line {} never ends", self.record.line)));
            }
        }
        self.record.end_field(quoting);
        Ok(Some(&self.record))
    }

    fn peek(&mut self) -> io::Result<Option<u8>> {
        Ok(self.input.fill_buf()?.first().copied())
    }

    /// Reads the rest of the line break that began with `first`.
    fn end_line(&mut self, first: u8) -> io::Result<()> {
        let end = match (first, self.peek()?) {
            (b'\r', Some(b'\n')) => {
                self.input.consume(1);
                "a carriage return and a line feed"
            }
            (b'\r', _) => "a carriage return",
            _ => "a line feed",
        };
        let (usual, line) = (*self.line_end.get_or_insert(end), self.line);
        if end != usual {
            let why = format!("line {line} has {end} outside quotes, but the header ends with {usual}");
            return Err(io::Error::other(why));
        }
        self.line += 1;
        Ok(())
    }
}

/// How the bytes of a field so far are quoted. `COPY` reads on past a stray quote, and so changes the text.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Quoting {
    Unknown,
    Unquoted,
    Open,
    /// The last quote closes the field, unless another follows.
    Closed,
    TextAfterClosing,
    QuoteInUnquoted,
}

impl Quoting {
    fn after(self, byte: u8) -> Quoting {
        match (self, byte) {
            (Quoting::Unknown | Quoting::Closed, b'"') => Quoting::Open,
            (Quoting::Unknown, _) => Quoting::Unquoted,
            (Quoting::Unquoted, b'"') => Quoting::QuoteInUnquoted,
            (Quoting::Open, b'"') => Quoting::Closed,
            (Quoting::Closed, _) => Quoting::TextAfterClosing,
            (same, _) => same,
        }
    }

    /// What is wrong with a field that ends so.
    fn fault(self) -> Option<&'static str> {
        match self {
            Quoting::Open | Quoting::TextAfterClosing => {
                Some("a field starts with a quote but does not end with one")
            }
            Quoting::QuoteInUnquoted => Some("a field has a quote but does not start with one"),
            Quoting::Unknown | Quoting::Unquoted | Quoting::Closed => None,
        }
    }
}
