//! A fold over one row, as seen from the row that asks for it.

use trefoil_operators::dated::{Interval, TagRange};
use trefoil_sql::{Arithmetic, Comparison, Function, Scalar, Type};

use super::form::{Definition, Fold, Form, Kind, Row, Select};
use super::linear::{Linear, difference, difference_in};
use super::scalars::{not_null, or_zero};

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
                _ if is_own(form, &term, source) => own.push(term),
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
        self.sides(form, Comparison::Ne, term)
    }

    /// Likewise for any comparison that is the same either way round.
    pub fn sides(&self, form: &Form, wanted: Comparison, term: &Scalar) -> Option<[Scalar; 2]> {
        let Scalar::Compare(comparison, a, b) = term else { return None };
        if *comparison != wanted || term.can_fail() {
            return None;
        }
        let is_apart = |[theirs, own]: &[&Scalar; 2]| {
            form.reads_only(theirs, self.source) && !form.reads(own, self.source)
        };
        [[&**a, &**b], [b, a]].into_iter().find(is_apart).map(|sides| sides.map(Scalar::clone))
    }

    /// The residual predicates that say that a value of the source is one of the target, and the others.
    ///
    /// Sorted by those values, the rows are a timeline with a longer key, on which the others have their usual rules.
    pub fn equalities(&self, form: &Form) -> (Vec<Equality>, Vec<Scalar>) {
        // A key's first row, or its one picked row, need not be so for its part of the key.
        let is_single = |row| form.is_pick(row) || form.range(row).tags == TagRange::HEAD;
        let can_sort = form.is_of_any_key(self.source) || !is_single(self.source) && !is_single(self.target);
        let (mut equalities, mut others) = (Vec::new(), Vec::new());
        for term in &self.residual {
            match self.equality(form, term).filter(|_| can_sort) {
                Some(equality) => equalities.push(equality),
                None => others.push(term.clone()),
            }
        }
        (equalities, others)
    }

    fn equality(&self, form: &Form, term: &Scalar) -> Option<Equality> {
        let matches_nulls = matches!(term, Scalar::Compare(Comparison::NotDistinct, ..));
        let how = if matches_nulls { Comparison::NotDistinct } else { Comparison::Eq };
        let [theirs, own] = self.sides(form, how, term)?;
        let is_plain = form.reads_only(&own, self.target) && own.ty() != Type::Double;
        is_plain.then(|| Equality { theirs, own, term: term.clone(), matches_nulls })
    }

    /// Its total, as that over more sources less that over the `surplus`.
    pub fn as_difference(&self, form: &mut Form, more: Select, surplus: Select) -> Scalar {
        let [more, surplus] =
            [more, surplus].map(|select| or_zero(form.fold(select, Kind::Total, self.argument.clone())));
        let difference = more.arithmetic(Arithmetic::Subtract, surplus);
        // A count is capped for the sake of its small domain, which must not reach below zero.
        match self.kind {
            Kind::CountTo(_) if self.argument == Scalar::integer(1) => {
                Scalar::Call(Function::Greatest, vec![difference, Scalar::integer(0)])
            }
            _ => difference,
        }
    }

    /// That the source has a date, if the lookup has a window.
    pub fn source_is_dated(&self, form: &mut Form) -> Option<Scalar> {
        if self.days == Interval::ALL { None } else { form.date(self.source).map(not_null) }
    }
}

/// Whether `term` can be told at a `source` alone. A row of any key knows nothing of the target's key.
fn is_own(form: &Form, term: &Scalar, source: Row) -> bool {
    let is_known =
        |id| form.reads(&Scalar::Column(id), source) || matches!(form.definition(id), Definition::Global(_));
    form.reads_only(term, source) && (!form.is_of_any_key(source) || term.columns().into_iter().all(is_known))
}

/// A predicate that says that a value of a lookup's source is one of its target.
#[derive(Clone, Debug)]
pub struct Equality {
    pub theirs: Scalar,
    pub own: Scalar,
    pub term: Scalar,
    matches_nulls: bool,
}

