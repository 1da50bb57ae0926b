//! What the relays saw during one upload or query, without what is random or depends on timing.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::AttemptName;
use trefoil_wire::Party;

use crate::audit::now_s;
use crate::tests::message::Message;

/// How many of these are sent, and when, depends on timing: heartbeats, polls, news of attempts, and passing errors.
const UNTIMED: [&str; 30] = [
    "report",
    "order: Heartbeat",
    "order: Prioritise",
    "order: Drop",
    "order: Save",
    "order: CutGetsOn",
    "order: Evict",
    "order: Finish",
    "request: Log",
    "reply: Log",
    "errand: Summary",
    "errand's reply: Summary",
    "errand: Lineage",
    "errand's reply: Lineage",
    "errand: TicketNames",
    "errand's reply: TicketNames",
    "request: NewestHeld",
    "reply: NewestHeld",
    "reply: NotPassed",
    "request: StewardRecord",
    "reply: StewardRecord",
    "request: Learn",
    "reply: Learn",
    "from hospital: Announce",
    "to hospital: Noted",
    "to hospital: Waiting",
    "to hospital: Err",
    "from researcher: Leave",
    "to researcher: Progress",
    "to researcher: Refused",
];
/// An upload asks for these before its first offer, and again if other batches come.
const RECHECKS: [&str; 2] = ["to hospital: AtStake", "to hospital: TableMacs"];
/// Fields that are drawn at random, or count what timing has caused.
const UNTIMED_FIELDS: [&str; 9] =
    ["origin", "age_us", "serial", "nonce", "round", "run", "socket", "rounds", "bytes_wasted"];
/// No test takes longer.
const MAX_AGE_S: u64 = 3600;

/// Sender, receiver, lane, and how many came before it there.
type Slot = (Party, Party, u8, u32);
type Lengths = BTreeMap<Slot, usize>;

#[derive(Default)]
pub struct Recorder {
    /// In the order in which they began.
    jobs: Vec<JobId>,
    attempts: BTreeMap<(usize, AttemptName), Lengths>,
    control: BTreeSet<String>,
    has_offered: bool,
}

#[derive(Default)]
pub struct Transcript {
    /// For each job and task, the length of the message in each place of each link.
    tasks: BTreeMap<(usize, usize), Lengths>,
    /// The different control messages on each link.
    control: BTreeSet<String>,
    pub messages: usize,
    /// Attempts that sent only a part of their task's messages.
    pub broken: usize,
}

impl Recorder {
    pub fn record(&mut self, message: &Message) {
        let (from, to) = (&message.path.from, &message.path.to);
        if let (Some(attempt), true) = (&message.attempt, message.is_internal()) {
            self.jobs.extend(Some(attempt.job).filter(|job| !self.jobs.contains(job)));
        } else if let (Some(attempt), Some((_, lane, number))) = (&message.attempt, message.frame.place()) {
            // A message of an earlier step's lost attempt may still be on its way.
            let Some(job) = self.jobs.iter().position(|job| *job == attempt.job) else { return };
            let lengths = self.attempts.entry((job, attempt.name)).or_default();
            lengths.insert((from.party, to.party, lane, number), message.payload().len());
        } else if let Some((table_group, content)) = message.content() {
            let is_a_wait =
                table_group == "reply" && content.get("Ok").is_none_or(|reply| *reply == Value::from([0]));
            self.has_offered |= message.kind.starts_with("from hospital: SubmitAt");
            let is_a_recheck = self.has_offered && RECHECKS.iter().any(|kind| message.kind.starts_with(kind));
            if !is_a_wait && !is_a_recheck && !UNTIMED.iter().any(|kind| message.kind.starts_with(kind)) {
                self.control.insert(format!("{from} to {to}, {}: {}", message.kind, blanked("", content)));
            }
        }
    }

    /// Fails unless each attempt sent its task's messages, or some of them, and nothing else.
    pub fn finish(self) -> Transcript {
        let mut transcript = Transcript { control: self.control, ..Transcript::default() };
        for ((job, name), lengths) in &self.attempts {
            let task = transcript.tasks.entry((*job, name.task)).or_default();
            for (slot, length) in lengths {
                assert_eq!(task.entry(*slot).or_insert(*length), length, "two attempts differ at {slot:?}");
            }
            transcript.messages += lengths.len();
        }
        let is_whole = |((job, name), lengths): (&(usize, AttemptName), &Lengths)| {
            transcript.tasks[&(*job, name.task)] == *lengths
        };
        transcript.broken = self.attempts.iter().filter(|&attempt| !is_whole(attempt)).count();
        transcript
    }
}

