//! Whether a model rests on enough patients. crates/models/README.md has the rules and their argument.

use trefoil_circuits::compare::{equal, less_than_constant};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, segmented, sum_so_far};
use trefoil_circuits::sort::{Rows as Keyed, sort};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::ColumnId;

use crate::fixed::{EXACT, Fixed};
use crate::float::Float;
use crate::matrix::Space;
use crate::rows::Rows;

/// The point of a row's share in something. Millions of rows may be one patient's.
const SHARE_POINT: i32 = 32;

/// What the policy asks of a model.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub min_cell: u32,
    /// Whether nobody may be told from a few.
    pub shows_zeros: bool,
    /// The column that says whose each row is, unless no patient can have two.
    pub patient: Option<ColumnId>,
}

/// Sets of rows, and each row's share in some totals.
pub struct Evidence {
    pub sets: Vec<Wire>,
    pub shares: Vec<Fixed>,
}

impl Evidence {
    /// The same with one row for each `patient`, who is in all the sets and has all the shares of their rows.
    pub fn by_patient(self, c: &mut Circuit, Rows(shape): Rows, patient: Option<Vec<Wire>>) -> Evidence {
        let Some(key) = patient else { return self };
        let digits = self.shares.iter().flat_map(Fixed::digits);
        let Keyed { key, payload, .. } =
            sort(c, &Keyed { shape, key, payload: self.sets.iter().chain(digits).copied().collect() });
        let previous = Vec::from_iter(key.iter().map(|&bit| c.shift_rows(shape, bit, 1)));
        let goes_on = equal(c, &key, &previous);
        let is_last = !c.shift_rows(shape, goes_on, -1);
        let (sets, mut rest) = payload.split_at(self.sets.len());
        let sets = segmented(c, shape, Direction::Forward, !goes_on, sets, &word::or).through;
        let total = |share: &Fixed| {
            let own = rest.split_off(..share.digits().len()).expect("the sort has kept every wire");
            let width = own.len() + word::bits_for(shape.rows() as u128);
            let total = sum_so_far(c, shape, Direction::Forward, !goes_on, own, width).through;
            Fixed::unsigned(&total, share.point).only(c, is_last)
        };
        Evidence { shares: self.shares.iter().map(total).collect(), sets: word::mask(c, is_last, &sets) }
    }
}

/// Each row's part of the sum of `amounts`, none of which is negative.
pub fn shares(c: &mut Circuit, rows: Rows, amounts: &Fixed) -> Fixed {
    let total = rows.sum(c, amounts);
    Float::reciprocal(c, &total).map(|bit| rows.everywhere(c, bit)).scale(c, amounts, 1, SHARE_POINT)
}

impl Limits {
    /// Whether any of some sets of patients has too few to be shown.
    pub(crate) fn any_is_small(&self, c: &mut Circuit, rows: Rows, sets: &[Wire]) -> Wire {
        let counts = count_rows(c, rows.0, sets);
        let is_few = less_than_constant(c, &counts, self.min_cell.into());
        let is_hidden = if self.shows_zeros { word::any(c, &counts) } else { Wire::ONE };
        let is_small = c.and(is_few, is_hidden);
        Space(sets.len()).any(c, is_small)
    }

    /// The same, where none are too few as well.
    pub(crate) fn any_is_few(&self, c: &mut Circuit, rows: Rows, sets: &[Wire]) -> Wire {
        Limits { shows_zeros: false, ..*self }.any_is_small(c, rows, sets)
    }

    /// Whether the patients with a share of over `1 / (2 min_cell)` are too few, and yet have half of the total.
    pub(crate) fn is_dominated(&self, c: &mut Circuit, rows: Rows, shares: &Fixed) -> Wire {
        let is_heavy = shares.times(c, &Fixed::of_units(self.min_cell, 0), EXACT).exceeds(c, -1);
        let of_heavy = shares.only(c, is_heavy);
        let (have_half, are_few) =
            (rows.sum(c, &of_heavy).exceeds(c, -1), self.any_is_small(c, rows, &[is_heavy]));
        c.and(have_half, are_few)
    }
}
