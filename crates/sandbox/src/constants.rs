//! Computes a query of constants in the clear, by the circuit that the parties would run.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_plan::Options;
use trefoil_protocol::query::Refusal;
use trefoil_schema::{Schema, Sizes};

use crate::Work;
use crate::planning::refusal;

/// Finds the error that a row raises, in a query that reads no table of the schema.
#[derive(Serialize, Deserialize)]
pub struct Compute {
    pub schema: Arc<Schema>,
    pub sql: String,
}

impl Work for Compute {
    const NAME: &str = "compute";
    type Output = Option<String>;

    fn run(self) -> Result<Option<String>, Refusal> {
        let sizes = Sizes::new(&self.schema, vec![0; self.schema.tables.len()]);
        let query =
            trefoil_plan::compile(&self.schema, &sizes, &self.sql, &Options::default()).map_err(refusal)?;
        let outputs =
            trefoil_gates::plain::evaluate(&query.graph, |_, _, _| unreachable!("it reads no table"));
        Ok(query.result.decode(&outputs[0]).err().map(|error| error.to_string()))
    }
}
