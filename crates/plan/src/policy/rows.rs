//! Keeps track of whom each row tells about, so that patients can be counted where rows become cells.
//!
//! A value may move between the rows of one patient. It may move to another patient's row only together with
//! the name of the patient that it came from; or one patient's value, copied to a thousand rows, would pass
//! for a thousand patients'.

use trefoil_sql::{Aggregate, AggregateFunction, Function, Type};

use super::*;

/// A patient whom a row tells about.
#[derive(Clone)]
pub(super) struct Patient {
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
    pub(super) fn is(&self, value: &Scalar) -> bool {
        match value {
            Scalar::Column(id) => self.copies.contains(id),
            Scalar::Call(Function::Coalesce, choices) => choices.iter().all(|choice| self.is(choice)),
            _ => false,
        }
    }
}

fn mixes_patients(what: &str) -> PlanError {
    let help = "join and partition on the patient; or make the other rows an aggregate over many patients";
    refusal(format!("{what} lets one patient's records decide what another's row shows"), help)
}

impl Guard<'_> {
    /// An operator whose output is rows, and the patients in them.
    pub(super) fn of_rows(&mut self, mut node: Rel, known: Vec<Known>) -> Result<(Rel, Vec<Patient>)> {
        let mut inputs: Vec<Option<Vec<Patient>>> = known
            .into_iter()
            .map(|known| if let Known::Rows(patients) = known { Some(patients) } else { None })
            .collect();
        let mut only_input = || inputs.pop().flatten().unwrap_or_default();
        let patients = match &mut node {
            Rel::Scan { table, columns } => self.scan(*table, columns),
            Rel::Project { columns, .. } => {
                let mut patients = only_input();
                for patient in &mut patients {
                    let copies: Vec<_> =
                        columns.iter().filter(|(_, value)| patient.is(value)).map(|(id, _)| *id).collect();
                    patient.copies.extend(copies);
                }
                patients
            }
            Rel::Aggregate { input, keys, aggregates } => {
                // Such an identifier would attach one patient's row to the values of many.
                if aggregates.iter().any(|(id, _)| self.identifiers.contains_key(id))
                    && !self.isolates(input, keys)
                {
                    return Err(mixes_patients("taking an identifier from a group whose own may be NULL"));
                }
                self.grouped(only_input(), keys, aggregates)?
            }
            Rel::Window { input, partition, .. } => {
                let patients = only_input();
                if patients.len() > 1 || !self.isolates(input, partition) {
                    return Err(mixes_patients("a window that is not partitioned by the patient"));
                }
                patients
            }
            Rel::Join { .. } => return self.joined(node, inputs.swap_remove(0), inputs.swap_remove(0)),
            Rel::UnionAll { .. } => self.united(&mut node, &inputs)?,
            Rel::Values { .. } | Rel::Filter { .. } | Rel::Sort { .. } => only_input(),
        };
        patients.iter().for_each(|patient| pass_through(&mut node, patient.column));
        Ok((node, patients))
    }

    /// Whether rows that agree on `keys` are of one patient. The rows of many can share a NULL.
    fn isolates(&self, input: &Rel, keys: &[ColumnId]) -> bool {
        let not_null = input.not_null(self.schema);
        keys.iter().any(|key| self.identifiers.contains_key(key) && not_null.contains(key))
    }

    /// Reads the patient, whether or not the query does.
    fn scan(&mut self, table: usize, columns: &mut Vec<(ColumnId, usize)>) -> Vec<Patient> {
        let table = &self.schema.tables[table];
        let Some(place) = self.schema.patient_column().and_then(|name| table.column_number(name)) else {
            return Vec::new();
        };
        let read = columns.iter().find(|(_, read)| *read == place).map(|(id, _)| *id);
        let id = read.unwrap_or_else(|| self.ids.fresh(Type::of(table.columns[place].ty)));
        columns.extend(read.is_none().then_some((id, place)));
        vec![Patient::new(id)]
    }

    /// Groups that have an identifier among their keys are still rows.
    fn grouped(
        &mut self,
        mut patients: Vec<Patient>,
        keys: &[ColumnId],
        aggregates: &mut Vec<(ColumnId, Aggregate)>,
    ) -> Result<Vec<Patient>> {
        if patients.len() > 1 {
            return Err(mixes_patients("grouping a join of different patients by an identifier"));
        }
        for patient in &mut patients {
            patient.copies.retain(|copy| keys.contains(copy));
            patient.column = match patient.copies.first() {
                _ if keys.contains(&patient.column) => patient.column,
                Some(&copy) => copy,
                None => {
                    let id = self.ids.fresh(patient.column.ty());
                    let identifiers = keys.iter().filter(|key| self.identifiers.contains_key(key));
                    let filter = Scalar::any(identifiers.map(|&key| !Scalar::from(key).is_null()));
                    aggregates.push((
                        id,
                        Aggregate { filter, ..Aggregate::new(AggregateFunction::Min, patient.column.into()) },
                    ));
                    id
                }
            };
            patient.copies.insert(patient.column);
        }
        Ok(patients)
    }

    /// A side is `None` if it is cells.
    fn joined(
        &mut self,
        mut node: Rel,
        left: Option<Vec<Patient>>,
        right: Option<Vec<Patient>>,
    ) -> Result<(Rel, Vec<Patient>)> {
        let Rel::Join { kind, right: theirs, on, .. } = &node else { unreachable!("it is a join") };
        let (mut left, mut right) = match (left, right) {
            (Some(left), Some(right)) => (left, right),
            (Some(only), None) => return Ok((node, only)),
            (None, only) if kind.keeps_right_columns() => return Ok((node, only.unwrap_or_default())),
            (None, _) => return Err(refusal("it asks whether any row exists", "count the patients instead")),
        };
        // Rows that share an identifier are about one patient.
        let columns = theirs.columns();
        let equalities = on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns));
        let links: Vec<_> = equalities
            .filter(|(_, b)| b.as_column().is_some_and(|b| self.identifiers.contains_key(&b)))
            .collect();
        if links.is_empty() || right.len() > 1 || left.is_empty() {
            let is_named = !links.is_empty() || !left.is_empty() && !right.is_empty();
            if !kind.keeps_right_columns() || !is_named {
                return Err(mixes_patients("a subquery or a join that is not on the patient"));
            }
            return Ok((node, [left, right].concat()));
        }
        let other = right.pop();
        let same = other.as_ref().and_then(|other| {
            left.iter_mut().find(|ours| links.iter().any(|(a, b)| ours.is(a) && other.is(b))).zip(Some(other))
        });
        match same {
            Some((ours, other)) if kind.keeps_right_columns() => {
                ours.copies.extend(&other.copies);
                if *kind == JoinKind::Full {
                    let either =
                        Scalar::Call(Function::Coalesce, vec![ours.column.into(), other.column.into()]);
                    ours.column = node.materialize(either, self.ids);
                    ours.copies.insert(ours.column);
                }
            }
            _ => {}
        }
        Ok((node, left))
    }

    fn united(&mut self, union: &mut Rel, inputs: &[Option<Vec<Patient>>]) -> Result<Vec<Patient>> {
        if inputs.iter().flatten().any(|patients| patients.len() != 1) {
            return Err(mixes_patients("a UNION of rows that are not each about one patient"));
        }
        let inputs: Vec<Option<&Patient>> =
            inputs.iter().map(|patients| patients.as_ref().map(|only| &only[0])).collect();
        let Rel::UnionAll { columns, .. } = &*union else { unreachable!("it is a union") };
        let all_are = |test: fn(&Patient, ColumnId) -> bool| {
            let inputs = &inputs;
            let passes = move |sources: &[ColumnId]| {
                inputs.iter().zip(sources).all(|(of, &id)| of.is_some_and(|of| test(of, id)))
            };
            columns.iter().filter(move |(_, sources)| passes(sources)).map(|(id, _)| *id)
        };
        let mut copies: ColumnSet = all_are(|patient, id| patient.copies.contains(&id)).collect();
        let selected = all_are(|patient, id| patient.column == id).next().or(copies.first().copied());
        let column = selected.unwrap_or_else(|| {
            let nobody =
                Scalar::null(inputs.iter().flatten().next().expect("some input is rows").column.ty());
            self.add_to_union(
                union,
                inputs.iter().map(|of| of.map_or(nobody.clone(), |of| of.column.into())).collect(),
            )
        });
        copies.insert(column);
        Ok(vec![Patient { column, copies }])
    }
}
