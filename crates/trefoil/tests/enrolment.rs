//! Invitations and sealed settings, by the steps of `docs/operators.md`, with the real binary.

mod support;

use std::fs;

use support::site::{COUNT, Site};

fn started() -> Site {
    let mut site = Site::new();
    site.agree("--min-cell 0");
    (0..3).for_each(|p| drop(["coordinator", "worker"].map(|role| site.start(p, role))));
    site
}

/// Returns the invitations, as `trefoil enrol accept` takes them.
fn invite(site: &Site, who: &str) -> &'static str {
    (0..3).for_each(|p| {
        drop(site.ok(&format!("party invite --config coordinator-{p} {who} --out invitation-{p}")))
    });
    "invitation-2 invitation-0 invitation-1"
}

fn join(site: &Site, who: &str, profile: &str) -> String {
    site.ok(&format!("enrol accept --network network --out {profile} {}", invite(site, who)))[..64].to_owned()
}

#[test]
fn members_enrol_and_renew_while_the_roots_are_locked_away() {
    let mut site = started();
    let settings =
        "--name b --listen 127.0.0.1:1 --catalog none --store none --revoked revoked-1 --out spare";
    let printed = site.ok(&format!("party coordinator --keys keys-1 --network network {settings}"));
    let registrar = printed.lines().find(|line| line.ends_with("registrar")).unwrap()[..64].to_owned();
    for p in 0..3 {
        fs::rename(
            site.folder.path().join(format!("keys-{p}")),
            site.folder.path().join(format!("safe-{p}")),
        )
        .unwrap();
    }
    join(&site, "--hospital 1", "one");
    let key = join(&site, "--researcher ada --days 1000", "ada");
    site.ok("upload --profile one --batch first visits=visits.csv");
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
    site.expect("party invite --config coordinator-0 --hospital 3 --out x", 2, "no hospital 3");

    let accept = "enrol accept --network network invitation-0 invitation-1";
    site.expect(&format!("{accept} invitation-2 --out thief"), 2, "has been used");
    site.expect(&format!("{accept} invitation-1 --out thief"), 2, "from each of parties");
    site.expect(&format!("{accept} invitation-2 --out one"), 2, "another member's");
    an_invitation_opens_nothing_else(&site);

    // A renewal needs nothing from the catalog, and puts the member back on its list.
    site.nodes.get_mut("coordinator-2").map(support::site::stop);
    fs::remove_dir_all(site.folder.path().join("catalog-2")).unwrap();
    site.spawn("coordinator-2");
    site.expect("enrol renew --profile ada", 0, &key);
    site.expect("party members --config coordinator-2", 0, "researcher ada");
    assert_eq!(join(&site, "--researcher ada", "ada"), key);
    assert_eq!(site.ok("party members --config coordinator-0").matches(&key).count(), 1);

    (0..3).for_each(|p| site.copy(&format!("safe-{p}"), &format!("keys-{p}")));
    site.agree("--min-cell 0 --delay-ms 7");
    site.expect("enrol renew --profile ada --network network", 2, "not the one that party 0");
    (0..3).for_each(|p| drop(site.start(p, "coordinator")));
    site.expect("enrol renew --profile ada", 0, "a later network file");
    site.ok("enrol renew --profile ada --network network");
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");

    site.ok(&format!("party revoke --keys keys-0 --revoked revoked-0 {key}"));
    site.expect("enrol renew --profile ada", 2, "revoked");
    site.expect("party members --config coordinator-0", 0, "revoked");
    site.ok("batches --profile one");
    site.ok(&format!("party revoke --keys keys-1 --revoked revoked-1 {registrar}"));
    site.expect("batches --profile one", 2, "revoked");
}

fn an_invitation_opens_nothing_else(site: &Site) {
    let [invitation, mut profile] =
        ["invitation-0", "ada"].map(|it| site.read(it).parse::<toml::Table>().unwrap());
    profile["key"] = invitation["credential"]["key"].clone();
    profile["certificates"] = vec![invitation["credential"]["certificate"].clone(); 3].into();
    site.write("posing", &profile.to_string());
    let output = site.command("status --profile posing").output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && printed.contains("an invitee may not use"), "{printed}");
}

#[test]
fn with_a_key_service_a_stolen_disk_has_no_key_and_no_readable_catalog() {
    let mut site = started();
    site.write("service", &site.ok("party store-key --keys keys-0"));
    site.write("ask", "cat service");
    let listen = format!("--name a --listen 127.0.0.1:{} --catalog catalog-0", site.ports[0]);
    let settings = format!("--keys keys-0 --network network --store store-0 --revoked revoked-0 {listen}");
    let mut make = site.command(&format!("party coordinator {settings} --out coordinator-0"));
    assert!(make.args(["--store-key-command", "sh ask"]).output().unwrap().status.success());
    assert!(
        !site.read("coordinator-0").contains("PRIVATE KEY")
            && !site.read("coordinator-0").contains("store-0")
    );
    site.spawn("coordinator-0");

    join(&site, "--researcher a-telling-name", "ada");
    site.expect(&format!("{COUNT} ada"), 0, "n\n0\n");
    for file in fs::read_dir(site.folder.path().join("catalog-0")).unwrap() {
        let text = String::from_utf8_lossy(&fs::read(file.unwrap().path()).unwrap()).into_owned();
        assert!(!text.contains("a-telling-name") && !text.contains("FROM visits"));
    }
    site.ok("backup --config coordinator-0 copy");

    site.write("service", &site.ok("party store-key --keys keys-1"));
    let refusal = site.command("node --config coordinator-0").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("sealed under another key"));
}
