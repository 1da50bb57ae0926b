//! Inner groups whose keys do not all rest on the same patients, as after an outer join.
//!
//! Those who bear on just some keys *split* the groups of the others, which are there in any case. So a later grouping
//! by those others does not need them.

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Rel, Scalar, Type};

use crate::cells::Cells;
use crate::{Guard, Place};

/// Some `groups` that have been split, and the `keys` that they would have otherwise.
pub(crate) struct Split {
    groups: Rel,
    keys: ColumnSet,
    row: ColumnSet,
    /// See [`Cells::repeating`].
    repeating: ColumnSet,
}

impl Guard<'_> {
    /// Notes which of the `supports` of some `groups` only split them. Each comes with the columns that it bears on, if not all.
    pub(crate) fn note_splits(
        &mut self,
        groups: &Rel,
        cells: &mut Cells,
        keys: &ColumnSet,
        supports: Vec<(ColumnId, Option<ColumnSet>)>,
        place: Place,
    ) {
        if place < Place::Aggregated || !self.disclosure.suppresses || self.is_self_service {
            return;
        }
        let needed = ColumnSet::from_iter(supports.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        for (support, borne) in supports.into_iter().filter(|it| !needed.contains(&it.0)) {
            cells.repeating.insert(support);
            for key in keys & &borne.unwrap_or_default() {
                cells.columns.entry(key).or_default().insert(support);
                self.split_keys.insert(key);
            }
        }
        let keys = ColumnSet::from_iter(keys.iter().copied().filter(|key| !cells.columns.contains_key(key)));
        if !cells.repeating.is_empty() && !keys.is_empty() {
            let (row, repeating) = (cells.row.clone(), cells.repeating.clone());
            self.splits.push(Split { groups: groups.clone(), keys, row, repeating });
        }
    }

    /// Withholds the answer if some of the `repeating` supports have split a large group into none but small ones.
    /// The grouping itself is checked, as a join is in [`Guard::check_matches`].
    pub(crate) fn check_splits(&mut self, repeating: &ColumnSet) {
        let splits = Vec::from_iter(self.splits.extract_if(.., |it| !it.repeating.is_disjoint(repeating)));
        for Split { groups, keys, row, repeating } in splits {
            let [is_large, is_shown] = [&row - &repeating, row].map(|supports| {
                let any = Aggregate::new(AggregateFunction::Max, !self.any_is_small(&supports));
                (self.ids.fresh(Type::Boolean), any)
            });
            let is_lost = Scalar::all([is_large.0.into(), !Scalar::from(is_shown.0)]);
            self.withhold_if_any(&groups.aggregate(keys.into_iter().collect(), vec![is_large, is_shown]), is_lost);
        }
    }
}
