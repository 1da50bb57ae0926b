//! Whether a change names patients as the hospital's stored batches do. `journal/token-keys.md` has the argument.
//!
//! **The invariant.** Take a list, a stored batch of its hospital, and a table of that batch. Either both name that table's
//! patients in one column and under one key, or the later of the two has said that they do not. A later list takes effect
//! on the other rows, and reports no erasure. Later rows are refused.
//!
//! The verdict rests on what every enrolment can learn from the parties: each batch's schema, filled tables and key.

mod rules;
#[cfg(test)]
mod tests;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rules::{Holdings, Sent, State};
use trefoil_schema::{Schema, TokenCheck};
use trefoil_store::upload::{Failure, Receipt, StoredBatch, Superseded};
use trefoil_store::{BatchKind, RecordedSchema, SchemaId};

use super::Hospital;
use super::receipts::is_list;
use super::sharing::{Input, SharedBatch};
use super::shrinking::Logged;
use super::stale::Earlier;
use super::token_key::{PublicKey, SentUnder};

/// Compares one command with the stored batches. It fetches each of their schemas once.
pub(super) struct Namings<'a> {
    hospital: &'a Hospital,
    newest: Arc<Schema>,
    schemas: BTreeMap<SchemaId, Arc<Schema>>,
}

impl<'a> Namings<'a> {
    pub fn new(hospital: &'a Hospital, newest: &RecordedSchema) -> Self {
        let schema = &newest.version.schema;
        Self { hospital, newest: schema.clone(), schemas: [(newest.id, schema.clone())].into() }
    }

    /// Fails if a batch must not be sent. A part of a refresh comes with the lists that the refresh `ends`.
    /// A batch that is in adds nothing, and may have to be sent again.
    ///
    /// Returns true if the key of some stored rows is only presumed.
    pub async fn check(
        &mut self,
        input: &Input,
        shared: &SharedBatch,
        earlier: &Earlier,
        ends: Option<&BTreeSet<String>>,
    ) -> Result<bool, Failure> {
        if earlier.has(&input.name.name) {
            return Ok(false);
        }
        let holdings = self.holdings(input, earlier).await?;
        let new = Sent {
            name: input.name.name.clone(),
            schema: self.schema(input.schema_id).await?,
            filled: shared.batch.manifest.sizes.filled_tables(),
            key: SentUnder::SameKey,
            state: State::Current,
        };
        let verdict = match input.export.kind() {
            BatchKind::Patients => holdings.check_list(&new.schema, ends.is_some()),
            _ => holdings.check_rows(&new, input.export.replaces.as_ref(), ends),
        };
        verdict.map(|()| holdings.has_unknown_key()).map_err(Failure::Refused)
    }

    /// What to tell the hospital if a `list` that is in does not reach all its stored rows. It asks the parties afresh,
    /// since batches may have come while the list was on its way.
    pub async fn missed_by(&mut self, list: &Receipt, input: &Input) -> Result<Option<String>, Failure> {
        let missed = async {
            let (earlier, schema) = (self.hospital.earlier(input).await?, self.schema(list.schema).await?);
            Ok::<_, Failure>(self.holdings(input, &earlier).await?.missed_by(&list.name.name, &schema))
        };
        let unknown = |why| format!("{} is in, but its reach is not known: {why}", list.name);
        missed.await.map_err(unknown).map_err(Failure::Unavailable)
    }

