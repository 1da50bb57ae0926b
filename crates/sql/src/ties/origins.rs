//! Knows the copies of a relation by where their columns come from.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Choice;
use super::numbering::Numbers;
use crate::*;

/// What a column is made of, in terms of the origins of other columns.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Definition {
    Stored { table: usize, column: usize },
    Listed(Vec<Constant>),
    Computed(Scalar),
    Matched(Scalar),
    Aggregate(Aggregate),
    Window(WindowFunction, Vec<SortKey>),
    Union(Vec<ColumnId>),
}

/// Gives each column an *origin*, which it has in common with its counterparts in all copies.
#[derive(Default)]
pub(super) struct Origins {
    /// Origins are numbered apart from the query's columns.
    ids: ColumnIds,
    defined: BTreeMap<(Definition, Type), ColumnId>,
    pub(super) of: BTreeMap<ColumnId, ColumnId>,
    /// The order in which the columns were met. It tells apart those of one origin, as in a self-join.
    pub(super) places: BTreeMap<ColumnId, usize>,
    formulas: BTreeMap<ColumnId, Scalar>,
    pub(super) numbers: Numbers,
    pub(super) shared: BTreeMap<usize, Arc<SharedRel>>,
}

/// What the copies of a [`Choice`] have in common: its order and function, in terms of origins. A correlated
/// subquery can give each another partition.
pub(super) type Kind = (Vec<SortKey>, WindowFunction);

impl Origins {
    pub(super) fn new(rel: &Rel, numbers: Numbers) -> Origins {
        let mut origins = Origins { numbers, ..Origins::default() };
        origins.follow(rel);
        origins
    }

    fn follow(&mut self, node: &Rel) {
        node.inputs().into_iter().for_each(|input| self.follow(input));
        match node {
            Rel::Scan { table, columns } => {
                columns
                    .iter()
                    .for_each(|&(id, column)| self.define(id, Definition::Stored { table: *table, column }));
            }
            Rel::Values { columns, rows } => {
                for (place, &id) in columns.iter().enumerate() {
                    self.define(id, Definition::Listed(rows.iter().map(|row| row[place].clone()).collect()));
                }
            }
            Rel::Shared { source, columns } if source.stored.is_some() => {
                for &(id, own) in columns {
                    self.define(id, Definition::Stored { table: source.number, column: own.number as usize });
                }
            }
            Rel::Shared { source, columns } => {
                if self.shared.insert(source.number, source.clone()).is_none() {
                    self.follow(&source.rel);
                }
                columns.iter().for_each(|&(id, own)| self.note(id, self.of[&own]));
            }
            Rel::Project { columns, .. } => columns.iter().for_each(|(id, value)| self.compute(*id, value)),
            Rel::Join { kind: JoinKind::Mark(mark), on, .. } => {
                self.define(*mark, Definition::Matched(on.clone().rename(&self.of)));
            }
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                for (id, mut aggregate) in aggregates.iter().cloned() {
                    self.rename(aggregate.scalars_mut());
                    self.define(id, Definition::Aggregate(aggregate));
                }
            }
            Rel::Window { order, functions, .. } => {
                for (id, function) in functions {
                    self.define(*id, Definition::Window(self.function(function), self.order(order)));
                }
            }
            Rel::UnionAll { columns, .. } => {
                for (id, sources) in columns {
                    self.define(
                        *id,
                        Definition::Union(sources.iter().map(|source| self.of[source]).collect()),
                    );
                }
            }
            Rel::Filter { .. } | Rel::Join { .. } | Rel::Sort { .. } => {}
        }
    }

    fn compute(&mut self, id: ColumnId, value: &Scalar) {
        match value.as_column() {
            Some(same) if same == id => return,
            Some(other) => self.note(id, self.of[&other]),
            None => self.define(id, Definition::Computed(value.clone().rename(&self.of))),
        }
        self.formulas.insert(id, value.clone());
    }

    fn define(&mut self, id: ColumnId, definition: Definition) {
        let origin = *self.defined.entry((definition, id.ty())).or_insert_with(|| self.ids.fresh(id.ty()));
        self.note(id, origin);
    }

    fn note(&mut self, id: ColumnId, origin: ColumnId) {
        self.of.insert(id, origin);
        self.places.insert(id, self.places.len());
    }

    fn rename(&self, scalars: Vec<&mut Scalar>) {
        scalars.into_iter().for_each(|scalar| *scalar = scalar.clone().rename(&self.of));
    }

    fn function(&self, function: &WindowFunction) -> WindowFunction {
        let mut function = function.clone();
        self.rename(function.scalars_mut());
        function
    }

    fn order(&self, keys: &[SortKey]) -> Vec<SortKey> {
        keys.iter().map(|key| SortKey { column: self.of[&key.column], ..*key }).collect()
    }

    pub(super) fn kind(&self, choice: &Choice<'_>) -> Kind {
        (self.order(choice.order), self.function(choice.function))
    }

    /// Columns among those `at_hand` that decide `columns`. Where there is a choice, none is a mere copy, a fraction,
    /// or a value that can fail, which might then be computed for a row that nobody takes.
    pub(super) fn deciding(&self, columns: ColumnSet, at_hand: &ColumnSet) -> ColumnSet {
        let (mut open, mut deciding) = (columns, ColumnSet::new());
        while let Some(id) = open.pop_last() {
            let is_unfit = |value: &Scalar| {
                value.as_column().is_some() || value.ty() == Type::Double || value.can_fail()
            };
            match self.formulas.get(&id).filter(|value| is_unfit(value) && value.reads_only(at_hand)) {
                Some(value) => open.extend(value.columns()),
                None => deciding.extend([id]),
            }
        }
        deciding
    }
}
