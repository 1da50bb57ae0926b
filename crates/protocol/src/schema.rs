//! How clients learn which schema is in force. A profile holds only the one with which it was made.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_schema::{Change, Definition, SchemaError, Sizes, VocabularyId};
use trefoil_store::SchemaId;
use trefoil_wire::Network;

/// The schema that a network file states.
pub fn definition_of(network: &Network) -> Definition {
    Definition {
        ddl: network.schema.clone(),
        hospitals: network.hospitals.iter().copied().max().unwrap_or(0),
        capacities: network.capacities.clone(),
    }
}

/// What a party is shown before it signs the `new` network file in place of the `old`, or why it must not sign.
pub fn schema_changes(old: Option<&Network>, new: &Network) -> Result<Vec<Change>, SchemaError> {
    match old {
        Some(old) => definition_of(old).changes_to(&definition_of(new)),
        None => definition_of(new).parse().map(|_| Vec::new()),
    }
}

/// From anyone who is enrolled. All that it asks for is public.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the description of the newest snapshot.
    Newest,
    /// Asks for the record of a schema that some snapshot has had.
    Record(SchemaId),
    /// Asks for the description of the snapshot with this number.
    Snapshot(u64),
    /// Asks for the piece of a vocabulary's file that begins at `offset`.
    Vocabulary { id: VocabularyId, offset: u64 },
}

/// From a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The snapshot that was asked for.
    Snapshot(Description),
    /// The record or the piece that was asked for. The client checks it against its digest.
    Record(Bytes),
}

/// What a snapshot's manifest says, apart from where its shares lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The snapshot's number.
    pub snapshot: u64,
    /// Its schema.
    pub schema: SchemaId,
    /// Its sizes and derived structures.
    pub sizes: Sizes,
}

/// How the schema in a party's network file stands to that of its newest snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    /// They are the same.
    #[default]
    None,
    /// The data follows once all three parties have the file.
    Pending,
    /// The last try at bringing the data to it failed, for this reason. It will be tried again.
    Failed(String),
    /// The data cannot follow, for this reason. The snapshot's schema stays in force.
    Refused(String),
}
