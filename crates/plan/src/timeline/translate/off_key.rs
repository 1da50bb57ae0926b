//! Joins that are not on the key, but on columns that the timeline has a stored order of.
//!
//! Such a join is done for every row of one stored table, by the operators that need no timeline. Its answer comes back
//! to those rows, and is from then on like one more of their columns.

use trefoil_sql::{ColumnId, ColumnSet, JoinKind, Rel, Scalar, Type};

use super::{Branch, Translator};
use crate::timeline::logical::form::{Definition, Row};
use crate::timeline::{Obstacle, Planned};

/// The row of a branch that a join reads.
struct Probe {
    row: Row,
    table: usize,
    /// The columns of that table that it reads.
    columns: Vec<(ColumnId, usize)>,
}

impl Translator<'_, '_> {
    /// A join that gives each left row once at most.
    pub fn join_off_key(
        &mut self,
        kind: &JoinKind,
        left: Vec<Branch>,
        right: &Rel,
        on: &Scalar,
        needed: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        if self.lowering.sizes.orders_of(self.memo.table_group()).next().is_none() {
            return Err(Obstacle::JoinOffKey);
        }
        let mark = self.lowering.ids.fresh(Type::Boolean);
        let (kind, right, kept) = match kind {
            JoinKind::Semi => (JoinKind::Mark(mark), right.clone(), mark.into()),
            JoinKind::Anti => (JoinKind::Mark(mark), right.clone(), !Scalar::from(mark)),
            JoinKind::Mark(_) | JoinKind::Group(_) => (kind.clone(), right.clone(), Scalar::TRUE),
            JoinKind::Left | JoinKind::Single if right.matches_once(on) => {
                (JoinKind::Left, right.clone(), Scalar::TRUE)
            }
            JoinKind::Inner if right.matches_once(on) => {
                (JoinKind::Left, right.clone().extend(vec![(mark, Scalar::TRUE)]), mark.into())
            }
            _ => return Err(Obstacle::JoinOffKey),
        };
        let mut scalars = vec![on];
        if let JoinKind::Group(aggregates) = &kind {
            scalars.extend(aggregates.iter().flat_map(|(_, aggregate)| aggregate.scalars()));
        }
        // They will meet rows that the branch does not have.
        if scalars.iter().any(|scalar| scalar.can_fail()) || (left.len() > 1 && right.has_open_ties()) {
            return Err(Obstacle::JoinOffKey);
        }
        let read = &ColumnSet::from_iter(scalars.into_iter().flat_map(Scalar::columns)) - &right.columns();
        let mut joined = Vec::new();
        for mut branch in left {
            let Probe { row, table, columns } = self.probe(&branch, &read).ok_or(Obstacle::JoinOffKey)?;
            let join = Rel::Scan { table, columns }.join(kind.clone(), right.clone(), on.clone());
            let answers = &(&join.columns() - &read) & &(needed | &kept.columns());
            let rows = self.lowering.join_in_place(&join, &answers).ok_or(Obstacle::JoinOffKey)?;
            for id in answers {
                let number = self.parameter(rows.columns[&id].clone(), rows.shape);
                branch.columns.insert(id, self.form.define(Definition::Given { row, number }, id.ty()));
            }
            joined.push(branch);
        }
        Ok(self.filter(joined, &kept))
    }

    /// The row that has all the columns `read` as they are stored, if one of those leads a stored order.
    fn probe(&self, branch: &Branch, read: &ColumnSet) -> Option<Probe> {
        let (schema, sizes) = (self.lowering.schema, self.lowering.sizes);
        let definition = |id: &ColumnId| self.form.definition_of(&branch.columns[id]);
        let (row, table) = read.iter().find_map(|id| {
            let &Definition::Stored { row, table, column, .. } = definition(id)? else { return None };
            let planes = &schema.table_layout(table).columns[column].value;
            let leads = sizes.orders_of(self.memo.table_group()).any(|order| order.columns[0] == *planes);
            (leads && branch.select.rows.contains(&row)).then_some((row, table))
        })?;
        let stored = |id: &ColumnId| match *definition(id)? {
            Definition::Stored { row: own, column, .. } if own == row => Some(column),
            Definition::Date(own) if own == row => schema.tables[table].order_column,
            Definition::Key => schema.tables[table].key_column,
            _ => None,
        };
        let columns = read.iter().map(|id| Some((*id, stored(id)?))).collect::<Option<_>>()?;
        Some(Probe { row, table, columns })
    }
}
