//! Reads the queries of a text before any runs. The parser needs the planner's process, with its limits.

use serde::{Deserialize, Serialize};
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::Work;
use trefoil_schema::Schema;
use trefoil_sql::SqlError;

/// Finds the first of these queries that has a syntax error, and its place among them.
#[derive(Serialize, Deserialize)]
pub struct CheckSyntax {
    pub(crate) schema: Schema,
    pub(crate) queries: Vec<String>,
}

impl Work for CheckSyntax {
    const NAME: &str = "syntax";
    type Output = Option<(usize, Refusal)>;

    fn run(self) -> Result<Self::Output, Refusal> {
        Ok(self.queries.iter().enumerate().find_map(|(place, query)| {
            let SqlError { message, span, help, .. } =
                trefoil_sql::check_syntax(&self.schema, query).err()?;
            Some((place, Refusal::Sql { message, span, help }))
        }))
    }
}
