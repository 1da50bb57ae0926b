//! Comparing, adding, counting, scanning, merging and sorting on gates.
//!
//! Everything here builds gates in a [`Circuit`](trefoil_gates::Circuit), and knows nothing of shares
//! or of SQL. A number is a list of wires, least significant first, and is unsigned.

pub mod add;
mod block_compaction;
mod butterfly;
pub mod clustered_index;
pub mod clustering;
pub mod compact;
pub mod compaction_network;
pub mod compare;
pub mod counting_sort;
pub mod expand;
pub mod greatest;
pub mod histogram;
pub mod maximum;
pub mod merge;
mod network;
pub mod packed_planes;
pub mod packed_words;
mod placement;
pub mod reduce;
mod sample;
pub mod scan;
pub mod scattering;
pub mod search;
pub mod segment_count;
pub mod sort;
pub mod splice;
pub mod steps;
pub mod tradeoff;
pub mod word;
