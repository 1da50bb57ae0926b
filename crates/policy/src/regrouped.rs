//! Groups of groups know only bounds on their patients, and a row between its bounds fails the query. A few patients would
//! then fail a query that none do not. So where a study may not see zeros, a row's own count is exact, or the query is refused.

use std::rc::Rc;

use trefoil_sql::{ColumnId, Comparison, Function, JoinKind, Rel, Scalar};

use crate::support::{Members, Support, Supports};
use crate::{Guard, Place};

/// Whom the own count of some groups stands for: those of a `support` in the `rows` that have a group's `keys`.
#[derive(Clone)]
pub(crate) struct Origin {
    pub rows: Rc<Rel>,
    pub keys: Vec<ColumnId>,
    pub support: Support,
}

/// Rows, each once or more for every patient behind it, and the column of those patients. Constants have none.
type Expanded = (Rel, Option<ColumnId>);

impl Guard<'_> {
    /// Replaces the bounds on the own patients of some `groups` by their number.
    pub(crate) fn without_doubt(&mut self, node: &mut Rel, groups: &mut Supports, place: Place) {
        for bound in groups.own.clone() {
            let Support::Count { low, high, witness } = bound else { continue };
            if low == high {
                continue;
            }
            let origin = self.known.origins[&high].clone();
            let Some((rows, patient)) = self.rows_of(&origin) else {
                let why = "no GROUP BY may read groups whose patients cannot be counted together";
                return self.refuse_if_zeros_are_hidden(place, why, "aggregate in one step");
            };
            let members = patient.map(|patient| Members {
                rows: Rc::new(rows),
                patient,
                condition: Scalar::TRUE,
                cells: Vec::new(),
            });
            let counted = members.map(|it| self.recounted(node, &origin.keys, &it).low());
            // A row of constants has made the lower bound large.
            let count =
                counted.map_or(low.into(), |it| Scalar::Call(Function::Greatest, vec![low.into(), it]));
            let exact = self.between(node, [count.clone(), count], witness);
            groups.replace(|it| if it == bound { exact } else { it });
        }
    }

    fn rows_of(&mut self, origin: &Origin) -> Option<Expanded> {
        match origin.support {
            Support::Patient(id) => self.named(&origin.rows, id),
            Support::Count { high, .. } => self.expanded(&origin.rows, high),
            Support::Total(_) => None,
        }
    }

    /// Row numbers would pass for those of another table.
    fn named(&self, rows: &Rel, patient: ColumnId) -> Option<Expanded> {
        (!self.known.numbered.contains_key(&patient)).then(|| (rows.clone(), Some(patient)))
    }

    /// `rel` with the patients for whom its `count` stands, if they can be found.
    fn expanded(&mut self, rel: &Rel, count: ColumnId) -> Option<Expanded> {
        if let Some(origin) = self.known.origins.get(&count).cloned()
            && rel.columns().is_superset(&origin.keys.iter().copied().collect())
        {
            let (rows, patient) = self.rows_of(&origin)?;
            let (members, names) =
                self.copy(&rows.aggregate([&origin.keys[..], &[patient?]].concat(), Vec::new()));
            let same = origin
                .keys
                .iter()
                .map(|key| Scalar::from(*key).compare(Comparison::NotDistinct, names[key].into()));
            return Some((
                members.join(JoinKind::Inner, rel.clone(), Scalar::all(same)),
                Some(names[&patient?]),
            ));
        }
        match rel {
            Rel::Filter { input, predicate } => {
                self.expanded(input, count).map(|(rows, patient)| (rows.filter(predicate.clone()), patient))
            }
            Rel::Project { input, columns } => {
                let (rows, patient) = match &columns.iter().find(|it| it.0 == count)?.1 {
                    Scalar::Column(source) => self.expanded(input, *source)?,
                    value if *value == self.least_cell() => return Some((rel.clone(), None)),
                    value => self.named(
                        input,
                        value.columns().into_iter().find(|&id| Support::Patient(id).high() == *value)?,
                    )?,
                };
                let kept = patient.map(|id| (self.ids.fresh(id.ty()), Scalar::from(id)));
                Some((rows.project(columns.iter().chain(&kept).cloned().collect()), kept.map(|it| it.0)))
            }
            Rel::UnionAll { inputs, columns } => {
                let sources = &columns.iter().find(|it| it.0 == count)?.1;
                let (inputs, patients): (Vec<_>, Vec<_>) = inputs
                    .iter()
                    .zip(sources)
                    .map(|(input, &id)| self.expanded(input, id))
                    .collect::<Option<_>>()?;
                let ty = patients.iter().flatten().next()?.ty();
                let names =
                    Vec::from_iter(patients.iter().map(|it| it.map_or(Scalar::null(ty), Scalar::from)));
                let mut union = Rel::UnionAll { inputs, columns: columns.clone() };
                let patient =
                    names.iter().all(|it| it.ty() == ty).then(|| self.add_to_union(&mut union, names))?;
                Some((union, Some(patient)))
            }
            _ => None,
        }
    }
}
