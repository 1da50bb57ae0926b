//! CSV with a header line, as PostgreSQL and DuckDB write it.
//!
//! An empty field is NULL, and `""` is the empty string. Readers of whole records cannot tell these
//! apart, so this one goes field by field and looks at the raw bytes too.

use std::io::{self, BufRead};

use csv_core::{ReadFieldResult, Reader};
use trefoil_schema::Datum;

use super::{Problem, Sink, whole_file};

/// A quote that is never closed must not pull a whole file into memory.
const LONGEST_RECORD_BYTES: usize = 1 << 24;
/// Nor must a file with no line breaks.
const MAX_FIELDS: usize = 1 << 16;

pub(super) fn read(input: impl BufRead, sink: &mut Sink<'_, '_>) -> Result<(), Problem> {
    let (reader, record) = (Reader::new(), Record::default());
    let mut records = Records { input, reader, line: 1, after_return: false, has_bare_returns: None, record };
    let header = records.next().map_err(|error| sink.unreadable(error))?;
    if header.ends.is_empty() {
        return Err(whole_file(
            sink.file,
            "it is empty; even a file with no rows needs a header line".to_owned(),
        ));
    }
    let names: Result<Vec<&str>, _> =
        header.fields().map(|field| str::from_utf8(field.unwrap_or_default())).collect();
    let columns =
        sink.match_header(&names.map_err(|_| sink.unreadable("it is neither Parquet nor UTF-8 text"))?)?;

    let nulls = vec![Datum::Null; sink.table.columns.len()];
    let mut values = nulls.clone();
    loop {
        let record = records.next().map_err(|error| sink.unreadable(error))?;
        // With one column, a blank line is how a NULL is written. Otherwise it means nothing.
        if columns.len() == 1 {
            let mut blank_lines = record.line - record.blank_lines..record.line;
            blank_lines.try_for_each(|line| sink.row(Some(line), &nulls))?;
        }
        if record.ends.is_empty() {
            return Ok(());
        }
        match parse(record, &columns, sink, &mut values) {
            Ok(()) => sink.row(Some(record.line), &values)?,
            Err((column, message)) => sink.malformed_row(record.line, column, message)?,
        }
    }
}

/// Text that does not spell a value of its column's type is passed on as text, to be refused there.
fn parse(
    record: &Record,
    columns: &[usize],
    sink: &Sink<'_, '_>,
    values: &mut [Datum],
) -> Result<(), (Option<usize>, String)> {
    if let Some(why) = record.bad_quotes {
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
        let datum = |text: &str| {
            sink.table.columns[column].ty.parse(text).unwrap_or_else(|| Datum::Text(text.into()))
        };
        values[column] = text.map_or(Datum::Null, datum);
    }
    Ok(())
}

/// One record; at the end of the file, one with no fields.
#[derive(Default)]
struct Record {
    /// The fields end to end, with their quoting undone.
    bytes: Vec<u8>,
    /// Where each field ends, and whether it was quoted.
    ends: Vec<(usize, bool)>,
    bad_quotes: Option<&'static str>,
    line: u64,
    /// How many blank lines came just before it.
    blank_lines: u64,
}

impl Record {
    /// `None` is NULL.
    fn fields(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.ends.iter().scan(0, |start, &(end, is_quoted)| {
            let field = &self.bytes[std::mem::replace(start, end)..end];
            Some((is_quoted || !field.is_empty()).then_some(field))
        })
    }
}

struct Records<R> {
    input: R,
    reader: Reader,
    line: u64,
    /// Whether the last byte was a carriage return, so that a line feed now ends no further line.
    after_return: bool,
    /// Whether lines end in a carriage return with no line feed, once the first has ended.
    has_bare_returns: Option<bool>,
    record: Record,
}

impl<R: BufRead> Records<R> {
    fn next(&mut self) -> io::Result<&Record> {
        self.record.bytes.clear();
        self.record.ends.clear();
        self.record.bad_quotes = None;
        let line_before = self.line;
        loop {
            let next = self.input.fill_buf()?.first().copied();
            self.check_line_end(next)?;
            let Some(byte @ (b'\r' | b'\n')) = next else { break };
            self.line += u64::from(byte == b'\r' || !self.after_return);
            self.after_return = byte == b'\r';
            self.input.consume(1);
        }
        (self.record.line, self.record.blank_lines) = (self.line, self.line - line_before);
        while !self.read_field()? {
            if self.record.ends.len() > MAX_FIELDS || self.record.bytes.len() > LONGEST_RECORD_BYTES {
                return Err(self.endless());
            }
        }
        Ok(&self.record)
    }

    /// A stray carriage return would cut a row in two. `next` follows the end of a line, or a part of that end.
    fn check_line_end(&mut self, next: Option<u8>) -> io::Result<()> {
        let is_bare = self.after_return && next != Some(b'\n');
        if self.line > 1 && !*self.has_bare_returns.get_or_insert(is_bare) && is_bare {
            return Err(io::Error::other(format!(
                "line {} has a carriage return outside quotes",
                self.line - 1
            )));
        }
        Ok(())
    }

    fn endless(&self) -> io::Error {
        io::Error::other(format!("the row on line {} never ends", self.record.line))
    }

    /// Returns whether the record has ended.
    fn read_field(&mut self) -> io::Result<bool> {
        let (mut output, mut quoting) = ([0; 128], Quoting::Unknown);
        loop {
            let input = self.input.fill_buf()?;
            let (result, read, written) = self.reader.read_field(input, &mut output);
            for &byte in &input[..read] {
                quoting = quoting.after(byte);
                self.line += u64::from(byte == b'\r' || byte == b'\n' && !self.after_return);
                self.after_return = byte == b'\r';
            }
            self.input.consume(read);
            self.record.bytes.extend_from_slice(&output[..written]);
            match result {
                ReadFieldResult::End => return Ok(true),
                ReadFieldResult::Field { record_end } => {
                    self.record.bad_quotes = self.record.bad_quotes.or(quoting.fault());
                    self.record.ends.push((self.record.bytes.len(), quoting == Quoting::Closed));
                    return Ok(record_end);
                }
                _ if self.record.bytes.len() > LONGEST_RECORD_BYTES => {
                    return Err(self.endless());
                }
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => {}
            }
        }
    }
}

/// How the bytes of a field so far are quoted. The library reads on past a stray quote, and so changes the text.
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
            (Quoting::Open, b'"') | (Quoting::Closed, b',' | b'\r' | b'\n') => Quoting::Closed,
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
