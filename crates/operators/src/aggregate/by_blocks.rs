//! Sums by group where all rows of a block are in one group, as they are if the groups are of patients.
//!
//! Each block is added up first, which costs the same however many groups there are.

use std::collections::BTreeSet;

use trefoil_circuits::add::add_rippled;
use trefoil_circuits::histogram::{
    KeyFlags, Total, gates_per_row, has_enough_blocks, sums_and_keys_by_class, sums_by_class,
};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

/// Longer blocks would gain next to nothing more.
const MAX_HALVINGS: u32 = 5;

/// The totals of [`sums_and_keys_by_class`], or with no `keys` of [`sums_by_class`], if blocks make them cheaper.
pub(super) fn sums(
    c: &mut Circuit,
    shape: Shape,
    valid: Wire,
    (code, classes): (&[Wire], usize),
    numbers: &[Vec<Wire>],
    keys: Option<KeyFlags<'_>>,
) -> Option<Vec<Total>> {
    let secret = code.iter().filter(|wire| wire.as_constant().is_none());
    let halvings =
        secret.map(|&wire| c.repeated(wire).map_or(0, |(_, times)| times.trailing_zeros())).min()?;
    let halvings = halvings.min(MAX_HALVINGS);
    let (blocks, flags) = (shape.with_len(shape.len >> halvings), keys.map_or(&[][..], |keys| keys.flags));
    if !is_worthwhile(classes, halvings, numbers, flags.len()) || keys.is_some() && !has_enough_blocks(blocks)
    {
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
    let Some(keys) = keys else { return Some(sums_by_class(c, blocks, has_rows, &code, classes, &numbers)) };
    let flags: Vec<Wire> =
        word::mask(c, valid, flags).into_iter().map(|flag| any_in_block(c, halvings, flag)).collect();
    // A key that begins within a block would not be counted, and the count may be any lower bound.
    let starts = (0..halvings).fold(keys.starts, |starts, _| c.unzip(starts, 1).0);
    let keys = KeyFlags { starts, flags: &flags };
    Some(sums_and_keys_by_class(c, blocks, has_rows, (&code, classes), &numbers, keys))
}

/// Adding up a block takes about two gates a row for each bit, and makes each number longer.
fn is_worthwhile(classes: usize, halvings: u32, numbers: &[Vec<Wire>], flags: usize) -> bool {
    let numbers: BTreeSet<&Vec<Wire>> = numbers.iter().collect();
    let bits = || numbers.iter().copied().flatten().filter(|bit| bit.as_constant().is_none());
    let (distinct, all) = (bits().collect::<BTreeSet<_>>().len() + flags, bits().count() + flags);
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

    /// Patients of eight rows are in twenty groups by turns. The flagged ones are far enough apart to be counted exactly.
    #[test]
    fn sums_and_counts_patients_by_their_groups() {
        let (blocks, shape) = (Shape::new(16, 1 << 16), Shape::new(16, 1 << 18));
        let (group, is_valid) = (|row: usize| row / 8 % 20, |row: usize| !row.is_multiple_of(3));
        let (amount, is_flagged) = (|row: usize| row % 13, |row: usize| (row / 8).is_multiple_of(4099));
        let mut bench = Bench::default();
        let code: Vec<Wire> =
            (0..5).map(|bit| bench.bit(blocks, |block| group(4 * block) >> bit & 1 == 1)).collect();
        let number = (0..4).map(|bit| bench.bit(shape, |row| amount(row) >> bit & 1 == 1)).collect();
        let (valid, flag) = (bench.bit(shape, is_valid), bench.bit(shape, is_flagged));
        // An odd number of keys begins in each run of rows that is looked at.
        let starts = bench.bit(shape, |row| row.is_multiple_of(256));
        let c = &mut bench.circuit;
        let code: Vec<Wire> = code.into_iter().map(|bit| c.spread(bit, 4)).collect();
        let keys = Some(KeyFlags { starts, flags: &[flag] });
        let totals = sums(c, shape, valid, (&code, 20), &[number, vec![Wire::ONE]], keys).unwrap();

        let mut expected = [[0; 20]; 3];
        for row in (0..shape.rows()).filter(|&row| is_valid(row)) {
            expected[0][group(row)] += amount(row) as u128;
            expected[1][group(row)] += 1;
        }
        (0..shape.rows())
            .step_by(8)
            .filter(|&row| is_flagged(row))
            .for_each(|row| expected[2][group(row)] += 1);
        let outputs: Vec<_> = totals.into_iter().map(|total| (Shape::single(20), total.bits)).collect();
        assert_eq!(bench.run(&outputs), expected);
    }
}
