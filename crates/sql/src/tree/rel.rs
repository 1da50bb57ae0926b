//! Relational operators.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Aggregate, ColumnId, ColumnIds, ColumnSet, Constant, Scalar, SharedRel, WindowFunction};

/// What a look at one node is charged. Every pass over a tree takes these looks, so each pass is bounded.
const NODE_STEPS: usize = 4;

/// A bag of rows. Columns are named by id, so their order means nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Rel {
    /// A table, by its place in the schema, and some of its columns, by their places in the table.
    Scan { table: usize, columns: Vec<(ColumnId, usize)> },
    /// Public rows. `SELECT` without `FROM` reads one row of no columns.
    Values { columns: Vec<ColumnId>, rows: Vec<Vec<Constant>> },
    /// The rows of a relation that is planned once. Each column names one of its outputs. Rewrites see a leaf.
    Shared { source: Arc<SharedRel>, columns: Vec<(ColumnId, ColumnId)> },
    /// The rows for which the predicate is true.
    Filter { input: Box<Rel>, predicate: Scalar },
    /// Exactly these columns, each computed from the input's. `(id, Column(id))` passes one through.
    Project { input: Box<Rel>, columns: Vec<(ColumnId, Scalar)> },
    /// Two rows match if `on` is true of them.
    Join { kind: JoinKind, left: Box<Rel>, right: Box<Rel>, on: Scalar },
    /// One row for each value of the keys, NULL being a value; with no keys, exactly one row.
    /// The keys keep their ids. With no aggregates, this is DISTINCT.
    Aggregate { input: Box<Rel>, keys: Vec<ColumnId>, aggregates: Vec<(ColumnId, Aggregate)> },
    /// The input, with one more column for each function.
    Window {
        input: Box<Rel>,
        partition: Vec<ColumnId>,
        order: Vec<SortKey>,
        functions: Vec<(ColumnId, WindowFunction)>,
    },
    /// The rows of all inputs. Each column lists its source in each input, all of its own type.
    UnionAll { inputs: Vec<Rel>, columns: Vec<(ColumnId, Vec<ColumnId>)> },
    /// ORDER BY, OFFSET and LIMIT. Only at the root does the order of the output matter.
    Sort { input: Box<Rel>, keys: Vec<SortKey>, offset: u64, limit: Option<u64> },
}

/// What a join makes of the matches.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JoinKind {
    /// Every matching pair.
    Inner,
    /// Every matching pair, and each left row without a match, beside NULLs.
    Left,
    /// As `Left`, and also each right row without a match.
    Full,
    /// The left rows that have a match.
    Semi,
    /// The left rows that have no match.
    Anti,
    /// Each left row once, with a column that says whether it has a match. It is never NULL.
    Mark(ColumnId),
    /// As `Left`, but a left row with two matches is an error: a scalar subquery.
    Single,
    /// Each left row once, with aggregates over its matches. They may read columns of both sides.
    Group(Vec<(ColumnId, Aggregate)>),
}

/// One key of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SortKey {
    pub column: ColumnId,
    pub descending: bool,
    pub nulls_first: bool,
}

impl JoinKind {
    /// Whether the right side's columns are in the output.
    pub fn keeps_right_columns(&self) -> bool {
        matches!(self, JoinKind::Inner | JoinKind::Left | JoinKind::Full | JoinKind::Single)
    }
}

impl Rel {
    /// One row of no columns.
    pub fn one_row() -> Rel {
        Rel::Values { columns: Vec::new(), rows: vec![Vec::new()] }
    }

    /// The rows for which `predicate` is true, as one filter even if this already is one.
    pub fn filter(self, predicate: Scalar) -> Rel {
        match self {
            _ if predicate == Scalar::TRUE => self,
            Rel::Filter { input, predicate: first } => {
                Rel::Filter { input, predicate: Scalar::all([first, predicate]) }
            }
            _ => Rel::Filter { input: Box::new(self), predicate },
        }
    }

