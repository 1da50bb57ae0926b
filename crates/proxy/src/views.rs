//! Views. The parties know nothing of them: each is spelled out in the queries that use it, so that the text which
//! the researcher signs, and which the audit log has, says all that was asked.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use trefoil_client::notes::Notes;
use trefoil_operators::Heading;
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{Describe, ZoneUse};
use trefoil_schema::Schema;

use crate::catalog::is_temporary_schema;
use crate::command::NewView;
use crate::draft::{Draft, conflict};
use crate::error::{
    BAD_QUERY, DEPENDENT_OBJECTS, DUPLICATE_TABLE, Error, NOT_SUPPORTED, READ_ONLY, UNDEFINED_OBJECT,
};
use crate::sources::{self, Sources};
use crate::tables::{Table, dropped, quoted};
use crate::text::Text;
use crate::{hidden, view_file};

pub const MAX_NAME_BYTES: usize = 63;
/// A query may end in a comment.
pub const AFTER_QUERY: &str = "\n)";

/// A named query.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct View {
    /// Folded to lower case unless it was quoted.
    pub name: String,
    /// Whether it ends with its session.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_temporary: bool,
    /// As a common table expression. A table's is printed from its statements.
    pub definition: String,
    /// What it gives.
    pub columns: Vec<Heading>,
    /// The columns that the tables and views which it names had when it was made.
    #[serde(flatten)]
    pub(crate) sources: Sources,
    /// Set if it is a saved table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<Table>,
}

impl View {
    /// Those that the researcher has made for good.
    pub fn lasting(notes: &Notes) -> std::io::Result<Vec<View>> {
        view_file::read(notes)
    }

    /// Whether both have one name, and are both lasting or both temporary.
    pub(crate) fn is_named_as(&self, other: &View) -> bool {
        (&self.name, self.is_temporary) == (&other.name, other.is_temporary)
    }

    /// The snapshot that it is of, if it is a saved table.
    pub fn snapshot(&self) -> Option<u64> {
        self.table.as_ref()?.snapshot
    }

    /// Whether it is a temporary table that hides a lasting one, or one of the schema's.
    pub(crate) fn is_hiding(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.is_hiding)
    }

    /// Whether a statement that was right for one is right for the other.
    pub(crate) fn is_same(&self, other: &View) -> bool {
        self.definition == other.definition
            && self.table.as_ref().map(Table::terms) == other.table.as_ref().map(Table::terms)
    }

    /// Its definition, without its name.
    pub(crate) fn query(&self) -> Option<&str> {
        let text = Text::new(&self.definition).ok()?;
        let keyword = text.words().iter().skip(1).position(|word| word == "as")?;
        text.from(keyword + 3).strip_suffix(AFTER_QUERY)
    }
}

/// The researcher's lasting views, which are in a file, as one session sees them.
pub struct Views {
    notes: Notes,
    /// A rehearsal never commits.
    is_rehearsal: bool,
    draft: Mutex<Arc<Draft>>,
}

impl Views {
    pub fn new(notes: Notes) -> Views {
        Views { notes, is_rehearsal: false, draft: Mutex::default() }
    }

    /// The same views, with changes that do not last.
    pub fn rehearsal(notes: Notes) -> Views {
        Views { is_rehearsal: true, ..Views::new(notes) }
    }

    pub fn is_rehearsal(&self) -> bool {
        self.is_rehearsal
    }

    pub fn is_temporary(&self, name: &str) -> bool {
        named(&self.draft().temporary, name).is_some()
    }

    pub fn hides(&self, name: &str) -> bool {
        named(&self.draft().temporary, name).is_some_and(View::is_hiding)
    }

    pub fn discard_temporary(&self) {
        self.in_draft(|draft| draft.temporary.clear());
    }

    /// Changes what a rollback takes back beside the views.
    pub fn in_draft<R>(&self, change: impl FnOnce(&mut Draft) -> R) -> R {
        change(Arc::make_mut(&mut self.draft.lock()))
    }

    pub fn draft(&self) -> Arc<Draft> {
        self.draft.lock().clone()
    }

