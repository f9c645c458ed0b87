/* A terminal that records each final payment to lane 0 of an account once, and resumes after a restart.
 *
 *   terminal init STATE_FILE GENESIS_FILE ADDRESS FIRST_SEQUENCE [OPERATOR_ADDRESS]
 *   terminal import STATE_FILE CHECKPOINT_FILE [NEW_OPERATOR_ADDRESS]
 *   terminal recover STATE_FILE GENESIS_FILE CHECKPOINT_FILE FIRST_SEQUENCE OPERATOR_ADDRESS
 *   terminal record STATE_FILE GATEWAY_URL...
 *   terminal sell STATE_FILE ASSET_INDEX BASE_UNITS GATEWAY_URL...
 *
 * `record` prints a `payment` line for each payment. A restored state file prints them again, so they release no goods.
 * `sell` also opens one sale, prints its reference, and exits after a `released` line for its payment. The sale is only
 * in memory, so no restart or copy releases it. Payments that no gateway serves become a gap, and are printed when one
 * does. After a fork, only `recover` continues, from the lane's first payment after the last block of both chains.
 */
#define _DEFAULT_SOURCE
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/param.h>
#include <time.h>
#include <unistd.h>

#include "request.h"
#include "tilbury_verifier.h"

enum { PAYMENT_CAPACITY = 16, MAX_STALENESS_MS = 27000 };
enum { MAX_SEARCH_INTERVAL_MS = 640000, POLL_INTERVAL_MS = 250, SALE_VALIDITY_MS = 900000 };
/* The requests for the earlier block after whose failure the terminal follows a gateway nevertheless. */
enum { COMPARISON_ATTEMPT_COUNT = 4 };
/* Release 0.5.0 could start the state file with a record of this size, whose first bytes are ANNOUNCEMENT_TAG. */
enum { ANNOUNCEMENT_SIZE = 32 };
/* A Date header has whole seconds, can be cached for one more, and has travelled to the terminal. */
enum { MAX_CLOCK_DIFFERENCE_MS = 3000 };
/* The time for one response, and after which the next gateway continues a catch-up, a backlog or a search. */
#ifndef GATEWAY_TIMEOUT_MS
#define GATEWAY_TIMEOUT_MS 30000
#endif
#ifndef COMPARISON_TIMEOUT_MS
#define COMPARISON_TIMEOUT_MS 1000
#endif
#ifndef AUDIT_INTERVAL_MS
#define AUDIT_INTERVAL_MS 10000
#endif
#ifndef GAP_CAPACITY
#define GAP_CAPACITY 65536
#endif
/* The state file has as many blocks of this length as its gaps need. It divides GAP_CAPACITY. */
#define GAP_BLOCK_LENGTH MIN(GAP_CAPACITY, 64)

static const char FORK_SUFFIX[] = ".forked", ANNOUNCEMENT_TAG[8] = "pending", SALE_NAME[] = "SALE";
static const char FIRST_SEQUENCE_KEY[] = "\"first_sequence\":";

/* The start of the state file. The blocks of gaps follow, and then the client's state. */
typedef struct {
    char address_text[64];
    uint64_t next_sequence;
    /* The complement of the sum of next_sequence and the bounds of all gaps, which detects a damaged number. */
    uint64_t sequence_check;
} Progress;

typedef struct {
    const char *url;
    /* The time of its clock when the uptime was zero, or 0 without a Date header. */
    uint64_t clock_offset_ms;
} Gateway;

/* The search for the payments of gaps. It asks one gateway after another, and delays no new payment. */
typedef struct {
    Request request;
    bool is_running, is_range_request;
    int gateway_index;
    /* The requested payment, and the time at which the next gateway continues. */
    uint64_t sequence, deadline_ms;
    uint64_t start_time_ms, interval_ms;
    /* The client at the time of the request, whose finalized block is the anchor of the response. */
    TilburyClient *client;
} Search;

