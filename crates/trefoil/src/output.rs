//! An answer as a table, CSV, JSON or Parquet.

use std::io::{self, IsTerminal, Write};

use comfy_table::{CellAlignment, Row, Table};
use trefoil_client::export::{csv, json, parquet};
use trefoil_operators::{Kind, Rows};
use trefoil_schema::Datum;

use crate::failure::{Blame, Failure};

const EXCERPT_CHARS: usize = 70;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Table,
    Csv,
    Json,
    Parquet,
}

impl Format {
    /// Refuses before a query runs what could not be shown after it.
    pub fn check_destination(self) -> Result<(), Failure> {
        if self == Format::Parquet && io::stdout().is_terminal() {
            return Err(Failure::bad_input("Parquet is not for a terminal; add `> FILE`"));
        }
        Ok(())
    }
}

/// Writes `rows` to standard output.
pub fn print(rows: &Rows, format: Format) -> Result<(), Failure> {
    let bytes = match format {
        Format::Table => table(rows).into_bytes(),
        Format::Csv => csv(rows).into_bytes(),
        Format::Json => json(rows).into_bytes(),
        Format::Parquet => parquet(rows).or_bad_input("writing Parquet")?,
    };
    print_bytes(&bytes)?;
    if let Some(suppression) = rows.suppression {
        eprintln!("Note: {suppression}.");
    }
    Ok(())
}

/// A reader that leaves early, as `head` does, is no error.
pub fn print_bytes(bytes: &[u8]) -> Result<(), Failure> {
    match io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.or_bad_input("standard output"),
    }
}

/// Cells laid out as `psql` does it.
pub fn grid(headings: impl Into<Row>, rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    let mut table = Table::new();
    table.load_preset("     -+ |          ").set_header(headings).add_rows(rows);
    table
}

/// The beginning of a text, on one line. It may come from others, and must not steer the terminal.
pub fn excerpt(text: &str) -> String {
    let words = text.split(|c: char| c.is_whitespace() || c.is_control()).filter(|word| !word.is_empty());
    let start: String = words.collect::<Vec<_>>().join(" ").chars().take(EXCERPT_CHARS).collect();
    // Such as a change of writing direction.
    let is_hidden = |c: char| !c.is_ascii() && c.escape_debug().len() > 1;
    start.chars().map(|c| if is_hidden(c) { c.escape_default().to_string() } else { c.into() }).collect()
}

/// A text that comes from others, line by line as the SQL parser reads it, with all but plain ASCII escaped. So it
/// neither steers the terminal nor looks like another text.
pub fn lines_of(text: &str) -> impl Iterator<Item = String> {
    let shown =
        |c: char| if c == ' ' || c.is_ascii_graphic() { c.into() } else { c.escape_default().to_string() };
    text.lines().flat_map(|line| line.split('\r')).map(move |line| line.chars().map(shown).collect())
}

/// Seconds since 1970 as a date and a time, in UTC.
pub fn moment(time_s: u64) -> String {
    Datum::Timestamp(i64::from(u32::try_from(time_s).unwrap_or(0)) * 1_000_000).to_string()
}

fn table(Rows { columns, rows, .. }: &Rows) -> String {
    // As `psql` does. A hospital's text could otherwise move the cursor, and write over other cells.
    // A change of writing direction would turn the digits of the next cells round.
    let turns = |c: char| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let shown = |c: char| {
        if c.is_control() && c != '\n' || turns(c) { c.escape_default().to_string() } else { c.into() }
    };
    let cell = |datum: &Datum| datum.to_string().chars().map(shown).collect();
    let cells = rows.iter().map(|row| row.iter().map(cell).collect());
    let mut table = grid(columns.iter().map(|column| &column.name), cells);
    for (column, heading) in table.column_iter_mut().zip(columns) {
        if matches!(heading.kind, Kind::Integer | Kind::Decimal { .. } | Kind::Numeric | Kind::Double) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    format!("{}\n({} row{})\n", table.trim_fmt(), rows.len(), if rows.len() == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use trefoil_operators::Heading;

    use super::*;

    #[test]
    fn no_text_writes_over_another_cell() {
        let columns = [("n", Kind::Integer), ("ward", Kind::Text)]
            .map(|(name, kind)| Heading { name: name.into(), kind });
        let rows = vec![vec![Datum::Integer(1), Datum::Text("\r 9\x1b[1A\u{202e}".into())]];
        let shown = table(&Rows { columns: columns.into(), rows, suppression: None });
        assert!(shown.contains(r" 1 | \r 9\u{1b}[1A\u{202e}"), "{shown:?}");
    }
}
