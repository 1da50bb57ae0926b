//! Keeping a stage's few lasting outputs apart from its others.
//!
//! A task's outputs are freed together, once the last task that reads any of them has settled. So one flag that is
//! needed at the end of a job would keep a hundred planes. A stage that only copies the flag lets those go.
//! A task that makes a result is kept until the job ends, with all its outputs, so such a result is copied too.

use std::collections::{BTreeMap, BTreeSet};

use crate::program::{Slot, Step};
use crate::{Graph, Input, Origin, Program, Stage, Task};

/// A copy must free at least so many times its own size, and for at least so many stages.
const LEAST_RATIO: usize = 2;
const LEAST_STAGES: usize = 2;

impl Graph {
    /// The same computation, with such a copy wherever it frees `least_bits` or more. It has more tasks, and no more gates.
    pub fn with_lasting_outputs_apart(mut self, least_bits: usize) -> Graph {
        (0..self.outputs.len()).for_each(|group| self.copy_if_read(group, least_bits));
        let mut number = 0;
        while number < self.stages.len() {
            let last_readers = self.last_readers(number);
            if let Some(end) = self.best_end(number, &last_readers, least_bits) {
                let lasting = Vec::from_iter((0..last_readers.len()).filter(|&it| last_readers[it] > end));
                self.copy_for_readers_after(end, number, &lasting);
            }
            number += 1;
        }
        self
    }

    /// Has a copy make the group of results with this number, if later tasks read `least_bits` or more of its stage.
    fn copy_if_read(&mut self, group: usize, least_bits: usize) {
        let (number, indices) = (self.outputs[group].stage, self.outputs[group].indices.clone());
        let mut read = BTreeSet::new();
        for reader in BTreeSet::from_iter(self.last_readers(number)).into_iter().filter(|&it| it > number) {
            let tasks = (0..self.stages[reader].chunks).map(|chunk| Task { stage: reader, chunk });
            read.extend(tasks.flat_map(|task| self.dependencies(task)).filter(|task| task.stage == number));
        }
        // Others often wait for a stage by reading its last task alone.
        let bits: usize = self.stages[number].program.output_lens().iter().sum();
        if read.len() > 1 && read.len() * bits >= least_bits {
            self.copy_for_readers_after(usize::MAX, number, &indices);
            (self.outputs[group].stage, self.outputs[group].indices) =
                (number + 1, (0..indices.len()).collect());
        }
    }

    /// For each output of the stage with this `number`, the last stage that reads it, or else its own.
    fn last_readers(&self, number: usize) -> Vec<usize> {
        let mut last = vec![number; self.stages[number].program.output_lens().len()];
        for (reader, stage) in self.stages.iter().enumerate().skip(number) {
            for origin in stage.inputs.iter().flat_map(|input| &input.origins) {
                match *origin {
                    Origin::Output { stage, index } if stage == number => last[index] = reader,
                    _ => {}
                }
            }
        }
        last
    }

    /// The stage after which it saves most to have only a copy left.
    fn best_end(&self, number: usize, last_readers: &[usize], least_bits: usize) -> Option<usize> {
        let (stage, mut ending) = (&self.stages[number], BTreeMap::<usize, usize>::new());
        for (&reader, len) in last_readers.iter().zip(stage.program.output_lens()) {
            *ending.entry(reader).or_default() += stage.chunks * len;
        }
        let (all, last, mut freed) = (ending.values().sum::<usize>(), *ending.keys().next_back()?, 0);
        let saving = |(end, bits): (usize, usize)| {
            freed += bits;
            let pays = freed >= least_bits.max(LEAST_RATIO * (all - freed)) && last - end >= LEAST_STAGES;
            pays.then(|| (freed * (last - end), end))
        };
        ending.into_iter().filter_map(saving).max().map(|(_, end)| end)
    }

