//! Views. The parties know nothing of them: each is spelled out in the queries that use it, so that the text which
//! the researcher signs, and which the audit log has, says all that was asked.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_client::notes::Notes;
use trefoil_operators::Heading;
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{Describe, ZoneUse};
use trefoil_schema::Schema;

use crate::error::{
    BAD_QUERY, DEPENDENT_OBJECTS, DUPLICATE_TABLE, Error, NOT_SUPPORTED, SERIALIZATION_FAILURE,
    UNDEFINED_OBJECT,
};
use crate::tables::{Table, quoted};
use crate::text::Text;

pub const FILE: &str = "views.json";
pub const MAX_NAME_BYTES: usize = 63;
/// A query may end in a comment.
pub const AFTER_QUERY: &str = "\n)";

/// A named query.
#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    /// Folded to lower case unless it was quoted.
    pub name: String,
    /// As a common table expression.
    pub definition: String,
    /// What it gives.
    pub columns: Vec<Heading>,
    /// The columns that the tables and views which it names had when it was made.
    #[serde(default)]
    pub(crate) table_columns: BTreeMap<String, Vec<String>>,
    /// Set if it is a saved table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<Table>,
}

impl View {
    /// Those that the researcher has made for good.
    pub fn lasting(notes: &Notes) -> std::io::Result<Vec<View>> {
        notes.read(FILE)
    }

    pub(crate) fn of_table(
        name: &str,
        definition: String,
        table: Table,
        schema: &Schema,
    ) -> Result<View, Error> {
        let table_columns = table_columns(name, &Text::new(&definition)?, schema, &[]);
        Ok(View { name: name.to_owned(), definition, columns: Vec::new(), table_columns, table: Some(table) })
    }

    /// The snapshot that it is of, if it is a saved table.
    pub fn snapshot(&self) -> Option<u64> {
        self.table.as_ref()?.snapshot
    }

    /// Its definition, without its name.
    pub(crate) fn query(&self) -> Option<&str> {
        let text = Text::new(&self.definition).ok()?;
        let keyword = text.words().iter().skip(1).position(|word| word == "as")?;
        text.from(keyword + 3).strip_suffix(AFTER_QUERY)
    }
}

/// The researcher's lasting views, which are in a file, and one connection's temporary ones.
pub struct Views {
    /// A rehearsal has none, and takes every view for a temporary one.
    notes: Option<Notes>,
    temporary: Mutex<Vec<View>>,
    /// This connection's, oldest first.
    changes: Mutex<Vec<Change>>,
}

/// What it takes to undo the making, replacing or dropping of one view.
struct Change {
    is_temporary: bool,
    name: String,
    /// With its place in its list.
    before: Option<(usize, View)>,
    definition_after: Option<String>,
}

impl Change {
    /// What another connection has since done to the same view stays.
    fn undo(self, views: &mut Vec<View>) {
        let now = views.iter().position(|view| view.name == self.name);
        if now.map(|place| &views[place].definition) != self.definition_after.as_ref() {
            return;
        }
        views.retain(|view| view.name != self.name);
        if let Some((place, view)) = self.before {
            views.insert(now.unwrap_or(place).min(views.len()), view);
        }
    }
}

impl Views {
    pub fn new(notes: Notes) -> Views {
        Views { notes: Some(notes), temporary: Mutex::default(), changes: Mutex::default() }
    }

    /// The same views, with changes that do not last.
    pub fn rehearsal(notes: &Notes) -> Result<Views, Error> {
        Ok(Views { notes: None, temporary: View::lasting(notes)?.into(), changes: Mutex::default() })
    }

    pub fn is_rehearsal(&self) -> bool {
        self.notes.is_none()
    }

    pub fn is_temporary(&self, name: &str) -> bool {
        self.temporary.lock().iter().any(|view| view.name == name)
    }

    fn lasting(&self) -> std::io::Result<Vec<View>> {
        self.notes.as_ref().map_or(Ok(Vec::new()), View::lasting)
    }

    pub fn discard_temporary(&self) {
        self.temporary.lock().clear();
    }

    pub fn changes_made(&self) -> usize {
        self.changes.lock().len()
    }

