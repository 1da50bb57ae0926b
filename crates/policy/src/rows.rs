//! Keeps track of whom each row tells about, so that patients can be counted where rows become cells.
//!
//! A join that is not on the patient makes rows about several. Each of them is then counted separately; or one
//! patient's value, copied to a thousand rows, would pass for a thousand patients'.

use trefoil_schema::{Privacy, Table};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Function, JoinKind, Rel, Scalar, Type};

use crate::lineage::is_declared;
use crate::{Guard, Known, Place, coalesce, pass_through};

/// What is known about a relation whose rows are not aggregates.
#[derive(Clone, Default)]
pub(crate) struct Rows {
    /// With none, as in a table that has no patient column, each row counts as a patient.
    pub patients: Vec<Patient>,
    /// Whether the rows list things and not people, as a table of clinics does.
    pub is_directory: bool,
}

/// A patient whom a row tells about.
#[derive(Clone)]
pub(crate) struct Patient {
    /// Who it is. A NULL counts as nobody.
    pub column: ColumnId,
    /// The columns that hold the same, or else NULL; `column` is one.
    pub copies: ColumnSet,
}

impl Patient {
    fn new(column: ColumnId) -> Patient {
        Patient { column, copies: ColumnSet::from([column]) }
    }

    /// Whether `value` is this patient, or NULL.
    pub fn is(&self, value: &Scalar) -> bool {
        match value {
            Scalar::Column(id) => self.copies.contains(id),
            Scalar::Call(Function::Coalesce, choices) => choices.iter().all(|choice| self.is(choice)),
            _ => false,
        }
    }

    /// Whether `rel` has at most one row for each patient.
    pub fn is_unique_in(&self, rel: &Rel) -> bool {
        self.copies.iter().any(|&copy| rel.is_unique_on(&ColumnSet::from([copy])))
    }
}

