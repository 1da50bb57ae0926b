//! Applies `ALTER TABLE` to the `CREATE TABLE` statements before it, so that a schema can be a published data model and
//! then a network's own declarations. What comes out has neither that statement nor any pattern.
//!
//! A `*` in a quoted name stands for any text: `ALTER TABLE "*" DROP COLUMN "*_source_value"`. Such a name for tables
//! leaves out those of the vocabulary.

mod comments;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use sqlparser::ast::{
    AlterColumnOperation, AlterTable, AlterTableOperation, ColumnDef, ColumnOption, ColumnOptionDef,
    CreateTable, Expr, Ident, Statement, TableConstraint, visit_expressions, visit_expressions_mut,
};

pub(crate) use self::comments::Declared;
use crate::Table;
use crate::ddl::{last_name, name};

/// What has become of columns, in order. A hospital's files may be from before any of it.
#[derive(Default)]
pub(crate) struct Alterations(Vec<Alteration>);

struct Alteration {
    table: String,
    column: String,
    fate: Fate,
}

#[derive(PartialEq, Eq)]
enum Fate {
    Added,
    Renamed(String),
    Dropped,
}

impl Alterations {
    /// Sets [`Table::former_names`] and [`crate::Column::is_added`].
    pub fn note_in(&self, tables: &mut [Table]) {
        for table in tables {
            let mut added = BTreeSet::new();
            for Alteration { column, fate, .. } in self.0.iter().filter(|it| it.table == table.name) {
                let now = match fate {
                    Fate::Added => {
                        added.insert(column);
                        continue;
                    }
                    Fate::Renamed(now) => Some(now),
                    Fate::Dropped => None,
                };
                let was_added = added.remove(column);
                added.extend(now.filter(|_| was_added));
                let earlier = table.former_names.values_mut().filter(|it| it.as_ref() == Some(column));
                earlier.for_each(|it| *it = now.cloned());
                table.former_names.insert(column.clone(), now.cloned());
            }
            table.columns.iter_mut().for_each(|column| column.is_added = added.contains(&column.name));
        }
    }

    fn push(&mut self, table: &CreateTable, column: &Ident, fate: Fate) {
        self.0.push(Alteration { table: last_name(&table.name), column: name(column), fate });
    }
}

/// The statements as they would be had the tables been created as they end up, and what patterns and renamings declare.
/// The tables in `vocabulary` fit no pattern.
pub(crate) fn apply(
    statements: Vec<Statement>,
    vocabulary: &BTreeSet<String>,
) -> Result<(Vec<Statement>, Alterations, BTreeSet<Declared>), String> {
    let (mut kept, mut alterations) = (Vec::new(), Alterations::default());
    let mut comments = comments::Patterns::default();
    for statement in statements {
        let applied = match &statement {
            Statement::AlterTable(alter) => {
                let known = alterations.0.len();
                alter_tables(alter, &mut kept, vocabulary, &mut alterations).map(|()| {
                    for Alteration { table, column, fate } in &alterations.0[known..] {
                        match fate {
                            Fate::Dropped => comments.forget(table, column, &mut kept),
                            Fate::Renamed(now) => comments.rename(table, column, now, &kept),
                            Fate::Added => {}
                        }
                    }
                })
            }
            _ if comments::has_pattern(&statement) => comments.add(&statement, &mut kept, vocabulary),
            _ => {
                kept.push(statement);
                continue;
            }
        };
        applied.map_err(|why| format!("`{statement}`: {why}"))?;
    }
    let words = comments.spell_out(&mut kept);
    Ok((kept, alterations, words))
}

