//! All three parties go back to their backups, and hospitals and operators do only what the commands print.

mod answers;
mod leaving_out;

use crate::restores::{DISKS, shell};
use crate::support::site::{Site, stop};
use crate::support::{Ended, eventually, first_of};

const VISITS: &str = "CREATE TABLE visits (person BIGINT NOT NULL, hospital_id INT NOT NULL, x INT);
    CREATE INDEX ON visits (person);
    COMMENT ON COLUMN visits.person IS 'trefoil: patient';
    COMMENT ON TABLE visits IS 'trefoil: key (person)';";
const REOPEN: &str = "reopen --accept-loss --forgive-budgets";
pub const REFRESH: &str = "upload --batch NAME --refresh --opt-outs FILE --answer CODE TABLE=FILE";

/// Without the line breaks that a long error gets.
pub fn unwrapped(error: &str) -> String {
    Vec::from_iter(error.split_whitespace().filter(|word| *word != "│")).join(" ")
}

/// The code that `batches` has printed, if it asks for a refresh.
pub fn code_in(printed: &str) -> Option<String> {
    Some(unwrapped(printed).rsplit_once("--answer ")?.1.split(' ').next()?.to_owned())
}

/// The commands that `batches` has asked for, with `CODE` in place of that.
pub fn steps_in(printed: &str) -> Vec<String> {
    let steps = unwrapped(printed).split_once("take these steps:").map(|(_, it)| it.to_owned());
    let steps = steps.unwrap_or_default().replace(&code_in(printed).unwrap_or("CODE".into()), "CODE");
    steps.split("trefoil ").skip(1).map(|it| it.trim().to_owned()).collect()
}

/// [`REFRESH`], as it is printed if it has to end this list.
fn ending(list: &str) -> String {
    REFRESH.replace("TABLE", &format!("--end-list={list} TABLE"))
}

/// Hospital 1 has the machines `1` and `office`. Hospital 2 has sent nothing, unless a test says so.
struct Hospital {
    site: Site,
    /// The files of hospital 1's full export, as a command names them.
    export: &'static str,
    refreshes: u32,
}

impl Hospital {
    /// Patients 5 to 7 have a row each, whose `x` is 1.
    fn start(schema: &str) -> Self {
        let mut this = Self { site: Site::new(), export: "visits=present.csv", refreshes: 0 };
        this.install(schema);
        ["1", "2"].iter().for_each(|number| _ = this.site.enrol("hospital", number, [1; 3]));
        this.site.enrol("researcher", "ada", [1; 3]);
        this.site.copy("1", "office");
        this.upload("1", "history", "5,1 6,1 7,1");
        this
    }

    /// The operators sign a network file with this schema, and restart with it.
    fn install(&mut self, schema: &str) {
        self.site.write("schema.sql", schema);
        self.site.agree("--min-cell 0");
        for party in 0..3 {
            ["coordinator", "worker"].into_iter().for_each(|role| _ = self.site.start(party, role));
            let name = format!("coordinator-{party}");
            let settings = self.site.read(&name).replace("queries_per_day = 20", "queries_per_day = 100000");
            self.site.write(&name, &settings);
            self.site.spawn(&name);
        }
    }

    fn await_schema(&self) {
        eventually(|| !self.site.ok("status --profile ada").contains("another schema"));
    }

    /// Each of the `rows` is a patient and an `x`.
    fn write_visits(&self, file: &str, hospital: &str, rows: &str) {
        let rows = String::from_iter(rows.split_whitespace().map(|row| format!("{row},{hospital}\n")));
        self.site.write(file, &format!("person,x,hospital_id\n{rows}"));
    }

    fn write_patients(&self, file: &str, patients: &str) {
        self.site.write(
            file,
            &String::from_iter(
                ["person"].into_iter().chain(patients.split_whitespace()).map(|it| format!("{it}\n")),
            ),
        );
    }

    fn line(&self, machine: &str, command: &str) -> String {
        let sends = command.starts_with("upload") || command.contains("--patients");
        format!(
            "{command} --profile {machine}{}",
            if sends { format!(" --work-dir work-{machine}") } else { "".into() }
        )
    }

