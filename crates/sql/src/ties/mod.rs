//! Breaks the ties that SQL leaves open by the rows' own values.
//!
//! Which of several peers a LIMIT keeps, or a window function meets first, would otherwise turn on how the rows are
//! stored and on the method that the planner takes. Two copies of one relation could then differ, and the stored order
//! would tell of columns that the query may not read. So the order goes on through every column that anything reads
//! afterwards. Rows that still tie cannot be told apart.
//!
//! Where a column of an earlier window is read, that window's order comes first. PostgreSQL does not sort such rows
//! again, and a running sum over a `LAG` counts on meeting them in the same order.
//!
//! Each copy of a relation is read for other columns, and all must go by the same ones. Copies are known by where
//! their columns come from, so it does not matter who made them. Taking two relations for copies costs only gates.

mod numbering;
mod origins;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::normalize::prune;
use crate::*;
use numbering::{Numbering, numbers_of};
use origins::{Kind, Origins};

/// Which ties to break. It can take a sort, so others stay as they come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ties {
    /// Those of the relations that are read more than once. No copy may have been pruned of columns yet.
    OfCopies,
    /// All, so that the rows depend on nothing but the values that the query reads.
    All,
}

/// `rel`, of which only the columns `wanted` are read, with longer orders.
pub fn break_ties(rel: Rel, wanted: &ColumnSet, ties: Ties, ids: &mut ColumnIds) -> Rel {
    // The answer's own ties go by the columns that it shows.
    if let Rel::Sort { input, keys, offset, limit } = rel {
        let wanted = wanted.iter().copied().chain(keys.iter().map(|key| key.column)).collect();
        let input = Box::new(with_longer_orders(*input, &wanted, ties, ids));
        return Rel::Sort { input, keys, offset, limit };
    }
    with_longer_orders(rel, wanted, ties, ids)
}

fn with_longer_orders(rel: Rel, wanted: &ColumnSet, ties: Ties, ids: &mut ColumnIds) -> Rel {
    if !rel.has_open_ties() && !rel.has_shared() {
        return rel;
    }
    let mut numbering = Numbering::new(ids);
    let rel = numbering.numbered(rel);
    let origins = Origins::new(&rel, numbering.numbers);
    let mut readers = Readers { origins: &origins, ties, seen: BTreeMap::new(), copies: BTreeMap::new() };
    // What breaks one operator's ties is read from those below it, and so must break theirs.
    let mut before = None;
    while before.as_ref().is_none_or(|(seen, copies)| (seen, copies) != (&readers.seen, &readers.copies)) {
        before = Some((readers.seen.clone(), readers.copies.clone()));
        readers.visit_query(&rel, wanted);
    }

    let mut lengthen = |rel: Rel| {
        rel.rewrite_from_top(&mut |node| readers.tie_breakers(node), &mut |node, more| {
            lengthened(node, more, ids)
        })
    };
    let rel = rel.map_shared(&mut |shared, outputs| prune(lengthen(shared), outputs));
    prune(lengthen(rel), wanted)
}

impl Rel {
    /// Whether some operator in the tree may have to choose among peers.
    pub fn has_open_ties(&self) -> bool {
        Choice::of(self).is_some() || self.inputs().into_iter().any(Rel::has_open_ties)
    }

    /// The tree with `change` applied to every node, inputs first, given what `look` saw of it before any change.
    fn rewrite_from_top<T>(
        self,
        look: &mut dyn FnMut(&Rel) -> T,
        change: &mut dyn FnMut(Rel, T) -> Rel,
    ) -> Rel {
        let seen = look(&self);
        let node = self.map_inputs(&mut |input| input.rewrite_from_top(look, change));
        change(node, seen)
    }
}

/// An operator that tells peers apart.
struct Choice<'r> {
    input: &'r Rel,
    /// The columns in which peers agree.
    fixed: ColumnSet,
    order: &'r [SortKey],
    /// The first function that tells them apart. Only some copies may have later ones, such as for a number's scale.
    /// A LIMIT numbers its rows, as it does once it has been taken out of a subquery.
    function: &'r WindowFunction,
}

