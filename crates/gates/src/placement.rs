//! In which stage, and in which of its rounds, each node is made.
//!
//! A route's result is there only once the stages of its operands have ended, and so has a higher *level*. At first every
//! gate takes the lowest level that it can. But a stage then lasts as long as its longest chain of gates, even if nothing
//! waits for that chain. So [`Placements::with_short_stages`] ends a stage once the urgent routes have their operands, and
//! leaves the rest of such chains to a later level.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::{Index, Range};
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use trefoil_budget as budget;

use crate::Circuit;
use crate::circuit::{Definition, Op};
use crate::order::Order;

/// A route that misses the end of a stage is taken to wait about so many flights for the end of the next.
const MISSED_STAGE_FLIGHTS: u32 = 20;

/// A level and a number of chunks.
pub(crate) type StageKey = (u32, usize);

/// A moment in a stage: after so many rounds of gates, and so many operations on rows since the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Moment {
    round: u32,
    row_ops: u32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Placement {
    pub level: u32,
    /// When, in its own level, the node is ready.
    pub moment: Moment,
    /// The flights of its own level on the longest path to it.
    flights: u32,
    /// Whether any stage can make the node from its inputs, with no gate.
    pub is_repeatable: bool,
    /// How many needed nodes and outputs read it.
    pub uses: u32,
}

/// What lies on the longest paths from a node to the outputs.
#[derive(Clone, Copy, Default)]
struct Remainder {
    flights: u32,
    routes: u32,
}

/// When a stage runs, in flights from the start of the job.
#[derive(Default)]
struct Span {
    start: u32,
    rounds: u32,
    row_flights: u32,
}

impl Span {
    fn end(&self) -> u32 {
        self.start + self.rounds + self.row_flights
    }
}

/// A placement for each node of a circuit.
#[derive(Clone)]
pub(crate) struct Placements<'a> {
    circuit: &'a Circuit,
    nodes: Vec<Placement>,
    pub order: Rc<Order>,
}

impl Index<usize> for Placements<'_> {
    type Output = Placement;

    fn index(&self, node: usize) -> &Placement {
        &self.nodes[node]
    }
}

