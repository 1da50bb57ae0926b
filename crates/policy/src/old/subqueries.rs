//! Cells that are read into rows, as a scalar subquery's are. No support travels with them there, so the answer rests on
//! a copy of them: as far as they feed it, or all of it if they decide which rows there are.

use std::collections::BTreeMap;

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, ColumnSet, JoinKind, Rel, Scalar, Type};

use crate::old::Guard;
use crate::old::cells::{Cells, weakest};

/// A relation of one row, with supports of the answer.
pub(crate) struct Overall {
    rel: Rel,
    /// Each with the columns that rest on it, in the query's own tree. With `None`, the whole answer does.
    supports: Vec<(ColumnId, Option<ColumnSet>)>,
}

/// Cells of at most one row, which a join has put beside other cells.
pub(crate) struct Shared {
    pub rel: Rel,
    /// Its supports that have not been checked yet: each as it is named after the join, and in `rel`.
    pub supports: BTreeMap<ColumnId, ColumnId>,
}

impl Guard<'_> {
    /// Withholds the answer if a small [`Shared`] row decides which `cells` there are, and so would take them all.
    /// That row alone decides the error. One that is missing fails too, since its small cells may have filtered it out.
    pub(crate) fn check_shared(&mut self, cells: &Cells) {
        let (deciding, mut shared) = (&cells.row - &cells.repeating, std::mem::take(&mut self.shared));
        for Shared { rel, supports } in &mut shared {
            // One that is unknown fails the query by itself.
            let own = supports.extract_if(.., |id, _| deciding.contains(id));
            let are_small = Vec::from_iter(own.map(|(_, id)| self.is_small(self.at_most(id.into()))));
            if !are_small.is_empty() {
                self.withhold_unless_any(rel, !Scalar::any(are_small));
            }
        }
        self.shared = shared;
    }

    /// Makes every value of the answer depend on a `support` in a copy of `rel`, which has one row.
    pub(crate) fn rest_answer_on(&mut self, rel: &Rel, support: ColumnId) {
        self.rest_on_copy(rel, vec![(support, None)]);
    }

    fn rest_on_copy(&mut self, rel: &Rel, supports: Vec<(ColumnId, Option<ColumnSet>)>) {
        self.copies_ties |= rel.has_open_ties();
        let (rel, names) = rel.duplicate(self.ids);
        let supports = supports.into_iter().map(|(id, columns)| (names[&id], columns)).collect();
        self.overall.push(Overall { rel, supports });
    }

    /// Notes that a join puts the `cells` of its `input` into rows.
    pub(crate) fn read_into_rows(&mut self, input: &Rel, cells: &Cells) {
        let mut readers: BTreeMap<&ColumnSet, Option<ColumnSet>> = BTreeMap::new();
        for (id, supports) in cells.columns.iter().filter(|(id, _)| !self.flags.contains(id)) {
            readers.entry(supports).or_default().get_or_insert_default().insert(*id);
        }
        readers.insert(&cells.row, None);
        let (mut least, mut supports) = (Vec::new(), Vec::new());
        for (own, columns) in readers.into_iter().filter(|(own, _)| !own.is_empty()) {
            let id = self.ids.fresh(Type::Integer);
            least.push((id, Aggregate::new(AggregateFunction::Min, weakest(own))));
            supports.push((id, columns));
        }
        if !supports.is_empty() {
            self.rest_on_copy(&input.clone().aggregate(Vec::new(), least), supports);
        }
    }

    /// Adds some `overall` supports to some `rows` of the answer, which is `sorted_by` some columns.
    pub(crate) fn with_overall_supports(
        &mut self,
        rows: Rel,
        cells: &mut Cells,
        sorted_by: &ColumnSet,
        overall: Vec<Overall>,
    ) -> Rel {
        // The one row of an aggregate is there whatever it has read. A row of a public table need not be.
        let (mut rels, was_public) = (Vec::new(), cells.is_public());
        for Overall { rel, supports } in overall {
            let (mut deciding, has_rows) = (Vec::new(), was_public || !cells.row.is_empty());
            for (support, columns) in supports {
                let fed = columns
                    .and_then(|columns| fed_by(&rows, columns))
                    .filter(|fed| fed.is_disjoint(sorted_by));
                if let Some(fed) = fed {
                    (&fed & &rows.columns())
                        .into_iter()
                        .for_each(|id| _ = cells.columns.entry(id).or_default().insert(support));
                } else {
                    // One that is unknown fails the query by itself.
                    let is_few = self.is_few(self.at_most(support.into()));
                    deciding.extend((has_rows && self.disclosure.suppresses).then_some(is_few));
                    let all = cells.columns.values_mut().chain([&mut cells.row]);
                    all.filter(|own| !own.is_empty()).for_each(|own| _ = own.insert(support));
                    cells.row.extend(was_public.then_some(support));
                }
            }
            // Every row would go, however large.
            if !deciding.is_empty() {
                self.withhold_if_any(&rel, Scalar::any(deciding));
            }
            rels.push(rel);
        }
        let beside = |left: Rel, right| left.join(JoinKind::Inner, right, Scalar::TRUE);
        rels.into_iter().reduce(beside).into_iter().fold(rows, beside)
    }
}

/// Some `columns` of a tree, and all that are computed from them. `None` if one of those decides which rows there are.
pub(crate) fn fed_by(node: &Rel, columns: ColumnSet) -> Option<ColumnSet> {
    let mut fed = node.inputs().into_iter().try_fold(columns, |fed, input| fed_by(input, fed))?;
    let reads = |scalars: Vec<&Scalar>| scalars.into_iter().any(|it| !it.columns().is_disjoint(&fed));
    let of_aggregates = |all: &[(ColumnId, Aggregate)]| {
        Vec::from_iter(all.iter().filter(|(_, it)| reads(it.scalars())).map(|(id, _)| *id))
    };
    let made = match node {
        _ if node.columns_read().is_disjoint(&fed) => Vec::new(),
        Rel::Project { columns, .. } => {
            columns.iter().filter(|(_, it)| reads(vec![it])).map(|(id, _)| *id).collect()
        }
        Rel::UnionAll { columns, .. } => columns
            .iter()
            .filter(|(_, ids)| ids.iter().any(|id| fed.contains(id)))
            .map(|(id, _)| *id)
            .collect(),
        Rel::Aggregate { keys, aggregates, .. } if !keys.iter().any(|key| fed.contains(key)) => {
            of_aggregates(aggregates)
        }
        Rel::Window { .. } | Rel::Join { kind: JoinKind::Group(_) | JoinKind::Mark(_), .. } => {
            node.columns_made()
        }
        _ => return None,
    };
    fed.extend(made);
    Some(fed)
}
