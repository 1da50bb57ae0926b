//! Writes sound inputs for the fuzzers to start from, into `corpus/`. Arguments: the files of queries.

use std::fs;
use std::path::Path;

// It has the counters' hooks, which the instrumented crates call.
use libfuzzer_sys as _;
use trefoil_bits::Plane;
use trefoil_client::synth::{Format, Population, SCHEMA};
use trefoil_node::dev::DevNetwork;
use trefoil_store::Object;
use trefoil_wire::{NetworkFile, PartyEntry, Policy, Role};

type Outcome = Result<(), Box<dyn std::error::Error>>;

fn seed(target: &str, kind: &[u8], bytes: &[u8]) -> Outcome {
    let (folder, bytes) = (Path::new("corpus").join(target), [kind, bytes].concat());
    fs::create_dir_all(&folder)?;
    Ok(fs::write(folder.join(&blake3::hash(&bytes).to_hex()[..16]), bytes)?)
}

fn main() -> Outcome {
    let folder = tempfile::tempdir()?;
    for format in [Format::Csv, Format::Parquet] {
        let batches = Population { encounters: 30, hospitals: 1, nights: 0, seed: 1, prescribed: 0.15 }
            .write(folder.path(), format)?;
        for (table, (_, path)) in (0..).zip(&batches[0].files) {
            seed("files", &[table], &fs::read(path)?)?;
        }
    }
    seed("files", &[3, 1, 8, 90], Object::from_planes(0, &[0; 32], &[Plane::zeros(8)]).bytes())?;
    seed("files", &[4], SCHEMA.as_bytes())?;
    seed("files", &[4], b"CREATE TABLE t (a INT, b DATE, c TIMESTAMP, CHECK (a > 0 OR b IS NULL)); CREATE TABLE u (a BOOLEAN, b TEXT); INSERT INTO u VALUES (TRUE, 'x')")?;
    let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 2, Policy::Open, 1)?;
    let entries = [0, 1, 2].map(|party| PartyEntry::new(keys.authority(party), keys.network.parties[party].clone()));
    seed("files", &[6], toml::to_string(&NetworkFile::draft(1, entries, |_| keys.network.clone()))?.as_bytes())?;
    seed("files", &[7], toml::to_string(&keys.profile(Role::Hospital(1))?)?.as_bytes())?;
    (0..16).try_for_each(|kind| seed("messages", &[kind], &[0; 300]))?;
    [0, 128, 129, 130, 131, 132].into_iter().try_for_each(|kind| seed("gates", &[kind], &[0; 66]))?;

    let texts = std::env::args().skip(1).map(fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    let without_comments =
        |text: &String| text.lines().filter(|line| !line.starts_with("--")).collect::<Vec<_>>().join(" ");
    let texts: Vec<String> = texts.iter().map(without_comments).collect();
    let queries = texts.iter().flat_map(|text| text.split(';')).filter(|query| !query.trim().is_empty());
    (0..8).cycle().zip(queries).try_for_each(|(setting, query)| seed("query", &[setting], query.as_bytes()))
}
