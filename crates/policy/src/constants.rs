//! Where a value comes from the data, and where a constant stands in for it.
//!
//! `MAX(CASE WHEN rare THEN charge ELSE -1 END)` reads every row, and tells about a few. The constant may be put in by
//! any function, and at any earlier step, so each column that can hold one gets a flag that travels with it.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Constant, Function, JoinKind, Numeric,
    Rel, Scalar, Type, WindowFunction, simplify,
};

use crate::complements::is_not_true;
use crate::{Guard, coalesce};

/// What a value can be in place of the data's own.
#[derive(Clone)]
pub(crate) enum StandIn {
    Never,
    /// Zero, or false, wherever it is that.
    Zero,
    /// A constant, wherever the value is not NULL and `is_own` is not true. If it `varies`, which constant can tell too.
    Constant {
        is_own: Scalar,
        varies: bool,
    },
}

impl StandIn {
    const CONSTANT: StandIn = StandIn::Constant { is_own: Scalar::FALSE, varies: false };

    /// Whether `value`, given that it is not NULL, is the data's own.
    pub fn is_own(&self, value: &Scalar) -> Scalar {
        match self {
            StandIn::Never => Scalar::TRUE,
            StandIn::Zero if value.ty() == Type::Boolean => value.clone(),
            StandIn::Zero => value.clone().compare(Comparison::Ne, Scalar::integer(0).cast(value.ty())),
            StandIn::Constant { is_own, .. } => is_own.clone(),
        }
    }

    fn varies(&self) -> bool {
        matches!(self, StandIn::Constant { varies: true, .. })
    }

    /// Of a value that is one of some `choices`. `is_own` is asked only if one of those can be a constant other than zero.
    fn of_choice(choices: &[StandIn], is_own: impl FnOnce() -> Scalar) -> StandIn {
        let standing_in = choices.iter().filter(|choice| !matches!(choice, StandIn::Never));
        match standing_in.clone().count() {
            0 => StandIn::Never,
            _ if standing_in.clone().all(|choice| matches!(choice, StandIn::Zero)) => StandIn::Zero,
            count => StandIn::Constant {
                is_own: is_own(),
                varies: count > 1 || choices.iter().any(StandIn::varies),
            },
        }
    }
}

/// The rows that bear on the value of an aggregate.
pub(crate) struct Contributions {
    /// Those whose argument counts for something.
    pub present: Scalar,
    /// If a constant can stand in for it in some of those: the others, and whether the constant varies.
    pub own: Option<(Scalar, bool)>,
}

impl Contributions {
    /// Each must hold of enough patients.
    pub fn conditions(self) -> impl Iterator<Item = Scalar> {
        [self.present].into_iter().chain(self.own.map(|(own, _)| own))
    }
}

