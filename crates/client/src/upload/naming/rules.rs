//! The verdicts on one command, from what the parties store of its hospital.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_schema::{Column, Schema, Table, TokenCheck, WITHDRAWN_PATIENTS};

use super::super::token_key::{PublicKey, SentUnder};
use crate::files::Dialect;

/// A message names so many batches for each reason.
const MAX_NAMED: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// It is in the newest snapshot, or may yet go in.
    Current,
    /// It is a current list from before stored format 3.
    SparesLaterBatches,
    Superseded,
}

/// What is known of a batch.
pub(super) struct Sent {
    pub name: String,
    pub schema: Arc<Schema>,
    /// The numbers of its tables that have rows. The schema's lists are numbered after its tables.
    pub filled: BTreeSet<usize>,
    pub key: SentUnder,
    pub state: State,
}

impl Sent {
    fn tables_with_rows(&self) -> impl Iterator<Item = &Table> {
        self.filled.iter().filter_map(|&number| self.schema.tables.get(number))
    }

    /// The tables from which it deletes.
    fn corrected_tables(&self) -> impl Iterator<Item = &Table> {
        let keyed = self.schema.tables.iter().filter(|table| !table.row_key.is_empty());
        let lists = keyed.zip(self.schema.tables.len()..);
        lists.filter(|(_, number)| self.filled.contains(number)).map(|(table, _)| table)
    }

    pub fn is_list(&self) -> bool {
        let last = self.filled.last().and_then(|number| number.checked_sub(self.schema.tables.len()));
        last.is_some_and(|at| self.schema.lists().get(at).is_some_and(|list| list.name == WITHDRAWN_PATIENTS))
    }

    fn table_with_rows(&self, name: &str) -> Option<&Table> {
        self.tables_with_rows().find(|table| table.name == name)
    }

    fn has_rows_of_patients(&self) -> bool {
        self.tables_with_rows().flat_map(|table| &table.columns).any(Column::names_patients)
    }

    fn names_patients(&self) -> bool {
        self.has_rows_of_patients() || self.corrected_tables().flat_map(key_of).any(Column::names_patients)
    }
}

fn key_of(table: &Table) -> impl Iterator<Item = &Column> {
    table.row_key.iter().map(|&number| &table.columns[number])
}

fn patient_in<'a>(schema: &'a Schema, table: &str) -> Option<&'a Column> {
    let table = schema.table(table)?;
    Some(&table.columns[table.patient_column()?])
}

/// Why a value of the command may not equal the same patient's value in an earlier batch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Difference {
    OtherKey,
    /// The batch had no key, and may have had tokens.
    NoKey,
    UnknownKey,
    /// A key hashes this column in only one of the two.
    Hashing(String),
    /// The batch has tokens in this column, and the command would send identifiers.
    Unhashed(String),
    LacksColumn(String),
    MayLackColumn(String),
}

/// A command, and its hospital's other batches.
pub(super) struct Holdings<'a> {
    pub dialect: &'a Dialect,
    pub newest: Arc<Schema>,
    /// Tokens that were sent without a known key are taken to be of the key with this check value.
    pub first_check: Option<TokenCheck>,
    pub batches: Vec<Sent>,
}

