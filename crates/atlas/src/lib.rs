//! ATLAS's cohort definitions, as SQL that plans as scans. docs/omop.md has what is covered.
//!
//! ATLAS exports a definition as JSON, and OHDSI's Circe says what it means by making a script of it. That script numbers
//! the events and joins temporary tables on the numbers, which under MPC would sort many times. Here every criterion is a
//! subquery on the person, so the rows stay where they lie. The cohort is the same.
//!
//! The hard part is that Circe tries an event once in each observation period that it lies in. No scan can list those
//! pairs, so `any_period` asks whether there is a period in which an event passes, without them.

mod any_period;
mod concept_sets;
mod conditions;
mod criteria;
mod definition;
mod domains;
mod exit;
mod fitting;
mod matches;
mod nested;
mod periods;
mod sides;
mod stages;
mod values;
mod writer;

pub use definition::Definition;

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
