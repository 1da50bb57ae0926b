//! Spliced nights on real nodes, at the least size that has an order, a set and a projection.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use trefoil_client::files::{Action, Export, Sources};
use trefoil_client::upload::Duplicates;
use trefoil_store::upload::Failure;

use super::*;

const SCHEMA: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), hospital_id INT NOT NULL);
    CREATE TABLE visits (
        person INT NOT NULL CHECK (person BETWEEN 0 AND 1023),
        hospital_id INT NOT NULL,
        visit INT NOT NULL CHECK (visit BETWEEN 0 AND 1023),
        is_stay BOOLEAN NOT NULL);
    CREATE INDEX ON people (person); CREATE INDEX by_person ON visits (person, is_stay); CREATE INDEX ON visits (visit);
    COMMENT ON TABLE visits IS 'trefoil: key (visit)';
    COMMENT ON INDEX by_person IS 'trefoil: store people';";
const OLD_VISITS: usize = 1 << 18;

/// Sends a visit for each of some `rows`, and as many people, up to 1,024. Each row's person and visit are its remainders by these `counts`.
async fn send(
    network: &Tapped,
    name: &str,
    action: fn(String) -> Action,
    rows: Range<usize>,
    [people, visits]: [usize; 2],
) -> Result<(), Failure> {
    let folder = tempfile::tempdir().unwrap();
    let visits = String::from_iter(
        rows.clone().map(|row| format!("{},1,{},{}\n", row % people, row % visits, row % 3 == 0)),
    );
    let people = String::from_iter(rows.take(1024).map(|row| format!("{},1\n", row % people)));
    let files = [
        (Action::Insert("people".into()), "people", format!("person,hospital_id\n{people}")),
        (action("visits".into()), "visits", format!("person,hospital_id,visit,is_stay\n{visits}")),
    ];
    let files = files.map(|(action, name, text)| {
        std::fs::write(folder.path().join(name), text).unwrap();
        (action, folder.path().join(name))
    });
    let export =
        Export { sources: Sources::Files(files.into()), dialect: Default::default(), replaces: None };
    let workspace = Workspace::new(network.cluster.work_folder());
    upload(&network.cluster.hospitals[&1], name, export, Duplicates::Allow, &workspace, drop).await.map(drop)
}

async fn loaded(counts: [usize; 2]) -> Tapped {
    let network = Tapped::start_untimed(SCHEMA, Policy::Open).await;
    send(&network, "history", Action::Insert, 0..OLD_VISITS, counts).await.unwrap();
    let sizes = network.cluster.newest(0).await.manifest.sizes.clone();
    assert!(sizes.has_orders() && sizes.sets_of(0).count() == 1 && sizes.has_projection(0));
    network.ready().await;
    network
}

/// The visits and their distinct numbers, which the order counts.
async fn visits(network: &Tapped) -> Vec<Datum> {
    let sql = "SELECT COUNT(*), COUNT(DISTINCT visit) FROM visits";
    query::run(&network.researcher, sql, None, drop).await.unwrap().rows.rows.remove(0)
}

fn integers(numbers: [usize; 2]) -> Vec<Datum> {
    numbers.map(|number| Datum::Integer(number as i64)).into()
}

/// In one network the new rows lie everywhere, and the update names few rows. In the other they all go to one place, and it
/// names every row.
#[tokio::test(flavor = "multi_thread")]
async fn spliced_nights_make_the_same_traffic_wherever_their_rows_go_and_however_many_they_replace() {
    let record = async |old: [usize; 2], new: [usize; 2]| {
        let (network, mut transcripts) = (loaded(old).await, Vec::new());
        for (name, action) in [("rows", Action::Insert as fn(_) -> _), ("update", Action::Update)] {
            let (sent, transcript) =
                watched(&network, Fault::None, send(&network, name, action, 0..64, new)).await;
            sent.unwrap();
            transcripts.push(transcript);
        }
        (transcripts, visits(&network).await)
    };
    let ((spread, most), (crowded, few)) =
        tokio::join!(record([1000, 1024], [61, 64]), record([1, 64], [1, 64]));
    assert_eq!([most, few], [[OLD_VISITS / 16 * 15 + 64, 1024], [64, 64]].map(integers));
    spread.iter().zip(&crowded).for_each(|(one, other)| assert_eq!(one.difference(other), None));
}

/// The three parties cheat early in the merge, in its middle, and late.
#[tokio::test(flavor = "multi_thread")]
async fn no_party_can_alter_a_spliced_night() {
    let (network, tasks) = (loaded([1000, 1000]).await, Arc::new(AtomicUsize::new(0)));
    let seen = tasks.clone();
    network.watch(move |message| {
        seen.fetch_max(message.attempt.as_ref().map_or(0, |attempt| attempt.name.task), Ordering::Relaxed);
        message.pass();
    });
    send(&network, "honest", Action::Update, 0..16, [7, 1024]).await.unwrap();
    let before = visits(&network).await;

    for (cheat, percent) in [(0, 10), (1, 40), (2, 80)] {
        let (first, mut altered) = (tasks.load(Ordering::Relaxed) * percent / 100, None);
        network.watch(move |message| {
            let task = message.attempt.as_ref().map(|attempt| attempt.name.task);
            if message.kind != "mesh: gate"
                || message.path.from.party != cheat
                || task < Some(first)
                || altered.is_some()
            {
                return message.pass();
            }
            altered = task;
            let mut payload = message.payload().to_vec();
            payload[0] ^= 1;
            message.with_payload(&payload).pass();
        });
        let sent = send(&network, "night", Action::Update, 1000..1016, [7, 1024]).await;
        assert!(matches!(sent, Err(Failure::Tampered(_))), "party {cheat}: {sent:?}");
        network.cluster.await_call_off().await;
        assert_eq!(visits(&network).await, before);
    }
    send(&network, "night", Action::Update, 1000..1016, [7, 1024]).await.unwrap();
    assert_eq!(visits(&network).await, integers([OLD_VISITS - 16 * 263 + 32, 1016]));
}
