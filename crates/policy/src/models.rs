//! The rows of a model. The model itself counts their patients: see crates/models/README.md.

use trefoil_schema::Schema;
use trefoil_sql::{
    Adjustment, ColumnId, ColumnIds, ColumnSet, Field, Rel, Scalar, Ties, WindowFunction, break_ties,
};

use crate::guard::{Guard, Place};
use crate::lineage::is_declared;
use crate::support::{Set, Support, Supports};
use crate::{Clearance, Disclosure, Guarded, Result, refusal, with_copies};

impl Disclosure {
    /// Refuses rows that no model may read. Otherwise, `small_row` marks those that rest on a small cell, and the column
    /// says whose each row is, unless no patient can have two.
    pub fn guard_model(
        self,
        rel: Rel,
        fields: &[Field],
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<(Guarded, Option<ColumnId>)> {
        self.check_study()?;
        let variables = ColumnSet::from_iter(fields.iter().map(|field| field.column));
        let rel = with_copies(rel, fields, schema, ids)?.without_trimming(schema);
        let rel = break_ties(rel, &variables, Ties::All, ids);
        let (disclosure, (is_paged, known, totals, counted, findings)) =
            (Disclosure { suppresses: false, ..self }, Default::default());
        Guard {
            disclosure,
            dropped: crate::Dropped::Exactly,
            schema,
            ids,
            is_paged,
            known,
            totals,
            counted,
            findings,
        }
        .model_rows(rel, variables)
    }

    fn check_study(self) -> Result<()> {
        match self.clearance {
            Clearance::SelfService => {
                Err(refusal("a model needs a study", "ask a steward for one (`trefoil steward approve`)"))
            }
            Clearance::Approved => Ok(()),
        }
    }
}

impl Guard<'_> {
    fn model_rows(&mut self, rel: Rel, mut wanted: ColumnSet) -> Result<(Guarded, Option<ColumnId>)> {
        let (mut rel, mut rows) = self.relation(rel, Place::Value);
        self.findings.refusal.take().map_or(Ok(()), Err)?;
        self.put_totals_beside(&mut rel, &mut rows);
        let (patient, cells) = self.behind_model(&rel, &rows, &wanted)?;
        let small_row = (!cells.is_empty()).then(|| rel.materialize(self.any_is_small(&cells), self.ids));
        wanted.extend(patient.into_iter().chain(small_row));
        let mut guarded = Guarded { small_row, ..Guarded::open(self.finished(rel, &wanted)) };
        for (check, column) in std::mem::take(&mut self.findings.withholding) {
            guarded.withholding.push((self.finished(check, &[column].into()), column));
        }
        Ok((guarded, patient))
    }

    /// The patient of each row of `rel`, unless none has two, and the cells on which some of its columns rest.
    fn behind_model(&self, rel: &Rel, rows: &Supports, read: &ColumnSet) -> Result<(Option<ColumnId>, Set)> {
        self.disclosure.check_study()?;
        if let Some(column) =
            read.iter().find_map(|&id| self.known.lineage.of(&id.into()).reveals.filter(|it| is_declared(it)))
        {
            let why = format!("a model may not read the identifier {}", column.name);
            return Err(refusal(why, "leave it out"));
        }
        let supports = &(&rows.presence() | &rows.counted_by) | &rows.of(read);
        let (patients, cells): (Set, Set) = supports.iter().partition(|it| matches!(it, Support::Patient(_)));
        let (true, &[&Support::Patient(patient)]) = (rows.is_personal, &Vec::from_iter(&patients)[..]) else {
            let help = "join on the patient, and keep the patient in every GROUP BY";
            return Err(refusal("each row of a model must be about one patient", help));
        };
        Ok((Some(patient).filter(|&id| !rel.is_unique_on(&[id].into())), cells))
    }

    /// What the adjustment `id` of a `window` rests on. That is its own row: a score's model and a matching count
    /// their patients for themselves.
    pub(crate) fn adjusted(&mut self, window: &mut Rel, id: ColumnId, rows: &Supports) -> Set {
        let Rel::Window { input, functions, .. } = window else { unreachable!("it is a window") };
        let Some((_, WindowFunction::Adjustment(function))) = functions.iter_mut().find(|it| it.0 == id)
        else {
            unreachable!("it is an adjustment")
        };
        let read = function.arguments().iter().flat_map(Scalar::columns).collect();
        match (self.behind_model(input, rows, &read), function) {
            (Err(error), _) => self.findings.refusal = Some(error),
            (Ok((_, cells)), Adjustment::Propensity { .. }) if !cells.is_empty() => {
                let why = "PROPENSITY may not read an aggregate of other patients";
                self.findings.refusal = Some(refusal(why, "use each patient's own values"));
            }
            (Ok((own, _)), Adjustment::Propensity { patient, .. }) => *patient = own.map(Scalar::from),
            (Ok((own, _)), Adjustment::MatchedPair(all)) => {
                *all = all[..3].iter().cloned().chain(own.map(Scalar::from)).collect();
            }
        }
        rows.of(&read)
    }
}
