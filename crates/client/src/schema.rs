//! The schema in force, as the parties give it. A profile does not have to be renewed when the schema changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
pub use trefoil_protocol::schema::Description;
use trefoil_protocol::schema::{Reply, Request, definition_of};
use trefoil_schema::Schema;
use trefoil_store::upload::Failure;
use trefoil_store::{RecordError, RecordedSchema, SchemaId};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Service, rpc, stretched};

use crate::persist::persist;

/// For those who can make do with the profile's schema.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for a schema with large code lists on a slow link.
const RECORD_TIMEOUT: Duration = Duration::from_secs(120);

/// Asks the three parties about the schema. What two of them say is believed, since one of the two is honest.
pub struct SchemaClient {
    parties: [rpc::Client<Request, Result<Reply, Failure>>; PARTIES],
}

impl SchemaClient {
    /// It connects when it is first used.
    pub fn new(endpoint: &Endpoint) -> Self {
        Self {
            parties: std::array::from_fn(|party| rpc::Client::coordinator(endpoint, party, Service::Schema)),
        }
    }

    /// The newest snapshot's description, and its schema.
    pub async fn newest(&self) -> Result<(Description, RecordedSchema), Failure> {
        self.snapshot(None).await
    }

    /// The description and the schema of the snapshot with this number, or of the newest.
    pub async fn snapshot(&self, number: Option<u64>) -> Result<(Description, RecordedSchema), Failure> {
        let request = number.map_or(Request::Newest, Request::Snapshot);
        persist(|| async { self.try_snapshot(request).await.map(Some) }).await
    }

    /// The schema with this name, which some snapshot has had.
    pub async fn record(&self, id: SchemaId) -> Result<RecordedSchema, Failure> {
        persist(|| async { self.try_record(id, &[0, 1, 2]).await.map(Some) }).await
    }

    async fn try_snapshot(&self, request: Request) -> Result<(Description, RecordedSchema), Failure> {
        let ask = async |party| (party, self.call(party, request, CALL_TIMEOUT).await);
        let mut replies: FuturesUnordered<_> = (0..PARTIES).map(ask).collect();
        let (mut heard, mut failures) = (Vec::<(Party, Description)>::new(), Vec::new());
        while let Some((party, reply)) = replies.next().await {
            match reply {
                Ok(Reply::Snapshot(said)) => match heard.iter().find(|(_, earlier)| *earlier == said) {
                    Some(&(other, _)) => {
                        drop(replies);
                        let schema = self.try_record(said.schema, &[other, party]).await?;
                        return Ok((said, schema));
                    }
                    None => heard.push((party, said)),
                },
                Ok(Reply::Record(_)) => failures.push(unexpected(party)),
                Err(failure) => failures.push(failure),
            }
        }
        // One party's refusal is no more believed than its description.
        let (mut refusals, mut others): (Vec<_>, Vec<_>) =
            failures.into_iter().partition(|failure| matches!(failure, Failure::Refused(_)));
        let failure = if refusals.len() > 1 { refusals.pop() } else { others.pop() };
        Err(failure
            .unwrap_or_else(|| Failure::Unavailable("no two parties have the same newest snapshot".into())))
    }

    /// The record is checked against its digest, so any party will do.
    async fn try_record(&self, id: SchemaId, parties: &[Party]) -> Result<RecordedSchema, Failure> {
        let mut reasons = Vec::new();
        for &party in parties {
            let record = match self.call(party, Request::Record(id), RECORD_TIMEOUT).await {
                Ok(Reply::Record(record)) => record,
                other => {
                    reasons.push(other.err().unwrap_or_else(|| unexpected(party)).to_string());
                    continue;
                }
            };
            match read(id, record).await {
                Ok(schema) => return Ok(schema),
                Err(error @ RecordError::WrongDigest(_)) => reasons.push(format!("party {party}: {error}")),
                Err(error) => return Err(Failure::Refused(error.to_string())),
            }
        }
        Err(Failure::Unavailable(reasons.join("; ")))
    }

    async fn call(&self, party: Party, request: Request, timeout: Duration) -> Result<Reply, Failure> {
        let reply = self.parties[party].call(&request, timeout).await.map_err(Failure::from).flatten();
        reply.map_err(|failure| failure.at(party))
    }
}

async fn read(id: SchemaId, record: Bytes) -> Result<RecordedSchema, RecordError> {
    let read = tokio::task::spawn_blocking(move || RecordedSchema::read(id, record)).await;
    read.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn unexpected(party: Party) -> Failure {
    Failure::Unavailable("it answered another question than was asked".into()).at(party)
}

/// The tables that a profile was made with.
pub fn of_profile(profile: &Profile) -> Result<Schema, Failure> {
    definition_of(&profile.network).parse().map_err(|error| Failure::Refused(error.to_string()))
}

/// The tables in force. If the parties cannot be asked just now, they are the profile's, and come with the reason.
pub async fn in_force_or_of_profile(profile: &Profile) -> Result<(Schema, Option<Failure>), Failure> {
    let client = SchemaClient::new(&Endpoint::client(profile)?);
    let late = Failure::Unavailable("no two parties answered in time".into());
    match tokio::time::timeout(stretched(SHORT_TIMEOUT), client.try_snapshot(Request::Newest))
        .await
        .unwrap_or(Err(late))
    {
        Ok((_, recorded)) => Ok((Arc::unwrap_or_clone(recorded.version.schema), None)),
        Err(failure) => Ok((of_profile(profile)?, Some(failure))),
    }
}
