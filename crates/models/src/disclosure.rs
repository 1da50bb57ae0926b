//! Whether a model rests on enough patients. crates/models/README.md has the rules and their argument.

use trefoil_circuits::compare::{equal, less_than_constant};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, segmented, sum_so_far};
use trefoil_circuits::sort::{Origins, Rows as Keyed, sort, sort_stably, unsort};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::Table;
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

/// Between a table's rows and a table of the same shape with one row for each patient.
pub struct Patients(Option<Runs>);

/// The rows in the order of their patients.
struct Runs {
    shape: Shape,
    key: Vec<Wire>,
    origins: Origins,
    is_first: Wire,
    is_last: Wire,
}

impl Patients {
    pub fn new(c: &mut Circuit, table: &Table, patient: Option<ColumnId>) -> Patients {
        let key = patient.map(|id| table.columns[&id].equality_key(c));
        Patients::by_key(c, table.shape, key)
    }

    /// Without a `key`, no patient has two rows.
    pub fn by_key(c: &mut Circuit, shape: Shape, key: Option<Vec<Wire>>) -> Patients {
        Patients(key.map(|key| {
            let (sorted, origins) = sort_stably(c, &Keyed { shape, key: key.clone(), payload: Vec::new() });
            let [is_first, is_last] = ends_of_runs(c, shape, &sorted.key);
            Runs { shape, key, origins, is_first, is_last }
        }))
    }

    /// A patient is in all the sets, and has all the shares, of their rows.
    pub fn gather(&self, c: &mut Circuit, evidence: Evidence) -> Evidence {
        let Some(&Runs { shape, ref key, is_first, is_last, .. }) = self.0.as_ref() else { return evidence };
        let digits = evidence.shares.iter().flat_map(Fixed::digits);
        let payload = evidence.sets.iter().chain(digits).copied().collect();
        let payload = sort(c, &Keyed { shape, key: key.clone(), payload }).payload;
        let (sets, mut rest) = payload.split_at(evidence.sets.len());
        let sets = segmented(c, shape, Direction::Forward, is_first, sets, &word::or).through;
        let total = |share: &Fixed| {
            let own = rest.split_off(..share.digits().len()).expect("the sort has kept every wire");
            let width = own.len() + word::bits_for(shape.rows() as u128);
            let total = sum_so_far(c, shape, Direction::Forward, is_first, own, width).through;
            Fixed::unsigned(&total, share.point).only(c, is_last)
        };
        Evidence { shares: evidence.shares.iter().map(total).collect(), sets: word::mask(c, is_last, &sets) }
    }

    /// Each patient's sum of `amounts`, none of which is negative.
    pub fn total(&self, c: &mut Circuit, amounts: &Fixed) -> Fixed {
        self.gather(c, Evidence { sets: Vec::new(), shares: vec![amounts.clone()] }).shares.remove(0)
    }

    /// All rows of some `patients`.
    pub fn rows_of(&self, c: &mut Circuit, patients: Wire) -> Wire {
        let Some(Runs { shape, origins, is_last, .. }) = &self.0 else { return patients };
        let sorted = segmented(c, *shape, Direction::Backward, *is_last, &[patients], &word::or).through;
        unsort(c, *shape, origins, &sorted)[0]
    }
}

/// The first and the last row of each run of one `key`.
fn ends_of_runs(c: &mut Circuit, shape: Shape, key: &[Wire]) -> [Wire; 2] {
    let previous = Vec::from_iter(key.iter().map(|&bit| c.shift_rows(shape, bit, 1)));
    let goes_on = equal(c, key, &previous);
    [!goes_on, !c.shift_rows(shape, goes_on, -1)]
}

/// Sets of rows, and each row's share in some totals.
pub struct Evidence {
    pub sets: Vec<Wire>,
    pub shares: Vec<Fixed>,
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

    /// Set in one row of each partition whose pairs would make a cell, though one of the `arms` has too few patients there.
    pub(crate) fn few_pick_a_cell(
        &self,
        c: &mut Circuit,
        shape: Shape,
        [patient, partition]: [&[Wire]; 2],
        arms: &[Wire],
    ) -> Wire {
        let Keyed { key, payload: arms, .. } =
            sort(c, &Keyed { shape, key: [patient, partition].concat(), payload: arms.to_vec() });
        let [[is_first, is_last], [starts, ends]] =
            [0, patient.len()].map(|from| ends_of_runs(c, shape, &key[from..]));
        let is_in = segmented(c, shape, Direction::Forward, is_first, &arms, &word::or).through;
        let patients = word::mask(c, is_last, &is_in);
        let [few_pairs, few_treated, few_others] = [arms[0], patients[0], patients[1]].map(|set| {
            let count = sum_so_far(
                c,
                shape,
                Direction::Forward,
                starts,
                &[set],
                word::bits_for(shape.rows() as u128),
            );
            less_than_constant(c, &count.through, self.min_cell.into())
        });
        let few_patients = c.or(few_treated, few_others);
        word::all(c, &[ends, !few_pairs, few_patients])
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
