//! Whether a view or a saved table still means what it did when it was made.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_operators::Kind;
use trefoil_sandbox as sandbox;
use trefoil_schema::{Column, Schema, Type};

use crate::error::{DUPLICATE_TABLE, Error, NOT_SUPPORTED};
use crate::tables::{MeansTheSame, quoted};
use crate::text::Text;
use crate::views::{View, spelled_out, used_by};

const BIGINT: &str = "bigint";

/// A text for each column of some tables.
pub type ByTable = BTreeMap<String, Vec<String>>;

/// The columns of each table and each other view that a definition may read.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sources {
    table_columns: ByTable,
    /// In the same order. An earlier release noted none.
    column_types: ByTable,
    /// The type of each `table.column` of text or numbers that it may read, through views too. A view's own columns
    /// show no padding or width, and their scale may be only that of a saved table's present rows.
    #[serde(rename = "text_types")]
    declared_types: BTreeMap<String, String>,
}

/// Types that differ only in their room or scale have one name.
pub fn type_of(kind: Kind) -> &'static str {
    match kind {
        Kind::Boolean => "boolean",
        Kind::Integer => "integer",
        Kind::Decimal { .. } | Kind::Numeric => "numeric",
        Kind::Double => "float",
        Kind::Date => "date",
        Kind::Timestamp => "timestamp",
        Kind::Text => "text",
    }
}

fn declared_type(column: &Column) -> String {
    let kind = match column.ty {
        // `LIKE` sees the padding.
        Type::Text { bytes } if column.is_padded => return format!("char({bytes})"),
        Type::Boolean => Kind::Boolean,
        Type::SmallInt | Type::Integer | Type::BigInt => Kind::Integer,
        // A scale shows in a number's text.
        Type::Decimal { scale, .. } => return format!("numeric of scale {scale}"),
        Type::Date => Kind::Date,
        Type::Timestamp => Kind::Timestamp,
        Type::Text { .. } => Kind::Text,
    };
    type_of(kind).to_owned()
}

impl Sources {
    /// For the view `name`.
    pub fn of(name: &str, definition: &Text<'_>, schema: &Schema, views: &[View]) -> Sources {
        let (mut sources, words) = (Sources::default(), definition.words());
        for view in views
            .iter()
            .filter(|view| view.name != name && view.table.is_none() && words.contains(&view.name))
        {
            sources.declared_types.extend(view.sources.declared_types.clone());
        }
        // An earlier release's view has not noted the integers that it reads.
        let inner =
            used_by(views, definition).into_iter().filter(|view| view.name != name && view.table.is_none());
        let inner = Vec::from_iter(inner.filter_map(|view| Text::new(&view.definition).ok()));
        let texts = Vec::from_iter(inner.iter().chain([definition]).map(|text| (text, text.words())));
        for table in schema.all_tables() {
            let readers = texts.iter().filter(|(_, words)| words.contains(&table.name));
            let readers =
                Vec::from_iter(readers.map(|(text, words)| (text.takes_all_columns(&table.name), words)));
            for column in &table.columns {
                let key = format!("{}.{}", table.name, column.name);
                // A view without a sum outlasts a change of width, so its own note may be old.
                let is_read =
                    readers.iter().any(|(takes_all, words)| *takes_all || words.contains(&column.name))
                        || sources.declared_types.contains_key(&key);
                let ty = match column.ty {
                    _ if !is_read => continue,
                    Type::BigInt => BIGINT.to_owned(),
                    Type::SmallInt | Type::Integer | Type::Text { .. } | Type::Decimal { .. } => {
                        declared_type(column)
                    }
                    Type::Boolean | Type::Date | Type::Timestamp => continue,
                };
                sources.declared_types.insert(key, ty);
            }
        }
        let views = views.iter().filter(|view| view.name != name).map(|view| {
            (
                &view.name,
                Vec::from_iter(view.columns.iter().map(|it| (&it.name, type_of(it.kind).to_owned()))),
            )
        });
        let tables = schema.all_tables().map(|table| {
            (&table.name, Vec::from_iter(table.columns.iter().map(|it| (&it.name, declared_type(it)))))
        });
        for (other, columns) in views.chain(tables).filter(|(other, _)| words.contains(other)) {
            let (names, types) = columns.into_iter().map(|(name, ty)| (name.clone(), ty)).unzip();
            sources.table_columns.insert(other.clone(), names);
            sources.column_types.insert(other.clone(), types);
        }
        sources
    }

    pub fn has(&self, table: &str) -> bool {
        self.table_columns.contains_key(table)
    }

    pub fn names(&self) -> &ByTable {
        &self.table_columns
    }

