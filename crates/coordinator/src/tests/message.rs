//! A frame that has passed a relay, and what kind of message it is.

use std::collections::HashMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use trefoil_protocol::job::JobId;
use trefoil_protocol::parcel::{PackedPlan, Parcel};
use trefoil_protocol::query::Ask;
use trefoil_protocol::retention::RetentionRequest;
use trefoil_protocol::schedule::{AttemptName, Report, SchedulerCommand};
use trefoil_protocol::work::Command;
use trefoil_replies::Reply;
use trefoil_store::upload::{self, Failure};
use trefoil_store::{decode, encode};
use trefoil_wire::mesh::Tag;
use trefoil_wire::tap::{Frame, Path};
use trefoil_wire::{PARTIES, Role, Service};

use crate::ledger::parties;

/// A nonce and an id go before an attempt's first gate.
const HANDSHAKE_MESSAGES: u32 = 2;
const HANDSHAKE_BYTES: u64 = 2 * 96;

/// What one coordinator answers to another.
pub type PartyReply = Result<Bytes, Failure>;

#[derive(Clone)]
pub struct Message {
    pub path: Path,
    pub frame: Frame,
    /// Such as `mesh: gate`, or `order: Place`.
    pub kind: String,
    /// The attempt of a message on the mesh, or of an order to start one.
    pub attempt: Option<Attempt>,
    /// The bytes at the start that pair a call with its answer.
    call_bytes: usize,
}

#[derive(Clone)]
pub struct Attempt {
    pub job: JobId,
    pub name: AttemptName,
    pub inputs: Vec<AttemptName>,
}

impl Message {
    pub fn pass(self) {
        self.path.send(self.frame);
    }

    pub fn payload(&self) -> &[u8] {
        &self.frame.body[self.call_bytes..]
    }

    /// Another payload in the same place.
    pub fn with_payload(&self, payload: &[u8]) -> Self {
        let frame = self.frame.with_body([&self.frame.body[..self.call_bytes], payload].concat());
        Self { frame, ..self.clone() }
    }

    pub fn saying(&self, payload: &impl Serialize) -> Self {
        self.with_payload(&encode(payload))
    }

    /// The payload, if the message's kind begins so.
    pub fn read<T: DeserializeOwned>(&self, kind: &str) -> Option<T> {
        self.kind.starts_with(kind).then(|| decode(self.payload()))?
    }

    /// Whether it stays between a party's worker and its own coordinator.
    pub fn is_internal(&self) -> bool {
        matches!(self.path.service, Some(Service::Work | Service::Repair))
    }

    /// The sort of a control message, and its content if the receiver could decode it.
    pub fn content(&self) -> Option<(&'static str, Value)> {
        fn json<T: DeserializeOwned + Serialize>(bytes: &[u8]) -> Option<Value> {
            serde_json::to_value(decode::<T>(bytes)?).ok()
        }
        let (Path { from, to, from_caller, .. }, bytes) = (&self.path, self.payload());
        let with_hospital = [from, to].iter().any(|end| matches!(end.role, Role::Hospital(_)));
        Some(match (self.path.service?, from_caller, with_hospital) {
            (Service::Schedule, true, _) => ("report", json::<Report>(bytes)?),
            (Service::Schedule, false, _) => ("order", json::<Vec<SchedulerCommand>>(bytes)?.get(0)?.clone()),
            (Service::Query, true, _) => ("from researcher", json::<Ask>(bytes)?),
            (Service::Query, false, _) => ("to researcher", json::<Reply>(bytes)?),
            (Service::Storage, true, true) => ("from hospital", json::<upload::Request>(bytes)?),
            (Service::Storage, false, true) => {
                let reply = json::<Result<upload::Reply, Failure>>(bytes)?;
                ("to hospital", reply.get("Ok").unwrap_or(&reply).clone())
            }
            (Service::Storage, true, false) => ("request", json::<parties::Request>(bytes)?),
            (Service::Storage, false, false) => ("reply", json::<PartyReply>(bytes)?),
            (Service::Keep, true, _) => ("errand", json::<RetentionRequest>(bytes)?),
            (Service::Keep, false, _) => ("errand's reply", json::<PartyReply>(bytes)?),
            _ => return None,
        })
    }
}

