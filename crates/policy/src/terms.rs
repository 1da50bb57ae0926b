//! A sum of values that are themselves added up is the sum of their terms' sums. So in self-service, each term that a
//! condition can leave out must have enough patients, or none.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar, Type,
    WindowFunction, simplify,
};

use crate::Guard;
use crate::complements::is_not_true;
use crate::constants::{StandIn, any_of};
use crate::lineage::Gaps;

impl Guard<'_> {
    /// For each such term in `value`, whether a row has it.
    pub(crate) fn terms(&self, value: &Scalar) -> Vec<Scalar> {
        let ways = self.ways_into(value, &ColumnSet::new());
        // The patients who take a value's only way are its contributors, unless some of them only tie with a constant.
        let optional =
            ways.iter().filter(|way| way.is_optional && ways.len() > 1 || way.decides != way.passes);
        let optional = optional.flat_map(|way| {
            let column = Scalar::from(way.column);
            let inner = self.addends(&column).into_iter().chain([self.is_own(&column)]);
            inner.map(|it| simplify(Scalar::all([way.decides.clone(), it])))
        });
        Vec::from_iter(BTreeSet::from_iter(optional.chain(self.addends(value))))
    }

    /// That a `value` is neither NULL nor a default.
    fn is_own(&self, value: &Scalar) -> Scalar {
        Scalar::all([!value.clone().is_null(), self.stand_in(value).is_own(value)])
    }

    /// The same for the terms that are added up or weighed, and for those that its columns have brought with them.
    fn addends(&self, value: &Scalar) -> Vec<Scalar> {
        let varies = |value: &Scalar| !value.columns().is_empty();
        match value {
            _ if value.ty() == Type::Boolean => Vec::new(),
            Scalar::Column(id) => self.known.terms.get(id).cloned().unwrap_or_default(),
            Scalar::Case { branches, otherwise } => {
                let values = Vec::from_iter(branches.iter().map(|(_, then)| then).chain([&**otherwise]));
                let weights =
                    Vec::from_iter(values.iter().filter(|it| it.as_number().is_some_and(|it| it != 0)));
                let where_chosen = |at: usize, term: Scalar| {
                    let of = |place| if place == at { term.clone() } else { Scalar::FALSE };
                    let otherwise = Box::new(of(branches.len()));
                    Scalar::Case {
                        branches: branches
                            .iter()
                            .zip(0..)
                            .map(|((when, _), at)| (when.clone(), of(at)))
                            .collect(),
                        otherwise,
                    }
                };
                let inner = values
                    .iter()
                    .zip(0..)
                    .flat_map(|(it, at)| self.addends(it).into_iter().map(move |term| (at, term)));
                // A choice among weights has a term for each.
                let chosen = weights.iter().filter(|_| weights.iter().any(|it| *it != weights[0]));
                let chosen = chosen.map(|&&weight| value.clone().compare(Comparison::Eq, weight.clone()));
                inner.map(|(at, term)| where_chosen(at, term)).chain(chosen).collect()
            }
            Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, a, b) if varies(a) && varies(b) => {
                let is_there = |term: &Scalar| {
                    Scalar::all([self.stand_in(term), StandIn::Zero].map(|it| it.is_own(term)))
                };
                let own = [a, b]
                    .into_iter()
                    .filter(|it| self.known.lineage.gaps(it) == Gaps::Anywhere)
                    .map(|it| is_there(it));
                own.chain(self.addends(a)).chain(self.addends(b)).collect()
            }
            _ => value.arguments().into_iter().flat_map(|it| self.addends(it)).collect(),
        }
    }

    /// Adds a flag for each term of the columns that `node` makes. Those that nothing reads are pruned in the end.
    pub(crate) fn follow_terms(&mut self, node: &mut Rel) {
        let branches = &self.branches_of(node.inputs().pop().expect("it has an input"));
        let in_total = |guard: &Self, total: &Aggregate| guard.terms_in_total(total, branches);
        match node {
            Rel::Project { columns, .. } => self.flag_terms(columns, Self::terms, |_| false),
            Rel::Aggregate { keys, aggregates, .. } => {
                self.flag_terms(aggregates, in_total, picks_a_row);
                let of_keys = self.known.terms.iter_mut().filter(|(id, _)| keys.contains(id));
                for term in of_keys.flat_map(|(_, terms)| terms) {
                    let flag = self.ids.fresh(Type::Boolean);
                    aggregates.push((flag, any_of(std::mem::replace(term, flag.into()))));
                }
            }
            Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                self.flag_terms(aggregates, in_total, picks_a_row)
            }
            Rel::Window { functions, .. } => self.flag_terms(
                functions,
                |guard, function| guard.terms_in_window(function, branches),
                |function| matches!(function, WindowFunction::Aggregate(of, _) if picks_a_row(of)),
            ),
            Rel::UnionAll { columns, .. } => {
                for (id, sources) in columns.clone() {
                    let terms = Vec::from_iter(sources.iter().flat_map(|&source| {
                        self.terms(&source.into()).into_iter().map(move |it| (source, it))
                    }));
                    let in_inputs = |(source, term): (ColumnId, Scalar)| {
                        sources
                            .iter()
                            .map(|&it| if it == source { term.clone() } else { Scalar::FALSE })
                            .collect()
                    };
                    let flags = terms
                        .into_iter()
                        .map(|term| self.add_to_union(node, in_inputs(term)).into())
                        .collect();
                    self.known.terms.insert(id, flags);
                }
            }
            _ => {}
        }
    }

    /// For each term of a `total`, whether any row has it. If the total [picks a row](picks_a_row), the others must not lend
    /// it their terms. It then gives the same total of the rows without that term.
    fn terms_in_total(&self, total: &Aggregate, branches: &ColumnSet) -> Vec<Aggregate> {
        let (Aggregate { argument, filter, .. }, mut terms) = (total, Vec::new());
        terms.extend(self.terms(argument).into_iter().filter(|_| total.function != AggregateFunction::Count));
        let brought = self.brought_into(total, branches);
        // Two branches can have the same extreme, and then neither decides it. So each is also held against all the others.
        if picks_a_row(total) && brought.len() > 2 {
            terms.extend(branches.iter().map(|&flag| !Scalar::from(flag)));
        }
        terms.extend(brought);
        if !picks_a_row(total) {
            return terms.into_iter().map(|term| any_of(Scalar::all([filter.clone(), term]))).collect();
        }
        let has_default = matches!(self.stand_in(argument), StandIn::Constant { .. });
        terms.extend((has_default && !argument.columns().is_empty()).then(|| self.is_own(argument)));
        let without =
            |term| Aggregate { filter: Scalar::all([filter.clone(), is_not_true(term)]), ..total.clone() };
        terms.into_iter().map(without).collect()
    }

    /// The same for a window's `function`. One with a default chooses between two values, so each of them is a term too.
    fn terms_in_window(&self, function: &WindowFunction, branches: &ColumnSet) -> Vec<WindowFunction> {
        if let WindowFunction::Aggregate(total, frame) = function {
            return self
                .terms_in_total(total, branches)
                .into_iter()
                .map(|it| WindowFunction::Aggregate(it, *frame))
                .collect();
        }
        let values = function.scalars();
        let is_choice = values.iter().filter(|value| !value.columns().is_empty()).count() > 1;
        let at = |place: usize, term: Scalar| {
            let mut flags = copying(function, &Scalar::FALSE);
            *flags.scalars_mut().swap_remove(place) = term;
            flags
        };
        let of_value = |(place, value): (usize, &&Scalar)| {
            let terms = self.terms(value).into_iter().chain(is_choice.then(|| self.is_own(value)));
            let taken = Aggregate::new(AggregateFunction::Max, (*value).clone());
            let brought = if place == 0 { self.brought_into(&taken, branches) } else { Vec::new() };
            terms.chain(brought).map(move |term| at(place, term))
        };
        values.iter().enumerate().flat_map(of_value).collect()
    }

    /// Adds what `terms` gives for each of the `columns`. Those are flags, unless the column `is_picked`.
    fn flag_terms<T>(
        &mut self,
        columns: &mut Vec<(ColumnId, T)>,
        terms: impl Fn(&Self, &T) -> Vec<T>,
        is_picked: impl Fn(&T) -> bool,
    ) {
        for (id, terms, is_picked) in
            Vec::from_iter(columns.iter().map(|(id, it)| (*id, terms(self, it), is_picked(it))))
        {
            let added = Vec::from_iter(
                terms.iter().map(|_| self.ids.fresh(if is_picked { id.ty() } else { Type::Boolean })),
            );
            columns.extend(added.iter().copied().zip(terms));
            self.known.flags.extend(&added);
            let has_term = |added: ColumnId| match is_picked {
                true => !Scalar::from(id).compare(Comparison::NotDistinct, added.into()),
                false => added.into(),
            };
            self.known.terms.insert(id, added.into_iter().map(has_term).collect());
        }
    }
}

/// Whether the value of a `total` is that of one of its rows, or lies between two.
fn picks_a_row(total: &Aggregate) -> bool {
    use AggregateFunction::{Max, Min, PercentileCont, PercentileDisc};
    matches!(total.function, Min | Max | PercentileDisc { .. } | PercentileCont { .. })
        && total.argument.ty() != Type::Boolean
        && !total.is_scale()
}

/// The function that takes `value` from the row that `function` takes its own from.
pub(crate) fn copying(function: &WindowFunction, value: &Scalar) -> WindowFunction {
    let mut copying = function.clone();
    copying.scalars_mut().into_iter().for_each(|it| *it = value.clone());
    copying
}
