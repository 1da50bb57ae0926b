//! Identities that are used only once the policy has guarded a query, so that they cannot change what it allows or masks.

mod group_has_a_row;
mod tiles;

use trefoil_policy::Guarded;
use trefoil_schema::Schema;
use trefoil_sql::{ColumnIds, ColumnSet, Field, normalize};

/// A query with the same answer that costs less.
pub fn refine(mut query: Guarded, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Guarded {
    let wanted = ColumnSet::from_iter(fields.iter().map(|field| field.column).chain(query.flags()));
    let simpler = query.rel.clone().rewrite(&mut |node| group_has_a_row::apply(node, schema));
    let rel = if simpler == query.rel { simpler } else { normalize(simpler, &wanted, schema, ids) };
    query.rel = tiles::apply(rel, &wanted);
    query
}
