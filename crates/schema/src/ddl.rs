//! Reads tables and indexes from standard SQL.

use std::collections::BTreeMap;
use std::mem::take;

use sqlparser::ast::{
    CharacterLength, ColumnDef, ColumnOption, CommentObject, CreateIndex, CreateTable, DataType,
    ExactNumberInfo, Expr, Ident, IndexColumn, Insert, NullsDistinctOption, ObjectName, Statement,
    TableConstraint, TableObject, TimezoneInfo,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, Tokenizer};

use crate::constant::without_casts;
use crate::unique_key::UniqueKey;
use crate::vocabulary::{Declarations, Vocabulary};
use crate::{
    Column, Domain, HOSPITAL_COLUMN, Privacy, Reference, Table, TablePrivacy, Type, alter, check, clauses,
    partition, privacy, set,
};

/// Every byte of declared width is eight planes for every row, used or not.
const LONGEST_TEXT_BYTES: u64 = 1024;
/// The difference of any two ordinals must fit an `i128`.
const MAX_DIGITS: u64 = 37;
/// A chain such as `a + a + ...` is a tree as deep as it is long, and trees are walked on the stack.
const LONGEST_EXPRESSION_TOKENS: usize = 1000;

/// Why a DDL file cannot be a network's schema.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad schema: {0}")]
pub struct SchemaError(String);

impl SchemaError {
    pub(crate) fn new(message: String) -> SchemaError {
        SchemaError(message)
    }
}

/// What a DDL file defines.
pub(crate) struct Tables {
    /// They are not yet put in table groups.
    pub secret: Vec<Table>,
    pub references: Vec<Reference>,
    pub vocabulary: Option<Vocabulary>,
    pub token_check: Option<crate::TokenCheck>,
    /// What earlier releases took, and a new schema may not have. See [`crate::Schema::check_declarations`].
    pub unheeded: Vec<String>,
    /// The tables that PostgreSQL would fill otherwise for that reason, each with the clause.
    pub misread: BTreeMap<String, String>,
    /// The declarations of stored sets.
    pub sets: Vec<String>,
}

pub(crate) fn tables(ddl: &str, hospitals: u32) -> Result<Tables, SchemaError> {
    check_depth(ddl)?;
    let mut statements =
        Parser::parse_sql(&PostgreSqlDialect {}, ddl).map_err(|error| SchemaError(error.to_string()))?;
    let declared = Declarations::take(&mut statements);
    let (statements, alterations, words) = alter::apply(statements, &declared.tables).map_err(SchemaError)?;
    let (mut tables, mut inserts) = (Vec::<Table>::new(), Vec::new());
    let (mut unheeded, mut misread) = (Vec::new(), BTreeMap::new());
    for statement in &statements {
        match statement {
            Statement::CreateTable(create) => {
                let name = last_name(&create.name);
                if tables.iter().any(|table| table.name == name) {
                    return Err(SchemaError(format!("table {name} is created twice")));
                }
                tables.push(table(create, hospitals).or_else(|why| {
                    let why = format!("table {name}: {why}");
                    unheeded.push(why.clone());
                    table(&without_casts(create), hospitals).map_err(|_| SchemaError(why))
                })?);
                if let Err(why) = clauses::check_table(create) {
                    let why = format!("table {name}: {why}");
                    let tables = clauses::misread_tables(create).into_iter().map(last_name);
                    misread.extend(tables.map(|table| (table, why.clone())));
                    unheeded.push(why);
                }
            }
            Statement::CreateIndex(create) => {
                index(create, &mut tables).map_err(|why| SchemaError(format!("`{create}`: {why}")))?;
                unheeded.extend(clauses::check_index(create).err().map(|why| format!("`{create}`: {why}")));
            }
            Statement::Comment { object_type: CommentObject::Column, object_name, comment, .. } => {
                match comment.as_deref().unwrap_or_default() {
                    comment if privacy::declares(comment, partition::WORD) => {
                        partition::declare(object_name, &mut tables)
                    }
                    comment => privacy::declare(object_name, comment, &mut tables),
                }
                .map_err(|why| SchemaError(format!("the comment on {object_name}: {why}")))?;
            }
            Statement::Comment { .. } => {}
            Statement::Insert(insert) => inserts.push(insert),
            other => {
                return Err(SchemaError(format!(
                    "only CREATE TABLE, ALTER TABLE, CREATE INDEX, COMMENT ON and INSERT are allowed, not `{other}`"
                )));
            }
        }
    }
    alterations.note_in(&mut tables);
    let mut references = references(&inserts, &mut tables)?;
    references.extend(declared.references(&mut tables).map_err(SchemaError)?);
    let is_presumed = tables.iter().all(|table| table.patient_column().is_none());
    if tables.is_empty() {
        return Err(SchemaError("there is no CREATE TABLE in it for hospitals to fill".to_owned()));
    }
    privacy::complete(&mut tables, &words).map_err(SchemaError)?;
    unheeded.extend(references.iter().filter_map(|reference| reference.unknown.clone()));
    unheeded.extend(privacy::declare_tables(&statements, &mut tables, &references));
    unheeded.extend(partition::restricted(&tables));
    for column in tables.iter_mut().flat_map(|table| &mut table.columns) {
        column.is_presumed_patient = is_presumed && column.privacy == Privacy::Patient;
    }
    crate::foreign_keys::tie_to_patients(&statements, &mut tables);
    let sets = statements.iter().filter_map(set::declaration).map(str::to_owned).collect();
    let token_check = crate::TokenCheck::declared_in(&statements).map_err(SchemaError)?;
    Ok(Tables {
        secret: tables,
        references,
        vocabulary: declared.vocabulary,
        token_check,
        unheeded,
        misread,
        sets,
    })
}

