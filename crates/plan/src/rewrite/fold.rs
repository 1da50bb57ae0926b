//! Folding a leaf of a block into the one other leaf that it hangs on to.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnIds, ColumnSet, Function, JoinKind, Rel, Scalar, Type,
};

use super::block::{Block, member};
use super::estimate::Estimates;
use super::measure::{Measures, Partials};

const FEW_ROWS: u128 = 256;

/// Folds one leaf away, if any can be.
pub fn fold_one(
    block: &mut Block,
    measures: &mut Measures,
    ids: &mut ColumnIds,
    estimates: &Estimates,
) -> bool {
    if let Some(at) = (0..block.leaves.len()).find(|&at| is_optional_ear(block, at, measures)) {
        fold_optional(block, at, measures, ids);
        return true;
    }
    if let Some(at) = (0..block.leaves.len()).find(|&at| has_left_ear(block, at, measures)) {
        fold_left_side(block, at, measures, ids);
        return true;
    }
    let leaves = 0..block.leaves.len();
    let pairs = leaves.clone().flat_map(|leaf| leaves.clone().map(move |parent| (parent, leaf)));
    let ears = pairs.filter_map(|(parent, leaf)| Ear::find(block, measures, parent, leaf));
    let rows = |at: usize| estimates.rows(&block.leaves[at]);
    // A leaf of a few rows needs no sort. Of the others, the largest leaves the least behind.
    let rank = |ear: &Ear| (ear.effort, rows(ear.leaf) > FEW_ROWS, Reverse(rows(ear.leaf)), rows(ear.parent));
    let Some(ear) = ears.min_by_key(rank) else {
        return false;
    };
    ear.fold(block, measures, ids);
    true
}

/// A leaf of which nothing is needed but what it means for the rows of `parent`.
struct Ear {
    parent: usize,
    leaf: usize,
    /// The parent's column for each of the leaf's that is equal to one.
    equals: BTreeMap<ColumnId, ColumnId>,
    /// How much must be computed from pairs of rows: in measures, and in conditions.
    effort: (usize, usize),
}

impl Ear {
    fn find(block: &Block, measures: &Measures, parent: usize, leaf: usize) -> Option<Ear> {
        let (own, parents) = (block.leaves[leaf].columns(), block.leaves[parent].columns());
        let mut equals = BTreeMap::new();
        for class in block.classes.iter().filter(|class| !class.is_disjoint(&own) && !class.is_subset(&own)) {
            let equal = member(class, &parents)?;
            equals.extend(class.intersection(&own).map(|&id| (id, equal)));
        }
        let private: ColumnSet = own.iter().copied().filter(|id| !equals.contains_key(id)).collect();
        let both = &own | &parents;
        let conditions: Vec<&Scalar> = block.conditions.iter().filter(|term| reads(term, &private)).collect();
        let aggregates = measures.reading(&private)?;
        // What can fail must wait until no other leaf can drop its rows.
        let is_early = block.leaves.len() > 2 && can_fail(&aggregates);
        let hangs_on = leaf != parent
            && !is_early
            && !block.computed.values().any(|value| reads(value, &private))
            && conditions.iter().all(|term| term.reads_only(&both))
            && aggregates.iter().flat_map(|aggregate| aggregate.scalars()).all(|it| it.reads_only(&both));
        let terms = aggregates.iter().flat_map(|it| it.filter.conjuncts().iter().chain([&it.argument]));
        let of_pairs = terms.filter(|term| reads(term, &private) && !term.reads_only(&own)).count();
        // A leaf with no tie to this parent waits for one that it has a tie to.
        let untied = usize::from(equals.is_empty());
        hangs_on.then_some(Ear { parent, leaf, equals, effort: (of_pairs, conditions.len() + untied) })
    }

    fn fold(self, block: &mut Block, measures: &mut Measures, ids: &mut ColumnIds) {
        let own = block.leaves[self.leaf].columns();
        if block.leaves[self.leaf].is_unique_on(&self.equals.keys().copied().collect()) {
            return block.join(self.parent, self.leaf);
        }
        let private: ColumnSet = own.iter().copied().filter(|id| !self.equals.contains_key(id)).collect();
        // What stays above reads the parent. What goes below, with the leaf, is left alone.
        let above =
            block.conditions.iter_mut().chain(block.computed.values_mut()).chain(measures.scalars_mut());
        for scalar in above.filter(|scalar| !reads(scalar, &private)) {
            *scalar = scalar.clone().substitute(&|id| self.equals.get(&id).map(|&equal| equal.into()));
        }
        let (parent, leaf, on) = block.take(self.parent, self.leaf);
        block.classes.iter_mut().for_each(|class| *class = &*class - &own);

        let mut partials = Partials { list: Vec::new(), ids };
        measures.fold(&own, &mut partials);
        block.leaves.push(if partials.list.is_empty() {
            parent.join(JoinKind::Semi, leaf, on)
        } else {
            let matched = partials.add(Aggregate::new(AggregateFunction::Max, Scalar::TRUE));
            parent.join(JoinKind::Group(partials.list), leaf, on).filter(!Scalar::from(matched).is_null())
        });
    }
}

