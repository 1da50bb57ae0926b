//! The notes of releases up to 0.4.0. No other module knows their forms.
//!
//! Those kept no statements, but only each part's text, with its sources pasted in. Such a part is *frozen*: it is run
//! whole, on any snapshot and any day, and never gets another source.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use serde::Deserialize;
use serde::de::IgnoredAny;
use trefoil_client::notes::Notes;
use trefoil_operators::Heading;
use trefoil_sandbox::planning::TableColumn;
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::revert::Undo;
use super::version::{Action, Change, Link, Part};
use super::{Table, columns_of, extract, quoted, type_of, with_nulls};
use crate::error::{Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::sources::Sources;
use crate::text::Text;
use crate::today::Dates;
use crate::views::{AFTER_QUERY, View};

/// From 0.3.0 on, it has the fields that a still earlier client dropped when it wrote the file of the views.
const COPY: &str = "views-in-full.json";
/// From 0.3.0 on, it comes before each date that was written as `CURRENT_DATE`.
const MARK: &str = "/* CURRENT_DATE */";

#[derive(Deserialize)]
#[serde(untagged, expecting = "it is damaged, or a later version of trefoil has written it")]
enum Entry {
    Table(String, String, Vec<Heading>, IgnoredAny, WithSources),
    View(OldView),
}

#[derive(Deserialize)]
struct WithSources {
    #[serde(flatten)]
    table: OldTable,
    sources: Sources,
}

#[derive(Clone, Deserialize)]
struct OldView {
    name: String,
    definition: String,
    columns: Vec<Heading>,
    #[serde(flatten)]
    sources: Sources,
    table: Option<OldTable>,
}

#[derive(Clone, Deserialize)]
struct OldTable {
    snapshot: Option<u64>,
    digest: Option<[u8; 32]>,
    max_rows: Option<usize>,
    join_rows: Option<usize>,
    columns: Vec<TableColumn>,
    is_declared: bool,
    zone: Option<String>,
    parts: Vec<Part>,
    #[serde(default)]
    steps: Vec<Step>,
    is_blank: Option<bool>,
    /// True if 0.4.0 has made the table, and no earlier client has written it since.
    #[serde(default)]
    marks_temporary_sources: bool,
    /// 0.3.0 kept a dropped table inside the blank one that was made next under its name.
    dropped: Option<Box<OldTable>>,
}

/// The way back from one statement.
#[derive(Clone, Deserialize)]
struct Step {
    had_snapshot: bool,
    parts: Earlier,
}

#[derive(Clone, Deserialize)]
enum Earlier {
    Same,
    WithoutLast,
    Shorter { place: usize, bytes: usize },
    Others(Vec<Part>),
}

/// The views and tables in the `bytes` of an earlier release's file.
pub(crate) fn views(notes: &Notes, bytes: &[u8]) -> io::Result<Vec<View>> {
    let in_full = |entry: Entry| match entry {
        Entry::Table(name, definition, columns, _, WithSources { table, sources }) => {
            Ok(OldView { name, definition, columns, sources, table: Some(table) })
        }
        Entry::View(view) if view.lacks_fields() => {
            let copies: Vec<OldView> = notes.read(COPY)?;
            Ok(copies.into_iter().find(|copy| copy.is_same(&view)).unwrap_or(view))
        }
        Entry::View(view) => Ok::<_, io::Error>(view),
    };
    let entries: Vec<Entry> = serde_json::from_slice(bytes)?;
    entries.into_iter().map(|entry| in_full(entry)?.converted()).collect()
}

/// The table in the `bytes` of the file in which 0.4.0 kept a dropped one.
pub(super) fn dropped_table(bytes: &[u8]) -> io::Result<View> {
    serde_json::from_slice::<OldView>(bytes)?.converted()
}

impl OldView {
    fn lacks_fields(&self) -> bool {
        self.sources.lacks_types()
            || self.table.iter().any(|table| table.snapshot.is_some() && table.digest.is_none())
    }

    fn is_same(&self, other: &OldView) -> bool {
        let terms =
            |table: &OldTable| (table.snapshot, table.max_rows, table.columns.clone(), table.is_declared);
        self.definition == other.definition
            && self.table.as_ref().map(terms) == other.table.as_ref().map(terms)
            && self.sources.names() == other.sources.names()
    }

    /// Its definition stays as it is, to the byte.
    fn converted(self) -> io::Result<View> {
        let OldView { name, definition, columns, sources, table } = self;
        let view = View { name, is_temporary: false, definition, columns, sources, table: None };
        let damaged = || io::Error::other(format!("the table {} is damaged", quoted(&view.name)));
        let table = table.map(|table| table.converted(&view).ok_or_else(damaged)).transpose()?;
        Ok(View { table, ..view })
    }
}

impl OldTable {
    fn converted(self, view: &View) -> Option<Table> {
        let OldTable { snapshot, digest, max_rows, join_rows, columns, is_declared, mut parts, .. } = self;
        let head = view.definition.strip_prefix(&quoted(&view.name)).map(str::trim_start);
        // 0.4.0 wrote UTC for a zone that it did not know.
        let zone = self.zone.filter(|zone| self.marks_temporary_sources || zone != "UTC");
        let bare = Table {
            snapshot,
            digest,
            max_rows,
            is_extract: head.is_some_and(|head| head.starts_with(extract::HEAD)),
            join_rows,
            columns,
            is_declared,
            zone: zone.clone(),
            is_blank: self.is_blank.unwrap_or(parts.is_empty()) || self.dropped.is_some(),
            ..Table::default()
        };
        let frozen = |part: Part, has_snapshot: bool| Change {
            reads_network: has_snapshot && (!part.is_list || bare.is_extract),
            part,
            ..Change::new(Action::Frozen, zone.clone())
        };
        // The steps are taken back, newest first. Each version has the parts that are then left, and the rows taken off.
        let (mut versions, mut way_back, mut inserted) = (Vec::new(), Vec::new(), Vec::new());
        let (mut has_snapshot, mut version_has_snapshot) = (snapshot.is_some(), snapshot.is_some());
        let end = Step { had_snapshot: false, parts: Earlier::Others(Vec::new()) };
        for Step { had_snapshot, parts: earlier } in self.steps.into_iter().rev().chain([end]) {
            let (added, others) = match earlier {
                Earlier::WithoutLast => (Some(parts.pop()?), None),
                Earlier::Shorter { place, bytes } => {
                    let list = parts.get_mut(place)?;
                    let query = format!("VALUES {}", list.query.get(bytes..)?.strip_prefix(", ")?);
                    list.query.truncate(bytes);
                    (Some(Part { query, targets: list.targets.clone(), is_list: true }), None)
                }
                Earlier::Same => (None, Some(parts.clone())),
                Earlier::Others(others) => (None, Some(others)),
            };
            way_back.push(added.is_some().then_some(Undo::Insertion { had_snapshot, list_bytes: None }));
            inserted.extend(added.map(|part| frozen(part, has_snapshot)));
            if let Some(others) = others {
                let left =
                    std::mem::replace(&mut parts, others).into_iter().map(|part| frozen(part, has_snapshot));
                let table = Table { changes: left.chain(inserted.drain(..).rev()).collect(), ..bare.clone() };
                versions.push(if version_has_snapshot { table } else { table.without_snapshot() }.sealed());
                version_has_snapshot = had_snapshot;
            }
            has_snapshot = had_snapshot;
        }
        way_back.pop();
        let link = |table: Table, view: View| {
            Link::to(&View { definition: table.definition(&view.name), table: Some(table), ..view })
        };
        let mut versions = versions.into_iter();
        let present = versions.next()?;
        let undo =
            |undo: Option<Undo>| undo.or_else(|| Some(Undo::Version(link(versions.next()?, view.clone()))));
        let mut way_back: Vec<Undo> = way_back.into_iter().map(undo).collect::<Option<_>>()?;
        if let Some(dropped) = self.dropped {
            // Its headings and sources are found when it is brought back.
            let view = View { name: view.name.clone(), ..View::default() };
            let mut dropped = dropped.converted(&view)?;
            let further = std::mem::take(&mut dropped.way_back);
            way_back = [Undo::Replacement(link(dropped, view))]
                .into_iter()
                .chain(further.into_iter().rev())
                .collect();
        }
        way_back.reverse();
        Some(Table { way_back, ..present })
    }
}

fn frozen_text(change: &Change) -> Option<&str> {
    matches!(change.action, Action::Frozen).then_some(&change.part.query)
}

pub(super) fn is_dated(change: &Change) -> bool {
    frozen_text(change).is_some_and(|text| text.contains(MARK))
}

/// The text of its part, with `CURRENT_DATE` again for each date that is marked.
pub(super) fn undated(change: &Change) -> Cow<'_, str> {
    let mut undated = Cow::from(&change.part.query);
    if is_dated(change)
        && let Ok(text) = Text::new(&change.part.query)
    {
        for place in text.date_literals().rev().filter(|it| text.text[..it.start].ends_with(MARK)) {
            undated.to_mut().replace_range(place, "CURRENT_DATE");
        }
    }
    undated
}

