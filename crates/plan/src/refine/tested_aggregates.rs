//! An aggregate over a join that is only compared with a few bounds is decided by tests for a match.
//!
//! The bounds cut its values into ranges, and any value of the right range gives the same answer. With the bounds 7 and 30,
//! `MIN(x)` may be `CASE WHEN BOOL_OR(x <= 7) THEN 7 WHEN BOOL_OR(x <= 30) THEN 30 WHEN BOOL_OR(x IS NOT NULL) THEN 31 END`.
//! All the bounds may be counted from one sum of the group's keys, such as a discharge. A count has the bound 0 alone.
//!
//! The pairs then need not be counted or put in order, and only flags go through the groups.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnIds, ColumnSet, Comparison, Constant, Function,
    Rel, Scalar, Type,
};

use crate::key_numbers::is_key;
use crate::timeline::logical::linear::{Linear, days_of};
use crate::timeline::logical::scalars::{is_null, not_null, size};

/// More tests for a match cost as much as the value itself.
const MAX_BOUNDS: usize = 4;
/// A column that is computed from the aggregate is followed only while its formula has at most so many nodes.
const LARGEST_FORMULA: usize = 64;

/// All that a query asks of an aggregate: whether it is NULL, and whether it is at most `origin` plus each of the `offsets`.
#[derive(Default)]
struct Bounds {
    origin: Option<Linear>,
    offsets: BTreeSet<i128>,
}

/// The same `wanted` columns, with tests in place of all such aggregates.
pub fn apply(rel: Rel, wanted: &ColumnSet, schema: &Schema, ids: &mut ColumnIds) -> Rel {
    let mut tested = BTreeMap::new();
    rel.walk(&mut |node| {
        if let Rel::Aggregate { input, keys, aggregates } = node
            && has_pairs(input)
        {
            // Within a key, scans see the extreme itself, and have better ways to it.
            let is_within_keys = keys.iter().any(|&key| is_key(input, key, schema));
            let keys = ColumnSet::from_iter(keys.iter().copied());
            for (id, call) in aggregates.iter().filter(|(_, call)| is_decided_by_one_row(call)) {
                let is_extreme = matches!(call.function, AggregateFunction::Min | AggregateFunction::Max);
                let is_enough = |it: &Bounds| match is_extreme {
                    true => it.offsets.len() <= MAX_BOUNDS && !is_within_keys,
                    false => it.origin().terms.is_empty() && it.offsets.iter().all(|&offset| offset <= 0),
                };
                tested.extend(Bounds::of(&rel, wanted, *id, &keys).filter(is_enough).map(|it| (*id, it)));
            }
        }
    });
    rel.rewrite(&mut |mut node| {
        let (Rel::Aggregate { aggregates, .. }, mut values) = (&mut node, Vec::new()) else { return node };
        for (id, call) in Vec::from_iter(aggregates.extract_if(.., |(id, _)| tested.contains_key(id))) {
            let mut any = |test: Scalar| {
                let (flag, filter) = (ids.fresh(Type::Boolean), Scalar::all([call.filter.clone(), test]));
                aggregates.push((
                    flag,
                    Aggregate { filter, ..Aggregate::new(AggregateFunction::Max, Scalar::TRUE) },
                ));
                flag.into()
            };
            values.push((id, tested[&id].stand_in(&call, &mut any)));
        }
        if values.is_empty() { node } else { node.extend(values) }
    })
}

/// Whether the rows are those of a join.
fn has_pairs(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { input, .. } | Rel::Project { input, .. } => has_pairs(input),
        Rel::Join { kind, left, .. } => kind.keeps_right_columns() || has_pairs(left),
        _ => false,
    }
}

/// Whether the aggregate is an extreme, or a total that is positive as soon as one of its terms is.
fn is_decided_by_one_row(call: &Aggregate) -> bool {
    let has_its_form = match call.function {
        AggregateFunction::Count => true,
        AggregateFunction::Sum => call.ty() == Type::Integer && is_never_negative(&call.argument),
        // An extreme of constants is such a test already.
        AggregateFunction::Min | AggregateFunction::Max => {
            matches!(call.ty(), Type::Integer | Type::Date)
                && !is_never_negative(&call.argument)
                && !call.is_scale()
        }
        _ => false,
    };
    has_its_form && !call.scalars().into_iter().any(Scalar::can_fail)
}

fn is_never_negative(value: &Scalar) -> bool {
    match value {
        Scalar::Case { branches, otherwise } => {
            branches.iter().all(|(_, then)| is_never_negative(then)) && is_never_negative(otherwise)
        }
        Scalar::Cast(flag, _) => flag.ty() == Type::Boolean,
        _ => is_null(value) || value.as_number() >= Some(0),
    }
}

