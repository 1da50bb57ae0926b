use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::ToPrimitive;
use rand::prelude::*;
use trefoil_operators::{Page, aggregate_listed_groups};
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Fraction, Scalar, SortKey, Type,
};

use crate::expressions::{compare, select};
use crate::plain::{Cell, Row, Stop, evaluate, holds};
use crate::random::{NUMBERS, TYPES};
use crate::world::{World, for_each_world};

fn random_aggregate(world: &mut World) -> Aggregate {
    use AggregateFunction::*;
    let (sample, denominator) = (world.random.random(), world.pick(&[2, 4, 100]));
    let fraction = Fraction { numerator: world.random.random_range(0..=denominator), denominator };
    let rare = world.pick(&[Variance { sample }, Variance { sample: !sample }, PercentileCont { fraction }]);
    let function = world.pick(&[
        Count,
        Count,
        Sum,
        Sum,
        Avg,
        Min,
        Max,
        rare,
        PercentileDisc { fraction, descending: sample },
    ]);
    let ty = world.pick(if matches!(function, Count | Min | Max | PercentileDisc { .. }) {
        &TYPES[..]
    } else {
        &NUMBERS
    });
    let depth = usize::from(world.random.random_ratio(1, 4));
    Aggregate {
        function,
        argument: world.expression(ty, depth),
        distinct: matches!(function, Count | Sum | Avg) && world.random.random_ratio(1, 4),
        filter: if world.random.random_ratio(1, 3) { world.filter() } else { Scalar::TRUE },
    }
}

fn plain_aggregate(aggregate: &Aggregate, rows: &[&Row]) -> Result<Cell, Stop> {
    use AggregateFunction::*;
    let mut values = Vec::new();
    for row in rows {
        if holds(&aggregate.filter, row)? {
            values.push(evaluate(&aggregate.argument, row)?);
        }
    }
    values.retain(|value| *value != Cell::Null);
    values.sort();
    if aggregate.distinct {
        values.dedup();
    }
    let whole = |count: usize| BigRational::from(BigInt::from(count));
    let share = |fraction: Fraction, of| {
        whole(of) * BigInt::from(fraction.numerator) / BigInt::from(fraction.denominator)
    };
    let (count, sum) = (values.len(), || values.iter().map(Cell::number).sum::<BigRational>());
    Ok(match aggregate.function {
        Count => Cell::whole(count),
        Variance { sample: true } if count == 1 => Cell::Null,
        _ if count == 0 => Cell::Null,
        Min => values[0].clone(),
        Max => values[count - 1].clone(),
        Sum => Cell::Number(sum()),
        Avg => Cell::Number(sum() / whole(count)),
        Variance { sample } => {
            let squares = values.iter().map(|value| (value.number() - sum() / whole(count)).pow(2));
            Cell::Number(squares.sum::<BigRational>() / whole(count - usize::from(sample)))
        }
        PercentileDisc { fraction, descending } => {
            let rank = share(fraction, count).ceil().to_usize().unwrap().max(1);
            values[if descending { count - rank } else { rank - 1 }].clone()
        }
        PercentileCont { fraction } => {
            let place = fraction.numerator as f64 / fraction.denominator as f64 * (count - 1) as f64;
            let [below, above] =
                [place.floor(), place.ceil()].map(|at| values[at as usize].number().to_f64().unwrap());
            Cell::Number(BigRational::from_float(below + (above - below) * place.fract()).unwrap())
        }
    })
}

fn plain_groups(
    rows: &[Row],
    keys: &[ColumnId],
    aggregates: &[(ColumnId, Aggregate)],
) -> Result<Vec<Vec<Cell>>, Stop> {
    let mut groups: BTreeMap<Vec<Cell>, Vec<&Row>> =
        keys.is_empty().then(Default::default).into_iter().collect();
    for row in rows {
        let group = groups.entry(keys.iter().map(|key| row[key].clone()).collect()).or_default();
        group.push(row);
    }
    let row = |(keys, rows): (Vec<Cell>, Vec<&Row>)| {
        keys.into_iter()
            .map(Ok)
            .chain(aggregates.iter().map(|(_, aggregate)| plain_aggregate(aggregate, &rows)))
            .collect()
    };
    groups.into_iter().map(row).collect()
}

