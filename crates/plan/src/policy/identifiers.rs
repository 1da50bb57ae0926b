//! Identifiers may be joined on, partitioned by and counted. Nothing else may depend on their values.
//!
//! Since the only other thing allowed is to copy one, no disguise can get its value into a column that is
//! not known to be an identifier.

use trefoil_sql::{Aggregate, AggregateFunction, Constant, Function, WindowFunction};

use super::*;

pub(super) fn misuse(name: &str, how: &str) -> PlanError {
    let help = format!("{name} may be joined on, partitioned by and counted, and nothing more");
    refusal(format!("the identifier {name} is {how}"), &help)
}

impl<'a> Guard<'a> {
    /// Checks how `node` uses identifiers, and notes which of the columns that it makes are ones.
    pub(super) fn follow_identifiers(&mut self, node: &Rel) -> Result<()> {
        let mut made = Vec::new();
        match node {
            Rel::Scan { table, columns } => {
                let stored =
                    columns.iter().map(|&(id, place)| (id, &self.schema.tables[*table].columns[place]));
                let found = stored.filter(|(_, column)| self.schema.is_identifier(column));
                made.extend(found.map(|(id, column)| (id, Some(column.name.as_str()))));
            }
            Rel::Project { columns, .. } => made = each(columns, |value| self.identifier_in(value))?,
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                made = each(aggregates, |aggregate| self.identifier_from(aggregate))?;
            }
            Rel::Window { functions, .. } => {
                made = each(functions, |function| match function {
                    WindowFunction::Aggregate(aggregate, _) => self.identifier_from(aggregate),
                    copying => self.one_of(copying.scalars()),
                })?;
            }
            Rel::UnionAll { columns, .. } => {
                made = each(columns, |sources| {
                    self.one_of(&sources.iter().map(|&id| id.into()).collect::<Vec<_>>())
                })?;
            }
            Rel::Sort { keys, .. } => {
                if let Some(name) = keys.iter().find_map(|key| self.identifiers.get(&key.column)) {
                    return Err(misuse(name, "ordered by"));
                }
            }
            Rel::Values { .. } | Rel::Filter { .. } | Rel::Join { .. } => {}
        }
        if let Rel::Filter { predicate: condition, .. } | Rel::Join { on: condition, .. } = node {
            self.plain(condition)?;
        }
        self.identifiers.extend(made.into_iter().filter_map(|(id, name)| Some((id, name?))));
        Ok(())
    }

    /// The identifier that `scalar` is a copy of, if it is one.
    fn identifier_in(&self, scalar: &Scalar) -> Result<Option<&'a str>> {
        match scalar {
            Scalar::Column(id) => Ok(self.identifiers.get(id).copied()),
            Scalar::IsNull(tested) => self.identifier_in(tested).map(|_| None),
            Scalar::Compare(_, left, right) => self.one_of([&**left, &**right]).map(|_| None),
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, choices) => {
                self.one_of(choices)
            }
            Scalar::Case { branches, otherwise } => {
                branches.iter().try_for_each(|(when, _)| self.plain(when))?;
                self.one_of(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            _ => scalar.children().into_iter().try_for_each(|child| self.plain(child)).map(|()| None),
        }
    }

    /// Refuses `scalar` if it is an identifier.
    fn plain(&self, scalar: &Scalar) -> Result<()> {
        self.identifier_in(scalar)?
            .map_or(Ok(()), |name| Err(misuse(name, "computed with, or compared with a constant")))
    }

    /// Of values that are compared or that stand in for one another, all or none must be one identifier.
    fn one_of<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Result<Option<&'a str>> {
        let values = values.into_iter().filter(|value| !matches!(value, Scalar::Literal(Constant::Null, _)));
        let names: Vec<_> = values.map(|value| self.identifier_in(value)).collect::<Result<_>>()?;
        match names.iter().flatten().next() {
            Some(name) if names.iter().any(|other| *other != Some(name)) => {
                Err(misuse(name, "compared or mixed with something else"))
            }
            name => Ok(name.copied()),
        }
    }

    fn identifier_from(&self, aggregate: &Aggregate) -> Result<Option<&'a str>> {
        self.plain(&aggregate.filter)?;
        match aggregate.function {
            AggregateFunction::Count => self.identifier_in(&aggregate.argument).map(|_| None),
            AggregateFunction::Min | AggregateFunction::Max => self.identifier_in(&aggregate.argument),
            _ => self.plain(&aggregate.argument).map(|()| None),
        }
    }
}

fn each<T, R>(columns: &[(ColumnId, T)], find: impl Fn(&T) -> Result<R>) -> Result<Vec<(ColumnId, R)>> {
    columns.iter().map(|(id, definition)| Ok((*id, find(definition)?))).collect()
}
