//! Finds the columns that hold patients without being their table's patient, such as a birth's mother.

use sqlparser::ast::{ColumnOption, CreateTable, Ident, Statement, TableConstraint};

use crate::{Column, Privacy, Table, ddl};

/// The numbers of a table and of one of its columns.
type Place = (usize, usize);

impl Column {
    /// Whether its values are patients' tokens.
    pub fn names_patients(&self) -> bool {
        self.privacy == Privacy::Patient || self.is_tied_to_patient
    }
}

/// Follows `REFERENCES` from the patients' columns, both ways and over any number of steps.
pub(crate) fn tie_to_patients(statements: &[Statement], tables: &mut [Table]) {
    let mut ties = Vec::new();
    for statement in statements {
        if let Statement::CreateTable(create) = statement {
            ties.extend(ties_of(create, tables).into_iter().flat_map(|(from, to)| [(from, to), (to, from)]));
        }
    }
    let names_patients =
        |tables: &[Table], (table, column): Place| tables[table].columns[column].names_patients();
    while let Some(&(_, (table, column))) =
        ties.iter().find(|&&(from, to)| names_patients(tables, from) && !names_patients(tables, to))
    {
        tables[table].columns[column].is_tied_to_patient = true;
    }
}

fn ties_of(create: &CreateTable, tables: &[Table]) -> Vec<(Place, Place)> {
    let of_columns = create.columns.iter().flat_map(|column| {
        column.options.iter().filter_map(|option| match &option.option {
            ColumnOption::ForeignKey(key) => Some((std::slice::from_ref(&column.name), key)),
            _ => None,
        })
    });
    let of_table = create.constraints.iter().filter_map(|constraint| match constraint {
        TableConstraint::ForeignKey(key) => Some((&key.columns[..], key)),
        _ => None,
    });
    let pairs = of_columns.chain(of_table).filter_map(|(columns, key)| {
        let from = places(tables, &ddl::last_name(&create.name), columns)?;
        Some(from.into_iter().zip(places(
            tables,
            &ddl::last_name(&key.foreign_table),
            &key.referred_columns,
        )?))
    });
    pairs.flatten().collect()
}

/// With no `columns`, those of the table's key.
fn places(tables: &[Table], name: &str, columns: &[Ident]) -> Option<Vec<Place>> {
    let (number, table) = tables.iter().enumerate().find(|(_, table)| table.name == name)?;
    if columns.is_empty() {
        return Some(table.row_key.iter().map(|&column| (number, column)).collect());
    }
    let renamed = |name: &str| table.column_number(table.former_names.get(name)?.as_ref()?);
    let place = |name: String| Some((number, table.column_number(&name).or_else(|| renamed(&name))?));
    columns.iter().map(ddl::name).map(place).collect()
}
