//! Tells lines of several fields from identifiers, in a file whose header has one column and so shows no delimiter.

use crate::files::RowPlace;

/// What may stand between a row's number and its identifier.
const SEPARATORS: [char; 5] = [' ', ';', '|', ',', '\t'];
/// Those that only a program puts into an identifier, and then into each.
const DELIMITERS: [char; 2] = [';', '|'];

/// What has been seen of the lines of one file.
#[derive(Default)]
pub(super) struct Fields {
    lines: u64,
    first: Option<(RowPlace, String)>,
    /// The number that the last line began with, and what followed it.
    last_number: Option<(u64, char)>,
    /// Whether some line did not begin with a higher number than the one before.
    is_unnumbered: bool,
    /// Whether some line began with another number than its own.
    has_gaps: bool,
    /// Whether the separator comes again in some line, as in `943 476 5919`.
    has_groups: bool,
    /// For each delimiter, the first line with it, and whether some line lacks it.
    delimited: [(Option<(RowPlace, String)>, bool); DELIMITERS.len()],
}

impl Fields {
    pub(super) fn note(&mut self, row: RowPlace, line: &str) {
        self.lines += 1;
        self.first.get_or_insert_with(|| (row, line.to_owned()));
        if !self.is_unnumbered {
            self.is_unnumbered = self.note_number(row, line).is_none();
        }
        for (delimiter, (first, is_lacking)) in DELIMITERS.into_iter().zip(&mut self.delimited) {
            // The manual's `NAME|BIRTH|SEX` may end in an empty part, but one delimiter at the end parts nothing.
            *is_lacking |= !line.strip_suffix(delimiter).unwrap_or(line).contains(delimiter);
            if line.contains(delimiter) {
                first.get_or_insert_with(|| (row, line.to_owned()));
            }
        }
    }

    fn note_number(&mut self, row: RowPlace, line: &str) -> Option<()> {
        let (number, rest) = line.split_at(line.find(SEPARATORS)?);
        let (number, separator) = (number.trim_matches('"').parse().ok()?, rest.chars().next()?);
        self.has_gaps |= number != row.number;
        self.has_groups |= rest.trim_start_matches(separator).contains(separator);
        let last = self.last_number.replace((number, separator));
        last.is_none_or(|last| last.0 < number && last.1 == separator).then_some(())
    }

    /// A line that has more than its identifier. R keeps the numbers of the rows that a filter has left.
    pub(super) fn suspect(&self) -> Option<&(RowPlace, String)> {
        let is_numbered = !self.is_unnumbered && (!self.has_gaps || self.lines > 1 && !self.has_groups);
        let mut uneven = self.delimited.iter().filter(|(_, is_lacking)| *is_lacking);
        self.first.as_ref().filter(|_| is_numbered).or_else(|| uneven.find_map(|(first, _)| first.as_ref()))
    }
}