/// Of shares, digests and signatures, only the length is left.
fn blanked(field: &str, value: Value) -> Value {
    let is_byte = |item: &Value| item.as_u64().is_some_and(|number| number < 256);
    let is_digest = |text: &str| text.len() == 64 && text.chars().all(|c| c.is_ascii_hexdigit());
    let is_now =
        |time: &Value, per_s: u64| time.as_u64().is_some_and(|it| (it / per_s).abs_diff(now_s()) < MAX_AGE_S);
    match value {
        _ if UNTIMED_FIELDS.contains(&field) => Value::Null,
        time if ["time_s", "ordered_s"].contains(&field) && is_now(&time, 1) => "now".into(),
        // A change's stamp comes from the parties' clocks.
        time if ["last", "place", "sent"].contains(&field) && is_now(&time, 1_000_000) => "now".into(),
        Value::Array(times) if field == "times_s" => {
            times.into_iter().map(|it| blanked("time_s", it)).collect()
        }
        // The researcher's own, which each network issues anew.
        Value::String(text) if text.starts_with("-----BEGIN CERTIFICATE") => "a certificate".into(),
        Value::String(text) if is_digest(&text) => "a digest".into(),
        Value::Array(items)
            if (["bytes", "Ok"].contains(&field) || items.len() == 64) && items.iter().all(is_byte) =>
        {
            format!("{} bytes", items.len()).into()
        }
        Value::Array(items) => items.into_iter().map(|item| blanked("", item)).collect(),
        Value::Object(fields) => {
            fields.into_iter().map(|(name, it)| (name.clone(), blanked(&name, it))).collect()
        }
        other => other,
    }
}

impl Transcript {
    /// For a step that certifies a record. Whether the parties compare their records just then depends on timing, and
    /// of the researcher's record, whose bytes are random, only their number is left.
    pub fn of_certifying(mut self) -> Self {
        let timeless = |line: String| match line.split_once(", errand") {
            Some((_, request)) if request.starts_with(": Ballots") => None,
            Some((link, reply)) if link.matches("coordinator").count() == 2 && !reply.starts_with(':') => {
                None
            }
            Some((link, request)) if request.starts_with(':') => {
                Some(format!("{link}{}{} items", request.split('{').next()?, request.split(',').count()))
            }
            _ => Some(line),
        };
        self.control = self.control.into_iter().filter_map(timeless).collect();
        self
    }

    /// For a refresh beside a lease. The checks of its two batches begin in either order, so they are put in the order of
    /// their traffic. Whether the proposer asks after the retained snapshot just then depends on a timer.
    pub fn of_refreshing(mut self) -> Self {
        let of_job = |job| Vec::from_iter(self.tasks.range((job, 0)..(job + 1, 0)).map(|(_, it)| it));
        if of_job(0) > of_job(1) {
            let swapped = |job| if job < 2 { 1 - job } else { job };
            self.tasks = self.tasks.into_iter().map(|((job, task), it)| ((swapped(job), task), it)).collect();
        }
        self.control.retain(|line| !line.contains("HasLost"));
        self
    }

    fn placements(&self) -> impl Iterator<Item = &String> {
        self.control.iter().filter(|line| line.contains("order: Place"))
    }

    /// Whether a task was placed with a `checkpoint`, or without one.
    pub fn has_placed(&self, checkpoint: bool) -> bool {
        self.placements().any(|line| line.contains(&format!(r#""checkpoint":{checkpoint}"#)))
    }

    /// Whether a task was to read another's outputs.
    pub fn has_placed_a_reader(&self) -> bool {
        self.placements().any(|line| line.contains(r#""inputs":[{"#))
    }

    /// The first thing that one has and the other has not.
    pub fn difference(&self, other: &Self) -> Option<String> {
        let gates = |it: &Self| -> BTreeSet<_> {
            it.tasks
                .iter()
                .flat_map(|(&task, lengths)| lengths.iter().map(move |(&slot, &len)| (task, slot, len)))
                .collect()
        };
        let on_mesh =
            gates(self).symmetric_difference(&gates(other)).next().map(|it| format!("on the mesh: {it:?}"));
        on_mesh.or_else(|| self.control.symmetric_difference(&other.control).next().cloned())
    }
}
