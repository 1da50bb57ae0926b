//! Asks all three parties a query, and puts the result together. It exists in the clear nowhere else.

use std::time::Duration;

use futures::StreamExt;
use serde::Serialize;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_node::jobs::{Delivery, Outcome};
pub use trefoil_node::query::Progress;
use trefoil_node::query::{Admission, Ask, Refusal, Reply, Request};
use trefoil_operators::{DataError, Rows};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::tether::{Heard, Tether};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Sender, Service, random_bytes};

/// How long a party may be silent: enough for its coordinator to restart, or a standby to take over.
const PATIENCE: Duration = Duration::from_secs(8);
/// How often a query is sent afresh because a snapshot had reached some parties and not others.
const MAX_SUBMISSIONS: usize = 20;
/// A party has one result for each attempt at the last task that it has verified.
const MAX_OUTCOMES: usize = 64;

/// A query's result.
pub struct Answer {
    /// The table.
    pub rows: Rows,
    /// What it cost.
    pub stats: Stats,
}

/// What a query read and cost, by the parties' own account.
#[derive(Clone, Debug, Serialize)]
pub struct Stats {
    /// The number of the snapshot that was read.
    pub snapshot: u64,
    /// What each party sent to the other two in the attempts whose output was used, proofs included.
    pub bytes_sent: [u64; PARTIES],
    /// What all three sent in the other attempts.
    pub bytes_wasted: u64,
    /// Flights between parties on the longest dependent path.
    pub rounds: u32,
}

/// Why a query has no result.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The text is wrong, is not supported, or is against the policy.
    #[error("{message}")]
    Sql {
        /// What is wrong.
        message: String,
        /// The bytes of the text that are at fault.
        span: Option<std::ops::Range<usize>>,
        /// How to mend it.
        help: Option<String>,
    },
    /// The query ran, and the data made it fail.
    #[error(transparent)]
    Data(#[from] DataError),
    /// Anything else.
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl From<Refusal> for QueryError {
    fn from(refusal: Refusal) -> QueryError {
        match refusal {
            Refusal::Sql { message, span, help } => QueryError::Sql { message, span, help },
            Refusal::Failed(failure) => QueryError::Failed(failure),
        }
    }
}

/// Runs a query on a snapshot no older than the newest that any party has. Dropping the future cancels it.
pub async fn run(
    profile: &Profile,
    sql: &str,
    mut progress: impl FnMut(Progress),
) -> Result<Answer, QueryError> {
    let endpoint = Endpoint::client(profile).map_err(Failure::from)?;
    let mut least_snapshot = 0;
    for _ in 0..MAX_SUBMISSIONS {
        let request = Request { nonce: Digest(random_bytes()), sql: sql.to_owned(), least_snapshot };
        let submit = Ask::Submit(request.clone(), request.sign(&profile.key));
        match follow(&endpoint, &submit, &mut progress).await? {
            Ending::Answered(answer) => return Ok(answer),
            Ending::SnapshotsDiffer { newest } => least_snapshot = newest,
        }
    }
    Err(Failure::Unavailable("the parties do not agree on the newest snapshot".into()).into())
}

enum Ending {
    Answered(Answer),
    SnapshotsDiffer { newest: u64 },
}

/// What one party has said.
#[derive(Default)]
struct Said {
    progress: Progress,
    admission: Option<Admission>,
    outcomes: Vec<Outcome>,
}

/// Submits one request, and listens to the three parties until they have ended it.
async fn follow(
    endpoint: &Endpoint,
    submit: &Ask,
    progress: &mut impl FnMut(Progress),
) -> Result<Ending, QueryError> {
    let replies_of = |party| {
        let attachment =
            Attachment { tether: Tether::new(endpoint, party, Service::Query), party, sender: None };
        let next = move |mut attachment: Attachment| async move {
            Some(((party, attachment.next(submit).await), attachment))
        };
        Box::pin(futures::stream::unfold(attachment, next))
    };
    let mut replies = futures::stream::select_all((0..PARTIES).map(replies_of));
    let mut said: [Said; PARTIES] = Default::default();
    loop {
        let (party, reply) = replies.next().await.expect("the streams never end");
        match reply? {
            Reply::Progress(now) => {
                said[party].progress = now;
                progress(
                    said.iter().map(|said| said.progress).max_by_key(|at| (at.done, at.total)).unwrap_or(now),
                );
            }
            // After a restart a party admits the query again, perhaps on a newer snapshot.
            Reply::Admitted(admission) => {
                said[party] = Said { admission: Some(admission), ..Said::default() }
            }
            Reply::Shares(outcome) if said[party].outcomes.len() < MAX_OUTCOMES => {
                said[party].outcomes.push(outcome)
            }
            Reply::Shares(_) => {
                return Err(Failure::Tampered("it sent too many results".into()).at(party).into());
            }
            Reply::Refused(Refusal::Failed(failure)) => return Err(failure.at(party).into()),
            Reply::Refused(refusal) => return Err(refusal.into()),
        }
        if let Some(ending) = conclude(&said)? {
            return Ok(ending);
        }
    }
}

/// How the request has ended, if it has.
fn conclude(said: &[Said; PARTIES]) -> Result<Option<Ending>, QueryError> {
    let [Some(a), Some(b), Some(c)] = said.each_ref().map(|said| said.admission.as_ref()) else {
        return Ok(None);
    };
    let numbers = [a, b, c].map(|admission| admission.snapshot.number);
    if numbers != [a.snapshot.number; PARTIES] {
        return Ok(Some(Ending::SnapshotsDiffer { newest: numbers.into_iter().fold(0, u64::max) }));
    }
    if a != b || a != c {
        return Err(Failure::Tampered("the parties compiled the query differently".into()).into());
    }
    let with_the_same_lineage = |first: &'_ Outcome| {
        let [a, b, c] =
            said.each_ref().map(|said| said.outcomes.iter().find(|other| other.lineage == first.lineage));
        Some([a?, b?, c?])
    };
    let Some(outcomes) = said[0].outcomes.iter().find_map(with_the_same_lineage) else { return Ok(None) };
    let traffic = outcomes.map(|outcome| outcome.traffic);
    let stats = Stats {
        snapshot: a.snapshot.number,
        bytes_sent: traffic.map(|traffic| traffic.bytes_sent),
        bytes_wasted: traffic.iter().fold(0, |sum, traffic| traffic.bytes_wasted.saturating_add(sum)),
        rounds: traffic.iter().fold(0, |most, traffic| traffic.rounds.max(most)),
    };
    Ok(Some(Ending::Answered(Answer { rows: a.layout.decode(&reconstruct(outcomes)?)?, stats })))
}

