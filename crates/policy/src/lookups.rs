//! Rule 4 for inner joins of cells. A side that has at most one match for each row of the other only decides whether that
//! row is there. So a small match must not leave a large row out.

use trefoil_sql::{ColumnId, ColumnSet, Function, JoinKind, Rel, Scalar};

use crate::counting::least;
use crate::joins::can_repeat;
use crate::self_service::matches_once;
use crate::support::{Set, Support, Supports};
use crate::{Guard, Place, Side};

impl Guard<'_> {
    /// Where zeros are hidden, fails the query if a large row has a small match or none. Elsewhere, returns the own patients
    /// of the sides whose rows look up the other's, for [`Guard::owned_by_any`].
    pub(crate) fn looked_up(&mut self, sides: &[Side; 2], on: &Scalar, place: Place) -> Option<Vec<Set>> {
        if !self.disclosure.suppresses || place == Place::Value || sides.iter().any(|it| it.1.own.is_empty())
        {
            return None;
        }
        // Keys can be unique without being seen to be, as labels are. If neither side is seen to be looked up, either may be.
        let is_unique = sides.each_ref().map(|side| is_looked_up(&side.0, on));
        let owners = (0..2).filter(|&at| {
            is_unique[1 - at] || !is_unique[at] || has_no_other_keys(&sides[1 - at].0, on.columns())
        });
        if self.disclosure.shows_zeros {
            return Some(owners.map(|at| sides[at].1.own.clone()).collect());
        }
        let reads_keys = |term: &&Scalar| sides.iter().all(|it| it.1.of_value(term).is_empty());
        let on_keys = Scalar::all(on.conjuncts().iter().filter(reads_keys).cloned());
        for at in owners {
            let ((ours, rows), (theirs, matches)) = (&sides[at], &sides[1 - at]);
            let on = if is_looked_up(theirs, &on_keys) { &on_keys } else { on };
            let large = unfiltered(theirs.clone(), &theirs.columns()).filter(!self.is_left_out(matches));
            let unmatched = ours.clone().join(JoinKind::Anti, large, on.clone());
            self.withhold_if_any(&unmatched, !self.is_left_out(rows));
        }
        None
    }

    /// Leaves a row of a `join` out only if all its `owners` are small. Any other that has a small side is doubtful.
    pub(crate) fn owned_by_any(
        &mut self,
        join: &mut Rel,
        rows: &mut Supports,
        owners: Vec<Set>,
        place: Place,
    ) {
        rows.chosen_by.append(&mut rows.own);
        if let [own] = &owners[..] {
            rows.own = own.clone();
        } else {
            // This only bounds either side from above, and so does its sum. The sides themselves say what may be shown.
            let each = owners.iter().map(|own| least(own.iter().map(|it| it.high())));
            let most = Support::exactly(
                join.materialize(Scalar::Call(Function::Greatest, each.collect()), self.ids),
            );
            rows.own.insert(most);
            rows.additive.insert(most);
        }
        self.check(join, rows, place);
    }
}

fn is_looked_up(cells: &Rel, on: &Scalar) -> bool {
    !can_repeat(cells, on) || matches_once(cells, on)
}

/// Whether the columns that are `read` of some groups are made of all their keys, and so may be other names for them.
fn has_no_other_keys(cells: &Rel, read: ColumnSet) -> bool {
    match cells {
        Rel::Aggregate { keys, .. } => keys.iter().all(|key| read.contains(key)),
        Rel::Project { input, columns } => has_no_other_keys(input, sources(columns, &read)),
        _ => cells.inputs().first().is_some_and(|input| has_no_other_keys(input, read)),
    }
}

/// What a projection needs for those of its `columns` that are `read`.
pub(crate) fn sources(columns: &[(ColumnId, Scalar)], read: &ColumnSet) -> ColumnSet {
    columns.iter().filter(|it| read.contains(&it.0)).flat_map(|it| it.1.columns()).collect()
}

/// Some groups with those that a `HAVING` has dropped, unless a column that is `read` could fail for them. A large group may
/// decide on a row by its cells.
pub(crate) fn unfiltered(cells: Rel, read: &ColumnSet) -> Rel {
    match cells {
        Rel::Filter { input, .. } => unfiltered(*input, read),
        Rel::Project { input, columns }
            if columns.iter().all(|(id, value)| !read.contains(id) || !value.can_fail()) =>
        {
            unfiltered(*input, &sources(&columns, read)).project(columns)
        }
        cells => cells,
    }
}
