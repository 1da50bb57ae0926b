//! How much of a folder's disk the checkpoints of all queries may take.

use std::collections::VecDeque;

/// The share of the free space. Uploads and merges need the rest, and on one machine the other two parties do.
const FREE_SPACE_SHARE: f64 = 0.3;
/// Checkpoints are deleted in the background, so they count for so many readings after their job has ended.
const READINGS_KEPT: usize = 5;

/// The other parties' checkpoints may be on the same disk. Their space comes back when this party's does, so the room does
/// not fall on their account: a query would be refused only because others run.
#[derive(Default)]
pub struct ScratchRoom {
    bytes: u64,
    held_bytes: VecDeque<u64>,
}

impl ScratchRoom {
    /// Takes a reading of the free space, and of what this party's checkpoints take. Returns the room.
    pub fn update(&mut self, free_bytes: u64, held_bytes: u64) -> u64 {
        self.held_bytes.push_front(held_bytes);
        self.held_bytes.truncate(READINGS_KEPT);
        let share = (FREE_SPACE_SHARE * free_bytes.saturating_add(held_bytes) as f64) as u64;
        self.bytes = match self.held_bytes.iter().copied().fold(0, u64::max) {
            0 => share,
            most => share.max(self.bytes.min(most.saturating_add(free_bytes / 3))),
        };
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B4400.
    #[test]
    fn the_room_falls_with_the_free_space_but_not_for_three_parties_checkpoints() {
        let mut room = ScratchRoom::default();
        assert_eq!(room.update(1000, 0), 300);
        assert_eq!([100, 300].map(|held| room.update(1000 - 3 * held, held)), [300; 2]);
        // The job has ended, and its files are not yet gone.
        assert_eq!(room.update(100, 0), 300);
        assert_eq!((0..READINGS_KEPT).map(|_| room.update(100, 0)).last(), Some(30));
        assert_eq!(room.update(0, 20), 20);
    }
}
