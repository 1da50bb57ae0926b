//! The versions of a network's schema, and the record of each that its stored data is read by.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Capacity, Change, Domain, Encoding, STRUCTURES_FORMAT, Schema, SchemaError, Table, TableGroup, Type,
    change, layout,
};

/// A schema as the network file states it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// The tables, as SQL.
    pub ddl: String,
    /// The hospitals are numbered from 1 to this.
    pub hospitals: u32,
    /// Without effect, but part of the record's digest.
    pub capacities: Vec<Capacity>,
}

impl Definition {
    /// Its tables, laid out as this release would store them.
    pub fn parse(&self) -> Result<Schema, SchemaError> {
        Schema::parse(&self.ddl, self.hospitals)
    }

    /// What `next` changes, or every reason why data that was stored under this definition could not follow.
    pub fn changes_to(&self, next: &Definition) -> Result<Vec<Change>, SchemaError> {
        change::between(&self.parse()?, &next.after(self).parse()?)
    }

    /// This definition as it applies after `earlier`. A hospital that has left keeps its number, since its
    /// rows may stay.
    pub fn after(&self, earlier: &Definition) -> Definition {
        Definition { hospitals: self.hospitals.max(earlier.hospitals), ..self.clone() }
    }
}

/// One version of a network's schema, with the encodings and layouts in which data was stored under it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SchemaVersion {
    /// It is 1 at first, and grows with each change of the definition.
    pub number: u32,
    /// What the three parties signed.
    pub definition: Definition,
    /// The tables.
    pub schema: Arc<Schema>,
}

