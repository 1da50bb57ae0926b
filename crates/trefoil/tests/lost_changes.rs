//! All three parties go back, and a hospital does only what its commands print.

use crate::restores::{DISKS, founded, offline, shell};
use crate::support::site::{COUNT, Site};

const FAULTY: &str = "upload --batch faulty visits=FILE";
const CORRECTED: &str = "upload --batch corrected --replaces faulty visits=FILE";
const LIST: &str = "withdraw --name list --patients FILE --wait";
const WITHDRAWAL: &str = "withdraw --batch one";
const NEW: &str = "upload --batch new visits=FILE";

/// A printed command, with the file that is called as its batch is.
fn filled_in(command: &str) -> String {
    let file = format!("{}.csv --work-dir work", command.split(' ').nth(2).unwrap());
    format!("{} --profile 1", command.replace("FILE", &file))
}

fn after_a_loss() -> Site {
    let mut site = founded(None);
    for (name, people) in [("faulty", "7 8 9 10 11"), ("corrected", "7 8"), ("list", "7"), ("new", "20")] {
        site.write(&format!("{name}.csv"), &format!("person\n{}\n", people.replace(' ', "\n")));
    }
    offline(&mut site, &format!("mkdir old; cp -a {DISKS} old"));
    _ = [FAULTY, CORRECTED, LIST, WITHDRAWAL].map(|it| site.ok(&filled_in(it)));
    go_back(&mut site);
    site
}

fn go_back(site: &mut Site) {
    offline(site, &format!("rm -r {DISKS}; cp -a old/* ."));
}

/// Checks that `batches` prints just these commands, and that each is refused before its turn.
fn repeat(site: &Site, commands: &[&str], rows: &str) {
    let said = site.expect("batches --profile 1", 4, "no longer has snapshot");
    let said = Vec::from_iter(said.split_whitespace().filter(|word| *word != "│")).join(" ");
    let printed = said.split_once("in this order:").unwrap().1.split("trefoil ").skip(1);
    assert_eq!(Vec::from_iter(printed.map(|it| it.split(" the ").next().unwrap())), commands);
    for (done, command) in commands.iter().enumerate() {
        for early in commands[done + 1..].iter().chain([&NEW]).filter(|it| *it != command) {
            site.expect(&filled_in(early), 2, "lost changes");
        }
        site.ok(&filled_in(command));
    }
    site.ok("batches --profile 1");
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(rows));
}

#[test]
fn lost_changes_come_again_in_their_order_and_before_any_other() {
    let mut site = after_a_loss();
    site.expect(&filled_in("upload --batch faulty visits=new.csv --work-dir work"), 2, "was lost");
    site.ok(&filled_in(FAULTY));
    site.expect(&filled_in("upload --batch corrected visits=FILE"), 2, "must replace");
    repeat(&site, &[CORRECTED, LIST, WITHDRAWAL], "1");
    site.ok(&filled_in(NEW));
    go_back(&mut site);
    repeat(&site, &[FAULTY, CORRECTED, LIST, WITHDRAWAL, NEW], "2");
}

#[test]
fn a_lost_batch_can_be_given_up_and_no_receipt_is_passed_over_for_its_signatures() {
    let site = after_a_loss();
    for file in shell(&site, "ls 1.notes/receipt-*").lines() {
        let mut saved: serde_json::Value = serde_json::from_str(&site.read(file)).unwrap();
        // As if party 1 had retired the key.
        saved["signatures"][1] = saved["signatures"][0].clone();
        site.write(file, &saved.to_string());
    }
    site.expect("batches --profile 1 --give-up new", 2, "no change");
    site.ok("batches --profile 1 --give-up faulty");
    repeat(&site, &["upload --batch corrected visits=FILE", LIST, WITHDRAWAL], "1");
}

#[test]
fn lost_shares_are_named_before_lost_changes_and_can_be_withdrawn() {
    let mut site = after_a_loss();
    offline(&mut site, "rm -r store-?/uploads/*");
    site.expect("batches --profile 1", 4, "The shares of \"one\" are lost");
    site.ok(&filled_in(WITHDRAWAL));
    repeat(&site, &[FAULTY, CORRECTED, LIST], "1");
}
