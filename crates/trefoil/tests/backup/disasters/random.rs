//! Random histories and disasters, after which hospitals and operators do only what the commands print.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::runtime::Runtime;

use super::*;
use crate::after_a_restore::{REFRESH, code_in, steps_in, unwrapped};

#[derive(Clone, Copy, Debug)]
enum Step {
    Upload,
    Replace,
    WithdrawBatch,
    WithdrawPatient,
    Erase,
    /// A patient who has withdrawn consents again, and gets a new row.
    Consent,
    Alter,
    Keep,
    SaveTable,
    BackUp,
    Check,
}

struct Story {
    scene: Scene,
    random: StdRng,
    runtime: Runtime,
    /// The command that has sent each batch or list.
    commands: BTreeMap<String, String>,
    /// The batches that no kept snapshot or saved table has, each with its hospital and its patients.
    loose: Vec<(String, u32, Vec<u32>)>,
    /// The patients of each saved table when it was made.
    tables: Vec<BTreeSet<u32>>,
    /// What each party's last backup has printed.
    printed: [String; 3],
    /// The patients whose lists are in force.
    opt_outs: BTreeSet<u32>,
    /// Those who have consented again, and whom an answer had to name all the same.
    former: BTreeSet<u32>,
    /// What each hospital's own records say of its last change, as options of `trefoil confirm`.
    last_changes: BTreeMap<u32, String>,
    /// If hospital 1 has a second machine, this picks the one for each command.
    machines: Option<StdRng>,
}

impl Story {
    fn new(seed: u64, options: &[&str]) -> Self {
        let network = Network::with_schema(&schema(0), &[&["--hospitals", "2"], options].concat());
        let scene = Scene { network, newest: Content::default(), kept: Vec::new(), changes: 0 };
        let (commands, loose, tables, printed, opt_outs, former, last_changes, machines) = Default::default();
        let (random, runtime) = (StdRng::seed_from_u64(seed), Runtime::new().unwrap());
        let mut story = Self {
            scene,
            random,
            runtime,
            commands,
            loose,
            tables,
            printed,
            opt_outs,
            former,
            last_changes,
            machines,
        };
        (1..=2).for_each(|hospital| _ = story.upload(hospital, "").succeeds());
        story
    }

    fn machines_of(&self, hospital: u32) -> Vec<String> {
        let office = (hospital == 1 && self.machines.is_some()).then(|| "office".into());
        [format!("hospital-{hospital}")].into_iter().chain(office).collect()
    }

    /// A file is called as its batch is.
    fn act_on(&self, machine: &str, command: &str) -> Ended {
        let file = format!("{}.csv", command.split([' ', '=']).nth(2).unwrap_or_default());
        let ended = run(&self.scene.network, machine, &command.replace("FILE", &file), &[]);
        eprintln!("{machine}: {command}: {:?} {}", ended.code, ended.stderr);
        ended
    }

    fn act(&mut self, hospital: u32, command: &str) -> Ended {
        let machines = self.machines_of(hospital);
        let chosen = self.machines.as_mut().map_or(0, |it| it.random_range(0..machines.len()));
        let ended = self.act_on(&machines[chosen], command);
        let stated = match Vec::from_iter(command.split([' ', '=']))[..] {
            _ if ended.code != Some(0) => return ended,
            ["withdraw", "--batch", name] => format!("--last-withdrawn {name}"),
            ["upload" | "withdraw", _, name, ..] => format!("--last-sent {name}"),
            _ => return ended,
        };
        self.last_changes.insert(hospital, stated);
        ended
    }

    fn write_visits(&self, name: &str, hospital: u32, people: &[u32]) {
        let rows = String::from_iter(people.iter().map(|person| format!("{person},{hospital}\n")));
        self.scene.network.write(&format!("{name}.csv"), &format!("person,hospital_id\n{rows}"));
    }

