//! A definition that ATLAS has exported.

use serde::Deserialize;
use trefoil_atlas::{Definition, DefinitionError, Periods};

use super::{Query, Result, SUPPRESS};

#[derive(Deserialize)]
pub struct Atlas {
    json: String,
    disjoint_periods: bool,
}

impl Atlas {
    /// The answer is one row, with a column for each step.
    pub fn query(&self) -> Result<Query> {
        let periods = if self.disjoint_periods { Periods::Disjoint } else { Periods::Any };
        let query = Definition::parse(&self.json).and_then(|definition| {
            let sql = format!("{SUPPRESS}{}", definition.attrition(periods)?);
            Ok(Query { sql, steps: definition.steps(), members: definition.cohort(periods)? })
        });
        query.map_err(|error: DefinitionError| error.to_string())
    }
}
