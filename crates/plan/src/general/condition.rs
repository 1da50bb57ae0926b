//! A join's condition, taken apart into what a sort can use and what it cannot.

use trefoil_sql::{ColumnSet, Comparison, Scalar};

use crate::timeline::logical::linear::Linear;

/// `source <how> probe`, where each reads one side of a join.
///
/// The *source* is the side that is looked up or summed up, and the *probe* the side that asks.
#[derive(Clone, Debug)]
pub struct Term {
    pub source: Scalar,
    pub how: Comparison,
    pub probe: Scalar,
}

/// Terms that must all be true.
#[derive(Clone, Debug, Default)]
pub struct Condition {
    /// Equalities.
    pub keys: Vec<Term>,
    /// Other comparisons of one side with the other.
    pub bounds: Vec<Term>,
    pub rest: Vec<Scalar>,
}

/// Bounds on one value of the source, so that a probe's matches are neighbours in its order.
pub struct Band {
    /// Where the matches end. If it is a lower bound, the order descends.
    pub far: Term,
    /// Where they begin, if not with the first row of the key.
    pub near: Option<Term>,
}

impl Term {
    pub fn to_scalar(&self) -> Scalar {
        self.source.clone().compare(self.how, self.probe.clone())
    }

    pub fn is_upper_bound(&self) -> bool {
        matches!(self.how, Comparison::Lt | Comparison::Le)
    }

    pub fn is_lower_bound(&self) -> bool {
        matches!(self.how, Comparison::Gt | Comparison::Ge)
    }

    pub fn is_strict(&self) -> bool {
        matches!(self.how, Comparison::Lt | Comparison::Gt)
    }
}

impl Condition {
    pub fn new(terms: &[Scalar], source: &ColumnSet) -> Condition {
        let mut condition = Condition::default();
        // A sort computes each side of a term for all rows. One that can fail waits for the pairs, if another can pair them.
        let can_pair = |term: &Scalar| {
            term.as_equality_with(source).is_some_and(|(probe, _)| !probe.columns().is_empty())
        };
        let has_safe_key = terms.iter().any(|term| can_pair(term) && !term.can_fail_unguarded());
        for term in terms {
            match (separate(term, source), separate_sums(term, source)) {
                _ if has_safe_key && term.can_fail_unguarded() => condition.rest.push(term.clone()),
                (Some(key), _) if matches!(key.how, Comparison::Eq | Comparison::NotDistinct) => {
                    condition.keys.push(key);
                }
                (_, Some(bounds)) => condition.bounds.extend(bounds),
                (Some(bound), None) => condition.bounds.push(bound),
                (None, None) => condition.rest.push(term.clone()),
            }
        }
        condition
    }

    /// All but the keys.
    pub fn residual(&self) -> Scalar {
        Scalar::all(self.bounds.iter().map(Term::to_scalar).chain(self.rest.iter().cloned()))
    }

    /// Takes out a lower and an upper bound on one value, or failing that any one bound.
    pub fn take_band(&mut self) -> Option<Band> {
        let lower_of =
            |upper: &Term| self.bounds.iter().position(|it| it.is_lower_bound() && it.source == upper.source);
        let Some(near) = self.bounds.iter().filter(|it| it.is_upper_bound()).find_map(lower_of) else {
            return self.take_open_band();
        };
        let near = self.bounds.remove(near);
        let far = self.bounds.iter().position(|it| it.is_upper_bound() && it.source == near.source)?;
        Some(Band { far: self.bounds.remove(far), near: Some(near) })
    }

    /// Takes out one bound.
    pub fn take_open_band(&mut self) -> Option<Band> {
        let upper = self.bounds.iter().position(Term::is_upper_bound);
        let far = upper.or_else(|| self.bounds.iter().position(Term::is_lower_bound))?;
        Some(Band { far: self.bounds.remove(far), near: None })
    }
}

/// A comparison that has the source on one side and the probe on the other.
fn separate(term: &Scalar, source: &ColumnSet) -> Option<Term> {
    let Scalar::Compare(how, left, right) = term else { return None };
    [(left, *how, right), (right, how.flipped(), left)].into_iter().find_map(|(ours, how, theirs)| {
        let is_apart = ours.reads_only(source) && theirs.columns().is_disjoint(source);
        is_apart.then(|| Term { source: (**ours).clone(), how, probe: (**theirs).clone() })
    })
}

/// An inequality of sums, with all that the source adds moved to one side and the constants to the
/// other. So the two ends of a date window bound the same value, however they were spelled.
fn separate_sums(term: &Scalar, source: &ColumnSet) -> Option<Vec<Term>> {
    let separate = |slack: &Linear| {
        let (ours, theirs) = slack.split(|term| !term.columns().is_disjoint(source));
        let is_negated = *ours.terms.values().next()? < 0;
        ours.terms.keys().all(|term| term.reads_only(source)).then(|| match is_negated {
            true => {
                Term { source: negated(ours).to_scalar(), how: Comparison::Le, probe: theirs.to_scalar() }
            }
            false => {
                Term { source: ours.to_scalar(), how: Comparison::Ge, probe: negated(theirs).to_scalar() }
            }
        })
    };
    Linear::inequalities(term)?.iter().map(separate).collect()
}

fn negated(sum: Linear) -> Linear {
    Linear {
        terms: sum.terms.into_iter().map(|(term, times)| (term, -times)).collect(),
        constant: -sum.constant,
    }
}
