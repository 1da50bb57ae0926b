//! A lasting table or view whose name a temporary one has taken. As in PostgreSQL, `public.name` still means it, and so do
//! the views that were made before. A query has it under an alias.

use sqlparser::keywords::RESERVED_FOR_TABLE_ALIAS;

use crate::error::Error;
use crate::tables::quoted;
use crate::text::Text;
use crate::views::{AFTER_QUERY, MAX_NAME_BYTES, View, named};

/// Not `public.`, which pandas readily makes a part of a table's name.
const PREFIX: &str = "<kept> ";

pub fn alias(name: &str) -> String {
    format!("{PREFIX}{name}")
}

/// The name that this is the alias of, if it is one.
pub fn own_name(alias: &str) -> Option<&str> {
    alias.strip_prefix(PREFIX)
}

/// One for each `public.name`, hidden or not.
pub fn aliases_in(query: &Text<'_>) -> Vec<String> {
    (0..query.token_count())
        .filter(|&at| query.after_schema(at) > at)
        .map(|at| alias(&query.word(at + 2)))
        .collect()
}

/// Whether the `view` is hidden by another of the `views`.
pub fn is_hidden(view: &View, views: &[View]) -> bool {
    own_name(&view.name).is_some_and(|name| named(views, name).is_some())
}

/// The `defined` views as a query names them. As in PostgreSQL, a name means the temporary view, even if another
/// connection has made the lasting one since.
pub fn visible(defined: impl IntoIterator<Item = View>) -> Result<Vec<View>, Error> {
    let mut views = Vec::new();
    for view in defined {
        if view.is_temporary {
            hide(&mut views, &view.name)?;
        }
        views.push(view);
    }
    Ok(views)
}

/// Frees `name` for a temporary view that will follow these `views`.
fn hide(views: &mut Vec<View>, name: &str) -> Result<(), Error> {
    let Some(place) = views.iter().position(|view| view.name == name) else { return Ok(()) };
    let alias = alias(name);
    if alias.len() > MAX_NAME_BYTES || named(views, &alias).is_some() {
        views.remove(place);
        return Ok(());
    }
    let (own, other, hidden) = (quoted(name), quoted(&alias), &mut views[place]);
    hidden.definition = format!("{other} {}", Text::new(&hidden.definition)?.from(1));
    hidden.name = alias.clone();
    for user in views[place + 1..].iter_mut().filter(|view| view.table.is_none() && view.sources.has(name)) {
        if let Some(query) = user.query() {
            let head = &user.definition[..user.definition.len() - query.len() - AFTER_QUERY.len()];
            user.definition =
                format!("{head}WITH {own} AS (SELECT * FROM {other}) ({query}{AFTER_QUERY}{AFTER_QUERY}");
            user.sources.rename(name, &alias);
        }
    }
    Ok(())
}

/// The `query`, with the alias in place of each `public.name` that is hidden.
pub fn with_aliases(views: &[View], query: String) -> String {
    if !views.iter().any(|view| is_hidden(view, views)) {
        return query;
    }
    let Ok(text) = Text::new(&query) else { return query };
    let mut renamed = query.clone();
    for at in (0..text.token_count()).rev().filter(|&at| text.after_schema(at) > at) {
        let (name, rest) = (text.word(at + 2), text.from(at + 3));
        let Some(hidden) = named(views, &alias(&name)) else { continue };
        let has_own_alias =
            !text.word(at + 3).is_empty() && !text.is_any_of(at + 3, RESERVED_FOR_TABLE_ALIAS);
        let reference = match rest.starts_with('.') {
            // The bare name could mean another table. The planner refuses the one with a schema.
            true if text.alone(&name).next().is_some() => continue,
            true => quoted(&name),
            false if has_own_alias => quoted(&hidden.name),
            false => format!("{} AS {}", quoted(&hidden.name), quoted(&name)),
        };
        renamed.replace_range(
            query.len() - text.from(at).len()..query.len() - rest.len(),
            &format!("{reference} "),
        );
    }
    renamed
}
