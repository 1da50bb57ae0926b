//! Cuts text into records and fields. The libraries for this read on past a stray quote or line break, and so change rows.

use std::io::{self, BufRead};

use super::backslashes::control;
use super::spans::Spans;
use crate::files::{Dialect, Escapes, guards};

/// A quote that is never closed must not pull a whole file into memory.
const LONGEST_RECORD_BYTES: usize = 1 << 24;
/// Nor must a file with no line breaks.
const MAX_FIELDS: usize = 1 << 16;
/// The first of these in a header is the file's delimiter, unless one is given.
const DELIMITERS: [u8; 4] = *b",\t|;";
const CARRIAGE_RETURN: &str = "a carriage return";

#[derive(Default)]
pub(super) struct Record {
    /// The fields end to end, with their quoting undone.
    bytes: Vec<u8>,
    /// Where each field ends, and whether it was quoted.
    ends: Vec<(usize, bool)>,
    /// Whether the field that is being read has had an escape. That sets it apart as quotes do.
    is_escaped: bool,
    pub(super) bad_quotes: Option<&'static str>,
    pub(super) line: u64,
}

impl Record {
    /// Each field, and whether it was quoted.
    pub(super) fn fields(&self) -> impl Iterator<Item = (&[u8], bool)> {
        self.ends.iter().scan(0, |start, &(end, is_quoted)| {
            Some((&self.bytes[std::mem::replace(start, end)..end], is_quoted))
        })
    }

    /// The number of its fields.
    pub(super) fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether its line has nothing but delimiters, or nothing but white space.
    pub(super) fn is_empty(&self) -> bool {
        let text = if self.len() == 1 { self.bytes.trim_ascii() } else { &self.bytes };
        text.is_empty() && self.ends.iter().all(|&(_, is_quoted)| !is_quoted) && self.bad_quotes.is_none()
    }

    pub(super) fn has_backslash(&self) -> bool {
        self.bytes.contains(&b'\\')
    }

    pub(super) fn is_all_quoted(&self) -> bool {
        self.ends.iter().all(|&(_, is_quoted)| is_quoted)
    }

    /// Whether its whole line is this text, with no quotes.
    pub(super) fn is_bare(&self, text: &str) -> bool {
        self.ends == [(text.len(), false)] && self.bytes == text.as_bytes() && self.bad_quotes.is_none()
    }

    fn end_field(&mut self, quoting: Quoting) {
        let field = &self.bytes[self.ends.last().map_or(0, |&(end, _)| end)..];
        // Exporters for spreadsheets write ="0389" without quotes around it. The field's column judges that.
        let is_guarded = quoting == Quoting::QuoteInUnquoted && guards::is_formula(field);
        self.bad_quotes = self.bad_quotes.or(quoting.fault().filter(|_| !is_guarded));
        let is_escaped = std::mem::take(&mut self.is_escaped);
        self.ends.push((self.bytes.len(), is_escaped || quoting == Quoting::Closed));
    }
}

pub(super) struct Records<R> {
    input: R,
    /// Unknown until the header shows it.
    delimiter: Option<u8>,
    has_quoting: bool,
    /// PostgreSQL's text format has no quoting, and MySQL's may. Only quotes in the header show that it does.
    doubts_quotes: bool,
    escapes: Option<Escapes>,
    has_mixed_line_ends: bool,
    has_row_names: bool,
    line: u64,
    /// How the header's line ends. Another line break may be a stray one, and cut a row in two.
    line_end: Option<&'static str>,
    /// Whether a stray line feed would leave too few fields, or cannot be a part of any value. Lines may then end in a
    /// line feed with or without a carriage return.
    pub(super) shows_cut_rows: bool,
    /// Whether a line before the header has named the delimiter.
    pub(super) has_hint: bool,
    pub(super) spans: Spans,
    record: Record,
}

impl<R: BufRead> Records<R> {
    pub(super) fn new(input: R, dialect: &Dialect) -> Self {
        let Dialect { delimiter, has_quoting, escapes, has_mixed_line_ends, .. } = *dialect;
        let (has_quoting, record) = (has_quoting.unwrap_or(true), Record::default());
        Self {
            input,
            delimiter,
            has_quoting,
            doubts_quotes: false,
            escapes,
            has_mixed_line_ends,
            has_row_names: dialect.has_row_names,
            line: 1,
            line_end: None,
            shows_cut_rows: false,
            has_hint: false,
            spans: Spans::default(),
            record,
        }
    }

    /// The first record that is not empty, after so many lines.
    pub(super) fn header(&mut self, skipped_lines: u64) -> io::Result<Option<&Record>> {
        while let Some(byte) = self.peek()?.filter(|_| self.line <= skipped_lines) {
            self.input.consume(1);
            if let b'\r' | b'\n' = byte {
                self.end_line(byte)?;
                self.line_end = None;
            }
        }
        let row_names = usize::from(self.has_row_names);
        while let Some(record) = self.next()? {
            // With such a line, a file tells Excel its delimiter.
            let is_hint = record.bytes == b"sep=" && record.ends == [(4, false); 2];
            if !record.is_empty() && !is_hint {
                let has_quotes = record.fields().any(|(_, is_quoted)| is_quoted);
                self.spans = Spans::after_header(record.len() + row_names, has_quotes);
                self.doubts_quotes = self.escapes == Some(Escapes::Anywhere) && !has_quotes;
                self.delimiter = Some(self.delimiter());
                return Ok(Some(&self.record));
            }
            self.has_hint |= is_hint;
            self.line_end = None;
        }
        Ok(None)
    }

