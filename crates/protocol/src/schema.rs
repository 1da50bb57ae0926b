//! How clients learn which schema is in force. A profile holds only the one with which it was made.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_schema::{Change, Definition, Schema, SchemaError, Sizes, VocabularyId};
use trefoil_store::{SchemaId, decode};
use trefoil_wire::Network;
use trefoil_wire::message::verbatim;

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
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum Request {
    /// Asks for the description of the newest snapshot.
    #[n(0)]
    Newest,
    /// Asks for the record of a schema that some snapshot has had.
    #[n(1)]
    Record(#[n(0)] SchemaId),
    /// Asks for the description of the snapshot with this number.
    #[n(2)]
    Snapshot(#[n(0)] u64),
    /// Asks for the piece of a vocabulary's file that begins at `offset`.
    #[n(3)]
    Vocabulary {
        #[cbor(n(0), with = "verbatim")]
        id: VocabularyId,
        #[n(1)]
        offset: u64,
    },
}

trefoil_wire::message!(from_client Request);

/// From a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum Reply {
    /// The snapshot that was asked for.
    #[n(0)]
    Snapshot(#[n(0)] Description),
    /// The record or the piece that was asked for. The client checks it against its digest.
    #[n(1)]
    Record(#[cbor(n(0), with = "verbatim")] Bytes),
}

trefoil_wire::message!(to_client Reply);

/// What a snapshot's manifest says, apart from where its shares lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Description {
    /// The snapshot's number.
    #[n(0)]
    pub snapshot: u64,
    /// Its schema.
    #[n(1)]
    pub schema: SchemaId,
    /// Each table's padded rows.
    #[n(2)]
    pub table_rows: Vec<usize>,
    /// Its encoded [`Sizes`]. Their form belongs to the engine, and only an explanation reads them.
    #[cbor(n(3), with = "verbatim")]
    pub sizes: Bytes,
}

impl Description {
    /// If a later engine has stored structures that this one does not know, these are what this one would store.
    pub fn sizes(&self, schema: &Schema) -> Sizes {
        decode(&self.sizes).unwrap_or_else(|| Sizes::new(schema, self.table_rows.clone()))
    }
}

/// How the schema in a party's network file stands to that of its newest snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum SchemaChange {
    /// They are the same.
    #[default]
    #[n(0)]
    None,
    /// The data follows once all three parties have the file.
    #[n(1)]
    Pending,
    /// The last try at bringing the data to it failed, for this reason. It will be tried again.
    #[n(2)]
    Failed(#[n(0)] String),
    /// The data cannot follow, for this reason. The snapshot's schema stays in force.
    #[n(3)]
    Refused(#[n(0)] String),
}