impl Guard<'_> {
    /// Whether the groups by `keys` are still about one patient each, as those by a visit are.
    pub(crate) fn keeps_rows_apart(&self, keys: &[ColumnId], rows: &Rows, place: Place) -> bool {
        keys.iter().any(|&key| {
            let is_identifier = self.identifier(&key.into()).is_some_and(|column| {
                is_declared(column) && !rows.is_directory
                    || place == Place::Aggregated && key.ty() != Type::Text
            });
            is_identifier || rows.patients.iter().any(|patient| patient.copies.contains(&key))
        })
    }

    fn identifier(&self, value: &Scalar) -> Option<&trefoil_schema::Column> {
        self.lineage.of(value).copy_of.filter(|column| column.likely_identifies())
    }

    /// An operator whose output is rows, and the patients in them.
    pub(crate) fn of_rows(&mut self, mut node: Rel, known: Vec<Known>) -> (Rel, Rows) {
        let mut inputs = Vec::new();
        for (input, known) in node.inputs().into_iter().zip(known) {
            inputs.push(match known {
                Known::Rows(rows) => Some(rows),
                Known::Cells(cells) => {
                    self.read_into_rows(&node, input, &cells);
                    None
                }
            });
        }
        let mut next = || inputs.remove(0);
        let rows = match &mut node {
            Rel::Scan { table, columns } => self.scan(*table, columns),
            Rel::Project { columns, .. } => projected(next().unwrap_or_default(), columns),
            Rel::Aggregate { keys, aggregates, .. } => {
                self.grouped(next().unwrap_or_default(), keys, aggregates)
            }
            Rel::Join { .. } => match (next(), next()) {
                (Some(left), Some(right)) => self.joined(&mut node, left, right),
                (left, right) => left.or(right).unwrap_or_default(),
            },
            Rel::UnionAll { .. } => self.united(&mut node, &inputs),
            _ => next().unwrap_or_default(),
        };
        rows.patients.iter().for_each(|patient| pass_through(&mut node, patient.column));
        (node, rows)
    }

    /// Reads the patient, whether or not the query does.
    fn scan(&mut self, table: usize, columns: &mut Vec<(ColumnId, usize)>) -> Rows {
        let table = &self.schema.tables[table];
        let Some(place) = table.patient_column() else {
            return Rows { patients: Vec::new(), is_directory: self.is_directory(table) };
        };
        // Rows of nobody would count as none.
        self.disclosure.shows_zeros &= !table.columns[place].nullable;
        let read = columns.iter().find(|(_, read)| *read == place).map(|(id, _)| *id);
        let id = read.unwrap_or_else(|| self.ids.fresh(Type::of(table.columns[place].ty)));
        columns.extend(read.is_none().then_some((id, place)));
        Rows { patients: vec![Patient::new(id)], is_directory: false }
    }

    /// A table beside the patients' that has no dates, and nothing sensitive, holds no events of theirs.
    fn is_directory(&self, table: &Table) -> bool {
        use trefoil_schema::Type::{Date, Timestamp};
        let is_personal = |column: &trefoil_schema::Column| {
            matches!(column.ty, Date | Timestamp) || column.privacy == Privacy::Sensitive
        };
        self.schema.tables.iter().any(|table| table.patient_column().is_some())
            && !table.columns.iter().any(is_personal)
    }

    /// Groups by the patient, or else by another identifier. One patient of each then stands for it.
    fn grouped(
        &mut self,
        mut rows: Rows,
        keys: &[ColumnId],
        aggregates: &mut Vec<(ColumnId, Aggregate)>,
    ) -> Rows {
        let first = rows.patients.first().map(|patient| patient.column);
        rows.patients.retain_mut(|patient| {
            patient.copies.retain(|copy| keys.contains(copy));
            if !keys.contains(&patient.column) {
                patient.column = patient.copies.first().copied().unwrap_or(patient.column);
            }
            !patient.copies.is_empty()
        });
        if let Some(patient) = first.filter(|_| rows.patients.is_empty()) {
            let id = self.ids.fresh(patient.ty());
            aggregates.push((id, Aggregate::new(AggregateFunction::Min, patient.into())));
            rows.patients.push(Patient::new(id));
        }
        rows
    }

    fn joined(&mut self, node: &mut Rel, mut left: Rows, right: Rows) -> Rows {
        let Rel::Join { kind, right: theirs, on, .. } = &*node else { unreachable!("it is a join") };
        if !kind.keeps_right_columns() {
            return left;
        }
        left.is_directory &= right.is_directory;
        let (columns, is_full) = (theirs.columns(), *kind == JoinKind::Full);
        let links: Vec<_> =
            on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns)).collect();
        // Rows that share a visit are about one patient.
        let is_linked = !is_full && links.iter().any(|(_, theirs)| self.identifier(theirs).is_some());
        let (mut others, mut either) = (Vec::new(), Vec::new());
        for other in right.patients {
            let is_same = |ours: &Patient| links.iter().any(|(a, b)| ours.is(a) && other.is(b));
            match left.patients.iter().position(is_same) {
                Some(place) => {
                    left.patients[place].copies.extend(&other.copies);
                    either.extend(is_full.then_some((place, other.column)));
                }
                None if is_linked && !left.patients.is_empty() => {}
                None => others.push(other),
            }
        }
        for (place, other) in either {
            let ours = &mut left.patients[place];
            ours.column = node.materialize(coalesce(ours.column.into(), other.into()), self.ids);
            ours.copies.insert(ours.column);
        }
        left.patients.extend(others);
        left
    }

    /// An input is `None` if it is cells.
    fn united(&mut self, union: &mut Rel, inputs: &[Option<Rows>]) -> Rows {
        let patients: Vec<Option<&Patient>> =
            inputs.iter().map(|rows| rows.as_ref()?.patients.first()).collect();
        let Some(ty) = patients.iter().flatten().next().map(|patient| patient.column.ty()) else {
            return Rows {
                patients: Vec::new(),
                is_directory: inputs.iter().flatten().all(|rows| rows.is_directory),
            };
        };
        let patients: Vec<_> = patients.iter().map(|of| of.filter(|of| of.column.ty() == ty)).collect();
        let has_uncounted = inputs.iter().zip(&patients).any(|(rows, of)| rows.is_some() && of.is_none());
        self.disclosure.shows_zeros &= !has_uncounted;

        let Rel::UnionAll { columns, .. } = &*union else { unreachable!("it is a union") };
        let all_are = |test: fn(&Patient, ColumnId) -> bool| {
            let patients = &patients;
            let passes = move |sources: &[ColumnId]| {
                patients.iter().zip(sources).all(|(of, &id)| of.is_some_and(|of| test(of, id)))
            };
            columns.iter().filter(move |(_, sources)| passes(sources)).map(|(id, _)| *id)
        };
        let mut copies: ColumnSet = all_are(|patient, id| patient.copies.contains(&id)).collect();
        let selected = all_are(|patient, id| patient.column == id).next().or(copies.first().copied());
        let column = selected.unwrap_or_else(|| {
            let values = patients.iter().map(|of| of.map_or(Scalar::null(ty), |of| of.column.into()));
            self.add_to_union(union, values.collect())
        });
        copies.insert(column);
        Rows { patients: vec![Patient { column, copies }], is_directory: false }
    }
}

fn projected(mut rows: Rows, columns: &[(ColumnId, Scalar)]) -> Rows {
    for patient in &mut rows.patients {
        let copies: Vec<_> =
            columns.iter().filter(|(_, value)| patient.is(value)).map(|(id, _)| *id).collect();
        patient.copies.extend(copies);
    }
    rows
}
