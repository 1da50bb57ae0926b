//! Codes by name. They are looked up in this machine's copy of the public tables, so the parties learn of no search.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trefoil_client::vocabulary::fetched;
use trefoil_schema::{Column, Datum, Reference, Schema, Type};
use trefoil_vocabulary::{Access, RowTest, VocabularyError, VocabularyFile};

use crate::api::Api;
use crate::problem::Problem;

const SHOWN_MATCHES: usize = 30;
/// A first letter matches millions of rows, and the search for the whole word would wait for them all.
const MAX_MATCHES: usize = 50_000;

/// The public table that names a column's codes.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    /// Its first column has the codes.
    reference: &'a Reference,
    name: usize,
}

#[derive(Deserialize)]
pub struct Search {
    table: String,
    column: String,
    #[serde(flatten)]
    wanted: Wanted,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Wanted {
    /// The first is in the name, and the others in any text of the row.
    Words(String),
    Codes(BTreeSet<String>),
}

#[derive(Default, Serialize)]
pub struct Found {
    /// The shortest names first, since those are closest to what was typed.
    codes: BTreeSet<Code>,
    matches: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct Code {
    #[serde(skip)]
    name_len: usize,
    name: String,
    code: String,
    /// The row's other texts, which tell codes of one name apart.
    details: Vec<String>,
}

/// Whether `name` is `last`, or ends with it after an underscore.
fn ends_with_words(name: &str, last: &str) -> bool {
    name.strip_suffix(last).is_some_and(|before| before.is_empty() || before.ends_with('_'))
}

fn is_text(column: &Column) -> bool {
    matches!(column.ty, Type::Text { .. })
}

impl<'a> Names<'a> {
    /// The first public table with names whose first column is called as `column` ends: `concept_id` for `drug_concept_id`.
    pub fn of(schema: &'a Schema, column: &Column) -> Option<Names<'a>> {
        let is_name = |it: &Column| {
            is_text(it) && ["name", "label", "description"].iter().any(|last| ends_with_words(&it.name, last))
        };
        let mut filled =
            schema.references.iter().filter(|it| !it.is_in_vocabulary || schema.vocabulary.is_some());
        filled.find_map(|reference| {
            let (key, others) = reference.table.columns.split_first()?;
            // A bare `id` or `code` would fit every column of codes.
            let fits =
                column.name == key.name || key.name.contains('_') && ends_with_words(&column.name, &key.name);
            let name = 1 + others.iter().position(is_name)?;
            (fits && is_text(key) == is_text(column)).then_some(Names { reference, name })
        })
    }

    /// A public table with the columns `ancestor_KEY` and `descendant_KEY`, and those two.
    pub fn hierarchy(self, schema: &Schema) -> Option<[&str; 3]> {
        let key = &self.reference.table.columns[0].name;
        schema.references.iter().find_map(|Reference { table, .. }| {
            let column = |role| Some(&*table.columns[table.column_number(&format!("{role}_{key}"))?].name);
            Some([&*table.name, column("ancestor")?, column("descendant")?])
        })
    }

    /// The rows are in the `vocabulary`, or else in the schema.
    fn find(self, wanted: &Wanted, vocabulary: Option<&VocabularyFile>) -> Result<Found, VocabularyError> {
        let Reference { table, rows, .. } = self.reference;
        let details = (1..table.columns.len()).filter(|&at| at != self.name && is_text(&table.columns[at]));
        let columns = Vec::from_iter([0, self.name].into_iter().chain(details));
        let (access, most) = match wanted {
            Wanted::Codes(codes) => {
                let keys = codes.iter().filter_map(|code| table.columns[0].ty.parse(code)).collect();
                (Access::Keys { column: 0, keys }, usize::MAX)
            }
            Wanted::Words(words) => {
                let tests = words.split_whitespace().enumerate().map(|(place, word)| {
                    let within = if place == 0 { &columns[1..2] } else { &columns[1..] };
                    RowTest::Any(within.iter().map(|&at| RowTest::Contains(at, word.to_owned())).collect())
                });
                (Access::Scan(RowTest::All(tests.collect())), SHOWN_MATCHES)
            }
        };
        let mut found = Found::default();
        let mut add = |row: Vec<Datum>| {
            found.add(&row, most);
            if found.matches < most.max(MAX_MATCHES) {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        match vocabulary {
            Some(file) => file.read(table, &columns, &access, &mut add)?,
            None => {
                let mut rows = rows.iter().filter(|row| access.finds(row));
                _ = rows.try_for_each(|row| add(columns.iter().map(|&at| row[at].clone()).collect()));
            }
        }
        Ok(found)
    }
}

impl Found {
    fn add(&mut self, row: &[Datum], most: usize) {
        let [code, Datum::Text(name), details @ ..] = row else { return };
        let details = details.iter().filter(|it| **it != Datum::Null).map(Datum::to_string).collect();
        self.codes.insert(Code { name_len: name.len(), name: name.clone(), code: code.to_string(), details });
        self.matches += 1;
        if self.codes.len() > most {
            self.codes.pop_last();
        }
    }
}

impl Search {
    fn names<'a>(&self, schema: &'a Schema) -> Result<Names<'a>, Problem> {
        let table = schema.tables.iter().find(|table| table.name == self.table);
        let names = table.and_then(|it| Names::of(schema, &it.columns[it.column_number(&self.column)?]));
        names.ok_or_else(|| Problem::bad_input(format!("no public table names the codes of {}", self.column)))
    }
}

impl Api {
    pub async fn codes(&self, search: Search) -> Result<Found, Problem> {
        // The next key drops this request, and that should not stop a download of gigabytes.
        let (turn, network) = (self.searching.clone().lock_owned().await, self.network.clone());
        let found = tokio::spawn(async move {
            let (_turn, names) = (turn, search.names(&network.schema)?);
            let copy = match network.schema.vocabulary.as_ref().filter(|_| names.reference.is_in_vocabulary) {
                Some(vocabulary) => Some(fetched(&network.profile, vocabulary.id).await?),
                None => None,
            };
            tokio::task::block_in_place(|| match copy {
                Some(copy) => Ok(copy.read(|file| names.find(&search.wanted, Some(file)))?),
                None => names.find(&search.wanted, None).map_err(Problem::bad_input),
            })
        });
        found.await.map_err(|_| Problem::bad_input("the search failed"))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_is_found_by_the_words_of_its_name_and_only_for_its_own_column() {
        let ddl = "CREATE TABLE doses (patient_id BIGINT, first_drug_id INT, ward_id INT);
            CREATE TABLE sites (id INT, name VARCHAR(9)); INSERT INTO sites VALUES (1, 'North');
            CREATE TABLE drugs (drug_id INT, form VARCHAR(9), drug_name VARCHAR(30));
            INSERT INTO drugs VALUES (1, 'tablet', 'Metformin 5%'), (2, NULL, 'metformin'), (3, 'tablet', 'Aspirin')";
        let schema = Schema::parse(ddl, 1).unwrap();
        let names_of = |at: usize| Names::of(&schema, &schema.tables[0].columns[at]);
        let codes = |wanted| {
            let found = names_of(1).unwrap().find(&wanted, None).unwrap();
            String::from_iter(found.codes.into_iter().map(|it| it.code))
        };
        let typed = ["METF", "metf tab", "%", "tablet"].map(|words| codes(Wanted::Words(words.into())));
        assert_eq!(typed, ["21", "1", "1", ""]);
        assert_eq!(codes(Wanted::Codes(["3", "4", "x"].map(String::from).into())), "3");
        assert!(names_of(2).is_none());
    }
}
