//! Differential tests of everything from SQL text to the decoded answer.
//!
//! A query is compiled to its circuit and run on plain bits, which takes milliseconds and needs no parties.
//! PostgreSQL, given the same rows, says what is right. See docs/sql.md for the `judge` command.

mod answer;
mod choices;
mod data;
mod generate;
mod mangle;
mod network;
pub mod omop;
mod plain;
mod postgres;
mod schemas;
pub mod tpch;
mod trial;

pub use answer::{Answer, show};
pub use choices::Choices;
pub use data::{Data, SCHEMA};
pub use generate::{Class, query};
pub use mangle::{crashes, mangled};
pub use network::Network;
pub use plain::{Method, Plain, Run};
pub use postgres::{Postgres, translation};
pub use schemas::random_schema;
pub use trial::{
    Case, Oracle, STORED, Summary, Trials, Verdict, is_ordered, under_extract, with_cohort_written_out,
};

/// An answer as text, with `None` for NULL.
pub type Rows = Vec<Vec<Option<String>>>;

/// The program's own. With the C library's, a fifth of a planner's time goes to allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
