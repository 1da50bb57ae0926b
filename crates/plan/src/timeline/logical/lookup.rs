//! A fold over one row, as seen from the row that asks for it.

use trefoil_operators::dated::Interval;
use trefoil_sql::{Comparison, Scalar};

use super::form::{Definition, Fold, Form, Kind, Row, Select};
use super::linear::{difference, difference_in};
use super::scalars::not_null;

/// A correlated aggregate: for each `target` row, a fold over the `source` rows of its key that match it.
#[derive(Clone, Debug)]
pub struct Lookup {
    pub source: Row,
    pub target: Row,
    /// The conditions that do not read the target.
    pub own: Vec<Scalar>,
    /// The source's date less the target's.
    pub days: Interval,
    /// The other conditions between the two. A scan can do a lookup that has none.
    pub residual: Vec<Scalar>,
    pub kind: Kind,
    pub argument: Scalar,
}

impl Lookup {
    /// Sorts the conditions of a fold over the one row `source` by what they read.
    pub fn new(form: &mut Form, fold: &Fold, source: Row, target: Row) -> Lookup {
        let dates = form.date(source).zip(form.date(target));
        let (mut own, mut days, mut residual) = (Vec::new(), Interval::ALL, Vec::new());
        for term in fold.select.filter.iter().cloned() {
            match dates.as_ref().and_then(|(theirs, own)| difference(&term, theirs, own)) {
                _ if form.reads_only(&term, source) => own.push(term),
                Some(bound) => days = days.and(bound),
                None => residual.push(term),
            }
        }
        Lookup { source, target, own, days, residual, kind: fold.kind, argument: fold.argument.clone() }
    }

    /// The dates of the source and the target, if the query has read any date.
    pub fn dates(&self, form: &mut Form) -> Option<(Scalar, Scalar)> {
        form.date(self.source).zip(form.date(self.target))
    }

    /// Its sources, with other `days` and another `residual`.
    pub fn select(&self, form: &mut Form, days: Interval, residual: &[Scalar]) -> Select {
        let window = self.dates(form).map(|(theirs, own)| difference_in(days, &theirs, &own));
        Select::of(self.source, [&self.own, &window.unwrap_or_default(), residual].concat())
    }

    /// The fold that it was made from.
    pub fn to_fold(&self, form: &mut Form) -> Fold {
        let select = self.select(form, self.days, &self.residual);
        Fold { select, kind: self.kind, argument: self.argument.clone() }
    }

    /// Whether a scan can do it: only the window of days relates the two rows.
    pub fn is_plain(&self, form: &Form) -> bool {
        self.residual.is_empty() && form.reads_only(&self.argument, self.source)
    }

    /// Whether it takes all the rows `source` of the key.
    pub fn takes_all(&self) -> bool {
        self.own.is_empty() && self.residual.is_empty() && self.days == Interval::ALL
    }

    /// If `term` says that a value of the source differs from one that does not read it, those two.
    pub fn inequality(&self, form: &Form, term: &Scalar) -> Option<[Scalar; 2]> {
        let Scalar::Compare(Comparison::Ne, a, b) = term else { return None };
        let is_apart = |[theirs, own]: &[&Scalar; 2]| {
            form.reads_only(theirs, self.source) && !form.reads(own, self.source)
        };
        [[&**a, &**b], [b, a]].into_iter().find(is_apart).map(|sides| sides.map(Scalar::clone))
    }

    /// That the source has a date, if the lookup has a window.
    pub fn source_is_dated(&self, form: &mut Form) -> Option<Scalar> {
        if self.days == Interval::ALL { None } else { form.date(self.source).map(not_null) }
    }
}

/// If `condition` says that the date of `row` is the first or last date of some other rows: that date, and
/// its fold.
pub fn nearest_day(form: &Form, condition: &Scalar, row: Row) -> Option<(Scalar, Fold)> {
    let Scalar::Compare(Comparison::Eq, a, b) = condition else { return None };
    let (_, day) = [(a, b), (b, a)]
        .into_iter()
        .find(|(own, day)| form.date_of(own) == Some(row) && !form.reads(day, row))?;
    let Definition::Fold(fold) = form.definition_of(day)? else { return None };
    let is_of_others = form
        .date_of(&fold.argument)
        .is_some_and(|other| other != row && fold.select.only_row() == Some(other));
    (is_of_others && matches!(fold.kind, Kind::Min | Kind::Max)).then(|| ((**day).clone(), fold.clone()))
}
