//! The year of a stored date, as a merge works it out.

use trefoil_circuits::steps::step_function;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Year, calendar};

/// The year of a date, whose code counts days from `first_day`.
pub(crate) fn year_of(c: &mut Circuit, date: &[Wire], first_day: i128, year: &Year) -> Vec<Wire> {
    let start = |year: i32| {
        let new_year = calendar::day_of(year, 1, 1).expect("every year has a first day");
        (i128::from(new_year) - first_day).max(0).unsigned_abs()
    };
    let steps: Vec<(u128, u128)> = (year.first..=year.last).map(start).zip(0..).collect();
    step_function(c, date, &steps, year.planes.len())
}
