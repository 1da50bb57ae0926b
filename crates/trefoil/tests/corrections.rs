//! A hospital corrects what it has sent, against real processes.

mod support;

use support::{Ended, Network, SCHEMA, eventually};

const PEOPLE: &str = "SELECT person, hospital_id FROM visits ORDER BY 1, 2";

/// The batches of which a party has raw shares on its disk.
fn raw_batches(network: &Network, party: usize) -> usize {
    std::fs::read_dir(network.path().join(format!("party-{party}/store/uploads"))).map_or(0, Iterator::count)
}

#[test]
fn a_batch_is_replaced_in_one_snapshot_and_kept_ones_stay() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    for person in [5, 6, 7] {
        network.write(&person.to_string(), &format!("person,day,ward,cost\n{person},2021-03-01,,\n"));
    }
    network
        .hospital(1, "upload --batch b --replaces lost visits=5")
        .fails(2, &["there is no batch \"lost\""]);
    network.hospital(1, "upload --batch b --replaces b visits=5").fails(2, &["replace itself"]);
    for _ in 0..2 {
        assert!(
            network
                .hospital(1, "upload --batch b --replaces first visits=5")
                .succeeds()
                .contains("snapshot 3")
        );
    }
    assert_eq!(network.answer(&["--snapshot", "3"], PEOPLE), "1,2 3,2 5,1");
    network.hospital(1, "upload --batch c --replaces first visits=6").fails(2, &["replaced already"]);
    network.hospital(1, "upload --batch c visits=6").succeeds();
    network.hospital(1, "upload --batch c --replaces b visits=6").fails(2, &["did not replace"]);

    network.hospital(1, "upload --batch all --replaces-all visits=7").succeeds();
    network.hospital(1, "upload --batch later visits=5").succeeds();
    network.hospital(1, "upload --batch all --replaces-all visits=7").succeeds();
    assert_eq!(network.answer(&[], PEOPLE), "1,2 3,2 5,1 7,1");
    eventually(|| (0..3).all(|party| raw_batches(&network, party) == 3));

    assert_eq!(network.answer(&["--snapshot", "2"], PEOPLE), "1,1 1,2 2,1 3,2");
    network.hospital(1, "withdraw --batch first").succeeds();
    Ended::of(network.client("query --snapshot 2", "researcher").arg(PEOPLE)).fails(2, &["erased"]);
    assert_eq!(network.answer(&[], PEOPLE), "1,2 3,2 5,1 7,1");
}

#[test]
fn of_two_batches_that_replace_the_same_one_only_one_goes_in() {
    let network = Network::loaded(&[]);
    let replace = |person: u32| {
        network.write(&person.to_string(), &format!("person,day,ward,cost\n{person},2021-03-01,,\n"));
        network.hospital(1, &format!("upload --batch {person} --replaces first visits={person}")).code
    };
    let codes = std::thread::scope(|scope| {
        [5, 6].map(|it| scope.spawn(move || replace(it))).map(|it| it.join().unwrap())
    });
    let winner = if codes == [Some(0), Some(2)] { 5 } else { 6 };
    assert!(codes.contains(&Some(0)) && codes.contains(&Some(2)), "{codes:?}");
    assert_eq!(network.answer(&[], PEOPLE), format!("1,2 3,2 {winner},1"));
}

/// A table whose rows say whose they are, and one with no index whose rows do not.
const KEYED: &str = "
    CREATE TABLE stays (person INT NOT NULL, hospital_id INT NOT NULL, stay INT PRIMARY KEY, days INT);
    CREATE INDEX ON stays (person, days);
    CREATE TABLE bills (person INT, bill VARCHAR(3), cents INT, PRIMARY KEY (bill));";

