//! A job as stages of tasks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::digest::digest;
use crate::{Cost, Label, Piece, Program, Route, Shape};

/// One chunk of one stage: the unit that is placed, proved, and tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Task {
    /// An index into [`Graph::stages`].
    pub stage: usize,
    /// Which of the stage's chunks.
    pub chunk: usize,
}

/// A chunked plane that a task can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Origin {
    /// A plane of a stored dataset.
    Stored { dataset: usize, plane: usize },
    /// An output of an earlier stage.
    Output { stage: usize, index: usize },
}

impl Origin {
    fn stage(&self) -> Option<usize> {
        if let Origin::Output { stage, .. } = *self { Some(stage) } else { None }
    }
}

/// Where one input of a stage's program comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    /// What the `source` of a [`Piece::Range`] counts.
    pub origins: Vec<Origin>,
    /// An index into the stage's routes. With none there is one origin, and each task reads the chunk of its own number.
    pub(crate) route: Option<usize>,
    /// The length in bits.
    pub len: usize,
}

impl Input {
    /// Whether it is put together from pieces, and is not simply the chunk of the task's own number.
    pub fn is_routed(&self) -> bool {
        self.route.is_some()
    }
}

/// Tasks that run the same program on different chunks, and so cost the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    /// The number of tasks.
    pub chunks: usize,
    /// The program's inputs.
    pub inputs: Vec<Input>,
    /// What each task does.
    pub program: Program,
    pub(crate) routes: Vec<Route>,
}

impl Stage {
    /// The pieces that, end to end, are the input number `index` of one chunk.
    pub fn pieces(&self, index: usize, chunk: usize) -> impl Iterator<Item = Piece> {
        let Input { route, len, .. } = self.inputs[index];
        let own = route.is_none().then_some(Piece::Range { source: 0, chunk, start: 0, len });
        own.into_iter().chain(route.into_iter().flat_map(move |route| self.routes[route].pieces(chunk)))
    }

    /// The pieces of all inputs of one chunk.
    pub fn count_pieces(&self, chunk: usize) -> usize {
        let by_route = Vec::from_iter(self.routes.iter().map(|route| route.pieces(chunk).count()));
        self.inputs.iter().map(|input| input.route.map_or(1, |route| by_route[route])).sum()
    }

    /// Roughly, the memory that it takes when it has been decoded, with its tape.
    pub fn memory_bytes(&self) -> u64 {
        let inputs = self.inputs.iter().map(|input| size_of::<Input>() + size_of_val(&input.origins[..]));
        let routes = self.routes.iter().map(Route::memory_bytes);
        (inputs.chain(routes).sum::<usize>() + self.program.memory_bytes()) as u64
    }

    /// The whole size of the stored planes out of which one chunk's routed inputs are cut.
    pub fn stored_bits_cut(&self, chunk: usize) -> usize {
        let whole = |input: &Input| {
            let route = &self.routes[input.route?];
            input.origins.iter().find(|origin| origin.stage().is_none())?;
            let stored = route.pieces(chunk).filter_map(|piece| match piece {
                Piece::Range { source, chunk, .. } if input.origins[source].stage().is_none() => {
                    Some((source, chunk))
                }
                _ => None,
            });
            Some(
                stored
                    .collect::<BTreeSet<_>>()
                    .iter()
                    .map(|&(source, _)| route.sources()[source].len)
                    .sum::<usize>(),
            )
        };
        self.inputs.iter().filter_map(whole).sum()
    }
}

/// Where one of the groups given to [`Circuit::finish`](crate::Circuit::finish) is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outputs {
    /// The stage that makes all of the group.
    pub stage: usize,
    /// For each wire of the group, its place among that stage's outputs.
    pub indices: Vec<usize>,
    /// If the group is a [stored move](crate::rows::StoredMove), the share that has its lists. **Its shares are secrets
    /// of their holders, so they must be stored as they are, and given to nobody.**
    pub holder: Option<usize>,
}

/// A compiled job. A stage reads only from stages before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Graph {
    /// The stages.
    pub stages: Vec<Stage>,
    /// The job's results.
    pub outputs: Vec<Outputs>,
}

impl Graph {
    /// Equal for two graphs only if they compute the same thing in the same way.
    pub fn digest(&self) -> [u8; 32] {
        digest(self)
    }

