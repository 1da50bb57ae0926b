//! What the schema declares for the disclosure policy, as in `COMMENT ON COLUMN person.mrn IS 'trefoil: identifier'`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sqlparser::ast::{CommentObject, ObjectName, Statement};

use crate::alter::Declared;
use crate::{Column, Domain, Reference, Schema, SchemaError, Table, Type, cap, ddl, set};

pub(crate) const PREFIX: &str = "trefoil:";
pub(crate) const SENSITIVE: &str = "sensitive";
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
    /// It has the patient's name, and is declared only as something stricter. The policy counts patients by it all the same.
    /// No list of patients reaches it, and no token key, so only a stored schema may have it.
    Counted,
    /// It names a person, a visit or a record.
    Identifier,
    /// It is declared to be neither.
    Ordinary,
    /// Nothing is declared, so it is judged by its domain.
    Undeclared,
}

impl Privacy {
    /// The word that declares it.
    pub fn name(self) -> &'static str {
        match self {
            Privacy::Patient => "patient",
            Privacy::Counted | Privacy::Identifier => "identifier",
            Privacy::Ordinary => "ordinary",
            Privacy::Undeclared => "undeclared",
        }
    }
}

/// What the rows of a table that hospitals fill could tell. From the loosest to the strictest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TablePrivacy {
    /// They list things and not people, as those of a table of clinics do, and may be shown beside aggregates.
    Public,
    /// Each may be about somebody.
    Undeclared,
    /// No query may read them without a steward's approval.
    Sensitive,
}

impl TablePrivacy {
    /// The word that declares it.
    pub fn name(self) -> &'static str {
        match self {
            TablePrivacy::Public => "public",
            TablePrivacy::Undeclared => "undeclared",
            TablePrivacy::Sensitive => "sensitive",
        }
    }
}

impl Schema {
    /// Refuses a schema with a comment that looks like a declaration and is none, with a cast that cannot be
    /// evaluated, with a clause that nothing handles, or with patients who could not withdraw.
    ///
    /// [`Schema::parse`] cannot, since a network may already be stored under such a schema. It takes the tables that the
    /// comment could mean for sensitive, a `CHECK` as the stored rows were checked, and the rows of the `INSERT`'s table
    /// for unknown.
    pub fn check_declarations(&self) -> Result<(), SchemaError> {
        let reasons = [self.unheeded.clone(), self.unreached_patients()].concat();
        if reasons.is_empty() { Ok(()) } else { Err(SchemaError::new(reasons.join("; "))) }
    }

    /// The same tables, with whatever a `later` version declares more strictly of them.
    pub fn restricted_by(&self, later: &Schema) -> Schema {
        let mut schema = self.clone();
        for table in &mut schema.tables {
            let Some(later) = later.table(&table.name) else { continue };
            table.privacy = table.privacy.max(later.privacy);
            for column in &mut table.columns {
                let Some(declared) = later.column(&column.name) else { continue };
                column.is_sensitive |= declared.is_sensitive;
                column.privacy = match (column.privacy, declared.privacy) {
                    (Privacy::Patient | Privacy::Counted, Privacy::Ordinary | Privacy::Undeclared) => {
                        Privacy::Identifier
                    }
                    (own, Privacy::Ordinary) => own,
                    (own, Privacy::Undeclared) if own != Privacy::Ordinary => own,
                    _ => declared.privacy,
                };
            }
        }
        schema
    }
}

impl Column {
    /// All that the policy takes it for, in the words that declare it.
    pub(crate) fn declaration(&self) -> String {
        match (self.is_sensitive, self.privacy) {
            (false, privacy) => privacy.name().to_owned(),
            (true, Privacy::Undeclared) => SENSITIVE.to_owned(),
            (true, privacy) => format!("{SENSITIVE} and {}", privacy.name()),
        }
    }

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
            (Privacy::Patient | Privacy::Counted | Privacy::Identifier, _) => true,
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
    /// The number of the column by which the policy counts its patients.
    pub fn counted_column(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.privacy == Privacy::Counted).or(self.patient_column())
    }

    /// The number of the column that says whom a row is about.
    pub fn patient_column(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.privacy == Privacy::Patient)
    }
}

/// The words of a comment after the prefix, if it begins with that.
fn declaration(comment: &str) -> Option<Vec<String>> {
    let comment = comment.trim().to_lowercase();
    let words = comment.strip_prefix(PREFIX)?.split(|c: char| !c.is_alphanumeric());
    Some(words.filter(|word| !word.is_empty()).map(str::to_owned).collect())
}

/// Whether a comment is a declaration that begins with this word.
pub(crate) fn declares(comment: &str, word: &str) -> bool {
    declaration(comment).is_some_and(|words| words.first().is_some_and(|first| first == word))
}

