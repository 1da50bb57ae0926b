//! The rows of a model. The model itself counts their patients: see docs/models.md.

use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, ColumnIds, ColumnSet, Field, Rel, Ties, break_ties};

use crate::guard::{Guard, Place};
use crate::support::{Set, Support};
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
        if self.clearance == Clearance::SelfService {
            return Err(refusal(
                "a model needs a study",
                "ask a steward for one (`trefoil steward approve`)",
            ));
        }
        let variables = ColumnSet::from_iter(fields.iter().map(|field| field.column));
        let rel = with_copies(rel, fields, schema, ids)?.without_trimming(schema);
        let rel = break_ties(rel, &variables, Ties::All, ids);
        let (disclosure, (is_paged, known, totals, findings)) =
            (Disclosure { suppresses: false, ..self }, Default::default());
        Guard { disclosure, schema, ids, is_paged, known, totals, findings }.model_rows(rel, variables)
    }
}

impl Guard<'_> {
    fn model_rows(&mut self, rel: Rel, mut wanted: ColumnSet) -> Result<(Guarded, Option<ColumnId>)> {
        let (mut rel, mut rows) = self.relation(rel, Place::Value);
        self.findings.refusal.take().map_or(Ok(()), Err)?;
        if let Some(column) = wanted.iter().find_map(|&id| self.known.lineage.of(&id.into()).reveals) {
            let why = format!("a model may not read the identifier {}", column.name);
            return Err(refusal(why, "if it identifies nobody, the schema can declare it ordinary"));
        }
        self.put_totals_beside(&mut rel, &mut rows);
        let supports = &(&rows.presence() | &rows.counted_by) | &rows.of(&wanted);
        let (patients, cells): (Set, Set) = supports.iter().partition(|it| matches!(it, Support::Patient(_)));
        let (true, &[&Support::Patient(patient)]) = (rows.is_personal, &Vec::from_iter(&patients)[..]) else {
            let help = "join on the patient, and keep the patient in every GROUP BY";
            return Err(refusal("each row of a model must be about one patient", help));
        };
        let patient = Some(patient).filter(|&id| !rel.is_unique_on(&[id].into()));
        let small_row = (!cells.is_empty()).then(|| rel.materialize(self.any_is_small(&cells), self.ids));
        wanted.extend(patient.into_iter().chain(small_row));
        let mut guarded = Guarded { small_row, ..Guarded::open(self.finished(rel, &wanted)) };
        for (check, column) in std::mem::take(&mut self.findings.withholding) {
            guarded.withholding.push((self.finished(check, &[column].into()), column));
        }
        Ok((guarded, patient))
    }
}
