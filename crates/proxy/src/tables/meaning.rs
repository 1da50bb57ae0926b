//! Whether a table's definition still means what it did, under the schema of another snapshot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::{self as sandbox, Work};
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::{Table, quoted};
use crate::error::{Error, NOT_SUPPORTED};
use crate::session::schema_of;
use crate::sources::Sources;
use crate::text::Text;
use crate::views::View;

/// Finds whether a query computes the same under two schemas.
#[derive(Serialize, Deserialize)]
pub struct MeansTheSame {
    pub(crate) schemas: [Arc<Schema>; 2],
    pub(crate) sql: String,
}

impl Work for MeansTheSame {
    const NAME: &str = "meaning";
    type Output = bool;

    fn run(self) -> Result<bool, Refusal> {
        Ok(trefoil_sql::means_the_same([&self.schemas[0], &self.schemas[1]], &self.sql).unwrap_or(false))
    }
}

/// Refuses a `table` that may mean something else under `schema`. Its notes tell whether a column has changed that its
/// text could name. If so, the planner compares the two readings, for which it needs the table's own snapshot.
pub(super) async fn check(profile: &Profile, table: &View, schema: &Arc<Schema>) -> Result<(), Error> {
    let View { name, definition, sources, .. } = table;
    let Some(snapshot) = table.snapshot() else { return Ok(()) };
    let (text, own) = (Text::new(definition)?, schema_of(profile, Some(snapshot)).await.ok());
    // An earlier release noted no types, but the table's snapshot may still tell them.
    let under = |schema: &Schema| Sources::of(name, &text, schema, &[]);
    let then = own.as_deref().filter(|_| sources.lacks_types()).map_or_else(|| sources.clone(), under);
    let Some(why) = then.change(&under(schema), &text) else { return Ok(()) };
    // After a restore, its number may name a snapshot with another schema.
    if let Some(own) = own.filter(|own| then == under(own)) {
        // An extract means what the table of its patients does.
        let sql = match table.table.clone().filter(|_| table.is_extract()) {
            Some(extract) => Table { is_extract: false, max_rows: None, ..extract }.rows(name),
            None => format!("WITH {definition} SELECT * FROM {}", quoted(name)),
        };
        let is_same = sandbox::run(&MeansTheSame { schemas: [own, schema.clone()], sql }).await;
        if is_same.map_err(|refusal| Error::of_query(refusal.into(), usize::MAX, ""))? {
            return Ok(());
        }
    }
    Err(Error::new(NOT_SUPPORTED, format!("the table \"{name}\" {why}; drop it, and make it again")))
}
