//! Common table expressions that are planned once, however often they are used.
//!
//! A copy at each use lets conditions move into it, so small queries have copies alone. But each CTE that uses the one
//! before it twice doubles their number.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use super::{ColumnIds, ColumnSet, Rel};

/// The rows that several [`Rel::Shared`] read.
#[derive(Debug)]
pub struct SharedRel {
    /// Tells it from the others of its query.
    pub number: usize,
    /// It reads no column of an enclosing query, and its ids are used nowhere else.
    pub rel: Rel,
    /// The columns that may be read.
    pub outputs: ColumnSet,
    /// [`Rel::copied_size`] of `rel`.
    size: usize,
}

impl SharedRel {
    pub(crate) fn new(number: usize, rel: Rel, outputs: ColumnSet) -> Arc<SharedRel> {
        Arc::new(SharedRel { number, size: rel.copied_size(), rel, outputs })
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
    /// Whether any of its leaves is a [`Rel::Shared`].
    pub fn has_shared(&self) -> bool {
        matches!(self, Rel::Shared { .. }) || self.inputs().into_iter().any(Rel::has_shared)
    }

    /// The number of leaves in [`Rel::with_copies`].
    pub fn copied_size(&self) -> usize {
        match self {
            Rel::Shared { source, .. } => source.size,
            _ => self.inputs().into_iter().map(Rel::copied_size).fold(0, usize::saturating_add).max(1),
        }
    }

    /// The tree with a copy in place of each use of a shared relation.
    pub fn with_copies(self, ids: &mut ColumnIds) -> Rel {
        self.rewrite(&mut |node| {
            let Rel::Shared { source, columns } = node else { return node };
            let (copy, names) = source.rel.duplicate(ids);
            copy.with_copies(ids).project(columns.iter().map(|(id, own)| (*id, names[own].into())).collect())
        })
    }

    /// The tree with `change` applied once to each shared relation, given its outputs. It must keep their rows.
    pub fn map_shared(self, change: &mut dyn FnMut(Rel, &ColumnSet) -> Rel) -> Rel {
        self.map_shared_once(&mut BTreeMap::new(), change)
    }

    fn map_shared_once(
        self,
        done: &mut BTreeMap<usize, Arc<SharedRel>>,
        change: &mut dyn FnMut(Rel, &ColumnSet) -> Rel,
    ) -> Rel {
        self.rewrite(&mut |node| {
            let Rel::Shared { source, columns } = node else { return node };
            if !done.contains_key(&source.number) {
                let rel = source.rel.clone().map_shared_once(done, change);
                let rel = change(rel, &source.outputs);
                done.insert(source.number, SharedRel::new(source.number, rel, source.outputs.clone()));
            }
            Rel::Shared { source: done[&source.number].clone(), columns }
        })
    }
}
