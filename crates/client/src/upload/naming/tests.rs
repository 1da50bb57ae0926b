//! Random histories of one hospital. The model knows what each batch's columns really hold, which the rules never see.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_node::dev::DevNetwork;
use trefoil_schema::{Definition, Schema, SchemaVersion};
use trefoil_store::upload::Receipt;
use trefoil_store::{BatchName, Digest, Fate, Position, SchemaId};
use trefoil_wire::{Policy, Profile, Role};

use super::super::shrinking::Logged;
use super::super::token_key::{Patients, PublicKey, SentUnder, is_marked, privately_marked};
use super::only_possible_key;
use super::rules::{Holdings, Sent, State};
use crate::files::Dialect;
use crate::token::TokenKey;

const TABLES: [&str; 2] = ["visits", "labs"];

/// What the operators can change.
#[derive(Clone, Copy, Default)]
struct Design {
    /// For each table.
    patients: [Option<&'static str>; 2],
    has_link: bool,
    key: Option<usize>,
}

/// What a column holds for one patient: the token under some key, or else the value that the hospital has.
type Value = Option<usize>;

struct Batch {
    name: String,
    schema: Arc<Schema>,
    nonce: Digest,
    state: State,
    /// By table and column. A list has one entry for each table that had a patient.
    values: BTreeMap<(usize, String), Value>,
    /// `None` for rows.
    listed: Option<Value>,
}

struct World<'a> {
    random: StdRng,
    keys: &'a [TokenKey],
    profiles: &'a [Profile],
    /// Whether the hospital hashes its identifiers itself, as it did under the first key before that was signed.
    makes_tokens: bool,
    design: Design,
    version: SchemaVersion,
    batches: Vec<Batch>,
    sent: usize,
}

fn definition(design: Design, keys: &[TokenKey]) -> Definition {
    let mut ddl = design.key.map_or(String::new(), |key| keys[key].check_value().unwrap().declaration());
    for (table, patient) in TABLES.iter().zip(design.patients) {
        let link = if design.has_link { format!(", {table}_link BIGINT") } else { String::new() };
        ddl += &format!(
            "CREATE TABLE {table} ({table}_id BIGINT NOT NULL, {table}_other BIGINT NOT NULL{link});"
        );
        ddl.extend(
            patient.map(|it| format!("COMMENT ON COLUMN {table}.{table}_{it} IS 'trefoil: patient';")),
        );
    }
    Definition { ddl, hospitals: 1, capacities: Vec::new() }
}

fn patient(schema: &Schema, table: usize) -> Option<String> {
    Some(schema.tables[table].columns[schema.tables[table].patient_column()?].name.clone())
}

