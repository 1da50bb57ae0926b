//! The gates on plain bits, for fast differential tests.

use std::collections::BTreeMap;

use trefoil_bits::Plane;

use crate::rows::{RowOp, Seed};
use crate::{Circuit, Graph, Origin, Piece, Program, Shape, Slot, Step, Wire};

/// Computes in the clear.
#[derive(Default)]
pub struct Plain {
    /// For the passes of shuffles.
    pub seeds: [Seed; 3],
    /// All that the parties would have learnt so far.
    pub opened: Vec<Plane>,
    round: Vec<Plane>,
    /// For each step of the present stage that lists opened places, those that its earlier chunks have had.
    taken: BTreeMap<usize, Vec<bool>>,
}

impl Plain {
    /// Runs `program` on one chunk, and returns its outputs.
    fn run(&mut self, program: &Program, chunk: usize, input: impl Fn(usize) -> Plane) -> Vec<Plane> {
        let (mut slots, lives) = (vec![None; program.slots()], program.lives());
        for (at, step) in program.steps().iter().enumerate() {
            let reads = step.reads();
            let operands = Vec::from_iter(read(&slots, &reads));
            if let Step::Rows(step) = step
                && let RowOp::ByPair { rule, .. } = *step.op
            {
                rule.assert_distinct_places(chunk, &operands, self.taken.entry(at).or_default());
            }
            let results = self.step(step, chunk, &operands, &input);
            step.writes().iter().zip(results).for_each(|(&slot, plane)| slots[slot as usize] = Some(plane));
            for slot in reads.into_iter().filter(|&slot| lives[slot as usize].end == at) {
                slots[slot as usize] = None;
            }
        }
        read(&slots, program.outputs()).cloned().collect()
    }

    fn step(
        &mut self,
        step: &Step,
        chunk: usize,
        operands: &[&Plane],
        input: impl Fn(usize) -> Plane,
    ) -> Vec<Plane> {
        match step {
            Step::Input { index, .. } => vec![input(*index)],
            Step::Public { pattern, len, .. } => vec![pattern.plane(chunk, *len)],
            Step::Linear { op, .. } => vec![op.apply(operands)],
            Step::Multiply { factors, len, .. } => {
                let flips = factors.iter().map(|&(_, is_flipped)| u64::from(is_flipped).wrapping_neg());
                let factors: Vec<_> = operands.iter().map(|plane| plane.words()).zip(flips).collect();
                let (products, _) = factors.as_chunks();
                let sum =
                    |w: usize| products.iter().fold(0, |sum, [(x, i), (y, j)]| sum ^ (x[w] ^ i) & (y[w] ^ j));
                self.round.push(Plane::from_word_fn(*len, sum));
                Vec::new()
            }
            Step::FinishRound { .. } => std::mem::take(&mut self.round),
            Step::Rows(step) => {
                let (controls, planes) = operands.split_at(step.controls.len());
                if step.op.opens() {
                    self.opened.extend(planes.iter().copied().cloned());
                }
                step.op
                    .apply(&self.seeds, chunk, controls, planes)
                    .expect("a bound was passed, against all odds")
            }
        }
    }
}

fn read<'a>(slots: &'a [Option<Plane>], wanted: &[Slot]) -> impl Iterator<Item = &'a Plane> {
    wanted.iter().map(|&slot| slots[slot as usize].as_ref().expect("a slot is written before it is read"))
}

/// Runs every task of `graph` in turn. `stored(dataset, plane, chunk)` reads the store.
///
/// Returns the planes of each group of outputs, with their chunks joined.
pub fn evaluate(graph: &Graph, stored: impl Fn(usize, usize, usize) -> Plane) -> Vec<Vec<Plane>> {
    evaluate_on(&mut Plain::default(), graph, stored)
}

/// As [`evaluate`], with the seeds of `plain`, which keeps what is opened.
pub fn evaluate_on(
    plain: &mut Plain,
    graph: &Graph,
    stored: impl Fn(usize, usize, usize) -> Plane,
) -> Vec<Vec<Plane>> {
    let mut made: Vec<Vec<Vec<Plane>>> = vec![Vec::new(); graph.stages.len()];
    for task in graph.tasks() {
        let stage = &graph.stages[task.stage];
        let input = |index: usize| {
            let input = &stage.inputs[index];
            let read = |piece| match piece {
                Piece::Zeros(len) => Plane::zeros(len),
                Piece::Range { source, chunk, start, len } => match input.origins[source] {
                    Origin::Stored { dataset, plane } => stored(dataset, plane, chunk).slice(start, len),
                    Origin::Output { stage, index } => made[stage][chunk][index].slice(start, len),
                },
            };
            let pieces: Vec<Plane> = stage.pieces(index, task.chunk).map(read).collect();
            Plane::concat(&pieces.iter().collect::<Vec<_>>())
        };
        let outputs = plain.run(&stage.program, task.chunk, input);
        made[task.stage].push(outputs);
    }
    let joined =
        |stage: usize, index| Plane::concat(&made[stage].iter().map(|c| &c[index]).collect::<Vec<&Plane>>());
    graph
        .outputs
        .iter()
        .map(|group| group.indices.iter().map(|&index| joined(group.stage, index)).collect())
        .collect()
}

/// A circuit with plaintext inputs attached, so that a test can feed it numbers and read numbers back.
#[derive(Default)]
pub struct Bench {
    /// The circuit under test. Its dataset 0 holds the inputs.
    pub circuit: Circuit,
    inputs: Vec<(Shape, Plane)>,
}

impl Bench {
    /// A secret input with `bit(row)` in each row.
    pub fn bit(&mut self, shape: Shape, bit: impl FnMut(usize) -> bool) -> Wire {
        self.inputs.push((shape, Plane::from_fn(shape.rows(), bit)));
        self.circuit.stored(0, self.inputs.len() - 1, shape)
    }

    /// A secret input of `width` bits with `values[row]` in each row.
    pub fn number(&mut self, shape: Shape, width: usize, values: &[u128]) -> Vec<Wire> {
        (0..width).map(|place| self.bit(shape, |row| values[row] >> place & 1 == 1)).collect()
    }

    /// Runs the circuit, and returns the rows of each of `numbers`, which are at most 128 bits wide.
    pub fn run(self, numbers: &[(Shape, Vec<Wire>)]) -> Vec<Vec<u128>> {
        let graph = self.circuit.finish(numbers);
        let groups = evaluate(&graph, |_, plane, chunk| {
            let (shape, plane) = &self.inputs[plane];
            plane.slice(chunk * shape.len, shape.len)
        });
        let value = |planes: &[Plane], row| {
            planes.iter().rev().fold(0, |v, plane| v << 1 | u128::from(plane.get(row)))
        };
        let rows = groups.iter().zip(numbers);
        rows.map(|(planes, (shape, _))| (0..shape.rows()).map(|row| value(planes, row)).collect()).collect()
    }
}
