//! Tells a quoted field that spans lines from the rows that lie between two stray quotes.
//!
//! An exporter that does not quote gives each line the header's number of delimiters. One that quotes shows it, by
//! quotes in the header, or around a delimiter or a line break in a record that does not look like such lines.

/// What has been seen of a file's quoted fields.
#[derive(Default)]
pub(super) struct Spans {
    /// The number of a row's delimiters, once the header is read.
    whole_line: Option<usize>,
    /// Those of the present line, within quotes or not.
    delimiters: usize,
    record: Lines,
    shows_quoting: bool,
    /// The first and the last line of the first record that looks like several.
    first: Option<(u64, u64)>,
    /// The same for one that looks so much like rows that no sign of quoting outweighs it.
    first_long: Option<(u64, u64)>,
}

/// The lines of one record so far.
#[derive(Default)]
struct Lines {
    count: u64,
    has_quoted_delimiter: bool,
    has_odd_line: bool,
    whole_inner_lines: u64,
}

impl Spans {
    pub(super) fn after_header(fields: usize, has_quotes: bool) -> Self {
        Self { whole_line: Some(fields - 1), shows_quoting: has_quotes, ..Self::default() }
    }

    pub(super) fn note_delimiter(&mut self, is_quoted: bool) {
        self.delimiters += 1;
        self.record.has_quoted_delimiter |= is_quoted;
    }

    /// Notes the end of a line, which is the end of its record unless it `is_quoted`.
    pub(super) fn end_line(&mut self, is_quoted: bool) {
        let is_whole = Some(std::mem::take(&mut self.delimiters)) == self.whole_line;
        self.record.has_odd_line |= !is_whole;
        self.record.whole_inner_lines += u64::from(is_whole && is_quoted && self.record.count > 0);
        self.record.count += 1;
    }

    /// Notes the end of the record that began on this `line`.
    pub(super) fn end_record(&mut self, line: u64) {
        self.end_line(false);
        let lines = std::mem::take(&mut self.record);
        if lines.count > 2 && !lines.has_odd_line || lines.whole_inner_lines > (lines.count / 2).max(3) {
            self.first_long.get_or_insert((line, line + lines.count - 1));
        } else if lines.count > 1 && (!lines.has_odd_line || lines.whole_inner_lines > 0) {
            self.first.get_or_insert((line, line + lines.count - 1));
        } else {
            self.shows_quoting |= lines.count > 1 || lines.has_quoted_delimiter && lines.has_odd_line;
        }
    }

    pub(super) fn doubt(&self) -> Option<String> {
        let (first, last) = self.first_long.or(self.first.filter(|_| !self.shows_quoting))?;
        Some(format!(
            "lines {first} to {last} look like several rows, but quotes make them one; give --no-quoting if quotes are \
             plain characters, or --quoting if they enclose fields"
        ))
    }
}
