//! Leaves to the client the columns of a large public table that a query only shows.
//!
//! `... JOIN concept c ON c.concept_id = t.code` would bring millions of names into a circuit. If `concept_id` is unique
//! and nothing is computed from the names, the parties return `t.code` in their place, and the client looks up the few
//! that are in the answer. The policy judges that query, which says at least as much.
//!
//! An inner join also drops the rows whose code is unknown. Unless the codes can be listed, that too must wait for the
//! client. It can as long as such a row affects no other: so every aggregate above the join must group by the code, and there is no window function.

use std::collections::BTreeMap;

use trefoil_schema::Table;
use trefoil_schema::vocabulary::{IfMissing, Lookup, LookupOrder};

use super::Resolver;
use super::scan::Scan;
use crate::{ColumnId, ColumnIds, ColumnSet, Comparison, Field, JoinKind, Rel, Scalar, SortKey, Type};

/// A column of an answer that the parties return as a code.
#[derive(Clone, Debug)]
pub struct Name {
    /// Its place in the answer.
    pub place: usize,
    /// What the query asks for there.
    pub field: Field,
    pub lookup: Lookup,
}

/// A join that has been taken out of the tree.
struct Postponed {
    /// The public table, and the place of its unique column.
    table: Table,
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
    resolver: &Resolver,
    ids: &mut ColumnIds,
) -> Option<(Rel, Vec<Field>, Vec<Name>)> {
    let (body, mut keys, offset, limit) = match rel {
        Rel::Sort { input, keys, offset, limit } => (*input, keys, offset, limit),
        body => (body, Vec::new(), 0, None),
    };
    let (mut rel, joins) =
        without_joins(body, fields, resolver, ids).filter(|(_, joins)| !joins.is_empty())?;
    let is_name = |key: &SortKey| joins.iter().any(|join| join.names.contains_key(&key.column));
    // The client can put names before the parties' order, but not choose the first rows by them.
    let by_name: Vec<SortKey> = keys.drain(..keys.iter().take_while(|key| is_name(key)).count()).collect();
    let is_shown = |column: &ColumnId| fields.iter().any(|field| field.column == *column);
    let is_cut = limit.is_some() || offset > 0;
    // The client would not see an unknown code among the rows that are skipped.
    if keys.iter().any(is_name)
        || offset > 0 && joins.iter().any(|join| join.is_inner)
        || is_cut && !by_name.is_empty()
        || !by_name.iter().all(|key| is_shown(&key.column))
    {
        return None;
    }
    if !keys.is_empty() || is_cut {
        rel = Rel::Sort { input: Box::new(rel), keys, offset, limit };
    }
    let (mut coded_fields, mut names) = (fields.to_vec(), Vec::new());
    for (number, field) in fields.iter().enumerate() {
        let Some(join) = joins.iter().find(|join| join.names.contains_key(&field.column)) else { continue };
        let ((place, code), table) = (join.names[&field.column], &join.table);
        let order = by_name.iter().zip(0..).find(|(key, _)| key.column == field.column);
        let lookup = Lookup {
            vocabulary: resolver.schema.vocabulary.as_ref()?.id,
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
        coded_fields[number] = Field { name: field.name.clone(), column: code, declared: None };
        names.push(Name { place: number, field: field.clone(), lookup });
    }
    let codes = joins.iter().flat_map(|join| &join.names).map(|(&name, &(_, code))| (name, code));
    Some((rel.rename(&codes.collect()), coded_fields, names))
}

fn without_joins(
    rel: Rel,
    fields: &[Field],
    resolver: &Resolver,
    ids: &mut ColumnIds,
) -> Option<(Rel, Vec<Postponed>)> {
    let (mut below, mut is_possible) = (Vec::new(), true);
    let node = rel.map_inputs(&mut |input| {
        let (input, joins) = without_joins(input, fields, resolver, ids).unwrap_or_else(|| {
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
    let Some((rows, join)) = Postponed::of(&node, fields, resolver, ids) else { return Some((node, joins)) };
    joins.push(join);
    Some((rows, joins))
}

impl Postponed {
    /// If `node` joins a table by its unique column, and the `fields` show another: the other side's rows, with the codes.
    fn of(
        node: &Rel,
        fields: &[Field],
        resolver: &Resolver,
        ids: &mut ColumnIds,
    ) -> Option<(Rel, Postponed)> {
        let Rel::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on } = node else {
            return None;
        };
        let is_inner = *kind == JoinKind::Inner;
        let either = [(left, right)].into_iter().chain(is_inner.then_some((right, left)));
        either
            .into_iter()
            .find_map(|(rows, public)| Postponed::of_sides(rows, public, is_inner, on, fields, resolver, ids))
    }

    fn of_sides(
        rows: &Rel,
        public: &Rel,
        is_inner: bool,
        on: &Scalar,
        fields: &[Field],
        resolver: &Resolver,
        ids: &mut ColumnIds,
    ) -> Option<(Rel, Postponed)> {
        // If the file cannot be read, reading the table will say so.
        let scan = Scan::of(public, resolver).ok()?.filter(|scan| is_inner || scan.is_whole())?;
        let columns = scan.columns;
        let (code, key) = on.as_equality_with(&public.columns())?;
        let (code, key) = (code.as_column().filter(|id| id.ty() == Type::Integer)?, key.as_column()?);
        let &(_, key_place) = columns.iter().find(|(id, _)| *id == key)?;
        let looked_up = columns.iter().filter(|(id, _)| !is_inner || *id != key);
        let is_shown = looked_up.clone().any(|(id, _)| fields.iter().any(|field| field.column == *id));
        if !is_shown || !scan.is_unique_on(key_place) {
            return None;
        }
        let names: BTreeMap<_, _> =
            looked_up.map(|&(id, place)| (id, (place, ids.fresh(Type::Integer)))).collect();
        // Until all are renamed, the names stay in the tree under their own ids.
        let mut made: Vec<(ColumnId, Scalar)> = names.keys().map(|&name| (name, code.into())).collect();
        let (mut rows, mut codes) = (Rel::clone(rows), ColumnSet::from([code]));
        if is_inner {
            rows = if scan.is_whole_and_large() {
                rows.filter(!Scalar::from(code).is_null())
            } else {
                let (listed, names) = public.duplicate(ids);
                rows.join(
                    JoinKind::Semi,
                    listed,
                    Scalar::from(code).compare(Comparison::Eq, names[&key].into()),
                )
            };
            made.push((key, code.into()));
            codes.insert(key);
        }
        let join = Postponed { table: scan.table.clone(), key: key_place, is_inner, codes, names };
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
