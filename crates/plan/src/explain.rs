//! Which part of a plan costs what.

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Graph, Label, Wire};
use trefoil_schema::Schema;
use trefoil_sql::{JoinKind, Rel};

/// One line of a plan. The lines that it reads from follow it, one deeper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operator {
    pub depth: usize,
    pub description: String,
    /// Its own AND gates, over all rows. Each party sends a bit for each.
    pub gates: u64,
    /// The round in which its result can be ready, proofs aside.
    pub round: u32,
}

/// The operators so far, in the order in which they began. An operator's label is its place.
#[derive(Default)]
pub(crate) struct Steps {
    operators: Vec<Operator>,
    depth: usize,
}

/// An operator that has begun.
pub(crate) struct Step {
    place: usize,
    outer: Label,
}

impl Steps {
    /// Begins an operator inside the present one.
    pub fn begin(&mut self, c: &mut Circuit, description: String) -> Step {
        let place = self.operators.len();
        self.operators.push(Operator { depth: self.depth, description, gates: 0, round: 0 });
        self.depth += 1;
        Step { place, outer: c.set_label(Label(place as u32)) }
    }

    /// Says more about an operator, once it is known how it works.
    pub fn add_to_description(&mut self, step: &Step, more: &str) {
        self.operators[step.place].description += more;
    }

    /// Ends the operator that began last, and made `wires`.
    pub fn end(&mut self, c: &mut Circuit, step: Step, wires: impl IntoIterator<Item = Wire>) {
        self.operators[step.place].round = wires.into_iter().map(|wire| c.depth(wire)).max().unwrap_or(0);
        self.depth -= 1;
        c.set_label(step.outer);
    }

    /// The operators that are part of `graph`. One that was built and lost to a cheaper one has no gates there.
    pub fn in_graph(mut self, graph: &Graph) -> Vec<Operator> {
        for (Label(place), gates) in graph.gates_by_label() {
            self.operators[place as usize].gates = gates;
        }
        let mut kept: Vec<Operator> = Vec::new();
        for operator in self.operators.into_iter().rev() {
            if operator.gates > 0 || kept.last().is_some_and(|next| next.depth > operator.depth) {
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
