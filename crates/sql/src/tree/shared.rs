//! Common table expressions that are planned once, however often they are used.
//!
//! A copy at each use lets conditions move into it, so small queries have copies alone. But each CTE that uses the one
//! before it twice doubles their number. A query is therefore a graph of trees, and no pass may go through a shared
//! relation once for each use.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, OnceLock};

use trefoil_schema::Schema;

use super::{ColumnId, ColumnIds, ColumnSet, Rel};

/// What a copy of one public value is charged.
const CONSTANT_STEPS: usize = 4;

/// Names a `MATERIALIZED` CTE by its text, and by that of all the CTEs that it reads.
pub type Fingerprint = [u8; 32];

/// The rows that several [`Rel::Shared`] read.
#[derive(Debug)]
pub struct SharedRel {
    /// Tells it from the others of its query, and is greater than the numbers of those that it reads.
    pub number: usize,
    /// It reads no column of an enclosing query, and its ids are used nowhere else.
    pub rel: Rel,
    /// The columns that may be read.
    pub outputs: ColumnSet,
    /// What the query says of it.
    pub mode: Materialization,
    /// [`Rel::copied_size`] of `rel`.
    size: usize,
    /// [`Rel::depth`] of `rel`, with the relations that it reads.
    full_depth: usize,
    /// [`Rel::appended_size`] of `rel`.
    appended_size: usize,
    not_null: OnceLock<ColumnSet>,
    unique_on: Mutex<BTreeMap<ColumnSet, bool>>,
}

/// Whether all uses of a shared relation must see the same rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Materialization {
    /// The planner may copy it.
    Optional,
    /// `AS MATERIALIZED`. It is copied only if no tie, broken in two ways, could make the copies differ.
    Required,
    /// `AS MATERIALIZED`, and it reads public rows alone. Those are worked out once, and are copied then.
    Public,
    /// The parties have stored its rows.
    Stored {
        /// Its place among the fingerprints that the query was parsed with.
        table: usize,
        /// The place of each output among the CTE's columns.
        places: BTreeMap<ColumnId, usize>,
    },
}

impl Materialization {
    /// The same for a copy in which the outputs have new `names`.
    pub fn renamed(&self, names: &BTreeMap<ColumnId, ColumnId>) -> Materialization {
        let Materialization::Stored { table, places } = self else { return self.clone() };
        let places = places.iter().filter_map(|(id, &place)| Some((*names.get(id)?, place))).collect();
        Materialization::Stored { table: *table, places }
    }
}

impl SharedRel {
    /// A new one, of which the columns `outputs` are read.
    pub fn new(rel: Rel, outputs: ColumnSet, mode: Materialization, ids: &mut ColumnIds) -> Arc<SharedRel> {
        SharedRel::numbered(ids.fresh_number(), rel, outputs, mode)
    }

    fn numbered(number: usize, rel: Rel, outputs: ColumnSet, mode: Materialization) -> Arc<SharedRel> {
        let (size, full_depth, appended_size) = (rel.copied_size(), rel.full_depth(), rel.appended_size());
        let (not_null, unique_on) = Default::default();
        Arc::new(SharedRel {
            number,
            rel,
            outputs,
            mode,
            size,
            full_depth,
            appended_size,
            not_null,
            unique_on,
        })
    }

    /// The same rows by another tree. It must take this one's place throughout the query.
    pub(crate) fn replaced(&self, rel: Rel, outputs: ColumnSet) -> Arc<SharedRel> {
        SharedRel::numbered(self.number, rel, outputs, self.mode.clone())
    }

    /// Whether the parties have stored its rows.
    pub fn is_stored(&self) -> bool {
        matches!(self.mode, Materialization::Stored { .. })
    }

    /// Whether a copy at each use is sure to give what the query asks for.
    fn may_be_copied(&self) -> bool {
        match self.mode {
            Materialization::Optional => true,
            Materialization::Required => {
                !self.rel.any(&|it| matches!(it, Rel::Window { .. } | Rel::Sort { .. }))
            }
            Materialization::Public | Materialization::Stored { .. } => false,
        }
    }

    pub(crate) fn not_null(&self, schema: &Schema) -> &ColumnSet {
        self.not_null.get_or_init(|| self.rel.not_null(schema))
    }

    pub(crate) fn is_unique_on(&self, columns: ColumnSet) -> bool {
        let mut known = self.unique_on.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        *known.entry(columns).or_insert_with_key(|columns| self.rel.is_unique_on(columns))
    }

    /// A copy with fresh ids, to stand in place of the use that has these `columns`.
    pub(crate) fn copy(&self, columns: &[(ColumnId, ColumnId)], ids: &mut ColumnIds) -> Rel {
        self.rel.walk(&mut |node| {
            if let Rel::Values { columns, rows } = node {
                trefoil_budget::spend(CONSTANT_STEPS * rows.len() * (1 + columns.len()));
            }
        });
        let (copy, names) = self.rel.duplicate(ids);
        copy.project(columns.iter().map(|(id, own)| (*id, names[own].into())).collect())
    }
}

impl PartialEq for SharedRel {
    fn eq(&self, other: &SharedRel) -> bool {
        self.number == other.number
    }
}

