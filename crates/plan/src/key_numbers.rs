//! Whether a query can read each key's number in place of the key.
//!
//! The keys of a timeline are numbered in their order, in less than half the bits of a 64-bit token. The number does
//! as well wherever keys are only compared with each other, grouped, ordered or counted.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_policy::Guarded;
use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnIds, Field, Frame, FrameUnit, Function, JoinKind,
    Rel, Scalar, Type, WindowFunction,
};

use crate::timeline::logical::scalars::is_null;

/// If it can: the query in which a table's own filter, which alone needs the key itself, reads that [once more](is_token).
pub fn with_tokens(
    query: &Guarded,
    fields: &[Field],
    schema: &Schema,
    ids: &mut ColumnIds,
) -> Option<Guarded> {
    let mut uses = Uses { schema, contents: BTreeMap::new(), shared: BTreeSet::new() };
    let mut query = query.clone();
    for rel in query.withholding.iter_mut().map(|(count, _)| count).chain([&mut query.rel]) {
        *rel = rel.take().rewrite(&mut |node| uses.with_token(node, ids));
        uses.relation(rel)?;
    }
    fields.iter().try_for_each(|field| uses.plain(&field.column.into()))?;
    Some(query)
}

/// Whether a column of `rel` may hold the numbers of keys. A set numbers its keys otherwise than the timeline does.
pub fn may_leave(rel: &Rel, schema: &Schema) -> bool {
    let mut uses = Uses { schema, contents: BTreeMap::new(), shared: BTreeSet::new() };
    uses.relation(rel).is_none() || rel.columns().into_iter().any(|id| uses.plain(&id.into()).is_none())
}

/// Whether a scan in `rel` reads its table's key as this column.
pub fn is_key(rel: &Rel, id: ColumnId, schema: &Schema) -> bool {
    match rel {
        Rel::Scan { table, columns } => {
            schema.tables[*table].key_column.is_some_and(|key| columns.contains(&(id, key)))
        }
        _ => rel.inputs().into_iter().any(|input| is_key(input, id, schema)),
    }
}

/// Whether this column of a table is a key that has a number.
pub fn is_numbered(schema: &Schema, table: usize, (id, column): (ColumnId, usize)) -> bool {
    schema.tables[table].key_column == Some(column) && id.ty() == Type::Integer
}

/// Whether one of a scan's `columns` is the key itself and not its number, since the scan has read that before. Unlike a
/// column's id, that holds in any copy of the tree.
pub fn is_token(schema: &Schema, table: usize, columns: &[(ColumnId, usize)], id: ColumnId) -> bool {
    columns.iter().filter(|&&it| is_numbered(schema, table, it)).skip(1).any(|(own, _)| *own == id)
}

/// What an expression holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Null,
    Plain,
    /// Keys of this table group.
    Keys(usize),
}

/// Each method gives `None` if it meets a use for which the number will not do.
struct Uses<'a> {
    schema: &'a Schema,
    contents: BTreeMap<ColumnId, Content>,
    /// The shared relations that have been gone through.
    shared: BTreeSet<usize>,
}

