// A library with generators that it seeds from the clock.
#include <chrono>
#include <cstdlib>
#include <random>

static unsigned read_clock() { return std::chrono::system_clock::now().time_since_epoch().count(); }

extern "C" {
#ifdef REENTRANT
static unsigned state = read_clock();
int draw_value() { return rand_r(&state); }
#else
static std::mt19937 *twister;
void seed_rand() { srand(read_clock()); }
void seed_rand48() { srand48(read_clock()); }
void seed_twister() { twister = new std::mt19937(read_clock()); }
int read_twister() { return (*twister)(); }
int read_wide_twister() {
  static std::mt19937_64 wide_twister(read_clock());
  return wide_twister();
}
#endif
}
