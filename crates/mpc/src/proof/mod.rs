//! Each party proves to the other two that it computed its gates' messages honestly.
//!
//! A distributed zero-knowledge proof (Boneh et al., CRYPTO 2019; Boyle et al., CCS 2019), as a sumcheck
//! over GF(2^64) that binds several variables a round; `docs/protocol.md` has the algebra. The prover's
//! *left* verifier is the previous party, which knows its a, b and z. Its *right* verifier is the next
//! party, which knows its c and d. The claim is that `a d + b c = t_left + t_right` for every bit, where
//! `t_left = z + a b + r` and `t_right = r'`.
//!
//! Gates are proved in segments, on threads of their own, while later gates run.

mod algebra;
mod exchange;
mod plan;
mod prover;
mod queue;
mod segment;
mod verifier;

pub(crate) use plan::{Cutter, Plan};
pub(crate) use queue::{BACKLOG_PAGES, Proofs};

/// The most attempts that one job may make, over all its tasks and tries.
///
/// An attempt with a wrong gate is verified only if the first false proof in it is accepted, which has
/// probability below 2^-58. So a job of this many attempts errs with probability below 2^-40.
pub const MAX_ATTEMPTS: u64 = 1 << 18;
