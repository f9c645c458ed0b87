/* A terminal that prints each final payment to lane 0 of an account once, and resumes after a restart.
 *
 *   terminal init STATE_FILE GENESIS_FILE ADDRESS FIRST_SEQUENCE [OPERATOR_ADDRESS]
 *   terminal import STATE_FILE CHECKPOINT_FILE [NEW_OPERATOR_ADDRESS]
 *   terminal run STATE_FILE GATEWAY_URL...
 *
 * Only `init` creates the state file, so a lost file never makes `run` act on old payments again. Payments that no
 * gateway serves become a gap, and are printed when one does. `run` leaves its position with the gateways, signed with
 * STATE_FILE.secret, and exits if one of them proves that the state file is an older copy.
 */
#define _DEFAULT_SOURCE
#include <curl/curl.h>
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <libgen.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/param.h>
#include <time.h>
#include <unistd.h>

#include "tilbury_verifier.h"

enum { PAYMENT_CAPACITY = 16, MAX_STALENESS_MS = 27000, POSITION_TIMEOUT_MS = 5000, COMPARISON_TIMEOUT_MS = 1000 };
enum { MAX_SEARCH_INTERVAL_MS = 640000, HTTP_STATUS_PRUNED = 410, HTTP_STATUS_RATE_LIMITED = 429 };
/* The time for one response, and after which the next gateway continues a catch-up, a backlog or a search. */
#ifndef GATEWAY_TIMEOUT_MS
#define GATEWAY_TIMEOUT_MS 30000
#endif
#ifndef AUDIT_INTERVAL_MS
#define AUDIT_INTERVAL_MS 10000
#endif
#ifndef GAP_CAPACITY
#define GAP_CAPACITY 64
#endif

static const struct timespec POLL_INTERVAL = {.tv_nsec = 250000000};
static const char FIRST_SEQUENCE_KEY[] = "\"first_sequence\":";

/* The start of the state file. The array of gaps follows if there is a gap, and then the client's state. */
typedef struct {
    char address_text[64];
    uint64_t next_sequence;
    /* The complement of the sum of next_sequence and the bounds of all gaps, which detects a damaged number. */
    uint64_t sequence_check;
} Progress;

static const char *state_path;
static Progress progress;
static TilburyGap gaps[GAP_CAPACITY];
static TilburyLane lane;
static TilburyClient *client;
static uint8_t buffer[TILBURY_MAX_INPUT_SIZE];
static size_t buffer_size;
static uint64_t search_time_ms, search_interval_ms;
static TilburyStartCheck *start_check;
static bool is_position_proven;
static TilburySecret secret;
/* All gateways, and then NULL. */
static char **gateway_urls;