    pub(super) fn delimiter(&self) -> u8 {
        self.delimiter.unwrap_or(b',')
    }

    pub(super) fn next(&mut self) -> io::Result<Option<&Record>> {
        if self.peek()?.is_none() {
            return Ok(None);
        }
        self.record.bytes.clear();
        self.record.ends.clear();
        (self.record.bad_quotes, self.record.line) = (None, self.line);
        let mut quoting = Quoting::Unknown;
        while let Some(byte) = self.peek()? {
            self.input.consume(1);
            let is_delimiter = self.delimiter.map_or_else(|| DELIMITERS.contains(&byte), |it| it == byte);
            if is_delimiter {
                self.spans.note_delimiter(quoting == Quoting::Open);
            }
            match byte {
                _ if is_delimiter && quoting != Quoting::Open => {
                    self.delimiter = Some(byte);
                    self.record.end_field(std::mem::replace(&mut quoting, Quoting::Unknown));
                }
                b'\r' | b'\n' if quoting != Quoting::Open => {
                    self.end_line(byte)?;
                    break;
                }
                b'\\'
                    if self.escapes == Some(Escapes::Anywhere)
                        || self.escapes == Some(Escapes::InQuotes) && quoting == Quoting::Open =>
                {
                    self.unescape(quoting == Quoting::Open)?;
                    quoting = quoting.after(byte);
                }
                b'"' if !self.has_quoting => self.record.bytes.push(byte),
                b'"' if self.doubts_quotes && quoting == Quoting::Unknown => {
                    self.record.bad_quotes = Some(
                        "a field starts with a quote; if quotes are plain characters, as in PostgreSQL's text format, \
                         give --no-quoting, and if they enclose fields, put the header's names in quotes too",
                    );
                }
                b'"' if matches!(quoting, Quoting::Unknown | Quoting::Open) => quoting = quoting.after(byte),
                _ => {
                    if byte == b'\n' || byte == b'\r' && self.peek()? != Some(b'\n') {
                        self.line += 1;
                        self.spans.end_line(true);
                    }
                    self.record.bytes.push(byte);
                    quoting = quoting.after(byte);
                }
            }
            if self.record.ends.len() > MAX_FIELDS || self.record.bytes.len() > LONGEST_RECORD_BYTES {
                return Err(io::Error::other(format!("the row on line {} never ends", self.record.line)));
            }
        }
        self.record.end_field(quoting);
        self.spans.end_record(self.record.line);
        Ok(Some(&self.record))
    }

    /// Reads what follows a backslash. `\N` and `\.` stay as they are spelled, since they are marks.
    fn unescape(&mut self, is_quoted: bool) -> io::Result<()> {
        let next = self.peek()?;
        let is_plain = match self.escapes {
            Some(Escapes::InQuotes) => !matches!(next, Some(b'"' | b'\\')),
            // No exporter that quotes a text also spells its control characters with letters.
            _ => is_quoted && next.is_some_and(|byte| byte.is_ascii_lowercase()),
        };
        if is_plain {
            return Err(io::Error::other(format!(
                "line {} has a backslash within quotes that begins no known escape; \
                 from R, export with write.csv",
                self.line
            )));
        }
        let next =
            next.filter(|&byte| control(byte).is_some() || byte == b'N' || !byte.is_ascii_alphanumeric());
        let byte = next.ok_or_else(|| {
            io::Error::other(format!("line {} has a backslash that begins no known escape", self.line))
        })?;
        self.input.consume(1);
        self.line += u64::from(byte == b'\n');
        if let b'N' | b'.' = byte {
            self.record.bytes.extend([b'\\', byte]);
        } else {
            self.record.bytes.push(control(byte).unwrap_or(byte));
            self.record.is_escaped = true;
        }
        Ok(())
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
            (b'\r', _) => CARRIAGE_RETURN,
            _ => "a line feed",
        };
        let (usual, line) = (*self.line_end.get_or_insert(end), self.line);
        let is_harmless = self.shows_cut_rows && ![end, usual].contains(&CARRIAGE_RETURN);
        if end != usual && !is_harmless && !self.has_mixed_line_ends {
            let why = format!(
                "line {line} has {end} outside quotes, but the header ends with {usual}; if that ends a row, \
                 give --mixed-line-ends"
            );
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
            Quoting::QuoteInUnquoted => Some(
                "a field has a quote but does not start with one; if quotes are plain characters, give --no-quoting",
            ),
            Quoting::Unknown | Quoting::Unquoted | Quoting::Closed => None,
        }
    }
}