    pub fn rename(&mut self, table: &str, alias: &str) {
        for by_table in [&mut self.table_columns, &mut self.column_types] {
            let texts = by_table.remove(table);
            by_table.extend(texts.map(|texts| (alias.to_owned(), texts)));
        }
    }

    /// For an earlier release's view, which from now on means what it does with the `present` sources.
    fn adopt_types(&mut self, present: Sources) {
        for (table, columns) in &self.table_columns {
            let ty = |column: &String| present.type_of(table, column).map_or("none".into(), String::clone);
            self.column_types.insert(table.clone(), columns.iter().map(ty).collect());
        }
        self.declared_types = present.declared_types;
    }

    pub fn lacks_types(&self) -> bool {
        self.column_types.len() < self.table_columns.len()
    }

    fn type_of(&self, table: &str, column: &str) -> Option<&String> {
        self.column_types.get(table)?.get(self.table_columns.get(table)?.iter().position(|it| it == column)?)
    }

    /// Why the `definition` could mean something else with the `later` sources, if it could.
    pub fn change(&self, later: &Sources, definition: &Text<'_>) -> Option<String> {
        let words = definition.words();
        let retyped = |column: &str, old: &String, new: &String| {
            // An integer's width shows only in its sum, which is a `numeric` for a `bigint`, and divides as one.
            let is_integer = |ty: &str| [BIGINT, type_of(Kind::Integer)].contains(&ty);
            let can_show = || !is_integer(old) || !is_integer(new) || words.iter().any(|word| word == "sum");
            (old != new && can_show())
                .then(|| format!("may read {column}, whose type has changed from {old} to {new}"))
        };
        let direct = self.table_columns.iter().find_map(|(table, then)| {
            let (now, takes_all) = (later.table_columns.get(table)?, definition.takes_all_columns(table));
            if now != then && takes_all {
                return Some(format!("takes all columns of {table}, and those have changed"));
            }
            now.iter().chain(then).filter(|column| takes_all || words.contains(column)).find_map(|column| {
                // Names are looked up anew in each query, and the column that is found may not be the one that was meant.
                if then.contains(column) != now.contains(column) {
                    return Some(format!(
                        "has the name {column}, and {table} has since gained or lost such a column"
                    ));
                }
                let (old, new) = self.type_of(table, column).zip(later.type_of(table, column))?;
                retyped(&format!("{table}.{column}"), old, new)
            })
        });
        direct.or_else(|| {
            self.declared_types
                .iter()
                .find_map(|(column, old)| retyped(column, old, later.declared_types.get(column)?))
        })
    }
}

/// Whether it is an earlier release's view. A table's types are those of its snapshot.
pub fn is_untyped(view: &View) -> bool {
    view.table.is_none() && view.sources.lacks_types()
}

/// Gives each such view the types of this `schema`.
pub fn note_types(views: &mut [View], schema: &Schema) {
    for place in 0..views.len() {
        let view = &views[place];
        if is_untyped(view)
            && let Ok(definition) = Text::new(&view.definition)
        {
            let present = Sources::of(&view.name, &definition, schema, views);
            views[place].sources.adopt_types(present);
        }
    }
}

/// Refuses a query with a view that means something else under `schema` than when it was made.
pub fn check(views: &[View], query: &Text<'_>, schema: &Schema) -> Result<(), Error> {
    for view @ View { name, definition, sources, table, .. } in used_by(views, query) {
        if !view.is_hiding() && schema.all_tables().any(|table| table.name == *name) {
            let why = format!(
                "\"{name}\" is both a table and a view of yours; DROP VIEW it, and give it another name"
            );
            return Err(Error::new(DUPLICATE_TABLE, why));
        }
        // A saved table is read under its own snapshot's schema.
        if table.is_some() {
            continue;
        }
        let definition = Text::new(definition)?;
        let was_table = definition.list(1).is_some_and(|(_, end)| definition.word(end + 1) == "table");
        if was_table && !sources.table_columns.is_empty() {
            let why = format!(
                "\"{name}\" was a saved table, and an earlier version of trefoil has erased the note of its snapshot"
            );
            return Err(Error::new(NOT_SUPPORTED, why).with_hint(
                "the shell's \\d NAME shows its SQL, and `trefoil snapshots list` the snapshots. DROP VIEW it, SET snapshot, and make it again",
            ));
        }
        let present = Sources::of(name, &definition, schema, views);
        let why = match sources.change(&present, &definition) {
            None if definition.words().iter().any(|word| word == "sum") => {
                unnoted_width(view, &present, views, schema)?
            }
            why => why,
        };
        if let Some(why) = why {
            return Err(Error::new(
                NOT_SUPPORTED,
                format!("the view \"{name}\" {why}; CREATE OR REPLACE it"),
            ));
        }
    }
    Ok(())
}

