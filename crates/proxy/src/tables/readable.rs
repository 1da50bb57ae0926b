//! Refuses a statement after which its table could not be read, as far as that can be known without the secret rows.

use std::sync::Arc;

use trefoil_sandbox as sandbox;
use trefoil_sandbox::constants::Compute;
use trefoil_schema::Schema;

use crate::error::{DATA_EXCEPTION, Error, LIMIT_EXCEEDED};
use crate::text::Text;

/// The parties take 1,000,000 bytes and 100,000 tokens. The rest is left for the query that reads the table.
pub const MAX_TEXT_BYTES: usize = 990_000;
const MAX_TOKENS: usize = 99_000;

pub fn too_long() -> Error {
    let why = format!(
        "the table would be too long: its SQL may have {MAX_TEXT_BYTES} bytes and {MAX_TOKENS} words and signs"
    );
    Error::new(LIMIT_EXCEEDED, why).with_hint("save fewer rows, or only the columns that queries need")
}

/// A table's `definition`, if a query can carry it.
pub(super) fn sendable(definition: String) -> Result<String, Error> {
    let bytes = definition.len();
    if bytes > MAX_TEXT_BYTES || bytes > MAX_TOKENS && Text::new(&definition)?.token_count() > MAX_TOKENS {
        return Err(too_long());
    }
    Ok(definition)
}

/// Computes a query of constants on this machine, for the error that a row may raise. Returns the number of its rows.
pub(super) async fn check_constants(schema: Arc<Schema>, sql: String) -> Result<usize, Error> {
    let raised = sandbox::run(&Compute { schema, sql }).await;
    let raised = raised.map_err(|refusal| Error::of_query(refusal.into(), usize::MAX, ""))?;
    raised.map_err(|error| Error::new(DATA_EXCEPTION, error))
}
