//! A refresh makes a hospital's rows exactly those of one full export. `crates/store/README.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use trefoil_schema::Schema;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::{Stamp, Superseded, check_name};
use trefoil_store::{BatchKind, Digest, OptOuts, Refresh};
use trefoil_wire::Profile;

use super::matches::{self, Matches};
use super::naming::Namings;
use super::party::{Conversation, Offer};
use super::receipts::Details;
use super::resume_token::ResumeToken;
use super::sharing::{Input, SharedBatch};
use super::stale::{self, Earlier};
use super::start::Start;
use super::{Done, Duplicates, Failure, Hospital, Progress, Workspace, verdict};
use crate::files::{Action, Export};
use crate::notes::Notes;

/// All that a hospital has now.
#[derive(Clone)]
pub struct FullExport {
    /// The rows of every table.
    pub tables: Export,
    /// The patients who have withdrawn. It may name none.
    pub opt_outs: Option<Export>,
    /// The names of the opt-out lists that are no longer to apply.
    pub ends: BTreeSet<String>,
    /// It is there if a person sends this as the answer to a restore or a loss.
    pub answering: Option<super::Answering>,
}

impl FullExport {
    /// Fails unless it has a source for each table of `schema`, and only adds rows.
    pub fn check_tables(&self, schema: &Schema) -> Result<(), Failure> {
        if self.tables.replaces.is_some()
            || self.tables.actions().iter().any(|it| !matches!(it, Action::Insert(_)))
        {
            return Err(Failure::Refused("a refresh has whole tables, and no corrections".into()));
        }
        let lacking = schema.tables.iter().filter(|table| self.tables.actions_on(table).next().is_none());
        match &Vec::from_iter(lacking.map(|table| &*table.name))[..] {
            [] => Ok(()),
            names => Err(Failure::Refused(format!(
                "a refresh names every table, and this one lacks {}. If you have no rows there, give a file with only \
                 its header, or a query without rows",
                names.join(", ")
            ))),
        }
    }
}

/// A refresh that all three parties have acknowledged.
pub struct Refreshed {
    /// Its batch of rows.
    pub rows: Done,
    /// Its opt-out list, if that names anybody.
    pub list: Option<Done>,
    /// How many patients of that list have rows in the export.
    pub matches: Option<Matches>,
}

/// One of the two batches of a refresh, ready to be sent.
struct Part {
    /// A connection carries one batch at a time.
    hospital: Hospital,
    input: Input,
    shared: SharedBatch,
    earlier: Earlier,
}

/// Puts `export` in the place of all the hospital's batches, in one change. It is safe to repeat, as an upload is.
pub async fn refresh(
    profile: &Profile,
    saved: Option<&Notes>,
    name: &str,
    export: FullExport,
    duplicates: Duplicates,
    workspace: &Workspace,
    progress: impl Fn(Progress) + Sync,
) -> Result<Refreshed, Failure> {
    let hospital = Hospital::new(profile).map_err(verdict::undecided)?;
    let mut start = Start::note(saved, &hospital.batch_name(name)?)?;
    let refreshed = async {
        let place = start.take_place(&hospital).await?;
        let asked = hospital.admit_refresh(saved, name, &export).await?;
        let schema = hospital.schema_for(&hospital.batch_name(name)?, &export.tables).await?;
        if let Err(refusal) = export.check_tables(&schema.version.schema) {
            // A refresh that is in adds nothing, and may be older than a table.
            let input =
                Input::new(profile, hospital.batch_name(name)?, export.tables.clone(), workspace, &schema);
            hospital.earlier(&input).await?.has(name).then_some(()).ok_or(refusal)?;
        }
        let list_name = Refresh::list_name(name);
        export
            .ends
            .iter()
            .chain(export.opt_outs.as_ref().map(|_| &list_name))
            .try_for_each(|it| check_name(it))?;
        let prepare = async |name: &str, export: &Export| {
            let hospital = Hospital::new(profile)?;
            let input = Input::new(profile, hospital.batch_name(name)?, export.clone(), workspace, &schema);
            let input = hospital.as_first_read(input).await?;
            let (shared, earlier) =
                hospital.parties[PROPOSER].announcing(hospital.prepare(&input, &progress)).await?;
            Ok::<_, Failure>(Part { hospital, input, shared, earlier })
        };
        let mut rows = prepare(name, &export.tables).await?;
        // The list is read last, so it has whoever withdraws while the tables are read.
        let mut list = match &export.opt_outs {
            Some(opt_outs) => {
                Some(prepare(&list_name, opt_outs).await.inspect_err(|_| rows.shared.resume_token.spend())?)
            }
            None => None,
        };
        if let Some(empty) = list.take_if(|it| it.shared.is_empty()) {
            empty.shared.resume_token.spend();
        }
        let parts = || [&rows].into_iter().chain(&list);
        // An earlier try's list may still wait, and gives way to this one's.
        let (mut namings, mut ends) = (Namings::new(&hospital, &schema), export.ends.clone());
        ends.insert(list_name.clone());
        let checked = async {
            for part in parts() {
                namings.check(&part.input, &part.shared, &part.earlier, Some(&ends)).await?;
                part.check(duplicates)?;
            }
            match rows.earlier.has(name) {
                true => Ok(()),
                false => hospital.check_not_shrunk(saved, &rows.input, &rows.shared).await,
            }
        };
        let checked = checked.await;
        if matches!(checked, Err(Failure::Refused(_))) {
            parts().for_each(|part| part.shared.resume_token.spend());
        }
        checked?;
        super::shrinking::note_rows(saved, &rows.shared);
        let count = |list: &Part| {
            matches::in_export((&rows.shared, &rows.input.schema), (&list.shared, &list.input.schema))
        };
        let matches = list.as_ref().map(count).transpose().map_err(super::cannot_compare)?;
        let list_input = list.as_ref().map(|part| part.input.clone());

        let refresh = Refresh {
            name: name.to_owned(),
            after: place.after,
            contents: Digest::of(
                "trefoil refresh",
                &Vec::from_iter(parts().map(|it| it.shared.batch.content)),
            ),
            opt_outs: match (&export.opt_outs, &list) {
                (None, _) => OptOuts::Unstated,
                (Some(_), None) => OptOuts::Empty,
                (Some(_), Some(_)) => OptOuts::Listed,
            },
            ends: export.ends.clone(),
        };
        for part in [&mut rows].into_iter().chain(&mut list) {
            part.shared.batch.refresh = Some(refresh.clone());
        }
        hospital.hide_key_of(&mut rows.shared, &rows.input).await?;
        hospital.announce_answer(asked.as_ref(), &export, &refresh).await?;
        let kept_lists = rows.earlier.standing_lists().map(|count| count.saturating_sub(refresh.ends.len()));
        progress(Progress::StandingLists(kept_lists));

        let tokens =
            Vec::from_iter([&rows].into_iter().chain(&list).map(|it| it.shared.resume_token.clone()));
        let sent = async {
            let latest = hospital.earlier(&rows.input).await?;
            let stamp = hospital.stamp_for(&rows.shared, &rows.input, Some(place), &latest).await?;
            let send_list = async {
                let Some(list) = list else { return Ok(None) };
                list.send(stamp, saved, &|_| ()).await.map(Some)
            };
            try_join(rows.send(stamp, saved, &progress), send_list).await
        };
        let sent = sent.await;
        if !matches!(sent, Err(Failure::Unavailable(_))) {
            tokens.iter().for_each(ResumeToken::spend);
        }
        let (rows, mut list) = sent?;
        if let Some((list, input)) = list.as_mut().zip(list_input) {
            hospital.check_reach(&list.acknowledgment.receipt.name, &schema).await?;
            list.missed = namings.missed_by(&list.acknowledgment.receipt, &input).await?;
        }
        Ok(Refreshed { rows, list, matches })
    };
    let refreshed = refreshed.await;
    start.end(&hospital, &refreshed).await;
    refreshed.map_err(verdict::undecided)
}