/// How often a text has the prefix, however it is spaced.
fn prefixes(text: &str) -> usize {
    text.to_lowercase().replace(char::is_whitespace, "").matches(PREFIX).count()
}

/// The one word that a comment declares, if it has the form of a declaration and hides no second one.
pub(crate) fn declared_word(comment: &str) -> Result<String, String> {
    let words = declaration(comment).ok_or(format!("a declaration begins with `{PREFIX}`"))?;
    if prefixes(comment) > 1 || words.iter().skip(1).any(|word| word == SENSITIVE) {
        return Err("a comment can declare only one thing".to_owned());
    }
    Ok(words.into_iter().next().unwrap_or_default())
}

/// Applies the comments on tables, once the columns are declared. Says why, of each other use of the prefix, that it
/// declares nothing.
pub(crate) fn declare_tables(
    statements: &[Statement],
    tables: &mut [Table],
    public: &[Reference],
) -> Vec<String> {
    let mut unheeded = Vec::new();
    for statement in statements.iter().filter(|statement| set::declaration(statement).is_none()) {
        let (meant, outcome) = match statement {
            Statement::CreateTable(create) if prefixes(&create.to_string()) > 0 => {
                let name = ddl::last_name(&create.name);
                let why = format!("table {name}: declare it by COMMENT ON COLUMN or COMMENT ON TABLE");
                (Some(name), Err(why))
            }
            Statement::Comment { object_type, object_name, comment: Some(comment), .. }
                if prefixes(comment) > 0 =>
            {
                let meant = table_of(object_type, object_name);
                let table = tables.iter_mut().find(|table| Some(&table.name) == meant.as_ref());
                let outcome = declared_word(comment).and_then(|word| match (object_type, table) {
                    (CommentObject::Table, Some(table)) if word == "key" => table.declare_row_key(comment),
                    (CommentObject::Table, Some(table)) if word == cap::WORD => table.declare_caps(comment),
                    (_, table) => heed(object_type, table, &word),
                });
                (meant, outcome.map_err(|why| format!("the comment on {object_name}: {why}")))
            }
            _ => continue,
        };
        let Err(why) = outcome else { continue };
        let all = tables.iter().chain(public.iter().map(|it| &it.table));
        let meant = meant.filter(|name| all.clone().any(|table| table.name == *name));
        for table in tables.iter_mut().filter(|table| meant.as_ref().is_none_or(|name| table.name == *name)) {
            table.privacy = TablePrivacy::Sensitive;
        }
        unheeded.push(why);
    }
    unheeded
}

fn table_of(object: &CommentObject, name: &ObjectName) -> Option<String> {
    let mut parts = name.0.iter().rev().filter_map(|part| part.as_ident()).map(ddl::name);
    match object {
        CommentObject::Table => parts.next(),
        CommentObject::Column => parts.nth(1),
        _ => None,
    }
}

/// Sees that a declared `word` has its effect. The `table` is the one that it is about, if hospitals fill that.
fn heed(object: &CommentObject, table: Option<&mut Table>, word: &str) -> Result<(), String> {
    let is_personal = |column: &Column| column.privacy == Privacy::Patient || column.is_sensitive;
    match (object, table, word) {
        (CommentObject::Column, Some(_), _) | (CommentObject::Column, None, "ordinary") => {}
        (_, None, _) => {
            return Err("only a table that hospitals fill, or its columns, can be declared".to_owned());
        }
        (_, Some(table), "sensitive") => table.privacy = TablePrivacy::Sensitive,
        (_, Some(table), "public") => {
            if table.privacy == TablePrivacy::Sensitive || table.columns.iter().any(is_personal) {
                return Err("a table with a patient, or with anything sensitive, cannot be public".to_owned());
            }
            table.privacy = TablePrivacy::Public;
        }
        _ => return Err(format!("on a table, write public, sensitive, key or cap after `{PREFIX}`")),
    }
    Ok(())
}

/// Applies a comment on a column. One without the prefix declares nothing.
pub(crate) fn declare(name: &ObjectName, comment: &str, tables: &mut [Table]) -> Result<(), String> {
    let Some(words) = declaration(comment) else { return Ok(()) };
    let word = words.first().map(String::as_str);
    let (table, number) = commented_column(name, tables)?;
    let column = &mut table.columns[number];
    if word == Some(SENSITIVE) {
        column.is_sensitive = true;
        return Ok(());
    }
    let choices = [Privacy::Patient, Privacy::Identifier, Privacy::Ordinary];
    let privacy = choices.into_iter().find(|privacy| Some(privacy.name()) == word);
    let privacy = privacy
        .ok_or(format!("after `{PREFIX}` write patient, identifier, sensitive, ordinary or partition"))?;
    match (column.privacy, privacy) {
        (Privacy::Undeclared, _) => column.privacy = privacy,
        (Privacy::Patient, Privacy::Identifier) | (Privacy::Identifier, Privacy::Patient) => {
            (column.privacy, column.is_sensitive) = (Privacy::Patient, true);
        }
        _ => return Err("the column is declared twice".to_owned()),
    }
    Ok(())
}