/// Names messages, for which it has to follow the conversations.
#[derive(Default)]
pub struct Reader {
    /// What each party sends as gates in each task.
    gate_bytes: HashMap<JobId, Vec<u64>>,
    /// With the bytes of gates that each party has yet to send. All of them pass before any resharing.
    attempts: HashMap<Tag, (Attempt, [u64; PARTIES])>,
    /// The requests that wait for a reply, by connection and call.
    calls: HashMap<(u64, u64), String>,
}

impl Reader {
    /// The scheduler's lists of orders become single orders, which mean the same.
    pub fn read(&mut self, path: &Path, frame: Frame) -> Vec<Message> {
        let frames = match (path.service, path.from_caller) {
            (Some(Service::Schedule), false) => {
                let commands: Vec<SchedulerCommand> = decode(&frame.body).unwrap();
                commands.into_iter().map(|order| frame.with_body(encode(&vec![order]))).collect()
            }
            _ => vec![frame],
        };
        frames.into_iter().map(|frame| self.name(path.clone(), frame)).collect()
    }

    fn name(&mut self, path: Path, frame: Frame) -> Message {
        let mut message = Message { path, frame, kind: String::new(), attempt: None, call_bytes: 0 };
        let mut call = (message.path.connection, 0);
        match (message.path.service, message.path.from_caller) {
            (None, _) => return self.name_gates(message),
            (Some(Service::Work), true) => return Message { kind: "news".into(), ..message },
            (Some(Service::Work), false) => {
                let attempt = self.follow(decode(&message.frame.body).unwrap());
                return Message { kind: "command".into(), attempt, ..message };
            }
            (Some(Service::Storage | Service::Keep), _) => {
                let (number, rest) = postcard::take_from_bytes(&message.frame.body).unwrap();
                (call.1, message.call_bytes) = (number, message.frame.body.len() - rest.len());
            }
            _ => {}
        }
        let Some((sort, content)) = message.content() else { return message };
        let variant = content.as_str().or_else(|| Some(content.as_object()?.keys().next()?)).unwrap();
        if message.path.from_caller && message.call_bytes > 0 {
            self.calls.insert(call, variant.into());
        }
        let variant = if sort.ends_with("reply") {
            self.calls.remove(&call).unwrap_or_default()
        } else {
            variant.into()
        };
        Message { kind: format!("{sort}: {variant}"), ..message }
    }

    fn follow(&mut self, command: Command) -> Option<Attempt> {
        match command {
            Command::Job(job, Parcel::Direct(plan)) => {
                self.gate_bytes.entry(job).or_insert_with(|| {
                    let packed = PackedPlan::new(plan).unwrap();
                    let (summary, cost) =
                        (&packed.plan.summary, |it| trefoil_mpc::cost(&packed.unpack(it).unwrap().program));
                    let costs = Vec::from_iter((0..summary.stages.len()).map(cost));
                    let gates = |cost: trefoil_mpc::Cost| cost.bytes - cost.proof_bytes - HANDSHAKE_BYTES;
                    summary.tasks.iter().map(|task| gates(costs[task.stage])).collect()
                });
                None
            }
            Command::Start(job, assignment) => {
                let (name, inputs) = (assignment.placement.name, assignment.placement.inputs);
                let (attempt, bytes) = (Attempt { job, name, inputs }, self.gate_bytes[&job][name.task]);
                self.attempts.entry(name.tag(job)).or_insert((attempt.clone(), [bytes; PARTIES]));
                Some(attempt)
            }
            _ => None,
        }
    }

    fn name_gates(&mut self, message: Message) -> Message {
        let (tag, lane, number) = message.frame.place().unwrap();
        let (from, len) = (message.path.from.party, message.frame.body.len() as u64);
        let (attempt, to_come) = self.attempts.get_mut(&tag).unwrap();
        let kind = match (lane, number) {
            (0, ..HANDSHAKE_MESSAGES) => "handshake",
            (0, _) if to_come[from] > 0 => {
                to_come[from] = to_come[from].saturating_sub(len);
                "gate"
            }
            (0, _) => "resharing",
            _ if len == 1 => "verdict",
            _ => "proof",
        };
        Message { kind: format!("mesh: {kind}"), attempt: Some(attempt.clone()), ..message }
    }
}