    fn upload(&mut self, hospital: u32, options: &str) -> Ended {
        let people = Vec::from_iter((0..5).map(|k| 10 * (self.scene.changes + 1) + 2 * k + hospital));
        self.upload_people(hospital, options, people)
    }

    fn upload_people(&mut self, hospital: u32, options: &str, people: Vec<u32>) -> Ended {
        self.scene.changes += 1;
        let name = format!("batch{}", self.scene.changes);
        self.write_visits(&name, hospital, &people);
        let command = format!("upload --batch {name}{options} visits=FILE");
        let ended = self.act(hospital, &command);
        if ended.code == Some(0) {
            self.scene.newest.people.extend(&people);
            self.commands.insert(name.clone(), command);
            self.loose.push((name, hospital, people));
        }
        ended
    }

    fn withdraw_patient(&mut self, person: u32, options: &str) {
        let name = format!("list{person}-{}", self.commands.len());
        self.opt_outs.insert(person);
        self.scene.network.write(&format!("{name}.csv"), &format!("person\n{person}\n"));
        let command = format!("withdraw --name {name} --patients FILE");
        self.act(2 - person % 2, &format!("{command}{options}")).succeeds();
        self.commands.insert(name, command);
        self.scene.forget(person);
    }

    fn live_batches(&mut self, hospital: u32) -> Vec<String> {
        let listed = self.act(hospital, "batches --json").succeeds();
        let listed: Vec<serde_json::Value> = serde_json::from_str(&listed).unwrap();
        let live = listed
            .iter()
            .filter(|it| it["receipt"]["fate"]["withdrawn"].is_null() && it["superseded_in"].is_null());
        live.map(|it| it["receipt"]["name"]["name"].as_str().unwrap().to_owned()).collect()
    }

    /// From the hospital's own file of that batch. It has none unless it is a list.
    fn patients_of(&self, name: &str) -> Vec<u32> {
        let file = std::fs::read_to_string(self.scene.network.path().join(format!("{name}.csv")))
            .unwrap_or_default();
        file.strip_prefix("person\n").unwrap_or_default().lines().flat_map(str::parse).collect()
    }

    /// Takes the steps of the manual. A refresh's opt-out list names other patients too, who get a list of their own.
    fn consent(&mut self, person: u32) {
        let hospital = 2 - person % 2;
        self.opt_outs.remove(&person);
        for name in self.live_batches(hospital) {
            let patients = self.patients_of(&name);
            if patients.contains(&person) {
                patients
                    .iter()
                    .filter(|&&it| it != person)
                    .for_each(|&other| self.withdraw_patient(other, ""));
                self.act(hospital, &format!("withdraw --name {name} --patients FILE --wait")).succeeds();
                self.act(hospital, &format!("withdraw --batch {name}")).succeeds();
            }
        }
        self.loose.iter_mut().for_each(|(_, _, people)| people.retain(|&it| it != person));
        self.upload_people(hospital, "", vec![person]).succeeds();
    }

    fn take(&mut self, steps: &mut [Step]) {
        steps.shuffle(&mut self.random);
        for &mut step in steps {
            eprintln!("{step:?}");
            let person = *self.scene.newest.people.iter().choose(&mut self.random).unwrap();
            let (hospital, party) = (self.random.random_range(1..=2), self.random.random_range(0..3));
            match step {
                Step::Upload => _ = self.upload(hospital, "").succeeds(),
                Step::Replace | Step::WithdrawBatch => {
                    let Some((name, hospital, people)) = self.loose.pop() else { continue };
                    self.scene.newest.people.retain(|person| !people.contains(person));
                    match step {
                        Step::Replace => self.upload(hospital, &format!(" --replaces {name}")).succeeds(),
                        _ => self.act(hospital, &format!("withdraw --batch {name}")).succeeds(),
                    };
                }
                Step::WithdrawPatient => self.withdraw_patient(person, ""),
                Step::Erase => self.withdraw_patient(person, " --wait"),
                Step::Consent => {
                    let person = self.opt_outs.iter().copied().choose(&mut self.random);
                    person.into_iter().for_each(|person| self.consent(person));
                }
                Step::Alter => self.scene.alter(),
                Step::Keep => {
                    self.scene.keep();
                    self.loose.clear();
                }
                Step::SaveTable => {
                    let sql = format!("CREATE TABLE saved{} AS SELECT person FROM visits", self.tables.len());
                    ask(&self.scene.network, "query", &[&sql]).succeeds();
                    self.tables.push(self.scene.newest.people.clone());
                    self.loose.clear();
                }
                Step::BackUp => _ = self.back_up(party, ""),
                Step::Check => self.check(),
            }
        }
    }

