//! A network whose catalogs are in etcd and whose shares are in S3.

use std::cell::RefCell;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use crate::support::aged::*;
use crate::support::link::{Link, Quality};
use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, Network, eventually};
use trefoil_store::Servers;

#[test]
fn acknowledged_batches_outlive_every_process() {
    let network = Network::loaded(&["--etcd-and-s3", "--standby"]);
    Ended::of(&mut network.dev("down")).succeeds();
    Ended::of(&mut network.dev("up")).succeeds();
    let mut query = network.client("query", "researcher");
    let answer = Ended::of(query.args(["--format", "csv", "SELECT SUM(cost) AS total FROM visits"]));
    assert_eq!(answer.succeeds(), "total\n109.75\n");
}

/// What a relay before an S3 server does to one request.
#[derive(PartialEq)]
enum Loss {
    /// It will swallow the next that begins so.
    Due(&'static str),
    /// It has swallowed one with this first line.
    Swallowed(String),
    /// That has come again.
    Over,
}

fn relay(mut client: TcpStream, server: &str, loss: &Mutex<Loss>) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    let (mut answers, mut back) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || (io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
    let (mut buffer, mut is_swallowing) = (vec![0; 1 << 16], false);
    while let Ok(length @ 1..) = client.read(&mut buffer) {
        let text = String::from_utf8_lossy(&buffer[..length]);
        let (line, mut loss) = (text.lines().next().unwrap_or_default(), loss.lock().unwrap());
        match &*loss {
            // A lost key is never sent again. The store's own tests lose those.
            Loss::Due(start) if line.starts_with(start) && !line.contains(".key-") => {
                (*loss, is_swallowing) = (Loss::Swallowed(line.into()), true);
            }
            Loss::Swallowed(lost) if lost == line => *loss = Loss::Over,
            _ => {}
        }
        drop(loss);
        if !is_swallowing {
            server.write_all(&buffer[..length])?;
        }
    }
    server.shutdown(Shutdown::Both)
}

// The rest are rows of `docs/runbook.md`, on a log of 130 snapshots.

/// Changes a line of these nodes' settings.
fn set(site: &Site, nodes: &[&str], key: &str, value: &str) {
    for name in nodes {
        let settings = site.read(name);
        let old = settings.lines().find(|line| line.starts_with(&format!("{key} = "))).unwrap();
        site.write(name, &settings.replace(old, &format!("{key} = \"{value}\"")));
    }
}

/// Starts a server, and returns its store's location and its address.
/// Its ports are free only until it binds them, seconds later. If another process takes one, it ends, and gets others.
fn start_s3(site: &mut Site, name: &str) -> (String, String) {
    for attempt in 0..5 {
        let (servers, folder) = (Servers::new(site.folder.path()).unwrap(), site.folder.path().join(name));
        fs::create_dir(&folder).unwrap();
        let log = fs::File::create(folder.with_extension("log")).unwrap();
        let s3 = servers.s3(&folder).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        site.nodes.insert(name.into(), s3);
        let s3 = RefCell::new(site.nodes.get_mut(name).unwrap());
        let has_ended = || s3.borrow_mut().try_wait().unwrap().is_some();
        let shares = trefoil_store::Shares::open(&servers.store()).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        eventually(|| has_ended() || runtime.block_on(shares.folders()).is_ok());
        if !has_ended() {
            let addresses = toml::to_string(&servers.seaweedfs()).unwrap();
            site.write(&format!("{name}.addresses"), &format!("\n[duty.coordinator.seaweedfs]\n{addresses}"));
            return (servers.store(), servers.store().split(['@', '/']).nth(3).unwrap().to_owned());
        }
        fs::rename(&folder, folder.with_extension(attempt.to_string())).unwrap();
    }
    panic!("{name} ends at each start");
}

/// Starts its members, and returns its location.
fn start_etcd(site: &mut Site) -> String {
    let servers = Servers::new(site.folder.path()).unwrap();
    for member in 0..Servers::ETCD_MEMBERS {
        let etcd = servers.etcd(member, site.folder.path()).stderr(Stdio::null()).spawn().unwrap();
        site.nodes.insert(format!("etcd-{member}"), etcd);
    }
    servers.catalog()
}

#[test]
fn backups_take_a_party_from_folders_to_s3_and_etcd_and_back() {
    let (mut site, _) = aged();
    let [store, bucket] = ["s3", "other-s3"].map(|name| start_s3(&mut site, name).0);
    let (catalog, nodes) = (start_etcd(&mut site), ["coordinator-1", "worker-1"]);
    let moves = [("backup", &*store, &*catalog), (&*bucket, "new-store", "new-catalog")];
    for (step, (backup, store, catalog)) in moves.into_iter().enumerate() {
        assert_recovered(&site, NIGHTS + step + 1);
        site.ok(&format!("backup --config coordinator-1 --to {backup}"));
        _ = nodes.map(|name| site.nodes.get_mut(name).map(stop));
        set(&site, &nodes, "store", store);
        set(&site, &nodes[..1], "catalog", catalog);
        assert!(!site.ok(&format!("restore --config coordinator-1 --from {backup}")).contains("damaged"));
        if store == "new-store" {
            let files = |store| {
                shell(&site, &format!("cd {store}; find uploads log schemas -type f | xargs sha256sum"))
            };
            let restored = files(store);
            assert!(files("store-1").lines().all(|file| restored.contains(file)));
        }
        _ = nodes.map(|name| site.spawn(name));
    }
    assert_recovered(&site, NIGHTS + 3);
}

/// `status` is `Enabled` or `Suspended`.
fn set_versioning(store: &str, status: &str) {
    let (login, bucket) = store.trim_start_matches("http://").split_once('@').unwrap();
    let body = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
    let mut curl = std::process::Command::new("curl");
    curl.args([
        "-fsS",
        "--noproxy",
        "*",
        "-X",
        "PUT",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        login,
    ]);
    curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "Content-Type: text/xml", "-d", &body]);
    Ended::of(curl.arg(format!("http://{bucket}?versioning="))).succeeds();
}

