//! Whether some combination of a model's terms rests on a few patients, however the terms are written.
//!
//! A patient's leverage is at least their part of any contrast's information. So if a few patients carry a contrast, their
//! leverages are high, and without the patients of high leverage little is left of it.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use crate::disclosure::{Limits, Patients};
use crate::fixed::{EXACT, Fixed};
use crate::matrix::Space;
use crate::newton::Maximum;
use crate::rows::Rows;

/// The other patients must have 2 to this power of each contrast's information.
const LEAST_REST_EXPONENT: i32 = -3;
/// The same among the rows of one outcome. Those can be few, so that honest models keep less.
const LEAST_OUTCOME_REST_EXPONENT: i32 = -5;
/// See [`Space::invert`].
const INFLATION_BITS: i32 = 21;
/// The check of an outcome reads so many bits of each column. Flags and small whole numbers lose none.
const COLUMN_POINT: i32 = 16;
/// Enough to tell a leverage from a bound, if it is summed over a patient's rows.
const LEVERAGE_POINT: i32 = 20;

/// The checks of one table's models.
pub struct Contrasts<'a> {
    pub rows: Rows,
    pub patients: &'a Patients,
    pub limits: Limits,
}

impl Contrasts<'_> {
    /// Whether a few patients have nearly all the information on some contrast. `leverages` are those of the rows, and
    /// `information_of` gives that of some rows alone.
    pub fn any_is_narrow(
        &self,
        c: &mut Circuit,
        (space, maximum): (Space, &Maximum),
        leverages: &Fixed,
        information_of: impl FnOnce(&mut Circuit, Wire) -> Fixed,
    ) -> Wire {
        let loads = self.loads(c, leverages);
        let heavy = [loads.exceeds(c, 0), self.if_few(c, &loads, -1)];
        let others = self.others(c, &heavy);
        let rest = information_of(c, others).minus(c, &maximum.information.doubled(LEAST_REST_EXPONENT));
        let rest = space.with_ones(c, &rest, maximum.is_unused);
        space.invert(c, &rest, &maximum.sizes, INFLATION_BITS).is_singular
    }

    /// Whether some combination of the `columns` is nearly zero in all rows of an `outcome` but those of a few patients.
    pub fn any_marks_a_few(&self, c: &mut Circuit, columns: &[Fixed], outcome: Wire) -> Wire {
        let columns = &Vec::from_iter(columns.iter().map(|it| it.cut(it.top(), COLUMN_POINT)));
        let (space, whole) = (Space(columns.len()), self.rows.gram(c, columns, &Fixed::flag(outcome)));
        let sizes = space.diagonal(c, &whole);
        let is_unused = sizes.is_zero(c);
        let sizes = sizes.replaced(c, is_unused, &Fixed::one());
        let invert = |c: &mut Circuit, matrix: &Fixed| {
            let matrix = space.with_ones(c, matrix, is_unused);
            space.invert(c, &matrix, &sizes, INFLATION_BITS)
        };
        let inverse = invert(c, &whole);
        let leverages = self.rows.quadratic(c, columns, &inverse.matrix, LEVERAGE_POINT).only(c, outcome);
        let loads = self.loads(c, &leverages);
        let heavy = [0, 1, 2].map(|top| self.if_few(c, &loads, top));
        let others = self.others(c, &heavy);
        let others = Fixed::flag(c.and(outcome, others));
        let rest = self.rows.gram(c, columns, &others).minus(c, &whole.doubled(LEAST_OUTCOME_REST_EXPONENT));
        let is_lost = invert(c, &rest).is_singular;
        c.and(is_lost, !inverse.is_singular)
    }

    /// Each patient's leverage times `min_cell - 1/2`: over 1 if too few share a contrast evenly.
    fn loads(&self, c: &mut Circuit, leverages: &Fixed) -> Fixed {
        let leverages = leverages.size(c).clamped(c, 0);
        self.patients.total(c, &leverages).times(
            c,
            &Fixed::of_units(2 * i64::from(self.limits.min_cell) - 1, 1),
            EXACT,
        )
    }

    /// The patients whose load is `2^top` or more, if they are a few.
    fn if_few(&self, c: &mut Circuit, loads: &Fixed, top: i32) -> Wire {
        let is_heavy = loads.exceeds(c, top);
        let are_few = self.limits.any_is_few(c, self.rows, &[is_heavy]);
        let are_few = self.rows.everywhere(c, are_few);
        c.and(is_heavy, are_few)
    }

    /// The rows of the patients who are in none of these sets.
    fn others(&self, c: &mut Circuit, sets: &[Wire]) -> Wire {
        let is_in = word::any(c, sets);
        !self.patients.rows_of(c, is_in)
    }
}