    pub fn go_back(&self, earlier: Arc<Draft>) {
        *self.draft.lock() = earlier;
    }

    pub fn has_uncommitted(&self) -> bool {
        !self.is_rehearsal && self.draft().has_changes()
    }

    /// The one place where a session changes the file.
    pub fn commit(&self) -> Result<(), Error> {
        if self.has_uncommitted() {
            let draft = self.draft();
            block_in_place(|| {
                let notes = self.notes.lock()?;
                view_file::change(&notes, |committed| {
                    draft.commit(committed)?;
                    // A dropped table is on the disk before it leaves the file of the views.
                    Ok::<_, Error>(dropped::keep(&notes, &draft.dropped, committed)?)
                })
            })?;
            *self.draft.lock() = draft.committed().into();
        }
        Ok(())
    }

    /// The lasting views, as they would be after a commit.
    pub fn lasting(&self) -> Result<Vec<View>, Error> {
        Ok(self.draft().over(View::lasting(&self.notes)?))
    }

    /// The lasting views and then the temporary ones. Each may use those before it.
    pub fn defined(&self) -> Result<Vec<View>, Error> {
        let mut views = self.lasting()?;
        views.extend(self.draft().temporary.iter().cloned());
        Ok(views)
    }

    /// The same as a query names them.
    pub fn all(&self) -> Result<Vec<View>, Error> {
        hidden::visible(self.defined()?)
    }

    pub fn create(&self, view: NewView<'_>, schema: &Arc<Schema>) -> Result<(), Error> {
        let NewView { name, replaces, is_temporary, head, query } = view;
        let query = unqualified(&self.all()?, &Text::new(query)?);
        let definition = format!("{head}({query}{AFTER_QUERY}");

        check_name(&name, schema)?;
        let all = self.all()?;
        check_unhidden(&all, &Text::new(&query)?)?;
        check_replacement(&all, &name, &definition, schema)?;
        let exists = named(&all, &name).is_some();
        let sources = Sources::of(&name, &Text::new(&definition)?, schema, &all);
        self.change(is_temporary, &name, Some(schema), |views| {
            let view = View { name: name.clone(), is_temporary, definition, sources, ..View::default() };
            match views.iter_mut().find(|view| view.name == name) {
                Some(old) if replaces && old.table.is_none() => *old = view,
                None if !exists => views.push(view),
                _ => return Err(taken(&name)),
            }
            Ok(())
        })
    }

    pub fn check_free(&self, name: &str, schema: &Schema) -> Result<(), Error> {
        check_name(name, schema)?;
        if self.all()?.iter().any(|view| view.name == name) { Err(taken(name)) } else { Ok(()) }
    }

    pub fn add_table(&self, table: View) -> Result<(), Error> {
        self.change(table.is_temporary, &table.name.clone(), None, |views| {
            if views.iter().any(|view| view.name == table.name) {
                return Err(taken(&table.name));
            }
            views.push(table);
            Ok(())
        })
    }

    /// With a `schema`, the `new` one may have other columns, and must break no view.
    pub fn replace_table(&self, old: &View, new: View, schema: Option<&Arc<Schema>>) -> Result<(), Error> {
        self.change(old.is_temporary, &old.name, schema, |views| {
            *views.iter_mut().find(|view| view.is_same(old)).ok_or_else(|| conflict(&old.name))? = new;
            Ok(())
        })
    }

    /// A name that `is_qualified` does not find a temporary view.
    pub fn drop(
        &self,
        name: &str,
        is_qualified: bool,
        is_optional: bool,
        schema: &Arc<Schema>,
    ) -> Result<(), Error> {
        let is_spared = is_qualified && self.is_temporary(name);
        if is_spared && named(&self.lasting()?, name).is_some() {
            return Err(Error::new(READ_ONLY, "a view is read-only while a temporary one hides it"));
        }
        if is_spared || self.all()?.iter().all(|view| view.name != name) {
            let missing = Error::new(UNDEFINED_OBJECT, format!("view \"{name}\" does not exist"));
            return if is_optional { Ok(()) } else { Err(missing) };
        }
        if let Some(table) = self.all()?.iter().find(|view| view.name == name && view.table.is_some()) {
            let hint = if table.is_extract() { "use DROP EXTRACT" } else { "use DROP TABLE" };
            return Err(Error::new(BAD_QUERY, format!("\"{name}\" is not a view")).with_hint(hint));
        }
        self.remove(name, schema)
    }

