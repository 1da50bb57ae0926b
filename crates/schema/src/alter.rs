//! Applies `ALTER TABLE` and `DROP TABLE` to the `CREATE TABLE` statements before them, so that a schema can be a
//! published data model, unedited, and then a network's own declarations.
//!
//! A `*` in a quoted name stands for any text: `ALTER TABLE "*" DROP COLUMN "*_source_value"`. Such a name for tables
//! leaves out the public ones.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use sqlparser::ast::{
    AlterColumnOperation, AlterTable, AlterTableOperation, ColumnDef, ColumnOption, ColumnOptionDef,
    CommentObject, CreateTable, Expr, Ident, ObjectName, ObjectType, Statement, TableConstraint,
    visit_expressions, visit_expressions_mut,
};

use crate::ddl::{last_name, name};

/// A column that hospitals' files may have, and that never leaves the hospital.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DroppedColumn {
    pub table: String,
    pub column: String,
}

/// The statements without those that alter or drop, and the columns that were dropped.
pub(crate) fn apply(
    statements: Vec<Statement>,
    public: &BTreeSet<String>,
) -> Result<(Vec<Statement>, Vec<DroppedColumn>), String> {
    let (mut kept, mut dropped) = (Vec::new(), Vec::new());
    for statement in statements {
        let known = dropped.len();
        let applied = match &statement {
            Statement::AlterTable(alter) => alter_tables(alter, &mut kept, public, &mut dropped),
            Statement::Drop { object_type: ObjectType::Table, names, .. } => {
                names.iter().try_for_each(|table| drop_table(table, &mut kept))
            }
            _ => {
                kept.push(statement);
                continue;
            }
        };
        applied.map_err(|why| format!("`{statement}`: {why}"))?;
        kept.retain(|earlier| !is_about(earlier, &dropped[known..]));
    }
    Ok((kept, dropped))
}

