//! The disclosure policy's counts of patients, above a join that is not on the patient.
//!
//! A distinct count cannot be taken in parts, so it would make the join list all its pairs. A lower bound can:
//!
//! `COUNT(DISTINCT bucket)` = the sum, over a few buckets `b`, of `BOOL_OR(bucket = b)`.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Function, JoinKind, Rel,
    Scalar, Type,
};

use super::Rewriter;
use super::block::Block;

/// A join with a leaf of no more rows leaves the patient's rows in their order, where they are counted by blocks.
const MAX_LOOKUP_ROWS: u128 = 1 << 16;

type Columns<T> = Vec<(ColumnId, T)>;

impl Rewriter<'_> {
    /// The aggregates with such counts taken apart, and how to put those together again.
    pub(super) fn spread_buckets(
        &mut self,
        block: &mut Block,
        aggregates: Columns<Aggregate>,
    ) -> (Columns<Aggregate>, Columns<Scalar>) {
        let (mut parts, mut sums, mut buckets) = (Vec::new(), Vec::new(), Columns::new());
        for (id, count) in aggregates {
            let patient = match block.inline(count.argument.clone()) {
                Scalar::Call(Function::Bucket, of) => of[0].as_column(),
                _ => None,
            };
            let Some(patient) = patient.filter(|&patient| self.would_list_pairs(block, patient)) else {
                parts.push((id, count));
                continue;
            };
            let known = buckets.iter().find(|(of, _)| *of == patient).map(|(_, bucket)| *bucket);
            let bucket = known.unwrap_or_else(|| self.add_bucket(block, patient));
            buckets.push((patient, bucket));
            let is_hit = |number: u32| {
                let is_in = Scalar::from(bucket).compare(Comparison::Eq, Scalar::integer(number.into()));
                let (hit, any) =
                    (self.ids.fresh(Type::Boolean), Aggregate::new(AggregateFunction::Max, is_in));
                parts.push((hit, Aggregate { filter: count.filter.clone(), ..any }));
                Scalar::Call(Function::Coalesce, vec![hit.into(), Scalar::FALSE]).cast(Type::Integer)
            };
            sums.push((id, total(&(0..self.buckets).map(is_hit).collect::<Vec<_>>())));
        }
        (parts, sums)
    }

    fn would_list_pairs(&self, block: &Block, patient: ColumnId) -> bool {
        let Some(own) = block.leaf_with(&ColumnSet::from([patient])) else { return false };
        let is_joined_on = |term: &Scalar| term.as_equality_with(&ColumnSet::from([patient])).is_some();
        if let Rel::Join { kind: JoinKind::Left, right, on, .. } = &block.leaves[own]
            && right.columns().contains(&patient)
        {
            return !on.conjuncts().iter().any(is_joined_on);
        }
        let is_large =
            |(place, leaf): (usize, &Rel)| place != own && self.estimates.rows(leaf) > MAX_LOOKUP_ROWS;
        !block.conditions.iter().any(is_joined_on) && block.leaves.iter().enumerate().any(is_large)
    }

    /// Gives the patient's leaf a narrow column for the bucket, so that the patient itself need not be moved.
    fn add_bucket(&mut self, block: &mut Block, patient: ColumnId) -> ColumnId {
        let own = block.leaf_with(&ColumnSet::from([patient])).expect("the patient is in a leaf");
        let rows = match &mut block.leaves[own] {
            Rel::Join { kind: JoinKind::Left, right, .. } if right.columns().contains(&patient) => {
                &mut **right
            }
            leaf => leaf,
        };
        let bucket = Scalar::Call(Function::Bucket, vec![patient.into()]);
        rows.materialize(
            bucket.arithmetic(Arithmetic::Remainder, Scalar::integer(self.buckets.into())),
            self.ids,
        )
    }
}

/// The sum of some numbers, as a shallow tree.
fn total(terms: &[Scalar]) -> Scalar {
    match terms.split_at(terms.len() / 2) {
        ([], only) => only[0].clone(),
        (low, high) => total(low).arithmetic(Arithmetic::Add, total(high)),
    }
}