    /// Returns its snapshot, unless it needs another party's backup to follow.
    fn back_up(&mut self, party: usize, options: &str) -> Option<String> {
        let ended = operate(&self.scene.network, party, &format!("backup --to backup-{party}{options}"));
        self.printed[party].clone_from(&ended.stderr);
        let is_alone = ended.code == Some(3) && unwrapped(&ended.stderr).contains("back up now");
        (!is_alone).then(|| ended.succeeds().split_once(',').unwrap().0.to_owned())
    }

    /// At an hour in which nothing else happens. Returns the number of the snapshot that all three backups have.
    fn back_up_together(&mut self, options: &str) -> u64 {
        let mut rounds = (0..10).map(|_| [0, 1, 2].map(|party| self.back_up(party, options)));
        let [taken, ..] =
            rounds.find(|taken| taken.iter().all(|it| it.is_some() && *it == taken[0])).unwrap();
        taken.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    }

    /// A backup keeps a sharing until both others have seen it end. So the second round drops all that had ended by the
    /// first, whose snapshot this returns.
    fn back_up_twice(&mut self, options: &str) -> u64 {
        let first = self.back_up_together(options);
        self.back_up_together("");
        first
    }

    fn newest_snapshot(&self) -> u64 {
        first_of(|| {
            let status = Ended::of(&mut self.scene.network.client("status --json", "researcher")).stdout;
            serde_json::from_str::<serde_json::Value>(&status).unwrap()[0]["snapshot"].as_u64()
        })
    }

    fn check(&self) {
        self.scene.check();
        for (number, people) in self.tables.iter().enumerate() {
            let select = format!("SELECT person FROM saved{number} ORDER BY person");
            if let Some((_, rest)) =
                unwrapped(&self.scene.query(&[&select]).stderr).split_once("as snapshot ")
            {
                let moved = rest.split(|c: char| !c.is_numeric()).next().unwrap();
                self.scene
                    .query(&[&format!("SET snapshot = {moved}; REFRESH TABLE saved{number}")])
                    .succeeds();
            }
            let left = people.intersection(&self.scene.newest.people).map(|person| format!("{person}\n"));
            assert_eq!(
                self.scene.query(&[&select]).succeeds(),
                format!("person\n{}", String::from_iter(left))
            );
        }
    }

    fn setting(&self, party: usize, key: &str) -> String {
        let line =
            shell(&self.scene.network, &format!("grep '^{key} = ' party-{party}/config/coordinator-0.toml"));
        line.split('"').nth(1).unwrap().to_owned()
    }

    fn bucket(&self, party: usize) -> Option<AmazonS3> {
        let store = self.setting(party, "store");
        let (login, place) = store.strip_prefix("http://")?.split_once('@')?;
        let ((key, secret), (host, name)) = (login.split_once(':')?, place.split_once('/')?);
        let builder = AmazonS3Builder::new().with_endpoint(format!("http://{host}")).with_allow_http(true);
        Some(
            builder
                .with_bucket_name(name)
                .with_access_key_id(key)
                .with_secret_access_key(secret)
                .build()
                .unwrap(),
        )
    }

