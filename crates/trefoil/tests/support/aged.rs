//! A network that has run for months: the first page of its log has left the catalog, and it has more batches than one
//! job merges. It is made once for each build, and each test gets a copy.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use trefoil_protocol::status::Status;
use trefoil_wire::{Endpoint, Profile};

use super::site::{COUNT, Site, stop};
use super::{Ended, eventually};

/// Each is a snapshot, and a batch of three rows.
pub const NIGHTS: usize = 130;
pub const OPEN: &str = "--min-cell 0";
pub const CLIENTS: [(&str, &str); 3] = [("hospital", "1"), ("researcher", "ada"), ("auditor", "eve")];
pub const NODES: [&str; 6] =
    ["coordinator-0", "coordinator-1", "coordinator-2", "worker-0", "worker-1", "worker-2"];
pub const DISKS: &str = "store-? catalog-?";

/// The network's records have dates, and a test should not depend on how long ago it was built.
const ARCHIVE_LIFE: Duration = Duration::from_secs(3600);

/// The file that [`make_archive`] has filled since the last build. Tests in other processes wait for the one that fills it.
fn archive() -> PathBuf {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("aged.tar");
    let lock = fs::File::create(path.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let written = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
    let programs = [env!("CARGO_BIN_EXE_trefoil").into(), std::env::current_exe().unwrap()];
    let is_recent = written(&path).is_some_and(|time| time.elapsed().is_ok_and(|age| age < ARCHIVE_LIFE));
    if !is_recent || programs.iter().any(|program| written(program) > written(&path)) {
        let draft = path.with_extension("draft");
        fs::write(&draft, make_archive()).and_then(|()| fs::rename(&draft, &path)).unwrap();
    }
    path
}

/// An archive of a stopped network. Its folder `early` has the disks as they were after the first night.
fn make_archive() -> Vec<u8> {
    let mut site = Site::new();
    site.agree(OPEN);
    start_all(&mut site);
    CLIENTS.iter().for_each(|(role, name)| _ = site.enrol(role, name, [9; 3]));
    upload(&site, "night-1");
    offline(&mut site, &format!("mkdir early; cp -a {DISKS} early"));
    (2..=NIGHTS).for_each(|night| _ = upload(&site, &format!("night-{night}")));
    eventually(|| (0..3).all(|p| site.folder.path().join(format!("store-{p}/log-pages/0/content")).exists()));
    site.nodes.values_mut().for_each(stop);
    shell(&site, "rm -r work *.log coordinator-? worker-?; tar -cf .archive *");
    fs::read(site.folder.path().join(".archive")).unwrap()
}

/// That network, moved to addresses of its own. Each party has a second one, for a standby.
pub fn aged() -> (Site, [u16; 3]) {
    let (archive, mut site) = (archive(), Site::new());
    fs::copy(archive, site.folder.path().join(".archive")).unwrap();
    shell(&site, "tar -xf .archive");
    let standbys = [(); 3].map(|()| trefoil_node::dev::free_port().unwrap());
    for (p, port) in standbys.iter().enumerate() {
        site.publish(
            p,
            &format!("move --keys keys-{p} {} --coordinator 127.0.0.1:{port}", site.addresses(p)),
        );
    }
    put_new_file_in_force(&mut site);
    await_settled(&site, NIGHTS);
    assert_batches(&site, NIGHTS);
    (site, standbys)
}

pub fn put_new_file_in_force(site: &mut Site) {
    site.agree(OPEN);
    start_all(site);
    CLIENTS.iter().for_each(|(_, name)| site.certify(name, [9; 3]));
}

pub fn start_all(site: &mut Site) {
    (0..3).for_each(|p| ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(p, role)));
}

pub fn upload_line(batch: &str) -> String {
    format!("upload --profile 1 --work-dir work --allow-duplicates --batch {batch} visits=visits.csv")
}

/// Returns the file with the receipt.
pub fn upload(site: &Site, batch: &str) -> String {
    site.ok(&format!("{} --receipt {batch}.receipt", upload_line(batch)));
    format!("{batch}.receipt")
}

pub fn shell(site: &Site, script: &str) -> String {
    Ended::of(Command::new("sh").args(["-ec", script]).current_dir(&site.folder)).succeeds()
}

/// Runs a script while all nodes are down.
pub fn offline(site: &mut Site, script: &str) {
    site.nodes.values_mut().for_each(stop);
    shell(site, script);
    NODES.iter().for_each(|name| site.spawn(name));
}

pub fn once(site: &Site, line: &str) -> Ended {
    Ended::of(&mut site.command(line))
}

pub fn signal(site: &Site, node: &str, signal: Signal) {
    kill_process(Pid::from_child(&site.nodes[node]), signal).unwrap();
}

#[track_caller]
pub fn assert_batches(site: &Site, batches: usize) {
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(&*(3 * batches).to_string()));
}

#[track_caller]
pub fn await_status(site: &Site, code: Option<i32>, words: &str) {
    eventually(|| {
        let status = once(site, "status --profile eve");
        code.is_none_or(|code| status.code == Some(code)) && (status.stdout + &status.stderr).contains(words)
    });
}

/// Waits until all three parties report the same newest snapshot, which is `at_least` or later, and no pending work.
#[track_caller]
pub fn await_settled(site: &Site, at_least: usize) {
    let endpoint = Endpoint::client(&Profile::load(&site.folder.path().join("eve")).unwrap()).unwrap();
    // On a thread of its own, since the test may be asynchronous itself.
    let wait = move || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        eventually(|| runtime.block_on(Status::settled_snapshot(&endpoint)) >= Some(at_least as u64));
    };
    std::thread::spawn(wait).join().expect("the parties never settled");
}

/// The network takes one more batch, and has so many then. Nobody sees anything wrong.
#[track_caller]
pub fn assert_recovered(site: &Site, batches: usize) {
    upload(site, &format!("check-{batches}"));
    assert_batches(site, batches);
    await_status(site, Some(0), "");
    site.ok("batches --profile 1");
}

/// Party `p`'s second coordinator, whose settings are in the file with the name that is returned.
pub fn make_standby(site: &Site, p: usize, port: u16) -> String {
    site.ok(&format!(
        "party coordinator --keys keys-{p} --network network --name b --listen 127.0.0.1:{port} --catalog catalog-{p} \
         --store store-{p} --revoked revoked-{p} --out standby-{p}"
    ));
    format!("standby-{p}")
}

/// What `status` says of one party.
pub fn status_of(site: &Site, party: usize) -> serde_json::Value {
    let statuses =
        serde_json::from_str::<serde_json::Value>(&once(site, "status --json --profile eve").stdout);
    statuses.unwrap_or_default()[party].take()
}

/// Starts a standby, and returns once the next party knows that it reaches everything.
pub fn start_standby(site: &mut Site, party: usize, standby: &str) {
    await_status(site, Some(0), "");
    site.spawn(standby);
    eventually(|| {
        let standbys = status_of(site, (party + 1) % 3)["standbys"].as_array().cloned().unwrap_or_default();
        standbys.iter().any(|it| it["party"] == party && it["missing"] == serde_json::json!([]))
    });
}
