//! What a saved table is.
//!
//! **The invariant.** A table is an immutable version: its statements as they were written, each with its day, its zone,
//! its extract and the version that each of its names meant. A change makes a new version. All else, such as the text
//! for the parties, follows from those by [`Tables::bind`](super::Tables::bind), and is worked out again by a refresh.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_sandbox::planning::TableColumn;

use super::delete::rows_left;
use super::{Table, legacy, readable, with_typed_cells};
use crate::error::Error;
use crate::views::View;

/// One statement of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Change {
    pub action: Action,
    /// What its `CURRENT_DATE` was, if it has one.
    pub day: Option<i32>,
    /// The session's. An earlier release noted none.
    pub zone: Option<String>,
    /// The views and tables that it reads, also through views. Each may read those before it.
    pub sources: Vec<Source>,
    /// The one that was set. A source may come to read a table under it.
    pub extract: Option<Link>,
    pub reads_extract: bool,
    /// Whether its rows depend on the snapshot.
    pub reads_network: bool,
    /// The columns that its query gave.
    pub given: Vec<TableColumn>,
    pub rows: Rows,
    /// It is empty unless the rows are [`Rows::Own`], or the action has no other text.
    pub part: Part,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Action {
    Create {
        query: String,
    },
    Insert {
        columns: Vec<String>,
        query: String,
    },
    Delete {
        condition: String,
    },
    /// A list of constants. It depends on nothing, so its part says all.
    List,
    /// A part of an earlier release's table, which kept no statements. See [`legacy`].
    Frozen,
}

/// Where the table's text has the rows that a statement has added or left.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Rows {
    /// In the statement's part.
    Own,
    /// In the part of a later `DELETE`.
    Inherited,
    /// Nowhere. They are all deleted, or the statement is a `DELETE` that took only whole parts.
    Absent,
}

/// A query of some of a table's rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Part {
    /// With its views, tables and dates spelled out.
    pub query: String,
    /// For each of its columns, the place of the table's, and its own [`type_of`](super::type_of).
    pub targets: Vec<(usize, String)>,
    /// Whether the query is `VALUES` and no more.
    #[serde(default)]
    pub is_list: bool,
}

/// What a name meant.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Source {
    /// The table itself, after its earlier statements.
    Own,
    Version(Link),
}

/// A version of a view or a table. The notes have each once, under the hash of its contents.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Link {
    id: String,
    #[serde(skip)]
    version: Option<Arc<View>>,
}

impl Source {
    pub fn version(&self) -> Option<&Link> {
        if let Source::Version(link) = self { Some(link) } else { None }
    }

    pub fn version_mut(&mut self) -> Option<&mut Link> {
        if let Source::Version(link) = self { Some(link) } else { None }
    }
}

impl Link {
    /// The version has no way back, which would keep all earlier ones.
    pub(super) fn to(view: &View) -> Link {
        let mut version = view.clone();
        if let Some(table) = &mut version.table {
            (table.way_back, table.is_set) = (Vec::new(), false);
        }
        Link { id: hash(&version), version: Some(Arc::new(version)) }
    }

    pub(crate) fn id(&self) -> &str {
        &self.id
    }
}

impl Deref for Link {
    type Target = View;

    fn deref(&self) -> &View {
        self.version.as_ref().expect("links are resolved when the notes are read")
    }
}

fn hash(value: &impl Serialize) -> String {
    blake3::hash(&serde_json::to_vec(value).expect("all keys are strings")).to_string()
}

impl Action {
    /// The query of the rows that it adds to the `table` with this `name`, or leaves there.
    pub fn query(&self, name: &str, table: &Table) -> Result<Cow<'_, str>, Error> {
        Ok(match self {
            Action::Create { query } => query.into(),
            Action::Insert { columns, query } => {
                with_typed_cells(table, columns, query)?.map_or(query.into(), Cow::from)
            }
            Action::Delete { condition } => rows_left(name, condition).into(),
            Action::List | Action::Frozen => unreachable!("it is not bound again"),
        })
    }

    /// Whether its part is all that is known of it.
    pub fn is_printed(&self) -> bool {
        matches!(self, Action::List | Action::Frozen)
    }
}

impl Change {
    /// One that reads nothing, and is yet to be bound.
    pub fn new(action: Action, zone: Option<String>) -> Change {
        let (day, sources, extract, reads_extract, reads_network, given, part) = Default::default();
        Change {
            action,
            day,
            zone,
            sources,
            extract,
            reads_extract,
            reads_network,
            given,
            rows: Rows::Own,
            part,
        }
    }

    /// The versions that it reads.
    pub fn read(&self) -> impl Iterator<Item = &Link> {
        let extract = self.extract.iter().filter(|_| self.reads_extract);
        self.sources.iter().filter_map(Source::version).chain(extract)
    }

