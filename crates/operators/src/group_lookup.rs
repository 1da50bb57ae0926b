//! Telling each row the columns of its group, where the groups can be listed. The rows stay in their order.
//!
//! The circuit remembers where each such wire came from. An expression that reads nothing else, such as the inverse of a
//! group's mean, is then worked out once for each group and not in every row.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::ColumnId;

use crate::clustered::{Clustered, Unclustered};
use crate::{Grouping, Value};

/// A forced shuffle clusters the rows of more groups than these, so that small tests meet both ways.
const FORCED_GROUPS: usize = 8;

/// The way from a table with a row for each group to the rows that are in the groups.
#[derive(Clone)]
pub struct GroupLookup(Arc<Way>);

enum Way {
    /// Every row selects among all the groups.
    SideBySide(Grouping, Shape),
    /// The rows are clustered by their groups, and go back.
    Clustered(Box<Clustered>),
}

/// For each wire that rows have been told, how, and its wire among the groups.
#[derive(Default)]
struct Origins(BTreeMap<Wire, (GroupLookup, Wire)>);

impl GroupLookup {
    /// About what it takes for each row of `shape` to be told so many `planes`.
    pub fn gates_per_row(c: &Circuit, shape: Shape, groups: usize, planes: usize) -> usize {
        let clustering = Clustered::gates_per_row(c, shape, groups, planes);
        let is_forced = c.shuffles == Shuffles::Always && groups > FORCED_GROUPS;
        if is_forced { 0 } else { clustering.unwrap_or(usize::MAX).min(side_by_side(groups, planes)) }
    }

    /// The cheaper way for about so many `planes`. It serves only the `valid` rows.
    pub fn new(
        c: &mut Circuit,
        grouping: &Grouping,
        shape: Shape,
        valid: Wire,
        planes: usize,
    ) -> GroupLookup {
        let (code, groups) = (grouping.code(), grouping.size());
        if GroupLookup::gates_per_row(c, shape, groups, planes) == side_by_side(groups, planes) {
            return GroupLookup(Arc::new(Way::SideBySide(grouping.clone(), shape)));
        }
        let rows = Unclustered { shape, valid, code, groups, payload: &[], key_starts: Wire::ZERO };
        GroupLookup(Arc::new(Way::Clustered(Box::new(Clustered::new(c, rows)))))
    }

    /// In each row, its own group's row of `wire`.
    pub fn wire(&self, c: &mut Circuit, wire: Wire) -> Wire {
        self.wires(c, &[wire])[0]
    }

    /// The same for a value.
    pub fn value(&self, c: &mut Circuit, value: &Value) -> Value {
        value.with_wires(&self.wires(c, &value.wires()))
    }

    fn wires(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let secret = Vec::from_iter(wires.iter().copied().filter(|wire| wire.as_constant().is_none()));
        let told = match &*self.0 {
            Way::SideBySide(grouping, shape) => grouping.broadcast(c, *shape, &secret),
            Way::Clustered(it) => {
                let told = it.clusters.broadcast(c, &secret);
                it.rows.back(c, &told)
            }
        };
        let told = BTreeMap::from_iter(secret.into_iter().zip(told));
        for (&own, &told) in &told {
            // A public bit may arrive as a wire that has a meaning of its own, also in rows that are in no group.
            if !c.is_public(own) && !c.is_public(told) {
                c.notes::<Origins>().0.extend([(told, (self.clone(), own)), (!told, (self.clone(), !own))]);
            }
        }
        wires.iter().map(|wire| *told.get(wire).unwrap_or(wire)).collect()
    }

    /// Whether any rows of the circuit have been told anything.
    pub(crate) fn is_in_use(c: &mut Circuit) -> bool {
        !c.notes::<Origins>().0.is_empty()
    }

    /// If one lookup has told the rows all these `columns`: that, and the columns among the groups.
    pub(crate) fn behind<'v>(
        c: &mut Circuit,
        columns: impl IntoIterator<Item = (ColumnId, &'v Value)>,
    ) -> Option<(GroupLookup, BTreeMap<ColumnId, Value>)> {
        let (Origins(origins), mut common, mut of_groups) = (&*c.notes::<Origins>(), None, BTreeMap::new());
        for (id, value) in columns {
            let origin = |wire: Wire| {
                if wire.as_constant().is_some() {
                    return Some(wire);
                }
                let (lookup, own) = origins.get(&wire).filter(|(_, own)| *own != wire)?;
                Arc::ptr_eq(&common.get_or_insert(lookup).0, &lookup.0).then_some(*own)
            };
            of_groups.insert(
                id,
                value.with_wires(&value.wires().into_iter().map(origin).collect::<Option<Vec<_>>>()?),
            );
        }
        Some((common?.clone(), of_groups))
    }
}

fn side_by_side(groups: usize, planes: usize) -> usize {
    groups + planes * (1 + groups) / 2
}
