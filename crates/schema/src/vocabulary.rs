//! Public tables whose rows are too many for the schema's text. They lie in a file, which the schema names by its hash.
//!
//! Only the declarations are here. The crate `vocabulary` makes and reads the files.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sqlparser::ast::{CommentObject, Statement};

use crate::ddl::last_name;
use crate::{Reference, Schema, Table, Type};

/// The comment on a table whose rows are in the vocabulary. On the schema, the vocabulary's name follows.
const DECLARATION: &str = "trefoil: vocabulary";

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
        format!("COMMENT ON SCHEMA public IS '{DECLARATION} {self}';")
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

/// The vocabulary that a schema names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vocabulary {
    pub id: VocabularyId,
    /// Set by whoever has checked the file against its name, and is about to plan a query. The planner trusts it.
    pub path: Option<PathBuf>,
}

impl Schema {
    /// The same schema, with its vocabulary at `path`.
    pub fn with_vocabulary_at(&self, path: PathBuf) -> Schema {
        let vocabulary = self.vocabulary.as_ref().map(|named| Vocabulary { id: named.id, path: Some(path) });
        Schema { vocabulary, ..self.clone() }
    }

    /// The tables whose rows are in the vocabulary.
    pub fn vocabulary_tables(&self) -> impl Iterator<Item = &Table> {
        self.references
            .iter()
            .filter(|reference| reference.is_in_vocabulary)
            .map(|reference| &reference.table)
    }
}

/// What a DDL file says of a vocabulary.
#[derive(Default)]
pub(crate) struct Declarations {
    pub tables: BTreeSet<String>,
    /// The last one that it names.
    pub vocabulary: Option<Vocabulary>,
}

impl Declarations {
    /// Takes them out of the `statements`. A comment that only resembles one stays, and is refused with the others.
    pub fn take(statements: &mut Vec<Statement>) -> Declarations {
        let mut found = Declarations::default();
        statements.retain(|statement| found.note(statement).is_none());
        found
    }

    fn note(&mut self, statement: &Statement) -> Option<()> {
        let Statement::Comment { object_type, object_name, comment, .. } = statement else { return None };
        match (object_type, comment.as_deref()?.strip_prefix(DECLARATION)?) {
            (CommentObject::Table, "") => _ = self.tables.insert(last_name(object_name)),
            (CommentObject::Schema, name) => {
                self.vocabulary = Some(Vocabulary { id: name.trim().parse().ok()?, path: None })
            }
            _ => return None,
        }
        Some(())
    }

    /// Takes the declared tables out of `tables`.
    pub fn references(&self, tables: &mut Vec<Table>) -> Result<Vec<Reference>, String> {
        let reference = |name: &String| {
            let lacking = || {
                format!(
                    "{name} is declared to be in the vocabulary, but there is no such table, or INSERT fills it"
                )
            };
            let table =
                tables.remove(tables.iter().position(|table| table.name == *name).ok_or_else(lacking)?);
            if table.columns.iter().any(|column| column.is_padded) {
                return Err(format!("table {name}: a text in the vocabulary must be VARCHAR, and not CHAR"));
            }
            Ok(Reference { table, rows: Vec::new(), unknown: None, is_in_vocabulary: true })
        };
        self.tables.iter().map(reference).collect()
    }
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