static const char *state_path;
static Progress progress;
/* The first gap_count are in use, in ascending order. */
static TilburyGap gaps[GAP_CAPACITY];
static size_t gap_count;
static TilburyLane lane;
static TilburyClient *client;
static uint8_t buffer[TILBURY_MAX_INPUT_SIZE];
static size_t buffer_size;
static Search search;
static TilburyStartCheck *start_check;
static bool is_position_proven;
/* It is open only in `sell`. */
static TilburySale sale;
static Gateway *gateways;
static int gateway_count;
/* The request for which the program waits. */
static Request response;

static void check_code(TilburyCode code) {
    if (code != TILBURY_CODE_OK) errx(1, "%s", tilbury_get_error_message());
}

static void read_file(const char *path) {
    FILE *file = fopen(path, "rb");
    if (file == NULL) err(1, "%s", path);
    buffer_size = fread(buffer, 1, sizeof buffer, file);
    if (ferror(file)) err(1, "%s", path);
    fclose(file);
}

/* Opens the file whose name is state_path followed by suffix. */
static int open_sibling(const char *suffix, int flags, char path[PATH_MAX]) {
    snprintf(path, PATH_MAX, "%s%s", state_path, suffix);
    int descriptor = open(path, O_WRONLY | O_CREAT | flags, 0600);
    if (descriptor < 0) err(1, "%s", path);
    return descriptor;
}

static void count_gaps(void) {
    for (gap_count = 0; gap_count < GAP_CAPACITY && gaps[gap_count].first_sequence != 0;) gap_count++;
}

static uint64_t compute_sequence_check(void) {
    uint64_t sum = progress.next_sequence;
    for (size_t index = 0; index < gap_count; index++) sum += gaps[index].first_sequence + gaps[index].last_sequence;
    return ~sum;
}

/* Replaces the state file atomically, and returns once the new one survives a power loss. */
static void save_state(void) {
    char path[PATH_MAX];
    progress.next_sequence = lane.next_sequence;
    progress.sequence_check = compute_sequence_check();
    size_t offset = sizeof progress + howmany(gap_count, GAP_BLOCK_LENGTH) * GAP_BLOCK_LENGTH * sizeof *gaps;
    size_t size = offset + tilbury_get_state_size(client);
    memcpy(buffer, &progress, sizeof progress);
    memcpy(buffer + sizeof progress, gaps, offset - sizeof progress);
    check_code(tilbury_export_state(client, buffer + offset, sizeof buffer - offset));
    int file = open_sibling(".new", O_TRUNC, path);
    if (write(file, buffer, size) != (ssize_t)size || fsync(file) || close(file) || rename(path, state_path))
        err(1, "%s", path);
    int directory = open(dirname(path), O_RDONLY);
    if (directory < 0 || fsync(directory) || close(directory)) err(1, "%s", path);
}

/* A frozen state holds the evidence. */
static void exit_if_unusable(TilburyCode code) {
    if (code != TILBURY_CODE_IMPORT_CHECKPOINT) return;
    save_state();
    check_code(code);
}

static void load_state(void) {
    read_file(state_path);
    if (buffer_size >= ANNOUNCEMENT_SIZE && memcmp(buffer, ANNOUNCEMENT_TAG, sizeof ANNOUNCEMENT_TAG) == 0) {
        buffer_size -= ANNOUNCEMENT_SIZE;
        memmove(buffer, buffer + ANNOUNCEMENT_SIZE, buffer_size);
    }
    memcpy(&progress, buffer, sizeof progress);
    size_t offset = sizeof progress, length = 0;
    /* Only the sum of all blocks matches the check. */
    while (progress.sequence_check != compute_sequence_check() && length < GAP_CAPACITY && offset < buffer_size) {
        memcpy(gaps + length, buffer + offset, GAP_BLOCK_LENGTH * sizeof *gaps);
        offset += GAP_BLOCK_LENGTH * sizeof *gaps;
        length += GAP_BLOCK_LENGTH;
        count_gaps();
    }
    if (buffer_size < offset || progress.sequence_check != compute_sequence_check())
        errx(1, "%s is damaged", state_path);
    progress.address_text[sizeof progress.address_text - 1] = '\0';
    check_code(tilbury_parse_address(progress.address_text, &lane.address));
    lane.next_sequence = progress.next_sequence;
    check_code(tilbury_restore_client(buffer + offset, buffer_size - offset, &client));
}