impl<'a> Placements<'a> {
    /// Everything that the `outputs` need, as early as it can be.
    pub fn earliest(circuit: &'a Circuit, outputs: impl Iterator<Item = usize>) -> Placements<'a> {
        let mut nodes = vec![Placement::default(); circuit.nodes.len()];
        outputs.for_each(|node| nodes[node].uses += 1);
        for (index, node) in circuit.nodes.iter().enumerate().rev() {
            if nodes[index].uses > 0 {
                node.definition.operands.iter().for_each(|wire| nodes[wire.node()].uses += 1);
            }
        }
        let needed = (0..nodes.len()).filter(|&node| nodes[node].uses > 0).collect();
        Placements::in_order(circuit, nodes, Order::of_calls(circuit, needed))
    }

    fn in_order(circuit: &'a Circuit, nodes: Vec<Placement>, order: Order) -> Placements<'a> {
        let order = Rc::new(order);
        let mut placements = Placements { circuit, nodes, order: order.clone() };
        placements.place(&order.nodes, 0);
        placements
    }

    /// Other placements, in which calls that take the same pass wait for each other. `None` unless the passes that this
    /// saves weigh more than the flights that it adds.
    pub fn with_passes_joined(&self) -> Option<Placements<'a>> {
        let order = self.order.with_passes_joined(self.circuit)?;
        Some(Placements::in_order(self.circuit, self.nodes.clone(), order))
            .filter(|it| it.weight() < self.weight())
    }

    /// Of the passes and the flights. Calls that are ready at one moment share their pass anyway.
    fn weight(&self) -> u64 {
        let passes = self.needed().filter(|&node| self.definition(node).pass().is_some());
        let step = |node: usize| {
            let rows = self.definition(node).shape.rows();
            (self.circuit.batch_of(node), self[node].level, self[node].moment, rows)
        };
        let rows = FxHashSet::from_iter(passes.map(step)).into_iter().map(|step| step.3).sum();
        self.circuit.costs.weigh(self.circuit.costs.weigh_moves(rows, 1), self.flights().into())
    }

    /// The nodes that the outputs need, each after its operands.
    pub fn needed(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.order.nodes.iter().copied()
    }

    /// The stage that makes the node, unless any can.
    pub fn home(&self, node: usize) -> StageKey {
        (self[node].level, self.definition(node).shape.chunks)
    }

    /// The flights on the longest path of stages.
    pub fn flights(&self) -> u32 {
        let mut by_level: Vec<usize> = self.needed().collect();
        by_level.sort_by_key(|&node| self[node].level);
        // For each repeatable node, when the stages that it is made from have ended.
        let mut available = vec![0; self.nodes.len()];
        let mut stages = FxHashMap::<StageKey, Span>::default();
        for batch in self.order.batches(&by_level) {
            let (node, home) = (batch[0], self.home(batch[0]));
            let of_operand = |operand: usize| match self.definition(operand).op {
                Op::Stored { .. } => 0,
                _ if self[operand].is_repeatable && !self.is_route(node) => available[operand],
                _ if self.home(operand) == home => 0,
                _ => stages.get(&self.home(operand)).map_or(0, Span::end).max(available[operand]),
            };
            let operands = batch.iter().flat_map(|&node| &self.definition(node).operands);
            let start = operands.map(|wire| of_operand(wire.node())).max().unwrap_or(0);
            if self[node].is_repeatable {
                available[node] = start;
                continue;
            }
            let stage = stages.entry(home).or_default();
            (stage.start, stage.rounds) = (stage.start.max(start), stage.rounds.max(self[node].moment.round));
            if let Op::Rows(op) = &self.definition(node).op {
                stage.row_flights += op.flights();
            }
        }
        stages.values().map(Span::end).max().unwrap_or(0)
    }

    /// Other placements with no more levels, in which gates that are not urgent may come later.
    pub fn with_short_stages(&self) -> Placements<'a> {
        let remainders = self.remainders();
        let last_level = self.needed().map(|node| self[node].level).max().unwrap_or(0);
        let mut arrivals = vec![Vec::new(); last_level as usize + 1];
        self.needed().for_each(|node| arrivals[self[node].level as usize].push(node));

        let (mut placements, mut waiting) = (self.clone(), Vec::new());
        for (level, arrivals) in (0..last_level).zip(arrivals.windows(2)) {
            waiting.extend(&arrivals[0]);
            waiting.sort_by_key(|&node| self.order.key(node));
            placements.place(&waiting, level);
            let routes = waiting.iter().chain(&arrivals[1]).copied().filter(|&node| self.is_route(node));
            let end = placements.end_of_level(level..last_level, &waiting, routes, &remainders);
            waiting.retain(|&node| placements[node].level > level || placements[node].flights > end);
        }
        waiting.extend(&arrivals[last_level as usize]);
        waiting.sort_by_key(|&node| self.order.key(node));
        placements.place(&waiting, last_level);
        placements
    }

    /// After how many flights the first of the `levels` should end, if all the `waiting` nodes are placed as early as
    /// they can be. It is the latest time that gives the earliest end of the job, by an estimate.
    fn end_of_level(
        &self,
        levels: Range<u32>,
        waiting: &[usize],
        routes: impl Iterator<Item = usize>,
        remainders: &[Remainder],
    ) -> u32 {
        let (mut least, mut most, mut longest_path) = (0, 0, 0);
        for &node in waiting.iter().filter(|&&node| self[node].level == levels.start) {
            let (flights, remainder) = (self[node].flights, remainders[node]);
            (most, longest_path) = (most.max(flights), longest_path.max(flights + remainder.flights));
            let needs_every_level = levels.start + remainder.routes >= levels.end;
            if needs_every_level {
                least = least.max(flights);
            }
        }
        // For each time at which some routes have their operands, the most flights that follow those routes.
        let mut departures = BTreeMap::<u32, u32>::new();
        for route in routes {
            let ready = self.ready(&[route], 0);
            if ready.level == levels.start {
                let following = departures.entry(ready.flights).or_default();
                *following = remainders[route].flights.max(*following);
            }
        }
        let job_end = |end: u32| {
            let departure = |ready: u32| if ready <= end { end } else { ready + MISSED_STAGE_FLIGHTS };
            departures
                .iter()
                .map(|(&ready, following)| departure(ready) + following)
                .fold(longest_path, u32::max)
        };
        budget::spend(departures.len().pow(2));
        let ends = departures.keys().copied().filter(|&ready| ready > least).chain([least, most]);
        ends.min_by_key(|&end| (job_end(end), Reverse(end))).unwrap_or(most)
    }