fn with_versions_at_one_party() -> Network {
    let network = Network::loaded(&["--etcd-and-s3"]);
    let settings = fs::read_to_string(network.path().join("party-1/config/coordinator-0.toml")).unwrap();
    let store = settings.split('"').find(|value| value.ends_with("/shares")).unwrap();
    ["Enabled", "Suspended"].into_iter().for_each(|status| set_versioning(store, status));
    network
}

#[test]
fn no_erasure_is_confirmed_in_a_bucket_that_has_had_versioning() {
    let network = with_versions_at_one_party();
    let list = network.write("list.csv", "person\n2\n");
    let waited = Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list));
    assert!(waited.code == Some(3) && waited.stderr.contains("versioning"), "{waited:?}");
}

#[test]
fn status_names_versioning_that_began_while_the_coordinator_ran() {
    let network = with_versions_at_one_party();
    eventually(|| Ended::of(&mut network.client("status", "researcher")).stdout.contains("versioning"));
}

#[test]
fn no_withdrawal_or_replacement_succeeds_in_a_bucket_that_has_had_versioning() {
    let network = with_versions_at_one_party();
    let mut withdrawal = network.client("withdraw --batch first", "hospital-1");
    let mut replacement =
        network.upload_command(2, "second", &[("visits", "person,hospital_id,day,ward,cost\n")]);
    std::thread::scope(|threads| {
        for command in [&mut withdrawal, replacement.args(["--replaces", "first"])] {
            threads.spawn(|| Ended::of(command).fails(3, &["first is withdrawn", "versioning"]));
        }
    });
    assert_eq!(crate::corrections::rows(&network, "visits"), "");
}

/// Party 1 moves to a server that can lose a request, and fills it from the other two.
fn aged_with_lossy_s3() -> (Site, Arc<Mutex<Loss>>) {
    let (mut site, _) = aged();
    let (store, server) = start_s3(&mut site, "s3");
    let (listener, loss) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Loss::Over)));
    let store = store.replace(&server, &listener.local_addr().unwrap().to_string());
    let shared = loss.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (server, loss) = (server.clone(), shared.clone());
            thread::spawn(move || relay(client, &server, &loss));
        }
    });

    let nodes = ["coordinator-1", "worker-1"];
    _ = nodes.map(|name| site.nodes.get_mut(name).map(stop));
    set(&site, &nodes, "store", &store);
    site.write("coordinator-1", &(site.read("coordinator-1") + &site.read("s3.addresses")));
    _ = nodes.map(|name| site.spawn(name));
    assert_recovered(&site, NIGHTS + 1);
    (site, loss)
}

#[test]
fn an_s3_server_loses_one_request() {
    let (mut site, loss) = aged_with_lossy_s3();
    *loss.lock().unwrap() = Loss::Due("GET /shares/log-pages/");
    site.spawn("coordinator-1");
    assert_recovered(&site, NIGHTS + 2);
    eventually(|| *loss.lock().unwrap() == Loss::Over);

    *loss.lock().unwrap() = Loss::Due("PUT /shares/uploads/");
    assert_recovered(&site, NIGHTS + 3);
    eventually(|| *loss.lock().unwrap() == Loss::Over);

    let log = site.read("coordinator-1.log");
    for path in ["/shares/log-pages/", "/shares/uploads/"] {
        assert!(log.lines().any(|line| line.contains("has not answered a request") && line.contains(path)));
    }
}

#[test]
fn an_s3_server_loses_a_large_write() {
    let (site, loss) = aged_with_lossy_s3();
    site.write("visits.csv", &format!("person\n{}", "7\n".repeat(600_000)));
    *loss.lock().unwrap() = Loss::Due("PUT /shares/uploads/");
    upload(&site, "large");
    assert!(*loss.lock().unwrap() == Loss::Over);
    assert_batches(&site, NIGHTS + 1 + 200_000);
}

