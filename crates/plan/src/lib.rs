//! A query to a graph of tasks.
