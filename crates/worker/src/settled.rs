//! The one way by which a job's outputs leave a worker.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::BoxFuture;
use trefoil_gates::Outputs;
use trefoil_mpc::{AttemptId, Session, Shared, Verified, reshare};
use trefoil_protocol::job::{Delivery, Packed};
use trefoil_protocol::work::{Fault, Lineage, Settlement};
use trefoil_store::{ChunkSize, Commitment, Digest, Folder, Object, Salt, Seed, shares_of};
use trefoil_wire::PARTIES;

use crate::attempt::Run;

const WRITES_AT_ONCE: usize = 32;
/// As much as each task has beside its inputs and outputs.
const WRITING_BYTES: usize = trefoil_protocol::summary::TaskCost::FIXED_BYTES as usize;

/// The word of this party's workers that all that an attempt read is settled.
pub struct SettledInputs(Vec<Lineage>);

impl SettledInputs {
    /// Matches `lineages` to the attempts that were `read`.
    pub fn new(read: &[AttemptId], lineages: Vec<Lineage>) -> Result<Self, Fault> {
        // Names are the scheduler's, and a new coordinator does not know the old ones. Ids cannot be reused.
        if !lineages.iter().map(|input| &input.id).eq(read) {
            return Err(Fault::broken("an input was replaced after it had been read"));
        }
        Ok(Self(lineages))
    }

    /// The one way by which a task gets to open bits among the parties.
    pub fn allow_opening(&self, session: &mut Session) {
        session.vouch_for_inputs();
    }

    /// On the longest path to the last of their verdicts.
    pub fn flights(&self) -> u32 {
        self.0.iter().map(|input| input.flights).max().unwrap_or(0)
    }
}

/// This party has verified an attempt, and every attempt that it depends on.
pub struct Settled {
    lineage: Lineage,
    own: Verified,
}

impl Settled {
    /// From the attempt's own proofs, and the word on its inputs.
    pub fn new(run: &Run, own: Verified, inputs: &SettledInputs, flights: u32) -> Self {
        let (tasks, task) = (&run.plan.summary.tasks, run.attempt.placement.name.task);
        let counted = inputs
            .0
            .iter()
            .zip(&tasks[task].inputs)
            .filter(|&(_, &input)| tasks[input].first_reader == Some(task));
        let lineage = Lineage {
            id: own.id(),
            sent_bytes: own.sent_bytes() + counted.map(|(input, _)| input.sent_bytes).sum::<u64>(),
            flights: flights.max(inputs.flights()),
        };
        Self { lineage, own }
    }

    /// Does with those of the attempt's `outputs` that are the job's what its sink says.
    pub fn deliver(self, run: &Run, outputs: &[Shared], salts: [Salt; 2]) -> Result<Settlement, Fault> {
        let task = run.plan.summary.task(run.attempt.placement.name.task);
        let groups = run.plan.spec.graph.outputs.iter().enumerate();
        let mut writes = Writes::default();
        let deliver = |(number, group): (usize, &Outputs)| {
            let planes: Vec<&Shared> = group.indices.iter().map(|&index| &outputs[index]).collect();
            Ok(match run.plan.spec.sink.folder_of(number) {
                None if group.holder.is_some() => {
                    return Err(Fault::broken("a stored move is only ever stored"));
                }
                None => {
                    Delivery::Shares([0, 1].map(|side| Packed::new(planes.iter().map(|x| x.shares()[side]))))
                }
                Some(folder) => {
                    let salts = salts.map(|salt| Digest::of("trefoil stored group", &(salt, number)).0);
                    let [first, second] = match group.holder {
                        Some(holder) => objects_of_move(run, &planes, salts, holder)?,
                        None => self.objects(run, &planes, salts, task.chunk % PARTIES)?,
                    };
                    Delivery::Stored([writes.begin(run, folder, first)?, writes.begin(run, folder, second)?])
                }
            })
        };
        let sent_before = self.own.sent_bytes();
        let deliveries = groups.filter(|(_, group)| group.stage == task.stage).map(deliver);
        let deliveries = deliveries.collect::<Result<_, Fault>>()?;
        writes.finish(run)?;
        let sent_bytes = self.lineage.sent_bytes + self.own.sent_bytes() - sent_before;
        Ok(Settlement { lineage: Lineage { sent_bytes, ..self.lineage }, deliveries })
    }

    /// This party's two objects for a chunk. Only share number `written_out` takes room on a disk.
    fn objects(
        &self,
        run: &Run,
        planes: &[&Shared],
        salts: [Salt; 2],
        written_out: usize,
    ) -> Result<[Object; 2], Fault> {
        let seeds = salts.each_ref().map(Seed::derive);
        let written = reshare(&self.own, planes, seeds.each_ref().map(Seed::planes).each_ref(), written_out)?;
        let size = ChunkSize { planes: planes.len(), rows: planes.first().map_or(0, |plane| plane.len()) };
        let shares = shares_of(run.worker.endpoint.party());
        Ok([0, 1].map(|side| match &written {
            Some(planes) if shares[side] == written_out => {
                Object::from_planes(shares[side], &salts[side], planes)
            }
            _ => Object::from_seed(shares[side], &salts[side], &seeds[side], size),
        }))
    }
}

/// This party's two objects for a chunk of a stored move. New shares would be other seeds and lists, so these stay as they
/// are. Only that of the `holder` has more than seeds.
fn objects_of_move(
    run: &Run,
    planes: &[&Shared],
    salts: [Salt; 2],
    holder: usize,
) -> Result<[Object; 2], Fault> {
    let shares = shares_of(run.worker.endpoint.party());
    let [first, second] = [0, 1].map(|side| {
        let planes = Vec::from_iter(planes.iter().map(|plane| plane.shares()[side].clone()));
        match shares[side] {
            share if share == holder => Ok(Object::from_planes(share, &salts[side], &planes)),
            share => Object::from_start(share, &salts[side], &planes)
                .ok_or_else(|| Fault::broken("a share of a stored move has more than its seeds")),
        }
    });
    Ok([first?, second?])
}

/// A task's writes of objects that are under way, with their bytes. One task of a rewrite stores a thousand small ones.
#[derive(Default)]
struct Writes(VecDeque<(usize, BoxFuture<'static, Result<(), Fault>>)>);

impl Writes {
    /// Begins to store an object, and waits until few enough are under way. A large one is stored by then.
    fn begin(&mut self, run: &Run, folder: Folder, object: Object) -> Result<Commitment, Fault> {
        let (shares, permit) = (run.worker.stored.shares().clone(), run.attempt.permit.clone());
        let (commitment, bytes) = (object.commitment(), object.bytes().len());
        let put =
            async move { permit.write(|permit| shares.put_under(permit, folder, &object)).await.map(drop) };
        self.0.push_back((bytes, run.spawn(put).boxed()));
        while self.0.len() > WRITES_AT_ONCE
            || self.0.iter().map(|(bytes, _)| bytes).sum::<usize>() > WRITING_BYTES
        {
            self.0.pop_front().map_or(Ok(()), |(_, write)| run.wait(write))?;
        }
        Ok(commitment)
    }

    fn finish(self, run: &Run) -> Result<(), Fault> {
        self.0.into_iter().try_for_each(|(_, write)| run.wait(write))
    }
}
