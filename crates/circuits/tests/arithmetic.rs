//! Circuits within a row, against the processor's arithmetic.

use proptest::collection::vec;
use proptest::prelude::*;
use trefoil_circuits::{add, compare, word};
use trefoil_gates::plain::Bench;
use trefoil_gates::{Mark, Shape, Wire};

const SHAPE: Shape = Shape::new(2, 35);

/// A width, and two columns of that width that often agree in their high bits.
fn operands() -> impl Strategy<Value = (usize, Vec<u128>, Vec<u128>)> {
    (0usize..64, vec(any::<(u64, u64, u8)>(), SHAPE.rows())).prop_map(|(width, rows)| {
        let cut = |value: u64| u128::from(value) & ((1 << width) - 1);
        let near = |&(a, noise, shift): &(u64, u64, u8)| {
            cut(a ^ noise.checked_shr((shift % 70).into()).unwrap_or(0))
        };
        (width, rows.iter().map(|row| cut(row.0)).collect(), rows.iter().map(near).collect())
    })
}

fn each(a: &[u128], b: &[u128], f: impl Fn(u128, u128) -> u128) -> Vec<u128> {
    a.iter().zip(b).map(|(&a, &b)| f(a, b)).collect()
}

proptest! {
    #[test]
    fn comparisons((width, a, b) in operands(), depth in 0usize..70) {
        let mut bench = Bench::default();
        let (x, y) = (bench.number(SHAPE, width, &a), bench.number(SHAPE, width, &b));
        let (c, low, high) = (&mut bench.circuit, b[0].min(a[1]), b[0].max(a[1]));
        let bounded = compare::less_within(c, &x, &y, depth);
        prop_assert!(c.depth(bounded) as usize <= depth.max(word::bits_for(width as u128)));
        let flags = vec![
            bounded,
            compare::less_or(c, &x, &y, Wire::ONE),
            compare::equal(c, &x, &y),
            compare::less_than_constant(c, &x, b[0]),
            compare::in_range(c, &x, low, high),
        ];
        let want = each(&a, &b, |x, y| {
            let flags = [x < y, x <= y, x == y, x < b[0], (low..=high).contains(&x)];
            flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u128::from(flag))
        });
        prop_assert_eq!(bench.run(&[(SHAPE, flags)]).remove(0), want);
    }

    #[test]
    fn sums((width, a, b) in operands(), copies in 0usize..12) {
        let mut bench = Bench::default();
        let (x, y) = (bench.number(SHAPE, width, &a), bench.number(SHAPE, width, &b));
        let c = &mut bench.circuit;
        let many: Vec<_> = (0..copies).flat_map(|_| [x.clone(), y.clone(), word::constant(5, 3)]).collect();
        let results = [
            add::add_rippled(c, &x, &y, Wire::ONE, width + 1),
            add::add_parallel(c, &x, &y, Wire::ONE, width + 1),
            add::subtract(c, &x, &y, width),
            add::add_all(c, &many, width + 7),
        ];
        let want = [
            each(&a, &b, |a, b| a + b + 1),
            each(&a, &b, |a, b| a + b + 1),
            each(&a, &b, |a, b| a.wrapping_sub(b) & ((1 << width) - 1)),
            each(&a, &b, |a, b| (a + b + 5) * copies as u128),
        ];
        prop_assert_eq!(bench.run(&results.map(|wires| (SHAPE, wires))), want);
    }

    #[test]
    fn one_hot_sets_the_flag_of_the_value(width in 0usize..8, count in 0usize..100, seed: u128) {
        let values: Vec<u128> = (0..SHAPE.rows()).map(|row| seed.rotate_left(row as u32) % (1 << width)).collect();
        let mut bench = Bench::default();
        let (enable, x) = (bench.bit(SHAPE, |row| row % 3 > 0), bench.number(SHAPE, width, &values));
        let flags = word::one_hot(&mut bench.circuit, enable, &x, count);
        let want = values.iter().enumerate().map(|(row, &v)| u128::from(row % 3 > 0 && v < count as u128) << v);
        prop_assert_eq!(bench.run(&[(SHAPE, flags)]).remove(0), want.collect::<Vec<_>>());
    }
}

#[test]
fn a_comparison_is_lean_over_many_rows_and_shallow_over_few() {
    let cost = |shape: Shape| {
        let mut c = trefoil_gates::Circuit::new();
        let [a, b] =
            [0, 1].map(|dataset| (0..15).map(|plane| c.stored(dataset, plane, shape)).collect::<Vec<_>>());
        let less = compare::less(&mut c, &a, &b);
        let cost = c.cost_since(Mark::default(), &[less]);
        (cost.gates / shape.rows() as u64, cost.rounds)
    };
    assert_eq!(cost(Shape::new(75, 1 << 20)), (15, 15));
    assert_eq!(cost(Shape::single(100)).1, 4);
}