    /// Forgets the changes, which can no longer be undone. Returns the saved tables that they have replaced or dropped.
    pub fn commit(&self) -> Vec<View> {
        let replaced =
            std::mem::take(&mut *self.changes.lock()).into_iter().filter_map(|change| change.before);
        replaced
            .map(|(_, view)| view)
            .filter(|view| view.snapshot().is_some() && !self.is_rehearsal())
            .collect()
    }

    /// Undoes all but the first `count` of this connection's changes.
    pub fn undo_since(&self, count: usize) -> Result<(), Error> {
        let undone: Vec<Change> = self.changes.lock().drain(count..).collect();
        for change in undone.into_iter().rev() {
            match self.notes.as_ref().filter(|_| !change.is_temporary) {
                Some(notes) => notes.change(FILE, |views| change.undo(views))?,
                None => change.undo(&mut self.temporary.lock()),
            }
        }
        Ok(())
    }

    /// The lasting views and then the temporary ones. Each may use those before it.
    pub fn all(&self) -> Result<Vec<View>, Error> {
        let (mut views, temporary) = (self.lasting()?, self.temporary.lock());
        // Another connection may have taken a name since. As in PostgreSQL, the temporary view is the one meant.
        views.retain(|lasting| temporary.iter().all(|view| view.name != lasting.name));
        Ok([&views[..], &temporary[..]].concat())
    }