    /// Its S3 and etcd servers go on running.
    fn empty_disks(&self, party: usize) {
        let Some(bucket) = self.bucket(party) else {
            return drop(shell(&self.scene.network, &format!("cd party-{party}; rm -r store catalog")));
        };
        self.runtime.block_on(async {
            let files = bucket.list(None).map_ok(|file| file.location).boxed();
            bucket.delete_stream(files).try_collect::<Vec<_>>().await.unwrap();
            let catalog = trefoil_store::catalog::open(&self.setting(party, "catalog")).await.unwrap();
            for (key, _) in catalog.list("").await.unwrap() {
                catalog.swap(&[], &[(&key, None)]).await.unwrap();
            }
        });
    }

    fn objects_in_store(&self, party: usize) -> BTreeSet<String> {
        let Some(bucket) = self.bucket(party) else {
            return self.scene.objects_in(&format!("party-{party}/store"));
        };
        let files = bucket.list(Some(&"uploads".into())).chain(bucket.list(Some(&"timelines".into())));
        let names = files.map_ok(|file| file.location.to_string());
        self.runtime
            .block_on(names.try_filter(|name| std::future::ready(!name.contains(".key-"))).try_collect())
            .unwrap()
    }

    /// All but the `spared` party lose their disks.
    fn suffer(&mut self, spared: Option<usize>) {
        let lost = Vec::from_iter((0..3).filter(|&party| Some(party) != spared));
        let up_to =
            spared.map_or_else(|| format!(" --up-to {}", highest_in_two(&self.printed)), |_| String::new());
        eprintln!("parties {lost:?} are restored{up_to}");
        self.scene.network.kill(|node| {
            lost.iter().any(|&party| node["party"] == party) && node["role"] != "s3" && node["role"] != "etcd"
        });
        for &party in &lost {
            // A server may still carry out a write of a node that is dead.
            eventually(|| {
                self.empty_disks(party);
                let ended =
                    operate(&self.scene.network, party, &format!("restore --from backup-{party}{up_to}"));
                !unwrapped(&ended.stderr).contains("overwrites nothing")
                    && ended.succeeds().contains("is back")
            });
        }
        start_closed(&self.scene.network, lost.len());
        if spared.is_none() {
            eventually(|| {
                !run(&self.scene.network, "auditor", "status", &[]).stdout.contains("another schema")
            });
            let hospital = self.random.random_range(1..=2);
            assert_eq!(self.upload(hospital, "").code, Some(2));
            let nightly = self.refresh_of(hospital, &REFRESH.replace(" --answer CODE", ""), &BTreeSet::new());
            assert_eq!(self.act(hospital, &nightly).code, Some(2));
        }
        // The operators take hospital 2 for silent, each at a time of their own.
        let (mut operators, without) = ([0, 1, 2], format!("{REOPEN} --without-hospitals 2"));
        operators.shuffle(&mut self.random);
        let (early, late) =
            operators.split_at(self.random.random_range(0..=2 + usize::from(spared.is_none())));
        early.iter().for_each(|&party| _ = operate(&self.scene.network, party, &without).succeeds());
        if late.is_empty() {
            self.follow_all_advice(&[1]);
            let present = &self.scene.newest.people - &self.former;
            assert_eq!(self.scene.read(&[]).people, present.into_iter().filter(|it| it % 2 == 1).collect());
        }
        self.follow_all_advice(&[1, 2]);
        late.iter().for_each(|&party| _ = operate(&self.scene.network, party, &without).succeeds());
        start(&self.scene.network);
        eventually(|| self.scene.read(&[]).version == self.scene.newest.version);
        for person in std::mem::take(&mut self.former) {
            self.scene.newest.people.remove(&person);
            self.consent(person);
        }
    }

    /// Each command is a merge or several, so the wait begins again with each that succeeds for the first time.
    fn follow_all_advice(&mut self, hospitals: &[u32]) {
        let (mut done, mut is_over) = (BTreeSet::new(), false);
        while !is_over {
            let before = done.len();
            is_over = first_of(|| {
                let busy = hospitals.iter().filter(|&&hospital| !self.follow_advice(hospital, &mut done));
                let is_over = busy.count() == 0;
                (is_over || done.len() > before).then_some(is_over)
            });
        }
    }

