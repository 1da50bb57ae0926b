//! Why an attempt fails.

use trefoil_gates::rows::Unlisted;

use crate::Party;

/// Why an attempt failed at this party.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Final: the job must end, and no task of it may be tried again.
    #[error("tampering detected: {0}")]
    Tampering(#[from] Tampering),
    /// The task may be tried again. A cheat can pose as this, so tries must be counted.
    #[error(transparent)]
    Link(#[from] LinkError),
    /// A peer was given another task or other inputs. Nothing was learnt; it counts as a broken link does.
    #[error("{0} is running a different attempt")]
    Disagreement(Party),
    /// Trying again cannot help, but a new job has new seeds.
    #[error("a sort was given too little room, which has a chance below 2^-40; send the query again")]
    Overflow,
    /// This party was given the seeds or the lists of a stored move in another sharing than the merge made.
    #[error("a stored move has been shared anew, which is a bug in trefoil")]
    ResharedMove,
}

/// A message could not be sent or received, or the attempt was cancelled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct LinkError(pub String);

/// A check failed. The party named need not be the one at fault: a verifier can lie too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Tampering {
    /// This party rejected the proof of the party named.
    #[error("the proof of {0}'s gates is false")]
    FalseProof(Party),
    /// One peer released a share of a proof's coin, and the other vouched for another.
    #[error("the two peers gave different coins for a proof")]
    FalseCoin,
    /// The party named rejected the proof that it checks.
    #[error("{0} rejected a proof")]
    Rejected(Party),
    /// The party named sent a message that the protocol has no place for.
    #[error("{0} sent a message of the wrong length")]
    Malformed(Party),
    /// This party rejected the proof that the party named moved rows as they had agreed.
    #[error("the proof of {0}'s shuffle is false")]
    FalseShuffle(Party),
    /// The two holders of this share gave different copies of it.
    #[error("the two copies of share {0} differ")]
    SharesDiffer(usize),
    /// All that they follow from was verified, so no party can have caused it.
    #[error(
        "a merge's rows are out of order, which is a bug in trefoil; `trefoil remerge` makes the timelines anew"
    )]
    NoPermutation,
}

impl From<Unlisted> for Error {
    fn from(why: Unlisted) -> Error {
        match why {
            Unlisted::Overflow => Error::Overflow,
            Unlisted::NoPermutation => Tampering::NoPermutation.into(),
        }
    }
}

impl From<trefoil_gates::rows::Overflow> for Error {
    fn from(_: trefoil_gates::rows::Overflow) -> Error {
        Error::Overflow
    }
}
