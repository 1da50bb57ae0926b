//! Which stored column each column of a query comes from.

use std::collections::BTreeMap;

use trefoil_schema::{Column, Schema};
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Constant, DatePart, Function, JoinKind,
    Numeric, Rel, Scalar, Type, WindowFunction,
};

/// What is known of a value from the way that it is computed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Origin<'a> {
    /// Unless it is NULL, it is a value of this stored column.
    pub copy_of: Option<&'a Column>,
    /// The value of this identifier could be worked out from it.
    pub reveals: Option<&'a Column>,
    /// It is one of a few constants, so that a sum of it is a count.
    pub is_indicator: bool,
    /// It is measured, as a charge or the days between two dates are. Its zeros do not stand for rows that are left out.
    pub is_amount: bool,
    /// A condition has helped to make it, by a `CASE` or as a number.
    pub has_condition: bool,
    /// It can be capped, so that its distance from the value itself is zero for most.
    pub is_capped: bool,
    pub gaps: Gaps,
}

/// In which rows a value can be missing: NULL, or a zero or a constant in place of what is stored.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Gaps {
    /// In none.
    Nowhere,
    /// Where the one stored column that it is made of is NULL.
    Stored,
    /// In any that the query chooses. So it is with every value that [`Lineage::gaps`] does not list.
    #[default]
    Anywhere,
}

/// The origins of the columns that have been made so far.
#[derive(Default)]
pub(crate) struct Lineage<'a>(BTreeMap<ColumnId, Origin<'a>>);

