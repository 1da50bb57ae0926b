//! The gate interface, and the compiler from a circuit to a graph of tasks.
