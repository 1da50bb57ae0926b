//! `trefoil withdraw --patients`, and what any opt-out list is told of its reach.

use trefoil_client::files::Action;
use trefoil_client::upload::{self, Done, Duplicates, Matches};
use trefoil_schema::{Schema, Table};
use trefoil_wire::{Profile, random_bytes};

use super::{Withdraw, confirm, warn};
use crate::failure::{Exit, Failure};
use crate::files::schema_of;
use crate::progress::Line;

pub(super) async fn withdraw(profile: &Profile, arguments: Withdraw) -> Result<(), Failure> {
    let schema = schema_of(profile).await?;
    // The same patients may have been sent again since an earlier list, so the name cannot follow from them.
    let name =
        arguments.name.unwrap_or_else(|| format!("patients-{:016x}", u64::from_le_bytes(random_bytes())));
    let export =
        arguments.options.export(Vec::from_iter(arguments.patients.map(|file| (Action::Withdraw, file))))?;
    let sent = arguments.sending.send(&arguments.profile, &name, export, Duplicates::Allow).await;
    let say_how_to_repeat = || warn(&format!("To repeat this list, give --name {name}."));
    let Done { acknowledgment, is_outdated, missed, .. } = sent.inspect_err(|_| say_how_to_repeat())?;
    let reaches_all = !is_outdated && missed.is_none();
    let number = acknowledgment.receipt.fate.added.number;
    let done = format!("The patients of {name} are in no answer, since snapshot {number}.");

    // Nothing that is sent from here on may depend on the count.
    let line = reaches_all.then(|| Line::new(&format!("{done} The parties are counting them")));
    let counted = upload::count_matches(profile, &name).await;
    let doubted = match arguments.allow_unmatched {
        true => None,
        false => upload::earlier_list_of_nobody(profile, &acknowledgment.receipt).await.ok().flatten(),
    };
    drop(line);
    let reach = check_reach(profile, &schema, &arguments.sending, "Use --replaces for those.").await;
    let count = match &counted {
        Ok(matches) => describe(matches),
        Err(failure) => format!("It is not known how many of them you had rows of ({failure})."),
    };
    if arguments.wait {
        let _line = reaches_all.then(|| Line::new(&format!("{done} The parties are erasing their shares")));
        upload::await_erasure(profile, &name).await.inspect_err(|_| {
            warn(&count);
            say_how_to_repeat();
        })?;
    }
    if is_outdated {
        return Err(Failure::bad_input(format!(
            "{name} applies only to your batches up to snapshot {number}, and later ones may have those patients. \
             Send the list under a new name"
        )));
    }
    match counted {
        Err(upload::Failure::Tampered(_)) => {
            return Err(Failure::new(Exit::Tampered, format!("{name} is in force. {count}")));
        }
        _ if let Some(why) = missed => {
            warn(&count);
            return Err(Failure::bad_input(format!("{why} with --name {name}")));
        }
        Ok(matches @ Matches { with_rows: 0, .. })
            if !arguments.allow_unmatched && (matches.is_of_nobody() || doubted.is_some()) =>
        {
            let count = count
                + &doubted.map(|list| format!(" That is {list}, which matched nobody.")).unwrap_or_default();
            return Err(Failure::new(
                Exit::Unmatched,
                format!(
                    "{name} is in force since snapshot {number}, but matches none of your rows. {count} Compare the file's \
                     spelling and its token key with those of your uploads, and send a right list under a new name. \
                     If you expect no rows, give --allow-unmatched"
                ),
            ));
        }
        _ => reach.inspect_err(|_| warn(&count))?,
    }
    let erased = if arguments.wait { " All three parties have erased their shares." } else { "" };
    confirm(&format!("{done} {count}{erased}"));
    Ok(())
}

fn describe(&Matches { listed, with_rows, listed_before }: &Matches) -> String {
    let mut text = format!("You had rows of {with_rows} of the {listed} listed patients.");
    if listed_before > 0 {
        text += &format!(" Another {listed_before} were in an earlier list.");
    }
    text
}

/// Warns of each table that a list passes over. Fails if lists used to reach one in which the hospital has rows.
pub(super) async fn check_reach(
    profile: &Profile,
    schema: &Schema,
    sending: &super::Sending,
    remedy: &str,
) -> Result<(), Failure> {
    for Table { name, .. } in upload::unreached_tables(schema) {
        warn(&format!(
            "The table {name} has no column of patients, so none of its rows is taken out. {remedy}"
        ));
    }
    let mut tables = upload::tables_no_longer_reached(profile, schema).await?;
    tables.retain(|table| !sending.allow_unreached.contains(table));
    let Some(first) = tables.first() else { return Ok(()) };
    Err(Failure::new(
        Exit::Unmatched,
        format!(
            "the list is in force, but its patients' rows stay in {}, where the schema no longer has a patient column. \
             Ask the operators to declare that column again, and the list then applies to it. If those rows are of no \
             patients, give --allow-unreached {first}",
            Vec::from_iter(tables.iter().map(String::as_str)).join(", ")
        ),
    ))
}
