//! A stored set as an access path. It has no stored way, so the query sets the switches of one, for about 36 gates a row.

use std::rc::Rc;
use std::sync::Arc;

use trefoil_gates::{Circuit, Wire};
use trefoil_operators::Value;
use trefoil_schema::{SizedSet, Structure};
use trefoil_structures::{SetPlanes, Stored, Way};

use super::{Emitter, NodeId};
use crate::lower::Lowering;
use crate::timeline::Planned;
use crate::timeline::logical::layers::AccessPath;

/// One of the snapshot's stored sets.
pub struct StoredSet {
    pub structure: Structure,
    pub rows: SizedSet,
    pub(super) stored: Arc<dyn Stored>,
    /// It is made when a value first moves.
    way: Option<Rc<Way>>,
}

impl StoredSet {
    /// Those of a timeline.
    pub(super) fn all(lowering: &mut Lowering<'_>, table_group: usize) -> Vec<StoredSet> {
        let Lowering { circuit, schema, sizes, .. } = lowering;
        let open = |(structure, rows): (&Structure, &SizedSet)| StoredSet {
            stored: trefoil_structures::open(circuit, schema, sizes, structure),
            structure: structure.clone(),
            rows: rows.clone(),
            way: None,
        };
        sizes.sets_of(table_group).map(open).collect()
    }
}

impl Emitter<'_, '_> {
    /// Fails the query if a false bound has made the set lose rows.
    pub(super) fn rely_on_set(&mut self, set: usize) {
        let plane = self.lowering.schema.table_groups[self.emitted.table_group].layout.overflow_plane();
        let has_overflowed = self.plane(AccessPath::Set(set), plane);
        self.lowering.faults.raise_false_bound(&mut self.lowering.circuit, has_overflowed);
    }

    /// The value of a node, which `go` takes to a set or from it.
    pub(super) fn move_along(
        &mut self,
        set: usize,
        input: NodeId,
        go: fn(&Way, &mut Circuit, &[Wire]) -> Vec<Wire>,
    ) -> Planned<Value> {
        let value = self.value(input)?.without_derived_columns();
        self.timeline(AccessPath::Set(set));
        let (Lowering { circuit: c, schema, sizes, .. }, set) =
            (&mut *self.lowering, &mut self.emitted.sets[set]);
        let way = set.way.get_or_insert_with(|| {
            Rc::new(SetPlanes::stored(c, schema, sizes, set.rows.table_group).way_to(c, schema, &set.rows))
        });
        Ok(value.map_wires(|wire| if wire.as_constant().is_some() { wire } else { go(way, c, &[wire])[0] }))
    }
}
