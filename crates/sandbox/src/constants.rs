//! Computes a query of constants in the clear, by the circuit that the parties would run.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_plan::Options;
use trefoil_protocol::query::Refusal;
use trefoil_schema::{Schema, Sizes};

use crate::Work;
use crate::planning::refusal;

/// Finds how many rows a query has that reads no table of the schema, or the error that one of them raises.
#[derive(Serialize, Deserialize)]
pub struct Compute {
    pub schema: Arc<Schema>,
    pub sql: String,
}

impl Work for Compute {
    const NAME: &str = "compute";
    type Output = Result<usize, String>;

    fn run(self) -> Result<Self::Output, Refusal> {
        let sizes = Sizes::new(&self.schema, vec![0; self.schema.tables.len()]);
        let query =
            trefoil_plan::compile(&self.schema, &sizes, &self.sql, &Options::default()).map_err(refusal)?;
        let outputs =
            trefoil_gates::plain::evaluate(&query.graph, |_, _, _| unreachable!("it reads no table"));
        Ok(query
            .result
            .decode(&outputs[0])
            .map(|answer| answer.rows.len())
            .map_err(|error| error.to_string()))
    }
}
