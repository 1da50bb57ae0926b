//! Rewrites that bring a query to one form, however it was spelled. A file holds one rule.

mod aggregates;
mod calendars;
mod clear;
mod constants;
mod exclusive;
mod group_joins;
mod grouping_sets;
mod joins;
mod late_errors;
mod literals;
mod logic;
mod nulls;
mod prune;
mod public;
mod push_down;
mod rules;
mod simplify;
mod vocabulary;
mod whole_numbers;

pub(crate) use late_errors::without_failures;
pub(crate) use prune::prune;
pub use simplify::simplify;
pub(crate) use simplify::step;
pub use vocabulary::Name;
pub(crate) use vocabulary::{Spent, reads_vocabulary, resolve, resolve_if_short, resolve_rows};

use trefoil_schema::Schema;

use crate::{ColumnIds, ColumnSet, Rel};

/// One rule's work can make more for another, but rarely more than twice over.
const MAX_PASSES: usize = 8;

/// Brings `rel`, of which only the columns `wanted` are read, to normal form:
///
/// - expressions are simplified (see [`simplify`]), and tests for NULLs that cannot occur are gone;
/// - each condition is as low in the tree as it can be, and is part of a join's `on` if it reads both sides;
/// - a value that can fail is computed no earlier than it is read;
/// - each join is of the simplest kind that gives the same rows;
/// - what depends on public rows alone is done, and joins with them are expressions;
/// - nothing is computed that nothing reads, and no projection merely passes columns through.
pub fn normalize(mut rel: Rel, wanted: &ColumnSet, schema: &Schema, ids: &mut ColumnIds) -> Rel {
    rel = settle(rel, wanted, schema, ids);
    // Last, because the other rules see more in a group join than in what it becomes.
    let lowered = rel.clone().rewrite(&mut |node| group_joins::lower(calendars::group_first(node, ids), ids));
    if lowered != rel {
        rel = settle(lowered, wanted, schema, ids);
    }
    rel.rewrite(&mut push_down::guard_errors)
}

fn settle(mut rel: Rel, wanted: &ColumnSet, schema: &Schema, ids: &mut ColumnIds) -> Rel {
    for _ in 0..MAX_PASSES {
        let before = rel.clone();
        rel = rel.rewrite(&mut |node| {
            let node = simplify::node(nulls::resolve(literals::propagate(node), schema));
            joins::simplify(rules::apply(aggregates::simplify(node)), ids)
        });
        rel = push_down::push_down(rel, Vec::new(), schema, ids);
        rel = prune::prune(rel, wanted).rewrite(&mut |node| late_errors::postpone(public::fold(node), ids));
        if rel == before {
            break;
        }
    }
    rel
}
