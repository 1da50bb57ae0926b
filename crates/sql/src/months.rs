//! Months as numbers of days.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use trefoil_schema::calendar::months_later;

/// The calendar repeats after so many months.
const MONTHS_IN_CYCLE: usize = 400 * 12;
const DAYS_IN_CYCLE: i32 = 146_097;

/// The days that adding `months` can move a date. Where a month is too short for the day, the move is
/// between those from the first of its own month and from the first of the next.
pub fn days_in(months: i128) -> Option<RangeInclusive<i128>> {
    let count = usize::try_from(months.abs()).ok().filter(|count| (1..MONTHS_IN_CYCLE).contains(count))?;
    let length = |month: usize| {
        let year = month / 12;
        let is_leap = year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
        [31, 28 + i128::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31][month % 12]
    };
    let mut days: i128 = (0..count).map(length).sum();
    let (mut least, mut most) = (days, days);
    for first in 0..MONTHS_IN_CYCLE {
        days += length(first + count) - length(first);
        (least, most) = (least.min(days), most.max(days));
    }
    Some(if months > 0 { least..=most } else { -most..=-least })
}

/// The pairs of days by which two numbers of `months`, each less than the cycle, can move the same date.
pub(crate) fn days_in_both(months: [i32; 2]) -> BTreeSet<[i128; 2]> {
    let moves = |day| months.map(|it| (months_later(day, it).expect("within the calendar") - day).into());
    (0..if months == [0, 0] { 1 } else { DAYS_IN_CYCLE }).map(moves).collect()
}
