//! Gathering the three votes for a record, and handing them back to all.

use trefoil_protocol::retention::RetentionRequest;
use trefoil_records::{Author, Ballot, Body, Proposal, Record, SignedVote};
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, random_bytes};

use super::{RetentionClient, all_three};

pub(super) const ALL_THERE: [Result<(), Failure>; PARTIES] = [Ok(()), Ok(()), Ok(())];

impl RetentionClient {
    pub(super) fn propose(&self, body: Body) -> Result<Proposal, Failure> {
        let author = Author::of(&self.profile.role);
        let author =
            author.ok_or_else(|| Failure::Refused("only a researcher or a steward can ask that".into()))?;
        Ok(Proposal::new(&Record { author, nonce: Some(random_bytes()), body }, &self.profile))
    }

    /// After `Ok` each party has the certificate in its catalog and its store. One that has failed `before` is not waited
    /// for again, and the others get what votes there are.
    pub(super) async fn certify<T>(
        &self,
        proposal: &Proposal,
        before: [Result<T, Failure>; PARTIES],
    ) -> Result<(), Failure> {
        let votes =
            self.each::<SignedVote, _>(&RetentionRequest::Vote(proposal.clone().into()), &before).await;
        let ballot = Ballot::new(proposal.clone(), votes.iter().flatten().cloned().collect());
        let delivered = self.each::<(), _>(&RetentionRequest::Deliver(ballot.into()), &votes).await;
        all_three(votes).and(all_three(delivered)).map(drop)
    }
}
