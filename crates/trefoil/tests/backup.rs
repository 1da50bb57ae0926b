//! `trefoil backup`, `restore` and `reopen`, as `docs/backup.md` tells of them. `services.rs` has them with S3 and etcd.

mod answers;
mod attacks;
mod disasters;
mod reruns;
mod tickets;

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use crate::after_a_restore::code_in;
use crate::records::{COUNT, MOST, approve, ask, detach, guarded, run, spend_a_budget};
use crate::support::{Ended, HEADER, Network, eventually, first_of, trefoil};

pub const REOPEN: &str = "reopen --accept-loss --forgive-budgets";

fn command(network: &Network, party: usize, line: &str) -> Command {
    let mut command = trefoil();
    command.args(line.split(' ')).arg(format!("--config=party-{party}/config/coordinator-0.toml"));
    command.current_dir(network.path());
    command
}

pub fn operate(network: &Network, party: usize, line: &str) -> Ended {
    Ended::of(&mut command(network, party, line))
}

/// Returns the backup's snapshot.
pub fn back_up(network: &Network, party: usize) -> u64 {
    let printed = operate(network, party, &format!("backup --to backup-{party}")).succeeds();
    printed.split([' ', ',']).find_map(|word| word.parse().ok()).unwrap()
}

pub fn restore(network: &Network, party: usize) -> Ended {
    operate(network, party, &format!("restore --from backup-{party}"))
}

fn shell(network: &Network, script: &str) -> String {
    Ended::of(Command::new("sh").args(["-ec", script]).current_dir(network.path())).succeeds()
}

pub fn wipe(network: &Network, parties: &[usize]) {
    network.kill(|node| parties.iter().any(|&party| node["party"] == party));
    for party in parties {
        shell(network, &format!("cd party-{party}; rm -r store catalog"));
    }
}

fn start(network: &Network) {
    Ended::of(&mut network.dev("up")).succeeds();
}

/// Starts the nodes, and waits until this many parties ask for their operators.
pub fn start_closed(network: &Network, parties: usize) {
    let mut up = network.dev("up").stderr(Stdio::null()).spawn().unwrap();
    eventually(|| run(network, "auditor", "status", &[]).stdout.matches("trefoil reopen").count() == parties);
    up.kill().and_then(|()| up.wait()).unwrap();
}

/// The options of `trefoil confirm` for a hospital that has lost nothing, and whose `batches --json` has `listed` this.
pub fn last_change_in(listed: &str) -> String {
    let listed: Vec<trefoil_client::upload::Acknowledgment> = serde_json::from_str(listed).unwrap();
    match listed.iter().map(|it| &it.receipt).max_by_key(|it| it.fate.latest()) {
        Some(last) if last.fate.withdrawn.is_some() => format!("--last-withdrawn {}", last.name.name),
        Some(last) => format!("--last-sent {}", last.name.name),
        None => "--nothing-sent".into(),
    }
}

/// Each hospital states the last change that the log has of it.
pub fn confirm_all(network: &Network) {
    let has_profile = |it: &String| network.path().join(format!("profiles/{it}.toml")).exists();
    for hospital in (1..).map(|number| format!("hospital-{number}")).take_while(has_profile) {
        let list = || run(network, &hospital, "batches --json", &[]);
        let listed = first_of(|| Some(list().stdout).filter(|it| !it.is_empty()));
        run(network, &hospital, &format!("confirm {}", last_change_in(&listed)), &[]).succeeds();
    }
}

/// Starts the nodes after the restore of these `parties`, by which no hospital has lost anything.
pub fn reopen(network: &Network, parties: &[usize]) {
    start_closed(network, parties.len());
    confirm_all(network);
    parties.iter().for_each(|&party| _ = operate(network, party, REOPEN).succeeds());
    start(network);
}

/// Hospital 1 sends these visits as its present state.
fn refresh(network: &Network, name: &str, rows: &str, opt_outs: &str) {
    network.write("present.csv", &format!("{HEADER}{rows}"));
    network.write("opt-outs.csv", &format!("person\n{opt_outs}"));
    let code = first_of(|| code_in(&run(network, "hospital-1", "batches", &[]).stderr));
    let words =
        ["--batch", name, "--refresh", "--opt-outs", "opt-outs.csv", "--answer", &code, "visits=present.csv"];
    run(network, "hospital-1", "upload", &words).succeeds();
}

