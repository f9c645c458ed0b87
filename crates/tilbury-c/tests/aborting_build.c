/* Exits with 0 if the linked library refuses a valid call, and names the profile that catches panics. */

#include <string.h>

#include "tilbury_verifier.h"

int main(int argument_count, char **arguments) {
    struct TilburyAddress address;
    if (argument_count != 2 || tilbury_parse_address(arguments[1], &address) != TILBURY_CODE_INTERNAL_ERROR) {
        return 1;
    }
    return strstr(tilbury_get_error_message(), "--profile firmware") == NULL;
}