impl Uses<'_> {
    /// A table's own filter, reading the key by a column of its own.
    fn with_token(&self, mut node: Rel, ids: &mut ColumnIds) -> Rel {
        if let Rel::Filter { input, predicate } = &mut node
            && let Rel::Scan { table, columns } = &mut **input
            && let Some(&(key, column)) = columns
                .iter()
                .find(|&&it| is_numbered(self.schema, *table, it) && predicate.columns().contains(&it.0))
        {
            let token = ids.fresh(key.ty());
            *predicate = predicate.clone().rename(&[(key, token)].into());
            columns.push((token, column));
        }
        node
    }

    fn relation(&mut self, rel: &Rel) -> Option<()> {
        rel.inputs().into_iter().try_for_each(|input| self.relation(input))?;
        let mut made = Vec::new();
        match rel {
            Rel::Shared { source, columns } => {
                if self.shared.insert(source.number) {
                    self.relation(&source.rel)?;
                }
                made.extend(columns.iter().filter_map(|(id, own)| Some((*id, *self.contents.get(own)?))));
            }
            Rel::Values { .. } | Rel::Sort { .. } => {}
            Rel::Scan { table, columns } => {
                let keys = columns.iter().filter(|&&it| {
                    is_numbered(self.schema, *table, it) && !is_token(self.schema, *table, columns, it.0)
                });
                made.extend(keys.map(|(id, _)| (*id, Content::Keys(self.schema.tables[*table].table_group))));
            }
            Rel::Filter { predicate, .. } => self.plain(predicate)?,
            Rel::Project { columns, .. } => {
                for (id, value) in columns {
                    made.push((*id, self.scalar(value)?));
                }
            }
            Rel::Aggregate { aggregates, .. } => made = self.aggregates(aggregates)?,
            Rel::Join { kind, on, .. } => {
                self.plain(on)?;
                if let JoinKind::Group(aggregates) = kind {
                    made = self.aggregates(aggregates)?;
                }
            }
            Rel::Window { order, functions, .. } => {
                for (id, function) in functions {
                    if measures_its_order(function) {
                        self.plain(&order.first()?.column.into())?;
                    }
                    made.push((
                        *id,
                        match function {
                            WindowFunction::Aggregate(call, _) => self.aggregate(call)?,
                            WindowFunction::Adjustment(call) => call
                                .arguments()
                                .iter()
                                .try_for_each(|argument| self.plain(argument))
                                .map(|()| Content::Plain)?,
                            _ => self.common(function.scalars())?,
                        },
                    ));
                }
            }
            Rel::UnionAll { columns, .. } => {
                for (id, sources) in columns {
                    made.push((
                        *id,
                        self.common(&Vec::from_iter(sources.iter().copied().map(Scalar::from)))?,
                    ));
                }
            }
        }
        self.contents.extend(made);
        Some(())
    }

    fn aggregates(&self, calls: &[(ColumnId, Aggregate)]) -> Option<Vec<(ColumnId, Content)>> {
        calls.iter().map(|(id, call)| Some((*id, self.aggregate(call)?))).collect()
    }

    fn aggregate(&self, call: &Aggregate) -> Option<Content> {
        self.plain(&call.filter)?;
        match call.function {
            AggregateFunction::Min | AggregateFunction::Max => self.scalar(&call.argument),
            AggregateFunction::Count => self.scalar(&call.argument).and(Some(Content::Plain)),
            _ => self.plain(&call.argument).and(Some(Content::Plain)),
        }
    }

    fn scalar(&self, scalar: &Scalar) -> Option<Content> {
        match scalar {
            _ if is_null(scalar) => Some(Content::Null),
            Scalar::Column(id) => Some(self.contents.get(id).copied().unwrap_or(Content::Plain)),
            Scalar::Compare(..) | Scalar::IsNull(_) => {
                self.common(scalar.children()).and(Some(Content::Plain))
            }
            Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, values) => {
                self.common(values)
            }
            Scalar::Case { branches, otherwise } => {
                branches.iter().try_for_each(|(when, _)| self.plain(when))?;
                self.common(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            _ => scalar
                .children()
                .into_iter()
                .try_for_each(|child| self.plain(child))
                .and(Some(Content::Plain)),
        }
    }

    fn plain(&self, scalar: &Scalar) -> Option<()> {
        (!matches!(self.scalar(scalar)?, Content::Keys(_))).then_some(())
    }

    /// What all of the `values` hold that are not NULL.
    fn common<'s>(&self, values: impl IntoIterator<Item = &'s Scalar>) -> Option<Content> {
        values.into_iter().try_fold(Content::Null, |common, value| match (common, self.scalar(value)?) {
            (Content::Null, only) | (only, Content::Null) => Some(only),
            (common, own) => (common == own).then_some(own),
        })
    }
}

/// Whether the function's frame reaches some distance along the values of its order.
fn measures_its_order(function: &WindowFunction) -> bool {
    use WindowFunction::{Aggregate, FirstValue, LastValue};
    let (Aggregate(_, frame) | FirstValue(_, frame) | LastValue(_, frame)) = function else { return false };
    let Frame { unit, start, end } = *frame;
    unit == FrameUnit::Range
        && [start, end].iter().any(|end| !matches!(end, Bound::Unbounded | Bound::Offset(0)))
}
