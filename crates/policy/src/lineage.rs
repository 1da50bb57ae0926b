//! Which stored column each column of a query comes from.

use std::collections::BTreeMap;

use trefoil_schema::{Column, Schema};
use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Constant, Function, JoinKind,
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
    /// A condition can have put a NULL or a constant in its place.
    pub is_chosen: bool,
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
                    is_chosen: false,
                }
            }),
            Rel::Project { columns, .. } => each(columns, |value| self.of(value)),
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                each(aggregates, |aggregate| self.of_aggregate(aggregate))
            }
            Rel::Window { functions, .. } => each(functions, |function| match function {
                WindowFunction::Aggregate(aggregate, _) => self.of_aggregate(aggregate),
                ranking if ranking.scalars().is_empty() => Origin::default(),
                copying => self.one_of(copying.scalars()),
            }),
            Rel::UnionAll { columns, .. } => {
                each(columns, |sources| self.one_of(&Vec::from_iter(sources.iter().map(|&id| id.into()))))
            }
            Rel::Shared { .. } => unreachable!("the policy is given copies"),
            Rel::Values { .. } | Rel::Filter { .. } | Rel::Join { .. } | Rel::Sort { .. } => Vec::new(),
        };
        self.0.extend(made);
        // Unless it only equates stored columns, the condition of an outer join chooses among the values of its optional side.
        if let Rel::Join { kind, left, on, .. } = node
            && *kind != JoinKind::Inner
            && !on.conjuncts().iter().all(|term| self.equates_stored(term))
        {
            let kept = if *kind == JoinKind::Full { ColumnSet::new() } else { left.columns() };
            (&node.columns() - &kept)
                .into_iter()
                .for_each(|id| self.0.entry(id).or_default().is_chosen = true);
        }
    }

    fn equates_stored(&self, term: &Scalar) -> bool {
        let is_stored = |value| matches!(self.of(value), Origin { copy_of: Some(_), is_chosen: false, .. });
        matches!(term, Scalar::Compare(Comparison::Eq, a, b) if is_stored(a) && is_stored(b))
    }

    /// Notes that enough patients share each value of `key`, which therefore names none of them.
    pub fn share(&mut self, key: ColumnId) {
        self.0.entry(key).or_default().reveals = None;
    }

    pub fn of(&self, value: &Scalar) -> Origin<'a> {
        match value {
            Scalar::Literal(..) => {
                Origin { is_indicator: true, is_amount: value.as_number() != Some(0), ..Origin::default() }
            }
            _ if value.ty() == Type::Boolean => {
                Origin { is_indicator: true, is_chosen: true, ..Origin::default() }
            }
            Scalar::Column(id) => self.0.get(id).copied().unwrap_or_default(),
            Scalar::Cast(from, _) => self.of(from),
            Scalar::Call(
                Function::Float | Function::Real | Function::Numeric(Numeric::OfFloat | Numeric::WholePower),
                of,
            ) => self.of(&of[0]),
            Scalar::Case { branches, otherwise } => Origin {
                is_chosen: true,
                ..self.one_of(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            },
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
        Origin { is_chosen: argument.is_chosen || aggregate.filter != Scalar::TRUE, ..origin }
    }

    fn one_of<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Origin<'a> {
        let values = values.into_iter().filter(|value| !matches!(value, Scalar::Literal(Constant::Null, _)));
        let either = |a: Origin<'a>, b: Origin<'a>| Origin {
            copy_of: a.copy_of.filter(|_| b.copy_of.is_some()),
            reveals: a.reveals.or(b.reveals),
            is_indicator: a.is_indicator && b.is_indicator,
            is_amount: a.is_amount && b.is_amount,
            is_chosen: a.is_chosen || b.is_chosen,
        };
        values.map(|value| self.of(value)).reduce(either).unwrap_or_default()
    }
}

pub(crate) fn is_declared(column: &Column) -> bool {
    column.privacy != trefoil_schema::Privacy::Undeclared
}

fn has_two_values(column: &Column) -> bool {
    column.domain.encoding().bits() <= 1
}

fn each<T, R>(columns: &[(ColumnId, T)], find: impl Fn(&T) -> R) -> Vec<(ColumnId, R)> {
    columns.iter().map(|(id, definition)| (*id, find(definition))).collect()
}
