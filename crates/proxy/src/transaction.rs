//! What a rollback goes back to.

use crate::error::{BAD_QUERY, Error, UNDEFINED_OBJECT};

/// As in PostgreSQL, every statement is in a transaction. Without a `BEGIN`, it is an implicit one, which ends with the
/// statements that the client sent together.
#[derive(Default)]
pub struct Transaction<State> {
    /// The state before its first statement, which has no name, and then that at each savepoint.
    points: Vec<(String, State)>,
    status: Status,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Status {
    #[default]
    Implicit,
    Begun,
    /// A statement has failed, and only a rollback is taken.
    Failed,
}

impl<State: Clone> Transaction<State> {
    pub fn status(&self) -> Status {
        self.status
    }

    /// Whether it has had a statement.
    pub fn is_open(&self) -> bool {
        !self.points.is_empty()
    }

    /// Its first statement is about to run in this `state`.
    pub fn open(&mut self, state: State) {
        self.points.push((String::new(), state));
    }

    pub fn begin(&mut self) {
        self.status = Status::Begun;
    }

    /// Returns the state before its first statement, if it had one.
    pub fn end(&mut self) -> Option<State> {
        self.status = Status::Implicit;
        self.points.drain(..).next().map(|(_, state)| state)
    }

    /// Notes that a statement has failed. An implicit transaction ends with that, and returns the state to go back to.
    pub fn fail(&mut self) -> Option<State> {
        if self.status == Status::Implicit {
            return self.end();
        }
        self.status = Status::Failed;
        None
    }

    pub fn save(&mut self, savepoint: String, state: State) -> Result<(), Error> {
        if self.status == Status::Implicit {
            return Err(Error::new(BAD_QUERY, "SAVEPOINT can only be used in transaction blocks"));
        }
        self.points.push((savepoint, state));
        Ok(())
    }

    /// Returns the state at the savepoint, which stays.
    pub fn back_to(&mut self, savepoint: &str) -> Result<State, Error> {
        let place = self.place_of(savepoint)?;
        self.points.truncate(place + 1);
        self.status = Status::Begun;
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
