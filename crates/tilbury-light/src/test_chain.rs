//! A synthetic chain whose keys are public, for tests. It signs any proof that a test asks for, valid or not.
//!
//! It runs no ledger and no consensus. A clone that is extended differently is a fork. Methods panic if a height or
//! term does not exist yet.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::convert::Infallible;

use tilbury_types::fixtures::{build_genesis, derive_vote_key};
use tilbury_types::merkle::{MerkleFrontier, MerkleTree, build_path, hash_history_leaf};
use tilbury_types::state::{
    StateLeaf, StatePath, compute_account_path, hash_account_node, hash_state_root, is_right_branch,
};
use tilbury_types::{
    AccountProof, AccountRecord, Address, AncestryProof, Attestation, BlsSecretKey, ChainId, ChainParameters,
    Checkpoint, CheckpointCertificate, CommitVote, FinalityCertificate, FinalityProof, Genesis, GovernancePath,
    GovernanceProof, GovernanceState, HandoffProof, Hash, Header, HeaderProof, Height, PaymentMultiproof, PaymentProof,
    QuorumSignature, Receipt, ReceiptMultiproof, ReceiptProof, Seat, SeatIndex, SetDifference, SignerBitmap, Stake,
    Statement, Term, ValidatorSet, Vote,
};

use crate::{LightClient, SignedRoot, TermSource};

/// The stake of every validator, unless [`TestChain::set_next_members`] assigns another.
pub const TEST_STAKE: Stake = Stake(100);

/// Who replaces the `max_swap_count` longest-serving members at each election.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Churn {
    /// Members of a pool of twice the seat count, all of whom sign every checkpoint.
    Pool,
    /// New validators. Only a term's members sign its checkpoint.
    Replace,
}

#[derive(Clone, Debug)]
struct ElectedSet {
    /// The validator index and stake of each seat.
    members: Vec<(usize, Stake)>,
    set: Arc<ValidatorSet>,
}

/// A chain of headers with the keys of all of its validators.
#[derive(Clone, Debug)]
pub struct TestChain {
    genesis: Genesis,
    chain_id: ChainId,
    churn: Churn,
    vote_keys: Vec<BlsSecretKey>,
    elected_sets: Vec<ElectedSet>,
    next_members: Option<Vec<(usize, Stake)>>,
    headers: Vec<Header>,
    history_frontier: MerkleFrontier,
    history_levels: Vec<Vec<Hash>>,
    receipts: BTreeMap<Height, Vec<Receipt>>,
    /// The accounts under the `state_root` of each height from the key onwards.
    account_versions: BTreeMap<Height, BTreeMap<Address, AccountRecord>>,
    governance: Option<GovernanceState>,
    /// The `summary_hash` of each height from the key onwards.
    summary_versions: BTreeMap<Height, Hash>,
}

impl TestChain {
    /// Creates a chain that holds only its genesis block.
    pub fn new(parameters: ChainParameters, churn: Churn) -> Self {
        let seat_count = usize::from(parameters.seat_count);
        let (genesis, _) = build_genesis(parameters, &alloc::vec![TEST_STAKE; seat_count], 0);
        let mut chain = Self {
            chain_id: genesis.compute_chain_id(),
            headers: alloc::vec![genesis.build_header()],
            genesis,
            churn,
            vote_keys: Vec::new(),
            elected_sets: Vec::new(),
            next_members: None,
            history_frontier: MerkleFrontier::default(),
            history_levels: alloc::vec![Vec::new(); 64],
            receipts: BTreeMap::new(),
            account_versions: BTreeMap::from([(Height(0), BTreeMap::new())]),
            governance: None,
            summary_versions: BTreeMap::new(),
        };
        chain.elect_members((0..seat_count).map(|index| (index, TEST_STAKE)).collect());
        chain
    }

    /// Gives every block of this new chain the state and the protocol version of `governance`.
    #[must_use]
    pub fn with_governance(self, governance: GovernanceState) -> Self {
        Self { governance: Some(governance), ..self }
    }

