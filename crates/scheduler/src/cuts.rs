//! Which of a merge's outputs are worth writing to the store.
//!
//! A write takes a worker's processors, and its link or its disk, much as gates do, and its readers wait for it. So a merge writes only
//! the outputs that wait at a few *cuts* between its stages, and keeps the others in memory. After a fault it goes back to
//! the last cut, whose checkpoints stay until the next one is whole.

use trefoil_protocol::summary::GraphSummary;

/// A cut comes where the gates since the last one have sent this many times the bytes that it would write. Writes then add
/// an eighth to the traffic at most, and a fault costs about as much as eight cuts do.
const SENT_PER_WRITTEN: u64 = 8;
/// A merge whose outputs are smaller than this checkpoints them all, since that costs next to nothing. Otherwise faults
/// that come faster than a whole merge would keep uploads waiting for as long as they last.
pub const SMALL_MERGE_BYTES: u64 = 32 << 20;

/// For each stage, whether its outputs are written even if there is memory for them.
pub fn written_stages(summary: &GraphSummary) -> Vec<bool> {
    let stages = &summary.stages;
    if !summary.is_merge || summary.peak_output_bytes() < SMALL_MERGE_BYTES {
        return vec![true; stages.len()];
    }
    let mut is_written = Vec::from_iter(stages.iter().map(|stage| summary.is_final(stage.tasks.start)));
    let (last_readers, mut waiting, mut sent_bytes) = (summary.last_readers(), Vec::new(), 0);
    let output_bytes = |&stage: &usize| stages[stage].tasks.len() as u64 * stages[stage].cost.output_bytes;
    for (now, stage) in stages.iter().enumerate() {
        sent_bytes += stage.tasks.len() as u64 * stage.cost.sent_bytes;
        waiting.push(now);
        waiting.retain(|&stage| last_readers[stage] > now && !is_written[stage]);
        if sent_bytes >= SENT_PER_WRITTEN * waiting.iter().map(output_bytes).sum::<u64>() {
            waiting.drain(..).for_each(|stage| is_written[stage] = true);
            sent_bytes = 0;
        }
    }
    is_written
}