impl World<'_> {
    fn schema(&self) -> &Arc<Schema> {
        &self.version.schema
    }

    fn lists(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|batch| batch.listed.is_some() && batch.state == State::Current)
    }

    fn change_schema(&mut self) {
        let mut design = self.design;
        match self.random.random_range(0..4) {
            0 => design.key = Some(design.key.map_or(0, |key| (key + 1) % self.keys.len())),
            1 => design.has_link = true,
            _ => {
                let (table, column) = (self.random.random_range(0..2), self.random.random_range(0..3));
                // The parties move no patient while a list is in force.
                if design.patients[table].is_some() && self.lists().next().is_some() {
                    return;
                }
                design.patients[table] = Some(["id", "other", "link"][column]);
                design.has_link |= column == 2;
            }
        }
        (self.design, self.version) = (design, self.version.next(&definition(design, self.keys)).unwrap());
    }

    fn dialect(&self, key: Option<usize>) -> Dialect {
        let key = key.map(|key| self.keys[key].clone());
        match self.makes_tokens {
            true => Dialect { key_of_tokens: key, ..Dialect::default() },
            false => Dialect { token_key: key, ..Dialect::default() },
        }
    }

    fn token(&self, key: Option<usize>) -> Value {
        key.or(self.makes_tokens.then_some(0))
    }

    fn described(&self, batch: &Batch, key: SentUnder) -> Sent {
        let filled = match batch.listed {
            Some(_) => [TABLES.len()].into(),
            None => batch.values.keys().map(|(table, _)| *table).collect(),
        };
        Sent { name: batch.name.clone(), schema: batch.schema.clone(), filled, key, state: batch.state }
    }

    fn holdings<'d>(&self, profile: &Profile, dialect: &'d Dialect) -> Holdings<'d> {
        let read = |it: &Batch| self.described(it, SentUnder::read(it.nonce, &it.schema, profile, dialect));
        let first_check = self.design.key.map(|_| self.keys[0].check_value().unwrap());
        Holdings {
            dialect,
            newest: self.schema().clone(),
            first_check,
            batches: self.batches.iter().map(read).collect(),
        }
    }

    /// Rows for these `tables`, or a list if there are none. Release 0.4.0 may be the one that sends it.
    fn batch(&mut self, tables: &[usize], key: Option<usize>, profile: &Profile) -> Batch {
        let (schema, dialect, mut values) = (self.schema().clone(), self.dialect(key), BTreeMap::new());
        for &table in tables {
            for column in &schema.tables[table].columns {
                if column.names_patients() {
                    values.insert((table, column.name.clone()), self.token(key));
                } else if !column.nullable || self.random.random_bool(0.5) {
                    // A hospital that makes tokens for a network without a key has no reason to send any record number.
                    values.insert((table, column.name.clone()), self.token(None).filter(|_| key.is_none()));
                }
            }
        }
        let listed = tables.is_empty().then(|| self.token(key));
        let hashed =
            if listed.is_some() { &[0, 1] } else { tables }.iter().find_map(|&it| patient(&schema, it));
        // What such a list of record numbers records in private cannot be told from a list under the signed key.
        let is_beyond_telling = listed == Some(None) && self.design.key.is_some();
        let salt = match self.random.random_bool(0.3) && !is_beyond_telling {
            true => self.random.random::<[u8; 32]>().as_chunks().0[0],
            false => PublicKey::of(&dialect).salt(self.random.random()),
        };
        let nonce = privately_marked(salt, profile, &dialect, Patients::InRows, hashed.as_deref());
        self.sent += 1;
        Batch { name: format!("b{}", self.sent), schema, nonce, state: State::Current, values, listed }
    }

    /// For each table of the `rows` that has a patient, whether the `list` finds its patients there.
    fn reach(&self, list: &Batch, rows: &Batch) -> Vec<bool> {
        let filled = (0..TABLES.len()).filter(|&table| rows.values.keys().any(|(own, _)| *own == table));
        let columns =
            filled.filter_map(|it| Some((it, patient(&list.schema, it).or(patient(self.schema(), it))?)));
        columns.map(|column| rows.values.get(&column) == list.listed.as_ref()).collect()
    }

    /// Returns whether the list has gone in, and whether it has reported an erasure.
    fn send_list(&mut self, key: Option<usize>, profile: &Profile) -> (bool, bool) {
        let (list, dialect) = (self.batch(&[], key, profile), self.dialect(key));
        let holdings = self.holdings(profile, &dialect);
        if let Err(why) = holdings.check_list(self.schema(), false) {
            let is_known_to_reach = |rows: &Batch| {
                let is_alike =
                    rows.schema.token_check == key.map(|key| self.keys[key].check_value().unwrap());
                let has_same_patients =
                    (0..TABLES.len()).all(|it| patient(&rows.schema, it) == patient(self.schema(), it));
                is_marked(rows.nonce, profile)
                    && is_alike
                    && has_same_patients
                    && self.reach(&list, rows).contains(&true)
            };
            assert!(
                !self.batches.iter().any(is_known_to_reach),
                "a list that reaches rows is refused: {why}"
            );
            return (false, false);
        }
        let claims = holdings.missed_by(&list.name, self.schema()).is_none();
        for rows in self.batches.iter().filter(|rows| claims && self.reach(&list, rows).contains(&false)) {
            let is_presumed = !is_marked(rows.nonce, profile) && rows.schema.token_check.is_none();
            assert!(is_presumed && holdings.has_unknown_key(), "{} silently misses {}", list.name, rows.name);
        }
        self.batches.push(list);
        (true, claims)
    }

    fn send_rows(&mut self, tables: &[usize], is_refresh: bool, is_meant: bool, profile: &Profile) -> bool {
        let rows = self.batch(tables, self.design.key, profile);
        let dialect = Dialect { allows_other_token_key: is_meant, ..self.dialect(self.design.key) };
        let (new, ends) = (self.described(&rows, SentUnder::SameKey), is_refresh.then(Default::default));
        if self.holdings(profile, &dialect).check_rows(&new, None, ends.as_ref()).is_err() {
            return false;
        }
        for list in self.lists() {
            assert!(!self.reach(list, &rows).contains(&false), "{} gets past {}", rows.name, list.name);
        }
        for batch in self.batches.iter_mut().filter(|batch| is_refresh && batch.listed.is_none()) {
            batch.state = State::Superseded;
        }
        self.batches.push(rows);
        true
    }
}

