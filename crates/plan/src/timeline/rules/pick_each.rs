//! Pick, and then compute: rows of which a key has only a few, such as the first fill of each of three drugs.
//!
//! Each of them is a pick, whose columns belong to the key. So nothing is left between two rows, whatever the
//! predicates were.

use trefoil_operators::dated::Interval;
use trefoil_sql::Scalar;

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::algebra::combined;
use crate::timeline::logical::cases::{cases, find_pieces};
use crate::timeline::logical::form::{Definition, Fold, Form, Kind, Row, Select};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::{guarded, replaced};

/// Each pick takes scans of its own.
const MAX_PICKS: usize = 16;

/// `Fold(s.x of s: p(s, t)) = (a.x if p(a, t)) + (b.x if p(b, t)) + ...`, where `a`, `b`, ... are the key's only
/// sources, and `+` is the fold's own operation.
pub struct PickEachSource;

impl Rule for PickEachSource {
    fn name(&self) -> &'static str {
        "pick each source"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        if is_one_scan(cx.form, lookup) || matches!(lookup.kind, Kind::First | Kind::Last) {
            return Err(OtherShape);
        }
        let between = Lookup { own: Vec::new(), ..lookup.clone() }.to_fold(cx.form);
        let mut values = Vec::new();
        for (is_this, _) in groups(cx, lookup.source, &lookup.own).ok_or(OtherShape)? {
            let pick = cx.form.new_pick(
                lookup.source,
                cx.form.conjuncts(lookup.own.iter().cloned().chain([is_this])),
                None,
            );
            let Fold { select, argument, .. } =
                of_pick(cx.form, &between, lookup.source, pick).ok_or(OtherShape)?;
            let counts = [cx.form.exists(Select::of(pick, Vec::new())), select.filter].concat();
            values.push(if lookup.kind == Kind::Exists {
                Scalar::all(counts)
            } else {
                guarded(counts, argument)
            });
        }
        Ok(combined(lookup.kind, lookup.argument.ty(), values))
    }
}

/// The same value at the rows `target` where all of `known` is true. If a key has few of those, an expensive fold for
/// each is a fold for the key: `Fold(s: p(s, t)) = CASE WHEN t is a THEN Fold(s: p(s, a)) WHEN t is b ... END`.
pub fn at_each_target(cx: &mut Context<'_>, mut scalar: Scalar, target: Row, known: &[Scalar]) -> Scalar {
    if !known.iter().any(|term| cx.form.first_of_groups(term).is_some()) {
        return scalar;
    }
    for column in scalar.columns().into_iter().map(Scalar::from) {
        if let Some(by_picks) = for_each_target(cx, &column, target, known) {
            scalar = replaced(scalar, &column, &by_picks);
        }
    }
    scalar
}

fn for_each_target(cx: &mut Context<'_>, column: &Scalar, target: Row, known: &[Scalar]) -> Option<Scalar> {
    let Definition::Fold(fold) = cx.form.definition_of(column)?.clone() else { return None };
    let lookup = Lookup::new(cx.form, &fold, fold.select.only_row()?, target);
    let is_cheap = fold.kind == Kind::Exists || is_one_scan(cx.form, &lookup);
    if is_cheap || !cx.form.reads(column, target) || groups(cx, lookup.source, &lookup.own).is_some() {
        return None;
    }
    let mut branches = Vec::new();
    for (is_this, is_first) in groups(cx, target, known)? {
        // The rows cannot be picked by a fold that is to be found from the picks.
        if is_first.iter().any(|term| term.columns().into_iter().any(|id| *column == id.into())) {
            return None;
        }
        let pick = cx.form.new_pick(target, is_first, None);
        let Fold { select, kind, argument } = of_pick(cx.form, &fold, target, pick)?;
        branches.push((is_this, cx.form.define_fold(select, kind, argument)));
    }
    let (_, otherwise) = branches.pop()?;
    Some(if branches.is_empty() {
        otherwise
    } else {
        Scalar::Case { branches, otherwise: Box::new(otherwise) }
    })
}

/// Whether a lookup is cheap as it is: it needs neither a rule for its predicates, nor a merge.
fn is_one_scan(form: &Form, lookup: &Lookup) -> bool {
    let is_near = match lookup.days {
        Interval::ALL | Interval::TODAY => true,
        Interval { low: None, high: Some(days) } => matches!(days, -1 | 0),
        Interval { low: Some(days), high: None } => matches!(days, 0 | 1),
        _ => false,
    };
    let is_nearest = matches!(lookup.kind, Kind::Min | Kind::Max) && form.date_of(&lookup.argument).is_some();
    lookup.is_plain(form)
        && (is_near || is_nearest || matches!(lookup.kind, Kind::Exists | Kind::CountTo(..=2)))
}

/// If `filter` keeps the first row of each of a few groups: the condition for each group, and those for its first row.
fn groups(cx: &mut Context<'_>, row: Row, filter: &[Scalar]) -> Option<Vec<(Scalar, Vec<Scalar>)>> {
    let (is_first, groups) = filter.iter().find_map(|term| {
        let groups = cx.form.first_of_groups(term).filter(|groups| groups.row == row)?;
        let is_whole = !groups.partition.is_empty() && groups.filter.iter().all(|term| filter.contains(term));
        is_whole.then(|| (term.clone(), groups.clone()))
    })?;
    // Only what is plain to see is used to narrow the groups, since the rest may be what is being planned.
    let is_plain = |term: &&Scalar| {
        term.columns().into_iter().all(|id| matches!(cx.form.definition(id), Definition::Stored { .. }))
    };
    let narrowing: Vec<Scalar> =
        groups.filter.iter().chain(filter.iter().filter(is_plain)).cloned().collect();
    let cases = cases(cx.form, cx.domains, &groups.partition, &narrowing, MAX_PICKS)?;
    let group = |conditions: Vec<Scalar>| {
        let filter = [&groups.filter[..], &conditions, std::slice::from_ref(&is_first)].concat();
        (Scalar::all(conditions), filter)
    };
    Some(cases.iter().map(|case| case.conditions().collect()).map(group).collect())
}

/// The fold with the columns of `pick` in place of those of `row`.
fn of_pick(form: &mut Form, fold: &Fold, row: Row, pick: Row) -> Option<Fold> {
    let mut said_of_key = |scalar: &Scalar| {
        find_pieces(form, scalar, row, &mut Vec::new()).filter(|()| !scalar.can_fail())?;
        let moved = form.moved(scalar.clone(), row, pick);
        Some(form.picked(moved, pick))
    };
    let filter = fold.select.filter.iter().map(&mut said_of_key).collect::<Option<_>>()?;
    Some(Fold {
        select: Select { rows: fold.select.rows.clone(), filter },
        kind: fold.kind,
        argument: said_of_key(&fold.argument)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM (SELECT k, n, MIN(d) AS d FROM s WHERE n IN (1, 9) GROUP BY k, n) s
                           WHERE s.k = t.k AND (s.d - t.d) % 7 = 0)";
        insta::assert_snapshot!(before_and_after(&PickEachSource, sql).replace(" OR ", "\nOR "), @r"
        Exists(s2: s2.n IN (1, 9) AND row number(s2) = 1 AND ((s2.date - t1.date) % 7) = 0)
        = ((Exists(s3) AND ((Last(s3.date of s3) - t1.date) % 7) = 0)
        OR (Exists(s4) AND ((Last(s4.date of s4) - t1.date) % 7) = 0))
        ");
    }
}
