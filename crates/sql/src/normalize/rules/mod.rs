//! Rules that turn one spelling of a relation into another that means the same. Each file has one, and its identity.

mod distinct_under_idempotent;
mod group_has_a_row;
mod keys_of_one_row;
mod nested_aggregates;
mod window_as_group;

use crate::{Aggregate, AggregateFunction, ColumnId, Rel};

/// An identity between relations, applied from left to right.
trait Rule {
    /// What `node` becomes, or `None` if it is not of the left side's shape.
    fn apply(&self, node: &Rel) -> Option<Rel>;
}

const RULES: &[&dyn Rule] = &[
    &window_as_group::WindowAsGroup,
    &distinct_under_idempotent::DistinctUnderIdempotent,
    &nested_aggregates::NestedAggregates,
    &keys_of_one_row::KeysOfOneRow,
    &group_has_a_row::GroupHasARow,
];

/// The node after each rule that applies to it, in turn.
pub(super) fn apply(node: Rel) -> Rel {
    RULES.iter().fold(node, |node, rule| rule.apply(&node).unwrap_or(node))
}

/// Whether the aggregates come out the same however often each row is repeated.
fn ignore_duplicates(aggregates: &[(ColumnId, Aggregate)]) -> bool {
    aggregates.iter().all(|(_, aggregate)| {
        aggregate.distinct || matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
    })
}
