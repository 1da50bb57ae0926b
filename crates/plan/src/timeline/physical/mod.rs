//! The physical plan: which operator computes each value, from which others, and on which access path.
//!
//! A plan is a plain value. It has no wires, so it can be printed, compared, and emitted any number of times into
//! any circuit. Values form a graph in which equal nodes are one; above them is a tree of [`Relation`]s.

mod across_keys;
mod cases;
mod display;
mod emit;
mod in_order;
mod in_range;
mod pair_totals;
mod pairs;
mod relation;
mod scan;
mod sets;
mod sorted;
mod tie_breakers;
mod window;

use std::collections::BTreeMap;
use std::ops::Index;

use trefoil_circuits::scan::Direction;
use trefoil_operators::dated::{self, TagRange};
use trefoil_sql::{Aggregate, ColumnId, Scalar, Type, WindowFunction};

use super::logical::form::Kind;
use super::logical::layers::AccessPath;
use crate::general::OneRow;
pub use emit::{Emitted, Emitter};

/// Most keys have no more rows than this. It is a power of two.
pub const SMALL_KEY_ROWS: usize = 64;

/// The least and the greatest value of some columns, in their units.
pub type Bounds = BTreeMap<ColumnId, (i128, i128)>;

/// The plan of one relation over one timeline.
#[derive(Clone, Debug)]
pub struct Plan {
    pub table_group: usize,
    pub nodes: Nodes,
    pub root: Relation,
}

/// A node's place in its plan. A node's inputs come before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId(usize);

/// One value for each row of an access path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    pub path: AccessPath,
    pub operator: Operator,
}

/// How a node's value is computed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operator {
    Key(Type),
    /// What stands for the key where [its number will do](crate::key_numbers).
    KeyNumber,
    /// The date, and perhaps the planes of its month and day.
    Date {
        ty: Type,
        has_months: bool,
    },
    Column {
        table: usize,
        column: usize,
        ty: Type,
    },
    /// One stored plane, such as a table's tag.
    Flag(usize),
    /// A value that is the same in all rows, by its place among the plan's parameters.
    Parameter(usize),
    /// An expression's value.
    Compute(Expression),
    /// Whether a row is one of the expression's rows, and the expression is true there.
    Filter(Expression),
    /// A whole number that is known to be at least zero in the rows that count.
    NotNegative(NodeId),
    /// A value that is NULL just where `present` is not true.
    NullUnless {
        value: NodeId,
        present: NodeId,
    },
    Scan(Scan),
    /// Whether the scan's argument, which is never NULL, differs in any source from the target's `own`.
    AnyDifferent {
        scan: Scan,
        own: NodeId,
    },
    Window(Box<WindowScan>),
    /// The rows are sorted by the values that must match.
    SortedScan(Box<MatchingScan>),
    /// The same without a sort, for values that are few.
    ScanByKind(Box<MatchingScan>),
    ScanInRange(Box<ScanInRange>),
    /// A window function for which the rows are sorted by its classes and tie-breakers, however many values those have.
    SortedWindow(Box<WindowScan>),
    AcrossKeys(Box<WindowAcrossKeys>),
    /// The days to the nearest of `rows` that a scan has met, exact below `2^bits`.
    Gap {
        rows: NodeId,
        direction: Direction,
        bits: usize,
        is_nullable: bool,
    },
    Band(BandScan),
    /// The date of the key's first of `sources` that is at least so many `days` after the row, which are 1 or more.
    FirstFrom {
        sources: NodeId,
        date: NodeId,
        days: NodeId,
    },
    RangeScan(RangeScan),
    /// A value of the timeline, moved to the projection or the set that is this node's access path.
    ToProjection(NodeId),
    /// A flag of a projection, moved to its rows in the timeline. If there are `targets`, it is
    /// set in one row of a key at most, and is spread to those rows of the key.
    FromProjection {
        flag: NodeId,
        targets: Option<TagRange>,
    },
    /// Any value of a projection or a set, moved to its rows in the timeline.
    ValueFromProjection(NodeId),
    /// The value of `input`, whose gates `explain` shows as one step.
    Step {
        description: String,
        input: NodeId,
    },
}

impl Operator {
    /// Whether it puts the rows in another order, and back.
    pub fn sorts(&self) -> bool {
        match self {
            Operator::Band(band) => band.matching.is_some(),
            Operator::ScanInRange(scan) => !scan.matches.matching.equal.is_empty(),
            _ => matches!(
                self,
                Operator::SortedWindow(_)
                    | Operator::SortedScan(_)
                    | Operator::RangeScan(_)
                    | Operator::AcrossKeys(_)
            ),
        }
    }
}

