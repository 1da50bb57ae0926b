//! The secret lists that a batch can bring: the keys of rows to delete, and the patients who have withdrawn.
//!
//! Each list is a further table with no index, so it is encoded, padded, shared and checked as rows are. No record
//! spells out these tables' planes, so how they are laid out here is part of the manifest's format.

use crate::{Column, Domain, Encoding, Field, Layout, Schema, Table, TableGroup, TableLayout, layout};

/// The name of the list of patients.
pub const WITHDRAWN_PATIENTS: &str = "the withdrawn patients";

impl Table {
    /// The name of the list of its rows that are deleted.
    pub fn deletions_name(&self) -> String {
        format!("the deletions from {}", self.name)
    }
}

impl Schema {
    /// The schema of a batch that has lists: these tables, then a list for each that has a primary key, and last a
    /// list of patients, if the tables' patient columns are of one kind.
    pub fn with_lists(&self) -> Schema {
        let mut schema = self.clone();
        for table in self.tables.iter().filter(|table| !table.primary_key.is_empty()) {
            let key = table.primary_key.iter().map(|&column| table.columns[column].clone());
            schema.add_list(table.deletions_name(), key.collect());
        }
        if let Some(patient) = self.any_patient() {
            schema.add_list(WITHDRAWN_PATIENTS.to_owned(), vec![patient]);
        }
        schema
    }

    /// Its tables but for the lists.
    pub fn tables_of_rows(&self) -> &[Table] {
        let is_list = |list: &Table| {
            list.name == WITHDRAWN_PATIENTS
                || self.tables.iter().any(|table| table.deletions_name() == list.name)
        };
        &self.tables[..self.tables.iter().position(is_list).unwrap_or(self.tables.len())]
    }

    /// A column that can hold the patient of any table.
    fn any_patient(&self) -> Option<Column> {
        let mut columns =
            self.tables.iter().filter_map(|table| Some(&table.columns[table.patient_column()?]));
        let first = columns.next()?;
        let encoding = columns.try_fold(first.domain.encoding(), |common, other| {
            common.union(&other.domain.encoding()).filter(|_| layout::same_units(first.ty, other.ty))
        })?;
        let domain = match &encoding {
            &Encoding::Offset { min, max } => Domain::Range { min, max },
            Encoding::Dictionary(strings) => Domain::Strings(strings.clone()),
            &Encoding::Bytes(bytes) => Domain::Text { bytes },
        };
        Some(Column { domain, encoding, ..first.clone() })
    }

    /// A list has its tag in plane 0, and then the value of each column.
    fn add_list(&mut self, name: String, mut columns: Vec<Column>) {
        let (mut fields, mut planes) = (Vec::new(), 1);
        for column in &mut columns {
            (column.nullable, column.is_added) = (false, false);
            fields.push(Field { value: planes..planes + column.encoding.bits(), null: None, year: None });
            planes += column.encoding.bits();
        }
        let layout = Layout {
            key: None,
            order: None,
            tables: vec![TableLayout { table: self.tables.len(), tag: 0, columns: fields }],
            payload: 1..planes,
            batch_planes: planes,
            first_of_key: None,
            first_of_order: None,
            derived: Vec::new(),
            planes,
        };
        self.tables.push(Table {
            name: name.clone(),
            columns,
            rules: Vec::new(),
            table_group: self.table_groups.len(),
            key_column: None,
            order_column: None,
            primary_key: Vec::new(),
            indexes: Vec::new(),
        });
        self.table_groups.push(TableGroup { name, layout });
    }
}
