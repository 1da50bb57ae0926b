//! Each chunk's *home* in each party: the worker that has its planes in the cache, and that runs its tasks if nothing says otherwise.

use std::collections::hash_map::Entry;

use trefoil_protocol::schedule::WorkerId;
use trefoil_wire::PARTIES;

use super::{Crew, Fleet, Worker};

const MAX_HOMES: usize = 1 << 20;
/// A worker's cache has at most so many of one table's odd chunks. More would share the work out more evenly.
const MAX_ODD_CHUNKS: usize = 3;
/// Speeds within this factor of each other count as equal.
const EQUAL_WITHIN: f64 = 1.1;

impl Worker {
    fn homes_among(&self, chunks: usize) -> f64 {
        self.homes.get(&chunks).map_or(0.0, |homes| homes.len() as f64)
    }
}

impl Crew {
    pub(super) fn bound_homes(&mut self) {
        if self.homes.len() > MAX_HOMES {
            self.homes.clear();
            self.workers.values_mut().for_each(|worker| worker.homes.clear());
        }
    }

    /// Some workers have one chunk more than their share, and would have most to do in every query. So queries that run
    /// side by side take those *odd* chunks to different workers. Each seat moves them all on by their own number, so
    /// the seats cover the workers evenly, and no worker has two of them in one query.
    pub(super) fn home_for_seat(&mut self, chunk: usize, chunks: usize, seat: usize) -> Option<WorkerId> {
        let id = self.home(chunk, chunks)?;
        let (home, count) = (&self.workers[&id], self.workers.len());
        let odd_chunks = chunks % count;
        let is_odd = home.homes[&chunks].last() == Some(&chunk)
            && home.homes_among(chunks) > chunks as f64 * home.usual_speed() / self.usual_speed;
        if !is_odd || odd_chunks == 0 {
            return Some(id);
        }
        let shift = seat % (MAX_ODD_CHUNKS * count / odd_chunks) * odd_chunks;
        let other = self.workers.values().nth((self.workers.range(..id).count() + shift) % count)?;
        Some(if other.usual_speed() * EQUAL_WITHIN >= home.usual_speed() { other.member.id } else { id })
    }

    /// A chunk's home. It moves only if its worker has gone, or has more than its share.
    pub(super) fn home(&mut self, chunk: usize, chunks: usize) -> Option<WorkerId> {
        if let Some(home) = self.homes.get(&(chunk, chunks)).and_then(|home| self.workers.get_mut(home)) {
            // A worker that was left out for a while has forgotten its chunks.
            home.homes.entry(chunks).or_default().insert(chunk);
            // A share is rounded up, but a slow worker's down: even one task on it may be the last to end.
            let most = chunks as f64 * home.usual_speed() / self.usual_speed
                + (home.speed.usual * self.cores / self.usual_speed).min(1.0);
            if home.homes_among(chunks) < most {
                return Some(home.member.id);
            }
            home.homes.entry(chunks).and_modify(|homes| _ = homes.remove(&chunk));
        }
        self.homes.remove(&(chunk, chunks));
        // Tables that have fewer chunks than there are workers begin at different ones.
        let few = if chunks < self.workers.len() { self.workers.len() } else { 0 };
        let fullness = |worker: &Worker| {
            let of_small_tables: usize = worker.homes.range(..few).map(|(_, homes)| homes.len()).sum();
            ((worker.homes_among(chunks) + 1.0) / worker.usual_speed(), of_small_tables)
        };
        let order = |a: (f64, usize), b: (f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
        let home = self.workers.values_mut().min_by(|a, b| order(fullness(a), fullness(b)))?;
        home.homes.entry(chunks).or_default().insert(chunk);
        self.homes.insert((chunk, chunks), home.member.id);
        Some(home.member.id)
    }
}

impl Fleet {
    /// Makes `workers` the homes of a chunk that has none: an earlier scheduler has filled their caches with it.
    pub fn adopt_homes(&mut self, chunk: usize, chunks: usize, workers: &[WorkerId; PARTIES]) {
        for (crew, id) in self.crews.iter_mut().zip(workers) {
            if let Some(worker) = crew.workers.get_mut(id)
                && let Entry::Vacant(home) = crew.homes.entry((chunk, chunks))
            {
                worker.homes.entry(chunks).or_default().insert(chunk);
                home.insert(*id);
            }
        }
    }
}
