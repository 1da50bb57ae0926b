//! Joins: which way each one is done.
//!
//! | when | how | rows |
//! | --- | --- | --- |
//! | few pairs | every pair | all pairs |
//! | the right side has few rows | show each to all left rows | the left side |
//! | one side is unique on the keys | sort, merge, carry it to the other | both sides |
//! | only a summary of the matches is wanted | sort, merge, running totals | both sides |
//! | both sides lie in one timeline | count the matches, repeat one side, and fetch the other | a public bound |
//! | otherwise | the same, with a sort for each step | a public bound |

use trefoil_operators::{Table, Value};
use trefoil_sql::{ColumnId, ColumnSet, Comparison, Constant, JoinKind, Scalar};

use super::condition::Condition;
use super::{General, Side, is_holistic};

/// About the gates for each bit of each pair that it takes to repeat a row.
const GATES_TO_REPEAT: usize = 20;
/// About the gates for each row of a sort by a row's rank.
const GATES_TO_SORT_BY_RANK: usize = 2200;

impl General<'_> {
    pub(super) fn join<'r>(
        &mut self,
        kind: &JoinKind,
        mut left: Side<'r>,
        mut right: Side<'r>,
        on: &Scalar,
    ) -> Table {
        match kind {
            JoinKind::Full => return self.full_join(left, right, on),
            JoinKind::Group(aggregates) if aggregates.iter().any(|(_, aggregate)| is_holistic(aggregate)) => {
                return self.group_by_row(left, right, on, aggregates);
            }
            _ => {}
        }
        if *kind == JoinKind::Inner && left.rows < right.rows {
            std::mem::swap(&mut left, &mut right);
        }
        let terms = self.filter_sides(kind, &mut left, &mut right, on);
        let all_pairs = left.rows.saturating_mul(right.rows);
        if right.rows == 1 || all_pairs <= self.options.few_pairs {
            let pairs = self.all_pairs(&left, &right);
            return self.settle(kind, pairs, &Scalar::all(terms));
        }
        let (by_right, by_left) =
            (Condition::new(&terms, &right.columns()), Condition::new(&terms, &left.columns()));
        let is_test = matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_));
        if is_test
            && !right.is_unique_on(&by_right.keys)
            && let Some(exists) = self.has_match_among_few(&left, &right, &Scalar::all(terms.clone()))
        {
            return self.by_existence(kind, left.table, exists);
        }
        // A summary of a band takes a merge for each end. One merge can carry a unique left row to all its candidates.
        let (pairs, residual) = if right.is_unique_on(&by_right.keys) {
            (self.look_up(right, left, &by_right.keys), by_right.residual())
        } else if *kind == JoinKind::Inner && left.is_unique_on(&by_left.keys) {
            (self.look_up(left, right, &by_left.keys), by_left.residual())
        } else if !(is_test && by_right.bounds.len() > 1 && left.is_unique_on(&by_left.keys))
            && let Some(table) = self.summarised_join(kind, &left, &right, by_right.clone())
        {
            return table;
        } else if left.is_unique_on(&by_left.keys) {
            (self.fan_out(left, right, &by_left.keys), by_left.residual())
        } else if all_pairs <= self.room(&left, &right) && right.rows <= self.options.chunk_len {
            (self.all_pairs(&left, &right), Scalar::all(terms))
        } else if let Some(pairs) = self.multiply_in_place(kind, &left, &right, &by_right) {
            (pairs, by_right.residual())
        } else if *kind == JoinKind::Inner && self.is_better_repeated(&left, &right, on) {
            self.multiply(right, left, by_right)
        } else {
            self.multiply(left, right, by_left)
        };
        self.settle(kind, pairs, &residual)
    }

    /// Whether it takes fewer gates to repeat the rows of `left` and sort them among those of `right` than the other
    /// way round. Keys are not counted, since they travel with the side that is not repeated.
    fn is_better_repeated(&self, left: &Side<'_>, right: &Side<'_>, on: &Scalar) -> bool {
        let (room, keys) = (self.room(left, right), Condition::new(on.conjuncts(), &right.columns()).keys);
        let is_key =
            |id: &ColumnId| keys.iter().any(|key| [&key.source, &key.probe].contains(&&(*id).into()));
        let gates = |repeated: &Side<'_>, other: &Side<'_>| {
            let mut moving = repeated.without_derived_columns();
            moving.columns.retain(|id, _| !is_key(id));
            GATES_TO_REPEAT * moving.payload().len() * room + GATES_TO_SORT_BY_RANK * other.rows
        };
        gates(left, right) < gates(right, left)
    }

    /// Drops the rows that cannot match and need not be kept. Returns the terms that are left.
    fn filter_sides(
        &mut self,
        kind: &JoinKind,
        left: &mut Side<'_>,
        right: &mut Side<'_>,
        on: &Scalar,
    ) -> Vec<Scalar> {
        let mut terms = Vec::new();
        for term in on.conjuncts() {
            if term.can_fail() {
                terms.push(term.clone());
            } else if term.reads_only(&right.columns()) {
                right.table = right.table.filter(self.c, self.faults, term);
            } else if !term.reads_only(&left.columns()) {
                terms.push(term.clone());
            } else if matches!(kind, JoinKind::Inner | JoinKind::Semi) {
                left.table = left.table.filter(self.c, self.faults, term);
            } else {
                // As a key, it keeps the row from all matches.
                terms.push(term.clone().compare(Comparison::Eq, Scalar::TRUE));
            }
        }
        // A sort takes NULL for a value like any other.
        for key in
            Condition::new(&terms, &right.columns()).keys.iter().filter(|key| key.how == Comparison::Eq)
        {
            let null = right.table.evaluate(self.c, self.faults, &key.source).null;
            right.table.valid = self.c.and(right.table.valid, !null);
        }
        terms
    }

    fn full_join(&mut self, left: Side<'_>, right: Side<'_>, on: &Scalar) -> Table {
        let columns = &left.columns() | &right.columns();
        let kept = self.join(&JoinKind::Left, left.clone(), right.clone(), on);
        let unmatched = self.join(&JoinKind::Anti, right.clone(), left, on);
        let parts = [(kept, &columns), (unmatched, &right.columns())]
            .map(|(table, own)| widened(table, own, &columns));
        self.append(&parts)
    }
}

/// The table with its `own` columns, and NULL in the others of `all`.
fn widened(table: Table, own: &ColumnSet, all: &ColumnSet) -> Table {
    let value = |id| {
        if own.contains(id) { table.columns[id].clone() } else { Value::constant(&Constant::Null, id.ty()) }
    };
    Table { columns: all.iter().map(|id| (*id, value(id))).collect(), ..table }
}
