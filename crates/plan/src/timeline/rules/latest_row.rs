//! Three or more rows that are all compared with each other, such as three supplies that overlap.
//!
//! One of them has the latest date. If each of the others is near enough to that one, they are so to each other. So there is
//! a fold for each row that can be the latest, in which the others are tied to it alone.

use trefoil_sql::{Comparison, Scalar};

use crate::timeline::logical::form::{Fold, Form, Kind, Row, Rows, Select};
use crate::timeline::logical::linear::Linear;

/// The parts of such a fold. A combination may be in several.
pub fn parts(form: &mut Form, fold: &Fold) -> Option<Vec<(Select, Scalar)>> {
    let Fold { select: Select { rows, filter }, kind, argument } = fold;
    let is_tied = |a: Row, b: Row| filter.iter().any(|term| form.free(term) == Rows::from([a, b]));
    let are_all_tied = rows.len() > 2 && rows.iter().all(|&a| rows.range(..a).all(|&b| is_tied(a, b)));
    let can_fail = filter.iter().chain([argument]).any(Scalar::can_fail);
    if !matches!(kind, Kind::Exists | Kind::Min | Kind::Max) || !are_all_tied || can_fail {
        return None;
    }
    let dates = rows.iter().map(|&row| form.date(row)).collect::<Option<Vec<_>>>()?;
    let slacks = Vec::from_iter(filter.iter().filter_map(Linear::inequalities).flatten());
    // A row whose date is compared has one.
    dates.iter().all(|date| slacks.iter().any(|slack| slack.terms.contains_key(date))).then_some(())?;

    let with_latest = |(&row, latest): (&Row, &Scalar)| {
        // `x.date <= e` follows from `latest <= e`.
        let follows = |slack: &Linear| {
            let mut bounded = dates.iter().filter(|date| slack.terms.get(date) == Some(&-1));
            bounded.any(|date| {
                let wanted = slack.with_term_as(date, latest);
                slacks.iter().any(|known| known.terms == wanted.terms && known.constant <= wanted.constant)
            })
        };
        let (others, mut kept): (Vec<_>, Vec<_>) = filter
            .iter()
            .cloned()
            .partition(|term| !form.reads(term, row) && (&form.free(term) & rows).len() > 1);
        let are_implied =
            others.iter().all(|term| Linear::inequalities(term).is_some_and(|own| own.iter().all(follows)));
        let earlier = dates.iter().filter(|date| *date != latest);
        kept.extend(earlier.map(|date| date.clone().compare(Comparison::Le, latest.clone())));
        are_implied.then(|| (Select { rows: rows.clone(), filter: kept }, argument.clone()))
    };
    rows.iter().zip(&dates).map(with_latest).collect()
}