impl Holdings<'_> {
    /// Fails if the list seems to be under the wrong key, and so would reach no row. The list of a refresh has to be under
    /// the key of all stored rows, since its command is the one that changes keys.
    pub fn check_list(&self, schema: &Schema, is_of_refresh: bool) -> Result<(), String> {
        self.check_network_s_key(schema)?;
        let (mut reaches_some, mut other_keys) = (false, Vec::new());
        for batch in &self.batches {
            let misses = Vec::from_iter(self.misses(schema, batch));
            reaches_some |= misses.contains(&None);
            other_keys.extend(self.key_difference(batch).filter(|it| self.counts(it)).map(|it| (batch, it)));
        }
        other_keys.retain(|(batch, _)| batch.names_patients());
        if other_keys.is_empty() || !is_of_refresh && (reaches_some || self.dialect.allows_other_token_key) {
            return Ok(());
        }
        Err(format!(
            "the list would not reach these rows, so nothing was sent: {}. If the network has a new key, or a batch was a \
             mistake, first erase each with `trefoil withdraw --batch NAME`",
            self.explain(other_keys, true)
        ))
    }

    /// What to say if the list with this name, which is in, does not reach all stored rows.
    pub fn missed_by(&self, list: &str, schema: &Schema) -> Option<String> {
        let misses = |batch| self.misses(schema, batch).flatten().map(move |difference| (batch, difference));
        let missed = Vec::from_iter(self.batches.iter().flat_map(misses));
        (!missed.is_empty()).then(|| {
            format!(
                "{list} is in force, but its patients may still be in these batches: {}. Erase each with \
                 `trefoil withdraw --batch NAME`, and send its rows again unless a refresh has superseded it. Then repeat \
                 this command",
                self.explain(missed, true)
            )
        })
    }

    /// Whether the key of some stored patients is only presumed.
    pub fn has_unknown_key(&self) -> bool {
        self.batches.iter().any(|batch| batch.names_patients() && self.key_of(batch) == SentUnder::Unknown)
    }

    /// Fails unless the lists in force reach the `new` rows, and those match the rows that they join or correct.
    /// A refresh comes with the lists that it `ends`.
    pub fn check_rows(
        &self,
        new: &Sent,
        replaced: Option<&String>,
        ends: Option<&BTreeSet<String>>,
    ) -> Result<(), String> {
        if new.has_rows_of_patients() {
            self.dialect.check_key(&new.schema)?;
        } else if new.names_patients() {
            self.check_network_s_key(&new.schema)?;
        }
        let applies = |list: &&Sent| match list.state {
            State::Current => ends.is_none_or(|ends| !ends.contains(&list.name)),
            State::SparesLaterBatches => replaced.is_some(),
            State::Superseded => false,
        };
        let lists = self.batches.iter().filter(|batch| batch.is_list()).filter(applies);
        let passed = Vec::from_iter(lists.filter_map(|list| Some((list, self.passes(new, list)?))));
        // No option overrides this, since a withdrawn patient would be in an answer.
        if !passed.is_empty() {
            let remedy = match ends {
                Some(_) => "End each with --end-list, and give all their patients in --opt-outs",
                None => {
                    "Send their patients as a new list, and end each with `trefoil withdraw --batch NAME`"
                }
            };
            let passed = self.explain(passed, false);
            return Err(format!(
                "these opt-out lists may keep nobody out, so nothing was sent: {passed}. {remedy}"
            ));
        }
        let mut unlike = match ends {
            Some(_) => self.switched_keys(new),
            None => self.unlike_rows(new, replaced),
        };
        unlike.extend(self.unlike_columns(new, ends.is_some() || replaced.is_some()));
        if unlike.is_empty() || self.dialect.allows_other_token_key {
            return Ok(());
        }
        Err(format!(
            "these patients may not match your earlier ones, so nothing was sent: {}. If the network has a new key or a new \
             patient column, or a batch was a mistake, withdraw it and send its rows again, after your lists of patients. \
             Only if the difference is meant, give --allow-other-token-key",
            self.explain(unlike, true)
        ))
    }

    /// A withdrawal or a deletion never waits for the operators if it has the key of some of the hospital's rows.
    fn check_network_s_key(&self, schema: &Schema) -> Result<(), String> {
        let has_this_key =
            |batch: &Sent| self.key_of(batch) != SentUnder::Unknown && self.key_difference(batch).is_none();
        match self.batches.iter().any(|batch| batch.has_rows_of_patients() && has_this_key(batch)) {
            true => Ok(()),
            false => self.dialect.check_key(schema),
        }
    }

    /// For each table of the `batch` that a list under this `schema` has to reach, why it may not.
    fn misses<'b>(&'b self, schema: &'b Schema, batch: &'b Sent) -> impl Iterator<Item = Option<Difference>> {
        let listed =
            |table: &Table| patient_in(schema, &table.name).or(patient_in(&self.newest, &table.name));
        let in_rows = batch.tables_with_rows().filter_map(move |table| Some((table, listed(table)?)));
        let in_keys = batch.corrected_tables().filter_map(move |table| {
            Some((table, listed(table).filter(|patient| key_of(table).any(|it| it.name == patient.name))?))
        });
        in_rows.chain(in_keys).map(|(table, patient)| {
            self.differences(batch, table, patient).find(|difference| self.counts(difference))
        })
    }

    /// Why the `new` rows could get past an earlier `list`.
    fn passes(&self, new: &Sent, list: &Sent) -> Option<Difference> {
        let is_stranded = list.schema.patients_lost_in(&new.schema);
        new.tables_with_rows().find_map(|table| {
            let own = patient_in(&list.schema, &table.name);
            let patient = own.or(patient_in(&new.schema, &table.name))?;
            // Such a list reaches no further table.
            let unreached = is_stranded.as_ref().filter(|_| own.is_none());
            let unreached =
                unreached.map(|_| Difference::LacksColumn(format!("{}.{}", table.name, patient.name)));
            let key = self.key_difference(list).filter(|it| self.concerns_rows(it));
            key.or(unreached).or_else(|| self.column_difference(table, patient))
        })
    }

    /// A refresh may follow the network to a new key. To take one up or to drop one is more likely a slip.
    fn switched_keys(&self, new: &Sent) -> Vec<(&Sent, Difference)> {
        let rows = Vec::from_iter(self.current().filter(|it| it.names_patients() && new.names_patients()));
        let switch = |batch: &Sent| {
            self.key_difference(batch).filter(|difference| match difference {
                Difference::NoKey => self.dialect.token_key.is_some(),
                _ => self.dialect.key().is_none(),
            })
        };
        let switched = Vec::from_iter(rows.iter().filter_map(|&batch| Some((batch, switch(batch)?))));
        let is_in_doubt = switched.iter().any(|(_, difference)| *difference == Difference::UnknownKey);
        if is_in_doubt || switched.len() == rows.len() { switched } else { Vec::new() }
    }

    /// New rows have to match some current ones, so an intended difference needs its option once. A correction has to
    /// match all rows of its table.
    fn unlike_rows(&self, new: &Sent, replaced: Option<&String>) -> Vec<(&Sent, Difference)> {
        let known = self.current().filter(|it| it.names_patients() && new.has_rows_of_patients());
        let keys = known.filter_map(|batch| match self.key_difference(batch) {
            None | Some(Difference::UnknownKey) if self.key_of(batch) == SentUnder::Unknown => None,
            difference => Some(difference.map(|it| (batch, it))),
        });
        let mut unlike = keys.collect::<Option<Vec<_>>>().unwrap_or_default();
        for table in new.corrected_tables() {
            for batch in self.current().filter(|batch| Some(&batch.name) != replaced) {
                let Some(rows) = batch.table_with_rows(&table.name) else { continue };
                let differences = key_of(table).flat_map(|column| self.differences(batch, rows, column));
                unlike.extend(differences.filter(|it| self.concerns_rows(it)).map(|it| (batch, it)));
            }
        }
        unlike
    }

    /// Each column of the `new` rows has to be hashed as in some current batch that has it. Rows that supersede others
    /// may differ, since that is how a new column comes to be hashed, but they must not lay identifiers bare.
    fn unlike_columns(&self, new: &Sent, supersedes: bool) -> Vec<(&Sent, Difference)> {
        let mut unlike = Vec::new();
        for table in new.tables_with_rows() {
            for column in &table.columns {
                let is_bare = self.dialect.token_key.is_some() && !column.names_patients();
                let hashings = self.current().filter_map(|batch| {
                    let rows = batch.table_with_rows(&table.name)?;
                    Some(match self.column_difference(rows, column) {
                        Some(Difference::LacksColumn(_)) => return None,
                        Some(Difference::Hashing(name)) if is_bare => {
                            Some((batch, Difference::Unhashed(name)))
                        }
                        Some(hashing @ Difference::Hashing(_)) if !supersedes => Some((batch, hashing)),
                        _ => None,
                    })
                });
                unlike.extend(hashings.collect::<Option<Vec<_>>>().unwrap_or_default());
            }
        }
        unlike
    }

    fn current(&self) -> impl Iterator<Item = &Sent> {
        self.batches.iter().filter(|batch| batch.state != State::Superseded)
    }

    /// Between the command's values of a `column`, and those in a `table` of an earlier `batch`.
    fn differences(
        &self,
        batch: &Sent,
        table: &Table,
        column: &Column,
    ) -> impl Iterator<Item = Difference> + use<> {
        let had_tokens = table.column(&column.name).is_some_and(Column::names_patients);
        self.column_difference(table, column)
            .into_iter()
            .chain(self.key_difference(batch).filter(|_| had_tokens))
    }

    /// Between a `column` of a list or of a correction, and the one of its name in a `table` of rows.
    fn column_difference(&self, table: &Table, column: &Column) -> Option<Difference> {
        let name = format!("{}.{}", table.name, column.name);
        let Some(stored) = table.column(&column.name) else { return Some(Difference::LacksColumn(name)) };
        if stored.names_patients() == column.names_patients() {
            None
        } else if self.has_any_key() {
            Some(Difference::Hashing(name))
        } else {
            let may_be_empty = stored.nullable && (stored.is_added || table.patient_column().is_some());
            may_be_empty.then_some(Difference::MayLackColumn(name))
        }
    }

    fn has_any_key(&self) -> bool {
        self.dialect.key().is_some() || self.newest.token_check.is_some()
    }

    /// Rows are only ever sent under the key of their schema. A list may have had the key of older rows.
    fn key_of(&self, batch: &Sent) -> SentUnder {
        match (batch.key, batch.schema.token_check) {
            (SentUnder::Unknown, Some(check)) if batch.has_rows_of_patients() => {
                SentUnder::comparing(PublicKey::Checked(check), PublicKey::of(self.dialect))
            }
            (key, _) => key,
        }
    }

    fn key_difference(&self, batch: &Sent) -> Option<Difference> {
        let is_own = |check| PublicKey::of(self.dialect) == PublicKey::Checked(check);
        let has_first_key = self.first_check.is_some_and(is_own);
        // A list warns of such rows. An upload cannot make up for such a list, which may have had record numbers.
        let may_be_presumed = !batch.is_list() || self.dialect.key_of_tokens.is_some();
        match self.key_of(batch) {
            SentUnder::SameKey => None,
            SentUnder::OtherKey => Some(Difference::OtherKey),
            SentUnder::NoKey if has_first_key && self.dialect.key_of_tokens.is_some() => None,
            SentUnder::NoKey => Some(Difference::NoKey),
            SentUnder::Unknown
                if has_first_key && batch.schema.token_check.map_or(may_be_presumed, is_own) =>
            {
                None
            }
            SentUnder::Unknown => Some(Difference::UnknownKey),
        }
    }

    /// Where nobody else can know, the hospital's option says that the values are alike.
    fn counts(&self, difference: &Difference) -> bool {
        !(self.dialect.allows_other_token_key && self.is_in_doubt(difference))
    }

    fn is_in_doubt(&self, difference: &Difference) -> bool {
        match difference {
            Difference::OtherKey | Difference::Unhashed(_) | Difference::LacksColumn(_) => false,
            Difference::Hashing(_) => self.dialect.key_of_tokens.is_some(),
            Difference::NoKey | Difference::UnknownKey | Difference::MayLackColumn(_) => true,
        }
    }

    /// In a network that has never had a key, an upload takes a batch that records none to have had none.
    fn concerns_rows(&self, difference: &Difference) -> bool {
        *difference != Difference::UnknownKey || self.newest.token_check.is_some()
    }

    fn explain(&self, differences: Vec<(&Sent, Difference)>, has_override: bool) -> String {
        let mut names = BTreeMap::<_, BTreeSet<_>>::new();
        for (batch, difference) in differences {
            names.entry(difference).or_default().insert(format!("{:?}", batch.name));
        }
        let reasons = names.into_iter().map(|(difference, names)| {
            let subject = match names.len() {
                1 => String::new(),
                ..=MAX_NAMED => "each of ".to_owned(),
                count => format!("each of {} others and ", count - MAX_NAMED),
            };
            let names = Vec::from_iter(names.into_iter().take(MAX_NAMED)).join(", ");
            format!("{subject}{names} {}", self.reason(&difference, has_override))
        });
        Vec::from_iter(reasons).join("; ")
    }

    fn reason(&self, difference: &Difference, has_override: bool) -> String {
        let advice = |case: &str| match has_override {
            true => format!(" (if {case}, give --allow-other-token-key)"),
            false => String::new(),
        };
        match difference {
            Difference::OtherKey if self.dialect.key().is_none() => "was sent with --token-key".to_owned(),
            Difference::OtherKey => "was sent with another --token-key".to_owned(),
            Difference::NoKey => {
                "was sent without --token-key (if it has tokens of the network's first key, make these \
                with `trefoil token` too, and give --tokens-made-with)"
                    .to_owned()
            }
            Difference::UnknownKey => format!(
                "does not say whether it was sent with --token-key, or with which{}",
                advice("rows were sent just as these are")
            ),
            Difference::Unhashed(column) => format!(
                "has tokens in {column}, which the schema no longer hashes, so these rows would have bare identifiers \
                 there (ask the operators to declare it the patient, or to tie it to one with REFERENCES)"
            ),
            Difference::Hashing(column) => {
                format!(
                    "was sent while the schema had another patient column or none, so {column} is hashed on one side only"
                )
            }
            Difference::LacksColumn(column) => {
                format!("was sent before {column} was the patient, and lacks it")
            }
            Difference::MayLackColumn(column) => format!(
                "was sent before {column} was the patient, and may have NULL there{}",
                advice("it has none")
            ),
        }
    }
}
