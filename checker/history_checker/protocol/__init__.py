"""The protocol, implemented from docs/protocol.md and docs/ledger.md alone."""