static uint64_t parse_number(const char *name, const char *text, uint64_t min_value, uint64_t max_value) {
    char *end;
    uint64_t value = strtoull(text, &end, 10);
    if (end == text || *end != '\0' || *text == '-' || value < min_value || value > max_value)
        errx(1, "%s must be a number from %" PRIu64 " to %" PRIu64, name, min_value, max_value);
    return value;
}

static uint64_t parse_sequence(const char *text) { return parse_number("FIRST_SEQUENCE", text, 1, INT64_MAX); }

static void create_client(const char *genesis_path, const char *operator_address) {
    TilburySettings settings = {.max_clock_drift_ms = TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS,
                                .has_operator_key = operator_address != NULL};
    if (operator_address != NULL) check_code(tilbury_parse_address(operator_address, &settings.operator_key));
    read_file(genesis_path);
    tilbury_destroy_client(client);
    check_code(tilbury_create_client(buffer, buffer_size, &settings, &client));
}

static void create_state(const char *genesis_path, const char *address, const char *sequence,
                         const char *operator_address) {
    if (access(state_path, F_OK) == 0) errx(1, "%s already exists", state_path);
    check_code(tilbury_parse_address(address, &lane.address));
    snprintf(progress.address_text, sizeof progress.address_text, "%s", address);
    lane.next_sequence = parse_sequence(sequence);
    create_client(genesis_path, operator_address);
}

#define FETCH_URL(...) wait_for_response(start_request(&response, __VA_ARGS__))

static TilburyStatus get_status(void) {
    TilburyStatus status;
    check_code(tilbury_get_status(client, &status));
    return status;
}

static bool is_block_recent(TilburyBlock block, uint64_t time_ms) {
    uint64_t max_age_ms;
    check_code(tilbury_compute_max_block_age(client, MAX_STALENESS_MS, &max_age_ms));
    return block.timestamp_ms + max_age_ms > time_ms;
}

/* Sets is_current if the gateway proves a recent block in time, and the later set that it has claimed. */
static TilburyCode catch_up(const char *gateway, bool *is_current) {
    TilburyCode code = TILBURY_CODE_OK;
    uint64_t start_time_ms = get_time_ms(), known_term = get_status().known_term;
    uint64_t deadline_ms = get_uptime_ms() + GATEWAY_TIMEOUT_MS;
    bool is_complete = false;
    while (code == TILBURY_CODE_OK && !is_complete && get_uptime_ms() < deadline_ms) {
        TilburyStatus status = get_status();
        FETCH_URL("%s/v1/proofs/catch-up?term=%" PRIu64 "&height=%" PRIu64, gateway, status.known_term,
                  status.finalized.height);
        code = tilbury_verify_catch_up_page(client, response.body, response.size, get_time_ms(), &is_complete);
    }
    TilburyStatus new_status = get_status();
    *is_current =
        is_complete && new_status.known_term > known_term && is_block_recent(new_status.finalized, start_time_ms);
    return code;
}

static Request *request_ranges(Request *request, const char *gateway) {
    return start_request(request, "%s/v1/stream-range?address=%s&lane=0", gateway, progress.address_text);
}

/* Returns the start of the first range after sequence that the answer to request_ranges names, or UINT64_MAX. */
static uint64_t find_retained_sequence(const Request *request, uint64_t sequence) {
    uint64_t lowest = UINT64_MAX;
    for (const char *text = (const char *)request->body; (text = strstr(text, FIRST_SEQUENCE_KEY)) != NULL; text++) {
        uint64_t claimed = strtoull(text + strlen(FIRST_SEQUENCE_KEY), NULL, 10);
        if (claimed > sequence) lowest = MIN(lowest, claimed);
    }
    return lowest;
}

/* Requests the page of payments that starts at sequence. */
static Request *request_page(Request *request, const char *gateway, uint64_t sequence) {
    return start_request(request,
                         "%s/v1/proofs/receipts?address=%s&lane=0&from_sequence=%" PRIu64 "&to_sequence=%" PRIu64
                         "&anchor_height=%" PRIu64,
                         gateway, progress.address_text, sequence, sequence + PAYMENT_CAPACITY - 1,
                         get_status().finalized.height);
}

