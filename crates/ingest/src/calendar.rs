//! The fields of a stored date, as a merge works them out.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::word::{self, constant, one_hot};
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

/// The year of a date, whose code counts days from `first_day`.
pub(crate) fn year_of(c: &mut Circuit, date: &[Wire], first_day: i128, year: &Year) -> Vec<Wire> {
    let start = |year: i32| {
        let new_year = calendar::day_of(year, 1, 1).expect("every year has a first day");
        (i128::from(new_year) - first_day).max(0).unsigned_abs()
    };
    let steps: Vec<(u128, u128)> = (year.first..=year.last).map(start).zip(0..).collect();
    step_function(c, date, &steps, year.planes.len())
}

/// The value of the last step whose start `number` has reached. The starts ascend from zero.
pub(crate) fn step_function(
    c: &mut Circuit,
    number: &[Wire],
    steps: &[(u128, u128)],
    width: usize,
) -> Vec<Wire> {
    let reached: Vec<Wire> = steps.iter().map(|&(start, _)| !less_than_constant(c, number, start)).collect();
    let values = || steps.iter().map(|&(_, value)| value);
    let rises =
        values().zip([0].into_iter().chain(values())).map(|(now, before)| constant(now ^ before, width));
    choose(c, &reached, rises, width)
}

/// The XOR of the public words whose flags are set. It is free.
pub(crate) fn choose(
    c: &mut Circuit,
    flags: &[Wire],
    words: impl Iterator<Item = Vec<Wire>>,
    width: usize,
) -> Vec<Wire> {
    let mut chosen = vec![Wire::ZERO; width];
    for (&flag, public) in flags.iter().zip(words) {
        let masked = word::mask(c, flag, &public);
        chosen = word::xor(c, &chosen, &masked);
    }
    chosen
}
