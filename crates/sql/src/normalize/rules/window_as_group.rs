//! `SELECT DISTINCT k, f(x) OVER (PARTITION BY k)` = `SELECT k, f(x) GROUP BY k`.
//!
//! The same holds under any aggregate that ignores duplicates, if it reads only the partition and the functions.

use super::{Rule, ignore_duplicates};
use crate::{ColumnSet, Frame, Rel, WindowFunction};

pub(super) struct WindowAsGroup;

impl Rule for WindowAsGroup {
    fn apply(&self, node: &Rel) -> Option<Rel> {
        let Rel::Aggregate { input, keys, aggregates } = node else { return None };
        if !ignore_duplicates(aggregates) {
            return None;
        }
        Some(grouped(input, &node.columns_read())?.aggregate(keys.clone(), aggregates.clone()))
    }
}

/// A relation with the same distinct values of the columns `read`, in which the window has become a GROUP BY.
fn grouped(rel: &Rel, read: &ColumnSet) -> Option<Rel> {
    match rel {
        Rel::Filter { input, predicate } => {
            Some(grouped(input, &(read | &predicate.columns()))?.filter(predicate.clone()))
        }
        Rel::Project { input, columns } => {
            Some(grouped(input, &rel.columns_read())?.project(columns.clone()))
        }
        // With no partition, a GROUP BY would make a row of no rows.
        Rel::Window { input, partition, functions, .. } if !partition.is_empty() => {
            let kept: ColumnSet = partition.iter().copied().chain(rel.columns_made()).collect();
            if !read.is_subset(&kept) {
                return None;
            }
            let aggregates = functions.iter().map(|(id, function)| match function {
                WindowFunction::Aggregate(aggregate, Frame::WHOLE) => Some((*id, aggregate.clone())),
                _ => None,
            });
            let aggregates = aggregates.collect::<Option<_>>()?;
            let keys = ColumnSet::from_iter(partition.iter().copied()).into_iter().collect();
            Some((**input).clone().aggregate(keys, aggregates))
        }
        _ => None,
    }
}
