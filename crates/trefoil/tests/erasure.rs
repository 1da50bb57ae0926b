//! After `withdraw --wait`, all bytes on the three parties' disks are put together, and have nothing of the patient.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use test_case::test_case;
use trefoil_store::{ChunkSize, Key, Seed, decode};

use crate::corrections::{rows, upload};
use crate::support::{Ended, Network};

/// No key names the patient, and one table does not say whose its rows are.
const SCHEMA: &str = "
    CREATE TABLE visits (patient_id BIGINT NOT NULL, hospital_id INT NOT NULL, id BIGINT NOT NULL, code BIGINT NOT NULL);
    CREATE TABLE drugs (patient_id BIGINT NOT NULL, id BIGINT PRIMARY KEY, code BIGINT NOT NULL);
    CREATE INDEX ON visits (patient_id);
    COMMENT ON TABLE visits IS 'trefoil: key (id)';";
const TABLES: [&str; 2] = ["visits", "drugs"];
/// Of each token, key and code.
const BITS: usize = 40;

type Planes = Vec<Vec<u8>>;

fn files_below(path: &Path) -> Vec<Vec<u8>> {
    let inner = std::fs::read_dir(path).into_iter().flatten().flatten();
    inner.flat_map(|entry| files_below(&entry.path())).chain(std::fs::read(path)).collect()
}

/// From each place at which `magic` stands to the end of its file.
fn after<'a>(files: &'a [Vec<u8>], magic: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    files.iter().flat_map(move |file| memchr::memmem::find_iter(file, magic).map(|start| &file[start..]))
}

/// The sealed objects whose keys are in the same `files`.
fn unsealed(files: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let masks = BTreeMap::from_iter(
        after(files, b"trefoilk").filter_map(|it| Some((it.get(8..24)?, it.get(24..40)?))),
    );
    let unseal = |file: &[u8]| {
        let (mask, contents) = (masks.get(file.get(8..24)?)?, file.get(40..)?);
        let key: Key =
            decode(&Vec::from_iter(mask.iter().zip(&file[24..]).map(|(mask, masked)| mask ^ masked)))?;
        let start =
            |length: usize| key.apply(0, contents[..length.min(contents.len())].to_vec().into()).to_vec();
        let header = Some(start(25)).filter(|it| it.len() == 25 && it.starts_with(b"trefoil2"))?;
        Some(start(size_of_chunk(&header).object_bytes()))
    };
    after(files, b"trefoilK").filter_map(unseal).collect()
}

fn size_of_chunk(object: &[u8]) -> ChunkSize {
    let number = |at: usize| u64::from_le_bytes(*object[at..].first_chunk().unwrap()) as usize;
    ChunkSize { planes: number(9), rows: number(17) }
}

/// The objects in any file below `path`, by size and share. A volume of SeaweedFS has many, and deleted ones too.
fn find_objects(path: &Path, found: &mut BTreeMap<(usize, usize), [BTreeSet<Planes>; 3]>) {
    let mut files = files_below(path);
    files.extend(unsealed(&files));
    for object in after(&files, b"trefoil2") {
        let size @ ChunkSize { planes, rows } = size_of_chunk(object);
        let (length, end) = (rows.div_ceil(8), size.object_bytes());
        let share = match object[25] {
            // One may be half written.
            0 if object.len() < end => continue,
            0 => object[end - planes * length..end].chunks(length).map(Vec::from).collect(),
            1 => {
                let streams = Seed(*object[58..].first_chunk().unwrap()).planes();
                (0..planes).map(|plane| streams.plane(plane as u64, rows).as_bytes().to_vec()).collect()
            }
            _ => {
                let mut share = vec![vec![0; length]; planes];
                share[0][..32].copy_from_slice(&object[58..90]);
                share
            }
        };
        found.entry((planes, rows)).or_default()[usize::from(object[8])].insert(share);
    }
}

/// Each run of [`BITS`] neighbouring bits in a row of any chunk, with the numbers of planes of the chunks that have it.
fn values_on_disks(network: &Network) -> BTreeMap<u64, BTreeSet<usize>> {
    let (mut objects, mut values) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
    (0..3).for_each(|party| find_objects(&network.path().join(format!("party-{party}/store")), &mut objects));
    for ((planes, rows), [a, b, c]) in &objects {
        for (a, b, c) in a.iter().flat_map(|a| b.iter().flat_map(move |b| c.iter().map(move |c| (a, b, c)))) {
            let byte = |plane: usize, at: usize| a[plane][at] ^ b[plane][at] ^ c[plane][at];
            // Three shares belong together if their sum is far from random. A BIGINT here has 23 planes of zeros.
            if (0..*planes).filter(|&plane| byte(plane, 0) == 0).count() < 16 {
                continue;
            }
            for row in 0..*rows {
                let mut value = 0;
                for plane in (0..*planes).rev() {
                    value = (value << 1 | u64::from(byte(plane, row / 8) >> (row % 8) & 1)) % (1 << BITS);
                    values.entry(value).or_default().insert(*planes);
                }
            }
        }
    }
    values
}

