//! Cutting a stage of many rounds, or of many steps, into several stages.
//!
//! A task that is lost starts again from its inputs, and holds its memory until it ends. One task of a sort can take
//! most of the job's rounds, so such a stage is cut between two rounds. Each piece hands all that is still needed to
//! the next, and the last has the outputs of the whole.
//!
//! A worker unpacks one stage at a time, so the steps of a stage also decide how much memory a plan takes there.

use std::ops::Range;

use crate::program::{Slot, Step};
use crate::{Cost, Graph, Input, Origin, Program, Stage};

/// A piece has at most such a part of the job's rounds, which is what the loss of a worker costs. A job of many gates
/// has fewer pieces: rounds are less of its time, and each cut writes gigabytes to the store.
const MAX_PIECES_PER_JOB: u64 = 14;
const MIN_PIECES_PER_JOB: u64 = 6;
const GATES_PER_FEWER_PIECE: u64 = 1 << 34;
/// A cut costs a proof's flights and a placement, so no piece is meant to be shorter than this.
const MIN_PIECE_ROUNDS: usize = 200;
/// A job of fewer rounds is soon run again, and is left as it is.
const MIN_JOB_ROUNDS: u32 = 1000;
/// So is one of more gates. It takes minutes of processors, beside which any task's rounds are little.
const MAX_JOB_GATES: u64 = 1 << 39;

/// A cut that hands over more, in all its tasks, would take more of the store than the whole job otherwise does.
const MAX_HANDED_OVER_BITS: usize = 3 << 33;

/// A stage of so many steps takes about 130 MB at a worker, while its tape is made.
const MAX_STAGE_STEPS: usize = 400_000;

/// A place between two rounds of a program.
#[derive(Clone, Copy)]
struct Boundary {
    /// The first step after it.
    step: usize,
    rounds_before: usize,
    live_bits: usize,
}

impl Graph {
    /// The same computation, in which no stage has a large part of a long job's rounds.
    pub(crate) fn with_long_stages_cut(self) -> Graph {
        let Cost { gates, rounds, .. } = self.cost();
        if rounds < MIN_JOB_ROUNDS || gates > MAX_JOB_GATES {
            return self;
        }
        let pieces = MAX_PIECES_PER_JOB.saturating_sub(gates / GATES_PER_FEWER_PIECE).max(MIN_PIECES_PER_JOB);
        self.cut_at(MIN_PIECE_ROUNDS.max((u64::from(rounds) / pieces) as usize))
    }

    /// The same computation, in which only a stage of one round has far more than [`MAX_STAGE_STEPS`].
    pub(crate) fn with_large_stages_cut(self) -> Graph {
        self.cut_after_steps(MAX_STAGE_STEPS)
    }

    fn cut_after_steps(self, most: usize) -> Graph {
        self.cut(|program| program.steps().len() > most, |cutter| cutter.cuts_after_steps(most))
    }

    fn cut_at(self, piece_rounds: usize) -> Graph {
        let count = |program: &Program| program.rounds().div_ceil(piece_rounds);
        self.cut(|program| count(program) > 1, |cutter| cutter.cuts(count(&cutter.stage.program)))
    }

    /// Cuts each stage whose program `is_cut`, before the steps that `cuts` names.
    fn cut(self, is_cut: impl Fn(&Program) -> bool, cuts: impl Fn(&Cutter) -> Vec<usize>) -> Graph {
        let (mut stages, mut last_pieces) = (Vec::new(), Vec::new());
        for mut stage in self.stages {
            for origin in stage.inputs.iter_mut().flat_map(|input| &mut input.origins) {
                if let Origin::Output { stage, .. } = origin {
                    *stage = last_pieces[*stage];
                }
            }
            if is_cut(&stage.program) {
                let cutter = Cutter::new(&stage);
                cutter.append_pieces(cuts(&cutter), &mut stages);
            } else {
                stages.push(stage);
            }
            last_pieces.push(stages.len() - 1);
        }
        let mut outputs = self.outputs;
        outputs.iter_mut().for_each(|group| group.stage = last_pieces[group.stage]);
        Graph { stages, outputs }
    }
}

/// One stage, with the life of each of its values.
struct Cutter<'a> {
    stage: &'a Stage,
    steps: &'a [Step],
    lens: Vec<usize>,
    lives: Vec<Range<usize>>,
}

impl<'a> Cutter<'a> {
    fn new(stage: &'a Stage) -> Self {
        let program = &stage.program;
        Self { stage, steps: program.steps(), lens: program.slot_lens(), lives: program.lives() }
    }