    /// Drops a view or a saved table, unless a view depends on it.
    pub fn remove(&self, name: &str, schema: &Arc<Schema>) -> Result<(), Error> {
        let dropped = self.change(self.is_temporary(name), name, Some(schema), |views| {
            views.retain(|view| view.name != name);
            Ok(())
        });
        dropped.map_err(|error| match error.code {
            BAD_QUERY => Error::new(DEPENDENT_OBJECTS, format!("another view depends on \"{name}\"")),
            _ => error,
        })
    }

    /// Changes a temporary view or a lasting one in the draft, if that breaks no view under any `schema`.
    fn change(
        &self,
        is_temporary: bool,
        name: &str,
        schema: Option<&Arc<Schema>>,
        change: impl FnOnce(&mut Vec<View>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut draft = self.draft.lock();
        let before = [draft.over(View::lasting(&self.notes)?), draft.temporary.clone()];
        let [mut views, mut temporary] = before.clone();
        change(if is_temporary { &mut temporary } else { &mut views })?;
        let lasting = views.len();
        views.append(&mut temporary);
        if let Some(schema) = schema {
            describe_users(name, &before.concat(), &mut views, schema)?;
        }
        let draft = Arc::make_mut(&mut draft);
        draft.temporary = views.split_off(lasting);
        if !is_temporary {
            draft.record(
                name,
                (named(&before[0], name).cloned(), named(&views, name).cloned()),
                schema.cloned(),
            );
        }
        Ok(())
    }
}

pub fn named<'a>(views: &'a [View], name: &str) -> Option<&'a View> {
    views.iter().find(|view| view.name == name)
}

/// Finds the columns of the changed view `name`, and of the views that use it. Fails if the change has broken one.
pub fn describe_users(name: &str, before: &[View], views: &mut [View], schema: &Schema) -> Result<(), Error> {
    let mut affected = vec![name.to_owned()];
    for last in 0..views.len() {
        let View { name: own, definition, table: None, .. } = &views[last] else { continue };
        if !Text::new(definition)?.words().iter().any(|word| affected.contains(word)) {
            continue;
        }
        affected.push(own.clone());
        let select = format!("SELECT * FROM {}", quoted(own));
        let select = Text::new(&select)?;
        let was_broken = || {
            let place = before.iter().rposition(|view| view.name == *own).filter(|_| own != name);
            place.is_some_and(|place| columns(&before[..=place], &select, schema).is_err())
        };
        match columns(&views[..=last], &select, schema) {
            // Another view keeps its names. If it would have others, it is refused while this change stands.
            Ok(columns) if own == name || names(&views[last].columns) == names(&columns) => {
                views[last].columns = columns;
            }
            Err(error) if !was_broken() => return Err(error.without_place()),
            _ => {}
        }
    }
    Ok(())
}

/// A view's names are looked up anew in each query, where this one could come to mean the hidden table.
fn check_unhidden(views: &[View], query: &Text<'_>) -> Result<(), Error> {
    let Some(View { name, .. }) = views.iter().find(|view| view.is_hiding() && query.has_bare(&view.name))
    else {
        return Ok(());
    };
    let why = format!("a view cannot read the temporary table \"{name}\", which hides another");
    Err(Error::new(NOT_SUPPORTED, why).with_hint("give the temporary table another name"))
}

