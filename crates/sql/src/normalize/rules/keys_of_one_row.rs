//! `SELECT k, n, f(x) FROM t, total GROUP BY k, n` = `SELECT * FROM (SELECT k, f(x) FROM t GROUP BY k), total`, if
//! `total` has just one row.

use super::Rule;
use crate::{JoinKind, Rel, Scalar};

pub(super) struct KeysOfOneRow;

impl Rule for KeysOfOneRow {
    fn apply(&self, node: &Rel) -> Option<Rel> {
        let Rel::Aggregate { input, keys, aggregates } = node else { return None };
        let Rel::Join { kind: JoinKind::Inner, left, right, on } = &**input else { return None };
        let is_total = |rel: &Rel| matches!(rel, Rel::Aggregate { keys, .. } if keys.is_empty());
        let [rows, total] = [[left, right], [right, left]].into_iter().find(|[_, total]| is_total(total))?;
        let (fixed, own): (Vec<_>, Vec<_>) = keys.iter().partition(|key| total.columns().contains(key));
        let is_apart = |scalar: &Scalar| scalar.columns().is_disjoint(&total.columns());
        let are_apart = *on == Scalar::TRUE && node.scalars().into_iter().all(is_apart);
        (are_apart && !fixed.is_empty() && !own.is_empty()).then(|| {
            let groups = (**rows).clone().aggregate(own, aggregates.clone());
            let both = groups.join(JoinKind::Inner, (**total).clone(), Scalar::TRUE);
            both.project(node.columns().into_iter().map(|id| (id, id.into())).collect())
        })
    }
}
