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