    /// Returns the genesis document.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns a client at the genesis block.
    pub fn create_client(&self) -> LightClient {
        LightClient::from_genesis(&self.genesis).expect("test parameters are valid")
    }

    /// Returns the highest header.
    pub fn get_head(&self) -> &Header {
        self.headers.last().expect("the genesis header exists")
    }

    /// Returns the timestamp of the highest header.
    pub fn get_time_ms(&self) -> u64 {
        self.genesis.parameters.get_slot_start_ms(self.get_head().slot)
    }

    /// Returns the header at `height`.
    pub fn get_header(&self, height: Height) -> &Header {
        &self.headers[height.0 as usize]
    }

    /// Returns the set of `term`.
    pub fn get_set(&self, term: Term) -> &Arc<ValidatorSet> {
        &self.elected_sets[term.0 as usize].set
    }

    /// Makes the next election seat `members`: pairs of validator index and stake.
    pub fn set_next_members(&mut self, members: Vec<(usize, Stake)>) {
        self.next_members = Some(members);
    }

    /// Sets the record of `address` in the `state_root` of all later blocks.
    pub fn set_account(&mut self, address: Address, record: AccountRecord) {
        let mut accounts = self.get_accounts(self.get_head().height.next()).clone();
        accounts.insert(address, record);
        self.account_versions.insert(self.get_head().height.next(), accounts);
    }

    /// Sets the `summary_hash` under the `state_root` of all later blocks, if the chain has a governance state.
    pub fn set_summary_hash(&mut self, summary_hash: Hash) {
        self.summary_versions.insert(self.get_head().height.next(), summary_hash);
    }

    /// Appends empty blocks until the head is at `height`.
    pub fn extend_to(&mut self, height: Height) {
        while self.get_head().height < height {
            self.append_block(Vec::new());
        }
    }

    /// Appends a block with `receipts` in the next slot, and returns its height.
    pub fn append_block(&mut self, receipts: Vec<Receipt>) -> Height {
        self.append_edited_block(receipts, |_| {})
    }

