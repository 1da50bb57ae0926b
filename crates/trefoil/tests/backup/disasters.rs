//! Backups beside kept and revised snapshots, rewrites and changes of schema, and of different ages.

mod random;

use std::collections::BTreeSet;

use super::*;

/// Each version has wider patients, one more listed code and one more table.
fn schema(version: u32) -> String {
    let table = |name: &str| {
        let most = 1000 << version;
        format!(
            "CREATE TABLE {name} (person INT NOT NULL CHECK (person BETWEEN 0 AND {most}), hospital_id INT NOT NULL);
             CREATE INDEX ON {name} (person);"
        )
    };
    let codes = Vec::from_iter((0..=version).map(|code| format!("({code})"))).join(", ");
    let later = String::from_iter((0..version).map(|number| table(&format!("later_{number}"))));
    format!("{} CREATE TABLE codes (code INT); INSERT INTO codes VALUES {codes}; {later}", table("visits"))
}

/// What a snapshot has.
#[derive(Clone, Debug, Default, PartialEq)]
struct Content {
    people: BTreeSet<u32>,
    version: u32,
}

/// A network, and what it should have.
struct Scene {
    network: Network,
    newest: Content,
    kept: Vec<(String, Content)>,
    changes: u32,
}

impl Scene {
    fn start() -> Self {
        let network = Network::with_schema(&schema(0), &["--hospitals", "2"]);
        let mut scene = Self { network, newest: Content::default(), kept: Vec::new(), changes: 0 };
        scene.upload(1);
        scene
    }

    /// Hospital 1 has the odd patients, and hospital 2 the even ones.
    fn upload(&mut self, hospital: u32) {
        let people = Vec::from_iter((0..5).map(|k| 10 * self.changes + 2 * k + hospital));
        let rows = String::from_iter(people.iter().map(|person| format!("{person},{hospital}\n")));
        let (name, file) = (format!("batch-{}", self.changes), format!("person,hospital_id\n{rows}"));
        self.network.upload_files(hospital, &name, &[("visits", &file)]).succeeds();
        self.newest.people.extend(people);
        self.changes += 1;
    }

    fn withdraw(&mut self, person: u32, options: &[&str]) {
        self.network.write("list.csv", &format!("person\n{person}\n"));
        let (hospital, name) = (format!("hospital-{}", 2 - person % 2), format!("list-{person}"));
        run(
            &self.network,
            &hospital,
            "withdraw",
            &[&["--patients", "list.csv", "--name", &name], options].concat(),
        )
        .succeeds();
        self.forget(person);
    }

    fn forget(&mut self, person: u32) {
        for content in self.kept.iter_mut().map(|(_, content)| content).chain([&mut self.newest]) {
            content.people.remove(&person);
        }
    }

    fn erase(&mut self, person: u32) {
        self.withdraw(person, &["--wait"]);
    }

    fn keep(&mut self) {
        let number = run(&self.network, "researcher", "snapshots keep", &[]).succeeds();
        self.kept.push((number.trim().into(), self.newest.clone()));
    }

    fn alter(&mut self) {
        self.newest.version += 1;
        let file = self.network.write("next.sql", &schema(self.newest.version));
        Ended::of(self.network.dev("alter").arg("--schema").arg(file)).succeeds();
    }

    /// Asks until the parties have made again what the query reads.
    fn query(&self, words: &[&str]) -> Ended {
        first_of(|| Some(ask(&self.network, "query", words)).filter(|ended| ended.code != Some(3)))
    }

    fn read(&self, options: &[&str]) -> Content {
        let column = |sql| {
            let printed = self.query(&[options, &[sql]].concat()).succeeds();
            Vec::from_iter(printed.lines().skip(1).map(|line| line.parse::<u32>().unwrap()))
        };
        let people = column("SELECT person FROM visits ORDER BY person");
        assert!(people.is_sorted_by(|one, next| one < next), "{people:?}");
        Content { people: people.into_iter().collect(), version: column("SELECT MAX(code) FROM codes")[0] }
    }

    /// Compares each snapshot with what it should have. That has the kept ones revised.
    fn check(&self) {
        assert_eq!(self.read(&[]), self.newest);
        for (number, content) in &self.kept {
            let told = self.query(&["--snapshot", number, COUNT]).stderr;
            eprintln!("snapshot {number}: {told}");
            let moved = told
                .split_once("as snapshot ")
                .and_then(|(_, rest)| rest.split(|c: char| !c.is_numeric()).next());
            assert_eq!(self.read(&["--snapshot", moved.unwrap_or(number)]), *content, "snapshot {number}");
        }
    }

