//! The queries that a table is made of. Each is named by its content, so two lineages are joined by taking all of both.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_sql::Fingerprint;

use crate::{list, quoted};

/// The hexadecimal digits of a definition's hash that its name has.
const NAME_DIGITS: usize = 16;

/// A query that reads only the network's tables, and other definitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub columns: Vec<String>,
    pub query: String,
    /// The names of those definitions.
    pub reads: BTreeSet<String>,
}

/// Definitions by their names, with all that they read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(BTreeMap<String, Definition>);

impl Definition {
    fn id(&self, table: &str) -> String {
        format!("{table}#{}", &blake3::hash(self.as_cte("").as_bytes()).to_hex()[..NAME_DIGITS])
    }

    fn as_cte(&self, id: &str) -> String {
        let columns = list(self.columns.iter().map(|column| quoted(column)));
        format!("{} ({columns}) AS MATERIALIZED (\n{}\n)", quoted(id), self.query)
    }
}

impl Lineage {
    /// Adds a definition for `table`, and returns its name. What it reads must be here.
    pub(crate) fn define(&mut self, table: &str, definition: Definition) -> String {
        let id = definition.id(table);
        self.0.insert(id.clone(), definition);
        id
    }

    /// Adds the definitions `ids` of another lineage, and all that they read.
    pub(crate) fn take_from<'a>(&mut self, other: &'a Lineage, ids: impl IntoIterator<Item = &'a String>) {
        for id in other.in_order(ids) {
            self.0.entry(id.clone()).or_insert_with(|| other.0[id].clone());
        }
    }

    /// The names `ids` and all that they read. Each comes after those that it reads.
    fn in_order<'a>(&'a self, ids: impl IntoIterator<Item = &'a String>) -> Vec<&'a String> {
        let (mut order, mut seen) = (Vec::new(), BTreeSet::new());
        let mut unfinished: Vec<(&String, bool)> = ids.into_iter().map(|id| (id, false)).collect();
        while let Some((id, has_its_reads)) = unfinished.pop() {
            if has_its_reads {
                order.push(id);
            } else if seen.insert(id) {
                unfinished.push((id, true));
                unfinished.extend(self.0[id].reads.iter().map(|read| (read, false)));
            }
        }
        order
    }

    /// A WITH clause that has all the definitions, unless there are none.
    pub(crate) fn with_clause(&self) -> Option<String> {
        let ctes: Vec<_> = self.in_order(self.0.keys()).into_iter().map(|id| self.0[id].as_cte(id)).collect();
        (!ctes.is_empty()).then(|| format!("WITH {}\n", ctes.join(",\n")))
    }

    /// The definitions `ids`, and all that they read.
    pub fn of<'a>(&'a self, ids: impl IntoIterator<Item = &'a String>) -> Lineage {
        let mut own = Lineage::default();
        own.take_from(self, ids);
        own
    }

    /// The query for all the rows of one definition.
    pub fn query_for(&self, id: &String) -> String {
        format!("{}SELECT * FROM {}", self.of([id]).with_clause().unwrap_or_default(), quoted(id))
    }

    /// What the parties know each definition by.
    pub fn fingerprints(&self) -> BTreeMap<String, Fingerprint> {
        let mut known = BTreeMap::new();
        for id in self.in_order(self.0.keys()) {
            let reads = self.0[id].reads.iter().map(|read| known[read]).collect();
            known.insert(id.clone(), trefoil_sql::fingerprint(&self.0[id].as_cte(id), &reads));
        }
        known
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.values().map(|definition| definition.query.len()).sum()
    }

    /// Whether it has `ids`, and is a lineage that [`Lineage::define`] could have made. Another researcher's could
    /// otherwise close a parenthesis, or take the name of a table, and so change the query that reads it.
    pub(crate) fn is_sound<'a>(&self, mut ids: impl Iterator<Item = &'a String>) -> bool {
        let is_sound = |(id, definition): (&String, &Definition)| {
            id.rsplit_once('#').is_some_and(|(table, _)| definition.id(table) == *id)
                && definition
                    .reads
                    .iter()
                    .all(|read| self.0.contains_key(read) && definition.query.contains(&quoted(read)))
                && crate::tables_read(&definition.query).is_ok()
        };
        ids.all(|id| self.0.contains_key(id)) && self.0.iter().all(is_sound)
    }
}
