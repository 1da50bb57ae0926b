//! SQL values and relational operators as circuits.