/* Writes the gateway's block at height or, if that is 0, its newest one. */
static TilburyCode fetch_block(const char *gateway, uint64_t height, TilburyBlock *block) {
    if (height == 0) FETCH_URL("%s/v1/proofs/finality", gateway);
    else FETCH_URL("%s/v1/proofs/finality?height=%" PRIu64, gateway, height);
    TilburyCode code = tilbury_verify_block(client, response.body, response.size, get_time_ms(), block);
    exit_if_unusable(code);
    return code;
}

/* Exits if the gateway proves another block at the height of the verified block. */
static TilburyCode compare_block(const char *gateway, const TilburyBlock *block) {
    TilburyBlock other_block;
    TilburyCode code = fetch_block(gateway, block->height, &other_block);
    if (code == TILBURY_CODE_OK && other_block.height == block->height &&
        memcmp(other_block.hash, block->hash, sizeof block->hash) != 0) {
        char path[PATH_MAX];
        close(open_sibling(FORK_SUFFIX, 0, path));
        save_state();
        errx(1, "the chain has forked: two blocks of height %" PRIu64 " are final", block->height);
    }
    return code;
}

/* Exits if another gateway proves in time that the client's chain, which is from gateway, has a fork. */
static void compare_gateways(const char *gateway) {
    TilburyBlock block = get_status().finalized, lower_block;
    curl_easy_setopt(response.curl, CURLOPT_TIMEOUT_MS, (long)COMPARISON_TIMEOUT_MS);
    for (const Gateway *other = gateways; other < gateways + gateway_count; other++)
        if (other->url != gateway && compare_block(other->url, &block) != TILBURY_CODE_OK &&
            response.http_status == HTTP_STATUS_NOT_FOUND &&
            fetch_block(other->url, 0, &lower_block) == TILBURY_CODE_OK)
            compare_block(gateway, &lower_block);
    curl_easy_setopt(response.curl, CURLOPT_TIMEOUT_MS, (long)GATEWAY_TIMEOUT_MS);
}

/* Processes the payments of range that verifier finds in page, which starts at range's first. The payments that they
 * pass become a gap: a later payment proves that they exist. */
static TilburyCode process_page(TilburyClient *verifier, const char *gateway, const Request *page, TilburyGap range,
                                size_t *count) {
    TilburyPayment payments[PAYMENT_CAPACITY];
    TilburyLane cursor = lane;
    cursor.next_sequence = range.first_sequence;
    *count = 0;
    size_t capacity = (size_t)MIN(range.last_sequence - range.first_sequence + 1, PAYMENT_CAPACITY);
    TilburyCode code =
        tilbury_verify_payments(verifier, page->body, page->size, get_time_ms(), &cursor, payments, capacity, count);
    exit_if_unusable(code);
    if (*count == 0) return code;
    compare_gateways(gateway);
    if (range.first_sequence > lane.next_sequence) search.start_time_ms = search.interval_ms = 0;
    check_code(tilbury_record_payments(&lane, gaps, MIN(gap_count + 1, GAP_CAPACITY), range.first_sequence, *count));
    count_gaps();
    /* A real terminal stores the payments in this same write. */
    save_state();
    for (size_t index = 0; index < *count; index++) {
        const TilburyPayment *payment = &payments[index];
        printf("payment %" PRIu64 ": %" PRIu64 " base units of asset %u\n", payment->sequence, payment->amount,
               (unsigned)payment->asset);
        bool is_released;
        check_code(tilbury_settle_sale(&sale, payment, &is_released));
        if (is_released) printf("released %" PRIu64 "\n", payment->sequence);
    }
    if (fflush(stdout) || ferror(stdout))
        err(1, "cannot print payments %" PRIu64 " to %" PRIu64, range.first_sequence, payments[*count - 1].sequence);
    if (sale.reference_size > 0 && !sale.is_open) exit(0);
    return code;
}