impl Bounds {
    /// What `rel` asks of the aggregate `id` of the groups by `keys`. `None` if it reads more than that.
    fn of(rel: &Rel, wanted: &ColumnSet, id: ColumnId, keys: &ColumnSet) -> Option<Bounds> {
        let mut nodes = Vec::new();
        rel.walk(&mut |node| nodes.push(node));
        let (mut bounds, mut formulas) = (Bounds::default(), BTreeMap::<ColumnId, Scalar>::new());
        // The aggregate, and the columns that say more of it than its range.
        let mut exact = ColumnSet::from([id]);
        for node in nodes.into_iter().rev() {
            let in_full = |formulas: &BTreeMap<_, Scalar>, value: &Scalar| {
                value.clone().substitute(&|column| formulas.get(&column).cloned())
            };
            match node {
                Rel::Project { columns, .. } => {
                    for (column, value) in columns.iter().filter(|it| it.1.as_column() != Some(it.0)) {
                        let formula = in_full(&formulas, value);
                        let is_own = formula.columns().iter().all(|it| *it == id || keys.contains(it));
                        let is_followed = !formula.can_fail() && size(&formula) <= LARGEST_FORMULA;
                        if bounds.learn(&formula, id, keys).is_none() {
                            is_followed.then_some(())?;
                            exact.insert(*column);
                            formulas.insert(*column, formula);
                        } else if is_own && is_followed && !keys.contains(column) {
                            formulas.insert(*column, formula);
                        }
                    }
                }
                Rel::Aggregate { keys: by, aggregates, .. } => {
                    by.iter().all(|key| !exact.contains(key)).then_some(())?;
                    for (_, call) in aggregates {
                        let is_count = call.function == AggregateFunction::Count && !call.distinct;
                        let argument =
                            if is_count { call.argument.clone().is_null() } else { call.argument.clone() };
                        for value in [&argument, &call.filter] {
                            bounds.learn(&in_full(&formulas, value), id, keys)?;
                        }
                    }
                }
                Rel::Filter { .. } | Rel::Join { .. } => {
                    for value in node.scalars() {
                        bounds.learn(&in_full(&formulas, value), id, keys)?;
                    }
                }
                _ => node.columns_read().is_disjoint(&exact).then_some(())?,
            }
        }
        wanted.is_disjoint(&exact).then_some(bounds)
    }

    /// Adds the bounds in `value`, if it reads the aggregate only through such tests.
    fn learn(&mut self, value: &Scalar, id: ColumnId, keys: &ColumnSet) -> Option<()> {
        let reads = |part: &Scalar| part.columns().contains(&id);
        let is_it = |term: &Scalar| match term {
            Scalar::Call(Function::Coalesce, values) => {
                values[0].as_column() == Some(id) && !values[1..].iter().any(reads)
            }
            _ => term.as_column() == Some(id),
        };
        match value {
            _ if !reads(value) => return Some(()),
            Scalar::Column(_) => return None,
            Scalar::IsNull(of)
                if Linear::of(of).is_some_and(|sum| sum.terms.keys().all(|it| is_it(it) || !reads(it))) =>
            {
                return Some(());
            }
            _ => {}
        }
        let as_bound = |slack: Linear| {
            let (own, rest) = slack.split(reads);
            let bound = match Vec::from_iter(own.terms)[..] {
                [(ref term, -1)] if is_it(term) => rest,
                [(ref term, 1)] if is_it(term) => Linear { constant: -rest.constant - 1, ..rest.negated() },
                _ => return None,
            };
            bound.terms.keys().all(|term| term.reads_only(keys) && !term.can_fail()).then_some(bound)
        };
        let test = match value {
            Scalar::Compare(Comparison::Ne, a, b) => &Scalar::Compare(Comparison::Eq, a.clone(), b.clone()),
            _ => value,
        };
        let bounds = Linear::inequalities(test)
            .and_then(|all| all.into_iter().map(as_bound).collect::<Option<Vec<_>>>());
        let Some(bounds) = bounds else {
            return value.children().into_iter().try_for_each(|child| self.learn(child, id, keys));
        };
        for Linear { terms, constant } in bounds {
            (self.origin.get_or_insert_with(|| Linear { terms: terms.clone(), constant: 0 }).terms == terms)
                .then_some(())?;
            self.offsets.insert(constant);
        }
        Some(())
    }

    fn origin(&self) -> Linear {
        self.origin.clone().unwrap_or_default()
    }

    /// A value in the same range as the aggregate. `any` gives a flag that is true if any row of the group passes a test.
    fn stand_in(&self, call: &Aggregate, any: &mut dyn FnMut(Scalar) -> Scalar) -> Scalar {
        let (argument, ty) = (&call.argument, call.ty());
        let from_origin = |constant: i128| Linear { constant, ..self.origin() }.to_scalar();
        let compared = |how, offset: i128| days_of(argument.clone()).compare(how, from_origin(offset));
        let (tests, last): (Vec<_>, _) = match call.function {
            AggregateFunction::Count => {
                return any(not_null(argument.clone())).choose(Scalar::integer(1), Scalar::integer(0));
            }
            AggregateFunction::Sum => (vec![(compared(Comparison::Gt, 0), 1)], 0),
            AggregateFunction::Min => (
                self.offsets.iter().map(|&it| (compared(Comparison::Le, it), it)).collect(),
                self.offsets.last().map_or(0, |last| last + 1),
            ),
            _ => (
                self.offsets.iter().rev().map(|&it| (compared(Comparison::Gt, it), it + 1)).collect(),
                self.offsets.first().copied().unwrap_or(0),
            ),
        };
        let tests = tests.into_iter().chain([(not_null(argument.clone()), last)]);
        let branches = tests.map(|(test, offset)| (any(test), Scalar::integer(offset))).collect();
        let mut value = Scalar::Case { branches, otherwise: Scalar::null(Type::Integer).into() };
        if !self.origin().terms.is_empty() {
            // Without an origin every comparison is NULL, but the aggregate need not be.
            let origin = Scalar::Call(Function::Coalesce, vec![from_origin(0), Scalar::integer(0)]);
            value = origin.arithmetic(Arithmetic::Add, value);
        }
        if ty == Type::Date {
            Scalar::Literal(Constant::Number(0), ty).arithmetic(Arithmetic::Add, value)
        } else {
            value
        }
    }
}
