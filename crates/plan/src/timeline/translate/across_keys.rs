//! Window functions and groups that are not within a key. The timeline is sorted for them, and their values come back.

use trefoil_sql::{ColumnId, ColumnSet, Comparison, Rel, Scalar, WindowFunction};

use super::apart::is_fraction;
use super::groups::{results, taking};
use super::{Branch, Translator};
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::form::{Definition, Kind, ONWARD, Row, Select, Window};
use crate::timeline::logical::layers::{self, Contribution, Layer};
use crate::timeline::logical::parts::{Part, Parts};
use crate::timeline::{Obstacle, Planned};

impl Translator<'_, '_> {
    /// The rows of such a window node, given those of its input. It costs something to bring them back from the sort. So
    /// they stay in the timeline only if the key is `needed` later.
    pub fn across_keys(
        &mut self,
        branches: Vec<Branch>,
        rel: &Rel,
        needed: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        let Rel::Window { input, partition, order, functions } = rel else {
            unreachable!("the caller has matched a window")
        };
        let is_of_keys = matches!(&branches[..], [only] if only.select.rows.is_empty());
        let has_key = self.has_key(&branches, &Vec::from_iter(needed & &input.columns()));
        if !has_key && !self.groups_across_keys && !self.may_group_across_keys(&branches, partition) {
            return Err(Obstacle::WindowOffKey);
        }
        // Outside the timeline, a mean is rounded once for each partition.
        let is_mean = |(_, function): &(ColumnId, WindowFunction)| matches!(function, WindowFunction::Aggregate(call, _) if is_fraction(call));
        if functions.iter().any(is_mean) && !self.may_cross_keys() {
            return Err(Obstacle::WindowOffKey);
        }
        let (row, branch) = match is_of_keys {
            true => (Row::HEAD, branches[0].clone()),
            false => self.side_by_side(branches).map_err(|_| Obstacle::WindowOffKey)?,
        };
        let partition: Vec<_> =
            partition.iter().map(|&column| self.evaluate(&branch, &column.into())).collect();
        let order = self.orderings(&branch, order);
        let pick = is_of_keys.then(|| {
            let Select { filter, .. } = branch.select.clone();
            self.form.new_pick(Row::HEAD, filter.clone(), Some(filter))
        });
        let mut columns = Vec::new();
        for (id, function) in functions {
            let function = self.evaluate_function(&branch, function);
            let (filter, partition, order) = (branch.select.filter.clone(), partition.clone(), order.clone());
            let window = Window { row, filter, partition, order, function, cap: None, skips_peers: false };
            let value = self.form.define(Definition::AcrossKeys(window), id.ty());
            columns.push((*id, pick.map_or(value.clone(), |pick| self.of_key(value, row, pick, pick))));
        }
        Ok(vec![branch.with(columns)])
    }

    /// Whether groups by `keys` that are not within a key may stay in the timeline. In the stored order of a wide column they
    /// do so anyway. Groups by a narrow one cost less where they lie.
    pub(super) fn may_group_across_keys(&mut self, branches: &[Branch], keys: &[ColumnId]) -> bool {
        let has_order = |key: &ColumnId| {
            branches.iter().all(|branch| self.form.is_wide_and_ordered(&branch.columns[key]))
        };
        !keys.is_empty() && (self.groups_across_keys || keys.iter().all(has_order) && self.may_cross_keys())
    }

    /// The groups of some contributions, each stood for by its first row.
    pub(super) fn groups_across_keys(
        &mut self,
        contributions: Vec<Contribution>,
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Branch>> {
        let mut layers = Vec::new();
        for contribution in contributions {
            for piece in self.split_keys(contribution)? {
                let root = self.root_among_others(&piece);
                layers.push(layers::layer(&mut self.form, &piece, root, parts));
            }
        }
        let first_rows = |layers| {
            let layer = layers::merge(&mut self.form, layers, parts).ok_or(Obstacle::GroupOffKey)?;
            Ok(self.first_rows(layer, keys, parts))
        };
        apart(layers, |layer| &layer.keys).into_iter().map(first_rows).collect()
    }

    fn first_rows(&mut self, layer: Layer, keys: &[ColumnId], parts: &Parts) -> Branch {
        let Layer { mut row, filter, keys: values, terms, .. } = layer;
        if row == Row::HEAD {
            row = self.form.new_subset(row, Vec::new());
        }
        let partition: Vec<Scalar> =
            values.iter().filter(|value| !value.columns().is_empty()).cloned().collect();
        let is_least_key = |(term, part): (&Scalar, &Part)| {
            part.kind == Kind::Min && self.form.definition_of(term) == Some(&Definition::Key)
        };
        let are_least_keys = Vec::from_iter(terms.iter().zip(&parts.parts).map(is_least_key));
        let mut over = |function: WindowFunction| {
            let (ty, filter, partition) = (function.ty(), filter.clone(), partition.clone());
            let window =
                Window { row, filter, partition, order: Vec::new(), function, cap: None, skips_peers: false };
            self.form.define(Definition::AcrossKeys(window), ty)
        };
        let is_first = over(WindowFunction::RowNumber).compare(Comparison::Eq, Scalar::integer(1));
        // Rows keep the timeline's order, so a group's first has its least key.
        let total = |((term, part), is_least_key): ((Scalar, &Part), bool)| match is_least_key {
            true => term,
            false => over(WindowFunction::Aggregate(taking(part.kind, term), ONWARD)),
        };
        let totals = terms.into_iter().zip(&parts.parts).zip(are_least_keys).map(total).collect();
        let columns = keys.iter().copied().zip(values).chain(results(parts, totals)).collect();
        Branch { select: Select::of(row, filter).and([is_first]), columns }
    }
}