    fn definition(&self, node: usize) -> &'a Definition {
        &self.circuit.nodes[node].definition
    }

    /// Whether it is a route that raises the level.
    fn is_route(&self, node: usize) -> bool {
        let Definition { op, operands, .. } = self.definition(node);
        matches!(op, Op::Route(_)) && !operands.iter().all(|&wire| self.circuit.is_stored(wire))
    }

    fn own_flights(&self, node: usize) -> u32 {
        match &self.definition(node).op {
            Op::Dot => 1,
            Op::Rows(op) => op.flights(),
            _ => 0,
        }
    }

    /// The latest level of the node's operands, and when they are all ready in it. No gate runs below `least_level`.
    fn ready(&self, nodes: &[usize], least_level: u32) -> Placement {
        let mut ready = Placement { level: least_level, is_repeatable: true, ..Placement::default() };
        for wire in nodes.iter().flat_map(|&node| &self.definition(node).operands) {
            let operand = self.nodes[wire.node()];
            ready.is_repeatable &= operand.is_repeatable;
            if operand.level > ready.level {
                ready = Placement { is_repeatable: ready.is_repeatable, ..operand };
            } else if operand.level == ready.level {
                (ready.moment, ready.flights) =
                    (ready.moment.max(operand.moment), ready.flights.max(operand.flights));
            }
        }
        ready
    }

    /// Places `nodes`, which are in order, as early as their operands allow, but no gate below `least_level`.
    fn place(&mut self, nodes: &[usize], least_level: u32) {
        budget::spend(nodes.len());
        for batch in self.order.clone().batches(nodes) {
            let placement = match &self.definition(batch[0]).op {
                Op::Route(_) if self.is_route(batch[0]) => Placement {
                    level: self.ready(batch, 0).level + 1,
                    is_repeatable: true,
                    ..Placement::default()
                },
                Op::Stored { .. } | Op::Public(_) | Op::Route(_) | Op::Linear(_) => self.ready(batch, 0),
                op @ (Op::Dot | Op::Rows(_)) => {
                    let ready @ Placement { moment: Moment { round, row_ops }, .. } =
                        self.ready(batch, least_level);
                    let moment = match op {
                        Op::Dot => Moment { round: round + 1, row_ops: 0 },
                        _ => Moment { round, row_ops: row_ops + 1 },
                    };
                    let flights = ready.flights + self.own_flights(batch[0]);
                    Placement { moment, flights, is_repeatable: false, ..ready }
                }
            };
            for &node in batch {
                self.nodes[node] = Placement { uses: self.nodes[node].uses, ..placement };
            }
        }
    }

    fn remainders(&self) -> Vec<Remainder> {
        let mut remainders = vec![Remainder::default(); self.nodes.len()];
        for batch in self.order.batches(&self.order.nodes).rev() {
            let after =
                batch.iter().fold(Remainder::default(), |longest, &node| longest.max(remainders[node]));
            let before = Remainder {
                flights: after.flights + self.own_flights(batch[0]),
                routes: after.routes + u32::from(self.is_route(batch[0])),
            };
            for &node in batch {
                remainders[node] = after;
                for wire in &self.definition(node).operands {
                    remainders[wire.node()] = remainders[wire.node()].max(before);
                }
            }
        }
        remainders
    }
}

impl Remainder {
    fn max(self, other: Remainder) -> Remainder {
        Remainder { flights: self.flights.max(other.flights), routes: self.routes.max(other.routes) }
    }
}
