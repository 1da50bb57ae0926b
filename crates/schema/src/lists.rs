//! The secret lists with which a batch names earlier rows of its hospital, so that they are taken out.
//!
//! Each list is a further table with no index, so it is encoded, padded, shared and checked as rows are. No record
//! spells out these tables' planes: how they are laid out here is part of the manifest's format.

use crate::change::lost_value;
use crate::{
    Change, Column, Domain, Field, Layout, Privacy, Schema, Table, TableGroup, TableLayout, TablePrivacy,
    Type,
};

/// The name of the list of patients who have withdrawn.
pub const WITHDRAWN_PATIENTS: &str = "the withdrawn patients";

/// One of the lists that a batch can bring.
#[derive(Clone, Debug)]
pub struct List {
    /// Its name as a table of [`Schema::with_lists`].
    pub name: String,
    /// The tables whose rows it names, each with the columns that an entry has values of. It is encoded like the first.
    pub targets: Vec<(usize, Vec<usize>)>,
    /// Whether it takes all values of the first's type, whatever that column checks.
    is_unchecked: bool,
}

impl List {
    /// How it stores the values of an entry.
    pub fn columns(&self, schema: &Schema) -> Vec<Column> {
        let (table, columns) = &self.targets[0];
        let columns = columns.iter().map(|&column| &schema.tables[*table].columns[column]);
        columns
            .map(|it| Column {
                nullable: false,
                ..if self.is_unchecked { unchecked(it) } else { it.clone() }
            })
            .collect()
    }
}

fn unchecked(column: &Column) -> Column {
    let domain = Domain::of(column.ty);
    Column { encoding: domain.encoding(), domain, ..column.clone() }
}

impl Table {
    /// The name of the list of its rows that are deleted.
    pub fn deletions_name(&self) -> String {
        format!("the deletions from {}", self.name)
    }

    /// The columns of its [key](Table::row_key), as a message names them.
    pub fn describe_row_key(&self) -> String {
        Vec::from_iter(self.row_key.iter().map(|&column| self.columns[column].name.as_str())).join(", ")
    }

    /// Takes the key from a comment such as `trefoil: key (visit, line)`.
    pub(crate) fn declare_row_key(&mut self, comment: &str) -> Result<(), String> {
        let names = comment.split_once('(').and_then(|(_, rest)| rest.trim_end().strip_suffix(')'));
        let names = names.ok_or("write the key's columns in brackets, and nothing after them")?;
        let number = |name: &str| {
            let name = name.trim();
            let number = self.column_number(name).or_else(|| self.column_number(&name.to_lowercase()));
            let number = number.ok_or(format!("there is no column {name}"))?;
            if self.columns[number].nullable { Err(format!("{name} must be NOT NULL")) } else { Ok(number) }
        };
        let key: Vec<usize> = names.split(',').map(number).collect::<Result<_, _>>()?;
        if !self.row_key.is_empty() || (1..key.len()).any(|at| key[..at].contains(&key[at])) {
            return Err("a table has one key, which names each of its columns once".to_owned());
        }
        self.row_key = key;
        Ok(())
    }
}

impl Schema {
    /// A list of deletions for each table that has a key. Then one of patients, if some column of patients admits the
    /// values of all, or else its type does. That one is its first target.
    pub fn lists(&self) -> Vec<List> {
        let keyed = self.tables.iter().enumerate().filter(|(_, table)| !table.row_key.is_empty());
        let deletions = |(number, table): (usize, &Table)| List {
            name: table.deletions_name(),
            targets: vec![(number, table.row_key.clone())],
            is_unchecked: false,
        };
        let patients =
            self.tables.iter().enumerate().filter_map(|(at, it)| Some((at, vec![it.patient_column()?])));
        let (mut targets, columns) = (Vec::from_iter(patients), self.patient_columns());
        let admits = |wide: &Column, other: &Column| {
            other.ty.factor_to(wide.ty) == Some(1)
                && (other.domain == wide.domain || lost_value(other, wide, 1).is_none())
        };
        let admits_all = |wide: &Column| columns.iter().all(|other| admits(wide, other));
        let checked = columns.iter().position(|it| admits_all(it));
        let widest = checked.or_else(|| columns.iter().position(|it| admits_all(&unchecked(it))));
        let patients = widest.map(|widest| {
            targets.swap(0, widest);
            List { name: WITHDRAWN_PATIENTS.into(), targets, is_unchecked: checked.is_none() }
        });
        keyed.map(deletions).chain(patients).collect()
    }

    /// Why no list of patients would reach some of its patients' columns.
    pub(crate) fn unreached_patients(&self) -> Vec<String> {
        let restricted = self.columns_that_are(Privacy::Counted).map(|columns| {
            format!(
                "`sensitive` or `identifier` would put {columns} out of reach of withdrawals and token keys. Declare each \
                 'trefoil: patient' too, and repeat on it any pattern's `sensitive`. If it names no patient, declare it \
                 `ordinary`"
            )
        });
        restricted.into_iter().chain(self.unlike_patients().map(|it| it.to_string())).collect()
    }

