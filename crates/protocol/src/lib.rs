//! What nodes and clients say to each other, and the records that they sign. It has no server in it.

pub mod approval;
pub mod audit;
pub mod enrolment;
pub mod job;
pub mod links;
pub mod parcel;
pub mod query;
pub mod retention;
pub mod schedule;
pub mod schema;
pub mod status;
pub mod summary;
pub mod tables;
pub mod totals;
pub mod upgrade;
pub mod vocabulary;
pub mod work;

trefoil_wire::sent_verbatim!(approval::Basis, audit::Output, audit::Proof, audit::Question, job::Outcome);
trefoil_wire::sent_verbatim!(query::Refusal, query::Request);
trefoil_wire::sent_verbatim!(retention::Inventory, retention::SignedTicket, retention::Ticket);
