//! Bit planes, and the field, key-stream and proof kernels.
//!
//! This is the only crate with `unsafe`: processor intrinsics in `simd`, and the allocation of a
//! plane's memory in `plane`.

#[cfg(target_endian = "big")]
compile_error!("planes and field elements are sent and stored as little-endian memory");

mod field;
pub mod kernels;
pub mod lines;
mod plane;
mod prg;
mod rows;
mod simd;

pub use field::Element;
pub use plane::{Assembly, Plane};
pub use prg::Prg;
pub use rows::{RowVector, gather};
pub use simd::{Isa, Line};
