/* A terminal that prints each final payment to lane 0 of an account once, and resumes after a restart.
 *
 *   terminal init STATE_FILE GENESIS_FILE ADDRESS FIRST_SEQUENCE [OPERATOR_ADDRESS]
 *   terminal import STATE_FILE CHECKPOINT_FILE
 *   terminal run STATE_FILE GATEWAY_URL...
 *
 * Only `init` creates the state file, so a lost file never makes `run` act on old payments again.
 */
#define _DEFAULT_SOURCE
#include <curl/curl.h>
#include <err.h>
#include <fcntl.h>
#include <inttypes.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>

#include "tilbury_verifier.h"

enum { PAYMENT_CAPACITY = 16, AUDIT_INTERVAL_MS = 10000, MAX_BLOCK_AGE_MS = 30000 };
/* The time for one response, and after which the next gateway continues a catch-up or a backlog. */
enum { GATEWAY_TIMEOUT_MS = 30000 };

static const struct timespec POLL_INTERVAL = {.tv_nsec = 250000000};

/* The start of the state file. The client's state follows. */
typedef struct {
    char address_text[64];
    uint64_t next_sequence;
    /* The complement of next_sequence, which detects a damaged counter. */
    uint64_t sequence_check;
} Progress;

static const char *state_path;
static Progress progress;
static TilburyLane lane;
static TilburyClient *client;
static uint8_t buffer[TILBURY_MAX_INPUT_SIZE];
static size_t buffer_size;

static uint64_t get_time_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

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

/* Replaces the state file atomically, and returns once the new one survives a power loss. */
static void save_state(void) {
    char path[PATH_MAX];
    size_t size = sizeof progress + tilbury_get_state_size(client);
    progress.next_sequence = lane.next_sequence;
    progress.sequence_check = ~lane.next_sequence;
    memcpy(buffer, &progress, sizeof progress);
    check_code(tilbury_export_state(client, buffer + sizeof progress, sizeof buffer - sizeof progress));
    int file = open_sibling(".new", O_TRUNC, path);
    if (write(file, buffer, size) != (ssize_t)size || fsync(file) || close(file) || rename(path, state_path))
        err(1, "%s", path);
    int directory = open(dirname(path), O_RDONLY);
    if (directory < 0 || fsync(directory) || close(directory)) err(1, "%s", path);
}