    /// Puts a copy of the `lasting` outputs of the stage with this `number` right after it.
    fn copy_for_readers_after(&mut self, end: usize, number: usize, lasting: &[usize]) {
        for (reader, stage) in self.stages.iter_mut().enumerate() {
            for origin in stage.inputs.iter_mut().flat_map(|input| &mut input.origins) {
                let Origin::Output { stage, index } = origin else { continue };
                if *stage == number && reader > end {
                    (*stage, *index) = (number + 1, lasting.partition_point(|it| it < index));
                } else {
                    *stage += usize::from(*stage > number);
                }
            }
        }
        self.outputs.iter_mut().for_each(|group| group.stage += usize::from(group.stage > number));

        let Stage { chunks, ref program, .. } = self.stages[number];
        let lens = Vec::from_iter(lasting.iter().map(|&index| program.output_lens()[index]));
        let input = |(&index, &len)| Input {
            origins: vec![Origin::Output { stage: number, index }],
            route: None,
            len,
        };
        let steps =
            lens.iter().enumerate().map(|(index, &len)| Step::Input { to: index as Slot, index, len });
        let program = Program::new(steps.collect(), &lens, (0..lens.len() as Slot).collect());
        let inputs = lasting.iter().zip(&lens).map(input).collect();
        self.stages.insert(number + 1, Stage { chunks, inputs, program, routes: Vec::new() });
    }
}

#[cfg(test)]
mod tests {
    use trefoil_bits::Plane;

    use crate::plain::evaluate;
    use crate::{Circuit, Shape, Wire};

    #[test]
    fn a_result_that_later_stages_read_is_made_by_a_stage_that_none_reads() {
        let (mut c, shape) = (Circuit::new(), Shape::new(3, 64));
        let stored = [0, 1, 2].map(|plane| c.stored(0, plane, shape));
        let [first, other] = [1, 2].map(|plane| c.and(stored[0], stored[plane]));
        let [first_later, other_later] = [first, other].map(|wire| c.cut(wire));
        let second = c.or(first_later, other_later);
        let graph = c.finish(&[(shape, vec![first, first]), (shape, vec![second])]);

        let apart = graph.clone().with_lasting_outputs_apart(1);
        let is_read = |graph: &crate::Graph| {
            let stage = graph.outputs[0].stage;
            graph.last_readers(stage).into_iter().any(|reader| reader > stage)
        };
        assert_eq!([&graph, &apart].map(is_read), [true, false]);
        let read =
            |_, plane: usize, chunk: usize| Plane::from_fn(64, |row| (row + chunk).is_multiple_of(plane + 2));
        assert_eq!(evaluate(&apart, read), evaluate(&graph, read));
    }

    #[test]
    fn a_flag_for_the_last_stage_keeps_no_other_plane() {
        let (mut c, shape) = (Circuit::new(), Shape::new(3, 64));
        let stored = Vec::from_iter((0..12).map(|plane| c.stored(0, plane, shape)));
        let early = Vec::from_iter(stored.windows(2).map(|pair| c.or(pair[0], pair[1])));
        let moved = Vec::from_iter(early.iter().map(|&wire| c.cut(wire)));
        let sum = c.xor_all(&moved);
        let late = (0..4).fold(sum, |wire, _| c.cut(wire));
        let outputs: [Wire; 2] = [c.and(late, early[3]), c.xor(late, early[7])];
        let graph = c.finish(&[(shape, outputs.into()), (shape, vec![sum])]);

        let apart = graph.clone().with_lasting_outputs_apart(1);
        assert_eq!(graph.last_readers(0).into_iter().max(), Some(graph.stages.len() - 1));
        assert_eq!(apart.last_readers(0).into_iter().max(), Some(2));
        assert_eq!(apart.stages[1].program.output_lens(), [64; 2]);
        let read =
            |_, plane: usize, chunk: usize| Plane::from_fn(64, |row| (row + chunk).is_multiple_of(plane + 2));
        assert_eq!(evaluate(&apart, read), evaluate(&graph, read));
    }
}
