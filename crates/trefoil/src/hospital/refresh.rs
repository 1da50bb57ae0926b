//! `trefoil upload --refresh`.

use trefoil_client::files::Action;
use trefoil_client::upload::{self, Answering, Duplicates, FullExport, Matches, Refreshed};
use trefoil_store::BatchKind;

use super::patients::check_reach;
use super::{Upload, check, confirm, warn, warn_if_unsaved};
use crate::failure::Failure;
use crate::files::schema_of;

pub(super) async fn run(arguments: Upload) -> Result<(), Failure> {
    let (profile, workspace) = (arguments.profile.load()?, arguments.sending.workspace());
    let tables = arguments.files.into_iter().map(|(table, source)| (Action::Insert(table), source));
    let opt_outs =
        arguments.opt_outs.map(|source| arguments.options.clone().export(vec![(Action::Withdraw, source)]));
    let mut export = FullExport {
        tables: arguments.options.export(tables.collect())?,
        opt_outs: opt_outs.transpose()?,
        ends: arguments.end_list.into_iter().collect(),
        answering: arguments
            .answer
            .map(|code| Answering { code, gives_up_snapshots: arguments.give_up_snapshots }),
    };
    export.tables.dialect.stated_rows = arguments.rows;
    let Some(name) = arguments.batch.filter(|_| !arguments.check) else {
        export.check_tables(&schema_of(&profile).await?)?;
        let exports = Vec::from_iter([&export.tables].into_iter().chain(&export.opt_outs));
        return check(&profile, &exports, &workspace).await;
    };
    let duplicates = if arguments.allow_duplicates { Duplicates::Allow } else { Duplicates::Refuse };
    let is_answer = export.answering.is_some();
    let (receipts, mut opt_outs) = (arguments.profile.notes(), None);
    let rows = arguments.sending.report(BatchKind::Rows, async |show| {
        let Refreshed { rows, list, matches } =
            upload::refresh(&profile, Some(&receipts), &name, export, duplicates, &workspace, show).await?;
        opt_outs = list.zip(matches);
        Ok(rows)
    });
    let number = rows.await?.acknowledgment.receipt.fate.added.number;
    // The change is made, so a party that is away now does not fail it.
    if is_answer
        && let Ok(advice) = upload::advice(&profile, &receipts).await
        && !advice.is_empty()
    {
        warn(&format!("Further steps are due. {advice}"));
    }
    let mut text = format!(
        "All three parties hold {name}, since snapshot {number}. It has superseded your earlier batches."
    );
    let Some((list, Matches { listed, with_rows, .. })) = opt_outs else {
        confirm(&text);
        return Ok(());
    };
    warn_if_unsaved(&list);
    text += &format!(
        " Its opt-out list is {}. The export has rows of {with_rows} of the {listed} listed patients, which are left out.",
        list.acknowledgment.receipt.name.name
    );
    confirm(&text);
    let schema = schema_of(&profile).await?;
    check_reach(&profile, &schema, &arguments.sending, "Leave those patients' rows out of its file.").await
}
