//! Tables, public domains, and the layout of their bits.
