//! `GROUP BY k HAVING COUNT(*) > 0` = `GROUP BY k`.

use super::Rule;
use crate::{Aggregate, Comparison, Rel, Scalar};

pub(super) struct GroupHasARow;

impl Rule for GroupHasARow {
    fn apply(&self, node: &Rel) -> Option<Rel> {
        let Rel::Filter { input, predicate } = node else { return None };
        let Rel::Aggregate { keys, aggregates, .. } = &**input else { return None };
        let always_holds = |term: &&Scalar| {
            let Scalar::Compare(how, count, bound) = term else { return false };
            matches!((how, bound.as_number()), (Comparison::Gt, Some(..=0)) | (Comparison::Ge, Some(..=1)))
                && count.as_column().is_some_and(|id| aggregates.contains(&(id, Aggregate::count_rows())))
        };
        let (dropped, kept): (Vec<_>, Vec<_>) = predicate.conjuncts().iter().partition(always_holds);
        (!dropped.is_empty() && !keys.is_empty())
            .then(|| (**input).clone().filter(Scalar::all(kept.into_iter().cloned())))
    }
}