    /// Roughly, the memory that it takes when it has been decoded.
    pub fn memory_bytes(&self) -> u64 {
        self.stages.iter().map(Stage::memory_bytes).sum()
    }

    /// The pairs of tasks of which one reads from the other by way of a route. A scheduler has to list them all.
    pub fn exchanging_pairs(&self) -> u64 {
        let pairs = |stage: &Stage| stage.routes.iter().map(Route::pairs).max();
        self.stages.iter().filter_map(pairs).fold(0, u64::saturating_add)
    }

    /// The dataset, the plane and the shape of each stored plane that a stage reads.
    pub fn stored_inputs(&self) -> impl Iterator<Item = (usize, usize, Shape)> {
        let inputs =
            self.stages.iter().flat_map(|stage| stage.inputs.iter().map(move |input| (stage, input)));
        inputs.flat_map(|(stage, input)| {
            input.origins.iter().enumerate().filter_map(|(source, origin)| {
                let Origin::Stored { dataset, plane } = *origin else { return None };
                let routed = input.route.map(|route| stage.routes[route].sources()[source]);
                Some((dataset, plane, routed.unwrap_or(Shape::new(stage.chunks, input.len))))
            })
        })
    }

    /// Every task, each after all that it reads from.
    pub fn tasks(&self) -> impl Iterator<Item = Task> {
        let stages = self.stages.iter().enumerate();
        stages.flat_map(|(stage, Stage { chunks, .. })| (0..*chunks).map(move |chunk| Task { stage, chunk }))
    }

    /// The tasks whose outputs `task` reads, in order.
    pub fn dependencies(&self, task: Task) -> Vec<Task> {
        self.reads(task.stage, |_| 1)(task.chunk).into_keys().flatten().collect()
    }

    /// For any chunk of a stage, the bits that its task reads from each other task, and under `None` from the store.
    /// Each bit counts as `weight` says of its plane.
    pub fn reads<Weight: Fn(Origin) -> u64>(
        &self,
        stage: usize,
        weight: Weight,
    ) -> impl Fn(usize) -> BTreeMap<Option<Task>, u64> + use<'_, Weight> {
        // The hundreds of planes of a merge all take one long route from the same stages, which is followed once.
        let (stage, mut alike) = (&self.stages[stage], BTreeMap::new());
        for (index, input) in stage.inputs.iter().enumerate() {
            let key = (input.route, input.len, Vec::from_iter(input.origins.iter().map(Origin::stage)));
            let (_, weights) = alike.entry(key).or_insert_with(|| (index, vec![0; input.origins.len()]));
            weights.iter_mut().zip(&input.origins).for_each(|(sum, &origin)| *sum += weight(origin));
        }
        move |chunk| {
            let mut bits = BTreeMap::new();
            for ((_, _, stages), (index, weights)) in &alike {
                for piece in stage.pieces(*index, chunk) {
                    if let Piece::Range { source, chunk, len, .. } = piece {
                        let maker = stages[source].map(|stage| Task { stage, chunk });
                        *bits.entry(maker).or_default() += weights[source] * len as u64;
                    }
                }
            }
            bits
        }
    }

    /// All gates and products, and the rounds of gates on the longest path of stages.
    pub fn cost(&self) -> Cost {
        let (mut cost, mut done_at) = (Cost::default(), Vec::<u32>::new());
        for stage in &self.stages {
            let ready_at = stage.inputs.iter().flat_map(|input| &input.origins).map(|origin| match *origin {
                Origin::Stored { .. } => 0,
                Origin::Output { stage, .. } => done_at[stage],
            });
            done_at.push(ready_at.max().unwrap_or(0) + stage.program.rounds() as u32);
            cost.gates += stage.chunks as u64 * stage.program.gates();
            cost.products += stage.chunks as u64 * stage.program.products();
            for (len, planes) in stage.program.passes() {
                (1..=planes as u64)
                    .for_each(|planes| cost.moves.add_plane((stage.chunks * len) as u64, planes));
            }
        }
        Cost { rounds: done_at.into_iter().max().unwrap_or(0), ..cost }
    }

    /// The gates that each label asked for.
    pub fn gates_by_label(&self) -> BTreeMap<Label, u64> {
        let mut gates = BTreeMap::new();
        for stage in &self.stages {
            for (label, len, _) in stage.program.multiplications() {
                *gates.entry(label).or_default() += (stage.chunks * len) as u64;
            }
        }
        gates
    }
}
