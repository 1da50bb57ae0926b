//! Cutting a circuit into stages, and a stage into rounds.
//!
//! Nodes of one level (`placement`) and one number of chunks form a stage. A free operation runs just before its first
//! use, and one that depends on no gate of its own level is repeated in each stage that needs it, rather than kept.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::circuit::{Definition, Op};
use crate::placement::{Placements, StageKey};
use crate::program::{RowStep, Slot, Step};
use crate::{Circuit, Graph, Input, Linear, Origin, Outputs, Program, Route, Shape, Stage, Wire};

/// Writing out so many bits for a later stage, keeping them and reading them again costs about as much as a gate.
const EXPORTED_BITS_PER_GATE: u64 = 2;
/// A task's threads, handshake, last proof and reports cost about as much as so many gates.
const GATES_PER_TASK: u64 = 1 << 20;

/// What a stage has to make.
#[derive(Default)]
struct Duties {
    gates: Vec<usize>,
    exports: Vec<usize>,
    export_index: FxHashMap<usize, usize>,
}

impl Duties {
    fn export(&mut self, node: usize) -> usize {
        *self.export_index.entry(node).or_insert_with(|| {
            self.exports.push(node);
            self.exports.len() - 1
        })
    }
}

struct Staging<'a> {
    circuit: &'a Circuit,
    placements: Placements<'a>,
    stages: BTreeMap<StageKey, Duties>,
    /// For each group of outputs, its stage, and its places among that stage's exports.
    groups: Vec<(StageKey, Vec<usize>)>,
}

impl Circuit {
    /// Compiles what is needed for the groups of `outputs`. One stage makes all of a group, so that
    /// one task holds a whole chunk of it.
    pub fn finish(mut self, outputs: &[(Shape, Vec<Wire>)]) -> Graph {
        self.assert_no_shuffle_is_used_twice(outputs.iter().flat_map(|(_, wires)| wires).copied());
        let holders = Vec::from_iter(outputs.iter().map(|(_, wires)| self.holder_of(wires)));
        let groups: Vec<(usize, Vec<usize>)> = outputs
            .iter()
            .map(|(shape, wires)| {
                (shape.chunks, wires.iter().map(|&w| self.materialise(w, *shape).node()).collect())
            })
            .collect();
        let earliest = Placements::earliest(&self, groups.iter().flat_map(|group| group.1.iter().copied()));
        let join =
            || trefoil_budget::within(trefoil_budget::left() / 2, || earliest.with_passes_joined()).ok();
        let earliest = self.shortens_stages.then(join).flatten().flatten().unwrap_or(earliest);
        // It only saves rounds, so it must not make a query too large to plan.
        let shorten =
            || trefoil_budget::within(trefoil_budget::left() / 2, || earliest.with_short_stages()).ok();
        let shorter = self.shortens_stages.then(shorten).flatten();
        let mut staging = Staging::new(&self, earliest, &groups);
        if let Some(shorter) = shorter.map(|placements| Staging::new(&self, placements, &groups))
            && shorter.weight() < staging.weight()
        {
            staging = shorter;
        }

        let numbers: BTreeMap<StageKey, usize> = staging.stages.keys().copied().zip(0..).collect();
        let mut slots = vec![None; self.nodes.len()];
        let stages = staging
            .stages
            .keys()
            .map(|&key| Emitter::new(&staging, &numbers, key, &mut slots).emit_stage())
            .collect();
        let outputs = staging
            .groups
            .into_iter()
            .zip(holders)
            .map(|((key, indices), holder)| Outputs { stage: numbers[&key], indices, holder })
            .collect();
        Graph { stages, outputs }
            .with_long_stages_cut()
            .with_large_stages_cut()
            .with_thin_rounds_joined(self.costs)
    }
}

