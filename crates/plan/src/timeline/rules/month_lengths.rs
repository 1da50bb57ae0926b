//! A window of months or years.

use trefoil_sql::{Arithmetic, Comparison, Function, Scalar, days_in};

use super::{Context, NotApplicable, OtherShape, Rule};
use crate::timeline::logical::form::Form;
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::replaced;

/// `date + n months` is `date + d` for one of at most four numbers of days `d`. Each makes a plain window.
pub struct MonthLengths;

impl Rule for MonthLengths {
    fn name(&self) -> &'static str {
        "lengths of months"
    }

    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable> {
        let (later, date, months) = added_months(cx.form, &lookup.residual).ok_or(OtherShape)?;
        // A row with no date is of no case, so it must have been of no use either.
        let mut sums = lookup.residual.iter().filter_map(Linear::inequalities).flatten();
        let needs_date = cx.form.is_never_null(&date) || sums.any(|sum| sum.terms.contains_key(&later));
        if !needs_date || lookup.residual.iter().any(Scalar::can_fail) {
            return Err(OtherShape);
        }
        let mut selects = Vec::new();
        for days in days_in(i128::from(months)).ok_or(OtherShape)? {
            let same = date.clone().arithmetic(Arithmetic::Add, Scalar::integer(days));
            let residual: Vec<_> =
                lookup.residual.iter().map(|term| replaced(term.clone(), &later, &same)).collect();
            let length = later.clone().arithmetic(Arithmetic::Subtract, date.clone());
            let is_case = length.compare(Comparison::Eq, Scalar::integer(days));
            selects.push(lookup.select(cx.form, lookup.days, &residual).and([is_case]));
        }
        cx.fold_over(lookup, selects)
    }
}

/// A part of the conditions that adds months to a row's date, that date, and the months.
fn added_months(form: &Form, conditions: &[Scalar]) -> Option<(Scalar, Scalar, i32)> {
    let mut found = None;
    for condition in conditions {
        condition.walk(&mut |node| {
            if let Scalar::Call(Function::AddMonths(months), of) = node
                && form.date_of(&of[0]).is_some()
            {
                found = Some((node.clone(), of[0].clone(), *months));
            }
        });
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::rules::testing::before_and_after;

    #[test]
    fn rewrites() {
        let sql = "EXISTS (SELECT 1 FROM s WHERE s.k = t.k AND s.d BETWEEN t.d AND t.d + INTERVAL '1' YEAR)";
        insta::assert_snapshot!(before_and_after(&MonthLengths, sql), @r"
        Exists(s2: s2.date >= t1.date AND s2.date <= AddMonths(12)(t1.date))
        = (((AddMonths(12)(t1.date) - t1.date) = 365 AND Exists(s2: (s2.date - t1.date) >= 0 AND s2.date <= (t1.date + 365))) OR ((AddMonths(12)(t1.date) - t1.date) = 366 AND Exists(s2: (s2.date - t1.date) >= 0 AND s2.date <= (t1.date + 366))))
        ");
    }

    #[test]
    fn months_are_a_few_numbers_of_days() {
        assert_eq!(days_in(1), Some(28..=31));
        assert_eq!(days_in(-6), Some(-184..=-181));
        assert_eq!(days_in(12), Some(365..=366));
    }
}
