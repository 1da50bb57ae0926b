//! Window functions whose partitions are not within a key.

use trefoil_sql::{ColumnSet, Rel};

use super::{Branch, Translator};
use crate::timeline::logical::form::{Definition, Row, Select, Window};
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
        if !self.has_key(&branches, &Vec::from_iter(needed & &input.columns())) {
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
}
