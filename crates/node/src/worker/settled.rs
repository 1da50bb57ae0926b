//! The one way by which a job's outputs leave a worker.

use trefoil_bits::Plane;
use trefoil_mpc::{AttemptId, Shared, Verified};
use trefoil_store::{Commitment, Folder, Object, Salt};

use super::attempt::Run;
use super::{Fault, Lineage, Settlement};
use crate::jobs::{Delivery, Packed, Sink};

/// This party has verified an attempt, and every attempt that it depends on.
pub struct Settled(Lineage);

impl Settled {
    /// From the attempt's own proofs, and the word of this party's workers on the attempts that it `read`.
    pub fn new(
        run: &Run,
        own: Verified,
        read: &[AttemptId],
        inputs: &[Lineage],
        flights: u32,
    ) -> Result<Self, Fault> {
        // Names come from the scheduler, which could give one to two attempts. Ids cannot be reused.
        if !inputs.iter().map(|input| &input.id).eq(read) {
            return Err(Fault::broken("an input was replaced after it had been read"));
        }
        let (tasks, task) = (&run.plan.outline.tasks, run.attempt.placement.name.task);
        let counted = inputs
            .iter()
            .zip(&tasks[task].inputs)
            .filter(|&(_, &input)| tasks[input].first_reader == Some(task));
        Ok(Self(Lineage {
            id: own.id(),
            sent_bytes: own.sent_bytes() + counted.map(|(input, _)| input.sent_bytes).sum::<u64>(),
            flights: inputs.iter().map(|input| input.flights).fold(flights, u32::max),
        }))
    }

    /// Does with those of the attempt's `outputs` that are the job's what its sink says.
    pub fn deliver(self, run: &Run, outputs: &[Shared], salts: [Salt; 2]) -> Result<Settlement, Fault> {
        let stage = run.plan.outline.tasks[run.attempt.placement.name.task].stage;
        let groups = run.plan.spec.graph.outputs.iter().filter(|group| group.stage == stage);
        let deliver = |indices: &[usize]| {
            let share = |side: usize| indices.iter().map(move |&index| outputs[index].shares()[side]);
            Ok(match run.plan.spec.sink {
                Sink::Return => Delivery::Shares([0, 1].map(|side| Packed::new(share(side)))),
                Sink::Store(folder) => {
                    let put = |side: usize| store(run, folder, &salts[side], share(side).cloned().collect());
                    Delivery::Stored([put(0)?, put(1)?])
                }
            })
        };
        let deliveries = groups.map(|group| deliver(&group.indices)).collect::<Result<_, Fault>>()?;
        Ok(Settlement { lineage: self.0, deliveries })
    }
}

fn store(run: &Run, folder: Folder, salt: &Salt, planes: Vec<Plane>) -> Result<Commitment, Fault> {
    let (object, worker) = (Object::from_planes(salt, &planes), run.worker.clone());
    let put = async move { worker.stored.shares().put(folder, &object).await.map_err(Fault::broken) };
    Ok(run.wait(run.spawn(put))?.commitment)
}
