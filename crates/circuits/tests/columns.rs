//! Reductions and scans across rows and chunks, against loops.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::{compare, reduce, word};
use trefoil_gates::plain::Bench;
use trefoil_gates::{Circuit, Shape, Wire};

/// Odd lengths, one row, one chunk, and enough rows to reach the forms meant for large tables.
const SHAPES: [Shape; 9] = [
    Shape::new(1, 1),
    Shape::new(1, 64),
    Shape::new(7, 1),
    Shape::new(2, 2),
    Shape::new(5, 37),
    Shape::new(16, 8),
    Shape::new(3, 1000),
    Shape::new(3, 300_001),
    Shape::new(2, 1 << 20),
];

fn random(rng: &mut StdRng, shape: Shape, width: usize) -> Vec<u128> {
    (0..shape.rows()).map(|_| rng.random_range(0..1 << width)).collect()
}

fn larger(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    let less = compare::less(c, a, b);
    word::mux(c, less, b, a)
}

#[test]
fn reductions_equal_loops() {
    let rng = &mut StdRng::seed_from_u64(1);
    for (shape, groups, width) in
        SHAPES.into_iter().flat_map(|s| [(s, 1, 1), (s, 3, 1), (s, 1, 9), (s, 5, 4)])
    {
        let mut columns: Vec<_> = (0..groups).map(|_| random(rng, shape, width)).collect();
        columns[groups / 2].fill((1 << width) - 1);
        let mut bench = Bench::default();
        let numbers: Vec<_> = columns.iter().map(|column| bench.number(shape, width, column)).collect();
        let sums = reduce::sum_rows(&mut bench.circuit, shape, &numbers);
        let most = reduce::reduce_rows(&mut bench.circuit, shape, &numbers, &larger);
        let got = bench.run(&[(Shape::single(groups), sums), (Shape::single(groups), most)]);
        assert_eq!(
            got[0],
            columns.iter().map(|column| column.iter().sum()).collect::<Vec<u128>>(),
            "{shape:?}"
        );
        assert_eq!(got[1], columns.iter().map(|column| *column.iter().max().unwrap()).collect::<Vec<_>>());
    }
}

/// What comes before each row and through it, folding with `step` and restarting at boundaries.
fn looped(direction: Direction, boundary: &[bool], step: impl Fn(u128, usize) -> u128) -> [Vec<u128>; 2] {
    let (mut before, mut through, mut state) = (vec![0; boundary.len()], vec![0; boundary.len()], 0);
    for i in 0..boundary.len() {
        let row = if direction == Direction::Forward { i } else { boundary.len() - 1 - i };
        before[row] = if boundary[row] { 0 } else { state };
        state = step(before[row], row);
        through[row] = state;
    }
    [before, through]
}

#[test]
fn scans_equal_loops() {
    let rng = &mut StdRng::seed_from_u64(2);
    for (shape, direction) in
        SHAPES.into_iter().flat_map(|s| [(s, Direction::Forward), (s, Direction::Backward)])
    {
        let rarity = [3, 2 * shape.len][rng.random_range(0..2)];
        let mut sparse = || (0..shape.rows()).map(|_| rng.random_range(0..rarity) == 0).collect::<Vec<_>>();
        let (boundaries, flags, none) = (sparse(), sparse(), vec![false; shape.rows()]);
        let mut values = random(rng, shape, 6);
        (values[0], values[shape.rows() - 1]) = (0, 0);

        let mut bench = Bench::default();
        let (boundary, flag) = (bench.bit(shape, |row| boundaries[row]), bench.bit(shape, |row| flags[row]));
        let value = bench.number(shape, 6, &values);
        let c = &mut bench.circuit;
        let scans = [
            scan::latest(c, shape, direction, flag, &value),
            scan::xor_so_far(c, shape, direction, boundary, &value),
            scan::any_so_far(c, shape, direction, boundary, flag),
            scan::sum_so_far(c, shape, direction, boundary, &value, 12),
            scan::segmented(c, shape, direction, boundary, &value, &larger),
        ];
        let want = [
            looped(direction, &none, |state, row| if flags[row] { values[row] } else { state }),
            looped(direction, &boundaries, |state, row| state ^ values[row]),
            looped(direction, &boundaries, |state, row| state | u128::from(flags[row])),
            looped(direction, &boundaries, |state, row| (state + values[row]) % 4096),
            looped(direction, &boundaries, |state, row| state.max(values[row])),
        ];
        let outputs: Vec<_> =
            scans.into_iter().flat_map(|s| [(shape, s.before), (shape, s.through)]).collect();
        for (index, (got, want)) in bench.run(&outputs).iter().zip(want.as_flattened()).enumerate() {
            assert!(got == want, "output {index} of {shape:?}, {direction:?}");
        }
    }
}
