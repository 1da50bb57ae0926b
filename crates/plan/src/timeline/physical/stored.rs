//! The gates that store a researcher's table, and the wires that read one.

use trefoil_gates::{Shape, Wire};
use trefoil_operators::Value;

use super::{Emitted, Emitter, Node, NodeId, Operator, Plan, Relation};
use crate::lower::Lowering;
use crate::stored::{Level, Outputs, StoredBranch, StoredValue, TableLayout};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

impl Plan {
    /// Adds the gates for the rows of each of the `branches`, and returns the planes to store.
    pub fn emit_storage(
        &self,
        lowering: &mut Lowering<'_>,
        parameters: Vec<Value>,
        branches: Vec<StoredBranch>,
    ) -> Planned<(Outputs, TableLayout)> {
        let mut emitted = Emitted::new(lowering, self.table_group).ok_or(Obstacle::NoIndex(None))?;
        emitted.parameters = parameters;
        let mut emitter = Emitter { lowering, nodes: &self.nodes, emitted: &mut emitted };
        emitter.raise(&self.violations)?;
        let Relation::Append(relations) = &self.root else { unreachable!("there is one for each branch") };
        let (mut outputs, mut values) = (Outputs::default(), Vec::new());
        for (relation, branch) in relations.iter().zip(&branches) {
            let Relation::Rows { valid, columns, .. } = relation else {
                unreachable!("a branch is one layer")
            };
            if let AccessPath::Projection(table) = self.nodes[*valid].path {
                values.push(emitter.store_in_projection(table, *valid, true, &mut outputs)?);
                for &(_, node) in columns {
                    values.push(emitter.store_in_projection(table, node, false, &mut outputs)?);
                }
                continue;
            }
            let projection = emitter.projection_for(branch.level);
            for node in [*valid].into_iter().chain(columns.iter().map(|(_, node)| *node)) {
                values.push(emitter.store(node, projection, &mut outputs)?);
            }
        }
        let flags = lowering.faults.flags(&mut lowering.circuit).into_iter();
        let faults =
            flags.map(|(message, flag)| (message, outputs.add(Shape::single(1), &Value::boolean(flag))));
        let faults = faults.collect();
        let datasets = outputs.0.iter().map(|(shape, planes)| (*shape, planes.len())).collect();
        Ok((outputs, TableLayout { datasets, table_group: self.table_group, branches, values, faults }))
    }
}

impl Emitter<'_, '_> {
    /// The table in whose projection a branch is likely to be read: its own, or the one that describes the keys.
    fn projection_for(&self, level: Level) -> Option<usize> {
        let is_likely = |&table: &usize| match level {
            Level::Key { .. } => self.lowering.schema.tables[table].order_column.is_none(),
            Level::Row { tags, .. } | Level::Pick { tags, .. } => tags == self.emitted.whole().tags_of(table),
        };
        self.emitted.projections.iter().map(|projection| projection.table).find(is_likely)
    }

    fn store(
        &mut self,
        node: NodeId,
        projection: Option<usize>,
        outputs: &mut Outputs,
    ) -> Planned<StoredValue> {
        let in_timeline = outputs.add(self.emitted.whole().keys.shape, &self.value(node)?);
        let Some(table) = projection else { return Ok(StoredValue { in_timeline, in_projection: None }) };
        let moved = self
            .compute(&Node { path: AccessPath::Projection(table), operator: Operator::ToProjection(node) })?;
        let in_projection = Some((table, outputs.add(self.emitted.projection(table).shape, &moved)));
        Ok(StoredValue { in_timeline, in_projection })
    }

    /// For a node of that projection. A value that is not moved now is moved by the queries that need it elsewhere.
    fn store_in_projection(
        &mut self,
        table: usize,
        node: NodeId,
        is_moved: bool,
        outputs: &mut Outputs,
    ) -> Planned<StoredValue> {
        let value = self.value(node)?;
        let moved = if is_moved {
            self.widened(AccessPath::Projection(table), &value)
        } else {
            value.map_wires(|_| Wire::ZERO)
        };
        Ok(StoredValue {
            in_timeline: outputs.add(self.emitted.whole().keys.shape, &moved),
            in_projection: Some((table, outputs.add(self.emitted.projection(table).shape, &value))),
        })
    }

    /// One of a stored table's values.
    pub(super) fn saved(&mut self, path: AccessPath, table: usize, value: usize, is_of_key: bool) -> Value {
        let (stored, c) = (&self.lowering.options.stored_tables[table], &mut self.lowering.circuit);
        let StoredValue { in_timeline, in_projection } = &stored.layout.values[value];
        if let (AccessPath::Projection(_), Some((_, planes))) = (path, in_projection) {
            return planes.read(c, stored);
        }
        if let Some((table, planes)) = stored.layout.values[value].only_in_projection() {
            let value = planes.read(c, stored);
            return self.widened(AccessPath::Projection(*table), &value);
        }
        let value = in_timeline.read(c, stored);
        match self.emitted.whole().keys.blocks(c).filter(|_| is_of_key) {
            Some(blocks) => {
                value.map_wires(
                    |wire: Wire| if wire.as_constant().is_some() { wire } else { blocks.shared(c, wire) },
                )
            }
            None => value,
        }
    }
}