/// The table and the number of the column that a comment is on.
pub(crate) fn commented_column<'t>(
    name: &ObjectName,
    tables: &'t mut [Table],
) -> Result<(&'t mut Table, usize), String> {
    let names: Vec<String> = name.0.iter().filter_map(|part| part.as_ident()).map(ddl::name).collect();
    let [.., table, column] = &names[..] else { return Err("name the column as table.column".to_owned()) };
    let table = tables.iter_mut().find(|it| it.name == *table).ok_or(format!("there is no table {table}"))?;
    let number = table.column_number(column).ok_or(format!("there is no column {column}"))?;
    Ok((table, number))
}

/// Settles the patient columns by each column's one comment. Then adds the further `words` of patterns and renamings, and
/// extends each restriction to the columns of the same name.
///
/// The order matters: stored batches depend on the patient columns, so the second step never moves one.
pub(crate) fn complete(tables: &mut [Table], words: &BTreeSet<Declared>) -> Result<(), String> {
    let mut patients = names(tables, |it| it.privacy == Privacy::Patient);
    let presumed = commonest_key(tables).filter(|_| patients.is_empty());
    patients.extend(words.iter().filter(|it| it.word == Privacy::Patient.name()).map(|it| it.column.clone()));
    patients.extend(presumed.clone().filter(|_| patients.is_empty()));
    extend_patients(tables, presumed.clone())?;

    let mut sensitive = names(tables, |it| it.is_sensitive);
    for Declared { table, column, word, spreads } in words {
        let columns = tables.iter_mut().filter(|it| it.name == *table).flat_map(|it| &mut it.columns);
        for column in columns.filter(|it| it.name == *column) {
            column.is_sensitive |= word == SENSITIVE;
            sensitive.extend((word == SENSITIVE && *spreads).then(|| column.name.clone()));
            if word == Privacy::Identifier.name() && column.privacy != Privacy::Patient {
                column.privacy = Privacy::Identifier;
            }
        }
    }
    // A patient who is presumed although a pattern names another needs a study.
    sensitive.extend(presumed.clone().filter(|it| !patients.contains(it)));
    let mut identifiers = &names(tables, |it| it.privacy == Privacy::Identifier) | &patients;
    identifiers.extend(presumed);
    for table in tables {
        let mut is_counted =
            table.patient_column().is_some_and(|it| patients.contains(&table.columns[it].name));
        for column in table.columns.iter_mut().filter(|it| it.privacy != Privacy::Ordinary) {
            column.is_sensitive |= sensitive.contains(&column.name);
            match (column.privacy, patients.contains(&column.name)) {
                (Privacy::Patient, _) => {}
                (_, true) if !is_counted => (column.privacy, is_counted) = (Privacy::Counted, true),
                _ if identifiers.contains(&column.name) => column.privacy = Privacy::Identifier,
                _ => {}
            }
        }
    }
    Ok(())
}

fn names(tables: &[Table], fits: impl Fn(&&Column) -> bool) -> BTreeSet<String> {
    tables.iter().flat_map(|table| &table.columns).filter(fits).map(|it| it.name.clone()).collect()
}

/// The column that the most tables are indexed by.
fn commonest_key(tables: &[Table]) -> Option<String> {
    let keys: Vec<_> = tables.iter().filter_map(|it| Some(&it.columns[it.key_column?].name)).collect();
    keys.iter().rev().max_by_key(|&key| keys.iter().filter(|&it| it == key).count()).map(|&it| it.clone())
}

/// An undeclared column is a patient column if the first restriction of its name says so, or if it has none and is `presumed`.
fn extend_patients(tables: &mut [Table], presumed: Option<String>) -> Result<(), String> {
    let restricts =
        |it: &&Column| it.is_sensitive || matches!(it.privacy, Privacy::Patient | Privacy::Identifier);
    let declared = tables.iter().flat_map(|table| &table.columns).filter(restricts);
    let declared = declared.map(|it| (it.name.clone(), it.privacy == Privacy::Patient));
    let restrictions = Vec::from_iter(declared.chain(presumed.map(|name| (name, true))));
    for table in tables {
        for column in
            table.columns.iter_mut().filter(|it| it.privacy == Privacy::Undeclared && !it.is_sensitive)
        {
            if let Some((_, true)) = restrictions.iter().find(|(name, _)| *name == column.name) {
                column.privacy = Privacy::Patient;
            }
        }
        if table.columns.iter().filter(|column| column.privacy == Privacy::Patient).count() > 1 {
            return Err(format!("table {} has two patient columns; declare one an identifier", table.name));
        }
    }
    Ok(())
}
