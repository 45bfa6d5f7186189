// A library with the constant and the generator state of SQLite before 3.40.
#include <sys/random.h>

const char file_header[] = "SQLite format 3";
static struct { unsigned char is_initialized, first_index, second_index, table[256]; } state;

int draw_value(void) {
  unsigned char key[256];
  if (!state.is_initialized && getrandom(key, sizeof key, 0) == sizeof key) {
    for (int index = 0; index < 256; index++) {
      state.table[index] = state.table[key[index] % (index + 1)];
      state.table[key[index] % (index + 1)] = index;
    }
    state.is_initialized = 1;
  }
  unsigned value = 0;
  for (int index = 0; index < 4; index++) value = value << 8 | state.table[state.first_index++];
  return value;
}
