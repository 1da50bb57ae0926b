//! Gives a local network the log, the store and the audit log of years, for `bench/years`.
//!
//!     age DIR NIGHTS QUERIES
//!
//! The network's coordinators are stopped, and it has had a night and no query. Each further night has copies of each
//! hospital's last batch, with real objects. The timelines stay as they are, and so lack those rows.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt};
use trefoil_node::{Config, Duty};
use trefoil_protocol::audit::{Ending, Event, Output, PAGE_RECORDS, Question, Record};
use trefoil_protocol::query::{Reading, Request};
use trefoil_store::{
    Batch, Digest, Entry, Files, LogCopy, Position, Shares, Snapshot, StoredLog, catalog, encode,
};
use trefoil_wire::{PARTIES, PrivateKey};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const DAY_S: u64 = 24 * 3600;
const LOG_PAGE_ENTRIES: usize = 64;
const WRITES_AT_ONCE: usize = 32;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, dir, nights, queries] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: age DIR NIGHTS QUERIES".into());
    };
    let (nights, mut stores, mut keys, mut log) = (nights.parse()?, Vec::new(), Vec::new(), Vec::new());
    for party in 0..PARTIES {
        let text = std::fs::read_to_string(format!("{dir}/party-{party}/config/coordinator-0.toml"))?;
        let Config { store, network, duty: Duty::Coordinator(own), .. } = toml::from_str(&text)? else {
            return Err("those are a worker's settings".into());
        };
        let (catalog, copy) = (catalog::open(&own.catalog).await?, LogCopy::open(&store)?);
        let history = StoredLog { catalog: &*catalog, copy: &copy }.history(&network.signing_keys()).await?;
        log = history.after(0).cloned().collect();
        stores.push(store);
        keys.push(own.signing_key);
    }
    let added = log.iter().flat_map(|it| it.snapshot.change.added.clone());
    let last_batches = BTreeMap::from_iter(added.map(|batch| (batch.name.hospital, batch)));
    let (real, originals) = (log.len(), Vec::from_iter(last_batches.into_values()));
    for night in 1..nights {
        log.push(next_night(&log[log.len() - 1].snapshot, &originals, night, &keys));
    }
    let (log, originals, queries) = (&log, &originals, queries.parse()?);
    let fill = async |(party, store): (usize, &String)| {
        copy_objects(party, &Shares::open(store)?, originals, &log[real..]).await?;
        for (number, page) in log.chunks(LOG_PAGE_ENTRIES).enumerate() {
            Files::log_archive(store)?.put(&number.to_string(), encode(&page)).await?;
        }
        Result::Ok(())
    };
    futures::future::try_join_all(stores.iter().enumerate().map(fill)).await?;
    write_audit_logs(&stores, queries, nights * DAY_S).await
}

fn next_night(parent: &Snapshot, originals: &[Batch], night: u64, keys: &[PrivateKey]) -> Entry {
    let mut snapshot = Snapshot { parent: parent.position(), ..parent.clone() };
    snapshot.change.added = originals.to_vec();
    for batch in &mut snapshot.change.added {
        batch.name.name = format!("copy-{night}");
        let folder = batch.folder();
        batch.manifest.datasets.iter_mut().for_each(|dataset| dataset.folder = folder);
    }
    let position = snapshot.position();
    Entry { snapshot: snapshot.into(), signatures: std::array::from_fn(|party| position.sign(&keys[party])) }
}

async fn copy_objects(party: usize, shares: &Shares, originals: &[Batch], nights: &[Entry]) -> Result<()> {
    for (place, original) in originals.iter().enumerate() {
        for (_, id) in original.manifest.datasets.iter().flat_map(|it| it.objects_of_party(party)) {
            let object = shares.get(&id).await?;
            let copies =
                nights.iter().map(|it| shares.put(it.snapshot.change.added[place].folder(), &object));
            futures::stream::iter(copies).buffer_unordered(WRITES_AT_ONCE).try_collect::<Vec<_>>().await?;
        }
    }
    Ok(())
}

/// The same answered queries at each party, evenly over the last `span_s`. They have no proofs, as those of an early release.
async fn write_audit_logs(stores: &[String], queries: u64, span_s: u64) -> Result<()> {
    let archives =
        stores.iter().map(|store| Files::audit_archive(store)).collect::<std::result::Result<Vec<_>, _>>()?;
    let (key, first_s) = (PrivateKey::generate(), SystemTime::UNIX_EPOCH.elapsed()?.as_secs() - span_s);
    let (mut previous, mut page) = (Position::default(), Vec::new());
    for number in 0..queries {
        let (nonce, sql) =
            (Digest::of("a query", &number), format!("SELECT {number} -- {}", "x".repeat(600)));
        let request = Request { nonce, sql, reading: Reading::Newest { at_least: 0 } };
        let (signature, asked) = (request.sign(&key), previous.number + 1);
        let question = Question {
            researcher: "ada".into(),
            key: key.public(),
            request,
            signature,
            snapshot: Position::default(),
        };
        let planned = Event::Planned { asked, output: Output { study: None, bits: 1 } };
        for event in
            [Event::Asked(question.into()), planned, Event::Ended { asked, ending: Ending::Answered }]
        {
            let record = Record { previous, time_s: first_s + span_s * number / queries, event };
            previous = record.position();
            page.push(encode(&record));
            if (previous.number + 1) % PAGE_RECORDS == 0 {
                let (name, bytes) =
                    (format!("{:020}", previous.number / PAGE_RECORDS), encode(&std::mem::take(&mut page)));
                futures::future::try_join_all(archives.iter().map(|it| it.put(&name, bytes.clone()))).await?;
            }
        }
    }
    Ok(())
}