static uint64_t read_clock_ms(clockid_t clock_id) {
    struct timespec now;
    clock_gettime(clock_id, &now);
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

static uint64_t get_time_ms(void) { return read_clock_ms(CLOCK_REALTIME); }

static uint64_t get_uptime_ms(void) { return read_clock_ms(CLOCK_MONOTONIC); }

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

static uint64_t compute_sequence_check(void) {
    uint64_t sum = progress.next_sequence;
    for (size_t index = 0; index < GAP_CAPACITY; index++) sum += gaps[index].first_sequence + gaps[index].last_sequence;
    return ~sum;
}

static bool has_stored_gap(void) { return progress.sequence_check != ~progress.next_sequence; }

/* Returns the offset of the client's state in the state file. */
static size_t get_client_offset(void) { return sizeof progress + (has_stored_gap() ? sizeof gaps : 0); }

/* Replaces the state file atomically, and returns once the new one survives a power loss. */
static void save_state(void) {
    char path[PATH_MAX];
    progress.next_sequence = lane.next_sequence;
    progress.sequence_check = compute_sequence_check();
    size_t offset = get_client_offset(), size = offset + tilbury_get_state_size(client);
    memcpy(buffer, &progress, sizeof progress);
    memcpy(buffer + sizeof progress, gaps, offset - sizeof progress);
    check_code(tilbury_export_state(client, buffer + offset, sizeof buffer - offset));
    int file = open_sibling(".new", O_TRUNC, path);
    if (write(file, buffer, size) != (ssize_t)size || fsync(file) || close(file) || rename(path, state_path))
        err(1, "%s", path);
    int directory = open(dirname(path), O_RDONLY);
    if (directory < 0 || fsync(directory) || close(directory)) err(1, "%s", path);
}

/* Reads the secret, or creates it if is_new or there is none. The next save_state makes its directory entry durable. */
static void load_secret(bool is_new) {
    char path[PATH_MAX];
    int file = open_sibling(".secret", is_new ? O_TRUNC : 0, path);
    read_file(path);
    if (buffer_size == sizeof secret) memcpy(&secret, buffer, sizeof secret);
    else if (getentropy(&secret, sizeof secret) || write(file, &secret, sizeof secret) != sizeof secret)
        err(1, "%s", path);
    if (fsync(file) || close(file)) err(1, "%s", path);
}

/* A frozen state holds the evidence. */
static void exit_if_unusable(TilburyCode code) {
    if (code != TILBURY_CODE_IMPORT_CHECKPOINT) return;
    save_state();
    check_code(code);
}

static void load_state(void) {
    read_file(state_path);
    memcpy(&progress, buffer, sizeof progress);
    size_t offset = get_client_offset();
    memcpy(gaps, buffer + sizeof progress, offset - sizeof progress);
    if (buffer_size < offset || progress.sequence_check != compute_sequence_check())
        errx(1, "%s is damaged", state_path);
    progress.address_text[sizeof progress.address_text - 1] = '\0';
    check_code(tilbury_parse_address(progress.address_text, &lane.address));
    lane.next_sequence = progress.next_sequence;
    check_code(tilbury_restore_client(buffer + offset, buffer_size - offset, &client));
}

static void create_state(const char *genesis_path, const char *address, const char *sequence,
                         const char *operator_address) {
    TilburySettings settings = {.max_clock_drift_ms = TILBURY_DEFAULT_MAX_CLOCK_DRIFT_MS,
                                .has_operator_key = operator_address != NULL};
    char *end;
    if (access(state_path, F_OK) == 0) errx(1, "%s already exists", state_path);
    if (operator_address != NULL) check_code(tilbury_parse_address(operator_address, &settings.operator_key));
    check_code(tilbury_parse_address(address, &lane.address));
    snprintf(progress.address_text, sizeof progress.address_text, "%s", address);
    lane.next_sequence = strtoull(sequence, &end, 10);
    if (*end != '\0' || *sequence == '-' || lane.next_sequence == 0) errx(1, "FIRST_SEQUENCE must be a number from 1");
    read_file(genesis_path);
    check_code(tilbury_create_client(buffer, buffer_size, &settings, &client));
}

static size_t append_response(const char *data, size_t item_size, size_t item_count, const void *unused) {
    size_t size = item_size * item_count;
    (void)unused;
    if (size > sizeof buffer - buffer_size) return 0;
    memcpy(buffer + buffer_size, data, size);
    buffer_size += size;
    return size;
}

/* Downloads the formatted URL to the buffer, and returns the HTTP status. A failure empties the buffer, which the
 * client refuses. */
__attribute__((format(printf, 2, 3))) static long fetch_url(CURL *curl, const char *format, ...) {
    long http_status = 0;
    va_list arguments;
    va_start(arguments, format);
    /* An access token makes a URL several kilobytes long. libcurl copies it. */
    int length = vsnprintf((char *)buffer, sizeof buffer, format, arguments);
    va_end(arguments);
    if ((size_t)length >= sizeof buffer) errx(1, "a gateway URL exceeds %zu bytes", sizeof buffer);
    curl_easy_setopt(curl, CURLOPT_URL, (char *)buffer);
    buffer_size = 0;
    CURLcode code = curl_easy_perform(curl);
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &http_status);
    if (code != CURLE_OK) {
        if (http_status != HTTP_STATUS_PRUNED) warnx("request failed: %s", curl_easy_strerror(code));
        buffer_size = 0;
    }
    return http_status;
}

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
static TilburyCode catch_up(CURL *curl, const char *gateway, bool *is_current) {
    TilburyCode code = TILBURY_CODE_OK;
    uint64_t start_time_ms = get_time_ms(), known_term = get_status().known_term;
    uint64_t deadline_ms = get_uptime_ms() + GATEWAY_TIMEOUT_MS;
    bool is_complete = false;
    while (code == TILBURY_CODE_OK && !is_complete && get_uptime_ms() < deadline_ms) {
        TilburyStatus status = get_status();
        fetch_url(curl, "%s/v1/proofs/catch-up?term=%" PRIu64 "&height=%" PRIu64, gateway, status.known_term,
                  status.finalized.height);
        code = tilbury_verify_catch_up_page(client, buffer, buffer_size, get_time_ms(), &is_complete);
    }
    TilburyStatus new_status = get_status();
    *is_current =
        is_complete && new_status.known_term > known_term && is_block_recent(new_status.finalized, start_time_ms);
    return code;
}

