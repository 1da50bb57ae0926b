//! Does in the clear what depends on public rows alone: reference tables, and VALUES.
//!
//! Operators on public rows are carried out, and a join of secret rows with public ones becomes an
//! expression. What cannot be done here stays in the tree, and is done by circuits.

use std::collections::{BTreeMap, BTreeSet};

use super::exclusive::are_exclusive;
use super::simplify::{condition, simplify};
use crate::{ColumnId, ColumnSet, Constant, JoinKind, Rel, Scalar};

/// The most pairs that a join of two public tables may look at.
const MAX_PAIRS: usize = 1 << 18;
/// The most separate tests that a join may become. A list of codes is one test.
const MAX_TESTS: usize = 600;

type Row = Vec<Constant>;

pub(super) fn fold(node: Rel) -> Rel {
    let inputs: Vec<Option<Public>> = node.inputs().into_iter().map(Public::of).collect();
    let folded = match (&node, inputs.as_slice()) {
        (Rel::Filter { predicate, .. }, [Some(input)]) => input.filter(predicate),
        (Rel::Project { columns, .. }, [Some(input)]) => input.project(columns),
        (Rel::Aggregate { keys, aggregates, .. }, [Some(input)])
            if aggregates.is_empty() && !keys.is_empty() =>
        {
            input.distinct(keys)
        }
        (Rel::UnionAll { columns, .. }, _) => union(columns, &inputs),
        (Rel::Join { kind: JoinKind::Inner, on, .. }, [Some(left), Some(right)]) => left.join(right, on),
        (Rel::Join { kind, left, on, .. }, [_, Some(right)]) => right.look_up(kind, left, on),
        (Rel::Join { kind: kind @ JoinKind::Inner, right, on, .. }, [Some(left), None]) => {
            left.look_up(kind, right, on)
        }
        _ => None,
    };
    folded.unwrap_or(node)
}

struct Public<'a> {
    columns: &'a [ColumnId],
    rows: &'a [Row],
}

fn union(columns: &[(ColumnId, Vec<ColumnId>)], inputs: &[Option<Public>]) -> Option<Rel> {
    let mut rows = Vec::new();
    for (place, input) in inputs.iter().enumerate() {
        let sources: Vec<Scalar> = columns.iter().map(|(_, sources)| sources[place].into()).collect();
        rows.extend(input.as_ref()?.evaluate(&sources)?);
    }
    Some(Rel::Values { columns: columns.iter().map(|(id, _)| *id).collect(), rows })
}

impl<'a> Public<'a> {
    fn of(rel: &'a Rel) -> Option<Public<'a>> {
        if let Rel::Values { columns, rows } = rel { Some(Public { columns, rows }) } else { None }
    }

    /// `scalar`, with this table's columns replaced by their values in `row`.
    fn bind(&self, scalar: &Scalar, row: &Row) -> Scalar {
        let place = |id| self.columns.iter().position(|column| *column == id);
        simplify(scalar.clone().substitute(&|id| Some(Scalar::Literal(row[place(id)?].clone(), id.ty()))))
    }

    /// The values of `scalars` in each row; `None` if one of them is left for a circuit.
    fn evaluate<'s>(&self, scalars: impl IntoIterator<Item = &'s Scalar> + Clone) -> Option<Vec<Row>> {
        let value = |scalar, row| {
            if let Scalar::Literal(value, _) = self.bind(scalar, row) { Some(value) } else { None }
        };
        self.rows
            .iter()
            .map(|row| scalars.clone().into_iter().map(|scalar| value(scalar, row)).collect())
            .collect()
    }

    fn filter(&self, predicate: &Scalar) -> Option<Rel> {
        let verdicts = self.evaluate([predicate])?;
        let kept = self.rows.iter().zip(verdicts).filter(|(_, verdict)| verdict[0] == Constant::Number(1));
        Some(Rel::Values { columns: self.columns.to_vec(), rows: kept.map(|(row, _)| row.clone()).collect() })
    }

    fn project(&self, columns: &[(ColumnId, Scalar)]) -> Option<Rel> {
        let rows = self.evaluate(columns.iter().map(|(_, value)| value))?;
        Some(Rel::Values { columns: columns.iter().map(|(id, _)| *id).collect(), rows })
    }

    fn distinct(&self, keys: &[ColumnId]) -> Option<Rel> {
        let rows = self.evaluate(&keys.iter().map(|&key| key.into()).collect::<Vec<_>>())?;
        Some(Rel::Values { columns: keys.to_vec(), rows: BTreeSet::from_iter(rows).into_iter().collect() })
    }

    /// The two sides of each equality in `on` that has this table on its second side.
    fn equalities<'s>(&self, on: &'s Scalar) -> (Vec<&'s Scalar>, Vec<&'s Scalar>) {
        let columns: ColumnSet = self.columns.iter().copied().collect();
        on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns)).unzip()
    }

    fn join(&self, right: &Public, on: &Scalar) -> Option<Rel> {
        let (ours, theirs) = right.equalities(on);
        let mut index: BTreeMap<Row, Vec<&Row>> = BTreeMap::new();
        for (key, row) in right.evaluate(theirs)?.into_iter().zip(right.rows) {
            index.entry(key).or_default().push(row);
        }
        let keys = self.evaluate(ours)?;
        let partners = |key| index.get(key).map_or(&[][..], Vec::as_slice);
        if keys.iter().map(|key| partners(key).len()).sum::<usize>() > MAX_PAIRS {
            return None;
        }
        let pairs = self
            .rows
            .iter()
            .zip(&keys)
            .flat_map(|(row, key)| partners(key).iter().map(|other| [&row[..], other].concat()));
        Public { columns: &[self.columns, right.columns].concat(), rows: &pairs.collect::<Vec<_>>() }
            .filter(on)
    }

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
            JoinKind::Inner => secret.clone().filter(matched).extend(self.as_cases(&tests, None)?),
            _ => secret.clone().extend(self.as_cases(&tests, Some(&always))?),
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
    fn as_cases(&self, tests: &[Scalar], outer: Option<&Scalar>) -> Option<Vec<(ColumnId, Scalar)>> {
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
                return None;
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