    #[track_caller]
    fn act(&self, machine: &str, command: &str) -> String {
        self.site.ok(&self.line(machine, command))
    }

    #[track_caller]
    fn is_refused(&self, machine: &str, command: &str, words: &str) -> String {
        let said = unwrapped(&self.site.expect(&self.line(machine, command), 2, ""));
        assert!(said.contains(words), "{command}: {said}");
        said
    }

    #[track_caller]
    fn upload(&self, machine: &str, name_and_options: &str, rows: &str) {
        self.write_visits("night.csv", if machine == "2" { "2" } else { "1" }, rows);
        self.act(machine, &format!("upload --batch {name_and_options} visits=night.csv"));
    }

    #[track_caller]
    fn withdraw(&self, machine: &str, list: &str, patients: &str) {
        self.write_patients(&format!("{list}.csv"), patients);
        self.act(machine, &format!("withdraw --name {list} --patients {list}.csv --wait"));
    }

    /// Makes changes whose commands save no receipt, like those that go in after Ctrl-C.
    fn interrupted(&self, change: impl FnOnce(&str)) {
        self.site.copy("1", "interrupted");
        change("interrupted");
        shell(&self.site, "rm -r interrupted.notes");
    }

    fn keep(&self) -> String {
        self.site.ok("snapshots keep --profile ada").lines().next().unwrap().to_owned()
    }

    fn back_up(&self) {
        (0..3).for_each(|p| _ = self.site.ok(&format!("backup --config coordinator-{p} --to backup-{p}")));
    }

    /// The `script` runs after the restores, before the nodes start.
    fn go_back_and(&mut self, script: &str) {
        self.site.nodes.values_mut().for_each(stop);
        shell(&self.site, &format!("rm -r {DISKS}"));
        (0..3).for_each(|p| _ = self.site.ok(&format!("restore --config coordinator-{p} --from backup-{p}")));
        crate::restores::offline(&mut self.site, script);
    }

    /// Party 2 keeps its disks, and so has the log of what the other two have lost.
    fn two_go_back(&mut self) {
        self.site.nodes.values_mut().for_each(stop);
        shell(&self.site, "rm -r store-[01] catalog-[01]");
        (0..2).for_each(|p| _ = self.site.ok(&format!("restore --config coordinator-{p} --from backup-{p}")));
        crate::restores::offline(&mut self.site, "true");
    }

    fn go_back(&mut self) {
        self.go_back_and("true");
    }

    /// Says what hospital 1's warehouse has now, and who has opted out.
    fn present(&self, rows: &str, opt_outs: &str) {
        self.write_visits("present.csv", "1", rows);
        self.write_patients("opt-outs.csv", opt_outs);
    }

    fn filled_in(&mut self, machine: &str, step: &str) -> String {
        self.refreshes += 1;
        let mut named = step.replace("NAME", &format!("refresh-{}", self.refreshes));
        if step.contains("CODE") {
            named = named.replace(
                "CODE",
                &first_of(|| {
                    code_in(&Ended::of(&mut self.site.command(&self.line(machine, "batches"))).stderr)
                }),
            );
        }
        named.replace("TABLE=FILE", self.export).replace("FILE", "opt-outs.csv")
    }

    /// Patient 7 has consented again, and was in the last answer's opt-outs only for a retained snapshot's sake.
    #[track_caller]
    fn take_patient_7_back(&mut self) {
        self.write_patients("opt-outs.csv", "");
        let list = format!("refresh-{}.opt-outs", self.refreshes);
        self.take("1", &ending(&list).replace(" --answer CODE", ""));
    }

    #[track_caller]
    fn take(&mut self, machine: &str, step: &str) {
        let command = self.filled_in(machine, step);
        self.act(machine, &command);
    }

    #[track_caller]
    fn advice(&self, machine: &str) -> Vec<String> {
        steps_in(&self.site.expect(&format!("batches --profile {machine}"), 4, ""))
    }

    /// Checks that `batches` asks for just these `steps`, and takes them.
    #[track_caller]
    fn follow(&mut self, machine: &str, steps: &[&str]) {
        assert_eq!(self.advice(machine), steps);
        steps.iter().for_each(|step| self.take(machine, step));
        assert!(!self.act(machine, "batches").contains("trefoil"));
    }

