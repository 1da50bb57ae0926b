//! The window functions that adjust for confounding. PostgreSQL has none of them: see docs/studies.md.

use super::{Scalar, Type};

/// The digits after a propensity score's point.
pub const SCORE_DIGITS: u8 = 9;

/// Its value depends on all rows of the partition, and is a copy of none.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Adjustment {
    /// The chance of the first variable, by a logistic model of the others. The policy adds whose each row is, unless no
    /// patient can have two.
    Propensity { variables: Vec<Scalar>, patient: Option<Scalar> },
    /// The number of a row's pair, given its arm, its score and a caliper. The window's order breaks ties.
    /// The policy adds the patient after these three, as for a score.
    MatchedPair(Box<[Scalar]>),
}

impl Adjustment {
    pub fn ty(&self) -> Type {
        match self {
            Adjustment::Propensity { .. } => Type::Decimal { scale: SCORE_DIGITS },
            Adjustment::MatchedPair(_) => Type::Integer,
        }
    }

    pub fn scalars(&self) -> Vec<&Scalar> {
        match self {
            Adjustment::Propensity { variables, patient } => variables.iter().chain(patient).collect(),
            Adjustment::MatchedPair(arguments) => arguments.iter().collect(),
        }
    }

    pub fn scalars_mut(&mut self) -> Vec<&mut Scalar> {
        match self {
            Adjustment::Propensity { variables, patient } => variables.iter_mut().chain(patient).collect(),
            Adjustment::MatchedPair(arguments) => arguments.iter_mut().collect(),
        }
    }

    /// Those that the query has given it.
    pub fn arguments(&self) -> &[Scalar] {
        match self {
            Adjustment::Propensity { variables, .. } => variables,
            Adjustment::MatchedPair(arguments) => &arguments[..3],
        }
    }
}