/* Returns the start of the first range after sequence that the gateway claims to retain, or UINT64_MAX. */
static uint64_t fetch_retained_sequence(CURL *curl, const char *gateway, uint64_t sequence) {
    uint64_t lowest = UINT64_MAX;
    fetch_url(curl, "%s/v1/stream-range?address=%s&lane=0", gateway, progress.address_text);
    buffer[MIN(buffer_size, sizeof buffer - 1)] = '\0';
    for (const char *text = (const char *)buffer; (text = strstr(text, FIRST_SEQUENCE_KEY)) != NULL; text++) {
        uint64_t claimed = strtoull(text + strlen(FIRST_SEQUENCE_KEY), NULL, 10);
        if (claimed > sequence) lowest = MIN(lowest, claimed);
    }
    return lowest;
}

/* Downloads the page of payments that starts at sequence, and returns the HTTP status. */
static long fetch_page(CURL *curl, const char *gateway, uint64_t sequence) {
    return fetch_url(curl,
                     "%s/v1/proofs/receipts?address=%s&lane=0&from_sequence=%" PRIu64 "&to_sequence=%" PRIu64
                     "&anchor_height=%" PRIu64,
                     gateway, progress.address_text, sequence, sequence + PAYMENT_CAPACITY - 1,
                     get_status().finalized.height);
}

/* Exits if another gateway proves in time another block at the client's finalized height. */
static void compare_gateways(CURL *curl, const char *gateway) {
    uint64_t height = get_status().finalized.height;
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)COMPARISON_TIMEOUT_MS);
    for (char **other = gateway_urls; *other != NULL; other++) {
        TilburyBlock block;
        if (*other == gateway) continue;
        fetch_url(curl, "%s/v1/proofs/finality?height=%" PRIu64, *other, height);
        exit_if_unusable(tilbury_verify_block(client, buffer, buffer_size, get_time_ms(), &block));
    }
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)GATEWAY_TIMEOUT_MS);
}

static bool has_unused_gap(void) {
    for (const TilburyGap *gap = gaps; gap < gaps + GAP_CAPACITY; gap++)
        if (gap->first_sequence == 0) return true;
    return false;
}

/* Processes the next payments of gap or, if that is NULL, of the lane. With may_skip, it starts after those that the
 * gateway lacks. They become a new gap only once a later payment is verified, which proves that they exist. */
