//! `COUNT(DISTINCT (a, b))` is a count of the first row of each pair. Which row is first makes no difference to it, so
//! the patients of all the rows are behind it, as they are behind `COUNT(DISTINCT a)`.

use trefoil_sql::{Aggregate, ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar, WindowFunction};

use crate::Guard;
use crate::counting::count_of;

/// A `count` of the different values that some `members` have together, in the rows that pass a `filter`.
pub(crate) struct DistinctRows {
    pub count: Aggregate,
    pub members: ColumnSet,
    pub filter: Scalar,
}

impl Guard<'_> {
    /// `COUNT(*)` of the distinct values of `x` as `COUNT(DISTINCT x)`, so that nobody is counted for each value first.
    /// Self-service does count them, since a small group masks that count.
    pub(crate) fn with_values_counted(&self, node: Rel) -> Rel {
        if let Rel::Aggregate { input, keys, aggregates } = &node
            && let ([], [(id, count)]) = (&keys[..], &aggregates[..])
            && let Rel::Aggregate { input: rows, keys, aggregates } = &**input
            && let (&[value], []) = (&keys[..], &aggregates[..])
            && *count == Aggregate::count_rows()
            && (!self.is_self_service() || self.has_patient(&[value].into(), rows))
            && rows.not_null(self.schema).contains(&value)
        {
            return (**rows).clone().aggregate(Vec::new(), vec![(*id, count_of(value))]);
        }
        node
    }

    /// Notes those of the node's aggregates that count distinct rows, and lets them read all the rows.
    pub(crate) fn note_distinct_rows(&mut self, mut node: Rel) -> Rel {
        let (input, keys, aggregates) = match &mut node {
            Rel::Aggregate { input, keys, aggregates } => (input, keys.iter().copied().collect(), aggregates),
            Rel::Join { kind: JoinKind::Group(aggregates), right, on, .. } => {
                let keys = &on.columns() & &right.columns();
                (right, keys, aggregates)
            }
            _ => return node,
        };
        // The normal form has moved what all the aggregates demand into a filter.
        if let Rel::Filter { input: rows, predicate } = &mut **input {
            let filtered = |it: &Aggregate| Aggregate {
                filter: Scalar::all([predicate.clone(), it.filter.clone()]),
                ..it.clone()
            };
            let are_all =
                aggregates.iter().all(|(_, it)| self.as_distinct_rows(&filtered(it), &keys, rows).is_some());
            let is_one_term = predicate.conjuncts().len() == 1;
            if are_all && is_one_term && !aggregates.is_empty() && numbered_by(predicate, rows).is_some() {
                aggregates.iter_mut().for_each(|(_, it)| *it = filtered(it));
                **input = rows.take();
            }
        }
        let found =
            Vec::from_iter(aggregates.iter().filter_map(|(_, it)| self.as_distinct_rows(it, &keys, input)));
        self.known.distinct_rows.extend(found);
        node
    }

    fn as_distinct_rows(&self, count: &Aggregate, keys: &ColumnSet, rows: &Rel) -> Option<DistinctRows> {
        let terms = count.filter.conjuncts();
        let (is_first, partition) = terms.iter().find_map(|term| Some((term, numbered_by(term, rows)?)))?;
        let filter = Scalar::all(terms.iter().filter(|term| *term != is_first).cloned());
        let is_count = *count == Aggregate { filter: count.filter.clone(), ..Aggregate::count_rows() };
        let is_alike = keys.is_subset(&partition) && filter.reads_only(&partition) && !filter.can_fail();
        // With the patient among the members, each has a first row already.
        if self.is_self_service() || !is_count || !is_alike || self.has_patient(&partition, rows) {
            return None;
        }
        let members = &(&partition - keys) - &filter.columns();
        Some(DistinctRows { count: count.clone(), members, filter })
    }

    fn has_patient(&self, wanted: &ColumnSet, rows: &Rel) -> bool {
        if let Rel::Shared { source, columns } = rows {
            let own = columns.iter().filter(|(id, _)| wanted.contains(id)).map(|(_, own)| *own);
            return self.has_patient(&own.collect(), &source.rel);
        }
        let Rel::Scan { table, columns } = rows else {
            return rows.inputs().into_iter().any(|input| self.has_patient(wanted, input));
        };
        let patient = self.schema.tables[*table].counted_column();
        columns.iter().any(|(id, place)| patient == Some(*place) && wanted.contains(id))
    }
}

/// The partition of one of the windows at the top of `rows`, if `term` is true of just the first row in each.
fn numbered_by(term: &Scalar, rows: &Rel) -> Option<ColumnSet> {
    let Rel::Window { input, partition, functions, .. } = rows else { return None };
    let is_first = |id: ColumnId| *term == Scalar::from(id).compare(Comparison::Eq, Scalar::integer(1));
    if functions.iter().any(|(id, function)| *function == WindowFunction::RowNumber && is_first(*id)) {
        return Some(partition.iter().copied().collect());
    }
    numbered_by(term, input)
}
