/* With -Wl,--wrap=clock_gettime, it makes a program's clock 50 s slow. */
#define _DEFAULT_SOURCE
#include <time.h>

int __real_clock_gettime(clockid_t clock_id, struct timespec *now);

int __wrap_clock_gettime(clockid_t clock_id, struct timespec *now) {
    int result = __real_clock_gettime(clock_id, now);
    if (clock_id == CLOCK_REALTIME) now->tv_sec -= 50;
    return result;
}
