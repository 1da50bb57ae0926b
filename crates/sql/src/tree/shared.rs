//! Common table expressions that are planned once, however often they are used.
//!
//! A copy at each use lets conditions move into it, so small queries have copies alone. But each CTE that uses the one
//! before it twice doubles their number.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use trefoil_schema::Schema;

use super::{ColumnIds, ColumnSet, Rel};
use crate::{Stored, StoredKind};

/// The rows that several [`Rel::Shared`] read.
#[derive(Debug)]
pub struct SharedRel {
    /// Tells it from the others of its query.
    pub number: usize,
    /// It reads no column of an enclosing query, and its ids are used nowhere else.
    pub rel: Rel,
    /// The columns that may be read.
    pub outputs: ColumnSet,
    /// Set if it is a saved table that is stored in shares.
    pub stored: Option<Stored>,
    /// [`Rel::copied_size`] of `rel`.
    size: usize,
    /// [`Rel::depth`] of `rel`.
    depth: usize,
    /// What has been asked of `rel` so far. To find it out at each use would take as long as to make the copies.
    not_null: OnceLock<ColumnSet>,
    unique_on: Mutex<BTreeMap<ColumnSet, bool>>,
    digest: OnceLock<[u8; 32]>,
    /// Outputs that no two rows agree on, though `rel` does not show it.
    key: Option<ColumnSet>,
}

impl SharedRel {
    /// The `number` tells it from the others of its query.
    pub fn new(number: usize, rel: Rel, outputs: ColumnSet) -> Arc<SharedRel> {
        Arc::new(SharedRel::with(number, rel, outputs, None))
    }

    /// The same, where the caller knows that no two rows agree on a `key`, whatever the data.
    pub fn unique_on(key: ColumnSet, number: usize, rel: Rel, outputs: ColumnSet) -> Arc<SharedRel> {
        Arc::new(SharedRel { key: Some(key), ..SharedRel::with(number, rel, outputs, None) })
    }

    /// The table that holds the rows of `rel`.
    pub fn stored(rel: Rel, stored: Stored) -> Arc<SharedRel> {
        let outputs = stored.columns.iter().copied().collect();
        Arc::new(SharedRel::with(usize::MAX - stored.place, rel, outputs, Some(stored)))
    }

    /// A use of all its outputs, under their own ids.
    pub fn read_whole(self: &Arc<Self>) -> Rel {
        Rel::Shared { source: self.clone(), columns: self.outputs.iter().map(|&id| (id, id)).collect() }
    }

    fn with(number: usize, rel: Rel, outputs: ColumnSet, stored: Option<Stored>) -> SharedRel {
        // However large its cohort is, a table counts once under an extract.
        let is_leaf = stored.as_ref().is_some_and(|it| it.kind == StoredKind::ExtractedRows);
        let (size, depth) = if is_leaf { (1, 0) } else { (rel.copied_size(), rel.depth()) };
        let (not_null, unique_on, digest) = Default::default();
        SharedRel { number, rel, outputs, stored, size, depth, not_null, unique_on, digest, key: None }
    }

    /// What it is, if it is stored.
    pub fn kind(&self) -> Option<StoredKind> {
        self.stored.as_ref().map(|stored| stored.kind)
    }

    /// The planner's name for its rows, which `find` works out once.
    pub fn digest(&self, find: impl FnOnce() -> [u8; 32]) -> [u8; 32] {
        *self.digest.get_or_init(find)
    }

    /// See [`Rel::not_null`].
    pub(crate) fn not_null(&self, schema: &Schema) -> &ColumnSet {
        self.not_null.get_or_init(|| self.rel.not_null(schema))
    }

    /// See [`Rel::is_unique_on`].
    pub(crate) fn is_unique_on(&self, columns: ColumnSet) -> bool {
        if self.key.as_ref().is_some_and(|key| key.is_subset(&columns)) {
            return true;
        }
        let mut known = self.unique_on.lock().unwrap_or_else(PoisonError::into_inner);
        *known.entry(columns).or_insert_with_key(|columns| self.rel.is_unique_on(columns))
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

    /// The most operators on a way from the root to a table.
    pub(crate) fn depth(&self) -> usize {
        match self {
            Rel::Shared { source, .. } => 1 + source.depth,
            _ => 1 + self.inputs().into_iter().map(Rel::depth).max().unwrap_or(0),
        }
    }

    /// What `combine` makes of the root, given what it has made of the inputs. A shared relation is gone through once.
    pub fn fold<T: Copy>(&self, combine: &dyn Fn(&Rel, &[T]) -> T) -> T {
        self.fold_once(&mut BTreeMap::new(), combine)
    }

    fn fold_once<T: Copy>(&self, done: &mut BTreeMap<usize, T>, combine: &dyn Fn(&Rel, &[T]) -> T) -> T {
        let Rel::Shared { source, .. } = self else {
            let inputs: Vec<T> =
                self.inputs().into_iter().map(|input| input.fold_once(done, combine)).collect();
            return combine(self, &inputs);
        };
        if !done.contains_key(&source.number) {
            let folded = source.rel.fold_once(done, combine);
            done.insert(source.number, folded);
        }
        done[&source.number]
    }

    /// The tree with a copy in place of each use of a shared relation, unless that is stored.
    pub fn with_copies(self, ids: &mut ColumnIds) -> Rel {
        self.with_copies_of(&|source| source.stored.is_none(), ids)
    }

    /// The same for the stored ones too.
    pub fn with_definitions(self, ids: &mut ColumnIds) -> Rel {
        self.with_copies_of(&|_| true, ids)
    }

    /// The same for some shared relations, and within their copies too.
    pub fn with_copies_of(self, is_copied: &dyn Fn(&SharedRel) -> bool, ids: &mut ColumnIds) -> Rel {
        self.rewrite(&mut |node| {
            let Rel::Shared { source, columns } = &node else { return node };
            if !is_copied(source) {
                return node;
            }
            let (copy, names) = source.rel.duplicate_as(columns.iter().any(|(id, _)| id.in_guard), ids);
            copy.with_copies_of(is_copied, ids)
                .project(columns.iter().map(|(id, own)| (*id, names[own].into())).collect())
        })
    }

    /// The tree with `change` applied once to each shared relation that is not stored, given its outputs. It must keep their rows.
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
            if source.stored.is_some() {
                return Rel::Shared { source, columns };
            }
            if !done.contains_key(&source.number) {
                let rel = source.rel.clone().map_shared_once(done, change);
                let rel = change(rel, &source.outputs);
                let changed = SharedRel::with(source.number, rel, source.outputs.clone(), None);
                done.insert(source.number, Arc::new(SharedRel { key: source.key.clone(), ..changed }));
            }
            Rel::Shared { source: done[&source.number].clone(), columns }
        })
    }
}
