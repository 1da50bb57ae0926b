//! What a coordinator replies to a query.
//!
//! These messages carry a result's layout, and so depend on SQL. They are kept out of the crate `protocol`, so that
//! workers and the scheduler do not.

mod query;

pub use query::{Admission, Offer, Reply};
