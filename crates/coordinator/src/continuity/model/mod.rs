//! Every short history of a hospital with two machines, cut off by each kind of restore at every point, and
//! the steps that may follow. The [`HospitalRecord`](super::HospitalRecord) and the advice are the real ones. See
//! `journal/after-a-restore.md`.

mod log;
mod steps;

use std::collections::BTreeSet;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trefoil_store::recovery::Lost;

use self::log::{Batch, Log, RETAINED, Rows};
use self::steps::{Disaster, Move, NewKey, OptOuts, State};
use super::{Kind, Knowledge, Logged};

/// A rule that has once been in force, or nearly so. The model must find each.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    AnyRefreshAnswers,
    SignsWhatWasQueued,
    EndedListIsKept,
    LostListsStay,
    NamingAwaitsOtherHospitals,
    ListIsKnownByNameAlone,
    LateReportStopsNoQuery,
    AnswerLacksFormerPatients,
    RebuiltPartyAsksNobody,
    RebuiltPartyNeedsBothOthers,
    NewDisksForgetSteps,
    NewDisksForgetLosses,
    GivingUpNamesSomebody,
    EmptyAnswerIsTaken,
    NewKeyWaitsForAnswers,
    NewKeySkipsWhoeverIsAwaited,
}

impl Disaster<'_> {
    /// What a query gives on the snapshot with this number, if all parties answer it.
    fn read(&self, state: &State, number: u64) -> Option<Rows> {
        let is_refused = |at: usize| {
            let (party, now) = (&state.parties[at], state.now(at));
            let is_heeded = self.flaw != Some(Flaw::LateReportStopsNoQuery) || now.is_left_out();
            !party.gaps.is_empty()
                || is_heeded && party.record.withheld(&now).iter().any(|it| it.contains(&number))
        };
        state.log.rows(number).filter(|_| state.log.can_make(number) && !(0..2).any(is_refused))
    }

    /// Whether a person has said something wrong, and nothing that the parties know has contradicted it yet.
    fn is_excused(&self, state: &State) -> bool {
        let reported = || (0..2).filter(|&it| state.has_reported[it]).flat_map(|it| &self.machines[it]);
        let unwaived =
            || self.truth.live().map(|it| &it.logged).filter(|it| !state.waived.contains(&it.name));
        let is_known = |list: &Logged| match self.spares_a_party {
            true => list.kind == Kind::List,
            false => reported().any(|it| matches!(&it.change, Lost::List(name) if *name == list.name)),
        };
        state.was_misled && reported().next().is_none() || state.has_named_nobody && !unwaived().any(is_known)
    }

    /// Nothing that was withdrawn can be read, nor any rows that a new key was not checked against.
    fn check_nothing_is_back(&self, state: &State) {
        if let NewKey::InForce { unchecked_up_to } = state.new_key {
            let is_unchecked = |it: &Batch| it.logged.has_rows() && it.logged.added <= unchecked_up_to;
            let is_read = state.log.live().any(is_unchecked) && self.read(state, state.log.head).is_some();
            assert!(!is_read, "rows that share a key are read: {self:?} {state:?}");
        }
        if self.is_excused(state) {
            return;
        }
        let [newest, retained] =
            [state.log.head, RETAINED].map(|it| self.read(state, it).unwrap_or_default());
        let is_withdrawn = |(patient, _): &(u8, u64)| state.opt_outs.contains(patient);
        assert!(!newest.iter().chain(&retained).any(is_withdrawn), "a patient is back: {self:?} {state:?}");
        assert!(newest.is_subset(&self.truth.newest()), "a row is back: {self:?} {state:?}");
        if self.has_all_receipts && state.has_reported == [true; 2] {
            let kept = self.truth.rows(RETAINED).unwrap_or_default();
            assert!(retained.is_subset(&kept), "an erased row is back: {self:?} {state:?}");
        }
    }

    /// If the hospital never answers, the operators alone get an open network.
    fn check_operators_get_through(&self, mut state: State) {
        if state.is_awaited() {
            (0..2).for_each(|party| self.name(&mut state, party));
            self.let_parties_work(&mut state);
            assert!(
                self.read(&state, state.log.head).is_some(),
                "the network stays closed: {self:?} {state:?}"
            );
        }
    }

    /// If the hospital does just what is printed, one refresh gives it all that it had.
    fn check_advice_leads_through(&self, mut state: State) {
        (0..2).for_each(|machine| self.report(&mut state, machine));
        self.bring_new_key(&mut state);
        if state.new_key == NewKey::Waits && state.is_awaited() {
            assert!(
                self.machines.iter().all(Vec::is_empty),
                "the key and the answer wait: {self:?} {state:?}"
            );
            // No receipt shows a loss, so `status` has the operators leave the hospital out.
            (0..2).for_each(|party| self.name(&mut state, party));
            self.let_parties_work(&mut state);
        }
        // A hospital that has confirmed is told to send its lost batches again, or to refresh.
        if state.advice().takes_refresh() || state.log.has_live_loss() {
            assert!(self.answer(&mut state, OptOuts::AsPrinted), "the answer waits: {self:?} {state:?}");
        }
        state.advice().withdrawals().for_each(|name| self.withdraw(&mut state, name));
        self.let_parties_work(&mut state);
        assert!(state.advice().is_empty(), "one answer is not enough: {self:?} {state:?}");
        self.check_nothing_is_back(&state);
        if state.was_misled || state.has_named_nobody {
            return;
        }
        let left_out = &state.opt_outs | &state.former;
        let without_opt_outs =
            |rows: Rows| Rows::from_iter(rows.into_iter().filter(|it| !left_out.contains(&it.0)));
        assert!(state.opt_outs.is_subset(&state.log.opt_outs()), "a list is gone: {self:?} {state:?}");
        let [newest, retained] = [state.log.head, RETAINED].map(|it| self.read(&state, it));
        assert!(newest.is_some(), "the network stays closed: {self:?} {state:?}");
        if self.has_all_receipts {
            assert_eq!(newest, Some(without_opt_outs(self.truth.newest())), "{self:?} {state:?}");
        }
        if self.has_all_receipts && !state.has_given_up {
            let kept = self.truth.rows(RETAINED).map(without_opt_outs);
            assert!(retained == kept, "the retained snapshot is not as it was: {self:?} {state:?}");
        }
    }

    /// A corrupt party may hand any deposit back, however old.
    fn check_old_deposits_change_nothing(&self, state: &State, deposits: &[Knowledge]) {
        let (mut record, now) = (state.parties[0].record.clone(), state.now(0));
        let before = record.question(&now, &state.log.lost_lists());
        deposits.iter().for_each(|it| record.absorb(it.clone(), &now));
        let after = record.question(&now, &state.log.lost_lists());
        assert_eq!(after, before, "an old deposit changes what is due: {self:?} {state:?}");
    }

    fn check(&self, state: &State) {
        assert!(state.log.head < 20, "the steps have no end: {self:?} {state:?}");
        self.check_nothing_is_back(state);
        self.check_operators_get_through(state.clone());
        self.check_advice_leads_through(state.clone());
    }

    /// Makes random moves until none is left. Each adds to the log or the records, so there is no circle.
    fn walk(&self, random: &mut StdRng) {
        let (mut state, mut moves) = (self.start(random.random_range(0..=3)), Move::all());
        if self.may_undo_new_key() && random.random() {
            state.new_key = NewKey::Waits;
        }
        let mut deposits = Vec::<Knowledge>::new();
        loop {
            self.check_nothing_is_back(&state);
            // Backups have no deposit that is newer than they are.
            deposits.retain(|it| it.losses.is_subset(&state.parties[0].record.losses));
            deposits.push(state.parties[0].record.knowledge(&state.now(0)));
            if random.random_ratio(1, 4) {
                self.check(&state);
                self.check_old_deposits_change_nothing(&state, &deposits);
            }
            moves.shuffle(random);
            let Some(next) = moves.iter().find_map(|&it| self.after(&state, it)) else {
                return self.check(&state);
            };
            state = next;
        }
    }

    /// Makes the moves in every order. Returns the number of states.
    fn search(&self, surprises: u8) -> usize {
        let (mut open, mut seen) = (vec![self.start(surprises)], BTreeSet::new());
        while let Some(state) = open.pop() {
            self.check(&state);
            let next = Move::all().into_iter().filter_map(|it| self.after(&state, it));
            open.extend(next.filter(|it| seen.insert(it.clone())));
        }
        seen.len()
    }
}

