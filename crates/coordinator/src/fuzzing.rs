//! What a node makes of bytes from outside its party, for the fuzzer (`fuzz/`). Never in the shipped binary.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use trefoil_gates::{Circuit, Shape};
use trefoil_mpc::AttemptId;
use trefoil_protocol::audit::{Event, Page, Record};
use trefoil_protocol::job::{Class, Delivery, JobId, JobSpec, Outcome, Packed, Sink};
use trefoil_protocol::parcel::Parcel;
use trefoil_protocol::query::Ask;
use trefoil_protocol::retention::{Lease, RetentionRequest, StoredResult};
use trefoil_protocol::schedule::{Capacity, Member, Opened, Progress, Report, SchedulerCommand, WorkerId};
use trefoil_protocol::status::Status;
use trefoil_protocol::summary::GraphSummary;
use trefoil_protocol::work::{AttemptState, Command, Hello, Lineage, Settlement, WorkerEvent};
use trefoil_replies::{Admission, Reply};
use trefoil_scheduler::Scheduler;
use trefoil_schema::Schema;
use trefoil_store::upload::{self, Failure};
use trefoil_store::{Digest, Entry, Scratch, decode};
use trefoil_wire::{PARTIES, PublicKey, Role, Service, SigningKey, SigningKeys, message};

use crate::jobs::Prepared;
use crate::jobs::job_table::JobTable;
use crate::ledger::merge::MergeCommand;
use crate::ledger::{check, hospital, parties, sync};

/// Zeros, which the fuzzer finds easily.
const JOB: JobId = Digest([0; 32]);
const WORKER: Member = Member {
    id: WorkerId {
        run: 0,
        socket: std::net::SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::UNSPECIFIED), 0),
    },
    capacity: Capacity { cores: 2, memory_bytes: 1 << 30, link_mbit: None },
    suspected: false,
    draining: false,
};

/// Decodes a message of the kind that the first byte names, and takes it as far as needs no peer.
pub fn message(bytes: &[u8], scratch: &Scratch) {
    let Some((kind, bytes)) = bytes.split_first() else { return };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime");
    let _inside = runtime.enter();
    match kind % 16 {
        0 => runtime.block_on(frames(bytes)),
        1 => each(bytes, from_researcher),
        2 => each(bytes, to_researcher),
        3 => each(bytes, from_hospital),
        4 => each(bytes, to_hospital),
        5 => each::<(u64, parties::Request)>(bytes, drop),
        6 => each(bytes, ledger_reply),
        7 => each(bytes, |entry: Entry| _ = entry.check_signatures(&[(); PARTIES].map(|()| signing_keys()))),
        8 => each(bytes, to_auditor),
        9 => each::<Status>(bytes, drop),
        10 => {
            _ = (
                decode::<Command>(bytes),
                decode::<WorkerEvent>(bytes),
                decode::<(u64, RetentionRequest)>(bytes),
            )
        }
        11 => {
            _ = (
                message::decode::<Vec<StoredResult>>(bytes),
                message::decode::<Vec<Lease>>(bytes),
                message::decode::<(Admission, Outcome)>(bytes),
            )
        }
        12 | 13 => reports(bytes),
        _ => commands(bytes, scratch),
    }
}

/// Hands over the messages that lie end to end in `bytes`.
fn each<T: DeserializeOwned>(mut bytes: &[u8], mut take: impl FnMut(T)) {
    while let Ok((message, rest)) = postcard::take_from_bytes(bytes) {
        take(message);
        bytes = rest;
    }
}

fn signing_keys() -> SigningKeys {
    SigningKeys(vec![SigningKey { key: key(), last_snapshot: None }])
}

fn key() -> PublicKey {
    "11".repeat(32).try_into().expect("it is hexadecimal")
}

async fn frames(bytes: &[u8]) {
    let mut receiver = trefoil_wire::fuzzing::channel(Role::Hospital(1), bytes).receiver;
    if receiver.recv::<u32>().await.is_ok() && receiver.recv::<Service>().await.is_ok() {
        while receiver.recv::<(u64, upload::Request)>().await.is_ok() {}
    }
}

fn from_researcher(ask: Ask) {
    if let Ask::Submit(request, signature, ..) = ask {
        _ = request.is_signed(&key(), &signature);
    }
}

fn to_researcher(reply: Reply) {
    let Reply::Shares(outcome) = reply else { return };
    for delivery in outcome.groups.iter().flatten() {
        if let Delivery::Shares(shares) = delivery {
            _ = shares.each_ref().map(Packed::planes);
        }
    }
}

