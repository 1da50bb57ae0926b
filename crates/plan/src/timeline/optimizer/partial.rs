//! Which work a partial index can do: that whose rows all pass the index's condition.
//!
//! Its projection is a timeline like that of a whole table. But a fold or a window sees no other rows there, so it is
//! right only if its own filter implies the condition.

use trefoil_operators::implies_subset;
use trefoil_schema::Table;
use trefoil_sql::{ColumnId, Scalar};

use super::Optimizer;
use crate::timeline::logical::form::{Definition, Form, Kind, Row, Window};
use crate::timeline::logical::layers::AccessPath;

impl Optimizer<'_, '_> {
    /// The access paths other than the timeline.
    pub(super) fn projection_paths(&self) -> Vec<AccessPath> {
        let emitted = &self.memo.emitted;
        let whole = emitted.projections.iter().map(|projection| AccessPath::Projection(projection.table));
        whole.chain((0..emitted.partial_projections.len()).map(AccessPath::Partial)).collect()
    }

    /// What `explain` calls a projection.
    pub(super) fn name_of(&self, path: AccessPath) -> String {
        let projection = self.memo.emitted.projection_at(path);
        let table = &self.memo.scratch.schema.tables[projection.table];
        match projection.subset() {
            Some(subset) => {
                format!("the partial index of {} by {}", table.name, table.columns[subset.column].name)
            }
            None => format!("the projection of {}", table.name),
        }
    }

    /// A bound on the rows `row` that pass `filter`.
    pub fn max_rows(&self, row: Row, filter: &[Scalar]) -> usize {
        let paths = self.projection_paths().into_iter().filter(|&path| self.has_rows(path, row, filter));
        let rooms = paths.filter_map(|path| Some(self.memo.emitted.projection_at(path).subset()?.room));
        rooms.fold(self.form.range(row).max_rows, usize::min)
    }

    /// Whether a projection has all the rows `row` that pass `filter`.
    pub(super) fn has_rows(&self, path: AccessPath, row: Row, filter: &[Scalar]) -> bool {
        let (form, projection) = (&*self.form, self.memo.emitted.projection_at(path));
        let (range, is_of_table) = (form.range(row), form.lies_in(row, projection.table, &projection.tables));
        let Some(subset) = projection.subset().filter(|_| is_of_table) else { return is_of_table };
        // A pick may be looked for among all its candidates.
        if let Some(candidates) = &range.candidates {
            return self.has_rows(path, candidates.row, &candidates.filter);
        }
        let table = &self.memo.scratch.schema.tables[projection.table];
        let column = &table.columns[subset.column];
        let is_tested = |id: &ColumnId| stored_column(form, table, *id, row) == Some(subset.column);
        let tested = filter.iter().flat_map(Scalar::columns).find(is_tested);
        if tested.is_some_and(|id| implies_subset(&Scalar::all(filter.iter().cloned()), id, column, subset)) {
            return true;
        }
        match form.definition_of(&range.member) {
            Some(Definition::Moved { from, value, .. }) if *from != row => {
                self.has_rows(path, *from, value.conjuncts())
            }
            _ => false,
        }
    }

    /// Whether a projection has all the rows that a window looks at. The runs of a running count that it is partitioned
    /// by are cut at that count's own rows.
    pub(super) fn has_window(&self, path: AccessPath, window: &Window) -> bool {
        let has_inner = |value: &Scalar| match self.form.definition_of(value) {
            Some(Definition::Window(inner)) => self.has_window(path, inner),
            _ => true,
        };
        self.has_rows(path, window.row, &window.filter) && window.partition.iter().all(has_inner)
    }

    /// Whether `term` is true only of keys that have a row in the projection.
    pub(super) fn requires_a_row(&self, path: AccessPath, term: &Scalar) -> bool {
        match self.form.definition_of(term) {
            Some(Definition::Fold(fold)) if fold.kind == Kind::Exists => {
                fold.select.rows.iter().any(|&row| self.has_rows(path, row, &fold.select.filter))
            }
            Some(Definition::Saved(saved)) => saved.within.map(AccessPath::Projection) == Some(path),
            _ => false,
        }
    }
}

/// The number in `table` of a column that is stored in the rows `row`.
fn stored_column(form: &Form, table: &Table, id: ColumnId, row: Row) -> Option<usize> {
    match *form.definition(id) {
        Definition::Stored { row: own, column, .. } if own == row => Some(column),
        Definition::Date(own) if own == row => table.order_column,
        Definition::Moved { row: own, from, ref value } if own == row => {
            stored_column(form, table, value.as_column()?, from)
        }
        _ => None,
    }
}