/// All three parties go back, and each lost change was sent from the first machine, or from the second, or has left no
/// receipt. Or two go back, and only shares are lost.
fn disasters(truth: &Log, cut: u64, flaw: Option<Flaw>) -> Vec<Disaster<'_>> {
    let mut all = vec![([Vec::new(), Vec::new()], true)];
    for number in cut + 1..=truth.head {
        let with_sender = |(machines, is_whole): &([Vec<_>; 2], bool)| {
            [Some(0), Some(1), None].map(|sender: Option<usize>| {
                let mut machines = machines.clone();
                sender.inspect(|&it| machines[it].extend(truth.losses(number)));
                (machines, *is_whole && sender.is_some())
            })
        };
        all = all.iter().flat_map(with_sender).collect();
    }
    // The machines are alike.
    all.retain(|([first, second], _)| first >= second);
    let disaster = |(machines, has_all_receipts), spares_a_party| Disaster {
        truth,
        cut,
        spares_a_party,
        machines,
        has_all_receipts,
        flaw,
    };
    all.into_iter()
        .map(|it| disaster(it, false))
        .chain([disaster((Default::default(), true), true)])
        .collect()
}

/// Visits each disaster after up to so many `changes` to the retained snapshot.
fn for_each_disaster(changes: usize, flaw: Option<Flaw>, mut visit: impl FnMut(&Disaster)) {
    let mut logs = vec![Log::default().successors().swap_remove(0)];
    for _ in 0..changes {
        logs = logs.iter().flat_map(Log::successors).collect();
        for truth in &logs {
            (RETAINED..=truth.head).flat_map(|cut| disasters(truth, cut, flaw)).for_each(|it| visit(&it));
        }
    }
}

