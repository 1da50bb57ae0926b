//! Identities that are used only once the policy has guarded a query, so that they cannot change what it allows or masks.

mod bounded_branches;
mod count_of_distinct;
mod group_has_a_row;
mod tested_aggregates;
mod tiles;
mod totals_of_groups;

use trefoil_policy::Guarded;
use trefoil_schema::Schema;
use trefoil_sql::{ColumnIds, ColumnSet, Field, Rel, normalize};

/// A query with the same answer that costs less.
pub fn refine(mut query: Guarded, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Guarded {
    let wanted = ColumnSet::from_iter(fields.iter().map(|field| field.column).chain(query.flags()));
    let mut with_tests = |rel: Rel, wanted: &ColumnSet| {
        let simpler = tested_aggregates::apply(rel.clone(), wanted, schema, ids);
        if simpler == rel { rel } else { normalize(simpler, wanted, schema, ids) }
    };
    query.rel = with_tests(query.rel.take(), &wanted);
    for (rel, flag) in &mut query.withholding {
        *rel = with_tests(rel.take(), &ColumnSet::from([*flag]));
    }
    let beside =
        query.rel.clone().rewrite(&mut |node| totals_of_groups::apply(&node, schema, ids).unwrap_or(node));
    if beside != query.rel {
        query.rel = normalize(beside, &wanted, schema, ids);
    }
    let mut apply = |rel: Rel, identity: &mut dyn FnMut(Rel) -> Rel| {
        let simpler = rel.clone().rewrite(identity);
        if simpler == rel { rel } else { normalize(simpler, &wanted, schema, ids) }
    };
    let rel = apply(query.rel.take(), &mut |node| group_has_a_row::apply(node, schema));
    let rel = apply(rel, &mut |node| count_of_distinct::apply(&node, schema).unwrap_or(node));
    let keys = bounded_branches::keys_of(&rel);
    let rel = apply(rel, &mut |node| bounded_branches::apply(node, &keys));
    query.rel = tiles::apply(rel, &wanted);
    query
}