    async fn holdings<'i>(&mut self, input: &'i Input, earlier: &Earlier) -> Result<Holdings<'i>, Failure> {
        let (dialect, mut batches) = (&input.export.dialect, Vec::new());
        for (stored, state) in agreed_batches(earlier) {
            if stored.name != input.name.name {
                let schema = self.schema(stored.schema).await?;
                let key = SentUnder::read(stored.nonce, &schema, &input.profile, dialect);
                let (name, filled) = (stored.name.clone(), stored.filled.clone());
                batches.push(Sent { name, schema, filled, key, state });
            }
        }
        let has_no_known_key = |batch: &Sent| matches!(batch.key, SentUnder::NoKey | SentUnder::Unknown);
        let first_check = match self.newest.token_check.is_some() && batches.iter().any(has_no_known_key) {
            true => self.first_check(earlier).await?,
            false => None,
        };
        let is_doubtful = |it: &Sent| {
            it.is_list()
                && it.key == SentUnder::Unknown
                && ![None, first_check].contains(&it.schema.token_check)
        };
        if batches.iter().any(is_doubtful) {
            let log = self.hospital.agreed_batches(&input.profile).await?;
            let superseded = super::superseded(&input.profile).await?;
            for list in batches.iter_mut().filter(|it| is_doubtful(it)) {
                if let Some(check) = only_possible_key(&list.name, &log, &superseded) {
                    list.key = SentUnder::comparing(PublicKey::Checked(check), PublicKey::of(dialect));
                }
            }
        }
        Ok(Holdings { dialect, newest: self.newest.clone(), first_check, batches })
    }

    /// The first check value that the operators have signed.
    async fn first_check(&mut self, earlier: &Earlier) -> Result<Option<TokenCheck>, Failure> {
        let said =
            BTreeSet::from_iter(earlier.at_stake.iter().flat_map(|word| word.versions.iter().flatten()));
        for id in said {
            if earlier.two_say(|word| word.versions.iter().flatten().any(|version| version == id))
                && let Some(check) = self.schema(*id).await?.token_check
            {
                return Ok(Some(check));
            }
        }
        Ok(None)
    }

    async fn schema(&mut self, id: SchemaId) -> Result<Arc<Schema>, Failure> {
        Ok(match self.schemas.entry(id) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(place) => {
                place.insert(self.hospital.schemas.record(id).await?.version.schema).clone()
            }
        })
    }
}

/// Release 0.4.0 sent a list under the key of its schema, or else under that of the hospital's stored rows. So this is
/// the key of the list with this `name`, unless rows under another were stored when it went in.
fn only_possible_key(
    name: &str,
    log: &[Logged],
    superseded: &BTreeMap<String, Superseded>,
) -> Option<TokenCheck> {
    let list = log.iter().find(|it| it.receipt.name.name == name)?;
    let may_have_met = |it: &&Logged| {
        let discarded = superseded.get(&it.receipt.name.name).and_then(|it| it.deleted_in);
        let deleted_in = discarded.or(it.receipt.fate.withdrawn.map(|it| it.number));
        !is_list(&it.receipt, &it.schema)
            && deleted_in.is_none_or(|end| end >= list.receipt.fate.added.number)
    };
    let check = list.schema.token_check;
    let mut met =
        log.iter().filter(may_have_met).filter(|it| it.receipt.schema.version <= list.receipt.schema.version);
    check.filter(|_| met.all(|it| it.schema.token_check == check))
}

/// The batches on which two parties agree. One party alone can neither hide a batch, nor call a list ended.
fn agreed_batches(earlier: &Earlier) -> impl Iterator<Item = (&StoredBatch, State)> {
    let mut said = BTreeMap::<_, Vec<&StoredBatch>>::new();
    for word in &earlier.at_stake {
        let own = word.stored.iter().flatten().map(|it| ((&it.name, it.nonce, it.schema, &it.filled), it));
        for (facts, batch) in BTreeMap::from_iter(own) {
            said.entry(facts).or_default().push(batch);
        }
    }
    said.into_values().filter(|words| words.len() >= 2).map(|words| {
        let two_say = |holds: fn(&StoredBatch) -> bool| words.iter().filter(|word| holds(word)).count() >= 2;
        let state = match (two_say(|it| it.is_superseded), two_say(|it| it.spares_later_batches)) {
            (true, _) => State::Superseded,
            (false, true) => State::SparesLaterBatches,
            (false, false) => State::Current,
        };
        (words[0], state)
    })
}
