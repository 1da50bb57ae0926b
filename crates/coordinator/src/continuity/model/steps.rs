//! What the hospital, its scheduled job, the operators and the parties can do after a disaster.

use std::collections::BTreeSet;

use trefoil_store::Digest;
use trefoil_store::recovery::{Answer, Due, Loss, Lost, Question, StatedChange, Step};

use super::Flaw;
use super::log::{Batch, Log, PATIENTS, Patients, Rows};
use crate::continuity::{HospitalRecord, Kind, Knowledge, Situation, Standing};

/// What has really happened.
#[derive(Debug)]
pub(super) struct Disaster<'a> {
    pub(super) truth: &'a Log,
    /// The backups have this snapshot.
    pub(super) cut: u64,
    /// If so, two parties have gone back, and the third has the log. Another hospital has then lost a batch too.
    pub(super) spares_a_party: bool,
    /// What each of the hospital's machines has to report.
    pub(super) machines: [Vec<Loss>; 2],
    /// False if some command was interrupted, and has left no receipt.
    pub(super) has_all_receipts: bool,
    pub(super) flaw: Option<Flaw>,
}

/// One step of anybody's. The numbers are those of a machine or a party.
#[derive(Clone, Copy)]
pub(super) enum Move {
    Report(usize),
    Name(usize),
    Sign(usize),
    Reopen(usize),
    LeaveOut,
    Confirm {
        reached: usize,
    },
    ConfirmWhatIsListed,
    Answer(OptOuts),
    BringNewKey,
    /// The batch with this place in the advice.
    Withdraw(usize),
    Surprise(Surprise),
}

/// What a person gives with the refresh that is printed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OptOuts {
    AsPrinted,
    /// Only those who have opted out now, and `--give-up-snapshots`.
    GivingUpSnapshots,
    /// By mistake, a file with only its header.
    Nobody,
    /// Both of those.
    NobodyAndGivingUp,
}

/// A change of the schema that the restore has undone. It gains a key that the backups' rows share, and answers need it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NewKey {
    None,
    Waits,
    InForce { unchecked_up_to: u64 },
}

#[derive(Clone, Copy)]
pub(super) enum Surprise {
    ScheduledJob,
    NewList,
    Restore,
    RestoreOfFirstBackups,
    /// The parties lose their keys too, so none knows its own deposit.
    Rebuild,
    RebuildBesideLiar,
}

impl Move {
    pub(super) fn all() -> Vec<Self> {
        use OptOuts::*;
        use Surprise::*;
        let of_each = |at| {
            [
                Self::Report(at),
                Self::Name(at),
                Self::Sign(at),
                Self::Reopen(at),
                Self::Confirm { reached: at + 1 },
                Self::Withdraw(at),
            ]
        };
        let others = [Self::LeaveOut, Self::ConfirmWhatIsListed, Self::BringNewKey];
        let answers = [AsPrinted, GivingUpSnapshots, Nobody, NobodyAndGivingUp].map(Self::Answer);
        let surprises = [ScheduledJob, NewList, Restore, RestoreOfFirstBackups, Rebuild, RebuildBesideLiar]
            .map(Self::Surprise);
        (0..2).flat_map(of_each).chain(others).chain(answers).chain(surprises).collect()
    }
}

/// What one party keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Keeper {
    pub(super) record: HospitalRecord,
    pub(super) gaps: BTreeSet<Digest>,
    /// Whether its operator has named the hospital, and whether it has signed the empty refresh.
    has_named: bool,
    has_signed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct State {
    pub(super) log: Log,
    /// The first stands for two parties.
    pub(super) parties: [Keeper; 2],
    pub(super) has_reported: [bool; 2],
    /// What the hospital's own records show.
    last_change: StatedChange,
    /// The patients who have opted out, and those who were only named for a retained snapshot's sake.
    pub(super) opt_outs: Patients,
    pub(super) former: Patients,
    /// Whether a person has stated a change that was not the last, and was believed.
    pub(super) was_misled: bool,
    /// Whether the last answer's opt-outs named nobody, although no list in force has some who have opted out.
    pub(super) has_named_nobody: bool,
    /// The lists that such an answer was asked about, and has given up.
    pub(super) waived: BTreeSet<String>,
    pub(super) new_key: NewKey,
    /// Whether a person's answer has exited 0, and nothing has been lost or reported since.
    has_answered: bool,
    pub(super) has_given_up: bool,
    /// Whether the other hospital's refresh waits for this one's lost batches.
    other_waits: bool,
    /// How many more of each [`Surprise`] may happen in all.
    surprises: u8,
}

