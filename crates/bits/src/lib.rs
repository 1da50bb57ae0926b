//! Bit planes, and the field, key-stream and proof kernels.
//!
//! This is the only crate with `unsafe`: processor intrinsics in `simd`, and memory in `plane` and `region`.

#[cfg(target_endian = "big")]
compile_error!("planes and field elements are sent and stored as little-endian memory");

mod field;
pub mod kernels;
pub mod lines;
mod plane;
mod prg;
mod region;
mod rows;
mod simd;

pub use field::Element;
pub use plane::{Assembly, Bits, New, Plane, Room, Slab};
pub use prg::{Prg, Stream};
pub use region::Region;
pub use rows::{
    NOWHERE, RandomOrder, RowVector, RowWeights, advance, fold_pieces, gather, scatter, scatter_sums,
};
pub use simd::{Isa, Line};

/// The bits that it takes to write every number up to `greatest`; none for zero.
pub fn bits_for(greatest: u128) -> usize {
    (u128::BITS - greatest.leading_zeros()) as usize
}
