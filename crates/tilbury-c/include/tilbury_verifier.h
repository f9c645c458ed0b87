/* The Tilbury light client. docs/receive/c-library.md is its manual. cbindgen generates this file.
 *
 * Every pointer must be valid for the call, and one client must not be used by two threads at once. A function that
 * returns a TilburyCode writes its outputs only with TILBURY_CODE_OK. Otherwise tilbury_get_error_message names the cause.
 * Every now_ms is the Unix time of the local clock, never a time that a gateway reported.
 */

#ifndef TILBURY_VERIFIER_H
#define TILBURY_VERIFIER_H

#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>

/**
 * The size of the longest request, with its terminator.
 */
#define TILBURY_MAX_REQUEST_SIZE 512

/**
 * Maximum size of any input. No answer of a gateway is larger.
 */
#define TILBURY_MAX_INPUT_SIZE 2097152

/**
 * Maximum size of a payment's reference.
 */
#define TILBURY_MAX_REFERENCE_SIZE 64

/**
 * The default of `max_clock_drift_ms`.
 */
#define TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS 60000

/**
 * The result of a call. After a refusal, it says what the caller does next.
 */
typedef enum TilburyCode {
  /**
   * The call succeeded.
   */
  TILBURY_CODE_OK = 0,
  /**
   * Apply catch-up pages, then verify the proof again.
   */
  TILBURY_CODE_CATCH_UP = 1,
  /**
   * Request the proof again, with the finalized height as `anchor_height`.
   */
  TILBURY_CODE_REQUEST_ANCESTRY = 2,
  /**
   * The client is expired or frozen. Store its state, and act on nothing until a checkpoint file is imported.
   */
  TILBURY_CODE_IMPORT_CHECKPOINT = 3,
  /**
   * The proof is invalid. Ask another gateway.
   */
  TILBURY_CODE_CHANGE_GATEWAY = 4,
  /**
   * An argument that did not come from a gateway is null or invalid.
   */
  TILBURY_CODE_INVALID_ARGUMENT = 5,
  /**
   * The library has a defect. The client is unchanged.
   */
  TILBURY_CODE_INTERNAL_ERROR = 6,
} TilburyCode;

/**
 * What a proof shows of a requested hold.
 */
typedef enum TilburyHoldStatus {
  /**
   * The proof does not decide it: continue to poll.
   */
  TILBURY_HOLD_STATUS_PENDING = 0,
  /**
   * It is placed. Only the merchant can end it before its expiry.
   */
  TILBURY_HOLD_STATUS_PLACED = 1,
  /**
   * It is not open, and cannot be placed any more.
   */
  TILBURY_HOLD_STATUS_EXPIRED = 2,
} TilburyHoldStatus;

/**
 * What a payment's reference is.
 */
typedef enum TilburyReferenceKind {
  /**
   * The payment has none.
   */
  TILBURY_REFERENCE_KIND_NONE = 0,
  /**
   * The merchant's invoice identifier.
   */
  TILBURY_REFERENCE_KIND_INVOICE = 1,
  /**
   * An address on the bridge's partner ledger.
   */
  TILBURY_REFERENCE_KIND_PARTNER_ADDRESS = 2,
  /**
   * The ID of the refunded transfer.
   */
  TILBURY_REFERENCE_KIND_REFUND = 3,
} TilburyReferenceKind;

/**
 * The state of a backlog.
 */
typedef enum TilburyBacklogStatus {
  /**
   * Every counted payment is processed or in a gap.
   */
  TILBURY_BACKLOG_STATUS_COMPLETE = 0,
  /**
   * Request the next page.
   */
  TILBURY_BACKLOG_STATUS_INCOMPLETE = 1,
  /**
   * The gateway withholds or delays payments. Ask another.
   */
  TILBURY_BACKLOG_STATUS_WITHHELD = 2,
} TilburyBacklogStatus;

/**
 * The answer to a request for the payment before `next_sequence`.
 */
