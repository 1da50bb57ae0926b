//! Exact counts of the patients behind many cells, who may be in several of them.
//!
//! A cell has only the number of its patients. To count those of many, a copy of the cells is joined back, by its keys,
//! to the rows that it was made of. Where a join has repeated the cells, that would list pairs, so `estimates` takes over.

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnSet, Comparison, Frame, FrameUnit, JoinKind, Rel,
    Scalar, SortKey, Type, WindowFunction,
};

use crate::old::cells::Cells;
use crate::old::counting::{Counted, Counts};
use crate::old::rows::Patient;
use crate::old::{Guard, coalesce};

/// The rows that some cells were made of. They have the ids of the query's own, so only a copy may be added to it.
pub(crate) struct Source {
    pub rows: Rel,
    /// Each key of the cells, and the same in the rows.
    pub keys: Vec<(ColumnId, ColumnId)>,
}

/// Whom a support counts: the `patient` of each row of its cell that meets a `condition`.
#[derive(Clone)]
pub(crate) struct Members {
    pub source: Rc<Source>,
    pub patient: Patient,
    pub condition: Scalar,
}

impl Members {
    pub fn keys(&self) -> impl Iterator<Item = ColumnId> {
        self.source.keys.iter().map(|(key, _)| *key)
    }
}

/// A support, `id`, that is still to be counted: the `members` of the cells that pass a `filter`.
pub(crate) struct Recount {
    id: ColumnId,
    members: Members,
    filter: Scalar,
    /// The greatest support among those cells.
    largest: ColumnId,
}

