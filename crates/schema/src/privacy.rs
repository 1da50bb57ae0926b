//! What the schema declares for the disclosure policy, as in `COMMENT ON COLUMN person.mrn IS 'trefoil: identifier'`.

use serde::{Deserialize, Serialize};
use sqlparser::ast::ObjectName;

use crate::{Column, Domain, Table, Type, ddl};

const PREFIX: &str = "trefoil:";
/// An integer with more values than a `SMALLINT` could tell patients apart.
const MAX_PLAIN_VALUES: u128 = 1 << 16;
/// An integer with more values than an `INTEGER` is hardly an amount.
const MAX_AMOUNT_VALUES: u128 = 1 << 32;
/// Clinical codes fit in this many bytes. Names, notes and most record numbers do not.
const MAX_CODE_BYTES: usize = 8;

/// What a column could tell about a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Privacy {
    /// It says whom the row is about.
    Patient,
    /// It names a person, a visit or a record.
    Identifier,
    /// No query may read it without a steward's approval.
    Sensitive,
    /// It is declared to be none of those.
    Ordinary,
    /// Nothing is declared, so it is judged by its domain.
    Undeclared,
}

impl Privacy {
    /// The word that declares it.
    pub fn name(self) -> &'static str {
        match self {
            Privacy::Patient => "patient",
            Privacy::Identifier => "identifier",
            Privacy::Sensitive => "sensitive",
            Privacy::Ordinary => "ordinary",
            Privacy::Undeclared => "undeclared",
        }
    }
}

impl Column {
    /// Whether it is an identifier, or is undeclared and wide enough to be one.
    pub fn may_identify(&self) -> bool {
        self.identifies_beyond(MAX_PLAIN_VALUES)
    }

    /// Whether it is an identifier, or is undeclared and too wide for a code or an amount.
    pub fn likely_identifies(&self) -> bool {
        self.identifies_beyond(MAX_AMOUNT_VALUES)
    }

    fn identifies_beyond(&self, max_values: u128) -> bool {
        match (self.privacy, &self.domain) {
            (Privacy::Patient | Privacy::Identifier, _) => true,
            (Privacy::Undeclared, Domain::Text { bytes }) => *bytes > MAX_CODE_BYTES,
            (Privacy::Undeclared, Domain::Range { min, max }) => {
                let is_whole =
                    matches!(self.ty, Type::Integer | Type::BigInt | Type::Decimal { scale: 0, .. });
                is_whole && max.abs_diff(*min) >= max_values
            }
            _ => false,
        }
    }
}

impl Table {
    /// The number of the column that says whom a row is about.
    pub fn patient_column(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.privacy == Privacy::Patient)
    }
}

/// Applies a comment on a column. One without the prefix declares nothing.
pub(crate) fn declare(name: &ObjectName, comment: &str, tables: &mut [Table]) -> Result<(), String> {
    let comment = comment.trim().to_lowercase();
    let Some(declaration) = comment.strip_prefix(PREFIX) else { return Ok(()) };
    let word = declaration.split(|c: char| !c.is_alphanumeric()).find(|word| !word.is_empty());
    let choices = [Privacy::Patient, Privacy::Identifier, Privacy::Sensitive, Privacy::Ordinary];
    let privacy = choices.into_iter().find(|privacy| Some(privacy.name()) == word);
    let privacy =
        privacy.ok_or(format!("after `{PREFIX}` write patient, identifier, sensitive or ordinary"))?;
    let names: Vec<String> = name.0.iter().filter_map(|part| part.as_ident()).map(ddl::name).collect();
    let [.., table, column] = &names[..] else { return Err("name the column as table.column".to_owned()) };
    let table = tables.iter_mut().find(|it| it.name == *table).ok_or(format!("there is no table {table}"))?;
    let number = table.column_number(column).ok_or(format!("there is no column {column}"))?;
    if table.columns[number].privacy != Privacy::Undeclared {
        return Err("the column is declared twice".to_owned());
    }
    table.columns[number].privacy = privacy;
    Ok(())
}

/// Extends each restriction to the undeclared columns of the same name. If no patient is declared, it is the
/// column that the most tables are indexed by.
pub(crate) fn complete(tables: &mut [Table]) -> Result<(), String> {
    let restricts = |column: &&Column| !matches!(column.privacy, Privacy::Ordinary | Privacy::Undeclared);
    let declared = tables.iter().flat_map(|table| &table.columns).filter(restricts);
    let mut restrictions: Vec<_> = declared.map(|column| (column.name.clone(), column.privacy)).collect();
    if tables.iter().all(|table| table.patient_column().is_none()) {
        let keys: Vec<_> = tables.iter().filter_map(|it| Some(&it.columns[it.key_column?].name)).collect();
        let commonest = keys.iter().rev().max_by_key(|&key| keys.iter().filter(|&it| it == key).count());
        restrictions.extend(commonest.map(|&name| (name.clone(), Privacy::Patient)));
    }
    for table in tables {
        for column in table.columns.iter_mut().filter(|column| column.privacy == Privacy::Undeclared) {
            if let Some((_, privacy)) = restrictions.iter().find(|(name, _)| *name == column.name) {
                column.privacy = *privacy;
            }
        }
        if table.columns.iter().filter(|column| column.privacy == Privacy::Patient).count() > 1 {
            return Err(format!("table {} has two patient columns; declare one an identifier", table.name));
        }
    }
    Ok(())
}