    /// Its patient columns, if no list can reach them all, and why.
    pub(crate) fn unlike_patients(&self) -> Option<Change> {
        let why = "are so unlike that no list of patients could reach them; give one a type that holds the values of all";
        let has_list = self.lists().iter().any(|it| it.name == WITHDRAWN_PATIENTS);
        let subject = self.columns_that_are(Privacy::Patient).filter(|_| !has_list)?;
        Some(Change { subject, description: why.to_owned() })
    }

    /// Its patient columns that are none in a `later` version. Its lists would go on matching those.
    pub fn patients_lost_in(&self, later: &Schema) -> Option<String> {
        let is_patient = |column: &Column| column.privacy == Privacy::Patient;
        self.columns_where(|table, column| {
            let later = later.table(&table.name).and_then(|it| it.column(&column.name));
            is_patient(column) && !later.is_some_and(is_patient)
        })
    }

    fn columns_that_are(&self, privacy: Privacy) -> Option<String> {
        self.columns_where(|_, column| column.privacy == privacy)
    }

    /// As a message names them, if there are any.
    fn columns_where(&self, holds: impl Fn(&Table, &Column) -> bool) -> Option<String> {
        let all = self.tables.iter().flat_map(|table| table.columns.iter().map(move |it| (table, it)));
        let found = all.filter(|(table, it)| holds(table, it));
        let names = Vec::from_iter(found.map(|(table, it)| format!("{}.{}", table.name, it.name)));
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// Whether some patient column may have been a `CHAR(n)`, and may still have that padding.
    pub fn may_have_old_padding(&self) -> bool {
        let is_varchar = |it: &Column| matches!(it.ty, Type::Text { .. }) && !it.is_padded;
        self.patient_columns().into_iter().any(|it| is_varchar(it) && it.may_end_in_a_space())
    }

    /// Marks the columns in which the rows of this `earlier` version of a table have kept their padding.
    pub fn note_padding_of(&mut self, earlier: &Table) {
        let tables = self.tables.iter_mut().filter(|table| table.name == earlier.name);
        for column in tables.flat_map(|table| &mut table.columns) {
            column.has_old_padding |= earlier
                .column(&column.name)
                .is_some_and(|old| old.may_have_padding() && !old.loses_padding_in(column));
        }
    }

    fn patient_columns(&self) -> Vec<&Column> {
        self.tables.iter().filter_map(|table| Some(&table.columns[table.patient_column()?])).collect()
    }

    /// The schema of a batch that has lists: these tables, and then the lists, each in a table group of its own.
    pub fn with_lists(&self) -> Schema {
        self.with(self.lists())
    }

    /// The same for a batch that names no patients. Its format has their empty list only if their columns are all alike.
    pub fn with_deletions(&self) -> Schema {
        let are_alike = self
            .patient_columns()
            .windows(2)
            .all(|it| (it[0].ty, &it[0].domain) == (it[1].ty, &it[1].domain));
        self.with(self.lists().into_iter().filter(|list| are_alike || list.name != WITHDRAWN_PATIENTS))
    }

    fn with(&self, lists: impl IntoIterator<Item = List>) -> Schema {
        let (tables, table_groups) = (self.tables.clone(), self.table_groups.clone());
        let (token_check, stores_structures) = (self.token_check, self.stores_structures);
        let mut schema =
            Schema { tables, table_groups, token_check, stores_structures, ..Schema::of_nothing() };
        for list in lists {
            let (columns, List { name, targets, .. }) = (list.columns(self), list);
            schema.add_list(name, columns);
            let list = schema.tables.last_mut().expect("it was just added");
            let all = targets.iter().flat_map(|(table, _)| self.tables[*table].former_names.clone());
            list.former_names =
                all.filter(|(_, now)| now.as_ref().is_some_and(|now| list.column(now).is_some())).collect();
        }
        schema
    }

    /// How many of its tables, at the end, are lists.
    pub fn list_count(&self) -> usize {
        self.lists().iter().filter(|list| self.table(&list.name).is_some()).count()
    }

    fn of_nothing() -> Schema {
        let (tables, table_groups, references, unheeded, misread, sets) = Default::default();
        Schema {
            tables,
            table_groups,
            references,
            vocabulary: None,
            token_check: None,
            unheeded,
            misread,
            sets,
            stores_structures: false,
        }
    }

    /// A list has its tag in plane 0, and then the value of each column.
    fn add_list(&mut self, name: String, columns: Vec<Column>) {
        let mut planes = 1;
        let field = |column: &Column| {
            planes += column.encoding.bits();
            Field { value: planes - column.encoding.bits()..planes, null: None, year: None }
        };
        let fields = columns.iter().map(field).collect();
        let layout = Layout {
            key: None,
            order: None,
            tables: vec![TableLayout { table: self.tables.len(), tag: 0, columns: fields }],
            payload: 1..planes,
            batch_planes: planes,
            first_of_key: None,
            first_of_order: None,
            partitions: Vec::new(),
            derived_columns: Vec::new(),
            planes,
        };
        self.tables.push(Table {
            name: name.clone(),
            columns,
            rules: Vec::new(),
            unique_keys: Vec::new(),
            former_names: Default::default(),
            row_key: Vec::new(),
            table_group: self.table_groups.len(),
            key_column: None,
            order_column: None,
            further_indexes: Vec::new(),
            partitioning: Default::default(),
            caps: Vec::new(),
            privacy: TablePrivacy::Undeclared,
        });
        self.table_groups.push(TableGroup { name, layout });
    }
}