typedef enum TilburyPreviousPayment {
  /**
   * It has not been requested in this turn.
   */
  TILBURY_PREVIOUS_PAYMENT_UNREQUESTED = 0,
  /**
   * It is verified, and its block has the time `payment_time_ms`.
   */
  TILBURY_PREVIOUS_PAYMENT_VERIFIED = 1,
  /**
   * The gateway has not served it.
   */
  TILBURY_PREVIOUS_PAYMENT_ABSENT = 2,
  /**
   * The gateway has pruned it, and every other gateway has failed to serve it.
   */
  TILBURY_PREVIOUS_PAYMENT_PRUNED = 3,
} TilburyPreviousPayment;

/**
 * What the terminal does after `tilbury_check_start`.
 */
typedef enum TilburyStartVerdict {
  /**
   * Process payments.
   */
  TILBURY_START_VERDICT_PROVEN = 0,
  /**
   * Request the payment before `next_sequence`, and repeat the call with the answer.
   */
  TILBURY_START_VERDICT_NEEDS_PAYMENT = 1,
  /**
   * Ask the next gateway.
   */
  TILBURY_START_VERDICT_UNCONFIRMED = 2,
  /**
   * Stop: `next_sequence` is too high or of another fork, or all gateways lag and the clock is behind.
   */
  TILBURY_START_VERDICT_REFUTED = 3,
} TilburyStartVerdict;

/**
 * A verifier of proofs from untrusted gateways.
 */
typedef struct TilburyClient TilburyClient;

/**
 * The check that the payment before a lane's `next_sequence` precedes the start of the terminal.
 */
typedef struct TilburyStartCheck TilburyStartCheck;

/**
 * An account.
 */
typedef struct TilburyAddress {
  /**
   * Its Ed25519 public key.
   */
  uint8_t bytes[32];
} TilburyAddress;

/**
 * Choices that are made when a client is created, and stored with its state.
 */
typedef struct TilburySettings {
  /**
   * How far a block's timestamp may be ahead of the local clock.
   */
  uint64_t max_clock_drift_ms;
  /**
   * Whether commit certificates also make a block final, about one slot sooner.
   */
  bool accepts_commit_certificates;
  /**
   * Whether `operator_key` is set. Without it, an expired or frozen client cannot recover.
   */
  bool has_operator_key;
  /**
   * The account that signs checkpoint files.
   */
  struct TilburyAddress operator_key;
} TilburySettings;

/**
 * A final block.
 */
typedef struct TilburyBlock {
  /**
   * Its height.
   */
  uint64_t height;
  /**
   * Its Unix time.
   */
  uint64_t timestamp_ms;
  /**
   * Its hash.
   */
  uint8_t hash[32];
} TilburyBlock;

/**
 * What a client trusts.
 */
typedef struct TilburyStatus {
  /**
   * The chain.
   */
  uint8_t chain_id[32];
  /**
   * The highest final block.
   */
  struct TilburyBlock finalized;
  /**
   * The term of the newest validator set, from which a catch-up starts.
   */
  uint64_t known_term;
  /**
   * The last Unix time at which the client is usable.
   */
  uint64_t expiry_ms;
  /**
   * Whether conflicting proofs have frozen the client.
   */
  bool is_frozen;
} TilburyStatus;

/**
 * What a terminal asks a customer to reserve. Equal values give the same request, so store them until the sale ends.
 */
typedef struct TilburyHoldTerms {
  /**
   * The merchant's account.
   */
  struct TilburyAddress recipient;
  /**
   * The lane that gets the capture.
   */
  uint16_t lane;
  /**
   * The asset's index.
   */
  uint16_t asset;
  /**
   * The number of decimal places of that asset.
   */
  uint8_t asset_decimals;
  /**
   * The terminated code of that asset, such as `USD`.
   */
  char asset_code[16];
  /**
   * The maximum of a capture, in base units.
   */
  uint64_t amount;
  /**
   * The terminated name of the sale, with 1 to 64 printable ASCII characters.
   */
  char reference[65];
  /**
   * The Unix time at which the request is made.
   */
  uint64_t created_ms;
  /**
   * The time for which a customer can place the hold, up to a day.
   */
  uint32_t expires_in_s;
  /**
   * The time after that for which the merchant can capture it, below 91 days.
   */
  uint32_t hold_for_s;
} TilburyHoldTerms;

