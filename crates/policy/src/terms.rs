//! A sum of values that are themselves added up is the sum of their terms' sums. So in self-service, each term that a
//! condition can leave out must have enough patients, or none.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, JoinKind, Rel, Scalar, Type,
    WindowFunction, simplify,
};

use crate::Guard;
use crate::constants::{StandIn, any_of};
use crate::lineage::Gaps;

impl Guard<'_> {
    /// For each such term in `value`, whether a row has it.
    pub(crate) fn terms(&self, value: &Scalar) -> Vec<Scalar> {
        let ways = self.ways_into(value, &ColumnSet::new());
        // The patients who take a value's only way are its contributors.
        let optional = ways.iter().filter(|way| way.is_optional && ways.len() > 1).flat_map(|way| {
            let column = Scalar::from(way.column);
            let is_own = Scalar::all([!column.clone().is_null(), self.stand_in(&column).is_own(&column)]);
            let inner = self.addends(&column).into_iter().chain([is_own]);
            inner.map(|it| simplify(Scalar::all([way.passes.clone(), it])))
        });
        Vec::from_iter(BTreeSet::from_iter(optional.chain(self.addends(value))))
    }

    /// The same for the terms that are added up or weighed, and for those that its columns have brought with them.
    fn addends(&self, value: &Scalar) -> Vec<Scalar> {
        let varies = |value: &Scalar| !value.columns().is_empty();
        match value {
            _ if value.ty() == Type::Boolean => Vec::new(),
            Scalar::Column(id) => {
                self.known.terms.get(id).into_iter().flatten().map(|&flag| flag.into()).collect()
            }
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
        let of_aggregate = |guard: &Self, of: &Aggregate| {
            let terms =
                guard.terms(&of.argument).into_iter().filter(|_| of.function != AggregateFunction::Count);
            Vec::from_iter(terms.map(|term| any_of(Scalar::all([of.filter.clone(), term]))))
        };
        match node {
            Rel::Project { columns, .. } => self.flag_terms(columns, Self::terms),
            Rel::Aggregate { keys, aggregates, .. } => {
                self.flag_terms(aggregates, of_aggregate);
                for flag in self
                    .known
                    .terms
                    .iter_mut()
                    .filter(|(id, _)| keys.contains(id))
                    .flat_map(|(_, flags)| flags)
                {
                    let of_rows = std::mem::replace(flag, self.ids.fresh(Type::Boolean));
                    aggregates.push((*flag, any_of(of_rows.into())));
                }
            }
            Rel::Join { kind: JoinKind::Group(aggregates), .. } => self.flag_terms(aggregates, of_aggregate),
            Rel::Window { functions, .. } => self.flag_terms(functions, |guard, function| match function {
                WindowFunction::Aggregate(of, frame) => of_aggregate(guard, of)
                    .into_iter()
                    .map(|it| WindowFunction::Aggregate(it, *frame))
                    .collect(),
                _ => function
                    .scalars()
                    .into_iter()
                    .flat_map(|it| guard.terms(it))
                    .map(|term| copying(function, &term))
                    .collect(),
            }),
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
                    let flags =
                        terms.into_iter().map(|term| self.add_to_union(node, in_inputs(term))).collect();
                    self.known.terms.insert(id, flags);
                }
            }
            _ => {}
        }
    }

    fn flag_terms<T>(&mut self, columns: &mut Vec<(ColumnId, T)>, terms: impl Fn(&Self, &T) -> Vec<T>) {
        for (id, terms) in Vec::from_iter(columns.iter().map(|(id, it)| (*id, terms(self, it)))) {
            let flags = Vec::from_iter(terms.iter().map(|_| self.ids.fresh(Type::Boolean)));
            columns.extend(flags.iter().copied().zip(terms));
            self.known.flags.extend(&flags);
            self.known.terms.insert(id, flags);
        }
    }
}

/// The function that takes `value` from the row that `function` takes its own from.
pub(crate) fn copying(function: &WindowFunction, value: &Scalar) -> WindowFunction {
    let mut copying = function.clone();
    copying.scalars_mut().into_iter().for_each(|it| *it = value.clone());
    copying
}
