//! SQL text to a typed relational tree.
