//! Bindings of the compiled bridge contract. `npm run build` in `contracts/` writes its artifact.

#![expect(missing_docs, reason = "the items are generated from the ABI, and the Solidity source documents them")]
#![expect(clippy::too_many_arguments, reason = "the functions have the parameters of the contract's")]

alloy::sol!(
    #[sol(rpc, all_derives)]
    TilburyBridge,
    "artifacts/TilburyBridge.json"
);
