//! A batch on its way into the timeline: its encoding, its check and its merge.
//!
//! 1. On the hospital's machine, a [`BatchBuilder`] validates rows, and sorts and pads them into the
//!    planes of a [`Batch`], which the uploader then shares.
//! 2. The parties do not trust that. They run [`check_graph`] on the shares, and open one bit.
//! 3. They see that no [key repeats](KeyCheck), run [`merge_graph`] on the batches that passed and the old timeline,
//!    and store the result.
//!    Whatever was encoded under an earlier version of the schema is converted on the way.
//!    If the batches are many, [`part_graph`] first makes them fewer. A few rows are spliced in, and keep most structures up. The other structures take one more job, [`finishing_graph`].
//!
//! All these graphs depend only on schemas and on padded row counts. [`Timeline`] is what they should
//! arrive at, made in the clear, for tests.

mod batch;
mod bounds;
mod calendar;
mod check;
mod convert;
mod corrections;
mod counts;
mod merge;
mod packed;
mod padding;
mod reference;
mod room;
mod runs;
mod saved;
mod splice;
mod stored;
mod tally;

pub use batch::{Batch, BatchBuilder, Violation, rows_in, values_in};
pub use bounds::{Cause, Extra, Padding, claimed_keys};
pub use check::check_graph;
pub use convert::Source;
pub use corrections::{COUNT_BITS, ListCount, RECENT_LISTS};
pub use corrections::{
    Corrections, Erasing, KeyCheck, RawBatch, RewriteSize, Stamp, UniqueKeys, batch_schema,
    can_correct_timelines, keyed_tables, named_columns, needs_earlier_batches, ownerless_tables,
};
pub use counts::{declared_counts, declared_padding, declared_year, with_declared};
pub use merge::{
    BATCHES_IN_LAST_JOB, BATCHES_PER_JOB, Merge, Origin, corrected_graph, finishing_graph, is_sorted_at_once,
    merge_graph, merge_into, next_part, part_graph, sizes_after,
};
pub use packed::{PackedRows, RowFormat};
pub use padding::{BadSizes, batch_sizes, padded};
pub use reference::{Timeline, derived_plane, structure_planes, with_derived};
pub use room::{Room, room_for_merge};
pub use runs::is_better_sorted;
pub use saved::timeline_of;
pub use tally::TableTally;
