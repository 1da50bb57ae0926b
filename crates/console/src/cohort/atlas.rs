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
            let texts = |periods| {
                Ok::<_, DefinitionError>((definition.attrition(periods)?, definition.cohort(periods)?))
            };
            let chosen = texts(periods)?;
            let is_assumed = !texts(Periods::Any).is_ok_and(|general| general == chosen);
            let overlaps = is_assumed.then(|| format!("{SUPPRESS}{}", Periods::OVERLAPPING));
            let (attrition, members) = chosen;
            Ok(Query { sql: format!("{SUPPRESS}{attrition}"), steps: definition.steps(), members, overlaps })
        });
        query.map_err(|error: DefinitionError| error.to_string())
    }
}
