//! What a rollback goes back to.

use crate::error::{BAD_QUERY, Error, UNDEFINED_OBJECT};

/// The state at `BEGIN`, which has no name, and then that at each savepoint. It is empty outside a transaction.
#[derive(Default)]
pub struct Transaction<State> {
    points: Vec<(String, State)>,
    /// Whether a statement has failed since the last point that was gone back to.
    has_failed: bool,
}

impl<State: Clone> Transaction<State> {
    pub fn begin(&mut self, state: State) {
        if self.points.is_empty() {
            self.points.push((String::new(), state));
        }
    }

    /// Returns the state at `BEGIN`, if there was one.
    pub fn end(&mut self) -> Option<State> {
        self.has_failed = false;
        self.points.drain(..).next().map(|(_, state)| state)
    }

    /// Notes that a statement has failed. Returns whether that was inside a transaction.
    pub fn fail(&mut self) -> bool {
        self.has_failed = !self.points.is_empty();
        self.has_failed
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn save(&mut self, savepoint: String, state: State) -> Result<(), Error> {
        if self.points.is_empty() {
            return Err(Error::new(BAD_QUERY, "SAVEPOINT can only be used in transaction blocks"));
        }
        self.points.push((savepoint, state));
        Ok(())
    }

    /// Returns the state at the savepoint, which stays.
    pub fn back_to(&mut self, savepoint: &str) -> Result<State, Error> {
        let place = self.place_of(savepoint)?;
        self.points.truncate(place + 1);
        self.has_failed = false;
        Ok(self.points[place].1.clone())
    }

    pub fn release(&mut self, savepoint: &str) -> Result<(), Error> {
        self.place_of(savepoint).map(|place| self.points.truncate(place))
    }

    fn place_of(&self, savepoint: &str) -> Result<usize, Error> {
        let place = self.points.iter().rposition(|(name, _)| name == savepoint).filter(|&place| place > 0);
        place.ok_or_else(|| Error::new(UNDEFINED_OBJECT, format!("savepoint \"{savepoint}\" does not exist")))
    }
}