impl<'a> Lineage<'a> {
    /// Notes the columns that `node` makes.
    pub fn follow(&mut self, node: &Rel, schema: &'a Schema) {
        let made: Vec<(ColumnId, Origin<'a>)> = match node {
            Rel::Scan { table, columns } => each(columns, |&place| {
                let column = &schema.tables[*table].columns[place];
                let reveals = column.likely_identifies().then_some(column);
                Origin {
                    copy_of: Some(column),
                    reveals,
                    is_indicator: has_two_values(column),
                    is_amount: !has_two_values(column),
                    gaps: if column.nullable { Gaps::Stored } else { Gaps::Nowhere },
                    ..Origin::default()
                }
            }),
            Rel::Project { columns, .. } => {
                each(columns, |value| Origin { gaps: self.gaps(value), ..self.of(value) })
            }
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                each(aggregates, |aggregate| self.of_aggregate(aggregate))
            }
            Rel::Window { functions, .. } => each(functions, |function| match function {
                WindowFunction::Aggregate(aggregate, _) => {
                    Origin { gaps: Gaps::Anywhere, ..self.of_aggregate(aggregate) }
                }
                WindowFunction::Adjustment(_) => Origin::default(),
                ranking if ranking.scalars().is_empty() => Origin::default(),
                copying => self.one_of(copying.scalars()),
            }),
            Rel::UnionAll { columns, .. } => {
                each(columns, |sources| self.one_of(&Vec::from_iter(sources.iter().map(|&id| id.into()))))
            }
            Rel::Shared { .. } => unreachable!("the policy is given copies"),
            Rel::Values { columns, .. } => {
                columns.iter().map(|&id| (id, Origin { is_indicator: true, ..Origin::default() })).collect()
            }
            Rel::Filter { .. } | Rel::Join { .. } | Rel::Sort { .. } => Vec::new(),
        };
        self.0.extend(made);
        if let Rel::Join { kind, left, .. } = node
            && *kind != JoinKind::Inner
        {
            let kept = if *kind == JoinKind::Full { ColumnSet::new() } else { left.columns() };
            for optional in &node.columns() - &kept {
                self.0.entry(optional).or_default().gaps = Gaps::Anywhere;
            }
        }
    }

    /// Notes that enough patients share each value of `key`, which therefore names none of them.
    pub fn share(&mut self, key: ColumnId) {
        self.0.entry(key).or_default().reveals = None;
    }

    /// The allow-list of the values from which a query can leave nobody out.
    pub fn gaps(&self, value: &Scalar) -> Gaps {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        let is_constant = |value: &Scalar| value.columns().is_empty();
        let operands = value.arguments();
        match (value, &operands[..]) {
            _ if is_constant(value) => Gaps::Nowhere,
            (Scalar::Column(id), _) => self.0.get(id).map_or(Gaps::Anywhere, |origin| origin.gaps),
            (Scalar::Cast(_, to), [from]) if *to == Type::Double || keeps_digits(from.ty(), *to) => {
                self.gaps(from)
            }
            (Scalar::Call(Function::Float | Function::Numeric(Numeric::Mean), _), [of]) => self.gaps(of),
            // The year of a computed date is a rounded quotient.
            (Scalar::Call(Function::Extract(DatePart::Year), _), [date])
                if self.of(date).copy_of.is_some() =>
            {
                self.gaps(date)
            }
            (Scalar::Arithmetic(Add | Subtract | Multiply, ..), [constant, of] | [of, constant])
                if is_constant(constant) =>
            {
                self.gaps(of)
            }
            // A quotient of whole numbers is rounded, and can be zero for a few.
            (
                Scalar::Arithmetic(Divide, ..) | Scalar::Call(Function::Numeric(Numeric::Quotient), _),
                [of, constant],
            ) if value.ty() == Type::Double && is_constant(constant) => self.gaps(of),
            (Scalar::Call(Function::Coalesce, _), [of, constant]) if is_constant(constant) => self.gaps(of),
            // A NULL in one term would take the other with it.
            (Scalar::Arithmetic(Add | Subtract, ..), terms)
                if terms.iter().all(|term| self.gaps(term) == Gaps::Nowhere) =>
            {
                Gaps::Nowhere
            }
            _ => Gaps::Anywhere,
        }
    }

    pub fn of(&self, value: &Scalar) -> Origin<'a> {
        let mut origin = self.of_operands(value);
        origin.has_condition |= matches!(value, Scalar::Case { .. });
        origin.is_capped |=
            matches!(value, Scalar::Case { .. } | Scalar::Call(Function::Least | Function::Greatest, _));
        origin.is_amount &= match value {
            // Taking away the commonest value makes a zero of it.
            Scalar::Arithmetic(Arithmetic::Subtract, a, b) if value.ty().is_number() => {
                !origin.is_capped && self.are_two_measures(a, b)
            }
            // So does adding its opposite.
            Scalar::Arithmetic(Arithmetic::Multiply | Arithmetic::Divide, a, b)
                if is_negative(a) || is_negative(b) =>
            {
                false
            }
            Scalar::Arithmetic(Arithmetic::Add, a, b) if value.ty().is_number() => {
                [a, b].iter().all(|it| !it.columns().is_empty() || it.as_number().is_some_and(|it| it > 0))
            }
            // Rounding makes a zero of all that is small.
            Scalar::Arithmetic(Arithmetic::Divide, ..) => value.ty() == Type::Double,
            Scalar::Call(Function::Floor | Function::RoundHalfToEven, _) => false,
            Scalar::Cast(from, to) if from.ty().is_number() && to.scale().is_some() => {
                keeps_digits(from.ty(), *to)
            }
            _ => true,
        };
        origin
    }

    /// Whether neither is a constant, nor both are values of one stored column.
    fn are_two_measures(&self, a: &Scalar, b: &Scalar) -> bool {
        let stored = |value: &Scalar| self.0.get(&value.as_column()?)?.copy_of;
        let is_one = stored(a).zip(stored(b)).is_some_and(|(a, b)| std::ptr::eq(a, b));
        !is_one && [a, b].iter().all(|it| !it.columns().is_empty())
    }

    fn of_operands(&self, value: &Scalar) -> Origin<'a> {
        match value {
            Scalar::Literal(..) => {
                Origin { is_indicator: true, is_amount: value.as_number() != Some(0), ..Origin::default() }
            }
            _ if value.ty() == Type::Boolean => {
                Origin { is_indicator: true, has_condition: true, ..Origin::default() }
            }
            Scalar::Column(id) => self.0.get(id).copied().unwrap_or_default(),
            Scalar::Cast(from, _) => self.of(from),
            Scalar::Call(
                Function::Float | Function::Real | Function::Numeric(Numeric::OfFloat | Numeric::WholePower),
                of,
            ) => self.of(&of[0]),
            Scalar::Case { branches, otherwise } => {
                self.one_of(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, choices) => {
                self.one_of(choices)
            }
            Scalar::Call(Function::Length, _) => Origin::default(),
            Scalar::Arithmetic(Arithmetic::Multiply | Arithmetic::Subtract, ..) => {
                Origin { copy_of: None, ..self.one_of(value.children()) }
            }
            Scalar::Arithmetic(Arithmetic::Remainder, ..) => {
                Origin { reveals: self.one_of(value.children()).reveals, ..Origin::default() }
            }
            _ => Origin { copy_of: None, is_indicator: false, ..self.one_of(value.arguments()) },
        }
    }

    fn of_aggregate(&self, aggregate: &Aggregate) -> Origin<'a> {
        use AggregateFunction::*;
        let argument = self.of(&aggregate.argument);
        let origin = match aggregate.function {
            Count => Origin::default(),
            Min | Max | PercentileDisc { .. } => argument,
            // An undeclared column that somebody adds up is an amount.
            _ => Origin {
                reveals: argument.reveals.filter(|it| is_declared(it)),
                is_amount: argument.is_amount && !argument.is_indicator,
                ..Origin::default()
            },
        };
        let is_of_all =
            matches!(aggregate.function, Sum | Avg | Min | Max) && aggregate.filter == Scalar::TRUE;
        Origin { gaps: if is_of_all { self.gaps(&aggregate.argument) } else { Gaps::Anywhere }, ..origin }
    }

    fn one_of<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Origin<'a> {
        let values = values.into_iter().filter(|value| !matches!(value, Scalar::Literal(Constant::Null, _)));
        let either = |a: Origin<'a>, b: Origin<'a>| Origin {
            copy_of: a.copy_of.filter(|_| b.copy_of.is_some()),
            reveals: a.reveals.or(b.reveals),
            is_indicator: a.is_indicator && b.is_indicator,
            is_amount: a.is_amount && b.is_amount,
            has_condition: a.has_condition || b.has_condition,
            is_capped: a.is_capped || b.is_capped,
            ..Origin::default()
        };
        Origin {
            gaps: Gaps::Anywhere,
            ..values.map(|value| self.of(value)).reduce(either).unwrap_or_default()
        }
    }
}

pub(crate) fn is_declared(column: &Column) -> bool {
    column.privacy != trefoil_schema::Privacy::Undeclared
}

fn is_negative(value: &Scalar) -> bool {
    value.unconverted().as_number().is_some_and(|it| it < 0)
}

fn keeps_digits(from: Type, to: Type) -> bool {
    from.scale().zip(to.scale()).is_some_and(|(from, to)| from <= to)
}

fn has_two_values(column: &Column) -> bool {
    column.domain.encoding().bits() <= 1
}

fn each<T, R>(columns: &[(ColumnId, T)], find: impl Fn(&T) -> R) -> Vec<(ColumnId, R)> {
    columns.iter().map(|(id, definition)| (*id, find(definition))).collect()
}
