//! ATLAS's cohort definitions, as SQL that plans as scans. docs/cohort-definitions.md has what is covered.
//!
//! ATLAS exports a definition as JSON, and OHDSI's Circe says what it means by making a script of it. That script numbers
//! the events and joins temporary tables on the numbers, which under MPC would sort many times. Here every criterion is a
//! subquery on the person, so the rows stay where they lie. The cohort is the same.

mod concept_sets;
mod criteria;
mod definition;
mod domains;
mod groups;
mod model;
mod stages;
mod tables;
mod values;

pub use definition::Definition;
pub use model::{Field, Form, Kind, Model, People, in_words, names_of};
pub use stages::{OVERLAPPING_PERIODS, Periods, Queries};
pub use tables::literal;

/// Why a definition cannot be made a query.
#[derive(Debug, thiserror::Error)]
pub enum DefinitionError {
    #[error("it is not a cohort definition as ATLAS exports one: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("{0} is not supported")]
    Unsupported(String),
    #[error("{0}")]
    Invalid(String),
}

type Result<T> = std::result::Result<T, DefinitionError>;
