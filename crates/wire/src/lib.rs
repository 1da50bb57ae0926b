//! Identities, mutual TLS and framed messages.
//!
//! Each party is its own certificate authority, and is believed only about its own nodes and about the clients
//! that come to it. On top of that there are two kinds of traffic:
//!
//! - control messages, on a [`Channel`] (a stream of typed messages) or as calls through [`rpc`];
//! - gate messages between workers, on the blocking and pooled [`mesh`].

mod activity;
mod channel;
mod cipher;
mod deadline;
mod decoding;
mod endpoint;
mod error;
mod exchange;
#[cfg(any(test, feature = "testing"))]
pub mod fuzzing;
mod identity;
mod keys;
mod limits;
pub mod mesh;
pub mod message;
mod network;
mod network_file;
mod peak;
mod policy;
pub mod ports;
pub mod printable;
pub mod reconnecting;
mod registrar;
mod release;
mod revocation;
mod room;
pub mod rpc;
mod shaping;
#[cfg(test)]
mod slow_links;
#[cfg(feature = "testing")]
pub mod tap;
mod tcp;
#[cfg(test)]
mod testing;
mod tls;
pub mod vital;
mod window;

pub use channel::{Channel, Receiver, Sender};
pub use deadline::stretched;
pub use decoding::{Held, decode_untrusted};
pub use endpoint::{CLIENT, Endpoint, OLDEST_CLIENT, Service};
pub use error::WireError;
pub use identity::{Peer, Role};
pub use ipnet::IpNet;
pub use keys::{Authority, Credential, PrivateKey, PublicKey, RECORD_VERSION, Signature, random_bytes};
pub use network::{Links, Network, PartyInfo, Profile, SigningKey, SigningKeys};
pub use network_file::{NetworkFile, NetworkFileError, PartyEntry};
pub use peak::Peak;
pub use policy::{Approval, Budget, Policy, Rules, Steward, Terms, Zeros};
pub use registrar::{Grant, Registrar};
pub use release::{Release, engine};
pub use revocation::{Revocation, RevocationFile, Revocations};
pub use shaping::Shaping;
pub use window::UploadWindow;

sent_verbatim!(
    mesh::Address,
    Grant,
    Links,
    PublicKey,
    Release,
    Revocation,
    Role,
    Signature,
    UploadWindow,
    Zeros
);

/// A party's number: 0, 1 or 2.
pub type Party = usize;

/// How many parties there are.
pub const PARTIES: usize = 3;