static TilburyCode process_payments(CURL *curl, const char *gateway, const TilburyGap *gap, bool may_skip,
                                    size_t *count) {
    TilburyPayment payments[PAYMENT_CAPACITY];
    TilburyGap range = gap != NULL ? *gap : (TilburyGap){lane.next_sequence, UINT64_MAX - PAYMENT_CAPACITY};
    TilburyLane cursor = lane;
    cursor.next_sequence = range.first_sequence;
    *count = 0;
    if (fetch_page(curl, gateway, cursor.next_sequence) == HTTP_STATUS_PRUNED) {
        if (may_skip && has_unused_gap()) {
            cursor.next_sequence = fetch_retained_sequence(curl, gateway, range.first_sequence);
            if (cursor.next_sequence > range.last_sequence) return TILBURY_CODE_OK;
            fetch_page(curl, gateway, cursor.next_sequence);
        } else {
            warnx("payment %" PRIu64 " is pruned%s", range.first_sequence, may_skip ? "; GAP_CAPACITY is reached" : "");
        }
    }
    size_t capacity = (size_t)MIN(range.last_sequence - cursor.next_sequence + 1, PAYMENT_CAPACITY);
    TilburyCode code =
        tilbury_verify_payments(client, buffer, buffer_size, get_time_ms(), &cursor, payments, capacity, count);
    exit_if_unusable(code);
    if (*count == 0) return code;
    compare_gateways(curl, gateway);
    if (cursor.next_sequence > range.first_sequence) search_time_ms = search_interval_ms = 0;
    check_code(tilbury_record_payments(&lane, gaps, GAP_CAPACITY, cursor.next_sequence, *count));
    /* A real terminal stores its release of the goods in this same write. */
    save_state();
    for (size_t index = 0; index < *count; index++) {
        const TilburyPayment *payment = &payments[index];
        printf("payment %" PRIu64 ": %" PRIu64 " base units of asset %u\n", payment->sequence, payment->amount,
               (unsigned)payment->asset);
    }
    if (fflush(stdout) || ferror(stdout))
        err(1, "cannot print payments %" PRIu64 " to %" PRIu64, cursor.next_sequence, payments[*count - 1].sequence);
    return code;
}

/* Processes the payments of gaps that the gateway serves in time, and returns their number. */
static size_t fill_gaps(CURL *curl, const char *gateway) {
    uint64_t deadline_ms = get_uptime_ms() + GATEWAY_TIMEOUT_MS;
    size_t total_count = 0, count;
    for (const TilburyGap *gap = gaps; gap < gaps + GAP_CAPACITY; gap++)
        while (gap->first_sequence != 0 && get_uptime_ms() < deadline_ms &&
               process_payments(curl, gateway, gap, true, &count) == TILBURY_CODE_OK && count > 0)
            total_count += count;
    return total_count;
}

/* Asks every gateway for the gaps, at intervals that double without progress: a hung gateway delays new payments. */
static void search_gaps(CURL *curl, char **gateways, int gateway_count) {
    if (!has_stored_gap() || get_uptime_ms() < search_time_ms) return;
    search_interval_ms = MIN(MAX(2 * search_interval_ms, AUDIT_INTERVAL_MS), MAX_SEARCH_INTERVAL_MS);
    for (int index = 0; index < gateway_count; index++)
        if (fill_gaps(curl, gateways[index]) > 0) search_interval_ms = 0;
    search_time_ms = get_uptime_ms() + search_interval_ms;
    for (const TilburyGap *gap = gaps; gap < gaps + GAP_CAPACITY; gap++)
        if (gap->first_sequence != 0)
            warnx("no gateway serves payments %" PRIu64 " to %" PRIu64, gap->first_sequence, gap->last_sequence);
}

/* Renews the trusting period, and counts the lane's payments below block. */
static TilburyCode fetch_payment_count(CURL *curl, const char *gateway, uint64_t *payment_count, TilburyBlock *block) {
    fetch_url(curl, "%s/v1/proofs/account/%s", gateway, progress.address_text);
    TilburyCode code = tilbury_verify_lane(client, buffer, buffer_size, get_time_ms(), &lane, payment_count, block);
    if (code == TILBURY_CODE_OK) save_state();
    return code;
}

/* Requests the payment before next_sequence, and writes the answer to audit. */
static TilburyCode fetch_previous_payment(CURL *curl, const char *gateway, uint64_t gateway_count,
                                          TilburyStartAudit *audit) {
    TilburyLane cursor = lane;
    TilburyPayment payment;
    size_t count;
    cursor.next_sequence--;
    audit->payment = TILBURY_PREVIOUS_PAYMENT_ABSENT;
    if (fetch_page(curl, gateway, cursor.next_sequence) == HTTP_STATUS_PRUNED) {
        if (audit->turn_index + 1 >= gateway_count) audit->payment = TILBURY_PREVIOUS_PAYMENT_PRUNED;
        return TILBURY_CODE_OK;
    }
    TilburyCode code =
        tilbury_verify_payments(client, buffer, buffer_size, get_time_ms(), &cursor, &payment, 1, &count);
    if (code != TILBURY_CODE_OK || count == 0) return code;
    audit->payment = TILBURY_PREVIOUS_PAYMENT_VERIFIED;
    audit->payment_time_ms = payment.block.timestamp_ms;
    return code;
}