/// A comment goes with its column, as a constraint does.
fn is_about(statement: &Statement, dropped: &[DroppedColumn]) -> bool {
    let Statement::Comment { object_type: CommentObject::Column, object_name, .. } = statement else {
        return false;
    };
    let names: Vec<String> = object_name.0.iter().filter_map(|part| part.as_ident()).map(name).collect();
    dropped.iter().any(|it| names.ends_with(&[it.table.clone(), it.column.clone()]))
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

pub(crate) fn is_pattern(name: &str) -> bool {
    name.contains('*')
}

/// Whether `name` is what `pattern` spells, with any text for each `*`.
pub(crate) fn matches(pattern: &str, name: &str) -> bool {
    let Some((first, others)) = pattern.split_once('*') else { return pattern == name };
    let (middle, last) = others.rsplit_once('*').unwrap_or(("", others));
    let between = name.strip_prefix(first).and_then(|rest| rest.strip_suffix(last));
    let find = |rest| middle.split('*').try_fold(rest, |rest: &str, part| Some(rest.split_once(part)?.1));
    between.and_then(find).is_some()
}

/// Its indexes go with it.
fn drop_table(table: &ObjectName, statements: &mut Vec<Statement>) -> Result<(), String> {
    let (table, before) = (last_name(table), statements.len());
    statements.retain(|statement| match statement {
        Statement::CreateTable(create) => last_name(&create.name) != table,
        Statement::CreateIndex(index) => last_name(&index.table_name) != table,
        _ => true,
    });
    if statements.len() == before { Err(format!("there is no table {table}")) } else { Ok(()) }
}

fn alter_tables(
    alter: &AlterTable,
    statements: &mut [Statement],
    public: &BTreeSet<String>,
    dropped: &mut Vec<DroppedColumn>,
) -> Result<(), String> {
    let wanted = last_name(&alter.name);
    let is_meant = |table: &str| matches(&wanted, table) && !(is_pattern(&wanted) && public.contains(table));
    let mut tables: Vec<&mut CreateTable> = Vec::new();
    for statement in statements {
        if let Statement::CreateTable(create) = statement
            && is_meant(&last_name(&create.name))
        {
            tables.push(create);
        }
    }
    if tables.is_empty() {
        return Err(format!("there is no table {wanted}"));
    }
    for operation in &alter.operations {
        let mut has_applied = false;
        for table in &mut tables {
            has_applied |= alter_table(operation, table, dropped)?;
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
    dropped: &mut Vec<DroppedColumn>,
) -> Result<bool, String> {
    let is_named = |pattern: &Ident, column: &ColumnDef| matches(&name(pattern), &name(&column.name));
    match operation {
        AlterTableOperation::AddColumn { column_def, .. } => table.columns.push(column_def.clone()),
        AlterTableOperation::AddConstraint { constraint, .. } => return Ok(constrain(constraint, table)),
        AlterTableOperation::DropColumn { column_names, .. } => {
            let (before, table_name) = (dropped.len(), last_name(&table.name));
            let gone =
                table.columns.extract_if(.., |it| column_names.iter().any(|named| is_named(named, it)));
            dropped
                .extend(gone.map(|it| DroppedColumn { table: table_name.clone(), column: name(&it.name) }));
            table.constraints.retain(|constraint| {
                columns_in(constraint)
                    .iter()
                    .all(|read| dropped[before..].iter().all(|it| it.column != name(read)))
            });
            return Ok(dropped.len() > before);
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

#[cfg(test)]
mod tests {
    use crate::{Domain, Privacy, Schema, Type};

    const MODEL: &str = "
        CREATE TABLE @schema.visit (id integer NOT NULL, kind_code integer, fee NUMERIC, kind_text TEXT);
        CREATE TABLE @schema.test (id integer NOT NULL, test_code integer, unit_code integer, test_text TEXT);
        CREATE TABLE @schema.code (own_code integer, own_text varchar(9));
        CREATE TABLE @schema.blob (content bytea);";

    fn parse(declarations: &str) -> Result<Schema, String> {
        let common = "COMMENT ON TABLE code IS 'trefoil: public'; DROP TABLE blob;
            ALTER TABLE \"*\" DROP COLUMN \"*_text\"; ALTER TABLE visit ALTER fee TYPE DECIMAL(6, 2);";
        Schema::parse(&format!("{MODEL} {common} {declarations}"), 1).map_err(|error| error.to_string())
    }

    #[test]
    fn declarations_change_the_tables_before_them() {
        let schema = parse(
            "ALTER TABLE \"*\" ADD CHECK (\"*_code\" BETWEEN 0 AND 7), ALTER id DROP NOT NULL;
             COMMENT ON COLUMN \"*\".\"*_code\" IS 'trefoil: ordinary';
             COMMENT ON COLUMN test.unit_code IS 'trefoil: sensitive';",
        )
        .unwrap();
        let [visit, test] = &schema.tables[..] else { panic!("two tables are secret") };
        assert_eq!(visit.columns[2].ty, Type::Decimal { precision: 6, scale: 2 });
        assert_eq!(test.columns[2].domain, Domain::Range { min: 0, max: 7 });
        assert_eq!([1, 2].map(|it| test.columns[it].privacy), [Privacy::Ordinary, Privacy::Sensitive]);
        assert!(test.columns[0].nullable);
        assert_eq!(schema.dropped_columns.len(), 2);
        assert_eq!(schema.reference("code").unwrap().table.columns.len(), 2);
    }

    #[test]
    fn a_column_takes_its_constraints_and_comments_with_it() {
        let declared =
            "ALTER TABLE visit ADD CHECK (fee > 0); COMMENT ON COLUMN visit.fee IS 'trefoil: sensitive';";
        assert_eq!(
            parse(&format!("{declared} ALTER TABLE visit DROP fee")).unwrap().tables[0].columns.len(),
            2
        );
    }

    #[test]
    fn a_name_that_fits_nothing_is_an_error() {
        for declaration in [
            "ALTER TABLE vist DROP fee",
            "ALTER TABLE \"*\" DROP \"*_value\"",
            "ALTER TABLE \"*\" ADD CHECK (\"*_day\" > 0)",
            "COMMENT ON COLUMN \"*\".\"*_day\" IS 'trefoil: sensitive'",
            "DROP TABLE blob",
        ] {
            assert!(parse(declaration).unwrap_err().contains("there is no"), "{declaration}");
        }
    }
}