/// An expression over other nodes of the same access path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expression {
    pub scalar: Scalar,
    pub inputs: BTreeMap<ColumnId, NodeId>,
    /// The rows that count, if not all do. Only they raise errors.
    pub rows: Option<NodeId>,
    /// What is true of the inputs in the rows that count. It narrows their domains.
    pub known: Vec<Scalar>,
    /// The bounds of some inputs in keys of at most [`SMALL_KEY_ROWS`] rows. If there are any, only the first row of each key counts.
    pub in_small_keys: Bounds,
    /// Beside such bounds, the fewest rows of a key that counts.
    pub least_rows: usize,
    /// Beside such bounds, which keys count.
    pub width: Width,
}

/// The keys in whose first rows a formula has to be right, and so how wide its numbers are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Width {
    /// All keys, each at the width that it needs.
    AsNeeded,
    /// Only the small keys.
    Narrow,
    /// Only the last key that begins in each block, which may be large.
    Full,
}

/// For each row, a fold of `argument` over those `sources` of its key that lie in a window.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scan {
    pub kind: Kind,
    pub argument: NodeId,
    pub sources: NodeId,
    pub window: dated::Window,
    /// If set, the sources are those of one period, and the window has no bounds.
    pub periods: Option<Periods>,
    /// If set, the other rows have no date, and so no source.
    pub has_date: Option<NodeId>,
    /// Whether no key has two sources.
    pub is_single: bool,
    /// Whether any source will do, so that the nearest is taken.
    pub takes_nearest: bool,
    /// A bound on the sources of one key.
    pub max_rows: usize,
}

/// Runs of rows that lie in one period, such as a year, and which of them a row asks about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Periods {
    pub runs: Runs,
    /// Not set for the row's own.
    pub other: Option<OtherPeriod>,
}

/// The run whose `period` is the one that the row has `wanted`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OtherPeriod {
    pub period: NodeId,
    pub wanted: NodeId,
    /// It is at most so many runs later, or earlier if this is negative.
    pub steps: i128,
}

/// For each row, whether any of the `sources` of its key has its `value` in the row's band. See [`dated::Band`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BandScan {
    pub sources: NodeId,
    pub value: NodeId,
    pub low: NodeId,
    pub width: u128,
    pub bounds: dated::Bounds,
    pub is_ordered: bool,
    pub differs: Option<[NodeId; 2]>,
    /// If set, the rows are first sorted by these values.
    pub matching: Option<Matching>,
    /// The scans that meet all such sources, but for the row itself.
    pub directions: Vec<Direction>,
    pub can_match_itself: bool,
}

/// The values that a source must share with a target, beside the key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Matching {
    /// Each value, at the sources and at the targets.
    pub equal: Vec<[NodeId; 2]>,
    /// If no row is both a source and a target, it is true at all sources and at no target.
    pub is_source: Option<NodeId>,
    /// Whether they need not share the key.
    pub is_across_keys: bool,
}

/// A scan in which a source counts only if it has the same values as the target.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MatchingScan {
    pub matching: Matching,
    /// Whether a NULL can match. If not, no source has one.
    pub matches_nulls: bool,
    /// Whether the rows move only into a stored order, if a fold by kind can tell the other values apart there.
    pub moves_once: bool,
    pub scan: Scan,
}

/// A total over those matches whose bounds hold the target's `value`, which has few possibilities. No source has a NULL bound,
/// and all lie on one side of the targets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanInRange {
    pub matches: MatchingScan,
    pub value: NodeId,
    pub low: Option<NodeId>,
    pub high: Option<NodeId>,
}

/// For each row, a fold over those `sources` of its key whose `value` is at most the row's `bound`, or at least if the
/// scan goes backward. The rows are sorted by those two.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RangeScan {
    /// [`Kind::First`] and [`Kind::Last`] go by the value.
    pub kind: Kind,
    pub argument: NodeId,
    pub sources: NodeId,
    pub value: NodeId,
    pub bound: NodeId,
    pub direction: Direction,
    /// If set, there is no result unless the value that is nearest to the bound is not beyond this.
    pub limit: Option<NodeId>,
    /// If set, only so many values count, from the bound up. The scan then goes backward, over all rows.
    pub width: Option<usize>,
    pub sorted: SortedRows,
    pub max_rows: usize,
}

/// What a [`RangeScan`] sorts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SortedRows {
    All(Matching),
    /// A table's projection, in which the sources and their values are, and one row of each block of the timeline.
    /// The bound never falls with the date. See [`dated::Comparison`].
    Sources(SmallSide),
    /// Likewise where the targets are in the projection, with their bounds and limits, and the value never falls with the
    /// date. The result is moved back to the timeline.
    Targets(SmallSide),
}

