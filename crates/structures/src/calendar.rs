//! The month and the day of a stored date.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::steps::{choose, step_function};
use trefoil_circuits::word::{constant, one_hot};
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{DerivedColumn, Year, calendar};

/// The bits of [`DerivedColumn::MonthAndDay`], given the codes of a date and of its year.
pub(crate) fn month_and_day(
    c: &mut Circuit,
    days: &[Wire],
    first_day: i32,
    years: &[Wire],
    year: &Year,
) -> Vec<Wire> {
    const WIDTH: usize = DerivedColumn::MONTH_AND_DAY_BITS;
    let start =
        |year: i32, month: u32| calendar::day_of(year, month, 1).expect("every month has a first day");
    let days_before = |year: i32, month: u32| (start(year, month) - start(year, 1)).unsigned_abs().into();
    let all = year.first..=year.last;
    let flags = one_hot(c, Wire::ONE, years, all.clone().count());
    let new_years = all.clone().map(|it| constant((start(it, 1) - first_day) as u128, WIDTH));
    let new_year = choose(c, &flags, new_years, WIDTH);
    let is_common = choose(c, &flags, all.map(|it| vec![Wire::constant(days_before(it, 3) == 59)]), 1)[0];
    // From March on, a common year is counted as the leap year 2000 is.
    let elapsed = subtract(c, days, &new_year, WIDTH);
    let is_early = less_than_constant(c, &elapsed, 59);
    let leap_day = c.and(is_common, !is_early);
    let elapsed = add(c, &elapsed, &[leap_day], WIDTH);
    let skipped =
        |month: u32| (days_before(2000, month), 32 * u128::from(month - 1) - days_before(2000, month));
    let skipped = step_function(c, &elapsed, &Vec::from_iter((1..=12).map(skipped)), WIDTH);
    add(c, &elapsed, &skipped, WIDTH)
}
