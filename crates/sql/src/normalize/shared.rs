//! The normal form of a query that has shared relations: each is brought to it once, for the columns that are read.
//!
//! One that has a single use takes that use's place, and one that costs nothing to repeat is copied. Conditions can
//! then move into it.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_schema::Schema;

use super::{normalize_tree, prune};
use crate::{ColumnIds, ColumnSet, Rel, SharedRel};

/// A deeper tree stays by itself, since some rules look at all that is below a node.
const MAX_INLINED_DEPTH: usize = 80;
/// Taking one use away can leave another the only one, but rarely more than twice over.
const MAX_ROUNDS: usize = 4;

/// How the rest of a query reads a shared relation.
#[derive(Default, PartialEq, Eq)]
struct Demand {
    uses: usize,
    columns: ColumnSet,
}

/// The demand for each shared relation, by its number.
type Demands = BTreeMap<usize, Demand>;

pub(super) fn normalize(mut rel: Rel, wanted: &ColumnSet, schema: &Schema, ids: &mut ColumnIds) -> Rel {
    let mut last_demands = Demands::new();
    for _ in 0..MAX_ROUNDS {
        rel = prune::prune(rel, wanted);
        let (demands, sources) = pruned_sources(&rel);
        if demands == last_demands && !demands.is_empty() {
            break;
        }
        let mut done = BTreeMap::new();
        for (source, tree) in sources.into_iter().rev() {
            let outputs = demands[&source.number].columns.clone();
            let tree = normalize_tree(linked(tree, &done, &demands, ids), &outputs, schema, ids);
            done.insert(source.number, source.replaced(tree, outputs));
        }
        rel = normalize_tree(linked(rel, &done, &demands, ids), wanted, schema, ids);
        if !rel.has_shared() {
            break;
        }
        last_demands = demands;
    }
    rel
}

/// Each shared relation that is read, with a tree for just the columns that are. Its readers come before it.
fn pruned_sources(rel: &Rel) -> (Demands, Vec<(Arc<SharedRel>, Rel)>) {
    let (mut demands, mut sources) = (Demands::new(), Vec::new());
    add_demands(rel, &mut demands);
    for source in rel.shared_relations().into_iter().rev() {
        let Some(demand) = demands.get(&source.number) else { continue };
        let tree = prune::prune(source.rel.clone(), &demand.columns);
        add_demands(&tree, &mut demands);
        sources.push((source, tree));
    }
    (demands, sources)
}

fn add_demands(rel: &Rel, demands: &mut Demands) {
    rel.walk(&mut |node| {
        if let Rel::Shared { source, columns } = node {
            let demand = demands.entry(source.number).or_default();
            demand.uses += 1;
            demand.columns.extend(columns.iter().map(|(_, own)| own));
        }
    });
}

/// The tree, reading the shared relations that are `done`, or copies of them.
fn linked(rel: Rel, done: &BTreeMap<usize, Arc<SharedRel>>, demands: &Demands, ids: &mut ColumnIds) -> Rel {
    rel.rewrite(&mut |node| {
        let Rel::Shared { source, columns } = node else { return node };
        let source = done[&source.number].clone();
        let is_only_use = demands[&source.number].uses == 1 && source.rel.depth() <= MAX_INLINED_DEPTH;
        if !source.is_stored() && (is_only_use || is_trivial(&source.rel)) {
            return source.copy(&columns, ids);
        }
        Rel::Shared { source, columns }
    })
}

/// Whether `rel` only works on each row of one table alone.
fn is_trivial(rel: &Rel) -> bool {
    match rel {
        Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } => true,
        Rel::Filter { input, .. } | Rel::Project { input, .. } => is_trivial(input),
        _ => false,
    }
}
