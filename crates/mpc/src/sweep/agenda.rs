//! The steps that have been put off, and their division into sweeps.
//!
//! Each step has a *phase*. Those of an odd phase run tile by tile. Those of an even phase need whole planes, and
//! run one by one. A step takes the first phase that its operands allow.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trefoil_bits::Line;
use trefoil_gates::Linear;

use super::{Promise, Value, tiles};
use crate::Shared;
use crate::gate::{GateNumber, Masker};

pub(super) enum Op {
    /// A value that was ready.
    Given,
    Linear(Linear),
    /// Its operands are the factors, two for each product.
    Gate {
        number: GateNumber,
        flips: SmallVec<[[bool; 2]; 4]>,
    },
}

pub(super) struct Step {
    pub op: Op,
    pub operands: SmallVec<[usize; 4]>,
    pub len: usize,
    /// If it runs tile by tile, the most tiles that it can be cut into.
    pub grains: Option<usize>,
    pub phase: u32,
    /// The lines of its result that are needed outside its sweep.
    pub kept: Range<usize>,
    /// Those lines, from when they are made until their last reader has run.
    pub result: Option<Shared>,
    readers: usize,
    promise: Weak<Promise>,
}

impl Step {
    fn new(op: Op, len: usize, grains: Option<usize>) -> Step {
        let (operands, phase, kept, result, readers, promise) = Default::default();
        Step { op, operands, len, grains, phase, kept, result, readers, promise }
    }

    pub fn lines(&self) -> usize {
        self.len.div_ceil(Line::BITS)
    }

    /// The operands that it reads a tile at a time.
    pub fn tiled_operands(&self) -> &[usize] {
        let reads_whole = matches!(self.op, Op::Linear(Linear::Spread { .. } | Linear::Concat));
        if self.grains.is_none() || reads_whole { &[] } else { &self.operands }
    }

    pub fn whole(&self) -> &Shared {
        self.result.as_ref().expect("an operand is made before it is read, and kept until then")
    }

    fn keep(&mut self, lines: Range<usize>) {
        let Range { start, end } = if self.kept.is_empty() { &lines } else { &self.kept };
        self.kept = lines.start.min(*start)..lines.end.max(*end);
    }
}

#[derive(Default)]
pub(super) struct Agenda {
    steps: Vec<Step>,
    /// The steps that stand for ready values, by the place and the length of their memory.
    given: FxHashMap<([*const Line; 2], usize), usize>,
}

impl Agenda {
    /// Adds a step whose result has `len` bits.
    pub fn add<'a>(
        &mut self,
        op: Op,
        len: usize,
        grains: Option<usize>,
        operands: impl Iterator<Item = &'a Value>,
    ) -> Value {
        let mut step = Step::new(op, len, grains);
        step.operands = operands.map(|value| self.step_of(value)).collect();
        let latest = step.operands.iter().map(|&operand| self.steps[operand].phase).max().unwrap_or(0);
        let first = if step.tiled_operands().is_empty() { latest.next_multiple_of(2) } else { latest };
        step.phase = first | u32::from(step.grains.is_some());

        for &operand in &step.operands {
            let operand = &mut self.steps[operand];
            operand.readers += 1;
            match step.op {
                // A counter wants only the last bit of its running sums.
                Op::Linear(Linear::Slice { start, len }) if operand.grains.is_some() && len > 0 => {
                    operand.keep(start / Line::BITS..(start + len).div_ceil(Line::BITS));
                }
                _ if operand.phase != step.phase => operand.keep(0..operand.lines()),
                _ => {}
            }
        }
        let promise = Rc::new(Promise { step: self.steps.len(), len, made: OnceCell::new() });
        self.steps.push(Step { promise: Rc::downgrade(&promise), ..step });
        Value::Promised(promise)
    }

    fn step_of(&mut self, value: &Value) -> usize {
        if let (Value::Promised(promise), None) = (value, value.ready()) {
            return promise.step;
        }
        let shares = value.ready().expect("it is not waited for");
        let place = (shares.shares().map(|share| share.lines().as_ptr()), shares.len());
        *self.given.entry(place).or_insert_with(|| {
            self.steps
                .push(Step { result: Some(shares.clone()), ..Step::new(Op::Given, shares.len(), None) });
            self.steps.len() - 1
        })
    }

    /// Settles what must be kept, and in which order the steps run.
    pub fn into_work(self) -> Work {
        let mut steps = self.steps;
        for step in steps.iter_mut().filter(|step| step.promise.strong_count() > 0) {
            step.keep(0..step.lines());
        }
        let mut order: Vec<usize> = (0..steps.len()).filter(|&step| steps[step].phase > 0).collect();
        order.sort_by_key(|&step| steps[step].phase);
        let phases = order.chunk_by(|&a, &b| steps[a].phase == steps[b].phase);
        let divided = |phase: &[usize]| match steps[phase[0]].grains {
            Some(_) => sweeps(&steps, phase),
            None => vec![phase.to_vec()],
        };
        Work { groups: phases.flat_map(divided).collect(), steps }
    }
}

