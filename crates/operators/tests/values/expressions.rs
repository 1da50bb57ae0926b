use std::fmt::Debug;

use rand::prelude::*;
use trefoil_operators::{DataError, Page};
use trefoil_sql::{Arithmetic, ColumnId, Constant, Function, Scalar, Type};

use crate::plain::{Cell, Row, Stop, evaluate, holds};
use crate::random::TYPES;
use crate::world::{World, for_each_world};

/// Panics unless the answer is the expected one, or both fail.
pub fn compare(
    answer: Result<Vec<Vec<Cell>>, DataError>,
    expected: Result<Vec<Vec<Cell>>, Stop>,
    shown: &[ColumnId],
    query: &dyn Debug,
) {
    let same_row = |got: &[Cell], expected: &[Cell]| {
        got.iter().zip(expected).zip(shown).all(|((got, expected), id)| got.matches(expected, id.ty()))
    };
    let is_huge = |cell: &Cell| matches!(cell, Cell::Number(number) if number.to_integer().bits() > 100);
    match (answer, expected) {
        (_, Err(Stop::Unknown)) | (Err(DataError::Fault(_)), Err(Stop::Fault)) => {}
        (Err(DataError::OutOfRange(_)), Ok(rows)) if rows.iter().flatten().any(is_huge) => {}
        (Ok(answer), Ok(expected)) if answer.len() == expected.len() => {
            for (got, expected) in answer.iter().zip(&expected) {
                assert!(same_row(got, expected), "{query:?}\ngave {got:?}\nnot  {expected:?}");
            }
        }
        (answer, expected) => panic!("{query:?}\ngave {answer:?}\nnot  {expected:?}"),
    }
}

/// The rows that pass `filter`, with only these columns.
pub fn select(world: &World, filter: &Scalar, columns: &[(ColumnId, Scalar)]) -> Result<Vec<Row>, Stop> {
    let mut rows = Vec::new();
    for row in &world.rows {
        if holds(filter, row)? {
            rows.push(
                columns
                    .iter()
                    .map(|(id, scalar)| Ok((*id, evaluate(scalar, row)?)))
                    .collect::<Result<_, _>>()?,
            );
        }
    }
    Ok(rows)
}

fn check(world: &mut World, filter: &Scalar, scalar: Scalar) {
    let shown = [world.columns[0], world.ids.fresh(scalar.ty())];
    let columns = [(shown[0], shown[0].into()), (shown[1], scalar)];
    let answer = world.answer(&shown, Page::default(), |c, faults, table| {
        Some(table.filter(c, faults, filter).project(c, faults, &columns))
    });
    let expected = select(world, filter, &columns)
        .map(|rows| rows.into_iter().map(|row| row.into_values().collect()).collect());
    compare(answer.unwrap(), expected, &shown, &format_args!("{} WHERE {filter}", columns[1].1));
}

#[test]
fn random_expressions_have_their_plain_values() {
    for_each_world(1500, |world| {
        let (ty, depth) = (world.pick(&TYPES), world.pick(&[1, 1, 2, 2, 3]));
        let (filter, scalar) = (world.filter(), world.expression(ty, depth));
        check(world, &filter, scalar);
    });
}

#[test]
fn square_roots_are_near_enough() {
    for_each_world(12, |world| {
        let size = Scalar::Call(Function::Abs, vec![world.expression(Type::Double, 1)]);
        let operand = world.pick(&[size, Scalar::from(world.column("tiny")).cast(Type::Double)]);
        check(world, &Scalar::TRUE, Scalar::Call(Function::Sqrt, vec![operand]));
    });
}

#[test]
fn lists_of_thousands_are_searched() {
    for_each_world(8, |world| {
        for name in ["medium", "big", "code"] {
            let id = world.column(name);
            let mut list: Vec<Constant> =
                world.rows.iter().step_by(2).filter_map(|row| row[&id].constant(id.ty())).collect();
            list.extend((0..2000).map(|_| match id.ty() {
                Type::Text => Constant::Text(crate::world::text(&mut world.random, 8)),
                _ => Constant::Number(world.random.random_range(-10..120_000)),
            }));
            list.retain(|constant| *constant != Constant::Null);
            list.sort();
            list.dedup();
            check(world, &Scalar::TRUE, Scalar::InList(Box::new(id.into()), list));
        }
    });
}

#[test]
fn a_runaway_product_is_an_error_and_not_a_wrong_number() {
    let world = World::new(3);
    let big = world.column("big");
    let answer = world.answer(&[big], Page::default(), |c, faults, mut table| {
        for _ in 0..3 {
            table = table.project(
                c,
                faults,
                &[(big, Scalar::from(big).arithmetic(Arithmetic::Multiply, big.into()))],
            );
        }
        Some(table)
    });
    assert_eq!(answer, Some(Err(DataError::Fault("a number is out of range".into()))));
}
