//! Inner groups whose keys do not all rest on the same patients, as after an outer join.
//!
//! Those who bear on just some keys *split* the groups of the others, which are there in any case. So a later grouping
//! by those others does not need them.

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Rel, Scalar, Type};

use crate::old::cells::{Cells, weakest};
use crate::old::{Guard, Place};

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

    /// Withholds the answer if a group that may be large has been split, and one of the `repeating` supports is large in no part.
    /// The grouping itself is checked, as a join is in [`Guard::check_matches`].
    pub(crate) fn check_splits(&mut self, repeating: &ColumnSet) {
        let splits = Vec::from_iter(self.splits.extract_if(.., |it| !it.repeating.is_disjoint(repeating)));
        for Split { groups, keys, row, repeating } in splits {
            let mut folds = Vec::new();
            let mut fold = |guard: &mut Self, it| guard.find_or_add(&mut folds, it, Type::Integer).into();
            let all = self.all_behind(weakest(&(&row - &repeating)), None, Scalar::TRUE);
            let all = fold(self, all);
            let mut are_few = Vec::new();
            for support in repeating {
                let most = fold(self, Aggregate::new(AggregateFunction::Max, support.into()));
                are_few.push(self.is_few(most));
            }
            let is_lost = Scalar::all([!self.is_small(all), Scalar::any(are_few)]);
            self.withhold_if_any(&groups.aggregate(keys.into_iter().collect(), folds), is_lost);
        }
    }
}