#[test]
fn no_list_silently_misses_rows_whatever_becomes_of_schemas_keys_and_enrolments() {
    let keys = [(); 3].map(|()| TokenKey::generate().parse::<TokenKey>().unwrap());
    let design = Design { patients: [Some("id"), None], ..Design::default() };
    let profiles = [(); 2].map(|()| {
        let network = DevNetwork::generate(definition(design, &keys).ddl, 1, Policy::Open, 1).unwrap();
        network.profile(Role::Hospital(1)).unwrap()
    });
    let mut outcomes = BTreeMap::<_, usize>::new();
    for seed in 0..1000 {
        let (random, version) =
            (StdRng::seed_from_u64(seed), SchemaVersion::first(definition(design, &keys)).unwrap());
        let (keys, profiles, makes_tokens) = (&keys, &profiles, seed % 2 == 0);
        let mut world =
            World { random, keys, profiles, makes_tokens, design, version, batches: Vec::new(), sent: 0 };
        println!("seed {seed}");
        for _ in 0..25 {
            let profile = &world.profiles[world.random.random_range(0..2)];
            let outcome = match world.random.random_range(0..10) {
                0 | 1 => {
                    world.change_schema();
                    continue;
                }
                2 | 3 if !world.batches.is_empty() => {
                    world.batches.remove(world.random.random_range(0..world.batches.len()));
                    continue;
                }
                4 | 5 => {
                    let other = world.random.random_range(0..=keys.len()).checked_sub(1);
                    let key = if world.random.random_bool(0.6) { world.design.key } else { other };
                    let (is_in, claims) = world.send_list(key, profile);
                    ("list", is_in, claims)
                }
                step => {
                    let tables: &[usize] = [&[0][..], &[1], &[0, 1]][world.random.random_range(0..3)];
                    let is_meant = world.random.random_bool(0.3);
                    ("rows", world.send_rows(tables, step == 9, is_meant, profile), false)
                }
            };
            *outcomes.entry(outcome).or_default() += 1;
        }
        // The manual's way out, from any state: withdraw everything, send the lists, and then the rows.
        world.batches.clear();
        assert_eq!(world.send_list(world.design.key, &profiles[0]), (true, true));
        assert!(world.send_rows(&[0, 1], false, false, &profiles[0]));
        assert_eq!(world.send_list(world.design.key, &profiles[0]), (true, true));
    }
    assert!(outcomes.len() == 5 && outcomes.values().all(|&count| count > 500), "{outcomes:?}");
}

/// See journal/bugs/S3121.
#[test]
fn a_list_after_unmarked_batches_does_not_settle_the_token_key() {
    let keys = [TokenKey::generate().parse::<TokenKey>().unwrap()];
    let design = Design { patients: [Some("id"), None], has_link: false, key: Some(0) };
    let schema = Arc::new(definition(design, &keys).parse().unwrap());
    let earlier = Arc::new(definition(Design { key: None, ..design }, &keys).parse().unwrap());
    let sent = |name: &str, table: usize, key| Sent {
        name: name.into(),
        schema: Arc::clone(&earlier),
        filled: [table].into(),
        key,
        state: State::Current,
    };
    let holdings = Holdings {
        dialect: &Dialect { token_key: Some(keys[0].clone()), ..Dialect::default() },
        newest: Arc::clone(&schema),
        first_check: schema.token_check,
        batches: vec![sent("rows", 0, SentUnder::Unknown), sent("mistake", TABLES.len(), SentUnder::NoKey)],
    };
    assert_eq!((holdings.check_list(&schema, false), holdings.missed_by("right", &schema)), (Ok(()), None));
    assert!(holdings.has_unknown_key());
}

/// A batch that fills one table, or the list after the tables.
fn current(schema: &Arc<Schema>, table: usize, key: SentUnder) -> Sent {
    let (name, schema) = ("batch".into(), Arc::clone(schema));
    Sent { name, schema, filled: [table].into(), key, state: State::Current }
}

