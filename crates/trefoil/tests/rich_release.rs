//! Networks of two releases with stored structures, every kind of change, backups, receipts and a researcher's notes.
//!
//! Their indexes need four million rows, whose archive is too large to keep. To test them too, run `releases/make` with
//! `rich 4200000`, and put that archive in the place of one of these.

use test_case::test_matrix;

use crate::releases::{finalize, json, unpack};
use crate::support::Ended;
use crate::support::aged::{await_status, shell, start_all};
use crate::support::site::{Site, stop};

pub fn started(release: &str) -> Site {
    let mut site = unpack(&format!("{release}-rich"));
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    site.ok("approvals add --profile ada running.approval");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    site
}

#[track_caller]
pub fn answers_alike(site: &Site) {
    let answer =
        |question| Ended::of(site.command("query --profile ada --format csv").arg(question)).succeeds();
    assert_eq!(String::from_iter(site.read("questions").lines().map(answer)), site.read("answers.said"));
}

#[test_matrix(["2fc72f49", "295a1301"])]
fn it_answers_alike(release: &str) {
    let site = started(release);
    // Each listing renews the lease of the saved table, so its end differs.
    let snapshots = site.read("snapshots.said");
    site.expect(
        "snapshots list --profile ada",
        0,
        snapshots.split_inclusive("(saved tables)").next().unwrap(),
    );
    answers_alike(&site);
    for hospital in 1..=2 {
        let then = json(&site.read(&format!("batches-{hospital}.said")));
        assert_eq!(json(&site.ok(&format!("batches --profile {hospital} --json"))), then);
    }
}

#[test_matrix(["2fc72f49", "295a1301"])]
fn it_takes_a_night_in_the_new_format_and_its_opt_out_list_stays_in_force(release: &str) {
    let site = started(release);
    finalize(&site);
    site.write("night.csv", "person,day,ward,code,cost\n4,2024-01-14,icu,1,7\n");
    site.ok("upload --profile 1 --work-dir work-1 --batch night visits=night.csv");
    answers_alike(&site);
}

#[test_matrix(["2fc72f49", "295a1301"])]
fn its_backups_come_back_whole(release: &str) {
    let mut site = started(release);
    site.nodes.values_mut().for_each(stop);
    shell(&site, "rm -r store-? catalog-?");
    (0..3).for_each(|p| drop(site.ok(&format!("restore --config coordinator-{p} --from backup-{p}"))));
    start_all(&mut site);
    for hospital in 1..=2 {
        crate::restores::confirm(&site, hospital);
    }
    crate::restores::confirm_steward(&site);
    (0..3).for_each(|p| {
        drop(site.ok(&format!("reopen --config coordinator-{p} --accept-loss --forgive-budgets")))
    });
    await_status(&site, Some(0), "");
    answers_alike(&site);
}