/* Processes the next payments of the lane. With may_skip, it starts after those that the gateway lacks. */
static TilburyCode process_payments(const char *gateway, bool may_skip, size_t *count) {
    TilburyGap range = {lane.next_sequence, UINT64_MAX - PAYMENT_CAPACITY};
    *count = 0;
    if (wait_for_response(request_page(&response, gateway, range.first_sequence)) == HTTP_STATUS_PRUNED) {
        if (may_skip && gap_count < GAP_CAPACITY) {
            wait_for_response(request_ranges(&response, gateway));
            range.first_sequence = find_retained_sequence(&response, range.first_sequence);
            if (range.first_sequence > range.last_sequence) return TILBURY_CODE_OK;
            wait_for_response(request_page(&response, gateway, range.first_sequence));
        } else {
            warnx("payment %" PRIu64 " is pruned%s", range.first_sequence, may_skip ? "; GAP_CAPACITY is reached" : "");
        }
    }
    return process_page(client, gateway, &response, range, count);
}

/* Returns the first gap that includes or follows sequence, or NULL. */
static const TilburyGap *find_gap(uint64_t sequence) {
    for (const TilburyGap *gap = gaps; gap < gaps + gap_count; gap++)
        if (gap->last_sequence >= sequence) return gap;
    return NULL;
}

/* Returns the sequence number from which the search continues at its gateway, after a response. */
static uint64_t process_search_response(void) {
    const char *gateway = gateways[search.gateway_index].url;
    TilburyGap range = {search.sequence, find_gap(search.sequence)->last_sequence};
    if (search.request.http_status == 0) return UINT64_MAX;
    /* A page from the middle of a gap divides it. */
    if (gap_count == GAP_CAPACITY && search.sequence > find_gap(search.sequence)->first_sequence)
        return range.last_sequence + 1;
    if (search.is_range_request)
        return MIN(find_retained_sequence(&search.request, search.sequence), range.last_sequence + 1);
    size_t count;
    if (process_page(client, gateway, &search.request, range, &count) != TILBURY_CODE_OK)
        process_page(search.client, gateway, &search.request, range, &count);
    if (count == 0) return range.last_sequence + 1;
    search.interval_ms = 0;
    return search.sequence + count;
}

/* Asks every gateway for the gaps, at intervals that double without progress. It waits for no response. */
static void advance_search(void) {
    uint64_t time_ms = get_uptime_ms();
    if (search.request.is_pending || (!search.is_running && (gap_count == 0 || time_ms < search.start_time_ms))) return;
    if (!search.is_running) {
        search.interval_ms = MIN(MAX(2 * search.interval_ms, AUDIT_INTERVAL_MS), MAX_SEARCH_INTERVAL_MS);
        search.gateway_index = -1;
        search.deadline_ms = 0;
    } else if (!search.is_range_request && search.request.http_status == HTTP_STATUS_PRUNED) {
        search.is_range_request = true;
        request_ranges(&search.request, gateways[search.gateway_index].url);
        return;
    } else {
        search.sequence = process_search_response();
    }
    if (find_gap(search.sequence) == NULL || time_ms >= search.deadline_ms) {
        search.gateway_index++;
        search.sequence = 1;
        search.deadline_ms = time_ms + GATEWAY_TIMEOUT_MS;
    }
    search.is_range_request = false;
    search.is_running = gap_count > 0 && search.gateway_index < gateway_count;
    if (!search.is_running) {
        search.start_time_ms = get_uptime_ms() + search.interval_ms;
        for (const TilburyGap *gap = gaps; gap < gaps + gap_count; gap++)
            warnx("no gateway serves payments %" PRIu64 " to %" PRIu64, gap->first_sequence, gap->last_sequence);
        return;
    }
    search.sequence = MAX(search.sequence, find_gap(search.sequence)->first_sequence);
    tilbury_destroy_client(search.client);
    check_code(tilbury_export_state(client, buffer, sizeof buffer));
    check_code(tilbury_restore_client(buffer, tilbury_get_state_size(client), &search.client));
    request_page(&search.request, gateways[search.gateway_index].url, search.sequence);
}

/* Continues the search for duration_ms. */
static void run_background_tasks(uint64_t duration_ms) {
    for (uint64_t time_ms = get_uptime_ms(), end_ms = time_ms + duration_ms; time_ms < end_ms;
         time_ms = get_uptime_ms()) {
        if (is_position_proven) advance_search();
        run_requests((int)(end_ms - time_ms));
    }
}

