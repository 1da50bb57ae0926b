//! What hospitals and researchers run: upload and query.

pub mod audit;
pub mod explain;
mod explanation;
pub mod export;
pub mod files;
pub mod notes;
pub mod query;
pub mod retention;
pub mod synth;
pub mod upload;

use trefoil_schema::Schema;
use trefoil_wire::Profile;

/// The tables of the profile's network.
pub fn schema_of(profile: &Profile) -> Result<Schema, upload::Failure> {
    trefoil_protocol::schema_of(&profile.network).map_err(|error| upload::Failure::Refused(error.to_string()))
}
