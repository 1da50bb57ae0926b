//! An upload or a refresh has its place from the moment its command first starts. `crates/store/README.md` has the argument.
//!
//! The command first writes its start into the machine's notes, since it may reach no party. Then it tells the parties,
//! so that a repeat on another machine finds the place too.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use trefoil_store::upload::{Begun, Failure, MAX_STARTS, Stamp};
use trefoil_store::{Batch, BatchName, Position};
use trefoil_wire::{PARTIES, Service, random_bytes};

use super::party::Conversation;
use super::stale::Earlier;
use super::verdict::middle;
use super::{Hospital, verdict};
use crate::notes::Notes;

const FILE: &str = "starts.json";
/// If the parties take longer, one may be away.
const USUAL_ANSWER: Duration = Duration::from_millis(200);

/// One machine's unfinished commands.
#[derive(Default, Serialize, Deserialize)]
struct Unfinished {
    /// The highest place that any of its commands has had.
    last_place: u64,
    /// In the order in which they first started.
    commands: Vec<Command>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Command {
    name: BatchName,
    /// See [`trefoil_store::upload::Begin::origin`].
    origin: u64,
    started: SystemTime,
    is_repeated: bool,
    /// Unknown until all three parties have answered this command, or a later one.
    place: Option<u64>,
    /// See [`Place::after`]. The parties may lose it.
    after: Option<Position>,
}

impl Command {
    fn age(&self) -> Duration {
        self.started.elapsed().unwrap_or_default()
    }
}

impl Unfinished {
    fn note(&mut self, new: &Command) -> Command {
        if let Some(known) = self.commands.iter_mut().find(|it| it.name == new.name) {
            known.is_repeated = true;
            return known.clone();
        }
        self.commands.push(new.clone());
        self.commands.drain(..self.commands.len().saturating_sub(MAX_STARTS));
        new.clone()
    }

    /// Gives a command and all before it their places, which rise whatever any clock says.
    fn place(&mut self, name: &BatchName, said: &[Begun]) -> Option<u64> {
        let (proposed, now) = (middle(said, |it| it.place).place, middle(said, |it| it.now).now);
        let own = self.commands.iter().position(|it| it.name == *name)?;
        for command in self.commands[..=own].iter_mut().filter(|it| it.place.is_none()) {
            let by_age = now.saturating_sub(command.age().as_micros() as u64);
            self.last_place =
                (self.last_place + 1).max(if command.name == *name { proposed } else { by_age });
            command.place = Some(self.last_place);
        }
        if said.iter().filter(|it| it.is_from_elsewhere).count() >= 2 {
            self.commands[own].place = self.commands[own].place.min(Some(proposed));
        }
        self.commands[own].after.get_or_insert(middle(said, |it| it.after).after);
        self.commands[own].place
    }
}

/// The start of a running command.
pub(super) struct Start<'a> {
    /// `None` if the machine can keep no notes. Only the parties then keep the start.
    notes: Option<&'a Notes>,
    command: Command,
}

/// Where a change stands among those of its hospital.
#[derive(Clone, Copy)]
pub(super) struct Place {
    number: u64,
    /// The hospital's last change at the start.
    pub(super) after: Position,
}

impl<'a> Start<'a> {
    /// Notes that a command has started, unless an earlier try at its name has.
    pub(super) fn note(notes: Option<&'a Notes>, name: &BatchName) -> Result<Self, Failure> {
        let (origin, started) = (u64::from_le_bytes(random_bytes()), SystemTime::now());
        let new =
            Command { name: name.clone(), origin, started, is_repeated: false, place: None, after: None };
        let Some(notes) = notes else { return Ok(Self { notes, command: new }) };
        match notes.change(FILE, |all: &mut Unfinished| all.note(&new)) {
            Ok(command) => Ok(Self { notes: Some(notes), command }),
            // A full disk must not hide what an earlier try has noted.
            Err(_) => match notes.read::<Unfinished>(FILE) {
                Ok(mut all) => Ok(Self { notes: None, command: all.note(&new) }),
                Err(error) if error.kind() == io::ErrorKind::NotADirectory => {
                    Ok(Self { notes: None, command: new })
                }
                Err(error) => Err(Failure::Refused(format!(
                    "the notes of unfinished uploads: {error}. Restore that file, or move it away. Without it, give each \
                     upload that has not ended a new export and a new name"
                ))),
            },
        }
    }

