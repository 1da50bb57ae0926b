//! Comparing, adding, counting, scanning, merging and sorting on gates.