/// The side of a [`RangeScan`] that is in a projection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SmallSide {
    pub table: usize,
    pub matching: Matching,
    /// This side's half of the `matching`, in the projection.
    pub shared: Vec<NodeId>,
}

/// A window function over rows that are in the order of their dates.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WindowScan {
    pub function: WindowFunction,
    /// The values of [`WindowFunction::scalars`].
    pub arguments: Vec<NodeId>,
    /// A count or a rank may stop anywhere from this number on.
    pub cap: Option<u128>,
    pub rows: NodeId,
    /// The partitions, as far as their rows lie together.
    pub partitions: Runs,
    /// The other values that partition the rows. Each combination of them takes a scan.
    pub classes: Vec<NodeId>,
    /// Where the partitions of a class are cut again, by flags in its own rows.
    pub class_cuts: Vec<Cut>,
    /// The rows that tie as far as the order goes by date, and the way in which it runs.
    pub peers: Runs,
    pub direction: Direction,
    /// The rest of the order.
    pub tie_breakers: Vec<TieBreaker>,
    /// Whether the function's argument is the same in all peers.
    pub is_argument_shared: bool,
    /// Whether all peers but the first may take their own argument for the result.
    pub skips_peers: bool,
    pub max_rows: usize,
}

/// A window function over the rows of all keys. They are sorted, and its values are moved back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WindowAcrossKeys {
    pub function: WindowFunction,
    /// The values of [`WindowFunction::scalars`].
    pub arguments: Vec<NodeId>,
    /// A count or a rank may stop anywhere from this number on.
    pub cap: Option<u128>,
    pub rows: NodeId,
    pub partition: Vec<NodeId>,
    pub order: Vec<TieBreaker>,
    pub max_rows: usize,
    /// Whether each of the rows is the first of its key in the timeline.
    pub is_at_heads: bool,
}

/// A key of a window's order that the timeline does not follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TieBreaker {
    pub value: NodeId,
    pub descending: bool,
    pub nulls_first: bool,
}

/// Runs of neighbouring rows: those of a key, cut again at each of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Runs(pub Vec<Cut>);

/// Where a run begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cut {
    /// At each new date.
    Day,
    /// Where this stored plane is set. It is set wherever a key begins.
    Stored(usize),
    /// Where this value differs from that of the row before.
    Change(NodeId),
    /// Where this value is true.
    Flag(NodeId),
    /// At each date on which this value is true in any row.
    DayWith(NodeId),
}

impl Runs {
    /// The same runs, cut again.
    pub fn cut(&self, cut: Cut) -> Runs {
        Runs([&self.0[..], &[cut]].concat())
    }
}

/// A table, made from the values of nodes.
#[derive(Clone, Debug)]
pub enum Relation {
    /// The rows of an access path where `valid` is true.
    Rows {
        valid: NodeId,
        columns: Vec<(ColumnId, NodeId)>,
        /// No two of them are closer than this, so the table can be as much shorter.
        min_distance: usize,
        /// If set, this is true in all of them, and never in the row after one. Their expressions are then computed for
        /// only one row of each pair of neighbours.
        marks: Option<NodeId>,
        per_key: Option<PerKey>,
    },
    /// A row for each pair of neighbours in the input, with these folds of the two. They are alike in all other columns.
    FoldPairs {
        input: Box<Relation>,
        folds: BTreeMap<ColumnId, Kind>,
    },
    /// No rows, of these columns.
    Empty(Vec<ColumnId>),
    Append(Vec<Relation>),
    /// The groups of a table with at most `max_rows` rows.
    Aggregate {
        input: Box<Relation>,
        max_rows: usize,
        totals: Totals,
    },
    /// The same for each of several tables with such a bound, one after the other.
    AggregateEach {
        cases: Vec<(Relation, usize)>,
        totals: Totals,
    },
    PairTotals(Box<PairTotals>),
    /// Percentiles of the input's columns, in which each row counts as often as its `weight` says.
    Percentiles {
        input: Box<Relation>,
        keys: Vec<ColumnId>,
        weight: ColumnId,
        calls: Vec<(ColumnId, Aggregate)>,
    },
    /// The input with `results` in place of the columns `dropped`. Each of the `means` lies within the domain of
    /// its nodes.
    Finish {
        input: Box<Relation>,
        results: Vec<(ColumnId, Scalar)>,
        dropped: Vec<ColumnId>,
        means: Vec<(ColumnId, Vec<NodeId>)>,
    },
    /// The input, with NULL in more columns.
    WithNulls {
        input: Box<Relation>,
        columns: Vec<ColumnId>,
    },
}