    /// The `printed` refresh, with the hospital's present rows and these `opt_outs`. Its name is new once the last is in.
    fn refresh_of(&self, hospital: u32, printed: &str, opt_outs: &BTreeSet<u32>) -> String {
        let name = format!("present{}", self.commands.len());
        let own = |people: &BTreeSet<u32>| {
            Vec::from_iter(people.iter().copied().filter(|it| it % 2 == hospital % 2))
        };
        let (name, network) = (format!("{name}-{hospital}"), &self.scene.network);
        // The warehouse still has the rows of those who have opted out.
        self.write_visits(&name, hospital, &own(&(&self.scene.newest.people | &self.opt_outs)));
        self.write_visits("none", hospital, &[]);
        let opt_outs = String::from_iter(own(opt_outs).iter().map(|person| format!("{person}\n")));
        network.write(&format!("{name}.opt-outs.csv"), &format!("person\n{opt_outs}"));
        let later =
            String::from_iter((0..self.scene.newest.version).map(|it| format!(" later_{it}=none.csv")));
        let named = printed
            .replace("NAME", &name)
            .replace("--opt-outs FILE", &format!("--opt-outs {name}.opt-outs.csv"));
        named.replace("TABLE=FILE", &format!("visits=FILE{later}"))
    }

    /// Does what `batches` says on each machine, as far as the other hospital lets it. Returns whether there was nothing to do.
    fn follow_advice(&mut self, hospital: u32, done: &mut BTreeSet<String>) -> bool {
        let listed = Vec::from_iter(self.machines_of(hospital).iter().map(|it| self.act_on(it, "batches")));
        let said = unwrapped(&listed[listed.len() - 1].stderr);
        if listed.iter().any(|it| it.stdout.is_empty()) {
            return false;
        }
        // Without a known loss, the hospital prefers a statement and its old files to a full export.
        let mut commands =
            if listed[listed.len() - 1].code == Some(4) { steps_in(&said) } else { Vec::new() };
        if let Some((_, names)) = said.split_once("have lost shares of").filter(|_| commands.is_empty()) {
            // Sending the same rows again is no new change.
            let repeats = names.split('"').skip(1).step_by(2).map(|name| self.commands[name].clone());
            for command in Vec::from_iter(repeats) {
                match self.act_on(&self.machines_of(hospital)[0], &command) {
                    Ended { code: Some(3), .. } => break,
                    ended => _ = (ended.succeeds(), done.insert(command)),
                }
            }
        } else if said.contains("trefoil confirm") {
            commands.push(format!("confirm {}", self.last_changes[&hospital]));
        }
        for step in commands {
            let (is_refresh, mut command) = (step.contains("--refresh"), step.clone());
            if is_refresh {
                let lists = said
                    .split_once("under the names ")
                    .map_or("", |(_, it)| it.split(", since").next().unwrap());
                let named = BTreeSet::from_iter(
                    lists.split('"').skip(1).step_by(2).flat_map(|it| self.patients_of(it)),
                );
                self.former.extend(&named - &self.opt_outs);
                let printed = step.replace("CODE", &code_in(&said).unwrap());
                command = self.refresh_of(hospital, &printed, &(&self.opt_outs | &self.former));
            }
            match self.act(hospital, &command) {
                Ended { code: Some(3), .. } => break,
                ended => _ = (ended.succeeds(), done.insert(format!("{hospital} {command}"))),
            }
            if is_refresh {
                // The earlier batches no longer count, so nothing is left to replace.
                self.loose.retain(|(_, owner, _)| *owner != hospital);
                let name = command.split(' ').nth(2).unwrap().to_owned();
                self.commands.insert(name, command);
            }
        }
        listed.iter().all(|it| it.code == Some(0) && it.stderr.is_empty())
    }

