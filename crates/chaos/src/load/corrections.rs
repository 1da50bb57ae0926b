//! A hospital that keeps correcting what it has sent.

use anyhow::Result;
use rand::RngExt;

use super::{Hospital, name};
use crate::data::{Content, Kind};
use crate::questions::Question;
use crate::record::{Call, Name};

impl Hospital<'_> {
    /// Updates or deletes rows of all its batches, or replaces or withdraws one of its earlier corrections. The uploader
    /// may die first.
    pub(super) fn correct(&mut self, new: Name) -> Result<()> {
        let (action, detail): (u32, u32) = (self.random.random_range(0..8), self.random.random());
        let kind = [Kind::Update, Kind::Update, Kind::Delete, Kind::Insert][detail as usize / 7 % 4];
        let content = Content { kind, ..self.content() };
        let old = (detail as usize).checked_rem(self.kept.len()).filter(|_| action < 3);
        let new = match old.map(|old| self.kept.swap_remove(old).0) {
            Some(old) if action == 0 => return self.load.persist(&Call::Withdraw(old)).map(drop),
            Some(old) => name(old.hospital, &format!("{}{}", old.name, Name::REPLACES)),
            None => new,
        };
        let call = Call::Upload(new.clone(), content);
        if detail.is_multiple_of(3) {
            self.load.interrupt(&call, detail % 1500)?;
        }
        if self.load.persist(&call)?.is_some() {
            self.kept.push((new, content));
        }
        self.load.call(&Call::Query(Question::Census)).map(drop)
    }
}
