/* The concurrent HTTP requests of terminal.c, in one thread. */
#pragma once
#include <curl/curl.h>
#include <curl/mprintf.h>
#include <err.h>
#include <limits.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <time.h>

#include "tilbury_verifier.h"

/* The time after which a response below 1,000 bytes per second fails. */
#ifndef SILENCE_TIMEOUT_S
#define SILENCE_TIMEOUT_S 10L
#endif

enum { HTTP_STATUS_OK = 200, HTTP_STATUS_NOT_FOUND = 404, HTTP_STATUS_TIMEOUT = 408, HTTP_STATUS_PRUNED = 410 };
enum { HTTP_STATUS_RATE_LIMITED = 429, HTTP_STATUS_INTERNAL = 500 };

/* An HTTP request. Pending ones progress while the program waits for any. */
typedef struct {
    CURL *curl;
    bool is_pending;
    long http_status;
    /* The terminated response. After a failure, size is 0, which the client refuses. */
    uint8_t *body;
    size_t size;
    /* The Unix time in the response's headers, or 0. */
    time_t time_s;
    /* The uptime at which they arrived. */
    uint64_t header_uptime_ms;
} Request;

static CURLM *transfers;

static uint64_t read_clock_ms(clockid_t clock_id) {
    struct timespec now;
    clock_gettime(clock_id, &now);
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

static uint64_t get_time_ms(void) { return read_clock_ms(CLOCK_REALTIME); }

static uint64_t get_uptime_ms(void) { return read_clock_ms(CLOCK_MONOTONIC); }

static size_t append_response(const char *data, size_t item_size, size_t item_count, Request *request) {
    size_t size = item_size * item_count;
    uint8_t *body =
        size <= TILBURY_MAX_INPUT_SIZE - request->size ? realloc(request->body, request->size + size + 1) : NULL;
    if (body == NULL) return 0;
    memcpy(body + request->size, data, size);
    request->body = body;
    request->size += size;
    body[request->size] = '\0';
    return size;
}

/* Reads the time from the header `tilbury-time` or, without it, from `Date`, which a proxy can replace. */
static size_t read_header(const char *data, size_t item_size, size_t item_count, Request *request) {
    static const char TIME_PREFIX[] = "tilbury-time:", DATE_PREFIX[] = "date:";
    char line[64] = {0};
    request->header_uptime_ms = get_uptime_ms();
    size_t size = item_size * item_count;
    if (size < sizeof line) memcpy(line, data, size);
    if (strncasecmp(line, TIME_PREFIX, strlen(TIME_PREFIX)) == 0)
        request->time_s = (time_t)strtoll(line + strlen(TIME_PREFIX), NULL, 10);
    else if (request->time_s == 0 && strncasecmp(line, DATE_PREFIX, strlen(DATE_PREFIX)) == 0)
        request->time_s = curl_getdate(line + strlen(DATE_PREFIX), NULL);
    return size;
}

static void create_request(Request *request, long timeout_ms) {
    CURL *curl = request->curl = curl_easy_init();
    if (transfers == NULL) transfers = curl_multi_init();
    if (transfers == NULL || curl == NULL || (request->body = malloc(1)) == NULL) errx(1, "cannot initialize libcurl");
    curl_easy_setopt(curl, CURLOPT_PRIVATE, request);
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(curl, CURLOPT_WRITEDATA, request);
    curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, read_header);
    curl_easy_setopt(curl, CURLOPT_HEADERDATA, request);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, 10L);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, timeout_ms);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1000L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, SILENCE_TIMEOUT_S);
    curl_easy_setopt(curl, CURLOPT_FOLLOWLOCATION, 1L);
    curl_easy_setopt(curl, CURLOPT_MAXREDIRS, 5L);
    curl_easy_setopt(curl, CURLOPT_POSTREDIR, (long)CURL_REDIR_POST_ALL);
}

/* Starts request with the formatted URL, and returns it. */
__attribute__((format(printf, 2, 3))) static Request *start_request(Request *request, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    char *url = curl_mvaprintf(format, arguments);
    va_end(arguments);
    if (url == NULL || curl_easy_setopt(request->curl, CURLOPT_URL, url) != CURLE_OK) errx(1, "cannot store a URL");
    curl_free(url);
    request->size = request->body[0] = 0;
    request->time_s = 0;
    request->is_pending = true;
    if (curl_multi_add_handle(transfers, request->curl) != CURLM_OK) errx(1, "cannot start a request");
    return request;
}

static void finish_request(CURL *curl, CURLcode code) {
    Request *request;
    curl_easy_getinfo(curl, CURLINFO_PRIVATE, (char **)&request);
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &request->http_status);
    curl_multi_remove_handle(transfers, curl);
    request->is_pending = false;
    if (code != CURLE_OK) {
        warnx("request failed: %s", curl_easy_strerror(code));
        request->http_status = 0;
    } else if (request->http_status != HTTP_STATUS_OK && request->http_status != HTTP_STATUS_NOT_FOUND &&
               request->http_status != HTTP_STATUS_PRUNED) {
        warnx("request failed with status %ld", request->http_status);
    }
    if (request->http_status != HTTP_STATUS_OK) request->size = 0;
}

/* Waits up to timeout_ms for any pending request to progress. */
static void run_requests(int timeout_ms) {
    int count;
    if (curl_multi_poll(transfers, NULL, 0, timeout_ms, NULL) != CURLM_OK ||
        curl_multi_perform(transfers, &count) != CURLM_OK)
        errx(1, "cannot run the requests");
    for (const CURLMsg *message; (message = curl_multi_info_read(transfers, &count)) != NULL;)
        finish_request(message->easy_handle, message->data.result);
}

static bool is_transient_failure(const Request *request) {
    long status = request->http_status;
    return status == 0 || status == HTTP_STATUS_TIMEOUT || status == HTTP_STATUS_RATE_LIMITED ||
           status >= HTTP_STATUS_INTERNAL;
}

/* Returns the HTTP status of request, or 0 after another failure. */
static long wait_for_response(const Request *request) {
    while (request->is_pending) run_requests(INT_MAX);
    return request->http_status;
}
