//! Moves the conditions hidden in an aggregate's argument to its FILTER, and from there to the input.

use super::simplify::condition;
use crate::{Aggregate, AggregateFunction, ColumnId, Comparison, Rel, Scalar, WindowFunction};

pub(super) fn simplify(node: Rel) -> Rel {
    match node {
        Rel::Aggregate { input, keys, aggregates } => {
            let mut aggregates: Vec<_> = aggregates.into_iter().map(|(id, a)| (id, tidy(a))).collect();
            if aggregates.is_empty()
                && !keys.is_empty()
                && input.is_unique_on(&keys.iter().copied().collect())
            {
                return input.project(keys.into_iter().map(|key| (key, key.into())).collect());
            }
            // With keys, a filtered input would lose the groups that have no such rows.
            let shared = take_shared_filter(&mut aggregates, |term| {
                keys.is_empty() || keeps_a_row_of_each(&input, &keys, term)
            });
            input.filter(shared).aggregate(keys, aggregates)
        }
        Rel::Window { input, partition, order, functions } => {
            let functions = functions.into_iter().map(|(id, function)| match function {
                WindowFunction::Aggregate(a, frame) => (id, WindowFunction::Aggregate(tidy(a), frame)),
                other => (id, other),
            });
            Rel::Window { input, partition, order, functions: functions.collect() }
        }
        other => other,
    }
}

/// `f(CASE WHEN c THEN x END)` is `f(x) FILTER (WHERE c)`, and `COUNT(x)` is a `COUNT(*)` with a filter.
pub(super) fn tidy(Aggregate { function, mut argument, distinct, filter }: Aggregate) -> Aggregate {
    let mut filters = vec![filter];
    if let Scalar::Case { branches, otherwise } = &argument
        && let [(when, then)] = branches.as_slice()
        && **otherwise == Scalar::null(then.ty())
        && !when.can_fail()
    {
        filters.push(when.clone());
        argument = then.clone();
    }
    if function == AggregateFunction::Count && !distinct && !argument.can_fail() {
        filters.push(!std::mem::replace(&mut argument, Scalar::TRUE).is_null());
    }
    Aggregate { function, argument, distinct, filter: condition(Scalar::all(filters)) }
}

/// Whether `term` keeps the first row of each partition of a window, and those lie within the groups.
fn keeps_a_row_of_each(input: &Rel, keys: &[ColumnId], term: &Scalar) -> bool {
    let Rel::Window { partition, functions, .. } = input else { return false };
    let [(number, WindowFunction::RowNumber)] = functions[..] else { return false };
    keys.iter().all(|key| partition.contains(key))
        && *term == Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1))
}

/// Removes and returns what every aggregate's filter demands. A term that can fail stays, or it might go on below a join.
fn take_shared_filter<T>(aggregates: &mut [(T, Aggregate)], may_move: impl Fn(&Scalar) -> bool) -> Scalar {
    let Some((_, first)) = aggregates.first() else { return Scalar::TRUE };
    let mut shared = first.filter.conjuncts().to_vec();
    shared.retain(|term| {
        may_move(term)
            && !term.can_fail_unguarded()
            && aggregates.iter().all(|(_, aggregate)| aggregate.filter.conjuncts().contains(term))
    });
    for (_, aggregate) in aggregates {
        aggregate.filter =
            Scalar::all(aggregate.filter.conjuncts().iter().filter(|x| !shared.contains(x)).cloned());
    }
    Scalar::all(shared)
}
