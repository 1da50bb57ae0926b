//! Sums by group where all rows of a block are in one group, as they are if the groups are of patients.
//!
//! Each block is added up first, which costs the same however many groups there are.

use std::collections::BTreeSet;

use trefoil_circuits::add::add_rippled;
use trefoil_circuits::histogram::{Total, gates_per_row, sums_by_class};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

/// Longer blocks would gain next to nothing more.
const MAX_HALVINGS: u32 = 5;

/// The totals of [`sums_by_class`], if blocks make them cheaper.
pub(super) fn sums(
    c: &mut Circuit,
    shape: Shape,
    valid: Wire,
    (code, classes): (&[Wire], usize),
    numbers: &[Vec<Wire>],
) -> Option<Vec<Total>> {
    let secret = code.iter().filter(|wire| wire.as_constant().is_none());
    let halvings =
        secret.map(|&wire| c.repeated(wire).map_or(0, |(_, times)| times.trailing_zeros())).min()?;
    let halvings = halvings.min(MAX_HALVINGS);
    if !is_worthwhile(classes, halvings, numbers) {
        return None;
    }

    let mut total = |number: &Vec<Wire>| {
        let kept = word::mask(c, valid, number);
        (0..halvings).fold(kept, |number, _| {
            let (even, odd): (Vec<_>, Vec<_>) = number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            add_rippled(c, &even, &odd, Wire::ZERO, number.len() + usize::from(!number.is_empty()))
        })
    };
    let numbers: Vec<Vec<Wire>> = numbers.iter().map(&mut total).collect();
    let code: Vec<Wire> = code.iter().map(|&bit| any_in_block(c, halvings, bit)).collect();
    let has_rows = any_in_block(c, halvings, valid);
    Some(sums_by_class(c, shape.with_len(shape.len >> halvings), has_rows, &code, classes, &numbers))
}

/// Adding up a block takes about two gates a row for each bit, and makes each number longer.
fn is_worthwhile(classes: usize, halvings: u32, numbers: &[Vec<Wire>]) -> bool {
    let numbers: BTreeSet<&Vec<Wire>> = numbers.iter().collect();
    let bits = || numbers.iter().copied().flatten().filter(|bit| bit.as_constant().is_none());
    let (distinct, all) = (bits().collect::<BTreeSet<_>>().len(), bits().count());
    let longer = all + numbers.len() * halvings as usize + 1;
    2 * all + 1 + (gates_per_row(classes, longer) >> halvings) < gates_per_row(classes, distinct)
}

fn any_in_block(c: &mut Circuit, halvings: u32, flag: Wire) -> Wire {
    (0..halvings).fold(flag, |flag, _| {
        let (even, odd) = c.unzip(flag, 1);
        c.or(even, odd)
    })
}

#[cfg(test)]
mod tests {
    use trefoil_gates::plain::Bench;

    use super::*;

    /// Patients of eight rows are in twenty groups by turns.
    #[test]
    fn sums_patients_by_their_groups() {
        let (blocks, shape) = (Shape::new(16, 1 << 16), Shape::new(16, 1 << 18));
        let (group, is_valid) = (|row: usize| row / 8 % 20, |row: usize| !row.is_multiple_of(3));
        let amount = |row: usize| row % 13;
        let mut bench = Bench::default();
        let code: Vec<Wire> =
            (0..5).map(|bit| bench.bit(blocks, |block| group(4 * block) >> bit & 1 == 1)).collect();
        let number = (0..4).map(|bit| bench.bit(shape, |row| amount(row) >> bit & 1 == 1)).collect();
        let valid = bench.bit(shape, is_valid);
        let c = &mut bench.circuit;
        let code: Vec<Wire> = code.into_iter().map(|bit| c.spread(bit, 4)).collect();
        let totals = sums(c, shape, valid, (&code, 20), &[number, vec![Wire::ONE]]).unwrap();

        let mut expected = [[0; 20]; 2];
        for row in (0..shape.rows()).filter(|&row| is_valid(row)) {
            expected[0][group(row)] += amount(row) as u128;
            expected[1][group(row)] += 1;
        }
        let outputs: Vec<_> = totals.into_iter().map(|total| (Shape::single(20), total.bits)).collect();
        assert_eq!(bench.run(&outputs), expected);
    }
}
