//! How many digits a `numeric` has after its point: its *scale*.
//!
//! A quotient keeps no fewer than its operands have, so its value depends on their scales, and those can differ from row
//! to row. An expression's scale is therefore an expression too. That of a column is worked out only if it is asked
//! for, and then travels in a column of its own.

use super::*;

/// The scale of `value`, in the rows where it is not NULL. It asks for those of columns by [`Function::ScaleOf`].
pub(super) fn of(value: &Scalar) -> Scalar {
    let fixed = Scalar::integer(value.ty().scale().unwrap_or(0).into());
    let case = |branches, otherwise| Scalar::Case { branches, otherwise: Box::new(otherwise) };
    simplify(match value {
        _ if !value.ty().is_number() => fixed,
        Scalar::Column(_) => Scalar::Call(Function::ScaleOf, vec![value.clone()]),
        // Such a cast only makes room. One that the query asks for is `with_scale`.
        Scalar::Cast(from, to)
            if to.scale().is_none_or(|to| from.ty().scale().is_some_and(|from| from <= to)) =>
        {
            of(from)
        }
        Scalar::Arithmetic(Arithmetic::Multiply, a, b) => of(a).arithmetic(Arithmetic::Add, of(b)),
        Scalar::Arithmetic(Arithmetic::Divide, ..) => fixed,
        Scalar::Arithmetic(_, a, b) => Scalar::Call(Function::Greatest, vec![of(a), of(b)]),
        Scalar::Case { branches, otherwise } => {
            let mut branches: Vec<_> = branches.iter().map(|(when, then)| (when.clone(), of(then))).collect();
            let is_null = **otherwise == Scalar::null(otherwise.ty());
            let last = branches.pop_if(|_| is_null).map_or_else(|| of(otherwise), |last| last.1);
            case(branches, last)
        }
        Scalar::Call(function @ (Function::Coalesce | Function::Least | Function::Greatest), choices) => {
            let is_chosen = |choice: &Scalar| match function {
                Function::Coalesce => !choice.clone().is_null(),
                _ => choice.clone().compare(Comparison::Eq, value.clone()),
            };
            let (last, others) = choices.split_last().expect("there is a choice");
            case(others.iter().map(|choice| (is_chosen(choice), of(choice))).collect(), of(last))
        }
        Scalar::Call(Function::Abs, operands) => of(&operands[0]),
        Scalar::Call(Function::WithScale, operands) => operands[1].clone(),
        Scalar::Call(Function::Numeric(operation), operands) => {
            Scalar::Call(Function::Scale(*operation), operands.clone())
        }
        _ => fixed,
    })
}

/// `value`, known to have this scale.
pub(crate) fn with_scale(value: Scalar, scale: Scalar) -> Scalar {
    if of(&value) == scale { value } else { Scalar::Call(Function::WithScale, vec![value, scale]) }
}

/// The scale of each of some columns: a literal, or another column.
pub(crate) type Scales = BTreeMap<ColumnId, Scalar>;

/// Answers every [`Function::ScaleOf`] in `rel`, and gives the scales of those of its columns that are `wanted`.
pub(super) fn provide(mut rel: Rel, wanted: &ColumnSet, ids: &mut ColumnIds) -> (Rel, Scales) {
    let (made, mut below) = (rel.columns_made(), wanted.clone());
    let own: Vec<ColumnId> = made.iter().copied().filter(|id| below.remove(id)).collect();
    let sources: Vec<Vec<Scalar>> =
        own.iter().map(|&id| sources(&rel, id).iter().map(of).collect()).collect();
    for scalar in rel.scalars().into_iter().chain(sources.iter().flatten()) {
        scalar.walk(&mut |node| {
            if let Scalar::Call(Function::ScaleOf, asked) = node {
                below.extend(asked[0].columns());
            }
        });
    }
    let mut scales = Scales::new();
    rel = rel.map_inputs(&mut |input| {
        let theirs = if below.is_empty() { ColumnSet::new() } else { &below & &input.columns() };
        let (input, found) = provide(input, &theirs, ids);
        scales.extend(found);
        input
    });
    let answer = |scalar| answered(scalar, &scales);
    rel = rel.map_scalars(&mut |scalar| answer(scalar));
    let (mut found, mut on_top) = (Scales::new(), Vec::new());
    for (&id, sources) in own.iter().zip(sources) {
        let sources: Vec<Scalar> = sources.into_iter().map(|scale| simplify(answer(scale))).collect();
        let scale = match &sources[..] {
            [] => Scalar::integer(id.ty().scale().unwrap_or(0).into()),
            [first @ Scalar::Literal(..), others @ ..] if others.iter().all(|other| other == first) => {
                first.clone()
            }
            _ => added(&mut rel, id, sources, ids),
        };
        found.insert(id, scale);
    }
    for (&id, scale) in scales.iter().filter(|(id, _)| wanted.contains(id) && !own.contains(id)) {
        found.insert(id, passed_on(&mut rel, scale.clone(), ids));
    }
    for scale in found.values_mut().filter(|scale| matches!(scale, Scalar::Call(..))) {
        let id = ids.fresh(Type::Integer);
        on_top.push((id, std::mem::replace(scale, id.into())));
    }
    (rel.extend(on_top), found)
}

