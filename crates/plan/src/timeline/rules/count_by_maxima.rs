//! Whether a column of many values has a few different ones within a key.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::{Kind, Select};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::rises_with;

/// So many different values are found one after another...
const MAX_MAXIMA: u128 = 10;
/// ...each for about the cost of telling this many values apart side by side.
const VALUES_PER_MAXIMUM: u128 = 120;
/// Values that can be listed are told apart by a sort in each chunk for the cost of so many.
const MAXIMA_PER_SORT: u128 = 5;

/// There are `n + 1` different values of `s.x` if `Exists(s: s.x < m)`, where `m` is the `n`th greatest.
pub struct CountByMaxima;

impl Rule for CountByMaxima {
    fn name(&self) -> &'static str {
        "count by maxima"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let Kind::CountTo(cap @ ..=MAX_MAXIMA) = lookup.kind else { return Err(OtherShape) };
        let distinct = Select::of(lookup.source, lookup.own.clone());
        let (window, rows) = cx.form.before_distinct(&distinct).ok_or(OtherShape)?;
        let [value] = &window.partition[..] else { return Err(OtherShape) };
        let is_count = lookup.days == Interval::ALL && lookup.argument == Scalar::integer(1);
        if !is_count || cx.form.date_of(rises_with(value)).is_some() {
            return Err(OtherShape);
        }
        let domain = cx.domain(lookup.source, &rows.filter, value)?;
        if domain.is_nullable
            || cx.form.is_ordered(value) && cap > 1
            || domain
                .size
                .is_some_and(|size| size as u128 <= cap * VALUES_PER_MAXIMUM || cap > MAXIMA_PER_SORT)
        {
            return Err(OtherShape);
        }
        let (mut left, mut count) = (rows.clone(), Scalar::integer(0));
        for found in 1..=cap {
            count = cx.exists(left.clone()).choose(Scalar::integer(found as i128), count);
            let greatest = cx.form.define_fold(left, Kind::Max, value.clone());
            left = rows.and([value.clone().compare(Comparison::Lt, greatest)]);
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "(SELECT COUNT(DISTINCT s.wide) FROM s WHERE s.k = t.k) >= 3";
        insta::assert_snapshot!(before_and_after(&CountByMaxima, sql), @r"
        CountTo(3)(1 of s2: row number(s2) = 1)
        = CASE WHEN Exists(s2: s2.wide < Max(s2.wide of s2: s2.wide < Max(s2.wide of s2))) THEN 3 ELSE CASE WHEN Exists(s2: s2.wide < Max(s2.wide of s2)) THEN 2 ELSE CASE WHEN Exists(s2) THEN 1 ELSE 0 END END END
        ");
    }
}