/// The groups of all pairs of rows that match. The first side has the sources of the `matching`.
#[derive(Clone, Debug)]
pub struct PairTotals {
    pub sides: [PairSide; 2],
    pub matching: Matching,
    /// Whether a NULL can match. If not, no valid row has one.
    pub matches_nulls: bool,
    /// Whether the rows must share their date too. Each valid row then has one.
    pub is_on_one_day: bool,
    /// Each is the sum of some products, of a number of each side in which NULL counts as zero. A flag is true if that sum
    /// is not zero, and otherwise NULL.
    pub totals: Vec<(ColumnId, Vec<[NodeId; 2]>)>,
}

/// The rows of the timeline that are on one side of the pairs, and what they say of the groups.
#[derive(Clone, Debug)]
pub struct PairSide {
    pub valid: NodeId,
    pub keys: Vec<(ColumnId, NodeId)>,
    pub tags: TagRange,
    pub max_rows: usize,
}

/// Rows of the timeline of which no key has two, so that they can move to the timeline of keys.
#[derive(Clone, Debug)]
pub struct PerKey {
    pub which: OneRow,
    /// They are made by nodes that work on each row alone. Only such gates can move with the rows.
    pub rows: RowNodes,
    /// The same at the [narrow and the full width](Width), if those differ.
    pub by_width: Option<[RowNodes; 2]>,
}

/// The flag and the columns of some rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowNodes {
    pub valid: NodeId,
    pub columns: Vec<(ColumnId, NodeId)>,
}

impl Relation {
    /// The same rows, where whatever reads them can move them to the timeline of keys if it wants.
    pub fn movable(self) -> Relation {
        match self {
            Relation::Rows { valid, columns, per_key: per_key @ Some(_), .. } => {
                Relation::Rows { valid, columns, min_distance: 1, marks: None, per_key }
            }
            Relation::Append(layers) => Relation::Append(layers.into_iter().map(Relation::movable).collect()),
            other => other,
        }
    }

    /// Its rows as they lie in the timeline, if no key has two.
    pub fn per_key(&self) -> Option<&PerKey> {
        match self {
            Relation::Rows { per_key, .. } => per_key.as_ref(),
            Relation::FoldPairs { input, .. } => input.per_key(),
            _ => None,
        }
    }
}

/// What an aggregation computes.
#[derive(Clone, Debug)]
pub struct Totals {
    pub keys: Vec<ColumnId>,
    pub calls: Vec<(ColumnId, Aggregate)>,
    /// The calls that are sums of the input's column of the same id, and are zero over no rows.
    pub sums: Vec<ColumnId>,
    /// Counts of distinct keys. With any, the input must be one [`Relation::Rows`].
    pub key_counts: Vec<trefoil_operators::KeyCount>,
}

/// The nodes of a plan, and of the alternatives that were costed beside it.
#[derive(Clone, Debug, Default)]
pub struct Nodes {
    nodes: Vec<Node>,
    ids: BTreeMap<Node, NodeId>,
}

impl Nodes {
    /// The id of `node`, which is added unless it is there.
    pub fn add(&mut self, node: Node) -> NodeId {
        *self.ids.entry(node).or_insert_with_key(|node| {
            self.nodes.push(node.clone());
            NodeId(self.nodes.len() - 1)
        })
    }

    /// The same `rows`, by formulas of this `width` that take no advantage of [`Expression::least_rows`].
    pub fn row_by_row(&mut self, rows: &RowNodes, width: Width) -> RowNodes {
        let known = &mut BTreeMap::new();
        let columns = rows.columns.iter().map(|&(id, node)| (id, self.twin(node, width, known))).collect();
        RowNodes { columns, valid: self.twin(rows.valid, width, known) }
    }

    fn twin(&mut self, id: NodeId, width: Width, known: &mut BTreeMap<NodeId, NodeId>) -> NodeId {
        if let Some(&twin) = known.get(&id) {
            return twin;
        }
        let mut node = self[id].clone();
        let inputs: Vec<&mut NodeId> = match &mut node.operator {
            Operator::Compute(expression) | Operator::Filter(expression) => {
                expression.least_rows = 1;
                expression.width = if expression.in_small_keys.is_empty() { Width::AsNeeded } else { width };
                expression.inputs.values_mut().chain(&mut expression.rows).collect()
            }
            Operator::NotNegative(input) | Operator::Step { input, .. } => vec![input],
            Operator::NullUnless { value, present } => vec![value, present],
            _ => Vec::new(),
        };
        inputs.into_iter().for_each(|input| *input = self.twin(*input, width, known));
        *known.entry(id).or_insert(self.add(node))
    }
}

impl Index<NodeId> for Nodes {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.nodes[id.0]
    }
}