impl State {
    pub(super) fn now(&self, party: usize) -> Situation {
        self.log.situation(self.parties[party].gaps.clone())
    }

    pub(super) fn is_awaited(&self) -> bool {
        (0..2).any(|at| self.parties[at].record.is_awaited(&self.now(at)))
    }

    fn questions(&self) -> [Question; 2] {
        [0, 1].map(|at| self.parties[at].record.question(&self.now(at), &self.log.lost_lists()))
    }

    /// What `trefoil batches` prints.
    pub(super) fn advice(&self) -> Question {
        let [two, one] = self.questions();
        Question::agreed(&[two.clone(), two, one])
    }

    /// Whether each party takes it.
    fn tell(&mut self, take: impl Fn(usize, &mut HospitalRecord, &Situation) -> bool) -> bool {
        let taken = [0, 1].map(|at| {
            let now = self.now(at);
            take(at, &mut self.parties[at].record, &now)
        });
        taken == [true; 2]
    }

    /// Follows each entry of the hospital's.
    fn note_change(&mut self) {
        self.last_change = self.log.last_change();
        self.parties.iter_mut().for_each(|it| it.has_signed = false);
    }
}

impl Disaster<'_> {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn start(&self, surprises: u8) -> State {
        let mut state = State {
            log: if self.spares_a_party {
                self.truth.with_shares_up_to(self.cut)
            } else {
                self.truth.up_to(self.cut)
            },
            parties: Default::default(),
            has_reported: self.machines.each_ref().map(Vec::is_empty),
            last_change: self.truth.last_change(),
            opt_outs: self.truth.opt_outs(),
            former: [].into(),
            was_misled: false,
            has_named_nobody: false,
            waived: [].into(),
            new_key: NewKey::None,
            has_answered: false,
            has_given_up: false,
            other_waits: self.spares_a_party,
            surprises,
        };
        state.log.time_s += 10;
        let restored = state.parties.iter_mut().take(if self.spares_a_party { 1 } else { 2 });
        restored.zip(1..).for_each(|(party, name)| _ = party.gaps.insert(Digest([name; 32])));
        state
    }

    /// The warehouse still has the rows of those who have opted out.
    fn export(&self) -> Rows {
        let opted_out = self.truth.opt_outs().into_iter().map(|patient| (patient, 0));
        self.truth.newest().into_iter().chain(opted_out).collect()
    }

    pub(super) fn report(&self, state: &mut State, machine: usize) {
        let was_awaited = state.is_awaited();
        for at in [1, 0] {
            let now = state.now(at);
            state.parties[at].record.note_losses(&self.machines[machine], &now);
        }
        let [two, one] = [0, 1].map(|at| state.parties[at].record.open_losses(&state.now(at)));
        assert_eq!(two, one, "one party passes over a loss: {self:?} {state:?}");
        state.has_reported[machine] = true;
        state.has_answered &= was_awaited || !state.is_awaited();
    }

    /// The command may be interrupted when only the first `reached` of the parties have it.
    fn confirm(&self, state: &mut State, last: StatedChange, reached: usize) {
        let was_asked = state.advice().dues.contains(&Due::ConfirmOrRefresh);
        let before = state.parties.clone();
        let is_taken = state.tell(|at, record, now| at < reached && record.confirm(&last, now).is_ok());
        state.has_answered |= is_taken && was_asked;
        state.was_misled |= state.parties != before && last != state.last_change;
    }

    /// Runs the refresh that is printed. Returns false if it has to wait.
    pub(super) fn answer(&self, state: &mut State, given: OptOuts) -> bool {
        let (Question { mut ends, mut lists, .. }, questions) = (state.advice(), state.questions());
        let (refresh, mut opt_outs) = (state.log.next_identity(), state.opt_outs.clone());
        if matches!(given, OptOuts::Nobody | OptOuts::NobodyAndGivingUp) {
            opt_outs.clear();
            lists.retain(|_| !self.has(Flaw::EmptyAnswerIsTaken));
        }
        if given == OptOuts::Nobody && !lists.is_empty()
            || state.new_key == NewKey::Waits && state.is_awaited()
        {
            return false;
        }
        let gives_up_snapshots = matches!(given, OptOuts::GivingUpSnapshots | OptOuts::NobodyAndGivingUp);
        let waived = if given == OptOuts::NobodyAndGivingUp { lists.clone() } else { [].into() };
        let lists = if gives_up_snapshots { [].into() } else { lists };
        let is_taken = state.tell(|at, record, now| {
            let answer =
                Answer { code: questions[at].code, refresh, lists: lists.clone(), gives_up_snapshots };
            record.announce(&answer, now).is_ok() && record.admit(record.step_of(refresh, now), now)
        });
        assert!(is_taken, "the printed answer is refused: {self:?} {state:?}");
        let all = self.truth.batches.iter().chain(&state.log.batches);
        let named = Patients::from_iter(
            all.filter(|it| lists.contains(&it.logged.name)).flat_map(|it| it.patients.clone()),
        );
        state.former.extend(&named - &opt_outs);
        opt_outs.extend(named.into_iter().filter(|_| !self.has(Flaw::AnswerLacksFormerPatients)));
        if self.has(Flaw::ListIsKnownByNameAlone) {
            let reported = (0..2).filter(|&it| state.has_reported[it]).flat_map(|it| &self.machines[it]);
            let names = reported.filter_map(|it| match &it.change {
                Lost::Withdrawal(name) => Some(name.clone()),
                _ => None,
            });
            ends.extend(names);
        }
        opt_outs.extend((gives_up_snapshots && self.has(Flaw::GivingUpNamesSomebody)).then_some(u8::MAX));
        let mut log = state.log.clone();
        log.refresh(Kind::Refresh(refresh), self.export(), opt_outs, &ends);
        let is_ended = |it: &&Batch| ends.contains(&it.logged.name) && !it.is_lost;
        let is_new = |it: &Batch| it.logged.time_s > self.truth.time_s;
        assert!(
            !state.log.live().filter(is_ended).any(is_new),
            "a sound list is ended unasked: {self:?} {state:?}"
        );
        if log.has_live_loss() {
            return false;
        }
        (state.log, state.has_answered, state.was_misled) = (log, true, false);
        state.has_named_nobody = !state.opt_outs.is_subset(&state.log.opt_outs());
        state.has_given_up |= gives_up_snapshots;
        state.waived.extend(waived);
        state.note_change();
        true
    }

    pub(super) fn withdraw(&self, state: &mut State, name: &str) {
        if state.tell(|_, record, now| record.admit(Step::Withdrawal, now)) && !state.log.has_live_loss() {
            state.log.next().withdraw(name);
            state.note_change();
        }
    }

    /// The scheduled refresh has only that day's opt-outs, and there are none.
    fn run_job(&self, state: &mut State) {
        let refresh = state.log.next_identity();
        self.report(state, 0);
        let questions = state.questions();
        let is_admitted = state.tell(|at, record, now| {
            if self.has(Flaw::AnyRefreshAnswers) {
                _ = record.announce(&Answer { code: questions[at].code, refresh, ..Answer::default() }, now);
            }
            record.admit(record.step_of(refresh, now), now)
        });
        let mut log = state.log.clone();
        log.refresh(Kind::Refresh(refresh), self.export(), [].into(), &[].into());
        if is_admitted && !log.has_live_loss() {
            state.log = log;
            state.note_change();
        }
    }

    /// Another patient opts out, in a list that happens to take the name of a lost one.
    fn send_list(&self, state: &mut State) {
        let mut lost = self
            .truth
            .batches
            .iter()
            .map(|it| &it.logged)
            .filter(|it| it.added > state.log.head.min(self.cut));
        let name = lost.find(|it| it.kind == Kind::List && !self.spares_a_party).map_or("new", |it| &it.name);
        let is_free = state.log.batches.iter().all(|it| it.logged.name != name);
        if is_free && !state.log.has_live_loss() && state.tell(|_, record, now| record.admit(Step::List, now))
        {
            state.log.next().add(name.into(), Kind::List, [].into(), [PATIENTS[1]].into());
            state.opt_outs.insert(PATIENTS[1]);
            state.note_change();
        }
    }

    /// All three go back: to backups that were just taken, or to the first ones. The recovery has left no receipts.
    fn restore_again(&self, state: &mut State, to_first_backups: bool) {
        if to_first_backups {
            let first = self.start(0);
            state.log = Log { time_s: state.log.time_s, ..first.log };
            (state.parties, state.has_reported) = (first.parties, first.has_reported);
            (state.was_misled, state.has_named_nobody) = (false, false);
            (state.former, state.waived) = Default::default();
            if state.new_key != NewKey::None {
                state.new_key = NewKey::Waits;
            }
        }
        state.log.time_s += 10;
        state.has_answered = false;
        for (party, name) in state.parties.iter_mut().zip(3..) {
            party.gaps.insert(Digest([name + 2 * state.surprises; 32]));
            (party.has_named, party.has_signed) = (false, false);
        }
    }

    pub(super) fn name(&self, state: &mut State, party: usize) {
        let is_refused = self.has(Flaw::NamingAwaitsOtherHospitals) && state.other_waits;
        state.parties[party].has_named |= !is_refused;
    }

    /// The lists that the empty refresh would end, unless it has nothing to take out.
    fn leaving_out(&self, state: &State) -> Option<BTreeSet<String>> {
        let lost = state.log.live().filter(|it| it.is_lost && it.logged.kind == Kind::List);
        let ends = BTreeSet::from_iter(
            lost.map(|it| it.logged.name.clone()).filter(|_| !self.has(Flaw::LostListsStay)),
        );
        (state.now(0).has_rows() || !ends.is_empty()).then_some(ends)
    }

    fn sign(&self, state: &mut State, party: usize) {
        if state.parties[party].has_named && self.leaving_out(state).is_some() {
            let now = state.now(party);
            let is_awaited = state.parties[party].record.leave_out(&now) || state.is_awaited();
            state.parties[party].has_signed |= is_awaited || self.has(Flaw::SignsWhatWasQueued);
        }
    }

    fn leave_out(&self, state: &mut State) {
        let is_signed = state.parties.iter().all(|it| it.has_signed);
        let Some(ends) = self.leaving_out(state).filter(|_| is_signed) else { return };
        assert!(!state.has_answered, "a hospital that has answered is left out: {self:?} {state:?}");
        let mut log = state.log.clone();
        log.refresh(Kind::LeftOut, [].into(), [].into(), &ends);
        if !log.has_live_loss() {
            state.log = log;
            state.parties.iter_mut().for_each(|it| it.has_signed = false);
        }
    }

    fn reopen(&self, state: &mut State, at: usize) {
        let (now, party) = (state.now(at), &state.parties[at]);
        let is_dealt_with = match party.has_named {
            true => !state.is_awaited() || self.leaving_out(state).is_none(),
            false => party.record.dues(&now).is_empty(),
        };
        if is_dealt_with && !state.other_waits && !state.log.has_live_loss() {
            state.parties[at].record.outlast_restores(&now);
            state.parties[at].gaps.clear();
        }
    }

    /// Whether the hospital has refreshed since the backups, which may have taken repeated keys away.
    pub(super) fn may_undo_new_key(&self) -> bool {
        let is_lost_refresh =
            |it: &Batch| matches!(it.logged.kind, Kind::Refresh(_)) && it.logged.added > self.cut;
        !self.spares_a_party && self.truth.batches.iter().any(is_lost_refresh)
    }

    pub(super) fn bring_new_key(&self, state: &mut State) {
        let is_skipped = |at: usize| match self.flaw {
            Some(Flaw::NewKeyWaitsForAnswers) => false,
            Some(Flaw::NewKeySkipsWhoeverIsAwaited) => state.parties[at].record.is_awaited(&state.now(at)),
            _ => state.parties[at].record.must_refresh(&state.now(at)),
        };
        let is_shared = state.log.live().any(|it| it.logged.has_rows() && it.logged.added <= self.cut);
        if state.new_key == NewKey::Waits && (!is_shared || (0..2).all(is_skipped)) {
            state.new_key = NewKey::InForce { unchecked_up_to: self.cut };
        }
    }

    /// What follows without anybody's doing.
    fn keep_up(&self, state: &mut State) {
        state.other_waits &= state.log.has_live_loss();
        for (name, is_unerased) in state.log.lost_lists() {
            let is_replaced = (0..2).all(|at| state.parties[at].record.has_replaced(&name, &state.now(at)));
            let list = state.log.batches.iter_mut().find(|it| it.logged.name == name).unwrap();
            let may_go = !is_unerased || is_replaced && !self.has(Flaw::EndedListIsKept);
            list.logged.is_stored = list.logged.is_live() || !may_go;
        }
    }

    /// Each party takes each step that it can.
    pub(super) fn let_parties_work(&self, state: &mut State) {
        (0..2).for_each(|party| self.sign(state, party));
        self.leave_out(state);
        self.bring_new_key(state);
        self.keep_up(state);
        (0..2).for_each(|party| self.reopen(state, party));
    }

    /// The state after this move, if it is possible and changes anything.
    pub(super) fn after(&self, state: &State, chosen: Move) -> Option<State> {
        let mut next = state.clone();
        match chosen {
            Move::Report(machine) => self.report(&mut next, machine),
            Move::Name(party) => self.name(&mut next, party),
            Move::Sign(party) => self.sign(&mut next, party),
            Move::Reopen(party) => self.reopen(&mut next, party),
            Move::LeaveOut => self.leave_out(&mut next),
            Move::Confirm { reached } => self.confirm(&mut next, state.last_change.clone(), reached),
            Move::ConfirmWhatIsListed => self.confirm(&mut next, state.log.last_change(), 2),
            Move::Answer(OptOuts::GivingUpSnapshots | OptOuts::NobodyAndGivingUp)
                if state.advice().lists.is_empty() => {}
            Move::Answer(given) if state.advice().takes_refresh() => _ = self.answer(&mut next, given),
            Move::BringNewKey => self.bring_new_key(&mut next),
            Move::Withdraw(place) => self.withdraw(&mut next, state.advice().withdrawals().nth(place)?),
            Move::Surprise(surprise) if state.surprises > 0 => {
                let is_ready = || self.read(state, state.log.head).is_some();
                match surprise {
                    Surprise::ScheduledJob => self.run_job(&mut next),
                    Surprise::NewList => self.send_list(&mut next),
                    Surprise::Restore => self.restore_again(&mut next, false),
                    Surprise::RestoreOfFirstBackups if !self.spares_a_party => {
                        self.restore_again(&mut next, true)
                    }
                    Surprise::Rebuild if is_ready() => self.rebuild(&mut next, false),
                    Surprise::RebuildBesideLiar if is_ready() => self.rebuild(&mut next, true),
                    _ => {}
                }
                next.surprises -= u8::from(next != *state);
            }
            _ => {}
        }
        self.keep_up(&mut next);
        (next != *state).then_some(next)
    }

    /// What a party tells the others.
    fn told(&self, record: &HospitalRecord, now: &Situation) -> Knowledge {
        let knowledge = record.knowledge(now);
        match self.flaw {
            Some(Flaw::NewDisksForgetSteps) => Knowledge { restore: None, ..knowledge },
            Some(Flaw::NewDisksForgetLosses) => Knowledge { losses: [].into(), ..knowledge },
            Some(Flaw::RebuiltPartyAsksNobody) => Knowledge { answers: Vec::new(), ..knowledge },
            _ => knowledge,
        }
    }

    /// The parties replace their disks in turn, each after the others' scrubs. No machine reports anything meanwhile.
    /// A liar keeps no deposit, knows of no loss or answer, and would take a statement for any restore.
    fn rebuild(&self, state: &mut State, has_liar: bool) {
        let asked = |state: &State| Question { code: Digest::default(), ..state.advice() };
        let (before, was_awaited, now) = (asked(state), state.is_awaited(), state.now(0));
        let peers = |honest: Knowledge, third: Knowledge| {
            let lenient = honest
                .restore
                .map(|(name, _)| (name, Standing::Awaited { since: now.head, may_confirm: true }));
            [if has_liar { Knowledge { restore: lenient, ..Knowledge::default() } } else { third }, honest]
        };
        for _ in 0..2 {
            let [two, one] = state.parties.each_ref().map(|it| self.told(&it.record, &now));
            state.parties[0].record.learn_from(peers(one.clone(), two).each_ref(), &now);
            let two = self.told(&state.parties[0].record, &now);
            state.parties[1] = Keeper::default();
            if has_liar && !self.has(Flaw::RebuiltPartyNeedsBothOthers) {
                state.parties[1].record.absorb(one, &now);
            }
            state.parties[1].record.learn_from(peers(two.clone(), two).each_ref(), &now);
            assert!(
                was_awaited || !state.is_awaited(),
                "new disks change what is due, since catching up needs an answer: {self:?} {state:?}"
            );
            state.parties.swap(0, 1);
        }
        assert_eq!(asked(state), before, "new disks change what is due: {self:?} {state:?}");
    }
}
