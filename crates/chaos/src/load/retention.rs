//! Researchers who ask the parties to keep things for them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

use super::Load;
use crate::questions::Question;
use crate::record::{Call, Reply};

/// With more, the table of [`Question::StoredReturns`] could outgrow its room.
const MAX_ROWS_TO_STORE: usize = 100_000;

impl Load {
    /// Keeps the newest snapshot, reads it for a while, and releases it. Beside the hold on `paper`, that takes all
    /// the room that a researcher has, so a hold that comes back from an old disk shows.
    pub(super) fn keep_snapshots(&self, mut random: Xoshiro256PlusPlus, paper: Option<u64>) -> Result<()> {
        while !self.is_over() {
            let number = self.recorder.newest_snapshot();
            let is_kept = self.persist(&Call::Keep(number))?.is_some();
            for _ in 0..random.random_range(1..4) {
                for number in is_kept.then_some(number).into_iter().chain(paper) {
                    let question = draw(&Question::USUAL[..3], &mut random);
                    if let Some(new) = self.call(&Call::Pinned(number, question))?.new_number() {
                        self.call(&Call::Pinned(new, question))?;
                    }
                    if question == Question::Returns && self.options.rows <= MAX_ROWS_TO_STORE {
                        self.call(&Call::Pinned(number, Question::StoredReturns))?;
                    }
                }
                rest(&mut random);
            }
            if Some(number) != paper {
                self.persist(&Call::Release(number))?;
            }
        }
        Ok(())
    }

    /// Detaches queries, fetches each none, one or two times, and discards it. Or hangs up on a query, or sorts by a
    /// shuffle.
    pub(super) fn leave_queries(&self, mut random: Xoshiro256PlusPlus) -> Result<()> {
        while !self.is_over() {
            let question = draw(&Question::ALL, &mut random);
            match random.random_range(0..4) {
                0 => self.interrupt(&Call::Query(question), random.random_range(0..1500))?,
                1 => drop(self.call(&Call::Query(Question::ShuffledClaims))?),
                _ => self.detach(question, &mut random)?,
            }
            rest(&mut random);
        }
        Ok(())
    }

    fn detach(&self, question: Question, random: &mut Xoshiro256PlusPlus) -> Result<()> {
        let Some(Reply::Ticket(ticket)) = self.persist(&Call::Detach(question))? else { return Ok(()) };
        let fetch = Call::Fetch(ticket.clone());
        for _ in 0..random.random_range(0..3) {
            rest(random);
            self.persist(&fetch)?;
        }
        self.persist(&Call::Discard(ticket))?;
        self.call(&fetch).map(drop)
    }
}

fn draw(questions: &[Question], random: &mut Xoshiro256PlusPlus) -> Question {
    *questions.choose(random).expect("there are questions")
}

fn rest(random: &mut Xoshiro256PlusPlus) {
    sleep(Duration::from_millis(random.random_range(0..2000)));
}