#[test]
fn rows_are_updated_and_deleted_by_their_keys_and_only_by_their_own_hospital() {
    let network = Network::with_schema(KEYED, &["--hospitals", "2"]);
    let stays = || network.answer(&[], "SELECT * FROM stays ORDER BY 2, 3, 4");
    let bills = || network.answer(&[], "SELECT * FROM bills ORDER BY 2, 3");
    network.write("stays", "person,stay,days\n1,10,1\n1,11,2\n2,12,3\n");
    network.write("bills", "person,bill,cents\n1,a,5\n,b,6\n");
    for hospital in [1, 2] {
        network.hospital(hospital, "upload --batch first stays=stays bills=bills").succeeds();
    }
    let others = "1,2,10,1 1,2,11,2 2,2,12,3";

    network.write("changed", "person,stay,days\n7,10,\n3,13,4\n");
    network.write("gone", "stay\n12\n99\n");
    for _ in 0..2 {
        network.hospital(1, "upload --batch second --update stays=changed --delete stays=gone").succeeds();
    }
    assert_eq!(stays(), format!("7,1,10, 1,1,11,2 3,1,13,4 {others}"));

    // This one has all raw batches merged anew, with the lists that came before.
    network.write("stay", "person,stay,days\n2,12,9\n");
    network.write("bill", "person,bill,cents\n4,b,7\n");
    network.hospital(1, "upload --batch third stays=stay --update bills=bill").succeeds();
    assert_eq!(stays(), format!("7,1,10, 1,1,11,2 2,1,12,9 3,1,13,4 {others}"));
    assert_eq!(bills(), "1,a,5 1,a,5 ,b,6 4,b,7");

    network.hospital(1, "withdraw --batch second").succeeds();
    assert_eq!(stays(), format!("1,1,10,1 1,1,11,2 2,1,12,3 2,1,12,9 {others}"));
}

#[test]
fn a_patient_who_withdraws_leaves_every_snapshot_and_raw_batch() {
    let network = Network::loaded(&[]);
    network.write("keys", "person\n1\n");
    network.hospital(1, "upload --batch b --delete visits=keys").fails(2, &["no PRIMARY KEY"]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    let wider = network.write("wider.sql", &SCHEMA.replace("person INTEGER", "person BIGINT"));
    Ended::of(network.dev("alter").arg("--schema").arg(wider)).succeeds();
    network.upload(1, "second", "1,1,2022-01-01,a,1\n4,1,2022-01-01,a,1\n").succeeds();

    network.write("patients", "person\n1\n3\n");
    network.hospital(1, "withdraw --patients patients --name one").succeeds();
    assert_eq!(network.answer(&[], PEOPLE), "1,2 2,1 3,2 4,1");
    let kept = Ended::of(network.client("query --format csv --snapshot 2", "researcher").arg(PEOPLE));
    assert!(kept.stderr.contains("Snapshot 2 has changed"), "{kept:?}");
    assert_eq!(kept.succeeds(), "person,hospital_id\n1,2\n2,1\n3,2\n");

    network.kill(|node| node["party"] == 0);
    Ended::of(&mut network.dev("up")).succeeds();
    assert!(
        network
            .hospital(1, "withdraw --patients patients --name one --wait")
            .succeeds()
            .contains("erased everywhere")
    );
    // Only the other hospital's shares are as they were sent.
    eventually(|| (0..3).all(|party| raw_batches(&network, party) == 1));
    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "withdrawn patients one"]))
        .fails(2, &["taken back"]);

    network.kill(|node| node["party"] == 1);
    std::fs::remove_dir_all(network.path().join("party-1/store")).unwrap();
    Ended::of(&mut network.dev("up")).succeeds();
    network.upload(1, "consents again", "1,1,2023-01-01,a,1\n").succeeds();
    Ended::of(&mut network.client("remerge", "auditor")).succeeds();
    assert_eq!(network.answer(&[], PEOPLE), "1,1 1,2 2,1 3,2 4,1");
    assert_eq!(network.answer(&["--snapshot", "2"], PEOPLE), "1,2 2,1 3,2");
    assert!(
        Ended::of(&mut network.client("snapshots list", "researcher")).succeeds().contains("by snapshot 5")
    );
}
