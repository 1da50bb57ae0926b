//! Does in the clear what depends on public rows alone: public tables, and VALUES.
//!
//! Operators on public rows are carried out (see `clear`), and a join of secret rows with public ones becomes an
//! expression. What cannot be done here stays in the tree, and is done by circuits.

use std::collections::{BTreeMap, BTreeSet};

use super::clear::{self, Public};
use super::exclusive::are_exclusive;
use super::simplify::{condition, simplify};
use crate::{ColumnId, Constant, JoinKind, Rel, Scalar};

/// The most separate tests that a join may become. A list of codes is one test.
pub(super) const MAX_TESTS: usize = 600;

pub(super) fn fold(node: Rel) -> Rel {
    clear::evaluate(&node).or_else(|| as_expression(&node)).unwrap_or(node)
}

fn as_expression(node: &Rel) -> Option<Rel> {
    let Rel::Join { kind, left, right, on } = node else { return None };
    match (Public::of(left), Public::of(right)) {
        (Some(_), Some(_)) if *kind == JoinKind::Inner => None,
        (_, Some(right)) => right.look_up(kind, left, on),
        (Some(left), None) if *kind == JoinKind::Inner => left.look_up(kind, right, on),
        _ => None,
    }
}

impl Public<'_> {
    /// The join of `secret` with this table, as a filter and a projection.
    fn look_up(&self, kind: &JoinKind, secret: &Rel, on: &Scalar) -> Option<Rel> {
        if matches!(kind, JoinKind::Full | JoinKind::Group(_)) || on.can_fail() {
            return None;
        }
        let reads_us = |term: &Scalar| term.columns().iter().any(|id| self.columns.contains(id));
        let (tests, always): (Vec<_>, Vec<_>) = on.conjuncts().iter().cloned().partition(reads_us);
        let (test, always) = (Scalar::all(tests), Scalar::all(always));
        let tests: Vec<Scalar> = self.rows.iter().map(|row| self.bind(&test, row)).collect();
        let matched = Scalar::all([always.clone(), any_of(tests.iter())?]);
        let flag = || matched.clone().choose(Scalar::TRUE, Scalar::FALSE);
        Some(match kind {
            JoinKind::Semi => secret.clone().filter(matched),
            JoinKind::Anti => secret.clone().filter(!flag()),
            JoinKind::Mark(mark) => secret.clone().extend(vec![(*mark, flag())]),
            _ if !self.matches_once(on, &tests) => return None,
            JoinKind::Inner => secret.clone().filter(matched).extend(self.as_cases(on, &tests, None)?),
            _ => secret.clone().extend(self.as_cases(on, &tests, Some(&always))?),
        })
    }

    /// Whether no secret row can pass two of the `tests`, which are what `on` asks for each of our rows.
    fn matches_once(&self, on: &Scalar, tests: &[Scalar]) -> bool {
        let keys = self.evaluate(self.equalities(on).1);
        keys.is_some_and(|keys| BTreeSet::from_iter(keys).len() == self.rows.len())
            || tests.len() <= MAX_TESTS && are_exclusive(tests)
    }

    /// Each column's value in the one row whose test is true. If there may be no such row, `outer` is a
    /// further condition for a match.
    fn as_cases(
        &self,
        on: &Scalar,
        tests: &[Scalar],
        outer: Option<&Scalar>,
    ) -> Option<Vec<(ColumnId, Scalar)>> {
        let column = |(place, &id): (usize, &ColumnId)| {
            let mut by_value: BTreeMap<&Constant, Vec<&Scalar>> = BTreeMap::new();
            self.rows
                .iter()
                .zip(tests)
                .for_each(|(row, test)| by_value.entry(&row[place]).or_default().push(test));
            let literal = |value: &Constant| Scalar::Literal(value.clone(), id.ty());
            let last = if outer.is_none() { by_value.pop_last() } else { None };
            let otherwise = Box::new(last.map_or(Scalar::null(id.ty()), |(value, _)| literal(value)));
            if by_value.len() > MAX_TESTS {
                // A key has the value that it was matched with.
                let (theirs, ours) = self.equalities(on);
                let key = theirs[ours.iter().position(|key| key.as_column() == Some(id))?].clone();
                let Some(outer) = outer else { return Some((id, key)) };
                let matched = Scalar::all([outer.clone(), any_of(tests.iter())?]);
                return Some((id, matched.choose(key, Scalar::null(id.ty()))));
            }
            let branch = |(value, tests): (_, Vec<_>)| Some((any_of(tests.into_iter())?, literal(value)));
            let case = Scalar::Case {
                branches: by_value.into_iter().map(branch).collect::<Option<_>>()?,
                otherwise,
            };
            Some((id, simplify(outer.unwrap_or(&Scalar::TRUE).clone().choose(case, Scalar::null(id.ty())))))
        };
        self.columns.iter().enumerate().map(column).collect()
    }
}

/// Whether any test is true; `None` if they are too many even as lists.
fn any_of<'s>(tests: impl Iterator<Item = &'s Scalar>) -> Option<Scalar> {
    let any = condition(Scalar::any(tests.cloned()));
    (any.size() <= 8 * MAX_TESTS).then_some(any)
}