    /// The same with an extract that it does not read.
    pub fn linked(&self) -> impl Iterator<Item = &Link> {
        self.sources.iter().filter_map(Source::version).chain(&self.extract)
    }

    /// Whether it adds rows that it has made from the table's earlier ones.
    pub fn copies_own_rows(&self) -> bool {
        matches!(self.action, Action::Insert { .. })
            && self.sources.iter().any(|it| matches!(it, Source::Own))
    }

    /// Whether its rows depend on the day.
    pub fn is_dated(&self) -> bool {
        self.day.is_some() || legacy::is_dated(self) || self.read().any(|source| source.is_dated())
    }

    pub fn give_up_rows(&mut self, rows: Rows) {
        self.rows = rows;
        if !self.action.is_printed() {
            self.part = Part::default();
        }
    }
}

impl Table {
    /// Whether its text shows that it has no rows.
    pub(super) fn is_empty(&self) -> bool {
        self.changes.iter().all(|change| change.rows != Rows::Own)
    }

    pub(super) fn reads_network(&self) -> bool {
        self.changes.iter().any(|change| change.rows == Rows::Own && change.reads_network)
    }

    /// Whether the statement in this `place` may show in the table's rows.
    pub(super) fn rests_on(&self, place: usize) -> bool {
        self.changes[place].rows != Rows::Absent || self.changes[place..].iter().any(Change::copies_own_rows)
    }

    /// Makes one statement of the last two, if they are lists for the same columns. Returns the length that the first had.
    pub(super) fn join_last_lists(&mut self) -> Option<usize> {
        let [.., earlier, last] = &mut self.changes[..] else { return None };
        let is_list = |change: &Change| matches!(change.action, Action::List) && change.rows == Rows::Own;
        let bytes = earlier.part.query.len();
        let is_joined =
            is_list(earlier) && is_list(last) && earlier.zone == last.zone && earlier.part.join(&last.part);
        is_joined.then(|| self.changes.pop()).map(|_| bytes)
    }

    /// The table with what follows from its statements.
    pub(super) fn sealed(self) -> Table {
        let recipe = |change: &Change| {
            // A field may be left out only if it follows from the others, a snapshot and a day.
            let Change {
                action,
                zone,
                extract,
                part: Part { query: _, targets, is_list: _ },
                sources: _,
                day: _,
                reads_extract: _,
                reads_network: _,
                given: _,
                rows: _,
            } = change;
            let source = |it: &Link| (it.name.clone(), it.is_temporary, it.recipe().into_owned());
            let sources = BTreeSet::from_iter(change.read().map(source));
            let places = Vec::from_iter(targets.iter().map(|(place, _)| place));
            let printed = action.is_printed().then(|| (legacy::undated(change), places));
            hash(&(action, zone, extract.as_ref().map(|extract| &extract.name), sources, printed))
        };
        let changes = Vec::from_iter(self.changes.iter().map(recipe));
        Table {
            recipe: hash(&(
                &self.columns,
                self.is_declared,
                self.is_extract,
                self.max_rows,
                self.join_rows,
                changes,
            )),
            is_dated: self.changes.iter().any(Change::is_dated),
            ..self
        }
    }
}

impl View {
    /// The next version of this table. Its headings stay.
    pub(super) fn with_table(&self, table: Table) -> Result<View, Error> {
        Ok(View {
            name: self.name.clone(),
            is_temporary: self.is_temporary,
            definition: readable::sendable(table.definition(&self.name))?,
            columns: self.columns.clone(),
            sources: self.sources.clone(),
            table: Some(table.sealed()),
        })
    }

    /// Two versions with one recipe have the same rows on one snapshot and day, if they are tables, or else on the same sources.
    pub(super) fn recipe(&self) -> Cow<'_, str> {
        self.table
            .as_ref()
            .map_or_else(|| hash(&self.definition).into(), |table| table.recipe.as_str().into())
    }

    pub(super) fn is_dated(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_dated)
    }

    /// The versions that it refers to.
    pub(crate) fn links(&self) -> impl Iterator<Item = &Link> {
        self.table.iter().flat_map(|table| {
            let read = table.changes.iter().flat_map(Change::linked);
            read.chain(table.way_back.iter().filter_map(|undo| undo.version()))
        })
    }

    /// Finds those among the `versions`, by their ids. Fails if one is missing.
    pub(crate) fn resolve_links(&mut self, versions: &BTreeMap<String, Arc<View>>) -> Option<()> {
        let Some(Table { changes, way_back, .. }) = &mut self.table else { return Some(()) };
        let mut links = Vec::from_iter(way_back.iter_mut().filter_map(|undo| undo.version_mut()));
        for Change { sources, extract, .. } in changes {
            links.extend(sources.iter_mut().filter_map(Source::version_mut).chain(extract));
        }
        for link in links {
            link.version = Some(versions.get(&link.id)?.clone());
        }
        Some(())
    }
}
