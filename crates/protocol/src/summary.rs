//! A job without its programs: which task reads which, and what each costs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Graph, Origin, PRODUCTS_PER_MOVED_ROW, Stage, Task};

use crate::job::Class;

const SMALL_PLAN_BYTES: u64 = 1 << 20;
/// A large merge has millions of reads, so the size of each has four bytes.
const READ_UNIT_BYTES: u64 = 256;

/// A task's place in [`GraphSummary::tasks`], after all the tasks that it reads from.
pub type TaskIndex = usize;

/// What the scheduler needs to know of a job.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GraphSummary {
    pub stages: Vec<StageSummary>,
    pub tasks: Vec<TaskSummary>,
    /// The tasks that make the job's outputs, ascending.
    pub finals: Vec<TaskIndex>,
    /// Whether those outputs are new timelines, for which uploads wait.
    pub is_merge: bool,
    /// The memory that its programs take at each worker that runs any of its tasks.
    pub plan_bytes: u64,
    /// The rows of the largest stored table that it could read. They say what a cheap job costs on this network.
    pub table_rows: u64,
}

/// The tasks of one stage, and what each of them costs.
#[derive(Debug, Serialize, Deserialize)]
pub struct StageSummary {
    pub tasks: Range<TaskIndex>,
    pub cost: TaskCost,
}

/// What one task costs one party.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TaskCost {
    /// The most memory that it takes while it runs.
    pub working_bytes: u64,
    /// The memory that its outputs take afterwards.
    pub output_bytes: u64,
    /// Roughly, nanoseconds of a processor.
    pub work: u64,
    /// What it sends to the other parties.
    pub sent_bytes: u64,
    /// The flights of its gates.
    pub rounds: u32,
    /// The flights from its last gate to its last verdict.
    pub proof_flights: u32,
}

/// One task's neighbours.
#[derive(Debug, Serialize, Deserialize)]
pub struct TaskSummary {
    pub stage: usize,
    /// The tasks that it reads from, ascending.
    pub inputs: Vec<TaskIndex>,
    /// For each of those, the most that it fetches if that ran on another worker, in units of [`READ_UNIT_BYTES`].
    read_units: Vec<u32>,
    /// What it reads of stored planes.
    pub stored_bytes: u64,
    /// The first task that reads from it, of those that the job's outputs depend on.
    pub first_reader: Option<TaskIndex>,
}

impl TaskSummary {
    fn new(stage: usize, reads: impl Iterator<Item = (TaskIndex, u64)>, stored_bytes: u64) -> Self {
        let units = |bytes: u64| bytes.div_ceil(READ_UNIT_BYTES).try_into().unwrap_or(u32::MAX);
        let (inputs, read_units) = reads.map(|(task, bytes)| (task, units(bytes))).unzip();
        Self { stage, inputs, read_units, stored_bytes, first_reader: None }
    }

    /// For each of its `inputs`, the bytes that it fetches if that ran on another worker.
    pub fn read_bytes(&self) -> impl Iterator<Item = u64> {
        self.read_units.iter().map(|&units| u64::from(units) * READ_UNIT_BYTES)
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self) + size_of_val(&self.inputs[..]) + size_of_val(&self.read_units[..])
    }
}

impl TaskCost {
    /// For a thread's stack, and the messages in flight.
    pub const FIXED_BYTES: u64 = 1 << 20;
    /// What a worker takes for each piece of an input beside its bits, in both shares. That is the most, for a stored plane.
    pub const PIECE_BYTES: u64 = 512;

    fn of(stage: &Stage, class: &Class) -> Self {
        let (program, cost) = (&stage.program, trefoil_mpc::cost(&stage.program));
        let both_shares = |lens: &[usize]| lens.iter().map(|&len| 2 * len.div_ceil(8) as u64).sum::<u64>();
        let (input_bytes, output_bytes) =
            (both_shares(program.input_lens()), both_shares(program.output_lens()));
        // A query's task runs at its chunk's home, and shares that chunk's planes with the cache or their maker.
        let copied = stage.inputs.iter().filter(|input| input.is_routed() || *class == Class::Background);
        let copied_bytes = both_shares(&copied.map(|input| input.len).collect::<Vec<_>>());
        // Before its gates, a merge's task holds whole stored planes: both shares, and one as it came from the store.
        let cut_bits = if *class == Class::Background { stage.stored_bits_cut(stage.chunks / 2) } else { 0 };
        let loading_bytes = 3 * cut_bits.div_ceil(8) as u64;
        let moved_rows: u64 = program.passes().map(|(rows, _)| rows as u64).sum();
        Self {
            working_bytes: Self::FIXED_BYTES + copied_bytes + cost.peak_memory_bytes.max(loading_bytes),
            output_bytes,
            work: program.products() + moved_rows * PRODUCTS_PER_MOVED_ROW + input_bytes + output_bytes,
            sent_bytes: cost.bytes,
            rounds: cost.rounds,
            proof_flights: cost.proof_flights,
        }
    }
}