/**
 * The terminated texts of a request.
 */
typedef struct TilburyHoldRequest {
  /**
   * The content of the QR code.
   */
  char uri[TILBURY_MAX_REQUEST_SIZE];
  /**
   * The hold's ID, for `/v1/proofs/hold/ID` and for a capture.
   */
  char hold_id[33];
  /**
   * The ID of its terms receipt, for `/v1/proofs/payment/ID`.
   */
  char receipt_id[65];
} TilburyHoldRequest;

/**
 * The result of a proof of a requested hold.
 */
typedef struct TilburyHoldVerdict {
  /**
   * What is proven.
   */
  enum TilburyHoldStatus status;
  /**
   * The customer, if the hold is placed.
   */
  struct TilburyAddress holder;
} TilburyHoldVerdict;

/**
 * What a customer must pay.
 */
typedef struct TilburySaleTerms {
  /**
   * The price, in base units of `asset`.
   */
  uint64_t amount;
  /**
   * The asset's index in the genesis document.
   */
  uint16_t asset;
  /**
   * The latest time of a block that can pay it. Keep it within 14 days, and put it in the payment request.
   */
  uint64_t expiry_ms;
} TilburySaleTerms;

/**
 * The permission to release the goods of one sale. Keep it in memory only: a stored one would release them again after a restore.
 */
typedef struct TilburySale {
  /**
   * Its terms.
   */
  struct TilburySaleTerms terms;
  /**
   * Whether no payment has released it yet. Clear it to cancel the sale.
   */
  bool is_open;
  /**
   * The number of bytes of `reference` that are used.
   */
  size_t reference_size;
  /**
   * The reference for the payment request: the sale's name and a nonce. It is not terminated.
   */
  uint8_t reference[TILBURY_MAX_REFERENCE_SIZE];
} TilburySale;

/**
 * A final, successful transfer to the watched lane.
 */
typedef struct TilburyPayment {
  /**
   * Its position in the lane.
   */
  uint64_t sequence;
  /**
   * The amount, in base units of `asset`.
   */
  uint64_t amount;
  /**
   * The asset's index in the genesis document.
   */
  uint16_t asset;
  /**
   * The transaction's ID.
   */
  uint8_t id[32];
  /**
   * The payer.
   */
  struct TilburyAddress sender;
  /**
   * The block that executed it.
   */
  struct TilburyBlock block;
  /**
   * What `reference` is.
   */
  enum TilburyReferenceKind reference_kind;
  /**
   * The number of bytes of `reference` that are used.
   */
  size_t reference_size;
  /**
   * Bytes that the payer chose. They are not terminated, and need not be text.
   */
  uint8_t reference[TILBURY_MAX_REFERENCE_SIZE];
} TilburyPayment;

/**
 * The lane that a terminal watches, and its progress.
 */
typedef struct TilburyLane {
  /**
   * The merchant's account.
   */
  struct TilburyAddress address;
  /**
   * The lane's number.
   */
  uint16_t lane;
  /**
   * The sequence number of the first payment on which the terminal has not acted, from 1.
   */
  uint64_t next_sequence;
} TilburyLane;

/**
 * Payments that exist, and that the terminal has not processed. An unused entry is zero.
 */
typedef struct TilburyGap {
  /**
   * The first sequence number.
   */
  uint64_t first_sequence;
  /**
   * The last sequence number.
   */
  uint64_t last_sequence;
} TilburyGap;

/**
 * The download of the payments that `tilbury_verify_lane` has counted, in pages of at least 16.
 */
typedef struct TilburyBacklog {
  /**
   * The counted payments.
   */
  uint64_t payment_count;
  /**
   * The monotonic time after which another gateway continues.
   */
  uint64_t deadline_ms;
  /**
   * Whether the previous page was not full. It starts as false.
   */
  bool has_short_page;
} TilburyBacklog;

/**
 * What one gateway has shown in its turn. The terminal asks its gateways in a fixed cycle.
 */
