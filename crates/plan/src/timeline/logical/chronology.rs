//! Which differences of dates cannot be negative, such as the days from an index date to a death or the last visit.
//!
//! The columns' ranges alone allow as many negative days as positive ones. A life table would then have several
//! times the groups that it can fill, and each group costs gates.

use trefoil_sql::{Arithmetic, Function, Scalar, Type};

use super::form::{Candidates, Definition, Form};
use super::linear::Linear;
use super::scalars::is_null;

/// The differences in `scalar` that are NULL or at least zero wherever all of `known` is true.
pub fn forward_differences(form: &Form, scalar: &Scalar, known: &[Scalar]) -> Vec<Scalar> {
    match scalar {
        // A condition has two values anyway, and must stay recognisable as a window.
        _ if scalar.ty() == Type::Boolean => Vec::new(),
        Scalar::Arithmetic(Arithmetic::Subtract, later, earlier) if earlier.ty() == Type::Date => {
            let is_forward = !scalar.can_fail() && Chronology { form, known }.is_no_earlier(later, earlier);
            Vec::from_iter(is_forward.then(|| scalar.clone()))
        }
        _ => {
            scalar.children().into_iter().flat_map(|child| forward_differences(form, child, known)).collect()
        }
    }
}

struct Chronology<'c> {
    form: &'c Form,
    known: &'c [Scalar],
}

impl Chronology<'_> {
    /// Whether `a >= b` wherever neither is NULL.
    fn is_no_earlier(&self, a: &Scalar, b: &Scalar) -> bool {
        if a == b || is_null(a) || is_null(b) || self.known.iter().any(|term| says_no_earlier(term, a, b)) {
            return true;
        }
        match (choices(a), choices(b), a) {
            (Some(choices), ..) => choices.into_iter().all(|a| self.is_no_earlier(a, b)),
            (_, Some(choices), _) => choices.into_iter().all(|b| self.is_no_earlier(a, b)),
            (.., Scalar::Arithmetic(Arithmetic::Add, a, days)) => {
                days.as_number() >= Some(0) && self.is_no_earlier(a, b)
            }
            _ => self.candidates(b).is_some_and(|of_b| self.follows_pick(a, of_b)),
        }
    }

    /// Whether `a` is no earlier than a date that is picked from these candidates.
    fn follows_pick(&self, a: &Scalar, of_b: &Candidates) -> bool {
        let Some(of_a) = self.candidates(a) else {
            return a.as_number().zip(self.latest(of_b)).is_some_and(|(a, latest)| a >= latest);
        };
        // The last of some rows is no earlier than any row that only its date, by being too early, can keep from them.
        let admits_b = |term: &Scalar| {
            let is_wide = |&latest: &Option<i128>| {
                latest.is_none() || self.latest(of_b).is_some_and(|own| Some(own) <= latest)
            };
            of_a.row == of_b.row && of_b.filter.contains(term)
                || self.date_bounds(of_a, term).is_some_and(|bounds| bounds.iter().all(is_wide))
        };
        let table = |of: &Candidates| match self.form.definition_of(&self.form.range(of.row).member) {
            Some(&Definition::Tag { table, .. }) => Some(table),
            _ => None,
        };
        let share_rows = of_a.row == of_b.row || table(of_a).is_some() && table(of_a) == table(of_b);
        of_a.is_last && share_rows && of_a.filter.iter().all(admits_b)
    }

    /// What a date is picked from, if it is that of a key's first or last such row.
    fn candidates(&self, date: &Scalar) -> Option<&Candidates> {
        let own = self.form.as_picked(date).map_or(date, |(_, value)| value);
        self.form.range(self.form.date_of(own)?).candidates.as_ref()
    }

    /// The latest date that the candidates can have.
    fn latest(&self, of: &Candidates) -> Option<i128> {
        of.filter.iter().filter_map(|term| self.date_bounds(of, term)).flatten().flatten().min()
    }

    /// If a condition only compares the candidates' date with constants: the last day that each comparison allows.
    fn date_bounds(&self, of: &Candidates, term: &Scalar) -> Option<Vec<Option<i128>>> {
        let bound = |slack: Linear| match Vec::from_iter(&slack.terms)[..] {
            [(date, &sign @ (1 | -1))] if self.form.date_of(date) == Some(of.row) => {
                Some((sign < 0).then_some(slack.constant))
            }
            _ => None,
        };
        Linear::inequalities(term)?.into_iter().map(bound).collect()
    }
}

/// The expressions of which `scalar` is always one, if it is not NULL.
fn choices(scalar: &Scalar) -> Option<Vec<&Scalar>> {
    match scalar {
        Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, values) => {
            Some(values.iter().collect())
        }
        Scalar::Case { branches, otherwise } => {
            Some(branches.iter().map(|(_, then)| then).chain([&**otherwise]).collect())
        }
        _ => None,
    }
}

/// Whether a true condition says that `a >= b`, unless one of them is NULL.
fn says_no_earlier(condition: &Scalar, a: &Scalar, b: &Scalar) -> bool {
    match condition {
        Scalar::And(terms) => terms.iter().any(|term| says_no_earlier(term, a, b)),
        Scalar::Or(terms) => terms.iter().all(|term| says_no_earlier(term, a, b)),
        Scalar::IsNull(of) => **of == *a || **of == *b,
        _ => {
            let Some(days) = Linear::of(&a.clone().arithmetic(Arithmetic::Subtract, b.clone())) else {
                return false;
            };
            let mut slacks = Linear::inequalities(condition).into_iter().flatten();
            slacks.any(|slack| slack.terms == days.terms && slack.constant <= days.constant)
        }
    }
}