impl GraphSummary {
    pub fn of(graph: &Graph, class: &Class) -> Self {
        let mut summary = Self::default();
        let is_moved = Vec::from_iter(graph.stages.iter().map(|stage| stage.program.moved_outputs()));
        // A share that is a key stream goes by its name.
        let shares = |origin| match origin {
            Origin::Output { stage, index } if is_moved[stage][index] => 1,
            _ => 2,
        };
        for (number, stage) in graph.stages.iter().enumerate() {
            let reads = graph.reads(number, shares);
            let task = |chunk| {
                let bits = reads(chunk);
                let made = bits.iter().filter_map(|(&task, bits)| Some((summary.index(task?), bits / 8)));
                TaskSummary::new(number, made, bits.get(&None).map_or(0, |bits| bits / 8))
            };
            summary.push_stage(TaskCost::of(stage, class), (0..stage.chunks).map(task).collect());
        }
        summary.set_outputs(graph.outputs.iter().map(|group| group.stage));
        summary
    }

    /// Adds a stage with one task for each list of `inputs`. Those that read a task share its outputs evenly, and one that
    /// reads none reads as much from the store as it makes.
    pub fn add_stage(&mut self, cost: TaskCost, inputs: Vec<Vec<TaskIndex>>) {
        let mut readers = BTreeMap::<TaskIndex, u64>::new();
        inputs.iter().flatten().for_each(|&input| *readers.entry(input).or_default() += 1);
        let read = |&input: &TaskIndex| (input, self.stage_of(input).cost.output_bytes / readers[&input]);
        let task = |inputs: &Vec<TaskIndex>| {
            let stored_bytes = if inputs.is_empty() { cost.output_bytes } else { 0 };
            TaskSummary::new(self.stages.len(), inputs.iter().map(read), stored_bytes)
        };
        self.push_stage(cost, inputs.iter().map(task).collect());
    }

    fn push_stage(&mut self, cost: TaskCost, tasks: Vec<TaskSummary>) {
        let first = self.tasks.len();
        self.tasks.extend(tasks);
        self.stages.push(StageSummary { tasks: first..self.tasks.len(), cost });
    }

    /// Completes the graph summary with the stages that make the job's outputs.
    pub fn set_outputs(&mut self, stages: impl Iterator<Item = usize>) {
        let finals: BTreeSet<_> = stages.flat_map(|stage| self.stages[stage].tasks.clone()).collect();
        self.finals = finals.into_iter().collect();
        for task in (0..self.tasks.len()).rev() {
            if self.is_needed(task) {
                for input in self.tasks[task].inputs.clone() {
                    self.tasks[input].first_reader = Some(task);
                }
            }
        }
    }

    /// Whether its plan is too small to wait for room. The bound on the number of queries is enough for such plans.
    pub fn has_small_plan(&self) -> bool {
        self.plan_bytes <= SMALL_PLAN_BYTES
    }

    /// Whether the job's outputs depend on `task`.
    pub fn is_needed(&self, task: TaskIndex) -> bool {
        self.tasks[task].first_reader.is_some() || self.is_final(task)
    }

    pub fn index(&self, task: Task) -> TaskIndex {
        self.stages[task.stage].tasks.start + task.chunk
    }

    pub fn task(&self, index: TaskIndex) -> Task {
        let stage = self.tasks[index].stage;
        Task { stage, chunk: index - self.stages[stage].tasks.start }
    }

    pub fn stage_of(&self, task: TaskIndex) -> &StageSummary {
        &self.stages[self.tasks[task].stage]
    }

    pub fn is_final(&self, task: TaskIndex) -> bool {
        self.finals.binary_search(&task).is_ok()
    }

    /// The sum of all tasks' work.
    pub fn work(&self) -> u64 {
        self.stages.iter().map(|stage| stage.tasks.len() as u64 * stage.cost.work).sum()
    }

