//! Bindings of the compiled bridge contract. `npm run build` in `contracts/` writes its artifact.

#![expect(missing_docs, reason = "the items are generated from the ABI, and the Solidity source documents them")]

alloy::sol!(
    #[sol(rpc, all_derives)]
    TilburyBridge,
    "artifacts/TilburyBridge.json"
);

alloy::sol!(
    #[sol(rpc, all_derives)]
    ParkedPaymentReader,
    "artifacts/ParkedPaymentReader.json"
);
