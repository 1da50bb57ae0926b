//! Sets up a network by the steps of `docs/operators.md`, with the real binary, and then works it.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::support::site::{COUNT, Site, stop};

const OPEN: &str = "--min-cell 0";

#[test]
fn three_strangers_set_up_a_network_and_each_keeps_its_own_door() {
    let mut site = Site::new();
    site.agree(OPEN);
    let workers = [0, 1, 2].map(|p| (site.start(p, "coordinator"), site.start(p, "worker")).1);
    site.enrol("researcher", "late", [9, 0, 9]);
    let expiry = Instant::now() + Duration::from_secs(2);
    for (role, name) in [("hospital", "1"), ("researcher", "ada"), ("auditor", "eve")] {
        site.enrol(role, name, [9; 3]);
    }
    site.ok("upload --profile 1 --batch first visits=visits.csv");
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
    for line in [&format!("{COUNT} eve"), &format!("{COUNT} 1"), "audit --profile ada"] {
        site.expect(line, 2, "");
    }

    std::thread::sleep(expiry.saturating_duration_since(Instant::now()));
    site.expect(&format!("{COUNT} late"), 2, "expired");
    site.certify("late", [9; 3]);
    site.ok(&format!("{COUNT} late"));

    let key = site.enrol("researcher", "gone", [9; 3]);
    let detached = site.ok("query --detach --file count.sql --profile gone");
    let ticket = detached.lines().next().unwrap();
    site.expect(&format!("fetch {ticket} --profile late"), 2, "no query with the ticket");
    site.expect(&format!("fetch {ticket} --format csv --profile gone"), 0, "n\n3\n");
    site.ok(&format!("party revoke --keys keys-2 --revoked revoked-2 {key}"));
    site.expect(&format!("{COUNT} gone"), 2, "revoked");
    site.ok(&format!("party revoke --keys keys-1 --revoked revoked-1 {}", workers[1]));
    site.start(1, "worker");

    a_party_replaces_its_root_while_queries_go_on(&mut site);
    quota_outlasts_a_restart(&mut site);
    the_audit_log_outlasts_the_loss_of_each_party_in_turn(&mut site);
}

/// At each step, nodes and clients with the last network file work with those that have the next.
fn a_party_replaces_its_root_while_queries_go_on(site: &mut Site) {
    let roll = |site: &mut Site, parties: &[usize], asker: &str| {
        for &party in parties {
            for role in ["coordinator", "worker"] {
                site.start(party, role);
                // Once, and with no second try after exit 3.
                crate::support::Ended::of(&mut site.command(&format!("{COUNT} {asker}"))).succeeds();
            }
        }
    };
    let renew = |site: &Site| ["1", "ada", "eve", "late", "rota"].map(|name| site.certify(name, [9; 3]));
    site.enrol("researcher", "rota", [9; 3]);
    site.replace_keys();
    site.uses_earlier_keys = true;
    site.agree(OPEN);
    roll(site, &[0, 1, 2], "rota");
    renew(site);
    let folder = site.folder.path().to_owned();
    fs::copy(folder.join("rota"), folder.join("stale")).unwrap();
    site.uses_earlier_keys = false;
    roll(site, &[1], "stale");
    site.write("none.csv", "person\n");
    site.ok("upload --profile 1 --batch second visits=none.csv");

    renew(site);
    site.publish(1, "retire --keys keys-1 --last-snapshot 1");
    site.agree(OPEN);
    roll(site, &[1, 2], "late");
    site.expect(&format!("{COUNT} stale"), 2, "party 1");
    site.expect("batches --profile 1", 0, "first");
}

fn quota_outlasts_a_restart(site: &mut Site) {
    site.write("wrong.sql", "SELECT nothing FROM visits");
    let is_over = |site: &Site| site.run("query --file wrong.sql --profile ada").1.contains("quota of 20");
    assert!((0..40).any(|_| is_over(site)));
    site.ok(&format!("{COUNT} late"));
    (0..3).for_each(|p| drop(site.start(p, "coordinator")));
    site.expect(&format!("{COUNT} ada"), 2, "quota of 20");
    site.ok(&format!("{COUNT} late"));
}

