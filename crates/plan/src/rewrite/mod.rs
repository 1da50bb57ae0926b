//! Rewrites that keep rows from multiplying in joins that have to sort.
//!
//! A tree of joins is flattened into a [`Block`]. Under an aggregate, a table that hangs on to one
//! other is folded into it, as in the algorithm of Yannakakis (1981): by a semi-join where duplicates
//! do not matter, and otherwise by aggregating it first. What is left is joined smallest first.

mod block;
mod estimate;
mod fold;
mod measure;
mod prune;

use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Aggregate, ColumnId, ColumnIds, ColumnSet, JoinKind, Rel, Scalar};

use block::Block;
use estimate::Estimates;
use measure::Measures;

/// A tree with the same rows as `rel`, and those of its columns that are `wanted`. For a reader that
/// `ignores_duplicates`, it may have fewer of the rows that are alike in those.
pub fn rewrite(
    rel: Rel,
    wanted: &ColumnSet,
    ignores_duplicates: bool,
    ids: &mut ColumnIds,
    schema: &Schema,
    sizes: &Sizes,
) -> Rel {
    let mut rewriter = Rewriter { estimates: Estimates::new(&rel, schema, sizes), ids };
    let rewritten = if ignores_duplicates && is_block(&rel) {
        let block = rewriter.flatten(rel);
        rewriter.assemble(block, wanted, &mut Measures::default())
    } else {
        rewriter.rewrite(rel)
    };
    prune::prune(rewritten, wanted)
}

struct Rewriter<'a> {
    ids: &'a mut ColumnIds,
    estimates: Estimates,
}

impl Rewriter<'_> {
    fn rewrite(&mut self, rel: Rel) -> Rel {
        match rel {
            Rel::Aggregate { input, keys, aggregates } if is_block(&input) => {
                self.aggregate(*input, keys, aggregates)
            }
            _ if is_block(&rel) => {
                let columns = rel.columns();
                let block = self.flatten(rel);
                self.assemble(block, &columns, &mut Measures::unfoldable())
            }
            _ => rel.map_inputs(&mut |input| self.rewrite(input)),
        }
    }

    fn aggregate(&mut self, input: Rel, keys: Vec<ColumnId>, aggregates: Vec<(ColumnId, Aggregate)>) -> Rel {
        let block = self.flatten(input);
        let mut measures = Measures::new(aggregates, &block, self.ids);
        let rows = self.assemble(block, &keys.iter().copied().collect(), &mut measures);
        measures.aggregate(rows, keys)
    }

    /// Joins the block's leaves into one, which has `columns` and whatever `measures` then read.
    fn assemble(&mut self, mut block: Block, columns: &ColumnSet, measures: &mut Measures) -> Rel {
        block.expose(columns);
        loop {
            block.push_conditions();
            if fold::fold_one(&mut block, measures, self.ids, &self.estimates) {
                continue;
            }
            if block.leaves.len() == 1 {
                return block.into_leaf(measures.columns());
            }
            let (left, right) = self.estimates.smallest_join(&block);
            if self.estimates.multiplies(&block, left, right) {
                [left, right]
                    .into_iter()
                    .for_each(|leaf| fold::merge_alike(&mut block, leaf, measures, self.ids));
            }
            block.join(left, right);
        }
    }

    fn flatten(&mut self, rel: Rel) -> Block {
        match rel {
            _ if !is_block(&rel) => Block::of(self.rewrite(rel)),
            Rel::Filter { input, predicate } => self.flatten(*input).filtered(predicate),
            Rel::Project { input, columns } => self.flatten(*input).projected(columns),
            Rel::Join { kind: JoinKind::Inner, left, right, on } => {
                self.flatten(*left).beside(self.flatten(*right)).filtered(on)
            }
            Rel::Join { kind, left, right, on } => self.attach(kind, *left, *right, on),
            _ => unreachable!("a block is made of filters, projections and joins"),
        }
    }

    /// A join that keeps its left rows commutes with inner joins, so it goes to the one leaf it reads.
    fn attach(&mut self, kind: JoinKind, left: Rel, right: Rel, on: Scalar) -> Block {
        let right = if matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_)) {
            let read = &on.columns() & &right.columns();
            let block = self.flatten(right);
            self.assemble(block, &read, &mut Measures::default())
        } else {
            self.rewrite(right)
        };
        let columns = left.columns();
        let block = self.flatten(left);
        let join = Rel::one_row().join(kind, right, on);
        block.attach(join).unwrap_or_else(|refused| {
            let (block, join) = *refused;
            let left = self.assemble(block, &columns, &mut Measures::unfoldable());
            Block::of(block::with_left(join, left))
        })
    }
}

/// Whether `rel` is a join, under any filters and projections.
pub fn is_block(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { input, .. } | Rel::Project { input, .. } => is_block(input),
        Rel::Join { .. } => true,
        _ => false,
    }
}