/// Gives the marked dates of a frozen part another `day`.
pub(super) fn redate(change: &mut Change, day: Option<i32>) {
    if is_dated(change) {
        change.part.query = Dates::on(day, &undated(change)).0;
    }
}

/// One of the `views` that a frozen part may have a copy of. Each copy ends as a definition does.
pub(super) fn copied_among<'a>(
    change: &Change,
    mut views: impl Iterator<Item = &'a View>,
) -> Option<&'a View> {
    let words = Text::new(frozen_text(change).filter(|text| text.contains(AFTER_QUERY))?).ok()?.words();
    views.find(|view| words.contains(&view.name))
}

/// Keeps the types and `NOT NULL`s of a frozen `part` of the `old` table true under another `schema`.
pub(super) async fn assign_again(
    profile: &Profile,
    old: &View,
    table: &Table,
    part: &mut Part,
    schema: &Arc<Schema>,
) -> Result<(), Error> {
    if part.is_list {
        return Ok(());
    }
    let found = columns_of(&part.query, schema).await?;
    for (at, (given, (place, own))) in found.iter().zip(&mut part.targets).enumerate() {
        let TableColumn { name, is_never_null, .. } = &table.columns[*place];
        if *is_never_null && !given.is_never_null {
            // The query of a `DELETE` need not have ruled out a NULL. If it rules out none under any schema, it never has.
            let earlier =
                schema_of(profile, old.snapshot()).await.unwrap_or_else(|_| with_nulls(schema, false));
            let had_none = |all: Vec<TableColumn>| all.get(at).is_none_or(|it| it.is_never_null);
            if columns_of(&part.query, &earlier).await.ok().is_none_or(had_none) {
                let why =
                    format!("the column \"{name}\" is NOT NULL, and its query no longer rules out a NULL");
                return Err(Error::new(NOT_SUPPORTED, why).with_hint("drop the table, and make it again"));
            }
        }
        // The definition casts it, unless it is the column's.
        *own = type_of(given);
    }
    Ok(())
}

impl Table {
    /// Up to 0.3.0, a table noted neither its time zone nor which columns have one.
    fn may_have_unnoted_zones(&self) -> bool {
        self.zone.is_none() && !self.is_declared && self.columns.iter().any(|column| column.ty == "timestamp")
    }
}

/// The `table`, with the columns that have a zone as its definition tells them.
pub(super) async fn with_zoned_columns(
    name: &str,
    mut table: Table,
    schema: &Arc<Schema>,
) -> Result<Table, Error> {
    if table.may_have_unnoted_zones() {
        let found = columns_of(&table.rows(name), schema).await?;
        table.columns.iter_mut().zip(found).for_each(|(own, found)| own.is_zoned |= found.is_zoned);
    }
    Ok(table)
}

/// The same under the schema of the table's snapshot.
pub(super) async fn with_zones(profile: &Profile, name: &str, table: Table) -> Result<Table, Error> {
    match table.may_have_unnoted_zones() {
        true => with_zoned_columns(name, table.clone(), &schema_of(profile, table.snapshot).await?).await,
        false => Ok(table),
    }
}