impl Choice<'_> {
    fn of(node: &Rel) -> Option<Choice<'_>> {
        let (input, partition, order, function) = match node {
            Rel::Sort { offset: 0, limit: None, .. } => return None,
            Rel::Sort { input, keys, .. } => (input, &[][..], keys, &WindowFunction::RowNumber),
            Rel::Window { input, partition, order, functions } => {
                let first = functions.iter().map(|(_, function)| function).find(|it| depends_on_ties(it))?;
                (input, &partition[..], order, first)
            }
            _ => return None,
        };
        let fixed: ColumnSet = partition.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        // Public rows that nothing sorts stay as they are listed.
        let is_listed = fixed.is_empty() && is_public(input);
        let is_open = !is_listed && !input.is_unique_on(&fixed);
        is_open.then_some(Choice { input, fixed, order, function })
    }
}

fn is_public(rel: &Rel) -> bool {
    !matches!(rel, Rel::Scan { .. } | Rel::Shared { .. }) && rel.inputs().into_iter().all(is_public)
}

/// Whether the value of a window's `function` can depend on the order of rows that tie.
pub fn depends_on_ties(function: &WindowFunction) -> bool {
    match function {
        WindowFunction::Rank | WindowFunction::DenseRank => false,
        WindowFunction::Adjustment(Adjustment::Propensity { .. }) => false,
        WindowFunction::Aggregate(_, frame) => frame.unit == FrameUnit::Rows && *frame != Frame::WHOLE,
        _ => true,
    }
}

/// The node with `more` at the end of its order. Each row keeps its peers, as ranks and RANGE frames see them.
fn lengthened(node: Rel, more: Vec<SortKey>, ids: &mut ColumnIds) -> Rel {
    use WindowFunction::{FirstValue, LastValue};
    const SO_FAR: Frame = Frame { unit: FrameUnit::Rows, start: Bound::Unbounded, end: Bound::Offset(0) };
    let (input, partition, order, functions) = match node {
        _ if more.is_empty() => return node,
        Rel::Sort { input, keys, offset, limit } => {
            return Rel::Sort { input, keys: [keys, more].concat(), offset, limit };
        }
        Rel::Window { input, partition, order, functions } => (input, partition, order, functions),
        _ => unreachable!("no other operator has an order"),
    };
    let (mut among_peers, mut by_peers, mut by_row) = (Vec::new(), Vec::new(), Vec::new());
    for (id, function) in functions {
        // A RANGE frame ends with a whole run of peers. Each of those first learns the value at that end of the run.
        let mut at_end = |end: fn(Scalar, Frame) -> WindowFunction, argument: Scalar, frame| {
            let value = ids.fresh(argument.ty());
            among_peers.push((value, end(argument, Frame::WHOLE)));
            (id, end(value.into(), frame))
        };
        match function {
            FirstValue(
                argument,
                Frame { unit: FrameUnit::Range, start: Bound::Unbounded, end: Bound::Offset(0..) },
            ) => {
                by_row.push((id, FirstValue(argument, SO_FAR)));
            }
            FirstValue(argument, frame) if frame.unit == FrameUnit::Range => {
                by_peers.push(at_end(FirstValue, argument, frame));
            }
            LastValue(argument, frame) if frame.unit == FrameUnit::Range => {
                by_peers.push(at_end(LastValue, argument, frame));
            }
            function if depends_on_ties(&function) => by_row.push((id, function)),
            function => by_peers.push((id, function)),
        }
    }
    let peers = partition.iter().copied().chain(order.iter().map(|key| key.column)).collect();
    let windows = [
        (peers, more.clone(), among_peers),
        (partition.clone(), order.clone(), by_peers),
        (partition, [order, more].concat(), by_row),
    ];
    let needed = windows.into_iter().filter(|(.., functions)| !functions.is_empty());
    needed.fold(*input, |input, (partition, order, functions)| Rel::Window {
        input: Box::new(input),
        partition,
        order,
        functions,
    })
}

/// Finds what is read of the rows that each kind of choice has chosen.
struct Readers<'o> {
    origins: &'o Origins,
    ties: Ties,
    /// The origins of those columns.
    seen: BTreeMap<Kind, BTreeSet<ColumnId>>,
    /// How often the query makes each.
    copies: BTreeMap<Kind, usize>,
}

/// The columns that are read of each shared relation, by its number.
type SharedReads = BTreeMap<usize, ColumnSet>;

