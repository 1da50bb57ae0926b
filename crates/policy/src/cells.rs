//! Carries supports through the operators that read cells.
//!
//! A value that is computed within one row has all the supports of what it reads. One that sums up many rows, as a
//! grand total does, has at least as many patients as the largest of them, so a small row that is not itself shown
//! hides nothing. Self-service is stricter: there it has the supports of the smallest, since a total less the rows
//! that are shown would be the row that is not.

use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnIds, ColumnSet, Comparison, Frame, Function, JoinKind, Rel,
    Scalar, Type, WindowFunction,
};

use crate::counting::aggregates_of;
use crate::{Guard, coalesce, pass_through};

/// The supports of a relation of cells. Each is one of its columns.
#[derive(Clone, Default)]
pub(crate) struct Cells {
    /// What the presence of a row rests on, and so its keys.
    pub row: ColumnSet,
    /// What each other column rests on besides.
    pub columns: BTreeMap<ColumnId, ColumnSet>,
    /// The supports that count no patient in two rows.
    pub additive: ColumnSet,
}

impl Cells {
    pub fn supports_of(&self, columns: &ColumnSet) -> ColumnSet {
        columns.iter().filter_map(|id| self.columns.get(id)).flatten().copied().collect()
    }

    fn all(&self) -> ColumnSet {
        self.columns.values().flatten().chain(&self.row).copied().collect()
    }
}

/// How a semi join, an anti join or a mark join follows from its number of matches.
pub(crate) struct Test {
    kind: JoinKind,
    matches: ColumnId,
}

/// A join that tests for matches, as one that counts them. Any other node stays as it is.
pub(crate) fn as_group_join(mut node: Rel, ids: &mut ColumnIds) -> (Rel, Option<Test>) {
    let Rel::Join { kind: kind @ (JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_)), .. } = &mut node
    else {
        return (node, None);
    };
    let matches = ids.fresh(Type::Integer);
    let kind = std::mem::replace(kind, JoinKind::Group(vec![(matches, Aggregate::count_rows())]));
    (node, Some(Test { kind, matches }))
}

/// The least of some supports, or NULL if there are none.
pub(crate) fn weakest(supports: &ColumnSet) -> Scalar {
    let mut supports: Vec<Scalar> = supports.iter().map(|&id| id.into()).collect();
    if supports.len() > 1 {
        return Scalar::Call(Function::Least, supports);
    }
    supports.pop().unwrap_or(Scalar::null(Type::Integer))
}