static void load_state(void) {
    read_file(state_path);
    memcpy(&progress, buffer, sizeof progress);
    if (buffer_size < sizeof progress || progress.sequence_check != ~progress.next_sequence)
        errx(1, "%s is damaged", state_path);
    progress.address_text[sizeof progress.address_text - 1] = '\0';
    check_code(tilbury_parse_address(progress.address_text, &lane.address));
    lane.next_sequence = progress.next_sequence;
    check_code(tilbury_restore_client(buffer + sizeof progress, buffer_size - sizeof progress, &client));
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

/* Downloads url to the buffer. A failure leaves the buffer empty, which the client refuses. */
static void fetch_url(CURL *curl, const char *url) {
    buffer_size = 0;
    curl_easy_setopt(curl, CURLOPT_URL, url);
    CURLcode code = curl_easy_perform(curl);
    if (code != CURLE_OK) {
        warnx("request failed: %s", curl_easy_strerror(code));
        buffer_size = 0;
    }
}

static TilburyStatus get_status(void) {
    TilburyStatus status;
    check_code(tilbury_get_status(client, &status));
    return status;
}

/* Sets is_current if the gateway proves a recent block in time, and the later set that it has claimed. */
static TilburyCode catch_up(CURL *curl, const char *gateway, bool *is_current) {
    TilburyCode code = TILBURY_CODE_OK;
    uint64_t start_time_ms = get_time_ms(), known_term = get_status().known_term;
    bool is_complete = false;
    while (code == TILBURY_CODE_OK && !is_complete && get_time_ms() - start_time_ms < GATEWAY_TIMEOUT_MS) {
        char url[1024];
        TilburyStatus status = get_status();
        snprintf(url, sizeof url, "%s/v1/proofs/catch-up?term=%" PRIu64 "&height=%" PRIu64, gateway, status.known_term,
                 status.finalized.height);
        fetch_url(curl, url);
        code = tilbury_verify_catch_up_page(client, buffer, buffer_size, get_time_ms(), &is_complete);
    }
    TilburyStatus new_status = get_status();
    *is_current = is_complete && new_status.known_term > known_term &&
                  new_status.finalized.timestamp_ms + MAX_BLOCK_AGE_MS > start_time_ms;
    return code;
}

static TilburyCode process_payments(CURL *curl, const char *gateway, size_t *count) {
    TilburyPayment payments[PAYMENT_CAPACITY];
    char url[1024];
    snprintf(url, sizeof url,
             "%s/v1/proofs/receipts?address=%s&lane=0&from_sequence=%" PRIu64 "&to_sequence=%" PRIu64
             "&anchor_height=%" PRIu64,
             gateway, progress.address_text, lane.next_sequence, lane.next_sequence + PAYMENT_CAPACITY - 1,
             get_status().finalized.height);
    fetch_url(curl, url);
    *count = 0;
    TilburyCode code =
        tilbury_verify_payments(client, buffer, buffer_size, get_time_ms(), &lane, payments, PAYMENT_CAPACITY, count);
    if (*count == 0) return code;
    /* A real terminal stores its release of the goods in this same write. */
    lane.next_sequence += *count;
    save_state();
    for (size_t index = 0; index < *count; index++) {
        const TilburyPayment *payment = &payments[index];
        printf("payment %" PRIu64 ": %" PRIu64 " base units of asset %u\n", payment->sequence, payment->amount,
               (unsigned)payment->asset);
    }
    fflush(stdout);
    return code;
}

/* Renews the trusting period, and sets is_current if the gateway withholds neither blocks nor payments. */
static TilburyCode audit_gateway(CURL *curl, const char *gateway, bool *is_current) {
    char url[1024];
    uint64_t payment_count;
    TilburyBlock block;
    size_t count = PAYMENT_CAPACITY;
    snprintf(url, sizeof url, "%s/v1/proofs/account/%s", gateway, progress.address_text);
    fetch_url(curl, url);
    TilburyCode code = tilbury_verify_lane(client, buffer, buffer_size, get_time_ms(), &lane, &payment_count, &block);
    if (code != TILBURY_CODE_OK) return code;
    save_state();
    uint64_t start_time_ms = get_time_ms();
    while (code == TILBURY_CODE_OK && count == PAYMENT_CAPACITY && payment_count >= lane.next_sequence &&
           get_time_ms() - start_time_ms < GATEWAY_TIMEOUT_MS)
        code = process_payments(curl, gateway, &count);
    *is_current = payment_count < lane.next_sequence && block.timestamp_ms + MAX_BLOCK_AGE_MS > start_time_ms;
    return code;
}

static void run_terminal(char **gateways, int gateway_count) {
    CURL *curl = curl_easy_init();
    if (curl == NULL) errx(1, "cannot initialize libcurl");
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(curl, CURLOPT_FAILONERROR, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, 10L);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, (long)GATEWAY_TIMEOUT_MS);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1000L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, 10L);
    uint64_t audit_time_ms = 0;
    for (int index = 0;; nanosleep(&POLL_INTERVAL, NULL)) {
        size_t count;
        bool is_current = true;
        TilburyCode code = process_payments(curl, gateways[index], &count);
        if (code == TILBURY_CODE_OK && get_time_ms() - audit_time_ms >= AUDIT_INTERVAL_MS) {
            code = audit_gateway(curl, gateways[index], &is_current);
            if (code == TILBURY_CODE_OK) audit_time_ms = get_time_ms();
        }
        if (code == TILBURY_CODE_CATCH_UP) code = catch_up(curl, gateways[index], &is_current);
        if (code == TILBURY_CODE_IMPORT_CHECKPOINT) {
            save_state();
            check_code(code);
        }
        if (code != TILBURY_CODE_OK || !is_current) {
            warnx("gateway %d: %s", index,
                  code == TILBURY_CODE_OK ? "it withholds blocks or payments" : tilbury_get_error_message());
            index = (index + 1) % gateway_count;
        }
    }
}

int main(int argc, char **argv) {
    char lock_path[PATH_MAX];
    const char *command = argc >= 4 ? argv[1] : "";
    bool is_init = strcmp(command, "init") == 0 && (argc == 6 || argc == 7),
         is_import = strcmp(command, "import") == 0 && argc == 4;
    if (!is_init && !is_import && strcmp(command, "run") != 0) errx(2, "usage: see the top of terminal.c");
    state_path = argv[2];
    if (flock(open_sibling(".lock", 0, lock_path), LOCK_EX | LOCK_NB)) err(1, "%s is in use", state_path);
    if (is_init) create_state(argv[3], argv[4], argv[5], argv[6]);
    else load_state();
    if (is_import) {
        read_file(argv[3]);
        check_code(tilbury_import_checkpoint(client, buffer, buffer_size, get_time_ms()));
    }
    save_state();
    if (!is_init && !is_import) run_terminal(argv + 3, argc - 3);
    tilbury_destroy_client(client);
    return 0;
}