    /// Appends a block with `receipts` whose header `edit_header` has changed, and returns its height.
    pub fn append_edited_block(&mut self, receipts: Vec<Receipt>, edit_header: impl FnOnce(&mut Header)) -> Height {
        let (parameters, parent) = (self.genesis.parameters, self.get_head().clone());
        let (height, parent_id) = (parent.height.next(), parent.compute_id());
        let elected_term = parameters.get_elected_term(height);
        if elected_term.0 as usize == self.elected_sets.len() {
            let members = self.next_members.take().unwrap_or_else(|| self.rotate_members(elected_term));
            self.elect_members(members);
        }
        let mut levels = self.history_levels.iter_mut();
        self.history_frontier.append_and_visit(hash_history_leaf(&parent_id.hash), |node| {
            levels.next().expect("a tree has at most 64 levels").push(*node);
        });
        let leaves = self.build_leaves(height);
        let mut header = Header {
            height,
            slot: parent.slot.next(),
            parent_hash: parent_id.hash,
            source: parent_id,
            receipts_root: MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect()).compute_root(),
            state_root: hash_state_root(&hash_subtree(&leaves, 0), &self.compute_system_hash(height)),
            protocol_version: self.governance.as_ref().map_or(parent.protocol_version, |it| it.protocol_version),
            history_root: self.history_frontier.compute_root(),
            validator_set_hash: self.get_set(parameters.get_term(height)).get_hash(),
            elected_set_hash: self.get_set(elected_term).get_hash(),
            ..parent
        };
        edit_header(&mut header);
        self.headers.push(header);
        if !receipts.is_empty() {
            self.receipts.insert(height, receipts);
        }
        height
    }

    fn rotate_members(&self, term: Term) -> Vec<(usize, Stake)> {
        let mut members = self.elected_sets.last().expect("term 0 has a set").members.clone();
        let (seat_count, swap_count) = (members.len(), usize::from(self.genesis.parameters.max_swap_count));
        for swap_index in (term.0 as usize - 1) * swap_count..term.0 as usize * swap_count {
            let validator_index = match self.churn {
                Churn::Pool => (seat_count + swap_index) % (2 * seat_count),
                Churn::Replace => seat_count + swap_index,
            };
            members[swap_index % seat_count] = (validator_index, TEST_STAKE);
        }
        members
    }

    fn elect_members(&mut self, members: Vec<(usize, Stake)>) {
        let pool_size = 2 * usize::from(self.genesis.parameters.seat_count);
        let key_count = members.iter().map(|member| member.0 + 1).fold(pool_size, usize::max);
        self.vote_keys.extend((self.vote_keys.len()..key_count).map(derive_vote_key));
        let seats =
            members.iter().map(|&(index, stake)| Seat { vote_key: self.vote_keys[index].get_public_key(), stake });
        let set = Arc::new(ValidatorSet::new(seats.collect()).expect("members are a valid set"));
        self.elected_sets.push(ElectedSet { members, set });
    }

    /// Returns the signature of `statement` by the first `signer_count` seats of the set of `term`.
    pub fn sign_with_seats(&self, term: Term, statement: &Statement, signer_count: usize) -> QuorumSignature {
        let members = &self.elected_sets[term.0 as usize].members;
        let keys = members[..signer_count].iter().map(|member| &self.vote_keys[member.0]);
        QuorumSignature {
            signers: SignerBitmap::from_signers(members.len(), (0..).map(SeatIndex).take(signer_count)),
            aggregate: add_secret_keys(keys).sign(&statement.to_message(&self.chain_id)),
        }
    }

    /// Returns the signature of `statement` by the fewest first seats of the set of `term` that hold a quorum.
    pub fn sign_with_quorum(&self, term: Term, statement: &Statement) -> QuorumSignature {
        let set = self.get_set(term);
        let signer_count = (1..).find(|count| set.is_quorum(set.sum_stake((0..*count).map(SeatIndex))));
        self.sign_with_seats(term, statement, signer_count.expect("all seats hold a quorum").into())
    }

    /// Returns the vote of `term` from the block at `height` to its child.
    pub fn build_vote(&self, term: Term, height: Height) -> Vote {
        Vote { term, source: self.get_header(height).compute_id(), target: self.get_header(height.next()).compute_id() }
    }

    /// Returns the proof of the block at `height`, whose child must exist, by the set of `signer_term`.
    pub fn prove_finality_by(&self, signer_term: Term, height: Height) -> FinalityProof {
        let vote = self.build_vote(signer_term, height);
        let attestation = Attestation { vote, signature: self.sign_with_quorum(signer_term, &Statement::Vote(vote)) };
        let certificate = FinalityCertificate::from_attestation(&attestation).expect("the vote is a direct link");
        FinalityProof { header: self.get_header(height).clone(), certificate, ancestor: None }
    }

    /// Returns the proof of the block at `height`, whose child must exist, by the set of its term.
    pub fn prove_finality(&self, height: Height) -> FinalityProof {
        self.prove_finality_by(self.genesis.parameters.get_term(height), height)
    }

    /// Returns the proof of the block at `height` through its descendant at `certified_height`.
    pub fn prove_through(&self, signer_term: Term, height: Height, certified_height: Height) -> FinalityProof {
        let ancestor = Some(Box::new(self.prove_ancestry(height, certified_height)));
        FinalityProof { ancestor, ..self.prove_finality_by(signer_term, certified_height) }
    }

    /// Returns the proof of the block at `height` by a commit certificate.
    pub fn prove_commit(&self, height: Height) -> FinalityProof {
        let (term, header) = (self.genesis.parameters.get_term(height), self.get_header(height).clone());
        let signature =
            self.sign_with_quorum(term, &Statement::Commit(CommitVote { term, block: header.compute_id() }));
        FinalityProof { header, certificate: FinalityCertificate::Commit(signature), ancestor: None }
    }

    /// Returns the proof that the block at `height` is, or is an ancestor of, the block at `descendant_height`.
    pub fn prove_ancestry(&self, height: Height, descendant_height: Height) -> AncestryProof {
        let read_node =
            |level: u32, index: u64| Ok::<_, Infallible>(self.history_levels[level as usize][index as usize]);
        let Ok(path) = if height == descendant_height {
            Ok(Vec::new())
        } else {
            build_path(height.0, descendant_height.0, read_node)
        };
        AncestryProof { header: self.get_header(height).clone(), path }
    }

    /// Returns the proof of the set of `term` by the first block of its epoch.
    pub fn prove_handoff(&self, term: Term) -> HandoffProof {
        let signer_term = term.previous().expect("term 0 has no handoff");
        let finality = self.prove_finality(self.genesis.parameters.get_election_height(term));
        HandoffProof { finality, difference: self.compute_difference(signer_term, term) }
    }

    /// Returns the checkpoint of `term`, signed by a quorum of the set of `signer_term` whatever the churn.
    pub fn prove_checkpoint(&self, signer_term: Term, term: Term) -> CheckpointCertificate {
        let root = self.get_header(self.genesis.parameters.get_root_height(term)).clone();
        let signature = self.sign_with_quorum(signer_term, &Statement::Checkpoint(Checkpoint::from_root(term, &root)));
        CheckpointCertificate { signer_term, root, difference: self.compute_difference(signer_term, term), signature }
    }

    /// Returns the set of `term` relative to the set of `base_term`.
    pub fn compute_difference(&self, base_term: Term, term: Term) -> SetDifference {
        SetDifference::compute(self.get_set(base_term).get_seats(), self.get_set(term).get_seats())
    }

    /// Returns the proof of the receipts at `indices` in the block that `header` proves.
    pub fn prove_payment(&self, header: HeaderProof, indices: &[u32]) -> PaymentProof {
        let receipts = &self.receipts[&header.get_proven_header().height];
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
        let prove_receipt = |&index: &u32| ReceiptProof {
            receipt: receipts[index as usize].clone(),
            index,
            path: tree.build_path(index.into()),
        };
        PaymentProof {
            header,
            receipt_count: receipts.len() as u32,
            receipts: indices.iter().map(prove_receipt).collect(),
        }
    }

    /// Returns the multiproof of the receipts at `indices` in the block that `header` proves.
    pub fn build_multiproof(&self, header: HeaderProof, indices: &[u32]) -> PaymentMultiproof {
        let PaymentProof { header, receipt_count, receipts } = self.prove_payment(header, indices);
        let multiproof = ReceiptMultiproof::from_single_proofs(receipt_count, &receipts).expect("indices are valid");
        PaymentMultiproof { header, multiproof }
    }

    /// Returns the proof of the record or absence of `address` in the block that `header` proves.
    pub fn prove_account(&self, header: HeaderProof, address: Address) -> AccountProof {
        let (account_path, mut siblings) = (compute_account_path(&address), Vec::new());
        let all_leaves = self.build_leaves(header.get_proven_header().height);
        let mut leaves = &all_leaves[..];
        while leaves.len() > 1 {
            let depth = siblings.len();
            let (left, right) = split_leaves(leaves, depth);
            let (own, other) = if is_right_branch(&account_path, depth) { (right, left) } else { (left, right) };
            siblings.push(hash_subtree(other, depth + 1));
            leaves = own;
        }
        let path = StatePath {
            leaf: leaves.first().map(|leaf| leaf.1.clone()),
            siblings,
            system_hash: self.compute_system_hash(header.get_proven_header().height),
        };
        AccountProof { header, address, path }
    }

    /// Returns the proof of the state of [`Self::with_governance`] in the block that `header` proves.
    pub fn prove_governance(&self, header: HeaderProof) -> Option<GovernanceProof> {
        let accounts_root = hash_subtree(&self.build_leaves(header.get_proven_header().height), 0);
        let summary_hash = self.get_summary_hash(header.get_proven_header().height);
        let path = GovernancePath { accounts_root, summary_hash, governance: self.governance.clone()? };
        Some(GovernanceProof { header, path })
    }

    fn get_summary_hash(&self, height: Height) -> Hash {
        self.summary_versions.range(..=height).next_back().map_or(Hash::ZERO, |(_, hash)| *hash)
    }

    fn compute_system_hash(&self, height: Height) -> Hash {
        self.governance.as_ref().map_or(Hash::ZERO, |it| it.compute_system_hash(&self.get_summary_hash(height)))
    }

    fn get_accounts(&self, height: Height) -> &BTreeMap<Address, AccountRecord> {
        self.account_versions.range(..=height).next_back().expect("height 0 has a version").1
    }

    /// Returns the paths and leaves of the accounts at `height`, in path order.
    fn build_leaves(&self, height: Height) -> Vec<(Hash, StateLeaf)> {
        let mut leaves: Vec<_> = (self.get_accounts(height).clone().into_iter())
            .map(|(address, record)| (compute_account_path(&address), StateLeaf::Account { address, record }))
            .collect();
        leaves.sort_unstable_by_key(|leaf| leaf.0);
        leaves
    }
}

