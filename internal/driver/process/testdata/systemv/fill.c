// Fills 1 GiB of System V shared memory, in segments that it detaches, and prints the number of each.
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>

int main(void) {
    const size_t segment_size = 8 << 20;
    for (int number = 1; number <= 128; number++) {
        void *address = shmat(shmget(IPC_PRIVATE, segment_size, 0600), NULL, 0);
        if (address == (void *)-1) {
            perror("shmat");
            return 1;
        }
        shmdt(memset(address, 1, segment_size));
        dprintf(1, "segment %d\n", number);
    }
    return 0;
}
