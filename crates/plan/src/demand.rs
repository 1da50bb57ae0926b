//! What the rest of a query asks of a relation, worked out from the top of the tree.

use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnSet, Comparison, Frame, FrameUnit, JoinKind, Rel,
    Scalar, WindowFunction,
};

/// What must be right in a relation's rows.
#[derive(Clone, Debug)]
pub struct Demand {
    /// The others may hold anything.
    pub columns: ColumnSet,
    /// Whether it matters how often each row is there. If not, a DISTINCT need not be done, and a join need only find
    /// one match for each row that is read.
    pub counts_rows: bool,
}

impl Demand {
    /// Every row as often as it is there.
    pub fn all_rows(columns: ColumnSet) -> Demand {
        Demand { columns, counts_rows: true }
    }

    /// The same, with more columns.
    pub fn with(&self, more: impl IntoIterator<Item = ColumnId>) -> Demand {
        Demand { columns: self.columns.iter().copied().chain(more).collect(), ..*self }
    }

    /// What `rel` asks of its first input, if this is asked of it. A window has [`Demand::below_window`].
    pub fn below(&self, rel: &Rel) -> Demand {
        match rel {
            Rel::Project { columns, .. } => {
                let wanted = columns.iter().filter(|(id, _)| self.columns.contains(id));
                Demand { columns: wanted.flat_map(|(_, value)| value.columns()).collect(), ..*self }
            }
            Rel::UnionAll { columns, .. } => {
                let wanted = columns.iter().filter(|(id, _)| self.columns.contains(id));
                Demand { columns: wanted.flat_map(|(_, sources)| sources).copied().collect(), ..*self }
            }
            Rel::Aggregate { .. } if self.skips(rel) => self.clone(),
            Rel::Aggregate { aggregates, .. } => {
                Demand { columns: rel.columns_read(), counts_rows: count_rows(aggregates) }
            }
            _ => self.with(rel.columns_read()),
        }
    }

    /// What a join of this kind asks of its right side, if this is asked of its left.
    pub fn beside(&self, kind: &JoinKind) -> Demand {
        let counts_rows = match kind {
            JoinKind::Inner | JoinKind::Left | JoinKind::Full => self.counts_rows,
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => false,
            JoinKind::Single => true,
            JoinKind::Group(aggregates) => count_rows(aggregates),
        };
        Demand { columns: self.columns.clone(), counts_rows }
    }

    /// What a window asks of its input, if this is asked of its rows for which `wanted` is true.
    pub fn below_window(&self, rel: &Rel, wanted: &Scalar) -> Demand {
        let Rel::Window { input, functions, .. } = rel else {
            unreachable!("the caller has matched a window")
        };
        let keeps_one_row = functions.iter().any(|(_, function)| *function == WindowFunction::RowNumber);
        Demand {
            columns: &(&self.columns | &rel.columns_read()) & &input.columns(),
            counts_rows: !ignore_duplicates(functions, wanted) || self.counts_rows && !keeps_one_row,
        }
    }

    /// Whether `rel` is a DISTINCT that makes no difference.
    pub fn skips(&self, rel: &Rel) -> bool {
        !self.counts_rows
            && matches!(rel, Rel::Aggregate { keys, aggregates, .. } if aggregates.is_empty() && !keys.is_empty())
    }
}

/// Whether a window's `functions` stay the same if a row is repeated, in the rows for which `wanted` is true.
pub fn ignore_duplicates(functions: &[(ColumnId, WindowFunction)], wanted: &Scalar) -> bool {
    let takes_first = |id: &ColumnId| {
        wanted.conjuncts().contains(&Scalar::from(*id).compare(Comparison::Eq, Scalar::integer(1)))
    };
    functions.iter().all(|(id, function)| match function {
        WindowFunction::DenseRank => true,
        WindowFunction::Tile { .. } => false,
        WindowFunction::RowNumber | WindowFunction::Rank => takes_first(id),
        WindowFunction::Aggregate(call, frame) => !counts_rows(call) && takes_whole_peers(frame),
        WindowFunction::FirstValue(_, frame) => frame.start == Bound::Unbounded && takes_whole_peers(frame),
        WindowFunction::LastValue(..) | WindowFunction::Shift { .. } | WindowFunction::Adjustment(_) => false,
    })
}

/// Whether it matters to `rel` how often each row of its input at this `place` is there, given whether that matters of its own.
pub fn counts_rows_of(rel: &Rel, place: usize, counts_rows: bool) -> bool {
    let demand = Demand { columns: ColumnSet::new(), counts_rows };
    match rel {
        Rel::Join { kind, .. } if place > 0 => demand.beside(kind).counts_rows,
        Rel::Window { .. } | Rel::Sort { .. } | Rel::Shared { .. } => true,
        _ => demand.below(rel).counts_rows,
    }
}

/// Whether any of the aggregates changes if a row is repeated.
pub fn count_rows(aggregates: &[(ColumnId, Aggregate)]) -> bool {
    aggregates.iter().any(|(_, call)| counts_rows(call))
}

fn counts_rows(call: &Aggregate) -> bool {
    !call.distinct && !matches!(call.function, AggregateFunction::Min | AggregateFunction::Max)
}

fn takes_whole_peers(frame: &Frame) -> bool {
    frame.unit == FrameUnit::Range || *frame == Frame::WHOLE
}
