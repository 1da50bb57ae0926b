//! What stored data says about itself. Every snapshot and every batch has a manifest, and is read by nothing else.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_schema::{SchemaError, SchemaRecord, SchemaVersion, Sizes};
use trefoil_wire::Release;

use crate::{Dataset, Digest, decode, encode};

/// Describes some datasets. It is small, and names its schema by a digest, since a schema with code lists can take
/// megabytes and seldom changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// [`Manifest::FORMAT`] when it was written.
    pub format: u32,
    /// The record of the tables, of each column's encoding, and of the planes that hold the columns and what is
    /// derived from them.
    pub schema: SchemaId,
    /// The padded rows, the chunks, and the structures that are stored at these sizes.
    pub sizes: Sizes,
    /// The shares of each table group, and then those of the structures.
    pub datasets: Vec<Dataset>,
}

impl Manifest {
    /// Stands for all that a manifest does not spell out: what each kind of encoding and of derived column
    /// means, and how each kind of structure lies in its datasets.
    pub const FORMAT: u32 = 1;

    /// The manifest of data that this release writes.
    pub fn new(schema: SchemaId, sizes: Sizes, datasets: Vec<Dataset>) -> Self {
        Self { format: Self::FORMAT, schema, sizes, datasets }
    }

    /// The manifest of a network that holds nothing.
    pub fn empty(schema: &RecordedSchema) -> Self {
        let tables = &schema.version.schema;
        Self::new(schema.id, Sizes::empty(tables), vec![Dataset::empty(); tables.table_groups.len()])
    }

    /// The padded rows of all tables.
    pub fn rows(&self) -> usize {
        self.sizes.table_rows.iter().sum()
    }
}

/// Names a [`RecordedSchema`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SchemaId {
    /// The version's number.
    pub version: u32,
    /// The hash of its record. One version has several records if releases have laid it out in several ways.
    pub digest: Digest,
}

impl SchemaId {
    /// Whether these are the bytes of the record that it names.
    pub fn matches(&self, record: &[u8]) -> bool {
        self.digest == Self::digest_of(record)
    }

    fn digest_of(record: &[u8]) -> Digest {
        Digest(blake3::derive_key("trefoil schema record", record))
    }
}

impl fmt::Display for SchemaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "version {} of the schema ({:?})", self.version, self.digest)
    }
}

/// A version of the schema, together with its record as that is stored and sent.
#[derive(Clone, Debug)]
pub struct RecordedSchema {
    /// What manifests call it.
    pub id: SchemaId,
    /// What the record says.
    pub version: SchemaVersion,
    /// The encoding of its [`SchemaRecord`], and then those of `stated_format` and of any trims, which a client may skip.
    pub record: Bytes,
    /// The stored format that was in force when it was recorded. Format 1 does not state it, and format 2 need not.
    stated_format: Option<u32>,
}

/// Why a schema's record cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The bytes are not the ones that were asked for.
    #[error("the record of {0} does not match its digest")]
    WrongDigest(SchemaId),
    /// They are, but another release wrote them.
    #[error("the record of {0} is in a format that this release of trefoil cannot read")]
    UnknownFormat(SchemaId),
    /// This release reads the definition in another way.
    #[error(transparent)]
    Schema(#[from] SchemaError),
}

impl RecordedSchema {
    /// Records a version.
    pub fn new(version: SchemaVersion) -> Self {
        Self::in_format(version, 1)
    }

    /// Records the version with which a network begins under this release.
    pub fn first(version: SchemaVersion) -> Self {
        Self::in_format(version, Release::own().stored)
    }

    /// Records a version for a network that has this stored format.
    pub fn in_format(version: SchemaVersion, format: u32) -> Self {
        let (version, stated_format) = (version.in_format(format), (format > 1).then_some(format));
        let mut described = version.record();
        let mut record = encode(&described);
        record.extend(stated_format.iter().flat_map(encode));
        if described.trims().any(|count| *count > 0) {
            record.extend(encode(&Vec::from_iter(described.trims())));
        }
        let id = SchemaId { version: version.number, digest: SchemaId::digest_of(&record) };
        Self { id, version, record: record.into(), stated_format }
    }

    /// The earliest stored format that a network with this record can have.
    pub fn format(&self) -> u32 {
        self.version.format().max(self.stated_format.unwrap_or_default())
    }

    /// Reads the record that `id` names, wherever the bytes came from.
    pub fn read(id: SchemaId, record: Bytes) -> Result<Self, RecordError> {
        if !id.matches(&record) {
            return Err(RecordError::WrongDigest(id));
        }
        let (mut version, rest) =
            postcard::take_from_bytes::<SchemaRecord>(&record).or(Err(RecordError::UnknownFormat(id)))?;
        let (_, trims) = decode::<(u32, Vec<u32>)>(rest).unwrap_or_default();
        version.trims().zip(trims).for_each(|(count, stored)| *count = stored);
        let stated_format = decode(rest);
        let version = version.into_version()?.in_format(stated_format.unwrap_or(1));
        Ok(Self { id, version, stated_format, record })
    }

    /// Reads a record whose name is not known. `None` if the bytes are no record.
    pub fn read_unnamed(record: Bytes) -> Option<Self> {
        // A record begins with the version's number.
        let id = SchemaId { version: decode(&record)?, digest: SchemaId::digest_of(&record) };
        Self::read(id, record).ok()
    }
}
