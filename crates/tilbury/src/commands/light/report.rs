//! The output of `tilbury light`.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use tilbury_api::{AmountView, ReceiptView};
use tilbury_client::get_unix_time_ms;
use tilbury_light::{LightClient, Verified, VerifiedHeader, VerifyError};
use tilbury_types::AssetRecord;

use crate::commands::governance::describe_governance;
use crate::output::Output;

/// Prints the state of `light_client`. The JSON form extends the object `fields`.
pub(super) fn print_state(light_client: &LightClient, mut fields: Value, output: Output) -> anyhow::Result<()> {
    let (block, term, now_ms) = (light_client.get_finalized().get_id(), light_client.get_term(), get_unix_time_ms());
    let condition = match light_client.check_usable(now_ms) {
        Ok(()) => "usable",
        Err(VerifyError::Expired { .. }) => "expired",
        Err(_) => "frozen",
    };
    fields["chain_id"] = json!(light_client.get_chain_id());
    fields["finalized_height"] = json!(block.height);
    fields["finalized_hash"] = json!(block.hash);
    fields["term"] = json!(term);
    fields["expiry_ms"] = json!(light_client.get_expiry_ms());
    fields["operator_key"] = json!(light_client.get_settings().operator_key);
    fields["condition"] = json!(condition);
    let remaining_hours = light_client.get_expiry_ms().saturating_sub(now_ms) / 3_600_000;
    let period = if condition == "usable" { format!(" for {remaining_hours} more hours") } else { String::new() };
    output.print_result(
        &fields,
        format_args!("finalized height {} ({}), term {term}; {condition}{period}", block.height, block.hash),
    )
}

/// Prints what a proof shows. Fails afterwards unless that is a payment that was made, or `accepts_any_proof` is set.
/// `anchor` is the current block to which a gateway has linked a saved proof.
pub(super) fn print_verified(
    verified: &Verified,
    assets: &[AssetRecord],
    anchor: Option<&VerifiedHeader>,
    accepts_any_proof: bool,
    output: Output,
) -> anyhow::Result<()> {
    let block = verified.get_block().get_id();
    let is_paid = matches!(verified, Verified::Receipts(receipts) if receipts.is_paid());
    let mut fields = json!({ "is_valid": true, "is_paid": is_paid, "height": block.height, "block_hash": block.hash });
    let verdict = if is_paid { "paid" } else { "no payment" };
    let mut text = format!("{verdict}: block {} at height {} is final", block.hash, block.height);
    match verified {
        Verified::Header(_) => {}
        Verified::Receipts(receipts) => {
            let views: Vec<_> =
                receipts.get_receipts().iter().map(|receipt| ReceiptView::new(assets, receipt)).collect();
            for ReceiptView { id, sender, result, transfer, governance, .. } in &views {
                text += &format!("\n  transaction {id} from {sender}: {result}");
                text.extend(governance.iter().map(|action| format!(", {action}")));
                if let Some(transfer) = transfer {
                    text += &format!(", {} {} to {}", transfer.amount.value, transfer.amount.asset, transfer.recipient);
                    text += &format!(", lane {}", transfer.lane);
                    if let Some(reference) = &transfer.reference {
                        // The payer chooses the reference, so its control characters are escaped.
                        text += &format!(", reference {:?}", reference.text.as_ref().unwrap_or(&reference.hex));
                    }
                }
            }
            fields["receipts"] = json!(views);
        }
        Verified::Governance(governance) => {
            let (view, description) = describe_governance(governance);
            text += &format!("\n{description}");
            fields["governance"] = json!(view);
        }
        Verified::Account(account) => {
            let balances = account.get_record().iter().flat_map(|record| &record.balances).copied().collect::<Vec<_>>();
            let views: Vec<_> =
                balances.into_iter().map(|(asset, amount)| AmountView::new(assets, asset, amount)).collect();
            text += &format!("\n  account {} before that block:", account.get_address());
            text.extend(views.iter().map(|view| format!(" {} {}", view.value, view.asset)));
            text += if views.is_empty() { " no funds" } else { "" };
            (fields["address"], fields["balances"]) = (json!(account.get_address()), json!(views));
        }
    }
    if let Some(anchor) = anchor {
        let format_time = |block: &VerifiedHeader| {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(block.get_timestamp_ms()))
        };
        text += &format!(
            "\nThis block of {} is still part of the chain: it leads to block {} of {}, which the validators that you \
             trust have signed. A gateway supplied that link, and could not have forged it.",
            format_time(verified.get_block()),
            anchor.get_height(),
            format_time(anchor)
        );
        (fields["timestamp_ms"], fields["anchor_height"]) =
            (json!(verified.get_block().get_timestamp_ms()), json!(anchor.get_height()));
    }
    output.print_result(&fields, text)?;
    anyhow::ensure!(
        is_paid || accepts_any_proof,
        "the proof is valid, but it does not show a payment that was made; --any-proof accepts it"
    );
    Ok(())
}