    #[track_caller]
    fn assert_awaited(&self, hospitals: &str) {
        for party in 0..3 {
            let said = unwrapped(&self.site.expect(&format!("{REOPEN} --config coordinator-{party}"), 2, ""));
            assert!(said.contains(&format!("have yet to answer: {hospitals}.")), "{said}");
        }
    }

    #[track_caller]
    fn reopen_with(&self, options: &str) {
        (0..3)
            .for_each(|party| _ = self.site.ok(&format!("{REOPEN} {options} --config coordinator-{party}")));
    }

    #[track_caller]
    fn reopen(&self) {
        self.act("2", "confirm --nothing-sent");
        self.reopen_with("");
    }

    #[track_caller]
    fn ask(&self, sql: &str, options: &str) -> String {
        self.site.write("asked.sql", sql);
        let line = format!("query --format csv --file asked.sql --profile ada {options}");
        let (code, said) = self.site.run(&line);
        match unwrapped(&said).split_once("lives on without them as snapshot ") {
            Some((_, rest)) => self
                .ask(sql, &format!("--snapshot {}", rest.split(|c: char| !c.is_numeric()).next().unwrap())),
            None if code != 0 => format!("exit {code}: {}", unwrapped(&said)),
            None => {
                Vec::from_iter(said.lines().skip(1).filter(|it| it.starts_with(char::is_numeric))).join(" ")
            }
        }
    }

    /// Gives the exit code and the message of one try.
    fn try_query(&self, options: &str) -> (Option<i32>, String) {
        self.site.write("asked.sql", "SELECT COUNT(*) FROM visits");
        let ended =
            Ended::of(&mut self.site.command(&format!("query --file asked.sql --profile ada {options}")));
        (ended.code, unwrapped(&ended.stderr))
    }

    fn has_whole_backups(&self) -> bool {
        (0..3).all(|p| self.site.run(&format!("backup --config coordinator-{p} --to backup-{p}")).0 == 0)
    }

    #[track_caller]
    fn rows(&self) -> String {
        self.ask("SELECT person, x FROM visits ORDER BY 1, 2", "")
    }

    #[track_caller]
    fn rows_in(&self, snapshot: &str) -> String {
        self.ask("SELECT person, x FROM visits ORDER BY 1, 2", &format!("--snapshot {snapshot}"))
    }
}

/// See journal/bugs/S4001, S3930 and S3660.
#[test]
fn a_listing_confirms_nothing_and_a_loss_that_one_machine_reports_outweighs_any_statement() {
    let mut it = Hospital::start(VISITS);
    it.act("office", "batches");
    it.back_up();
    it.withdraw("1", "out", "7");
    it.act("office", "batches");
    assert!(!it.site.folder.path().join("office.notes").exists(), "a listing has saved receipts");
    it.go_back();
    _ = ["office", "2"].map(|machine| it.act(machine, "batches"));
    it.assert_awaited("1,2");

    it.act("2", "confirm --nothing-sent");
    it.act("office", "confirm --last-sent history");
    assert_eq!(it.advice("1"), [REFRESH]);
    crate::restores::offline(&mut it.site, "rm -r catalog-? 1.notes");
    it.is_refused("office", "confirm --last-sent history", "nothing is confirmed");
    it.assert_awaited("1");

    it.present("5,1 6,1 7,1", "7");
    it.follow("office", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1");
}

#[test]
fn only_a_true_statement_confirms_and_only_until_the_next_restore() {
    let mut it = Hospital::start(VISITS);
    it.upload("1", "faulty", "8,1");
    it.act("office", "withdraw --batch faulty");
    it.back_up();
    for _ in 0..2 {
        it.go_back();
        for stated in
            ["--last-sent faulty", "--last-sent history", "--last-withdrawn history", "--nothing-sent"]
        {
            let said = it.is_refused("1", &format!("confirm {stated}"), "not your last change");
            assert!(!said.contains("faulty"), "{said}");
        }
        it.write_patients("out.csv", "7");
        for change in
            ["upload --batch new visits=night.csv", "withdraw --patients out.csv", "withdraw --batch history"]
        {
            assert!(!it.is_refused("1", change, "trefoil confirm").contains("faulty"));
        }
        it.assert_awaited("1,2");
        it.act("1", "confirm --last-withdrawn faulty");
        it.assert_awaited("2");
    }
    it.upload("1", "new", "9,1");
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 7,1 9,1");
}

/// See journal/bugs/S3880.
#[test]
fn a_lost_list_that_has_left_no_receipt_is_made_good_by_a_refresh_with_opt_outs() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.back_up();
    it.interrupted(|machine| it.withdraw(machine, "out", "7"));
    it.go_back();
    it.is_refused("1", "confirm --last-sent out", "--refresh");
    it.present("5,1 6,2 7,1", "7");
    it.is_refused("1", "upload --batch all --refresh visits=present.csv", "--opt-outs");
    it.take("1", REFRESH);
    it.reopen();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,2", "5,1 6,1"]);
}

