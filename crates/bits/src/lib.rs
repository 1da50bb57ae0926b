//! Bit planes, and the field, key-stream and proof kernels.

mod plane;

pub use plane::Plane;