/* Renews the trusting period, and counts the lane's payments below block. */
static TilburyCode fetch_payment_count(const char *gateway, uint64_t *payment_count, TilburyBlock *block) {
    FETCH_URL("%s/v1/proofs/account/%s", gateway, progress.address_text);
    TilburyCode code =
        tilbury_verify_lane(client, response.body, response.size, get_time_ms(), &lane, payment_count, block);
    if (code == TILBURY_CODE_OK) save_state();
    return code;
}

/* Requests the payment before next_sequence, and writes the answer to audit. */
static TilburyCode fetch_previous_payment(const char *gateway, TilburyStartAudit *audit) {
    TilburyLane cursor = lane;
    TilburyPayment payment;
    size_t count;
    cursor.next_sequence--;
    audit->payment = TILBURY_PREVIOUS_PAYMENT_ABSENT;
    if (wait_for_response(request_page(&response, gateway, cursor.next_sequence)) == HTTP_STATUS_PRUNED) {
        if (audit->turn_index + 1 >= (uint64_t)gateway_count) audit->payment = TILBURY_PREVIOUS_PAYMENT_PRUNED;
        return TILBURY_CODE_OK;
    }
    TilburyCode code =
        tilbury_verify_payments(client, response.body, response.size, get_time_ms(), &cursor, &payment, 1, &count);
    if (code != TILBURY_CODE_OK || count == 0) return code;
    audit->payment = TILBURY_PREVIOUS_PAYMENT_VERIFIED;
    audit->payment_time_ms = payment.block.timestamp_ms;
    return code;
}

/* Returns the local time, or that of the nearest gateway's clock if those of all gateways are on one side of it. */
static uint64_t read_corrected_time_ms(void) {
    uint64_t time_ms = get_time_ms(), min_ms = UINT64_MAX, max_ms = 0;
    for (const Gateway *gateway = gateways; gateway < gateways + gateway_count; gateway++) {
        if (gateway->clock_offset_ms == 0) continue;
        uint64_t gateway_time_ms = gateway->clock_offset_ms + get_uptime_ms();
        if (MAX(time_ms, gateway_time_ms) - MIN(time_ms, gateway_time_ms) <= MAX_CLOCK_DIFFERENCE_MS) return time_ms;
        min_ms = MIN(min_ms, gateway_time_ms);
        max_ms = MAX(max_ms, gateway_time_ms);
    }
    return max_ms == 0 ? time_ms : MIN(MAX(time_ms, min_ms), max_ms);
}

/* Sets is_position_proven if the gateway at index proves the position, and exits if that is refuted. */
static TilburyCode check_position(int index, uint64_t turn_index) {
    const char *gateway = gateways[index].url;
    TilburyStartAudit audit = {.turn_index = turn_index, .known_height = get_status().finalized.height};
    TilburyStartVerdict verdict = TILBURY_START_VERDICT_UNCONFIRMED;
    TilburyCode code = fetch_payment_count(gateway, &audit.payment_count, &audit.block);
    /* The header omits the fraction of its second. */
    if (response.time_s > 0)
        gateways[index].clock_offset_ms = (uint64_t)(response.time_s + 1) * 1000 - response.header_uptime_ms;
    while (code == TILBURY_CODE_OK) {
        check_code(
            tilbury_check_start(start_check, client, &audit, read_corrected_time_ms(), get_uptime_ms(), &verdict));
        if (verdict != TILBURY_START_VERDICT_NEEDS_PAYMENT) break;
        code = fetch_previous_payment(gateway, &audit);
    }
    if (verdict == TILBURY_START_VERDICT_REFUTED)
        errx(1,
             "payment %" PRIu64 " did not exist at the start: FIRST_SEQUENCE is too high, the state is of another "
             "fork, or the gateways lag and the clock is behind",
             lane.next_sequence - 1);
    is_position_proven = verdict == TILBURY_START_VERDICT_PROVEN;
    return code;
}

