//! Serves researchers' requests to retain snapshots and to store the results of detached queries.

use std::sync::Arc;

use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::encode;
use trefoil_store::upload::Failure;
use trefoil_wire::{Channel, Role};

use super::{Queries, SUBMIT_TIMEOUT};

impl Queries {
    /// Runs one researcher's or steward's requests until they hang up.
    pub async fn serve_retention(self: &Arc<Self>, channel: Channel) {
        let Channel { sender, mut receiver, peer, peer_key, .. } = channel;
        // One at a time and to its end: a hang-up cuts no write short, and no pile of results fills the memory.
        while let Ok((call, request)) = receiver.recv_within::<(u64, RetentionRequest)>(SUBMIT_TIMEOUT).await
        {
            let is_large = matches!(request, RetentionRequest::Fetch(_));
            let _turn = if is_large { Some(sender.turn().await) } else { None };
            let reply = match &peer.role {
                Role::Researcher(researcher) => self.run_retention_request(researcher, request).await,
                Role::Steward(steward) => self.run_steward_request(steward, peer_key, request).await,
                Role::Coordinator if matches!(request, RetentionRequest::Withdrawals) => {
                    Ok(encode(&self.withdrawn.all()).into())
                }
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
            RetentionRequest::Detach(ticket) => encode(&self.detach(researcher, ticket).await?),
            RetentionRequest::StoredResult => encode(&detached.list(researcher).await),
            RetentionRequest::Look(ticket) => encode(&detached.look(researcher, ticket).await?),
            RetentionRequest::Fetch(ticket) => encode(&detached.fetch(researcher, ticket).await?),
            RetentionRequest::Discard(ticket) => encode(&detached.discard(researcher, ticket).await?),
            RetentionRequest::Waiting
            | RetentionRequest::ReleaseResult(_)
            | RetentionRequest::WithdrawStudy(_)
            | RetentionRequest::Withdrawals => {
                return Err(Failure::Refused("only a steward can ask that".into()));
            }
        };
        Ok(encoded.into())
    }
}
