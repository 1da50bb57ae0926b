//! A definition that ATLAS has exported.

use serde::Deserialize;
use trefoil_atlas::{Definition, DefinitionError};

use super::{Query, Result, SUPPRESS};

#[derive(Deserialize)]
pub struct Atlas {
    json: String,
}

impl Atlas {
    /// The answer is one row, with a column for each step.
    pub fn query(&self) -> Result<Query> {
        let query = Definition::parse(&self.json).and_then(|definition| {
            let (sql, members) = (format!("{SUPPRESS}{}", definition.attrition()?), definition.cohort()?);
            Ok(Query { sql, strata: None, steps: definition.steps(), members })
        });
        query.map_err(|error: DefinitionError| error.to_string())
    }
}
