//! Writes the input of scripts/count-armv7-instructions to the current directory: the genesis document of a chain with 45
//! seats, and a payment, a handoff of 15 seats and a checkpoint certificate in the format of `tests/run_cases.c`.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::*;

fn main() -> std::io::Result<()> {
    let parameters = ChainParameters { epoch_length: 12, switch_delay: 2, ..ChainParameters::new(0, 45) };
    let mut chain = TestChain::new(parameters, Churn::Replace);
    let (recipient, reference) = (Address([2; 32]), Reference::None);
    let transfer = Transfer { recipient, lane: Lane(0), asset: AssetId(1), amount: Amount(1), reference };
    let detail = ReceiptDetail::Transfer { transfer, incoming_sequence: 1 };
    let (id, code) = (TransactionId([7; 32]), ResultCode::SUCCESS);
    let receipt = Receipt { id, sender: recipient, outgoing_sequence: 1, fee: Amount(1), code, detail };
    let height = chain.append_block(vec![receipt; 2250]);
    chain.extend_to(Height(70));
    let proofs = [
        Proof::Payment(chain.prove_payment(HeaderProof::Finality(chain.prove_finality(height)), &[1000])),
        Proof::Handoff(chain.prove_handoff(Term(1))),
        Proof::Checkpoint(chain.prove_checkpoint(Term(1), Term(5))),
    ];
    let format_case = |proof| {
        let bytes = encode(proof);
        format!("setup {} {} {}\n", chain.get_time_ms(), bytes.len(), hex::encode(&bytes))
    };
    std::fs::write("cases", format!("client 0 0\n{}", String::from_iter(proofs.iter().map(format_case))))?;
    std::fs::write("genesis.json", serde_json::to_vec(chain.get_genesis())?)
}
