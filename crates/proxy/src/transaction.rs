//! What a rollback goes back to.

use crate::error::{BAD_QUERY, Error, UNDEFINED_OBJECT};

/// The state at `BEGIN`, which has no name, and then that at each savepoint. It is empty outside a transaction.
#[derive(Default)]
pub struct Transaction<State>(Vec<(String, State)>);

impl<State: Clone> Transaction<State> {
    pub fn begin(&mut self, state: State) {
        if self.0.is_empty() {
            self.0.push((String::new(), state));
        }
    }

    /// Returns the state at `BEGIN`, if there was one.
    pub fn end(&mut self) -> Option<State> {
        self.0.drain(..).next().map(|(_, state)| state)
    }

    pub fn save(&mut self, savepoint: String, state: State) -> Result<(), Error> {
        if self.0.is_empty() {
            return Err(Error::new(BAD_QUERY, "SAVEPOINT can only be used in transaction blocks"));
        }
        self.0.push((savepoint, state));
        Ok(())
    }

    /// Returns the state at the savepoint, which stays.
    pub fn back_to(&mut self, savepoint: &str) -> Result<State, Error> {
        let place = self.place_of(savepoint)?;
        self.0.truncate(place + 1);
        Ok(self.0[place].1.clone())
    }

    pub fn release(&mut self, savepoint: &str) -> Result<(), Error> {
        self.place_of(savepoint).map(|place| self.0.truncate(place))
    }

    fn place_of(&self, savepoint: &str) -> Result<usize, Error> {
        let place = self.0.iter().rposition(|(name, _)| name == savepoint).filter(|&place| place > 0);
        place.ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("savepoint \"{savepoint}\" does not exist")))
    }
}