/* Sets is_current if the gateway withholds neither blocks nor payments. */
static TilburyCode audit_gateway(const char *gateway, bool may_skip, bool *is_current) {
    TilburyBacklog backlog = {0};
    TilburyBlock block;
    TilburyCode code = fetch_payment_count(gateway, &backlog.payment_count, &block);
    if (code != TILBURY_CODE_OK) return code;
    *is_current = is_block_recent(block, get_time_ms());
    if (backlog.payment_count < lane.next_sequence) return code;
    backlog.deadline_ms = get_uptime_ms() + GATEWAY_TIMEOUT_MS;
    TilburyBacklogStatus status = TILBURY_BACKLOG_STATUS_INCOMPLETE;
    while (code == TILBURY_CODE_OK && status == TILBURY_BACKLOG_STATUS_INCOMPLETE) {
        size_t count;
        code = process_payments(gateway, may_skip, &count);
        check_code(tilbury_record_backlog_page(&backlog, count, lane.next_sequence, get_uptime_ms(), &status));
    }
    if (status != TILBURY_BACKLOG_STATUS_COMPLETE) *is_current = false;
    return code;
}

static void create_gateways(char **urls, int url_count) {
    /* An edge then waits for no gateway that is down, because the search asks for each gap again. */
    struct curl_slist *read_headers = curl_slist_append(NULL, "Prefer: reachable");
    gateway_count = url_count;
    gateways = calloc((size_t)url_count, sizeof *gateways);
    create_request(&response, GATEWAY_TIMEOUT_MS);
    create_request(&search.request, GATEWAY_TIMEOUT_MS);
    curl_easy_setopt(response.curl, CURLOPT_HTTPHEADER, read_headers);
    curl_easy_setopt(search.request.curl, CURLOPT_HTTPHEADER, read_headers);
    if (read_headers == NULL || gateways == NULL) errx(1, "cannot initialize libcurl");
    for (int index = 0; index < url_count; index++) gateways[index].url = urls[index];
}

static void open_sale(const char *asset, const char *amount) {
    TilburySaleTerms terms = {.amount = parse_number("BASE_UNITS", amount, 1, INT64_MAX),
                              .asset = (uint16_t)parse_number("ASSET_INDEX", asset, 0, UINT16_MAX),
                              .expiry_ms = get_time_ms() + SALE_VALIDITY_MS};
    uint64_t random_bits;
    if (getentropy(&random_bits, sizeof random_bits)) err(1, "getentropy");
    check_code(tilbury_open_sale((const uint8_t *)SALE_NAME, strlen(SALE_NAME), &terms, random_bits, &sale));
    printf("reference %.*s\n", (int)sale.reference_size, (const char *)sale.reference);
    if (fflush(stdout)) err(1, "cannot print the reference");
}

static void run_terminal(char **urls, int url_count) {
    create_gateways(urls, url_count);
    check_code(
        tilbury_create_start_check(client, lane.next_sequence, (uint64_t)gateway_count, get_uptime_ms(), &start_check));
    is_position_proven = lane.next_sequence == 1;
    /* A payment is skipped only after every gateway has failed to serve it. */
    uint64_t audit_time_ms = 0, failure_count = 0, comparison_failure_count = 0;
    /* A new gateway is asked for this block, because the much later headers of a fork would not contradict it. */
    TilburyBlock earlier_block = get_status().finalized;
    for (int index = 0;; run_background_tasks(POLL_INTERVAL_MS)) {
        const char *gateway = gateways[index].url;
        bool is_current = true, may_skip = failure_count >= (uint64_t)gateway_count;
        uint64_t sequence = lane.next_sequence;
        TilburyCode code = earlier_block.height > 0 ? compare_block(gateway, &earlier_block) : TILBURY_CODE_OK;
        bool has_failed = earlier_block.height > 0 && is_transient_failure(&response);
        if (has_failed && ++comparison_failure_count < COMPARISON_ATTEMPT_COUNT) {
            is_current = false;
        } else if (code != TILBURY_CODE_CATCH_UP) {
            /* The comparison stays due after an error, unless each repetition could take a timeout. */
            if (response.http_status != HTTP_STATUS_NOT_FOUND && (!has_failed || response.http_status == 0)) {
                earlier_block.height = 0;
                comparison_failure_count = 0;
            }
            if (!is_position_proven) {
                code = check_position(index, failure_count);
                is_current = is_position_proven;
                if (is_position_proven) failure_count = 0;
            } else {
                size_t count;
                code = process_payments(gateway, may_skip, &count);
                if (code == TILBURY_CODE_OK && get_uptime_ms() >= audit_time_ms) {
                    code = audit_gateway(gateway, may_skip, &is_current);
                    if (code == TILBURY_CODE_OK) audit_time_ms = get_uptime_ms() + AUDIT_INTERVAL_MS;
                }
            }
        }
        if (code == TILBURY_CODE_CATCH_UP) code = catch_up(gateway, &is_current);
        exit_if_unusable(code);
        if (code != TILBURY_CODE_OK || !is_current) {
            const char *cause = is_position_proven ? "it withholds blocks or payments" : "the position is unconfirmed";
            warnx("gateway %d: %s", index, code == TILBURY_CODE_OK ? cause : tilbury_get_error_message());
            index = (index + 1) % gateway_count;
            failure_count++;
            if (earlier_block.height == 0) earlier_block = get_status().finalized;
        }
        if (lane.next_sequence != sequence) failure_count = 0;
    }
}

