//! `trefoil demo`: the whole journey, from hospitals' files to a checked answer.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::pin::pin;
use std::time::Instant;

use futures::future::try_join_all;
use tokio::signal::unix::{SignalKind, signal};
use trefoil_client::synth::{self, Population, Record, WrittenBatch};
use trefoil_client::upload;
use trefoil_schema::Datum;
use trefoil_wire::Profile;

use crate::dev::{self, Folder};
use crate::failure::{Blame, Exit, Failure};
use crate::files::network_of;
use crate::output::{self, Format};
use crate::progress::Line;
use crate::{console, query};

const QUERY: &str = include_str!("../../../workload/queries/cohort/drug_after_diagnosis.sql");
const HOSPITALS: u32 = 18;

#[derive(clap::Args)]
pub struct Arguments {
    /// Over all hospitals
    #[arg(long, value_name = "N", default_value_t = 500_000, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    encounters: u64,
    /// Delay between the parties, each way
    #[arg(long, value_name = "MS", default_value_t = 5)]
    delay_ms: u16,
    /// Then serve the web console on this network, until Ctrl-C
    #[arg(long)]
    console: bool,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let scratch =
        tempfile::Builder::new().prefix("trefoil-demo-").tempdir().or_unavailable("a temporary folder")?;
    let (folder, files) = (Folder(scratch.path().join("network")), scratch.path().join("files"));
    let mut terminated = signal(SignalKind::terminate()).or_unavailable("listening for SIGTERM")?;
    let mut stop = pin!(async {
        tokio::select! {
            _ = tokio::signal::ctrl_c() => {}
            _ = terminated.recv() => {}
        }
    });
    let outcome = tokio::select! {
        outcome = journey(&arguments, &folder, &files) => outcome,
        () = &mut stop => Err(Failure::new(Exit::Interrupted, "the demo was interrupted")),
    };
    let outcome = match outcome {
        Ok(()) if arguments.console => tokio::select! {
            failed = explore(&folder) => failed,
            () = stop => Ok(()),
        },
        ended => ended,
    };
    let stopped = dev::down(&folder).await;
    outcome.and(stopped)?;
    scratch.close().or_unavailable("removing the demo's files")?;
    println!("The network is stopped, and its files are deleted.");
    Ok(())
}

async fn journey(arguments: &Arguments, folder: &Folder, files: &Path) -> Result<(), Failure> {
    let options = dev::Options { delay_ms: Some(arguments.delay_ms.into()), ..dev::Options::default() };
    step("Starting three parties, each a coordinator and two workers", dev::up(&folder.0, &options)).await?;

    let population = Population {
        encounters: arguments.encounters,
        prescribed: Population::USUALLY_PRESCRIBED,
        hospitals: HOSPITALS,
        nights: 0,
        seed: 1,
    };
    let write = async { population.write(files, synth::Format::Parquet).or_unavailable(files.display()) };
    let batches = step(&format!("Making up the records of {HOSPITALS} hospitals"), write).await?;
    let rows: u64 = batches.iter().map(|batch| batch.rows).sum();
    let uploads = try_join_all(batches.iter().map(|batch| upload_as_its_hospital(folder, batch)));
    step(&format!("Uploading {rows} rows as secret shares, and merging them unseen"), uploads).await?;

    // The disclosure policy would withhold the whole table for its smallest cell.
    let sql = ["SET small_cells = 'suppress';"]
        .into_iter()
        .chain(QUERY.lines().skip(1))
        .collect::<Vec<_>>()
        .join("\n");
    println!("\n{sql}\n");
    let started = Instant::now();
    let answer = query::ask(&Profile::load(&folder.profile("approved"))?, &sql, None, |error| {
        query::explain_failure(error, &sql)
    })
    .await?;
    let seconds = started.elapsed().as_secs_f64();
    output::print(&answer.rows, Format::Table)?;
    let bytes_per_row = answer.stats.bytes_sent[0] as f64 / rows as f64;
    println!(
        "\nAnswered in {seconds:.2} s and {} rounds, with every gate proved. Each party sent {bytes_per_row:.1} bytes a row.",
        answer.stats.rounds
    );
    if answer.rows.rows != answer_in_the_clear(&population) {
        return Err(Failure::new(Exit::Tampered, "the answer differs from the one computed in the clear"));
    }
    println!("The answer equals the one computed in the clear from the same records.");
    Ok(())
}

async fn explore(folder: &Folder) -> Result<(), Failure> {
    println!("");
    console::serve(network_of(&folder.profile("approved")).await?, 0).await
}

async fn step<T>(title: &str, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let (line, started) = (Line::new(title), Instant::now());
    let result = work.await?;
    drop(line);
    println!("{title}: {:.1} s", started.elapsed().as_secs_f64());
    Ok(result)
}

async fn upload_as_its_hospital(folder: &Folder, batch: &WrittenBatch) -> Result<(), Failure> {
    let profile = Profile::load(&folder.profile(&format!("hospital-{}", batch.hospital)))?;
    upload::upload(
        &profile,
        "history",
        &batch.files,
        upload::Duplicates::Refuse,
        &upload::Workspace::new(folder.0.join("work")),
        |_| (),
    )
    .await?;
    Ok(())
}

/// [`QUERY`] by plain loops, which share no code with the engine.
fn answer_in_the_clear(population: &Population) -> Vec<Vec<Datum>> {
    use Datum::{Date, Integer, Text};
    let (mut people, mut diagnosed, mut fills) = (Vec::new(), HashMap::<i64, Vec<i32>>::new(), Vec::new());
    for Record { table, values, .. } in (1..=HOSPITALS).flat_map(|hospital| population.records(hospital)) {
        match (table, &values[..]) {
            (0, [Integer(patient), _, Integer(born), Text(sex), ..]) => {
                people.push((*patient, 2027 - born, sex.clone()))
            }
            (1, [Integer(patient), _, _, Date(day), _, _, Integer(3), ..]) => {
                diagnosed.entry(*patient).or_default().push(*day)
            }
            (2, [Integer(patient), _, _, Date(day), Integer(21), ..]) => fills.push((*patient, *day)),
            _ => {}
        }
    }
    let follows_diagnosis = |(patient, start): &(i64, i32)| {
        diagnosed.get(patient).is_some_and(|days| days.iter().any(|day| (0..=30).contains(&(start - day))))
    };
    let cohort: BTreeSet<i64> = fills.into_iter().filter(follows_diagnosis).map(|fill| fill.0).collect();
    let mut cells = BTreeMap::<_, BTreeSet<i64>>::new();
    for (patient, age, sex) in people.into_iter().filter(|person| cohort.contains(&person.0)) {
        let band = match age {
            ..18 => "00-17",
            18..45 => "18-44",
            45..65 => "45-64",
            65..80 => "65-79",
            80.. => "80+",
        };
        cells.entry((band, sex)).or_default().insert(patient);
    }
    cells
        .into_iter()
        .filter(|(_, ids)| ids.len() >= dev::MIN_CELL as usize)
        .map(|((band, sex), ids)| vec![Text(band.into()), Text(sex), Integer(ids.len() as i64)])
        .collect()
}
