//! Serves researchers' requests to retain snapshots and to store the results of detached queries.

use std::sync::Arc;

use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::encode;
use trefoil_wire::{Channel, Role};

use super::{Queries, SUBMIT_TIMEOUT};

impl Queries {
    /// Runs one researcher's retention requests until they hang up.
    pub async fn serve_retention(self: &Arc<Self>, channel: Channel) {
        let Role::Researcher(researcher) = channel.peer.role.clone() else { return };
        let Channel { sender, mut receiver, .. } = channel;
        // One at a time and to its end: a hang-up cuts no write short, and no pile of results fills the memory.
        while let Ok((call, request)) = receiver.recv_within::<(u64, RetentionRequest)>(SUBMIT_TIMEOUT).await
        {
            if sender.send(&(call, self.run_retention_request(&researcher, request).await)).await.is_err() {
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
            RetentionRequest::Detach(ticket) => encode(&self.detach(researcher, ticket).await?),
            RetentionRequest::StoredResult => encode(&detached.list(researcher).await),
            RetentionRequest::Look(ticket) => encode(&detached.look(researcher, ticket).await?),
            RetentionRequest::Fetch(ticket) => encode(&detached.fetch(researcher, ticket).await?),
            RetentionRequest::Discard(ticket) => encode(&detached.discard(researcher, ticket).await?),
        };
        Ok(encoded.into())
    }
}