    fn boundaries(&self) -> Vec<Boundary> {
        let mut dying_bits = vec![0; self.steps.len() + 1];
        self.lives.iter().zip(&self.lens).for_each(|(life, len)| dying_bits[life.end] += len);
        let (mut boundaries, mut rounds_before, mut live_bits) = (Vec::new(), 0, 0);
        for (at, step) in self.steps.iter().enumerate() {
            live_bits += step.writes().iter().map(|&slot| self.lens[slot as usize]).sum::<usize>();
            live_bits -= dying_bits[at];
            rounds_before += match step {
                Step::FinishRound { .. } => 1,
                Step::Rows(step) => step.op.flights() as usize,
                _ => continue,
            };
            boundaries.push(Boundary { step: at + 1, rounds_before, live_bits });
        }
        boundaries
    }

    /// Near each of the places that would give `count` equal pieces, the step before which least is alive.
    fn cuts(&self, count: usize) -> Vec<usize> {
        let (boundaries, piece_rounds) = (self.boundaries(), self.stage.program.rounds() / count);
        let best_near = |number: usize| {
            let is_near =
                |it: &&Boundary| it.rounds_before.abs_diff(number * piece_rounds) <= piece_rounds / 8;
            boundaries.iter().filter(is_near).min_by_key(|it| it.live_bits)
        };
        let is_small = |it: &&Boundary| it.live_bits * self.stage.chunks <= MAX_HANDED_OVER_BITS;
        (1..count).filter_map(best_near).filter(is_small).map(|it| it.step).collect()
    }

    /// Each piece ends where least is alive in the second half of its `most` steps, or else with its first longer round.
    fn cuts_after_steps(&self, most: usize) -> Vec<usize> {
        let mut boundaries = self.boundaries();
        boundaries.retain(|it| {
            it.step < self.steps.len() && it.live_bits * self.stage.chunks <= MAX_HANDED_OVER_BITS
        });
        let next = |&start: &usize| {
            let later = &boundaries[boundaries.partition_point(|it| it.step <= start + most / 2)..];
            let best = later.iter().take_while(|it| it.step <= start + most).min_by_key(|it| it.live_bits);
            best.or(later.first()).filter(|_| self.steps.len() - start > most).map(|it| it.step)
        };
        std::iter::successors(Some(0), next).skip(1).collect()
    }

    fn append_pieces(&self, cuts: Vec<usize>, stages: &mut Vec<Stage>) {
        let (mut start, mut handed_over) = (0, Vec::new());
        for end in cuts {
            let crosses =
                |&slot: &Slot| self.lives[slot as usize].start < end && end <= self.lives[slot as usize].end;
            let live: Vec<Slot> = (0..self.lens.len() as Slot).filter(crosses).collect();
            stages.push(self.piece(start..end, (stages.len(), &handed_over), &live));
            (start, handed_over) = (end, live);
        }
        let outputs = self.stage.program.outputs();
        stages.push(self.piece(start..self.steps.len(), (stages.len(), &handed_over), outputs));
    }

    /// The stage with this `number` that runs `steps`, on the slots that the one before it has `handed_over`.
    fn piece(&self, steps: Range<usize>, (number, handed_over): (usize, &[Slot]), outputs: &[Slot]) -> Stage {
        let (mut own_steps, mut inputs) = (Vec::new(), Vec::new());
        for (index, &to) in handed_over.iter().enumerate() {
            own_steps.push(Step::Input { to, index, len: self.lens[to as usize] });
            let origins = vec![Origin::Output { stage: number - 1, index }];
            inputs.push(Input { origins, route: None, len: self.lens[to as usize] });
        }
        for step in &self.steps[steps] {
            if let Step::Input { to, index, len } = *step {
                own_steps.push(Step::Input { to, index: inputs.len(), len });
                inputs.push(self.stage.inputs[index].clone());
            } else {
                own_steps.push(step.clone());
            }
        }
        let routes = if inputs.iter().any(Input::is_routed) { self.stage.routes.clone() } else { Vec::new() };
        let program = Program::new(own_steps, &self.lens, outputs.to_vec());
        Stage { chunks: self.stage.chunks, inputs, program, routes }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_bits::Plane;

    use crate::plain::evaluate;
    use crate::{Circuit, Shape};

    #[test]
    fn a_stage_of_many_steps_is_cut_into_small_ones_with_the_same_result() {
        let (mut c, shape) = (Circuit::new(), Shape::new(2, 100));
        let mut wires = Vec::from_iter((0..20).map(|plane| c.stored(0, plane, shape)));
        for _ in 0..30 {
            wires = Vec::from_iter(
                (0..20).map(|at| c.mux(wires[at], !wires[(at + 1) % 20], wires[(at + 7) % 20])),
            );
        }
        let graph = c.finish(&[(shape, wires)]);
        let read = |_, plane: usize, chunk: usize| {
            Plane::from_fn(100, |row| (row * row / 3 + chunk) % (plane + 2) < 2)
        };
        // The second is less than one round.
        for (most, largest) in [(300, 300 + 3 * 20), (10, 150)] {
            let cut = graph.clone().cut_after_steps(most);
            assert!(cut.stages.len() > 4 && cut.stages.iter().all(|it| it.program.steps().len() <= largest));
            assert_eq!(evaluate(&cut, read), evaluate(&graph, read));
        }
    }
}