/// See journal/bugs/L4002, W4006, S3933 and S3962. Only the end of the list has left a receipt.
#[test]
fn the_patients_of_a_lost_list_that_has_ended_leave_the_retained_snapshots_and_keep_their_new_rows() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.back_up();
    it.interrupted(|machine| it.withdraw(machine, "out", "7"));
    it.act("office", "withdraw --batch out");
    it.upload("1", "back", "7,2");
    it.go_back();
    it.present("5,1 6,1 7,2", "");
    it.follow("1", &[REFRESH]);
    assert_eq!(it.advice("office"), [REFRESH]);
    let without_them = it.filled_in("office", REFRESH);
    it.is_refused("office", &without_them, "sent under the names \"out\"");
    it.present("5,1 6,1 7,2", "7");
    it.follow("office", &[REFRESH]);
    it.reopen();
    it.take_patient_7_back();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,1 7,2", "5,1 6,1"]);
}

/// See journal/bugs/B4280.
#[test]
fn a_lost_list_whose_name_a_refresh_has_taken_still_leaves_the_retained_snapshots() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.back_up();
    it.withdraw("1", "out", "7");
    it.act("1", "withdraw --batch out");
    it.go_back();
    it.present("5,1 6,1 7,2", "");
    // This machine knows of no loss, so nothing could keep it from that name.
    it.take("office", &REFRESH.replace("NAME", "out"));

    it.present("5,1 6,1 7,2", "7");
    it.follow("1", &[REFRESH]);
    it.reopen();
    it.take_patient_7_back();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,1 7,2", "5,1 6,1"]);
}

/// The log has the list `out`, whose shares are lost with all others of hospital 1. It lacks a later batch.
fn with_a_list_s_shares_lost() -> Hospital {
    let mut it = Hospital::start(VISITS);
    it.withdraw("1", "out", "7");
    it.back_up();
    it.upload("1", "late", "8,1");
    it.go_back_and("rm -r store-[01]/uploads store-[01]/timelines");
    it.present("5,1 6,1 7,1 8,1", "7");
    it
}

/// See journal/bugs/B4281.
#[test]
fn a_list_whose_shares_are_lost_is_sent_again_before_the_refresh() {
    let mut it = with_a_list_s_shares_lost();
    assert_eq!(it.advice("1"), [ending("out")]);
    it.act("1", "withdraw --name=out --patients out.csv");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 8,1");
}

/// See journal/bugs/B4281.
#[test]
fn a_refresh_that_needs_a_lost_list_says_how_to_end_it_and_holds_up_no_other() {
    let mut it = with_a_list_s_shares_lost();
    let early = it.filled_in("1", REFRESH);
    it.is_refused("1", &early, "--end-list=out");
    it.follow("1", &[&ending("out")]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 8,1");
}

/// See journal/bugs/B4282.
#[test]
fn a_snapshot_that_awaits_a_withdrawal_is_not_said_to_await_a_refresh() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.upload("1", "faulty", "8,1");
    let with_faulty = it.keep();
    it.back_up();
    it.act("1", "withdraw --batch faulty");
    it.go_back();
    it.act("2", "confirm --nothing-sent");
    it.reopen_with("--without-hospitals 1");
    assert_eq!(it.rows(), "");
    it.present("5,1 6,1 7,1", "");
    it.take("1", REFRESH);

    let (_, said) = it.try_query(&format!("--snapshot {with_faulty}"));
    assert!(said.contains("`trefoil batches`") && !said.contains("refresh"), "{said}");
    it.follow("1", &["withdraw --batch=faulty"]);
    assert_eq!(it.rows_in(&kept), "5,1 6,1 7,1");
}

