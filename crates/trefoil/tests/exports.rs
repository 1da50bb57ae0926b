//! The ways in which a hospital's rows get in, against real processes.

mod support;

use std::time::SystemTime;

use support::{Ended, Network, SCHEMA, trefoil};
use trefoil_judge::Postgres;

const ALL: &str = "SELECT * FROM visits WHERE person > 3 OR person < 0 ORDER BY day";

#[test]
fn an_export_in_another_dialect_goes_in_once() {
    let network =
        Network::with_schema(&SCHEMA.replace("person INTEGER", "person BIGINT"), &["--hospitals", "1"]);
    network.write("key", "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f\n");
    network
        .write("export", &format!("PERSON|name|DAY|cost\n{}", "123456789|Ada|12/31/2021|NULL\n".repeat(5)));
    let options = "--token-key key --ignore-extra-columns --allow-missing-columns visits=export";
    network.hospital(1, &format!("upload --batch a {options}")).fails(2, &["--null", "--date-format"]);
    let options = format!("{options} --null NULL --date-format %m/%d/%Y");
    for _ in 0..2 {
        network.hospital(1, &format!("upload --batch a {options}")).succeeds();
    }
    let token = Ended::of(trefoil().args(["token", "123456789", "--key"]).arg(network.path().join("key")));
    let rows = vec![format!("{},1,2021-12-31,,", token.succeeds().trim()); 5].join(" ");
    assert_eq!(network.answer(&[], ALL), rows);

    network.hospital(1, &format!("upload --batch b {options}")).fails(2, &["stale", "\"a\""]);
    network.hospital(1, &format!("upload --batch b --replaces a {options}")).succeeds();
    network.hospital(1, &format!("upload --batch c --allow-duplicates {options}")).succeeds();
    network.hospital(1, &format!("upload --batch b {options}")).succeeds();
    assert_eq!(network.answer(&[], "SELECT COUNT(*) FROM visits"), "10");
}

#[test]
fn rows_come_straight_from_postgresql() {
    let (network, mut database) = (Network::loaded(&[]), Postgres::start().unwrap());
    let tables = "CREATE TABLE stays (id INT, at DATE, unit TEXT, dollars NUMERIC);
        INSERT INTO stays VALUES (7, '2022-02-03', 'b,c', 1.5), (8, '2022-02-04', NULL, NULL);
        ALTER ROLE judge SET datestyle = 'German'";
    database.load(tables).unwrap();
    let upload = |query: &str| {
        let mut command = network.client("upload --batch direct", "hospital-2");
        Ended::of(command.arg(format!("visits={query}")).arg(format!("--postgresql={}", database.connection)))
    };
    upload("SELECT * FROM nowhere").fails(2, &["the query for visits", "does not exist"]);
    let columns = "id AS person, at AS day, unit AS ward";
    upload(&format!("SELECT {columns}, 1 / (8 - id) AS cost FROM stays")).fails(2, &["division by zero"]);
    upload(&format!("SELECT {columns}, dollars AS cost FROM stays;")).succeeds();
    assert_eq!(network.answer(&[], ALL), "7,2,2022-02-03,\"b,c\",1.50 8,2,2022-02-04,,");
}

#[test]
fn uploads_wait_for_the_time_for_merges_and_then_make_one_snapshot() {
    let hour = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600;
    let window =
        |from: u64| format!("--merge-window={}:00-{}:00", (hour + from) % 24, (hour + from + 6) % 24);
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2", &window(12)]);
    let uploads = [1, 2].map(|hospital| {
        let name = format!("rows-{hospital}");
        network.write(&name, &format!("person,day,ward,cost\n{hospital},2021-03-01,,\n"));
        let said = network.path().join(format!("said-{hospital}"));
        let mut command =
            network.client(&format!("upload --batch a visits={name}"), &format!("hospital-{hospital}"));
        command.current_dir(network.path()).stderr(std::fs::File::create(&said).unwrap());
        let upload = command.spawn().unwrap();
        support::eventually(|| {
            std::fs::read_to_string(&said).unwrap().contains("Waiting for the network's merge")
        });
        upload
    });
    assert_eq!(network.answer(&[], "SELECT COUNT(*) FROM visits"), "0");

    network.kill(|node| node["party"] == 0 && node["role"] == "coordinator");
    Ended::of(network.dev("up").arg(window(23))).succeeds();
    assert!(uploads.into_iter().all(|mut upload| upload.wait().unwrap().success()));
    assert_eq!(network.answer(&["--snapshot", "1"], "SELECT COUNT(*) FROM visits"), "2");
}
