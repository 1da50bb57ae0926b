//! Serves researchers' requests to retain snapshots, and to store tables and the results of detached queries.

use std::convert::Infallible;
use std::sync::Arc;

use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_protocol::tables::TableRequest;
use trefoil_store::upload::Failure;
use trefoil_store::{Folder, ObjectId, encode};
use trefoil_wire::{Channel, Role};

use super::{Queries, SUBMIT_TIMEOUT};

impl Queries {
    /// Runs one researcher's or steward's requests until they hang up.
    pub async fn serve_retention(self: &Arc<Self>, channel: Channel) {
        let Channel { sender, mut receiver, peer, peer_key, .. } = channel;
        // One at a time and to its end: a hang-up cuts no write short, and no pile of results fills the memory.
        while let Ok((call, request)) = receiver.recv_within::<(u64, RetentionRequest)>(SUBMIT_TIMEOUT).await
        {
            let reply = match &peer.role {
                Role::Researcher(researcher) => self.run_retention_request(researcher, request).await,
                Role::Steward(steward) => self.run_steward_request(steward, peer_key, request).await,
                Role::Coordinator => match request {
                    RetentionRequest::Withdrawals => Ok(encode(&self.withdrawn.all()).into()),
                    RetentionRequest::StoredLineage(label) => {
                        self.detached.stored_lineage(label).await.map(|lineage| encode(&lineage).into())
                    }
                    _ => return,
                },
                _ => return,
            };
            if sender.send(&(call, reply)).await.is_err() {
                return;
            }
        }
    }

    async fn run_retention_request(
        self: &Arc<Self>,
        researcher: &str,
        request: RetentionRequest,
    ) -> RetentionReply {
        let (ledger, detached) = (&self.ledger, &self.detached);
        let encoded = match request {
            RetentionRequest::Keep { snapshot, days, stamp } => {
                encode(&ledger.keep(researcher, snapshot, days, stamp, &detached.limits).await?)
            }
            RetentionRequest::Release { snapshot, stamp } => {
                encode(&ledger.release(researcher, snapshot, stamp).await?)
            }
            RetentionRequest::Leases => encode(&ledger.leases()),
            RetentionRequest::Changes => encode(&ledger.changed_snapshots()),
            RetentionRequest::Detach(ticket) => encode(&self.detach(researcher, ticket).await?),
            RetentionRequest::StoredResult => encode(&detached.list(researcher).await),
            RetentionRequest::Look(ticket) => encode(&detached.look(researcher, ticket).await?),
            RetentionRequest::Fetch(ticket) => encode(&detached.fetch(ledger, researcher, ticket).await?),
            RetentionRequest::Discard(ticket) => encode(&detached.discard(researcher, ticket).await?),
            RetentionRequest::Table(request) => self.run_table_request(researcher, request).await?,
            RetentionRequest::StoredLineage(_) => {
                return Err(Failure::Refused("only a party can ask that".into()));
            }
            RetentionRequest::Waiting
            | RetentionRequest::ReleaseResult(_)
            | RetentionRequest::WithdrawStudy(_)
            | RetentionRequest::Withdrawals => {
                return Err(Failure::Refused("only a steward can ask that".into()));
            }
        };
        Ok(encoded.into())
    }

    async fn run_table_request(&self, researcher: &str, request: TableRequest) -> Result<Vec<u8>, Failure> {
        let (stored, shared) = (&self.stored_tables, &self.shared_tables);
        Ok(match request {
            TableRequest::Save { ticket, lineage, commitments } => {
                let settled = self.find(researcher, ticket).and_then(|query| {
                    let draft = query.started.get()?.as_ref().ok()?.table.clone()?;
                    let outcome =
                        query.view()?.candidates.iter().find(|it| it.lineage == lineage).cloned()?;
                    Some((draft, outcome))
                });
                let (draft, outcome) =
                    settled.ok_or_else(|| Failure::Unavailable("no such table has been made here".into()))?;
                encode(&stored.save(&draft, &outcome, commitments).await?)
            }
            TableRequest::Find { snapshot, fingerprints } => encode(
                &stored.find(researcher, &self.ledger.pin_retained(snapshot).await?, &fingerprints).await?,
            ),
            TableRequest::Delete(fingerprints) => encode(
                &stored.forget(|it| it.owner == researcher && fingerprints.contains(&it.fingerprint)).await?,
            ),
            TableRequest::Share { name, readers, table } => {
                encode(&shared.share(researcher, name, readers, table).await?)
            }
            TableRequest::Shared(wanted) => encode(&shared.readable(researcher, wanted).await?),
        })
    }

    /// Deletes stored tables as their snapshots go, for ever.
    pub async fn sweep_tables(&self) -> Infallible {
        self.stored_tables.keep_sweeping(&self.ledger).await
    }

    /// Repairs an object that a worker could not read. A researcher's table is made again instead.
    pub async fn repair(&self, object: ObjectId) -> Result<(), Failure> {
        let Folder::Table(_) = object.folder else { return self.ledger.repair(object).await };
        self.stored_tables.forget(|table| table.folder == object.folder).await?;
        Err(Failure::Unavailable("a stored table is damaged".into()))
    }
}