impl<'a> Staging<'a> {
    fn new(circuit: &'a Circuit, placements: Placements<'a>, groups: &[(usize, Vec<usize>)]) -> Staging<'a> {
        let mut staging = Staging { circuit, placements, stages: BTreeMap::new(), groups: Vec::new() };
        staging.groups = groups.iter().map(|(chunks, nodes)| staging.add_group(*chunks, nodes)).collect();
        staging.assign_duties();
        staging
    }

    /// What depends on the placements, as the cost model weighs it: the flights, and what waits between stages.
    fn weight(&self) -> u64 {
        let exports = self.stages.values().flat_map(|duties| &duties.exports);
        let exported_bits: u64 = exports.map(|&node| self.definition(node).shape.rows() as u64).sum();
        let tasks: u64 = self.stages.keys().map(|&(_, chunks)| chunks as u64).sum();
        let gates = exported_bits / EXPORTED_BITS_PER_GATE + tasks * GATES_PER_TASK;
        self.circuit.costs.weigh(gates, self.placements.flights().into())
    }

    fn definition(&self, node: usize) -> &Definition {
        &self.circuit.nodes[node].definition
    }

    fn home(&self, node: usize) -> StageKey {
        self.placements.home(node)
    }

    /// Whether the stage `key` has to get `node` from the stage that made it.
    fn is_imported(&self, node: usize, key: StageKey) -> bool {
        !self.placements[node].is_repeatable && self.home(node) != key
    }

    fn export(&mut self, node: usize, key: StageKey) -> usize {
        self.stages.entry(key).or_default().export(node)
    }

    fn add_group(&mut self, chunks: usize, nodes: &[usize]) -> (StageKey, Vec<usize>) {
        let key = (nodes.iter().map(|&node| self.placements[node].level).max().unwrap_or(0), chunks);
        self.stages.entry(key).or_default();
        for &node in nodes {
            if self.is_imported(node, key) {
                self.export(node, self.home(node));
            }
        }
        (key, nodes.iter().map(|&node| self.export(node, key)).collect())
    }

    fn assign_duties(&mut self) {
        for (node, Definition { op, operands, .. }) in
            self.circuit.nodes.iter().map(|n| &n.definition).enumerate()
        {
            if self.placements[node].uses == 0 {
                continue;
            }
            let key = self.home(node);
            if matches!(op, Op::Dot | Op::Rows(_)) {
                self.stages.entry(key).or_default().gates.push(node);
            }
            for operand in operands.iter().map(|wire| wire.node()) {
                let is_exported = match op {
                    Op::Route(_) => !matches!(self.definition(operand).op, Op::Stored { .. }),
                    _ => self.is_imported(operand, key),
                };
                if is_exported {
                    self.export(operand, self.home(operand));
                }
            }
        }
    }
}

/// Writes the program of one stage.
struct Emitter<'a> {
    staging: &'a Staging<'a>,
    numbers: &'a BTreeMap<StageKey, usize>,
    key: StageKey,
    /// For each node, its slot in this stage. All are `None` between stages.
    slots: &'a mut [Option<Slot>],
    /// The node in each slot.
    nodes: Vec<usize>,
    lens: Vec<usize>,
    steps: Vec<Step>,
    inputs: Vec<Input>,
    routes: Vec<Route>,
}