/// Every block except the head counts as final.
impl TermSource for TestChain {
    type Error = Infallible;

    fn read_validator_set(&self, term: Term) -> Result<Option<Arc<ValidatorSet>>, Infallible> {
        Ok(self.elected_sets.get(term.0 as usize).map(|elected| elected.set.clone()))
    }

    fn read_handoff(&self, term: Term) -> Result<Option<HandoffProof>, Infallible> {
        let is_final = self.genesis.parameters.get_election_height(term) < self.get_head().height;
        Ok((is_final && term > Term(0)).then(|| self.prove_handoff(term)))
    }

    fn read_signed_root(&self, term: Term) -> Result<Option<SignedRoot>, Infallible> {
        let root_height = self.genesis.parameters.get_root_height(term);
        Ok((root_height < self.get_head().height).then(|| {
            let root = self.get_header(root_height).clone();
            let message = Statement::Checkpoint(Checkpoint::from_root(term, &root)).to_message(&self.chain_id);
            let signer_indices: Vec<_> = match self.churn {
                Churn::Pool => (0..self.vote_keys.len()).collect(),
                Churn::Replace => self.elected_sets[term.0 as usize].members.iter().map(|member| member.0).collect(),
            };
            let keys = signer_indices.into_iter().map(|index| &self.vote_keys[index]);
            SignedRoot { root, signatures: keys.map(|key| (key.get_public_key(), key.sign(&message))).collect() }
        }))
    }
}

