//! Window functions within a key, over a relation in which one row of the timeline can be several rows.

use trefoil_sql::{ColumnId, ColumnSet, Rel, Scalar, WindowFunction};

use super::partitions::WindowRows;
use super::{Branch, Translator};
use crate::demand::ignore_duplicates;
use crate::timeline::logical::choices::{Extremes, as_case};
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::layers::Contribution;
use crate::timeline::{Obstacle, Planned};

/// Each such lot of partitions takes scans of its own.
const MAX_LOTS: usize = 24;

impl Translator<'_, '_> {
    /// The rows of the window, given the `branches` of its input.
    pub(super) fn window_over_pairs(
        &mut self,
        branches: Vec<Branch>,
        rows: WindowRows<'_>,
    ) -> Planned<Vec<Branch>> {
        let Rel::Window { partition, .. } = rows.rel else { unreachable!("the caller has matched a window") };
        if let Some(joined) = self.over_one_side(&branches, rows) {
            return Ok(joined);
        }
        if let Some(pieces) = self.with_choices_made(&branches, rows.read) {
            return self.within_keys(pieces, rows);
        }
        let lots = self.lots_of_partitions(branches, partition).ok_or(Obstacle::ListsPairs)?;
        let over_lot = |lot: Vec<Branch>| {
            self.within_keys(lot.clone(), rows)
                .or_else(|obstacle| self.over_one_side(&lot, rows).ok_or(obstacle))
        };
        Ok(lots.into_iter().map(over_lot).collect::<Planned<Vec<_>>>()?.concat())
    }

    /// If the functions ignore duplicates and read one row of each combination, they are taken over just those rows. The
    /// join is then made with their values.
    fn over_one_side(&mut self, branches: &[Branch], rows: WindowRows<'_>) -> Option<Vec<Branch>> {
        let WindowRows { rel: rel @ Rel::Window { functions, .. }, wanted, .. } = rows else { return None };
        // The first row of a partition would come back once for each of its matches.
        let is_numbered = functions.iter().any(|(_, function)| *function == WindowFunction::RowNumber);
        let (read, mut own_rows, mut sides) = (rel.columns_read(), Vec::new(), Vec::new());
        for branch in branches {
            let values = Vec::from_iter(read.iter().map(|id| &branch.columns[id]));
            let [row] = Vec::from_iter(self.form.free_in(values.iter().copied()))[..] else { return None };
            let is_own = self.form.free_in(&branch.select.filter).is_subset(&branch.select.rows);
            let can_fail = values.into_iter().chain(&branch.select.filter).any(Scalar::can_fail);
            (is_own && !can_fail && branch.select.rows.contains(&row) && !self.form.is_of_any_key(row))
                .then_some(())?;
            own_rows.push(row);
            sides.push(self.without_repeats(branch.clone(), &read));
        }
        (ignore_duplicates(functions, wanted) && !is_numbered).then_some(())?;
        let sides = self.without_overlaps(sides, &read);
        let alone = WindowRows { needed: &ColumnSet::new(), read: &read, wanted: &Scalar::TRUE, rel };
        let [side] = <[Branch; 1]>::try_from(self.within_keys(sides, alone).ok()?).ok()?;
        let from = side.select.only_row()?;
        let with_values = |(branch, row): (&Branch, _)| {
            let value = |(id, _): &(ColumnId, _)| match side.columns[id].clone() {
                value if row == from => (*id, value),
                value => (*id, self.form.moved(value, from, row)),
            };
            branch.clone().with(Vec::from_iter(functions.iter().map(value)))
        };
        Some(branches.iter().zip(own_rows).map(with_values).collect())
    }

    /// The same rows in more branches, if one of the columns `read` chooses between the values of two rows.
    fn with_choices_made(&mut self, branches: &[Branch], read: &ColumnSet) -> Option<Vec<Branch>> {
        let mut pieces = Vec::new();
        for branch in branches {
            let as_choice =
                |id: &ColumnId| Some((*id, as_case(&self.form, &branch.columns[id], Extremes::OfDates)?));
            let Some((id, (choices, otherwise))) = read.iter().find_map(as_choice) else {
                pieces.push(branch.clone());
                continue;
            };
            let mut rest = branch.clone();
            for (when, then) in choices {
                pieces.extend(self.restrict(rest.clone().with([(id, then)]), [when.clone()]));
                rest.select.filter.push(self.form.not_true(when));
            }
            pieces.extend(self.restrict(rest.with([(id, otherwise)]), []));
        }
        (branches.len() + 1..=MAX_LOTS).contains(&pieces.len()).then_some(pieces)
    }

    /// The same rows in several lots that have no partition in common. Where a `partition` reads two rows, there is a
    /// lot for each value of one of them.
    fn lots_of_partitions(
        &mut self,
        branches: Vec<Branch>,
        partition: &[ColumnId],
    ) -> Option<Vec<Vec<Branch>>> {
        let mut pieces = Vec::new();
        for branch in branches {
            let keys = Vec::from_iter(partition.iter().map(|id| branch.columns[id].clone()));
            let whole =
                Contribution { select: branch.select.clone(), keys, terms: Vec::new(), is_plain: true };
            for Contribution { select, keys, .. } in self.split_keys(whole).ok()? {
                let piece =
                    Branch { select, ..branch.clone() }.with(partition.iter().copied().zip(keys.clone()));
                pieces.push((keys, piece));
            }
        }
        let lots = apart(pieces, |(keys, _)| keys);
        let without_keys = |lot: Vec<(_, Branch)>| lot.into_iter().map(|(_, piece)| piece).collect();
        (2..=MAX_LOTS).contains(&lots.len()).then(|| lots.into_iter().map(without_keys).collect())
    }
}