    /// Tells each party of the start as soon as it can be reached, and waits for all three.
    pub(super) async fn take_place(&mut self, hospital: &Hospital) -> Result<Place, Failure> {
        let Command { name, origin, is_repeated, .. } = &self.command;
        // The first call of all has no age, so that it lies above all that a party knows.
        let age = |is_first_call: bool| match is_first_call && !is_repeated {
            true => Duration::ZERO,
            false => self.command.age(),
        };
        let said = try_join_all(hospital.parties.iter().map(|party| party.begin(&name.name, *origin, &age)));
        // Those calls connect only once all three parties have said which keys are revoked. These need no answer.
        let tell = |party| async move {
            sleep(USUAL_ANSWER).await;
            let conversation = Conversation::new(&hospital.endpoint, party, Service::Starts);
            _ = conversation.begin(&name.name, *origin, &|_| age(false)).await;
        };
        let said = tokio::select! {
            said = said => said.map_err(verdict::turned_away)?,
            never = join_all((0..PARTIES).map(tell)).then(|_| pending::<Infallible>()) => match never {},
        };
        let place = |all: &mut Unfinished| all.place(name, &said);
        let noted = self.notes.and_then(|notes| notes.change(FILE, place).ok().flatten());
        let number = noted.or(self.command.place).unwrap_or(middle(&said, |it| it.place).place);
        let after = self.command.after.unwrap_or(middle(&said, |it| it.after).after);
        self.command.is_repeated |= said.iter().any(|it| it.is_from_elsewhere);
        Ok(Place { number, after })
    }

    /// Forgets the start once the change is in, or if its only try has been refused. The user has been told to repeat any
    /// other, and may do so after a refusal too.
    pub(super) async fn end<T>(self, hospital: &Hospital, ending: &Result<T, Failure>) {
        let Command { name, origin, is_repeated, .. } = &self.command;
        let is_cancelled = matches!(ending, Err(Failure::Refused(_))) && !is_repeated;
        if is_cancelled {
            let noted = self.notes.and_then(|notes| notes.read::<Unfinished>(FILE).ok()).unwrap_or_default();
            if noted.commands.iter().any(|it| it.name == *name && it.is_repeated) {
                return;
            }
            join_all(hospital.parties.iter().map(|party| party.cancel(&name.name, *origin))).await;
        }
        if let Some(notes) = self.notes.filter(|_| is_cancelled || ending.is_ok()) {
            // A start that stays can only get its name refused.
            _ = notes.change(FILE, |all: &mut Unfinished| all.commands.retain(|it| it.name != *name));
        }
    }
}

impl Place {
    /// The stamp for a try at this place, from the one that it would have without it.
    pub(super) fn stamp(self, unplaced: Stamp) -> Stamp {
        let sent = unplaced.sent.max(self.number);
        let waits_at = (unplaced.place < unplaced.sent).then_some(unplaced.place);
        Stamp {
            place: waits_at.map_or(self.number, |it| it.min(self.number)),
            sent,
            after: Some(self.after.number),
        }
    }
}

impl Hospital {
    /// Fails if any one party knows that the batch has been overtaken. The others may have missed its start, or lost their
    /// disks. A batch that some party has already is left to the offer, where a refusal takes two.
    pub(super) async fn check_place(
        &self,
        batch: &Batch,
        stamp: Stamp,
        earlier: &Earlier,
    ) -> Result<(), Failure> {
        if earlier.may_have(&batch.name.name) {
            return Ok(());
        }
        try_join_all(self.parties.iter().map(|party| party.check_place(batch, stamp))).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(name: &str, started: SystemTime) -> Command {
        let name = BatchName { hospital: 1, name: name.into() };
        Command { name, origin: 0, started, is_repeated: false, place: None, after: None }
    }

    fn said(places: [u64; 3], from_elsewhere: [bool; 3]) -> Vec<Begun> {
        let begun = |(place, is_from_elsewhere)| Begun {
            place,
            now: place,
            after: Position::default(),
            is_from_elsewhere,
        };
        places.into_iter().zip(from_elsewhere).map(begun).collect()
    }

    #[test]
    fn one_machine_s_places_rise_with_the_starts_whatever_the_clocks_say() {
        let (now, day) = (SystemTime::now(), Duration::from_secs(86_400));
        for starts in [[now + day, now - day, now], [now - day, now + day, now - day], [now; 3]] {
            let (mut all, mut places) = (Unfinished::default(), Vec::new());
            let noted = [0, 1, 2].map(|at| all.note(&command(&at.to_string(), starts[at])));
            for (command, told) in noted.iter().rev().zip([50, 1 << 50, 7]) {
                places.push(all.place(&command.name, &said([told; 3], [false; 3])).unwrap());
            }
            assert!(places[0] > places[1] && places[1] > places[2], "{places:?}");
        }
    }

    #[test]
    fn one_party_can_neither_move_a_start_nor_hide_one() {
        let place = |places, from_elsewhere| {
            let mut all = Unfinished { last_place: 15, ..Unfinished::default() };
            let name = all.note(&command("night", SystemTime::now())).name;
            all.place(&name, &said(places, from_elsewhere)).unwrap()
        };
        assert_eq!(place([20, 1, 22], [false, true, false]), 20);
        assert_eq!(place([20, u64::MAX, 22], [false; 3]), 22);
        assert_eq!(place([10, 99, 12], [true, false, true]), 12);
    }
}
