//! `tilbury account change-over`.

use std::path::PathBuf;

use anyhow::ensure;
use serde_json::json;
use tilbury_payer::{
    ChangeoverSources, EarlierJournal, Payer, build_changeover_order, find_journals, read_earlier_orders,
};
use tilbury_types::Address;

use super::changeover_arguments::read_changeover;
use super::payer_arguments::RunEffect;
use super::sender_arguments::SenderArguments;
use super::trust_arguments::find_state_directory;
use crate::output::Output;

#[derive(clap::Args)]
#[command(
    mut_arg("keys", |it| it.required_unless_present("account").help(
        "An account key, beside which the journal can be. Repeat it for each signer of a shared --account. Once the revocation \
         has executed, --account suffices"
    )),
    mut_arg("journals", |it| it.hide(false).value_parser(clap::value_parser!(PathBuf)).help(
        "A journal of the account, in addition to those at the default paths. Repeat it for each"
    )),
    mut_arg("accept_history_gap", |it| it.hide(false).help(
        "State that no ID of a time for which neither a journal nor a gateway has the receipts will be used again"
    )),
    mut_arg("batch", exclude_argument),
    mut_arg("new_order", exclude_argument),
    mut_arg("deadline_s", exclude_argument),
    mut_arg("no_retry", exclude_argument),
    mut_arg("allow_repeat", exclude_argument)
)]
pub(super) struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// The asset in which the revocation's fee is paid. The default is one that the account issues, or that of which it has most.
    #[arg(long, value_name = "CODE")]
    fee_asset: Option<String>,
    /// State that every payer of release 0.5.0 or earlier has stopped for this account at least five minutes ago.
    #[arg(long, required = true)]
    confirm_stopped: bool,
    /// Confirm that from now on, each transaction under a name that is no UUIDv7 also pays its asset's account price.
    #[arg(long, required = true)]
    accept_key_price: bool,
    /// Read no receipts, and state that no ID outside the journals will be used again.
    #[arg(long)]
    skip_receipts: bool,
}

/// Makes an option of other orders an error, because the changeover's order is fixed.
fn exclude_argument(argument: clap::Arg) -> clap::Arg {
    argument.hide(true).conflicts_with("confirm_stopped")
}

impl Arguments {
    fn open_journals(&self, account: &Address) -> anyhow::Result<Vec<EarlierJournal>> {
        let mut journals = Vec::new();
        for path in &self.sender.payer.journals {
            let journal = EarlierJournal::open(path)?;
            ensure!(journal.account == *account, "--journal {} is that of account {}", path.display(), journal.account);
            journals.push(journal);
        }
        for path in find_journals(&self.sender.keys, find_state_directory().as_deref(), account) {
            // Another key can have replaced the one that created it.
            journals.extend(Some(EarlierJournal::open(&path)?).filter(|journal| journal.account == *account));
        }
        Ok(journals)
    }
}

pub(super) fn change_over(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    let SenderArguments { payer: payer_arguments, keys, unsigned, .. } = &arguments.sender;
    let mut sender = arguments.sender.load_sender(output)?;
    ensure!(
        sender.genesis.has_earlier_orders(),
        "this chain has started with protocol version 6, so no account needs a changeover"
    );
    let account = sender.get_account()?;
    let fee_asset = sender.parse_input(|_, assets| {
        arguments.fee_asset.as_deref().map(|code| assets.require_asset(Some(code))).transpose()
    })?;
    if unsigned.is_some() {
        let build_order = async |payer: &Payer| build_changeover_order(payer, fee_asset).await;
        let ((name, row), _) = sender.run_payer(arguments.sender.build_config(), RunEffect::Changeover, build_order)?;
        return sender.complete_actions(name, &[row]);
    }
    if keys.is_empty() {
        sender.refusal = Some(
            "no gateway proves that the account has revoked its signed files of earlier releases. Pass --key, or submit the \
             file of --unsigned first"
                .into(),
        );
    }
    let key_path = if let [path] = &keys[..] { Some(path.as_path()) } else { None };
    let mut paths = payer_arguments.changeover.list_paths(&sender.genesis, &account, key_path);
    // Its keys are kept, because the receipts that it was made from can be pruned by now, or be those of an earlier chain.
    let mut previous = None;
    for path in paths.clone() {
        match read_changeover(&path)? {
            Some(changeover) if changeover.get_account() != account => paths.retain(|other_path| *other_path != path),
            changeover => previous = previous.or(changeover),
        }
    }
    ensure!(!paths.is_empty(), "pass the path of a new file as --changeover");
    let sources = ChangeoverSources {
        journals: arguments.open_journals(&account)?,
        previous,
        accepts_history_gap: payer_arguments.accept_history_gap,
        skips_receipts: arguments.skip_receipts,
    };
    let journal_count = sources.journals.len();
    let read_orders = async |payer: &Payer| read_earlier_orders(payer, sources, fee_asset).await;
    let (changeover, _) = sender.run_payer(arguments.sender.build_config(), RunEffect::Changeover, read_orders)?;
    let bytes = changeover.to_bytes();
    let write_file = |path: &PathBuf| {
        path.parent().filter(|it| !it.as_os_str().is_empty()).map_or(Ok(()), tilbury_files::create_directory)?;
        anyhow::Ok(tilbury_client::write_file_atomically(path, &bytes)?)
    };
    // A key's directory can be read-only, and one copy suffices.
    let results = Vec::from_iter(paths.iter().map(|path| write_file(path).map(|()| path)));
    let path = results.into_iter().reduce(Result::or).expect("there is a path")?;
    let key_count = changeover.get_digests().len();
    output.print_result(
        &json!({ "account": account, "changeover": path, "key_count": key_count, "journal_count": journal_count }),
        format_args!(
            "wrote {}, with {key_count} earlier keys from the receipts and {journal_count} journals; give it to each payer of {account}",
            path.display()
        ),
    )
}
