//! Which work is done in a stored set, such as that of the stays, although the query reads other rows too.
//!
//! A set is a timeline of some rows. A fold or a window is the same there if it takes only such rows, which its filter has
//! to show. All else is [imported](super::projections), as into a projection.

use trefoil_sql::{ColumnId, Scalar};

use super::Optimizer;
use crate::Sets;
use crate::timeline::logical::form::{Definition, Row, Window};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::scalars::rises_with;

impl Optimizer<'_, '_> {
    /// The stored sets that have all the rows `row` that pass `filter`. A table that has a projection costs less there.
    pub(super) fn sets_with(&self, row: Row, filter: &[Scalar]) -> Vec<AccessPath> {
        let is_projected =
            |table| self.memo.emitted.projections.contains_key(&table) && !self.insists_on_sets();
        let sets =
            self.memo.partial_sets.iter().filter(|_| !self.form.table_of(row).is_none_or(is_projected));
        sets.filter(|&&set| self.is_within(set, row, filter)).map(|&set| AccessPath::Set(set)).collect()
    }

    /// Whether a stored set is taken even where that costs more, as it does at the sizes of tests.
    pub(super) fn insists_on_sets(&self) -> bool {
        self.memo.scratch.options.sets == Sets::Stored
    }

    /// The other access paths on which a window may cost less: a set if it sorts or breaks ties, and the timeline if that has
    /// a stored order for it.
    pub(super) fn beside_sets(&self, column: ColumnId) -> Vec<AccessPath> {
        let (window, is_within_keys) = match self.form.definition(column) {
            Definition::Window(window) => (window, true),
            Definition::AcrossKeys(window) => (window, false),
            _ => return Vec::new(),
        };
        let is_period = |value: &Scalar| self.form.date_of(rises_with(value)).is_some();
        let is_one_scan = is_within_keys && window.partition.iter().all(is_period) && window.order.len() <= 1;
        match self.path {
            AccessPath::Timeline if !is_one_scan => self.sets_with(window.row, &window.filter),
            AccessPath::Set(_) if window.partition.iter().any(|value| self.form.is_ordered(value)) => {
                vec![AccessPath::Timeline]
            }
            _ => Vec::new(),
        }
    }

    /// Whether a set has all the rows `row` that pass `filter`, and all in which that can fail.
    fn is_within(&self, set: usize, row: Row, filter: &[Scalar]) -> bool {
        let Some(table) = self.form.table_of(row) else { return false };
        let Some(own) = self.memo.emitted.sets[set].rows.set.0.get(&table) else { return false };
        own.covers(&self.cells_where(table, row, filter))
            || matches!(self.form.definition_of(&self.form.range(row).member), Some(Definition::Moved { from, value, .. })
                if self.is_within(set, *from, value.conjuncts()))
    }

    /// Whether a set has the rows that a column is made from.
    pub(super) fn is_native_to_set(&self, column: ColumnId, set: usize) -> bool {
        let (schema, layout) = (self.memo.scratch.schema, self.memo.layout());
        let has = |planes: Vec<usize>| self.memo.emitted.sets[set].structure.has_planes(planes);
        // A key's first row in the set need not be its first in the timeline.
        let is_plain = |row: Row| !self.form.range(row).tags.has_heads();
        match *self.form.definition(column) {
            Definition::Key | Definition::Token | Definition::OfKey(_) | Definition::OfAnyKey { .. } => false,
            Definition::Global(_) => true,
            Definition::Date(_) => has(layout.order.iter().flat_map(|date| date.planes()).collect()),
            Definition::Stored { table, column, .. } => {
                has(schema.table_layout(table).columns[column].planes().collect())
            }
            Definition::Tag { table, .. } => has(vec![schema.table_layout(table).tag]),
            // A stored flag of a row says what it is among all the rows of its table.
            Definition::Flag(row, plane) => has(vec![plane]) && self.is_within(set, row, &[]),
            Definition::Moved { from, .. } => is_plain(from),
            Definition::Fold(ref fold) => {
                fold.select.rows.iter().all(|&row| self.is_within(set, row, &fold.select.filter))
            }
            Definition::Window(Window { row, ref filter, .. })
            | Definition::AcrossKeys(Window { row, ref filter, .. })
            | Definition::Gap { window: Window { row, ref filter, .. }, .. } => {
                self.is_within(set, row, filter)
            }
            Definition::AnyInBand(ref band) => self.is_within(set, band.source, &band.filter),
        }
    }
}