/// What hospital 1 has in [`Network::loaded`].
const FIRST: &str = "1,1,2021-03-01,a,10.50\n2,1,2021-03-02,\"b,c\",\n";

/// A party notes the others' lineages within ten seconds, and each change of them rewrites this cell.
pub fn await_lineages(network: &Network) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for party in 0..3 {
        let folder = network.path().join(format!("party-{party}/catalog"));
        let catalog = runtime.block_on(trefoil_store::catalog::open(folder.to_str().unwrap())).unwrap();
        eventually(|| {
            runtime.block_on(catalog.get("continuity")).unwrap().is_some_and(|it| it.len() > 3 * 32)
        });
    }
}

#[track_caller]
fn assert_count(network: &Network, rows: usize) {
    assert_eq!(ask(network, "query", &[COUNT]).succeeds(), format!("n\n{rows}\n"));
}

/// Ends the load, even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn three_wiped_parties_come_back_from_backups_taken_under_load() {
    let network = Network::loaded(&[]);
    run(&network, "researcher", "snapshots keep", &["2"]).succeeds();
    let send = |night: usize| network.upload(1, &format!("night-{night}"), "9,1,2022-01-01,a,1\n").succeeds();
    let is_over = AtomicBool::new(false);
    let rounds = || (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
    let (mut snapshots, nights) = thread::scope(|scope| {
        let uploads = scope.spawn(|| rounds().map(send).collect::<Vec<_>>().len());
        scope.spawn(|| rounds().for_each(|_| _ = ask(&network, "query", &[COUNT]).succeeds()));
        let (stop, mut snapshots) = (Stop(&is_over), [0; 3]);
        for delay_ms in (0..300).step_by(7).cycle() {
            let Some(party) = (0..3).find(|&party| snapshots[party] < 6 + 2 * party as u64) else { break };
            snapshots[party] = back_up(&network, party);
            // Only a run that ends changes the backup, so the last one is never killed.
            if snapshots[party] < 6 + 2 * party as u64 {
                let mut killed =
                    command(&network, party, &format!("backup --to backup-{party}")).spawn().unwrap();
                thread::sleep(Duration::from_millis(delay_ms));
                killed.kill().and_then(|()| killed.wait()).unwrap();
            }
        }
        drop(stop);
        (snapshots, uploads.join().unwrap())
    });

    wipe(&network, &[0, 1, 2]);
    snapshots.sort();
    for party in 0..3 {
        operate(&network, party, &format!("restore --from backup-{party} --up-to {}", snapshots[1]))
            .succeeds();
    }
    // So that the backups' own rows can be counted, hospital 1 hides its receipts at first.
    shell(&network, "mv profiles/hospital-1.notes hidden");
    reopen(&network, &[0, 1, 2]);
    // Two snapshots have four rows, and each later one has one more.
    assert_count(&network, snapshots[1] as usize + 2);
    assert_eq!(ask(&network, "query", &["--snapshot", "2", COUNT]).succeeds(), "n\n4\n");
    shell(&network, "mv hidden profiles/hospital-1.notes");
    assert_eq!(run(&network, "hospital-1", "batches", &[]).code, Some(4));
    refresh(&network, "present", &format!("{FIRST}{}", "9,1,2022-01-01,a,1\n".repeat(nights)), "");
    run(&network, "hospital-1", "batches", &[]).succeeds();
    run(&network, "auditor", "remerge", &[]).succeeds();
    assert_count(&network, 4 + nights);
    eventually(|| run(&network, "auditor", "audit", &[]).code != Some(3));
    assert!(run(&network, "auditor", "audit", &[]).succeeds().matches(COUNT).count() > 3);
}