/// Divides a phase so that steps which touch the same plane are together.
fn sweeps(steps: &[Step], phase: &[usize]) -> Vec<Vec<usize>> {
    // A forest over the places in `phase`. The root of each tree is its first step.
    let mut parents: Vec<usize> = (0..phase.len()).collect();
    let mut first_to_touch = FxHashMap::default();
    for (place, step) in phase.iter().enumerate() {
        for &plane in steps[*step].tiled_operands().iter().chain([step]) {
            let other = *first_to_touch.entry(plane).or_insert(place);
            let [a, b] = [place, other].map(|place| root(&mut parents, place));
            parents[a.max(b)] = a.min(b);
        }
    }
    let mut sweeps = vec![Vec::new(); phase.len()];
    for (place, &step) in phase.iter().enumerate() {
        sweeps[root(&mut parents, place)].push(step);
    }
    sweeps.retain(|sweep| !sweep.is_empty());
    sweeps
}

fn root(parents: &mut [usize], mut place: usize) -> usize {
    while parents[place] != place {
        parents[place] = parents[parents[place]];
        place = parents[place];
    }
    place
}

/// An agenda that is being carried out.
pub(super) struct Work {
    steps: Vec<Step>,
    /// Sweeps, and phases of whole planes.
    groups: VecDeque<Vec<usize>>,
}

impl Work {
    /// Runs the next group of steps. Returns whether there was one.
    pub fn advance(&mut self, masker: &mut Masker, scratch: &mut Vec<Line>) -> bool {
        let Some(group) = self.groups.pop_front() else { return false };
        if self.steps[group[0]].grains.is_some() {
            let results = tiles::sweep(&self.steps, &group, masker, scratch);
            group.into_iter().zip(results).for_each(|(step, result)| self.complete(step, result));
        } else {
            group.into_iter().for_each(|step| self.complete(step, Some(self.on_whole_planes(step))));
        }
        true
    }

    fn on_whole_planes(&self, step: usize) -> Shared {
        let Step { op: Op::Linear(op), operands, .. } = &self.steps[step] else {
            unreachable!("a gate is put off only if it can be swept")
        };
        match (*op, &self.steps[operands[0]]) {
            (Linear::Slice { len: 0, .. }, _) => Shared::concat(&[]),
            (Linear::Slice { start, len }, operand @ Step { grains: Some(_), kept, .. }) => {
                operand.whole().slice(start - kept.start * Line::BITS, len)
            }
            _ => Shared::linear(
                *op,
                &operands.iter().map(|&i| self.steps[i].whole()).collect::<SmallVec<[_; 8]>>(),
            ),
        }
    }

    /// Keeps a step's promise, and lets go of what no other step reads.
    fn complete(&mut self, step: usize, result: Option<Shared>) {
        for operand in std::mem::take(&mut self.steps[step].operands) {
            let operand = &mut self.steps[operand];
            operand.readers -= 1;
            operand.result.take_if(|_| operand.readers == 0);
        }
        let step = &mut self.steps[step];
        if let Some(promise) = step.promise.upgrade() {
            promise.made.get_or_init(|| result.clone().expect("what is promised is kept"));
        }
        step.result = result.filter(|_| step.readers > 0);
    }
}
