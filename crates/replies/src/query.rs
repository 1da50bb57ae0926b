use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_operators::ResultLayout;
use trefoil_protocol::audit::Output;
use trefoil_protocol::job::{JobId, Outcome};
use trefoil_protocol::query::{Progress, Refusal};
use trefoil_records::SignedVote;
use trefoil_store::{Digest, Position};

/// From a coordinator.
#[derive(Clone, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum Reply {
    /// Sent again and again, as a sign of life too.
    #[n(0)]
    Progress(#[n(0)] Progress),
    /// The query is charged, and runs once all three parties have admitted it alike.
    #[n(1)]
    Admitted(#[n(0)] Admission),
    /// This party's shares of the result. If attempts raced there may be several, of which the client needs the
    /// one that all three parties have.
    #[n(2)]
    Shares(#[n(0)] Outcome),
    /// There will be no result.
    #[n(3)]
    Refused(#[n(0)] Refusal),
    /// It comes before [`Reply::Admitted`], unless the query has been confirmed already.
    #[n(4)]
    Offered(#[n(0)] Offer),
}

trefoil_wire::message!(to_client Reply);

/// What a party would run.
#[derive(Clone, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Offer {
    /// What it will say when it does.
    #[n(0)]
    pub admission: Admission,
    /// What it will charge.
    #[n(1)]
    pub output: Output,
    /// Covers all in its network file that a plan depends on, and the saved tables that it reads. Honest parties' offers can
    /// differ only if this does.
    #[n(2)]
    pub terms: Digest,
    /// By its clock, in seconds since 1970.
    #[n(3)]
    pub time_s: u64,
    /// For the [`trefoil_protocol::audit::charge_id`].
    #[n(4)]
    pub vote: SignedVote,
    /// The [`trefoil_wire::engine`] that has planned it.
    #[n(5)]
    pub engine: u32,
    /// What is left of the budget for 24 hours before this query is charged, if there is a budget.
    #[n(6)]
    pub bits_left: Option<u64>,
}

/// What one party has made of a request.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The snapshot that it reads.
    pub snapshot: Position,
    /// Covers the researcher, the request, the snapshot and the plan.
    pub job: JobId,
    /// How to read the result.
    pub layout: ResultLayout,
}

trefoil_wire::sent_verbatim!(Admission);
