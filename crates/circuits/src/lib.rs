//! Comparing, adding, counting, scanning, merging and sorting on gates.
//!
//! Everything here builds gates in a [`Circuit`](trefoil_gates::Circuit), and knows nothing of shares
//! or of SQL. A number is a list of wires, least significant first, and is unsigned.

pub mod add;
pub mod annex;
mod butterfly;
pub mod compact;
pub mod compare;
pub mod expand;
pub mod greatest;
pub mod histogram;
pub mod maximum;
pub mod merge;
mod network;
pub mod partition;
pub mod reduce;
mod sample;
pub mod scan;
pub mod segment_count;
pub mod sieve;
pub mod sort;
pub mod tradeoff;
pub mod word;