/// A mean and a variance are exact, and have to be rounded to be shown.
pub fn rounded(aggregates: &[(ColumnId, Aggregate)]) -> Vec<(ColumnId, Scalar)> {
    use AggregateFunction::{Avg, Variance};
    let exact =
        aggregates.iter().filter(|(_, aggregate)| matches!(aggregate.function, Avg | Variance { .. }));
    exact.map(|&(id, _)| (id, Scalar::from(id).nearest_float())).collect()
}

/// Whether the keys had few enough possibilities.
fn check_random_query(world: &mut World) -> bool {
    let mut columns: Vec<(ColumnId, Scalar)> = world.columns.iter().map(|&id| (id, id.into())).collect();
    let mut keys = Vec::new();
    for _ in 0..world.random.random_range(0..3) {
        let (name, ty) =
            (world.pick(&["tiny", "sparse", "kind", "flag", "rate", "year"]), world.pick(&TYPES));
        let key =
            if world.random.random_ratio(1, 3) { world.expression(ty, 1) } else { world.column(name).into() };
        keys.push(world.ids.fresh(key.ty()));
        columns.push((keys[keys.len() - 1], key));
    }
    let aggregates: Vec<Aggregate> =
        (0..world.random.random_range(1..4)).map(|_| random_aggregate(world)).collect();
    let aggregates: Vec<_> =
        aggregates.into_iter().map(|aggregate| (world.ids.fresh(aggregate.ty()), aggregate)).collect();
    let filter = world.filter();

    let shown: Vec<ColumnId> = keys.iter().copied().chain(aggregates.iter().map(|(id, _)| *id)).collect();
    let order: Vec<SortKey> =
        keys.iter().map(|&column| SortKey { column, descending: false, nulls_first: false }).collect();
    let answer = world.answer(&shown, Page { keys: &order, ..Page::default() }, |c, faults, table| {
        let table = table.filter(c, faults, &filter).project(c, faults, &columns);
        let mut groups = aggregate_listed_groups(c, faults, (&table, usize::MAX), &keys, &aggregates, None)?;
        groups.columns.extend(groups.project(c, faults, &rounded(&aggregates)).columns);
        Some(groups)
    });
    let Some(answer) = answer else { return false };
    let expected = select(world, &filter, &columns).and_then(|rows| plain_groups(&rows, &keys, &aggregates));
    compare(answer, expected, &shown, &(&columns[world.columns.len()..], &aggregates, &filter));
    true
}

#[test]
fn random_aggregates_have_their_plain_values() {
    let (tried, answered) = (AtomicUsize::new(0), AtomicUsize::new(0));
    for_each_world(200, |world| {
        tried.fetch_add(1, Ordering::Relaxed);
        answered.fetch_add(check_random_query(world).into(), Ordering::Relaxed);
    });
    assert!(2 * answered.into_inner() >= tried.into_inner(), "most of these need no sort");
}

/// `WHERE x = (SELECT MAX(x) ..)` has to find its row.
#[test]
fn a_fraction_equals_itself_as_a_maximum() {
    let mut world = World::new(3);
    let [most, verdict] = [Type::Double, Type::Boolean].map(|ty| world.ids.fresh(ty));
    let (id, last) = (world.columns[0], Scalar::integer(world.rows.len() as i128 - 1));
    let fraction = |of: Scalar| {
        let divisor = of.clone().arithmetic(Arithmetic::Add, Scalar::integer(8));
        of.cast(Type::Double).arithmetic(Arithmetic::Divide, divisor).nearest_float()
    };
    let aggregates = [(most, Aggregate::new(AggregateFunction::Max, fraction(id.into())))];
    for (comparison, holds) in [(Comparison::Eq, true), (Comparison::Lt, false), (Comparison::Gt, false)] {
        let columns = [(verdict, Scalar::from(most).compare(comparison, fraction(last.clone())))];
        let answer = world.answer(&[verdict], Page::default(), |c, faults, table| {
            let table = aggregate_listed_groups(c, faults, (&table, usize::MAX), &[], &aggregates, None)?;
            Some(table.project(c, faults, &columns))
        });
        assert_eq!(answer, Some(Ok(vec![vec![Cell::whole(holds)]])));
    }
}
