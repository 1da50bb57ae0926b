//! A query as it is being written: its common table expressions so far.

use std::collections::BTreeSet;

use crate::{Definition, DefinitionError, Result, concept_sets};

/// One query of a definition.
#[derive(Clone)]
pub(crate) struct Writer<'a> {
    pub definition: &'a Definition,
    /// The concept sets that are among the `tables`.
    sets: BTreeSet<u32>,
    /// Each with its name.
    tables: Vec<(String, String)>,
}

impl<'a> Writer<'a> {
    pub fn new(definition: &'a Definition) -> Writer<'a> {
        Writer { definition, sets: BTreeSet::new(), tables: Vec::new() }
    }

    /// The name of a table with the rows of `query`. If it is new, its name is like `stem`.
    pub fn add(&mut self, stem: &str, query: String) -> String {
        if let Some((name, _)) = self.tables.iter().find(|(_, known)| *known == query) {
            return name.clone();
        }
        let name = format!("{stem}_{}", self.tables.len());
        self.tables.push((name.clone(), query));
        name
    }

    /// The rows `e` of a table that pass a condition.
    pub fn filtered(&mut self, stem: &str, table: &str, condition: &str) -> String {
        self.add(stem, format!("SELECT * FROM {table} e WHERE {condition}"))
    }

    /// That `column` is in the concept set with this id.
    pub fn in_set(&mut self, column: &str, id: u32) -> Result<String> {
        let name = concept_sets::name(id);
        if self.sets.insert(id) {
            let sets = self.definition.concept_sets.iter().filter(|set| set.id == id);
            let [set] = sets.collect::<Vec<_>>()[..] else {
                return Err(DefinitionError::Invalid(format!(
                    "it does not have exactly one concept set {id}"
                )));
            };
            self.tables.push((name.clone(), concept_sets::query(set)));
        }
        Ok(format!("{column} IN (SELECT concept_id FROM {name})"))
    }

    /// About how often it names a table, apart from the vocabulary's.
    pub fn table_uses(&self) -> usize {
        self.tables.iter().filter(|(name, _)| !is_set(name)).map(|(_, query)| table_uses(query)).sum()
    }

    pub fn finish(self, query: &str) -> String {
        // A concept set is then read once, however often it is used.
        let spelled = |(name, query): &(String, String)| {
            format!("{name} AS {}(\n{query})", if is_set(name) { "MATERIALIZED " } else { "" })
        };
        let tables = self.tables.iter().map(spelled);
        format!("WITH {}\n{query}", tables.collect::<Vec<_>>().join(",\n"))
    }
}

fn is_set(name: &str) -> bool {
    name.starts_with(concept_sets::STEM)
}

fn table_uses(sql: &str) -> usize {
    sql.split("FROM ").skip(1).filter(|rest| !is_set(rest)).count()
}

/// Expressions on an event `e` that are each written once, as a further column, however often they are read.
#[derive(Default)]
pub(crate) struct Facts(Vec<String>);

const FACT: &str = "e.fact_";

impl Facts {
    /// The column that has the value of `sql`. That may read facts which read no others.
    pub fn of(&mut self, sql: String) -> String {
        let number = self.0.iter().position(|known| *known == sql).unwrap_or_else(|| {
            self.0.push(sql);
            self.0.len() - 1
        });
        format!("{FACT}{number}")
    }

    /// See [`Writer::table_uses`].
    pub fn table_uses(&self) -> usize {
        self.0.iter().map(|sql| table_uses(sql)).sum()
    }

    /// The `events` with all these columns.
    pub fn attach(&self, events: &str, writer: &mut Writer) -> String {
        [false, true].into_iter().fold(events.to_owned(), |events, reads_facts| {
            let facts = self.0.iter().enumerate().filter(|(_, sql)| sql.contains(FACT) == reads_facts);
            let columns: String = facts.map(|(number, sql)| format!(",\n  {sql} AS fact_{number}")).collect();
            if columns.is_empty() {
                events
            } else {
                writer.add("facts", format!("SELECT e.*{columns}\nFROM {events} e"))
            }
        })
    }
}