/// See journal/bugs/L3641.
#[test]
fn parties_that_get_new_disks_in_turn_as_soon_as_all_are_ready_lose_nothing() {
    let network = &Network::loaded(&["--delay-ms", "20"]);
    let ticket = detach(network, &["--detach", COUNT]);
    let answer = ask(network, "fetch", &[&ticket]).succeeds();
    let file = format!("{HEADER}9,1,2024-03-01,a,1\n");
    let upload = |night| network.upload_command(1, &format!("night-{night}"), &[("visits", &file)]);
    let uploads = Vec::from_iter((0..24).map(upload));
    std::thread::scope(|scope| {
        for mut upload in uploads {
            scope.spawn(move || Ended::of(upload.arg("--allow-duplicates")).succeeds());
        }
    });
    for party in 0..3 {
        wipe(network, &[party]);
        start(network);
    }
    run(network, "hospital-1", "batches", &[]).succeeds();
    assert_eq!(ask(network, "fetch", &[&ticket]).succeeds(), answer);
}

/// See journal/bugs/X3750.
#[test]
fn a_ticket_s_snapshot_that_nobody_can_make_whole_keeps_no_party_from_being_ready() {
    let network = &Network::loaded(&[]);
    let ticket = detach(network, &["--detach", COUNT]);
    let answer = ask(network, "fetch", &[&ticket]).succeeds();
    shell(network, "ls party-0/store/timelines >replaced");
    network.upload(1, "later", "9,1,2024-03-01,a,1\n").succeeds();
    network.kill(|_| true);
    // Two parties lose the share that they have in common, and keep their others.
    let lose = "for name in $(cat replaced); do for file in party-0/store/timelines/$name/*; do
        other=party-1/${file#party-0/}; if [ -f $other ]; then rm $file $other; touch lost; fi; done; done; rm lost";
    shell(network, lose);
    start(network);
    assert_eq!(ask(network, "fetch", &[&ticket]).succeeds(), answer);
}

#[test]
fn nothing_comes_back_unasked_when_all_three_go_back() {
    let network = guarded();
    let ticket = detach(&network, &["--detach", COUNT]);
    ask(&network, "fetch", &[&ticket]).succeeds();
    await_lineages(&network);
    (0..3).for_each(|party| _ = back_up(&network, party));
    network.write("list.csv", "person\n7\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv", "--name", "gone"]).succeeds();
    let end_study = || run(&network, "steward", "steward withdraw", &["ended"]).succeeds();
    end_study();
    run(&network, "researcher", "discard", &[&ticket]).succeeds();
    spend_a_budget(&network);
    run(&network, "researcher", "approvals remove", &["small"]).succeeds();

    wipe(&network, &[0, 1, 2]);
    (0..3).for_each(|party| _ = restore(&network, party).succeeds());
    // Their stores remember it too.
    shell(&network, "rm -r party-?/catalog");
    start_closed(&network, 3);
    ask(&network, "query", &[COUNT]).fails(3, &["trefoil reopen"]);
    assert_eq!(run(&network, "hospital-1", "batches", &[]).code, Some(4));
    let rows = String::from_iter((1..=30).map(|person| format!("{person},1,2021-03-01,a,{person}\n")));
    refresh(&network, "present", &rows, "7\n");
    run(&network, "hospital-1", "batches", &[]).succeeds();

    operate(&network, 0, "reopen").fails(2, &["would be back", "--accept-loss"]);
    operate(&network, 0, "reopen --accept-loss").fails(2, &["budgets", "--forgive-budgets"]);
    (0..2).for_each(|party| _ = operate(&network, party, REOPEN).succeeds());
    start_closed(&network, 1);
    ask(&network, "query", &[COUNT]).fails(3, &["party 2", "trefoil reopen"]);
    operate(&network, 2, REOPEN).succeeds();
    start(&network);
    assert_count(&network, 29);
    ask(&network, "fetch", &[&ticket]).fails(2, &["no query with the ticket"]);
    approve(&network, "ended", &[]);

    // See journal/bugs/U5.
    let confirm = |words: &[&str]| run(&network, "steward", "steward confirm", words);
    confirm(&["--answer", "0123456789ab"]).fails(2, &["--answer"]);
    ask(&network, "query", &[MOST]).fails(3, &["suspended", "steward confirm"]);
    network.kill(|node| node["party"] == 0);
    shell(&network, "mkdir image; cp -a party-0/store party-0/catalog image");
    start(&network);
    end_study();
    confirm(&["--answer", &code_in(&confirm(&[]).stderr).unwrap()]).succeeds();
    ask(&network, "query", &[MOST]).fails(2, &["withdrawn the study ended"]);
    run(&network, "researcher", "approvals remove", &["ended"]).succeeds();
    approve(&network, "next", &[]);
    ask(&network, "query", &[MOST]).succeeds();

    // One party's old disks lack that answer.
    wipe(&network, &[0]);
    shell(&network, "mv image/* party-0");
    start(&network);
    eventually(|| ask(&network, "query", &[MOST]).code == Some(0));
}