/// As in PostgreSQL, a column keeps its type under the views that read it. Only a view that is refused may be mended so.
fn check_replacement(views: &[View], name: &str, definition: &str, schema: &Schema) -> Result<(), Error> {
    let Some(place) = views.iter().position(|view| view.name == name) else { return Ok(()) };
    let select = format!("SELECT * FROM {}", quoted(name));
    let select = Text::new(&select)?;
    let is_read = views[place + 1..].iter().any(|view| view.table.is_none() && view.sources.has(name));
    if !is_read || sources::check(views, &select, schema).is_err() {
        return Ok(());
    }
    let mut changed = views[..=place].to_vec();
    changed[place].definition = definition.to_owned();
    let new = columns(&changed, &select, schema).map_err(Error::without_place)?;
    let has_changed = |old: &&Heading| {
        new.iter().any(|new| new.name == old.name && sources::type_of(new.kind) != sources::type_of(old.kind))
    };
    views[place].columns.iter().find(has_changed).map_or(Ok(()), |Heading { name, .. }| {
        Err(Error::new(BAD_QUERY, format!("cannot change data type of view column \"{name}\"")))
    })
}

fn taken(name: &str) -> Error {
    Error::new(DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn check_name(name: &str, schema: &Schema) -> Result<(), Error> {
    // Two names that begin alike would be one to the planner.
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::new(NOT_SUPPORTED, format!("a name has at most {MAX_NAME_BYTES} bytes")));
    }
    if schema.all_tables().any(|table| table.name == name) { Err(taken(name)) } else { Ok(()) }
}

fn names(columns: &[Heading]) -> Vec<String> {
    columns.iter().map(|column| column.name.clone()).collect()
}

/// Those of the `views` whose names are words of a query, in their order. [`crate::names`] tells which of them it reads.
/// An extract is used only if it is set, whatever the query names.
pub fn used_by<'a>(views: &'a [View], query: &Text<'_>) -> Vec<&'a View> {
    let (mut words, mut used) = (query.words(), Vec::new());
    words.extend(hidden::aliases_in(query));
    for view in views.iter().rev() {
        if view.is_set_extract() || !view.is_extract() && words.contains(&view.name) {
            // A saved table has all that it is made from written out.
            if view.table.is_none() {
                words.extend(Text::new(&view.definition).iter().flat_map(Text::words));
            }
            used.insert(0, view);
        }
    }
    used
}

/// The query with those of the `views` that it may use, and the length of all that comes before its own text.
pub fn spelled_out(views: &[View], query: &Text<'_>, settings: &str) -> (String, usize) {
    let used: Vec<&str> = used_by(views, query).iter().map(|view| view.definition.as_str()).collect();
    let (open, close) = if used.is_empty() {
        (String::new(), "")
    } else {
        (format!("WITH {} (", used.join(", ")), AFTER_QUERY)
    };
    (format!("{settings}{open}{}{close}", with_own_names(views, query)), settings.len() + open.len())
}

/// A view becomes a common table expression, which has no schema. In `public`, a name means no temporary view.
fn unqualified(views: &[View], query: &Text<'_>) -> String {
    query.without_schema(|schema, name| match named(views, name).filter(|view| !view.is_extract()) {
        Some(view) if view.is_temporary => is_temporary_schema(schema),
        Some(_) => schema == "public" && named(views, &hidden::alias(name)).is_none(),
        None => false,
    })
}

/// The query, with the names that its views have as common table expressions.
pub fn with_own_names(views: &[View], query: &Text<'_>) -> String {
    hidden::with_aliases(views, unqualified(views, query))
}

/// The columns that a query would return, and what a time zone could change in it.
pub async fn describe(
    views: &[View],
    query: &Text<'_>,
    schema: Arc<Schema>,
    marks_suppression: bool,
) -> Result<(Vec<Heading>, ZoneUse), Error> {
    let (sql, prefix_len) = spelled_out(views, query, "");
    let described = sandbox::run(&Describe { schema, sql, marks_suppression }).await;
    Error::of_reading(described, prefix_len, query.text)
}

/// As [`describe`], while the file of the views is locked.
fn columns(views: &[View], query: &Text<'_>, schema: &Schema) -> Result<Vec<Heading>, Error> {
    let (sql, prefix_len) = spelled_out(views, query, "");
    let described =
        sandbox::run_blocking(&Describe { schema: schema.clone().into(), sql, marks_suppression: false });
    Ok(Error::of_reading(described, prefix_len, query.text)?.0)
}