typedef struct TilburyStartAudit {
  /**
   * The number of earlier turns.
   */
  uint64_t turn_index;
  /**
   * The client's finalized height before this turn.
   */
  uint64_t known_height;
  /**
   * The result of `tilbury_verify_lane`.
   */
  uint64_t payment_count;
  /**
   * The block of that result.
   */
  struct TilburyBlock block;
  /**
   * The answer to the request that `TILBURY_START_VERDICT_NEEDS_PAYMENT` asks for.
   */
  enum TilburyPreviousPayment payment;
  /**
   * The block time of that payment, if it is verified.
   */
  uint64_t payment_time_ms;
} TilburyStartAudit;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

/**
 * Returns the UTF-8 message of this thread's latest failed call. It is valid until the thread's next failed call.
 */
const char *tilbury_get_error_message(void);

/**
 * Parses the text form of an address.
 *
 * # Safety
 * `text` must be a terminated string.
 */
enum TilburyCode tilbury_parse_address(const char *text, struct TilburyAddress *address);

/**
 * Creates a client that trusts the genesis document (JSON) in `data`.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_create_client(const uint8_t *data,
                                       size_t size,
                                       const struct TilburySettings *settings,
                                       struct TilburyClient **client);

/**
 * Creates a client from the state that `tilbury_export_state` wrote. A checksum detects a damaged state.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_restore_client(const uint8_t *data, size_t size, struct TilburyClient **client);

/**
 * Frees `client`, which may be null.
 */
void tilbury_destroy_client(struct TilburyClient *client);

/**
 * Returns the size of the state that `tilbury_export_state` would write now, or 0 if `client` is null.
 */
size_t tilbury_get_state_size(const struct TilburyClient *client);

/**
 * Writes the client's state to `output`. Store it durably, together with `next_sequence`, before acting on a payment.
 *
 * # Safety
 * `output` must point to `capacity` writable bytes.
 */
enum TilburyCode tilbury_export_state(const struct TilburyClient *client, uint8_t *output, size_t capacity);

/**
 * Describes what `client` trusts.
 */
enum TilburyCode tilbury_get_status(const struct TilburyClient *client, struct TilburyStatus *status);

/**
 * Replaces the account that signs checkpoint files, as after a leak of its key. Call it only on a local command.
 */
enum TilburyCode tilbury_set_operator_key(struct TilburyClient *client, const struct TilburyAddress *operator_key);

/**
 * Moves a new, expired or frozen client to the checkpoint file in `data`, which its operator must have signed.
 *
 * Call it for an expired or frozen client only on a local command.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_import_checkpoint(struct TilburyClient *client,
                                           const uint8_t *data,
                                           size_t size,
                                           uint64_t now_ms);

/**
 * Writes the `request` for a hold with `terms` on the chain of `client`.
 */
enum TilburyCode tilbury_create_hold_request(const struct TilburyClient *client,
                                             const struct TilburyHoldTerms *terms,
                                             struct TilburyHoldRequest *request);

/**
 * Verifies an answer of `/v1/proofs/hold/HOLD_ID` if `is_state_proof`, and otherwise one of
 * `/v1/proofs/payment/RECEIPT_ID`, and writes what it shows of the hold with `terms`.
 *
 * The receipt is final as early as a payment. Only the state shows an older hold, and the request's expiry. A
 * placement is pending if the client has verified a later block, or its block is over 5 s and 4 slots before `now_ms`,
 * or can have been final at the first verification since the client was created or restored.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_verify_hold(struct TilburyClient *client,
                                     const uint8_t *data,
                                     size_t size,
                                     uint64_t now_ms,
                                     const struct TilburyHoldTerms *terms,
                                     bool is_state_proof,
                                     struct TilburyHoldVerdict *verdict);

/**
 * Writes a `sale` whose reference starts with `name`, of at most 50 bytes. `random_bits` must come from a secure generator, so that
 * no earlier payment has that reference.
 *
 * # Safety
 * `name` must point to `name_size` bytes.
 */
enum TilburyCode tilbury_open_sale(const uint8_t *name,
                                   size_t name_size,
                                   const struct TilburySaleTerms *terms,
                                   uint64_t random_bits,
                                   struct TilburySale *sale);

/**
 * Writes whether the verified `payment` releases the goods of `sale`, which is then closed. A payment that releases no sale in memory
 * is only recorded: an earlier run can have acted on it.
 */