impl Part {
    /// Its rows meet no earlier ones, so they are compared only with each other. A part that is in adds nothing.
    fn check(&self, duplicates: Duplicates) -> Result<(), Failure> {
        let Self { input, shared, earlier, .. } = self;
        if earlier.has(&input.name.name) {
            return Ok(());
        }
        match (&shared.bad_keys, duplicates) {
            (Some(problem), _) => Err(Failure::Refused(problem.to_string())),
            (None, Duplicates::Refuse) => stale::check_no_copies(&shared.portions),
            (None, Duplicates::Allow) => Ok(()),
        }
    }

    async fn send(
        self,
        stamp: Stamp,
        saved: Option<&Notes>,
        progress: &(impl Fn(Progress) + Sync),
    ) -> Result<Done, Failure> {
        let (hospital, input, shared) = (self.hospital, self.input, Arc::new(self.shared));
        let ended = shared.batch.refresh.iter().flat_map(|it| it.ends.clone()).collect();
        let details = Details { is_list: shared.batch.kind == BatchKind::Patients, replaced: None, ended };
        let outcomes = hospital.submit(&shared, Offer::At(stamp), None, None, progress).await;
        let receipts = hospital.receipts_after(outcomes, &shared, &input, progress).await?;
        let acknowledgment = hospital.acknowledgment_of(receipts, shared, input).await?;
        Ok(Done::new(acknowledgment, details, saved))
    }
}

/// The batches that two parties call superseded, by name, with what two say of each.
pub async fn superseded(profile: &Profile) -> Result<BTreeMap<String, Superseded>, Failure> {
    let hospital = Hospital::new(profile)?;
    let said = try_join_all(hospital.parties.iter().map(Conversation::superseded)).await?;
    let by_name = |all: Vec<Superseded>| BTreeMap::from_iter(all.into_iter().map(|it| (it.name.clone(), it)));
    let said = Vec::from_iter(said.into_iter().map(by_name));
    let seconded = |word: &Superseded| {
        let all = said.iter().filter_map(|it| it.get(&word.name)).filter(|it| it.snapshot == word.snapshot);
        let two_say = |holds: &dyn Fn(&Superseded) -> bool| all.clone().filter(|it| holds(it)).count() > 1;
        let mut deletions = all.clone().filter_map(|it| it.deleted_in);
        let deleted_in = deletions.find(|&number| two_say(&|it| it.deleted_in == Some(number)));
        two_say(&|_| true).then(|| Superseded {
            is_lost: two_say(&|it| it.is_lost),
            deleted_in,
            ..word.clone()
        })
    };
    Ok(said.iter().flat_map(BTreeMap::values).filter_map(seconded).map(|it| (it.name.clone(), it)).collect())
}