    /// Each hospital erases one more patient, which rewrites all its batches. Only lists may outlast that anywhere.
    fn check_erasure(&mut self) {
        let folders = |story: &Self| {
            let objects = (0..3).flat_map(|party| {
                &story.objects_in_store(party) | &story.scene.objects_in(&format!("backup-{party}"))
            });
            BTreeSet::from_iter(
                objects.filter_map(|it| Some(it.strip_prefix("uploads/")?.split_once('/')?.0.to_owned())),
            )
        };
        let is_list = |name: &String| name.starts_with("list") || name.ends_with(".opt-outs");
        let lists =
            [1, 2].map(|hospital| self.live_batches(hospital)).concat().into_iter().filter(is_list).count();
        let before = folders(self);
        [1, 2].into_iter().for_each(|person| self.withdraw_patient(person, " --wait"));
        let backed_up = self.back_up_twice(" --accept-loss");
        eventually(|| (&folders(self) & &before).len() <= lists);
        let are_equal = |story: &Self| {
            (0..3).all(|it| story.objects_in_store(it) == story.scene.objects_in(&format!("backup-{it}")))
        };
        // Those backups let the parties discard superseded batches, by an entry that the next two rounds have to follow.
        eventually(|| are_equal(self) || self.newest_snapshot() > backed_up);
        if self.newest_snapshot() > backed_up {
            self.back_up_twice("");
            eventually(|| are_equal(self));
        }
    }
}

/// All three back up at one point of a random history. Afterwards some of them do, between further changes.
fn survive_a_disaster(seed: u64, options: &[&str]) {
    use Step::*;
    let seed = seed + std::env::var("TREFOIL_SEED").map_or(0, |it| 4 * it.parse::<u64>().unwrap());
    let mut story = Story::new(seed, options);
    story.take(&mut [Upload, Keep, SaveTable, Alter, Erase, WithdrawPatient, BackUp, BackUp, Check]);
    story.check();
    story.back_up_together("");
    story.take(&mut [Upload, Upload, Replace, WithdrawBatch, Alter, Erase, Erase, BackUp, BackUp]);
    let spared = (seed % 2 == 1).then(|| story.random.random_range(0..3));
    story.suffer(spared);
    story.check();
    story.check_erasure();
}

#[test]
fn three_parties_lose_their_folders() {
    survive_a_disaster(0, &[]);
}

#[test]
fn two_parties_lose_their_folders() {
    survive_a_disaster(1, &[]);
}

#[test]
fn three_parties_lose_all_in_etcd_and_s3() {
    survive_a_disaster(2, &["--etcd-and-s3"]);
}

#[test]
fn two_parties_lose_all_in_etcd_and_s3() {
    survive_a_disaster(3, &["--etcd-and-s3"]);
}

/// Hospital 1 sends from two machines. All three parties go back twice, the second time to backups from before or after the
/// first recovery.
fn survive_two_disasters(seed: u64) {
    use Step::*;
    let seed = seed + std::env::var("TREFOIL_SEED").map_or(0, |it| 4 * it.parse::<u64>().unwrap());
    let mut story = Story::new(seed, &[]);
    shell(&story.scene.network, "cp profiles/hospital-1.toml profiles/office.toml");
    story.machines = Some(StdRng::seed_from_u64(seed));
    story.take(&mut [Keep, WithdrawPatient, Upload]);
    story.back_up_together("");
    story.take(&mut [Erase, Erase, Replace, Alter]);
    story.take(&mut [Consent, Consent, WithdrawBatch, Upload]);
    story.suffer(None);
    story.check();
    if seed % 2 == 1 {
        story.back_up_together(" --accept-loss");
    }
    story.take(&mut [Upload, Replace, WithdrawPatient, Consent]);
    story.suffer(None);
    story.check();
}

#[test]
fn two_machines_lose_changes_twice_and_go_back_to_the_same_backups() {
    survive_two_disasters(0);
}

#[test]
fn two_machines_lose_changes_twice_and_go_back_to_newer_backups() {
    survive_two_disasters(1);
}
