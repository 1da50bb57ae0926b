//! One column's values, from one encoding to another that can hold them all.

use trefoil_circuits::add::{add, add_all};
use trefoil_circuits::compare::equal;
use trefoil_circuits::steps::{choose, step_function};
use trefoil_circuits::word::{any, bits_for, constant, one_hot};
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Column, Encoding, Field};

use crate::calendar::year_of;
use crate::stored::Stored;

/// The one bit that is set in a space.
const SPACE_BIT: usize = b' '.trailing_zeros() as usize;

/// Whether each value of `old` has the same code in `new`.
pub(super) fn keeps_codes(old: &Column, new: &Column) -> bool {
    match (&old.encoding, &new.encoding) {
        _ if old.loses_padding_in(new) => false,
        (Encoding::Offset { min, .. }, Encoding::Offset { min: new_min, .. }) => {
            min == new_min && factor(old, new) == 1
        }
        (Encoding::Dictionary(strings), Encoding::Dictionary(more)) => more.starts_with(strings),
        (old, new) => old == new,
    }
}

/// The planes of the new field's value and year, each with its wire. They mean nothing in a row that is NULL, or is
/// of another table.
pub(super) fn reencode(
    c: &mut Circuit,
    stored: &Stored<'_>,
    (old, old_field): (&Column, &Field),
    (new, field): (&Column, &Field),
) -> Vec<(usize, Wire)> {
    let code = recode(c, &stored.wires(old_field.value.clone()), old, new);
    let mut planes: Vec<_> = field.value.clone().zip(code.iter().copied()).collect();
    if let (Some(year), &Encoding::Offset { min, .. }) = (&field.year, &new.encoding) {
        let wires = match &old_field.year {
            Some(earlier) => {
                let shift = i128::from(earlier.first - year.first);
                add_constant(c, &stored.wires(earlier.planes.clone()), shift, year.planes.len())
            }
            None => year_of(c, &code, min, year),
        };
        planes.extend(year.planes.clone().zip(wires));
    }
    planes
}

/// An indexed column's encoding also covers the other tables of its group. So the new one can be the narrower, and
/// lack values that the old one had; this column never held them.
pub(crate) fn recode(c: &mut Circuit, code: &[Wire], old: &Column, new: &Column) -> Vec<Wire> {
    if old.loses_padding_in(new) {
        let (code, encoding) = match &old.encoding {
            Encoding::Dictionary(strings) => (
                code.to_vec(),
                Encoding::Dictionary(strings.iter().map(|it| it.trim_end_matches(' ').to_owned()).collect()),
            ),
            bytes => (trimmed(c, code), bytes.clone()),
        };
        return recode(c, &code, &Column { trims: new.trims, encoding, ..old.clone() }, new);
    }
    let width = new.encoding.bits();
    match (&old.encoding, &new.encoding) {
        (&Encoding::Offset { min, .. }, &Encoding::Offset { min: new_min, .. }) => {
            let factor = factor(old, new);
            let scaled = multiply(c, code, factor.unsigned_abs(), width);
            add_constant(c, &scaled, min.wrapping_mul(factor).wrapping_sub(new_min), width)
        }
        (Encoding::Dictionary(strings), Encoding::Dictionary(known)) => {
            let places = strings.iter().map(|string| known.partition_point(|other| other < string));
            renumber(c, code, &places.collect::<Vec<_>>(), width)
        }
        (Encoding::Dictionary(strings), &Encoding::Bytes(bytes)) => {
            let flags = one_hot(c, Wire::ONE, code, strings.len());
            choose(c, &flags, strings.iter().map(|string| spelled(string, bytes)), width)
        }
        (&Encoding::Bytes(bytes), Encoding::Dictionary(strings)) => {
            let is_string = |string: &String| match string.len() <= bytes {
                true => equal(c, code, &spelled(string, bytes)),
                false => Wire::ZERO,
            };
            let flags: Vec<Wire> = strings.iter().map(is_string).collect();
            choose(c, &flags, (0..).map(|place| constant(place, width)), width)
        }
        (Encoding::Bytes(_), Encoding::Bytes(_)) => resized(code, width),
        _ => unreachable!("no change of schema goes between texts and numbers"),
    }
}

/// The first byte is the most significant, so a text grows and shrinks at the low end.
pub(crate) fn resized(text: &[Wire], width: usize) -> Vec<Wire> {
    [&vec![Wire::ZERO; width], text].concat().split_off(text.len())
}

/// A text as [`Encoding::Bytes`] has it, without the spaces at its end.
pub(crate) fn trimmed(c: &mut Circuit, text: &[Wire]) -> Vec<Wire> {
    let is_letter = |byte: &[Wire]| any(c, &[&byte[..SPACE_BIT], &byte[SPACE_BIT + 1..]].concat());
    // From the last byte on: whether this one, or any behind it, is neither a space nor zero. It takes log2 rounds.
    let mut stays = Vec::from_iter(text.chunks(8).map(is_letter));
    for level in 0..bits_for(stays.len() as u128) {
        for place in (0..stays.len()).filter(|place| place >> level & 1 == 1) {
            stays[place] = c.or(stays[place], stays[(place >> level << level) - 1]);
        }
    }
    let mut text = text.to_vec();
    for (byte, stays) in text.chunks_mut(8).zip(stays) {
        byte[SPACE_BIT] = c.and(byte[SPACE_BIT], stays);
    }
    text
}

fn factor(old: &Column, new: &Column) -> i128 {
    old.ty.factor_to(new.ty).expect("a change of schema rounds no value")
}

/// Modulo `2^width`, so `addend` may be negative.
pub(crate) fn add_constant(c: &mut Circuit, number: &[Wire], addend: i128, width: usize) -> Vec<Wire> {
    add(c, number, &constant(addend.cast_unsigned(), width), width)
}

fn multiply(c: &mut Circuit, number: &[Wire], factor: u128, width: usize) -> Vec<Wire> {
    let shifts = (0..u128::BITS as usize).filter(|shift| factor >> shift & 1 == 1);
    let terms: Vec<_> = shifts.map(|shift| [&vec![Wire::ZERO; shift], number].concat()).collect();
    add_all(c, &terms, width)
}

/// `places[code]`. A few new codes in a long list move the others in a few runs, and a comparison for each run is then
/// cheaper than a gate for each code.
pub(crate) fn renumber(c: &mut Circuit, code: &[Wire], places: &[usize], width: usize) -> Vec<Wire> {
    let mut shifts: Vec<(u128, u128)> =
        places.iter().zip(0..).map(|(&place, old)| (old, (place as u128).wrapping_sub(old))).collect();
    shifts.dedup_by_key(|(_, shift)| *shift);
    if shifts.len() * bits_for(places.len() as u128) <= places.len() || shifts.len() == 1 {
        let shift = step_function(c, code, &shifts, width);
        return add(c, code, &shift, width);
    }
    let flags = one_hot(c, Wire::ONE, code, places.len());
    choose(c, &flags, places.iter().map(|&place| constant(place as u128, width)), width)
}

/// A text as [`Encoding::Bytes`] has it, cut short if need be.
pub(crate) fn spelled(text: &str, bytes: usize) -> Vec<Wire> {
    let byte = |place: usize| text.as_bytes().get(place).copied().unwrap_or(0);
    (0..bytes).rev().flat_map(|place| constant(byte(place).into(), 8)).collect()
}
