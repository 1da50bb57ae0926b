//! `f(DISTINCT r)` = `f(r)`, where `f` is a DISTINCT, or has only MIN, MAX and DISTINCT aggregates.

use super::{Rule, ignore_duplicates};
use crate::Rel;
use crate::normalize::joins::without_distinct;

pub(super) struct DistinctUnderIdempotent;

impl Rule for DistinctUnderIdempotent {
    fn apply(&self, node: &Rel) -> Option<Rel> {
        let Rel::Aggregate { input, keys, aggregates } = node else { return None };
        if !ignore_duplicates(aggregates) || !has_distinct(input) {
            return None;
        }
        Some(without_distinct((**input).clone()).aggregate(keys.clone(), aggregates.clone()))
    }
}

fn has_distinct(rel: &Rel) -> bool {
    match rel {
        Rel::Aggregate { keys, aggregates, .. } => aggregates.is_empty() && !keys.is_empty(),
        Rel::Filter { .. } | Rel::Project { .. } | Rel::UnionAll { .. } => {
            rel.inputs().into_iter().any(has_distinct)
        }
        _ => false,
    }
}
