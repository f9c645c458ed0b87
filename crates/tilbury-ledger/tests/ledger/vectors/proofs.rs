//! `proofs.json`: valid and invalid proofs about the chain of `chain.json`, each checked with the light client.

use serde_json::{Value, json};
use tilbury_ledger::Ledger;
use tilbury_light::{FinalityRule, LightClient, Settings};
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::state::StateLeaf;
use tilbury_types::{
    AccountProof, Amount, AncestryProof, Attestation, BlsPublicKey, BlsSignature, ChainId, Checkpoint,
    CheckpointCertificate, CommitVote, Domain, FinalityCertificate, FinalityProof, HandoffProof, Hash, Header,
    HeaderProof, PaymentProof, Proof, QuorumSignature, ReceiptProof, Seat, SeatIndex, SetDifference, SignerBitmap,
    Stake, Statement, Term, Vote, decode, encode, hash_bytes, hash_value,
};

use super::encode_hex;
use crate::test_chain::{TestChain, get_address};

/// The compressed point of the twist whose x coordinate is 2. Its order is not that of G2.
const SIGNATURE_OUTSIDE_SUBGROUP: BlsSignature = {
    let mut signature = BlsSignature::ZERO;
    (signature.0[0], signature.0[95]) = (0x80, 2);
    signature
};

type SignatureEdit<'a> = &'a dyn Fn(&mut QuorumSignature, Vote);
type ProofEdit<T> = fn(&mut T);

/// Builds proofs about `chain` and collects the cases.
struct CaseWriter<'a> {
    chain: &'a TestChain,
    /// The proofs that the client has accepted before each case.
    setup: Vec<Proof>,
    now_ms: u64,
    finality_rule: FinalityRule,
    cases: Vec<Value>,
}

