//! A *structure* is some of a timeline's rows, in some order, with copies of some of its planes.
//!
//! Structures are caches, so a query gives the same answer without them. A merge chooses them from the schema and the
//! public sizes, and lists them in the manifest. The crate `structures` builds and reads them.
//!
//! The fields are [numbered](mod@crate::numbered), and a new variant of an enum goes last. So every manifest keeps its bytes.

mod clustered;
mod keys;
mod moves;
mod projection;
pub(crate) mod sorted;

use std::mem::discriminant;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::moves::Moves;
use crate::{Extent, Schema, SizedSet, Sizes, numbered};

/// The first stored format whose manifests list structures.
pub const STRUCTURES_FORMAT: u32 = 4;

/// What a manifest says of one structure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Structure {
    pub rows: Selection,
    pub order: Order,
    /// The planes that it has copies of, by their numbers in the timeline, in ascending order.
    pub planes: Vec<usize>,
    /// The number of its dataset in the manifest.
    pub dataset: usize,
    /// The dataset of the switches that move a plane between the timeline and these rows. It has the timeline's extent.
    pub switches: Option<usize>,
    /// The stored move from the timeline to these rows.
    pub moves: Option<Moves>,
}

numbered!(Structure { 1: rows, 2: order, 3: planes, 4: dataset, 5: switches, 6: moves });

/// Which rows a structure has.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Selection {
    /// Every row of a timeline, padding included.
    All { table_group: usize },
    /// The rows of some tables or partitions, and then padding.
    Set(SizedSet),
    /// The first row of each key, and then padding. The rows of the `extent` are the bound on the keys.
    Keys { table_group: usize, extent: Extent },
}

impl Default for Selection {
    fn default() -> Self {
        Selection::All { table_group: 0 }
    }
}

/// How a structure's rows are ordered. Rows that tie keep the timeline's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// By key and date, as in the timeline.
    #[default]
    Timeline,
    /// By the planes of some columns' values. The first column counts most.
    Sorted { columns: Vec<Range<usize>> },
    /// Each chunk by itself, by the planes of one code.
    Clustered { key: Range<usize> },
}

/// Which of the possible structures are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Choice {
    /// Those that repay their disk and their part of each merge.
    Worthwhile,
    /// All that can be built at these sizes.
    Every,
}

impl Structure {
    /// A structure whose dataset is yet to be numbered.
    pub(crate) fn new(rows: Selection, order: Order, planes: Vec<usize>) -> Structure {
        Structure { rows, order, planes, ..Structure::default() }
    }

    /// The table group whose timeline it is made from.
    pub fn table_group(&self) -> usize {
        match &self.rows {
            Selection::All { table_group }
            | Selection::Set(SizedSet { table_group, .. })
            | Selection::Keys { table_group, .. } => *table_group,
        }
    }

    /// Whether it has copies of all these planes of the timeline.
    pub fn has_planes(&self, planes: impl IntoIterator<Item = usize>) -> bool {
        planes.into_iter().all(|plane| self.planes.binary_search(&plane).is_ok())
    }

    /// The number and the extent of each of its datasets.
    pub fn datasets(&self, sizes: &Sizes) -> Vec<(usize, Extent)> {
        let timeline = sizes.table_groups[self.table_group()];
        let own = match self.rows {
            Selection::All { .. } => timeline,
            Selection::Set(SizedSet { extent, .. }) | Selection::Keys { extent, .. } => extent,
        };
        let switches = self.switches.map(|number| (number, timeline));
        let moves = self.moves.map(|moves| (moves.dataset, Moves::extent(timeline)));
        [(self.dataset, own)].into_iter().chain(switches).chain(moves).collect()
    }

    /// Whether `other`, of another snapshot, differs only in the numbers of its table group and its datasets.
    pub fn is_like(&self, other: &Structure) -> bool {
        let unnumbered = |structure: &Structure| {
            let mut copy = structure.clone();
            let (Selection::All { table_group }
            | Selection::Set(SizedSet { table_group, .. })
            | Selection::Keys { table_group, .. }) = &mut copy.rows;
            *table_group = 0;
            copy.dataset_numbers().for_each(|number| *number = 0);
            copy
        };
        unnumbered(self) == unnumbered(other)
    }

    /// Whether `other`, of another snapshot, is of the same kind, and chooses and orders its rows by the same rule.
    pub fn has_rows_like(&self, other: &Structure) -> bool {
        let are_alike = match (&self.rows, &other.rows) {
            (Selection::Set(own), Selection::Set(other)) => own.set == other.set,
            (own, other) => discriminant(own) == discriminant(other),
        };
        are_alike && self.order == other.order && self.switches.is_some() == other.switches.is_some()
    }

    pub(crate) fn dataset_numbers(&mut self) -> impl Iterator<Item = &mut usize> {
        [&mut self.dataset]
            .into_iter()
            .chain(&mut self.switches)
            .chain(self.moves.as_mut().map(|it| &mut it.dataset))
    }
}

impl Sizes {
    /// The same sizes with every structure that can be built, however small they are. Tests force structures so.
    pub fn with_every_structure(self, schema: &Schema) -> Sizes {
        self.with_structures(schema, Choice::Every)
    }

    /// A merge builds the structures in the order of this list.
    pub(crate) fn with_structures(mut self, schema: &Schema, choice: Choice) -> Sizes {
        self.structures.clear();
        if !schema.stores_structures {
            return self;
        }
        let projections = projection::chosen(schema, &self, choice);
        self.structures = [
            crate::set::chosen(schema, &self, choice, &projections),
            sorted::chosen(schema, &self, choice),
            clustered::chosen(schema, &self, choice),
            projections,
            keys::chosen(schema, &self, choice),
        ]
        .concat();
        moves::choose_sizes(&mut self);
        let numbers = self.structures.iter_mut().flat_map(Structure::dataset_numbers);
        numbers.zip(self.table_groups.len()..).for_each(|(dataset, number)| *dataset = number);
        self
    }

    /// The structures of one timeline.
    pub fn structures_of(&self, table_group: usize) -> impl Iterator<Item = &Structure> {
        self.structures.iter().filter(move |structure| structure.table_group() == table_group)
    }

    /// The stored sets of one timeline, each with its rows. A whole query can run on one.
    pub fn sets_of(&self, table_group: usize) -> impl Iterator<Item = (&Structure, &SizedSet)> {
        self.structures_of(table_group).filter_map(|structure| match structure {
            Structure { rows: Selection::Set(rows), order: Order::Timeline, switches: None, .. } => {
                Some((structure, rows))
            }
            _ => None,
        })
    }

    /// The columns of each stored order of one timeline.
    pub fn orders_of(&self, table_group: usize) -> impl Iterator<Item = &[Range<usize>]> {
        self.structures_of(table_group).filter_map(|structure| match &structure.order {
            Order::Sorted { columns } => Some(&columns[..]),
            _ => None,
        })
    }

    /// Whether some timeline has a stored order.
    pub fn has_orders(&self) -> bool {
        self.structures.iter().any(|structure| matches!(structure.order, Order::Sorted { .. }))
    }

    /// Whether a table has a projection.
    pub fn has_projection(&self, table: usize) -> bool {
        self.structures.iter().any(|structure| structure.projected_table() == Some(table))
    }
}
