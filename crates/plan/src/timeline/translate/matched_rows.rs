//! The distinct keys of the rows that a join across keys looks up, as the disclosure policy counts them.
//!
//! If a row has one match at most, `DISTINCT key(match of r)` = `DISTINCT key(s) WHERE s matches some r`. The left side
//! would move a key for each row and sort by it. The right side moves one bit for each group, and is a scan.

use trefoil_sql::{ColumnId, Scalar};

use super::joins_across_keys::sealed;
use super::{Branch, Translator};
use crate::timeline::logical::form::{Definition, Fold, Form, Row, Select};
use crate::timeline::logical::scalars::{not_null, unguarded};

/// The bits of more groups would cost as much as the sort.
const MAX_GROUPS: usize = 80;

impl Translator<'_, '_> {
    /// Rows with the same values of `keys` and `column` as `branch` has, however often, if that column is such a key.
    pub(super) fn matched_rows(
        &mut self,
        branch: &Branch,
        keys: &[ColumnId],
        column: ColumnId,
    ) -> Option<Branch> {
        let lookup = branch.columns[&column].as_column().filter(|id| self.only_matches.contains(id))?;
        let Definition::Fold(Fold { select, argument, .. }) = self.form.definition(lookup).clone() else {
            return None;
        };
        let Definition::OfAnyKey { row: far, from: matched, value } =
            self.form.definition_of(&argument)?.clone()
        else {
            return None;
        };
        let (guard, key) = unguarded(value);
        let groups = Vec::from_iter(keys.iter().map(|key| branch.columns[key].clone()));
        // Any other rows only have to be there.
        let asking = *branch.select.rows.iter().find(|&&row| self.form.reads(&lookup.into(), row))?;
        let filter = match branch.select.only_row() {
            Some(_) => branch.select.filter.clone(),
            None if branch.select.filter.iter().any(Scalar::can_fail) => return None,
            None => self.form.exists(branch.select.given(asking)),
        };
        let is_plain = |id: ColumnId| match *self.form.definition(id) {
            Definition::OfAnyKey { row, .. } => row == far,
            _ => self.form.reads_only(&id.into(), asking),
        };
        let terms = [select.filter, filter.clone()].concat();
        if self.form.definition_of(&key) != Some(&Definition::Key)
            || self.form.is_of_any_key(asking)
            || [asking, Row::HEAD].contains(&matched)
            || terms.iter().chain(&groups).any(|it| it.can_fail() || !it.columns().into_iter().all(is_plain))
            || self.groups_of(asking, &filter, &groups)? > MAX_GROUPS
        {
            return None;
        }
        let row = self.form.new_row_of_any_key(asking);
        let [terms, groups] = [terms, groups].map(|scalars| {
            Vec::from_iter(scalars.into_iter().map(|it| turned(&mut self.form, it, far, [asking, row])))
        });
        let columns = keys.iter().copied().zip(groups).chain([(column, key.clone())]).collect();
        let pairs = Branch { select: Select { rows: [matched, row].into(), filter: terms }, columns };
        self.restrict(pairs, guard.into_iter().chain([not_null(key)]))
    }

    /// How many combinations the `values` can have in the rows `row` that pass `filter`.
    fn groups_of(&mut self, row: Row, filter: &[Scalar], values: &[Scalar]) -> Option<usize> {
        self.optimizer().with_context(|cx| {
            let mut sizes = values.iter().map(|value| cx.domains.domain(cx.form, row, filter, value)?.size);
            sizes.try_fold(1, |groups: usize, size| Some(groups.saturating_mul(size?)))
        })
    }
}

/// An expression about `from` and a row of any key that is `far`, in which those two have changed their roles.
fn turned(form: &mut Form, value: Scalar, far: Row, [from, row]: [Row; 2]) -> Scalar {
    match form.definition_of(&value) {
        _ if value.columns().is_empty() => value,
        _ if !form.reads(&value, far) => sealed(form, value, from, row),
        Some(Definition::OfAnyKey { value, .. }) => value.clone(),
        _ => value.map_children(&mut |child| turned(form, child, far, [from, row])),
    }
}
