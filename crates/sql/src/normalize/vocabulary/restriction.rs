//! The values that a column is publicly known to have, as a condition on the other side of a join.

use std::collections::BTreeSet;

use trefoil_schema::{Domain, Schema};

use crate::{ColumnId, ColumnSet, Comparison, Constant, JoinKind, Rel, Scalar};

/// A range of more values than this is not listed.
const MAX_RANGE: u128 = 1 << 12;

/// Conditions on `columns` that hold in each row which `terms` match with a row of `other`.
pub(super) fn implied(columns: &ColumnSet, terms: &[Scalar], other: &Rel, schema: &Schema) -> Vec<Scalar> {
    let present = other.columns();
    let condition = |term: &Scalar| {
        let (theirs, ours) = term.as_equality_with(columns)?;
        let theirs = theirs.as_column().filter(|id| present.contains(id))?;
        let mut values = possible_values(other, theirs, schema)?;
        values.remove(&Constant::Null);
        if values.is_empty() {
            return Some(Scalar::FALSE);
        }
        Some(Scalar::InList(Box::new(ours.as_column()?.into()), values.into_iter().collect()))
    };
    terms.iter().filter_map(condition).collect()
}

/// The column and the list, if `term` only asks whether the one is in the other.
pub(super) fn listed(term: &Scalar) -> Option<(ColumnId, &[Constant])> {
    match term {
        Scalar::InList(tested, list) => Some((tested.as_column()?, list)),
        Scalar::Compare(Comparison::Eq, tested, other) if let Scalar::Literal(value, _) = &**other => {
            Some((tested.as_column()?, std::slice::from_ref(value)))
        }
        _ => None,
    }
}

/// A set that has every value of `column` other than NULL, if one is known.
fn possible_values(rel: &Rel, column: ColumnId, schema: &Schema) -> Option<BTreeSet<Constant>> {
    let of_input = || {
        let input = rel.inputs().into_iter().find(|input| input.columns().contains(&column))?;
        possible_values(input, column, schema)
    };
    match rel {
        Rel::Values { columns, rows } => {
            let place = columns.iter().position(|id| *id == column)?;
            Some(rows.iter().map(|row| row[place].clone()).collect())
        }
        Rel::Scan { table, columns } => {
            let (_, place) = columns.iter().find(|(id, _)| *id == column)?;
            of_domain(&schema.tables.get(*table)?.columns[*place].domain)
        }
        Rel::Shared { source, columns } => {
            possible_values(&source.rel, columns.iter().find(|(id, _)| *id == column)?.1, schema)
        }
        Rel::Filter { predicate, .. } => {
            let lists = predicate.conjuncts().iter().filter_map(listed).filter(|(id, _)| *id == column);
            let shortest = lists.map(|(_, list)| list).min_by_key(|list| list.len());
            shortest.map(|list| list.iter().cloned().collect()).or_else(of_input)
        }
        Rel::Project { input, columns } => {
            possible_values(input, columns.iter().find(|(id, _)| *id == column)?.1.as_column()?, schema)
        }
        Rel::UnionAll { inputs, columns } => {
            let (_, sources) = columns.iter().find(|(id, _)| *id == column)?;
            let sets =
                inputs.iter().zip(sources).map(|(input, &source)| possible_values(input, source, schema));
            Some(sets.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
        }
        Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, left, right, on } => of_input().or_else(|| {
            let own = ColumnSet::from([column]);
            let equals = on.conjuncts().iter().filter_map(|term| term.as_equality_with(&own));
            let other =
                equals.filter(|(_, ours)| ours.as_column().is_some()).find_map(|it| it.0.as_column())?;
            let side = [left, right].into_iter().find(|side| side.columns().contains(&other))?;
            possible_values(side, other, schema)
        }),
        _ => of_input(),
    }
}

fn of_domain(domain: &Domain) -> Option<BTreeSet<Constant>> {
    match domain {
        &Domain::Range { min, max } if max.abs_diff(min) < MAX_RANGE => {
            Some((min..=max).map(Constant::Number).collect())
        }
        Domain::Ordinals(list) => Some(list.iter().copied().map(Constant::Number).collect()),
        Domain::Strings(list) => Some(list.iter().cloned().map(Constant::Text).collect()),
        Domain::Range { .. } | Domain::Text { .. } => None,
    }
}