/// A [`SchemaVersion`] as it is stored and sent. It spells out all that gives a stored bit its meaning, so that
/// nothing depends on how a later release would lay out the same definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaRecord {
    number: u32,
    definition: Definition,
    tables: Vec<TableRecord>,
    table_groups: Vec<TableGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TableRecord {
    name: String,
    table_group: usize,
    key_column: Option<usize>,
    order_column: Option<usize>,
    columns: Vec<ColumnRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ColumnRecord {
    name: String,
    ty: Type,
    nullable: bool,
    is_added: bool,
    /// See [`SchemaRecord::trims`].
    #[serde(skip)]
    trims: u32,
    domain: Domain,
    encoding: Encoding,
}

impl SchemaVersion {
    /// The version with which a network begins.
    pub fn first(definition: Definition) -> Result<SchemaVersion, SchemaError> {
        Ok(SchemaVersion { number: 1, schema: definition.parse()?.into(), definition })
    }

    /// Whether a network file with this definition asks for no change.
    pub fn has_definition(&self, definition: &Definition) -> bool {
        definition.after(&self.definition) == self.definition
    }

    /// The version that follows this one, unless the stored data could not follow it.
    pub fn next(&self, definition: &Definition) -> Result<SchemaVersion, SchemaError> {
        let definition = definition.after(&self.definition);
        let mut schema = definition.parse()?;
        change::between(&self.schema, &schema)?;
        for table in &mut schema.tables {
            let Some(earlier) = self.schema.table(&table.name) else { continue };
            for column in &mut table.columns {
                column.is_added |= earlier.column(&column.name).is_none_or(|earlier| earlier.is_added);
                if let Some(earlier) = earlier.column(&column.name) {
                    column.trims = earlier.trims + u32::from(earlier.may_have_padding() && !column.is_padded);
                }
            }
        }
        Ok(SchemaVersion { number: self.number + 1, definition, schema: schema.into() })
    }

    /// Fails if following `earlier` changes stored rows in a way that only stored format 3 can record.
    pub fn check_before_format_3(&self, earlier: &SchemaVersion) -> Result<(), SchemaError> {
        for new in &self.schema.tables {
            let Some(old) = earlier.schema.table(&new.name) else { continue };
            let [was, is] = [old, new].map(|table| table.patient_column().map(|it| &table.columns[it].name));
            for column in &new.columns {
                let what = match old.column(&column.name) {
                    Some(stored) if stored.trims < column.trims => "drop its padding",
                    Some(_) if was != is && is == Some(&column.name) => "become the patient",
                    _ => continue,
                };
                let (table, column) = (&new.name, &column.name);
                return Err(SchemaError::new(format!(
                    "{table}.{column} can {what} only after `trefoil upgrade finalize`"
                )));
            }
        }
        Ok(())
    }

    /// Fails if following `earlier` takes a patient column from a standing `list`, which was sent under `own`.
    pub fn check_reach_of(
        &self,
        list: impl std::fmt::Display,
        own: &SchemaVersion,
        earlier: &SchemaVersion,
    ) -> Result<(), SchemaError> {
        // The list has come to reach the tables that were added since, unless they are unlike or it is stranded already.
        let reaches_all = own.schema.patients_lost_in(&earlier.schema).is_none()
            && earlier.schema.unlike_patients().is_none();
        let reached = if reaches_all { earlier } else { own };
        match [earlier, self].map(|it| reached.schema.patients_lost_in(&it.schema)) {
            [before, Some(columns)] if before.as_ref() != Some(&columns) => Err(SchemaError::new(format!(
                "{columns} would cease to be the patient, and {list} keeps withdrawn patients out by that. Declare it \
                 'trefoil: patient'. Another column can take its place only once all such lists are withdrawn"
            ))),
            _ => Ok(()),
        }
    }

    /// The same version with the layout that this release would choose. It is what the next merge writes.
    pub fn laid_out_anew(&self) -> Result<SchemaVersion, SchemaError> {
        let mut schema = Schema::clone(&self.schema);
        for column in schema.tables.iter_mut().flat_map(|table| &mut table.columns) {
            column.encoding = column.domain.encoding();
        }
        schema.table_groups = layout::table_groups(&mut schema.tables)?;
        Ok(SchemaVersion { number: self.number, definition: self.definition.clone(), schema: schema.into() })
    }

    /// The same version, for a network that has this stored format. Before [`STRUCTURES_FORMAT`] merges store no structure.
    pub fn in_format(mut self, format: u32) -> SchemaVersion {
        Arc::make_mut(&mut self.schema).stores_structures = format >= STRUCTURES_FORMAT;
        self
    }

    /// What is stored of this version.
    pub fn record(&self) -> SchemaRecord {
        SchemaRecord {
            number: self.number,
            definition: self.definition.clone(),
            tables: self.schema.tables.iter().map(TableRecord::of).collect(),
            table_groups: self.schema.table_groups.clone(),
        }
    }
}

impl SchemaRecord {
    /// Each column's [trims](crate::Column::trims). They are stored behind the record, where earlier releases have none.
    pub fn trims(&mut self) -> impl Iterator<Item = &mut u32> {
        self.tables.iter_mut().flat_map(|table| &mut table.columns).map(|column| &mut column.trims)
    }

    /// The version that was recorded. Only what no stored bit depends on, such as the rows of public tables, is
    /// read from the definition again.
    pub fn into_version(self) -> Result<SchemaVersion, SchemaError> {
        let mut schema = self.definition.parse()?;
        let has_same_names = schema.tables.len() == self.tables.len()
            && self.tables.iter().zip(&schema.tables).all(|(record, table)| record.describes(table));
        if !has_same_names {
            return Err(SchemaError::new(format!(
                "this release finds other tables or columns in version {} than the release that stored it",
                self.number
            )));
        }
        for (record, table) in self.tables.into_iter().zip(&mut schema.tables) {
            record.restore(table);
        }
        schema.table_groups = self.table_groups;
        Ok(SchemaVersion { number: self.number, definition: self.definition, schema: schema.into() })
    }
}

impl TableRecord {
    fn of(table: &Table) -> TableRecord {
        let columns = table.columns.iter().map(|column| ColumnRecord {
            name: column.name.clone(),
            ty: column.ty,
            nullable: column.nullable,
            is_added: column.is_added,
            trims: column.trims,
            domain: column.domain.clone(),
            encoding: column.encoding.clone(),
        });
        TableRecord {
            name: table.name.clone(),
            table_group: table.table_group,
            key_column: table.key_column,
            order_column: table.order_column,
            columns: columns.collect(),
        }
    }

    fn describes(&self, table: &Table) -> bool {
        let names = self.columns.iter().map(|column| &column.name);
        self.name == table.name && names.eq(table.columns.iter().map(|column| &column.name))
    }

    fn restore(self, table: &mut Table) {
        table.table_group = self.table_group;
        table.key_column = self.key_column;
        table.order_column = self.order_column;
        for (record, column) in self.columns.into_iter().zip(&mut table.columns) {
            column.ty = record.ty;
            column.nullable = record.nullable;
            column.is_added = record.is_added;
            column.trims = record.trims;
            column.domain = record.domain;
            column.encoding = record.encoding;
        }
    }
}
