//! The typed tree that the planners read: relations, the scalars in them, and nothing else.
//!
//! Names are resolved, casts are explicit, and every subquery has become a join.

mod adjustment;
mod aggregate;
mod display;
mod rel;
mod scalar;
mod shared;
mod types;

pub use adjustment::{Adjustment, SCORE_DIGITS};
pub use aggregate::{Aggregate, AggregateFunction, Bound, Fraction, Frame, FrameUnit, WindowFunction};
pub use rel::{JoinKind, Rel, SortKey};
pub use scalar::{Arithmetic, Comparison, DatePart, Function, Numeric, Pattern, Scalar};
pub use shared::SharedRel;
pub use types::{ColumnId, ColumnIds, ColumnSet, Constant, Type};
