# One reader of secrets, and one HTTP client builder

**Problem.** Model testers who ran Tilbury as a bank's operator would, and who read its dependencies, reproduced these faults:

| fault | cause |
|---|---|
| After a 307, another origin got the RPC URL's access key in `Referer` | reqwest's defaults |
| A `localhost` webhook went to `http_proxy` with its password, and the proxy's 200 counted as delivery | the same |
| A webhook secret and a PIN with mode 644 were accepted | three readers, of which one checked the mode |
| SIGABRT wrote the vote key to a core file | only the systemd unit disabled dumps |
| URL credentials showed in `ps` | they could only be arguments |
| A piped vote key was "not a valid key" | the node read it several times |
| Kubernetes volumes and systemd credentials were refused | mode 440, and `..data` in `retired-vote-keys/` |
| A PKCS#11 URI with a wrong `serial` and `id` opened a key | only `token` and `object` were compared |

Each caller had its own rules. Now `read_secret_file` and `create_http_client_builder` have them.

| question | options | choice |
|---|---|---|
| Who may read a secret | the owner only; any group of the process; parse the ACL; mode 440 if root owns the file | The last. It covers `fsGroup` and systemd's ACL without an ACL parser. Any group of the process would accept mode 640 with the group `users`. Accepting root's mode 640 too was tried, and ended a refusal that a start-up test asserts |
| Kubernetes' default mode 644 | accept it on a read-only mount; refuse it | Refuse. A read-only mount says nothing about who can read it, and `defaultMode` is one line |
| Reading once | pass keys through every function; cache all files; cache pipes | Cache pipes. It covers every command and the PIN. A cache of all files would hide a replaced file from a library's user |
| Core dumps | `RLIMIT_CORE`; `PR_SET_DUMPABLE` | The latter: a `core_pattern` pipe ignores the limit. It costs `perf` and `gdb` for users other than root, and a test that found nodes by their working directory now uses their arguments |
| Credentials in URLs | a `--*-file` twin of each option; environment variables; `@FILE` | `@FILE`, which is one value parser. Children inherit an environment |
| Proxies | never for loopback; never for webhooks; only for `https` | Webhooks and EVM nodes use a proxy only for `https`, where it can neither read nor answer. The loopback rule was written first, and left `http://shop.internal` exposed. Gateways still obey `http_proxy`, as documented: their answers are verified |
| Redirects of an EVM node | follow without `Referer`; refuse | Refuse. A 301 would turn the request into a `GET` |

systemd's credentials and `fsGroup` were checked by their file modes and layout, not under systemd or Kubernetes.

## Encrypted keys

Key files were plaintext, and `genesis register` and `light create-checkpoint` took no PKCS#11 URI.

| question | options | choice |
|---|---|---|
| Format of Ed25519 keys | encrypted PKCS#8; age; EIP-2335 with a `kind` | The last, so that one reader serves all three kinds. A vote key's file has no extra field |
| Damage | trust the checksum; compare the public key too | Compare. The standard's checksum omits the IV, so a damaged one decrypts to another valid key |
| Passing passphrases | an option beside each key's; a list for the process | A list, of which each entry is tried. `genesis register` reads three keys, and a shared account up to ten |
| `key generate` in a script | refuse without a passphrase; stay unencrypted | Unencrypted, or every documented script of 0.3.0 would fail. A terminal gets a prompt |

## Plaintext only on request

`key generate` first kept writing plaintext for scripts, so that those of 0.3.0 ran unchanged. But scripts generate most production keys, and a forgotten option leaked silently. A warning
goes unread there, and a generated passphrase beside the key protects nothing. It now refuses. `TILBURY_UNENCRYPTED_KEYS=1` exists beside `--unencrypted` because 0.3.0 rejects the flag.