    fn back_up(&self, party: usize, options: &str) -> String {
        let ended = operate(&self.network, party, &format!("backup --to backup-{party}{options}"));
        assert_eq!(ended.code, Some(0), "{}", ended.stderr);
        ended.stderr
    }

    fn objects_in(&self, location: &str) -> BTreeSet<String> {
        let list = format!("cd {location}; find uploads timelines -ignore_readdir_race -type f || true");
        shell(&self.network, &list).lines().map(str::to_owned).collect()
    }

    fn has_only_what_the_store_has(&self, party: usize) -> bool {
        self.objects_in(&format!("backup-{party}")) == self.objects_in(&format!("party-{party}/store"))
    }

    /// All three lose their disks, and go back to the highest number that two backups have `printed`.
    fn recover(&self, printed: &[String; 3]) {
        let up_to = highest_in_two(printed);
        wipe(&self.network, &[0, 1, 2]);
        for party in 0..3 {
            operate(&self.network, party, &format!("restore --from backup-{party} --up-to {up_to}"))
                .succeeds();
        }
        // The tests judge what the backups give back, so the hospitals do not report what they have lost.
        shell(&self.network, "rm -rf profiles/hospital-?.notes");
        reopen(&self.network, &[0, 1, 2]);
    }
}

fn highest_in_two(printed: &[String; 3]) -> u64 {
    let numbers = printed.each_ref().map(|printed| {
        let (runs, _) = printed.split_once("--up-to: ").unwrap().1.split_once('.').unwrap();
        let ends = runs.split(", ").map(|run| run.split_once(" to ").unwrap_or((run, run)));
        BTreeSet::<u64>::from_iter(
            ends.flat_map(|(first, last)| first.parse().unwrap()..=last.parse().unwrap()),
        )
    });
    (0..3).flat_map(|party| &numbers[party] & &numbers[(party + 1) % 3]).max().unwrap()
}

#[test]
fn a_revised_snapshot_comes_back_from_the_backups_and_leaves_them_with_its_batch() {
    let mut scene = Scene::start();
    scene.keep();
    scene.upload(2);
    scene.erase(1);
    scene.check();
    scene.recover(&[0, 1, 2].map(|party| scene.back_up(party, "")));
    scene.check();

    let with_the_batch = scene.objects_in("backup-1");
    run(&scene.network, "hospital-1", "withdraw", &["--batch", "batch-0"]).succeeds();
    scene.back_up(1, "");
    let left = &scene.objects_in("backup-1") & &with_the_batch;
    assert!(left.iter().all(|object| !object.starts_with("timelines")), "{left:?}");
}

#[test]
fn a_revised_snapshot_keeps_its_own_schema_and_public_tables() {
    let mut scene = Scene::start();
    scene.keep();
    scene.erase(1);
    scene.withdraw(3, &[]);
    scene.alter();
    scene.withdraw(5, &[]);
    // In the old schema's ten bits, this patient would pass for number 7.
    scene.withdraw(1024 + 7, &[]);
    scene.check();
}

#[test]
fn a_backup_drops_what_an_interrupted_run_has_left() {
    let scene = Scene::start();
    scene.back_up(1, "");
    let name = "7".repeat(64);
    shell(
        &scene.network,
        &format!(
            "cd backup-1; mkdir uploads/{name}; touch uploads/{name}/{name}; cd timelines/*; touch {name}#1"
        ),
    );
    scene.back_up(1, "");
    assert!(scene.has_only_what_the_store_has(1));
}

#[test]
fn a_batch_that_all_have_backed_up_outlives_a_rewrite_between_any_two_backups() {
    let mut scene = Scene::start();
    (0..3).for_each(|party| _ = scene.back_up(party, ""));
    let printed = [(0, 1), (1, 3), (2, 5)].map(|(party, person)| {
        scene.erase(person);
        scene.back_up(party, "")
    });
    scene.recover(&printed);
    [1, 3, 5].into_iter().for_each(|person| scene.erase(person));
    scene.check();
}

/// Parties 0 and 1 back up a new batch, which is rewritten after each.
fn rewritten_between_first_backups() -> (Scene, [String; 2]) {
    let mut scene = Scene::start();
    let printed = [(0, 1), (1, 3)].map(|(party, person)| {
        let printed = scene.back_up(party, "");
        scene.erase(person);
        printed
    });
    (scene, printed)
}