/// Gets each share from both its holders, of whom at least one is honest, and compares them.
fn reconstruct(outcomes: [&Outcome; PARTIES]) -> Result<Vec<Plane>, Failure> {
    let malformed = || Failure::Tampered("the parties' shares of the result differ in size".into());
    let [Some(a), Some(b), Some(c)] = outcomes.map(shares) else { return Err(malformed()) };
    if a.len() != b.len() || a.len() != c.len() {
        return Err(malformed());
    }
    let planes = (0..a.len()).map(|plane| trefoil_mpc::reconstruct([&a[plane], &b[plane], &c[plane]]));
    planes
        .collect::<Result<_, _>>()
        .map_err(|tampering| Failure::Tampered(format!("in the result, {tampering}")))
}

/// A party's shares of the result's planes, unless they are malformed.
fn shares(outcome: &Outcome) -> Option<Vec<Shared>> {
    let [group] = &outcome.groups[..] else { return None };
    let [Delivery::Shares([first, second])] = &group[..] else { return None };
    let (first, second) = (first.planes()?, second.planes()?);
    let alike = first.iter().map(Plane::len).eq(second.iter().map(Plane::len));
    alike.then(|| first.into_iter().zip(second).map(|pair| Shared::new(pair.into())).collect())
}

/// The connection to one party, made again whenever it is lost.
struct Attachment {
    tether: Tether,
    party: Party,
    sender: Option<Sender>,
}

impl Attachment {
    async fn next(&mut self, submit: &Ask) -> Result<Reply, Failure> {
        let reply = async {
            loop {
                match self.tether.next().await? {
                    Heard::Connected(sender) => self.sender.insert(sender).post(submit),
                    Heard::Message(reply) => return Ok(reply),
                }
            }
        };
        let silent = |_| Err(Failure::Unavailable("its coordinator does not answer".into()));
        tokio::time::timeout(PATIENCE, reply)
            .await
            .unwrap_or_else(silent)
            .map_err(|failure| failure.at(self.party))
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if let Some(sender) = &self.sender {
            sender.post(&Ask::Leave);
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_node::jobs::Packed;

    use super::*;

    fn outcome(shares: [&Plane; 2]) -> Outcome {
        let groups = vec![vec![Delivery::Shares(shares.map(|share| Packed::new([share])))]];
        Outcome { groups, lineage: Digest::default(), traffic: Default::default() }
    }

    #[test]
    fn no_party_can_alter_or_resize_a_share_of_the_result() {
        let secret = Plane::from_fn(70, |row| row % 3 == 0);
        let held = trefoil_mpc::split(&secret);
        let honest = held.each_ref().map(|held| outcome(held.shares()));
        assert_eq!(reconstruct(honest.each_ref()).unwrap(), [secret]);

        for (party, side) in (0..PARTIES).flat_map(|party| [(party, 0), (party, 1)]) {
            let share = held[party].shares()[side];
            for forged in [Plane::from_fn(70, |row| share.get(row) ^ (row == 69)), share.slice(0, 69)] {
                let (mut shares, mut outcomes) = (held[party].shares(), honest.clone());
                shares[side] = &forged;
                outcomes[party] = outcome(shares);
                assert!(matches!(reconstruct(outcomes.each_ref()), Err(Failure::Tampered(_))));
            }
        }
    }
}
