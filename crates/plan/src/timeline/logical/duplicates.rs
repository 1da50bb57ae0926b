//! Which contributions to the groups of a key can meet in one, and when their duplicates do not matter.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_sql::Scalar;

use super::failures::may_raise;
use super::form::{Definition, Fold, Form, Kind, Select};
use super::layers::Contribution;
use super::scalars::{as_is_true, not_null};

/// `f(DISTINCT r)` = `f(r)`, if `f` ignores duplicates and reads only what the DISTINCT compares.
pub fn with_duplicates(form: &Form, mut contribution: Contribution) -> Contribution {
    while let Some((window, rows)) = form.before_distinct(&contribution.select) {
        // Rows that are one to a group already are better left so.
        if form.is_unique_on(window.row, &contribution.select.filter, &contribution.keys) {
            break;
        }
        let known: Vec<&Scalar> = window.partition.iter().collect();
        let mut read = contribution.keys.iter().chain(&contribution.terms);
        if !read.all(|value| form.follows_from(value, window.row, &known)) {
            break;
        }
        contribution.select = rows;
    }
    contribution
}

/// The same contributions, however often, with the left side of a left join in place of its matched and its unmatched
/// half, if those bring the same.
pub fn without_halves(form: &mut Form, mut contributions: Vec<Contribution>) -> Vec<Contribution> {
    // The halves of a join lie side by side, and its left side may be a half of another.
    for place in (1..contributions.len()).rev() {
        if let Some([matched, unmatched]) = contributions.get(place - 1..=place)
            && let Some(select) = left_side(form, matched, unmatched)
        {
            contributions[place - 1].select = select;
            contributions.remove(place);
        }
    }
    contributions
}

fn left_side(form: &mut Form, matched: &Contribution, unmatched: &Contribution) -> Option<Select> {
    let mut left = unmatched.select.clone();
    let Scalar::Not(has_match) = left.filter.pop()? else { return None };
    let are_alike = (&matched.keys, &matched.terms, matched.is_plain)
        == (&unmatched.keys, &unmatched.terms, unmatched.is_plain);
    // Without the join, nothing would raise the errors of its condition.
    let can_fail = may_raise(form, &matched.select.filter);
    (are_alike && !can_fail && left.rows.is_subset(&matched.select.rows)).then_some(())?;
    let right = Select { rows: &matched.select.rows - &left.rows, filter: matched.select.filter.clone() };
    let [with_match, own] = [left.and([as_is_true(&has_match)?.clone()]).filter, form.exists(right)];
    (BTreeSet::from_iter(form.conjuncts(with_match)) == BTreeSet::from_iter(form.conjuncts(own)))
        .then_some(left)
}

/// Whether the contributions all go to one group of each key.
pub fn is_one_group(form: &Form, contributions: &[Contribution]) -> bool {
    form.free_in(&contributions[0].keys).is_empty()
        && contributions.iter().all(|contribution| contribution.keys == contributions[0].keys)
}

/// Sorts contributions into lots that have no group in common: their keys hold different constants, or no key of the
/// timeline has rows in two of them, as with the matched and the unmatched rows of a left join.
pub fn lots(form: &Form, contributions: Vec<Contribution>) -> Vec<Vec<Contribution>> {
    let mut all = Vec::new();
    for contributions in apart(contributions, |contribution| &contribution.keys) {
        if is_one_group(form, &contributions) {
            all.push(contributions);
            continue;
        }
        let mut lots: Vec<Vec<Contribution>> = Vec::new();
        for own in contributions {
            let may_meet = |other: &Contribution| {
                !excludes(form, &own.select, &other.select) && !excludes(form, &other.select, &own.select)
            };
            let met: Vec<Contribution> =
                lots.extract_if(.., |lot| lot.iter().any(may_meet)).flatten().collect();
            lots.push(met.into_iter().chain([own]).collect());
        }
        all.extend(lots);
    }
    all
}

/// Whether `select` is only of keys that have no combination of `other`.
fn excludes(form: &Form, select: &Select, other: &Select) -> bool {
    let holds_in_other = |term: &Scalar| form.free(term).is_empty() && implies(form, other, term);
    select.filter.iter().any(|term| {
        matches!(term, Scalar::Not(denied) if form.conjuncts([(**denied).clone()]).iter().all(holds_in_other))
    })
}

/// The same conditions, without those that another plainly implies, as a row of a kind implies any row.
pub fn without_implied(form: &Form, conditions: Vec<Scalar>) -> Vec<Scalar> {
    if conditions.iter().any(Scalar::can_fail) {
        return conditions;
    }
    let mut others = Select::default().and(form.conjuncts(conditions));
    for place in (0..others.filter.len()).rev() {
        let term = others.filter.remove(place);
        if !implies(form, &others, &term) {
            others.filter.insert(place, term);
        }
    }
    others.filter
}

/// Whether `term` is plainly true of every combination of `select`.
pub fn implies(form: &Form, select: &Select, term: &Scalar) -> bool {
    let is_within = |some: &Select, all: &Select| {
        let present = Scalar::all(all.filter.iter().cloned()).null_rejected();
        let is_present = |term: &Scalar| present.iter().any(|&column| *term == not_null(column.into()));
        some.rows.is_subset(&all.rows)
            && some.filter.iter().all(|term| all.filter.contains(term) || is_present(term))
    };
    let exists = |term| match form.definition_of(term) {
        Some(Definition::Fold(Fold { select, kind: Kind::Exists, .. })) => Some(select),
        _ => None,
    };
    let each_choice_implies = |premise: &Scalar| {
        let is_enough =
            |choice: &Scalar| implies(form, &Select::default().and(choice.conjuncts().to_vec()), term);
        matches!(premise, Scalar::Or(choices) if choices.iter().all(is_enough))
    };
    match (term, exists(term)) {
        _ if select.filter.contains(term) || select.filter.iter().any(each_choice_implies) => true,
        _ if select.filter.iter().any(|premise| form.asks_for_more(premise, term)) => true,
        (_, Some(some)) => {
            let mut stronger = select.filter.iter().filter_map(exists);
            is_within(some, select) || stronger.any(|all| all.rows == some.rows && is_within(some, all))
        }
        (Scalar::Or(terms), _) => terms.iter().any(|term| implies(form, select, term)),
        (Scalar::And(terms), _) => terms.iter().all(|term| implies(form, select, term)),
        _ => as_is_true(term).is_some_and(|term| implies(form, select, term)),
    }
}

/// Sorts items into lots that can have no group in common, since their keys hold different constants.
pub fn apart<T>(items: Vec<T>, keys: impl Fn(&T) -> &Vec<Scalar>) -> Vec<Vec<T>> {
    let is_constant =
        |&place: &usize| items.iter().all(|item| matches!(keys(item)[place], Scalar::Literal(..)));
    let constant: Vec<usize> =
        (0..items.first().map_or(0, |item| keys(item).len())).filter(is_constant).collect();
    let mut lots: BTreeMap<Vec<Scalar>, Vec<T>> = BTreeMap::new();
    for item in items {
        lots.entry(constant.iter().map(|&place| keys(&item)[place].clone()).collect())
            .or_default()
            .push(item);
    }
    lots.into_values().collect()
}