impl Eq for SharedRel {}

impl Hash for SharedRel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.number.hash(state);
    }
}

impl Rel {
    /// Whether `test` is true of this node or of any below it. A shared relation is a leaf.
    pub fn any(&self, test: &dyn Fn(&Rel) -> bool) -> bool {
        test(self) || self.inputs().into_iter().any(|input| input.any(test))
    }

    /// Whether any of its leaves is a [`Rel::Shared`].
    pub fn has_shared(&self) -> bool {
        self.any(&|node| matches!(node, Rel::Shared { .. }))
    }

    /// The shared relations that it reads, directly or through others. Each comes after those that it reads.
    pub fn shared_relations(&self) -> Vec<Arc<SharedRel>> {
        let (mut found, mut unseen) = (BTreeMap::new(), vec![self]);
        while let Some(rel) = unseen.pop() {
            rel.walk(&mut |node| {
                if let Rel::Shared { source, .. } = node
                    && found.insert(source.number, source.clone()).is_none()
                {
                    unseen.push(&source.rel);
                }
            });
        }
        found.into_values().collect()
    }

    /// The nodes on the longest path to a leaf.
    pub(crate) fn depth(&self) -> usize {
        1 + self.inputs().into_iter().map(Rel::depth).max().unwrap_or(0)
    }

    /// The same, where the path goes on through shared relations.
    pub(crate) fn full_depth(&self) -> usize {
        match self {
            Rel::Shared { source, .. } => 1 + source.full_depth,
            _ => 1 + self.inputs().into_iter().map(Rel::full_depth).max().unwrap_or(0),
        }
    }

    /// How many relations lie end to end in its rows. No plan can share those.
    pub(crate) fn appended_size(&self) -> usize {
        match self {
            Rel::Shared { source, .. } => source.appended_size,
            Rel::UnionAll { inputs, .. } => {
                inputs.iter().map(Rel::appended_size).fold(0, usize::saturating_add)
            }
            Rel::Filter { input, .. } | Rel::Project { input, .. } => input.appended_size(),
            _ => 1,
        }
    }

    /// The number of leaves in [`Rel::with_copies`].
    pub(crate) fn copied_size(&self) -> usize {
        match self {
            Rel::Shared { source, .. } if source.may_be_copied() => source.size,
            _ => self.inputs().into_iter().map(Rel::copied_size).fold(0, usize::saturating_add).max(1),
        }
    }

    /// The tree with a copy in place of each use of a shared relation that may have one.
    pub(crate) fn with_copies(self, ids: &mut ColumnIds) -> Rel {
        self.rewrite(&mut |node| match node {
            Rel::Shared { source, columns } if source.may_be_copied() => {
                source.copy(&columns, ids).with_copies(ids)
            }
            other => other,
        })
    }

    /// The tree with a copy for each use of a shared relation, unless that has more than `max_nodes`.
    pub fn with_few_copies(&self, max_nodes: usize, ids: &mut ColumnIds) -> Option<Rel> {
        fn nodes(rel: &Rel, of_shared: &BTreeMap<usize, usize>) -> usize {
            let own = if let Rel::Shared { source, .. } = rel { of_shared[&source.number] } else { 1 };
            rel.inputs().into_iter().fold(own, |sum, input| sum.saturating_add(nodes(input, of_shared)))
        }
        let mut of_shared = BTreeMap::new();
        for source in self.shared_relations() {
            of_shared.insert(source.number, nodes(&source.rel, &of_shared));
        }
        let mut rel = (nodes(self, &of_shared) <= max_nodes).then(|| self.clone())?;
        while rel.has_shared() {
            rel = rel.rewrite(&mut |node| match node {
                Rel::Shared { source, columns } => source.copy(&columns, ids),
                other => other,
            });
        }
        Some(rel)
    }

    /// The tree with `change` applied once to each shared relation, given its outputs. It must keep their rows.
    pub fn map_shared(self, change: &mut dyn FnMut(Rel, &ColumnSet) -> Rel) -> Rel {
        let mut done = BTreeMap::new();
        for source in self.shared_relations() {
            let rel = change(source.rel.clone().relinked(&done), &source.outputs);
            done.insert(source.number, source.replaced(rel, source.outputs.clone()));
        }
        self.relinked(&done)
    }

    /// As [`Rel::map_shared`], but each comes after all that read it. `change` sees those that it reads as they were.
    pub(crate) fn map_shared_readers_first(self, change: &mut dyn FnMut(&SharedRel) -> Rel) -> Rel {
        let sources = self.shared_relations();
        let trees: Vec<Rel> = sources.iter().rev().map(|source| change(source)).collect();
        let mut done = BTreeMap::new();
        for (source, tree) in sources.iter().zip(trees.into_iter().rev()) {
            done.insert(source.number, source.replaced(tree.relinked(&done), source.outputs.clone()));
        }
        self.relinked(&done)
    }

    fn relinked(self, sources: &BTreeMap<usize, Arc<SharedRel>>) -> Rel {
        self.rewrite(&mut |node| match node {
            Rel::Shared { source, columns } => {
                Rel::Shared { source: sources[&source.number].clone(), columns }
            }
            other => other,
        })
    }
}