/// Refuses what would overflow the stack. Of a list in brackets, only the longest item counts.
pub(crate) fn check_depth(ddl: &str) -> Result<(), SchemaError> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, ddl).tokenize();
    // For each open bracket, the longest of its items so far, and the length of the last.
    let (mut enclosing, mut longest, mut length) = (Vec::new(), 0, 0);
    for token in tokens.map_err(|error| SchemaError(error.to_string()))? {
        match token {
            Token::Whitespace(_) => {}
            Token::Comma | Token::SemiColon => (longest, length) = (longest.max(length), 0),
            Token::LParen | Token::LBracket => enclosing.push((take(&mut longest), take(&mut length))),
            Token::RParen | Token::RBracket => {
                let outside = enclosing.pop().unwrap_or_default();
                (longest, length) = (outside.0, outside.1 + longest.max(length) + 1);
            }
            // Its chains run on across commas.
            Token::Word(word) if word.keyword == Keyword::SELECT => {
                return Err(SchemaError("it may have no SELECT".to_owned()));
            }
            _ => length += 1,
        }
        if length > LONGEST_EXPRESSION_TOKENS {
            return Err(SchemaError("an expression is too long; use IN, or several CHECKs".to_owned()));
        }
    }
    Ok(())
}

/// Takes out of `tables` those that `inserts` fill.
fn references(inserts: &[&Insert], tables: &mut Vec<Table>) -> Result<Vec<Reference>, SchemaError> {
    let mut references: Vec<Reference> = Vec::new();
    let mut taken_keys = BTreeMap::new();
    for insert in inserts {
        let name =
            if let TableObject::TableName(name) = &insert.table { last_name(name) } else { String::new() };
        let filled = tables.extract_if(.., |table| table.name == name);
        references.extend(filled.map(|table| Reference {
            table,
            rows: Vec::new(),
            is_in_vocabulary: false,
            unknown: None,
        }));
        let reference = references.iter_mut().find(|reference| reference.table.name == name);
        let Some(public) = reference else {
            return Err(SchemaError(format!("INSERT INTO {name}: there is no such table")));
        };
        if let Err(why) = public.insert(insert, taken_keys.entry(name.clone()).or_default()) {
            let why = format!("INSERT INTO {name}: {why}");
            if !public.was_taken(insert) {
                return Err(SchemaError(why));
            }
            public.unknown.get_or_insert(why);
        }
    }
    Ok(references)
}

fn unique_keys(create: &CreateTable, table: &Table) -> Vec<UniqueKey> {
    let key =
        |columns, nulls| UniqueKey { columns, nulls_are_equal: nulls == NullsDistinctOption::NotDistinct };
    let mut keys = Vec::new();
    for (number, definition) in create.columns.iter().enumerate() {
        keys.extend(definition.options.iter().filter_map(|option| match &option.option {
            ColumnOption::PrimaryKey(_) => Some(key([number].into(), NullsDistinctOption::None)),
            ColumnOption::Unique(unique) => Some(key([number].into(), unique.nulls_distinct)),
            _ => None,
        }));
    }
    let numbers = |parts: &[IndexColumn]| {
        parts.iter().map(|part| indexed_column(part, table).ok()).collect::<Option<_>>()
    };
    keys.extend(create.constraints.iter().filter_map(|constraint| match constraint {
        TableConstraint::PrimaryKey(primary) => {
            Some(key(numbers(&primary.columns)?, NullsDistinctOption::None))
        }
        TableConstraint::Unique(unique) => Some(key(numbers(&unique.columns)?, unique.nulls_distinct)),
        _ => None,
    }));
    keys
}

