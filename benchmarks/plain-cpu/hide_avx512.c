// Hides AVX-512 from the run-time detection of a Linux x86-64 process, so that unmodified programs take the paths of a
// CPU that has only AVX2. It makes the CPUID instruction fault, and answers it without the AVX-512 bits.
//
//     cc -O2 -shared -fPIC -o hide_avx512.so hide_avx512.c && LD_PRELOAD=$PWD/hide_avx512.so PROGRAM
//
// It needs `cpuid_fault` among the flags in /proc/cpuinfo. The C library has chosen its own routines before it runs.
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

// The two bytes of the instruction, as a little-endian integer.
#define CPUID_OPCODE 0xa20f
#define EXTENDED_FEATURES_LEAF 7

static void emulate_cpuid(int signal_number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (info->si_code != SI_KERNEL || *(unsigned short *)registers[REG_RIP] != CPUID_OPCODE) {
        // A real fault occurs again on return, and then ends the process.
        signal(signal_number, SIG_DFL);
        return;
    }
    unsigned leaf = registers[REG_RAX];
    unsigned subleaf = registers[REG_RCX];
    unsigned eax, ebx, ecx, edx;
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
    __cpuid_count(leaf, subleaf, eax, ebx, ecx, edx);
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
    if (leaf == EXTENDED_FEATURES_LEAF && subleaf == 0) {
        ebx &= ~(bit_AVX512F | bit_AVX512DQ | bit_AVX512IFMA | bit_AVX512CD | bit_AVX512BW | bit_AVX512VL);
        ecx &= ~(bit_AVX512VBMI | bit_AVX512VBMI2 | bit_AVX512VNNI | bit_AVX512BITALG | bit_AVX512VPOPCNTDQ | bit_GFNI);
    }
    registers[REG_RAX] = eax;
    registers[REG_RBX] = ebx;
    registers[REG_RCX] = ecx;
    registers[REG_RDX] = edx;
    registers[REG_RIP] += sizeof(unsigned short);
}

__attribute__((constructor)) static void install_handler(void) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = emulate_cpuid, .sa_flags = SA_SIGINFO}, NULL);
    if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) != 0) {
        perror("arch_prctl(ARCH_SET_CPUID, 0)");
        _exit(1);
    }
}
