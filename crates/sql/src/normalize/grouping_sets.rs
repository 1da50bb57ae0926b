//! Recognises grouping sets, which are a union of aggregates of one table by different numbers of keys.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ColumnId, Rel, Scalar};

/// Stored columns, by their table and their place in it.
type Sources = BTreeSet<(usize, usize)>;

/// Whether one of the `inputs` of a union may sum up another.
pub(super) fn are_grouping_sets(inputs: &[&Rel]) -> bool {
    let sets = Vec::from_iter(inputs.iter().filter_map(|input| GroupingSet::of(input)));
    sets.iter().any(|finer| sets.iter().any(|total| total.sums_up(finer)))
}

/// For each of the `inputs` of a union, the conditions on its keys that can drop a group and leave its subtotal.
pub(super) fn conditions_within_subtotals(inputs: &[&Rel]) -> Vec<Vec<Scalar>> {
    let sets = Vec::from_iter(inputs.iter().map(|input| GroupingSet::of(input)));
    let of_one = |finer: &GroupingSet| {
        let keys = finer.keys.iter().map(|(id, _)| *id).collect();
        let totals = sets.iter().flatten().filter(|total| total.sums_up(finer));
        let on_keys = finer.having.iter().filter(|term| term.reads_only(&keys) && !term.can_fail());
        on_keys.filter(|term| !totals.clone().all(|total| total.also_has(term, finer))).cloned().collect()
    };
    sets.iter().map(|set| set.as_ref().map_or_else(Vec::new, of_one)).collect()
}

/// Each input has columns of its own, so keys are compared by what they are made of.
struct GroupingSet<'a> {
    table: Option<usize>,
    keys: Vec<(ColumnId, Sources)>,
    having: &'a [Scalar],
}

impl<'a> GroupingSet<'a> {
    fn of(input: &'a Rel) -> Option<Self> {
        let keys = input.group_keys().filter(|_| !input.has_no_rows())?;
        let table = input.fold(&|node, inputs| match node {
            Rel::Scan { table, .. } => Some(*table),
            _ => inputs.iter().copied().flatten().min(),
        });
        let mut sources = BTreeMap::new();
        trace(input, &mut sources);
        let keys = keys.iter().map(|id| (*id, sources.remove(id).unwrap_or_default())).collect();
        Some(GroupingSet { table, keys, having: having(input) })
    }

    fn sums_up(&self, finer: &GroupingSet) -> bool {
        self.table == finer.table && self.keys.len() < finer.keys.len()
    }

    /// Whether it has a condition that a `finer` set has.
    fn also_has(&self, term: &Scalar, finer: &GroupingSet) -> bool {
        let pairs =
            finer.keys.iter().filter_map(|(_, sources)| finer.only_key(sources).zip(self.only_key(sources)));
        self.having.contains(&term.clone().rename(&pairs.collect()))
    }

    /// There can be several of one source, such as a year and a month.
    fn only_key(&self, sources: &Sources) -> Option<ColumnId> {
        let mut keys = self.keys.iter().filter(|(_, key)| key == sources).map(|(id, _)| *id);
        keys.next().filter(|_| keys.next().is_none())
    }
}

/// The conditions right above the aggregate of some `groups`.
fn having(groups: &Rel) -> &[Scalar] {
    match groups {
        Rel::Filter { input, predicate } if matches!(**input, Rel::Aggregate { .. }) => predicate.conjuncts(),
        Rel::Filter { input, .. } | Rel::Project { input, .. } => having(input),
        _ => &[],
    }
}

fn trace(rel: &Rel, sources: &mut BTreeMap<ColumnId, Sources>) {
    rel.inputs().into_iter().for_each(|input| trace(input, sources));
    match rel {
        Rel::Scan { table, columns } => {
            sources.extend(columns.iter().map(|(id, place)| (*id, Sources::from([(*table, *place)]))));
        }
        Rel::Project { columns, .. } => {
            for (id, value) in columns {
                let read =
                    value.columns().iter().filter_map(|it| sources.get(it)).flatten().copied().collect();
                sources.insert(*id, read);
            }
        }
        _ => {}
    }
}