/// Why a `view` is in doubt, if it reads a `BIGINT` whose width it has not noted, and an `INTEGER` there would give it
/// another meaning. Release 0.3.0 noted no widths.
fn unnoted_width(
    view: &View,
    present: &Sources,
    views: &[View],
    schema: &Schema,
) -> Result<Option<String>, Error> {
    let is_unnoted = |key: &String| {
        present.declared_types.get(key).is_some_and(|ty| ty == BIGINT)
            && !view.sources.declared_types.contains_key(key)
    };
    let unnoted = Vec::from_iter(present.declared_types.keys().filter(|key| is_unnoted(key)).cloned());
    if unnoted.is_empty() {
        return Ok(None);
    }
    let mut narrow = schema.clone();
    for table in narrow.tables.iter_mut().chain(narrow.references.iter_mut().map(|public| &mut public.table))
    {
        let name = &table.name;
        let columns =
            table.columns.iter_mut().filter(|column| is_unnoted(&format!("{name}.{}", column.name)));
        columns.for_each(|column| column.ty = Type::Integer);
    }
    let select = format!("SELECT * FROM {}", quoted(&view.name));
    let sql = spelled_out(views, &Text::new(&select)?, "").0;
    let is_same =
        sandbox::run_blocking(&MeansTheSame { schemas: [narrow.into(), schema.clone().into()], sql });
    let is_same = is_same.map_err(|refusal| Error::of_query(refusal.into(), usize::MAX, ""))?;
    Ok((!is_same).then(|| {
        format!(
            "has not noted whether {} was a bigint when it was made, and that shows in its sums",
            unnoted.join(" or ")
        )
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether `name` is refused once the type of `s.x` has changed.
    fn is_refused(name: &str, definition: &str, types: [&str; 2]) -> bool {
        let definition = Text::new(definition).unwrap();
        let [old, new] = types.map(|ty| {
            let schema = Schema::parse(&format!("CREATE TABLE s (id INT, x {ty})"), 1).unwrap();
            Sources::of(name, &definition, &schema, &[])
        });
        old.change(&new, &definition).is_some()
    }

    #[test]
    fn a_table_notes_the_source_whose_name_it_has() {
        assert!(is_refused(
            "s",
            "s(id) AS TABLE (SELECT id FROM s WHERE x / 10 = 6)",
            ["INT", "DECIMAL(12,1)"]
        ));
    }

    #[test]
    fn a_scale_and_a_padded_width_are_part_of_a_type() {
        let is_refused = |types| is_refused("v", "v AS (SELECT x FROM s)", types);
        assert!(is_refused(["DECIMAL(8,1)", "DECIMAL(9,2)"]));
        assert!(is_refused(["CHAR(2)", "CHAR(4)"]));
        assert!(!is_refused(["DECIMAL(8,1)", "DECIMAL(9,1)"]));
        assert!(!is_refused(["VARCHAR(2)", "VARCHAR(4)"]));
    }

    #[test]
    fn a_scale_is_noted_through_a_view_that_has_been_replaced() {
        let outer = Text::new("w AS (SELECT y FROM v)").unwrap();
        let [old, new] = [1, 2].map(|scale| {
            let schema = Schema::parse(&format!("CREATE TABLE s (x DECIMAL(9, {scale}))"), 1).unwrap();
            let definition = "v AS (SELECT x AS y FROM s)".to_owned();
            let sources = Sources::of("v", &Text::new(&definition).unwrap(), &schema, &[]);
            let inner = View { name: "v".into(), definition, sources, ..View::default() };
            Sources::of("w", &outer, &schema, &[inner])
        });
        assert!(old.change(&new, &outer).is_some());
    }

    #[test]
    fn a_new_column_does_not_take_over_a_name_in_a_view() {
        let schema = |more: &str| {
            Schema::parse(&format!("CREATE TABLE t (id INT, age INT); CREATE TABLE u (id INT{more})"), 1)
                .unwrap()
        };
        let definition =
            "old AS (SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.id AND age > 60))";
        let sources = Sources::of("old", &Text::new(definition).unwrap(), &schema(""), &[]);
        let views = [View { name: "old".into(), definition: definition.into(), sources, ..View::default() }];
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
            let sources =
                Sources::of("v", &Text::new(&definition).unwrap(), &schema("high INT, low INT"), &[]);
            let views = [View { name: "v".into(), definition, sources, ..View::default() }];
            let checked = check(&views, &Text::new("SELECT * FROM v").unwrap(), &schema("low INT, high INT"));
            assert_eq!(checked.is_err(), is_by_place, "{query}");
        }
    }
}