fn table(create: &CreateTable, hospitals: u32) -> Result<Table, String> {
    let mut table = Table {
        name: last_name(&create.name),
        columns: Vec::new(),
        rules: Vec::new(),
        unique_keys: Vec::new(),
        former_names: BTreeMap::new(),
        row_key: Vec::new(),
        table_group: 0,
        key_column: None,
        order_column: None,
        further_indexes: Vec::new(),
        partitioning: Default::default(),
        caps: Vec::new(),
        privacy: TablePrivacy::Undeclared,
    };
    for definition in &create.columns {
        let column = column(definition).map_err(|why| format!("column {}: {why}", definition.name))?;
        if table.column_number(&column.name).is_some() {
            return Err(format!("column {} is declared twice", column.name));
        }
        if definition.options.iter().any(|it| matches!(it.option, ColumnOption::PrimaryKey(_))) {
            table.row_key = vec![table.columns.len()];
        }
        table.columns.push(column);
    }
    if table.columns.is_empty() {
        return Err("it has no columns".to_owned());
    }
    for option in create.columns.iter().flat_map(|definition| &definition.options) {
        if let ColumnOption::Check(constraint) = &option.option {
            check::apply(&constraint.expr, &mut table)?;
        }
    }
    for constraint in &create.constraints {
        constrain(constraint, &mut table)?;
    }
    table.unique_keys = unique_keys(create, &table);
    for column in &mut table.columns {
        if column.name == HOSPITAL_COLUMN {
            cut_to_members(column, hospitals)?;
        }
        column.encoding = column.domain.encoding();
    }
    Ok(table)
}

/// References span batches, so no uploader could check them. They are accepted, and no answer relies on them.
fn constrain(constraint: &TableConstraint, table: &mut Table) -> Result<(), String> {
    match constraint {
        TableConstraint::Check(constraint) => check::apply(&constraint.expr, table)?,
        TableConstraint::PrimaryKey(key) => {
            table.row_key.clear();
            for part in &key.columns {
                let number = indexed_column(part, table)?;
                table.row_key.extend((!table.row_key.contains(&number)).then_some(number));
                table.columns[number].nullable = false;
            }
        }
        TableConstraint::Unique(_) | TableConstraint::ForeignKey(_) => {}
        other => return Err(format!("`{other}` is not supported")),
    }
    Ok(())
}

fn column(definition: &ColumnDef) -> Result<Column, String> {
    let ty = column_type(&definition.data_type)?;
    let mut nullable = true;
    for option in &definition.options {
        match &option.option {
            ColumnOption::NotNull | ColumnOption::PrimaryKey(_) => nullable = false,
            ColumnOption::Null
            | ColumnOption::Check(_)
            | ColumnOption::Unique(_)
            | ColumnOption::ForeignKey(_)
            | ColumnOption::Default(_)
            | ColumnOption::Comment(_) => {}
            other => return Err(format!("`{other}` is not supported")),
        }
    }
    let domain = Domain::of(ty);
    Ok(Column {
        name: name(&definition.name),
        ty,
        trims: 0,
        has_old_padding: false,
        is_padded: matches!(definition.data_type, DataType::Char(_) | DataType::Character(_)),
        nullable,
        is_added: false,
        fraction: None,
        has_default: definition.options.iter().any(|it| is_default_value(&it.option)),
        encoding: domain.encoding(),
        domain,
        privacy: Privacy::Undeclared,
        is_sensitive: false,
        is_presumed_patient: false,
        is_tied_to_patient: false,
    })
}

fn is_default_value(option: &ColumnOption) -> bool {
    matches!(option, ColumnOption::Default(value) if !value.to_string().eq_ignore_ascii_case("null"))
}

