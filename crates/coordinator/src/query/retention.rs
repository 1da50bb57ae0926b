//! Serves researchers' requests to retain snapshots and to store the results of detached queries.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::{Author, Body, Proposal, SignedVote};
use trefoil_store::encode as encode_for_party;
use trefoil_store::upload::Failure;
use trefoil_wire::message::encode;
use trefoil_wire::{Channel, Role};

use super::{Queries, SUBMIT_TIMEOUT};

const MENDING_PERIOD: Duration = Duration::from_secs(300);

impl Queries {
    /// Runs one researcher's or steward's requests until they hang up.
    pub async fn serve_retention(self: &Arc<Self>, channel: Channel) {
        let Channel { sender, mut receiver, peer, peer_key, .. } = channel;
        // One at a time and to its end: a hang-up cuts no write short, and no pile of results fills the memory.
        while let Ok(((call, request), _held)) =
            receiver.recv_to_hold::<(u64, RetentionRequest)>(SUBMIT_TIMEOUT).await
        {
            let is_large = matches!(
                request,
                RetentionRequest::Fetch(_)
                    | RetentionRequest::Ballots(_)
                    | RetentionRequest::Record(_)
                    | RetentionRequest::Receipt(..)
                    | RetentionRequest::Lend(_)
            );
            let _turn = if is_large { Some(sender.turn().await) } else { None };
            let reply = match &peer.role {
                Role::Researcher(researcher) => self.run_retention_request(researcher, request).await,
                Role::Steward(steward) => self.run_steward_request(steward, peer_key, request).await,
                Role::Coordinator => match request {
                    RetentionRequest::Summary => {
                        Ok(encode_for_party(&self.ledger.records().summary()).into())
                    }
                    RetentionRequest::Ballots(inventory) => {
                        Ok(encode_for_party(&self.ledger.records().page(&inventory)).into())
                    }
                    RetentionRequest::Standing(label) => {
                        Ok(encode_for_party(&self.detached.standing(label)).into())
                    }
                    RetentionRequest::HasRoom(label) => {
                        Ok(encode_for_party(&self.room.is_granted(label)).into())
                    }
                    RetentionRequest::Recompute(name) => {
                        self.recompute(&name).await.map(|missing| encode_for_party(&missing).into())
                    }
                    RetentionRequest::Record(name) => {
                        Ok(encode_for_party(&self.detached.finished(&name)).into())
                    }
                    RetentionRequest::Receipt(name, lineage) => {
                        let receipt = self.receipt(peer.party, &name, lineage).await;
                        receipt.map(|it| encode_for_party(&it).into()).map_err(Failure::from)
                    }
                    RetentionRequest::Lend(name) => {
                        let loan = self.lend(peer.party, peer_key, &name).await;
                        loan.map(|it| encode_for_party(&it).into()).map_err(Failure::from)
                    }
                    RetentionRequest::TicketNames => Ok(encode_for_party(&self.detached.live_names()).into()),
                    RetentionRequest::Lineage => {
                        Ok(encode_for_party(&self.ledger.continuity().testimony()).into())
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

    /// Writes records and tickets again where the catalog or the store has lost them, for ever.
    pub async fn keep_mending(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(MENDING_PERIOD).await;
            let mended = [self.ledger.records().mend().await, self.detached.mend().await];
            for error in mended.into_iter().filter_map(Result::err) {
                tracing::warn!(%error, "cannot check the second copy of what is kept for researchers");
            }
            // A ticket whose writing failed halfway has only now come to light.
            self.resume_detached();
        }
    }

    pub(super) async fn vote(&self, author: Author, proposal: Proposal) -> Result<SignedVote, Failure> {
        let records = self.ledger.records();
        records.await_revocations().await?;
        let proposal = records.authorize(&author, proposal)?;
        match (&author, &proposal.record().body) {
            (Author::Researcher(researcher), &Body::Keep { snapshot, until_s, .. }) => {
                self.leases.vote_for_lease(proposal, researcher, snapshot, until_s).await
            }
            (Author::Researcher(researcher), table @ Body::StoreTable { .. }) => {
                self.check_table_record(researcher, table)?;
                records.vote(proposal, |_| Ok(())).await
            }
            (_, Body::Discard { .. }) => {
                let vote = records.vote(proposal, |_| Ok(())).await;
                // Even if the vote could not be stored, since this makes room.
                self.apply_discards().await?;
                vote
            }
            _ => records.vote(proposal, |_| Ok(())).await,
        }
    }

    async fn run_retention_request(
        self: &Arc<Self>,
        researcher: &str,
        request: RetentionRequest,
    ) -> RetentionReply {
        let (ledger, detached) = (&self.ledger, &self.detached);
        if matches!(
            request,
            RetentionRequest::StoredResult
                | RetentionRequest::Fetch(_)
                | RetentionRequest::Recover(_)
                | RetentionRequest::Prerequisites(_)
        ) {
            // An old disk may not know that a result is discarded, or its study withdrawn.
            ledger.continuity().await_no_gap().await?;
            ledger.records().await_caught_up().await?;
            self.apply_discards().await?;
        }
        let encoded = match request {
            RetentionRequest::Vote(proposal) => {
                encode(&self.vote(Author::Researcher(researcher.into()), *proposal).await?)
            }
            RetentionRequest::Deliver(ballot) => encode(&ledger.records().deliver(*ballot).await?),
            RetentionRequest::LeaseTerms(number) => encode(&self.leases.lease_terms(number).await?),
            RetentionRequest::OwnLeases(number) => encode(&self.leases.lease_ids(researcher, number).await?),
            RetentionRequest::LeasedAs(number) => encode(&self.leases.leased_as(researcher, number).await?),
            RetentionRequest::TableLeases => encode(&self.leases.table_leases(researcher).await?),
            RetentionRequest::Identify(number) => encode(&self.leases.identify(researcher, number).await?),
            RetentionRequest::Leases => {
                let mut leases = self.leases.list_leases().await?;
                leases.retain(|lease| lease.is_for_tables != Some(true));
                encode(&leases)
            }
            RetentionRequest::LeasesWithTables => encode(&self.leases.list_leases().await?),
            RetentionRequest::Unreadable => encode(&self.leases.unreadable_snapshots().await),
            RetentionRequest::Detach(ticket) => encode(&self.detach(researcher, ticket).await?),
            RetentionRequest::StoredResult => encode(&detached.list(researcher)),
            RetentionRequest::Look(ticket) => {
                detached.check_progress(researcher, ticket)?;
                detached.check_stored(researcher, ticket).await?;
                encode(&detached.look(researcher, ticket)?)
            }
            RetentionRequest::Fetch(signed) => encode(&self.fetch(researcher, signed).await?),
            RetentionRequest::Recover(ticket) => encode(&self.recover(researcher, ticket).await?),
            RetentionRequest::Prerequisites(ticket) => encode(&self.prerequisites(researcher, ticket).await?),
            RetentionRequest::TableTerms(ticket) => encode(&self.table_terms(researcher, ticket)?),
            RetentionRequest::Tables(name, snapshot) => {
                encode(&self.table_tickets(researcher, &name, snapshot))
            }
            RetentionRequest::ReadableTables(snapshot) => {
                encode(&self.table_ids(researcher, snapshot).await?)
            }
            RetentionRequest::Clock => encode(&ledger.clock().now_s()),
            RetentionRequest::Waiting
            | RetentionRequest::ReleaseResult(..)
            | RetentionRequest::Summary
            | RetentionRequest::Ballots(_)
            | RetentionRequest::Withdrawals
            | RetentionRequest::Recompute(_)
            | RetentionRequest::Record(_)
            | RetentionRequest::Receipt(..)
            | RetentionRequest::Lend(_)
            | RetentionRequest::Lineage
            | RetentionRequest::Restores
            | RetentionRequest::AnswerRestores(_)
            | RetentionRequest::TicketNames
            | RetentionRequest::HasRoom(_)
            | RetentionRequest::Standing(_) => {
                return Err(Failure::Refused("only a steward can ask that".into()));
            }
        };
        Ok(encoded.into())
    }
}
