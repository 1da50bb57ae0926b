//! A total of totals is a total of rows: `SUM(SUM(x) for each key)` = `SUM(x)`.
//!
//! No scan then has to add up each key's rows, and the numbers that are summed by group are as narrow as `x`. In
//! return each row has to know its key's group.

use std::collections::BTreeMap;

use trefoil_sql::{AggregateFunction, Arithmetic, Frame, Function, Scalar, Type, WindowFunction};

use super::algebra::unguarded_total;
use super::duplicates::implies;
use super::form::{Definition, Form, Kind, ONWARD, Select, Window};
use super::layers::{self, Contribution};
use super::parts::Parts;
use super::scalars::{guarded, not_null, unguarded};

/// Takes out of `outer` each term that is a total over rows, and gives those rows' own contributions.
pub fn take_inner(form: &mut Form, outer: &mut Contribution, parts: &Parts) -> Vec<Contribution> {
    let mut inner = Vec::new();
    let nulls: Vec<Scalar> = parts.parts.iter().map(|part| Scalar::null(part.id.ty())).collect();
    for (place, part) in parts.parts.iter().enumerate() {
        let term = &outer.terms[place];
        if part.kind != Kind::Total || outer.select.filter.iter().chain([term]).any(Scalar::can_fail) {
            continue;
        }
        let (term, rest) = without_constant(term).unwrap_or((term.clone(), nulls[place].clone()));
        let of_key = of_key(form, outer, &term).map(|(select, term)| (select, outer.keys.clone(), term));
        let Some((select, keys, term)) = of_key.or_else(|| of_group(form, outer, &term)) else { continue };
        let mut terms = nulls.clone();
        (terms[place], outer.terms[place]) = (term, rest);
        inner.push(Contribution { select, keys, terms, is_plain: outer.is_plain });
    }
    inner
}

/// A term such as `COUNT(*) - 1`, as that total and that constant.
fn without_constant(term: &Scalar) -> Option<(Scalar, Scalar)> {
    let (guard, Scalar::Arithmetic(Arithmetic::Add, total, constant)) = unguarded_total(term.clone()) else {
        return None;
    };
    let is_present =
        matches!(&*total, Scalar::Call(Function::Coalesce, values) if values[1..] == [Scalar::integer(0)]);
    (is_present && constant.ty() == Type::Integer && constant.as_number().is_some())
        .then(|| (guarded(guard.clone(), *total), guarded(guard, *constant)))
}

/// The rows and their term, if `outer` is of whole keys and `term` is a total over some rows of each.
fn of_key(form: &Form, outer: &Contribution, term: &Scalar) -> Option<(Select, Scalar)> {
    let (guard, total) = unguarded_total(term.clone());
    let Definition::Fold(fold) = form.definition_of(&total)? else { return None };
    if fold.kind != Kind::Total || !outer.select.rows.is_empty() || fold.argument.can_fail() {
        return None;
    }
    let rows = fold.select.and(form.conjuncts([not_null(fold.argument.clone())]));
    let conditions = outer.select.filter.iter().cloned().chain(form.conjuncts(guard));
    Some((rows.and(conditions.filter(|term| !implies(form, &rows, term))), fold.argument.clone()))
}

/// The same with their keys, if `outer` has the first row of each group within a key, and `term` is a total over that group.
/// What `outer` asks of a group's counts, each row asks of its whole partition.
fn of_group(form: &mut Form, outer: &Contribution, term: &Scalar) -> Option<(Select, Vec<Scalar>, Scalar)> {
    let mut found = outer.select.filter.iter().filter(|term| form.first_of_groups(term).is_some());
    let (select, keys, term, counts) = found.find_map(|is_first| in_all_rows(form, outer, is_first, term))?;
    let in_any_row = |(count, window): GroupCount| {
        let WindowFunction::Aggregate(call, _) = window.function else { unreachable!("it is a count") };
        let whole = Window { function: WindowFunction::Aggregate(call, Frame::WHOLE), ..window };
        (count.as_column(), form.define(Definition::Window(whole), count.ty()))
    };
    let counts = BTreeMap::from_iter(counts.into_iter().map(in_any_row));
    let [filter, keys] = [select.filter, keys].map(|scalars| {
        scalars.into_iter().map(|scalar| scalar.substitute(&|id| counts.get(&Some(id)).cloned())).collect()
    });
    Some((Select { filter, ..select }, keys, term))
}

