//! Replicated shares, the AND gate, its proof, and opening.