#[test]
fn an_s3_server_loses_a_deletion() {
    let (site, loss) = aged_with_lossy_s3();
    let settings: trefoil_node::Config = toml::from_str(&site.read("coordinator-1")).unwrap();
    let (shares, runtime) =
        (trefoil_store::Shares::open(&settings.store).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let batches = || {
        let mut folders = runtime.block_on(shares.folders()).unwrap();
        folders.retain(|folder| !matches!(folder, trefoil_store::Folder::Timelines { .. }));
        // Two shares of each.
        runtime.block_on(shares.list_all(folders.into_iter().collect())).unwrap().len() / 2
    };
    eventually(|| batches() == NIGHTS + 1);
    *loss.lock().unwrap() = Loss::Due("POST /shares?delete");
    site.ok("withdraw --profile 1 --batch night-70");
    assert_batches(&site, NIGHTS);
    eventually(|| *loss.lock().unwrap() == Loss::Over && batches() == NIGHTS);
}

#[test]
fn a_worker_s_or_a_coordinator_s_link_to_the_store_is_dead_or_slow() {
    let (mut site, standbys) = aged();
    let ((store, server), standby) = (start_s3(&mut site, "s3"), make_standby(&site, 1, standbys[1]));
    let nodes = ["coordinator-1", "worker-1", &standby];
    _ = nodes.map(|name| site.nodes.get_mut(name).map(stop));
    set(&site, &nodes, "store", &store);
    site.copy("worker-1", "spare");
    let [first, worker, second] = nodes.map(|name| Link::between(&site, name, &server));
    _ = ["coordinator-1", "worker-1", "spare"].map(|name| site.spawn(name));
    assert_recovered(&site, NIGHTS + 1);

    drop(worker);
    await_status(&site, Some(0), "store is dead");
    once(&site, &format!("{COUNT} ada")).succeeds();

    start_standby(&mut site, 1, &standby);
    first.set(Quality::Silent);
    eventually(|| status_of(&site, 1)["coordinator"] == "b");
    assert_recovered(&site, NIGHTS + 2);

    first.set(Quality::Sound);
    start_standby(&mut site, 1, "coordinator-1");
    second.set(Quality::Slow);
    eventually(|| status_of(&site, 1)["coordinator"] == "a");
    assert_recovered(&site, NIGHTS + 3);
}

#[test]
fn a_coordinator_s_link_to_the_catalog_is_dead_or_slow() {
    let (mut site, standbys) = aged();
    let standby = make_standby(&site, 1, standbys[1]);
    let (nodes, catalog) = (["coordinator-1", &standby], start_etcd(&mut site));
    site.nodes.get_mut("coordinator-1").map(stop);
    set(&site, &nodes, "catalog", &catalog);
    let members = || catalog.split(',').map(|member| member.trim_start_matches("http://"));
    let [first, second] =
        nodes.map(|name| Vec::from_iter(members().map(|member| Link::between(&site, name, member))));
    let set_all = |links: &[Link], quality| links.iter().for_each(|link| link.set(quality));
    site.spawn("coordinator-1");
    assert_recovered(&site, NIGHTS + 1);

    start_standby(&mut site, 1, &standby);
    set_all(&first, Quality::Silent);
    eventually(|| status_of(&site, 1)["coordinator"] == "b");
    assert_recovered(&site, NIGHTS + 2);

    set_all(&first, Quality::Sound);
    start_standby(&mut site, 1, "coordinator-1");
    set_all(&second, Quality::Slow);
    eventually(|| status_of(&site, 1)["coordinator"] == "a");
    assert_recovered(&site, NIGHTS + 3);

    // With no standby.
    site.nodes.get_mut(&standby).map(stop);
    set_all(&first, Quality::Silent);
    once(&site, &format!("{COUNT} ada")).fails(3, &["party 1"]);
}

/// See journal/bugs/B3361.
#[test]
fn a_drain_fails_no_query_on_a_slow_catalog_and_store() {
    let (mut site, standbys) = aged();
    let ((store, server), standby) = (start_s3(&mut site, "s3"), make_standby(&site, 1, standbys[1]));
    let (nodes, catalog) = (["coordinator-1", &standby, "worker-1"], start_etcd(&mut site));
    site.ok("backup --config coordinator-1 --to backup");
    _ = nodes.map(|name| site.nodes.get_mut(name).map(stop));
    set(&site, &nodes, "store", &store);
    set(&site, &nodes[..2], "catalog", &catalog);
    site.ok("restore --config coordinator-1 --from backup");
    let servers = catalog.split(',').map(|member| member.trim_start_matches("http://")).chain([&*server]);
    let links = Vec::from_iter(servers.map(|server| Link::between(&site, &standby, server)));
    _ = ["coordinator-1", "worker-1"].map(|name| site.spawn(name));
    assert_recovered(&site, NIGHTS + 1);
    start_standby(&mut site, 1, &standby);

    links.iter().for_each(|link| link.set(Quality::Slow));
    signal(&site, "coordinator-1", rustix::process::Signal::TERM);
    site.nodes.get_mut("coordinator-1").unwrap().wait().unwrap();
    let query = once(&site, &format!("{COUNT} ada"));
    eventually(|| status_of(&site, 1)["coordinator"] == "b");
    assert_eq!(query.code, Some(0), "the drain has failed a query: {query:?}");
}
