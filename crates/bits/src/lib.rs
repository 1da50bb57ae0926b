//! Bit planes, and the field, key-stream and proof kernels.
