//! Enrolment and renewal by invitation, as `docs/operators.md` tells of them.

use crate::support::aged::{DISKS, offline, shell};
use crate::support::eventually;
use crate::support::site::{COUNT, Site};

/// The roots are out of reach.
fn founded() -> Site {
    let mut site = Site::new();
    site.agree("--min-cell 0");
    for p in 0..3 {
        site.ok(&format!(
            "party coordinator --registrar --keys keys-{p} --network network --store s --revoked r --name a \
             --listen 127.0.0.1:1 --catalog c --out coordinator-{p}"
        ));
        // Settings that are made again keep their registrar.
        ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(p, role));
    }
    shell(&site, "mkdir safe; mv keys-? safe");
    site
}

/// Returns the key of party 0's invitation.
fn invite(site: &Site, who: &str) -> String {
    let keys = [0, 1, 2]
        .map(|p| site.ok(&format!("party invite --config coordinator-{p} {who} --out invitation-{p}")));
    keys[0][..64].to_owned()
}

fn accept(name: &str) -> String {
    format!(
        "enrol accept --key {name}.key --network network --out {name} invitation-2 invitation-0 invitation-1"
    )
}

#[test]
fn invited_members_work_and_renew_until_they_are_revoked() {
    let mut site = founded();
    invite(&site, "--hospital 1");
    site.ok(&accept("1"));
    invite(&site, "--auditor eve");
    site.expect(&accept("1"), 2, "somebody else's key");
    site.ok(&accept("eve"));
    invite(&site, "--researcher ada --days 1000");
    let key = site.ok(&accept("ada"))[..64].to_owned();
    site.expect("party members --config coordinator-1", 0, &format!("{key}  # researcher ada"));
    site.expect("party invite --config coordinator-0 --hospital 9 --out nine", 2, "does not list hospital 9");

    site.ok("upload --profile 1 --work-dir work --batch one visits=visits.csv");
    let before = site.read("ada");
    eventually(|| site.ok("enrol renew --profile ada").starts_with(&key) && site.read("ada") != before);
    site.ok("snapshots keep --profile ada");
    site.expect(&format!("{COUNT} ada --snapshot 1"), 0, "n\n3\n");
    // A party copies a query only with a proof that it can check.
    offline(&mut site, "rm -r catalog-[01] store-[01]/audit");
    // An audit passes without a party that has yet to listen, and only party 2 still has the query.
    let is_final = |(code, said): &(i32, String)| *code != 0 || !said.contains("cannot be read");
    let (code, said) = crate::support::first_of(|| Some(site.run("audit --profile eve")).filter(is_final));
    assert!(code == 0 && said.contains("COUNT(*)"), "exit {code}: {said}");

    shell(&site, "mv safe/* .; cp network old-network");
    site.agree("--min-cell 0 --delay-ms 9");
    site.expect("enrol renew --profile ada --network network", 2, "not the one in force");
    (0..3).for_each(|p| _ = site.start(p, "coordinator"));
    site.expect("enrol renew --profile ada --network old-network", 2, "not the one in force");
    site.ok("enrol renew --profile ada --network network");
    assert!(site.read("ada").contains("delay_ms = 9"));

    site.write("revoked-1", &key);
    site.expect("enrol renew --profile ada", 2, "revoked");
}

#[test]
fn an_invitation_serves_once_whatever_disk_comes_back() {
    let mut site = founded();
    let revoked = invite(&site, "--researcher ada");
    site.write("revoked-0", &revoked);
    site.expect(&accept("early"), 2, "revoked");

    invite(&site, "--researcher ada");
    // Images of running parties: a file may go while it is copied.
    shell(&site, &format!("mkdir old; cp -a {DISKS} old || true"));
    let key = site.ok(&accept("ada"))[..64].to_owned();
    site.ok(&accept("ada"));
    site.expect(&accept("thief"), 2, &format!("has been used for the key {key}"));

    offline(&mut site, &format!("rm -r {DISKS}; mv old/* ."));
    site.expect(&accept("thief"), 2, "ask for a new one");
    site.ok("enrol renew --profile ada");
    site.expect("party members --config coordinator-0", 0, &key);
}

#[test]
fn no_member_takes_the_file_of_a_network_that_another_has_made() {
    let (site, other) = (founded(), founded());
    site.write("other", &other.read("network"));
    invite(&site, "--hospital 1");
    site.expect(
        &accept("1").replace("--network network", "--network other"),
        2,
        "is for another network file",
    );
    site.ok(&accept("1"));
    let before = site.read("1");
    site.expect("enrol renew --profile 1 --network other", 2, "");
    assert_eq!(site.read("1"), before);
    // It is the client that has ended the handshake.
    eventually(|| other.read("coordinator-0.log").contains("alert"));
}

/// See journal/bugs/B2615.
#[test]
fn a_rebuilt_party_lists_an_invited_member_who_connects() {
    let mut site = founded();
    invite(&site, "--researcher ada");
    let key = site.ok(&accept("ada"))[..64].to_owned();
    offline(&mut site, "rm -r catalog-0 store-0");
    site.ok(&format!("{COUNT} ada"));
    eventually(|| site.ok("party members --config coordinator-0").contains(&key));
}
