//! Which part of a plan costs what.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Graph, Label, Wire};
use trefoil_schema::Schema;
use trefoil_sql::{JoinKind, Rel};

use crate::timeline::Obstacle;

/// One line of a plan. The lines that it reads from follow it, one deeper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    pub depth: usize,
    pub description: String,
    /// Its own AND gates, over all rows. Each party sends a bit for each.
    pub gates: u64,
    /// The round in which its result can be ready, proofs aside.
    pub round: u32,
    /// Set if its own gates sort or merge rows. The circuit reports that, so no sort goes unmarked.
    pub sort: Option<Sort>,
}

/// A sort in a plan, and why it is there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sort {
    pub purpose: Purpose,
    /// The rows that are sorted, with their padding.
    pub rows: usize,
    /// Whether they are at least a hundredth of the stored rows, so that the sort is most of the query's cost.
    pub is_large: bool,
    /// The construct that scans could not answer.
    pub cause: String,
    /// An index or a rewrite that would avoid the sort.
    pub advice: Option<String>,
}

/// What a sort is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// ORDER BY or LIMIT.
    Order,
    /// GROUP BY, DISTINCT or a percentile.
    Group,
    /// A join or a subquery.
    Join,
    /// A window function.
    Window,
    /// A fold over a window of days, which merges the timeline with a shifted copy of itself.
    DateWindow,
}

impl Purpose {
    /// What a relational operator would sort for.
    pub(crate) fn of(rel: &Rel) -> Purpose {
        match rel {
            Rel::Join { .. } => Purpose::Join,
            Rel::Window { .. } => Purpose::Window,
            Rel::Sort { .. } => Purpose::Order,
            _ => Purpose::Group,
        }
    }

    /// The cause of such a sort, where no other is known.
    fn usual_cause(self) -> Obstacle {
        match self {
            Purpose::Order => Obstacle::Limit,
            Purpose::Group => Obstacle::ManyGroups,
            Purpose::Join => Obstacle::JoinOffKey,
            Purpose::Window => Obstacle::WindowOffKey,
            Purpose::DateWindow => Obstacle::FarWindow,
        }
    }
}

/// The operators so far, in the order in which they began. An operator's label is its place.
#[derive(Default)]
pub(crate) struct Steps {
    operators: Vec<Operator>,
    /// For each operator, what it would sort for, and why if that is known.
    reasons: Vec<(Purpose, Option<Obstacle>)>,
    depth: usize,
    /// The place from which on the operators are the sets that the others read.
    sources: Option<usize>,
}

/// An operator that has begun.
pub(crate) struct Step {
    place: usize,
    outer: Label,
}

impl Steps {
    /// Begins an operator inside the present one. If it sorts, that is for `purpose`.
    pub fn begin(&mut self, c: &mut Circuit, description: String, purpose: Purpose) -> Step {
        let place = self.operators.len();
        self.operators.push(Operator { depth: self.depth, description, gates: 0, round: 0, sort: None });
        self.reasons.push((purpose, None));
        self.depth += 1;
        Step { place, outer: c.set_label(Label(place as u32)) }
    }

    /// Says why an operator has to sort, if it does.
    pub fn blame(&mut self, step: &Step, obstacle: Obstacle) {
        self.reasons[step.place].1 = Some(obstacle);
    }

    /// Ends the operator that began last, and made `wires`.
    pub fn end(&mut self, c: &mut Circuit, step: Step, wires: impl IntoIterator<Item = Wire>) {
        self.operators[step.place].round = wires.into_iter().map(|wire| c.depth(wire)).max().unwrap_or(0);
        self.depth -= 1;
        c.set_label(step.outer);
    }

    /// Ends a step that makes the `wires` which all earlier ones read. It is listed even if it takes no gate.
    pub fn precede(&mut self, c: &mut Circuit, step: Step, wires: impl IntoIterator<Item = Wire>) {
        let place = step.place;
        self.end(c, step, wires);
        let (first, delay) = (*self.sources.get_or_insert(place), self.operators[place].round);
        self.operators[..first].iter_mut().for_each(|operator| operator.round += delay);
    }

    /// The operators that are part of `graph`. One whose result nobody needs has no gates there.
    pub fn in_graph(
        mut self,
        graph: &Graph,
        sorted_rows: &BTreeMap<Label, usize>,
        stored_rows: usize,
    ) -> Vec<Operator> {
        for (Label(place), gates) in graph.gates_by_label() {
            let operator = &mut self.operators[place as usize];
            operator.gates = gates;
            if let Some(&rows) = sorted_rows.get(&Label(place))
                && gates > 0
            {
                let (purpose, obstacle) = self.reasons[place as usize].clone();
                let obstacle = obstacle.unwrap_or(purpose.usual_cause());
                let verb = if purpose == Purpose::DateWindow { "merging" } else { "sorting" };
                operator.description += &format!(", by {verb} {rows} rows");
                let (is_large, cause, advice) =
                    (100 * rows >= stored_rows, obstacle.to_string(), obstacle.advice());
                operator.sort = Some(Sort { purpose, rows, is_large, cause, advice });
            }
        }
        let mut kept: Vec<Operator> = Vec::new();
        for (place, operator) in self.operators.into_iter().enumerate().rev() {
            let is_source = self.sources.is_some_and(|first| place >= first);
            if is_source || operator.gates > 0 || kept.last().is_some_and(|next| next.depth > operator.depth)
            {
                kept.push(operator);
            }
        }
        kept.reverse();
        kept
    }
}

/// A relational operator in a few words.
pub(crate) fn describe(rel: &Rel, schema: &Schema) -> String {
    let words = match rel {
        Rel::Scan { table, .. } => return format!("read {}", schema.tables[*table].name),
        Rel::Values { .. } => "constants",
        Rel::Shared { .. } => "common table expression",
        Rel::Filter { .. } => "filter",
        Rel::Project { .. } => "compute columns",
        Rel::Join { kind, .. } => match kind {
            JoinKind::Inner => "join",
            JoinKind::Left | JoinKind::Full => "outer join",
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => "test for matches",
            JoinKind::Single | JoinKind::Group(_) => "subquery",
        },
        Rel::Aggregate { .. } => "aggregate",
        Rel::Window { .. } => "window functions",
        Rel::UnionAll { .. } => "union",
        Rel::Sort { .. } => "first rows in order",
    };
    words.to_owned()
}