impl Guard<'_> {
    /// An operator whose inputs are all cells.
    pub(crate) fn of_cells(&mut self, mut node: Rel, mut inputs: Vec<Cells>) -> (Rel, Cells) {
        if let Rel::UnionAll { .. } = node {
            let cells = self.union_of_cells(&mut node, &inputs);
            return (node, cells);
        }
        let mut cells = inputs.pop().unwrap_or_default();
        match &node {
            Rel::Project { columns, .. } => {
                cells.columns =
                    columns.iter().map(|(id, value)| (*id, cells.supports_of(&value.columns()))).collect();
                cells.all().into_iter().for_each(|support| pass_through(&mut node, support));
            }
            Rel::Filter { .. } | Rel::Sort { limit: Some(_), .. } | Rel::Sort { offset: 1.., .. } => {
                cells.row.extend(cells.supports_of(&node.columns_read()));
            }
            Rel::Window { .. } => return self.window_of_cells(node, cells),
            Rel::Aggregate { .. } => return self.aggregate_of_cells(node, Cells::default(), &cells),
            Rel::Join { kind, .. } if kind.keeps_right_columns() => {
                return self.join_of_cells(node, inputs.remove(0), cells);
            }
            Rel::Join { .. } => return self.aggregate_of_cells(node, inputs.remove(0), &cells),
            _ => {}
        }
        (node, cells)
    }

    /// Undoes [`as_group_join`].
    pub(crate) fn tested(&mut self, node: Rel, mut cells: Cells, test: Option<Test>) -> (Rel, Cells) {
        let Some(Test { kind, matches }) = test else { return (node, cells) };
        let has_match = Scalar::from(matches).compare(Comparison::Gt, Scalar::integer(0));
        let supports = cells.columns.remove(&matches).unwrap_or_default();
        if let JoinKind::Mark(mark) = kind {
            cells.columns.insert(mark, supports);
            return (node.extend(vec![(mark, has_match)]), cells);
        }
        cells.row.extend(supports);
        (node.filter(if kind == JoinKind::Semi { has_match } else { !has_match }), cells)
    }

    /// Notes that `node` puts the `cells` of `input` into rows, where nothing follows their supports.
    ///
    /// A scalar subquery bears on the whole answer. Other cells are matched with rows, whose patients are counted.
    pub(crate) fn read_into_rows(&mut self, node: &Rel, input: &Rel, cells: &Cells) {
        let supports = cells.all();
        if supports.is_empty() {
            return;
        }
        if matches!(node, Rel::UnionAll { .. }) {
            self.disclosure.shows_zeros = false;
        } else if input.is_unique_on(&ColumnSet::new()) {
            let (id, least) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Min, weakest(&supports)));
            let (rel, names) = input.clone().aggregate(Vec::new(), vec![(id, least)]).duplicate(self.ids);
            self.overall.push((rel, names[&id]));
        }
    }

    fn union_of_cells(&mut self, union: &mut Rel, inputs: &[Cells]) -> Cells {
        let Rel::UnionAll { columns, .. } = union.clone() else { unreachable!("it is a union") };
        let mut made: BTreeMap<Vec<ColumnSet>, ColumnId> = BTreeMap::new();
        let mut united = |each: Vec<ColumnSet>| {
            if each.iter().all(ColumnSet::is_empty) {
                return ColumnSet::new();
            }
            let values = each.iter().map(weakest).collect();
            ColumnSet::from([*made.entry(each).or_insert_with(|| self.add_to_union(union, values))])
        };
        let row = united(inputs.iter().map(|cells| cells.row.clone()).collect());
        let mut cells = Cells { row, ..Cells::default() };
        for (id, sources) in columns {
            let each =
                inputs.iter().zip(sources).map(|(cells, id)| cells.supports_of(&ColumnSet::from([id])));
            cells.columns.insert(id, united(each.collect()));
        }
        cells
    }

    fn join_of_cells(&mut self, node: Rel, left: Cells, right: Cells) -> (Rel, Cells) {
        let Rel::Join { kind, left: ours, right: theirs, on } = &node else { unreachable!("it is a join") };
        let mut row = &left.row | &(&left.supports_of(&on.columns()) | &right.supports_of(&on.columns()));
        // A row that may have one match or none is there either way.
        let is_lookup = *kind == JoinKind::Single || *kind == JoinKind::Left && theirs.matches_once(on);
        row.extend(right.row.iter().filter(|_| !is_lookup));

        let (mut columns, mut supports) = (BTreeMap::new(), Vec::new());
        let sides = [(ours, left, *kind == JoinKind::Full), (theirs, right, *kind != JoinKind::Inner)];
        for (side, cells, may_be_absent) in sides {
            for id in side.columns() {
                let mut own = cells.columns.get(&id).cloned().unwrap_or_default();
                if may_be_absent {
                    own =
                        (&own | &cells.row).into_iter().map(|it| self.or_nobody(&mut supports, it)).collect();
                }
                columns.insert(id, own);
            }
        }
        (node.extend(supports), Cells { row, columns, additive: ColumnSet::new() })
    }

    /// A support that is NULL where there is no row, as one that is 0 there if none must look like a few.
    fn or_nobody(&mut self, supports: &mut Vec<(ColumnId, Scalar)>, support: ColumnId) -> ColumnId {
        if self.disclosure.shows_zeros {
            return support;
        }
        self.find_or_add(supports, coalesce(support.into(), Scalar::integer(0)), Type::Integer)
    }

    /// The support of an aggregate of many rows, from one of theirs.
    fn combined(&self, rows: &Cells, support: ColumnId, of: &Aggregate) -> Aggregate {
        // The least of some counts is one of them, and likely the small one.
        let is_counted =
            of.argument.as_column().is_some_and(|id| rows.columns.get(&id).is_some_and(|it| !it.is_empty()));
        let function = if self.is_self_service || of.function == AggregateFunction::Min && is_counted {
            AggregateFunction::Min
        } else if rows.additive.contains(&support) {
            AggregateFunction::Sum
        } else {
            AggregateFunction::Max
        };
        let is_present = if of.argument.can_fail() { Scalar::TRUE } else { !of.argument.clone().is_null() };
        let filter = trefoil_sql::simplify(Scalar::all([of.filter.clone(), is_present]));
        Aggregate { filter, ..Aggregate::new(function, support.into()) }
    }

    /// An aggregate of `rows`; or a join that adds such aggregates to `cells`.
    fn aggregate_of_cells(&mut self, node: Rel, mut cells: Cells, rows: &Cells) -> (Rel, Cells) {
        let (mut node, test) = as_group_join(node, self.ids);
        let grouped_by = match &node {
            Rel::Aggregate { keys, .. } => keys.iter().copied().collect(),
            Rel::Join { on, .. } => on.columns(),
            _ => unreachable!("nothing else has aggregates"),
        };
        let is_join = matches!(node, Rel::Join { .. });
        let (aggregates, mut supports) = (aggregates_of(&mut node), Vec::new());
        for (id, aggregate) in aggregates.clone() {
            let read = &grouped_by | &aggregate.scalars().into_iter().flat_map(Scalar::columns).collect();
            let mut own = cells.supports_of(&read);
            for support in &rows.row | &rows.supports_of(&read) {
                let combined =
                    self.find_or_add(aggregates, self.combined(rows, support, &aggregate), Type::Integer);
                let combined = self.or_nobody(&mut supports, combined);
                cells.additive.extend((!is_join && rows.additive.contains(&support)).then_some(combined));
                own.insert(combined);
            }
            cells.columns.insert(id, own);
        }
        if !is_join && !grouped_by.is_empty() {
            for support in &rows.row | &rows.supports_of(&grouped_by) {
                let combined = self.combined(rows, support, &Aggregate::count_rows());
                cells.row.insert(self.find_or_add(aggregates, combined, Type::Integer));
            }
        }
        self.tested(node.extend(supports), cells, test)
    }

    fn window_of_cells(&mut self, mut node: Rel, mut cells: Cells) -> (Rel, Cells) {
        let Rel::Window { partition, order, functions, .. } = &mut node else {
            unreachable!("it is a window")
        };
        let placed_by = partition.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        let (partition, mut strictest, mut supports) = (partition.clone(), Vec::new(), Vec::new());
        let rows = cells.clone();
        for (id, function) in functions.clone() {
            let read = function.scalars().into_iter().flat_map(Scalar::columns).collect();
            let mut own = rows.supports_of(&placed_by);
            if self.is_self_service {
                for support in &(&rows.row | &own) | &rows.supports_of(&read) {
                    let least = WindowFunction::Aggregate(
                        Aggregate::new(AggregateFunction::Min, support.into()),
                        Frame::WHOLE,
                    );
                    own.insert(self.find_or_add(&mut strictest, least, Type::Integer));
                }
            } else {
                for support in &rows.row | &rows.supports_of(&read) {
                    let Some(moved) = self.over_the_same_rows(&rows, support, &function) else { continue };
                    let moved = self.find_or_add(functions, moved, Type::Integer);
                    own.insert(self.or_nobody(&mut supports, moved));
                }
            }
            cells.columns.insert(id, own);
        }
        if !strictest.is_empty() {
            node = Rel::Window { input: Box::new(node), partition, order: Vec::new(), functions: strictest };
        }
        (node.extend(supports), cells)
    }

    /// The support of what `function` takes from other rows. A rank takes no value from them.
    fn over_the_same_rows(
        &self,
        rows: &Cells,
        support: ColumnId,
        function: &WindowFunction,
    ) -> Option<WindowFunction> {
        Some(match function {
            WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => return None,
            &WindowFunction::Shift { offset, .. } => {
                WindowFunction::Shift { argument: support.into(), offset, default: support.into() }
            }
            &WindowFunction::FirstValue(_, frame) => WindowFunction::FirstValue(support.into(), frame),
            &WindowFunction::LastValue(_, frame) => WindowFunction::LastValue(support.into(), frame),
            WindowFunction::Aggregate(of, frame) => {
                WindowFunction::Aggregate(self.combined(rows, support, of), *frame)
            }
        })
    }
}
