//! Which part of a plan costs what.

use std::collections::{BTreeMap, BTreeSet};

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

/// The steps of all the parts that have been built, also of those that lost. A step's label is its place.
#[derive(Default)]
pub(crate) struct Steps {
    all: Vec<Entry>,
    work: Work,
}

struct Entry {
    operator: Operator,
    /// What it would sort for, and why if that is known.
    purpose: Purpose,
    obstacle: Option<Obstacle>,
    /// The steps that it reads from.
    inner: Vec<StepId>,
    wires: Vec<Wire>,
    /// Whether it is a set that the others read, which is listed even if it takes no gate.
    is_source: bool,
}

/// The steps of some work in progress.
#[derive(Default)]
pub(crate) struct Work {
    outermost: Vec<StepId>,
    /// Those that have begun and not ended, each inside the one before.
    open: Vec<StepId>,
}

/// A step's place among all steps.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StepId(usize);

/// A step that has begun.
pub(crate) struct Step {
    id: StepId,
    outer: Label,
}

impl StepId {
    fn label(self) -> Label {
        Label(self.0 as u32)
    }
}

impl Steps {
    /// Begins a step inside the present one. If it sorts, that is for `purpose`.
    pub fn begin(&mut self, c: &mut Circuit, description: String, purpose: Purpose) -> Step {
        let (id, (inner, wires)) = (StepId(self.all.len()), Default::default());
        let operator = Operator { depth: 0, description, gates: 0, round: 0, sort: None };
        self.all.push(Entry { operator, purpose, obstacle: None, inner, wires, is_source: false });
        self.attach(&[id]);
        self.work.open.push(id);
        Step { id, outer: c.set_label(id.label()) }
    }

    /// Lists `steps` inside the present one.
    pub fn attach(&mut self, steps: &[StepId]) {
        match self.work.open.last() {
            Some(present) => self.all[present.0].inner.extend(steps),
            None => self.work.outermost.extend(steps),
        }
    }

    /// Says why a step has to sort, if it does.
    pub fn blame(&mut self, step: &Step, obstacle: Obstacle) {
        self.all[step.id.0].obstacle = Some(obstacle);
    }

    /// Says what a step would sort for.
    pub fn set_purpose(&mut self, step: &Step, purpose: Purpose) {
        self.all[step.id.0].purpose = purpose;
    }

    /// Ends the step that began last, and made `wires`.
    pub fn end(&mut self, c: &mut Circuit, step: Step, wires: impl IntoIterator<Item = Wire>) {
        let entry = &mut self.all[step.id.0];
        entry.wires = Vec::from_iter(wires);
        entry.operator.round = entry.wires.iter().map(|&wire| c.depth(wire)).max().unwrap_or(0);
        self.work.open.pop();
        c.set_label(step.outer);
    }

    /// Begins other work, whose steps are listed only if somebody [attaches](Steps::attach) them.
    pub fn set_aside(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }

    /// Goes on with work that was set aside. Returns the outermost steps since then.
    pub fn go_on_with(&mut self, work: Work) -> Vec<StepId> {
        std::mem::replace(&mut self.work, work).outermost
    }

    /// The `outermost` steps and all inside them, each once, with its depth, and before those that it reads from.
    fn listed(&self, outermost: &[StepId]) -> Vec<(StepId, usize)> {
        let mut pending = Vec::from_iter(outermost.iter().rev().map(|&id| (id, 0)));
        let (mut listed, mut seen) = (Vec::new(), BTreeSet::new());
        while let Some((id, depth)) = pending.pop() {
            if seen.insert(id) {
                listed.push((id, depth));
                pending.extend(self.all[id.0].inner.iter().rev().map(|&inner| (inner, depth + 1)));
            }
        }
        listed
    }

    /// Whether any of these steps, or of those inside them, has built a sort.
    pub fn any_sorts(&self, c: &Circuit, outermost: &[StepId]) -> bool {
        let sorted_rows = c.sorted_rows();
        self.listed(outermost).iter().any(|(id, _)| sorted_rows.contains_key(&id.label()))
    }

    /// Says that the `sources` make the planes that the `readers` have taken for stored.
    pub fn precede(&mut self, sources: &[StepId], readers: &[StepId]) {
        let delay = sources.iter().map(|id| self.all[id.0].operator.round).max().unwrap_or(0);
        sources.iter().for_each(|id| self.all[id.0].is_source = true);
        self.listed(readers).into_iter().for_each(|(id, _)| self.all[id.0].operator.round += delay);
    }

    /// A gate has the label of the step that made it first, which may be of a part that lost. Such a gate goes to the
    /// innermost of the chosen steps that needs it.
    pub fn claim_gates(&self, c: &mut Circuit, outermost: &[StepId]) {
        let (mut open, mut ended) = (Vec::<(StepId, usize)>::new(), Vec::new());
        for (id, depth) in self.listed(outermost) {
            while let Some((inner, _)) = open.pop_if(|(_, own)| *own >= depth) {
                ended.push(inner);
            }
            open.push((id, depth));
        }
        ended.extend(open.into_iter().rev().map(|(id, _)| id));
        if ended.len() < self.all.len() {
            let mut is_void = vec![true; self.all.len()];
            ended.iter().for_each(|id| is_void[id.0] = false);
            let claims = ended.iter().map(|id| (id.label(), &self.all[id.0].wires[..]));
            c.relabel(claims, |Label(place)| is_void[place as usize]);
        }
    }

    /// The operators that are part of `graph`. One whose result nobody needs has no gates there.
    pub fn in_graph(
        self,
        outermost: &[StepId],
        graph: &Graph,
        sorted_rows: &BTreeMap<Label, usize>,
        stored_rows: usize,
    ) -> Vec<Operator> {
        let (mut gates, mut kept) = (graph.gates_by_label(), Vec::<Operator>::new());
        for (place, (id, depth)) in self.listed(outermost).into_iter().enumerate().rev() {
            let Entry { operator, purpose, obstacle, is_source, .. } = &self.all[id.0];
            // The first operator also has the gates that no step has claimed.
            let own = if place == 0 { gates.values().sum() } else { gates.remove(&id.label()).unwrap_or(0) };
            let mut operator = Operator { depth, gates: own, ..operator.clone() };
            if let Some(&rows) = sorted_rows.get(&id.label())
                && own > 0
            {
                let obstacle = obstacle.clone().unwrap_or(purpose.usual_cause());
                let verb = if *purpose == Purpose::DateWindow { "merging" } else { "sorting" };
                operator.description += &format!(", by {verb} {rows} rows");
                let (is_large, cause, advice) =
                    (100 * rows >= stored_rows, obstacle.to_string(), obstacle.advice());
                operator.sort = Some(Sort { purpose: *purpose, rows, is_large, cause, advice });
            }
            if *is_source || own > 0 || kept.last().is_some_and(|next| next.depth > depth) {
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
