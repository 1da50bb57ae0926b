//! Adds the checks to a shared relation once for each kind of place that it is read from, and not for each use.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_sql::{ColumnId, ColumnSet, Rel, SharedRel};

use crate::cells::Cells;
use crate::{Guard, Known, Place};

/// A copy of a shared relation, with its checks.
#[derive(Clone)]
pub(crate) struct Checked {
    source: Arc<SharedRel>,
    /// The id in the copy of each column of the original.
    names: BTreeMap<ColumnId, ColumnId>,
    known: Known,
}

impl Guard<'_> {
    /// One use of `source`, with more `columns` for what the checks need of it.
    pub(crate) fn shared(
        &mut self,
        source: &SharedRel,
        mut columns: Vec<(ColumnId, ColumnId)>,
        place: Place,
    ) -> (Rel, Known) {
        if !self.checked.contains_key(&(source.number, place)) {
            let checked = self.with_checks(source, place);
            self.checked.insert((source.number, place), checked);
        }
        let Checked { source, names, known } = self.checked[&(source.number, place)].clone();
        columns.iter_mut().for_each(|(_, own)| *own = names[own]);
        for own in known.needed() {
            if columns.iter().all(|(_, read)| *read != own) {
                columns.push((self.ids.fresh(own.ty()), own));
            }
        }
        let known = known.renamed(&columns.iter().map(|&(id, own)| (own, id)).collect());
        let rel = Rel::Shared { source, columns };
        self.lineage.follow(&rel, self.schema);
        (rel, known)
    }

    fn with_checks(&mut self, source: &SharedRel, place: Place) -> Checked {
        let (copy, mut names) = source.rel.duplicate(self.ids);
        names.retain(|own, _| source.outputs.contains(own));
        let outputs: ColumnSet = names.values().copied().collect();
        let (rel, mut known) = self.relation(copy, place);
        // A stored table has no columns but its own, so one of those names the patient if it can.
        if let Known::Rows(rows) = &mut known {
            let never_null = &rel.not_null(self.schema) & &outputs;
            for patient in &mut rows.patients {
                patient.column = (&patient.copies & &never_null).first().copied().unwrap_or(patient.column);
            }
        }
        let source = SharedRel::new(rel, &outputs | &known.needed(), source.mode.renamed(&names), self.ids);
        Checked { source, names, known }
    }
}

impl Known {
    /// The columns that later checks read.
    fn needed(&self) -> ColumnSet {
        match self {
            Known::Rows(rows) => rows.patients.iter().map(|patient| patient.column).collect(),
            Known::Cells(cells) => cells.all(),
        }
    }

    /// The same of the columns that have new `names`, which include those that are needed.
    fn renamed(self, names: &BTreeMap<ColumnId, ColumnId>) -> Known {
        let all = |columns: &ColumnSet| columns.iter().filter_map(|id| names.get(id)).copied().collect();
        let supports = |columns: &ColumnSet| columns.iter().map(|id| names[id]).collect();
        match self {
            Known::Rows(mut rows) => {
                for patient in &mut rows.patients {
                    (patient.column, patient.copies) = (names[&patient.column], all(&patient.copies));
                }
                Known::Rows(rows)
            }
            Known::Cells(cells) => Known::Cells(Cells {
                row: supports(&cells.row),
                columns: cells
                    .columns
                    .iter()
                    .filter_map(|(id, own)| Some((*names.get(id)?, supports(own))))
                    .collect(),
                additive: all(&cells.additive),
            }),
        }
    }
}
