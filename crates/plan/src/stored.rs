//! A researcher's table as the parties store it: more planes beside those of a timeline.
//!
//! Where each row of the table stands for one row of the timeline, or for one key, it needs no place of its own. A flag
//! says which rows or keys are in it, and each column is a few planes. So its size is public, and tells nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_operators::Value;
use trefoil_operators::dated::TagRange;
use trefoil_sql::Fingerprint;

/// What a query's settings say of stored tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableSettings {
    /// The names of those that it reads.
    pub read: Vec<[u8; 32]>,
    /// If it gives no answer, but stores one of its CTEs: which.
    pub store: Option<Fingerprint>,
}

/// A stored table that a query may read in place of its lineage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTable {
    pub fingerprint: Fingerprint,
    pub layout: TableLayout,
    /// The number in the query's graph of the first of its datasets.
    pub first_dataset: usize,
}

/// The circuit that stores a table. It has a group of outputs for each of the layout's datasets.
#[derive(Clone, Debug)]
pub struct TablePlan {
    pub graph: Graph,
    pub layout: TableLayout,
}

/// What the planes of a stored table hold. It is public.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLayout {
    /// The shape of each dataset, and the number of its planes.
    pub datasets: Vec<(Shape, usize)>,
    pub(crate) table_group: usize,
    /// The table is the union of these.
    pub(crate) branches: Vec<StoredBranch>,
    pub(crate) values: Vec<StoredValue>,
    /// The errors that making it may have raised, each with its flag. Whoever reads the table raises them.
    pub(crate) faults: Vec<(String, Planes)>,
}

/// Some of a stored table's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredBranch {
    pub level: Level,
    /// The value that is true of the keys, or the rows, that are in it.
    pub flag: usize,
    /// By their places in the table.
    pub columns: BTreeMap<usize, StoredColumn>,
}

/// What each row of a branch stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Level {
    /// A key. Its values are in all the key's rows. Each such key may be known to have a row `within` some table.
    Key { within: Option<usize> },
    /// A row of the timeline.
    Row { tags: TagRange, max_rows: usize },
    /// A key, whose values are in one of its rows.
    Pick { tags: TagRange, max_rows: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoredColumn {
    /// The timeline's own key.
    Key,
    /// The date of the timeline's row.
    Date,
    /// By its place among the layout's values.
    Value(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredValue {
    /// It has no planes if the value is kept in the projection alone.
    pub in_timeline: Planes,
    /// A table, and a second copy at the rows of its projection.
    pub in_projection: Option<(usize, Planes)>,
}

/// Where the bits of a value lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Planes {
    /// It says what the bits mean. Each of its wires is a constant.
    template: Value,
    /// For each of those wires, the dataset and the plane that stand in its place, unless it is that constant.
    places: Vec<Option<(usize, usize)>>,
}

impl StoredValue {
    /// The projection's copy, with its table, if the timeline has none.
    pub fn only_in_projection(&self) -> Option<&(usize, Planes)> {
        self.in_projection.as_ref().filter(|_| self.in_timeline.places.iter().all(Option::is_none))
    }

    pub fn is_nullable(&self) -> bool {
        self.only_in_projection().map_or(&self.in_timeline, |(_, planes)| planes).is_nullable()
    }
}

impl Planes {
    /// The value, as a query reads it.
    pub fn read(&self, c: &mut Circuit, table: &StoredTable) -> Value {
        let mut places = self.places.iter();
        self.template.map_wires(|constant| match places.next() {
            Some(&Some((dataset, plane))) => {
                c.stored(table.first_dataset + dataset, plane, table.layout.datasets[dataset].0)
            }
            _ => constant,
        })
    }

    fn is_nullable(&self) -> bool {
        self.template.null != Wire::ZERO || self.places.last().is_some_and(Option::is_some)
    }
}

/// The outputs of the circuit that stores a table: a dataset for each shape.
#[derive(Default)]
pub(crate) struct Outputs(pub Vec<(Shape, Vec<Wire>)>);

impl Outputs {
    /// Gives each secret wire of `value` a plane.
    pub fn add(&mut self, shape: Shape, value: &Value) -> Planes {
        let places = value
            .wires()
            .into_iter()
            .map(|wire| wire.as_constant().is_none().then(|| self.place(shape, wire)));
        let places = places.collect();
        let constants: Vec<Wire> =
            value.wires().iter().map(|wire| Wire::constant(*wire == Wire::ONE)).collect();
        Planes { template: value.with_wires(&constants), places }
    }

    fn place(&mut self, shape: Shape, wire: Wire) -> (usize, usize) {
        let dataset = self.0.iter().position(|(own, _)| *own == shape).unwrap_or_else(|| {
            self.0.push((shape, Vec::new()));
            self.0.len() - 1
        });
        let planes = &mut self.0[dataset].1;
        let plane = planes.iter().position(|own| *own == wire).unwrap_or_else(|| {
            planes.push(wire);
            planes.len() - 1
        });
        (dataset, plane)
    }
}

impl TableLayout {
    /// The bytes of one share of all its planes.
    pub fn bytes(&self) -> u64 {
        self.datasets.iter().map(|(shape, planes)| (shape.rows().div_ceil(8) * planes) as u64).sum()
    }
}
