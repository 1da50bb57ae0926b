use rand::prelude::*;
use trefoil_bits::Plane;
use trefoil_operators::{Page, aggregate_listed_groups};
use trefoil_sql::{Aggregate, Arithmetic, ColumnId, Scalar, SortKey, Type};

use crate::expressions::{compare, select};
use crate::plain::{Cell, Row};
use crate::random::TYPES;
use crate::world::{World, for_each_world};

fn in_order(keys: &[SortKey], a: &Row, b: &Row) -> std::cmp::Ordering {
    let by = |key: &SortKey| {
        let (a, b) = (&a[&key.column], &b[&key.column]);
        let is_reversed = if [a, b].contains(&&Cell::Null) { key.nulls_first } else { key.descending };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    };
    keys.iter().map(by).find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
}

/// Ties go by the shown columns, and so tell nothing of where the rows were stored.
#[test]
fn rows_come_in_the_order_of_the_keys_and_then_of_what_is_shown() {
    for_each_world(200, |world| {
        let column = |_| {
            let ty = world.pick(&TYPES);
            (world.ids.fresh(ty), world.expression(ty, 0))
        };
        let columns: Vec<(ColumnId, Scalar)> = (0..4).map(column).collect();
        let (ids, count): (Vec<ColumnId>, usize) =
            (columns.iter().map(|column| column.0).collect(), world.random.random_range(0..4));
        let key = |_| SortKey {
            column: world.pick(&ids),
            descending: world.random.random(),
            nulls_first: world.random.random(),
        };
        let keys: Vec<SortKey> = (0..count).map(key).collect();
        let page = Page {
            keys: &keys,
            offset: world.pick(&[0, 0, 1, 7, 99]),
            limit: world.pick(&[None, Some(0), Some(1), Some(5), Some(u64::MAX)]),
        };
        let (shown, filter) = (&ids[..2], world.filter());
        let answer = world.answer(shown, page, |c, faults, table| {
            Some(table.filter(c, faults, &filter).project(c, faults, &columns))
        });

        let ties = shown.iter().map(|&column| SortKey { column, descending: false, nulls_first: false });
        let all_keys: Vec<SortKey> = keys.iter().copied().chain(ties).collect();
        let expected = select(world, &filter, &columns).map(|mut rows| {
            rows.sort_by(|a, b| in_order(&all_keys, a, b));
            let wanted = rows.iter().skip(page.offset as usize).take(page.limit.unwrap_or(u64::MAX) as usize);
            wanted.map(|row| shown.iter().map(|id| row[id].clone()).collect()).collect()
        });
        compare(answer.unwrap(), expected, shown, &(&columns, page, &filter));
    });
}

fn ones(planes: &[Plane]) -> Vec<usize> {
    planes.iter().map(|plane| (0..plane.len()).filter(|&row| plane.get(row)).count()).collect()
}

#[test]
fn a_result_holds_nothing_beside_its_rows() {
    for_each_world(20, |world| {
        let (shown, filter) = (world.columns.clone(), world.filter());
        let (finished, planes) = world
            .open(&shown, Page::default(), |c, faults, table| Some(table.filter(c, faults, &filter)))
            .unwrap();
        let Ok(rows) = finished.layout.decode(&planes) else { return };
        let padding = planes.iter().map(|plane| plane.slice(rows.rows.len(), plane.len() - rows.rows.len()));
        assert!(ones(&padding.collect::<Vec<_>>()).iter().all(|&ones| ones == 0));
    });
}

#[test]
fn a_fault_zeroes_all_but_its_flag() {
    let mut world = World::new(3);
    let (id, quotient) = (world.columns[0], world.ids.fresh(Type::Integer));
    let columns = [(id, id.into()), (quotient, Scalar::integer(1).arithmetic(Arithmetic::Divide, id.into()))];
    let (_, planes) = world
        .open(&[id, quotient], Page::default(), |c, faults, table| Some(table.project(c, faults, &columns)))
        .unwrap();
    let ones = ones(&planes);
    assert!(ones[0] > 0 && ones[1..].iter().all(|&ones| ones == 0), "{ones:?}");
}

/// The place of a group would give its key away.
#[test]
fn groups_whose_key_is_not_shown_lose_their_places() {
    for_each_world(20, |world| {
        let count = world.ids.fresh(Type::Integer);
        let (keys, aggregates) = ([world.column("kind")], [(count, Aggregate::count_rows())]);
        let answer = world.answer(&[count], Page::default(), |c, faults, table| {
            aggregate_listed_groups(c, faults, (&table, usize::MAX), &keys, &aggregates, None)
        });
        assert!(answer.unwrap().unwrap().is_sorted());
    });
}