impl Guard<'_> {
    /// Which rows really bear on an aggregate.
    pub(crate) fn contributions(&self, of: &Aggregate) -> Contributions {
        if let Some(count) = self.known.distinct_rows.iter().find(|it| it.count == *of) {
            let is_own = |id: &ColumnId| {
                let member = Scalar::from(*id);
                Scalar::all([!member.clone().is_null(), self.stand_in(&member).is_own(&member)])
            };
            let own = Scalar::all([count.filter.clone(), Scalar::any(count.members.iter().map(is_own))]);
            return Contributions { present: count.filter.clone(), own: Some((own, false)) };
        }
        // A scale comes from the rows that its number does.
        let value = match &of.argument {
            Scalar::Call(Function::RowScale | Function::Tagged, operands) => &operands[0],
            value => value,
        };
        // Nothing may be evaluated in a row where the aggregate itself would not evaluate it.
        let filtered = |condition: Scalar| match condition.can_fail() {
            true => of.filter.clone().choose(condition, Scalar::FALSE),
            false => Scalar::all([of.filter.clone(), condition]),
        };
        let is_known = !value.clone().is_null();
        let is_count = of.function == AggregateFunction::Count;
        let is_own = |is_own| filtered(Scalar::all([is_known.clone(), is_own]));
        let (present, own) = match (of.function, value.ty(), self.stand_in(value)) {
            _ if is_count && !of.distinct => (is_known, None),
            (AggregateFunction::Max, Type::Boolean, _) => (value.clone(), None),
            (AggregateFunction::Min, Type::Boolean, _) => (!value.clone(), None),
            (.., StandIn::Constant { is_own: flag, varies }) if !value.columns().is_empty() => {
                let skips_zeros = self.has_empty_zeros(value) && !is_count;
                (
                    if skips_zeros { StandIn::Zero.is_own(value) } else { is_known.clone() },
                    Some((is_own(flag), varies)),
                )
            }
            // A count of distinct zeros is no zero.
            (.., zero @ StandIn::Zero) if is_count => {
                (is_known.clone(), Some((is_own(zero.is_own(value)), false)))
            }
            (.., zero @ StandIn::Zero) => (zero.is_own(value), None),
            _ => (is_known, None),
        };
        Contributions { present: filtered(present), own }
    }

    pub(crate) fn stand_in(&self, value: &Scalar) -> StandIn {
        let stand_in = match value {
            Scalar::Literal(Constant::Null, _) => return StandIn::Never,
            _ if value.ty() == Type::Boolean || is_zero(value) => return StandIn::Zero,
            _ if value.columns().is_empty() => return StandIn::CONSTANT,
            Scalar::Column(id) => self.known.stand_ins.get(id).cloned().unwrap_or(StandIn::Never),
            Scalar::Case { branches, otherwise } => self.in_case(branches, otherwise),
            Scalar::Call(Function::Coalesce, choices) => {
                let (last, others) = choices.split_last().expect("it has an argument");
                let branches = others.iter().map(|choice| (!choice.clone().is_null(), choice.clone()));
                self.in_case(&Vec::from_iter(branches), last)
            }
            Scalar::Call(Function::Least | Function::Greatest, choices) => self.in_extreme(value, choices),
            _ => self.in_function(value),
        };
        if matches!(stand_in, StandIn::Never) && self.has_empty_zeros(value) {
            StandIn::Zero
        } else {
            stand_in
        }
    }

    /// Zeros are how `SUM(CASE WHEN rare THEN 1 ELSE 0 END)` would hide a small count. In an amount, a zero is a value
    /// like any other. Self-service trusts only a stored one, since arithmetic can make zeros too.
    fn has_empty_zeros(&self, value: &Scalar) -> bool {
        let origin = self.known.lineage.of(value);
        let is_amount = if self.is_self_service() { origin.copy_of.is_some() } else { origin.is_amount };
        value.ty().is_number() && (origin.is_indicator || !is_amount)
    }

    /// Whether some alternatives are all constants, or choices among them.
    fn are_constants(&self, values: &[&Scalar]) -> bool {
        values.iter().all(|value| value.columns().is_empty() || self.known.lineage.of(value).is_indicator)
    }

    /// What can stand in for each of some alternatives. A choice among constants that takes the place of an
    /// amount is a constant too. Under a study, only if it is the last or a condition has made it.
    fn in_each(&self, values: &[&Scalar]) -> Vec<StandIn> {
        let has_amount = !self.are_constants(values);
        let in_one = |value: &&Scalar| {
            let is_default = || {
                self.is_self_service()
                    || values.last() == Some(value)
                    || self.known.lineage.of(value).has_condition
            };
            if has_amount && !value.columns().is_empty() && self.are_constants(&[value]) && is_default() {
                return StandIn::Constant { is_own: Scalar::FALSE, varies: true };
            }
            self.stand_in(value)
        };
        values.iter().map(in_one).collect()
    }

    /// As [`Self::in_each`]. Among constants alone, the choice is the data. Then a constant
    /// stands in only if it is zero, or else if it is one of the last few, the `defaults`.
    fn among(&self, values: &[&Scalar], defaults: usize) -> Vec<StandIn> {
        let mut choices = self.in_each(values);
        if self.are_constants(values) {
            let has_blank = values.iter().zip(&choices).any(|(value, choice)| {
                matches!(choice, StandIn::Zero) || **value == Scalar::null(value.ty())
            });
            let chosen =
                choices.iter_mut().zip(values).take(values.len() - if has_blank { 0 } else { defaults });
            for (choice, _) in
                chosen.filter(|(it, value)| value.columns().is_empty() && !matches!(it, StandIn::Zero))
            {
                *choice = StandIn::Never;
            }
        }
        choices
    }

    fn in_case(&self, branches: &[(Scalar, Scalar)], otherwise: &Scalar) -> StandIn {
        let values: Vec<&Scalar> = branches.iter().map(|(_, then)| then).chain([otherwise]).collect();
        let choices = self.among(&values, 1);
        StandIn::of_choice(&choices, || {
            let mut flags: Vec<Scalar> =
                choices.iter().zip(values).map(|(it, value)| it.is_own(value)).collect();
            let otherwise = Box::new(flags.pop().expect("it is among the values"));
            Scalar::Case {
                branches: branches.iter().map(|(when, _)| when.clone()).zip(flags).collect(),
                otherwise,
            }
        })
    }

    /// `GREATEST(x, 1)` is the data's own only where `x` is, and wins.
    fn in_extreme(&self, extreme: &Scalar, operands: &[Scalar]) -> StandIn {
        let choices = self.in_each(&Vec::from_iter(operands));
        let wins = |(choice, operand): (&StandIn, &Scalar)| {
            Scalar::all([choice.is_own(operand), operand.clone().compare(Comparison::Eq, extreme.clone())])
        };
        // In self-service a value at the cap counts with those beyond it, which add the same.
        let caps = operands.iter().filter(|it| it.columns().is_empty() && self.is_self_service());
        let is_uncapped = caps.map(|cap| is_not_true(cap.clone().compare(Comparison::Eq, extreme.clone())));
        StandIn::of_choice(&choices, || {
            Scalar::all(is_uncapped.chain([Scalar::any(choices.iter().zip(operands).map(wins))]))
        })
    }

    /// Of a function that is NULL if any operand is. It is a constant where all of them are.
    fn in_function(&self, value: &Scalar) -> StandIn {
        let operands = value.arguments();
        let each: Vec<StandIn> = operands.iter().map(|operand| self.stand_in(operand)).collect();
        let is_zero = |operand: &StandIn| matches!(operand, StandIn::Zero);
        let stays_zero = match value {
            // The opposite of an indicator is one too.
            Scalar::Arithmetic(Arithmetic::Subtract, one, other)
                if **one == Scalar::integer(1) && self.known.lineage.of(other).is_indicator =>
            {
                is_zero(&each[1])
            }
            Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, ..) => each.iter().all(is_zero),
            Scalar::Arithmetic(Arithmetic::Multiply, ..) if each.iter().any(is_zero) => {
                let factors = each.iter().zip(&operands).filter(|(_, factor)| !factor.columns().is_empty());
                if !factors.clone().any(|(it, _)| matches!(it, StandIn::Constant { .. })) {
                    return StandIn::Zero;
                }
                let is_own = Scalar::all(factors.map(|(it, factor)| it.is_own(factor)));
                return StandIn::Constant { is_own, varies: true };
            }
            Scalar::Arithmetic(..)
            | Scalar::Cast(..)
            | Scalar::Call(
                Function::Abs
                | Function::Floor
                | Function::RoundHalfToEven
                | Function::Short
                | Function::Float
                | Function::Real
                | Function::Numeric(Numeric::Quotient | Numeric::Mean | Numeric::Root | Numeric::OfFloat)
                | Function::Sqrt,
                _,
            ) => is_zero(&each[0]) && value.ty().is_number(),
            _ => false,
        };
        if stays_zero {
            return StandIn::Zero;
        }
        let is_own = simplify(Scalar::any(each.iter().zip(operands).map(|(it, operand)| it.is_own(operand))));
        if is_own == Scalar::TRUE {
            StandIn::Never
        } else {
            StandIn::Constant { is_own, varies: each.iter().any(StandIn::varies) }
        }
    }

    /// Adds the flags of the columns that `node` makes, and says what can stand in for each. The flags that nothing reads
    /// are pruned in the end.
    pub(crate) fn follow_constants(&mut self, node: &mut Rel) -> Vec<(ColumnId, StandIn)> {
        match node {
            Rel::Project { columns, .. } => self.follow_projection(columns),
            Rel::Aggregate { keys, aggregates, .. } => {
                let of_keys = keys.iter().map(|&key| (key, self.stand_in(&key.into())));
                let made =
                    aggregates.iter().map(|(id, of)| (*id, self.in_aggregate(of))).chain(of_keys).collect();
                self.flagged(made, aggregates, |_, is_own| any_of(is_own))
            }
            Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                let made = aggregates.iter().map(|(id, of)| (*id, self.in_aggregate(of))).collect();
                self.flagged(made, aggregates, |_, is_own| any_of(is_own))
            }
            Rel::Window { functions, .. } => self.follow_window(functions),
            Rel::UnionAll { .. } => self.follow_union(node),
            _ => Vec::new(),
        }
    }

    /// Makes a column of each flag of those that are `made`, as `define` says for its place among them.
    fn flagged<T>(
        &mut self,
        mut made: Vec<(ColumnId, StandIn)>,
        columns: &mut Vec<(ColumnId, T)>,
        define: impl Fn(usize, Scalar) -> T,
    ) -> Vec<(ColumnId, StandIn)> {
        for (place, (_, stand_in)) in made.iter_mut().enumerate() {
            let StandIn::Constant { is_own, .. } = stand_in else { continue };
            let flag = self.ids.fresh(Type::Boolean);
            self.known.flags.insert(flag);
            columns.push((flag, define(place, std::mem::replace(is_own, flag.into()))));
        }
        made
    }

    /// An aggregate is the data's own if any of its rows is. The flag is still to be aggregated.
    fn in_aggregate(&self, of: &Aggregate) -> StandIn {
        use AggregateFunction::*;
        match self.contributions(of).own {
            // A sum of one constant depends on the number of rows.
            Some((is_own, varies)) => StandIn::Constant { is_own, varies: varies || of.function == Sum },
            None if of.function != Count && matches!(self.stand_in(&of.argument), StandIn::Zero) => {
                StandIn::Zero
            }
            None => StandIn::Never,
        }
    }

    /// A column that is one constant says that its row is there, which after an outer join is data like any other.
    fn follow_projection(&mut self, columns: &mut Vec<(ColumnId, Scalar)>) -> Vec<(ColumnId, StandIn)> {
        let of =
            |value: &Scalar| if value.columns().is_empty() { StandIn::Never } else { self.stand_in(value) };
        let made = columns.iter().map(|(id, value)| (*id, of(value))).collect();
        self.flagged(made, columns, |_, is_own| is_own)
    }

    fn follow_union(&mut self, union: &mut Rel) -> Vec<(ColumnId, StandIn)> {
        let Rel::UnionAll { columns, .. } = &*union else { unreachable!("it is a union") };
        let columns = columns.clone();
        let follow = |(id, sources): (ColumnId, Vec<ColumnId>)| {
            let values = Vec::from_iter(
                union.inputs().into_iter().zip(sources).map(|(input, id)| constant_or(input, id)),
            );
            let each = self.among(&Vec::from_iter(&values), 0);
            let add_flag = || {
                let flag = self.add_to_union(
                    union,
                    each.iter().zip(&values).map(|(it, value)| it.is_own(value)).collect(),
                );
                self.known.flags.insert(flag);
                flag.into()
            };
            (id, StandIn::of_choice(&each, add_flag))
        };
        columns.into_iter().map(follow).collect()
    }

    fn follow_window(&mut self, functions: &mut Vec<(ColumnId, WindowFunction)>) -> Vec<(ColumnId, StandIn)> {
        let (mut made, mut moved) = (Vec::new(), Vec::new());
        for (id, function) in functions.iter().filter(|it| !matches!(it.1, WindowFunction::Adjustment(_))) {
            let mut flags = function.clone();
            let stand_in = if let WindowFunction::Aggregate(of, _) = function {
                self.in_aggregate(of)
            } else {
                let each: Vec<StandIn> =
                    function.scalars().into_iter().map(|value| self.stand_in(value)).collect();
                flags.scalars_mut().into_iter().zip(&each).for_each(|(value, it)| *value = it.is_own(value));
                StandIn::of_choice(&each, || Scalar::TRUE)
            };
            made.push((*id, stand_in));
            moved.push(flags);
        }
        self.flagged(made, functions, |place, is_own| match &moved[place] {
            WindowFunction::Aggregate(_, frame) => WindowFunction::Aggregate(any_of(is_own), *frame),
            copying => copying.clone(),
        })
    }
}

/// The constant that a column of `rel` is, or else the column.
pub(crate) fn constant_or(rel: &Rel, id: ColumnId) -> Scalar {
    let (input, columns) = match rel {
        Rel::Project { input, columns } => (input, columns),
        Rel::Filter { input, .. } => return constant_or(input, id),
        _ => return id.into(),
    };
    match columns.iter().find(|(made, _)| *made == id).map(|(_, value)| value) {
        Some(value) if value.columns().is_empty() => value.clone(),
        Some(&Scalar::Column(passed)) if passed == id => constant_or(input, id),
        _ => id.into(),
    }
}

pub(crate) fn any_of(condition: Scalar) -> Aggregate {
    Aggregate::new(AggregateFunction::Max, coalesce(condition, Scalar::FALSE))
}

fn is_zero(value: &Scalar) -> bool {
    let value = value.unconverted();
    match value {
        Scalar::Cast(from, ty) => ty.is_number() && is_zero(from),
        _ => value.ty().is_number() && value.as_number() == Some(0),
    }
}
