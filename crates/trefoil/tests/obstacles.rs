//! What only takes time is waited for, and what is in the way is named.

use std::time::Duration;

use trefoil_store::upload::{Failure, Reply, Request};
use trefoil_wire::{Endpoint, Profile, Service, rpc};

use crate::support::site::Site;
use crate::support::{Ended, Network, eventually};

/// See journal/bugs/X2601.
#[test]
fn queries_whose_results_do_not_fit_together_are_all_answered() {
    let ddl = "CREATE TABLE notes (person INT NOT NULL, note VARCHAR(200) NOT NULL);";
    let network = &Network::with_schema(ddl, &["--hospitals", "1"]);
    network.upload_files(1, "all", &[("notes", "person,note\n1,n1\n2,n2\n3,n3\n")]).succeeds();
    std::thread::scope(|scope| {
        for person in 1..=3 {
            scope.spawn(move || {
                let from = format!(
                    "generate_series(1, 9000) i, (SELECT MIN(note) AS n FROM notes WHERE person = {person}) s"
                );
                let sql = format!("SELECT i{} FROM {from}", ", n".repeat(30));
                let rows = Ended::of(network.client("query --format csv", "researcher").arg(sql)).succeeds();
                assert_eq!(rows.matches(&format!(",n{person}")).count(), 9000 * 30);
            });
        }
    });
}

/// Parties 1 and 2 lose these folders of their stores at once.
pub fn lose_at_two_parties(network: &Network, folders: &[&str]) {
    network.harm(|| {
        for party in [1, 2] {
            for folder in folders {
                std::fs::remove_dir_all(network.path().join(format!("party-{party}/store/{folder}")))
                    .unwrap();
            }
        }
    });
}

/// See journal/bugs/X2608.
#[test]
fn a_query_on_lost_shares_names_the_loss() {
    let network = Network::loaded(&[]);
    lose_at_two_parties(&network, &["timelines", "uploads"]);
    Ended::of(network.client("query", "researcher").arg("SELECT SUM(cost) FROM visits"))
        .fails(3, &["have lost it"]);
}

/// See journal/bugs/B2614.
#[test]
fn status_names_a_coordinator_that_cannot_get_the_vocabulary() {
    let mut site = Site::new();
    let drugs = "CREATE TABLE drugs (drug INT NOT NULL); CREATE INDEX ON drugs (drug);
        COMMENT ON TABLE drugs IS 'trefoil: vocabulary';";
    site.write("schema.sql", &(site.read("schema.sql") + drugs));
    site.write("drugs.csv", "drug\n1\n");
    site.ok("vocabulary build --schema schema.sql --out names drugs.csv");
    site.agree("--min-cell 0 --vocabulary names");
    site.environment.push(("TREFOIL_VOCABULARIES", "vocabularies".into()));
    for p in 0..3 {
        ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(p, role));
    }
    site.enrol("auditor", "eve", [30; 3]);
    let status = || Ended::of(&mut site.command("status --profile eve"));
    eventually(|| status().stdout.contains("lacks the network's vocabulary"));
    site.ok("vocabulary install --dir vocabularies names");
    eventually(|| matches!(status(), it if it.code == Some(0) && !it.stdout.contains("vocabulary")));
}

/// See journal/bugs/B2617.
#[test]
fn new_settings_keep_the_folder_of_vocabularies() {
    let site = Site::new();
    site.agree("--min-cell 0");
    for option in ["--vocabularies elsewhere", ""] {
        site.ok(&format!(
            "party coordinator {option} --keys keys-0 --network network --store s --revoked r --name a \
             --listen 127.0.0.1:1 --catalog c --out settings"
        ));
        assert!(site.read("settings").contains("elsewhere"));
    }
}

/// See journal/bugs/B2617.
#[test]
fn a_backup_refuses_a_folder_with_other_files() {
    let network = Network::loaded(&[]);
    let [settings, folder] =
        ["party-0/config/coordinator-0.toml", "letters"].map(|it| network.path().join(it));
    std::fs::create_dir(&folder).unwrap();
    network.write("letters/first.txt", "");
    let mut backup = crate::support::trefoil();
    Ended::of(backup.args(["backup", "--config"]).arg(settings).arg("--to").arg(folder))
        .fails(2, &["first.txt"]);
}

/// See journal/bugs/B3001.
#[test]
fn a_hospital_uploads_while_it_has_hundreds_of_other_calls_open() {
    let network = Network::loaded(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _others = runtime.block_on(async {
        let profile = Profile::load(&network.path().join("profiles/hospital-1.toml")).unwrap();
        let (endpoint, mut others) = (Endpoint::client(&profile).unwrap(), Vec::new());
        for _ in 0..200 {
            let other = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
            _ = other.call(&Request::Places, Duration::from_secs(60)).await.unwrap();
            others.push(other);
        }
        others
    });
    network.upload(1, "more", "4,1,2021-03-01,a,1.00\n").succeeds();
}

/// See journal/bugs/B3442.
#[test]
fn a_ticket_that_cannot_be_taken_back_is_named() {
    let network = Network::loaded(&[]);
    for kind in ["ticket", "certified"] {
        let folder = network.path().join("party-1/store/records");
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join(kind), "").unwrap();
    }
    Ended::of(network.client("query --detach", "researcher").arg("SELECT SUM(cost) FROM visits"))
        .fails(3, &["party 1", "trefoil discard"]);
}

/// See journal/bugs/X1841.
#[test]
fn a_new_coordinator_does_not_make_a_large_plan_again() {
    let network = Network::with_schema(
        "CREATE TABLE t (days INT NOT NULL, event INT NOT NULL, x SMALLINT NOT NULL);",
        &["--hospitals", "1"],
    );
    let rows = String::from_iter((0..40).map(|i| format!("{},{},{}\n", i * 7 % 90 + 1, i % 2, i * i % 7)));
    network.upload_files(1, "all", &[("t", &format!("days,event,x\n{rows}"))]).succeeds();
    // The job stays open for as long as party 1 cannot store its result.
    let results = network.path().join("party-1/store/results");
    std::fs::write(&results, "").unwrap();
    let mut fit = network.client("fit --sql --model cox --table t", "researcher");
    let sql = Ended::of(fit.arg("Surv(days, event) ~ x")).succeeds();
    let ticket = Ended::of(network.client("query --detach", "researcher").arg(sql)).succeeds();
    network.kill(|node| node["party"] == 1 && node["role"] == "coordinator");
    std::fs::remove_file(results).unwrap();
    Ended::of(&mut network.dev("up")).succeeds();
    Ended::of(network.client("fetch", "researcher").arg(ticket.trim())).succeeds();
    let log = std::fs::read_to_string(network.path().join("party-1/logs/coordinator-0.log")).unwrap();
    assert!(log.contains("the last coordinator's plan is used"), "{log}");
}