    /// See [`Rel::Project`].
    pub fn project(self, columns: Vec<(ColumnId, Scalar)>) -> Rel {
        Rel::Project { input: Box::new(self), columns }
    }

    /// All of this relation's columns, and `more`.
    pub fn extend(self, more: Vec<(ColumnId, Scalar)>) -> Rel {
        if more.is_empty() {
            return self;
        }
        let columns = self.columns().into_iter().map(|id| (id, id.into())).chain(more).collect();
        self.project(columns)
    }

    /// A column that holds `value`, added to this relation unless it is one already.
    pub fn materialize(&mut self, value: Scalar, ids: &mut ColumnIds) -> ColumnId {
        value.as_column().filter(|id| self.columns().contains(id)).unwrap_or_else(|| {
            let id = ids.fresh(value.ty());
            *self = self.take().extend(vec![(id, value)]);
            id
        })
    }

    /// Moves the relation out, leaving one with no rows.
    pub fn take(&mut self) -> Rel {
        std::mem::replace(self, Rel::Values { columns: Vec::new(), rows: Vec::new() })
    }

    /// See [`Rel::Join`].
    pub fn join(self, kind: JoinKind, right: Rel, on: Scalar) -> Rel {
        Rel::Join { kind, left: Box::new(self), right: Box::new(right), on }
    }

    /// See [`Rel::Aggregate`].
    pub fn aggregate(self, keys: Vec<ColumnId>, aggregates: Vec<(ColumnId, Aggregate)>) -> Rel {
        Rel::Aggregate { input: Box::new(self), keys, aggregates }
    }