#[test]
#[should_panic(expected = "this backup is written")]
fn known_issue_a_new_batch_outlives_rewrites_between_its_first_backups() {
    let (scene, [first, second]) = rewritten_between_first_backups();
    scene.recover(&[first, second, scene.back_up(2, "")]);
}

#[test]
fn the_third_backup_of_a_new_batch_succeeds_only_if_two_have_the_same_shares() {
    let (scene, printed) = rewritten_between_first_backups();
    let third = operate(&scene.network, 2, "backup --to backup-2");
    assert!(third.code == Some(3) && third.stderr.contains("batch-0"), "{third:?}");
    scene.recover(&[scene.back_up(0, ""), printed[1].clone(), third.stderr]);
    scene.check();
}

/// See journal/bugs/L5108.
#[test]
fn the_third_backup_of_a_retained_batch_does_not_succeed_because_a_refresh_has_superseded_it() {
    let (mut scene, _) = rewritten_between_first_backups();
    scene.keep();
    scene.network.write("all.csv", "person,hospital_id\n5,1\n");
    run(&scene.network, "hospital-1", "upload --batch all --refresh visits=all.csv", &[]).succeeds();
    let third = operate(&scene.network, 2, "backup --to backup-2");
    assert!(third.code == Some(3) && third.stderr.contains("batch-0"), "{third:?}");
}

/// See journal/bugs/L2103.
#[test]
fn the_third_backup_of_a_new_batch_does_not_succeed_because_a_party_is_silent() {
    let (scene, _) = rewritten_between_first_backups();
    for silent in 0..2 {
        scene.network.kill(|node| node["party"] == silent);
        let third = operate(&scene.network, 2, "backup --to backup-2");
        assert!(third.code == Some(3) && third.stderr.contains("batch-0"), "{third:?}");
    }
}

#[test]
fn a_backup_says_for_whom_it_keeps_erased_patients_until_its_operator_drops_them() {
    let mut scene = Scene::start();
    (0..2).for_each(|party| _ = scene.back_up(party, ""));
    scene.erase(1);
    let printed = scene.back_up(1, "");
    assert!(printed.contains("until party 0") && !printed.contains("until party 2"), "{printed}");
    scene.back_up(0, "");
    assert!(scene.has_only_what_the_store_has(0));

    scene.network.kill(|node| node["party"] == 0);
    assert!(scene.back_up(1, "").contains("until party 0"), "silence is no ground");
    assert!(!scene.has_only_what_the_store_has(1));
    scene.back_up(1, " --erase-now");
    assert!(scene.has_only_what_the_store_has(1));
}

/// See journal/bugs/L3760.
#[test]
fn a_backup_waits_for_a_party_that_was_started_on_empty_disks() {
    let mut scene = Scene::start();
    scene.back_up(2, "");
    scene.back_up(0, "");
    let before = scene.objects_in("backup-2");
    scene.erase(1);
    wipe(&scene.network, &[0]);
    start(&scene.network);
    let printed = scene.back_up(2, "");
    assert!(printed.contains("until party 0"), "{printed}");
    let dropped = &before - &scene.objects_in("backup-2");
    assert!(dropped.iter().all(|object| object.starts_with("timelines")), "{dropped:?}");
}

/// See journal/bugs/B3761.
#[test]
fn a_restore_that_gives_snapshots_up_says_how_to_replace_its_backup() {
    let mut scene = Scene::start();
    let first = back_up(&scene.network, 0);
    scene.upload(2);
    let last = back_up(&scene.network, 0);
    for up_to in [last, first] {
        wipe(&scene.network, &[0]);
        let ended = operate(&scene.network, 0, &format!("restore --from backup-0 --up-to {up_to}"));
        assert_eq!((ended.code, ended.stderr.contains("--accept-loss")), (Some(0), up_to < last));
    }
}

#[test]
fn a_revision_outlasts_the_withdrawal_of_a_later_batch() {
    let mut scene = Scene::start();
    scene.keep();
    scene.upload(2);
    scene.erase(1);
    let told = || scene.query(&["--snapshot", &scene.kept[0].0, COUNT]).stderr;
    let number = || told().split_once("as snapshot ").unwrap().1.to_owned();
    let before = number();
    run(&scene.network, "hospital-2", "withdraw", &["--batch", "batch-1"]).succeeds();
    assert_eq!(number(), before, "a batch that it never had has erased the revision");
}
