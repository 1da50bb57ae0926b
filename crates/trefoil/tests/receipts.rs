//! What a hospital's receipts must know, so that lost changes come again with their first effect.

use crate::restores::{DISKS, founded, offline, shell};
use crate::support::site::{COUNT, Site};

const LIST: &str = "withdraw --name list --patients list.csv";

fn send(site: &Site, command: &str) {
    site.ok(&format!("{command} --profile 1 --work-dir work"));
}

fn back_up(site: &mut Site) {
    offline(site, &format!("mkdir old; cp -a {DISKS} old"));
}

fn go_back(site: &mut Site) {
    offline(site, &format!("rm -r {DISKS}; cp -a old/* ."));
}

/// What `batches` says of the lost changes, on one line.
fn advice(site: &Site) -> String {
    let said = site.expect("batches --profile 1", 4, "no longer has snapshot");
    Vec::from_iter(said.split_whitespace().filter(|word| *word != "│")).join(" ")
}

#[track_caller]
fn assert_recovered(site: &Site, rows: &str) {
    site.ok("batches --profile 1");
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(rows));
}

#[test]
fn a_listing_saves_the_receipts_that_no_command_has_saved() {
    let mut site = founded(None);
    site.write("list.csv", "person\n7\n");
    site.write("two.csv", "person\n5\n");
    site.write("new.csv", "person\n7\n8\n");
    send(&site, "upload --batch two visits=two.csv");
    back_up(&mut site);
    let change = |site: &Site| {
        send(site, "upload --batch new --replaces one visits=new.csv");
        site.ok("withdraw --batch two --profile 1");
        send(site, LIST);
    };
    // As if each command had been interrupted.
    shell(&site, "cp -a 1.notes before");
    change(&site);
    shell(&site, "mv 1.notes own; mv before 1.notes");
    site.ok("batches --profile 1");
    go_back(&mut site);
    let rest = "the withdrawal of \"two\": trefoil withdraw --batch two \
                the batch or list of patients \"list\": trefoil withdraw --name list --patients FILE --wait";
    let assert_advice = |command| {
        let expected = format!("the batch or list of patients \"new\": {command} {rest}");
        assert_eq!(advice(&site).split_once("in this order: ").unwrap().1, expected);
    };
    assert_advice("with the options that it had, and --replaces one");
    shell(&site, "cp 1.notes/* own; cp own/* 1.notes");
    assert_advice("trefoil upload --batch new --replaces one visits=FILE");
    change(&site);
    assert_recovered(&site, "1");
}
