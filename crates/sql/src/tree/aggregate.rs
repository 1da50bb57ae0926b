//! Functions of many rows: aggregates and window functions.

use super::{Adjustment, Arithmetic, Comparison, Function, Scalar, Type};

/// One aggregate of a group. It skips the rows whose argument is NULL. Over no rows a count is 0,
/// and any other aggregate is NULL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `COUNT(*)` counts the literal `TRUE`.
    pub argument: Scalar,
    /// Whether equal arguments count once. Never set for MIN and MAX.
    pub distinct: bool,
    /// Only rows for which this is true take part; `TRUE` if there is no FILTER.
    pub filter: Scalar,
}

/// What an aggregate computes. BOOL_AND and BOOL_OR are MIN and MAX.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AggregateFunction {
    Count,
    Sum,
    /// The exact sum over the count. Like a quotient, it must be rounded before any other use.
    Avg,
    Min,
    Max,
    /// The variance of a sample (NULL for one row), or of the population. It too is exact, and must be rounded.
    Variance {
        sample: bool,
    },
    /// Of `n` values in order, number `max(1, ceil(fraction * n))`, counting from 1.
    PercentileDisc {
        fraction: Fraction,
        descending: bool,
    },
    /// Of `n` values in ascending order, the point `fraction * (n - 1)`, counting from 0 and interpolating
    /// in floats: see [`Fraction::position`] and [`Fraction::interpolated`].
    PercentileCont {
        fraction: Fraction,
    },
}

/// A number from 0 to 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fraction {
    pub numerator: u64,
    pub denominator: u64,
}

impl Fraction {
    /// The place of a continuous percentile among values whose places go from 0 to `last`, as a float.
    pub fn position(self, last: Scalar) -> Scalar {
        let [numerator, denominator] =
            [self.numerator, self.denominator].map(|it| Scalar::integer(it.into()));
        let share = numerator.cast(Type::Double).arithmetic(Arithmetic::Divide, denominator).nearest_float();
        share.arithmetic(Arithmetic::Multiply, last).nearest_float()
    }

    /// That percentile, given the values at the whole places on either side of it. Each step is rounded to a float.
    pub fn interpolated(self, last: Scalar, sides: [Scalar; 2]) -> Scalar {
        let position = self.position(last);
        let floor = Scalar::Call(Function::Floor, vec![position.clone()]).cast(Type::Double);
        let part = position.arithmetic(Arithmetic::Subtract, floor);
        let [low, high] = sides.map(|side| side.nearest_float().cast(Type::Double));
        let step = high.arithmetic(Arithmetic::Subtract, low.clone()).nearest_float();
        low.arithmetic(Arithmetic::Add, step.arithmetic(Arithmetic::Multiply, part).nearest_float())
            .nearest_float()
    }
}

impl Aggregate {
    /// `function(argument)`, with neither DISTINCT nor FILTER.
    pub fn new(function: AggregateFunction, argument: Scalar) -> Aggregate {
        Aggregate { function, argument, distinct: false, filter: Scalar::TRUE }
    }

    /// `COUNT(*)`.
    pub fn count_rows() -> Aggregate {
        Aggregate::new(AggregateFunction::Count, Scalar::TRUE)
    }

    /// The greatest `scale` in the rows that have a `value`, which is the scale of their sum.
    pub fn greatest_scale(value: Scalar, scale: Scalar) -> Aggregate {
        Aggregate::new(AggregateFunction::Max, Scalar::Call(Function::RowScale, vec![value, scale]))
    }

    /// Whether this is a [`Aggregate::greatest_scale`]. It only ever serves to round another aggregate of its rows.
    pub fn is_scale(&self) -> bool {
        matches!(self.argument, Scalar::Call(Function::RowScale, _))
    }

    /// The type of the result.
    pub fn ty(&self) -> Type {
        use AggregateFunction::*;
        match self.function {
            Count => Type::Integer,
            Sum | Min | Max | PercentileDisc { .. } => self.argument.ty(),
            Avg | Variance { .. } | PercentileCont { .. } => Type::Double,
        }
    }

    /// The expressions that it evaluates for each row.
    pub fn scalars(&self) -> Vec<&Scalar> {
        vec![&self.argument, &self.filter]
    }

    /// [`Aggregate::scalars`], to change.
    pub fn scalars_mut(&mut self) -> Vec<&mut Scalar> {
        vec![&mut self.argument, &mut self.filter]
    }
}