#[test]
fn parties_that_are_restored_in_turn_learn_all_from_the_other_two() {
    let network = guarded();
    // A result is computed again only while its snapshot is there.
    run(&network, "researcher", "snapshots keep", &[]).succeeds();
    let [ticket, discarded] = [(); 2].map(|()| detach(&network, &["--detach", COUNT]));
    [&ticket, &discarded].iter().for_each(|ticket| _ = ask(&network, "fetch", &[ticket]).succeeds());
    await_lineages(&network);
    (0..3).for_each(|party| _ = back_up(&network, party));
    network.upload(1, "second", "31,1,2021-03-01,a,1\n").succeeds();
    run(&network, "researcher", "discard", &[&discarded]).succeeds();
    run(&network, "steward", "steward withdraw", &["ended"]).succeeds();
    spend_a_budget(&network);

    for party in 0..3 {
        wipe(&network, &[party]);
        restore(&network, party).succeeds();
        start(&network);
        assert_eq!(ask(&network, "fetch", &[&ticket]).succeeds(), "n\n30\n");
        // A receipt waits for the repair of its batch.
        network.upload(1, "second", "31,1,2021-03-01,a,1\n").succeeds();
    }
    ask(&network, "fetch", &[&discarded]).fails(2, &["no query with the ticket"]);
    ask(&network, "query", &[MOST]).fails(2, &["left of the budget"]);
    run(&network, "researcher", "approvals remove", &["small"]).succeeds();
    assert_count(&network, 31);
    approve(&network, "ended", &[]);
    ask(&network, "query", &[MOST]).fails(2, &["withdrawn the study ended"]);
}

#[test]
fn a_party_with_empty_disks_is_no_witness_and_a_batch_that_two_have_lost_is_sent_again() {
    let network = Network::loaded(&[]);
    await_lineages(&network);
    back_up(&network, 0);
    let send = || network.upload(1, "second", "9,1,2022-01-01,a,1\n").succeeds();
    send();
    wipe(&network, &[0, 1]);
    restore(&network, 0).succeeds();
    start_closed(&network, 1);
    ask(&network, "query", &[COUNT]).fails(3, &["trefoil reopen"]);

    let confirm = |hospital, name| run(&network, hospital, "confirm", &["--last-sent", name]).succeeds();
    _ = [confirm("hospital-1", "second"), confirm("hospital-2", "first")];
    operate(&network, 0, REOPEN).succeeds();
    for words in ["\"second\"", "once no batch is lost"] {
        eventually(|| run(&network, "auditor", "status", &[]).stdout.contains(words));
    }
    ask(&network, "query", &[COUNT]).fails(3, &["once no batch is lost"]);
    send();
    eventually(|| ask(&network, "query", &[COUNT]).code != Some(3));
    assert_count(&network, 5);
}

