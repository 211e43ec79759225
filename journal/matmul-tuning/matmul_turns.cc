// Times versions of the matmul in turns, and marks with "!" any whose bits differ from the first's.
//     matmul_turns f|b|B[l] NAME...    float32, bfloat16, or bfloat16 with float32 results; "l" takes the small shapes
// Build each version of gemm.cc as NAME.so, with -shared -fPIC -DMESHCUT_GEMM=gemm_avx2 -DMESHCUT_ONLY=TYPE and its
// instruction set's flags. Build this with -rdynamic -I native/cpu_kernels, and run it in their folder.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <random>
#include <string>
#include <vector>

#include "gemm.h"
#include "spare_thread.h"
using namespace meshcut;
void meshcut::run_tasks(const Tasks& t) {
  for (int64_t i = 0; i < t.count; ++i) t.run(t.callers_state, i, i + 1);
}
struct Shape {
  const char* form;
  int64_t m, n, k;
};
std::vector<Shape> big = {{"NN", 512, 512, 512},  {"NN", 1024, 896, 512},  {"NT", 1024, 896, 512},
                          {"NT", 1024, 512, 896}, {"NN", 1024, 512, 896},  {"TN", 512, 896, 1024},
                          {"TN", 896, 512, 1024}, {"TN", 2048, 512, 2048}, {"NN", 2048, 2048, 512},
                          {"NT", 2048, 512, 2048}};
std::vector<Shape> little = {{"NN", 64, 256, 256}, {"NT", 64, 256, 256},  {"TN", 256, 256, 64},  {"NN", 64, 896, 256},
                             {"NT", 64, 256, 896}, {"NN", 64, 256, 896},  {"NT", 64, 896, 256},  {"TN", 256, 896, 64},
                             {"TN", 896, 256, 64}, {"NN", 32, 2048, 512}, {"NT", 32, 512, 2048}, {"NT", 8, 1536, 576},
                             {"NT", 1, 1536, 576}, {"NN", 8, 1536, 576},  {"NN", 100, 100, 100}};
char* map(size_t bytes) {
  auto* p = (char*)mmap(0, bytes + (2 << 20), 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  p += -(size_t)p & ((2 << 20) - 1);
  madvise(p, bytes, MADV_HUGEPAGE);
  return p;
}
double now() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
int main(int argc, char** argv) {
  syscall(SYS_arch_prctl, 0x1023, 18);
  _mm_setcsr(_mm_getcsr() | 0x8040);
  char type = argv[1][0];
  auto shapes = argv[1][1] == 'l' ? little : big;
  if (char* e = getenv("S")) {
    shapes.clear();
    int n;
    Shape x;
    char f[3];
    while (sscanf(e, " %2s,%ld,%ld,%ld%n", f, &x.m, &x.n, &x.k, &n) == 4) {
      x.form = strdup(f);
      shapes.push_back(x);
      e += n;
    }
  }
  using G = void (*)(const Contraction&, const Workspace&);
  std::vector<G> gs;
  for (int i = 2; i < argc; i++) {
    void* h = dlopen((std::string("./") + argv[i] + ".so").c_str(), RTLD_NOW);
    if (!h) return puts(dlerror());
    gs.push_back((G)dlsym(h, "_ZN7meshcut9gemm_avx2ERKNS_11ContractionERKNS_9WorkspaceE"));
  }
  const int64_t B = 48 << 20;
  int es = type == 'f' ? 4 : 2, os = type == 'b' ? 2 : 4;
  char *a = map(B), *b = map(B), *c = map(B), *ref = map(B);
  std::minstd_rand r;
  for (char* p : {a, b})
    for (int64_t i = 0; i < B / es; i++) {
      float x = (int(r() % 2001) - 1000) / 997.f;
      memcpy(p + i * es, (char*)&x + 4 - es, es);
    }
  memset(c, 0, B);
  const Workspace w{map(8 << 20), getenv("L2") ? atoi(getenv("L2")) << 10 : 2 << 20};
  std::vector<double> total(gs.size());
  for (auto [form, m, n, k] : shapes) {
    const bool ta = form[0] == 'T', tb = form[1] == 'T';
    const Axis unit{1, 0, 0, 0}, rows{m, ta ? 1 : k, 0, n}, columns{n, 0, tb ? k : 1, 1},
        depth{k, ta ? m : 1, tb ? 1 : n, 0};
    const auto nest = [](const Axis& x) { return Nest{&x, 1, 0, x.size}; };
    auto E = type == 'f' ? Element::kF32 : Element::kBF16;
    int i = 0;
    bool acc = getenv("ACC") && ta && os == 4;
    const auto slot = [&](int64_t size, int i) {
      size = (size + 63) / 64 * 64;
      return i % (B / size) * size;
    };
    const char* H = getenv("HOT") ?: "";
    auto sl = [&](char c, int64_t s, int i) { return strchr(H, c) ? 0 : slot(s, i); };
    const auto go = [&](G g, int i, bool acc) {
      g({E, type == 'b' ? E : Element::kF32, a + sl(97, m * k * es, i), b + sl(98, k * n * es, i),
         c + sl(99, m * n * os, i), nest(unit), nest(rows), nest(columns), nest(depth), acc},
        w);
    };
    int turns = std::clamp<int64_t>((type == 'f' ? 2e10 : 6e10) / (2. * m * n * k), 9, 400);
    std::vector<std::vector<double>> ts(gs.size());
    for (int t = 0; t < turns; t++)
      for (size_t g = 0; g < gs.size(); g++) {
        double s = now();
        go(gs[g], ++i, acc);
        ts[g].push_back(now() - s);
      }
    printf("%s %4ld x %4ld x %4ld ", form, m, n, k);
    for (size_t g = 0; g < gs.size(); g++) {
      go(gs[g], 0, 0);
      if (!g) memcpy(ref, c, m * n * os);
      bool same = !memcmp(ref, c, m * n * os);
      std::vector<double> q;
      for (int t = 0; t < turns; t++) q.push_back(ts[0][t] / ts[g][t]);
      std::sort(q.begin(), q.end());
      auto v = ts[g];
      std::sort(v.begin(), v.end());
      printf(" | %4.0f (%4.0f) %.2f%s", 2. * m * n * k / v[turns / 2], 2. * m * n * k / v[0], q[turns / 2],
             same ? " " : "!");
      total[g] += q[turns / 2] / shapes.size();
    }
    puts("");
  }
  for (double t : total) printf("%.3f ", t);
  puts("");
}