impl Guard<'_> {
    /// The support of the cells that pass a `filter`, which is one of the `recounts` from now on.
    pub(crate) fn recount(
        &mut self,
        recounts: &mut Vec<Recount>,
        members: &Members,
        filter: Scalar,
        largest: ColumnId,
    ) -> ColumnId {
        if let Some(known) = recounts.iter().find(|known| known.largest == largest) {
            return known.id;
        }
        let id = self.ids.fresh(Type::Integer);
        recounts.push(Recount { id, members: members.clone(), filter, largest });
        id
    }

    /// Adds the `recounts` to `node`, which is an aggregate of cells, and notes their members among its own `cells`.
    pub(crate) fn recounted(&mut self, mut node: Rel, mut recounts: Vec<Recount>, cells: &mut Cells) -> Rel {
        let Some(first) = recounts.first() else { return node };
        let Rel::Aggregate { input, keys, .. } = &node else { unreachable!("a join has no recounts") };
        let (input, keys, mut next) = ((**input).clone(), keys.clone(), Some(first.members.source.clone()));
        while let Some(source) = next {
            let own = Vec::from_iter(recounts.extract_if(.., |it| Rc::ptr_eq(&it.members.source, &source)));
            let (rows, names, taken) = self.joined_back(&source, &input, own.iter().map(|it| &it.filter));
            let keys = Vec::from_iter(keys.iter().map(|key| (*key, names[key])));
            let (source, mut counts) = (Rc::new(Source { rows, keys }), Counts::default());
            let mut found = Vec::new();
            for (recount, taken) in own.iter().zip(taken) {
                let Members { patient, condition, .. } = recount.members.clone();
                let condition = Scalar::all([taken.into(), condition]);
                let who = Counted { patient: Some(&patient), is_unique: false };
                found.push(self.count(&mut counts, who, condition.clone()));
                cells.members.insert(recount.id, Members { source: source.clone(), patient, condition });
            }
            let counted = counts.put_in(
                source.rows.clone().aggregate(source.keys.iter().map(|it| it.1).collect(), Vec::new()),
            );
            let found = self.beside_cells(&mut node, &source, counted, found);
            let supports = own
                .iter()
                .zip(found)
                .map(|(it, count)| (it.id, self.at_least_largest(count.into(), it.largest)));
            node = node.extend(supports.collect());
            next = recounts.first().map(|it| it.members.source.clone());
        }
        node
    }

    /// The support of the cells in a `frame` of a `window` that pass a `filter`, if the frame reaches an end of its
    /// partition. Each cell gets the number of those who are in no cell nearer that end, and those numbers add up.
    pub(crate) fn recounted_over(
        &mut self,
        window: &mut Rel,
        frame: Frame,
        members: &Members,
        filter: &Scalar,
        cells: &Rel,
    ) -> Option<Scalar> {
        let Rel::Window { input, partition, order, functions } = window else {
            unreachable!("it is a window")
        };
        let placed_by: ColumnSet =
            partition.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        let is_whole = (frame.start, frame.end) == (Bound::Unbounded, Bound::Unbounded);
        let has_an_end = frame.start == Bound::Unbounded || frame.end == Bound::Unbounded;
        // Of peers, a count of rows may take another than the one that has the patient first.
        let keeps_peers = is_whole || frame.unit == FrameUnit::Range || cells.is_unique_on(&placed_by);
        if !has_an_end
            || !keeps_peers
            || members.patient.among.is_some()
            || !members.patient.or_else.is_empty()
        {
            return None;
        }
        let (rows, names, taken) = self.joined_back(&members.source, cells, [filter].into_iter());
        let (patient, is_reversed) = (members.patient.column, frame.start != Bound::Unbounded);
        let from_the_end = |key: &SortKey| SortKey {
            column: names[&key.column],
            descending: key.descending != is_reversed,
            nulls_first: key.nulls_first != is_reversed,
        };
        let [number, new] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let is_member = [taken[0].into(), members.condition.clone(), !Scalar::from(patient).is_null()];
        let numbered = Rel::Window {
            input: Box::new(rows.filter(Scalar::all(is_member))),
            partition: partition.iter().map(|key| names[key]).chain([patient]).collect(),
            order: order.iter().map(from_the_end).collect(),
            functions: vec![(number, WindowFunction::RowNumber)],
        };
        let firsts = numbered.filter(Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1)));
        let theirs = members.source.keys.iter().map(|(_, key)| *key).collect();
        let counted = firsts.aggregate(theirs, vec![(new, Aggregate::count_rows())]);
        let new = self.beside_cells(input, &members.source, counted, vec![new.into()])[0];
        let total = Aggregate::new(AggregateFunction::Sum, new.into());
        Some(self.find_or_add(functions, WindowFunction::Aggregate(total, frame), Type::Integer).into())
    }

    /// The support from a `count` of members. The `largest` of their cells can say that there is something to hide where
    /// nobody is counted, or that there are enough where the count is unknown.
    pub(crate) fn at_least_largest(&self, count: Scalar, largest: ColumnId) -> Scalar {
        let is_nobody =
            coalesce(count.clone(), Scalar::integer(0)).compare(Comparison::Eq, Scalar::integer(0));
        Scalar::any([is_nobody, !self.is_small(largest.into())]).choose(largest.into(), self.capped(count))
    }

    /// Adds to the `cells` of a `source` some `counts`, which read a copy of those cells that has been `counted`.
    fn beside_cells(
        &mut self,
        cells: &mut Rel,
        source: &Source,
        mut counted: Rel,
        counts: Vec<Scalar>,
    ) -> Vec<ColumnId> {
        let counts = Vec::from_iter(counts.into_iter().map(|count| counted.materialize(count, self.ids)));
        let (counted, names) = counted.duplicate(self.ids);
        let on = same_keys(source.keys.iter().map(|(ours, theirs)| (*ours, names[theirs])));
        let only = |count| {
            (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Max, names[count].into()))
        };
        let counts = Vec::from_iter(counts.iter().map(only));
        let added = counts.iter().map(|(id, _)| *id).collect();
        *cells = cells.take().join(JoinKind::Group(counts), counted, on);
        added
    }

    /// The rows of `source`, each beside a copy of its cell; the ids in that copy; and a column for each of the `filters`.
    fn joined_back<'f>(
        &mut self,
        source: &Source,
        cells: &Rel,
        filters: impl Iterator<Item = &'f Scalar>,
    ) -> (Rel, BTreeMap<ColumnId, ColumnId>, Vec<ColumnId>) {
        self.copies_ties |= cells.has_open_ties();
        let (mut copy, names) = cells.duplicate(self.ids);
        let taken = filters.map(|filter| copy.materialize(filter.clone().rename(&names), self.ids)).collect();
        let on = same_keys(source.keys.iter().map(|(ours, theirs)| (*theirs, names[ours])));
        (source.rows.clone().join(JoinKind::Inner, copy, on), names, taken)
    }
}

fn same_keys(keys: impl Iterator<Item = (ColumnId, ColumnId)>) -> Scalar {
    Scalar::all(keys.map(|(left, right)| Scalar::from(left).compare(Comparison::NotDistinct, right.into())))
}
