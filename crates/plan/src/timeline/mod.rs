//! Queries whose joins are all on the key, answered by scans along the timeline.
//!
//! A relation passes through three representations, and only the last step makes the query's gates:
//!
//! 1. [`translate`] puts the relational tree in the [`logical`] form. There a join is several row variables
//!    of one key, and a subquery is a fold over some of them.
//! 2. The [`optimizer`] finds an operator for each value that the result needs, at the rows where it is
//!    wanted. [`rules`] rewrite a fold until scans can do it. Where there are several ways, the cost model
//!    chooses, and a memo keeps the choice.
//! 3. The result is a [`physical`] plan, which is a plain value. Emitting it takes no further choice.
//!
//! No rule takes a key to be unique. Where none applies the answer is an [`Obstacle`], and the search tries another method.

pub(crate) mod logical;
mod obstacle;
mod optimizer;
mod physical;
mod rules;
mod translate;

use std::rc::Rc;

use trefoil_gates::Wire;
use trefoil_operators::Value;
use trefoil_sql::Rel;

use crate::search::{Part, Search, Wanted};
pub(crate) use obstacle::Obstacle;
pub(crate) use physical::Plan;
use translate::Translator;

/// The outcome of planning something.
pub(crate) type Planned<T> = Result<T, Obstacle>;

/// Whether joins, groups and percentiles across keys may move the timeline into another order, so that all else stays a scan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Crossing {
    Allowed,
    Forbidden,
    /// It is forbidden, and that has made a difference.
    Refused,
}

/// A plan by scans, and what it reads.
pub(crate) struct Scans {
    pub plan: Plan,
    /// The values of its parameters, and the parts whose rows those are.
    pub parameters: Vec<Value>,
    pub inputs: Vec<Rc<Part>>,
    /// See [`Search::return_scratch`].
    pub in_scratch: (usize, Vec<Wire>),
}

/// The plan for `rel`, if scans can make its rows. Columns other than those `wanted` may be NULL.
pub(crate) fn plan(
    search: &mut Search<'_>,
    rel: &Rel,
    wanted: &Wanted,
    crossing: &mut Crossing,
) -> Planned<Scans> {
    Translator::new(search, rel, crossing)?.plan(rel, wanted)
}