/// See journal/bugs/L4002.
#[test]
fn a_lost_replacement_keeps_the_row_of_a_patient_who_has_consented_again() {
    for script in ["true", "rm -r store-[01]/uploads"] {
        let mut it = Hospital::start(VISITS);
        it.back_up();
        it.withdraw("1", "out", "7");
        it.act("1", "withdraw --batch out");
        it.upload("1", "new --replaces history", "5,2 7,2");
        it.go_back_and(script);
        it.present("5,2 7,2", "");
        it.follow("1", &[REFRESH, "withdraw --batch=history"]);
        it.reopen();
        assert_eq!(it.rows(), "5,2 7,2");
    }
}

/// See journal/bugs/B5107.
#[test]
fn a_list_whose_end_is_lost_ends_again_with_the_refresh_that_counts() {
    let mut it = Hospital::start(VISITS);
    it.withdraw("1", "first", "5");
    // After one rewrite, the next is not due for days.
    it.write_patients("out.csv", "6 7");
    it.act("1", "withdraw --name out --patients out.csv");
    it.back_up();
    it.withdraw("1", "rest", "6");
    it.act("1", "withdraw --batch out");
    it.upload("1", "back", "7,2");
    it.go_back();
    it.present("6,1 7,2", "5 6");
    let early = it.filled_in("1", REFRESH);
    it.is_refused("1", &early, "--end-list=out");
    it.is_refused("1", "upload --batch more visits=night.csv", "nothing was sent");
    it.follow("office", &[&ending("out")]);
    it.reopen();
    assert_eq!(it.rows(), "7,2");
}

/// See journal/bugs/L4005, L3931 and B3932.
#[test]
fn no_deleted_row_comes_back_when_one_of_two_lost_replacements_has_left_no_receipt() {
    let mut it = Hospital::start(VISITS);
    it.write_patients("gone.csv", "6");
    it.act("1", "upload --batch deletion --delete visits=gone.csv");
    it.back_up();
    it.interrupted(|machine| it.upload(machine, "b --replaces history", "5,2 6,2"));
    it.upload("1", "c --replaces b", "5,3 6,3");
    it.act("1", "batches");
    it.go_back();
    it.present("5,3", "");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,3");
}

/// See journal/bugs/K1840.
#[test]
fn lost_withdrawals_of_batches_are_sent_again_in_any_order_and_erase_their_snapshots() {
    let mut it = Hospital::start(VISITS);
    let before = it.keep();
    it.upload("1", "a", "8,1");
    let with_a = it.keep();
    it.upload("1", "b", "9,1");
    it.back_up();
    it.act("1", "withdraw --batch a");
    it.act("office", "withdraw --batch b");
    it.go_back();
    it.present("5,1 6,1 7,1", "");
    assert_eq!(it.advice("office"), [REFRESH, "withdraw --batch=b"]);
    it.take("1", "withdraw --batch=b");
    it.take("office", REFRESH);
    it.act("2", "confirm --nothing-sent");
    it.assert_awaited("1");
    it.follow("office", &["withdraw --batch=a"]);
    it.reopen();
    assert_eq!([it.rows(), it.rows_in(&before)], ["5,1 6,1 7,1"; 2]);
    assert!(it.rows_in(&with_a).starts_with("exit 2"));
}

fn with_claims(patient: &str) -> String {
    format!(
        "{VISITS} CREATE TABLE claims (payer BIGINT NOT NULL, member BIGINT NOT NULL);
         COMMENT ON COLUMN claims.{patient} IS 'trefoil: patient';"
    )
}