    /// The output columns.
    pub fn columns(&self) -> ColumnSet {
        trefoil_budget::spend(NODE_STEPS);
        let mut columns = match self {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } | Rel::UnionAll { .. } => {
                ColumnSet::new()
            }
            Rel::Project { columns, .. } => return columns.iter().map(|(id, _)| *id).collect(),
            Rel::Aggregate { keys, .. } => keys.iter().copied().collect(),
            Rel::Filter { input, .. } | Rel::Window { input, .. } | Rel::Sort { input, .. } => {
                input.columns()
            }
            Rel::Join { kind, left, right, .. } if kind.keeps_right_columns() => {
                left.columns().into_iter().chain(right.columns()).collect()
            }
            Rel::Join { left, .. } => left.columns(),
        };
        columns.extend(self.columns_made());
        columns
    }

    /// The columns that this node itself makes.
    pub fn columns_made(&self) -> Vec<ColumnId> {
        trefoil_budget::spend(NODE_STEPS);
        fn ids<T>(pairs: &[(ColumnId, T)]) -> Vec<ColumnId> {
            pairs.iter().map(|(id, _)| *id).collect()
        }
        match self {
            Rel::Scan { columns, .. } => ids(columns),
            Rel::Shared { columns, .. } => ids(columns),
            Rel::Values { columns, .. } => columns.clone(),
            Rel::Project { columns, .. } => {
                columns.iter().filter(|(id, value)| value.as_column() != Some(*id)).map(|c| c.0).collect()
            }
            Rel::Join { kind: JoinKind::Mark(mark), .. } => vec![*mark],
            Rel::Join { kind: JoinKind::Group(aggregates), .. } | Rel::Aggregate { aggregates, .. } => {
                ids(aggregates)
            }
            Rel::Window { functions, .. } => ids(functions),
            Rel::UnionAll { columns, .. } => ids(columns),
            Rel::Filter { .. } | Rel::Join { .. } | Rel::Sort { .. } => Vec::new(),
        }
    }

    /// The columns that this node itself reads.
    pub fn columns_read(&self) -> ColumnSet {
        let mut read: ColumnSet = self.scalars().into_iter().flat_map(Scalar::columns).collect();
        match self {
            Rel::Aggregate { keys, .. } => read.extend(keys),
            Rel::Window { partition, order, .. } => {
                read.extend(partition.iter().copied().chain(order.iter().map(|key| key.column)));
            }
            Rel::UnionAll { columns, .. } => read.extend(columns.iter().flat_map(|(_, sources)| sources)),
            Rel::Sort { keys, .. } => read.extend(keys.iter().map(|key| key.column)),
            _ => {}
        }
        read
    }

    /// The expressions in this node.
    pub fn scalars(&self) -> Vec<&Scalar> {
        match self {
            Rel::Scan { .. }
            | Rel::Values { .. }
            | Rel::Shared { .. }
            | Rel::UnionAll { .. }
            | Rel::Sort { .. } => Vec::new(),
            Rel::Filter { predicate, .. } => vec![predicate],
            Rel::Project { columns, .. } => columns.iter().map(|(_, value)| value).collect(),
            Rel::Join { kind: JoinKind::Group(aggregates), on, .. } => {
                aggregates.iter().flat_map(|(_, aggregate)| aggregate.scalars()).chain([on]).collect()
            }
            Rel::Join { on, .. } => vec![on],
            Rel::Aggregate { aggregates, .. } => aggregates.iter().flat_map(|(_, a)| a.scalars()).collect(),
            Rel::Window { functions, .. } => functions.iter().flat_map(|(_, f)| f.scalars()).collect(),
        }
    }

    /// The same node with `change` applied to each of its expressions.
    pub fn map_scalars(mut self, change: &mut dyn FnMut(Scalar) -> Scalar) -> Rel {
        let scalars = match &mut self {
            Rel::Scan { .. }
            | Rel::Values { .. }
            | Rel::Shared { .. }
            | Rel::UnionAll { .. }
            | Rel::Sort { .. } => Vec::new(),
            Rel::Filter { predicate, .. } => vec![predicate],
            Rel::Project { columns, .. } => columns.iter_mut().map(|(_, value)| value).collect(),
            Rel::Join { kind: JoinKind::Group(aggregates), on, .. } => {
                aggregates.iter_mut().flat_map(|(_, aggregate)| aggregate.scalars_mut()).chain([on]).collect()
            }
            Rel::Join { on, .. } => vec![on],
            Rel::Aggregate { aggregates, .. } => {
                aggregates.iter_mut().flat_map(|a| a.1.scalars_mut()).collect()
            }
            Rel::Window { functions, .. } => functions.iter_mut().flat_map(|f| f.1.scalars_mut()).collect(),
        };
        for scalar in scalars {
            *scalar = change(std::mem::replace(scalar, Scalar::TRUE));
        }
        self
    }

    /// The relations that this node reads.
    pub fn inputs(&self) -> Vec<&Rel> {
        trefoil_budget::spend(NODE_STEPS);
        match self {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } => Vec::new(),
            Rel::Filter { input, .. }
            | Rel::Project { input, .. }
            | Rel::Aggregate { input, .. }
            | Rel::Window { input, .. }
            | Rel::Sort { input, .. } => vec![input],
            Rel::Join { left, right, .. } => vec![left, right],
            Rel::UnionAll { inputs, .. } => inputs.iter().collect(),
        }
    }

    /// The same node with `change` applied to each of its inputs.
    pub fn map_inputs(mut self, change: &mut dyn FnMut(Rel) -> Rel) -> Rel {
        trefoil_budget::spend(NODE_STEPS);
        let inputs: Vec<&mut Rel> = match &mut self {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Shared { .. } => Vec::new(),
            Rel::Filter { input, .. }
            | Rel::Project { input, .. }
            | Rel::Aggregate { input, .. }
            | Rel::Window { input, .. }
            | Rel::Sort { input, .. } => vec![input],
            Rel::Join { left, right, .. } => vec![left, right],
            Rel::UnionAll { inputs, .. } => inputs.iter_mut().collect(),
        };
        for input in inputs {
            *input = change(input.take());
        }
        self
    }

    /// The tree with `rule` applied to every node, inputs first.
    pub fn rewrite(self, rule: &mut dyn FnMut(Rel) -> Rel) -> Rel {
        let node = self.map_inputs(&mut |input| input.rewrite(rule));
        rule(node)
    }

    /// Calls `visit` on this node and all below it.
    pub fn walk<'a>(&'a self, visit: &mut dyn FnMut(&'a Rel)) {
        visit(self);
        self.inputs().into_iter().for_each(|input| input.walk(visit));
    }

    /// The tree with the columns in `names` renamed, wherever they are made or read.
    pub fn rename(self, names: &BTreeMap<ColumnId, ColumnId>) -> Rel {
        self.rewrite(&mut |node| {
            let mut node = node.map_scalars(&mut |x| x.rename(names));
            for id in node.ids_mut() {
                *id = *names.get(id).unwrap_or(id);
            }
            node
        })
    }

    /// A copy with fresh ids that can stand in the same query, and the new id of each old one.
    pub fn duplicate(&self, ids: &mut ColumnIds) -> (Rel, BTreeMap<ColumnId, ColumnId>) {
        self.duplicate_as(false, ids)
    }

    /// The same. If it `is_guard`, the copy must become the right side of one.
    pub(crate) fn duplicate_as(
        &self,
        is_guard: bool,
        ids: &mut ColumnIds,
    ) -> (Rel, BTreeMap<ColumnId, ColumnId>) {
        let mut names = BTreeMap::new();
        self.walk(&mut |node| {
            for id in node.columns_made() {
                let mut new = ids.fresh(id.ty());
                new.in_guard = is_guard || id.in_guard;
                names.insert(id, new);
            }
        });
        (self.clone().rename(&names), names)
    }

    /// Whether this is a semi join that only keeps a subquery from failing where no row reads it. No value depends on it.
    pub fn is_guard(&self) -> bool {
        fn is_marked(rel: &Rel) -> bool {
            let own_inputs =
                if matches!(rel, Rel::Join { kind: JoinKind::Semi, .. }) { 1 } else { usize::MAX };
            rel.columns_made().iter().any(|id| id.in_guard)
                || rel.inputs().into_iter().take(own_inputs).any(is_marked)
        }
        matches!(self, Rel::Join { kind: JoinKind::Semi, right, on, .. } if *on == Scalar::TRUE && is_marked(right))
    }

    /// Every id in this node that is not inside an expression.
    fn ids_mut(&mut self) -> Vec<&mut ColumnId> {
        fn ids<T>(pairs: &mut [(ColumnId, T)]) -> impl Iterator<Item = &mut ColumnId> {
            pairs.iter_mut().map(|(id, _)| id)
        }
        match self {
            Rel::Scan { columns, .. } => ids(columns).collect(),
            Rel::Shared { columns, .. } => ids(columns).collect(),
            Rel::Values { columns, .. } => columns.iter_mut().collect(),
            Rel::Project { columns, .. } => ids(columns).collect(),
            Rel::Join { kind: JoinKind::Mark(mark), .. } => vec![mark],
            Rel::Join { kind: JoinKind::Group(aggregates), .. } => ids(aggregates).collect(),
            Rel::Filter { .. } | Rel::Join { .. } => Vec::new(),
            Rel::Aggregate { keys, aggregates, .. } => ids(aggregates).chain(keys).collect(),
            Rel::Window { partition, order, functions, .. } => {
                ids(functions).chain(partition).chain(order.iter_mut().map(|key| &mut key.column)).collect()
            }
            Rel::UnionAll { columns, .. } => {
                columns.iter_mut().flat_map(|(id, sources)| sources.iter_mut().chain([id])).collect()
            }
            Rel::Sort { keys, .. } => keys.iter_mut().map(|key| &mut key.column).collect(),
        }
    }
}
