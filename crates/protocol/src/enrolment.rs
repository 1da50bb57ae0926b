//! The calls on [`trefoil_wire::Service::Enrol`].

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_store::Digest;
use trefoil_wire::{Grant, Network, PrivateKey, PublicKey, Role, Signature};

const POSSESSION_CONTEXT: &str = "trefoil enrolled key";

/// An invitation can be used for so long.
pub const INVITATION_DAYS: u64 = 14;

/// Each may be repeated. Who asks is known from the certificate.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum EnrolmentRequest {
    /// For the party's operator: let the holder of `invitation` become a member for so many days.
    #[n(0)]
    Invite {
        /// A key that serves for nothing else.
        #[n(0)]
        invitation: PublicKey,
        /// What they become.
        #[n(1)]
        role: Role,
        /// From now.
        #[n(2)]
        days: u32,
    },
    /// For an invitee: certify my own key.
    #[n(1)]
    Accept {
        /// The key.
        #[n(0)]
        key: PublicKey,
        /// See [`sign_possession`].
        #[n(1)]
        possession: Signature,
        /// The [`digest_of`] the network that must be in force.
        #[n(2)]
        network: Digest,
    },
    /// For a member: certify my key again.
    #[n(2)]
    Renew {
        /// From the first time.
        #[n(0)]
        grant: Grant,
        /// The same, if the member is taking another network file.
        #[n(1)]
        network: Option<Digest>,
    },
}

/// What each request gives.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub struct Issued {
    /// The holder's certificate and then the registrar's, in PEM.
    #[n(0)]
    pub chain: String,
    /// When the first ends, in seconds since 1970.
    #[n(1)]
    pub expires_s: u64,
    /// For renewals. An invitee's allows none.
    #[n(2)]
    pub grant: Grant,
}

trefoil_wire::message!(from_client EnrolmentRequest);
trefoil_wire::message!(to_client Issued);

/// Tells one network file's contents from another's.
pub fn digest_of(network: &Network) -> Digest {
    Digest::of("trefoil network in force", network)
}

/// Shows that the holder of `invitation` has `key` too, so that nobody enrols another's.
pub fn sign_possession(key: &PrivateKey, invitation: PublicKey) -> Signature {
    key.sign(POSSESSION_CONTEXT, String::from(invitation).as_bytes())
}

/// Whether [`sign_possession`] has made this signature.
pub fn is_possession_signed(key: PublicKey, invitation: PublicKey, signature: &Signature) -> bool {
    key.verifies(POSSESSION_CONTEXT, String::from(invitation).as_bytes(), signature)
}
