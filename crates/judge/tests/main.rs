//! Answers, judged by PostgreSQL. They are one binary, which is linked once.

mod analysts;
mod behaviour;
mod duplicates;
mod extracts;
mod float_text;
mod groups;
mod keys;
mod models;
mod moves;
mod numbers;
mod omop;
mod orders;
mod parts;
mod planner;
mod policy;
mod precision;
mod random;
mod reproductions;
mod scans;
mod sets;
mod sorting;
mod spellings;
mod stored_tables;
mod tpch;
