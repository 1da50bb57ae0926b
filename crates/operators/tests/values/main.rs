//! Random expressions, aggregates and orders, on plain bits, against a row-at-a-time evaluator.

mod aggregates;
mod costs;
mod expressions;
mod plain;
mod random;
mod results;
mod world;