impl<'a> Emitter<'a> {
    fn new(
        staging: &'a Staging<'a>,
        numbers: &'a BTreeMap<StageKey, usize>,
        key: StageKey,
        slots: &'a mut [Option<Slot>],
    ) -> Emitter<'a> {
        Emitter {
            staging,
            numbers,
            key,
            slots,
            nodes: vec![],
            lens: vec![],
            steps: vec![],
            inputs: vec![],
            routes: vec![],
        }
    }

    fn emit_stage(mut self) -> Stage {
        let staging = self.staging;
        let duties = &staging.stages[&self.key];
        let round_of = |node: usize| staging.placements[node].moment;
        let mut gates = duties.gates.clone();
        gates.sort_by_key(|&node| (round_of(node), staging.placements.order.key(node)));
        for round in gates.chunk_by(|&a, &b| round_of(a) == round_of(b)) {
            let batch_of = |node: usize| staging.circuit.batch_of(node);
            let (gates, rows): (Vec<_>, Vec<_>) = round.iter().partition(|&&node| batch_of(node).is_none());
            if !gates.is_empty() {
                self.emit_round(&gates);
            }
            rows.chunk_by(|&a, &b| batch_of(a) == batch_of(b)).for_each(|batch| self.emit_batch(batch));
        }
        let outputs = duties.exports.iter().map(|&node| self.emit(node)).collect();
        self.nodes.iter().for_each(|&node| self.slots[node] = None);
        Stage {
            chunks: self.key.1,
            inputs: self.inputs,
            routes: self.routes,
            program: Program::new(self.steps, &self.lens, outputs),
        }
    }

    fn emit_round(&mut self, gates: &[usize]) {
        let staging = self.staging;
        for &node in gates {
            let Definition { operands, shape, .. } = staging.definition(node);
            let factors = operands.iter().map(|wire| (self.emit(wire.node()), wire.is_inverted())).collect();
            self.steps.push(Step::Multiply {
                factors,
                len: shape.len,
                label: staging.circuit.nodes[node].label,
            });
        }
        let to = gates.iter().map(|&node| self.new_slot(node)).collect();
        self.steps.push(Step::FinishRound { to, is_joined: false });
    }

    fn emit_batch(&mut self, batch: &[usize]) {
        let (staging, first) = (self.staging, &self.staging.circuit.nodes[batch[0]]);
        let (op, controls, _) = staging.circuit.batch_of(batch[0]).expect("it works on rows");
        let planes = batch.iter().flat_map(|&node| op.split(&staging.definition(node).operands).1);
        let step = RowStep {
            op: op.clone(),
            controls: controls.iter().map(|wire| self.emit(wire.node())).collect(),
            planes: planes.map(|wire| self.emit(wire.node())).collect(),
            to: batch.iter().map(|&node| self.new_slot(node)).collect(),
            len: first.definition.shape.len,
            label: first.label,
        };
        self.steps.push(Step::Rows(Box::new(step)));
    }

    /// Emits the free steps that make `wanted`. Chains can be long, so this keeps its own stack.
    fn emit(&mut self, wanted: usize) -> Slot {
        if let Some(slot) = self.slots[wanted] {
            return slot;
        }
        let mut pending = vec![(wanted, None)];
        while let Some((node, operands)) = pending.pop() {
            match operands {
                _ if self.slots[node].is_some() => {}
                Some::<SmallVec<[usize; 4]>>(operands) => self.emit_step(node, &operands),
                None => {
                    let operands = self.local_operands(node);
                    pending.push((node, Some(operands.clone())));
                    pending.extend(operands.into_iter().rev().map(|operand| (operand, None)));
                }
            }
        }
        self.slot(wanted)
    }

    fn slot(&self, node: usize) -> Slot {
        self.slots[node].expect("a node is emitted before its uses")
    }

    /// What must be in slots before `node`. A tree of XORs becomes one step, and one pass over memory.
    fn local_operands(&self, node: usize) -> SmallVec<[usize; 4]> {
        const MAX_TERMS: usize = 8;
        let staging = self.staging;
        let Definition { op, operands, .. } = staging.definition(node);
        if staging.is_imported(node, self.key) || !matches!(op, Op::Linear(_)) {
            return SmallVec::new();
        }
        let is_xor = |node: usize| matches!(staging.definition(node).op, Op::Linear(Linear::Xor));
        let is_private =
            |node: usize| staging.placements[node].uses == 1 && !staging.is_imported(node, self.key);
        let mut terms: SmallVec<[usize; 4]> = operands.iter().map(|wire| wire.node()).collect();
        while is_xor(node)
            && terms.len() < MAX_TERMS
            && let Some(at) = terms.iter().position(|&term| is_xor(term) && is_private(term))
        {
            let inner = terms.swap_remove(at);
            terms.extend(staging.definition(inner).operands.iter().map(|wire| wire.node()));
        }
        terms
    }

    fn emit_step(&mut self, node: usize, operands: &[usize]) {
        let definition = self.staging.definition(node);
        let (to, len) = (self.new_slot(node), definition.shape.len);
        let (sources, route) = match &definition.op {
            _ if self.staging.is_imported(node, self.key) => (vec![node], None),
            Op::Stored { .. } => (vec![node], None),
            Op::Route(route) => {
                (definition.operands.iter().map(|wire| wire.node()).collect(), Some(self.route_index(route)))
            }
            Op::Public(pattern) => {
                return self.steps.push(Step::Public { to, pattern: (**pattern).clone(), len });
            }
            Op::Linear(op) => {
                let from = operands.iter().map(|&operand| self.slot(operand)).collect();
                return self.steps.push(Step::Linear { to, op: *op, from });
            }
            Op::Dot | Op::Rows(_) => unreachable!("a gate's round comes before its uses"),
        };
        let origins = sources.into_iter().map(|source| self.origin(source)).collect();
        self.steps.push(Step::Input { to, index: self.inputs.len(), len });
        self.inputs.push(Input { origins, route, len });
    }

    fn route_index(&mut self, route: &Route) -> usize {
        self.routes.iter().rposition(|known| known == route).unwrap_or_else(|| {
            self.routes.push(route.clone());
            self.routes.len() - 1
        })
    }

    fn origin(&self, node: usize) -> Origin {
        if let Op::Stored { dataset, plane } = self.staging.definition(node).op {
            return Origin::Stored { dataset, plane };
        }
        let home = self.staging.home(node);
        Origin::Output { stage: self.numbers[&home], index: self.staging.stages[&home].export_index[&node] }
    }

    fn new_slot(&mut self, node: usize) -> Slot {
        let slot = self.lens.len() as Slot;
        self.lens.push(self.staging.definition(node).shape.len);
        self.slots[node] = Some(slot);
        self.nodes.push(node);
        slot
    }
}