/* Sets is_position_proven if the gateway proves the position, and exits if that is refuted. */
static TilburyCode check_position(CURL *curl, const char *gateway, uint64_t turn_index, uint64_t gateway_count) {
    TilburyStartAudit audit = {.turn_index = turn_index, .known_height = get_status().finalized.height};
    TilburyStartVerdict verdict = TILBURY_START_VERDICT_UNCONFIRMED;
    TilburyCode code = fetch_payment_count(curl, gateway, &audit.payment_count, &audit.block);
    while (code == TILBURY_CODE_OK) {
        check_code(tilbury_check_start(start_check, client, &audit, get_time_ms(), get_uptime_ms(), &verdict));
        if (verdict != TILBURY_START_VERDICT_NEEDS_PAYMENT) break;
        code = fetch_previous_payment(curl, gateway, gateway_count, &audit);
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
static TilburyCode audit_gateway(CURL *curl, const char *gateway, bool may_skip, bool *is_current) {
    TilburyBacklog backlog = {0};
    TilburyBlock block;
    TilburyCode code = fetch_payment_count(curl, gateway, &backlog.payment_count, &block);
    if (code != TILBURY_CODE_OK) return code;
    *is_current = is_block_recent(block, get_time_ms());
    if (backlog.payment_count < lane.next_sequence) return code;
    backlog.deadline_ms = get_uptime_ms() + GATEWAY_TIMEOUT_MS;
    TilburyBacklogStatus status = TILBURY_BACKLOG_STATUS_INCOMPLETE;
    while (code == TILBURY_CODE_OK && status == TILBURY_BACKLOG_STATUS_INCOMPLETE) {
        size_t count;
        code = process_payments(curl, gateway, NULL, may_skip, &count);
        check_code(tilbury_record_backlog_page(&backlog, count, lane.next_sequence, get_uptime_ms(), &status));
    }
    if (status != TILBURY_BACKLOG_STATUS_COMPLETE) *is_current = false;
    return code;
}

/* Returns a number that rises with each processed payment. */
static uint64_t compute_position_counter(void) {
    uint64_t counter = lane.next_sequence;
    for (const TilburyGap *gap = gaps; gap < gaps + GAP_CAPACITY; gap++)
        if (gap->first_sequence != 0) counter -= gap->last_sequence - gap->first_sequence + 1;
    return counter;
}

/* Sends the position, and exits if the gateway has a later one. It returns whether the gateway has answered. */
static bool publish_position(CURL *curl, const char *gateway) {
    TilburyPosition position;
    uint64_t later_sequence = 0;
    check_code(tilbury_sign_position(client, &secret, &lane, compute_position_counter(), &position));
    struct curl_slist *headers = curl_slist_append(NULL, "Content-Type: application/octet-stream");
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE, (long)sizeof position.bytes);
    curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, position.bytes);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)MIN(POSITION_TIMEOUT_MS, GATEWAY_TIMEOUT_MS));
    long http_status = fetch_url(curl, "%s/v1/positions", gateway);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)GATEWAY_TIMEOUT_MS);
    curl_easy_setopt(curl, CURLOPT_HTTPGET, 1L);
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, NULL);
    curl_slist_free_all(headers);
    TilburyCode code = tilbury_check_position(client, buffer, buffer_size, &position, &later_sequence);
    if (later_sequence != 0)
        errx(1,
             "%s is an older copy: a newer one has reached payment %" PRIu64
             ". Run `init` with a new file and FIRST_SEQUENCE %" PRIu64,
             state_path, later_sequence - 1, later_sequence);
    /* A gateway of release 0.4.0 lacks the path. */
    return code == TILBURY_CODE_OK || (http_status / 100 == 4 && http_status != HTTP_STATUS_RATE_LIMITED);
}