/// A group's count, and the window that defines it.
type GroupCount = (Scalar, Window);

/// The rows of all the groups of which one `is_first`, their keys and their term. Those still read the groups' counts,
/// which are given too.
fn in_all_rows(
    form: &Form,
    outer: &Contribution,
    is_first: &Scalar,
    term: &Scalar,
) -> Option<(Select, Vec<Scalar>, Scalar, Vec<GroupCount>)> {
    let (groups, mut rows) = (form.first_of_groups(is_first)?, outer.select.clone());
    rows.filter.retain(|term| term != is_first);
    (rows.rows.contains(&groups.row) && groups.filter.iter().all(|term| rows.filter.contains(term)))
        .then_some(())?;
    let over_group = |value: &Scalar| match form.definition_of(value)? {
        Definition::Window(window)
            if let WindowFunction::Aggregate(call, ONWARD) = &window.function
                && (window.row, &window.filter, &window.partition, &window.order)
                    == (groups.row, &groups.filter, &groups.partition, &groups.order) =>
        {
            Some(call.clone())
        }
        _ => None,
    };
    let (guard, total) = unguarded_total(term.clone());
    let call = over_group(&total).filter(|call| !call.distinct && !call.argument.can_fail())?;
    let term = match call.function {
        AggregateFunction::Count if call.argument == Scalar::TRUE => Scalar::integer(1),
        AggregateFunction::Sum => call.argument,
        _ => return None,
    };
    let term = guarded(call.filter.into_conjuncts(), term);
    // A sum is guarded by whether its group has any term, which a row that has one need not ask.
    let has_term = form.conjuncts([not_null(term.clone())]);
    let asks_for_any = |condition: &Scalar| {
        over_group(condition).is_some_and(|any| {
            let (wanted, value) = unguarded(any.argument);
            (any.function, any.filter, value) == (AggregateFunction::Max, Scalar::TRUE, Scalar::TRUE)
                && form.conjuncts(wanted).iter().all(|condition| has_term.contains(condition))
        })
    };
    let guard: Vec<Scalar> = guard.into_iter().filter(|condition| !asks_for_any(condition)).collect();
    let rows = rows.and(guard);
    let asked = || rows.filter.iter().filter(|term| !groups.filter.contains(term)).chain(&outer.keys);
    let count = |value: Scalar| {
        over_group(&value).filter(|call| call.function == AggregateFunction::Count && !call.distinct)?;
        let Definition::Window(window) = form.definition_of(&value)? else { return None };
        Some((value, window.clone()))
    };
    let counts = Vec::from_iter(asked().flat_map(Scalar::columns).map(Scalar::from).filter_map(count));
    let known = Vec::from_iter(groups.partition.iter().chain(counts.iter().map(|(count, _)| count)));
    let is_alike = asked().all(|value| form.follows_from(value, groups.row, &known));
    is_alike.then(|| (rows, outer.keys.clone(), term, counts))
}

/// The `inner` contributions of whole keys, whose rows are told by one row of the key whether it counts, and in which
/// group. Otherwise each row works that out for itself.
pub fn told_by_key(
    form: &mut Form,
    outer: &Contribution,
    inner: &[Contribution],
    parts: &Parts,
) -> Vec<Contribution> {
    let root = layers::roots(form, outer)[0];
    let layer = layers::layer(form, outer, root, parts);
    let teller = form.new_pick(root, layer.filter, None);
    let tell = |key: Scalar| {
        if key.columns().is_empty() {
            return key;
        }
        let key = form.moved(key, root, teller);
        form.define_fold(Select::of(teller, Vec::new()), Kind::Last, key)
    };
    let keys: Vec<Scalar> = layer.keys.into_iter().map(tell).collect();
    let counts = form.exists(Select::of(teller, Vec::new()));
    let told = |inner: &Contribution| {
        let mut select = inner.select.and(counts.clone());
        select.filter.retain(|term| {
            !form.free(term).is_empty() || !outer.select.filter.contains(term) || counts.contains(term)
        });
        Contribution { select, keys: keys.clone(), ..inner.clone() }
    };
    inner.iter().map(told).collect()
}
