//! Saved tables. Each is a [`version`]: its statements as they were written, and what each of their names meant.
//! A query has it as a view that names no other, and that is read on the table's snapshot.

mod assignment;
mod bind;
mod change;
mod delete;
pub(crate) mod dropped;
mod extract;
mod leases;
pub(crate) mod legacy;
mod meaning;
mod print;
mod readable;
mod refresh;
mod renewal;
mod repair;
mod replay;
mod revert;
mod shares;
mod statement;
mod version;
pub(crate) mod zoned;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_client::query::QueryError;
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::Failure;
use trefoil_sandbox as sandbox;
use trefoil_sandbox::planning::{Survey, Surveyed, TableColumn, ZoneUse};
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use crate::error::{Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::text::Text;
use crate::views::{self, View};
pub(crate) use assignment::{needs_cast, with_typed_cells, with_typed_parameters};
pub(crate) use change::Tables;
pub(crate) use extract::under_extract;
pub(crate) use leases::{Leases, adopt};
pub use leases::{settled_claims, tables_by_snapshot};
pub use meaning::MeansTheSame;
pub(crate) use readable::{MAX_TEXT_BYTES, too_long};
pub(crate) use shares::Shares;
pub(crate) use statement::Statement;

/// What a saved table has beside its [`View`].
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Table {
    /// A table of constants has none.
    pub snapshot: Option<u64>,
    /// That snapshot's, since a log that goes back uses its numbers again. An earlier release noted none.
    digest: Option<[u8; 32]>,
    /// Its room in shares, if it is stored.
    pub max_rows: Option<usize>,
    /// Whether it is the cohort of an [`extract`].
    pub(crate) is_extract: bool,
    /// Whether it is the extract under which a query is being read.
    #[serde(skip)]
    is_set: bool,
    /// The most that was set when the table was filled.
    join_rows: Option<usize>,
    /// `is_never_null` stands for `NOT NULL`.
    columns: Vec<TableColumn>,
    /// Whether the types were declared. If not, the precision that a `numeric` has in PostgreSQL is not known.
    is_declared: bool,
    /// Whether it is temporary, and was made with the name of a lasting one, or of one of the schema's.
    pub(crate) is_hiding: bool,
    /// The session's time zone when it was last filled, which is that of its [`zoned`] columns. An earlier release noted none.
    zone: Option<String>,
    /// Its statements since it was made or truncated.
    changes: Vec<version::Change>,
    /// A hash of those, and of their sources' recipes. Snapshots and days have no part in it.
    recipe: String,
    /// Whether one of them, or a source, has `CURRENT_DATE`.
    is_dated: bool,
    /// The day that a refresh has last given them.
    refreshed_on: Option<i32>,
    /// For `REVERT TABLE`, oldest first.
    way_back: Vec<revert::Undo>,
    /// Whether it has had no rows since it was made. It then does not take the place of a [`dropped`] table.
    is_blank: bool,
}

/// A name in double quotes.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn listed(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

/// A column's type, as PostgreSQL has it.
fn type_of(column: &TableColumn) -> String {
    if column.is_zoned { "timestamptz".to_owned() } else { column.ty.clone() }
}

/// The SQL for a `value` with the type of `column`.
fn cast(value: &str, column: &TableColumn) -> String {
    match column.is_zoned {
        // No cast may name this type, but a value takes it beside one that has it.
        true => format!("COALESCE({value}, DATE_TRUNC('day', CAST(NULL AS date)))"),
        false => format!("CAST({value} AS {})", column.ty),
    }
}

impl Table {
    /// What its definition does not say.
    pub(crate) fn terms(&self) -> (Option<u64>, &str, usize) {
        (self.snapshot, &self.recipe, self.way_back.len())
    }

    /// Whether an earlier release has put it on its snapshot.
    pub(crate) fn lacks_digest(&self) -> bool {
        self.snapshot.is_some() && self.digest.is_none()
    }

    fn without_snapshot(self) -> Table {
        Table { snapshot: None, digest: None, ..self }
    }
}

async fn columns_of(query: &str, schema: &Arc<Schema>) -> Result<Vec<TableColumn>, Error> {
    let found = sandbox::run(&Survey { schema: schema.clone(), sql: query.to_owned() }).await;
    Ok(Error::of_reading(found, usize::MAX, "")?.columns)
}

/// The schema with every column as `nullable` as that, and without the rows of its public tables.
fn with_nulls(schema: &Schema, nullable: bool) -> Arc<Schema> {
    let mut schema = schema.clone();
    // The planner then does not know their rows.
    schema.references.iter_mut().for_each(|public| public.is_in_vocabulary = true);
    let tables = schema.tables.iter_mut().chain(schema.references.iter_mut().map(|public| &mut public.table));
    tables.flat_map(|table| &mut table.columns).for_each(|column| column.nullable = nullable);
    Arc::new(schema)
}

impl View {
    /// The text that has it stored in shares, if it is such a table.
    pub(crate) fn storing(&self) -> Option<String> {
        self.snapshot().and(self.table.as_ref()?.max_rows)?;
        Some(trefoil_client::query::storing(
            0,
            &format!("WITH {} {}", self.definition, self.select("COUNT(*)")),
        ))
    }

    /// A query that reads its definition. No query can name an extract.
    fn select(&self, columns: &str) -> String {
        match self.is_extract() {
            true => "SELECT 1 AS patient".to_owned(),
            false => format!("SELECT {columns} FROM {}", quoted(&self.name)),
        }
    }
}

/// What a query reads.
struct Reading {
    found: Surveyed,
    /// The query with its views and tables.
    sql: String,
    schema: Arc<Schema>,
    /// What the session's time zone could change in it.
    zone_use: ZoneUse,
    /// The snapshot that its saved tables are of.
    snapshot: Option<u64>,
}

impl Reading {
    /// Under this `schema`, whichever snapshots its saved tables are of.
    async fn under(schema: &Arc<Schema>, views: &[View], query: &Text<'_>) -> Result<Reading, Error> {
        let (sql, prefix_len) = views::spelled_out(views, query, "");
        let found = sandbox::run(&Survey { schema: schema.clone(), sql: sql.clone() }).await;
        let found = Error::of_reading(found, prefix_len, query.text)?;
        Ok(Reading { found, sql, schema: schema.clone(), zone_use: ZoneUse::default(), snapshot: None })
    }

    /// The schema of the `pinned` snapshot, or else of the newest, may be `known`.
    async fn of(
        profile: &Profile,
        views: &[View],
        query: &Text<'_>,
        (pinned, known): (Option<u64>, Option<&Arc<Schema>>),
    ) -> Result<Reading, Error> {
        let survey = async |snapshot| match known.filter(|_| snapshot == pinned) {
            Some(schema) => Reading::under(schema, views, query).await,
            None => Reading::under(&schema_of(profile, snapshot).await?, views, query).await,
        };
        // A column or a CTE may have a table's name, and only a schema tells.
        let named = BTreeSet::from_iter(views::used_by(views, query).into_iter().filter_map(View::snapshot));
        let likely = pinned.or(named.last().copied());
        let (reading, tried) = match survey(likely).await {
            Err(error) if likely != pinned => (survey(pinned).await.or(Err(error))?, pinned),
            surveyed => (surveyed?, likely),
        };
        let read = Vec::from_iter(views.iter().filter(|view| reading.found.saved.contains(&view.name)));
        leases::verify(profile, &read).await?;
        let snapshot = common_snapshot(profile, &read, pinned, reading.found.has_schema_table).await?;
        let reading =
            if snapshot.or(pinned) == tried { reading } else { survey(snapshot.or(pinned)).await? };
        Ok(Reading { snapshot, ..reading })
    }
}

/// If the parties have refused the `snapshot` of a query's saved tables, adds what can be done.
pub(crate) fn with_way_on(error: QueryError, snapshot: Option<u64>) -> QueryError {
    match (error, snapshot) {
        (QueryError::Failed(Failure::Refused(message)), Some(number))
            if message.contains(&format!("snapshot {number} ")) =>
        {
            let help = "a saved table or an extract is of that snapshot. If patients have withdrawn, REPAIR TABLES makes all of yours again \
                        without them. REFRESH TABLE name makes one again: on the newest snapshot, or after SET snapshot = N on that one";
            QueryError::Sql { message, span: None, help: Some(help.to_owned()) }
        }
        (error, _) => error,
    }
}

/// The snapshot that a query must be asked on: that of its saved tables, or else the one that is `pinned`.
pub(crate) async fn snapshot_for(
    profile: &Profile,
    views: &[View],
    query: &Text<'_>,
    pinned: Option<u64>,
) -> Result<Option<u64>, Error> {
    let used = views::used_by(views, query);
    if used.iter().all(|view| view.snapshot().is_none_or(|own| Some(own) == pinned))
        && leases::verify(profile, &used).await.is_ok()
    {
        return Ok(pinned);
    }
    Ok(Reading::of(profile, views, query, (pinned, None)).await?.snapshot.or(pinned))
}

/// A query reads one snapshot, and reads the network's tables as they were only if it has been told to.
async fn common_snapshot(
    profile: &Profile,
    read: &[&View],
    pinned: Option<u64>,
    has_schema_table: bool,
) -> Result<Option<u64>, Error> {
    let tables = Vec::from_iter(read.iter().filter_map(|&view| Some((view, view.snapshot()?))));
    let Some(&(first @ View { name, .. }, snapshot)) = tables.first() else { return Ok(None) };
    let refusal = |other: String| {
        let kind = if first.is_extract() { "extract" } else { "table" };
        Error::new(NOT_SUPPORTED, format!("the {kind} \"{name}\" is of snapshot {snapshot}, and {other}"))
    };
    if let Some((View { name: other, .. }, its)) = tables.iter().find(|table| table.1 != snapshot) {
        return Err(refusal(format!("\"{other}\" of snapshot {its}")).with_hint(format!(
            "a query reads one snapshot: REFRESH TABLE \"{name}\", \"{other}\" makes both again on the same"
        )));
    }
    let wanted = match pinned {
        None if has_schema_table => RetentionClient::new(profile)?.newest().await?,
        _ => pinned.unwrap_or(snapshot),
    };
    if wanted == snapshot {
        return Ok(Some(snapshot));
    }
    let way_back = match RetentionClient::new(profile)?.is_retained(snapshot).await {
        Ok(true) => format!(
            "to read all tables as they were then, write SET snapshot = {snapshot}, or give --snapshot {snapshot}"
        ),
        _ => "that snapshot cannot be read now. If patients have withdrawn, write REPAIR TABLES".to_owned(),
    };
    let refusal = refusal(format!("the query is on snapshot {wanted}"));
    Err(refusal.with_hint(format!("{way_back}; or REFRESH TABLE \"{name}\"")))
}
