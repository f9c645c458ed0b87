/* With -Wl,--wrap=clock_gettime, it makes a program's clock CLOCK_LAG_S slow. */
#define _DEFAULT_SOURCE
#include <time.h>

#ifndef CLOCK_LAG_S
#define CLOCK_LAG_S 50
#endif

int __real_clock_gettime(clockid_t clock_id, struct timespec *now);

int __wrap_clock_gettime(clockid_t clock_id, struct timespec *now) {
    int result = __real_clock_gettime(clock_id, now);
    if (clock_id == CLOCK_REALTIME) now->tv_sec -= CLOCK_LAG_S;
    return result;
}
