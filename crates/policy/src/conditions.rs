//! A `FILTER`, a `CASE` or a factor within a patient's own total drops rows from it, as a filter below that total would.
//! So self-service counts their patients in the same way.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnSet, Comparison, Function, JoinKind, Rel, Scalar, Type,
    WindowFunction, simplify,
};

use crate::Guard;
use crate::constants::StandIn;
use crate::filters::fails;

impl Guard<'_> {
    /// For each condition within an aggregate below some `rows`, rows of just the patients who lose a row to it.
    /// The cells `read` these columns. To those come all that a step reads, other than to tell one patient's groups apart.
    pub(crate) fn dropped_within_totals(&mut self, rows: &Rel, mut read: ColumnSet) -> Vec<Rel> {
        // The columns that a total further up takes its values from.
        let (mut taken, mut dropped) = (ColumnSet::new(), Vec::new());
        rows.walk(&mut |node| {
            let conditions =
                BTreeSet::from_iter(self.conditions_of(node, &read, &mut taken).into_iter().map(simplify));
            for condition in conditions.iter().filter(|it| !it.columns().is_empty()) {
                let matched = node.clone().map_inputs(&mut |it| without_unmatched(it, &condition.columns()));
                dropped.push(self.losing(matched, condition));
            }
            read.extend(match node {
                Rel::Aggregate { .. } => node.scalars().into_iter().flat_map(Scalar::columns).collect(),
                Rel::Project { columns, .. } => {
                    let used = columns.iter().filter(|(id, _)| read.contains(id));
                    used.flat_map(|(_, value)| value.columns()).collect()
                }
                _ => node.columns_read(),
            });
        });
        dropped
    }

    /// The conditions that a row must meet to count towards the aggregates of `node`, or those that have `taken` its columns.
    fn conditions_of(&self, node: &Rel, read: &ColumnSet, taken: &mut ColumnSet) -> Vec<Scalar> {
        let (mut totals, mut values) = (Vec::new(), Vec::new());
        match node {
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                totals.extend(aggregates.iter().map(|(_, of)| of));
            }
            Rel::Window { functions, .. } => {
                for (id, function) in functions {
                    match function {
                        // A running sum of flags that only numbers a patient's episodes is no total of anything.
                        WindowFunction::Aggregate(of, _)
                            if !read.contains(id)
                                && of.filter == Scalar::TRUE
                                && self.is_flag(&of.argument) => {}
                        WindowFunction::Aggregate(of, _) => totals.push(of),
                        _ if taken.contains(id) => values.extend(function.scalars()),
                        _ => {}
                    }
                }
            }
            Rel::Project { columns, .. } => {
                values.extend(columns.iter().filter(|(id, _)| taken.contains(id)).map(|(_, value)| value));
            }
            Rel::UnionAll { columns, .. } => {
                let sources = columns.iter().filter(|(id, _)| taken.contains(id)).flat_map(|(_, ids)| ids);
                taken.extend(Vec::from_iter(sources));
            }
            _ => {}
        }
        let mut conditions = Vec::from_iter(values.into_iter().flat_map(|it| self.conditions_in(it, taken)));
        // A total without one branch of a union is the policy's own.
        for of in totals
            .into_iter()
            .filter(|of| !of.is_scale() && of.filter.columns().is_disjoint(&self.known.branches))
        {
            // `COUNT(x)` has `x IS NOT NULL` in its filter. Many NULLs must not hide a few whom the other terms drop.
            let mut others = Vec::new();
            for term in of.filter.conjuncts() {
                match term {
                    Scalar::Not(it) if let Scalar::IsNull(counted) = &**it => {
                        conditions.extend(self.conditions_in(counted, taken))
                    }
                    _ => others.push(term.clone()),
                }
            }
            conditions.extend([of.filter.clone(), Scalar::all(others)]);
            // A patient's flag adds nothing up. Those who have it or lack it are counted where it is used.
            if !(matches!(of.function, AggregateFunction::Min | AggregateFunction::Max)
                && self.is_flag(&of.argument))
            {
                let within = self.conditions_in(&of.argument, taken).into_iter();
                conditions.extend(within.map(|it| of.filter.clone().choose(it, Scalar::TRUE)));
            }
        }
        conditions
    }

    /// The conditions without which a row's `value` is replaced, or made zero. Adds the columns that it is `taken` from.
    fn conditions_in(&self, value: &Scalar, taken: &mut ColumnSet) -> Vec<Scalar> {
        match value {
            _ if value.columns().is_empty() => Vec::new(),
            Scalar::Case { branches, otherwise } => self.conditions_in_case(branches, otherwise, taken),
            _ if self.is_flag(value) => vec![StandIn::Zero.is_own(value)],
            Scalar::Column(id) => {
                taken.insert(*id);
                Vec::new()
            }
            Scalar::Call(Function::Tagged, operands) => self.conditions_in(&operands[0], taken),
            _ => value.arguments().into_iter().flat_map(|it| self.conditions_in(it, taken)).collect(),
        }
    }

    fn conditions_in_case(
        &self,
        branches: &[(Scalar, Scalar)],
        otherwise: &Scalar,
        taken: &mut ColumnSet,
    ) -> Vec<Scalar> {
        let of_chosen = |test: &dyn Fn(&Scalar) -> Scalar| Scalar::Case {
            branches: branches.iter().map(|(when, then)| (when.clone(), test(then))).collect(),
            otherwise: Box::new(test(otherwise)),
        };
        let values = branches.iter().map(|(_, then)| then).chain([otherwise]);
        let varying = BTreeSet::from_iter(values.filter(|it| !it.columns().is_empty()));
        if varying.is_empty() {
            let is_known = |it: &Scalar| *it != Scalar::null(it.ty());
            return vec![
                of_chosen(&|it| Scalar::boolean(is_known(it))),
                of_chosen(&|it| Scalar::boolean(it.unconverted().as_number() != Some(0))),
            ];
        }
        let mut conditions = Vec::new();
        for value in varying {
            conditions.push(of_chosen(&|it| Scalar::boolean(it == value)));
            for within in self.conditions_in(value, taken) {
                conditions.push(of_chosen(&|it| if it == value { within.clone() } else { Scalar::TRUE }));
            }
        }
        conditions
    }

    pub(crate) fn is_flag(&self, value: &Scalar) -> bool {
        value.ty() == Type::Boolean || value.ty().is_number() && self.known.bounds.of(value).is_indicator()
    }

    /// Rows of just the patients for whom `node` reads a row, or a pair, that fails a `condition`.
    pub(crate) fn losing(&mut self, node: Rel, condition: &Scalar) -> Rel {
        // Two counts are as easy to plan as the total itself, where the negation could make the planner list pairs.
        let [all, kept] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let counts = vec![
            (all, Aggregate::count_rows()),
            (kept, Aggregate { filter: condition.clone(), ..Aggregate::count_rows() }),
        ];
        let counted = match node {
            Rel::Join { left, right, on, .. } => left.join(JoinKind::Group(counts), *right, on),
            Rel::Aggregate { input, .. }
                if self.has_pairs(&input) && self.holds_of_pairs(&input, condition) =>
            {
                return input.filter(simplify(fails(condition)));
            }
            Rel::Aggregate { input, keys, .. } if self.has_pairs(&input) => input.aggregate(keys, counts),
            node => return self.failing(node.inputs()[0], condition),
        };
        counted.filter(Scalar::from(all).compare(Comparison::Gt, kept.into()))
    }

    /// Whether only the unmatched rows of an outer join can fail a `condition`. They are found without counting any pairs.
    fn holds_of_pairs(&self, rows: &Rel, condition: &Scalar) -> bool {
        fn assuming(value: Scalar, not_null: &ColumnSet) -> Scalar {
            match value {
                Scalar::IsNull(tested) if tested.never_null(not_null) => Scalar::FALSE,
                value => value.map_children(&mut |child| assuming(child, not_null)),
            }
        }
        let not_null = without_unmatched(rows.clone(), &condition.columns()).not_null(self.schema);
        simplify(assuming(condition.clone(), &not_null)) == Scalar::TRUE
    }
}

/// Some `rows`, without those in which an outer join has made up NULLs for the columns that are `read`.
/// They have nothing to lose, and would pass for many patients beside a few who have.
pub(crate) fn without_unmatched(rows: Rel, read: &ColumnSet) -> Rel {
    rows.rewrite(&mut |node| match node {
        Rel::Join { kind: kind @ (JoinKind::Left | JoinKind::Full), left, right, on } => {
            match (kind, [&left, &right].map(|side| !side.columns().is_disjoint(read))) {
                (JoinKind::Full, [false, true]) => right.join(JoinKind::Left, *left, on),
                (_, [_, true]) => left.join(JoinKind::Inner, *right, on),
                (_, [true, false]) => left.join(JoinKind::Left, *right, on),
                (kind, _) => left.join(kind, *right, on),
            }
        }
        node => node,
    })
}
