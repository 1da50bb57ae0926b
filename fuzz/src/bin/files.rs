//! What is read from files: a hospital's CSV and Parquet, share objects, schemas, network files and profiles.
#![no_main]

use std::sync::LazyLock;

use trefoil_client::{files, synth, upload};
use trefoil_schema::Schema;
use trefoil_store::{ChunkSize, Digest, Folder, Object, ObjectId};
use trefoil_wire::{NetworkFile, Endpoint, Profile};

static TIDEWATER: LazyLock<Schema> = LazyLock::new(|| Schema::parse(synth::SCHEMA, 2).expect("it is sound"));

#[global_allocator]
static ALLOCATOR: trefoil_fuzz::AtMostMib<256> = trefoil_fuzz::AtMostMib;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((kind, bytes)) = bytes.split_first() else { return };
    match (kind % 8, str::from_utf8(bytes)) {
        (table @ 0..3, _) => rows(table.into(), bytes),
        (3, _) => object(bytes),
        (4 | 5, Ok(ddl)) => _ = Schema::parse(ddl, 18),
        (6, Ok(text)) => _ = toml::from_str(text).map(|file: NetworkFile| file.agreed().is_ok()),
        (7, Ok(text)) => _ = toml::from_str::<Profile>(text).map(|profile| Endpoint::client(&profile)),
        _ => {}
    }
});

fn rows(table: usize, bytes: &[u8]) {
    let path = format!("rows-{}", std::process::id());
    std::fs::write(&path, bytes).expect("a file can be written");
    let export = files::Export::from(&[(TIDEWATER.tables[table].name.clone(), path.into())]);
    files::check_export(&TIDEWATER, 1, &export, &upload::Workspace::new("work"), drop);
}

/// A hospital chooses its own commitments, so the header is given the one that fits.
fn object(bytes: &[u8]) {
    let [planes, rows, header_bytes, ref bytes @ ..] = *bytes else { return };
    let header = &bytes[..bytes.len().min(header_bytes.into())];
    let commitment = Digest(blake3::derive_key("trefoil share object commitment", header));
    let size = ChunkSize { planes: planes.into(), rows: rows.into() };
    let folder = Folder::Upload(Digest::default());
    _ = Object::verify(&ObjectId { folder, share: 0, commitment, size }, bytes.to_vec().into());
}
