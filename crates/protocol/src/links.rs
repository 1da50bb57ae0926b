//! What nodes find out about the links between them. It steers work, and no party trusts it for anything else.

use std::fmt;
use std::net::SocketAddr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_wire::Party;

use crate::schedule::WorkerId;

/// The far end of one of a worker's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Target {
    /// A worker of this party or of another.
    #[n(0)]
    Worker(#[n(0)] Party, #[n(1)] WorkerId),
    /// The worker's own party's object store.
    #[n(1)]
    Store,
}

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Impairment {
    /// It is much slower than its like or loses packets, or it has only just recovered.
    #[n(0)]
    Slow,
    /// Nothing gets through.
    #[n(1)]
    Dead,
}

/// A link that is not as it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct ImpairedLink {
    #[n(0)]
    pub to: Target,
    #[n(1)]
    pub impairment: Impairment,
}

/// Another worker, and the address at which a worker would call it: for fetches inside a party, and else for gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Neighbour {
    pub party: Party,
    pub id: WorkerId,
    pub address: SocketAddr,
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Worker(party, id) => write!(f, "party {party}'s worker {}", id.socket),
            Self::Store => f.write_str("its store"),
        }
    }
}

impl fmt::Display for Impairment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Dead { "dead" } else { "slow or lossy" })
    }
}
