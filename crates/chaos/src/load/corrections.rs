//! A hospital that keeps correcting what it has sent.

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Hospital, name};
use crate::data::{Content, Kind};
use crate::questions::Question;
use crate::record::{Call, Name, Phase};

impl Hospital<'_> {
    /// Updates or deletes rows of all its batches. Then it may replace or withdraw one of its corrections, and may
    /// withdraw patients.
    pub(super) fn correct(&mut self, new: Name) -> Result<()> {
        self.send(new.clone(), &[Kind::Update, Kind::Update, Kind::Delete])?;
        let (action, detail): (u32, u32) = (self.random.random_range(0..4), self.random.random());
        let old = (detail as usize).checked_rem(self.kept.len()).filter(|_| action < 3);
        match old.map(|old| self.kept.swap_remove(old).0) {
            Some(old) if action == 0 => drop(self.load.persist(&Call::Withdraw(old))?),
            Some(old) => {
                let new = name(old.hospital, &format!("{}{}", old.name, Name::REPLACES));
                self.send(new, &[Kind::Insert, Kind::Update, Kind::Delete])?;
            }
            None => {}
        }
        // A kept snapshot is then unavailable for a while, which no drain may make it.
        if self.random.random() && self.load.recorder.phase().0 != Phase::Drains {
            self.send(name(new.hospital, &format!("patients-{}", new.name)), &[Kind::Patients])?;
        }
        Ok(())
    }

    /// Sends a batch of one of these kinds. The uploader may die first.
    fn send(&mut self, name: Name, kinds: &[Kind]) -> Result<()> {
        let kind = *kinds.choose(&mut self.random).expect("there are kinds");
        let content = Content { kind, ..self.content() };
        let call = Call::Upload(name.clone(), content);
        if self.random.random_ratio(1, 3) {
            self.load.interrupt(&call, self.random.random_range(0..1500))?;
        }
        if self.load.persist(&call)?.is_some() && kind != Kind::Patients {
            self.kept.push((name, content));
        }
        self.load.call(&Call::Query(Question::Census)).map(drop)
    }
}