enum TilburyCode tilbury_settle_sale(struct TilburySale *sale,
                                     const struct TilburyPayment *payment,
                                     bool *is_released);

/**
 * Records `count` verified payments from `first_sequence` in `lane` and `gaps`. The payments that they pass become a gap.
 *
 * It fails if one of them is already processed, or if the gaps would exceed `gap_capacity`.
 *
 * # Safety
 * `gaps` must point to `gap_capacity` initialized, writable entries.
 */
enum TilburyCode tilbury_record_payments(struct TilburyLane *lane,
                                         struct TilburyGap *gaps,
                                         size_t gap_capacity,
                                         uint64_t first_sequence,
                                         size_t count);

/**
 * Records a page of `page_length` payments, after which the lane continues at `next_sequence`.
 */
enum TilburyCode tilbury_record_backlog_page(struct TilburyBacklog *backlog,
                                             size_t page_length,
                                             uint64_t next_sequence,
                                             uint64_t monotonic_ms,
                                             enum TilburyBacklogStatus *status);

/**
 * Writes the age of a final block that exceeds the chain's normal finality lag by `max_staleness_ms`.
 */
enum TilburyCode tilbury_compute_max_block_age(const struct TilburyClient *client,
                                               uint64_t max_staleness_ms,
                                               uint64_t *max_age_ms);

/**
 * Creates the check of a terminal that starts at `next_sequence`, at the monotonic time `monotonic_ms`.
 */
enum TilburyCode tilbury_create_start_check(const struct TilburyClient *client,
                                            uint64_t next_sequence,
                                            uint64_t gateway_count,
                                            uint64_t monotonic_ms,
                                            struct TilburyStartCheck **check);

/**
 * Writes what `audit` shows of the position at the start.
 */
enum TilburyCode tilbury_check_start(struct TilburyStartCheck *check,
                                     const struct TilburyClient *client,
                                     const struct TilburyStartAudit *audit,
                                     uint64_t now_ms,
                                     uint64_t monotonic_ms,
                                     enum TilburyStartVerdict *verdict);

/**
 * Frees `check`, which can be null.
 */
void tilbury_destroy_start_check(struct TilburyStartCheck *check);

/**
 * Verifies a page of `/v1/proofs/catch-up`. Request further pages until `is_complete` is true.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_verify_catch_up_page(struct TilburyClient *client,
                                              const uint8_t *data,
                                              size_t size,
                                              uint64_t now_ms,
                                              bool *is_complete);

/**
 * Verifies a page of `/v1/proofs/receipts`, whose receipts must be the payments of `lane` from its `next_sequence`.
 *
 * It writes up to `capacity` payments in order, and their number, which is 0 if there is no new one.
 *
 * # Safety
 * `data` must point to `size` bytes, and `output` to `capacity` writable payments.
 */
enum TilburyCode tilbury_verify_payments(struct TilburyClient *client,
                                         const uint8_t *data,
                                         size_t size,
                                         uint64_t now_ms,
                                         const struct TilburyLane *lane,
                                         struct TilburyPayment *output,
                                         size_t capacity,
                                         size_t *count);

/**
 * Verifies a proof of `/v1/proofs/account`, and writes the number of payments that `lane` received below `block`.
 *
 * A gateway withholds payments if `payment_count` reaches `next_sequence` and it does not serve them. It withholds
 * blocks if `block` is old.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_verify_lane(struct TilburyClient *client,
                                     const uint8_t *data,
                                     size_t size,
                                     uint64_t now_ms,
                                     const struct TilburyLane *lane,
                                     uint64_t *payment_count,
                                     struct TilburyBlock *block);

/**
 * Verifies a proof of any kind, and writes the block that it shows to be final.
 *
 * Success does not mean that anyone was paid: only `tilbury_verify_payments` shows that.
 *
 * # Safety
 * `data` must point to `size` bytes.
 */
enum TilburyCode tilbury_verify_block(struct TilburyClient *client,
                                      const uint8_t *data,
                                      size_t size,
                                      uint64_t now_ms,
                                      struct TilburyBlock *block);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* TILBURY_VERIFIER_H */