/// Makes one row of all the rows of a leaf that the rest of the block cannot tell apart, so that a
/// join has fewer pairs to list.
pub fn merge_alike(block: &mut Block, at: usize, measures: &mut Measures, ids: &mut ColumnIds) {
    let own = block.leaves[at].columns();
    let Some(mut seen) = measures.undivided(&own) else { return };
    let joining: ColumnSet =
        block.classes.iter().filter(|class| !class.is_subset(&own)).flat_map(|class| class & &own).collect();
    seen.extend(
        block.conditions.iter().chain(block.computed.values()).flat_map(|scalar| &scalar.columns() & &own),
    );
    let kept = &joining | &seen;
    if kept.is_empty() || block.leaves[at].is_unique_on(&kept) {
        return;
    }
    let (dropped, mut partials) = (&own - &kept, Partials { list: Vec::new(), ids });
    measures.fold(&dropped, &mut partials);
    block.classes.iter_mut().for_each(|class| *class = &*class - &dropped);
    // With the join's keys first, the join finds the groups in its order.
    let keys = joining.iter().chain(seen.difference(&joining)).copied().collect();
    let leaf = block.leaves.remove(at);
    block.leaves.insert(at, leaf.aggregate(keys, partials.list));
}

/// Whether a leaf is a left join whose right side is read only by aggregates that skip its NULL row.
fn is_optional_ear(block: &Block, at: usize, measures: &Measures) -> bool {
    let Rel::Join { kind: JoinKind::Left, right, .. } = &block.leaves[at] else { return false };
    let (own, both) = (right.columns(), block.leaves[at].columns());
    let skips_null_row = |aggregate: &&Aggregate| {
        !Scalar::all([aggregate.filter.clone(), !aggregate.argument.clone().is_null()])
            .null_rejected()
            .is_disjoint(&own)
            && aggregate.scalars().iter().all(|it| it.reads_only(&both))
    };
    !block.conditions.iter().chain(block.computed.values()).any(|scalar| reads(scalar, &own))
        && block.classes.iter().all(|class| class.is_disjoint(&own))
        && measures.reading(&own).is_some_and(|aggregates| {
            let is_last = block.leaves.len() == 1 && block.conditions.is_empty();
            aggregates.iter().all(skips_null_row) && (is_last || !can_fail(&aggregates))
        })
}

fn fold_optional(block: &mut Block, at: usize, measures: &mut Measures, ids: &mut ColumnIds) {
    let Rel::Join { left, right, on, .. } = block.leaves.remove(at) else {
        unreachable!("it is a left join")
    };
    let mut partials = Partials { list: Vec::new(), ids };
    let weight = measures.fold(&right.columns(), &mut partials).pop();
    let mut folded = *left;
    if !partials.list.is_empty() {
        folded = folded.join(JoinKind::Group(partials.list), *right, on);
    }
    if let Some(matches) = weight {
        // A row with no match still counts once.
        let rows = ids.fresh(Type::Integer);
        folded = folded
            .extend(vec![(rows, Scalar::Call(Function::Greatest, vec![matches.into(), Scalar::integer(1)]))]);
        measures.replace_weight(matches, rows);
    }
    block.leaves.insert(at, folded);
}

/// Whether a leaf is a left join that would list pairs, though its left side is read only by aggregates.
fn has_left_ear(block: &Block, at: usize, measures: &Measures) -> bool {
    let leaf @ Rel::Join { kind: JoinKind::Left, left, right, on } = &block.leaves[at] else { return false };
    let own = left.columns();
    // Both sides are to be read twice.
    let can_split = !(left.matches_once(on) || right.matches_once(on) || leaf.has_open_ties());
    can_split
        && !block.conditions.iter().chain(block.computed.values()).any(|scalar| reads(scalar, &own))
        && block.classes.iter().all(|class| class.is_disjoint(&own))
        && measures.undivided(&own).is_some_and(|columns| columns.is_empty())
}

/// Makes the leaf its right rows, each with the aggregates of its matches, and a row of NULLs with those of the left
/// rows that have none.
fn fold_left_side(block: &mut Block, at: usize, measures: &mut Measures, ids: &mut ColumnIds) {
    let Rel::Join { left, right, on, .. } = block.leaves.remove(at) else {
        unreachable!("it is a left join")
    };
    let mut partials = Partials { list: Vec::new(), ids };
    measures.fold(&left.columns(), &mut partials);
    let has_rows =
        !Scalar::from(partials.add(Aggregate::new(AggregateFunction::Max, Scalar::TRUE))).is_null();
    let (partials, theirs) = (partials.list, right.columns());

    let matched = right.clone().join(JoinKind::Group(partials.clone()), (*left).clone(), on.clone());
    let unmatched = left.join(JoinKind::Anti, *right, on).aggregate(Vec::new(), partials);
    let outputs = matched.columns();
    let [(matched, ours), (mut unmatched, names)] =
        [matched, unmatched].map(|rel| rel.filter(has_rows.clone()).duplicate(ids));
    let column = |id: ColumnId| {
        let other =
            if theirs.contains(&id) { unmatched.materialize(Scalar::null(id.ty()), ids) } else { names[&id] };
        (id, vec![ours[&id], other])
    };
    let columns = outputs.into_iter().map(column).collect();
    block.leaves.insert(at, Rel::UnionAll { inputs: vec![matched, unmatched], columns });
}

fn reads(scalar: &Scalar, columns: &ColumnSet) -> bool {
    !scalar.columns().is_disjoint(columns)
}

fn can_fail(aggregates: &[&Aggregate]) -> bool {
    aggregates.iter().flat_map(|aggregate| aggregate.scalars()).any(Scalar::can_fail_unguarded)
}