    /// The flights of the gates on the longest path of tasks.
    pub fn rounds(&self) -> u32 {
        let mut done_at = vec![0; self.stages.len()];
        for task in &self.tasks {
            let ready_at = task.inputs.iter().map(|&input| done_at[self.tasks[input].stage]).max();
            let end = ready_at.unwrap_or(0) + self.stages[task.stage].cost.rounds;
            done_at[task.stage] = done_at[task.stage].max(end);
        }
        done_at.into_iter().max().unwrap_or(0)
    }

    /// Whether each task of the stage `reader` reads its own chunk of `stage` and no other, which can then be freed.
    fn is_chunkwise(&self, stage: usize, reader: usize) -> bool {
        let (read, readers) = (&self.stages[stage].tasks, self.stages[reader].tasks.clone());
        let reads_only = |(task, own): (TaskIndex, TaskIndex)| {
            self.tasks[task].inputs.iter().filter(|input| read.contains(input)).eq([&own])
        };
        read.len() == readers.len() && readers.zip(read.clone()).all(reads_only)
    }

    /// The most bytes of outputs that wait for a reader at once, if the stages run in order.
    pub fn peak_output_bytes(&self) -> u64 {
        self.waiting_bytes().into_iter().max().unwrap_or(0)
    }

    /// For each stage, the last that reads from it; or itself, if none does.
    pub fn last_readers(&self) -> Vec<usize> {
        let mut last_read_in: Vec<usize> = (0..self.stages.len()).collect();
        for task in &self.tasks {
            task.inputs.iter().for_each(|&input| last_read_in[self.tasks[input].stage] = task.stage);
        }
        last_read_in
    }

    /// The bytes of outputs that wait at the end of each stage. What a merge stores, and no task reads, does not wait.
    pub fn waiting_bytes(&self) -> Vec<u64> {
        let last_read_in = self.last_readers();
        let bytes = |stage: usize| {
            let StageSummary { tasks, cost } = &self.stages[stage];
            let waits = |&task: &TaskIndex| !self.is_merge || self.tasks[task].first_reader.is_some();
            tasks.clone().filter(waits).count() as u64 * cost.output_bytes
        };
        let alive_in = |now: usize| {
            let alive: u64 = (0..=now).filter(|&stage| last_read_in[stage] >= now).map(bytes).sum();
            // A checkpoint goes only once its reader has settled, and the tasks of a merge's stage may all do that at once.
            let replaced = (0..now).filter(|&stage| {
                !self.is_merge && last_read_in[stage] == now && self.is_chunkwise(stage, now)
            });
            alive - replaced.map(bytes).sum::<u64>().min(bytes(now))
        };
        (0..self.stages.len()).map(alive_in).collect()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_gates::{Circuit, Piece, Route, Shape};

    use super::*;

    #[test]
    fn a_task_knows_how_much_it_reads_from_each_other_and_from_the_store() {
        let (mut c, from, to) = (Circuit::new(), Shape::new(3, 1 << 14), Shape::new(2, 3 << 13));
        let [a, b] = [0, 1].map(|plane| c.stored(0, plane, from));
        let both = c.and(a, b);
        let wire = c.rechunk(from, both, to);
        let summary = GraphSummary::of(&c.finish(&[(to, vec![wire])]), &Class::Background);
        let reads =
            |task: &TaskSummary| (task.stored_bytes, task.inputs.clone(), task.read_bytes().collect());
        assert_eq!(reads(&summary.tasks[0]), (8192, vec![], vec![]));
        assert_eq!(reads(&summary.tasks[4]), (0, vec![1, 2], vec![2048, 4096]));
    }

    #[test]
    fn a_task_that_keeps_little_of_large_stored_chunks_is_charged_for_them_whole() {
        let (mut c, shape) = (Circuit::new(), Shape::new(4, 1 << 24));
        let heads = (0..shape.chunks).map(|chunk| Piece::Range { source: 0, chunk, start: 0, len: 64 });
        let (route, stored) = (Route::new(vec![shape], vec![heads.collect()]), c.stored(0, 0, shape));
        let wire = c.route(&route, &[stored]);
        let summary = GraphSummary::of(&c.finish(&[(route.shape(), vec![wire])]), &Class::Background);
        assert!(summary.stages.iter().any(|stage| stage.cost.working_bytes > 2 * shape.rows() as u64 / 8));
    }
}