fn from_hospital((_, request): (u64, upload::Request)) {
    static SCHEMA: LazyLock<Schema> =
        LazyLock::new(|| Schema::parse("CREATE TABLE t (a INT); CREATE TABLE u (b DATE)", 1).expect("DDL"));
    if let upload::Request::SubmitAt(batch, ..) = request {
        _ = (upload::check_name(&batch.name.name), hospital::check_manifest(&SCHEMA, &batch));
    }
}

fn to_hospital((_, reply): (u64, Result<upload::Reply, Failure>)) {
    match reply {
        Ok(upload::Reply::Done(receipt) | upload::Reply::Added(receipt, _)) => {
            _ = receipt.is_signed_by(&signing_keys())
        }
        other => drop(other.map_err(|failure| failure.at(0))),
    }
}

fn ledger_reply((_, reply): (u64, Result<Bytes, Failure>)) {
    let Ok(bytes) = reply else { return };
    _ = (decode::<sync::Standing>(&bytes), decode::<Option<check::BitShares>>(&bytes));
    _ = (decode::<Option<Bytes>>(&bytes), decode::<Vec<Digest>>(&bytes));
    _ = decode::<Option<MergeCommand>>(&bytes);
    _ = decode(&bytes).map(|ends| MergeCommand::default().followed_up(&ends));
}

fn to_auditor((_, page): (u64, Result<Page, Failure>)) {
    for record in page.iter().flat_map(|page| &page.records).filter_map(|bytes| decode::<Record>(bytes)) {
        _ = record.position();
        if let Event::Asked(question) = record.event {
            _ = question.is_genuine();
        }
    }
}

/// Two tasks with a gate each, and one that gathers them.
fn job() -> JobSpec {
    let (mut c, shape) = (Circuit::new(), Shape::new(2, 64));
    let [a, b] = [0, 1].map(|plane| c.stored(0, plane, shape));
    let product = c.and(a, b);
    let all = c.gather(shape, product);
    let graph = c.finish(&[(Shape::single(shape.rows()), vec![all])]);
    JobSpec {
        label: JOB,
        account: JOB,
        graph,
        datasets: Vec::new(),
        sink: Sink::Return,
        class: Class::Query("ada".into()),
    }
}

/// An honest scheduler, with two parties that do all that they are told and one that reports `bytes`.
fn reports(bytes: &[u8]) {
    let (mut scheduler, spec, mut now) = (Scheduler::new(0), job(), Duration::ZERO);
    scheduler.describe(JOB, GraphSummary::of(&spec.graph, &spec.class).into(), spec.class, now);
    for party in 0..PARTIES {
        let jobs = vec![Opened { job: JOB, attempts: Vec::new() }];
        scheduler.report(party, Report::Hello { members: vec![WORKER], jobs }, now);
    }
    each(bytes, |(pause, report): (u8, Report)| {
        now += Duration::from_millis(50) * pause.into();
        scheduler.report(1, report, now);
        for order in scheduler.commands(now) {
            let SchedulerCommand::Place(job, placement) = order else { continue };
            for party in [0, 2] {
                scheduler.report(party, Report::Progress(job, placement.name, Progress::Settled), now);
            }
        }
    });
}

/// An honest coordinator, whose worker settles whatever it is given, under a scheduler that orders `bytes`.
fn commands(bytes: &[u8], scratch: &Scratch) {
    let (mut job_table, mut job) = (JobTable::new(1, scratch.clone()), Prepared::new(job()));
    job.id = JOB;
    let Member { id, capacity, .. } = WORKER;
    let hello = Hello {
        id,
        draining: false,
        store: None,
        fetch_address: id.socket,
        capacity,
        jobs: Vec::new(),
        attempts: Vec::new(),
    };
    let session = job_table.welcome(hello, trefoil_wire::fuzzing::channel(Role::Worker, &[]).sender);
    let _watched = job_table.open(&job, Parcel::Stored([0; 32]), Vec::new());
    each(bytes, |order: SchedulerCommand| {
        job_table.apply(vec![order.clone()]);
        if let SchedulerCommand::Place(job, placement) = order {
            let lineage = Lineage { id: AttemptId([0; 32]), sent_bytes: 0, flights: 0 };
            let deliveries = vec![Delivery::Stored([JOB; 2])];
            let state = AttemptState::Settled(Settlement { lineage, deliveries });
            job_table.on_event(
                id,
                session,
                WorkerEvent::Attempt { job, name: placement.name, state, sent_bytes: 0 },
            );
        }
    });
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn sparse_noise_is_survived() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::open(folder.path().to_str().unwrap()).unwrap();
        let mut random = StdRng::seed_from_u64(0);
        for kind in (0..16).cycle().take(4000) {
            let noise =
                (0..400).map(|_| if random.random_ratio(1, 12) { random.random_range(1..8) } else { 0 });
            message(&[kind].into_iter().chain(noise).collect::<Vec<u8>>(), &scratch);
        }
    }
}