fn column_type(declared: &DataType) -> Result<Type, String> {
    use DataType::*;
    match declared {
        Bool | Boolean => Ok(Type::Boolean),
        SmallInt(_) | Int2(_) => Ok(Type::SmallInt),
        Int(_) | Integer(_) | Int4(_) => Ok(Type::Integer),
        BigInt(_) | Int8(_) => Ok(Type::BigInt),
        Decimal(digits) | Numeric(digits) | Dec(digits) => decimal(digits),
        Date => Ok(Type::Date),
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Ok(Type::Timestamp),
        Char(None) | Character(None) => Ok(Type::Text { bytes: 1 }),
        Char(length)
        | Character(length)
        | Varchar(length)
        | CharVarying(length)
        | CharacterVarying(length) => text(length.as_ref()),
        Text => text(None),
        Float(_) | Float4 | Float8 | Real | Double(_) | DoublePrecision => {
            Err(format!("{declared} is not exact; use DECIMAL(precision, scale)"))
        }
        _ => Err(format!(
            "the type {declared} is not supported; use BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL(p, s), DATE, \
             TIMESTAMP or VARCHAR(n)"
        )),
    }
}

fn text(length: Option<&CharacterLength>) -> Result<Type, String> {
    match length {
        Some(&CharacterLength::IntegerLength { length: bytes @ 1..=LONGEST_TEXT_BYTES, .. }) => {
            Ok(Type::Text { bytes: bytes as usize })
        }
        _ => {
            Err(format!("text needs a public width: write VARCHAR(n), with n from 1 to {LONGEST_TEXT_BYTES}"))
        }
    }
}

fn decimal(digits: &ExactNumberInfo) -> Result<Type, String> {
    let (precision, scale) = match *digits {
        ExactNumberInfo::None => (0, 0),
        ExactNumberInfo::Precision(precision) => (precision, 0),
        ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
    };
    if !(1..=MAX_DIGITS).contains(&precision) || !(0..=precision as i64).contains(&scale) {
        return Err(format!("write DECIMAL(p, s), with p from 1 to {MAX_DIGITS} and s from 0 to p"));
    }
    Ok(Type::Decimal { precision: precision as u8, scale: scale as u8 })
}

fn cut_to_members(column: &mut Column, hospitals: u32) -> Result<(), String> {
    if column.ty.scale() != Some(0) {
        return Err(format!("{HOSPITAL_COLUMN} holds the sender's number, so it must be of an integer type"));
    }
    if hospitals == 0 {
        return Err(format!("it has a column {HOSPITAL_COLUMN}, but the network has no hospitals"));
    }
    if let Some(outside) = (1..=hospitals).find(|&hospital| !column.domain.has_ordinal(hospital.into())) {
        return Err(format!("{HOSPITAL_COLUMN} {}, but the network has a hospital {outside}", column.rule()));
    }
    column.domain = Domain::Range { min: 1, max: hospitals.into() };
    Ok(())
}

/// Shares are kept in one order, by a key and at most one more column. A table's first index gives
/// that order; further columns and further indexes change nothing.
fn index(create: &CreateIndex, tables: &mut [Table]) -> Result<(), String> {
    let name = last_name(&create.table_name);
    let table =
        tables.iter_mut().find(|table| table.name == name).ok_or(format!("there is no table {name}"))?;
    if create.predicate.is_some() {
        return Err("an index covers a whole table; remove the WHERE".to_owned());
    }
    let columns =
        create.columns.iter().map(|part| indexed_column(part, table)).collect::<Result<Vec<_>, _>>()?;
    if create.unique {
        let nulls_are_equal = create.nulls_distinct == Some(false);
        table.unique_keys.push(UniqueKey { columns: columns.iter().copied().collect(), nulls_are_equal });
    }
    if table.key_column.is_none() {
        table.key_column = columns.first().copied();
        table.order_column = columns.iter().copied().find(|&column| Some(column) != table.key_column);
    } else {
        table.further_indexes.push(columns);
    }
    Ok(())
}

fn indexed_column(part: &IndexColumn, table: &Table) -> Result<usize, String> {
    match &part.column.expr {
        Expr::Identifier(ident) => column_number(ident, table),
        other => Err(format!("only a column can be indexed, not `{other}`")),
    }
}

pub(crate) fn column_number(ident: &Ident, table: &Table) -> Result<usize, String> {
    table.column_number(&name(ident)).ok_or(format!("there is no column {ident}"))
}

pub(crate) fn name(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

/// The name without its schema: there is only one.
pub(crate) fn last_name(qualified: &ObjectName) -> String {
    qualified.0.last().and_then(|part| part.as_ident()).map(name).unwrap_or_default()
}
