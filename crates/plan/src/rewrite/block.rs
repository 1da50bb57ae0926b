//! A tree of inner joins, filters and projections, flattened.

use std::collections::BTreeMap;

use trefoil_sql::{ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar};

/// The rows of the product of `leaves` that meet `conditions`, and agree within each of `classes`.
#[derive(Default)]
pub struct Block {
    pub leaves: Vec<Rel>,
    pub conditions: Vec<Scalar>,
    /// Columns that are all equal. Those of one leaf have already been compared.
    pub classes: Vec<ColumnSet>,
    /// The columns that projections made, in terms of the leaves'.
    pub computed: BTreeMap<ColumnId, Scalar>,
}

impl Block {
    pub fn of(leaf: Rel) -> Block {
        Block { leaves: vec![leaf], ..Block::default() }
    }

    /// `scalar` in terms of the leaves' columns.
    pub fn inline(&self, scalar: Scalar) -> Scalar {
        scalar.substitute(&|id| self.computed.get(&id).cloned())
    }

    pub fn filtered(mut self, predicate: Scalar) -> Block {
        self.conditions.extend(self.inline(predicate).into_conjuncts());
        self
    }

    pub fn projected(mut self, columns: Vec<(ColumnId, Scalar)>) -> Block {
        self.computed = columns.into_iter().map(|(id, value)| (id, self.inline(value))).collect();
        self
    }

    pub fn beside(mut self, other: Block) -> Block {
        self.leaves.extend(other.leaves);
        self.conditions.extend(other.conditions);
        self.computed.extend(other.computed);
        self
    }

    /// Makes one leaf the left input of `join`, if that is all it reads and the meaning stays.
    pub fn attach(mut self, join: Rel) -> Result<Block, Box<(Block, Rel)>> {
        let Rel::Join { kind, right, .. } = &join else { unreachable!("only joins are attached") };
        let inlined = join.clone().map_scalars(&mut |scalar| self.inline(scalar));
        // These would keep, or complain of, rows that the block's conditions drop.
        let commutes = !matches!(kind, JoinKind::Full | JoinKind::Single) && !inlined.can_fail_itself();
        let read = &inlined.columns_read() - &right.columns();
        let Some(at) = self.leaf_with(&read).filter(|_| commutes) else {
            return Err(Box::new((self, join)));
        };
        let leaf = self.leaves.remove(at);
        self.leaves.insert(at, with_left(inlined, leaf));
        Ok(self)
    }

    /// From now on, `computed` is exactly the columns that the block has to give.
    pub fn expose(&mut self, columns: &ColumnSet) {
        self.computed = columns.iter().map(|&id| (id, self.inline(id.into()))).collect();
    }

    /// Moves each condition on one leaf into it, and each equality of columns into the classes.
    pub fn push_conditions(&mut self) {
        for condition in std::mem::take(&mut self.conditions) {
            if let Some(at) = self.leaf_with(&condition.columns()) {
                self.filter_leaf(at, condition);
            } else if let Scalar::Compare(Comparison::Eq, a, b) = &condition
                && let (Some(a), Some(b)) = (a.as_column(), b.as_column())
            {
                self.equate(a, b);
            } else {
                self.conditions.push(condition);
            }
        }
    }

    fn equate(&mut self, a: ColumnId, b: ColumnId) {
        let [first, second] =
            [a, b].map(|id| match self.classes.iter().position(|class| class.contains(&id)) {
                Some(at) => self.classes.remove(at),
                None => ColumnSet::from([id]),
            });
        if !first.contains(&b) {
            for at in 0..self.leaves.len() {
                let columns = self.leaves[at].columns();
                if let (Some(x), Some(y)) = (member(&first, &columns), member(&second, &columns)) {
                    self.filter_leaf(at, equal(x, y));
                }
            }
        }
        self.classes.push(&first | &second);
    }

    /// A leaf that has all of `columns`.
    pub fn leaf_with(&self, columns: &ColumnSet) -> Option<usize> {
        self.leaves.iter().position(|leaf| columns.is_subset(&leaf.columns()))
    }

    fn filter_leaf(&mut self, at: usize, condition: Scalar) {
        let leaf = self.leaves.remove(at);
        self.leaves.insert(at, filter_low(leaf, condition));
    }

    /// For each class that two leaves share, a column of each.
    pub fn shared(&self, left: usize, right: usize) -> Vec<(ColumnId, ColumnId)> {
        let (left, right) = (self.leaves[left].columns(), self.leaves[right].columns());
        self.classes.iter().filter_map(|class| member(class, &left).zip(member(class, &right))).collect()
    }

    /// Takes two leaves out, with all that relates them.
    pub fn take(&mut self, left: usize, right: usize) -> (Rel, Rel, Scalar) {
        let equalities = self.shared(left, right).into_iter().map(|(a, b)| equal(a, b));
        let both = &self.leaves[left].columns() | &self.leaves[right].columns();
        let on = Scalar::all(equalities.chain(self.conditions.extract_if(.., |term| term.reads_only(&both))));
        let right_leaf = self.leaves.remove(right);
        (self.leaves.remove(left - usize::from(left > right)), right_leaf, on)
    }

    /// Replaces two leaves by their join.
    pub fn join(&mut self, left: usize, right: usize) {
        let (left, right, on) = self.take(left, right);
        self.leaves.push(left.join(JoinKind::Inner, right, on));
    }

    /// The last leaf, with the exposed columns and `more` of its own.
    pub fn into_leaf(mut self, more: ColumnSet) -> Rel {
        let leaf = self.leaves.pop().expect("a block has a leaf");
        self.computed.extend(more.into_iter().map(|id| (id, id.into())));
        leaf.project(self.computed.into_iter().collect())
    }
}

/// `join` with another left input.
pub fn with_left(mut join: Rel, input: Rel) -> Rel {
    if let Rel::Join { left, .. } = &mut join {
        **left = input;
    }
    join
}

/// One of `class` that is among `columns`.
pub fn member(class: &ColumnSet, columns: &ColumnSet) -> Option<ColumnId> {
    class.intersection(columns).next().copied()
}

fn equal(a: ColumnId, b: ColumnId) -> Scalar {
    Scalar::from(a).compare(Comparison::Eq, b.into())
}

/// Filters below the joins that were attached to a leaf, where that means the same.
fn filter_low(leaf: Rel, condition: Scalar) -> Rel {
    match leaf {
        _ if leaf.is_guard() && condition.can_fail() => leaf.filter(condition),
        Rel::Join { kind, left, right, on }
            if kind != JoinKind::Full && condition.reads_only(&left.columns()) =>
        {
            filter_low(*left, condition).join(kind, *right, on)
        }
        _ => leaf.filter(condition),
    }
}
