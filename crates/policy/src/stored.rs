//! A saved table that is stored in shares is guarded as its defining SQL is. It then stands for all that this gives: its own
//! columns, the patients behind each row, and the flags that travel with its values.
//!
//! A table under an extract is guarded as its semi join with the cohort is. The cohort itself is guarded once for each
//! query, and what that adds is stored as flags.

use std::sync::Arc;

use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, ColumnIds, Rel, SharedRel, Stored, StoredKind};

use crate::guard::{Guard, Place, Side};
use crate::support::{Set, Support, Supports};
use crate::{Disclosure, Dropped, Guarded, Result, refusal};

impl Disclosure {
    /// The `rows` of an extract's cohort, which has each `patient` once, with checks of all the others whom it rests on.
    /// `small_row` and `withholding` must be stored with the extract, and fail every query on it.
    pub fn guard_cohort(
        self,
        rows: Rel,
        patient: ColumnId,
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Guarded> {
        let (disclosure, (is_paged, known, totals, counted, findings)) =
            (Disclosure { suppresses: false, ..self }, Default::default());
        let dropped = Dropped::Exactly;
        Guard { disclosure, dropped, schema, ids, is_paged, known, totals, counted, findings }
            .cohort(rows.without_trimming(schema), patient)
    }
}

impl Guard<'_> {
    fn cohort(&mut self, rel: Rel, patient: ColumnId) -> Result<Guarded> {
        let (mut rel, rows) = self.relation(rel, Place::Value);
        self.findings.refusal.take().map_or(Ok(()), Err)?;
        let mut others = &(&rows.presence() | &rows.counted_by) | &rows.of(&[patient].into());
        match rows.patient_in(&patient.into()) {
            Some(own) => _ = others.remove(&Support::Patient(own)),
            // It is a public list.
            None if others.is_empty() => {}
            None => {
                let why = "an extract's query must give the patients of the rows that it reads";
                return Err(refusal(why, "select the patient column as it is"));
            }
        }
        // A total may have left no row to carry it.
        let (totals, others): (Set, Set) = others.into_iter().partition(|it| it.is_total());
        for total in totals {
            let Support::Total(at) = total else { unreachable!("it is a total") };
            let (counted, count) = self.totals[at].clone();
            self.withhold_if_any(&counted, self.any_is_small(&[Support::exactly(count)].into()));
        }
        let small_row = (!others.is_empty()).then(|| rel.materialize(self.any_is_small(&others), self.ids));
        let wanted = small_row.into_iter().chain([patient]).collect();
        let mut guarded = Guarded { small_row, ..Guarded::open(self.finished(rel, &wanted)) };
        for (check, column) in std::mem::take(&mut self.findings.withholding) {
            guarded.withholding.push((self.finished(check, &[column].into()), column));
        }
        Ok(guarded)
    }

    /// A use of some `columns` of a stored table.
    pub(crate) fn stored(
        &mut self,
        source: &Arc<SharedRel>,
        columns: &[(ColumnId, ColumnId)],
        place: Place,
    ) -> Side {
        let stored = source.stored.clone().expect("the policy is given copies of all others");
        if let (StoredKind::Cohort, &[(patient, _)]) = (stored.kind, columns) {
            // Its stored checks fail the query unless all the others whom it rests on are enough.
            let (own, copies) = ([Support::Patient(patient)].into(), [(patient, patient)].into());
            let rows = Supports { is_personal: true, own, copies, ..Supports::default() };
            return (Rel::Shared { source: source.clone(), columns: columns.to_vec() }, rows);
        }
        let (copy, names) = source.rel.duplicate(self.ids);
        let mut all = Vec::from_iter(stored.columns.iter().map(|own| names[own]));
        let copy =
            copy.without_trimming(self.schema).project(all.iter().map(|&id| (id, id.into())).collect());
        let (guarded, rows) = self.relation(copy, place);
        all.extend(&guarded.columns() - &all.iter().copied().collect());
        let guarded = SharedRel::stored(
            guarded.with_trimming(self.schema, self.ids),
            Stored { columns: all, ..stored },
        );
        let read: Rel =
            guarded.read_whole().project(columns.iter().map(|(id, own)| (*id, names[own].into())).collect());
        self.step(read, vec![rows], place)
    }
}