type Leaves<'a> = &'a [(Hash, StateLeaf)];

fn split_leaves(leaves: Leaves<'_>, depth: usize) -> (Leaves<'_>, Leaves<'_>) {
    leaves.split_at(leaves.partition_point(|leaf| !is_right_branch(&leaf.0, depth)))
}

fn hash_subtree(leaves: Leaves<'_>, depth: usize) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [(_, leaf)] => leaf.compute_hash(),
        _ => {
            let (left, right) = split_leaves(leaves, depth);
            hash_account_node(&hash_subtree(left, depth + 1), &hash_subtree(right, depth + 1))
        }
    }
}

/// Returns the key whose signature equals the aggregate of the signatures of `keys`, at the cost of one signature.
fn add_secret_keys<'a>(keys: impl Iterator<Item = &'a BlsSecretKey>) -> BlsSecretKey {
    /// The order of G1, as its high and low halves.
    const GROUP_ORDER: (u128, u128) = (0x73eda753299d7d483339d80809a1d805, 0x53bda402fffe5bfeffffffff00000001);
    let (high, low) = keys.fold((0u128, 0u128), |sum, key| {
        let bytes = key.to_bytes();
        let (halves, _) = bytes.as_chunks();
        let (low, carry) = sum.1.overflowing_add(u128::from_be_bytes(halves[1]));
        let high = sum.0 + u128::from_be_bytes(halves[0]) + u128::from(carry);
        let (reduced_low, borrow) = low.overflowing_sub(GROUP_ORDER.1);
        if (high, low) < GROUP_ORDER { (high, low) } else { (high - GROUP_ORDER.0 - u128::from(borrow), reduced_low) }
    });
    let bytes = [high.to_be_bytes(), low.to_be_bytes()];
    BlsSecretKey::from_bytes(bytes.as_flattened().try_into().expect("two halves are 32 bytes"))
        .expect("sum is not zero")
}
