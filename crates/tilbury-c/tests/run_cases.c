/* Verifies the proofs of standard input, and prints each verdict. The argument is the genesis file.
 *
 *   client MAX_CLOCK_DRIFT_MS ACCEPTS_COMMIT_CERTIFICATES    starts a new client
 *   setup NOW_MS SIZE HEX                                    verifies a proof that must be valid
 *   proof NOW_MS SIZE HEX                                    prints: PROVEN_HEIGHT or "refused", FINALIZED_HEIGHT,
 * IS_FROZEN
 */
#include <err.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "tilbury_verifier.h"

static uint8_t genesis[1 << 20], proof[1 << 20];

static void verify_proof(TilburyClient *client, uint64_t now_ms, size_t size, bool is_setup) {
    TilburyBlock block;
    TilburyStatus status;
    for (size_t index = 0; index < size; index++) {
        if (index == sizeof proof || scanf("%2hhx", &proof[index]) != 1) errx(1, "malformed proof line");
    }
    TilburyCode code = tilbury_verify_block(client, proof, size, now_ms, &block);
    if (is_setup && code == TILBURY_CODE_OK) return;
    if (is_setup || code >= TILBURY_CODE_INVALID_ARGUMENT || tilbury_get_status(client, &status))
        errx(1, "%s", tilbury_get_error_message());
    if (code == TILBURY_CODE_OK) printf("%" PRIu64, block.height);
    else printf("refused");
    printf(" %" PRIu64 " %s\n", status.finalized.height, status.is_frozen ? "true" : "false");
}

/* An exit handler runs after the destructors of thread-local values. */
static void check_failure_at_exit(void) {
    if (tilbury_get_status(NULL, NULL) != TILBURY_CODE_INVALID_ARGUMENT ||
        strcmp(tilbury_get_error_message(), "client is null") != 0)
        abort();
}

int main(int argc, char **argv) {
    atexit(check_failure_at_exit);
    FILE *file = argc == 2 ? fopen(argv[1], "rb") : NULL;
    if (file == NULL) errx(1, "cannot open the genesis file");
    size_t genesis_size = fread(genesis, 1, sizeof genesis, file);
    fclose(file);
    TilburyClient *client = NULL;
    char command[8];
    uint64_t first, second;
    while (scanf("%7s %" SCNu64 " %" SCNu64, command, &first, &second) == 3) {
        if (strcmp(command, "client") != 0) {
            verify_proof(client, first, (size_t)second, strcmp(command, "setup") == 0);
            continue;
        }
        const TilburySettings settings = {.max_clock_drift_ms = first, .accepts_commit_certificates = second != 0};
        tilbury_destroy_client(client);
        if (tilbury_create_client(genesis, genesis_size, &settings, &client))
            errx(1, "%s", tilbury_get_error_message());
    }
    tilbury_destroy_client(client);
    return 0;
}
