//! Which release the network runs, and which format it stores. `crates/records/README.md` has the argument.
//!
//! Every release must read these records, and none need read another's [`crate::RecordSet`]. So they are kept apart, in
//! a form that never changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_wire::{Network, PARTIES, Party, PrivateKey, Release};

use crate::{RecordId, SignedVote, SignedVotes, Vote};

const ID_CONTEXT: &str = "trefoil step of an upgrade";
/// What is stored until a certificate says otherwise.
const FIRST_FORMAT: u32 = 1;
/// How far another party's vote can draw a sequence on, so that it cannot use the numbers up.
const MAX_LEAP: u64 = 1000;

/// A record: from now on, run this release and store this format. Later steps are greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Step {
    /// The latest format that may be written. It comes first, so no certificate takes it back.
    pub stored: u32,
    /// Grows with each vote of a party.
    pub sequence: u64,
    /// What every node runs.
    pub release: Release,
}

impl Step {
    /// What the parties vote for.
    pub fn id(&self) -> RecordId {
        RecordId(blake3::derive_key(
            ID_CONTEXT,
            &postcard::to_stdvec(self).expect("plain data always encodes"),
        ))
    }
}

/// What an operator can ask for.
#[derive(Clone, Debug)]
pub enum Motion {
    /// Run this release, and go on storing the same format.
    Activate(Release),
    /// Let this release, which runs now, store its own format.
    Finalize(Release),
}

/// The highest certificate that a party knows, and each party's highest vote.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally(BTreeMap<Step, SignedVotes>);

impl Tally {
    /// The step in force, if all three parties have ever voted for one.
    pub fn certified(&self) -> Option<&Step> {
        self.highest(|votes| (0..PARTIES).all(|party| votes.has(party)))
    }

    /// The latest format that may be written.
    pub fn stored(&self) -> u32 {
        self.certified().map_or(FIRST_FORMAT, |step| step.stored)
    }

    /// The last step that `party` is known to have voted for.
    pub fn vote_of(&self, party: Party) -> Option<&Step> {
        self.highest(|votes| votes.has(party))
    }

    /// Whether both parties other than this one have last voted to finalize `release`.
    pub fn others_finalize(&self, party: Party, release: &Release) -> bool {
        let finalizes = |step: &Step| (step.stored, &step.release) == (release.stored, release);
        (0..PARTIES).all(|other| other == party || self.vote_of(other).is_some_and(finalizes))
    }

    fn highest(&self, fits: impl Fn(&SignedVotes) -> bool) -> Option<&Step> {
        self.0.iter().rev().find(|(_, votes)| fits(votes)).map(|(step, _)| step)
    }

    /// Takes the true votes under present keys from what anybody shows. Drops those that a thief may have cast with a key
    /// that is retired now, unless they are in the certificate.
    pub fn take(&mut self, shown: Self, network: &Network) {
        let (certified, is_present) =
            (self.certified().cloned(), |vote: &SignedVote| vote.weight(network) == Vote::Present);
        let open = self.0.iter_mut().filter(|(step, _)| Some(*step) != certified.as_ref());
        open.for_each(|(_, votes)| votes.0.retain(is_present));
        let verified = shown.0.into_iter().rev().take(PARTIES + 1).map(|(step, votes)| {
            let mut votes = votes.verified(step.id(), network);
            votes.0.retain(is_present);
            (step, votes)
        });
        self.merge(Self(verified.collect()));
    }

    /// Adds votes without checking them.
    pub fn merge(&mut self, other: Self) {
        for (step, votes) in other.0 {
            self.0.entry(step).or_default().merge(votes);
        }
        let kept = (0..PARTIES).map(|party| self.vote_of(party)).chain([self.certified()]);
        let kept = Vec::from_iter(kept.flatten().cloned());
        self.0.retain(|step, _| kept.contains(step));
    }

    /// Votes as `party`, unless its last vote says the same and no other party's is further on.
    pub fn vote(&mut self, motion: Motion, party: Party, key: &PrivateKey) -> Result<(), String> {
        // Another party may hold a certificate with the last vote in it, so that vote binds.
        let last = self.vote_of(party);
        let floor = last.map_or(FIRST_FORMAT, |step| step.stored);
        let (stored, release) = match motion {
            Motion::Activate(release) => (floor, release),
            Motion::Finalize(release) => (release.stored, release),
        };
        if release.stored < floor {
            return Err(format!(
                "{release} cannot read format {floor}, which this party has voted to finalize"
            ));
        }
        let next = last.map_or(1, |step| step.sequence.saturating_add(1));
        let is_alike = |step: &&Step| (step.stored, &step.release) == (stored, &release);
        let open =
            self.0.keys().filter(|step| Some(*step) >= last && step.sequence < next.saturating_add(MAX_LEAP));
        let sequence = open.filter(is_alike).map(|step| step.sequence).max().unwrap_or(next);
        self.sign(Step { stored, sequence, release }, party, key);
        Ok(())
    }

    /// Signs the certificate again, which changes it only after a change of keys.
    pub fn renew(&mut self, party: Party, key: &PrivateKey) {
        self.certified().cloned().into_iter().for_each(|step| self.sign(step, party, key));
    }

    fn sign(&mut self, step: Step, party: Party, key: &PrivateKey) {
        let votes = SignedVotes(vec![SignedVote::new(step.id(), party, key)]);
        self.merge(Self([(step, votes)].into()));
    }
}