fn present_claims(it: &mut Hospital) {
    it.present("5,1 6,1 7,1", "7");
    it.site.write("claims.csv", "payer,member\n3,7\n7,9\n");
    it.export = "visits=present.csv claims=claims.csv";
}

/// See journal/bugs/S4003.
#[test]
fn the_opt_outs_go_by_a_patient_column_whose_move_the_lost_list_had_held_up() {
    let mut it = Hospital::start(&with_claims("payer"));
    it.back_up();
    it.withdraw("1", "out", "7");
    it.install(&with_claims("member"));
    it.go_back();
    present_claims(&mut it);
    it.follow("1", &[REFRESH]);
    it.reopen();
    it.await_schema();
    assert_eq!(it.ask("SELECT member FROM claims", ""), "9");
}

/// See journal/bugs/S4004.
#[test]
fn a_refresh_waits_for_the_move_of_a_patient_column_that_the_restore_has_undone() {
    let mut it = Hospital::start(&with_claims("payer"));
    it.withdraw("2", "theirs", "99");
    it.back_up();
    it.act("2", "withdraw --batch theirs");
    it.install(&with_claims("member"));
    it.await_schema();
    it.withdraw("1", "out", "7");
    it.go_back();
    present_claims(&mut it);
    assert_eq!(it.advice("1"), [REFRESH]);
    let early = it.filled_in("1", REFRESH);
    let early = Ended::of(&mut it.site.command(&it.line("1", &early)));
    assert!(early.code == Some(3) && unwrapped(&early.stderr).contains("claims.payer"), "{early:?}");

    assert_eq!(it.advice("2"), [ending("theirs")]);
    it.site.write("none.csv", "person,x,hospital_id\n");
    let early = it.filled_in("2", &ending("theirs")).replace("present.csv", "none.csv");
    let early = Ended::of(&mut it.site.command(&it.line("2", &early)));
    assert!(early.code == Some(3) && unwrapped(&early.stderr).contains("withdraw --batch"), "{early:?}");
    it.act("2", "withdraw --batch=theirs");
    it.follow("1", &[REFRESH]);
    it.present("", "");
    it.site.write("claims.csv", "payer,member\n");
    it.follow("2", &[REFRESH]);
    it.reopen_with("");
    assert_eq!(it.ask("SELECT member FROM claims", ""), "9");
}

/// See journal/bugs/L3910.
#[test]
fn a_lost_update_is_made_good_although_the_schema_of_its_key_is_lost_too() {
    let mut it = Hospital::start(VISITS);
    it.back_up();
    it.install(&VISITS.replace("x INT", "x BIGINT"));
    it.await_schema();
    it.write_visits("fix.csv", "1", "7,2");
    it.act("1", "upload --batch fix --update visits=fix.csv");
    it.install(&VISITS.replace("x INT", "x BIGINT").replace("key (person)", "key (person, hospital_id)"));
    it.await_schema();
    it.go_back();
    it.present("5,1 6,1 7,2", "");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 7,2");
}

/// The backup has the patients as `CHAR(4)`, and the network file as `VARCHAR(4)`. The list was sent in between.
#[test]
fn a_patient_whose_list_is_lost_stays_out_although_the_type_of_patients_has_changed_since() {
    let with = |ty| VISITS.replace("person BIGINT", &format!("person {ty}"));
    let mut it = Hospital::start(&with("CHAR(4)"));
    let kept = it.keep();
    it.back_up();
    it.withdraw("1", "out", "7");
    it.install(&with("VARCHAR(4)"));
    it.await_schema();
    it.go_back();
    it.present("5,1 6,2 7,1", "7");
    it.follow("1", &[REFRESH]);
    it.reopen();
    it.await_schema();
    let without_padding = it.rows_in(&kept).replace("   ,", ",");
    assert_eq!([it.rows(), without_padding], ["5,1 6,2", "5,1 6,1"]);
    it.upload("1", "later", "7,3 8,1");
    assert_eq!(it.rows(), "5,1 6,2 8,1");
}