impl Readers<'_> {
    fn visit_query(&mut self, rel: &Rel, wanted: &ColumnSet) {
        let (mut copies, mut shared) = (BTreeMap::new(), SharedReads::new());
        self.visit(rel, wanted, &mut shared, &mut |kind| *copies.entry(kind).or_default() += 1);
        // Each reads only those before it. It may be planned by scans for one use, and by sorting for another.
        while let Some((number, wanted)) = shared.pop_last() {
            let rel = &self.origins.shared[&number].rel;
            self.visit(rel, &wanted, &mut shared, &mut |kind| *copies.entry(kind).or_default() += 2);
        }
        self.copies = copies;
    }

    fn visit(
        &mut self,
        node: &Rel,
        wanted: &ColumnSet,
        shared: &mut SharedReads,
        count: &mut dyn FnMut(Kind),
    ) {
        if let Rel::Shared { source, columns } = node
            && source.stored.is_none()
        {
            let read = columns.iter().filter(|(id, _)| wanted.contains(id)).map(|(_, own)| *own);
            return shared.entry(source.number).or_default().extend(read);
        }
        let mut below = wanted | &read_for(node, wanted);
        let is_needed =
            matches!(node, Rel::Sort { .. }) || node.columns_made().iter().any(|id| wanted.contains(id));
        if is_needed && let Some(choice) = Choice::of(node) {
            let (kind, at_hand) = (self.origins.kind(&choice), choice.input.columns());
            let mut read = self.origins.deciding(&(&below & &at_hand) - &choice.fixed, &at_hand);
            read.extend(&numbers_of(&self.origins.numbers, &read) & &at_hand);
            self.seen.entry(kind.clone()).or_default().extend(read.iter().map(|id| self.origins.of[id]));
            below.extend(self.tie_breakers(node).into_iter().map(|key| key.column));
            count(kind);
        }
        node.inputs().into_iter().for_each(|input| self.visit(input, &below, shared, count));
    }

    /// The keys to add to the node's order.
    fn tie_breakers(&self, node: &Rel) -> Vec<SortKey> {
        let Some(choice) = Choice::of(node) else { return Vec::new() };
        let (origins, kind, at_hand) = (self.origins, self.origins.kind(&choice), choice.input.columns());
        let is_wanted = self.ties == Ties::All || self.copies.get(&kind) > Some(&1);
        let Some(seen) = self.seen.get(&kind).filter(|_| is_wanted) else { return Vec::new() };
        let read = at_hand.iter().copied().filter(|id| seen.contains(&origins.of[id])).collect();
        let mut columns = Vec::from_iter(&origins.deciding(read, &at_hand) - &choice.fixed);
        // The latest row number first.
        let is_number = |id| origins.numbers.get(&id).is_some_and(|numbers| numbers.contains(&id));
        columns.sort_by_key(|&id| {
            (Reverse(is_number(id).then(|| origins.places[&id])), origins.of[&id], origins.places[&id])
        });
        columns.into_iter().map(|column| SortKey { column, descending: false, nulls_first: false }).collect()
    }
}

/// The columns that the node itself reads, if only those `wanted` are read of it.
fn read_for(node: &Rel, wanted: &ColumnSet) -> ColumnSet {
    let is_idle =
        matches!(node, Rel::Window { .. } | Rel::Join { kind: JoinKind::Mark(_) | JoinKind::Group(_), .. })
            && !node.columns_made().iter().any(|id| wanted.contains(id));
    let of_scalars = |scalars: Vec<&Scalar>| Vec::from_iter(scalars.into_iter().flat_map(Scalar::columns));
    match node {
        _ if is_idle => ColumnSet::new(),
        Rel::Project { columns, .. } => read_by(columns, wanted, |value| of_scalars(vec![value])),
        Rel::UnionAll { columns, .. } => read_by(columns, wanted, Vec::clone),
        Rel::Aggregate { keys, aggregates, .. } => {
            &read_by(aggregates, wanted, |it| of_scalars(it.scalars())) | &keys.iter().copied().collect()
        }
        _ => node.columns_read(),
    }
}

fn read_by<T>(
    columns: &[(ColumnId, T)],
    wanted: &ColumnSet,
    read: impl Fn(&T) -> Vec<ColumnId>,
) -> ColumnSet {
    columns
        .iter()
        .filter(|(id, _)| wanted.contains(id))
        .flat_map(|(_, definition)| read(definition))
        .collect()
}