impl CaseWriter<'_> {
    fn add_encoded_case(&mut self, name: &str, is_valid: bool, bytes: &[u8]) {
        let settings = Settings { finality_rule: self.finality_rule, ..Settings::default() };
        let mut client = LightClient::from_genesis(&self.chain.genesis).unwrap().with_settings(settings);
        for proof in &self.setup {
            client.verify_proof(proof, self.now_ms).unwrap();
        }
        let verified = decode(bytes).ok().and_then(|proof| client.verify_proof(&proof, self.now_ms).ok());
        assert_eq!(verified.is_some(), is_valid, "{name}");
        self.cases.push(json!({
            "name": name,
            "now_ms": self.now_ms,
            "accepts_commit_certificates": self.finality_rule == FinalityRule::Commit,
            "setup": self.setup.iter().map(encode_hex).collect::<Vec<_>>(),
            "proof": hex::encode(bytes),
            "is_valid": is_valid,
            "proven_height": verified.map(|verified| verified.get_block().get_height()),
            "finalized_height": client.get_finalized_height(),
            "is_frozen": client.get_conflict().is_some(),
        }));
    }

    fn add_valid(&mut self, name: &str, proof: Proof) {
        self.add_encoded_case(name, true, &encode(&proof));
    }

    fn add_invalid(&mut self, name: &str, proof: Proof) {
        self.add_encoded_case(name, false, &encode(&proof));
    }

    fn add_freezing(&mut self, name: &str, proof: Proof) {
        self.add_invalid(name, proof);
        assert_eq!(self.cases.last().unwrap()["is_frozen"], true, "{name}");
    }

    /// Returns the proof, by the first set, of the header at `height` after `edit` has changed it.
    fn prove_edited_header(&self, height: u64, edit: impl FnOnce(&mut Header)) -> FinalityProof {
        let mut header = self.chain.get_header(height);
        edit(&mut header);
        let vote = Vote { term: Term(0), source: header.compute_id(), target: self.chain.get_id(height + 1) };
        let attestation = Attestation { vote, signature: self.chain.sign_as_set(0, &[], Statement::Vote(vote)) };
        FinalityProof {
            header,
            certificate: FinalityCertificate::from_attestation(&attestation).unwrap(),
            ancestor: None,
        }
    }

    fn certify_root(&self, root: Header, silent_seats: &[u16]) -> Proof {
        let statement = Statement::Checkpoint(Checkpoint::from_root(Term(2), &root));
        let (difference, signature) =
            (self.compute_difference(0, 2), self.chain.sign_as_set(0, silent_seats, statement));
        Proof::Checkpoint(CheckpointCertificate { signer_term: Term(0), root, difference, signature })
    }

    /// Returns the proof of block `height` by the set of `term`, after `edit` changes the signature.
    fn prove_with(&self, term: u64, height: u64, edit: impl FnOnce(&mut QuorumSignature, Vote)) -> FinalityProof {
        let mut attestation = self.chain.sign_attestation(term, height + 1);
        edit(&mut attestation.signature, attestation.vote);
        let certificate = FinalityCertificate::from_attestation(&attestation).unwrap();
        FinalityProof { header: self.chain.get_header(height), certificate, ancestor: None }
    }

    fn prove_finality(&self, term: u64, height: u64) -> FinalityProof {
        self.prove_with(term, height, |_, _| {})
    }

    fn prove_ancestry(&self, height: u64, descendant_height: u64) -> AncestryProof {
        let leaves = (0..descendant_height).map(|height| hash_history_leaf(&self.chain.get_id(height).hash));
        AncestryProof {
            header: self.chain.get_header(height),
            path: MerkleTree::new(leaves.collect()).build_path(height),
        }
    }

    fn prove_ancestor(&self, term: u64, height: u64, descendant_height: u64) -> FinalityProof {
        let ancestor = Some(Box::new(self.prove_ancestry(height, descendant_height)));
        FinalityProof { ancestor, ..self.prove_finality(term, descendant_height) }
    }

    fn compute_difference(&self, base_term: u64, term: u64) -> SetDifference {
        SetDifference::compute(self.chain.get_set(base_term).get_seats(), self.chain.get_set(term).get_seats())
    }

    fn prove_handoff(&self, height: u64) -> HandoffProof {
        HandoffProof { finality: self.prove_finality(0, height), difference: self.compute_difference(0, 1) }
    }

    /// Returns a handoff that the old set has signed, although `edit` has changed the elected seats.
    fn prove_edited_handoff(&self, edit: impl FnOnce(&mut Vec<Seat>)) -> HandoffProof {
        let mut seats = self.chain.get_set(1).get_seats().to_vec();
        edit(&mut seats);
        let finality =
            self.prove_edited_header(12, |header| header.elected_set_hash = hash_value(Domain::ValidatorSet, &seats));
        HandoffProof { finality, difference: SetDifference::compute(self.chain.get_set(0).get_seats(), &seats) }
    }

    fn prove_payment(&self, header: HeaderProof, indices: &[u32]) -> PaymentProof {
        let executed = &self.chain.get_block(header.get_proven_header().height.0).executed;
        let receipts = indices.iter().map(|&index| ReceiptProof {
            receipt: executed.receipts[index as usize].clone(),
            index,
            path: executed.receipt_tree.build_path(index.into()),
        });
        PaymentProof { header, receipt_count: executed.receipts.len() as u32, receipts: receipts.collect() }
    }

    fn add_finality_cases(&mut self) {
        let chain = self.chain;
        let valid_proof = Proof::Finality(self.prove_finality(0, 5));
        self.add_valid("finality by a direct child", valid_proof.clone());
        self.add_encoded_case("finality with a trailing byte", false, &[encode(&valid_proof), vec![0]].concat());
        self.add_valid("finality of an ancestor", Proof::Finality(self.prove_ancestor(0, 2, 7)));
        self.add_valid("finality of the root through a later link", Proof::Finality(self.prove_ancestor(0, 14, 16)));
        self.add_invalid("finality above the signing term", Proof::Finality(self.prove_finality(0, 15)));
        self.add_invalid("finality by the next set without a handoff", Proof::Finality(self.prove_finality(1, 15)));
        let mut foreign_chain = chain.clone();
        foreign_chain.chain_id = ChainId::ZERO;
        let edits: [(&str, SignatureEdit); 10] = [
            ("finality by exactly two thirds", &|signature, vote| {
                *signature = chain.sign_as_set(0, &[0, 1], Statement::Vote(vote));
            }),
            ("finality with a bit past the last seat", &|signature, _| signature.signers.0[0] |= 0x40),
            ("finality by two thirds and a bit past the last seat", &|signature, vote| {
                *signature = chain.sign_as_set(0, &[0, 1], Statement::Vote(vote));
                signature.signers.0[0] |= 0x40;
            }),
            ("finality without signers", &|signature, _| signature.signers.0[0] = 0),
            ("finality with a signature outside the subgroup", &|signature, _| {
                signature.aggregate = SIGNATURE_OUTSIDE_SUBGROUP;
            }),
            ("finality signed by the next set", &|signature, vote| {
                *signature = chain.sign_as_set(1, &[], Statement::Vote(vote));
            }),
            ("finality with a longer bitmap", &|signature, _| signature.signers.0.push(0)),
            ("finality with the identity signature", &|signature, _| {
                signature.aggregate = BlsSignature::ZERO;
                signature.aggregate.0[0] = 0xc0;
            }),
            ("finality by a link that skips a height", &|signature, vote| {
                *signature = chain.sign_as_set(0, &[], Statement::Vote(Vote { target: chain.get_id(7), ..vote }));
            }),
            ("finality signed for another chain", &|signature, vote| {
                *signature = foreign_chain.sign_as_set(0, &[], Statement::Vote(vote));
            }),
        ];
        for (name, edit) in edits {
            self.add_invalid(name, Proof::Finality(self.prove_with(0, 5, edit)));
        }
        let other_parent = self.prove_edited_header(5, |header| header.body_root = hash_bytes(Domain::Ceremony, &[]));
        let other_link = FinalityProof { header: chain.get_header(5), ..other_parent };
        self.add_invalid("finality by a link from another parent", Proof::Finality(other_link));
        self.setup = vec![valid_proof];
        self.add_valid("one certificate in a second wrapper", Proof::Finality(self.prove_ancestor(0, 4, 5)));
        self.setup.clear();
        let statement = Statement::Commit(CommitVote { term: Term(0), block: chain.get_id(5) });
        let certificate = FinalityCertificate::Commit(chain.sign_as_set(0, &[2], statement));
        let commit_proof = Proof::Finality(FinalityProof { certificate, ..self.prove_finality(0, 5) });
        self.add_invalid("commit certificate without opting in", commit_proof.clone());
        self.finality_rule = FinalityRule::Commit;
        self.add_valid("commit certificate", commit_proof);
        self.finality_rule = FinalityRule::DirectChild;
    }

    fn add_set_change_cases(&mut self) {
        let handoff = Proof::Handoff(self.prove_handoff(12));
        self.add_valid("handoff", handoff.clone());
        self.add_invalid("handoff before the election", Proof::Handoff(self.prove_handoff(11)));
        let difference = self.compute_difference(0, 2);
        self.add_invalid(
            "handoff to another set",
            Proof::Handoff(HandoffProof { difference, ..self.prove_handoff(12) }),
        );
        let mut padded = self.prove_handoff(12);
        padded.difference.changes.push((SeatIndex(5), self.chain.get_set(0).get_seats()[5]));
        self.add_invalid("handoff that lists an unchanged seat", Proof::Handoff(padded));
        let mut reweighted = self.prove_handoff(12);
        reweighted.difference.changes[0].1.stake.0 += 1;
        self.add_invalid("handoff with a changed stake", Proof::Handoff(reweighted));
        let reordered = self.prove_edited_handoff(|seats| seats.swap(0, 1));
        let unsigned_order = HandoffProof { difference: reordered.difference.clone(), ..self.prove_handoff(12) };
        self.add_invalid("handoff with a changed order", Proof::Handoff(unsigned_order));
        self.add_valid("signed handoff to a set in another order", Proof::Handoff(reordered));
        let edits: [(&str, ProofEdit<Vec<Seat>>); 5] = [
            ("signed handoff to a set with a repeated key", |seats| seats[1].vote_key = seats[0].vote_key),
            ("signed handoff to a set with the identity key", |seats| {
                seats[0].vote_key = BlsPublicKey::ZERO;
                seats[0].vote_key.0[0] = 0xc0;
            }),
            ("signed handoff to a set with a zero stake", |seats| seats[0].stake.0 = 0),
            ("signed handoff to a set whose total stake overflows", |seats| seats[0].stake.0 = u64::MAX),
            ("signed handoff to an empty set", Vec::clear),
        ];
        for (name, edit) in edits {
            self.add_invalid(name, Proof::Handoff(self.prove_edited_handoff(edit)));
        }
        let certify = |height, silent_seats: &[u16]| self.certify_root(self.chain.get_header(height), silent_seats);
        let [checkpoint, minority_checkpoint, non_root_checkpoint] =
            [certify(26, &[3]), certify(26, &[3, 4]), certify(25, &[])];
        self.add_valid("checkpoint certificate across two terms", checkpoint.clone());
        self.add_invalid("checkpoint certificate by exactly two thirds", minority_checkpoint);
        self.add_invalid("checkpoint certificate for a block that is no root", non_root_checkpoint);
        self.setup = vec![checkpoint];
        self.add_valid("finality after a checkpoint certificate", Proof::Finality(self.prove_finality(2, 27)));
        self.setup = vec![handoff.clone()];
        self.add_valid("finality by the next set after a handoff", Proof::Finality(self.prove_finality(1, 15)));
        self.add_invalid("finality by the next set below its root", Proof::Finality(self.prove_finality(1, 13)));
        self.setup.push(Proof::Finality(self.prove_finality(1, 15)));
        self.add_invalid("finality by a dropped set", Proof::Finality(self.prove_finality(0, 14)));
        self.add_invalid("handoff that is replayed after its set is dropped", handoff);
        self.setup.clear();
    }

    fn add_payment_cases(&mut self) {
        let valid_proof = self.prove_payment(HeaderProof::Finality(self.prove_finality(0, 1)), &[1, 4, 7]);
        self.add_valid("payment", Proof::Payment(valid_proof.clone()));
        let edits: [(&str, ProofEdit<PaymentProof>); 7] = [
            ("payment without receipts", |proof| proof.receipts.clear()),
            ("payment with a repeated index", |proof| proof.receipts[1] = proof.receipts[0].clone()),
            ("payment with a changed receipt", |proof| proof.receipts[0].receipt.fee = Amount(0)),
            ("payment with a changed index", |proof| proof.receipts[0].index = 0),
            ("payment with an index past the count", |proof| proof.receipts[2].index += 8),
            ("payment with a changed count", |proof| proof.receipt_count += 1),
            ("payment with an unused node", |proof| proof.receipts[0].path.push(Hash::ZERO)),
        ];
        for (name, edit) in edits {
            let mut proof = valid_proof.clone();
            edit(&mut proof);
            self.add_invalid(name, Proof::Payment(proof));
        }
        let by_ancestry = Proof::Payment(self.prove_payment(HeaderProof::Ancestry(self.prove_ancestry(1, 9)), &[0]));
        self.add_invalid("payment by ancestry to another header", by_ancestry.clone());
        self.setup = vec![Proof::Finality(self.prove_finality(0, 9))];
        self.add_valid("payment by ancestry to the finalized header", by_ancestry);
        self.setup.clear();
    }

    fn add_account_cases(&mut self) {
        let mut ledger = Ledger::from_genesis(&self.chain.genesis, &self.chain.allocations).unwrap();
        for stored in &self.chain.blocks[..3] {
            ledger.execute_block(&stored.block, &stored.batches).unwrap();
        }
        ledger.finalize(&self.chain.get_id(3).hash).unwrap();
        let header = HeaderProof::Finality(self.prove_finality(0, 3));
        let prove_account = |index| {
            let address = get_address(index);
            AccountProof { header: header.clone(), address, path: ledger.prove_account(&address).unwrap().1 }
        };
        let find_absent =
            |has_leaf| (10..).map(prove_account).find(|proof| proof.path.leaf.is_some() == has_leaf).unwrap();
        self.add_valid("account", Proof::Account(prove_account(1)));
        self.add_valid("absent account in an empty subtree", Proof::Account(find_absent(false)));
        self.add_valid("absent account in the subtree of another account", Proof::Account(find_absent(true)));
        let edits: [(&str, ProofEdit<AccountProof>); 4] = [
            ("account claimed absent", |proof| proof.path.leaf = None),
            ("account claimed absent with the path of another account", |proof| proof.address = get_address(0)),
            ("account with an unused sibling", |proof| proof.path.siblings.push(Hash::ZERO)),
            ("account with a changed balance", |proof| {
                let StateLeaf::Account { record, .. } = proof.path.leaf.as_mut().unwrap();
                record.balances[0].1.0 += 1;
            }),
        ];
        for (name, edit) in edits {
            let mut proof = prove_account(1);
            edit(&mut proof);
            self.add_invalid(name, Proof::Account(proof));
        }
    }

    fn add_conflict_cases(&mut self) {
        let prove_rival = |writer: &Self, height| {
            Proof::Finality(writer.prove_edited_header(height, |header| header.body_root = Hash::ZERO))
        };
        let source = self.chain.get_id(4);
        self.setup = vec![Proof::Finality(self.prove_edited_header(7, |header| header.source = source))];
        for (name, height) in [("finalized block", 7), ("finalized block's parent", 6), ("finalized block's source", 4)]
        {
            self.add_freezing(&format!("rival of the {name}"), prove_rival(self, height));
        }
        self.add_valid("rival of a block that the finalized header does not name", prove_rival(self, 2));
        let child = self.prove_edited_header(8, |header| header.parent_hash = Hash::ZERO);
        self.add_freezing("child of a rival of the finalized block", Proof::Finality(child));
        let other_set = self.prove_edited_header(10, |header| header.validator_set_hash = Hash::ZERO);
        self.add_freezing("header that names another set", Proof::Finality(other_set));
        self.setup = vec![Proof::Finality(self.prove_finality(0, 14))];
        let handoff = self.prove_edited_handoff(|seats| seats.swap(0, 1));
        self.add_freezing("handoff to another set than the finalized header names", Proof::Handoff(handoff));
        self.setup = vec![self.certify_root(self.chain.get_header(26), &[])];
        let rival_root = Header { body_root: Hash::ZERO, ..self.chain.get_header(26) };
        self.add_freezing("rival checkpoint by the dropped set", self.certify_root(rival_root, &[]));
    }

    fn add_signed_forgery_cases(&mut self) {
        let seats = self.chain.get_set(1).get_seats().to_vec();
        let (mut negated_key, mut outside_key) = (seats[0].vote_key, BlsPublicKey::ZERO);
        negated_key.0[0] ^= 0x20;
        (outside_key.0[0], outside_key.0[47]) = (0x80, 4);
        for (name, vote_key) in [("keys that cancel", negated_key), ("a key outside the subgroup", outside_key)] {
            let elected = [seats[0], Seat { vote_key, ..seats[0] }, Seat { stake: Stake(1), ..seats[1] }];
            self.setup = vec![Proof::Handoff(self.prove_edited_handoff(|seats| *seats = elected.to_vec()))];
            let proof = self.prove_with(1, 15, |signature, vote| {
                *signature = self.chain.sign_as_set(1, &[1, 2, 3, 4, 5], Statement::Vote(vote));
                signature.signers = SignerBitmap::from_signers(3, [SeatIndex(0), SeatIndex(1)]);
                if vote_key == negated_key {
                    signature.aggregate = BlsSignature::ZERO;
                    signature.aggregate.0[0] = 0xc0;
                }
            });
            self.add_invalid(&format!("finality by {name}"), Proof::Finality(proof));
        }
        self.setup.clear();
        let receipt = &self.chain.get_block(1).executed.receipts[0];
        let inner_node = hash_bytes(Domain::MerkleNode, &[&encode(receipt)]);
        for (name, leaf, index, is_valid) in [
            ("payment in a tree of one leaf", receipt.compute_leaf(), 0, true),
            ("payment with an index past the count in a tree of one leaf", receipt.compute_leaf(), 1, false),
            ("payment whose receipt is the content of an inner node", inner_node, 0, false),
        ] {
            let root = MerkleTree::new(vec![leaf]).compute_root();
            let header = HeaderProof::Finality(self.prove_edited_header(1, |header| header.receipts_root = root));
            let receipts = vec![ReceiptProof { receipt: receipt.clone(), index, path: Vec::new() }];
            let proof = Proof::Payment(PaymentProof { header, receipt_count: 1, receipts });
            self.add_encoded_case(name, is_valid, &encode(&proof));
        }
    }

    fn add_time_cases(&mut self) {
        let parameters = self.chain.genesis.parameters;
        let proof = self.prove_finality(0, 5);
        let earliest_ms = parameters.get_slot_start_ms(proof.header.slot) - Settings::default().max_clock_drift_ms;
        let expiry_ms = parameters.genesis_time_ms + parameters.trusting_period_ms;
        for (name, now_ms, is_valid) in [
            ("header at the maximum clock drift", earliest_ms, true),
            ("header beyond the maximum clock drift", earliest_ms - 1, false),
            ("trusted state at the end of the trusting period", expiry_ms, true),
            ("trusted state after the trusting period", expiry_ms + 1, false),
        ] {
            self.now_ms = now_ms;
            self.add_encoded_case(name, is_valid, &encode(&Proof::Finality(proof.clone())));
        }
    }
}

pub(super) fn build_vectors(chain: &TestChain) -> Value {
    let now_ms = chain.genesis.parameters.genesis_time_ms + 30_000;
    let mut writer =
        CaseWriter { chain, setup: Vec::new(), now_ms, finality_rule: FinalityRule::DirectChild, cases: Vec::new() };
    writer.add_finality_cases();
    writer.add_set_change_cases();
    writer.add_payment_cases();
    writer.add_account_cases();
    writer.add_time_cases();
    let cases = std::mem::take(&mut writer.cases);
    writer.now_ms = now_ms;
    writer.add_conflict_cases();
    writer.add_signed_forgery_cases();
    let max_clock_drift_ms = Settings::default().max_clock_drift_ms;
    json!({ "max_clock_drift_ms": max_clock_drift_ms, "cases": cases, "byzantine_cases": writer.cases })
}