/// The backups lack the shares of `history`, and the three changes after them.
#[test]
fn one_refresh_makes_good_lost_shares_and_lost_changes() {
    let mut it = Hospital::start(VISITS);
    it.write_patients("gone.csv", "6");
    it.act("1", "upload --batch deletion --delete visits=gone.csv");
    it.back_up();
    it.upload("1", "faulty", "8,1");
    it.upload("1", "corrected --replaces faulty", "8,2");
    it.withdraw("1", "out", "7");
    it.go_back_and("rm -r store-?/uploads store-?/timelines");
    it.present("5,1 7,1 8,2", "7");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 8,2");
    it.withdraw("1", "later", "5");
    assert_eq!(it.rows(), "8,2");
}

#[test]
fn no_row_of_a_silent_hospital_is_in_any_answer_until_it_has_refreshed() {
    let mut it = Hospital::start(VISITS);
    it.upload("2", "theirs", "20,1");
    let kept = it.keep();
    it.back_up();
    it.interrupted(|machine| it.withdraw(machine, "out", "7"));
    it.go_back();
    it.act("2", "confirm --last-sent theirs");
    (0..2)
        .for_each(|p| _ = it.site.ok(&format!("{REOPEN} --without-hospitals 1,2 --config coordinator-{p}")));
    eventually(|| {
        let status = Ended::of(&mut it.site.command("status --profile ada"));
        status.stdout.matches("still has the rows of hospitals 1.").count() == 2
    });
    it.reopen_with("--without-hospitals 1,2");
    assert_eq!(it.rows(), "20,1");
    assert!(it.rows_in(&kept).contains("hospital 1, which has not answered"));

    it.is_refused("1", "confirm --last-sent history", "nothing is confirmed");
    it.is_refused("1", "upload --batch new visits=night.csv", "nothing was sent");
    it.present("5,1 6,1 7,1", "7");
    it.follow("1", &[REFRESH]);
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,1 20,1", "5,1 6,1 20,1"]);
}

#[test]
fn a_silent_hospital_whose_changes_are_all_lost_is_still_asked_after_the_parties_have_reopened() {
    let mut it = Hospital::start(VISITS);
    it.back_up();
    it.withdraw("2", "out", "20");
    shell(&it.site, "rm -r 2.notes");
    it.go_back();
    it.act("1", "confirm --last-sent history");
    it.reopen_with("--without-hospitals 2");
    assert_eq!(it.rows(), "5,1 6,1 7,1");
    it.write_visits("night.csv", "2", "20,1");
    it.is_refused("2", "upload --batch night visits=night.csv", "trefoil confirm");
}

#[test]
fn the_receipts_of_earlier_releases_report_their_losses_unless_those_were_settled() {
    let mut it = Hospital::start(VISITS);
    it.keep();
    it.back_up();
    it.upload("1", "given-up", "8,1");
    it.upload("office", "new --replaces history", "5,2");
    it.withdraw("office", "out", "7");
    it.act("office", "withdraw --batch out");
    for file in shell(&it.site, "ls 1.notes/receipt-* office.notes/receipt-*").lines() {
        let mut saved: serde_json::Map<_, _> = serde_json::from_str(&it.site.read(file)).unwrap();
        saved.remove("details");
        let fields = match saved["receipt"]["name"]["name"].as_str().unwrap() {
            "given-up" => {
                r#"{"era": 0, "place": {"era": 0, "snapshot": 2, "index": 1}, "is_given_up": true}"#
            }
            "new" => {
                r#"{"options": {"inserts": ["visits"], "updates": [], "deletes": [], "is_list": false},
                    "effect": {"index": 0, "replaced": "history", "stands": false}, "is_given_up": false}"#
            }
            _ => "{}",
        };
        saved.extend(serde_json::from_str::<serde_json::Map<_, _>>(fields).unwrap());
        // As if party 1 had retired the key.
        saved["signatures"][1] = saved["signatures"][0].clone();
        it.site.write(file, &serde_json::to_string(&saved).unwrap());
    }
    it.go_back();
    it.act("1", "batches");
    assert_eq!(it.advice("office"), [REFRESH, "withdraw --batch=history"]);
    assert!(unwrapped(&it.site.run("batches --profile office").1).contains("under the names \"out\""));

    it.site.write("1.notes/receipt-damaged.json", "");
    it.is_refused("1", "upload --batch more visits=night.csv", "Restore");
}
