//! What a new user does: the operators' guide as it is printed, and a day of ordinary questions in self-service.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::backup::{REOPEN, back_up, confirm_all, operate, restore, start_closed, wipe};
use crate::support::{Ended, Network, trefoil_for};

const GUIDE: &str = include_str!("../../../docs/operators.md");

/// A folder in which the guide's commands are run. Its parties stop with it.
struct Rehearsal(TempDir);

impl Rehearsal {
    fn shell(&self, script: &str) -> Ended {
        let (program, mut bash) = (trefoil_for(self.0.path()), Command::new("bash"));
        bash.envs(program.get_envs().filter_map(|(name, value)| Some((name, value?))));
        bash.env("PROGRAM", program.get_program()).current_dir(&self.0);
        let script = format!(r#"trefoil() {{ "$PROGRAM" "$@"; }}; {script}"#);
        Ended::of(bash.args(["-e", "-o", "pipefail", "-c", &script]))
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        self.shell("for party in 0 1 2; do trefoil party stop --dir party-$party & done; wait");
        trefoil_chaos::assert_no_panic(self.0.path());
    }
}

#[test]
fn the_guide_founds_a_network_with_its_steward_in_fifteen_commands() {
    let mut blocks = GUIDE.split("```bash").skip(1).map(|block| block.split_once("```").unwrap().0);
    let (mut founding, first_answer) = (blocks.next().unwrap().to_owned(), blocks.next().unwrap());
    assert_eq!(founding.matches("trefoil ").count(), 15);
    for command in founding.replace("\\\n", "").lines() {
        assert!(
            command.matches("keys-").count() + command.matches(".key").count() <= 1,
            "two keys meet: {command}"
        );
    }
    for port in ["1:7400 ", "1:7410 ", "1:7420 "] {
        founding = founding.replace(port, &format!("1:{} ", trefoil_node::dev::free_port().unwrap()));
    }
    let site = Rehearsal(TempDir::new().unwrap());
    site.shell(&founding).succeeds();
    assert!(site.shell(first_answer).succeeds().contains("100"));

    let most = "trefoil query --profile ada.toml --format csv 'SELECT COUNT(*) AS n FROM visits WHERE patient_id > 50'";
    site.shell(most).fails(2, &["self-service does not allow"]);
    let approve = "trefoil steward approve --profile sam.toml --study first --researcher ada --out first.toml
                   trefoil approvals add --profile ada.toml first.toml";
    site.shell(approve).succeeds();
    for node in ["coordinator", "worker"] {
        site.shell(&format!("trefoil status --config party-1/{node}.toml")).succeeds();
    }

    // A party starts again without its keys, and with them, but never in another party's folder.
    let start = "trefoil party start --dir party-2";
    site.shell(&format!("{start} --keys keys-1.toml --network network.toml")).fails(2, &["another party's"]);
    site.shell(&format!("{start} --keys keys-2.toml --network network.toml --auditor ada=ada.application"))
        .fails(2, &["an application to be"]);
    site.shell(&format!(
        "trefoil party stop --dir party-2; {start}; {start} --keys keys-2.toml --network network.toml"
    ))
    .succeeds();
    assert_eq!(site.shell(most).succeeds(), "n\n50\n");

    // What the operator has set stays. The new address is another spelling of the old one.
    let edits =
        r"s/^memory_mib = .*/memory_mib = 777/; s/^listen = .127.0.0.1/listen = \x22[::ffff:127.0.0.1]/";
    let again = format!("sed -i '{edits}' party-2/*.toml; {start} --keys keys-2.toml --network network.toml");
    let settings = site.shell(&format!("{again}; grep -h '^listen\\|^memory_mib' party-2/*.toml")).succeeds();
    assert!(settings.contains("= 777") && settings.contains("::ffff:"), "{settings}");

    // See journal/bugs/B5104. A member who lacks the next network file notices nothing of a party's new keys.
    let init = founding.replace("\\\n", "");
    let init = init.lines().find(|it| it.contains("party init --party 2")).unwrap();
    let init = init[init.find("trefoil").unwrap()..].trim_end_matches(')').replace("keys-2", "new-2");
    let replace = format!(
        "entry=$({init} --replaces keys-2.toml)
         file=$(trefoil network draft --replaces network.toml --out next.toml party-[012].toml | sed -n 's/^fingerprint //p')
         for keys in keys-0 keys-1; do trefoil network sign --keys $keys.toml --confirm \"$entry\" --accept \"$file\" next.toml; done
         trefoil network sign --keys new-2.toml --accept \"$file\" next.toml
         {start} --keys new-2.toml --network next.toml --with-earlier-keys"
    );
    site.shell(&replace).succeeds();
    assert_eq!(site.shell(most).succeeds(), "n\n50\n");
}

#[test]
fn a_drafter_signs_with_both_other_entries_confirmed_and_the_next_party_by_typing_yes() {
    let site = crate::support::site::Site::new();
    let [_, first, second] = &site.fingerprints;
    let draft =
        format!("{} --keys keys-0 --out network party-0 party-1 party-2", crate::support::site::DRAFT);
    site.expect(&format!("{draft} --confirm {first}"), 2, "party 2's entry is new here");
    assert!(!site.folder.path().join("network").exists());
    site.expect(&format!("{draft} --confirm {first} --confirm {second}"), 0, "party 0 has signed");
    site.expect(&format!("{draft} --confirm {first} --replaces network"), 2, "cannot be used with");

    // The next operator is asked at a terminal, and only there.
    let review = site.command(&site.review("keys-1", "network"));
    for (answer, has_terminal, code) in [("yes", false, 2), ("y", true, 2), ("yes", true, 0)] {
        let terminal =
            "python3 -c 'import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))'";
        let script = format!(r#"echo {answer} | {} "$@""#, if has_terminal { terminal } else { "" });
        let mut bash = Command::new("bash");
        bash.args(["-c", &script, "bash"]).arg(review.get_program()).args(review.get_args());
        assert_eq!(Ended::of(bash.current_dir(&site.folder)).code, Some(code), "{script}");
        let signed = if code == 0 { "party 1 has signed" } else { "party 1 has NOT signed" };
        site.expect("network verify network", 2, signed);
    }
}

#[test]
fn a_researcher_is_told_each_charge_and_why_an_answer_is_withheld() {
    let network = Network::guarded_with(
        "CREATE TABLE visits (patient_id BIGINT NOT NULL, ward SMALLINT NOT NULL CHECK (ward BETWEEN 1 AND 9));
         CREATE INDEX ON visits (patient_id);",
    );
    let ask = |sql: &str| Ended::of(network.client("query --format csv", "researcher").arg(sql));
    let count = "SELECT COUNT(DISTINCT patient_id) AS n FROM visits v";
    ask(count).fails(2, &["of the 65536 bits that are left", "visits is empty"]);

    let rows = String::from_iter((0..103).map(|id| format!("{id},{}\n", 1 + id / 50)));
    network.upload_files(1, "all", &[("visits", &format!("patient_id,ward\n{rows}"))]).succeeds();
    let plan = Ended::of(network.client("explain", "researcher").arg(count)).succeeds();
    let (_, budget) = plan.split_once("The result takes ").unwrap();
    let numbers = Vec::from_iter(budget.split(' ').filter_map(|word| word.parse::<u64>().ok()));
    assert!(numbers[1] < 65536, "{plan}");
    let told = format!("The query takes {} of the {} bits", numbers[0], numbers[1]);
    assert!(ask(count).stderr.starts_with(&told), "{told}");

    // Each message's advice leads to an answer.
    let (first, none) =
        ("WHERE ward = 1", "SELECT 1 FROM visits w WHERE w.patient_id = v.patient_id AND ward = 9");
    ask(&format!("{count} {first} AND NOT EXISTS ({none})"))
        .fails(2, &["most likely in its exclusion", "leave the exclusion out"]);
    assert_eq!(ask(&format!("{count} {first}")).succeeds(), "n\n50\n");
    let by_ward = "SELECT ward, COUNT(*) FROM visits GROUP BY 1 ORDER BY 1";
    let advice = ask(by_ward).stderr.split('`').nth(1).unwrap().to_owned();
    assert!(ask(&format!("{advice} {by_ward}")).succeeds().contains("\n2,50,"));
}

/// See journal/bugs/B4782 and B4783.
#[test]
fn dev_up_names_reopen_after_a_restore_and_a_query_is_answered_as_soon_as_that_has_ended() {
    let network = Network::loaded(&[]);
    (0..3).for_each(|party| _ = back_up(&network, party));
    wipe(&network, &[0, 1, 2]);
    (0..3).for_each(|party| _ = restore(&network, party).succeeds());
    let mut up = network.dev("up").stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(up.stderr.take().unwrap()).lines();
    let names_reopen = said.any(|line| line.unwrap().contains("`trefoil reopen`"));
    up.kill().and_then(|()| up.wait()).unwrap();
    assert!(names_reopen);

    start_closed(&network, 3);
    confirm_all(&network);
    (0..3).for_each(|party| _ = operate(&network, party, REOPEN).succeeds());
    let count = Ended::of(network.client("query --format csv", "researcher").arg(crate::records::COUNT));
    assert_eq!(count.succeeds(), "n\n4\n");
}
