//! What nodes and clients say to each other, and the records that they sign. It has no server in it.

pub mod audit;
pub mod job;
pub mod links;
pub mod parcel;
pub mod planning;
pub mod query;
pub mod retention;
pub mod schedule;
pub mod status;
pub mod summary;
pub mod work;

use trefoil_schema::{Schema, SchemaError};
use trefoil_wire::Network;

/// The tables of a network. Nodes and clients must read them in the same way.
pub fn schema_of(network: &Network) -> Result<Schema, SchemaError> {
    let hospitals = network.hospitals.iter().copied().max().unwrap_or(0);
    Schema::parse(&network.schema, hospitals)
}
