//! Fetches that keep failing although the probes find nothing wrong, and the coordinator hears both workers.
//!
//! One complaint proves little, so its reader is just placed again. If they go on, the link counts as dead for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::schedule::WorkerId;
use trefoil_wire::PARTIES;

use crate::Time;
use crate::links::Node;

/// How long complaints about a holder must have gone on. Within these bounds it is the patience of the reader's job.
const MIN_LENGTH: Duration = Duration::from_secs(2);
const MAX_LENGTH: Duration = Duration::from_secs(10);
/// Nothing shows that such a link has recovered, so it is tried again after this time. The time doubles with each
/// relapse, so that it comes to outlast the making of whatever the holder has.
const FIRST_PROBATION: Duration = Duration::from_secs(30);

/// Of one party's links. A corrupt one can name every pair of its workers, and the pairs of an honest one that come
/// later are left to the probes.
pub const MAX_DEAD_LINKS: usize = 1 << 14;

struct Record {
    first: Time,
    last: Time,
    probation: Duration,
    /// The workers that are taken not to reach the holder.
    readers: BTreeSet<WorkerId>,
}

/// By the holder that they are about.
#[derive(Default)]
pub struct Complaints {
    records: BTreeMap<Node, Record>,
    /// By party.
    dead_links: [usize; PARTIES],
}

impl Complaints {
    /// Returns whether another link now counts as dead.
    pub fn note(&mut self, reader: WorkerId, holder: Node, patience: Duration, now: Time) -> bool {
        let new = || Record { first: now, last: now, probation: FIRST_PROBATION, readers: BTreeSet::new() };
        let record = self.records.entry(holder).or_insert_with(new);
        record.last = now;
        let is_dead = now - record.first >= patience.clamp(MIN_LENGTH, MAX_LENGTH)
            && self.dead_links[holder.0] < MAX_DEAD_LINKS
            && record.readers.insert(reader);
        self.dead_links[holder.0] += usize::from(is_dead);
        is_dead
    }

    /// Returns whether some link has ceased to count as dead.
    pub fn forgive(&mut self, now: Time) -> bool {
        let mut has_changed = false;
        self.records.retain(|_, record| {
            if now - record.last <= record.probation {
                return true;
            }
            let was_dead = !std::mem::take(&mut record.readers).is_empty();
            (record.last, record.probation) = (now, MAX_OUTAGE.min(2 * record.probation));
            has_changed |= was_dead;
            was_dead
        });
        has_changed
    }

    /// Forgets the workers that have gone, and counts the dead links again.
    pub fn retain(&mut self, is_member: impl Fn(&Node) -> bool) {
        self.records.retain(|holder, record| {
            record.readers.retain(|&reader| is_member(&(holder.0, reader)));
            is_member(holder)
        });
        self.dead_links = [0; PARTIES];
        self.records.iter().for_each(|(holder, record)| self.dead_links[holder.0] += record.readers.len());
    }

    /// Each from its reader to its holder.
    pub fn dead_links(&self) -> impl Iterator<Item = [Node; 2]> {
        self.records
            .iter()
            .flat_map(|(&holder, it)| it.readers.iter().map(move |&reader| [(holder.0, reader), holder]))
    }
}
