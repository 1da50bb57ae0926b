//! NOT, AND and OR. Every law used here holds in three-valued logic.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Comparison, Constant, Function, Scalar, Type};

/// `NOT term`, with the NOT moved inward.
pub(super) fn not(term: Scalar) -> Scalar {
    match term {
        Scalar::Literal(Constant::Number(value), _) => Scalar::boolean(value == 0),
        Scalar::Literal(..) => term,
        Scalar::Not(inner) => *inner,
        Scalar::And(terms) => or(terms.into_iter().map(not).collect()),
        Scalar::Or(terms) => and(terms.into_iter().map(not).collect()),
        Scalar::Compare(how, left, right) => match how.negated() {
            Some(opposite) => Scalar::Compare(opposite, left, right),
            None => !Scalar::Compare(how, left, right),
        },
        _ => !term,
    }
}

pub(super) fn and(terms: Vec<Scalar>) -> Scalar {
    let terms = distinct(terms.into_iter().flat_map(Scalar::into_conjuncts));
    if terms.contains(&Scalar::FALSE) { Scalar::FALSE } else { Scalar::all(terms) }
}

/// Also takes out what all terms demand, so that a join's key is seen in `(k AND a) OR (k AND b)`.
pub(super) fn or(terms: Vec<Scalar>) -> Scalar {
    let terms = gather_lists(distinct(terms.into_iter().flat_map(Scalar::into_disjuncts)));
    if terms.contains(&Scalar::TRUE) {
        return Scalar::TRUE;
    }
    let [first, others @ ..] = terms.as_slice() else { return Scalar::FALSE };
    let everywhere = |term: &&Scalar| others.iter().all(|other| other.conjuncts().contains(term));
    let mut common: Vec<Scalar> = first.conjuncts().iter().filter(everywhere).cloned().collect();
    if others.is_empty() || common.is_empty() {
        return Scalar::any(terms);
    }
    let rest = |term: Scalar| Scalar::all(term.into_conjuncts().into_iter().filter(|x| !common.contains(x)));
    let rest = or(terms.into_iter().map(rest).collect());
    common.push(rest);
    and(common)
}

/// Keeps the order, on which a guard such as `b <> 0 AND a / b > 1` depends.
fn distinct(terms: impl Iterator<Item = Scalar>) -> Vec<Scalar> {
    let mut seen = BTreeSet::new();
    terms.filter(|term| seen.insert(term.clone())).collect()
}

/// `x = 1 OR x IN (2, 3)` is `x IN (1, 2, 3)`.
fn gather_lists(terms: Vec<Scalar>) -> Vec<Scalar> {
    let mut places: BTreeMap<Box<Scalar>, usize> = BTreeMap::new();
    let mut gathered: Vec<Scalar> = Vec::new();
    for term in terms {
        let (tested, values) = match term {
            Scalar::InList(tested, values) => (tested, values),
            Scalar::Compare(Comparison::Eq, ref tested, ref other)
                if let Scalar::Literal(value, _) = &**other =>
            {
                (tested.clone(), vec![value.clone()])
            }
            other => {
                gathered.push(other);
                continue;
            }
        };
        match places.get(&tested).map(|&place| &mut gathered[place]) {
            Some(Scalar::InList(_, list)) => list.extend(values),
            _ => {
                places.insert(tested.clone(), gathered.len());
                gathered.push(Scalar::InList(tested, values));
            }
        }
    }
    let tidy = |term| if let Scalar::InList(tested, values) = term { in_list(*tested, values) } else { term };
    gathered.into_iter().map(tidy).collect()
}

fn in_list(tested: Scalar, mut values: Vec<Constant>) -> Scalar {
    values.sort();
    values.dedup();
    if let [value] = values.as_slice() {
        let value = Scalar::Literal(value.clone(), tested.ty());
        return tested.compare(Comparison::Eq, value);
    }
    Scalar::InList(Box::new(tested), values)
}

/// Simplifies further an expression of which it only matters whether it is true.
pub(super) fn condition(term: Scalar) -> Scalar {
    match term {
        Scalar::Literal(Constant::Null, _) => Scalar::FALSE,
        Scalar::And(terms) => {
            let terms: Vec<Scalar> = terms.into_iter().map(condition).collect();
            // `x > 0` says already that `x IS NOT NULL`.
            let is_test = |term: &Scalar| matches!(term, Scalar::Not(x) if matches!(**x, Scalar::IsNull(_)));
            let implied: BTreeSet<Scalar> = (terms.iter().filter(|term| !is_test(term)))
                .flat_map(Scalar::null_rejected)
                .map(|id| !Scalar::from(id).is_null())
                .collect();
            and(terms.into_iter().filter(|term| !implied.contains(term)).collect())
        }
        Scalar::Or(terms) => or(terms.into_iter().map(condition).collect()),
        Scalar::Call(Function::Coalesce, mut choices) if choices[1..] == [Scalar::FALSE] => {
            condition(choices.swap_remove(0))
        }
        Scalar::Case { mut branches, otherwise }
            if branches.len() == 1 && [Scalar::FALSE, Scalar::null(Type::Boolean)].contains(&otherwise) =>
        {
            let (when, then) = branches.remove(0);
            // AND, unlike CASE, may evaluate its second term for any row.
            if then.can_fail() { when.choose(then, *otherwise) } else { and(vec![when, condition(then)]) }
        }
        _ => term,
    }
}
