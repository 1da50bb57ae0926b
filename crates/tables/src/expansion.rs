//! A query that reads a researcher's tables, to one that the parties can answer.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::references::{Reference, outline};
use crate::{Definition, Lineage, Name, Part, RowSource, Table, TableError, Tables, list, quoted};

/// A query with the names of definitions in place of those of tables.
#[derive(Clone, Debug)]
pub struct Expansion {
    query: String,
    /// Each name's place in the query as it was written, and the length of what replaced it.
    edits: Vec<(Range<usize>, usize)>,
    reads: BTreeSet<String>,
    /// The definitions that it needs.
    pub lineage: Lineage,
    /// The parts that it reads, each with its table.
    pub parts: Vec<(Name, Part)>,
    /// The snapshot that those belong to, with one of the tables.
    pub snapshot: Option<(Name, u64)>,
}

/// Expands the names of those `tables` that `query` reads.
pub fn expand(query: &str, tables: &Tables) -> Result<Expansion, TableError> {
    let (edits, reads, lineage, parts) = Default::default();
    let mut expansion = Expansion { query: String::new(), edits, reads, lineage, parts, snapshot: None };
    let mut done = 0;
    for reference in outline(query)?.references {
        let Some(table) = tables.get(&reference.name) else { continue };
        let id = expansion.read(table, &reference)?;
        let alias = if reference.has_alias {
            String::new()
        } else {
            format!(" AS {}", quoted(&reference.name.table))
        };
        let replacement = quoted(&id) + &alias;
        expansion.query.extend([&query[done..reference.place.start], &replacement]);
        done = reference.place.end;
        expansion.edits.push((reference.place, replacement.len()));
        expansion.reads.insert(id);
    }
    expansion.query += &query[done..];
    Ok(expansion)
}

impl Expansion {
    /// The name of a definition that has those rows of `table` that the `reference` may need.
    fn read(&mut self, table: &Table, reference: &Reference) -> Result<String, TableError> {
        let may_pass = |part: &&Part| reference.tests.iter().all(|test| test.verdict(part) != Some(false));
        let parts: Vec<&Part> = table.parts.iter().filter(may_pass).collect();
        self.lineage.take_from(&table.lineage, parts.iter().map(|part| &part.id));
        for part in &parts {
            part.snapshot().map_or(Ok(()), |number| self.belong_to(&reference.name, number))?;
            let read = (reference.name.clone(), (*part).clone());
            self.parts.extend((!self.parts.contains(&read)).then_some(read));
        }
        let query = match parts[..] {
            [only] => return Ok(only.id.clone()),
            [] => {
                let nulls = table.columns.iter().map(|column| format!("CAST(NULL AS {})", column.sql_type));
                format!("SELECT {} WHERE FALSE", list(nulls))
            }
            _ => union(&parts),
        };
        let reads = parts.iter().map(|part| part.id.clone()).collect();
        Ok(self.lineage.define(&table.name.table, Definition { columns: table.column_names(), query, reads }))
    }

    fn belong_to(&mut self, table: &Name, number: u64) -> Result<(), TableError> {
        let (ours, theirs) =
            (self.snapshot.get_or_insert((table.clone(), number)).clone(), (table.clone(), number));
        match ours.1.cmp(&number) {
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Less => Err(TableError::TwoSnapshots { older: ours, newer: theirs }),
            std::cmp::Ordering::Greater => Err(TableError::TwoSnapshots { older: theirs, newer: ours }),
        }
    }

    /// The whole text for the parties.
    pub fn sql(&self) -> String {
        self.lineage.with_clause().map_or(self.query.clone(), |with| format!("{with}({}\n)", self.query))
    }

    /// The place in the query that was expanded of some bytes of [`Expansion::sql`], unless they are in a lineage.
    pub fn place_of(&self, span: Range<usize>) -> Option<Range<usize>> {
        let start = self.lineage.with_clause().map_or(0, |with| with.len() + 1);
        let place = |at: usize| {
            let mut at = at.checked_sub(start).filter(|&at| at <= self.query.len())?;
            for (written, len) in &self.edits {
                if at > written.start {
                    at = written.end + at.saturating_sub(written.start + len);
                }
            }
            Some(at)
        };
        Some(place(span.start)?..place(span.end)?)
    }

    /// Adds the query to the lineage of `table` as a definition, and returns its name and what its rows are made of.
    pub(crate) fn define(self, table: &mut Table, reads_stored_rows: bool) -> (String, RowSource) {
        table.lineage.take_from(&self.lineage, &self.reads);
        let definition = Definition {
            columns: table.column_names(),
            query: self.query.trim().to_owned(),
            reads: self.reads,
        };
        let source = match self.snapshot {
            Some((_, number)) => RowSource::Snapshot(number),
            None if reads_stored_rows => RowSource::AnySnapshot,
            None => RowSource::Public,
        };
        (table.lineage.define(&table.name.table, definition), source)
    }
}

/// A balanced tree, since a query may nest only so deep.
fn union(parts: &[&Part]) -> String {
    match parts.split_at(parts.len() / 2) {
        ([], only) => format!("SELECT * FROM {}", quoted(&only[0].id)),
        (left, right) => format!("({}) UNION ALL ({})", union(left), union(right)),
    }
}

impl Table {
    pub(crate) fn column_names(&self) -> Vec<String> {
        self.columns.iter().map(|column| column.heading.name.clone()).collect()
    }
}