impl Equality {
    /// What a source needs to match any target.
    pub fn precondition(&self) -> Option<Scalar> {
        (!self.matches_nulls).then(|| not_null(self.theirs.clone()))
    }

    /// The two values.
    pub fn sides(&self) -> [Scalar; 2] {
        [self.theirs.clone(), self.own.clone()]
    }
}

/// The predicates themselves.
pub fn terms_of(equalities: &[Equality]) -> Vec<Scalar> {
    equalities.iter().map(|equality| equality.term.clone()).collect()
}

/// `lows <= value <= highs`, where `value` reads only a lookup's source, and the bounds do not read it.
pub struct ValueRange {
    pub value: Linear,
    pub lows: Vec<Linear>,
    pub highs: Vec<Linear>,
}

impl ValueRange {
    /// The `predicates` of a lookup, if they say no more than that. Of two bounds that differ by a constant, only the
    /// tighter is kept.
    pub fn of(form: &Form, lookup: &Lookup, predicates: &[Scalar]) -> Option<ValueRange> {
        let slacks = predicates.iter().map(|term| Linear::inequalities(term).filter(|_| !term.can_fail()));
        let slacks = slacks.collect::<Option<Vec<_>>>()?.concat();
        let is_theirs = |term: &Scalar| form.reads(term, lookup.source);
        let (mut value, _) = slacks.first()?.split(is_theirs);
        let leading = value.terms.iter().min_by_key(|(term, _)| form.date_of(term).is_none())?;
        if *leading.1 < 0 {
            value = value.negated();
        }
        let (mut lows, mut highs) = (Vec::<Linear>::new(), Vec::<Linear>::new());
        for slack in slacks {
            let (theirs, rest) = slack.split(is_theirs);
            let is_low = theirs == value;
            if !is_low && theirs != value.negated()
                || !rest.terms.keys().all(|term| form.reads_only(term, lookup.target))
            {
                return None;
            }
            let (bounds, bound) = if is_low { (&mut lows, rest.negated()) } else { (&mut highs, rest) };
            match bounds.iter_mut().find(|other| other.terms == bound.terms) {
                Some(other) if is_low => other.constant = other.constant.max(bound.constant),
                Some(other) => other.constant = other.constant.min(bound.constant),
                None => bounds.push(bound),
            }
        }
        value.terms.keys().all(|term| form.reads_only(term, lookup.source)).then_some(ValueRange {
            value,
            lows,
            highs,
        })
    }

    /// The conditions that no bound is NULL.
    pub fn has_bounds(&self) -> Vec<Scalar> {
        self.lows.iter().chain(&self.highs).flat_map(Linear::is_present).collect()
    }

    /// The greatest of the lower bounds, and the least of the upper ones. They are right where none is NULL.
    pub fn tightest(&self) -> [Option<Scalar>; 2] {
        [(Function::Greatest, &self.lows), (Function::Least, &self.highs)].map(|(function, bounds)| {
            let mut bounds: Vec<Scalar> = bounds.iter().map(Linear::to_scalar).collect();
            if bounds.len() > 1 { Some(Scalar::Call(function, bounds)) } else { bounds.pop() }
        })
    }
}

/// If `condition` says that the date of `row` is the first or last date of some other rows: that date, and
/// its fold.
pub fn nearest_day(form: &Form, condition: &Scalar, row: Row) -> Option<(Scalar, Fold)> {
    let Scalar::Compare(Comparison::Eq, a, b) = condition else { return None };
    let (_, day) = [(a, b), (b, a)]
        .into_iter()
        .find(|(own, day)| form.date_of(own) == Some(row) && !form.reads(day, row))?;
    Some(((**day).clone(), as_nearest_day(form, day, row)?))
}

/// The fold, if `day` is the first or last date of some rows other than `row`.
pub fn as_nearest_day(form: &Form, day: &Scalar, row: Row) -> Option<Fold> {
    let Definition::Fold(fold) = form.definition_of(day)? else { return None };
    let is_of_others = form
        .date_of(&fold.argument)
        .is_some_and(|other| other != row && fold.select.only_row() == Some(other));
    (is_of_others && matches!(fold.kind, Kind::Min | Kind::Max)).then(|| fold.clone())
}
