//! Identifiers may be compared with each other, partitioned by and counted. Nothing else may depend on their values.
//!
//! Since the only other thing allowed is to copy one, no disguise can get its value into a column that is
//! not known to be an identifier.

use std::collections::BTreeMap;

use trefoil_schema::{Column, Privacy, Schema};
use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnSet, Constant, FrameUnit, Function, JoinKind, Rel,
    Scalar, WindowFunction,
};

use super::{Refused, Result, each, needs_steward};
use crate::lineage::is_declared;

fn misuse(column: &Column, how: &str) -> Refused {
    let name = &column.name;
    let presumed = if is_declared(column) { "" } else { ", until the schema declares it ordinary" };
    needs_steward(
        format!("the identifier {name} to be {how}"),
        &format!("{name} may be joined on, partitioned by and counted, and nothing more{presumed}"),
    )
}

/// The columns that hold an identifier, each with the stored column.
#[derive(Default)]
pub(super) struct Identifiers<'a>(BTreeMap<ColumnId, &'a Column>);

impl<'a> Identifiers<'a> {
    /// Checks how `node` uses identifiers, and notes which of the columns that it makes are ones.
    pub fn follow(&mut self, node: &Rel, schema: &'a Schema) -> Result<()> {
        let made = match node {
            Rel::Scan { table, columns } => each(columns, |&place| {
                Ok(Some(&schema.tables[*table].columns[place]).filter(|it| it.may_identify()))
            })?,
            Rel::Project { columns, .. } => each(columns, |value| self.identifier_in(value))?,
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                each(aggregates, |aggregate| self.identifier_from(aggregate))?
            }
            Rel::Window { order, functions, .. } => {
                if functions.iter().any(|(_, function)| measures_distances(function)) {
                    order
                        .iter()
                        .try_for_each(|key| self.refuse_as(key.column, "the order of a RANGE frame"))?;
                }
                each(functions, |function| match function {
                    WindowFunction::Aggregate(aggregate, _) => self.identifier_from(aggregate),
                    copying => self.one_of(copying.scalars()),
                })?
            }
            Rel::UnionAll { columns, .. } => {
                each(columns, |sources| self.one_of(&Vec::from_iter(sources.iter().map(|&id| id.into()))))?
            }
            Rel::Shared { .. } => unreachable!("the policy is given copies"),
            Rel::Values { .. } | Rel::Filter { .. } | Rel::Join { .. } | Rel::Sort { .. } => Vec::new(),
        };
        if let Rel::Filter { predicate: condition, .. } | Rel::Join { on: condition, .. } = node {
            self.plain(condition)?;
        }
        self.0.extend(made.into_iter().filter_map(|(id, column)| Some((id, column?))));
        Ok(())
    }

    /// Refuses to use `id` in some way, if it is an identifier.
    pub fn refuse_as(&self, id: ColumnId, how: &str) -> Result<()> {
        self.0.get(&id).map_or(Ok(()), |column| Err(misuse(column, how).at(&id.into())))
    }

    /// Whether a join's condition equates the patients of its sides.
    pub fn link(&self, on: &Scalar, right: &ColumnSet) -> bool {
        let mut equalities = on.conjuncts().iter().filter_map(|term| term.as_equality_with(right));
        equalities.any(|(_, theirs)| theirs.as_column().is_some_and(|id| self.is_patient(id)))
    }

    /// Whether the rows of `input` that agree on `keys` are of one patient. The rows of many can share a NULL.
    pub fn isolate(&self, keys: &[ColumnId], input: &Rel, schema: &Schema) -> bool {
        let not_null = input.not_null(schema);
        keys.iter().any(|key| self.is_patient(*key) && not_null.contains(key))
    }

    pub fn is_patient(&self, id: ColumnId) -> bool {
        self.0.get(&id).is_some_and(|column| column.privacy == Privacy::Patient)
    }

    /// The identifier that `scalar` is a copy of, if it is one.
    fn identifier_in(&self, scalar: &Scalar) -> Result<Option<&'a Column>> {
        let found = match scalar {
            Scalar::Column(id) => Ok(self.0.get(id).copied()),
            Scalar::IsNull(tested) => self.identifier_in(tested).map(|_| None),
            // Every row is of one patient, so this can tell only the order of that patient's own visits.
            Scalar::Compare(_, left, right) => self.one_of([&**left, &**right]).map(|_| None),
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, choices) => {
                self.one_of(choices)
            }
            Scalar::Case { branches, otherwise } => {
                branches.iter().try_for_each(|(when, _)| self.plain(when))?;
                self.one_of(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            _ => scalar.children().into_iter().try_for_each(|child| self.plain(child)).map(|()| None),
        };
        found.map_err(|refused| refused.at(scalar))
    }

    /// Refuses `scalar` if it is an identifier.
    fn plain(&self, scalar: &Scalar) -> Result<()> {
        let identifier = self.identifier_in(scalar)?;
        identifier.map_or(Ok(()), |column| Err(misuse(column, "computed with, or compared with a constant")))
    }

    /// Of values that are compared or that stand in for one another, all or none must be one identifier.
    fn one_of<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Result<Option<&'a Column>> {
        let values = values.into_iter().filter(|value| !matches!(value, Scalar::Literal(Constant::Null, _)));
        let columns: Vec<_> = values.map(|value| self.identifier_in(value)).collect::<Result<_>>()?;
        let Some(&first) = columns.iter().flatten().next() else { return Ok(None) };
        if !columns.iter().all(|other| other.is_some_and(|other| name_the_same(first, other))) {
            return Err(misuse(first, "compared or mixed with something else"));
        }
        Ok(Some(first))
    }

    fn identifier_from(&self, aggregate: &Aggregate) -> Result<Option<&'a Column>> {
        self.plain(&aggregate.filter)?;
        match aggregate.function {
            AggregateFunction::Count => self.identifier_in(&aggregate.argument).map(|_| None),
            AggregateFunction::Min | AggregateFunction::Max => self.identifier_in(&aggregate.argument),
            _ => self.plain(&aggregate.argument).map(|()| None),
        }
    }
}

fn name_the_same(a: &Column, b: &Column) -> bool {
    a.name == b.name || a.privacy == Privacy::Patient && b.privacy == Privacy::Patient
}

/// Whether a function's frame reaches a given distance along the order.
fn measures_distances(function: &WindowFunction) -> bool {
    use WindowFunction::{Aggregate, FirstValue, LastValue};
    let (Aggregate(_, frame) | FirstValue(_, frame) | LastValue(_, frame)) = function else { return false };
    let is_distance = |end| !matches!(end, Bound::Unbounded | Bound::Offset(0));
    frame.unit == FrameUnit::Range && (is_distance(frame.start) || is_distance(frame.end))
}