#[derive(Clone, Copy)]
struct Row {
    patient: u64,
    id: u64,
    code: u64,
}

/// One hospital, in the clear.
struct Hospital {
    random: StdRng,
    patients: Vec<u64>,
    withdrawn: Vec<u64>,
    tables: [BTreeMap<u64, Row>; 2],
    /// Every row that it has sent.
    sent: Vec<Row>,
}

fn planted(random: &mut StdRng) -> u64 {
    random.random_range(1 << (BITS - 1)..1 << BITS) | 1
}

fn lines<'a>(table: usize, rows: impl Iterator<Item = &'a Row>) -> Vec<String> {
    let hospital = ["1,", ""][table];
    rows.map(|Row { patient, id, code }| format!("{patient},{hospital}{id},{code}")).collect()
}

impl Hospital {
    /// Updates and deletes some rows of each table, and adds some. A key may pass to another patient. The export still has
    /// new rows of the patients who have withdrawn.
    fn send_night(&mut self, network: &Network, name: &str) {
        let mut files = Vec::new();
        for (table, rows) in self.tables.iter_mut().enumerate() {
            let (random, mut updates) = (&mut self.random, Vec::new());
            let mut old = rows.values().copied().sample(random, 4);
            let gone = old.pop().and_then(|row| rows.remove(&row.id));
            for row in old.into_iter().map(Some).chain([None; 5]) {
                let anybody = *self.patients.choose(random).unwrap();
                let patient = row.filter(|_| random.random_ratio(2, 3)).map_or(anybody, |it| it.patient);
                updates.push(Row {
                    patient,
                    id: row.map_or(planted(random), |it| it.id),
                    code: planted(random),
                });
            }
            rows.extend(updates.iter().map(|row| (row.id, *row)));
            rows.retain(|_, row| !self.withdrawn.contains(&row.patient));
            let header = ["patient_id,hospital_id,id,code", "patient_id,id,code"][table];
            files.push((
                "--update",
                TABLES[table],
                format!("{header} {}", lines(table, updates.iter()).join(" ")),
            ));
            files.extend(gone.map(|row| ("--delete", TABLES[table], format!("id {}", row.id))));
            self.sent.extend(updates);
        }
        let files = Vec::from_iter(files.iter().map(|(option, table, text)| (*option, *table, &**text)));
        upload(network, 1, name, &files).succeeds();
    }

    /// Sends a list of one more patient, and waits for the erasure.
    fn withdraw(&mut self, network: &Network) {
        let present = self.tables.iter().flat_map(|rows| rows.values().map(|row| row.patient));
        let patient = present.choose(&mut self.random).unwrap();
        self.withdrawn.push(patient);
        self.tables.iter_mut().for_each(|rows| rows.retain(|_, row| row.patient != patient));
        let list = network.write("list.csv", &format!("patient_id\n{patient}\n"));
        Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    }

    fn assert_erased(&self, network: &Network) {
        let found = values_on_disks(network);
        let (erased, staying): (Vec<Row>, Vec<Row>) =
            self.sent.iter().partition(|it| self.withdrawn.contains(&it.patient));
        for row in &staying {
            assert!(
                [row.patient, row.id, row.code].iter().all(|it| found.contains_key(it)),
                "the search misses a row"
            );
        }
        for Row { patient, id, code } in erased {
            // An opt-out list has a tag and a token.
            assert_eq!(found.get(&patient), Some(&[65].into()), "a token is left");
            assert_eq!(found.get(&code), None, "a value is left");
            assert!(!found.contains_key(&id) || staying.iter().any(|it| it.id == id), "a key is left");
        }
    }

    fn assert_answers(&self, network: &Network) {
        for (table, right) in self.tables.iter().enumerate() {
            let mut right = lines(table, right.values());
            right.sort();
            assert_eq!(rows(network, TABLES[table]), right.join(" "));
        }
    }
}

#[test_case(&[], 1; "on_folders")]
#[test_case(&[], 2; "on_folders_again")]
#[test_case(&["--etcd-and-s3"], 3; "on_seaweedfs")]
fn nothing_of_a_patient_is_left_and_a_merge_anew_gives_the_same_rows(options: &[&str], seed: u64) {
    let network = Network::with_schema(SCHEMA, &[&["--hospitals", "1"], options].concat());
    let mut random = StdRng::seed_from_u64(seed);
    let patients = (0..6).map(|_| planted(&mut random)).collect();
    let mut hospital =
        Hospital { random, patients, withdrawn: Vec::new(), tables: Default::default(), sent: Vec::new() };
    for round in 0..2 {
        for night in 0..3 {
            hospital.send_night(&network, &format!("night-{round}-{night}"));
        }
        hospital.withdraw(&network);
        hospital.assert_erased(&network);
        hospital.assert_answers(&network);
    }
    Ended::of(&mut network.client("remerge", "auditor")).succeeds();
    hospital.assert_answers(&network);
}
