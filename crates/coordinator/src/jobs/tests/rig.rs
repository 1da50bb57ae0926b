//! Real workers and job runners in one process, with no ledger: a table of random bits is put in the stores.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use tempfile::TempDir;
use trefoil_bits::{Plane, Prg};
use trefoil_gates::plain::evaluate_on;
use trefoil_gates::{Graph, Plain, Shape};
use trefoil_mpc::Shared;
use trefoil_node::Duty;
use trefoil_node::dev::DevNetwork;
use trefoil_protocol::job::{Class, Delivery, JobSpec, Outcome, Sink};
use trefoil_store::{ChunkSize, Dataset, Digest, Folder, Object, Salt, Shares, holders_of};
use trefoil_wire::{Channel, Endpoint, PARTIES, Party, Policy, Service};

use crate::jobs::Jobs;
use crate::scheduling;
use crate::testing::Node;

pub const PLANES: usize = 8;

pub type FalseScheduler = Arc<dyn Fn(Channel) -> BoxFuture<'static, ()> + Send + Sync>;

pub struct Rig {
    pub shape: Shape,
    pub jobs: BTreeMap<Party, Jobs>,
    pub coordinators: BTreeMap<Party, Node>,
    pub workers: BTreeMap<(Party, usize), Node>,
    /// If set, the coordinators' connections to the scheduler come here, and the test plays its part.
    pub false_scheduler: Option<FalseScheduler>,
    pub dataset: Dataset,
    pub keys: DevNetwork,
    pub folder: TempDir,
}

pub fn secret(plane: usize, chunk: usize, len: usize) -> Plane {
    Prg::new(&[chunk as u8; 16]).plane(plane as u64, len)
}

/// The salt of every object of a share.
pub fn salt(share: usize) -> Salt {
    [share as u8 + 1; 32]
}

impl Rig {
    /// Stores the table, and starts nothing.
    pub async fn new(shape: Shape) -> Self {
        let size = ChunkSize { planes: PLANES, rows: shape.len };
        let dataset =
            Dataset { folder: Folder::Timelines { snapshot: 1, nonce: 0 }, size, chunks: Vec::new() };
        let keys = DevNetwork::generate(String::new(), 1, Policy::Open, 1).unwrap();
        let (jobs, coordinators, workers, false_scheduler) = Default::default();
        let folder = TempDir::new().unwrap();
        let mut rig = Self { shape, jobs, coordinators, workers, false_scheduler, dataset, keys, folder };
        for chunk in 0..shape.chunks {
            let split: Vec<_> =
                (0..PLANES).map(|plane| trefoil_mpc::split(&secret(plane, chunk, shape.len))).collect();
            let share =
                |share: usize| split.iter().map(|held| held[share].shares()[0].clone()).collect::<Vec<_>>();
            let objects = [0, 1, 2].map(|number| Object::from_planes(number, &salt(number), &share(number)));
            for (object, party) in
                objects.iter().enumerate().flat_map(|(n, o)| holders_of(n).map(|party| (o, party)))
            {
                let store = Shares::open(rig.party_dir(party).join("store").to_str().unwrap()).unwrap();
                store.put(rig.dataset.folder, object).await.unwrap();
            }
            rig.dataset.chunks.push(objects.each_ref().map(Object::commitment));
        }
        rig
    }

    pub fn party_dir(&self, party: Party) -> std::path::PathBuf {
        self.folder.path().join(party.to_string())
    }

    pub fn start(mut self, workers: [usize; PARTIES], memory_mib: u64) -> Self {
        for (party, count) in workers.into_iter().enumerate() {
            self.start_coordinator(party);
            for index in 0..count {
                let config = self.keys.worker(party, 2, memory_mib, &self.party_dir(party)).unwrap();
                self.workers.insert((party, index), Node::start(config));
            }
        }
        self
    }

    /// Starts the job runner of `party`, in place of any that it has.
    pub fn start_coordinator(&mut self, party: Party) {
        self.start_coordinator_after(party, |_| {});
    }

    /// The same, with something that happens before any worker can join.
    pub fn start_coordinator_after(&mut self, party: Party, first: impl FnOnce(&Jobs)) {
        self.coordinators.remove(&party);
        let config = self.keys.coordinator(party, 0, &self.party_dir(party)).unwrap();
        let Duty::Coordinator(own) = &config.duty else { unreachable!() };
        let endpoint = Endpoint::node(&config.network, &config.credential, config.shaping).unwrap();
        let (listener, jobs) =
            (trefoil_node::listen(own.listen).unwrap().0, Jobs::new(&endpoint, &config.store).unwrap());
        first(&jobs);
        let listed = self
            .jobs
            .insert(party, jobs.clone())
            .map(|old| old.job_table.lock().worker_ids())
            .unwrap_or_default();
        let (inbox, schedule) = scheduling::start(jobs.clone());
        let shared = Arc::new((jobs.clone(), inbox, self.false_scheduler.clone()));
        let serve = move |service, channel| {
            let shared = shared.clone();
            async move {
                match (service, &*shared) {
                    (Service::Work, (jobs, ..)) => jobs.serve_worker(channel).await,
                    (_, (_, _, Some(test))) => test(channel).await,
                    (_, (_, inbox, None)) => inbox.serve(channel).await,
                }
            }
        };
        let run = async move {
            let listen = endpoint.listen(trefoil_node::asynchronous(listener).unwrap(), serve);
            let permitted = jobs.keep_permitted(|| async { Ok(()) });
            tokio::join!(listen, jobs.attend(&endpoint), jobs.await_workers(&listed), schedule, permitted);
        };
        self.coordinators.insert(party, Node::running(run));
    }

    pub fn spec(&self, graph: &Graph, label: u8, class: Class) -> JobSpec {
        let (label, datasets) = (Digest([label; 32]), vec![self.dataset.clone()]);
        JobSpec { label, account: label, graph: graph.clone(), datasets, sink: Sink::Return, class }
    }

    /// Checks that the three parties' outcomes belong together, and add up to what plain bits give.
    pub fn assert_right(&self, graph: &Graph, outcomes: &[Outcome]) {
        self.assert_as_on(Plain::default(), graph, outcomes);
    }

    /// The same, where the outcome depends on the seeds that `plain` has.
    pub fn assert_as_on(&self, mut plain: Plain, graph: &Graph, outcomes: &[Outcome]) {
        assert!(outcomes.iter().all(|outcome| outcome.lineage == outcomes[0].lineage));
        let expected = evaluate_on(&mut plain, graph, |_, plane, chunk| secret(plane, chunk, self.shape.len));
        for (group, planes) in expected.iter().enumerate() {
            for (number, plane) in planes.iter().enumerate() {
                let held = |party: Party| {
                    let chunk = |delivery: &Delivery| {
                        let Delivery::Shares(packed) = delivery else { panic!("nothing was to be stored") };
                        Shared::new(packed.each_ref().map(|packed| packed.planes().unwrap().remove(number)))
                    };
                    let chunks: Vec<_> = outcomes[party].groups[group].iter().map(chunk).collect();
                    Shared::concat(&chunks.iter().collect::<Vec<_>>())
                };
                assert_eq!(&trefoil_mpc::reconstruct([&held(0), &held(1), &held(2)]).unwrap(), plane);
            }
        }
    }
}
