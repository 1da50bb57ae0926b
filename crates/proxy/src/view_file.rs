//! The file of the lasting views and tables.
//!
//! After a rollback, the last release's client must read it. That client drops the fields that it does not know when it
//! writes, so a second file keeps them. Still earlier clients would take a table for a view, and must not read it at all.

use std::io;

use serde::{Deserialize, Serialize};
use trefoil_client::notes::{Locked, Notes};
use trefoil_operators::Heading;

use crate::sources::{ByTable, Sources};
use crate::tables::{Table, defines_extract};
use crate::views::View;

const NAME: &str = "views.json";
const COPY: &str = "views-in-full.json";

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "it is damaged, or a later version of trefoil has written it")]
enum Entry {
    /// The fields of the last release's views, by place. A client that knows no tables fails on the fifth.
    Table(String, String, Vec<Heading>, ByTable, WithSources),
    View(View),
}

#[derive(Serialize, Deserialize)]
struct WithSources {
    #[serde(flatten)]
    table: Table,
    sources: Sources,
}

impl From<View> for Entry {
    fn from(view: View) -> Entry {
        match view {
            View { name, definition, columns, sources, table: Some(table) } => Entry::Table(
                name,
                definition,
                columns,
                sources.names().clone(),
                WithSources { table, sources },
            ),
            view => Entry::View(view),
        }
    }
}

impl From<Entry> for View {
    fn from(entry: Entry) -> View {
        match entry {
            Entry::Table(name, definition, columns, _, WithSources { table, sources }) => {
                View { name, definition, columns, sources, table: Some(table) }
            }
            Entry::View(view) => view,
        }
    }
}

pub fn read(notes: &Notes) -> io::Result<Vec<View>> {
    in_full(notes, notes.read(NAME)?)
}

/// Those that an earlier client has written back unchanged get their fields again.
fn in_full(notes: &Notes, entries: Vec<Entry>) -> io::Result<Vec<View>> {
    let is_earlier = Vec::from_iter(entries.iter().map(|entry| match entry {
        Entry::Table(..) => false,
        Entry::View(view) => view.sources.lacks_types() || view.table.iter().any(Table::lacks_digest),
    }));
    let mut views = Vec::from_iter(entries.into_iter().map(View::from));
    let copies: Vec<View> = if is_earlier.contains(&true) { notes.read(COPY)? } else { Vec::new() };
    for (view, _) in views.iter_mut().zip(is_earlier).filter(|&(_, is_earlier)| is_earlier) {
        let is_its = |copy: &&View| view.is_same(copy) && view.sources.names() == copy.sources.names();
        if let Some(copy) = copies.iter().find(is_its) {
            *view = copy.clone();
        }
    }
    for View { name, definition, table, .. } in &mut views {
        table.iter_mut().for_each(|table| table.is_extract = defines_extract(name, definition));
    }
    Ok(views)
}

/// Changes the views all at once and durably. A `change` that fails leaves the file as it was.
pub fn change<E: From<io::Error>>(
    notes: &Locked<'_>,
    change: impl FnOnce(&mut Vec<View>) -> Result<(), E>,
) -> Result<(), E> {
    let mut views = read(notes)?;
    let before = to_copy(&views);
    change(&mut views)?;
    let copy = to_copy(&views);
    notes.write(NAME, &Vec::from_iter(views.into_iter().map(Entry::from)))?;
    let fields = |view: View| (view.definition, view.sources, view.table);
    if before.into_iter().map(fields).ne(copy.iter().cloned().map(fields)) {
        // The change is committed. A view that the copy lacks is later taken for an earlier release's.
        _ = notes.write(COPY, &copy);
    }
    Ok(())
}

/// The same for a change that cannot fail.
pub fn amend(notes: &Notes, amend: impl FnOnce(&mut Vec<View>)) -> io::Result<()> {
    change(&notes.lock()?, |views| {
        amend(views);
        Ok(())
    })
}

/// A table of constants has nothing to lose, and may be filled row by row.
fn to_copy(views: &[View]) -> Vec<View> {
    views.iter().filter(|view| !view.sources.names().is_empty()).cloned().collect()
}