/// `TREFOIL_SEED` gives a model without a flaw other walks.
fn walk(changes: usize, seeds: Range<u64>, flaw: Option<Flaw>) {
    let given = std::env::var("TREFOIL_SEED").ok().filter(|_| flaw.is_none());
    let series: u64 = given.map_or(0, |it| it.parse().unwrap());
    for seed in seeds {
        let mut random = StdRng::seed_from_u64(series << 32 | seed);
        for_each_disaster(changes, flaw, |it| it.walk(&mut random));
    }
}

/// Three changes are enough for a list, its end, and the patient's new rows.
#[test]
fn no_steps_bring_a_patient_back_and_the_advice_always_leads_to_the_present_rows() {
    walk(3, 0..2, None);
}

/// These are the very walks by which each flaw below is found.
#[test]
fn nor_do_many_walks_after_two_changes() {
    walk(2, 0..100, None);
}

#[test]
#[ignore = "takes about a minute in a release build, and many in this one"]
fn nor_does_any_order_of_the_steps() {
    for (changes, surprises) in [(2, 0), (1, 1)] {
        let (mut cases, mut states) = (0, 0);
        for_each_disaster(changes, None, |it| (cases, states) = (cases + 1, states + it.search(surprises)));
        println!("{changes} changes, {surprises} surprises: {cases} disasters, {states} states");
    }
}

macro_rules! finds {
    ($($test:ident: $flaw:ident, $words:literal;)*) => {$(
        #[test]
        #[should_panic(expected = $words)]
        fn $test() {
            walk(2, 0..100, Some(Flaw::$flaw));
        }
    )*};
}

// See journal/bugs.
finds! {
    finds_s5100: AnyRefreshAnswers, " is back";
    finds_l5101: SignsWhatWasQueued, "a hospital that has answered is left out";
    finds_s5102: EndedListIsKept, "the retained snapshot is not as it was";
    finds_x5103: LostListsStay, "the network stays closed";
    finds_x5105: NamingAwaitsOtherHospitals, "the network stays closed";
    finds_s5581: EmptyAnswerIsTaken, "a patient is back";
    finds_x5582: NewKeyWaitsForAnswers, "the key and the answer wait";
    finds_a_key_that_skips_a_hospital_which_confirms: NewKeySkipsWhoeverIsAwaited, "rows that share a key are read";
    finds_s6120: NewDisksForgetSteps, "new disks change what is due";
    finds_s6260: NewDisksForgetLosses, "new disks change what is due";
    finds_s6267: GivingUpNamesSomebody, "a patient is back";
    finds_s6620: RebuiltPartyNeedsBothOthers, "new disks change what is due";
    finds_u2: LateReportStopsNoQuery, " is back";
    finds_u4: ListIsKnownByNameAlone, "a sound list is ended unasked";
    finds_an_answer_without_a_lost_list_s_patients: AnswerLacksFormerPatients, "an erased row is back";
    finds_a_rebuilt_party_that_asks_again: RebuiltPartyAsksNobody, "new disks change what is due";
}