fn columns_in(constraint: &TableConstraint) -> Vec<Ident> {
    let mut columns = Vec::new();
    _ = visit_expressions(constraint, |expr| {
        if let Expr::Identifier(column) = expr {
            columns.push(column.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    columns
}

fn is_pattern(name: &str) -> bool {
    name.contains('*')
}

/// Whether `name` is what `pattern` spells, with any text for each `*`.
fn matches(pattern: &str, name: &str) -> bool {
    let Some((first, others)) = pattern.split_once('*') else { return pattern == name };
    let (middle, last) = others.rsplit_once('*').unwrap_or(("", others));
    let between = name.strip_prefix(first).and_then(|rest| rest.strip_suffix(last));
    let find = |rest| middle.split('*').try_fold(rest, |rest: &str, part| Some(rest.split_once(part)?.1));
    between.and_then(find).is_some()
}

fn tables_named<'a>(
    wanted: &str,
    statements: &'a mut [Statement],
    vocabulary: &BTreeSet<String>,
) -> Vec<&'a mut CreateTable> {
    let is_meant =
        |table: &str| matches(wanted, table) && !(is_pattern(wanted) && vocabulary.contains(table));
    let created = statements.iter_mut().filter_map(|statement| match statement {
        Statement::CreateTable(create) => Some(create),
        _ => None,
    });
    created.filter(|create| is_meant(&last_name(&create.name))).collect()
}

fn alter_tables(
    alter: &AlterTable,
    statements: &mut [Statement],
    vocabulary: &BTreeSet<String>,
    alterations: &mut Alterations,
) -> Result<(), String> {
    let wanted = last_name(&alter.name);
    let mut tables = tables_named(&wanted, statements, vocabulary);
    if tables.is_empty() {
        return Err(format!("there is no table {wanted}"));
    }
    for operation in &alter.operations {
        let mut has_applied = false;
        for table in &mut tables {
            has_applied |= alter_table(operation, table, alterations)?;
        }
        if !has_applied {
            return Err(format!("there is no column for `{operation}`"));
        }
    }
    Ok(())
}

/// Returns whether the table has a column that the operation names.
fn alter_table(
    operation: &AlterTableOperation,
    table: &mut CreateTable,
    alterations: &mut Alterations,
) -> Result<bool, String> {
    let is_named = |pattern: &Ident, column: &ColumnDef| matches(&name(pattern), &name(&column.name));
    match operation {
        AlterTableOperation::AddColumn { column_def, .. } => {
            alterations.push(table, &column_def.name, Fate::Added);
            table.columns.push(column_def.clone());
        }
        AlterTableOperation::AddConstraint { constraint, .. } => return Ok(constrain(constraint, table)),
        AlterTableOperation::RenameColumn { old_column_name: old, new_column_name: new } => {
            let Some(column) = table.columns.iter_mut().find(|it| name(&it.name) == name(old)) else {
                return Ok(false);
            };
            column.name = new.clone();
            alterations.push(table, old, Fate::Renamed(name(new)));
        }
        AlterTableOperation::DropColumn { column_names, .. } => {
            let is_dropped =
                |column: &mut ColumnDef| column_names.iter().any(|named| is_named(named, column));
            let gone: Vec<ColumnDef> = table.columns.extract_if(.., is_dropped).collect();
            gone.iter().for_each(|column| alterations.push(table, &column.name, Fate::Dropped));
            let is_gone = |read: &Ident| gone.iter().any(|column| name(&column.name) == name(read));
            table.constraints.retain(|constraint| !columns_in(constraint).iter().any(is_gone));
            return Ok(!gone.is_empty());
        }
        AlterTableOperation::AlterColumn { column_name, op } => {
            let mut columns: Vec<_> =
                table.columns.iter_mut().filter(|it| is_named(column_name, it)).collect();
            columns.iter_mut().try_for_each(|column| alter_column(op, column))?;
            return Ok(!columns.is_empty());
        }
        other => return Err(format!("`{other}` is not supported")),
    }
    Ok(true)
}

fn alter_column(operation: &AlterColumnOperation, column: &mut ColumnDef) -> Result<(), String> {
    match operation {
        AlterColumnOperation::SetDataType { data_type, using: None, .. } => {
            column.data_type = data_type.clone()
        }
        AlterColumnOperation::SetNotNull => {
            column.options.push(ColumnOptionDef { name: None, option: ColumnOption::NotNull });
        }
        AlterColumnOperation::DropNotNull => column.options.retain(|it| it.option != ColumnOption::NotNull),
        other => return Err(format!("`{other}` is not supported")),
    }
    Ok(())
}

/// A `CHECK` that has a pattern is added once for each column that fits it. Returns whether anything was added.
fn constrain(constraint: &TableConstraint, table: &mut CreateTable) -> bool {
    let Some(pattern) = columns_in(constraint).into_iter().find(|column| is_pattern(&name(column))) else {
        table.constraints.push(constraint.clone());
        return true;
    };
    let before = table.constraints.len();
    for column in table.columns.iter().filter(|column| matches(&name(&pattern), &name(&column.name))) {
        let mut copy = constraint.clone();
        _ = visit_expressions_mut(&mut copy, |expr| {
            if matches!(expr, Expr::Identifier(named) if *named == pattern) {
                *expr = Expr::Identifier(column.name.clone());
            }
            ControlFlow::<()>::Continue(())
        });
        table.constraints.push(copy);
    }
    table.constraints.len() > before
}