/* Forgets that the payments from sequence on are processed, because the continuing chain can have others. */
static void rewind_lane(uint64_t sequence) {
    if (sequence > lane.next_sequence)
        errx(1, "FIRST_SEQUENCE is above the next payment, %" PRIu64, lane.next_sequence);
    lane.next_sequence = sequence;
    /* A gap ends before a processed payment. */
    for (; gap_count > 0 && gaps[gap_count - 1].last_sequence + 1 >= lane.next_sequence; gap_count--) {
        lane.next_sequence = MIN(lane.next_sequence, gaps[gap_count - 1].first_sequence);
        gaps[gap_count - 1] = (TilburyGap){0};
    }
}

int main(int argc, char **argv) {
    char lock_path[PATH_MAX], fork_path[PATH_MAX];
    const char *command = argc >= 4 ? argv[1] : "";
    bool is_init = strcmp(command, "init") == 0 && (argc == 6 || argc == 7),
         is_import = strcmp(command, "import") == 0 && (argc == 4 || argc == 5),
         is_recovery = strcmp(command, "recover") == 0 && argc == 7,
         is_sale = strcmp(command, "sell") == 0 && argc >= 6, is_run = is_sale || strcmp(command, "record") == 0;
    if (strcmp(command, "run") == 0)
        errx(2, "`run` is now `record`, whose lines a restored state file repeats. Only `sell` releases goods");
    if (!is_init && !is_import && !is_recovery && !is_run) errx(2, "usage: see the top of terminal.c");
    state_path = argv[2];
    if (flock(open_sibling(".lock", 0, lock_path), LOCK_EX | LOCK_NB)) err(1, "%s is in use", state_path);
    if (is_init) create_state(argv[3], argv[4], argv[5], argv[6]);
    else load_state();
    snprintf(fork_path, sizeof fork_path, "%s%s", state_path, FORK_SUFFIX);
    if ((is_import || is_run) && (get_status().is_frozen || access(fork_path, F_OK) == 0))
        errx(1,
             "%s has seen a fork, whose payments below %" PRIu64
             " can differ from those of the continuing chain. Run `recover`",
             state_path, lane.next_sequence);
    if (is_recovery) {
        rewind_lane(parse_sequence(argv[5]));
        create_client(argv[3], argv[6]);
    }
    if (is_import && argc == 5) {
        TilburyAddress operator_key;
        check_code(tilbury_parse_address(argv[4], &operator_key));
        check_code(tilbury_set_operator_key(client, &operator_key));
    }
    if (is_import || is_recovery) {
        read_file(argv[is_import ? 3 : 4]);
        check_code(tilbury_import_checkpoint(client, buffer, buffer_size, get_time_ms()));
    }
    save_state();
    if (is_init || is_recovery) unlink(fork_path);
    if (is_sale) open_sale(argv[3], argv[4]);
    int url_index = is_sale ? 5 : 3;
    if (is_run) run_terminal(argv + url_index, argc - url_index);
    tilbury_destroy_client(client);
    return 0;
}
