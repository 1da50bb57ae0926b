//! What is wrong with an export. It may quote the rows, so it must stay on the hospital's machine.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

/// So many problems of each kind are shown in a summary.
const EXAMPLES: usize = 3;

/// Something wrong with a source, or with one of its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// What to call the file or the query.
    pub source: Arc<str>,
    /// Absent if the whole source is at fault.
    pub row: Option<RowPlace>,
    pub column: Option<String>,
    /// What is wrong, in words that are the same for all rows with this fault.
    pub message: String,
    /// The value that is at fault.
    pub found: Option<Box<str>>,
    /// The option that would probably help.
    pub advice: Option<&'static str>,
}

/// Where a row is in its source. Both numbers count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowPlace {
    /// The header is not a row.
    pub number: u64,
    /// The line of a text file on which the row starts.
    pub line: Option<u64>,
}

impl Problem {
    pub(super) fn of_source(source: &str, message: String) -> Problem {
        Problem { source: source.into(), row: None, column: None, message, found: None, advice: None }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.source)?;
        if let Some(RowPlace { number, line }) = self.row {
            write!(f, ", row {number}")?;
            line.map_or(Ok(()), |line| write!(f, " (line {line})"))?;
        }
        if let Some(column) = &self.column {
            write!(f, ", column {column}")?;
        }
        write!(f, ": {}", self.message)?;
        self.found.as_ref().map_or(Ok(()), |found| write!(f, ", but found {found}"))
    }
}

/// The first few problems of each kind, and how many more there are.
#[derive(Debug, Default)]
pub struct Summary {
    kinds: Vec<Kind>,
    /// The place of each kind, by its source, column and message.
    places: HashMap<(Arc<str>, Option<String>, String), usize>,
}

#[derive(Debug, Default)]
struct Kind {
    examples: Vec<Problem>,
    count: u64,
}

impl Summary {
    /// Counts a problem.
    pub fn add(&mut self, problem: Problem) {
        let key = (problem.source.clone(), problem.column.clone(), problem.message.clone());
        let place = *self.places.entry(key).or_insert(self.kinds.len());
        if place == self.kinds.len() {
            self.kinds.push(Kind::default());
        }
        let kind = &mut self.kinds[place];
        kind.count += 1;
        if kind.examples.len() < EXAMPLES {
            kind.examples.push(problem);
        }
    }

    /// The number of problems.
    pub fn count(&self) -> u64 {
        self.kinds.iter().map(|kind| kind.count).sum()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = Vec::new();
        for Kind { examples, count } in &self.kinds {
            lines.extend(examples.iter().map(Problem::to_string));
            if *count > EXAMPLES as u64 {
                lines.push(format!("    ... and {} more rows like that", count - EXAMPLES as u64));
            }
            lines.extend(examples.iter().find_map(|it| it.advice).map(|advice| format!("    {advice}")));
        }
        f.write_str(&lines.join("\n"))
    }
}
