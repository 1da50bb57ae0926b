//! Public tables whose rows are too many for the schema's text. They lie in a file, which the schema names by its hash.
//!
//! Only the name and the way to ask for rows are here. The crate `vocabulary` makes and reads the files.

use std::fmt;
use std::ops::ControlFlow;
use std::panic::RefUnwindSafe;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Datum, Table, Type};

/// Names one vocabulary file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VocabularyId {
    /// BLAKE3 of the whole file.
    pub hash: [u8; 32],
    /// Its length, so that whoever fetches it knows when to stop.
    pub bytes: u64,
}

impl VocabularyId {
    /// The statement by which a schema names it.
    pub fn declaration(&self) -> String {
        format!("COMMENT ON SCHEMA public IS 'trefoil: vocabulary {self}';")
    }
}

impl fmt::Display for VocabularyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hash.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
        write!(f, "-{}", self.bytes)
    }
}

impl FromStr for VocabularyId {
    type Err = String;

    fn from_str(text: &str) -> Result<VocabularyId, String> {
        let malformed = || format!("`{text}` is not a name that `trefoil vocabulary build` prints");
        let (digits, bytes) = text.split_once('-').ok_or_else(malformed)?;
        let byte = |at: usize| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
        let hash: Option<Vec<u8>> = (0..digits.len()).step_by(2).map(byte).collect();
        let hash = hash.and_then(|hash| hash.try_into().ok()).ok_or_else(malformed)?;
        Ok(VocabularyId { hash, bytes: bytes.parse().map_err(|_| malformed())? })
    }
}

/// The vocabulary that a schema names. Two with one name are equal, whether or not they have been opened.
#[derive(Clone, Debug)]
pub struct Vocabulary {
    pub id: VocabularyId,
    /// Set by whoever has the file and is about to plan a query.
    pub rows: Option<Arc<dyn VocabularyRows>>,
}

impl PartialEq for Vocabulary {
    fn eq(&self, other: &Vocabulary) -> bool {
        self.id == other.id
    }
}

impl Eq for Vocabulary {}

/// An open vocabulary. Its answers depend on the file alone.
pub trait VocabularyRows: fmt::Debug + Send + Sync + RefUnwindSafe {
    /// A table that the file lacks has no rows.
    fn statistics(&self, table: &Table) -> Result<TableStatistics, VocabularyError>;

    /// Shows `visit` the values of `columns` in each row that `access` finds, in no promised order.
    fn read(
        &self,
        table: &Table,
        columns: &[usize],
        access: &Access,
        visit: &mut dyn FnMut(Vec<Datum>) -> ControlFlow<()>,
    ) -> Result<(), VocabularyError>;
}

/// Why a vocabulary gives no rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VocabularyError {
    /// It was built for another schema.
    #[error("the vocabulary does not fit the schema: {0}")]
    Mismatch(String),
    /// This machine lacks the file, or cannot read it.
    #[error("the vocabulary cannot be read: {0}")]
    Unreadable(String),
}

/// What it costs to read one table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableStatistics {
    pub rows: u64,
    /// Each column that an index begins with, and its number of distinct values.
    pub indexed: Vec<(usize, u64)>,
}

/// Which rows of a table are read.
#[derive(Clone, Debug)]
pub enum Access {
    /// Those that have one of these distinct values in an indexed column.
    Keys { column: usize, keys: Vec<Datum> },
    /// Those of the whole table that pass a test.
    Scan(RowTest),
}

/// A test that is quick enough for every row of a table.
#[derive(Clone, Debug)]
pub enum RowTest {
    All(Vec<RowTest>),
    Any(Vec<RowTest>),
    /// The column has this value.
    Equals(usize, Datum),
    /// The column has this text in it, whatever the case of ASCII letters.
    Contains(usize, String),
}

/// A column of an answer that the parties return as a code, and that the client looks up in the vocabulary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    pub vocabulary: VocabularyId,
    pub table: String,
    /// The column that has the code. It is a unique integer.
    pub key: String,
    /// The column that is shown, and its type.
    pub column: String,
    pub ty: Type,
    pub if_missing: IfMissing,
    /// Set if the answer is ordered by it, before any order that the parties have given it.
    pub order: Option<LookupOrder>,
}

/// What becomes of a row whose code the vocabulary lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfMissing {
    Null,
    DropRow,
    /// The answer is an error, since the row should not have counted towards its limit.
    Fail,
}

/// One key of an answer's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupOrder {
    /// The first key has 0.
    pub rank: u32,
    pub descending: bool,
    pub nulls_first: bool,
}
