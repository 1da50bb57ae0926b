//! What a person at the hospital is told after a restore or a loss.

use std::fmt;

use trefoil_store::recovery::{Due, Question};
use trefoil_store::upload::Receipt;
use trefoil_wire::PARTIES;

/// What a hospital must do before it sends further batches.
#[derive(Clone, Debug, Default)]
pub struct Advice {
    /// By each party.
    pub(super) asked: [Question; PARTIES],
    /// By all of them together.
    pub(super) question: Question,
    /// This machine's changes that the log lacks.
    lost: Vec<Receipt>,
}

impl Advice {
    pub(super) fn new(asked: [Question; PARTIES], lost: Vec<Receipt>) -> Self {
        Self { question: Question::agreed(&asked), asked, lost }
    }

    /// True if there is nothing to do.
    pub fn is_empty(&self) -> bool {
        self.question.is_empty() && self.doubtful_withdrawals().next().is_none()
    }

    /// True if changes are known to be lost, or the operators have gone on without the hospital's rows.
    pub fn has_losses(&self) -> bool {
        self.asked.iter().flat_map(|it| &it.dues).any(|it| *it != Due::ConfirmOrRefresh)
    }

    pub(super) fn ends_list(&self, name: &str) -> bool {
        self.question.ends.contains(name)
    }

    /// What a person gives with `--answer`.
    pub(super) fn code(&self) -> String {
        format!("{:.12}", self.question.code.to_string())
    }

    /// Those that only one party asks for.
    fn doubtful_withdrawals(&self) -> impl Iterator<Item = &str> {
        let all = self.asked.iter().flat_map(Question::withdrawals);
        all.filter(|name| self.question.withdrawals().all(|it| it != *name))
    }

    fn write_cause(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |it: &Receipt| match it.fate.withdrawn {
            Some(_) => format!("the withdrawal of {:?}", it.name.name),
            None => format!("{:?}", it.name.name),
        };
        match self.lost.first() {
            Some(first) if self.has_losses() => write!(
                f,
                "The log no longer has snapshot {}. Of this machine's changes it has lost {}.",
                first.fate.latest().number,
                Vec::from_iter(self.lost.iter().map(describe)).join(", ")
            ),
            _ if self.has_losses() => {
                write!(f, "The parties have lost changes of yours, or have gone on without your rows.")
            }
            _ if self.question.dues.is_empty() => {
                write!(f, "The parties have lost the shares of a list of patients.")
            }
            _ => write!(
                f,
                "A party has been restored from a backup, and awaits your answer. Look up your last change in your own \
                 records, counting commands that were interrupted, and state it with `trefoil confirm`. If you are not sure \
                 of it, refresh instead."
            ),
        }
    }
}

fn listed<'a>(names: impl IntoIterator<Item = &'a str>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("{name:?}"))).join(", ")
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let question = &self.question;
        self.write_cause(f)?;
        if question.takes_refresh() {
            write!(
                f,
                " The refresh takes a new name, a full export of every table, and a file of all patients who have ever \
                 opted out and have not consented again, even if that has only its header."
            )?;
        }
        if !question.lists.is_empty() {
            write!(
                f,
                " That file must also have every patient whom you have sent under the names {}, since those lists are lost. If \
                 some have consented again, end the new list afterwards. If you no longer know who has, add \
                 --give-up-snapshots, and only the file's patients stay out. You then withdraw your earlier batches, which \
                 erases the retained snapshots that have them.",
                listed(question.lists.iter().map(|it| &**it))
            )?;
        }
        if question.withdrawals().next().is_some() {
            write!(f, " Withdrawing a batch erases the retained snapshots that have it.")?;
        }
        match &*listed(self.doubtful_withdrawals()) {
            "" => {}
            names => write!(
                f,
                " One party alone says that you had withdrawn {names}. Do so again if your records agree."
            )?,
        }
        write!(f, " Run `trefoil batches` on each of your other machines first, and then take these steps:")?;
        let quote = |text: &str| shlex::try_quote(text).unwrap_or_default().into_owned();
        if question.takes_refresh() {
            write!(f, "\ntrefoil upload --batch NAME --refresh --opt-outs FILE --answer {}", self.code())?;
            question.ends.iter().try_for_each(|list| write!(f, " --end-list={}", quote(list)))?;
            write!(f, " TABLE=FILE")?;
        }
        question.withdrawals().try_for_each(|name| write!(f, "\ntrefoil withdraw --batch={}", quote(name)))
    }
}
