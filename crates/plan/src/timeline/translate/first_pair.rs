//! The first combination of a join in some order, as `ROW_NUMBER() = 1` and `DISTINCT ON` ask, without listing them.
//!
//! The leading keys of the order that read one row have the values of the first such row that is in any combination.
//! Those values belong to the key, and only combinations that have them are left. That goes on until all that is read
//! comes from one row.

use trefoil_sql::{ColumnId, ColumnSet, Comparison, Scalar, SortKey};

use super::{Branch, Translator};
use crate::timeline::logical::cases::find_pieces;
use crate::timeline::logical::form::{Ordering, Row, Select};
use crate::timeline::logical::scalars::replaced;

impl Translator<'_, '_> {
    /// Rows of one variable whose first in `order` has, in the columns `read`, the values of a first combination.
    pub fn first_pair(
        &mut self,
        pairs: &Branch,
        partition: &[ColumnId],
        order: &[SortKey],
        read: &ColumnSet,
    ) -> Option<Branch> {
        let mut branch = pairs.clone().with_only(read);
        let is_by_key = self.form.free_in(partition.iter().map(|id| &branch.columns[id])).is_empty();
        let scalars = || branch.select.filter.iter().chain(branch.columns.values());
        let is_own = self.form.free_in(scalars()).is_subset(&branch.select.rows);
        if !is_by_key || !is_own || scalars().any(Scalar::can_fail) {
            return None;
        }
        while branch.select.rows.len() > 1 {
            let read = self.form.free_in(branch.columns.values());
            let row = *read.first().or(branch.select.rows.first())?;
            if read.len() <= 1 {
                branch.select = Select::of(row, self.form.exists(branch.select.given(row)));
                return Some(branch);
            }
            let mut open = self.orderings(&branch, order);
            open.retain(|key| !self.form.free(&key.value).is_empty());
            let row = open.first().and_then(|key| self.form.free(&key.value).first().copied()).unwrap_or(row);
            let leading = open.iter().take_while(|key| self.form.reads_only(&key.value, row)).count();
            let values: Vec<&Scalar> = open[..leading].iter().map(|key| &key.value).collect();
            let is_more_read =
                !branch.columns.values().all(|value| self.form.follows_from(value, row, &values));
            branch = match leading {
                _ if leading == open.len() && is_more_read => self.with_first_row(branch, row, open)?,
                0 => return None,
                _ => self.with_first_values(branch, row, &open[..leading]),
            };
        }
        Some(branch)
    }

    /// The combinations in which `row` has the first values of `keys`.
    fn with_first_values(&mut self, mut branch: Branch, row: Row, keys: &[Ordering]) -> Branch {
        let (pick, dated) = self.first_in_any(&branch.select, row, keys);
        let mut conditions = Vec::new();
        for Ordering { value, .. } in keys {
            let first = self.of_key(value.clone(), row, pick, dated);
            let between_rows =
                branch.select.filter.iter_mut().filter(|term| !self.form.reads_only(term, row));
            for scalar in between_rows.chain(branch.columns.values_mut()) {
                *scalar = replaced(scalar.clone(), value, &first);
            }
            let how = if self.form.is_never_null(value) { Comparison::Eq } else { Comparison::NotDistinct };
            conditions.push(value.clone().compare(how, first));
        }
        Branch { select: branch.select.and(conditions), ..branch }
    }

    /// The combinations that have the first `row` in `order`. None if a subquery reads it together with another row.
    fn with_first_row(&mut self, branch: Branch, row: Row, order: Vec<Ordering>) -> Option<Branch> {
        for scalar in branch.select.filter.iter().chain(branch.columns.values()) {
            find_pieces(&self.form, scalar, row, &mut Vec::new())?;
        }
        let (pick, dated) = self.first_in_any(&branch.select, row, &order);
        let Select { rows, filter: mut between } = branch.select.given(row);
        between.retain(|term| !self.form.reads_only(term, row));
        let mut filter = self.form.range(pick).presence.clone().expect("a pick has a presence");
        filter.extend(between.into_iter().map(|term| self.of_key(term, row, pick, dated)));
        let columns =
            branch.columns.into_iter().map(|(id, value)| (id, self.of_key(value, row, pick, dated)));
        Some(Branch { columns: columns.collect(), select: Select { rows, filter } })
    }

    /// A pick of the first `row` in `order` that is in any combination, and a cheaper one that has the same date.
    fn first_in_any(&mut self, select: &Select, row: Row, order: &[Ordering]) -> (Row, Row) {
        let filter = self.form.exists(select.given(row));
        let by_date = order.iter().position(|key| self.form.date_of(&key.value).is_some());
        let enough = order[..by_date.map_or(order.len(), |place| place + 1)].to_vec();
        (self.form.first_by(row, filter.clone(), order.to_vec()), self.form.first_by(row, filter, enough))
    }
}
