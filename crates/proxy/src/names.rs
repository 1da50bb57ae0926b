//! Which views and saved tables a query reads. A word of it may only be a column, an alias or a `WITH` of that name, so
//! the planner's parser is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::{self as sandbox, Work};
use trefoil_schema::Schema;
use trefoil_sql::Names;

use crate::error::Error;
use crate::hidden;
use crate::text::Text;
use crate::views::{self, View};

/// Finds the names that each of these queries reads, if it has no syntax error.
#[derive(Serialize, Deserialize)]
pub struct FindNames(Vec<String>);

impl Work for FindNames {
    const NAME: &str = "names";
    type Output = Vec<Option<Names>>;

    fn run(self) -> Result<Self::Output, Refusal> {
        Ok(self.0.iter().map(|query| trefoil_sql::names_read(query).ok()).collect())
    }
}

/// Finds the places of the columns that a query reads of each table, if all its names mean something.
#[derive(Serialize, Deserialize)]
pub struct FindColumns {
    pub(crate) schema: Arc<Schema>,
    pub(crate) sql: String,
}

impl Work for FindColumns {
    const NAME: &str = "columns";
    type Output = Option<BTreeMap<String, BTreeSet<usize>>>;

    fn run(self) -> Result<Self::Output, Refusal> {
        Ok(trefoil_sql::columns_read(&self.schema, &self.sql).ok())
    }
}

/// What a query reads, by itself and through views.
pub struct Read<'a> {
    /// In their order. An extract is not among them.
    pub views: Vec<&'a View>,
    /// Whether it reads any other table.
    pub has_schema_table: bool,
    /// The words that may name a column.
    pub columns: BTreeSet<String>,
}

/// What a query reads of the `views`, which are [`hidden::visible`].
pub async fn read_by<'a>(views: &'a [View], query: &Text<'_>) -> Result<Read<'a>, Error> {
    let mut named = views::used_by(views, query);
    named.retain(|view| !view.is_extract());
    let of_views = named.iter().filter(|view| view.table.is_none());
    let mut texts = Vec::from_iter(of_views.map(|view| format!("WITH {} SELECT 1", view.definition)));
    texts.push(views::with_own_names(views, query));
    let work = FindNames(texts);
    let found =
        sandbox::run(&work).await.map_err(|refusal| Error::of_query(refusal.into(), usize::MAX, ""))?;
    let mut found = work.0.iter().zip(found).rev();
    let mut all = Names::default();
    let mut take_next = |all: &mut Names, is_read: bool| {
        let Some((text, names)) = found.next().filter(|_| is_read) else { return Ok::<_, Error>(()) };
        let names = match names {
            Some(names) => names,
            // The planner will name the syntax error, once it has the whole text.
            None => {
                let words = BTreeSet::from_iter(Text::new(text)?.words());
                Names { tables: words.clone(), has_qualified_table: true, columns: words }
            }
        };
        all.tables.extend(names.tables);
        all.columns.extend(names.columns);
        all.has_qualified_table |= names.has_qualified_table;
        Ok(())
    };
    take_next(&mut all, true)?;
    let mut read = Vec::new();
    // A view reads only those before it.
    for view in named.into_iter().rev() {
        let is_read = all.tables.remove(&view.name);
        if view.table.is_none() {
            take_next(&mut all, is_read)?;
        }
        read.extend(is_read.then_some(view));
    }
    read.reverse();
    Ok(Read {
        views: read,
        has_schema_table: all.has_qualified_table || !all.tables.is_empty(),
        columns: all.columns,
    })
}

/// The same among views as they are `defined`, of which a temporary one may hide a lasting one.
pub async fn read_among<'a>(defined: &'a [View], query: &Text<'_>) -> Result<Read<'a>, Error> {
    let visible = hidden::visible(defined.iter().cloned())?;
    let Read { views, has_schema_table, columns } = read_by(&visible, query).await?;
    let is_read = |view: &&View| {
        let is_hidden =
            !view.is_temporary && defined.iter().any(|other| other.is_temporary && other.name == view.name);
        let name = if is_hidden { hidden::alias(&view.name) } else { view.name.clone() };
        views.iter().any(|read| read.name == name)
    };
    Ok(Read { views: defined.iter().filter(is_read).collect(), has_schema_table, columns })
}