/// A function of a row's place in its partition. Rows that tie in the order are peers.
///
/// PERCENT_RANK, CUME_DIST and NTILE are written in terms of these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    /// The last of some ascending `borders` that is below NTILE, or 0. Only the planner makes it, and without partitions.
    Tile {
        tiles: u32,
        borders: Vec<u32>,
    },
    /// The argument `offset` rows on (LEAD) or, if negative, back (LAG). Where the partition has no
    /// such row, `default` evaluated at the current row. The offset is not 0.
    Shift {
        argument: Scalar,
        offset: i64,
        default: Scalar,
    },
    /// The argument at the frame's first row.
    FirstValue(Scalar, Frame),
    /// The argument at the frame's last row.
    LastValue(Scalar, Frame),
    Aggregate(Aggregate, Frame),
    Adjustment(Adjustment),
}

/// The rows of its partition that a window function sees, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: Bound,
    pub end: Bound,
}

/// What the offsets of a frame count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FrameUnit {
    Rows,
    /// Offset 0 takes in the row's peers. Any other is in units of the only order key, an exact number
    /// or a date.
    Range,
}

/// One end of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Bound {
    /// The partition's own end.
    Unbounded,
    /// Negative is PRECEDING, 0 is CURRENT ROW, positive is FOLLOWING.
    Offset(i64),
}

impl Frame {
    /// The whole partition.
    pub const WHOLE: Frame = Frame { unit: FrameUnit::Rows, start: Bound::Unbounded, end: Bound::Unbounded };
}

impl WindowFunction {
    /// Whether a partition's values stay the same without the other partitions. Pairs are numbered across all of them.
    pub fn is_local(&self) -> bool {
        !matches!(self, WindowFunction::Adjustment(_))
    }

    /// One less than NTILE, given the row's `number` among so many `rows`.
    pub fn tile_of(number: Scalar, rows: Scalar, tiles: u32) -> Scalar {
        use Arithmetic::{Add, Divide, Multiply, Remainder, Subtract};
        let plus = |value: Scalar, more| value.arithmetic(Add, Scalar::integer(more));
        let at_least = |value, least| Scalar::Call(Function::Greatest, vec![value, Scalar::integer(least)]);
        // The first `rows % tiles` tiles have one row more than the others.
        let [size, large] = [Divide, Remainder]
            .map(|operator| rows.clone().arithmetic(operator, Scalar::integer(tiles.into())));
        let before = plus(number, -1);
        let in_large =
            before.clone().compare(Comparison::Lt, large.clone().arithmetic(Multiply, plus(size.clone(), 1)));
        let in_small = before.clone().arithmetic(Subtract, large);
        // The bounds change no value, but tell how few there are.
        let place = at_least(in_large.clone().choose(before, in_small), 0);
        let tile = place.arithmetic(Divide, at_least(in_large.choose(plus(size.clone(), 1), size), 1));
        Scalar::Call(Function::Least, vec![tile, Scalar::integer(i128::from(tiles) - 1)])
    }

    /// The type of the result.
    pub fn ty(&self) -> Type {
        match self {
            WindowFunction::RowNumber
            | WindowFunction::Rank
            | WindowFunction::DenseRank
            | WindowFunction::Tile { .. } => Type::Integer,
            WindowFunction::Shift { argument, .. } => argument.ty(),
            WindowFunction::FirstValue(argument, _) | WindowFunction::LastValue(argument, _) => argument.ty(),
            WindowFunction::Aggregate(aggregate, _) => aggregate.ty(),
            WindowFunction::Adjustment(adjustment) => adjustment.ty(),
        }
    }

    /// The expressions that it evaluates for each row.
    pub fn scalars(&self) -> Vec<&Scalar> {
        match self {
            WindowFunction::RowNumber
            | WindowFunction::Rank
            | WindowFunction::DenseRank
            | WindowFunction::Tile { .. } => Vec::new(),
            WindowFunction::Shift { argument, default, .. } => vec![argument, default],
            WindowFunction::FirstValue(argument, _) | WindowFunction::LastValue(argument, _) => {
                vec![argument]
            }
            WindowFunction::Aggregate(aggregate, _) => aggregate.scalars(),
            WindowFunction::Adjustment(adjustment) => adjustment.scalars(),
        }
    }

    /// [`WindowFunction::scalars`], to change.
    pub fn scalars_mut(&mut self) -> Vec<&mut Scalar> {
        match self {
            WindowFunction::RowNumber
            | WindowFunction::Rank
            | WindowFunction::DenseRank
            | WindowFunction::Tile { .. } => Vec::new(),
            WindowFunction::Shift { argument, default, .. } => vec![argument, default],
            WindowFunction::FirstValue(argument, _) | WindowFunction::LastValue(argument, _) => {
                vec![argument]
            }
            WindowFunction::Aggregate(aggregate, _) => aggregate.scalars_mut(),
            WindowFunction::Adjustment(adjustment) => adjustment.scalars_mut(),
        }
    }
}
