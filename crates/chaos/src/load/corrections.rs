//! A hospital that keeps correcting what it has sent.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::{Load, MAX_ROWS_A_NIGHT, name};
use crate::data::{Content, LIST_PREFIX};
use crate::questions::Question;
use crate::record::Call;

/// Two rows of these are for the table of patients.
const LIST_ROWS: usize = 16;

impl Load {
    /// In turn sends a batch, which replaces the one before, corrects some of its rows, withdraws patients, and has all
    /// shares refreshed. Some
    /// tries are killed first.
    pub(super) fn correct(&self, mut random: Xoshiro256PlusPlus, prefix: &str) -> Result<()> {
        let (mut last_batch, mut last_list, people) = (None, None, self.people());
        for night in (1..).take_while(|_| !self.is_over()) {
            let name = |kind: &str| name(self.options.hospitals, &format!("{kind}-{prefix}-{night}"));
            let content =
                Content { seed: random.random(), rows: random.random_range(8..MAX_ROWS_A_NIGHT), people };
            let (batch, list) = (name("replacing"), name(&format!("{LIST_PREFIX}list")));
            let withdrawn = Content { seed: random.random(), rows: LIST_ROWS, people };
            let calls = [
                match last_batch.replace(batch.clone()) {
                    Some(old) => Call::Replace(batch, content, old),
                    None => Call::Upload(batch, content),
                },
                // The same keys, for other people.
                Call::Correct(
                    name("correcting"),
                    Content { people: people + 1, rows: content.rows / 2 + 4, ..content },
                ),
                Call::Forget(list.clone(), withdrawn, false),
                Call::Refresh,
            ];
            for call in calls {
                if random.random_bool(0.3) {
                    self.interrupt(&call, random.random_range(0..1500))?;
                }
                self.persist(&call)?;
                self.call(&Call::Query(Question::Census))?;
                sleep(Duration::from_millis(random.random_range(0..4000)));
            }
            last_list = Some(Call::Forget(list, withdrawn, true));
        }
        last_list.map_or(Ok(()), |call| self.persist(&call).map(drop))
    }
}