/// The scales of those columns, anywhere in `rel`, that are known to have the same one in every row.
pub(crate) fn fixed(rel: &Rel) -> Scales {
    fn known(scalar: Scalar, scales: &Scales) -> Scalar {
        let answer = match &scalar {
            Scalar::Call(Function::ScaleOf, asked) => asked[0].as_column().and_then(|id| scales.get(&id)),
            _ => None,
        };
        answer.cloned().unwrap_or_else(|| scalar.map_children(&mut |child| known(child, scales)))
    }
    let mut scales: Scales = rel.inputs().into_iter().flat_map(fixed).collect();
    for id in rel.columns_made().into_iter().filter(|id| id.ty().is_number()) {
        let mut sources = sources(rel, id).into_iter().map(|source| simplify(known(of(&source), &scales)));
        let first = sources.next().unwrap_or(Scalar::integer(id.ty().scale().unwrap_or(0).into()));
        if matches!(first, Scalar::Literal(..)) && sources.all(|other| other == first) {
            scales.insert(id, first);
        }
    }
    scales
}

fn answered(scalar: Scalar, scales: &Scales) -> Scalar {
    match scalar {
        Scalar::Call(Function::ScaleOf, asked) => match asked[0].as_column() {
            Some(id) => scales[&id].clone(),
            None => answered(of(&asked[0]), scales),
        },
        other => other.map_children(&mut |child| answered(child, scales)),
    }
}

/// The values from which the column `id`, which `node` makes, has its scale. None, if its type says it.
fn sources(node: &Rel, id: ColumnId) -> Vec<Scalar> {
    let of_aggregate = |aggregate: &Aggregate| match aggregate.function {
        AggregateFunction::Count => Vec::new(),
        _ => vec![aggregate.argument.clone()],
    };
    match node {
        Rel::Project { columns, .. } => vec![definition(columns, id).clone()],
        Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
            of_aggregate(definition(aggregates, id))
        }
        Rel::Window { functions, .. } => match definition(functions, id) {
            WindowFunction::Aggregate(aggregate, _) => of_aggregate(aggregate),
            WindowFunction::Adjustment(_) => Vec::new(),
            other => other.scalars().into_iter().cloned().collect(),
        },
        Rel::UnionAll { columns, .. } => {
            definition(columns, id).iter().map(|&source| source.into()).collect()
        }
        _ => Vec::new(),
    }
}

/// Has `node` work out the scale of its column `id`, given the scales of that column's [`sources`].
fn added(node: &mut Rel, id: ColumnId, mut scales: Vec<Scalar>, ids: &mut ColumnIds) -> Scalar {
    let new = match node {
        Rel::Project { columns, .. } => push(columns, Type::Integer, scales.remove(0), ids),
        Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
            let aggregate = of_aggregate(definition(aggregates, id), scales.remove(0));
            push(aggregates, aggregate.ty(), aggregate, ids)
        }
        Rel::Window { functions, .. } => {
            let mut function = definition(functions, id).clone();
            match &mut function {
                WindowFunction::Aggregate(aggregate, _) => {
                    *aggregate = of_aggregate(aggregate, scales.remove(0))
                }
                other => {
                    other.scalars_mut().into_iter().zip(scales).for_each(|(value, scale)| *value = scale)
                }
            }
            push(functions, function.ty(), function, ids)
        }
        Rel::UnionAll { inputs, columns } => {
            let sources = inputs.iter_mut().zip(scales).map(|(input, scale)| input.materialize(scale, ids));
            let sources = sources.collect();
            push(columns, Type::Integer, sources, ids)
        }
        _ => unreachable!("no other node makes a column of a scale that varies"),
    };
    if new.ty() == Type::Integer { new.into() } else { Scalar::Call(Function::Tag, vec![new.into()]) }
}

/// A total has the greatest scale of its terms. An extreme or a percentile has that of the row that it comes from.
fn of_aggregate(aggregate: &Aggregate, scale: Scalar) -> Aggregate {
    use AggregateFunction::*;
    let value = aggregate.argument.clone();
    match aggregate.function {
        Min | Max | PercentileDisc { .. } => {
            Aggregate { argument: Scalar::Call(Function::Tagged, vec![value, scale]), ..aggregate.clone() }
        }
        _ => Aggregate { filter: aggregate.filter.clone(), ..Aggregate::greatest_scale(value, scale) },
    }
}

/// The scale of a column that `node` has from its input, where it is `scale`.
fn passed_on(node: &mut Rel, scale: Scalar, ids: &mut ColumnIds) -> Scalar {
    let Some(column) = scale.as_column() else { return scale };
    match node {
        Rel::Project { columns, .. } if columns.iter().all(|(id, _)| *id != column) => {
            columns.push((column, scale.clone()));
            scale
        }
        // Of equal keys with different scales, PostgreSQL keeps whichever its plan meets first.
        Rel::Aggregate { aggregates, .. } => {
            push(aggregates, Type::Integer, Aggregate::greatest_scale(scale.clone(), scale), ids).into()
        }
        _ => scale,
    }
}

fn definition<T>(columns: &[(ColumnId, T)], id: ColumnId) -> &T {
    &columns.iter().find(|(made, _)| *made == id).expect("the node makes the column").1
}

fn push<T>(columns: &mut Vec<(ColumnId, T)>, ty: Type, definition: T, ids: &mut ColumnIds) -> ColumnId {
    let id = ids.fresh(ty);
    columns.push((id, definition));
    id
}