static void run_terminal(char **gateways, int gateway_count) {
    gateway_urls = gateways;
    CURL *curl = curl_easy_init();
    if (curl == NULL) errx(1, "cannot initialize libcurl");
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(curl, CURLOPT_FAILONERROR, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, 10L);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)GATEWAY_TIMEOUT_MS);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1000L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, 10L);
    curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, 1L);
    curl_easy_setopt(curl, CURLOPT_MAXREDIRS, 5L);
    curl_easy_setopt(curl, CURLOPT_POSTREDIR, (long)CURL_REDIR_POST_ALL);
    check_code(
        tilbury_create_start_check(client, lane.next_sequence, (uint64_t)gateway_count, get_uptime_ms(), &start_check));
    is_position_proven = lane.next_sequence == 1;
    /* A payment is skipped only after every gateway has failed to serve it. */
    uint64_t audit_time_ms = 0, failure_count = 0, published_counter = 0;
    for (int index = 0;; nanosleep(&POLL_INTERVAL, NULL)) {
        /* Only the gateway that the previous process followed has its last position, so the start asks all. */
        if (published_counter == 0)
            for (int other_index = 0; other_index < gateway_count; other_index++)
                if (publish_position(curl, gateways[other_index])) published_counter = compute_position_counter();
        bool is_current = true, may_skip = failure_count >= (uint64_t)gateway_count;
        uint64_t sequence = lane.next_sequence;
        TilburyCode code;
        if (!is_position_proven) {
            code = check_position(curl, gateways[index], failure_count, (uint64_t)gateway_count);
            is_current = is_position_proven;
            if (is_position_proven) failure_count = 0;
        } else {
            size_t count;
            code = process_payments(curl, gateways[index], NULL, may_skip, &count);
            if (code == TILBURY_CODE_OK && get_uptime_ms() >= audit_time_ms) {
                code = audit_gateway(curl, gateways[index], may_skip, &is_current);
                if (code == TILBURY_CODE_OK) audit_time_ms = get_uptime_ms() + AUDIT_INTERVAL_MS;
            }
        }
        if (code == TILBURY_CODE_CATCH_UP) code = catch_up(curl, gateways[index], &is_current);
        exit_if_unusable(code);
        if (published_counter != 0 && published_counter != compute_position_counter() &&
            publish_position(curl, gateways[index]))
            published_counter = compute_position_counter();
        if (code != TILBURY_CODE_OK || !is_current) {
            const char *cause = is_position_proven ? "it withholds blocks or payments" : "the position is unconfirmed";
            warnx("gateway %d: %s", index, code == TILBURY_CODE_OK ? cause : tilbury_get_error_message());
            index = (index + 1) % gateway_count;
            failure_count++;
        } else {
            search_gaps(curl, gateways, gateway_count);
        }
        if (lane.next_sequence != sequence) failure_count = 0;
    }
}

int main(int argc, char **argv) {
    char lock_path[PATH_MAX];
    const char *command = argc >= 4 ? argv[1] : "";
    bool is_init = strcmp(command, "init") == 0 && (argc == 6 || argc == 7),
         is_import = strcmp(command, "import") == 0 && (argc == 4 || argc == 5);
    if (!is_init && !is_import && strcmp(command, "run") != 0) errx(2, "usage: see the top of terminal.c");
    state_path = argv[2];
    if (flock(open_sibling(".lock", 0, lock_path), LOCK_EX | LOCK_NB)) err(1, "%s is in use", state_path);
    if (is_init) create_state(argv[3], argv[4], argv[5], argv[6]);
    else load_state();
    load_secret(is_init);
    if (is_import && argc == 5) {
        TilburyAddress operator_key;
        check_code(tilbury_parse_address(argv[4], &operator_key));
        check_code(tilbury_set_operator_key(client, &operator_key));
    }
    if (is_import) {
        read_file(argv[3]);
        check_code(tilbury_import_checkpoint(client, buffer, buffer_size, get_time_ms()));
    }
    save_state();
    if (!is_init && !is_import) run_terminal(argv + 3, argc - 3);
    tilbury_destroy_client(client);
    return 0;
}
