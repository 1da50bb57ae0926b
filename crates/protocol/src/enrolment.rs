//! What a coordinator answers on [`trefoil_wire::Service::Enrol`], and keeps of it.

use serde::{Deserialize, Serialize};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::{Enrolled, Network, PublicKey, Role};

/// The catalog has a [`Member`] under this and the key of each invitation that has been used.
pub const MEMBERS: &str = "members/";

/// The certificate, and the [`digest_of`] the network as the party has it.
pub type EnrolmentReply = Result<(Enrolled, Digest), Failure>;

/// Tells one network file's contents from another's.
pub fn digest_of(network: &Network) -> Digest {
    Digest::of("trefoil network in force", network)
}

/// A client that a party has certified.
#[derive(Serialize, Deserialize)]
pub struct Member {
    /// Who they are.
    pub role: Role,
    /// Their own key.
    pub key: PublicKey,
    /// When their last certificate ends, in seconds since 1970.
    pub until_s: u64,
}