    /// `CREATE [OR REPLACE] [TEMPORARY] VIEW name [(columns)] AS query`.
    pub fn create(&self, text: &Text<'_>, schema: &Schema) -> Result<(), Error> {
        let words = text.words();
        let replaces = words[1..].starts_with(&["or".into(), "replace".into()]);
        let kind = if replaces { 3 } else { 1 };
        let is_temporary = matches!(text.word(kind).as_str(), "temp" | "temporary");
        let at = kind + usize::from(is_temporary) + 1;
        if text.word(at - 1) != "view" {
            return Err(Error::new(NOT_SUPPORTED, "only views and tables can be created"));
        }
        let at = text.after_schema(at);
        let keyword = words.iter().skip(at + 1).position(|word| word == "as");
        let keyword = keyword.ok_or_else(|| Error::new(BAD_QUERY, "write CREATE VIEW name AS query"))?;
        let (name, query) = (text.word(at), text.from(at + keyword + 2));
        let (head, query) = (
            text.from(at).strip_suffix(query).unwrap_or_default(),
            unqualified(&self.all()?, &Text::new(query)?),
        );
        let definition = format!("{head}({query}{AFTER_QUERY}");

        check_name(&name, schema)?;
        let exists = self.all()?.iter().any(|view| view.name == name);
        let table_columns = table_columns(&name, &Text::new(&definition)?, schema, &self.all()?);
        self.change(is_temporary, &name, Some(schema), |views| {
            let view =
                View { name: name.clone(), definition, columns: Vec::new(), table_columns, table: None };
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

    pub fn add_table(&self, table: View, is_temporary: bool) -> Result<(), Error> {
        self.change(is_temporary, &table.name.clone(), None, |views| {
            if views.iter().any(|view| view.name == table.name) {
                return Err(taken(&table.name));
            }
            views.push(table);
            Ok(())
        })
    }

    pub fn replace_table(&self, old: &View, new: View) -> Result<(), Error> {
        self.change(self.is_temporary(&old.name), &old.name, None, |views| {
            let place = views
                .iter_mut()
                .find(|view| (&view.definition, view.snapshot()) == (&old.definition, old.snapshot()));
            let why = || format!("another session has just changed \"{}\"; try again", old.name);
            *place.ok_or_else(|| Error::new(SERIALIZATION_FAILURE, why()))? = new;
            Ok(())
        })
    }

    /// `DROP VIEW [IF EXISTS] name`.
    pub fn drop(&self, text: &Text<'_>, schema: &Schema) -> Result<(), Error> {
        let is_optional = text.word(2) == "if";
        let at = text.after_schema(if is_optional { 4 } else { 2 });
        let name = text.word(at);
        if !text.from(at + 1).is_empty() {
            return Err(Error::new(NOT_SUPPORTED, "drop one view at a time, by its plain name"));
        }
        if self.all()?.iter().all(|view| view.name != name) {
            let missing = Error::new(UNDEFINED_OBJECT, format!("view \"{name}\" does not exist"));
            return if is_optional { Ok(()) } else { Err(missing) };
        }
        if self.all()?.iter().any(|view| view.name == name && view.table.is_some()) {
            return Err(
                Error::new(BAD_QUERY, format!("\"{name}\" is not a view")).with_hint("use DROP TABLE")
            );
        }
        self.remove(&name, schema)
    }

    /// Drops a view or a saved table, unless a view depends on it.
    pub fn remove(&self, name: &str, schema: &Schema) -> Result<(), Error> {
        let dropped = self.change(self.is_temporary(name), name, Some(schema), |views| {
            views.retain(|view| view.name != name);
            Ok(())
        });
        dropped.map_err(|error| match error.code {
            BAD_QUERY => Error::new(DEPENDENT_OBJECTS, format!("another view depends on \"{name}\"")),
            _ => error,
        })
    }

    /// Changes the temporary views or the lasting ones, if all views still make sense afterwards under any `schema`.
    fn change(
        &self,
        is_temporary: bool,
        name: &str,
        schema: Option<&Schema>,
        change: impl FnOnce(&mut Vec<View>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut temporary, is_temporary) = (self.temporary.lock(), is_temporary || self.is_rehearsal());
        let apply = |lasting: &mut Vec<View>| {
            let mut lists = [lasting.clone(), temporary.clone()];
            let list = &mut lists[usize::from(is_temporary)];
            let find = |list: &[View]| list.iter().cloned().enumerate().find(|(_, view)| view.name == name);
            let before = find(list);
            change(list)?;
            let definition_after = find(list).map(|(_, view)| view.definition);
            let mut views = lists.concat();
            for last in 0..views.len() {
                let Some(schema) = schema.filter(|_| views[last].table.is_none()) else { continue };
                let select = format!("SELECT * FROM {}", quoted(&views[last].name));
                let columns = columns(&views[..=last], &Text::new(&select)?, schema);
                let (columns, view) = (columns.map_err(Error::without_place)?, &mut views[last]);
                // Another view keeps its names. If it would have others, it is refused while this change stands.
                if view.name == name || names(&view.columns) == names(&columns) {
                    view.columns = columns;
                }
            }
            *temporary = views.split_off(lists[0].len());
            *lasting = views;
            self.changes.lock().push(Change {
                is_temporary,
                name: name.to_owned(),
                before,
                definition_after,
            });
            Ok(())
        };
        match self.notes.as_ref().filter(|_| !is_temporary) {
            Some(notes) => notes.change(FILE, apply)?,
            None => apply(&mut self.lasting()?),
        }
    }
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

/// The columns of each table and each other view that the view `name` may read.
fn table_columns(
    name: &str,
    definition: &Text<'_>,
    schema: &Schema,
    views: &[View],
) -> BTreeMap<String, Vec<String>> {
    let tables = schema
        .all_tables()
        .map(|it| (it.name.clone(), it.columns.iter().map(|it| it.name.clone()).collect()));
    let views = views.iter().map(|view| (view.name.clone(), names(&view.columns)));
    let words = definition.words();
    views.chain(tables).filter(|(other, _)| other != name && words.contains(other)).collect()
}

/// Those of the `views` that a query may use, in their order.
pub fn used_by<'a>(views: &'a [View], query: &Text<'_>) -> Vec<&'a View> {
    let (mut words, mut used) = (query.words(), Vec::new());
    for view in views.iter().rev() {
        if words.contains(&view.name) {
            // A saved table has all that it is made from written out.
            if view.table.is_none() {
                words.extend(Text::new(&view.definition).iter().flat_map(Text::words));
            }
            used.insert(0, view);
        }
    }
    used
}

/// Refuses a query with a view that means something else under `schema` than when it was made.
pub fn check(views: &[View], query: &Text<'_>, schema: &Schema) -> Result<(), Error> {
    for View { name, definition, table_columns: then, table: saved, .. } in used_by(views, query) {
        if schema.all_tables().any(|table| table.name == *name) {
            let why = format!(
                "\"{name}\" is both a table and a view of yours; DROP VIEW it, and give it another name"
            );
            return Err(Error::new(DUPLICATE_TABLE, why));
        }
        // A saved table is read under its own snapshot's schema.
        if saved.is_some() {
            continue;
        }
        let definition = Text::new(definition)?;
        let (now, words) = (table_columns(name, &definition, schema, views), definition.words());
        for (table, then, now) in then.iter().filter_map(|(table, then)| Some((table, then, now.get(table)?)))
        {
            // Names are looked up anew in each query, and the column that is found may not be the one that was meant.
            let has_changed = |column: &&String| then.contains(column) != now.contains(column);
            let why = match now.iter().chain(then).filter(has_changed).find(|column| words.contains(column)) {
                _ if now != then && definition.takes_all_columns(table) => {
                    format!("takes all columns of {table}, and those have changed")
                }
                Some(column) => {
                    format!("has the name {column}, and {table} has since gained or lost such a column")
                }
                None => continue,
            };
            return Err(Error::new(
                NOT_SUPPORTED,
                format!("the view \"{name}\" {why}; CREATE OR REPLACE it"),
            ));
        }
    }
    Ok(())
}

/// The query with those of the `views` that it may use, and the length of all that comes before its own text.
pub fn spelled_out(views: &[View], query: &Text<'_>, settings: &str) -> (String, usize) {
    let used: Vec<&str> = used_by(views, query).iter().map(|view| view.definition.as_str()).collect();
    let (open, close) = if used.is_empty() {
        (String::new(), "")
    } else {
        (format!("WITH {} (", used.join(", ")), AFTER_QUERY)
    };
    (format!("{settings}{open}{}{close}", unqualified(views, query)), settings.len() + open.len())
}

/// A view becomes a common table expression, which has no schema.
fn unqualified(views: &[View], query: &Text<'_>) -> String {
    query.without_schema(|name| views.iter().any(|view| view.name == name))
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
    described.map_err(|refusal| Error::of_query(refusal.into(), prefix_len, query.text))
}

/// As [`describe`], while the file of the views is locked.
fn columns(views: &[View], query: &Text<'_>, schema: &Schema) -> Result<Vec<Heading>, Error> {
    let (sql, prefix_len) = spelled_out(views, query, "");
    sandbox::run_blocking(&Describe { schema: schema.clone().into(), sql, marks_suppression: false })
        .map(|(columns, _)| columns)
        .map_err(|refusal| Error::of_query(refusal.into(), prefix_len, query.text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_column_does_not_take_over_a_name_in_a_view() {
        let schema = |more: &str| {
            Schema::parse(&format!("CREATE TABLE t (id INT, age INT); CREATE TABLE u (id INT{more})"), 1)
                .unwrap()
        };
        let definition =
            "old AS (SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.id AND age > 60))";
        let table_columns = table_columns("old", &Text::new(definition).unwrap(), &schema(""), &[]);
        let views = [View {
            name: "old".into(),
            definition: definition.into(),
            columns: Vec::new(),
            table_columns,
            table: None,
        }];
        let query = Text::new("SELECT COUNT(*) FROM old").unwrap();
        assert!(check(&views, &query, &schema(", weight INT")).is_ok());
        assert!(check(&views, &query, &schema(", age INT")).is_err());
    }

    #[test]
    fn columns_that_a_view_takes_by_their_places_cannot_change_places() {
        let schema = |columns: &str| Schema::parse(&format!("CREATE TABLE t ({columns})"), 1).unwrap();
        for (query, is_by_place) in [
            ("SELECT a FROM t x (a, b)", true),
            ("SELECT a FROM (t CROSS JOIN (SELECT 1) one) AS x (a, b)", true),
            ("SELECT t.* AS x FROM t", true),
            ("SELECT high * 2, COUNT(*) FROM t WHERE (low > 1) GROUP BY 1", false),
        ] {
            let definition = format!("v AS ({query})");
            let table_columns =
                table_columns("v", &Text::new(&definition).unwrap(), &schema("high INT, low INT"), &[]);
            let views =
                [View { name: "v".into(), definition, columns: Vec::new(), table_columns, table: None }];
            let checked = check(&views, &Text::new("SELECT * FROM v").unwrap(), &schema("low INT, high INT"));
            assert_eq!(checked.is_err(), is_by_place, "{query}");
        }
    }
}