#[test]
fn a_party_that_lacks_something_takes_nothing_from_its_backup() {
    let network = Network::loaded(&[]);
    run(&network, "researcher", "snapshots keep", &["2"]).succeeds();
    network.kill(|node| node["party"] == 1);
    shell(&network, "mkdir old; cp -a party-1/store party-1/catalog old");
    start(&network);
    network.upload(1, "second", "9,1,2022-01-01,a,1\n").succeeds();
    back_up(&network, 1);
    network.upload(1, "third", "9,1,2022-01-01,a,1\n").succeeds();
    network.kill(|_| true);
    shell(&network, "mkdir new; cp -a party-1/store party-1/catalog new");

    let contents = || shell(&network, "find backup-1 -type f ! -name begun | sort | xargs sha256sum");
    let before = contents();
    for (harm, code, words) in [
        ("rm -r store/*", 2, "store is not marked"),
        ("rm -r catalog/*", 2, "catalog is not marked"),
        ("rm -r store/uploads store/timelines", 3, "missing or damaged"),
        (
            "for file in store/timelines/4-*/*; do printf X | dd of=$file conv=notrunc; done",
            3,
            "missing or damaged",
        ),
        ("rm -r store/schemas", 2, "is lost, or differs"),
        ("rm -r store catalog; cp -a ../old/* .", 2, "which this party's log lacks"),
        ("rm -r store; cp -a ../party-2/store .", 2, "belongs to party 2"),
    ] {
        shell(&network, &format!("cd party-1; rm -r store catalog; cp -a ../new/* .; {harm}"));
        operate(&network, 1, "backup --to backup-1").fails(code, &[words]);
        let after = contents();
        assert!(before.lines().all(|file| after.contains(file)), "{harm}");
    }
    operate(&network, 2, "backup --to backup-1").fails(2, &["belongs to party 1"]);
    operate(&network, 2, "backup --to party-2/store").fails(2, &["is no backup"]);

    shell(&network, "cd party-1; rm -r store catalog; cp -a ../old/* .");
    assert!(operate(&network, 1, "backup --to backup-1 --accept-loss").succeeds().contains("snapshot 2"));
}

#[test]
fn a_backup_loses_what_is_withdrawn_and_has_its_own_damage_made_good() {
    let network = Network::loaded(&[]);
    let folders = || shell(&network, "cd backup-1; ls -d uploads/* timelines/*");
    back_up(&network, 1);
    let before = folders();
    run(&network, "hospital-2", "withdraw", &["--batch", "first"]).succeeds();
    network.write("list.csv", "person\n1\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv", "--wait"]).succeeds();
    await_lineages(&network);
    back_up(&network, 1);
    assert!(folders().lines().all(|folder| !before.contains(folder)), "{before}\n{}", folders());

    let shares = || shell(&network, "sha256sum backup-1/uploads/*/*");
    let damage =
        || shell(&network, "for file in backup-1/uploads/*/*; do printf X | dd of=$file conv=notrunc; done");
    let sound = shares();
    damage();
    back_up(&network, 1);
    assert_eq!(shares(), sound);

    damage();
    wipe(&network, &[1]);
    assert!(restore(&network, 1).stderr.contains("damaged in the backup"));
    start(&network);
    run(&network, "auditor", "remerge", &[]).succeeds();
    assert_count(&network, 1);
}

#[test]
fn a_restore_overwrites_nothing_and_no_coordinator_starts_on_half_of_one() {
    let network = Network::loaded(&[]);
    await_lineages(&network);
    back_up(&network, 1);
    restore(&network, 1).fails(2, &["overwrites nothing"]);
    operate(&network, 2, "restore --from backup-1").fails(2, &["belongs to party 1"]);
    operate(&network, 1, "restore --from nowhere").fails(2, &["no finished backup"]);

    wipe(&network, &[1]);
    shell(&network, "cp -a backup-1 party-1/store");
    operate(&network, 1, "node").fails(3, &["this store is a backup"]);
    shell(&network, "rm -r party-1/store");
    restore(&network, 1).fails(2, &["the catalog has a key"]);

    shell(&network, "rm -r party-1/catalog; mv backup-1/runs/*/part-0 .");
    restore(&network, 1).fails(2, &["part-0 is missing or damaged"]);
    operate(&network, 1, "node").fails(3, &["has not finished"]);
    operate(&network, 1, "backup --to backup-1").fails(2, &["has not finished"]);
    shell(&network, "mv part-0 backup-1/runs/*");
    restore(&network, 1).succeeds();
    start(&network);
    assert_count(&network, 4);
}
