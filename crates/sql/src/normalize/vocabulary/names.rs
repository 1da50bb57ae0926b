//! Leaves to the client the columns of a large public table that a query only shows.
//!
//! `... JOIN concept c ON c.concept_id = t.code` would bring millions of names into a circuit. If `concept_id` is unique
//! and nothing is computed from the names, the parties return `t.code` in their place, and the client looks up the few
//! that are in the answer. The policy judges that query, which says at least as much.
//!
//! An inner join also drops the rows whose code is unknown. That can wait for the client as long as such a row affects no
//! other: so every aggregate above the join must group by the code, and there is no window function.

use std::collections::BTreeMap;

use trefoil_schema::Schema;
use trefoil_schema::vocabulary::{IfMissing, Lookup, LookupOrder};

use super::scan::Scan;
use crate::{ColumnId, ColumnIds, ColumnSet, Field, JoinKind, Rel, Scalar, SortKey, Type};

/// A join that has been taken out of the tree.
struct Postponed {
    /// The public table, by its place among the schema's public ones, and the place of its unique column.
    reference: usize,
    key: usize,
    is_inner: bool,
    /// The columns that tell its matches apart.
    codes: ColumnSet,
    /// The table's columns that the tree now lacks, with their places, and the column that holds the code for each.
    names: BTreeMap<ColumnId, (usize, ColumnId)>,
}

/// The tree without its joins to large tables, and the fields that go with it. `None` if one of them cannot wait.
pub(super) fn postpone(
    rel: Rel,
    fields: &[Field],
    schema: &Schema,
    ids: &mut ColumnIds,
) -> Option<(Rel, Vec<Field>)> {
    let (body, mut keys, limit) = match rel {
        Rel::Sort { input, keys, offset: 0, limit } => (*input, keys, limit),
        body => (body, Vec::new(), None),
    };
    let (mut rel, joins) = without_joins(body, schema, ids)?;
    let is_name = |key: &SortKey| joins.iter().any(|join| join.names.contains_key(&key.column));
    // The client can put names before the parties' order, but not choose the first rows by them.
    let by_name: Vec<SortKey> = keys.drain(..keys.iter().take_while(|key| is_name(key)).count()).collect();
    let is_shown = |column: &ColumnId| fields.iter().any(|field| field.column == *column);
    if keys.iter().any(is_name)
        || limit.is_some() && !by_name.is_empty()
        || !by_name.iter().all(|key| is_shown(&key.column))
        || !joins.iter().all(|join| join.names.keys().any(is_shown))
    {
        return None;
    }
    if !keys.is_empty() || limit.is_some() {
        rel = Rel::Sort { input: Box::new(rel), keys, offset: 0, limit };
    }
    let field = |field: &Field| {
        let Some(join) = joins.iter().find(|join| join.names.contains_key(&field.column)) else {
            return Some(field.clone());
        };
        let ((place, code), table) = (join.names[&field.column], &schema.references[join.reference].table);
        let order = by_name.iter().zip(0..).find(|(key, _)| key.column == field.column);
        let lookup = Lookup {
            vocabulary: schema.vocabulary.as_ref()?.id,
            table: table.name.clone(),
            key: table.columns[join.key].name.clone(),
            column: table.columns[place].name.clone(),
            ty: table.columns[place].ty,
            if_missing: match (join.is_inner, limit) {
                (false, _) => IfMissing::Null,
                (true, None) => IfMissing::DropRow,
                (true, Some(_)) => IfMissing::Fail,
            },
            order: order.map(|(key, rank)| LookupOrder {
                rank,
                descending: key.descending,
                nulls_first: key.nulls_first,
            }),
        };
        Some(Field { name: field.name.clone(), column: code, declared: None, lookup: Some(lookup) })
    };
    let codes = joins.iter().flat_map(|join| &join.names).map(|(&name, &(_, code))| (name, code));
    Some((rel.rename(&codes.collect()), fields.iter().map(field).collect::<Option<_>>()?))
}

fn without_joins(rel: Rel, schema: &Schema, ids: &mut ColumnIds) -> Option<(Rel, Vec<Postponed>)> {
    let (mut below, mut is_possible) = (Vec::new(), true);
    let node = rel.map_inputs(&mut |input| {
        let (input, joins) = without_joins(input, schema, ids).unwrap_or_else(|| {
            is_possible = false;
            (Rel::one_row(), Vec::new())
        });
        below.push(joins);
        input
    });
    let is_right_hidden =
        matches!(&node, Rel::Join { kind, .. } if *kind != JoinKind::Inner && !below[1].is_empty());
    let mut joins: Vec<Postponed> = below.into_iter().flatten().collect();
    if !is_possible || is_right_hidden || !joins.iter().all(|join| join.can_wait_beyond(&node)) {
        return None;
    }
    let Some((rows, join)) = Postponed::of(&node, schema, ids) else { return Some((node, joins)) };
    joins.push(join);
    Some((rows, joins))
}

impl Postponed {
    /// If `node` joins a whole large table by its unique column: the other side's rows, with the codes.
    fn of(node: &Rel, schema: &Schema, ids: &mut ColumnIds) -> Option<(Rel, Postponed)> {
        let Rel::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } = node else {
            return None;
        };
        let is_inner = *kind == JoinKind::Inner;
        let is_large = |side: &Rel| Scan::of(side, schema).is_some_and(|scan| scan.is_whole_and_large());
        let (rows, public) = if is_inner && is_large(left) { (right, left) } else { (left, right) };
        let (Rel::Scan { table, columns }, true) = (&**public, is_large(public)) else { return None };
        let (code, key) = on.as_equality_with(&public.columns())?;
        let (code, key) = (code.as_column().filter(|id| id.ty() == Type::Integer)?, key.as_column()?);
        let &(_, key_place) = columns.iter().find(|(id, _)| *id == key)?;
        if !Scan::of(public, schema)?.is_unique_on(key_place) {
            return None;
        }
        let looked_up = columns.iter().filter(|(id, _)| !is_inner || *id != key);
        let names: BTreeMap<_, _> =
            looked_up.map(|&(id, place)| (id, (place, ids.fresh(Type::Integer)))).collect();
        // Until all are renamed, the names stay in the tree under their own ids.
        let mut made: Vec<(ColumnId, Scalar)> = names.keys().map(|&name| (name, code.into())).collect();
        let (mut rows, mut codes) = (Rel::clone(rows), ColumnSet::from([code]));
        if is_inner {
            rows = rows.filter(!Scalar::from(code).is_null());
            made.push((key, code.into()));
            codes.insert(key);
        }
        let join =
            Postponed { reference: table - schema.tables.len(), key: key_place, is_inner, codes, names };
        Some((rows.extend(made), join))
    }

    /// Whether `node`, which is above the join, gives the same with codes for names, and with rows of unknown codes.
    fn can_wait_beyond(&self, node: &Rel) -> bool {
        let reads_no_name = |scalar: &Scalar| scalar.columns().iter().all(|id| !self.names.contains_key(id));
        match node {
            Rel::Project { columns, .. } => {
                columns.iter().all(|(id, value)| value.as_column() == Some(*id) || reads_no_name(value))
            }
            Rel::Aggregate { keys, .. } if !keys.iter().any(|key| self.codes.contains(key)) => false,
            Rel::Join { kind: JoinKind::Full, .. } => false,
            Rel::Aggregate { .. } | Rel::Filter { .. } | Rel::Join { .. } => {
                node.scalars().into_iter().all(reads_no_name)
            }
            _ => false,
        }
    }
}
