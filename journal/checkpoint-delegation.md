# Checkpoints have a key of their own

## Problem

Clients pin the genesis authority by default, so the daily checkpoint job needed online the key that also governs the chain and issues its assets. Changing the key meant a
command on every terminal.

## Options

| option | result |
|---|---|
| A checkpoint key in genesis | It changes the chain ID, and can still never be replaced. |
| A checkpoint key on chain | Only a new or expired client needs a checkpoint, and it can verify no state. |
| A succession certificate, after which the client pins the successor | A client sees it only when it imports a file, which most never do. So the old key stays valid for them without limit, and the thief of any key of the chain can make itself the only successor. |
| **A delegation that expires, with the pinned key unchanged** | chosen |

No client state changes, so the npm package, the C library and nodes get it through the one function that verifies a file. The expiry was first compared only with the header's slot, so that
a gateway's stored file never became invalid. That [left a leaked key useful](bugs/expired-delegate-signs-backdated-checkpoint.md) for one more trusting period.

Clients of e9de842 refuse the new format, and a gateway stores one file per operator. An operator therefore delegates only once those are upgraded.
