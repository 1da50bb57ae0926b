//! Lets a window meet peers in the order in which an earlier one did.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Choice, depends_on_ties};
use crate::*;

/// Gives each window with open ties a row number, which goes up the tree with the columns that depend on its order.
pub(super) struct Numbering<'i> {
    ids: &'i mut ColumnIds,
    /// For each such column, those numbers. A number is its own.
    pub(super) numbers: Numbers,
    shared: BTreeMap<usize, Arc<SharedRel>>,
}

pub(super) type Numbers = BTreeMap<ColumnId, ColumnSet>;

pub(super) fn numbers_of(numbers: &Numbers, columns: &ColumnSet) -> ColumnSet {
    columns.iter().filter_map(|id| numbers.get(id)).flatten().copied().collect()
}

impl<'i> Numbering<'i> {
    pub(super) fn new(ids: &'i mut ColumnIds) -> Self {
        Numbering { ids, numbers: Numbers::new(), shared: BTreeMap::new() }
    }

    pub(super) fn numbered(&mut self, rel: Rel) -> Rel {
        rel.rewrite(&mut |mut node| {
            let is_open = Choice::of(&node).is_some();
            match &mut node {
                Rel::Window { functions, .. } if is_open => self.number(functions),
                Rel::Project { input, columns } => self.pass_on(input, columns),
                Rel::Shared { source, columns } if source.stored.is_none() => {
                    self.read_shared(source, columns)
                }
                _ => {}
            }
            node
        })
    }

    fn number(&mut self, functions: &mut Vec<(ColumnId, WindowFunction)>) {
        let known = functions.iter().find(|(_, function)| *function == WindowFunction::RowNumber);
        let number = known.map(|(id, _)| *id).unwrap_or_else(|| {
            let id = self.ids.fresh(Type::Integer);
            functions.push((id, WindowFunction::RowNumber));
            id
        });
        let ordered = functions.iter().filter(|(_, function)| depends_on_ties(function));
        self.numbers.extend(ordered.map(|(id, _)| (*id, ColumnSet::from([number]))));
    }

    fn pass_on(&mut self, input: &Rel, columns: &mut Vec<(ColumnId, Scalar)>) {
        let (mut passed, at_hand) = (ColumnSet::new(), input.columns());
        for (id, value) in columns.iter() {
            let numbers = &numbers_of(&self.numbers, &value.columns()) & &at_hand;
            passed.extend(&numbers);
            self.numbers.insert(*id, numbers);
        }
        let missing = &passed - &columns.iter().map(|(id, _)| *id).collect();
        columns.extend(missing.into_iter().map(|id| (id, id.into())));
    }

    fn read_shared(&mut self, source: &mut Arc<SharedRel>, columns: &mut Vec<(ColumnId, ColumnId)>) {
        if !self.shared.contains_key(&source.number) {
            let rel = self.numbered(source.rel.clone());
            let outputs = &source.outputs | &(&numbers_of(&self.numbers, &source.outputs) & &rel.columns());
            self.shared.insert(source.number, SharedRel::new(source.number, rel, outputs));
        }
        *source = self.shared[&source.number].clone();
        let mut names: BTreeMap<ColumnId, ColumnId> = columns.iter().map(|&(id, own)| (own, id)).collect();
        for own in &numbers_of(&self.numbers, &names.keys().copied().collect()) & &source.outputs {
            names.entry(own).or_insert_with(|| self.ids.fresh(own.ty()));
        }
        *columns = names.iter().map(|(&own, &id)| (id, own)).collect();
        for &(id, own) in columns.iter() {
            let numbers = numbers_of(&self.numbers, &ColumnSet::from([own]));
            self.numbers.insert(id, numbers.iter().filter_map(|number| names.get(number)).copied().collect());
        }
    }
}