/// The verdict on rows under the network's second key, beside a list of 0.4.0 from another enrolment under that key.
fn rows_beside_an_unreadable_list() -> Result<(), String> {
    let keys = [(); 2].map(|()| TokenKey::generate().parse::<TokenKey>().unwrap());
    let design = Design { patients: [Some("id"), None], has_link: false, key: Some(1) };
    let schema = Arc::new(definition(design, &keys).parse().unwrap());
    let holdings = Holdings {
        dialect: &Dialect { token_key: Some(keys[1].clone()), ..Dialect::default() },
        newest: Arc::clone(&schema),
        first_check: Some(keys[0].check_value().unwrap()),
        batches: vec![current(&schema, TABLES.len(), SentUnder::Unknown)],
    };
    holdings.check_rows(&current(&schema, 0, SentUnder::SameKey), None, None)
}

/// See journal/bugs/B5761.
#[test]
fn a_refusal_that_no_option_overrides_advises_none() {
    let why = rows_beside_an_unreadable_list().unwrap_err();
    assert!(why.contains("as a new list") && !why.contains("--allow-other-token-key"), "{why}");
}

/// See journal/bugs/B5761.
#[test]
fn a_list_of_0_4_0_has_its_schema_s_key_unless_rows_under_another_were_stored() {
    let keys = [(); 2].map(|()| TokenKey::generate().parse::<TokenKey>().unwrap());
    let at = |number| Position { number, ..Position::default() };
    let logged = |name: &str, key: Option<usize>, added, withdrawn: Option<u64>| {
        let design = Design { patients: [Some("id"), None], has_link: false, key };
        let receipt = Receipt {
            name: BatchName { hospital: 1, name: name.into() },
            table_rows: if name == "list" { vec![0, 0, 16] } else { vec![16, 0] },
            schema: SchemaId { version: key.map_or(1, |key| key as u32 + 2), ..SchemaId::default() },
            fate: Fate { added: at(added), withdrawn: withdrawn.map(at) },
            content: Default::default(),
            time_s: 0,
        };
        Logged { receipt, schema: definition(design, &keys).parse().unwrap().into(), end: withdrawn }
    };
    for (key, withdrawn, is_known) in [
        (Some(1), None, true),
        (Some(0), Some(4), true),
        (Some(0), Some(5), false),
        (Some(0), None, false),
        (None, None, false),
    ] {
        let log = [logged("rows", key, 1, withdrawn), logged("list", Some(1), 5, None)];
        let right = keys[1].check_value().ok().filter(|_| is_known);
        assert_eq!(only_possible_key("list", &log, &BTreeMap::new()), right);
        // The same, if a refresh has superseded the rows, and they were discarded then.
        let log = [logged("rows", key, 1, None), logged("list", Some(1), 5, None)];
        let rows = trefoil_store::upload::Superseded {
            name: "rows".into(),
            snapshot: 2,
            is_lost: false,
            deleted_in: withdrawn,
        };
        assert_eq!(only_possible_key("list", &log, &[("rows".into(), rows)].into()), right);
    }
}

/// The verdicts on a list and on a refresh without a key, beside old rows that another enrolment has sent.
fn without_a_key_beside_unreadable_rows() -> [bool; 2] {
    let design = Design { patients: [Some("id"), None], ..Design::default() };
    let schema = Arc::new(definition(design, &[]).parse().unwrap());
    let holdings = Holdings {
        dialect: &Dialect::default(),
        newest: Arc::clone(&schema),
        first_check: None,
        batches: vec![current(&schema, 0, SentUnder::Unknown)],
    };
    let refresh = holdings.check_rows(&current(&schema, 0, SentUnder::SameKey), None, Some(&[].into()));
    [holdings.check_list(&schema, false).is_ok(), refresh.is_ok()]
}

/// See journal/bugs/S6263.
#[test]
fn no_refresh_drops_a_key_that_another_enrolment_may_have_used() {
    assert!(!without_a_key_beside_unreadable_rows()[1]);
}

/// See journal/bugs/B5760.
#[test]
#[should_panic(expected = "the list is refused")]
fn known_issue_a_list_without_a_key_is_refused_beside_another_enrolment_s_old_rows() {
    assert!(without_a_key_beside_unreadable_rows()[0], "the list is refused");
}

/// See journal/bugs/B5761.
#[test]
#[should_panic(expected = "the night is refused")]
fn known_issue_a_list_that_0_4_0_sent_beside_rows_of_an_earlier_key_stops_other_profiles_uploads() {
    assert!(rows_beside_an_unreadable_list().is_ok(), "the night is refused");
}