fn the_audit_log_outlasts_the_loss_of_each_party_in_turn(site: &mut Site) {
    let long = format!("SELECT COUNT(*) AS n FROM visits -- {} the end", "and so on ".repeat(30));
    site.write("long.sql", &long);
    // Enough for some pages to go to the store.
    for name in ["bo", "cy", "di"] {
        site.enrol("researcher", name, [9; 3]);
        (0..10).for_each(|_| drop(site.ok(&format!("query --file long.sql --profile {name}"))));
    }
    let report = site.expect("audit --profile eve --heads heads", 0, &long);
    assert!(report.contains("not answered") && report.contains("bits of output"), "{report}");
    let shown =
        |site: &Site, filter: &str| site.ok(&format!("audit --profile eve {filter}")).matches(&long).count();
    assert_eq!(shown(site, "--researcher cy --since 2020-01-01"), 10);
    for filter in ["--researcher ada", "--until 2020-01-01", "--study none"] {
        assert_eq!(shown(site, filter), 0);
    }

    for party in 0..3 {
        site.nodes.get_mut(&format!("coordinator-{party}")).map(stop);
        site.expect("audit --profile eve", 0, &format!("party {party}'s log cannot be read"));
        fs::remove_dir_all(site.folder.path().join(format!("catalog-{party}"))).unwrap();
        // Party 0 keeps the pages in its store.
        if party > 0 {
            fs::remove_dir_all(site.folder.path().join(format!("store-{party}/audit"))).unwrap();
        }
        site.start(party, "coordinator");
        let deadline = Instant::now() + Duration::from_secs(120);
        let is_whole = |name| {
            let (code, report) = site.run(&format!("audit --profile eve --researcher {name}"));
            code == 0 && !report.contains("cannot be read") && !report.contains("no record")
        };
        while !["bo", "cy", "di"].into_iter().all(is_whole) {
            assert!(Instant::now() < deadline, "party {party}'s log was not restored");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    site.expect("audit --profile eve --heads heads", 0, "it has restored queries");
    assert_eq!(shown(site, "--heads heads"), 30);

    a_query_outlasts_an_old_disk_at_each_party_in_turn(site);

    // If all three lose their logs at once, nothing restores them, and the auditor's own file shows that.
    for party in 0..3 {
        site.nodes.get_mut(&format!("coordinator-{party}")).map(stop);
        for folder in [format!("catalog-{party}"), format!("store-{party}/audit")] {
            _ = fs::remove_dir_all(site.folder.path().join(folder));
        }
    }
    (0..3).for_each(|party| drop(site.start(party, "coordinator")));
    site.ok(&format!("{COUNT} late"));
    site.expect("audit --profile eve --heads heads", 4, "are not what they were");
}

/// The next party goes back while the last has only just restored its log.
fn a_query_outlasts_an_old_disk_at_each_party_in_turn(site: &mut Site) {
    let restart_after = |site: &mut Site, party: usize, script: &str| {
        site.nodes.get_mut(&format!("coordinator-{party}")).map(stop);
        let script = script.replace('#', &party.to_string());
        assert!(
            Command::new("sh").args(["-c", &script]).current_dir(&site.folder).status().unwrap().success()
        );
        site.start(party, "coordinator");
    };
    (0..3).for_each(|party| {
        restart_after(site, party, "cp -a catalog-# old-catalog-#; cp -a store-# old-store-#")
    });
    site.enrol("researcher", "recent", [9; 3]);
    site.ok(&format!("{COUNT} recent"));
    // Parties 1 and 2 go back together, so that only party 0 is a witness.
    for parties in [&[1, 2][..], &[0]] {
        parties.iter().for_each(|party| _ = site.nodes.get_mut(&format!("coordinator-{party}")).map(stop));
        for &party in parties {
            restart_after(
                site,
                party,
                "rm -r catalog-# store-#; mv old-catalog-# catalog-#; mv old-store-# store-#",
            );
        }
        crate::support::eventually(|| {
            let (code, report) = site.run("audit --profile eve --researcher recent");
            code == 0
                && report.contains("FROM visits")
                && !report.contains("cannot be read")
                && !report.contains("no record")
        });
    }
}
