//! A job's plan at a worker. It stays compressed, but for the stages that run here or have just done so.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use trefoil_gates::Stage;
use trefoil_mpc::Tape;
use trefoil_protocol::job::JobId;
use trefoil_protocol::parcel::{PackedPlan, Parcel};
use trefoil_protocol::work::Fault;

use crate::Worker;
use crate::memory::Claim;
use crate::sharing::JobShare;

/// Beside a job's last stage of several tasks, earlier ones of up to this size stay unpacked for their later tasks.
const KEPT_BYTES: u64 = 16 << 20;

/// A job that the worker has been told of. Its parcel is opened by whoever needs it first.
pub struct OpenJob {
    job: JobId,
    parcel: Parcel,
    plan: OnceCell<OpenPlan>,
    pub share: Arc<JobShare>,
}

pub struct OpenPlan {
    pub packed: PackedPlan,
    stages: Mutex<Stages>,
    _claim: Claim,
}

struct Stages {
    /// By their numbers.
    in_use: Vec<Weak<UnpackedStage>>,
    /// The latest first, each with its number.
    kept: VecDeque<(usize, Arc<UnpackedStage>)>,
}

/// All attempts at a stage share one. Whichever needs a part first makes it.
#[derive(Default)]
pub struct UnpackedStage {
    claim: OnceLock<Claim>,
    stage: OnceLock<Option<Stage>>,
    tape: OnceLock<Tape>,
}

impl OpenJob {
    pub fn new(job: JobId, parcel: Parcel, share: Arc<JobShare>) -> Arc<Self> {
        Arc::new(Self { job, parcel, plan: OnceCell::new(), share })
    }

    /// The same job with only its parcel.
    pub fn closed_again(&self) -> Arc<Self> {
        Self::new(self.job, self.parcel.clone(), self.share.clone())
    }

    pub async fn get(&self, worker: &Worker) -> Result<&OpenPlan, Fault> {
        let open = async || {
            let packed = self.parcel.open(&worker.scratch, self.job).await.map_err(Fault::Broken)?;
            let in_use = packed.plan.summary.stages.iter().map(|_| Weak::new()).collect();
            let stages = Stages { in_use, kept: VecDeque::new() };
            Ok(OpenPlan { _claim: worker.memory.claim(packed.memory_bytes()), stages: stages.into(), packed })
        };
        self.plan.get_or_try_init(open).await
    }
}

impl OpenPlan {
    /// The stage with this number. If it has to be unpacked, `claim` first waits for so many bytes.
    pub fn stage(
        &self,
        number: usize,
        claim: impl FnOnce(u64) -> Result<Claim, Fault>,
    ) -> Result<Arc<UnpackedStage>, Fault> {
        let unpacked = self.share(number);
        if unpacked.claim.get().is_none() {
            // Each attempt waits by itself, since the first in line must wait for nobody.
            _ = unpacked.claim.set(claim(self.packed.unpacked_bytes(number))?);
        }
        let is_sound = unpacked.stage.get_or_init(|| self.packed.unpack(number)).is_some();
        is_sound.then_some(unpacked).ok_or_else(|| Fault::broken("the plan is damaged"))
    }

    fn share(&self, number: usize) -> Arc<UnpackedStage> {
        let Stages { in_use, kept } = &mut *self.stages.lock();
        let unpacked = in_use[number].upgrade().unwrap_or_default();
        in_use[number] = Arc::downgrade(&unpacked);
        if self.packed.plan.summary.stages[number].tasks.len() > 1 {
            kept.retain(|&(other, _)| other != number);
            let mut bytes = 0;
            kept.retain(|&(other, _)| {
                bytes += self.packed.unpacked_bytes(other);
                bytes <= KEPT_BYTES
            });
            kept.push_front((number, unpacked.clone()));
        }
        unpacked
    }
}

impl UnpackedStage {
    pub fn stage(&self) -> &Stage {
        self.stage.get().and_then(Option::as_ref).expect("it is handed out only once it is unpacked")
    }

    pub fn tape(&self) -> &Tape {
        self.tape.get_or_init(|| Tape::new(&self.stage().program))
    }
}
