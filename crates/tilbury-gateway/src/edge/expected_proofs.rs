//! What a gateway's answer to a request for receipts, state or a certificate must prove.

use axum::RequestExt;
use axum::extract::Request;
use tilbury_api::{
    AnchorQuery, ApiError, ErrorCode, FinalityQuery, PaymentQuery, ReceiptPage, ReceiptStream, ReceiptsQuery, paths,
};
use tilbury_archive::ReceiptSelector;
use tilbury_client::GatewayError;
use tilbury_light::VerifyError;
use tilbury_types::{GovernanceProof, Height, HoldingKey, HoldingProof, PaymentProof, Proof, decode};

use super::proofs::UpstreamProofs;
use super::verifier::CheckResult;
use crate::failure::Result;
use crate::http::{Path, Query};

#[derive(Clone, Copy)]
pub(super) struct ExpectedPage {
    pub(super) stream: ReceiptStream,
    pub(super) from_sequence: u64,
    pub(super) anchor_height: Option<Height>,
    /// The edge's finalized height before the request.
    pub(super) tip_height: Height,
}

impl ExpectedPage {
    /// Returns the proofs of the [`ReceiptPage`] in `body`.
    pub(super) async fn verify_page(self, source: &UpstreamProofs, body: &[u8]) -> CheckResult<Vec<PaymentProof>> {
        let ReceiptPage { proofs, finalized_height } = decode(body)?;
        if proofs.is_empty() {
            self.check_empty_page(source, finalized_height).await?;
        }
        let mut sequences = self.from_sequence..=u64::MAX;
        for proof in &proofs {
            let mut receipts = proof.receipts.iter().map(|entry| &entry.receipt);
            if let Some(receipt) = receipts.find(|receipt| self.stream.get_sequence(receipt) != sequences.next()) {
                return Err(GatewayError::ForeignReceipt(receipt.id));
            }
            source.verifier.verify_payment(proof, self.anchor_height).await?;
        }
        Ok(proofs)
    }

    /// Checks the claim that the stream has no further receipt up to `finalized_height` against the account's counter.
    async fn check_empty_page(self, source: &UpstreamProofs, finalized_height: Height) -> CheckResult<()> {
        if finalized_height < self.tip_height {
            let message = format!("the gateway is at finalized height {finalized_height}, below {}", self.tip_height);
            return Err(GatewayError::Refused(ApiError::new(ErrorCode::NotCaughtUp, message)));
        }
        let address = self.stream.get_address();
        let (proof, paths) = source.prove_accounts(vec![address]).await?;
        let counter = self.stream.get_counter(paths[0].get_record(&address));
        // The counter includes every block below its header.
        if counter >= self.from_sequence && proof.get_proven_header().height.previous() <= Some(finalized_height) {
            return Err(GatewayError::Withheld { proven_sequence: counter, next_sequence: self.from_sequence });
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(super) enum ExpectedProof {
    /// That of a block whose height is in this inclusive range.
    Finality(Height, Height),
    /// That of this receipt, with this anchor height.
    Payment(ReceiptSelector, Option<Height>),
    Page(ExpectedPage),
    /// Those of the state, each with the edge's finalized height before the request.
    Governance(Height),
    Holding(HoldingKey, Height),
}

impl ExpectedProof {
    /// Returns what `request` on `route` asks for at the finalized `tip_height`, if the edge verifies that route.
    pub(super) async fn parse_request(route: &str, request: &mut Request, tip_height: Height) -> Result<Option<Self>> {
        Ok(Some(match route {
            paths::FINALITY_PROOF => {
                let Query(FinalityQuery { height, .. }) = request.extract_parts().await?;
                Self::Finality(height.unwrap_or(tip_height), height.unwrap_or(Height(u64::MAX)))
            }
            paths::PAYMENT_PROOF => {
                let Path(id) = request.extract_parts().await?;
                let Query(PaymentQuery { anchor_height, .. }) = request.extract_parts().await?;
                Self::Payment(ReceiptSelector::Id(id), anchor_height)
            }
            paths::KEY_PROOF => {
                let Path(prefix) = request.extract_parts().await?;
                let Query(AnchorQuery { anchor_height }) = request.extract_parts().await?;
                Self::Payment(ReceiptSelector::Key(prefix), anchor_height)
            }
            paths::RECEIPT_PROOFS => {
                let Query(ReceiptsQuery { address, lane, from_sequence, anchor_height, .. }) =
                    request.extract_parts().await?;
                Self::Page(ExpectedPage {
                    stream: ReceiptStream::new(address, lane),
                    from_sequence,
                    anchor_height,
                    tip_height,
                })
            }
            paths::GOVERNANCE_PROOF => Self::Governance(tip_height),
            paths::HOLD_PROOF => {
                Self::Holding(HoldingKey::Hold(request.extract_parts::<Path<_>>().await?.0), tip_height)
            }
            paths::HOLDER_PROOF => {
                Self::Holding(HoldingKey::Holder(request.extract_parts::<Path<_>>().await?.0), tip_height)
            }
            _ => return Ok(None),
        }))
    }

    pub(super) async fn verify_answer(self, source: &UpstreamProofs, body: &[u8]) -> CheckResult<()> {
        if let Self::Page(page) = self {
            return page.verify_page(source, body).await.map(drop);
        } else if let Self::Holding(key, tip_height) = self {
            let proof: HoldingProof = decode(body)?;
            proof.verify_path(&key).map_err(|error| GatewayError::Malformed(error.to_string()))?;
            return verify_governance(source, proof.governance, tip_height).await;
        }
        match (self, decode(body)?) {
            (Self::Governance(tip_height), Proof::Governance(proof)) => {
                verify_governance(source, proof, tip_height).await
            }
            (Self::Finality(first_height, last_height), Proof::Finality(proof))
                if (first_height..=last_height).contains(&proof.get_proven_header().height) =>
            {
                source.verifier.verify_finality(&proof).await
            }
            (Self::Payment(selector, anchor_height), Proof::Payment(proof))
                if proof.receipts.iter().all(|entry| selector.matches_id(&entry.receipt.id)) =>
            {
                source.verifier.verify_payment(&proof, anchor_height).await
            }
            _ => Err(GatewayError::Malformed("the proof is for another request".into())),
        }
    }
}

async fn verify_governance(source: &UpstreamProofs, proof: GovernanceProof, tip_height: Height) -> CheckResult<()> {
    if proof.path.compute_state_root() != proof.header.get_proven_header().state_root {
        return Err(GatewayError::InvalidProof(VerifyError::StateRootMismatch));
    }
    source.verifier.verify_state_header(proof.header, tip_height).await.map(drop)
}
