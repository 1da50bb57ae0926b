//! Each party proves to the other two that it computed its gates' messages honestly.
//!
//! A distributed zero-knowledge proof (Boneh et al., CRYPTO 2019; Boyle et al., CCS 2019), as a sumcheck
//! over GF(2^64) that binds several variables a round; `docs/protocol.md` has the algebra. The claim is
//! that, summed over the three parties, `(a + c)(b + d) = z + a b` for every bit. Each party sends its
//! part of the sumcheck to its *left* verifier, the previous party, which checks the whole with help from
//! its *right* verifier, the next party.
//!
//! Gates are proved in segments. A proof takes one step in each round of the later gates.

mod algebra;
mod coins;
mod exchange;
mod families;
mod plan;
mod prover;
mod queue;
mod secrets;
mod segment;

pub(crate) use algebra::{cube_coefficients, next_claim};
pub(crate) use exchange::hear_verdicts;
pub(crate) use plan::Plan;
pub(crate) use queue::{Proofs, Proved};
pub(crate) use segment::{OpenSegment, Segment};

/// The verdicts. No other message of a proof is one byte long.
pub(crate) const ACCEPT: [u8; 1] = [1];
pub(crate) const REJECT: [u8; 1] = [0];

/// The most attempts of one job that may be under way or have failed, over all its tasks and tries.
///
/// An attempt with a wrong gate is verified only if the first false proof in it is accepted, which has
/// probability below 2^-58. So a job in which a cheat has this many tries errs with probability below 2^-40.
pub const MAX_ATTEMPTS: u64 = 1 << 18;
