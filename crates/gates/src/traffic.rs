//! What the tasks of a graph read from each other. A party's workers send that over the links that carry their gates.

use std::ops::Add;

use rustc_hash::FxHashMap;

use crate::rows::RowOp;
use crate::{Graph, Origin, Piece, Stage, Step};

/// Bits of shares that tasks read, on average over the three parties.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reads {
    /// From the outputs of other chunks. Wherever the tasks are placed, most of these cross a link.
    pub across: u64,
    /// From earlier outputs of the task's own chunk.
    pub along: u64,
}

impl Add for Reads {
    type Output = Reads;

    fn add(self, other: Reads) -> Reads {
        Reads { across: self.across + other.across, along: self.along + other.along }
    }
}

impl Graph {
    /// What the tasks of each stage read. It lists the pieces of every route.
    pub fn reads_by_stage(&self) -> Vec<Reads> {
        let passed = Vec::from_iter(self.stages.iter().map(outputs_of_passes));
        let of_stage = |stage: &Stage| {
            let (mut reads, mut known) = (Reads::default(), FxHashMap::default());
            for (number, input) in stage.inputs.iter().enumerate() {
                let rows = known.entry((input.route, input.len)).or_insert_with(|| rows_read(stage, number));
                for (origin, rows) in input.origins.iter().zip(rows) {
                    if let Origin::Output { stage, index } = *origin {
                        // After a pass, two of the three shares are key streams, which are handed on by their names.
                        let bits = |rows: u64| 2 * rows / if passed[stage][index] { 3 } else { 1 };
                        reads = reads + Reads { across: bits(rows.across), along: bits(rows.along) };
                    }
                }
            }
            reads
        };
        self.stages.iter().map(of_stage).collect()
    }
}

/// The rows that all tasks read of each origin of an `input`.
fn rows_read(stage: &Stage, input: usize) -> Vec<Reads> {
    let mut rows = vec![Reads::default(); stage.inputs[input].origins.len()];
    for reader in 0..stage.chunks {
        for piece in stage.pieces(input, reader) {
            if let Piece::Range { source, chunk, len, .. } = piece {
                let Reads { across, along } = &mut rows[source];
                *(if chunk == reader { along } else { across }) += len as u64;
            }
        }
    }
    rows
}

/// For each output, whether a pass has made it.
fn outputs_of_passes(stage: &Stage) -> Vec<bool> {
    let mut is_passed = vec![false; stage.program.slots()];
    for step in stage.program.steps() {
        if matches!(step, Step::Rows(step) if matches!(*step.op, RowOp::Permute(_))) {
            step.writes().iter().for_each(|&slot| is_passed[slot as usize] = true);
        }
    }
    stage.program.outputs().iter().map(|&slot| is_passed[slot as usize]).collect()
}
